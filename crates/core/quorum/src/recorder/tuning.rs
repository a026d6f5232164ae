//! A recorder's times and sizes.

use core::time::Duration;
use serde::{Deserialize, Serialize};

/// Speeds and sizes. No value makes a recorder unsafe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tuning {
    /// How long a starting recorder waits for a reply before it asks again.
    pub start_retry: Duration,
    /// The same for entries.
    pub fetch_retry: Duration,
    /// How long a log may stand still behind a peer's before it is fetched.
    pub lag: Duration,
    /// How often it tells its peers how its logs have grown, while no client waits for that. With more than a
    /// trigger, a dead writer's last entry is settled too late for its successor.
    pub echo: Duration,
    /// A reply ends with the entry that brings it to this size.
    pub reply_bytes: usize,
    /// How often a recorder that needs nothing asks the others which era they are in.
    pub poll: Duration,
    /// How long an opener waits for progress, and the others for an opener.
    pub patience: Duration,
    /// The longest time between two beats of a writer that is on time, on a direct route.
    pub beat_gap: Duration,
    /// How long a recorder may be silent before the other two write it off.
    pub write_off: Duration,
    /// How long a start that could do with one peer waits for the other.
    pub third_peer: Duration,
    /// How long a writer's start may keep a recorder from counting the log.
    pub orphan: Duration,
}

impl Tuning {
    /// For the periods of the controllers and the media.
    pub fn for_clocks(trigger: Duration, jitter: Duration, refresh: Duration) -> Self {
        Self { beat_gap: trigger + 2 * jitter + refresh, ..Self::default() }
    }
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            start_retry: Duration::from_millis(50),
            fetch_retry: Duration::from_millis(500),
            lag: Duration::from_millis(40),
            echo: Duration::from_millis(20),
            reply_bytes: 256 << 10,
            poll: Duration::from_millis(200),
            patience: Duration::from_millis(700),
            beat_gap: Duration::from_millis(28),
            write_off: Duration::from_secs(5),
            third_peer: Duration::from_secs(2),
            orphan: Duration::from_secs(3),
        }
    }
}
