//! The operations on scalars.

use crate::Value;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Op {
    Xor,
}

impl Op {
    /// How many of an instruction's arguments the operation reads.
    pub fn arity(self) -> usize {
        match self {
            Op::Xor => 2,
        }
    }
}

/// `registers[result] = op(registers[args])`. Arguments past the arity name any valid register.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Instruction {
    pub op: Op,
    pub result: u32,
    pub args: [u32; 3],
    /// The fault of the result, when this operation is what makes it undefined.
    pub site: u32,
}

/// Runs straight-line code.
pub fn execute(code: &[Instruction], registers: &mut [Value]) {
    for instruction in code {
        let [a, b, _] = instruction.args.map(|register| registers[register as usize]);
        registers[instruction.result as usize] = match instruction.op {
            Op::Xor if !a.is_defined() => a,
            Op::Xor if !b.is_defined() => b,
            Op::Xor => Value::defined(a.bits ^ b.bits),
        };
    }
}
