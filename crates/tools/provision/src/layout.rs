//! The machines that a plan is made for.

use planner::Hosts;
use serde::{Deserialize, Serialize};

/// What a plan runs on.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Layout {
    OneMachine {
        has_standbys: bool,
    },
    /// With the number of each host.
    Deployment(Box<Hosts>, Vec<u32>),
}
