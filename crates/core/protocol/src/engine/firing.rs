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

/// What, apart from its pace, keeps a sensor or stage from making its next row.
#[derive(Clone, Copy)]
pub enum Obstacle {
    Plain(Wait),
    /// The buffer of a shadow's home.
    Differs(usize),
    Row(usize, Tick),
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
            let mut fired = self.latch_scans(log);
            for maker in 0..self.makers.len() {
                let buffer = self.makers[maker];
                let (from, row) = self.flows[buffer].awaited;
                if sweep == 0 || row < self.rings[from].head() {
                    self.flows[buffer].awaited = NO_ROW;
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

    /// Makes as many rows of one buffer as it can, and logs its streams.
    #[inline(always)]
    fn run_buffer(&mut self, buffer: usize, log: &mut Appender) -> bool {
        let (mut moved, is_saved) = (false, !self.flows[buffer].streams.is_empty());
        loop {
            moved |= is_saved && self.log_streams(buffer, log);
            let has_made = match &self.sources[buffer] {
                Source::Sensor(sensor) => {
                    let is_due = !sensor.is_scanned()
                        && self.may_make_row(buffer, log)
                        && !self.is_too_early(buffer);
                    is_due.then(|| self.latch(buffer, log)).is_some()
                }
                _ => !self.rests(buffer) && self.may_make_row(buffer, log) && self.fire(buffer),
            };
            if !has_made {
                return moved;
            }
            moved = true;
        }
    }

    #[inline(never)]
    pub(super) fn may_make_row(&mut self, buffer: usize, log: &Appender) -> bool {
        let flow = &mut self.flows[buffer];
        if !flow.may_fire(self.rings[buffer].head(), &self.pacing) {
            if let Source::Stage(_) = self.sources[buffer] {
                flow.awaited = NEXT_TRIGGER;
            }
            return false;
        }
        if self.rings[buffer].is_full() {
            self.forget_unneeded(buffer);
        }
        let obstacle = self.obstacle(buffer, log);
        self.flows[buffer].awaited =
            if let Some(Obstacle::Row(from, row)) = obstacle { (from, row) } else { NO_ROW };
        obstacle.is_none()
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
        let youngest = if is_level { Stamp::at(self.now) } else { Stamp::UNKNOWN };
        let value = sensor.latch((head, stamps.oldest), command, log);
        self.rings
            .push_labelled(buffer, Label { stamps, youngest, needs: sensor.needs() })
            .set(0, value);
        self.finish_row(buffer, head);
    }

    /// Makes a stage's next row. Returns false if a shadow has been found to differ from its home.
    #[inline(always)]
    fn fire(&mut self, buffer: usize) -> bool {
        let head = self.rings[buffer].head();
        let Source::Stage(stage) = &mut self.sources[buffer] else {
            unreachable!("it is a stage's")
        };
        if !stage.fire(buffer, &mut self.stages, &mut self.rings, Stamp::at(self.now)) {
            return false;
        }
        let is_new = !self.flows[buffer].was_made(head);
        stage.cadence.iter_mut().filter(|_| is_new).for_each(|it| it.fire());
        self.finish_row(buffer, head);
        true
    }

    #[inline(never)]
    fn finish_row(&mut self, buffer: usize, row: Tick) {
        assert!(!self.is_held(row), "nothing fires at or past the limit");
        self.sum_last_row(buffer);
        self.spend(buffer, row);
    }

    #[inline(always)]
    pub(super) fn sum_last_row(&mut self, buffer: usize) {
        self.choices.sum_last_row(self.flows[buffer].choices, &mut self.rings);
    }

    #[inline(always)]
    fn obstacle(&self, buffer: usize, log: &Appender) -> Option<Obstacle> {
        let tick = self.rings[buffer].head();
        if self.is_held(tick) {
            return Some(Obstacle::Plain(Wait::Done));
        }
        let missing = match &self.sources[buffer] {
            Source::Sensor(sensor) => {
                sensor.obstacle(tick, self.flows[buffer].was_made(tick), log).map(Obstacle::Plain)
            }
            Source::Stage(stage) => match stage.differs_from() {
                Some(home) => Some(Obstacle::Differs(home)),
                None if stage.compares_uncommitted(
                    self.rings.rows(buffer),
                    &self.stages,
                    log.committed(),
                ) =>
                {
                    Some(Obstacle::Plain(Wait::Log))
                }
                None => stage
                    .missing(tick, &self.stages, &self.rings)
                    .map(|it| Obstacle::Row(it.0, it.1)),
            },
            Source::Mirror(_) => None,
        };
        missing.or_else(|| self.lack_of_room(buffer))
    }

    /// The same, as observers are told it.
    #[inline(never)]
    pub(super) fn wait(&self, buffer: usize, log: &Appender) -> Option<Wait> {
        Some(match self.obstacle(buffer, log)? {
            Obstacle::Plain(wait) => wait,
            Obstacle::Differs(home) => Wait::Differs(self.origin(home)),
            Obstacle::Row(from, row) => self.wait_for(from, row),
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
