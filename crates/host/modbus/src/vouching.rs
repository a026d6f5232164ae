//! What the two gateways of a pair tell each other of each unit, through any controller that has outputs there.

use field::{Driver, Stream};
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

#[derive(Default)]
pub struct Vouching {
    /// For each controller's outputs on each unit: the unit, one of their streams, and their mark.
    groups: Vec<(u8, Stream, u16)>,
    /// When the other gateway last vouched for each unit.
    heard: BTreeMap<u8, Duration>,
}

impl Vouching {
    /// For a new plan. Each of the `points` has its unit, its stream, and what both hosts must have wired alike.
    pub fn regroup(&mut self, driver: &mut Driver, points: Vec<(u8, Stream, impl Hash)>) {
        let mut groups = BTreeMap::new();
        for (unit, stream, wiring) in points {
            let group = groups.entry((unit, driver.stream_controller(stream)));
            wiring.hash(&mut group.or_insert((stream, DefaultHasher::new())).1);
        }
        let marked = groups
            .into_iter()
            .map(|((unit, _), (stream, hash))| (unit, stream, field::mark(hash.finish())));
        self.groups = marked.collect();
        self.vouch(driver, Duration::ZERO, &BTreeSet::new());
    }

    pub fn vouch(&self, driver: &mut Driver, now: Duration, doubted: &BTreeSet<u8>) {
        let doubts = self.groups.iter().filter(|it| doubted.contains(&it.0));
        let doubts = Vec::from_iter(doubts.map(|&(_, stream, mark)| (stream, mark)));
        driver.vouch((!self.groups.is_empty()).then_some(now), &doubts);
    }

    /// After each sample.
    pub fn listen(&mut self, driver: &Driver) {
        for &(unit, stream, mark) in &self.groups {
            let heard = self.heard.entry(unit).or_default();
            *heard = driver.other_vouched(stream, mark).unwrap_or_default().max(*heard);
        }
    }

    pub fn heard(&self, unit: u8) -> Duration {
        self.heard.get(&unit).copied().unwrap_or_default()
    }
}
