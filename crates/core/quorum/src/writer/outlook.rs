//! What a writer knows of its recorders.
//!
//! From one receipt to the next, a recorder's status differs only in its [`Progress`]. So all that follows from the rest
//! is worked out when that changes, and a calm trigger looks it up.

use super::standby::shown_twice;
use super::{Writer, WriterPhase};
use crate::SEATS;
use crate::epoch::{Epoch, Pairs, Vote};
use crate::frames::{Call, Progress, Status, decode};
use port::{Kept, Port};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Outlook {
    /// The highest promise.
    pub latest: Epoch,
    /// Whether each has promised the writer's epoch, and whether its status is a receipt in that.
    pub have_promised: [bool; SEATS],
    pub are_receipts: [bool; SEATS],
    /// Those whose statuses count together, and whose receipts do.
    pub voters: Pairs,
    pub committers: Pairs,
    pub is_alerted: bool,
    /// Whether a higher epoch is promised, or the era is lost.
    pub is_outdated: bool,
}

/// The bytes before and after the progress in a recorder's latest status.
pub(super) type Setting = (Kept<22>, Kept<38>);

impl Writer {
    #[inline]
    pub(super) fn sample_statuses(&mut self, port: &mut impl Port) {
        let mut has_turned = false;
        for seat in 0..SEATS {
            let cell = self.wiring.links[seat].status;
            if (self.statuses[seat].is_none() || port.changed(cell))
                && let (Some(sample), annex) = port.sample_with_annex(cell)
            {
                let (before, after) = &self.settings[seat];
                if let Some(status) = &mut self.statuses[seat]
                    && let Some((head, progress, rest)) = Progress::split(sample)
                    && before.is(head)
                    && after.is(rest)
                {
                    status.advance(progress);
                } else if self.take_status(seat, sample) {
                    has_turned = true;
                } else {
                    continue;
                }
                self.annexes[seat] = annex.first_chunk().copied();
            }
        }
        if let Some(seat) = self.suspects.shunned() {
            has_turned |= self.statuses[seat].take().is_some();
        }
        if has_turned {
            self.review();
        }
    }

    /// Returns whether it can be true.
    #[cold]
    #[inline(never)]
    fn take_status(&mut self, seat: usize, sample: &[u8]) -> bool {
        let status = decode::<Status>(sample).filter(|it| it.is_coherent() || without!(Coherence));
        if status.is_some() {
            let setting = Progress::split(sample).map(|it| (Kept::new(it.0), Kept::new(it.2)));
            (self.statuses[seat], self.settings[seat]) = (status, setting.unwrap_or_default());
        }
        status.is_some()
    }

    /// Call it after any change to the epoch, the phase or more than the progress of a status.
    #[cold]
    #[inline(never)]
    pub(super) fn review(&mut self) {
        let all = self.statuses.each_ref().map(Option::as_ref);
        let latest = all.into_iter().flatten().map(Status::promised).max().unwrap_or_default();
        self.outlook = Outlook {
            latest,
            have_promised: all.map(|it| it.is_some_and(|it| it.promised() == self.epoch)),
            are_receipts: self.votes(true).map(|it| it.is_some()),
            voters: Pairs::of(all.map(|it| it.map(Status::vote))),
            committers: Pairs::of(self.votes(true)),
            is_alerted: all.into_iter().flatten().any(|it| it.alert().is_some()),
            is_outdated: latest > self.epoch || self.has_lost_era(),
        };
        if self.wiring.instance.is_some() {
            self.beats.hear_relief(all.into_iter().flatten().any(|it| it.call == Call::Relief));
            self.other_note = shown_twice(all.map(|it| it.map(|it| it.note))).or(self.other_note);
        }
        self.must_show_control = true;
    }

    /// The recorders' promises or receipts for this epoch.
    pub(super) fn votes(&self, receipts: bool) -> [Option<Vote>; SEATS] {
        self.statuses.each_ref().map(|status| {
            let status = status.as_ref().filter(|status| status.promised() == self.epoch)?;
            (status.promise.is_none() == receipts).then(|| status.vote())
        })
    }

    #[inline(always)]
    pub(super) fn receipt(&self, seat: usize) -> Option<&Status> {
        self.statuses[seat].as_ref().filter(|_| self.outlook.are_receipts[seat])
    }

    /// For how many entries of this epoch each recorder's latest status is a receipt.
    #[inline]
    pub fn receipt_lengths(&self) -> [u64; SEATS] {
        core::array::from_fn(|seat| self.receipt(seat).map_or(0, |it| it.rank.length))
    }

    /// Rule 3.
    #[inline]
    pub(super) fn count_receipts(&self) -> Option<u64> {
        if without!(CommitAdopted) && self.phase == WriterPhase::Committing {
            return Some(self.adopted.rank.length);
        }
        let lengths = self.receipt_lengths();
        self.outlook.committers.each().map(|(a, b)| lengths[a].min(lengths[b])).max()
    }

    /// The first entry that a recorder lacks, if it has promised this epoch.
    #[inline]
    pub(super) fn needed_by(&self, seat: usize) -> Option<u64> {
        let held = match self.receipt(seat) {
            Some(receipt) => receipt.rank.length,
            None => self.held_by_promiser(seat)?,
        };
        Some(held.min(self.len()))
    }

    #[cold]
    #[inline(never)]
    fn held_by_promiser(&self, seat: usize) -> Option<u64> {
        let status = self.statuses[seat].as_ref().filter(|_| self.outlook.have_promised[seat])?;
        let (promise, length) = (status.promise?, status.rank.length);
        let is_prefix = self.tail.digest(length) == Some(status.digest);
        Some(promise.settled.max(promise.gathered).max(if is_prefix { length } else { 0 }))
    }
}
