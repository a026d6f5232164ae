//! The engine and its links, which a controller has only while it is its log's writer.

use crate::age::{Bridge, Dial, Stamp};
use crate::appender::Appender;
use crate::engine::{Engine, RowLog};
use crate::health::Speedometer;
use crate::image::ControllerImage;
use crate::inviter::Inviter;
use crate::link::ages::LinkAges;
use crate::link::{Receivers, Senders};
use crate::routes::Routed;
use crate::snapshots::{self, Snapshots};
use core::time::Duration;
use port::Port;

/// Bounds one trigger's work while a long replay is under way.
const MAX_REFILLS: usize = 64;

/// What a controller has once its log is back.
#[derive(Clone, Debug)]
pub(crate) struct Running {
    pub engine: Engine,
    snapshots: Snapshots,
    /// Only with a standby.
    rows: Option<RowLog>,
    receivers: Receivers,
    senders: Senders,
    pub speedometer: Speedometer,
    ages: LinkAges,
}

impl Running {
    /// For a writer that has just started, with the `inviter` that has stood by for it.
    #[cold]
    pub fn recover(
        (image, mut engine): (&ControllerImage, Engine),
        (log, inviter): (&mut Appender, &Inviter),
        (linked, nonce): (&[usize], u64),
        now: Duration,
    ) -> Self {
        engine.start_at(&image.start);
        let entries = log.writer.replay().map(|(_, entry)| entry.payload);
        let bridge = Bridge::new(&log.writer, now);
        snapshots::recover(&mut engine, entries, bridge)
            .expect("the log belongs to this controller's program");
        engine.inherit(log.writer.silence());
        engine.keep_recent(linked);
        log.resume();
        log.ages.note_round_trips(bridge.asked());
        match inviter.dial() {
            Some(_) => log.ages.note_start(bridge.asked()),
            None => log.ages.begin_watch(log.writer.have_called()),
        }
        let dial = inviter.dial().unwrap_or(Dial::new(nonce));
        let mut ages = LinkAges::new(&image.links, &image.program, dial);
        let receivers = Receivers::new(&image.links.incoming, &engine);
        for guest in image.routes.neighbours.iter().zip(inviter.guests()) {
            receivers.keep_guest(guest, &mut ages, &mut log.ages);
        }
        Self {
            rows: image.instance().map(|_| RowLog::new(&image.program, &engine)),
            snapshots: Snapshots::new(image, &mut engine, nonce),
            senders: Senders::new(&image.links.outgoing, &engine),
            engine,
            receivers,
            speedometer: Speedometer::new(&image.program),
            ages,
        }
    }

    #[inline]
    pub fn warm(&self) {
        self.receivers.warm();
        self.engine.warm();
        self.senders.warm();
        self.ages.warm();
    }

    #[inline]
    fn sample(&mut self, port: &mut impl Port, clock: impl Fn() -> Duration) -> bool {
        let rows_left = self.receivers.sample(&mut self.engine, &mut self.ages, port, &clock);
        if self.ages.has_thawed {
            self.thaw(clock());
        }
        rows_left
    }

    /// Its clock has stood still at some time before `now`, so no age that it holds is true.
    #[cold]
    pub fn thaw(&mut self, now: Duration) {
        self.ages.forget();
        self.engine.forget_ages(now);
    }

    #[inline]
    pub fn exchange(
        &mut self,
        log: &mut Appender,
        port: &mut Routed<impl Port>,
        (count, now): (u64, Duration),
        clock: impl Fn() -> Duration,
    ) {
        self.ages.begin_trigger(now);
        self.engine.slips = log.ages.slips(Stamp::at(now));
        let mut rows_left = self.sample(port, &clock);
        self.engine.begin_trigger(log, count, now);
        // In a replay, a cell holds more rows than a mirror does. Rows made after the log's end would be saved in a burst.
        for _ in 0..if log.writer.has_ended() { 0 } else { MAX_REFILLS } {
            if !self.engine.advance(log) || !rows_left {
                break;
            }
            rows_left = self.sample(port, &clock);
        }
        self.snapshots.note_commit(&mut self.engine, log);
        for guest in port.guests() {
            self.receivers.hear_guest(guest, (&mut self.ages, &mut log.ages), &clock);
        }
        self.ages.follow(&mut log.ages, self.engine.rings());
        self.senders.acknowledge(&mut self.engine);
        log.call_roll(clock);
    }

    #[inline]
    pub fn finish(&mut self, log: &mut Appender, port: &mut Routed<impl Port>) {
        if let Some(rows) = &mut self.rows {
            rows.append(&self.engine, log);
        }
        log.flush();
        if self.snapshots.step(&mut self.engine, log)
            && let Some(rows) = &mut self.rows
        {
            rows.date_snapshot(&self.engine, log);
        }
        log.tips.note(&log.writer);
        self.senders.show(&self.engine, log, &mut self.ages, port);
        for guest in port.guests() {
            self.receivers.stand_in(guest, (&mut self.engine, &mut self.ages), |engine, ages| {
                self.senders.show_guest(guest, engine, log, ages, port.unrouted())
            });
        }
    }
}
