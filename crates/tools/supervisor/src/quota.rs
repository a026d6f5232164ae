//! Caps what one bundle can have a host write down, so that none can flood the logbook.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::{Duration, Instant};

pub struct Quota {
    per_minute: u32,
    /// By operator: when the present minute began, and its count.
    used: Mutex<BTreeMap<String, (Instant, u32)>>,
}

impl Quota {
    pub const fn per_minute(per_minute: u32) -> Self {
        Self { per_minute, used: Mutex::new(BTreeMap::new()) }
    }

    pub fn admit(&self, operator: &str, now: Instant) -> bool {
        let mut used = net::lock(&self.used);
        used.retain(|_, it| now - it.0 < Duration::from_secs(60));
        let (_, count) = used.entry(operator.into()).or_insert((now, 0));
        *count = count.saturating_add(1);
        *count <= self.per_minute
    }
}
