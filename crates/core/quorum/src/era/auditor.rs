//! What an audit needs of somebody who knows what the entries mean.

use crate::entry::Entry;
use alloc::boxed::Box;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::fmt;
use core::hash::{Hash, Hasher};
use serde::{Deserialize, Serialize};

/// Each recorder has one for its own zone's logs. Zones are named by their places among the linked
/// ones. `replay` is the end of a log, from its last entry's `replay_from`.
pub trait Auditor: Send + Sync {
    /// What a log rests on, and what it gives others to rest on. `unsettled` is its end too.
    fn summarize(&self, log: usize, replay: &[Entry], unsettled: &[Entry]) -> Vec<u8>;

    /// A number that rises with each value that the log with this summary gains.
    fn tally(&self, summary: &[u8]) -> u64;

    /// Compares the counts of every log of all linked zones. It briefs the zones if a replay `is_due`, or if any is doubted.
    fn count(&self, zones: &[Vec<LogEnd>], is_due: bool) -> Findings;

    /// Takes up every log of its own zone.
    fn replay(&self, brief: &[u8], logs: &[Vec<Entry>]) -> Box<dyn Replay>;
}

/// One zone's logs, while they are run again.
pub trait Replay: Send {
    /// Takes other zones' parcels, each zone's in their order, and goes as far as it can.
    fn go_on(&mut self, parcels: &[Vec<u8>]) -> Step;

    fn copy(&self) -> Box<dyn Replay>;
}

pub struct Step {
    /// Each with the zone that it is for.
    pub parcels: Vec<(usize, Vec<u8>)>,
    pub finding: Finding,
}

/// What a zone's replay has found so far.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Finding {
    /// All that its logs hold follows from their inputs and from the parcels.
    Confirmed,
    /// A log needs more of these zones.
    Short(Vec<usize>),
    /// These zones give other values than a log has had from them.
    Differs(Vec<usize>),
}

#[derive(Clone, Copy, Debug)]
pub struct LogEnd<'a> {
    pub summary: &'a [u8],
    /// So many entries at the end are not proven to have been committed.
    pub unproven: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Findings {
    /// The zones that lack something on which another log rests.
    pub old: Vec<usize>,
    /// Those that have it only among their unproven entries, which may stand in for other ones.
    pub doubted: Vec<usize>,
    /// By zone, what its replay must know of the others.
    pub briefs: Arc<[Vec<u8>]>,
}

/// An [`Auditor`]. The default is for logs that rest on nothing but themselves.
#[derive(Clone, Default)]
pub struct Audit(pub(crate) Option<Arc<dyn Auditor>>);

impl Audit {
    pub fn by(auditor: impl Auditor + 'static) -> Self {
        Self(Some(Arc::new(auditor)))
    }
}

/// An auditor never changes, so it is no part of a recorder's state.
impl PartialEq for Audit {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Audit {}

impl Hash for Audit {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

impl fmt::Debug for Audit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Audit")
    }
}
