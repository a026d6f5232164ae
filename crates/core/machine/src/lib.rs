//! Scalar values, operations, and the program that one controller runs.

#![cfg_attr(not(test), no_std)]
#![cfg(not(all(test, feature = "channel-b")))]

extern crate alloc;

#[cfg(any(test, feature = "channel-b"))]
mod complemented;
mod op;
#[cfg(not(feature = "channel-b"))]
mod plain;
#[cfg_attr(feature = "channel-b", expect(dead_code, reason = "it avoids some instructions"))]
mod processor;
pub mod program;
mod routine;
mod step;
mod value;

pub use op::{Instruction, Op, Tables, Test, Word};
pub use routine::{Registers, Routine};
pub use value::Value;
