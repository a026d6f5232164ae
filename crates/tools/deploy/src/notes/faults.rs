//! What a host's nodes have found wrong with their own computing, and whether that makes the host faulty.

use crate::{Error, names, stored};
pub use node::fault::Fault;
use quorum::Instance;
use serde::{Deserialize, Serialize};
use std::path::Path;

const DAY_MS: u64 = 24 * 60 * 60 * 1_000;
/// A record keeps so many faults of each blame. Events have them all.
const KEPT: usize = 32;
/// A difference in a stage's state may show only in the next snapshot, which each boot takes at other ticks.
const SAME_TICK: u64 = 40;

/// One end of one node.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Found {
    pub time_ms: u64,
    pub node: String,
    pub fault: Fault,
    /// If the node was running a controller.
    pub tick: Option<u64>,
}

impl std::fmt::Display for Found {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "{} found that {}", self.node, self.fault)?;
        self.tick.map_or(Ok(()), |tick| write!(out, ", at tick {tick}"))
    }
}

/// What no operator has cleared yet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FaultRecord {
    /// What counts against the machine, oldest first.
    pub machine: Vec<Found>,
    /// The latest difference of each node whose other instance had the same.
    pub software: Vec<Found>,
    /// Whether the stored record could not be read, so that the host may have been faulty.
    pub was_damaged: bool,
}

impl FaultRecord {
    pub fn read(data: &Path) -> Self {
        let path = data.join(names::FAULTS);
        let record = path.try_exists().unwrap_or(true).then(|| stored::read_checked_json(&path));
        record
            .unwrap_or(Ok(Self::default()))
            .unwrap_or(Self { was_damaged: true, ..Self::default() })
    }

    pub fn write(&self, data: &Path) -> Result<(), Error> {
        let path = data.join(names::FAULTS);
        crate::At::at(net::files::write_private(&path, &stored::checked_json(self)), &path)
    }

    /// Why the host counts as faulty, if it does. One fault may be chance. But damaged code is in pages that all
    /// processes share, so a restart finds it again and takes it for sound.
    pub fn why_faulty(&self) -> Option<String> {
        match &self.machine[..] {
            [_, .., last] => {
                Some(format!("it has failed its own checks twice within a day; last, {last}"))
            }
            [only] if only.fault == Fault::Code => Some(only.to_string()),
            _ => self.was_damaged.then(|| format!("its {} is damaged", names::FAULTS)),
        }
    }

    pub fn blame_machine(&mut self, found: Found) {
        if self.why_faulty().is_none() {
            self.machine.retain(|it| it.time_ms.abs_diff(found.time_ms) < DAY_MS);
        }
        self.machine.truncate(KEPT - 1);
        self.machine.push(found);
    }

    /// Also takes back the blame for the same difference, from before the other instance had met it.
    pub fn blame_software(&mut self, found: Found) {
        let is_same = |it: &Found| {
            (&it.node, it.fault) == (&found.node, found.fault)
                && it.tick.zip(found.tick).is_some_and(|(a, b)| a.abs_diff(b) <= SAME_TICK)
        };
        self.machine.retain(|it| !is_same(it));
        self.software.retain(|it| it.node != found.node);
        self.software.truncate(KEPT - 1);
        self.software.push(found);
    }
}

/// The channels of one instance have differed. The hosts of its recorders compare such reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Difference {
    pub plan: u64,
    pub controller: u32,
    pub instance: Instance,
    pub tick: u64,
}

impl Difference {
    /// Whether the two are of both instances of a controller, at the same tick.
    pub fn is_matched_by(&self, other: &Self) -> bool {
        (self.plan, self.controller, self.instance.other())
            == (other.plan, other.controller, other.instance)
            && self.tick.abs_diff(other.tick) <= SAME_TICK
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn found(time_ms: u64, tick: u64) -> Found {
        Found { time_ms, node: "c0".into(), fault: Fault::ChannelsDiffer, tick: Some(tick) }
    }

    fn is_faulty_after(times_ms: &[u64]) -> bool {
        let mut record = FaultRecord::default();
        times_ms.iter().for_each(|&time_ms| record.blame_machine(found(time_ms, 0)));
        record.why_faulty().is_some()
    }

    #[test]
    fn a_record_that_cannot_be_looked_up_is_not_taken_for_none() {
        let dir = tempfile::tempdir().unwrap();
        std::os::unix::fs::symlink(names::FAULTS, dir.path().join(names::FAULTS)).unwrap();
        assert!(FaultRecord::read(dir.path()).was_damaged);
    }

    #[test]
    fn two_faults_within_a_day_make_a_host_faulty_and_no_time_clears_it() {
        assert!(!is_faulty_after(&[0, DAY_MS, 2 * DAY_MS]));
        assert!(is_faulty_after(&[0, DAY_MS, 2 * DAY_MS - 1]));
        assert!(is_faulty_after(&[0, 1, 9 * DAY_MS]));
    }

    #[test]
    fn a_difference_that_the_other_instance_meets_later_no_longer_counts_against_the_host() {
        let mut record = FaultRecord::default();
        record.blame_machine(found(0, 5));
        (1..100).for_each(|time_ms| record.blame_machine(found(time_ms, 900)));
        record.blame_software(found(100, 901));
        assert_eq!((record.why_faulty(), record.machine), (None, vec![found(0, 5)]));
    }

    #[test]
    fn a_host_whose_stored_record_is_damaged_counts_as_faulty() {
        let dir = tempfile::tempdir().unwrap();
        assert_eq!(FaultRecord::read(dir.path()), FaultRecord::default());
        let record = FaultRecord { machine: vec![found(1, 2)], ..FaultRecord::default() };
        record.write(dir.path()).unwrap();
        assert_eq!(FaultRecord::read(dir.path()), record);
        std::fs::write(dir.path().join(names::FAULTS), "{").unwrap();
        assert_eq!(
            FaultRecord::read(dir.path()).why_faulty().unwrap(),
            "its faults.json is damaged"
        );
    }
}
