//! What an instance does because there is another: its note, its probes and invitations, and when it resigns.

use super::Controller;
use crate::absence::Absence;
use crate::running::Running;
use core::time::Duration;
use port::Port;
use quorum::{Note, Timing, Unheard};

impl Controller {
    /// Probes or invites them, if there is a reason to.
    #[cold]
    #[inline(never)]
    pub(super) fn call_neighbours(
        &mut self,
        port: &mut impl Port,
        now: Duration,
        clock: impl Fn() -> Duration,
    ) -> Unheard {
        let unheard = self.probe(port, now);
        self.inviter.step((&self.image.routes, port), &mut self.log, (now, clock), self.io.probes);
        unheard
    }

    /// Notes how well this instance would lead, and resigns if it is a standby whose home is ready.
    #[inline]
    pub(super) fn compare_instances(&mut self, unheard: Unheard, now: Duration) {
        let (writer, note) = (&mut self.log.writer, self.io.note());
        let (stands_by, others) = (writer.stands_by(), writer.other_note());
        if self.lapses.has_just_ended(now) {
            self.homing.rest_again();
        }
        self.homing.observe(stands_by, || {
            let lacks_no_more = others.is_some_and(|it| note.lacks <= it.lacks);
            let is_sound = !self.is_faulty && !self.is_strained;
            self.is_home && lacks_no_more && is_sound && !self.summary.is_kept_away
        });
        let timing = match unheard.count() == Some(0) && self.homing.has_turn(self.image.controller)
        {
            true => Timing::Ready,
            false if self.is_faulty => Timing::Faulty,
            false if self.summary.is_kept_away => Timing::Away,
            false => Timing::Unsaid,
        };
        writer.set_note(Note { timing, unheard, is_strained: self.is_strained, ..note });
        let home_asks = others.is_some_and(|it| it.timing == Timing::Ready);
        if self.running.is_some()
            && self.summary.hold.is_none()
            && self
                .homing
                .gives_way(home_asks, writer.has_resigned(), |gap| self.io.would_fall(now, gap))
        {
            writer.resign();
        }
        if self.summary.is_kept_away {
            self.stay_away();
        } else {
            self.absence = Absence::default();
        }
    }

    /// For an idle standby whose note may have changed.
    #[cold]
    #[inline(never)]
    pub(super) fn reconsider(&mut self, port: &mut impl Port, now: Duration) {
        let note = self.log.writer.note();
        self.compare_instances(Unheard::default(), now);
        if self.log.writer.note() != note {
            self.log.writer.show(port);
        }
        self.is_idle = !self.homing.probes();
    }

    /// Has a home that is kept away resign after a new era has made it the leader, unless its standby is less fit.
    #[cold]
    #[inline(never)]
    fn stay_away(&mut self) {
        let (writer, lacks) = (&mut self.log.writer, self.io.note().lacks);
        let leads_in = self.running.is_some().then(|| writer.era());
        if self.absence.is_due(writer.stands_by_in(), leads_in)
            && self.summary.hold.is_none()
            && writer
                .other_note()
                .is_some_and(|it| it.lacks <= lacks && it.timing != Timing::Faulty)
        {
            writer.resign();
        }
    }

    /// Cells between controllers count only within an era, so an instance that stands by follows the leader's.
    #[inline]
    pub(super) fn follow_era(&mut self, port: &mut impl Port) {
        if self.io.inputs().has_reports()
            && let Some(era) = self.log.writer.stands_by_in()
            && self.reported_in.replace(era) != Some(era)
        {
            port.enter_era(era);
            self.io.inputs().reseal();
        }
    }

    /// For a leader that has stood still for a round, and for a standby that might do better.
    #[inline]
    fn probe(&mut self, port: &mut impl Port, now: Duration) -> Unheard {
        let Some(probe) = &mut self.probe else { return Unheard::default() };
        let (writer, io, image) = (&self.log.writer, &mut self.io, &self.image);
        let (counter, is_wanted) =
            if let Some((Running { engine, .. }, _)) = self.running.as_deref() {
                (Some(writer.epoch().counter), io.is_unfed() || engine.longest_idle() >= io.round())
            } else if let Some(era) = writer.stands_by_in() {
                let is_sounder = |it: Note| it.timing == Timing::Faulty && !self.is_faulty;
                let is_asked =
                    writer.other_notes().any(|it| it.unheard.count().is_some() || is_sounder(it));
                let is_wanted = is_asked || self.homing.probes();
                if is_wanted {
                    port.enter_era(era);
                }
                (None, is_wanted)
            } else {
                probe.forget();
                (None, false)
            };
        if is_wanted {
            let round = (io.round(), now);
            let is_fed = |port: &mut _, since| io.is_fed(&image.feed, port, since);
            probe.step((&image.routes, port), counter, round, is_fed);
        } else {
            probe.stop((&image.routes, port), counter);
        }
        io.probes = is_wanted;
        self.running
            .as_deref_mut()
            .into_iter()
            .for_each(|(_, routes)| routes.resamples = is_wanted);
        probe.unheard()
    }
}
