//! The state by which a sensor or stage paces its rows. [Windows](super::windows) has the rules that use it.

use super::bucket::Bucket;
use super::ride::Ride;
use super::surplus::Spare;
use crate::ring::Tick;
use core::ops::Range;
use machine::Span;
use machine::program::{self, Pacing};

/// A buffer that is to fall back skips a tick's time after so many rows. That leaves it over four fifths of its rate.
const ROWS_A_SKIP: Tick = 6;

#[derive(Clone, Debug, Default)]
pub struct Flow {
    /// In the engine's tables.
    pub readers: Span,
    pub exports: Span,
    pub streams: Span,
    pub choices: Span,
    /// What its mirrors ask of it, all together.
    pub remote: Demands,
    /// No local reader's window ends before this row.
    pub local_limit: Tick,
    /// Whether its next row was outside a window, when it was last found clear to make that.
    pub is_closed: bool,
    /// Whether it may have rows that its streams have yet to log.
    pub owes_streams: bool,
    /// A buffer and a row without which it can do nothing more in this trigger.
    pub awaited: (usize, Tick),
    /// Rows that a shadow keeps, to compare with its home's.
    pub tether: u32,
    pub bucket: Bucket,
    /// Whether it has made a row at this trigger.
    pub has_fired: bool,
    /// Whether it is a sensor that [keeps level](super::level).
    pub keeps_level: bool,
    /// Rows below are known to have been made by this very buffer before a restart, and are made again unpaced.
    pub replay_to: Tick,
    /// Rows below were made before the last entry that this boot found in its log.
    pub logged_to: Tick,
    /// What its first trigger is to earn, if that log has rows of it.
    pub inherited: Option<u32>,
    /// The least `due` of its consumers. It is never a guess, and never moves back.
    pub due: Tick,
    pub ride: Ride,
    /// Whether it fires whenever it can. It saves nothing, and a tether or its sources hold it to their pace.
    is_unpaced: bool,
    /// For a passage, what its own consumers had at the last trigger.
    pub spare: Spare,
    /// The first row for which it waits for another output of its [trunk](super::trunks), and that one's buffer.
    pub tie: Option<(Tick, usize)>,
}

/// The least that any of some consumers has of each part of an [`Ack`](super::Ack).
#[derive(Clone, Copy, Debug)]
pub struct Demands {
    /// The first row that one of them has yet to use.
    pub needed: Tick,
    pub limit: Tick,
    pub due: Tick,
    pub spare: Spare,
}

impl Default for Demands {
    fn default() -> Self {
        Self { needed: Tick::MAX, limit: Tick::MAX, due: Tick::MAX, spare: Spare::MOST }
    }
}

impl Flow {
    /// The caller sets the spans.
    pub fn new(buffer: &program::Buffer, is_saved: bool, pacing: &Pacing) -> Self {
        let mut flow = Self {
            ride: Ride::new(buffer.ride, pacing),
            owes_streams: is_saved,
            ..Self::default()
        };
        flow.keeps_level = !buffer.source.follows().is_empty();
        if let program::Source::Stage(stage) = &buffer.source {
            let tethers = stage.reads.iter().filter(|read| !read.compares.is_empty());
            flow.tether = tethers.map(|read| read.delay).max().unwrap_or(0);
            flow.is_unpaced = stage.is_shadow() || stage.is_repeater() && !is_saved;
        }
        flow
    }

    /// Returns the triggers that count for it.
    #[inline]
    pub fn earn(&mut self, triggers: u32, pacing: &Pacing) -> u32 {
        self.has_fired = false;
        self.ride.wait(triggers);
        let triggers = self.inherited.take().unwrap_or(triggers);
        self.bucket.earn(triggers, pacing);
        triggers
    }

    #[inline(always)]
    pub fn may_fire(&self, tick: Tick, pacing: &Pacing) -> bool {
        self.was_made(tick) || self.is_unpaced || self.bucket.has_a_tick(pacing)
    }

    /// Pays for a row that has been made.
    #[inline(always)]
    pub fn spend(&mut self, tick: Tick, pacing: &Pacing) {
        assert!(self.may_fire(tick, pacing), "a new row costs a tick's tokens");
        self.ride.make_row(self.is_closed, pacing);
        (self.has_fired, self.owes_streams) = (true, !self.streams.is_empty());
        if !self.was_made(tick) {
            self.bucket.spend(pacing);
        } else if tick >= self.logged_to {
            self.bucket.forfeit();
        }
    }

    pub fn skip_a_tick(&mut self, pacing: &Pacing) {
        self.skip(1, pacing);
    }

    pub fn skip(&mut self, ticks: u32, pacing: &Pacing) {
        self.bucket.skip(ticks, pacing);
    }

    /// For a buffer that is to fall back, and has just made these rows. Returns whether it skips a tick's time now.
    pub fn fall_back(&mut self, rows: Range<Tick>, pacing: &Pacing) -> bool {
        let is_due = rows.start / ROWS_A_SKIP < rows.end / ROWS_A_SKIP;
        is_due.then(|| self.skip_a_tick(pacing)).is_some()
    }

    pub fn is_paced(&self) -> bool {
        !self.is_unpaced
    }

    /// At a plan's first tick, no buffer has any lead.
    pub fn begin_at(&mut self, first: Tick) {
        (self.due, self.logged_to) = (first, first);
    }

    /// Starts from what `head` proves: no buffer has ever been more than a lead past its `due`.
    /// From 0, a `due` would feed on itself round a cycle, and rise by only a few ticks a lap.
    pub fn resume_at(&mut self, head: Tick, pacing: &Pacing) {
        self.due = self.due.max(head - Tick::from(pacing.lead));
    }

    #[inline]
    pub fn rides_to(&self, row: Tick) -> bool {
        self.ride.is_ready() && row - Tick::from(self.ride.lead) < self.due
    }

    #[inline]
    pub fn was_made(&self, tick: Tick) -> bool {
        tick < self.replay_to
    }

    /// Notes that the rows below `tick` have been made once already.
    pub fn replay_up_to(&mut self, tick: Tick) {
        self.replay_to = self.replay_to.max(tick);
    }
}
