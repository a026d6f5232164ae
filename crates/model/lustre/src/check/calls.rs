//! Calls, and the clocks that `condact`, `activate`, `restart` and `merge` put on them.

use super::Checker;
use super::body::Value;
use super::expressions::count;
use super::nodes::Variant;
use super::types::agree;
use crate::diagnostic::{Failure, Result};
use crate::syntax::tree::{Call, Id, Infix, Kind, Prefix};
use crate::{Binary, Diagnostic, Form, Num, Span, Type};

/// JKind's built-in functions for its non-linear solver.
const NON_LINEAR: [&str; 20] = [
    "exp", "log", "sqrt", "pow", "sin", "cos", "tan", "asin", "arcsin", "acos", "arccos", "atan",
    "arctan", "sinh", "cosh", "tanh", "atan2", "arctan2", "matan", "marctan",
];

/// The clock of a branch of `merge`: that `variable` equals `case`.
#[derive(Clone, Copy, PartialEq)]
struct Clock<'a> {
    variable: &'a str,
    case: &'a str,
}

impl<'a> Checker<'a> {
    pub(super) fn call_outside_merge(
        &mut self,
        call: &'a Call<'a>,
        span: Span,
    ) -> Result<Vec<Value>> {
        let name = call.node.text;
        if !self.globals.nodes.contains(name) {
            if let ("floor", [real], None, None) = (name, &call.args[..], call.clock, call.restart)
            {
                let real = self.value_of(*real, &Type::Real)?;
                return Ok(vec![self.cast(&real, Num::Int, span)?]);
            }
            if let Some(constructor) = self.globals.constructor(name) {
                return Ok(vec![self.construct(constructor, &call.types, &call.args, span)?]);
            }
            if NON_LINEAR.contains(&name) {
                return Err(Failure::unsupported(
                    call.node.span,
                    &format!("the non-linear function `{name}`"),
                ));
            }
        }
        let clock = call.clock.map(|clock| self.value_of(clock, &Type::Bool)).transpose()?;
        let outputs = self.call(call, clock.as_ref(), span)?;
        match (clock, &call.defaults) {
            (None, _) => Ok(outputs),
            (Some(_), None) if outputs.is_empty() => Ok(outputs),
            (Some(_), None) => Err(Failure::unsupported(
                span,
                "`activate` with no `initial default` outside a branch of `merge`",
            )),
            (Some(clock), Some(defaults)) => {
                self.refuse_sampled_call_in_clock(call)?;
                let defaults = self.all_values(defaults)?;
                count(outputs.len(), defaults.len(), "default", span)?;
                let held = outputs.iter().zip(&defaults).map(|(output, default)| {
                    agree(&output.ty, &default.ty, span)?;
                    Ok(self.body.hold(&clock, output, default, span))
                });
                held.collect()
            }
        }
    }

    /// The outputs of an instance that is active on `clock`.
    fn call(
        &mut self,
        call: &'a Call<'a>,
        clock: Option<&Value>,
        span: Span,
    ) -> Result<Vec<Value>> {
        Ok(self.call_and_state(call, clock, span)?.0)
    }

    /// Also whether the node has state.
    pub(super) fn call_and_state(
        &mut self,
        call: &'a Call<'a>,
        clock: Option<&Value>,
        span: Span,
    ) -> Result<(Vec<Value>, bool)> {
        let declaration = self.globals.nodes.get(call.node)?;
        let is_const =
            declaration.inputs.iter().flat_map(|group| group.names.iter().map(|_| group.is_const));
        // `merge` gets here without `values`, and a node may remember its arguments' first values.
        let was_guarded = std::mem::take(&mut self.scope.context.is_guarded);
        let stateful = self.body.stateful;
        let mut args = Vec::with_capacity(call.args.len());
        for &id in &call.args {
            let values = self.values(id)?;
            if values.len() != 1 && is_const.clone().any(|is_const| is_const) {
                self.refuse_miscounted_argument(id)?;
            }
            args.extend(values.into_iter().map(|value| (value, self.tree(id).span)));
        }
        let has_stateful_arguments = self.body.stateful != stateful;
        count(is_const.clone().count(), args.len(), "argument", span)?;
        let known: Vec<_> = args
            .iter()
            .zip(is_const)
            .map(|((arg, _), is_const)| {
                arg.known().filter(|_| is_const).map(|leaves| (arg.ty.clone(), leaves.clone()))
            })
            .collect();
        self.spend(known.iter().flatten().map(|(_, leaves)| leaves.len() as u64).sum(), span)?;

        let inputs =
            declaration.inputs.iter().flat_map(|group| group.names.iter().map(|_| &group.ty));
        let examples = inputs.zip(args.iter().map(|(arg, _)| &arg.ty));
        let types = self.type_arguments(call.node, &declaration.types, &call.types, examples)?;
        let callee = self.variant(
            call.node,
            declaration,
            Variant { node: call.node.text, types, known: known.clone() },
        )?;
        for ((arg, span), ty) in args.iter().zip(callee.inputs.iter()) {
            agree(ty, &arg.ty, *span)?;
        }
        let passed: Vec<_> = args
            .into_iter()
            .zip(known)
            .filter(|(_, known)| known.is_none())
            .map(|((arg, _), _)| arg)
            .collect();
        let restart =
            call.restart.map(|restart| self.value_of(restart, &Type::Bool)).transpose()?;
        self.scope.context.is_guarded = was_guarded;
        self.refuse_unrolled_array(&callee.outputs, span)?;
        self.body.unnestable = self.body.unnestable.or(callee.unnestable);
        if self.sources.text(span).starts_with("condact") && call.defaults.is_some() {
            callee.unnestable.map_or(Ok(()), |inner| self.refuse_nested_condact(span, inner))?;
            if self.is_unnestable(call, has_stateful_arguments) {
                self.body.unnestable = Some(span);
            }
        }
        self.body.size += callee.size;
        self.body.call_depth = self.body.call_depth.max(callee.call_depth + 1);
        self.body.stateful += u32::from(callee.is_stateful);
        self.afford(0, span)?;
        let form = Form::Call {
            node: callee.node,
            args: self.body.id_of_all(&passed, span),
            clock: clock.map(|clock| self.body.id(clock, span)),
            restart: restart.map(|restart| self.body.id(&restart, span)),
        };
        if let ([only], [None]) = (&callee.outputs[..], &callee.failures[..]) {
            return Ok((vec![self.body.add(form, only.clone(), span)], callee.is_stateful));
        }
        let all = self.body.add(form, Type::Tuple(callee.outputs.clone()), span);
        let mut offset = 0;
        let outputs = callee.outputs.iter().zip(callee.failures.iter()).map(|(ty, failure)| {
            offset += ty.width();
            match failure {
                Some(failure) => self.body.stand_in(failure.clone(), ty.clone(), span),
                None => self.body.part(&all, offset - ty.width(), ty.clone(), span),
            }
        });
        Ok((outputs.collect(), callee.is_stateful))
    }

    /// An `if` for each case but the last.
    pub(super) fn merge(
        &mut self,
        clock: Id,
        cases: &[(Id, Id)],
        span: Span,
    ) -> Result<Vec<Value>> {
        let selector = self.value(clock)?;
        let possible = match &selector.ty {
            Type::Bool => 2,
            Type::Enum { constructors, .. } => constructors.len(),
            ty => {
                return Err(Failure::invalid(
                    self.tree(clock).span,
                    format!("cannot `merge` on `{ty}`"),
                ));
            }
        };
        let mut covered = vec![false; possible];
        let mut merged: Option<Vec<Value>> = None;
        for &(case, branch) in cases.iter().rev() {
            let value = self.value_of(case, &selector.ty)?;
            if value.bits().is_none_or(|bits| std::mem::replace(&mut covered[bits as usize], true))
            {
                return Err(Failure::invalid(
                    self.tree(case).span,
                    "each case of `merge` must be a different constant",
                ));
            }
            let is_taken =
                self.body.binary(Binary::Eq(Num::Int), &selector, &value, Type::Bool, span);
            let expected = self
                .word(clock)
                .zip(self.word(case))
                .map(|(variable, case)| Clock { variable, case });
            let values = match self.plain_call(branch) {
                // As in Kind 2, a call that is a whole branch runs only when that is taken.
                Some(call) => {
                    let clock = self.scope.unrolled.is_empty().then_some(&is_taken);
                    self.call(call, clock, self.tree(branch).span)?
                }
                None => self.branch(branch, expected, &is_taken)?,
            };
            merged = Some(match merged {
                Some(later) => self.choose_each(&is_taken, &values, &later, span, span)?,
                None => values,
            });
        }
        merged.filter(|_| !covered.contains(&false)).ok_or_else(|| {
            Failure::invalid(
                span,
                format!(
                    "this `merge` needs a case for each of the {possible} values of `{}`",
                    selector.ty
                ),
            )
        })
    }

    /// The expression, if it is a call of a node with no clock or restart of its own.
    pub(super) fn plain_call(&self, id: Id) -> Option<&'a Call<'a>> {
        let Kind::Call(call) = &self.tree(self.unbracketed(id)).kind else { return None };
        let is_plain = call.clock.is_none() && call.restart.is_none();
        (is_plain && self.globals.nodes.contains(call.node.text)).then_some(call)
    }

    /// A branch of `merge`, where `when` and `activate` may name the branch's own clock.
    fn branch(
        &mut self,
        id: Id,
        expected: Option<Clock<'a>>,
        is_taken: &Value,
    ) -> Result<Vec<Value>> {
        let span = self.tree(id).span;
        let require = |checker: &Self, clock: Id| match checker.clock(clock) {
            found if found == expected => Ok(()),
            _ => Err(Diagnostic::at(
                checker.tree(clock).span,
                "this is not the clock of its branch of `merge`",
            )),
        };
        match &self.tree(id).kind {
            Kind::When { value, clock } => {
                require(self, *clock)?;
                match self.plain_call(*value) {
                    Some(call) => self.sampled_call(call, is_taken, self.tree(*value).span),
                    None => self.values(*value),
                }
            }
            Kind::Call(call) if let (Some(clock), None) = (call.clock, &call.defaults) => {
                require(self, clock)?;
                self.call(call, Some(is_taken), span)
            }
            Kind::List(members) => {
                let members = members.iter().map(|&member| {
                    self.deeper(span, |checker| checker.branch(member, expected, is_taken))
                });
                Ok(members.collect::<Result<Vec<_>>>()?.concat())
            }
            _ => self.values(id),
        }
    }

    pub(super) fn unbracketed(&self, mut id: Id) -> Id {
        while let Kind::List(members) = &self.tree(id).kind
            && let [only] = members[..]
        {
            id = only;
        }
        id
    }

    /// The spelling of a name, `true` or `false`.
    fn word(&self, id: Id) -> Option<&'a str> {
        match self.tree(self.unbracketed(id)).kind {
            Kind::Name(name) => Some(name),
            Kind::Bool(truth) => Some(if truth { "true" } else { "false" }),
            _ => None,
        }
    }

    /// Reads `c`, `not c`, `A(c)` or `c = A`.
    fn clock(&self, id: Id) -> Option<Clock<'a>> {
        let (variable, case) = match &self.tree(self.unbracketed(id)).kind {
            Kind::Name(_) => (id, "true"),
            Kind::Prefix(Prefix::Not, variable) => (*variable, "false"),
            Kind::Call(call) if call.args.len() == 1 => (call.args[0], call.node.text),
            Kind::Infix(Infix::Eq, _, variable, case) => (*variable, self.word(*case)?),
            _ => return None,
        };
        Some(Clock { variable: self.word(variable)?, case })
    }
}
