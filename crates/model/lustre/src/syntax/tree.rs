//! A model as it was written, in the spelling of either tool.

use crate::diagnostic::{Failure, Result};
use crate::{Num, Property, Span};

/// A position in [`Program::exprs`]. Expressions hold no boxes, so none is dropped by recursion.
pub type Id = u32;

#[derive(Default)]
pub struct Program<'a> {
    pub types: Vec<Declared<'a, Type<'a>>>,
    pub constants: Vec<Declared<'a, Constant<'a>>>,
    pub nodes: Vec<Declared<'a, Node<'a>>>,
    /// Each contract, as a node.
    pub contracts: Vec<Declared<'a, Node<'a>>>,
    /// The properties that are in no node.
    pub stray_claims: Vec<Claim>,
    pub has_unread_properties: bool,
    /// The nodes marked `--%MAIN`.
    pub marked: Vec<Name<'a>>,
    /// Whether the last of them has only marks that are comments to JKind.
    pub is_marked_for_kind2: bool,
    /// The last node with a body.
    pub last: Option<Name<'a>>,
    pub has_subranges: bool,
    /// Whether a type is written `t[n]`.
    pub has_square_lengths: bool,
    /// Whether a type or a value is written with `^`.
    pub has_carets: bool,
    pub exprs: Vec<Expr<'a>>,
}

#[derive(Clone, Copy, Debug)]
pub struct Name<'a> {
    pub text: &'a str,
    pub span: Span,
}

/// A name with its definition, or with the reason that the definition could not be read.
pub struct Declared<'a, T> {
    pub name: Name<'a>,
    pub definition: Result<T>,
}

#[derive(Clone)]
pub enum Type<'a> {
    Bool,
    Number(Num),
    Subrange(Option<Id>, Option<Id>),
    Named(Name<'a>),
    /// The innermost dimension comes first.
    Array(Box<Type<'a>>, Vec<Id>),
    Tuple(Vec<Type<'a>>, Span),
    Record(Name<'a>, Vec<Group<'a>>),
    Enum(Name<'a>, Vec<Name<'a>>),
    Unsupported(Failure),
}

/// Variables or fields that share a type, as in `a, b: int`.
#[derive(Clone)]
pub struct Group<'a> {
    pub names: Vec<Name<'a>>,
    pub ty: Type<'a>,
    pub is_const: bool,
}

pub struct Constant<'a> {
    pub ty: Option<Type<'a>>,
    pub value: Id,
}

#[derive(Default)]
pub struct Node<'a> {
    pub inputs: Vec<Group<'a>>,
    pub outputs: Vec<Group<'a>>,
    pub locals: Vec<Group<'a>>,
    pub constants: Vec<Declared<'a, Constant<'a>>>,
    pub body: Vec<Item<'a>>,
    pub claims: Vec<Claim>,
    pub is_contract: bool,
    /// The offset of its `tel`.
    pub end: u32,
}

/// A property, a clause of a contract, or the call of a contract.
pub struct Claim {
    pub property: Property,
    pub value: Result<Id>,
    pub span: Span,
}

pub enum Item<'a> {
    Equation(Equation<'a>),
    Assert(Id, Span),
    /// `if`, each `elsif`, then what is under `else`.
    If {
        arms: Vec<(Id, Vec<Item<'a>>)>,
        otherwise: Vec<Item<'a>>,
        span: Span,
    },
    /// `frame (variables) initial let body tel`. Its variables keep their values where the body is silent.
    Frame {
        variables: Vec<Name<'a>>,
        initial: Vec<Item<'a>>,
        body: Vec<Item<'a>>,
        span: Span,
    },
}

pub struct Equation<'a> {
    pub targets: Vec<Target<'a>>,
    pub value: Id,
    pub span: Span,
}

/// `x`, or `a[i][j]`.
pub struct Target<'a> {
    pub name: Name<'a>,
    pub indices: Vec<Name<'a>>,
}

pub struct Expr<'a> {
    pub kind: Kind<'a>,
    pub span: Span,
}

pub enum Kind<'a> {
    Name(&'a str),
    Bool(bool),
    Int(i128),
    /// Its text is read exactly.
    Real,
    /// `(a, b)`, and also `(a)`.
    List(Vec<Id>),
    /// `(a : type)`, which to Kind 2 is a call of a function that gives its argument.
    Ascribed(Id),
    Tuple(Vec<Id>),
    Array(Vec<Id>),
    Repeat {
        element: Id,
        length: Id,
    },
    Record(Box<(Name<'a>, Vec<(Name<'a>, Id)>)>),
    Select(Id, Selector<'a>),
    Update {
        of: Id,
        path: Box<[Selector<'a>]>,
        value: Id,
    },
    Prefix(Prefix, Id),
    /// The span is the operator's.
    Infix(Infix, Span, Id, Id),
    /// Lazy is `when c then a else b`.
    If {
        condition: Id,
        then: Id,
        otherwise: Id,
        is_lazy: bool,
    },
    When {
        value: Id,
        clock: Id,
    },
    /// Each case is a constructor, `true` or `false`.
    Merge {
        clock: Id,
        cases: Vec<(Id, Id)>,
    },
    Call(Box<Call<'a>>),
    Unsupported(Failure),
}

impl Kind<'_> {
    /// Appends the expressions that are directly inside this one.
    pub fn push_operands(&self, ids: &mut Vec<Id>) {
        let index = |selector: &Selector| match selector {
            Selector::Index(index) => Some(*index),
            Selector::Field(_) => None,
        };
        match self {
            Kind::Name(_) | Kind::Bool(_) | Kind::Int(_) | Kind::Real | Kind::Unsupported(_) => {}
            Kind::List(members) | Kind::Tuple(members) | Kind::Array(members) => {
                ids.extend(members)
            }
            Kind::Repeat { element: a, length: b }
            | Kind::Infix(_, _, a, b)
            | Kind::When { value: a, clock: b } => ids.extend([a, b]),
            Kind::Record(record) => ids.extend(record.1.iter().map(|(_, value)| value)),
            Kind::Select(of, selector) => ids.extend(index(selector).into_iter().chain([*of])),
            Kind::Update { of, path, value } => {
                ids.extend(path.iter().filter_map(index).chain([*of, *value]))
            }
            Kind::Prefix(_, operand) | Kind::Ascribed(operand) => ids.push(*operand),
            Kind::If { condition, then, otherwise, .. } => ids.extend([condition, then, otherwise]),
            Kind::Merge { clock, cases } => {
                ids.extend(cases.iter().map(|(_, branch)| branch).chain([clock]))
            }
            Kind::Call(call) => {
                ids.extend(call.args.iter().chain(call.defaults.iter().flatten()));
                ids.extend(call.clock.into_iter().chain(call.restart));
            }
        }
    }
}

#[derive(Clone, Copy)]
pub enum Selector<'a> {
    Field(Name<'a>),
    /// An array's index, a tuple's position, or in an update a field's name.
    Index(Id),
}

pub struct Call<'a> {
    pub node: Name<'a>,
    pub args: Vec<Id>,
    pub clock: Option<Id>,
    pub restart: Option<Id>,
    /// Those of `condact` and `initial default`, which hold the outputs while the clock is false.
    pub defaults: Option<Vec<Id>>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Prefix {
    Pre,
    Not,
    Neg,
    BitNot,
    Cast(Num),
}

#[rustfmt::skip]
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Infix {
    Arrow,
    Implies, Or, Xor, And,
    LazyImplies, LazyOr, LazyAnd,
    Eq, Ne, Lt, Le, Gt, Ge,
    Add, Sub, Mul, Slash, Div, Mod,
    BitOr, BitAnd, Shl, Shr,
}
