//! Operators on scalars, and equality on anything.

use super::Checker;
use super::body::Value;
use super::expressions::{count, inapplicable};
use super::types::agree;
use crate::diagnostic::{Failure, Result};
use crate::syntax::tree::{Id, Infix, Kind, Prefix};
use crate::{Binary, Num, Prover, Reading, Span, Type, Unary, Word};

fn unsigned(value: &Value, span: Span) -> Result<Word> {
    match value.ty {
        Type::Word(word) if !word.signed => Ok(word),
        ref ty => Err(Failure::invalid(
            span,
            format!("expected an unsigned machine integer, found `{ty}`"),
        )),
    }
}

impl<'a> Checker<'a> {
    pub(super) fn prefix(&mut self, op: Prefix, operand: Id, span: Span) -> Result<Value> {
        if let (Prefix::Cast(Num::Word(word)), Some(literal)) = (op, self.literal(operand)) {
            return Ok(Value::scalar(Type::Word(word), word.wrap(literal)));
        }
        let value = self.value(operand)?;
        let (unary, ty) = match (op, value.ty.num()) {
            (Prefix::Not, _) => {
                (Unary::Not, agree(&Type::Bool, &value.ty, self.tree(operand).span)?)
            }
            (Prefix::Neg, Some(num)) => {
                if num == Num::Int {
                    self.refuse_negated_division(operand, span)?;
                }
                (Unary::Neg(num), num.into())
            }
            (Prefix::BitNot, Some(Num::Word(word))) => (Unary::BitNot(word), Type::Word(word)),
            (Prefix::Cast(to), _) => return self.cast(&value, to, span),
            _ => return Err(inapplicable(&self.sources.text(span)[..1], &value.ty, span).into()),
        };
        Ok(self.body.unary(unary, &value, ty, span))
    }

    pub(super) fn cast(&mut self, value: &Value, to: Num, span: Span) -> Result<Value> {
        match (value.ty.num(), to) {
            (Some(from), _) if from == to => {
                Ok(Value { ty: to.into(), leaves: value.leaves.clone() })
            }
            (None, _) | (Some(Num::Real), Num::Word(_)) | (Some(Num::Word(_)), Num::Real) => {
                Err(Failure::invalid(
                    span,
                    format!("cannot convert `{}` to `{}`", value.ty, Type::from(to)),
                ))
            }
            (Some(from), _) => {
                Ok(self.body.unary(Unary::Cast { from, to }, value, to.into(), span))
            }
        }
    }

    /// `of[high:low]`.
    pub(super) fn bits(&mut self, of: Id, high: Id, low: Id, span: Span) -> Result<Value> {
        let value = self.value(of)?;
        let word = unsigned(&value, self.tree(of).span)?;
        let (high, low) =
            (self.known_int(high, "a bit's position")?, self.known_int(low, "a bit's position")?);
        if !(0 <= low && low <= high && high < word.bits.into()) {
            return Err(Failure::invalid(
                span,
                format!("`{}` has no bits from {high} down to {low}", value.ty),
            ));
        }
        let by = Value::scalar(value.ty.clone(), low as u64);
        let shifted = self.body.binary(Binary::Shr(word), &value, &by, value.ty.clone(), span);
        self.cast(&shifted, Num::Word(Word { bits: (high - low + 1) as u8, ..word }), span)
    }

    /// `high ++ low`.
    fn joined_bits(
        &mut self,
        high: (&Value, Span),
        low: (&Value, Span),
        span: Span,
    ) -> Result<Value> {
        let (upper, lower) = (unsigned(high.0, high.1)?, unsigned(low.0, low.1)?);
        let word = Word { bits: upper.bits + lower.bits, ..upper };
        if word.bits > 64 {
            return Err(Failure::unsupported(span, "a machine integer outside 1 to 64 bits"));
        }
        let (high, low) =
            (self.cast(high.0, Num::Word(word), span)?, self.cast(low.0, Num::Word(word), span)?);
        let by = Value::scalar(Type::Word(word), lower.bits.into());
        let shifted = self.body.binary(Binary::Shl(word), &high, &by, Type::Word(word), span);
        Ok(self.body.binary(Binary::BitOr(word), &shifted, &low, Type::Word(word), span))
    }

    /// The operators down the left side of `id`, the outermost first, and the operand below them.
    pub(super) fn left_side(
        &self,
        mut id: Id,
        is_link: impl Fn(Infix) -> bool,
    ) -> (Vec<(Infix, Span, Id, Id)>, Id) {
        let mut links = Vec::new();
        while let Kind::Infix(op, span, left, right) = self.tree(id).kind
            && is_link(op)
        {
            links.push((op, span, left, right));
            id = left;
        }
        (links, id)
    }

    /// `a + b + c ...` in a loop, since generated models make such chains very long.
    pub(super) fn chain(&mut self, id: Id) -> Result<Value> {
        let (links, first) = self.left_side(id, |op| op != Infix::Arrow);
        let mut result = self.values(first)?;
        for (op, span, left, right) in links.into_iter().rev() {
            let value = if let Infix::Eq | Infix::Ne = op {
                // Braces make a tuple in older versions of Kind 2, and a set in newer ones.
                let is_braced =
                    |id| self.sources.text(self.tree(self.unbracketed(id)).span).starts_with('{');
                let has_sets = self.reading != Reading::Of(Prover::Kind2V2);
                if has_sets && is_braced(left) && is_braced(right) {
                    return Err(Failure::unsupported(span, "maps and sets"));
                }
                let others = self.values(right)?;
                self.refuse_compared_update(left, &result)?;
                self.refuse_compared_update(right, &others)?;
                self.compare(op == Infix::Eq, &result, &others, self.tree(right).span, span)?
            } else {
                count(1, result.len(), "value", self.tree(left).span)?;
                self.infix(op, span, (left, &result[0]), right)?
            };
            result = vec![value];
        }
        Ok(result.swap_remove(0))
    }

    /// `=` or `<>`, leaf by leaf. A mismatch is shown at `blamed`.
    pub(super) fn compare(
        &mut self,
        is_equal: bool,
        left: &[Value],
        right: &[Value],
        blamed: Span,
        span: Span,
    ) -> Result<Value> {
        count(left.len(), right.len(), "value", blamed)?;
        let combine = if is_equal { Binary::And } else { Binary::Or };
        let mut all: Option<Value> = None;
        for (a, b) in left.iter().zip(right) {
            let ty = agree(&a.ty, &b.ty, blamed)?;
            self.spend(ty.width().into(), span)?;
            let (a, b) = (&self.without_idle_fields(a, span), &self.without_idle_fields(b, span));
            let mut offset = 0;
            ty.each_leaf(&mut |leaf| {
                let [a, b] = [a, b].map(|of| {
                    if std::ptr::eq(leaf, &ty) {
                        of.clone()
                    } else {
                        self.body.part(of, offset, leaf.clone(), span)
                    }
                });
                let num = leaf.num().unwrap_or(Num::Int);
                let op = if is_equal { Binary::Eq(num) } else { Binary::Ne(num) };
                let this = self.body.binary(op, &a, &b, Type::Bool, span);
                all = Some(match &all {
                    Some(earlier) => self.body.binary(combine, earlier, &this, Type::Bool, span),
                    None => this,
                });
                offset += 1;
            });
        }
        Ok(all.unwrap_or_else(|| Value::scalar(Type::Bool, is_equal.into())))
    }

    fn infix(
        &mut self,
        op: Infix,
        span: Span,
        (left, a): (Id, &Value),
        right: Id,
    ) -> Result<Value> {
        let b = match op {
            Infix::LazyAnd | Infix::LazyOr | Infix::LazyImplies => {
                agree(&Type::Bool, &a.ty, self.tree(left).span)?;
                let operand = |checker: &mut Self| Ok(vec![checker.value(right)?]);
                self.lazily(a, op != Infix::LazyOr, span, operand)?.swap_remove(0)
            }
            _ => self.value(right)?,
        };
        let (left_span, right_span) = (self.tree(left).span, self.tree(right).span);
        let logic = match op {
            Infix::And | Infix::LazyAnd => Some(Binary::And),
            Infix::Or | Infix::LazyOr | Infix::Implies | Infix::LazyImplies => Some(Binary::Or),
            Infix::Xor => Some(Binary::Ne(Num::Int)),
            _ => None,
        };
        if let Some(binary) = logic {
            agree(&Type::Bool, &a.ty, left_span)?;
            agree(&Type::Bool, &b.ty, right_span)?;
            let is_implication = matches!(op, Infix::Implies | Infix::LazyImplies);
            let a = if is_implication {
                self.body.unary(Unary::Not, a, Type::Bool, span)
            } else {
                a.clone()
            };
            return Ok(self.body.binary(binary, &a, &b, Type::Bool, span));
        }

        let refuse = || Failure::from(inapplicable(self.sources.text(span), &a.ty, span));
        if op == Infix::Concat {
            return self.joined_bits((a, left_span), (&b, right_span), span);
        }
        let is_order = matches!(op, Infix::Lt | Infix::Le | Infix::Gt | Infix::Ge);
        let num =
            a.ty.num()
                .or((is_order && matches!(a.ty, Type::Enum { .. })).then_some(Num::Int))
                .ok_or_else(refuse)?;
        let binary = match (op, num) {
            (Infix::Lt, _) => Binary::Lt(num),
            (Infix::Le, _) => Binary::Le(num),
            (Infix::Gt, _) => Binary::Gt(num),
            (Infix::Ge, _) => Binary::Ge(num),
            (Infix::Add, _) => Binary::Add(num),
            (Infix::Sub, _) => Binary::Sub(num),
            (Infix::Mul, _) => Binary::Mul(num),
            (Infix::Slash, _) | (Infix::Div, Num::Int | Num::Word(_)) => Binary::Div(num),
            (Infix::Mod, Num::Int | Num::Word(_)) => Binary::Mod(num),
            (Infix::BitAnd, Num::Word(word)) => Binary::BitAnd(word),
            (Infix::BitOr, Num::Word(word)) => Binary::BitOr(word),
            (Infix::Shl, Num::Word(word)) => Binary::Shl(word),
            (Infix::Shr, Num::Word(word)) => Binary::Shr(word),
            _ => return Err(refuse()),
        };
        match binary {
            Binary::Shl(word) | Binary::Shr(word) => {
                agree(&Type::Word(Word { signed: false, ..word }), &b.ty, right_span)?
            }
            _ => agree(&a.ty, &b.ty, right_span)?,
        };
        if let Binary::Div(Num::Int | Num::Real) | Binary::Mod(Num::Int) = binary {
            self.refuse_open_negation(right, left_span.to(right_span))?;
        }
        if let (Some(a), Some(b)) = (a.int(), b.int())
            && let Some(folded) = self.folded_by_kind2(op, (left, a), (right, b))?
        {
            return Ok(Value::scalar(Type::INT, folded as u64));
        }
        Ok(self.body.binary(binary, a, &b, if is_order { Type::Bool } else { num.into() }, span))
    }
}
