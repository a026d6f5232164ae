//! The control plane: which plan each host runs, and how one plan takes over from another.
//!
//! A [`Coordinator`] and a [`Host`] are state machines of the form `step(event, now) -> actions`. They have no
//! clock, socket, thread or file, and take only the messages' and records' types from other crates. `change` and
//! the supervisor carry out their actions, and so do the simulators.

#![cfg_attr(not(test), no_std)]

extern crate alloc;

/// Whether a test has taken this rule out, to see the simulator find the harm.
macro_rules! without {
    ($rule:ident) => {{
        #[cfg(test)]
        let is_removed = crate::tests::Rule::$rule.is_removed();
        #[cfg(not(test))]
        let is_removed = false;
        is_removed
    }};
}

pub mod coordinator;
pub mod host;
pub mod leads;
#[cfg(test)]
mod tests;
pub mod upgrade;

pub use coordinator::Coordinator;
pub use host::Host;

/// Pairs a request with its reply.
pub type RequestId = u64;
