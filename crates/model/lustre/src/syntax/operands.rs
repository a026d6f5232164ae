//! Expressions that start with a token of their own: literals, names, brackets, calls and choices.

use super::skipped::JOINING;
use super::tree::{Call, Id, Kind, Record, Type};
use super::{Parser, T};
use crate::Rules;
use crate::diagnostic::{Failure, Result};

impl<'a> Parser<'a> {
    pub(super) fn operand(&mut self) -> Result<Id> {
        let start = self.span();
        let kind = match self.peek() {
            T::True | T::False => Kind::Bool(self.take().kind == T::True),
            T::Integer | T::Decimal | T::HexDecimal => self.number()?,
            T::Name => self.named()?,
            T::Open if self.ahead(1) == T::Activate || self.is_restarted_node() => {
                Kind::Call(Box::new(self.call()?))
            }
            T::Open => self.bracketed()?,
            T::If | T::When => self.choice()?,
            T::Condact => self.condact()?,
            T::Merge => self.merge()?,
            T::OpenSquare => Kind::Array(self.list(T::OpenSquare, T::CloseSquare, "]")?),
            T::OpenCurly if self.ahead(1) != T::CloseCurly => {
                Kind::Tuple(self.list(T::OpenCurly, T::CloseCurly, "}")?)
            }
            T::Tick => {
                self.take();
                Kind::Tuple(self.arguments()?)
            }
            T::Any | T::Choose => {
                let failure =
                    Failure::unsupported(start, &format!("`{}`", self.sources.text(start)));
                return Err(failure.help("it stands for many values; make the choice an input"));
            }
            T::Restart if self.is_current() => {
                self.admit_v4("`restart` of an expression")?;
                self.take();
                let value = self.expr()?;
                self.expect(T::Every, "every")?;
                Kind::Restart { value, every: self.open_ended()? }
            }
            T::Match => {
                self.admit_v4("`match`")?;
                let (of, arms) = self.matching(Self::open_ended)?;
                self.expect_word("end")?;
                Kind::Match(of, arms.into())
            }
            T::Current | T::Fby | T::Hash | T::With => {
                return self.unsupported(&format!("`{}`", self.sources.text(start)));
            }
            T::Forall | T::Exists => return self.unsupported("quantifiers"),
            T::Map | T::OpenCurly => return self.unsupported("maps and sets"),
            T::Colons => self.mode_reference()?,

            _ => return Err(self.expected("an expression")),
        };
        Ok(self.add(start, kind))
    }

    fn number(&mut self) -> Result<Kind<'a>> {
        let token = self.take();
        let text = self.sources.text(token.span);
        // `2.` is no token, or `2..3` would be misread.
        let has_point =
            token.kind == T::Integer && self.span().start == token.span.end && self.eat(T::Dot);
        if token.kind != T::Integer || has_point {
            return Ok(Kind::Real);
        }
        let hex = text.strip_prefix("0x");
        let number = hex.map_or_else(|| text.parse(), |hex| i128::from_str_radix(hex, 16));
        let too_large =
            |_| Failure::unsupported(token.span, "a number that does not fit in 64 bits");
        number.map(Kind::Int).map_err(too_large)
    }

    fn named(&mut self) -> Result<Kind<'a>> {
        match (self.ahead(1), self.ahead(2)) {
            (T::Lt, T::Lt) => return self.unsupported("generic nodes with `<<`"),
            (T::At, _) => self.admit("generic nodes and types")?,
            (T::Name, _)
                if self.is_current()
                    && self.is_word("last")
                    && !JOINING.contains(&self.word_ahead(1)) =>
            {
                self.admit_v4("`last`")?;
                self.take();
                return self.name().map(Kind::Last);
            }
            (T::Question, T::Open) if self.is_current() => {
                self.admit_v4("the test of a constructor")?;
                let constructor = self.name()?;
                self.take();
                return Ok(Kind::Is(Box::new(constructor), self.operand()?));
            }
            _ => {}
        }
        let (name, types) = (self.name()?, self.call_types()?);
        Ok(match (self.peek(), self.ahead(1), self.ahead(2)) {
            (T::Open, ..) => Kind::Call(Box::new(Call::plain(name, types, self.arguments()?))),
            (T::OpenCurly, T::Name, T::Eq) | (T::OpenCurly, T::CloseCurly, _) => {
                self.take();
                let fields = self.semicolons(T::CloseCurly, "}", |parser| {
                    let field = parser.name()?;
                    parser.expect(T::Eq, "=")?;
                    Ok((field, parser.expr()?))
                })?;
                Kind::Record(Box::new(Record { name, types, fields }))
            }
            _ if types.is_empty() => Kind::Name(name.text),
            _ => Kind::Call(Box::new(Call::plain(name, types, Vec::new()))),
        })
    }

    /// The types of `@<a, b>`, if that is next.
    pub(super) fn call_types(&mut self) -> Result<Vec<Type<'a>>> {
        if self.eat(T::At) { self.type_arguments() } else { Ok(Vec::new()) }
    }

    /// Whether `(restart f every r)(` is next, as opposed to a restarted expression in brackets.
    fn is_restarted_node(&self) -> bool {
        let mut open = 0;
        let mut after = self.tokens[self.at..].iter().skip_while(|token| {
            open += token.kind.nesting();
            open > 0
        });
        self.ahead(1) == T::Restart
            && (!self.is_current()
                || self.ahead(3) == T::Every && after.nth(1).is_some_and(|it| it.kind == T::Open))
    }

    /// What follows the element in `(e foreach i, j)` or `(e foreach i < m, j < n)`.
    fn foreach(&mut self, mut element: Id) -> Result<Kind<'a>> {
        self.admit_v4("`foreach`")?;
        self.take();
        let start = self.span_of(element);
        let indices = self.commas(|parser| {
            Ok((parser.name()?, if parser.eat(T::Lt) { Some(parser.expr()?) } else { None }))
        })?;
        for (index, length) in indices.into_iter().rev() {
            element = self.add(start, Kind::Foreach { element, index: Box::new(index), length });
        }
        Ok(Kind::List(vec![element]))
    }

    fn list(&mut self, open: T, close: T, shown: &str) -> Result<Vec<Id>> {
        self.expect(open, "(")?;
        let members = if self.is(close) { Vec::new() } else { self.commas(Self::expr)? };
        self.expect(close, shown)?;
        Ok(members)
    }

    pub(super) fn arguments(&mut self) -> Result<Vec<Id>> {
        self.list(T::Open, T::Close, ")")
    }

    /// `(a, b)`, `(a : type)` or `(a with .f[i] = v)`.
    fn bracketed(&mut self) -> Result<Kind<'a>> {
        self.take();
        let members = if self.is(T::Close) { Vec::new() } else { self.commas(Self::expr)? };
        let kind = match members[..] {
            [of] if self.eat(T::With) => {
                let mut path = vec![self.selector()?];
                while !self.eat(T::Eq) {
                    path.push(self.selector()?);
                }
                Kind::Update { of, path: path.into(), value: self.expr()? }
            }
            [of] if self.eat(T::Colon) => {
                self.ty()?;
                if self.rules > Rules::V03 { Kind::Ascribed(of) } else { Kind::List(members) }
            }
            [element] if self.is(T::Name) && self.is_current() && self.is_word("foreach") => {
                self.foreach(element)?
            }
            _ => Kind::List(members),
        };
        self.expect(T::Close, ")")?;
        Ok(kind)
    }

    fn choice(&mut self) -> Result<Kind<'a>> {
        let is_lazy = self.take().kind == T::When;
        let condition = self.expr()?;
        self.expect(T::Then, "then")?;
        let then = self.expr()?;
        self.expect(T::Else, "else")?;
        Ok(Kind::If { condition, then, otherwise: self.open_ended()?, is_lazy })
    }

    /// `f(a)`, where `f` may be wrapped in `(restart f every r)` and `(activate f every c ...)`.
    fn call(&mut self) -> Result<Call<'a>> {
        let is_activated = self.is(T::Open) && self.ahead(1) == T::Activate;
        self.at += if is_activated { 2 } else { 0 };
        let is_restarted = self.is(T::Open) && self.ahead(1) == T::Restart;
        self.at += if is_restarted { 2 } else { 0 };
        let mut call = Call::plain(self.name()?, Vec::new(), Vec::new());
        if is_restarted {
            call.restart = Some(self.every()?);
            self.expect(T::Close, ")")?;
        }
        if is_activated {
            call.clock = Some(self.every()?);
            if self.eat(T::Initial) {
                self.expect(T::Default, "default")?;
                let is_empty = matches!(self.peek(), T::Close | T::Restart);
                call.defaults = Some(if is_empty { Vec::new() } else { self.commas(Self::expr)? });
            }
            if !is_restarted && self.eat(T::Restart) {
                call.restart = Some(self.every()?);
            }
            self.expect(T::Close, ")")?;
        }
        call.args = self.arguments()?;
        Ok(call)
    }

    fn every(&mut self) -> Result<Id> {
        self.expect(T::Every, "every")?;
        self.expr()
    }

    fn condact(&mut self) -> Result<Kind<'a>> {
        self.take();
        self.expect(T::Open, "(")?;
        let clock = self.expr()?;
        self.expect(T::Comma, ",")?;
        if self.ahead(1) == T::Activate {
            return Err(self.expected("a call"));
        }
        let call = self.call()?;
        let defaults = if self.eat(T::Comma) { self.commas(Self::expr)? } else { Vec::new() };
        self.expect(T::Close, ")")?;
        Ok(Kind::Call(Box::new(Call { clock: Some(clock), defaults: Some(defaults), ..call })))
    }

    /// `merge (c; a; b)` or `merge c (A -> a) (B -> b)`.
    fn merge(&mut self) -> Result<Kind<'a>> {
        self.take();
        let is_binary = self.eat(T::Open);
        let name = self.name()?;
        let clock = self.add(name.span, Kind::Name(name.text));
        let mut cases = Vec::new();
        if is_binary {
            for case in [true, false] {
                let case = self.add(name.span, Kind::Bool(case));
                self.expect(T::Semicolon, ";")?;
                cases.push((case, self.expr()?));
            }
            self.expect(T::Close, ")")?;
        }
        while !is_binary && (cases.is_empty() || self.is(T::Open)) {
            self.expect(T::Open, "(")?;
            if !matches!((self.peek(), self.ahead(1)), (T::Name | T::True | T::False, T::Arrow)) {
                return Err(self.expected("a case such as `true -> a`"));
            }
            let case = self.operand()?;
            self.take();
            cases.push((case, self.expr()?));
            self.expect(T::Close, ")")?;
        }
        Ok(Kind::Merge { clock, cases })
    }
}
