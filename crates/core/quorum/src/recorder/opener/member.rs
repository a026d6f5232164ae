//! What an opener knows of each recorder that it asks.

use crate::SEATS;
use crate::epoch::Epoch;
use crate::era::report::{Inquiry, Report, Testimony};
use crate::message::{EraStatus, Stage};
use crate::standing::{Standing, is_quorum};
use alloc::sync::Arc;
use core::time::Duration;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Member {
    /// Its last word, and when that came.
    pub era_status: Option<(EraStatus, Duration)>,
    pub testimony: Option<Arc<Testimony>>,
    /// What the audit still needs of it.
    pub inquiry: Option<Inquiry>,
    pub ask_at: Duration,
    /// Until then, its evidence is taken to be on its way.
    pub arrives_until: Duration,
}

impl Member {
    pub fn report(&self) -> Option<&Report> {
        self.testimony.as_ref().map(|it| &it.report)
    }

    /// How many entries it lacks of the era's bases, once the start that reported has been marked.
    pub fn missing(&self, of: Epoch) -> Option<u64> {
        let ((era_status, _), report) = (self.era_status.as_ref()?, self.report()?);
        match era_status.stage {
            _ if era_status.attempt != report.attempt && !without!(EraStart) => None,
            Stage::Marking { era, missing } if era == of => Some(missing),
            Stage::Open { era } if era == of => Some(0),
            _ if era_status.accepted == Some(of) => Some(0),
            _ => None,
        }
    }

    pub fn is_recalled(&self) -> bool {
        self.report().is_some_and(|it| it.standing.disk.is_recalled)
    }

    pub fn is_open(&self, era: Epoch) -> bool {
        self.era_status.as_ref().is_some_and(|(it, _)| it.stage == Stage::Open { era })
    }
}

/// By seat, the standing that `of` gives for each of a zone's members.
pub(super) fn standings(
    zone: &[Member],
    of: impl Fn(&Member) -> Option<Standing>,
) -> [Option<Standing>; SEATS] {
    core::array::from_fn(|seat| of(&zone[seat]))
}

pub(super) fn has_reported(zone: &[Member]) -> bool {
    is_quorum(standings(zone, |it| Some(it.report()?.standing)))
}
