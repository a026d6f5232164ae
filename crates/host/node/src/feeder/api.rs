//! The feeder's HTTP interface: `POST /set`, with JSON both ways.
//!
//! | Status | Meaning |
//! |---|---|
//! | 200 | committed; the body is a [`SetReply`] |
//! | 400 | not an input of this feeder, or a value outside its type; nothing was queued |
//! | 409 | its instance stopped leading, or another boot of the feeder took requests too; the value may or may not be latched |
//! | 412 | the ticket is void; nothing was offered |
//! | 421 | its instance of the controller does not lead; nothing was offered |
//! | 429 | the queue is full; nothing was queued |
//!
//! `POST /lead` with an input's number gives 421 or 400 as a `set` would, and otherwise a ticket. Its query
//! is a [`Precedence`].

use serde::{Deserialize, Serialize};
use std::num::NonZeroU64;

pub const SET_PATH: &str = "/set";
pub const LEAD_PATH: &str = "/lead";
pub const NOT_LEADING: u16 = axum::http::StatusCode::MISDIRECTED_REQUEST.as_u16();
pub const OVERTAKEN: u16 = axum::http::StatusCode::PRECONDITION_FAILED.as_u16();
/// The one status from 400 to 499 after which a value may be latched.
pub const OUTCOME_UNKNOWN: u16 = axum::http::StatusCode::CONFLICT.as_u16();

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetRequest {
    /// The input's position among the model's input columns.
    pub input: u32,
    pub bits: u64,
    /// A random number. A request repeated with the same one, before any other `set` of that input
    /// is accepted, is latched once and gets the same tick, also from a restarted feeder.
    pub id: Option<NonZeroU64>,
    /// It is void once a request with a later one has been accepted for that input, or the lead has
    /// moved. So a request that the network has held back never undoes a later one.
    pub ticket: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetReply {
    /// The tick at which the value was latched.
    pub tick: u64,
}

/// For a client that has been overtaken, and might be again and again by one that is nearer.
#[derive(Deserialize)]
pub struct Precedence {
    /// No later ticket is given until this one is used, or for so long.
    #[serde(default)]
    pub hold_ms: u64,
}
