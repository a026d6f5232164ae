//! What may change from one start of a run to the next.

use crate::FieldSettings;
use crate::safety::{Safety, Superseded};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    pub inputs: InputMode,
    /// No stage fires beyond this many ticks.
    pub tick_limit: Option<u64>,
    /// Fixes the clocks' drifts and phases.
    pub seed: u64,
    pub drift_ppm: f64,
    pub jitter_ms: f64,
    pub medium_ms: f64,
    #[serde(default)]
    pub field: FieldSettings,
    /// Each output's planned age. Empty if nothing has a safe value, or release 0.4.0 made the plan.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ages_ms: Vec<u64>,
    /// History is dropped once it is older than this.
    #[serde(default)]
    pub keep_seconds: Option<u64>,
    /// Those of this plan's earlier starts, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub superseded: Vec<Superseded>,
}

impl Settings {
    /// For a start of the plan that has had the `earlier` settings. `tick` gives the first that some stream lacks.
    pub fn after(mut self, earlier: &Self, tick: impl FnOnce() -> u64) -> Self {
        let safety = Safety::of(earlier);
        self.superseded = earlier.superseded.clone();
        if safety != Safety::of(&self) {
            self.superseded.push(Superseded {
                safety,
                until: tick(),
                time_ms: crate::events::unix_ms(),
            });
        }
        self
    }

    pub fn keep_ticks(&self) -> Option<u64> {
        self.keep_seconds.map(|it| (it as f64 * trace::TICK_HZ) as u64)
    }
}

/// Where inputs come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum InputMode {
    /// A file, with the checksum of its text.
    File {
        ticks: u64,
        checksum: u64,
    },
    Random,
    /// They start at their type's zero and follow `set`.
    Manual,
}
