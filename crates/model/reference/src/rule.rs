//! How one leaf gets its value from others.

use crate::unfold::Memory;
use crate::{Undefined, Value};
use lustre::{Binary, Cause, Span, Table, Unary};

/// The number of a leaf: before scheduling its place among all leaves, and after it its slot.
pub type Leaf = u32;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Rule {
    Const(u64),
    /// This column of the main node's inputs.
    Input(u32),
    /// What this memory kept from the last tick.
    Memory(u32),
    Copy(Leaf),
    Undefined(Cause),
    Unary(Unary, Leaf),
    Binary(Binary, [Leaf; 2]),
    /// The condition, then the two arms.
    If([Leaf; 3]),
    /// The index, then this leaf of each element.
    Index(Box<[Leaf]>),
    /// Leaf `position` of an element of a constant array, whose elements have `width` leaves.
    Lookup {
        table: Table,
        index: Leaf,
        position: u32,
        width: u32,
    },
    /// A leaf of element `position` of an updated array: the index, the new leaf and the old one.
    Update {
        operands: [Leaf; 3],
        position: u32,
        length: u32,
    },
}

impl Rule {
    /// The leaves that it reads within a tick.
    pub fn operands(&self) -> &[Leaf] {
        match self {
            Rule::Const(_) | Rule::Input(_) | Rule::Memory(_) | Rule::Undefined(_) => &[],
            Rule::Copy(operand) | Rule::Unary(_, operand) => std::slice::from_ref(operand),
            Rule::Lookup { index, .. } => std::slice::from_ref(index),
            Rule::Binary(_, operands) => operands,
            Rule::If(operands) | Rule::Update { operands, .. } => operands,
            Rule::Index(operands) => operands,
        }
    }

    /// Those, or the leaf that it reads from the last tick.
    pub fn reads<'a>(&'a self, memories: &'a [Memory]) -> &'a [Leaf] {
        match *self {
            Rule::Memory(memory) => std::slice::from_ref(&memories[memory as usize].next),
            _ => self.operands(),
        }
    }

    /// The operation alone.
    pub fn without_operands(&self) -> Rule {
        let mut form = self.clone();
        form.operands_mut().fill(0);
        form
    }

    pub fn operands_mut(&mut self) -> &mut [Leaf] {
        match self {
            Rule::Const(_) | Rule::Input(_) | Rule::Memory(_) | Rule::Undefined(_) => &mut [],
            Rule::Copy(operand) | Rule::Unary(_, operand) => std::slice::from_mut(operand),
            Rule::Lookup { index, .. } => std::slice::from_mut(index),
            Rule::Binary(_, operands) => operands,
            Rule::If(operands) | Rule::Update { operands, .. } => operands,
            Rule::Index(operands) => operands,
        }
    }

    /// The value of a rule that reads only other leaves. It was written at `span`.
    #[inline(always)]
    pub fn evaluate(&self, span: &Span, at: impl Fn(Leaf) -> Value) -> Value {
        let fault = |cause| Undefined::Fault { span: *span, cause };
        match *self {
            Rule::Input(_) | Rule::Memory(_) => {
                unreachable!("the interpreter holds inputs and memories")
            }
            Rule::Const(bits) => Ok(bits),
            Rule::Copy(leaf) => at(leaf),
            Rule::Undefined(cause) => Err(fault(cause)),
            Rule::Unary(op, a) => op.apply(at(a)?).map_err(fault),
            Rule::Binary(op, [a, b]) => match (op, at(a), at(b)) {
                (_, Ok(a), Ok(b)) => op.apply(a, b).map_err(fault),
                (Binary::And, Ok(0), _) | (Binary::And, _, Ok(0)) => Ok(0),
                (Binary::Or, Ok(1), _) | (Binary::Or, _, Ok(1)) => Ok(1),
                // An unknown operand might yet decide the result, so the other's fault is not certain.
                (Binary::And | Binary::Or, _, Err(Undefined::Unknown)) => Err(Undefined::Unknown),
                (_, Err(undefined), _) | (_, _, Err(undefined)) => Err(undefined),
            },
            Rule::If([condition, then, otherwise]) => {
                at(if at(condition)? == 1 { then } else { otherwise })
            }
            Rule::Index(ref operands) => {
                let element = usize::try_from(at(operands[0])?)
                    .ok()
                    .and_then(|index| operands[1..].get(index));
                at(*element.ok_or(fault(Cause::BadIndex))?)
            }
            Rule::Lookup { ref table, index, position, width } => {
                let mut elements = table.0.chunks_exact(width as usize);
                let element = usize::try_from(at(index)?).ok().and_then(|it| elements.nth(it));
                Ok(element.ok_or(fault(Cause::BadIndex))?[position as usize])
            }
            Rule::Update { operands: [index, new, old], position, length } => match at(index)? {
                index if index >= length.into() => Err(fault(Cause::BadIndex)),
                index => at(if index == u64::from(position) { new } else { old }),
            },
        }
    }
}
