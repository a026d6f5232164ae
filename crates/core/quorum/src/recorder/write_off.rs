//! Two recorders write off a third that is gone, so that they can start again without it (rule 19).
//!
//! Each stores a start number for it that it has never had. By rule 8 none of its words then counts with
//! theirs, until it has started again. That takes an answer from both, in which each ends the write-off.
//! One answer does if other zones bear witness (rule 22).
//!
//! A machine that is replaced keeps its write-off, and could start beside an old disk of its partner. So each
//! remembers the other's until the third has served again, and no new machine takes that seat meanwhile (rule 23).

use super::{Ledger, Recorder, Tuning};
use crate::address::Address;
use crate::message::{EraStatus, Stage};
use crate::standing::Standing;
use crate::store::DiskMeta;
use core::time::Duration;

/// A start beside one peer takes the next number, which must not pass for the end of a write-off.
const GAP: u64 = 2;
/// A peer that serves is taken to go on for so many times an opener's patience. That outlasts the stalls of a busy machine.
const SERVES_ON: u32 = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Heard {
    /// When this boot first served.
    since: Option<Duration>,
    /// When it last heard from each peer.
    last: [Option<Duration>; 2],
    /// When each was last seen in this recorder's era, unless it has since been seen to leave.
    in_era: [Option<Duration>; 2],
}

impl Heard {
    pub fn listen(&mut self, now: Duration) {
        self.since.get_or_insert(now);
    }

    /// A founder serves before it has read its clock, which may begin anywhere.
    pub fn set_first_time(&mut self, now: Duration) {
        self.since = self.since.and(Some(now));
    }

    pub fn note(&mut self, peer: usize, now: Duration) {
        self.last[peer] = Some(now);
    }

    /// A receipt that it finds as it first serves may be of any age.
    pub fn note_receipt(&mut self, peer: usize, now: Duration) {
        if self.since != Some(now) {
            self.note(peer, now);
            self.in_era[peer] = Some(now);
        }
    }

    /// A peer that is marked for the same era is about to serve, but may never be told to.
    pub fn note_stage(&mut self, peer: usize, [own, theirs]: [Stage; 2], now: Duration) {
        match (own, theirs) {
            _ if theirs.era().is_none() || theirs.era() != own.era() => self.in_era[peer] = None,
            (Stage::Open { .. }, Stage::Marking { .. }) => {}
            _ => self.in_era[peer] = Some(now),
        }
    }

    /// The seat of a peer that has been silent for long enough.
    pub fn missed(&self, ledger: &Ledger, tuning: &Tuning, now: Duration) -> Option<u8> {
        let since = self.since?;
        let silent_from = self.last.map(|at| at.unwrap_or(since).max(since));
        let peer = silent_from.iter().position(|&at| now >= at + tuning.write_off)?;
        Some(ledger.peers[peer] as u8)
    }
}

impl Recorder {
    /// Whether it serves with a peer other than `asker`, so that its zone needs no era (rule 13). Receipts show that
    /// even where a peer is too busy to answer.
    pub(super) fn is_served_without(&self, asker: Address) -> bool {
        let Self { ledger, heard, .. } = self;
        let is_partner = |peer: usize| {
            let address = ledger.address_of(peer);
            address != asker
                && ledger.disk.written_off != Some(address.seat)
                && heard.in_era[peer]
                    .is_some_and(|at| self.now < at + self.tuning.patience * SERVES_ON)
        };
        self.membership.is_open() && (0..2).any(is_partner)
    }

    /// Puts off the write-off of a peer that may go on from where it was. Its peers could need it then, and
    /// it would need both.
    pub fn note_life(&mut self, of: Address) {
        self.ledger.peer(of).into_iter().for_each(|peer| self.heard.note(peer, self.now));
    }

    /// Writes off the other peer, if that is silent to both while they serve together.
    pub(super) fn write_off_with(&mut self, peer: usize, theirs: &EraStatus) {
        let (seat, partner) = (self.ledger.peers[peer], &theirs.standing.disk);
        let are_serving = self.membership.is_open()
            && theirs.stage == self.membership.stage
            && partner.starts[seat] == self.ledger.disk.starts[seat];
        let missed = self.heard.missed(&self.ledger, &self.tuning, self.now);
        let gone = self.ledger.peers[1 - peer] as u8;
        // A boot that has never heard it takes its partner's word for how long that has been.
        let is_unheard = self.heard.last[1 - peer].is_none() && !without!(OneCountsTheSilence);
        let is_missed = missed == Some(gone);
        let is_due = theirs.missed == Some(gone) && (is_missed || is_unheard)
            || is_missed && partner.written_off == Some(gone);
        if are_serving && is_due {
            self.ledger.write_off(gone, seat, &theirs.standing);
        }
    }
}

impl Ledger {
    /// Together with the `partner` in `seat`.
    pub(super) fn write_off(&mut self, gone: u8, seat: usize, partner: &Standing) {
        self.disk.write_off(gone, &partner.disk);
        self.note_holder(gone, seat, partner);
    }

    /// The `holder` in `seat` has written off `gone`, or is about to.
    pub(super) fn note_holder(&mut self, gone: u8, seat: usize, holder: &Standing) {
        self.disk.unended[usize::from(gone)] = true;
        self.disk.machines[seat] = holder.machine.map_or(holder.disk.machines[seat], |it| it.id);
    }
}

impl DiskMeta {
    /// For a recorder that serves, as does the one with the disk `partner`. They come to the same number.
    pub(crate) fn write_off(&mut self, seat: u8, partner: &Self) {
        let (own, theirs) = (self.starts[usize::from(seat)], partner.starts[usize::from(seat)]);
        let is_ahead = partner.written_off == Some(seat) && theirs > own;
        self.starts[usize::from(seat)] = match self.written_off {
            _ if is_ahead && theirs - own >= GAP => theirs,
            Some(_) if !is_ahead => return,
            _ => own.max(theirs).saturating_add(GAP),
        };
        self.written_off = Some(seat);
    }

    /// Whether it has written off this very start of `seat`, and knew of no later one.
    pub fn has_written_off(&self, seat: u8, start: u64) -> bool {
        let is_next = self.starts[usize::from(seat)].checked_sub(GAP) == Some(start);
        self.written_off == Some(seat) && (is_next || without!(NoStartSince))
    }

    /// Whether a start of `seat` that has `served` came after any write-off of it. Both peers have then ended
    /// that, or other zones bear witness.
    pub(crate) fn is_return(&self, seat: usize, served: u64) -> bool {
        served >= self.starts[seat] || without!(OnlyAReturnEnds) && self.written_off.is_none()
    }

    pub(super) fn note_return(&mut self, seat: usize, served: u64) {
        self.unended[seat] &= !self.is_return(seat, served);
    }

    /// Rule 8: from here on, no word of this recorder counts with one of an earlier start of `seat`.
    pub(super) fn note_start(&mut self, seat: u8, number: u64) {
        let known = &mut self.starts[usize::from(seat)];
        if number >= *known {
            *known = number;
            self.written_off.take_if(|it| *it == seat && !without!(StartEndsWriteOff));
        }
    }
}
