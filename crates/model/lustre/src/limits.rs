//! The largest model that is accepted. Each limit is checked before the memory is spent.

/// Bytes in the model's file and its includes together.
pub const SOURCE_BYTES: usize = 128 << 20;
/// Names, numbers and signs in all files together. Parsing and checking take memory for each.
pub const TOKENS: u32 = 32_000_000;
/// Files in one model.
pub const FILES: usize = 1_000;
/// Expressions inside one another, and constants defined from one another. A chain of operators
/// that associate to the left, such as `a + b + c`, counts as one.
pub const NESTING: u32 = 20_000;
/// Types inside one another, `if` blocks inside one another, and nodes that call one another.
pub const LEVELS: u32 = 200;
/// Leaves in one value.
pub const LEAVES: u64 = 1_000_000;
/// Leaves of all variables and expressions, once calls are inlined and arrays unrolled. A model
/// may have its [`allowance`] more.
pub const INLINED_SIZE: u64 = 16_000_000;
/// Operations that very long real constants count for.
pub const FRACTION_WORK: u64 = 16_000_000;
/// Bits in the numerator or the denominator of a real constant.
pub const FRACTION_BITS: u64 = 8_192;
/// Bytes in the names of constructors, and one more for each, over all leaves of the main node's inputs
/// and outputs. A run stores each leaf's type in full.
pub const CONSTRUCTOR_BYTES: u32 = 16 << 20;
/// Bytes in a name.
pub const NAME_BYTES: u32 = 4_096;
/// Errors shown at once.
pub const ERRORS: usize = 20;

/// One leaf for each byte of text. So a long model may be large, but a short one cannot ask for as much memory.
pub fn allowance(sources: &crate::Sources) -> u64 {
    sources.end().into()
}

/// Runs one level of a recursion, on a new stack segment if this one is nearly full.
pub(crate) fn with_stack<T>(level: impl FnOnce() -> T) -> T {
    stacker::maybe_grow(256 << 10, 4 << 20, level)
}
