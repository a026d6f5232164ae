//! What an audit needs of somebody who knows what the entries mean.

use crate::entry::Entry;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::fmt;
use core::hash::{Hash, Hasher};

/// Each recorder has one for its own zone's logs. Zones are named by their places among the linked
/// ones. `replay` is the end of a log, from its last entry's `replay_from`.
pub trait Auditor: Send + Sync {
    /// What a log rests on, and what it gives others to rest on. `unsettled` is its end too.
    fn summarize(&self, log: usize, replay: &[Entry], unsettled: &[Entry]) -> Vec<u8>;

    /// A number that rises with each value that the log with this summary gains.
    fn tally(&self, summary: &[u8]) -> u64;

    /// Compares the counts of every log of all linked zones.
    fn count(&self, zones: &[Vec<LogEnd>]) -> Findings;

    /// All that any recorder needs to replay a log.
    fn exhibit(&self, log: usize, replay: &[Entry]) -> Vec<u8>;

    /// Given the exhibits of every log of all linked zones, whose counts agree, returns the zones
    /// that give other values than some log has had from them.
    fn replay(&self, zones: &[Vec<&[u8]>]) -> Vec<usize>;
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
