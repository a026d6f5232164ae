//! Scalar values, operations, and the program that one controller runs.

#![cfg_attr(not(test), no_std)]
#![cfg(not(all(test, feature = "channel-b")))]

extern crate alloc;

#[cfg(any(test, feature = "channel-b"))]
mod complemented;
mod op;
mod plain;
mod processor;
pub mod program;
mod routine;
mod step;
mod value;

pub use op::{Instruction, Op, Tables, Test, Word};
pub use routine::{Registers, Routine};
pub use value::Value;
