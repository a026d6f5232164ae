//! What `change` asks of the hosts so that a controller that moves loses no train, and invents none.
//! [`field::moves`] has the reasons.
//!
//! ```text
//! all is saved  ->  Mark  ->  Survey  ->  Settle  ->  Decide
//! ```

use quorum::Epoch;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// `POST` a [`Request`], with the host's own token as the path's last part.
pub const ROUTE: &str = "/v1/plan/watches";

/// JSON. A host that has staged or runs another plan than the one that is named does nothing.
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// The answer is a [`Mark`], or null if the host gains and loses no input with a safe value.
    Mark { staged: u64 },
    /// The answer is a list of [`Report`]s.
    Survey { plan: u64, inputs: BTreeSet<String> },
    /// What was found of some inputs, at a time after the host's `mark`. The answer is null.
    Settle { staged: u64, mark: Option<Duration>, is_held: BTreeMap<String, bool> },
}

#[derive(Serialize, Deserialize)]
pub struct Mark {
    /// On the host's own clock.
    pub time: Duration,
    pub moved: BTreeSet<String>,
}

/// One instance's word on one input.
#[derive(Serialize, Deserialize)]
pub struct Report {
    pub input: String,
    /// The epoch in which it leads. A leader's word counts for gaps, since one unbroken watch is enough.
    pub leads: Option<Epoch>,
    pub is_held: bool,
    /// Whether it holds a train, of which the leader may not have been told.
    pub has_train: bool,
}
