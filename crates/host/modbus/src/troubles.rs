//! What is wrong with one device. Each trouble is told when it begins and when it has ended.

use field::since_boot;
use std::collections::BTreeMap;
use std::time::Duration;

/// A trouble that comes back within this time is the same one.
const CALM: Duration = Duration::from_secs(2);

pub struct Troubles {
    pub server: String,
    tell: fn(String),
    /// When each was last seen, by its unit if it has one.
    seen: BTreeMap<(Option<u8>, String), Duration>,
}

impl Troubles {
    pub fn new(server: &str, tell: fn(String)) -> Self {
        Self { server: server.into(), tell, seen: BTreeMap::new() }
    }

    /// `what` tells it from others. Only its first `detail` is told.
    pub fn note(&mut self, unit: Option<u8>, what: &str, detail: &str) {
        if self.seen.insert((unit, what.into()), since_boot()).is_none() {
            self.say(unit, &[what, detail].join(if detail.is_empty() { "" } else { ": " }));
        }
    }

    pub fn tell_ended(&mut self) {
        let now = since_boot();
        let ended = Vec::from_iter(self.seen.extract_if(.., |_, seen| now > *seen + CALM));
        for ((unit, what), _) in ended {
            self.say(unit, &format!("well again, after \"{what}\""));
        }
    }

    pub fn say(&self, unit: Option<u8>, text: &str) {
        let unit = unit.map(|unit| format!(", unit {unit}")).unwrap_or_default();
        (self.tell)(format!("{}{unit}: {text}", self.server));
    }
}
