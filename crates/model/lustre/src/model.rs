//! The checked model: what is left of a Lustre file once names, constants and sugar are gone.
//!
//! Every value is a row of scalar *leaves*, in the order of a trace's columns: array elements by
//! index, record fields as declared, tuple and list members left to right. A leaf is 64 bits (see
//! [`trace::Kind`]) or *undefined*, with the place and [`Cause`] of the operation that made it so.
//!
//! # Instances
//! The main node has one instance, and each [`Form::Call`] of an instance makes one more. Every
//! expression of every instance has a value at every tick. An instance has two boolean streams,
//! which only [`Form::Pre`], [`Form::First`] and assertions heed:
//!
//! ```text
//! main:    active = true                      reset = false
//! callee:  active = caller.active and clock   reset = caller.reset or (active and restart)
//! ```
//!
//! `and` and `or` are [`Binary::And`] and [`Binary::Or`], with the operands in that order. A call
//! with no `clock` has its caller's `active`, and one with no `restart` has its caller's `reset`.
//!
//! # Same-tick dependence
//! A leaf depends on every leaf that its form's description reads, taken or not, except that `Pre`
//! reads only `reset` within a tick. Nothing here rules out a cycle of such dependences.

use crate::{Binary, Cause, Diagnostic, Dialect, Num, Properties, Sources, Span, Type, Unary};
use rustc_hash::FxHashSet;
use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;
use trace::Column;

/// A position in [`Model::nodes`].
pub type NodeId = u32;
/// A position in [`Node::vars`].
pub type VarId = u32;
/// A position in [`Node::exprs`].
pub type ExprId = u32;

/// The main node and the nodes that it calls. Its size after inlining is within the stated limits.
#[derive(Clone, Debug)]
pub struct Model {
    /// Callees come before their callers, so the main node is the last.
    pub nodes: Vec<Node>,
    pub sources: Sources,
    /// What a user should know although the model runs.
    pub warnings: Vec<Diagnostic>,
    pub properties: Properties,
    pub(crate) dialect: Dialect,
    /// Whether the user has named Kind 2, or no other prover parses the text.
    pub(crate) is_for_kind2: bool,
}

impl Model {
    pub fn main(&self) -> &Node {
        self.nodes.last().expect("a model has a main node")
    }

    /// Whether any variable or operation is of type `real`.
    pub fn has_reals(&self) -> bool {
        self.nodes.iter().any(Node::has_reals)
    }

    /// One column for each leaf of the main node's inputs.
    pub fn inputs(&self) -> Vec<Column> {
        self.main().inputs().iter().flat_map(Var::columns).collect()
    }

    /// One column for each leaf of the main node's outputs.
    pub fn outputs(&self) -> Vec<Column> {
        self.main().outputs().iter().flat_map(Var::columns).collect()
    }
}

/// A node or function. A node whose `const` parameters are known has a copy for each set of values,
/// and so may one whose constant arguments reach a real operation or an unguarded `pre`.
#[derive(Clone, Debug)]
pub struct Node {
    pub name: String,
    /// Inputs, then outputs, then locals. Each but the inputs is a target of exactly one equation.
    pub vars: Vec<Var>,
    pub input_count: u32,
    pub output_count: u32,
    /// The `const` inputs that are known at the call, and their leaves. They are not among `vars`.
    pub parameters: Vec<(Var, Vec<u64>)>,
    /// Operands come before their users, except that a `Pre` may name a later expression, so a loop
    /// can take the place of recursion. An expression may have several users, or none. Only those
    /// without operands are shared between equations.
    pub exprs: Vec<Expr>,
    /// In the order of the source.
    pub equations: Vec<Equation>,
    /// They change no stream.
    pub asserts: Vec<Assert>,
    /// The expressions from here on serve only properties. See [`Model::with_properties`].
    pub first_property_expr: ExprId,
    /// A contract is a node with no outputs, which its owner calls on its own inputs and outputs.
    pub is_contract: bool,
    /// Each [`Form::Pre`] whose first value may be read.
    pub(crate) unguarded: FxHashSet<ExprId>,
}

impl Node {
    pub(crate) fn has_reals(&self) -> bool {
        let operates = |expr: &Expr| match expr.form {
            Form::Unary(Unary::Cast { to, .. }, _) => to == Num::Real,
            Form::Binary(op, ..) => op.is_on_reals(),
            _ => false,
        };
        self.exprs.iter().any(operates)
            || self.vars.iter().any(|var| var.ty.has_leaf(&|leaf| *leaf == Type::Real))
    }

    pub fn inputs(&self) -> &[Var] {
        &self.vars[..self.input_count as usize]
    }

    pub fn outputs(&self) -> &[Var] {
        &self.vars[self.input_count as usize..][..self.output_count as usize]
    }
}

#[derive(Clone, Debug)]
pub struct Var {
    pub name: String,
    pub ty: Type,
    pub span: Span,
}

impl Var {
    /// The name and kind of each leaf, such as `a[1].f`.
    pub fn columns(&self) -> Vec<Column> {
        self.ty.columns(&self.name)
    }
}

/// The targets' leaves, one variable after another, are the leaves of `value`.
#[derive(Clone, Debug)]
pub struct Equation {
    pub targets: Vec<VarId>,
    pub value: ExprId,
    /// The expressions made for this equation. Beyond them it uses only ones without operands.
    pub exprs: Range<ExprId>,
    pub span: Span,
}

/// An assumption of the proof, or a property. It is broken at a tick where its instance is active and it is false.
#[derive(Clone, Copy, Debug)]
pub struct Assert {
    pub holds: ExprId,
    pub span: Span,
}

#[derive(Clone, Debug)]
pub struct Expr {
    pub form: Form,
    /// How many leaves the value has. It may be 0.
    pub width: u32,
    /// Where a value that this expression makes undefined is reported.
    pub span: Span,
}

/// The leaves of a constant array. All its uses share them, so a use costs the same at any size.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Table(pub Arc<Vec<u64>>);

impl Hash for Table {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.0.len(), self.0.first(), self.0.last()).hash(state);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Form {
    /// One leaf with these bits.
    Const(u64),
    /// `width` leaves, always undefined, such as `a[-1]`.
    Undefined(Cause),
    /// The variable's leaves. A value outside a declared subrange is passed on as it is.
    Var(VarId),
    /// One leaf from one leaf.
    Unary(Unary, ExprId),
    /// One leaf from two leaves.
    Binary(Binary, ExprId, ExprId),
    /// Leaf by leaf, `then` if the one leaf of `condition` is true, else `otherwise`; the other arm
    /// may be undefined. If `condition` is undefined, every leaf is that undefined value.
    If { condition: ExprId, then: ExprId, otherwise: ExprId },
    /// Leaf by leaf, with a memory that starts as `initial`, and `if` as in [`Form::If`]:
    ///
    /// ```text
    /// value       = if reset then initial else memory
    /// next memory = if active then of else value
    /// ```
    Pre { of: ExprId, initial: Vec<u64>, ty: Type },
    /// True until the instance has been active: exactly `Pre { of: false, initial: [true] }`.
    /// `a -> b` is `If(First, a, b)`.
    First,
    /// The operands' leaves, one operand after another.
    Concat(Vec<ExprId>),
    /// `width` leaves of `of`, from `offset`: a field, a slice, or an element at a constant index.
    Part { of: ExprId, offset: u32 },
    /// Element `index` (an `int`) of `array`, which has `length` > 0 elements of `width` leaves.
    /// The other elements may be undefined. If `index` is undefined, every leaf is that undefined
    /// value; if it is outside `0..length`, every leaf is undefined by [`Cause::BadIndex`].
    /// Leaf k depends on `index` and on leaf k of every element.
    Index { array: ExprId, length: u32, index: ExprId },
    /// The same for a constant array.
    Lookup { table: Table, length: u32, index: ExprId },
    /// `array`, which has `length` > 0 elements, with element `index` replaced by `value`. A bad or
    /// undefined `index` makes every leaf undefined, as for `Index`. A leaf depends on `index`, on
    /// the same leaf of `array`, and on the matching leaf of `value`.
    Update { array: ExprId, length: u32, index: ExprId, value: ExprId },
    /// The outputs' leaves of a new instance of `node`, whose inputs' leaves are those of `args`.
    /// `clock` and `restart` are single leaves that set the instance's `active` and `reset`. The
    /// outputs are *not* held while it is inactive: `condact` is an `If` and a `Pre` around this.
    Call { node: NodeId, args: ExprId, clock: Option<ExprId>, restart: Option<ExprId> },
}

/// References to a form's operands, which are mutable if that to the form is.
macro_rules! operands {
    ($form:expr, $iter:ident) => {
        match $form {
            Form::Const(_) | Form::Undefined(_) | Form::First | Form::Var(_) => Vec::new(),
            Form::Unary(_, of) | Form::Pre { of, .. } | Form::Part { of, .. } => vec![of],
            Form::Lookup { index, .. } => vec![index],
            Form::Binary(_, a, b) | Form::Index { array: a, index: b, .. } => vec![a, b],
            Form::If { condition, then, otherwise } => vec![condition, then, otherwise],
            Form::Update { array, index, value, .. } => vec![array, index, value],
            Form::Concat(members) => members.$iter().collect(),
            Form::Call { args, clock, restart, .. } => {
                clock.$iter().chain(restart.$iter()).chain([args]).collect()
            }
        }
    };
}

impl Form {
    /// The expressions that it names, at any tick.
    pub fn operands(&self) -> Vec<ExprId> {
        operands!(self, iter).into_iter().copied().collect()
    }

    pub(crate) fn each_operand(&mut self, visit: impl FnMut(&mut ExprId)) {
        operands!(self, iter_mut).into_iter().for_each(visit)
    }
}
