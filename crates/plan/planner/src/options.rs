//! What the user and the site tell the planner.

use serde::{Deserialize, Serialize};
use trace::TICK_MS;

/// The timing that a plan is sized for. A plan computes the right streams under any other.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Conditions {
    /// The most that a clock runs fast or slow.
    pub drift_ppm: f64,
    /// The most that a trigger comes early or late.
    pub jitter_ms: f64,
    /// The medium's period.
    pub medium_ms: f64,
    /// The one-way delay between two hosts.
    pub network_ms: f64,
    pub triggers_per_tick: u32,
}

impl Default for Conditions {
    fn default() -> Self {
        Self {
            drift_ppm: 300.0,
            jitter_ms: 3.0,
            medium_ms: 2.0,
            network_ms: 0.0,
            triggers_per_tick: 1,
        }
    }
}

impl Conditions {
    /// A controller's nominal period.
    pub fn trigger_ms(&self) -> f64 {
        TICK_MS / f64::from(self.triggers_per_tick)
    }
}

/// How far a producer may run ahead of a reader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Windows {
    /// The read's delay plus this many rows. `Uniform(1)` is the textbook design.
    Uniform(u32),
    /// What the steady schedule needs, and a margin.
    Sized {
        /// Ticks of margin on most reads, which absorb jitter and late wake-ups.
        spare: u32,
        /// Ticks of margin on reads of a controller's own sensors. Each adds to reaction time.
        sensor_spare: u32,
    },
}

/// Shares of a controller's budget in percent, and a number of copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recipe {
    /// What a core may take. With none, every stage's home is its core.
    pub core: u32,
    /// What a core and its halo may take together. The rest is for replicas, or else a deeper halo.
    pub with_halo: u32,
    /// The copies of each core that race to their readers.
    pub replicas: u32,
    /// The same for a core that joins two hubs, and for every core of an SCC with no such bridge.
    pub at_bridges: u32,
    /// Where cores have halos: the copies of one core for all hubs, 0 for a halo round each, or
    /// [`Self::BESIDE_EVERY_CORE`].
    pub of_hubs: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Options {
    /// The rows that each window adds for late deliveries, where a region's sensors can keep level. Stored options
    /// rely on its coming first.
    pub reserve: u32,
    pub conditions: Conditions,
    /// Whether stages may be copied to other controllers.
    pub shadows: bool,
    /// The operations a tick that a controller may take on as shadows.
    pub shadow_operations: u32,
    /// Replaces `shadow_operations` by this many times the mean work.
    pub shadow_budget: Option<u32>,
    /// A same-tick path that would take longer than this gets shadows.
    pub reaction_ms: u32,
    /// Gives every SCC this recipe, where the planner would otherwise choose.
    pub shadow_recipe: Option<Recipe>,
    pub windows: Windows,
    /// The size of a stage's token bucket: the most ticks that it may have earned and not used.
    pub bank: u32,
    /// The most ticks that a stage runs on past a stalled consumer.
    pub ride: u32,
    /// Triggers between snapshots.
    pub snapshot_interval: u32,
}

impl Options {
    /// Windows of delays + 1, one firing a trigger, no ride-through and no shadows.
    pub fn textbook() -> Self {
        Self {
            reserve: 0,
            conditions: Conditions::default(),
            shadows: false,
            shadow_operations: 200_000,
            shadow_budget: None,
            reaction_ms: 150,
            shadow_recipe: None,
            windows: Windows::Uniform(1),
            bank: 1,
            ride: 0,
            snapshot_interval: 20,
        }
    }
}

/// Sized windows, token buckets, ride-through and shadows.
impl Default for Options {
    fn default() -> Self {
        let windows = Windows::Sized { spare: 1, sensor_spare: 1 };
        Self { reserve: 8, shadows: true, windows, bank: 4, ride: 8, ..Self::textbook() }
    }
}
