//! Scalar values, operations, and the program that one controller runs.

mod op;
pub mod program;
mod value;

pub use op::{Instruction, Op, Test, Word, execute};
pub use value::Value;
