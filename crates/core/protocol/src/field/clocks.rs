//! The clocks of an instance's machine and of the other instance's, by which the log dates its trains.
//!
//! Each shows its own in its note. That reading came before the other has seen it, so from then on the other
//! can tell the earliest that this clock has read at any time. A delay only makes a logged train seem older, and so
//! at worst has it repeated.

use super::SAME_TRAIN;
use crate::age::{Code, HORIZON_MS, PARTING_MS};
use core::time::Duration;

/// A note shows a new reading this often.
const RENEWAL: Duration = Duration::from_secs(1);
/// Trains are not dated by an echo of this age while there is a timely one, since the other clock may have stood still.
const KEPT: Duration = RENEWAL.saturating_mul(4);
const ZERO_BITS: u32 = 54;
/// About a year. Times that are further apart are of two clocks.
const LIFE_MS: i64 = 1 << 35;

#[derive(Clone, Copy, Debug, Default)]
pub struct Clocks {
    /// What it adds to its milliseconds, so that no other clock's time passes for one of its own.
    zero: Code,
    /// With whether the note's question was asked then.
    shown: Option<(Duration, bool)>,
    /// The same from the other's note.
    heard: (Code, bool),
    /// The best of the last seconds, and of all.
    recent: Option<Echo>,
    quickest: Option<Echo>,
    last: Option<Echo>,
}

/// The other's clock had reached a reading before this one had passed a time.
#[derive(Clone, Copy, Debug)]
struct Echo {
    reading: Code,
    at: Duration,
}

fn ms(time: Duration) -> i64 {
    time.as_millis() as i64
}

impl Echo {
    /// What the other clock has read at a time, less the echo's own delay: at the slowest rate, and at the fastest.
    fn translate(self, time: Duration) -> [Code; 2] {
        let since = ms(time) - ms(self.at);
        let drift = since.abs() / PARTING_MS + 2;
        [-drift, drift].map(|it| self.reading + since + it)
    }

    /// By how much it is quicker than an `earlier` one. None if they are not of one clock.
    fn gain(self, earlier: Option<Self>) -> Option<i64> {
        Some(self.reading - earlier?.translate(self.at)[0]).filter(|it| it.abs() < HORIZON_MS)
    }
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

    /// What a time from the log means, if it is of this clock and has passed.
    pub fn time_of(&self, code: Code, now: Duration) -> Option<Duration> {
        Some(Duration::from_millis(code.checked_sub(self.zero)?.try_into().ok()?))
            .filter(|&it| it <= now)
    }

    /// For a note with no open question. A reading that `may_have_waited` is replaced at once.
    pub fn renew(&mut self, now: Duration, may_have_waited: bool) {
        if may_have_waited || self.shown.is_none_or(|(last, dates)| dates || now >= last + RENEWAL)
        {
            self.shown = Some((now, false));
        }
    }

    /// For the note that has a new question.
    pub fn date_question(&mut self, now: Duration) {
        self.shown = Some((now, true));
    }

    pub fn shown(&self) -> u64 {
        self.shown.map_or(0, |(time, dates)| (self.own(time) as u64) << 1 | u64::from(dates))
    }

    /// The process may have been paused since its trigger began, so it asks its `clock`.
    pub fn hear(&mut self, shown: u64, clock: impl Fn() -> Duration) {
        let reading = (shown >> 1) as Code;
        let (last, _) = core::mem::replace(&mut self.heard, (reading, shown & 1 == 1));
        if reading == 0 || reading == last {
            return;
        }
        let echo = Echo { reading, at: clock() };
        if echo.gain(self.quickest).is_none_or(|it| it > 0) {
            self.quickest = Some(echo);
        }
        // One alone may have waited for any time, but two that are about as quick have not.
        let is_timely =
            echo.gain(self.last.replace(echo)).is_some_and(|it| it.abs() < ms(SAME_TRAIN) / 2);
        let recent = self.recent.filter(|it| !is_timely || echo.at <= it.at + KEPT);
        if echo.gain(recent).is_none_or(|it| it > 0) {
            self.recent = Some(echo);
        }
    }

    /// The earliest that the other clock can have read at a time on this one.
    pub fn others(&self, time: Duration) -> Option<Code> {
        Some(self.recent?.translate(time)[0])
    }

    /// What the other clock read when the question in its note was asked, if the note says.
    pub fn asked(&self) -> Option<Code> {
        self.heard.1.then_some(self.heard.0)
    }

    /// For how much longer than the quickest note that question may have been on its way.
    pub fn delay(&self, now: Duration) -> Option<Duration> {
        let late = self.quickest?.translate(now)[1] - self.asked()?;
        Some(Duration::from_millis(late.max(0) as u64))
    }

    /// Whether a time is on the same clock as a `reading`, and at most so long `before` it.
    pub fn is_since(time: Code, reading: Code, before: Duration) -> bool {
        (-ms(before)..LIFE_MS).contains(&(time - reading))
    }
}
