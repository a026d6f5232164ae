//! The clocks of an instance's machine and of the other instance's, by which the log dates its trains.
//!
//! Each shows its own in its note. That reading came before the other has seen it, so from then on the other
//! can tell the earliest that this clock has read at any time. A delay only makes a logged train seem older, and so
//! at worst has it repeated.

use crate::age::{Code, HORIZON_MS, PARTING_MS};
use core::time::Duration;

/// A note shows a new reading at least this often.
const RENEWAL: Duration = Duration::from_secs(1);
/// A worse echo replaces one of this age, since the other clock may have stood still.
const KEPT: Duration = RENEWAL.saturating_mul(4);
const ZERO_BITS: u32 = 55;

#[derive(Clone, Copy, Debug, Default)]
pub struct Clocks {
    /// What it adds to its milliseconds, so that no other clock's time passes for one of its own.
    zero: Code,
    shown: Option<Duration>,
    /// The other's last reading.
    heard: Code,
    /// The other's clock had reached this reading before its own had passed this time.
    echo: Option<(Code, Duration)>,
    /// Whether it has chosen that among several. The first may have waited with the recorders for any time.
    is_tried: bool,
}

fn ms(time: Duration) -> i64 {
    time.as_millis() as i64
}

impl Clocks {
    /// `machine` is random, and lasts as long as the clock does.
    pub fn new(machine: u64) -> Self {
        Self { zero: 1 + (machine % (1 << ZERO_BITS)) as Code, ..Self::default() }
    }

    /// Its clock has stood still, so no time that was meant for it counts.
    pub fn thaw(&mut self, nonce: u64) {
        *self = Self::new((self.zero as u64).wrapping_add(nonce));
    }

    pub fn own(&self, time: Duration) -> Code {
        self.zero + ms(time)
    }

    /// A note that `has_changed` carries a new reading at no cost.
    pub fn show(&mut self, now: Duration, has_changed: bool) {
        if has_changed || self.shown.is_none_or(|last| now >= last + RENEWAL) {
            self.shown = Some(now);
        }
    }

    pub fn shown(&self) -> u64 {
        self.shown.map_or(0, |time| self.own(time) as u64)
    }

    /// The process may have been paused since its trigger began, so it asks its `clock`.
    pub fn hear(&mut self, reading: u64, clock: impl Fn() -> Duration) {
        let reading = reading as Code;
        if reading == 0 || core::mem::replace(&mut self.heard, reading) == reading {
            return;
        }
        let now = clock();
        let gain = self.others(now).map(|known| reading - known).filter(|it| it.abs() < HORIZON_MS);
        self.is_tried = gain.is_some();
        if gain.zip(self.echo).is_none_or(|(gain, (_, at))| gain > 0 || now > at + KEPT) {
            self.echo = Some((reading, now));
        }
    }

    /// The earliest that the other clock can have read at a time on this one.
    pub fn others(&self, time: Duration) -> Option<Code> {
        let (reading, at) = self.echo?;
        let since = ms(time) - ms(at) - 1;
        Some(reading + since - since.abs() / PARTING_MS - 1)
    }

    /// The least time for which the other's last reading has been on its way.
    pub fn delay(&self, now: Duration) -> Option<Duration> {
        let late = self.others(now).filter(|_| self.is_tried)? - self.heard;
        Some(Duration::from_millis(late.max(0) as u64))
    }
}
