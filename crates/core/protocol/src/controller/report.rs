//! A controller's report of its [health](crate::health).

use super::Controller;
use crate::health::{Item, OtherInstance, Sheet};
use crate::running::Running;
use core::time::Duration;
use port::{MAX_PAYLOAD, Port};
use quorum::Timing;

impl Controller {
    #[inline(never)]
    pub(super) fn report(&mut self, port: &mut impl Port, now: Duration) {
        let (summary, writer) = (&mut self.summary, &self.log.writer);
        summary.at_ms = Some(now.as_secs() * 1_000 + u64::from(now.subsec_millis()));
        (summary.committed, summary.latest) = (writer.claim(), writer.latest());
        (summary.running, summary.stands_by) = (self.running.is_some(), writer.stands_by());
        summary.lacks = self.io.note().lacks;
        if summary.is_paired {
            (summary.lacked, summary.undriven) = self.io.lacked();
        }
        (summary.substitutes, summary.falls) = (self.log.substitutes, self.io.falls());
        let mut payload = [0; MAX_PAYLOAD];
        let mut sheet = Sheet::new(port, self.image.health.clone(), &mut payload);
        sheet.add(&Item::Summary(self.summary));
        if let Some(other) = self.other_instance() {
            sheet.add(&Item::Other(other));
        }
        if let Some((Running { engine, speedometer, .. }, _)) = self.running.as_deref_mut() {
            let speeds = speedometer.read(now, self.summary.triggers, engine.rings());
            engine.health(&mut self.log).for_each(|item| sheet.add(&item));
            speeds.for_each(|item| sheet.add(&item));
            self.may_probe = engine.longest_idle() >= self.io.round();
        }
        sheet.finish();
    }

    #[inline]
    fn other_instance(&self) -> Option<OtherInstance> {
        let (_, routes) = self.running.as_deref().filter(|_| self.summary.is_paired)?;
        let notes = || self.log.writer.other_notes();
        Some(OtherInstance {
            is_away: notes().any(|it| it.timing == Timing::Away),
            lacks_more: notes().any(|it| it.lacks > self.summary.lacks),
            is_faulty: !self.is_faulty && notes().any(|it| it.timing == Timing::Faulty),
            moved: routes.moved_set(&self.image.routes),
        })
    }
}
