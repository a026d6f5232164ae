//! Tells a host whose data is of this history from one whose data is of an abandoned one.
//!
//! A host draws a number at each start, and its neighbours note those that they have heard of. If a change
//! is undone by putting the hosts back, they start again. Data from after that change lacks those starts.

use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// A start that is further back passes for one of the host's own.
const REMEMBERED: u64 = 32;

/// Its upper half counts the starts before it, and its lower half is drawn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Start(u64);

impl Start {
    fn count(self) -> u64 {
        self.0 >> u32::BITS
    }
}

/// A host's last starts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Starts(BTreeSet<Start>);

impl Starts {
    pub fn last(&self) -> Option<Start> {
        self.0.last().copied()
    }

    /// Whether they are certainly not those that have followed this one.
    pub fn lack(&self, start: Start) -> bool {
        let is_recent = |last: Start| last.count() < start.count() + REMEMBERED;
        self.last().is_none_or(is_recent) && !self.0.contains(&start)
    }

    /// The same for the last of those that a neighbour has noted.
    pub fn are_behind(&self, noted: &Self) -> bool {
        noted.last().is_some_and(|it| self.lack(it))
    }

    pub fn add(&mut self, drawn: u32) {
        let count = self.last().map_or(0, |last| last.count() + 1).min(u32::MAX.into());
        self.0.insert(Start(count << u32::BITS | u64::from(drawn)));
        self.0.retain(|it| count < it.count() + REMEMBERED);
    }

    /// For a host that was wiped or put back, and goes on in the history that has had these starts.
    pub fn take_back(&mut self, lost: &Self, drawn: u32) {
        self.0.extend(&lost.0);
        self.add(drawn);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(mut starts: Starts, more: usize) -> Starts {
        (0..more).for_each(|_| starts.add(rand::random()));
        starts
    }

    #[test]
    fn only_data_that_has_not_been_through_a_start_lacks_it() {
        let backup = after(Starts::default(), 3);
        let (abandoned, undone) = (after(backup.clone(), 5), after(backup.clone(), 1));
        let noted = undone.last().unwrap();
        assert!([&backup, &abandoned, &Starts::default()].iter().all(|it| it.lack(noted)));
        assert!((0..100).all(|more| !after(undone.clone(), more).lack(noted)));
    }

    #[test]
    fn a_wiped_host_that_has_rejoined_lacks_no_start_of_its_lost_disk() {
        let all = Vec::from_iter((0..100).scan(Starts::default(), |starts, _| {
            starts.add(rand::random());
            Some(starts.clone())
        }));
        for (count, lost) in all.iter().enumerate() {
            let mut wiped = after(Starts::default(), 1);
            wiped.take_back(lost, rand::random());
            assert!(all[..=count].iter().all(|noted| !wiped.are_behind(noted)));
            assert!(lost.are_behind(&wiped));
        }
    }

    #[test]
    fn a_wiped_host_that_has_rejoined_still_lacks_a_start_of_another_history() {
        let backup = after(Starts::default(), 3);
        let mut wiped = after(Starts::default(), 1);
        wiped.take_back(&after(backup.clone(), 5), rand::random());
        assert!(wiped.are_behind(&after(backup, 1)));
    }
}
