//! Moves the latest expressions of a body into a node of their own, and calls it.
//!
//! The node's inputs are the variables that those expressions read, under the same names. So `pre speed` in
//! the branch of `gain` has the path `gain/speed`, like the state of any call. Of an array or a record, only
//! the parts that are read are passed.

use super::Checker;
use super::body::{Leaves, Value};
use super::names::{Local, Role};
use crate::diagnostic::Result;
use crate::{Equation, Expr, ExprId, Form, Node, NodeId, Span, Type, Var, VarId};
use rustc_hash::FxHashMap;

/// Values that have just been built, with the expressions from `start` on.
pub struct Built {
    pub values: Vec<Value>,
    pub start: ExprId,
    pub is_stateful: bool,
    /// The longest chain of calls among those expressions.
    pub call_depth: u32,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Gate {
    Clock,
    Restart,
}

/// Something with a name outside the expressions that move.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Outer {
    Var(VarId),
    /// The value of a pattern's name, or of a `last`.
    Bound(ExprId),
}

/// Some leaves of such a thing.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Read {
    of: Outer,
    offset: u32,
    width: u32,
}

/// The new node so far.
#[derive(Default)]
struct Callee {
    exprs: Vec<Expr>,
    vars: Vec<Var>,
    /// What the caller passes for each input, and the type that this is a part of.
    args: Vec<(Read, Type)>,
    inputs: FxHashMap<Read, VarId>,
}

impl Callee {
    fn add(&mut self, form: Form, width: u32, span: Span) -> ExprId {
        self.exprs.push(Expr { form, width, span });
        self.exprs.len() as ExprId - 1
    }

    /// An expression for `read`, from the smallest part with a name that holds it. `whole` is what it is a part of.
    fn read(&mut self, read: Read, (mut name, whole): (String, Type), span: Span) -> ExprId {
        let (mut ty, mut offset) = (&whole, read.offset);
        while ty.width() > read.width
            && let Some((selector, start, part)) = ty.part_at(offset)
            && offset + read.width <= start + part.width()
        {
            (ty, offset, name) = (part, offset - start, name + &selector);
        }
        let passed = Read { offset: read.offset - offset, width: ty.width(), ..read };
        let var = *self.inputs.entry(passed).or_insert_with(|| {
            self.args.push((passed, whole.clone()));
            self.vars.push(Var { name, ty: ty.clone(), span });
            self.vars.len() as VarId - 1
        });
        let of = self.add(Form::Var(var), passed.width, span);
        if passed == read { of } else { self.add(Form::Part { of, offset }, read.width, span) }
    }
}

impl Checker<'_> {
    /// The same values, from a call that has the gate which `signal` builds.
    pub(super) fn gated(
        &mut self,
        Built { values, start, call_depth, .. }: Built,
        gate: Gate,
        span: Span,
        signal: impl FnOnce(&mut Self) -> Value,
    ) -> Result<Vec<Value>> {
        if let Some((_, failure)) = self.body.unsupported.last().filter(|it| it.0 >= start) {
            return Err(failure.clone());
        }
        let ty = match &values[..] {
            [only] => only.ty.clone(),
            all => Type::Tuple(all.iter().map(|it| it.ty.clone()).collect()),
        };
        let (node, args, restart, span) = match self.sole_call(&values, start) {
            // A call's restart counts only on its clock, so it cannot take one from outside that.
            Some((
                id,
                Expr { form: Form::Call { node, args, clock: None, restart }, span, .. },
            )) if gate == Gate::Clock || restart.is_none() => {
                self.body.truncate(id);
                (node, args, restart, span)
            }
            _ => {
                let value = self.body.id_of_all(&values, span);
                let (node, args) = self.move_out(start, value, ty.widened(), gate, span);
                let args = Vec::from_iter(args.into_iter().map(|it| self.argument(it, span)));
                self.body.call_depth = self.body.call_depth.max(call_depth + 1);
                self.body.size += u64::from(ty.width());
                (node, self.body.id_of_all(&args, span), None, span)
            }
        };
        self.afford(0, span)?;
        let signal = signal(self);
        let signal = Some(self.body.id(&signal, span));
        let (clock, restart) = if gate == Gate::Clock { (signal, restart) } else { (None, signal) };
        let all = self.body.add(Form::Call { node, args, clock, restart }, ty, span);
        Ok(match values.len() {
            1 => vec![all],
            _ => self.body.parts(&all, values.iter().map(|it| &it.ty), span),
        })
    }

    /// The call whose outputs these values are, if nothing else from `start` on has a clock to heed. It can take
    /// the gate itself, and so keep the path that it would have under `merge`.
    fn sole_call(&self, values: &[Value], start: ExprId) -> Option<(ExprId, Expr)> {
        let exprs = &self.body.exprs;
        let mut timed = (start..self.body.next_id()).filter(|&id| {
            matches!(exprs[id as usize].form, Form::Call { .. } | Form::Pre { .. } | Form::First)
        });
        let (call, mut end) = (timed.next().filter(|_| timed.next().is_none())?, 0);
        for value in values {
            let Leaves::Expr(id) = value.leaves else { return None };
            let is_next = (id, end) == (call, 0)
                || exprs[id as usize].form == Form::Part { of: call, offset: end };
            end += is_next.then(|| value.ty.width())?;
        }
        Some((call, exprs[call as usize].clone())).filter(|it| it.1.width == end)
    }

    fn argument(&mut self, (Read { of, offset, width }, ty): (Read, Type), span: Span) -> Value {
        let whole = match of {
            Outer::Var(var) => self.body.add(Form::Var(var), ty, span),
            Outer::Bound(id) => Value { ty, leaves: Leaves::Expr(id) },
        };
        if width == whole.ty.width() {
            return whole;
        }
        self.body.part(
            &whole,
            offset,
            Type::Array { element: Type::Bool.into(), length: width },
            span,
        )
    }

    /// Makes the node whose output is `value`, of the expressions from `start` on.
    fn move_out(
        &mut self,
        start: ExprId,
        value: ExprId,
        ty: Type,
        gate: Gate,
        span: Span,
    ) -> (NodeId, Vec<(Read, Type)>) {
        let (mut callee, mut numbers) = (Callee::default(), FxHashMap::default());
        let number = |callee: &mut Callee, numbers: &FxHashMap<_, _>, id| match self
            .outer(id, start)
        {
            Some(read) => callee.read(read, self.named(read.of), self.body.exprs[id as usize].span),
            None => numbers[&id],
        };
        let moved = (start..self.body.next_id()).filter(|&id| self.outer(id, start).is_none());
        let mut holds = Vec::new();
        for id in moved {
            let Expr { mut form, width, span } = self.body.exprs[id as usize].clone();
            match form {
                // Its operand comes later.
                Form::Pre { of, .. } if of >= id => holds.push(callee.exprs.len()),
                _ => form.each_operand(|it| *it = number(&mut callee, &numbers, *it)),
            }
            numbers.insert(id, callee.add(form, width, span));
        }
        holds.into_iter().for_each(|id| callee.exprs[id].form.each_operand(|it| *it = numbers[it]));
        let value = number(&mut callee, &numbers, value);

        // No variable can have a keyword's name.
        let (name, output) =
            if gate == Gate::Clock { ("when", "then") } else { ("restart", "restart") };
        let Callee { exprs, mut vars, args, .. } = callee;
        let (input_count, end) = (vars.len() as u32, exprs.len() as ExprId);
        vars.push(Var { name: output.into(), ty, span });
        let reals = numbers
            .iter()
            .filter_map(|(old, &new)| Some((new, self.body.notes.reals.get(old)?.clone())));
        self.notes.push(crate::propagate::Notes { reals: reals.collect() });
        self.nodes.push(Node {
            name: name.into(),
            vars,
            input_count,
            output_count: 1,
            parameters: Vec::new(),
            exprs,
            equations: vec![Equation { targets: vec![input_count], value, exprs: 0..end, span }],
            asserts: Vec::new(),
            first_property_expr: end,
            is_contract: false,
            unguarded: numbers
                .iter()
                .filter(|it| self.body.unguarded.contains(it.0))
                .map(|it| *it.1)
                .collect(),
        });
        self.body.truncate(start);
        (self.nodes.len() as NodeId - 1, args)
    }

    /// What an expression reads, if it is no more than a part of something from before `start`.
    fn outer(&self, mut id: ExprId, start: ExprId) -> Option<Read> {
        let (mut offset, width) = (0, self.body.exprs[id as usize].width);
        loop {
            match self.body.exprs[id as usize].form {
                Form::Var(var) => return Some(Read { of: Outer::Var(var), offset, width }),
                _ if id < start => return Some(Read { of: Outer::Bound(id), offset, width }),
                Form::Part { of, offset: more } => (id, offset) = (of, offset + more),
                _ => return None,
            }
        }
    }

    fn named(&self, outer: Outer) -> (String, Type) {
        match outer {
            Outer::Var(var) => {
                let name = self.scope.declared[var as usize];
                let Local::Var(_, ty) = &self.scope.locals[name] else {
                    unreachable!("it is a variable")
                };
                (name.into(), ty.clone())
            }
            Outer::Bound(id) => {
                let mut all = self.scope.bound.iter().rev();
                let bound =
                    all.find(|it| matches!(it.value.leaves, Leaves::Expr(own) if own == id));
                let bound = bound.expect("a branch reads only what has a name");
                let name = if bound.role == Role::Last {
                    format!("last({})", bound.name)
                } else {
                    bound.name.into()
                };
                (name, bound.value.ty.clone())
            }
        }
    }
}
