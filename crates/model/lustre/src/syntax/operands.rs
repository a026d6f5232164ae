//! Expressions that start with a token of their own: literals, names, brackets, calls and choices.

use super::tree::{Call, Id, Kind};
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
            T::Open if matches!(self.ahead(1), T::Activate | T::Restart) => {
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
            T::Current | T::Fby | T::Hash | T::Match | T::With => {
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
        match (self.ahead(1), self.ahead(2), self.ahead(3)) {
            (T::At, ..) | (T::Lt, T::Lt, _) => self.unsupported("generic nodes and types"),
            (T::Open, ..) => Ok(Kind::Call(Box::new(self.call()?))),
            (T::OpenCurly, T::Name, T::Eq) | (T::OpenCurly, T::CloseCurly, _) => {
                let ty = self.name()?;
                self.take();
                let fields = self.semicolons(T::CloseCurly, "}", |parser| {
                    let field = parser.name()?;
                    parser.expect(T::Eq, "=")?;
                    Ok((field, parser.expr()?))
                })?;
                Ok(Kind::Record(Box::new((ty, fields))))
            }
            _ => Ok(Kind::Name(self.name()?.text)),
        }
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
        let mut call = Call {
            node: self.name()?,
            args: Vec::new(),
            clock: None,
            restart: None,
            defaults: None,
        };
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
