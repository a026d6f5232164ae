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
mod span;
mod step;
mod tape;
mod value;
mod words;

pub use op::{Instruction, Op, Tables, Test, Word};
pub use span::Span;
pub use tape::{Routine, Tape};
pub use value::Value;
pub use words::{Row, RowMut, Words};
