//! Types, and the variables and fields that have them.

use super::tree::{Group, Id, Name, Type};
use super::{Parser, T};
use crate::diagnostic::{Failure, Result};
use crate::{Num, Word};

impl<'a> Parser<'a> {
    /// `a, b: type`, perhaps `const`, perhaps with a refinement, which changes no value.
    pub(super) fn group(&mut self) -> Result<Group<'a>> {
        let is_const = self.eat(T::Const);
        let names = self.commas(Self::name)?;
        self.expect(T::Colon, ":")?;
        let mut ty = self.tolerate(
            |parser| match (parser.ty()?, parser.peek()) {
                (_, T::When) => parser.unsupported("a variable with a clock"),
                (ty, _) => Ok(ty),
            },
            |_, failure| Type::Unsupported(failure),
        )?;
        if self.eat(T::Bar) {
            if self.is_current() && !matches!(ty, Type::Unsupported(_)) {
                ty = Type::Refined(Box::new(ty), names[0], self.refinements.len());
                self.refinements.push(self.at);
            }
            self.skip_phrase()?;
        }
        Ok(Group { names, ty, is_const })
    }

    /// What follows `type name =`.
    pub(super) fn type_definition(&mut self, name: Name<'a>) -> Result<Type<'a>> {
        if self.eat(T::Enum) {
            self.expect(T::OpenCurly, "{")?;
            let constructors = self.commas(Self::name)?;
            self.expect(T::CloseCurly, "}")?;
            Ok(Type::Enum(name, constructors))
        } else if self.eat(T::Struct) || self.is(T::OpenCurly) {
            self.expect(T::OpenCurly, "{")?;
            Ok(Type::Record(name, self.semicolons(T::CloseCurly, "}", Self::group)?))
        } else {
            self.ty()
        }
    }

    /// What follows `datatype name =`.
    pub(super) fn constructors(&mut self, name: Name<'a>) -> Result<Type<'a>> {
        let mut all = Vec::new();
        while self.eat(T::Bar) || all.is_empty() {
            let (constructor, mut fields) = (self.name()?, Vec::new());
            if self.eat(T::Open) {
                fields = self.commas(|parser| {
                    let names = vec![parser.name()?];
                    parser.expect(T::Colon, ":")?;
                    Ok(Group { names, ty: parser.ty()?, is_const: false })
                })?;
                self.expect(T::Close, ")")?;
            }
            all.push((constructor, fields));
        }
        Ok(match all.iter().all(|(_, fields)| fields.is_empty()) {
            true => Type::Enum(name, all.into_iter().map(|it| it.0).collect()),
            false => Type::Data(name, all),
        })
    }

    /// The names of `<T; U>`, if that is next.
    pub(super) fn type_parameters(&mut self, construct: &str) -> Result<Vec<Name<'a>>> {
        if !self.is(T::Lt) {
            return Ok(Vec::new());
        }
        self.admit(construct)?;
        self.angled(Self::name)
    }

    pub(super) fn type_arguments(&mut self) -> Result<Vec<Type<'a>>> {
        self.level(|parser| parser.angled(Self::ty))
    }

    fn angled<V>(&mut self, item: fn(&mut Self) -> Result<V>) -> Result<Vec<V>> {
        self.expect(T::Lt, "<")?;
        let mut items = Vec::new();
        while !self.eat(T::Gt) {
            items.push(item(self)?);
            if !self.eat(T::Comma) && !self.eat(T::Semicolon) && !self.is(T::Gt) {
                return Err(self.expected("`;` or `>`"));
            }
        }
        Ok(items)
    }

    pub(super) fn ty(&mut self) -> Result<Type<'a>> {
        let element = self.level(Self::plain_type)?;
        let mut lengths = Vec::new();
        loop {
            if self.eat(T::Caret) {
                lengths.push(self.length()?);
            } else if self.eat(T::OpenSquare) {
                self.program.has_square_lengths = true;
                lengths.push(self.expr()?);
                self.expect(T::CloseSquare, "]")?;
            } else {
                return Ok(if lengths.is_empty() {
                    element
                } else {
                    Type::Array(Box::new(element), lengths)
                });
            }
        }
    }

    fn plain_type(&mut self) -> Result<Type<'a>> {
        if let Some(num) = self.number_type()? {
            return Ok(Type::Number(num));
        }
        let start = self.span();
        match self.peek() {
            T::Name if self.ahead(1) != T::Lt => Ok(Type::Named(self.name()?, Vec::new())),
            T::Name if !matches!(self.word_ahead(0), "imap" | "iset") => {
                self.admit("generic types")?;
                Ok(Type::Named(self.name()?, self.type_arguments()?))
            }
            T::Name | T::Map | T::Set => self.unsupported("maps and sets"),
            T::Enum | T::Struct => {
                self.unsupported("an enum or a record that is not declared by `type`")
            }
            _ if self.eat(T::Bool) => Ok(Type::Bool),
            _ if self.eat(T::Subrange) => {
                self.expect(T::OpenSquare, "[")?;
                let min = self.bound()?;
                self.expect(T::Comma, ",")?;
                let max = self.bound()?;
                self.expect(T::CloseSquare, "]")?;
                // `of` is a name in a model that declares it.
                self.expect_word("of")?;
                self.expect(T::Int, "int")?;
                self.program.has_subranges = true;
                Ok(Type::Subrange(min, max))
            }
            _ if self.eat(T::Subtype) => {
                self.expect(T::OpenCurly, "{")?;
                let ty = self.group()?.ty;
                self.expect(T::CloseCurly, "}")?;
                Ok(ty)
            }
            _ if self.eat(T::OpenSquare) => {
                let members = self.commas(Self::ty)?;
                self.expect(T::CloseSquare, "]")?;
                Ok(Type::Tuple(members, self.since(start)))
            }
            _ => Err(self.expected("a type")),
        }
    }

    fn bound(&mut self) -> Result<Option<Id>> {
        if self.eat(T::Star) { Ok(None) } else { self.expr().map(Some) }
    }

    /// `int`, `real`, `uint8`, `sint<12>` or `sint@<12>`, as a type or as a cast, if one is next.
    pub(super) fn number_type(&mut self) -> Result<Option<Num>> {
        let word = |signed, bits| Num::Word(Word { signed, bits });
        let num = match self.peek() {
            T::Int => Num::Int,
            T::Real => Num::Real,
            T::Int8 => word(true, 8),
            T::Int16 => word(true, 16),
            T::Int32 => word(true, 32),
            T::Int64 => word(true, 64),
            T::Uint8 => word(false, 8),
            T::Uint16 => word(false, 16),
            T::Uint32 => word(false, 32),
            T::Uint64 => word(false, 64),
            T::Sint | T::Uint => {
                let signed = self.take().kind == T::Sint;
                self.eat(T::At);
                self.expect(T::Lt, "<")?;
                let size = self.span();
                self.expect(T::Integer, "a number of bits")?;
                self.expect(T::Gt, ">")?;
                let bits =
                    self.sources.text(size).parse().ok().filter(|bits| (1..=64).contains(bits));
                let bits = bits.ok_or_else(|| {
                    Failure::unsupported(size, "a machine integer outside 1 to 64 bits")
                })?;
                return Ok(Some(word(signed, bits)));
            }
            _ => return Ok(None),
        };
        self.take();
        Ok(Some(num))
    }
}
