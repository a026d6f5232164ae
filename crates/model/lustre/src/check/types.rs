//! Written types to checked ones, and the rules for when two types agree.

use super::Checker;
use super::names::declared_twice;
use crate::diagnostic::{Failure, Result};
use crate::syntax::tree::{self, Id, Kind, Name};
use crate::{Diagnostic, Span, Type, limits};
use rustc_hash::FxHashMap;

/// The type that covers both, where `found` is that of the expression at `span`.
pub fn agree(expected: &Type, found: &Type, span: Span) -> Result<Type> {
    expected.join(found).ok_or_else(|| {
        let error = Diagnostic::error("mismatched types")
            .label(span, format!("expected `{expected}`, found `{found}`"));
        match (expected, found) {
            (Type::Real, Type::Int { .. }) => {
                error.help("convert it with `real(...)`, or write a literal such as `1.0`")
            }
            (Type::Int { .. }, Type::Real) => {
                error.help("convert it with `int(...)` or `floor(...)`")
            }
            _ => error,
        }
        .into()
    })
}

/// Fails if a name occurs twice.
pub fn distinct<'a>(names: impl IntoIterator<Item = &'a Name<'a>>) -> Result<()> {
    let mut seen = FxHashMap::default();
    names.into_iter().try_for_each(|name| {
        seen.insert(name.text, name.span).map_or(Ok(()), |first| Err(declared_twice(*name, first)))
    })
}

/// A composite type, if it is within the limits.
pub fn bounded(ty: Type, span: Span) -> Result<Type> {
    match ty.extent() {
        (leaves, _) if leaves > limits::LEAVES => Err(Failure::too_large(
            span,
            "this array or record has too many elements",
            limits::LEAVES,
        )),
        (_, levels) if levels > limits::LEVELS => {
            Err(Failure::too_large(span, "types are nested too deeply", limits::LEVELS))
        }
        _ => Ok(ty),
    }
}

pub fn enumeration<'a>(name: Name, constructors: &'a [Name<'a>]) -> Result<Type> {
    distinct(constructors)?;
    let constructors = constructors.iter().map(|it| it.text.to_owned()).collect();
    Ok(Type::Enum { name: name.text.into(), constructors })
}

impl<'a> Checker<'a> {
    pub(super) fn ty(&mut self, ty: &'a tree::Type<'a>) -> Result<Type> {
        match ty {
            tree::Type::Bool => Ok(Type::Bool),
            tree::Type::Number(num) => Ok((*num).into()),
            tree::Type::Named(name, arguments) => {
                if let Some((_, ty)) =
                    self.scope.types.iter().find(|it| it.0 == name.text && arguments.is_empty())
                {
                    return Ok(ty.clone());
                }
                let arguments = arguments.iter().map(|it| self.member_type(it, name.span));
                let arguments = arguments.collect::<Result<_>>()?;
                self.named_type(*name, arguments)
            }
            tree::Type::Generic(_, ty) | tree::Type::Refined(ty, ..) => self.ty(ty),
            tree::Type::Data(name, constructors) => self.datatype(*name, constructors),
            tree::Type::Unsupported(failure) => Err(failure.clone()),
            tree::Type::Subrange(low, high) => {
                let min = low.map_or(Ok(i64::MIN), |bound| self.bound(bound))?;
                let max = high.map_or(Ok(i64::MAX), |bound| self.bound(bound))?;
                match low {
                    Some(low) if min > max => Err(Failure::invalid(
                        self.tree(*low).span,
                        format!("the subrange [{min}, {max}] is empty"),
                    )),
                    _ => Ok(Type::Int { min, max }),
                }
            }
            tree::Type::Array(element, lengths) => {
                let element = self.ty(element)?;
                lengths.iter().try_fold(element, |element, &length| self.array_of(element, length))
            }
            tree::Type::Tuple(members, span) => {
                let members = members
                    .iter()
                    .map(|member| self.member_type(member, *span))
                    .collect::<Result<_>>()?;
                bounded(Type::Tuple(members), *span)
            }
            tree::Type::Record(name, groups) => self.record_type(*name, groups),
            tree::Type::Enum(name, constructors) => enumeration(*name, constructors),
        }
    }

    pub(super) fn record_type(
        &mut self,
        name: Name<'a>,
        groups: &'a [tree::Group<'a>],
    ) -> Result<Type> {
        distinct(groups.iter().flat_map(|group| &group.names))?;
        let mut fields = Vec::new();
        for group in groups {
            for field in &group.names {
                fields.push((field.text.to_owned(), self.member_type(&group.ty, field.span)?));
            }
        }
        bounded(Type::record(name.text.into(), fields.into()), name.span)
    }

    pub(super) fn member_type(&mut self, ty: &'a tree::Type<'a>, span: Span) -> Result<Type> {
        let ty = self.deeper(span, |checker| checker.ty(ty))?;
        self.spend(ty.extent().0, span)?;
        Ok(ty)
    }

    pub(super) fn array_of(&mut self, element: Type, length: Id) -> Result<Type> {
        let span = self.tree(length).span;
        let length = self.known_int(length, "an array length")?;
        if length < 0 {
            return Err(Failure::invalid(span, format!("an array cannot have {length} elements")));
        }
        bounded(
            Type::Array { element: element.into(), length: length.try_into().unwrap_or(u32::MAX) },
            span,
        )
    }

    /// A bound beyond 64 bits is as good as none.
    fn bound(&mut self, bound: Id) -> Result<i64> {
        match self.literal(bound) {
            Some(literal) => Ok(literal.clamp(i64::MIN.into(), i64::MAX.into()) as i64),
            None => self.known_int(bound, "a subrange's bound"),
        }
    }

    /// The value of an integer literal with any brackets and minus signs, whatever its size.
    pub(super) fn literal(&self, mut id: Id) -> Option<i128> {
        let mut sign = 1;
        // More signs and brackets than this are folded like any other expression.
        for _ in 0..4 {
            match &self.tree(id).kind {
                Kind::Int(value) => return Some(sign * value),
                Kind::List(members) if members.len() == 1 => id = members[0],
                Kind::Prefix(tree::Prefix::Neg, operand) => (id, sign) = (*operand, -sign),
                _ => break,
            }
        }
        None
    }

    pub(super) fn known_int(&mut self, id: Id, role: &str) -> Result<i64> {
        let value = self.value_of(id, &Type::INT)?;
        self.require_known(&value, self.tree(id).span, role)?;
        Ok(value.bits().unwrap_or_default() as i64)
    }
}
