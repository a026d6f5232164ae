//! Calls and their clocks.

use super::{AGREED, JKIND, KIND2_V2, KIND2_V3, disputed};
use crate::check::{Checker, body::Value, nature::Nature};
use crate::diagnostic::{Failure, Result};
use crate::syntax::tree::{Call, Id, Infix, Kind};
use crate::{Reading, Span, Type};

impl<'a> Checker<'a> {
    /// A branch `f(x) when c` of `merge`. Kind 2 v3 runs the call only when the branch is taken, and
    /// v2 on every tick.
    pub fn sampled_call(
        &mut self,
        call: &'a Call<'a>,
        is_taken: &Value,
        span: Span,
    ) -> Result<Vec<Value>> {
        if !self.scope.unrolled.is_empty() {
            return Ok(self.call_and_state(call, None, span)?.0);
        }
        let clock = (self.reading == KIND2_V3).then_some(is_taken);
        let (outputs, is_stateful) = self.call_and_state(call, clock, span)?;
        if self.reading != AGREED || !is_stateful {
            return Ok(outputs);
        }
        let text = self.quote(span);
        Err(disputed(
            span,
            "Kind 2 v2 and v3 disagree on when a call under `when` runs",
            format!(
                "write `{text}` with no `when` to run it only in its branch, as v3 does, or give a variable its value and sample that to run it on every tick, as v2 does"
            ),
        ))
    }

    /// Refuses such a branch in the clock or the restart of a `condact`, where v3 reads it as v2 does.
    pub fn refuse_sampled_call_in_clock(&self, call: &Call) -> Result<()> {
        let mut inside = call.clock.into_iter().chain(call.restart).flat_map(|id| self.within(id));
        let is_sampled_call = |&id: &Id| matches!(self.tree(id).kind, Kind::When { value, .. } if self.plain_call(value).is_some());
        let Some(sampled) = inside.find(is_sampled_call) else { return Ok(()) };
        let message = "in a clock, Kind 2 v3 runs a call under `when` at every tick";
        let rewrite = "give a variable the value of the clock".into();
        self.misread(&[KIND2_V3], self.tree(sampled).span, message, rewrite)
    }

    /// Refuses a call that gives an array, where Kind 2 makes one call for each element of an equation.
    /// It takes the results for the rows of one array, so `f(i)[0]` becomes `f(0)[i]`.
    pub fn refuse_unrolled_array(&self, outputs: &[Type], span: Span) -> Result<()> {
        if self.scope.unrolled.is_empty() || !matches!(outputs, [Type::Array { .. }]) {
            return Ok(());
        }
        let message = "in an element-wise equation that passes its index to a call, Kind 2 mixes up the arrays that calls give";
        let rewrite =
            "call a node that gives only the element, or make the call in an equation of its own";
        self.misread_by_kind2(span, message, rewrite.into())
    }

    /// Refuses an argument with several values, in a call of a node that has a `const` parameter. Unless
    /// it is a call, Kind 2 counts it as one, and so assumes that another argument never changes.
    pub fn refuse_miscounted_argument(&self, argument: Id) -> Result<()> {
        if self.plain_call(argument).is_some() {
            return Ok(());
        }
        let message = "after this list, Kind 2 takes the wrong argument for a `const` one";
        let rewrite = "write each value as an argument of its own";
        if !self.may_be_misread(&[KIND2_V2, KIND2_V3, Reading::KIND2_V4]) {
            return Ok(());
        }
        // The false assumption spoils the whole proof, whether or not an output needs this call.
        Err(Failure::invalid(self.tree(argument).span, message).help(rewrite))
    }

    /// Whether JKind would misread this `condact` inside another one. It runs the calls in the arguments
    /// at every tick, and takes the defaults at the run's first tick instead of the node's.
    pub fn is_unnestable(&mut self, call: &Call, has_stateful_arguments: bool) -> bool {
        let mut inside = call.args.iter().flat_map(|&argument| self.within(argument));
        if has_stateful_arguments && inside.any(|id| matches!(self.tree(id).kind, Kind::Call(_))) {
            return true;
        }
        call.defaults.iter().flatten().any(|&default| {
            let first = match self.tree(self.unbracketed(default)).kind {
                Kind::Infix(Infix::Arrow, _, first, _) => first,
                _ => default,
            };
            self.nature(first) > Nature::Constant
        })
    }

    /// Refuses a `condact` at `outer` around such a one at `inner`.
    pub fn refuse_nested_condact(&self, outer: Span, inner: Span) -> Result<()> {
        let message = "inside another `condact`, JKind ignores the outer clock in this one's defaults and in the calls in its arguments";
        let rewrite =
            "make each default a constant, and give each such call an equation of its own";
        let refusal = self.misread(&[JKIND], inner, message, rewrite.into());
        refusal.map_err(|failure| failure.label(outer, "the outer one"))
    }
}
