//! Tells a host whose data is of this history from one whose data is of an abandoned one.
//!
//! A host draws a number at each start, and its neighbours note the last that they have heard. If a change
//! is undone by putting the hosts back, they start again. Data from after that change lacks those starts.

use serde::{Deserialize, Serialize};

/// A start that is further back passes for one of the host's own.
const REMEMBERED: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Start {
    count: u64,
    number: u64,
}

/// A host's last starts, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Starts(Vec<Start>);

impl Starts {
    pub fn last(&self) -> Option<Start> {
        self.0.last().copied()
    }

    /// Whether they are certainly not those that have followed this one.
    pub fn lack(&self, start: Start) -> bool {
        self.0.first().is_none_or(|first| first.count <= start.count) && !self.0.contains(&start)
    }

    pub(crate) fn add(&mut self) {
        let count = self.last().map_or(0, |last| last.count.saturating_add(1));
        self.0.push(Start { count, number: rand::random() });
        self.0.drain(..self.0.len().saturating_sub(REMEMBERED));
    }

    /// For a host that was wiped or put back, and goes on in the history that has had this start.
    pub(crate) fn follow(&mut self, start: Start) {
        self.0 = vec![self.last().filter(|last| last.count > start.count).unwrap_or(start)];
        self.add();
        self.0.remove(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(mut starts: Starts, more: usize) -> Starts {
        (0..more).for_each(|_| starts.add());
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
        let (lost, mut wiped) = (after(Starts::default(), 9), after(Starts::default(), 1));
        wiped.follow(lost.last().unwrap());
        assert!(lost.0.iter().all(|&start| !wiped.lack(start)));
        assert!(lost.lack(wiped.last().unwrap()));
    }
}
