//! The clocks of an instance's machine and of the other instance's, by which the log dates its trains.
//!
//! Each shows its own in its note. That reading came before the other has seen it, so from then on the other
//! can tell the earliest that this clock has read at any time. A delay only makes a logged train seem older, and so
//! at worst has it repeated.
//!
//! A standby dates its questions on the leader's clock in the same way, so no delay makes their trains seem new.

use super::SAME_TRAIN;
use crate::age::{Code, HORIZON_MS, PARTING_MS};
use core::time::Duration;

/// A note shows a new reading this often.
const RENEWAL: Duration = Duration::from_secs(1);
/// Trains are not dated by an echo of this age while there is a timely one, since the other clock may have stood still.
const KEPT: Duration = RENEWAL.saturating_mul(4);
const ZERO_BITS: u32 = 53;
/// After so many questions in a row, one has a reading in place of its date.
const MOST_QUESTIONS: u32 = 16;
/// Beside a time, a note says whether its question is open, and whether the time is that one's date.
const FLAG_BITS: u32 = 2;
const OPEN: u64 = 1;
const YOURS: u64 = 2;

#[derive(Clone, Copy, Debug, Default)]
pub struct Clocks {
    /// What it adds to its milliseconds, so that no other clock's time passes for one of its own.
    zero: Code,
    /// What its note has, and the other's.
    shown: u64,
    heard: u64,
    /// When its next reading is due, and the questions since its last.
    due: Duration,
    questions: u32,
    /// The quickest of the last seconds, and the latest.
    best: Option<Echo>,
    last: Option<Echo>,
    /// Whether a second echo has borne the quickest out. A boot's first may be a second old.
    is_sure: bool,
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
    /// The least that the other clock has read at a time.
    fn translate(self, time: Duration) -> Code {
        let since = ms(time) - ms(self.at);
        self.reading + since - (since.abs() / PARTING_MS + 2)
    }

    /// By how much it is quicker than an `earlier` one. None if they are not of one clock.
    fn gain(self, earlier: Option<Self>) -> Option<i64> {
        Some(self.reading - earlier?.translate(self.at)).filter(|it| it.abs() < HORIZON_MS)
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
        if may_have_waited || self.shown & OPEN != 0 || now >= self.due {
            self.show_own(now);
        }
    }

    fn show_own(&mut self, now: Duration) {
        self.shown = (self.own(now) as u64) << FLAG_BITS;
        (self.due, self.questions) = (now + RENEWAL, 0);
    }

    /// For the note that has a new question. One that has no date is asked again if that matters.
    pub fn date_question(&mut self, now: Duration, is_repeat: bool) {
        self.questions += 1;
        let has_date = self.is_sure && (is_repeat || self.questions <= MOST_QUESTIONS);
        match self.others(now).filter(|_| has_date) {
            Some(date) => self.shown = (date.max(0) as u64) << FLAG_BITS | YOURS,
            None => self.show_own(now),
        }
        self.shown |= OPEN;
    }

    pub fn shown(&self) -> u64 {
        self.shown
    }

    /// The process may have been paused since its trigger began, so it asks its `clock`.
    pub fn hear(&mut self, shown: u64, clock: impl Fn() -> Duration) {
        if core::mem::replace(&mut self.heard, shown) == shown || shown == 0 || shown & YOURS != 0 {
            return;
        }
        let echo = Echo { reading: self.heard_time(), at: clock() };
        // One alone may have waited for any time, but two that are about as quick have not.
        let is_like = |other| echo.gain(other).is_some_and(|it| it.abs() < ms(SAME_TRAIN) / 2);
        let is_timely = is_like(self.last.replace(echo));
        // Behind a slow disk, no two in a row may ever be alike.
        self.is_sure |= is_like(self.best);
        let best = self.best.filter(|it| !is_timely || echo.at <= it.at + KEPT);
        if echo.gain(best).is_none_or(|it| it > 0) {
            self.best = Some(echo);
        }
    }

    /// The earliest that the other clock can have read at a time on this one.
    pub fn others(&self, time: Duration) -> Option<Code> {
        Some(self.best?.translate(time))
    }

    /// The earliest that the other can have asked the question in its note, if that has a date.
    pub fn asked(&self, now: Duration) -> Option<Duration> {
        self.time_of(self.heard_time(), now).filter(|_| self.heard & YOURS != 0)
    }

    /// The same, or else a guess that is never too early. None if it has had an answer.
    pub fn guess_asked(&self, now: Duration) -> Option<Duration> {
        let by_reading = || {
            let late = self.others(now).filter(|_| self.heard & YOURS == 0)? - self.heard_time();
            now.checked_sub(Duration::from_millis(late.try_into().ok()?))
        };
        (self.heard & OPEN != 0).then(|| self.asked(now).or_else(by_reading).unwrap_or(now))
    }

    fn heard_time(&self) -> Code {
        (self.heard >> FLAG_BITS) as Code
    }
}
