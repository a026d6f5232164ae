//! Expressions to values. An expression gives a list of them, as a call with several outputs does,
//! and `pre`, `->` and `if` apply to each member.

use super::Checker;
use super::body::Value;
use super::types::agree;
use crate::diagnostic::{Failure, Result};
use crate::exact::Leaf;
use crate::syntax::tree::{Id, Infix, Kind, Name, Prefix};
use crate::{Diagnostic, Form, Span, Type};

/// Fails unless the expression at `span` gave as many values as are wanted.
pub fn count(wanted: usize, found: usize, noun: &str, span: Span) -> Result<()> {
    if wanted == found {
        Ok(())
    } else {
        let wanted = trace::counted(wanted, noun);
        Err(Failure::invalid(span, format!("expected {wanted}, found {found}")))
    }
}

impl<'a> Checker<'a> {
    pub(super) fn values(&mut self, id: Id) -> Result<Vec<Value>> {
        let span = self.tree(id).span;
        if let Some(values) = self.scope.invariant.get(&id) {
            let values = values.clone();
            return self.spend(values.len() as u64, span).map(|()| values);
        }
        let index_reads = self.scope.index_reads;
        let context = self.scope.context;
        self.scope.context = context.inside(&self.tree(id).kind, self.sources.text(span));
        let values = self.deeper(span, |checker| checker.build(id, context.is_guarded));
        self.scope.context = context;
        let values = values?;
        self.spend(values.len().max(1) as u64, span)?;
        if !self.scope.indices.is_empty() && self.scope.index_reads == index_reads {
            self.scope.invariant.insert(id, values.clone());
        }
        Ok(values)
    }

    /// The values of several expressions, as one list.
    pub(super) fn all_values(&mut self, ids: &[Id]) -> Result<Vec<Value>> {
        let mut values = Vec::with_capacity(ids.len());
        for &id in ids {
            values.extend(self.values(id)?);
        }
        Ok(values)
    }

    pub(super) fn value(&mut self, id: Id) -> Result<Value> {
        let mut values = self.values(id)?;
        count(1, values.len(), "value", self.tree(id).span)?;
        Ok(values.swap_remove(0))
    }

    pub(super) fn value_of(&mut self, id: Id, ty: &Type) -> Result<Value> {
        let value = self.value(id)?;
        agree(ty, &value.ty, self.tree(id).span)?;
        Ok(value)
    }

    fn build(&mut self, id: Id, is_guarded: bool) -> Result<Vec<Value>> {
        let span = self.tree(id).span;
        if let Some(Ok(literal)) = self.literal(id).map(i64::try_from) {
            return Ok(vec![Value::scalar(Type::INT, literal as u64)]);
        }
        let value = match &self.tree(id).kind {
            Kind::Name(text) => self.named_value(Name { text, span })?,
            Kind::Bool(truth) => Value::scalar(Type::Bool, (*truth).into()),
            Kind::Int(_) => {
                return Err(Failure::unsupported(span, "an integer that does not fit in 64 bits"));
            }
            Kind::Real => {
                let too_long = || {
                    Failure::unsupported(
                        span,
                        "a real that is so large, or has so many decimal places",
                    )
                };
                Value::of_leaf(
                    Type::Real,
                    Leaf::parse(self.sources.text(span)).ok_or_else(too_long)?.under(self.rules),
                )
            }
            Kind::Tuple(members) => self.tuple(members, span)?,
            Kind::Array(elements) => self.array(elements, span)?,
            Kind::Repeat { element, length } => self.repeat(*element, *length, span)?,
            Kind::Record(record) => self.record(record.0, &record.1, span)?,
            &Kind::Select(of, selector) => {
                let whole = self.value(of)?;
                let place = self.place(&whole, selector, false, span)?;
                if let Type::Array { element, .. } = &whole.ty {
                    self.refuse_indexed_repeat(of, element, span)?;
                }
                self.select(&whole, &place, span)
            }
            Kind::Update { of, path, value } => {
                let whole = self.value(*of)?;
                self.update(&whole, path, (*of, *value), span)?
            }
            Kind::Prefix(Prefix::Pre, operand) => return self.pre(*operand, is_guarded, span),
            Kind::Prefix(op, operand) => self.prefix(*op, *operand, span)?,
            Kind::Infix(Infix::Arrow, _, first, later) => {
                let is_first = self.body.first(span);
                let firsts = self.values(*first)?;
                self.scope.context.is_guarded = true;
                let laters = self.values(*later)?;
                return self.choose_each(&is_first, &firsts, &laters, self.tree(*later).span, span);
            }
            Kind::Infix(..) => self.chain(id)?,
            Kind::If { condition, then, otherwise, is_lazy } => {
                let condition = self.value_of(*condition, &Type::Bool)?;
                let choice =
                    |checker: &mut Self| checker.choice(&condition, *then, *otherwise, span);
                return if *is_lazy { self.stateless(span, choice) } else { choice(self) };
            }
            Kind::List(members) => return self.all_values(members),
            Kind::Ascribed(of) => {
                let values = self.values(*of)?;
                let types = Vec::from_iter(values.iter().map(|value| value.ty.clone()));
                return self.refuse_unrolled_array(&types, span).map(|()| values);
            }
            Kind::Merge { clock, cases } => return self.merge(*clock, cases, span),
            Kind::Call(call) => return self.call_outside_merge(call, span),
            Kind::When { .. } => {
                return Err(Failure::unsupported(span, "`when` outside a branch of `merge`"));
            }
            Kind::Unsupported(failure) => return Err(failure.clone()),
        };
        Ok(vec![value])
    }

    fn pre(&mut self, operand: Id, is_guarded: bool, span: Span) -> Result<Vec<Value>> {
        self.refuse_open_negation(operand, span)?;
        let index_reads = self.scope.index_reads;
        let values = match self.pre_of_moving_index(operand, is_guarded, span)? {
            Some(value) => vec![value],
            None => {
                let values = self.values(operand)?;
                values.iter().map(|value| self.body.pre(value, is_guarded, span)).collect()
            }
        };
        if !is_guarded {
            self.refuse_narrowed_pre(
                operand,
                &values,
                self.scope.index_reads != index_reads,
                span,
            )?;
        }
        Ok(values)
    }

    fn choice(
        &mut self,
        condition: &Value,
        then: Id,
        otherwise: Id,
        span: Span,
    ) -> Result<Vec<Value>> {
        let (first, second) = (self.values(then)?, self.values(otherwise)?);
        self.choose_each(condition, &first, &second, self.tree(otherwise).span, span)
    }

    /// `if` over two lists. A mismatch is shown at `blamed`.
    pub(super) fn choose_each(
        &mut self,
        condition: &Value,
        then: &[Value],
        otherwise: &[Value],
        blamed: Span,
        span: Span,
    ) -> Result<Vec<Value>> {
        count(then.len(), otherwise.len(), "value", blamed)?;
        let pairs = then.iter().zip(otherwise);
        pairs
            .map(|(a, b)| Ok(self.body.choose(condition, a, b, agree(&a.ty, &b.ty, blamed)?, span)))
            .collect()
    }

    /// Builds the operands of a lazy operator, which is the plain one as long as they hold no state.
    pub(super) fn stateless<V>(
        &mut self,
        span: Span,
        build: impl FnOnce(&mut Self) -> Result<V>,
    ) -> Result<V> {
        let (before, start) = (self.body.stateful, self.body.exprs.len());
        let invariant = std::mem::take(&mut self.scope.invariant);
        let built = build(self);
        self.scope.invariant = invariant;
        let calls =
            self.body.exprs[start..].iter().filter(|it| matches!(it.form, Form::Call { .. }));
        self.properties.lazy_calls.extend(calls.map(|call| call.span));
        if self.body.stateful != before {
            return Err(Failure::unsupported(
                span,
                "`pre`, `->` or a node with state under a lazy operator",
            ));
        }
        built
    }
}

/// An operator that does not apply to the type of its operand.
pub fn inapplicable(operator: &str, ty: &Type, span: Span) -> Diagnostic {
    Diagnostic::at(span, format!("`{operator}` does not apply to `{ty}`"))
}
