//! Operators, by precedence climbing.
//!
//! Precedence is Kind 2's. JKind's differs only in that a minus sign binds tighter than `*`.
//! Unless a prover is named, the checker refuses the expressions where that changes the value.

use super::tree::{Id, Infix, Kind, Prefix, Selector};
use super::{Parser, T};
use crate::diagnostic::{Failure, Result};
use crate::{Num, Prover, Reading, Rules, limits};

/// From the loosest to the tightest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Binding {
    When,
    Arrow,
    Implies,
    Or,
    And,
    Compare,
    Sum,
    Product,
    Concat,
    BitOr,
    BitAnd,
    Shift,
    Fby,
    Repeat,
    Postfix,
}

impl<'a> Parser<'a> {
    pub(super) fn expr(&mut self) -> Result<Id> {
        self.binding(Binding::When)
    }

    /// An expression that runs as far as it can, short of a `when`.
    pub(super) fn open_ended(&mut self) -> Result<Id> {
        self.binding(Binding::Arrow)
    }

    /// An array type's length. It ends at the `^` of the next dimension.
    pub(super) fn length(&mut self) -> Result<Id> {
        let start = self.span();
        let mut sum = self.length_term()?;
        while let T::Plus | T::Minus = self.peek() {
            let op = if self.is(T::Plus) { Infix::Add } else { Infix::Sub };
            let (span, term) = (self.take().span, self.length_term()?);
            sum = self.add(start, Kind::Infix(op, span, sum, term));
        }
        Ok(sum)
    }

    fn length_term(&mut self) -> Result<Id> {
        let start = self.span();
        let mut product = self.binding(Binding::Postfix)?;
        while let Some((op, Binding::Product, _)) = self.infix() {
            let (span, factor) = (self.take().span, self.binding(Binding::Postfix)?);
            product = self.add(start, Kind::Infix(op, span, product, factor));
        }
        Ok(product)
    }

    /// An expression whose operators bind at least as tightly as `least`.
    fn binding(&mut self, least: Binding) -> Result<Id> {
        if self.nesting == limits::NESTING {
            return Err(Failure::too_large(
                self.span(),
                "expressions are nested too deeply",
                limits::NESTING,
            ));
        }
        self.nesting += 1;
        let result = limits::with_stack(|| self.operators(least));
        self.nesting -= 1;
        result
    }

    fn operators(&mut self, least: Binding) -> Result<Id> {
        let start = self.span();
        let mut left = self.prefixed()?;
        loop {
            let kind = match self.peek() {
                T::Dot | T::DotPercent | T::OpenSquare | T::OpenCurly => {
                    left = self.postfix(left)?;
                    continue;
                }
                T::Caret if least <= Binding::Repeat => {
                    self.take();
                    let length = self.binding(Binding::Postfix)?;
                    if self.give_length(left, length) {
                        self.program.exprs[left as usize].span = self.since(start);
                        continue;
                    }
                    Kind::Repeat { element: left, length }
                }
                T::When if least == Binding::When => {
                    self.take();
                    Kind::When { value: left, clock: self.binding(Binding::Postfix)? }
                }
                T::In => return self.unsupported("maps and sets"),
                T::BitConcat if !self.is_current() => return self.unsupported("`++`"),
                T::Bar if least == Binding::When => {
                    return self.unsupported("the concatenation of arrays");
                }
                T::At => return self.unsupported("generic nodes and types"),
                T::Fby if least <= Binding::Fby || !self.is_current() => {
                    self.admit_v4("`fby`")?;
                    let (span, later) = (self.take().span, self.binding(Binding::Fby)?);
                    Kind::Infix(
                        Infix::Arrow,
                        span,
                        left,
                        self.add(span, Kind::Prefix(Prefix::Pre, later)),
                    )
                }
                _ => match self.infix() {
                    Some((op, binding, right)) if binding >= least => {
                        let span = self.take().span;
                        if matches!(op, Infix::LazyAnd | Infix::LazyOr) {
                            self.take();
                        }
                        Kind::Infix(op, span, left, self.binding(right)?)
                    }
                    _ => return Ok(left),
                },
            };
            left = self.add(start, kind);
        }
    }

    /// Gives a length to the innermost index that lacks one, if `array` is a `foreach` with such an index.
    fn give_length(&mut self, mut array: Id, length: Id) -> bool {
        let mut lacking = None;
        loop {
            array = match self.program.exprs[array as usize].kind {
                Kind::List(ref members) if members.len() == 1 => members[0],
                Kind::Foreach { element, length: None, .. } => {
                    lacking = Some(array);
                    element
                }
                _ => break,
            }
        }
        if let Some(id) = lacking
            && let Kind::Foreach { length: place, .. } = &mut self.program.exprs[id as usize].kind
        {
            *place = Some(length);
        }
        lacking.is_some()
    }

    /// The next operator, how tightly it binds, and how tightly its right operand must.
    fn infix(&self) -> Option<(Infix, Binding, Binding)> {
        use Binding::*;
        Some(match self.peek() {
            T::Arrow => (Infix::Arrow, Arrow, Arrow),
            T::Implies => (Infix::Implies, Implies, Implies),
            T::LazyImplies => (Infix::LazyImplies, Implies, Implies),
            T::Or if self.ahead(1) == T::Else => (Infix::LazyOr, Or, And),
            T::Or => (Infix::Or, Or, And),
            T::Xor => (Infix::Xor, Or, And),
            T::And if self.ahead(1) == T::Then => (Infix::LazyAnd, And, Compare),
            T::And => (Infix::And, And, Compare),
            T::Eq => (Infix::Eq, Compare, Sum),
            T::Ne => (Infix::Ne, Compare, Sum),
            T::Lt => (Infix::Lt, Compare, Sum),
            T::Le => (Infix::Le, Compare, Sum),
            T::Gt => (Infix::Gt, Compare, Sum),
            T::Ge => (Infix::Ge, Compare, Sum),
            T::Plus => (Infix::Add, Sum, Product),
            T::Minus => (Infix::Sub, Sum, Product),
            T::Star => (Infix::Mul, Product, Concat),
            T::Slash => (Infix::Slash, Product, Concat),
            T::Div => (Infix::Div, Product, Concat),
            T::Mod => (Infix::Mod, Product, Concat),
            T::BitConcat => (Infix::Concat, Concat, BitOr),
            T::BitOr => (Infix::BitOr, BitOr, BitAnd),
            T::BitAnd => (Infix::BitAnd, BitAnd, Shift),
            T::Lsh => (Infix::Shl, Shift, Fby),
            T::Rsh => (Infix::Shr, Shift, Fby),
            _ => return None,
        })
    }

    fn prefixed(&mut self) -> Result<Id> {
        let start = self.span();
        let is_sized = matches!(self.peek(), T::Sint | T::Uint);
        let is_jkind = self.reading == Reading::Of(Prover::JKind);
        let (op, operand) = match self.number_type()? {
            // The `>` of `uint@<8>` gives the cast the precedence of a comparison.
            Some(num) if is_sized && self.rules > Rules::V02 => (Prefix::Cast(num), Binding::Sum),
            // To Kind 2, `uint8 (a) + b` is `uint8 (a + b)`.
            Some(num @ Num::Word(_)) => (Prefix::Cast(num), Binding::When),
            Some(num) => (Prefix::Cast(num), Binding::Repeat),
            None if self.eat(T::Pre) => (Prefix::Pre, Binding::Repeat),
            None if self.eat(T::Not) => (Prefix::Not, Binding::Repeat),
            None if self.eat(T::BitNot) => (Prefix::BitNot, Binding::Repeat),
            None if is_jkind && self.eat(T::Minus) => (Prefix::Neg, Binding::Repeat),
            None if self.eat(T::Minus) => (Prefix::Neg, Binding::Product),
            None => return self.operand(),
        };
        let operand = self.binding(operand)?;
        Ok(self.add(start, Kind::Prefix(op, operand)))
    }

    /// `.f`, `.%0`, `[i]`, `[i := v; j := w]` or `{f := v}`.
    fn postfix(&mut self, mut of: Id) -> Result<Id> {
        let start = self.span_of(of);
        if self.eat(T::OpenCurly) {
            let field = Selector::Field(self.name()?);
            self.expect(T::Assign, ":=")?;
            let value = self.expr()?;
            self.expect(T::CloseCurly, "}")?;
            return Ok(self.add(start, Kind::Update { of, path: [field].into(), value }));
        }
        if !self.eat(T::OpenSquare) {
            let selector = self.selector()?;
            return Ok(self.add(start, Kind::Select(of, selector)));
        }
        let high = self.expr()?;
        let mut index = Selector::Index(high);
        match self.peek() {
            T::Dots => return self.unsupported("array slices"),
            T::Colon => {
                self.admit("the extraction of bits")?;
                self.take();
                let low = self.expr()?;
                self.expect(T::CloseSquare, "]")?;
                return Ok(self.add(start, Kind::Bits { of, high, low }));
            }
            _ if self.eat(T::CloseSquare) => return Ok(self.add(start, Kind::Select(of, index))),
            T::Assign => {}
            _ => return Err(self.expected("`]`")),
        }
        loop {
            self.expect(T::Assign, ":=")?;
            let value = self.expr()?;
            let is_last = self.eat(T::CloseSquare);
            of = self.add(start, Kind::Update { of, path: [index].into(), value });
            if is_last {
                return Ok(of);
            }
            self.expect(T::Semicolon, "]")?;
            index = Selector::Index(self.expr()?);
        }
    }

    /// `.f`, `.%0` or `[i]`.
    pub(super) fn selector(&mut self) -> Result<Selector<'a>> {
        if self.eat(T::Dot) {
            self.name().map(Selector::Field)
        } else if self.eat(T::DotPercent) && self.is(T::Integer) {
            self.operand().map(Selector::Index)
        } else {
            self.expect(T::OpenSquare, "[")?;
            let index = self.expr()?;
            self.expect(T::CloseSquare, "]")?;
            Ok(Selector::Index(index))
        }
    }
}
