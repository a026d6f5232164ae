//! The last era of a plan, which ends the logs of all zones and names what follows (rule 18).
//!
//! It is promised like any era, but leaves the logs as they are. It is decided once two recorders of
//! every zone have *accepted* it, whether or not anybody has seen that. So an opener that finds it
//! accepted must see it through, unless a later era has been marked somewhere: that era's opener
//! would have found it too.

use super::auditor::Audit;
use super::report::Report;
use crate::SEATS;
use crate::epoch::Epoch;
use crate::lineage::{Ending, Fate, Lineage};
use crate::store::{Batch, Store};
use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::time::Duration;
use serde::{Deserialize, Serialize};

/// An ending that has yet to be put to the recorders.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Proposal {
    pub ending: Ending,
    /// By zone, the era in which its maker has read the logs.
    pub eras: Vec<Epoch>,
    /// It is given up unless every zone has answered by then.
    pub until: Duration,
}

/// Why a proposal has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum Setback {
    #[error("a zone has not kept two recorders serving")]
    Moved,
    #[error("a controller has gone past it")]
    Overrun,
    #[error("a recorder was too slow, or was starting")]
    Interrupted,
}

impl Proposal {
    /// Every zone's reports must show the logs that its maker has read, and no further value.
    pub fn check(&self, zones: &[Vec<&Report>], by: &Audit) -> Result<(), Setback> {
        let has_stayed = |(zone, &era): (&Vec<&Report>, &Epoch)| {
            zone.iter().filter(|it| it.standing.is_current && it.lineage.last() == era).count() >= 2
        };
        let mut furthest = BTreeMap::new();
        for (zone, reports) in zones.iter().enumerate() {
            for (log, end) in reports.iter().flat_map(|report| report.logs.iter().enumerate()) {
                let tally = by.0.as_ref().map_or(0, |it| it.tally(&end.summary));
                furthest.entry((zone, log)).and_modify(|it| *it = tally.max(*it)).or_insert(tally);
            }
        }
        // No log has less than was read of it, so if the sum is the same, none has more.
        let tally = furthest.into_values().fold(0, u64::saturating_add);
        if !zones.iter().zip(&self.eras).all(has_stayed) && !without!(EndingEra) {
            return Err(Setback::Moved);
        }
        let is_as_read = tally == self.ending.tally || without!(EndingTick);
        is_as_read.then_some(()).ok_or(Setback::Overrun)
    }
}

/// The ending that may have been decided, with the era in which it was last accepted. `marked` is the
/// highest era that is known to have been marked.
pub(crate) fn pending<'a>(
    lineages: impl Iterator<Item = &'a Lineage>,
    marked: Epoch,
) -> Option<(Epoch, &'a Ending)> {
    let accepted = lineages.filter_map(|lineage| match &lineage.fate {
        Fate::Accepted { era, ending } if *era > marked || without!(VoidEnding) => {
            Some((*era, ending))
        }
        _ => None,
    });
    accepted.max_by_key(|&(era, _)| era).filter(|_| !without!(AdoptEnding))
}

/// Settles whether a stopped plan has ended, on the disks of all its zones. Two of each must be whole.
pub fn settle_ending<S: Store>(zones: &mut [[&mut S; SEATS]]) -> Result<Option<Ending>, S::Error> {
    let stores = zones.as_flattened_mut();
    let lineages = stores.iter_mut().map(|it| it.lineage()).collect::<Result<Vec<_>, _>>()?;
    let marked = lineages.iter().map(Lineage::last).max().unwrap_or_default();
    let ending = lineages.iter().find_map(Lineage::ending);
    let ending = ending.or(pending(lineages.iter(), marked).map(|(_, it)| it)).cloned();
    let fate = ending.clone().map_or(Fate::Unknown, Fate::Ended);
    for (store, mut lineage) in stores.iter_mut().zip(lineages).filter(|it| it.1.fate != fate) {
        lineage.fate = fate.clone();
        store.commit(&Batch { lineage: Some(lineage), ..Batch::default() })?;
    }
    Ok(ending)
}
