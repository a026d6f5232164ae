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
    /// The predicate of each refinement. They are read with the properties.
    pub refinements: Vec<Result<Id>>,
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
    /// Whether it has a `when` or `cond` block, which Kind 2 v2 does not parse.
    pub has_lazy_blocks: bool,
    /// Whether it has syntax that only Kind 2 v4 parses, outside its properties.
    pub is_for_v4: bool,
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
    /// With the arguments of a generic type.
    Named(Name<'a>, Vec<Type<'a>>),
    /// A type with a predicate on this name, by its position in [`Program::refinements`].
    Refined(Box<Type<'a>>, Name<'a>, usize),
    /// A definition that has parameters.
    Generic(Vec<Name<'a>>, Box<Type<'a>>),
    /// The innermost dimension comes first.
    Array(Box<Type<'a>>, Vec<Id>),
    Tuple(Vec<Type<'a>>, Span),
    Record(Name<'a>, Vec<Group<'a>>),
    Enum(Name<'a>, Vec<Name<'a>>),
    /// A datatype: each constructor with its fields. Some constructor has one.
    Data(Name<'a>, Vec<(Name<'a>, Vec<Group<'a>>)>),
    Unsupported(Failure),
}

impl<'a> Type<'a> {
    /// A definition's parameters, and the type that is written with them.
    pub fn opened(&self) -> (&[Name<'a>], &Type<'a>) {
        match self {
            Type::Generic(parameters, ty) => (parameters, ty),
            ty => (&[], ty),
        }
    }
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
    /// The type parameters of a generic node.
    pub types: Vec<Name<'a>>,
    pub inputs: Vec<Group<'a>>,
    pub outputs: Vec<Group<'a>>,
    pub locals: Vec<Group<'a>>,
    pub constants: Vec<Declared<'a, Constant<'a>>>,
    pub body: Vec<Item<'a>>,
    pub claims: Vec<Claim>,
    pub is_contract: bool,
    pub is_function: bool,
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
    /// The last arm has no guard, and is empty where no `else` is written.
    Block {
        kind: Block,
        arms: Vec<(Guard<'a>, Vec<Item<'a>>)>,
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

#[derive(Clone, Copy)]
pub enum Block {
    If,
    /// `when` or `cond`.
    Lazy,
    /// With what is matched.
    Match(Id),
    /// With its condition. It has one arm.
    Restart(Id),
}

impl Block {
    pub fn operand(self) -> Option<Id> {
        match self {
            Block::If | Block::Lazy => None,
            Block::Match(operand) | Block::Restart(operand) => Some(operand),
        }
    }
}

/// When an arm is taken, if no earlier one is.
pub enum Guard<'a> {
    Condition(Id),
    Pattern(Pattern<'a>),
    Always,
}

impl Guard<'_> {
    pub fn condition(&self) -> Option<Id> {
        if let Guard::Condition(condition) = self { Some(*condition) } else { None }
    }
}

/// A constructor with a pattern for each field, or else a new name for the whole value.
pub struct Pattern<'a> {
    pub name: Name<'a>,
    pub fields: Vec<Pattern<'a>>,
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
    /// `(element foreach index)^length`. Until the `^` is parsed, it has no length.
    Foreach {
        element: Id,
        index: Box<Name<'a>>,
        length: Option<Id>,
    },
    Record(Box<Record<'a>>),
    /// `of[high:low]`.
    Bits {
        of: Id,
        high: Id,
        low: Id,
    },
    /// `last x`.
    Last(Name<'a>),
    Restart {
        value: Id,
        every: Id,
    },
    Match(Id, Box<[(Guard<'a>, Id)]>),
    /// `C?(e)`.
    Is(Box<Name<'a>>, Id),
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
            Kind::Name(_)
            | Kind::Bool(_)
            | Kind::Int(_)
            | Kind::Real
            | Kind::Last(_)
            | Kind::Unsupported(_) => {}
            Kind::List(members) | Kind::Tuple(members) | Kind::Array(members) => {
                ids.extend(members)
            }
            Kind::Repeat { element: a, length: b }
            | Kind::Infix(_, _, a, b)
            | Kind::Restart { value: a, every: b }
            | Kind::When { value: a, clock: b } => ids.extend([a, b]),
            Kind::Foreach { element, length, .. } => ids.extend(length.iter().chain([element])),
            Kind::Bits { of, high, low } => ids.extend([of, high, low]),
            Kind::Match(of, arms) => ids.extend(arms.iter().map(|arm| arm.1).chain([*of])),
            Kind::Record(record) => ids.extend(record.fields.iter().map(|(_, value)| value)),
            Kind::Select(of, selector) => ids.extend(index(selector).into_iter().chain([*of])),
            Kind::Update { of, path, value } => {
                ids.extend(path.iter().filter_map(index).chain([*of, *value]))
            }
            Kind::Prefix(_, operand) | Kind::Ascribed(operand) | Kind::Is(_, operand) => {
                ids.push(*operand)
            }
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

pub struct Record<'a> {
    pub name: Name<'a>,
    pub types: Vec<Type<'a>>,
    pub fields: Vec<(Name<'a>, Id)>,
}

/// Of a node, or of a datatype's constructor.
pub struct Call<'a> {
    pub node: Name<'a>,
    /// Those of `N@<int>(x)`.
    pub types: Vec<Type<'a>>,
    pub args: Vec<Id>,
    pub clock: Option<Id>,
    pub restart: Option<Id>,
    /// Those of `condact` and `initial default`, which hold the outputs while the clock is false.
    pub defaults: Option<Vec<Id>>,
}

impl<'a> Call<'a> {
    pub fn plain(node: Name<'a>, types: Vec<Type<'a>>, args: Vec<Id>) -> Self {
        Call { node, types, args, clock: None, restart: None, defaults: None }
    }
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
    BitOr, BitAnd, Shl, Shr, Concat,
}
