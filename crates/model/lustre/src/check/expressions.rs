//! Expressions to values. An expression gives a list of them, as a call with several outputs does,
//! and `pre`, `->` and `if` apply to each member.

use super::Checker;
use super::body::Value;
use super::types::agree;
use crate::diagnostic::{Failure, Result};
use crate::exact::Leaf;
use crate::syntax::tree::{Id, Infix, Kind, Name, Prefix, Selector};
use crate::{Diagnostic, Reading, Span, Type};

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
        self.scope.context = context.inside(&self.tree(id).kind, || self.sources.text(span));
        let values = self.deeper(span, |checker| checker.build(id, context.is_guarded));
        self.scope.context = context;
        let values = values?;
        self.spend(values.len().max(1) as u64, span)?;
        if self.scope.has_index() && self.scope.index_reads == index_reads {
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
            Kind::Tuple(_)
                if self.reading == Reading::KIND2_V4
                    && self.sources.text(span).starts_with('{') =>
            {
                return Err(Failure::unsupported(span, "maps and sets"));
            }
            Kind::Tuple(members) => self.tuple(members, span)?,
            Kind::Array(elements) => self.array(elements, span)?,
            Kind::Repeat { element, length } => self.repeat(*element, *length, span)?,
            Kind::Record(record) => self.record(record, span)?,
            Kind::Foreach { element, index, length } => {
                let array = self.foreach(*element, **index, *length, span);
                if !self.scope.has_index() {
                    self.scope.invariant = Default::default();
                }
                array?
            }
            &Kind::Bits { of, high, low } => self.bits(of, high, low, span)?,
            Kind::Last(name) => self.last(*name, span)?,
            Kind::Is(constructor, of) => self.test(**constructor, *of, span)?,
            &Kind::Restart { value, every } => {
                return self.restarted(every, span, |it| it.values(value));
            }
            Kind::Match(of, arms) => {
                let guards = Vec::from_iter(arms.iter().map(|arm| &arm.0));
                return self.first_that_fits(Some(*of), &guards, span, &mut |it, arm| {
                    it.values(arms[arm].1)
                });
            }
            &Kind::Select(of, selector) => {
                let whole = self.value(of)?;
                if let (Selector::Field(field), Some(_)) = (selector, whole.ty.cases()) {
                    return Ok(vec![self.field_of_case(&whole, field, span)?]);
                }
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
                let mut branch = |id, side| match is_lazy {
                    true => self.lazily(&condition, side, span, |checker| checker.values(id)),
                    false => self.values(id),
                };
                let (first, second) = (branch(*then, true)?, branch(*otherwise, false)?);
                return self.choose_each(
                    &condition,
                    &first,
                    &second,
                    self.tree(*otherwise).span,
                    span,
                );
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
}

/// An operator that does not apply to the type of its operand.
pub fn inapplicable(operator: &str, ty: &Type, span: Span) -> Diagnostic {
    Diagnostic::at(span, format!("`{operator}` does not apply to `{ty}`"))
}
