//! What each node loads at its start.

use crate::feed::FeedCells;
use port::Layout;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeederImage {
    pub layout: Layout,
    pub(crate) cells: Vec<FeedCells>,
}

impl FeederImage {
    /// The input columns that this feeder serves.
    pub fn inputs(&self) -> impl Iterator<Item = u32> {
        self.cells.iter().flat_map(|cells| cells.sensors.iter().copied())
    }
}
