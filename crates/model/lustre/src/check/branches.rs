//! Lazy branches and `restart`.
//!
//! One whose clock matters becomes a call with a clock or a restart, so nothing after the checker knows of either.
//! Any other is the plain expression.

use super::Checker;
use super::body::Value;
use super::names::Bound;
use super::outlying::{Built, Gate};
use crate::diagnostic::{Failure, Result};
use crate::syntax::tree::{Guard, Id};
use crate::{Form, Reading, Span, Type};

type Arm<'f, 'a> = &'f mut dyn FnMut(&mut Checker<'a>, usize) -> Result<Vec<Value>>;

impl<'a> Checker<'a> {
    /// Builds values on a clock of their own. They share no expression with what is outside, and no `->` there guards them.
    fn on_own_clock(
        &mut self,
        build: impl FnOnce(&mut Self) -> Result<Vec<Value>>,
    ) -> Result<Built> {
        let (stateful, start) = (self.body.stateful, self.body.next_id());
        let invariant = std::mem::take(&mut self.scope.invariant);
        let (context, outer_depth) =
            (self.scope.context, std::mem::take(&mut self.body.call_depth));
        self.scope.context.is_guarded = false;
        let values = build(self);
        (self.scope.invariant, self.scope.context) = (invariant, context);
        let call_depth = self.body.call_depth;
        self.body.call_depth = call_depth.max(outer_depth);
        Ok(Built {
            values: values?,
            start,
            is_stateful: self.body.stateful != stateful,
            call_depth,
        })
    }

    /// A branch whose state moves only at the ticks where `condition` is `side`.
    pub(super) fn lazily(
        &mut self,
        condition: &Value,
        side: bool,
        span: Span,
        build: impl FnOnce(&mut Self) -> Result<Vec<Value>>,
    ) -> Result<Vec<Value>> {
        let built = self.on_own_clock(build)?;
        let is_taken = condition.bits().map(|bits| bits == u64::from(side));
        // In v4 the properties of a call count at just the ticks where its branch is taken.
        let has_clocked_calls = built.call_depth > 0 && self.reading == Reading::KIND2_V4;
        if !built.is_stateful && !has_clocked_calls {
            let exprs = self.body.exprs[built.start as usize..].iter();
            let calls =
                exprs.filter(|it| matches!(it.form, Form::Call { .. }) && is_taken != Some(true));
            self.properties.lazy_calls.extend(calls.map(|call| call.span));
            return Ok(built.values);
        }
        self.reading.admit_v4(
            self.rules,
            span,
            "`pre`, `->` or a node with state under a lazy operator",
        )?;
        match is_taken {
            Some(true) => Ok(built.values),
            Some(false) => {
                self.body.truncate(built.start);
                Ok(built.values.into_iter().map(|it| Value::zero(it.ty)).collect())
            }
            None => self.gated(built, Gate::Clock, span, |checker| {
                if side { condition.clone() } else { checker.body.not(condition, span) }
            }),
        }
    }

    /// Values whose state is as at the first tick wherever `every` holds.
    pub(super) fn restarted(
        &mut self,
        every: Id,
        span: Span,
        build: impl FnOnce(&mut Self) -> Result<Vec<Value>>,
    ) -> Result<Vec<Value>> {
        let every = self.value_of(every, &Type::Bool)?;
        let built = self.on_own_clock(|checker| {
            checker.scope.context.is_restarted = true;
            build(checker)
        })?;
        // A node with no state may have properties that have some.
        let has_calls = built.call_depth > 0;
        if !built.is_stateful && !has_calls {
            return Ok(built.values);
        }
        self.gated(built, Gate::Restart, span, |_| every)
    }

    /// Runs `inner` with more names.
    pub(super) fn with_bound<V>(
        &mut self,
        names: Vec<Bound<'a>>,
        inner: impl FnOnce(&mut Self) -> V,
    ) -> V {
        let outer = self.scope.bound.len();
        self.scope.bound.extend(names);
        let result = inner(self);
        self.scope.bound.truncate(outer);
        result
    }

    /// The values of the first arm whose guard holds. Guards and arms are all lazy, and patterns are those of `matched`.
    pub(super) fn first_that_fits(
        &mut self,
        matched: Option<Id>,
        mut guards: &[&'a Guard<'a>],
        span: Span,
        arm: Arm<'_, 'a>,
    ) -> Result<Vec<Value>> {
        let matched = matched.map(|id| self.value(id)).transpose()?;
        if let Some(matched) = &matched {
            let patterns = guards
                .iter()
                .filter_map(|it| if let Guard::Pattern(it) = it { Some(it) } else { None });
            let patterns = Vec::from_iter(patterns);
            match self.case_left_out(&matched.ty, &patterns, span)? {
                None => guards = &guards[..patterns.len()],
                Some(case) if patterns.len() == guards.len() => {
                    return Err(Failure::invalid(
                        span,
                        format!("this `match` leaves out a value with `{case}`"),
                    ));
                }
                Some(_) => {}
            }
        }
        let (mut is_open, mut arms) = (Value::truth(true), Vec::new());
        for (number, guard) in guards.iter().enumerate() {
            let mut names = Vec::new();
            let fits = match (guard, &matched) {
                (Guard::Condition(id), _) => {
                    let condition =
                        |checker: &mut Self| Ok(vec![checker.value_of(*id, &Type::Bool)?]);
                    self.lazily(&is_open, true, span, condition)?.swap_remove(0)
                }
                (Guard::Pattern(pattern), Some(matched)) => {
                    self.fits(pattern, matched, &mut names)?
                }
                _ => Value::truth(true),
            };
            let is_taken = self.body.both(&is_open, &fits, span);
            let values = self.with_bound(names, |checker| {
                checker.lazily(&is_taken, true, span, |it| arm(it, number))
            })?;
            if number + 1 < guards.len() {
                let fails = self.body.not(&fits, span);
                is_open = self.body.both(&is_open, &fails, span);
            }
            arms.push((fits, values));
        }
        let (_, last) = arms.pop().expect("there is an arm");
        arms.iter().rev().try_fold(last, |later, (fits, values)| {
            self.choose_each(fits, values, &later, span, span)
        })
    }
}
