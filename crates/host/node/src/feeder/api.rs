//! The feeder's HTTP interface, by which a client takes the steps of a [command](protocol::command).
//!
//! Each request is a `POST` with JSON both ways. It waits up to [`LONGEST_WAIT`] for what it asks, and its
//! client then asks again. Status 400 is for an input of another feeder or a value outside its type, 403 for
//! an input beyond the caller's rights, and 429 for a full queue. Nothing was offered after any of these.

use protocol::command::{Command, Hindrance, Ticket};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Takes a [`TurnRequest`], and gives a [`Turn`].
pub const TURN_PATH: &str = "/turn";
/// Takes a [`SetRequest`], and gives a [`Verdict`](protocol::command::Verdict) or `null`.
pub const SET_PATH: &str = "/set";
/// The same for a neighbouring host, which may learn a command's outcome but cannot have one latched.
pub const INQUIRY_PATH: &str = "/peer/outcome";
/// On the feeder's supervisor. Takes a [`Relayed`].
pub const RELAYED_PATH: &str = "/v1/relayed";

pub const LONGEST_WAIT: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TurnRequest {
    /// Random, and the same in all requests for one value, so that it keeps its place in the queue.
    pub caller: u64,
    /// The input's position among the model's input columns.
    pub input: u32,
    /// The client's, for which its turn is kept open.
    pub round_trip: Duration,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Turn {
    pub ticket: Result<Ticket, Hindrance>,
    /// The part of the request's time that was not spent on the way.
    pub waited: Duration,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SetRequest {
    pub caller: u64,
    pub command: Command,
}

/// A named operator's command, which the supervisor writes down.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Relayed {
    /// Whether the operator's own word for a tick does not count.
    pub is_limited: bool,
    pub operator: Option<String>,
    pub command: Command,
    /// At which it was latched. Without one, the supervisor asks the controller.
    pub tick: Option<u64>,
}
