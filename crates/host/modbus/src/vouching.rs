//! What the two gateways of a pair tell each other of each unit, through any controller that has outputs there.

use field::{Driver, LEASE, Stream};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A gateway is turned away for a moment while several leads move one after the other.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Vouching {
    /// For each controller's outputs on each unit: the unit, and one of their streams.
    groups: Vec<(u8, Stream)>,
    /// When the other gateway last vouched for each unit.
    heard: BTreeMap<u8, Duration>,
    shut_out_since: Option<Duration>,
}

impl Vouching {
    /// For a new plan. Each of the `points` has its unit and its stream.
    pub fn regroup(&mut self, driver: &mut Driver, points: impl Iterator<Item = (u8, Stream)>) {
        let groups =
            points.map(|it @ (unit, stream)| ((unit, driver.stream_controller(stream)), it));
        self.groups = BTreeMap::from_iter(groups).into_values().collect();
        self.vouch(driver, Duration::ZERO, &BTreeSet::new());
    }

    pub fn vouch(&self, driver: &mut Driver, now: Duration, doubted: &BTreeSet<u8>) {
        driver.vouch((!self.groups.is_empty()).then_some(now), doubted);
    }

    /// After each sample.
    pub fn listen(&mut self, driver: &Driver) {
        for &(unit, stream) in &self.groups {
            let heard = self.heard.entry(unit).or_default();
            *heard = driver.other_vouched(stream, unit).unwrap_or_default().max(*heard);
        }
    }

    pub fn heard(&self, unit: u8) -> Duration {
        self.heard.get(&unit).copied().unwrap_or_default()
    }

    /// A device may take only one connection. While the leads are split and the other gateway has that, this one's
    /// controllers must give their leads up. Returns whether they must.
    pub fn review(&mut self, driver: &mut Driver, is_unreachable: bool, now: Duration) -> bool {
        let leads = |&(_, stream): &(u8, Stream)| now < driver.tenure(stream).leads_until;
        let is_tended = |it: &(u8, Stream)| !leads(it) && now < self.heard(it.0) + 2 * LEASE;
        let is_shut_out =
            is_unreachable && self.groups.iter().any(leads) && self.groups.iter().any(is_tended);
        self.shut_out_since = self.shut_out_since.or(Some(now)).filter(|_| is_shut_out);
        let must_yield = self.shut_out_since.is_some_and(|since| now >= since + PATIENCE);
        driver.set_shut_out(must_yield);
        must_yield
    }
}
