//! Scalar values, operations, and the program that one controller runs.

mod op;
pub mod program;
mod value;

pub use op::{Instruction, Op, execute};
pub use value::Value;
