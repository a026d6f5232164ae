//! How fast a controller triggers and makes its streams, by its own clock.

use super::{Item, Speed};
use crate::ring::{Rings, Tick};
use alloc::boxed::Box;
use alloc::vec::Vec;
use core::time::Duration;
use machine::program::Program;

/// The median of so many counts, so a pause that touches two of them does not.
const PERIODS: usize = 5;
const LEAST_PERIOD: Duration = Duration::from_secs(1);
/// A slow ring moves in bursts, so a period also spans this many of its longest pauses.
const PAUSES: u32 = 4;

#[derive(Clone, Debug)]
pub struct Speedometer {
    /// When this period began, and at which trigger.
    began: Option<(Duration, u64)>,
    periods: usize,
    least_triggers: u64,
    triggers_per_tick: f32,
    triggers: [f32; PERIODS],
    /// As of the last period. Empty until all have been measured.
    speeds: Vec<Speed>,
    /// Each buffer that a stream is saved from, with its head when this period began.
    buffers: Box<[(u32, Tick, [f32; PERIODS])]>,
}

impl Speedometer {
    pub fn new(program: &Program) -> Self {
        let mut buffers = Vec::from_iter(program.streams.iter().map(|stream| stream.buffer));
        buffers.sort_unstable();
        buffers.dedup();
        Self {
            began: None,
            periods: 0,
            least_triggers: u64::from(PAUSES) * u64::from(program.pacing.longest_pause),
            triggers_per_tick: program.pacing.triggers_per_tick as f32,
            triggers: [0.0; PERIODS],
            speeds: Vec::with_capacity(1 + buffers.len()),
            buffers: buffers.into_iter().map(|buffer| (buffer, 0, [0.0; PERIODS])).collect(),
        }
    }

    /// Nothing until it has measured every period.
    #[inline]
    pub fn read(
        &mut self,
        now: Duration,
        trigger: u64,
        rings: &Rings,
    ) -> impl Iterator<Item = Item> + use<'_> {
        let (began, first) = self.began.unwrap_or((now, trigger));
        let elapsed = now.saturating_sub(began);
        let has_ended = elapsed >= LEAST_PERIOD && trigger - first >= self.least_triggers;
        if has_ended || self.began.is_none() {
            self.measure((now, trigger), (elapsed, trigger - first), rings);
        }
        self.speeds.iter().copied().map(Item::Speed)
    }

    #[cold]
    #[inline(never)]
    fn measure(
        &mut self,
        (now, trigger): (Duration, u64),
        (elapsed, triggers): (Duration, u64),
        rings: &Rings,
    ) {
        let (slot, seconds) = (self.periods % PERIODS, elapsed.as_secs_f32());
        self.triggers[slot] = triggers as f32 / self.triggers_per_tick / seconds;
        for (buffer, before, hertz) in &mut self.buffers {
            let head = rings[*buffer as usize].head();
            hertz[slot] = (head - core::mem::replace(before, head)) as f32 / seconds;
        }
        (self.began, self.periods) = (Some((now, trigger)), self.periods + 1);
        if self.periods > PERIODS {
            self.speeds.clear();
            self.speeds.push(speed(None, &self.triggers));
            self.speeds
                .extend(self.buffers.iter().map(|(buffer, _, hertz)| speed(Some(*buffer), hertz)));
        }
    }
}

fn speed(buffer: Option<u32>, hertz: &[f32; PERIODS]) -> Speed {
    let mut sorted = hertz.map(|it| (1e3 * it) as u32);
    sorted.sort_unstable();
    Speed { buffer, millihertz: sorted[PERIODS / 2], has_stalled: sorted[0] == 0 }
}
