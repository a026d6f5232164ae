//! What the recorders' statuses mean for a controller: its start, its end, and the time.

use super::Controller;
use crate::age::Bridge;
use crate::engine::Engine;
use crate::entry::Leap;
use crate::health::Failing;
use crate::routes::Routes;
use crate::running::Running;
use alloc::boxed::Box;
use core::time::Duration;
use port::Port;
use quorum::{Event, Timing, WriterPhase};

impl Controller {
    #[inline]
    pub(super) fn sample_log(
        &mut self,
        port: &mut impl Port,
        now: Duration,
        clock: impl Fn() -> Duration,
    ) {
        if let Some(last_trigger) = self.idled_at.take() {
            self.log.ages.hear_nothing(last_trigger);
        }
        let committed = self.log.committed();
        let others = self.log.writer.other_note().map(|it| (it.lacks, it.timing));
        self.log.writer.set_clock(Bridge::reading(now));
        let event = self.log.writer.sample(port);
        let leap = self.log.ages.hear(self.log.writer.clocks(), now, &clock);
        if let Some(leap) = leap {
            self.leap(leap, &clock);
        }
        match event {
            Some(Event::Started) => self.start(port, now),
            Some(Event::Superseded) => self.end(others, now),
            None => {}
        }
        let is_writer = self.log.writer.phase() == WriterPhase::Running;
        assert!(self.running.is_some() == is_writer, "only the log's writer has an engine");
        let (lengths, next) = (self.log.writer.receipt_lengths(), self.log.next_index());
        if is_writer {
            self.log.ages.time_receipts(lengths, next);
        }
        if self.log.ages.note_receipts(lengths) || leap.is_some() {
            self.running.as_deref_mut().into_iter().for_each(|(running, _)| running.thaw(clock()));
        }
        let answered =
            is_writer && self.log.committed() == next || self.log.committed() > committed;
        self.summary.log_silence =
            if answered { 0 } else { self.summary.log_silence.saturating_add(1) };
    }

    #[cold]
    #[inline(never)]
    fn leap(&mut self, leap: Leap, clock: impl Fn() -> Duration) {
        if let Leap::Freeze(length) = leap {
            self.io.inputs().thaw(length, clock());
        }
        self.inviter.forget_clocks();
    }

    #[cold]
    #[inline(never)]
    fn start(&mut self, port: &mut impl Port, now: Duration) {
        let image = &*self.image;
        port.enter_era(self.log.writer.era());
        let mut routes = Routes::start(&image.routes, self.log.writer.epoch(), port);
        let mut engine = Engine::new(image.controller, &image.program, self.limit());
        engine.bar(&self.barred);
        let mut running = Running::recover(
            (image, engine),
            (&mut self.log, &self.inviter),
            (self.io.linked(), self.nonce),
            now,
        );
        self.io.start(&mut running.engine, &self.log.writer, now);
        if self.log.writer.has_taken_over() {
            routes.answer_standing_invitations();
            self.summary.took_over_ms = Some(now.as_millis() as u64);
        }
        (self.running, self.may_probe) = (Some(Box::new((running, routes))), true);
    }

    /// `others` is from the other instance's note before this trigger.
    #[cold]
    #[inline(never)]
    fn end(&mut self, others: Option<(quorum::Lacks, Timing)>, now: Duration) {
        let lacks_more = others.is_some_and(|(lacks, _)| lacks < self.io.note().lacks);
        let went_home = others.is_some_and(|(_, timing)| timing == Timing::Ready);
        let reason = if went_home { Failing::WentHome } else { Failing::HandedOver };
        let failing = self.log.writer.has_resigned().then_some(reason);
        (self.running, self.summary.failing) =
            (None, failing.or(self.lapses.failing(now, lacks_more)));
    }
}
