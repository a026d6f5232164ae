//! Makes rows: sweeps over the sensors and stages until none of them can make another.

use super::{Engine, Source};
use crate::age::{Stamp, Stamps};
use crate::appender::Appender;
use crate::health::Wait;
use crate::ring::{Label, Tick};

/// Bounds one trigger's work while a long replay is under way.
const MAX_SWEEPS: usize = 256;
/// A row that every buffer is past, and one that none reaches.
const NO_ROW: (usize, Tick) = (0, Tick::MIN);
const NEXT_TRIGGER: (usize, Tick) = (0, Tick::MAX);

/// What, apart from its pace and its reads, keeps a sensor or stage from making its next row.
#[derive(Clone, Copy)]
pub enum Obstacle {
    Plain(Wait),
    /// The buffer of a shadow's home.
    Differs(usize),
    Window,
    /// The buffer of another output of its trunk.
    Tie(usize),
    Full,
}

impl Engine {
    /// Fires all that can fire, and returns whether anything did.
    #[inline(never)]
    pub fn advance(&mut self, log: &mut Appender) -> bool {
        if self.late_stamps < self.rings.late_stamps {
            self.pass_on_late_stamps();
        }
        for sweep in 0..MAX_SWEEPS {
            let mut fired = self.may_scan(sweep == 0) && self.latch_scans(log);
            for maker in 0..self.makers.len() {
                let buffer = self.makers[maker];
                let (from, row) = self.flows[buffer].awaited;
                if sweep == 0 || row < self.rings[from].head() {
                    fired |= self.run_buffer(buffer, log);
                }
            }
            if !fired {
                return sweep > 0;
            }
            self.moved = true;
        }
        true
    }

    /// Makes as many rows of one buffer as it can, logs its streams, and notes what it then awaits.
    #[inline(always)]
    fn run_buffer(&mut self, buffer: usize, log: &mut Appender) -> bool {
        let mut moved = self.flows[buffer].owes_streams && self.log_streams(buffer, log);
        let (supplied, lacked) = match &self.sources[buffer] {
            Source::Stage(stage) => stage.supply(&self.stages, &self.rings),
            Source::Sensor(sensor) if !sensor.is_scanned() => (Tick::MAX, NO_ROW),
            _ => (Tick::MIN, NEXT_TRIGGER),
        };
        self.flows[buffer].awaited = loop {
            let tick = self.rings[buffer].head();
            if tick >= supplied {
                break lacked;
            }
            if !self.flows[buffer].may_fire(tick, &self.pacing) || self.rests(buffer) {
                break NEXT_TRIGGER;
            }
            if !self.is_clear(buffer, log) {
                break NO_ROW;
            }
            let has_made = match &mut self.sources[buffer] {
                Source::Stage(stage) => {
                    let has_made =
                        stage.fire(buffer, &mut self.stages, &mut self.rings, self.stamp);
                    if has_made && !self.flows[buffer].was_made(tick) {
                        stage.cadence.iter_mut().for_each(|it| it.fire());
                    }
                    has_made.then(|| self.finish_row(buffer, tick)).is_some()
                }
                _ => self.latch_alone(buffer, log),
            };
            if !has_made {
                break NO_ROW;
            }
            moved = true;
            if self.flows[buffer].owes_streams {
                self.log_streams(buffer, log);
            }
        };
        moved
    }

    /// For a sensor.
    #[inline(always)]
    pub(super) fn may_make_row(&mut self, buffer: usize, log: &Appender) -> bool {
        self.flows[buffer].may_fire(self.rings[buffer].head(), &self.pacing)
            && self.is_clear(buffer, log)
    }

    /// Whether the next row meets no [`Obstacle`]. Call it before each row.
    #[inline(never)]
    fn is_clear(&mut self, buffer: usize, log: &Appender) -> bool {
        if self.rings[buffer].is_full() {
            self.forget_unneeded(buffer);
        }
        let is_closed = self.look_at_windows(buffer);
        self.own_obstacle(buffer, log).is_none() && self.lack_of_room(buffer, is_closed).is_none()
    }

    /// Latches a sensor, unless it belongs to a scan or had better wait.
    #[inline(never)]
    fn latch_alone(&mut self, buffer: usize, log: &mut Appender) -> bool {
        let is_due = !self.sensor(buffer).0.is_scanned() && !self.is_too_early(buffer);
        is_due.then(|| self.latch(buffer, log)).is_some()
    }

    /// Makes a sensor's next row.
    #[inline(never)]
    pub(super) fn latch(&mut self, buffer: usize, log: &mut Appender) {
        let (head, command) = (self.rings[buffer].head(), self.admit(buffer, log));
        let Source::Sensor(sensor) = &mut self.sources[buffer] else {
            unreachable!("it is a sensor's")
        };
        let is_read_twice = sensor.backlog.is_empty() && self.flows[buffer].was_made(head);
        assert!(!is_read_twice, "a tick that was latched once comes only from the log");
        let read_at = sensor.read_at(head, self.now).filter(|&time| time >= self.thawed);
        // The lag is that of the present offer, and says nothing of a row from the log.
        let lag_ms = sensor.lag_ms.filter(|_| sensor.backlog.is_empty()).unwrap_or(0);
        let stamps = Stamps::lagging(read_at.map_or(Stamp::UNKNOWN, Stamp::at), lag_ms);
        let is_level = self.flows[buffer].keeps_level && sensor.backlog.is_empty();
        let youngest = if is_level {
            let spare = self.flows[buffer].bucket.ticks(&self.pacing).saturating_sub(1);
            let spare = match crate::knobs::Y.get() { 0 => 0, 1 => spare, _ => spare.min(self.missed) };
            let beat = if crate::knobs::BEAT.get() > 0 { Stamp::from_word((self.beat_us / 1000) as u64) } else { self.stamp };
            beat.earlier_by(20 * i64::from(spare))
        } else { Stamp::UNKNOWN };
        let value = sensor.latch((head, stamps.oldest), command, log);
        self.rings
            .push_labelled(buffer, Label { stamps, youngest, needs: sensor.needs() })
            .set(0, value);
        self.flows[buffer].awaited = NO_ROW;
        self.finish_row(buffer, head);
    }

    #[inline(never)]
    fn finish_row(&mut self, buffer: usize, row: Tick) {
        assert!(!self.is_held(row), "nothing fires at or past the limit");
        self.sum_last_row(buffer);
        self.flows[buffer].spend(row, &self.pacing);
    }

    #[inline(always)]
    pub(super) fn sum_last_row(&mut self, buffer: usize) {
        let (choices, rows) = (self.flows[buffer].choices, self.rings.rows(buffer));
        if !choices.is_empty() {
            self.choices.add_row(choices, rows, rows.head() - 1);
        }
    }

    /// One that has nothing to do with its consumers.
    #[inline(always)]
    fn own_obstacle(&self, buffer: usize, log: &Appender) -> Option<Obstacle> {
        let rows = self.rings.rows(buffer);
        if self.is_held(rows.head()) {
            return Some(Obstacle::Plain(Wait::Done));
        }
        match &self.sources[buffer] {
            Source::Sensor(sensor) => {
                let was_used = self.flows[buffer].was_made(rows.head());
                sensor.obstacle(rows.head(), was_used, log).map(Obstacle::Plain)
            }
            Source::Stage(stage) => stage.differs_from().map(Obstacle::Differs).or_else(|| {
                let waits = stage.compares_uncommitted(rows, &self.stages, log.committed());
                waits.then_some(Obstacle::Plain(Wait::Log))
            }),
            Source::Mirror(_) => None,
        }
    }

    /// What observers are told that a sensor or stage waits for, apart from its pace.
    #[inline(never)]
    pub(super) fn wait(&self, buffer: usize, log: &Appender) -> Option<Wait> {
        let (own, tick) = (self.own_obstacle(buffer, log), self.rings[buffer].head());
        if let (None, Source::Stage(stage)) = (own, &self.sources[buffer])
            && let Some((from, row)) = stage.missing(tick, &self.stages, &self.rings)
        {
            return Some(self.wait_for(from, row));
        }
        Some(match own.or_else(|| self.lack_of_room(buffer, self.is_closed(buffer)))? {
            Obstacle::Plain(wait) => wait,
            Obstacle::Differs(home) => Wait::Differs(self.origin(home)),
            Obstacle::Window => Wait::Room(self.limit(buffer)?.1),
            Obstacle::Tie(other) => Wait::Room(self.local(other)),
            Obstacle::Full => self.oldest_needed(buffer).1,
        })
    }

    #[inline]
    pub(super) fn wait_for(&self, buffer: usize, row: Tick) -> Wait {
        Wait::Row { from: self.origin(buffer), row: row as u64 }
    }
}
