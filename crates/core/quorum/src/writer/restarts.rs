//! When a writer must give up its epoch, and which recorder it blames for that.

use super::standby::shown_twice;
use super::{Writer, WriterPhase};
use crate::SEATS;
use crate::frames::Status;

impl Writer {
    /// Whether a recorder has a receipt in this epoch for entries that this boot has not offered.
    /// Then it is an image of its own earlier memory (rule 16).
    #[inline]
    pub(super) fn is_rolled_back(&self) -> bool {
        !self.doubts
            && (0..SEATS).any(|seat| self.has_foreign_receipt(seat))
            && !without!(WriterImage)
    }

    #[inline]
    fn has_foreign_receipt(&self, seat: usize) -> bool {
        let has_offered = matches!(self.phase, WriterPhase::Committing | WriterPhase::Running);
        self.receipt(seat)
            .is_some_and(|it| !has_offered || self.lacks(it.tip(), without!(ReceiptDigest)))
    }

    /// Rule 26. A writer that waits for ever keeps no time, and so shuns nobody. One that stands by can do without a
    /// recorder only while the two others agree: beside a cut link, the recorder that hears both instances is always alone.
    #[cold]
    #[inline(never)]
    pub(super) fn age_strikes(&mut self) {
        if self.patience.is_some() && !self.doubts {
            let is_moving = self.waited == 0 || self.tail.settled == self.len();
            let is_informed = || {
                let promises = self.statuses.each_ref().map(|it| it.as_ref().map(Status::promised));
                shown_twice(promises).is_some() || without!(ShunnedWitness)
            };
            let leads = self.phase == WriterPhase::Running && is_moving;
            self.suspects.pass(leads || self.stands_by() && is_informed());
        }
    }

    /// Strikes the recorder whose word alone ends this epoch, or whose log could not be read.
    pub(super) fn blame_restart(&mut self, is_outdated: bool) {
        let ends_epoch = |&seat: &usize| {
            self.statuses[seat].is_some_and(|it| it.promised() > self.epoch)
                || self.has_foreign_receipt(seat)
        };
        let mut seats = (0..SEATS).filter(ends_epoch);
        match (seats.next(), seats.next()) {
            (Some(seat), None) if self.patience.is_some() => self.suspects.strike(seat),
            _ if !is_outdated && self.phase == WriterPhase::Reading => self.blame_promiser(0),
            _ => {}
        }
    }

    /// Strikes the recorder whose log it has adopted (0), or the other that has promised (1).
    pub(super) fn blame_promiser(&mut self, which: usize) {
        self.adopted.seats.into_iter().for_each(|seats| self.suspects.strike(seats[which]));
    }

    /// Whether two recorders are in another era than the log that it has adopted. One alone may have been left
    /// behind (rule 12).
    pub(super) fn has_lost_era(&self) -> bool {
        let promises = self.statuses.iter().flatten().filter_map(|it| it.promise.as_ref());
        let mut others = promises.filter(|it| it.epoch == self.epoch && it.era != self.adopted.era);
        self.phase != WriterPhase::Electing && others.nth(1).is_some()
    }

    /// The only recorder that holds the adopted log may have stopped. The other two can elect a
    /// new epoch without it.
    #[inline]
    pub(super) fn out_of_patience(&mut self) -> bool {
        let Some(patience) = self.patience.filter(|_| self.phase != WriterPhase::Electing) else {
            return false;
        };
        self.waited = self.waited.saturating_add(1);
        if self.phase == WriterPhase::Running {
            // If all three lack what it has dropped, an election can prove that it is lost.
            let lacks = |seat| self.needed_by(seat) < Some(self.tail.first());
            return self.waited >= patience && (0..SEATS).all(lacks);
        }
        let spent = self.waited >= patience;
        if spent {
            self.patience = Some(patience.saturating_mul(2));
        }
        spent
    }
}

#[cfg(test)]
mod tests {
    use crate::tests::rules::{Rule, removing};
    use crate::tests::standby::{HOME, STANDBY, leads, running};
    use crate::tests::wires::End::{Recorder, Writer};

    /// Each instance is cut off from the recorder beside the other, and the third's word has outbid the standby three times.
    fn is_relieved() -> bool {
        let mut zone = running();
        for (writer, seat) in [(Writer(HOME), Recorder(1)), (Writer(STANDBY), Recorder(0))] {
            zone.cuts.extend([(writer, seat), (seat, writer)]);
        }
        zone.boot_controller(HOME);
        zone.run(20);
        assert!(leads(&zone, HOME));
        let standby = &mut zone.controllers[STANDBY].as_mut().unwrap().writer;
        (0..3).for_each(|_| standby.suspects.strike(2));
        zone.run(60);
        zone.controllers[HOME].as_mut().unwrap().writer.resign();
        zone.run(100);
        leads(&zone, STANDBY)
    }

    #[test]
    fn a_standby_does_not_go_on_shunning_the_only_recorder_that_hears_both_instances() {
        assert!(is_relieved() && !removing(Some(Rule::ShunnedWitness), is_relieved));
    }
}
