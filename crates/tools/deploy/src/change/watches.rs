//! What `change` asks of the hosts so that a controller that moves loses no train, and invents none.
//! [`field::moves`] has the reasons.
//!
//! ```text
//! all is saved  ->  Mark  ->  Survey  ->  Settle  ->  Decide
//! ```

use protocol::age::MAX_DRIFT_PPM;
use protocol::field::{SAME_TRAIN, Verdict};
use quorum::Epoch;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// `POST` a [`Request`], with the host's own token as the path's last part.
pub const ROUTE: &str = "/v1/plan/watches";

/// JSON. A host that has staged or runs another plan than the one that is named does nothing.
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// The answer is a [`Mark`].
    Mark { staged: u64 },
    /// The answer is a list of [`Report`]s.
    Survey { plan: u64, inputs: BTreeSet<String> },
    /// What was found of some inputs, at a time after the host's `mark`. The answer is null.
    Settle {
        staged: u64,
        mark: Option<Duration>,
        verdicts: BTreeMap<String, Verdict>,
        /// Whether the host's own reports went into that.
        was_heard: bool,
    },
}

#[derive(Serialize, Deserialize)]
pub struct Mark {
    /// On the host's own clock.
    pub time: Duration,
    /// The inputs with a safe value that it gains or loses.
    pub moved: BTreeSet<String>,
}

/// One instance's word on one input.
#[derive(Serialize, Deserialize)]
pub struct Report {
    pub input: String,
    /// The epoch in which it leads. A leader's word counts for gaps, since one unbroken watch is enough.
    pub leads: Option<Epoch>,
    pub is_held: bool,
    /// The age of a train that it holds, of which the leader may not have been told.
    pub train: Option<Duration>,
    /// How long ago it last had the safe value, if it holds nothing.
    pub logged: Option<Duration>,
}

impl Report {
    /// Whether it leads, and has logged a train of that `age` on another clock, which was read `within` so long of its own.
    pub fn covers(&self, age: Duration, within: Duration) -> bool {
        let drift = age * 2 * MAX_DRIFT_PPM as u32 / 1_000_000;
        self.leads
            .and(self.logged)
            .is_some_and(|logged| logged + within + drift <= age + SAME_TRAIN)
    }
}
