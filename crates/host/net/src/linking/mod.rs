//! How a linker knows which hosts speak for which area. docs/internals/links.md explains it.
//!
//! ```text
//!   the railway's root --signs--> an area's incarnation --certifies--> a host --signs--> its linker's key
//! ```
//!
//! Each [`Notice`] proves itself, so any host may pass one on, and none can make one about another.

mod notice;
mod railway;
mod register;

pub use notice::{Card, Notice, Retirement};
pub use railway::{Incarnation, Railway, Trust};
pub use register::{Register, Standing};

/// For the next incarnation or retirement. The date keeps the order where `last` is from an old copy of the bundles,
/// and the count where the clock is wrong.
pub fn number_after(last: u64) -> u64 {
    let now_ms = crate::unix_ms();
    now_ms.max(last + 1)
}

fn statement(what: impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(&what).expect("a vector has room")
}
