//! Builds a node's expressions from typed values, and folds what is constant.

use crate::diagnostic::Failure;
use crate::exact::Leaf;
use crate::members::Members;
use crate::propagate::Notes;
use crate::{Binary, Cause, Expr, ExprId, Form, Rules, Span, Type, Unary};
use rustc_hash::FxHashSet;
use std::rc::Rc;

#[derive(Clone)]
pub struct Value {
    pub ty: Type,
    pub leaves: Leaves,
}

#[derive(Clone)]
pub enum Leaves {
    /// A constant. It becomes expressions only when something that is not constant uses it.
    Known(Rc<[Leaf]>),
    Expr(ExprId),
}

impl Value {
    pub fn scalar(ty: Type, bits: u64) -> Value {
        Value::of_leaf(ty, bits.into())
    }

    pub fn of_leaf(ty: Type, leaf: Leaf) -> Value {
        Value { ty, leaves: Leaves::Known([leaf].into()) }
    }

    pub fn truth(holds: bool) -> Value {
        Value::scalar(Type::Bool, holds.into())
    }

    pub fn zero(ty: Type) -> Value {
        Value { leaves: Leaves::Known(ty.zero().into_iter().map(Leaf::from).collect()), ty }
    }

    pub fn known(&self) -> Option<&Rc<[Leaf]>> {
        match &self.leaves {
            Leaves::Known(leaves) => Some(leaves),
            Leaves::Expr(_) => None,
        }
    }

    /// The bits of a constant scalar.
    pub fn bits(&self) -> Option<u64> {
        self.leaf().map(|leaf| leaf.bits)
    }

    /// The value of a constant `int`.
    pub fn int(&self) -> Option<i64> {
        self.bits().filter(|_| self.ty.is_int()).map(|bits| bits as i64)
    }

    fn leaf(&self) -> Option<&Leaf> {
        self.known()?.first()
    }
}

#[derive(Default)]
pub struct Body {
    pub exprs: Vec<Expr>,
    /// The expressions that stand in for what cannot be executed, in order.
    pub unsupported: Vec<(ExprId, Failure)>,
    /// Leaves of everything so far, with calls inlined.
    pub size: u64,
    pub limit: u64,
    /// The longest chain of calls so far.
    pub call_depth: u32,
    /// How many memories, `->`s and calls of nodes with either there have been.
    pub stateful: u32,
    /// A `condact`, here or in a callee, that JKind would misread inside another one.
    pub unnestable: Option<Span>,
    pub notes: Notes,
    pub unguarded: FxHashSet<ExprId>,
    members: Members,
    rules: Rules,
}

impl Body {
    pub fn new(rules: Rules, limit: u64) -> Self {
        Body { rules, limit, ..Body::default() }
    }

    pub fn next_id(&self) -> ExprId {
        self.exprs.len() as ExprId
    }

    /// Whether the model will be refused for its size, so that nothing large need be built any more.
    fn is_full(&self) -> bool {
        self.size > self.limit
    }

    fn memory(&self, of: ExprId, ty: &Type) -> Form {
        let initial = if self.is_full() { Vec::new() } else { ty.zero() };
        Form::Pre { of, initial, ty: ty.clone() }
    }

    fn push(&mut self, form: Form, width: u32, span: Span) -> ExprId {
        // Naming a large array, or a part of one, makes no new leaves.
        self.size +=
            if matches!(form, Form::Var(_) | Form::Part { .. }) { 1 } else { width.max(1).into() };
        self.stateful += u32::from(matches!(form, Form::Pre { .. } | Form::First));
        self.exprs.push(Expr { form, width, span });
        self.next_id() - 1
    }

    pub fn add(&mut self, form: Form, ty: Type, span: Span) -> Value {
        Value { leaves: Leaves::Expr(self.push(form, ty.width(), span)), ty }
    }

    /// A value in place of one that cannot be computed.
    pub fn stand_in(&mut self, failure: Failure, ty: Type, span: Span) -> Value {
        self.unsupported.push((self.next_id(), failure));
        self.add(Form::Undefined(Cause::Unsupported), ty, span)
    }

    /// Forgets the expressions from `start` on.
    pub fn truncate(&mut self, start: ExprId) {
        for id in start..self.next_id() {
            self.notes.reals.remove(&id);
            self.unguarded.remove(&id);
        }
        self.members = Members::default();
        self.exprs.truncate(start as usize);
        self.unsupported.truncate(self.unsupported.partition_point(|(id, _)| *id < start));
    }

    fn constant(&mut self, leaf: &Leaf, span: Span) -> ExprId {
        if leaf.fraction.is_some() {
            self.notes.reals.insert(self.next_id(), [leaf.clone()].into());
        }
        self.push(Form::Const(leaf.bits), 1, span)
    }

    /// The expression that has this value.
    pub fn id(&mut self, value: &Value, span: Span) -> ExprId {
        match &value.leaves {
            Leaves::Expr(id) => *id,
            Leaves::Known(leaves) if leaves.len() == 1 => self.constant(&leaves[0], span),
            Leaves::Known(leaves) if self.is_full() => {
                self.push(Form::Undefined(Cause::Unsupported), leaves.len() as u32, span)
            }
            Leaves::Known(leaves) => {
                let members = leaves.iter().map(|leaf| self.constant(leaf, span)).collect();
                self.push(Form::Concat(members), leaves.len() as u32, span)
            }
        }
    }

    /// The expression that has the leaves of these values, one after another.
    pub fn id_of_all(&mut self, values: &[Value], span: Span) -> ExprId {
        if let [only] = values {
            return self.id(only, span);
        }
        let members: Vec<_> = values.iter().map(|value| self.id(value, span)).collect();
        let width =
            members.iter().map(|&id| self.exprs[id as usize].width).fold(0, u32::saturating_add);
        self.push(Form::Concat(members), width, span)
    }

    fn folded(&mut self, result: Result<Leaf, Cause>, ty: Type, span: Span) -> Value {
        match result {
            Ok(leaf) => Value::of_leaf(ty, leaf),
            Err(cause) => self.add(Form::Undefined(cause), ty, span),
        }
    }

    pub fn unary(&mut self, op: Unary, a: &Value, ty: Type, span: Span) -> Value {
        if let Some(result) = a.leaf().and_then(|a| a.unary(op)) {
            let result = result.map(|leaf| leaf.under(self.rules));
            return self.folded(result, ty, span);
        }
        let form = Form::Unary(op, self.id(a, span));
        self.add(form, ty, span)
    }

    pub fn binary(&mut self, op: Binary, a: &Value, b: &Value, ty: Type, span: Span) -> Value {
        if let (Some(a), Some(b)) = (a.leaf(), b.leaf()) {
            self.size += a.extra_work() + b.extra_work();
            if let Some(result) = a.binary(op, b) {
                return self.folded(result, ty, span);
            }
        }
        let form = Form::Binary(op, self.id(a, span), self.id(b, span));
        self.add(form, ty, span)
    }

    /// `a and b`, which is just one of them if the other is constant.
    pub fn both(&mut self, a: &Value, b: &Value, span: Span) -> Value {
        match (a.bits(), b.bits()) {
            (Some(1), _) | (_, Some(0)) => b.clone(),
            (Some(0), _) | (_, Some(1)) => a.clone(),
            _ => self.binary(Binary::And, a, b, Type::Bool, span),
        }
    }

    pub fn not(&mut self, a: &Value, span: Span) -> Value {
        self.unary(Unary::Not, a, Type::Bool, span)
    }

    /// The values of these types that lie one after another in `of`.
    pub fn parts<'t>(
        &mut self,
        of: &Value,
        types: impl IntoIterator<Item = &'t Type>,
        span: Span,
    ) -> Vec<Value> {
        let mut end = 0;
        let part = |ty: &Type| {
            end += ty.width();
            self.part(of, end - ty.width(), ty.clone(), span)
        };
        types.into_iter().map(part).collect()
    }

    pub fn choose(
        &mut self,
        condition: &Value,
        then: &Value,
        otherwise: &Value,
        ty: Type,
        span: Span,
    ) -> Value {
        if let Some(bits) = condition.bits() {
            return Value { ty, leaves: if bits == 1 { then } else { otherwise }.leaves.clone() };
        }
        let [condition, then, otherwise] =
            [condition, then, otherwise].map(|value| self.id(value, span));
        self.add(Form::If { condition, then, otherwise }, ty, span)
    }

    /// `is_guarded` says that its first value is never read.
    pub fn pre(&mut self, value: &Value, is_guarded: bool, span: Span) -> Value {
        if value.known().is_some() && self.rules > Rules::V02 {
            return value.clone();
        }
        let of = self.id(value, span);
        if !is_guarded {
            self.unguarded.insert(self.next_id());
        }
        self.add(self.memory(of, &value.ty), value.ty.clone(), span)
    }

    pub fn first(&mut self, span: Span) -> Value {
        self.add(Form::First, Type::Bool, span)
    }

    /// `held = if clock then value else (default -> pre held)`.
    pub fn hold(&mut self, clock: &Value, value: &Value, default: &Value, span: Span) -> Value {
        let ty = &value.ty;
        let memory = self.next_id();
        let form = self.memory(memory, ty);
        let previous = self.add(form, ty.clone(), span);
        let first = self.first(span);
        let idle = self.choose(&first, default, &previous, ty.clone(), span);
        let held = self.choose(clock, value, &idle, ty.clone(), span);
        let of = self.id(&held, span);
        self.exprs[memory as usize].form = self.memory(of, ty);
        held
    }

    /// A value of type `ty` with the leaves of `members`.
    pub fn concat(&mut self, members: &[Value], ty: Type, span: Span) -> Value {
        if members.iter().all(|member| member.known().is_some()) {
            let leaves =
                members.iter().filter_map(Value::known).flat_map(|leaves| leaves.iter().cloned());
            return Value { ty, leaves: Leaves::Known(leaves.collect()) };
        }
        Value { ty, leaves: Leaves::Expr(self.id_of_all(members, span)) }
    }

    /// The value of type `ty` that starts at leaf `offset` of `of`.
    pub fn part(&mut self, of: &Value, offset: u32, ty: Type, span: Span) -> Value {
        match &of.leaves {
            Leaves::Known(leaves) => Value {
                leaves: Leaves::Known(leaves[offset as usize..][..ty.width() as usize].into()),
                ty,
            },
            &Leaves::Expr(of) => match self.constant_int(of, offset, &ty) {
                Some(bits) => Value::scalar(ty, bits),
                None => self.add(Form::Part { of, offset }, ty, span),
            },
        }
    }

    /// The -7 of `[-7, x][0]`, which Kind 2 folds like any other constant.
    fn constant_int(&mut self, of: ExprId, position: u32, ty: &Type) -> Option<u64> {
        (ty.is_int() && self.rules > Rules::V02).then_some(())?;
        let (leaf, _) = self.members.source(&self.exprs, of, position);
        if let Form::Const(bits) = self.exprs[leaf as usize].form { Some(bits) } else { None }
    }

    /// `of`, with the leaves from `offset` replaced by those of `value`.
    pub fn splice(&mut self, of: &Value, offset: u32, value: Value, ty: Type, span: Span) -> Value {
        let end = offset + value.ty.width();
        let row = |length| Type::Array { element: Type::Bool.into(), length };
        let before = self.part(of, 0, row(offset), span);
        let after = self.part(of, end, row(ty.width() - end), span);
        self.concat(&[before, value, after], ty, span)
    }
}
