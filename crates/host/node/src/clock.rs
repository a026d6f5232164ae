//! Free-running clocks: a random phase, a fixed drift, and a displacement for each trigger.
//!
//! Trigger k is due at `phase + k * period + displacement(k)`, so neither jitter nor a late
//! wake-up adds up. [`Schedule`] is that sequence with time as an argument; [`Timer`] sleeps on it.

pub use field::since_boot;

use crate::fault::{self, Fault};
use comparator::Timetable;
use rustix::thread::clock_nanosleep_absolute;
use rustix::time::{ClockId, Timespec, clock_gettime};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The largest drift, at which a clock runs at a tenth of its rate or nearly twice as fast.
pub const MAX_SIMULATED_DRIFT_PPM: f64 = 900_000.0;

/// One node's crystal.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Clock {
    pub period: Duration,
    /// The rate is off by a fixed amount within plus or minus this, up to
    /// [`MAX_SIMULATED_DRIFT_PPM`].
    pub drift_ppm: f64,
    /// Each trigger is displaced by up to this much either way. It may exceed the period.
    pub jitter: Duration,
    /// Fixes the phase, the drift and the displacements. Each node has its own.
    pub seed: u64,
}

impl Clock {
    /// Triggers a second, drift included.
    pub fn rate_hz(&self) -> f64 {
        let drift = self.drift_ppm.min(MAX_SIMULATED_DRIFT_PPM) * 1e-6 * self.draw(DRIFT_DRAW);
        (1.0 + drift) / self.period.as_secs_f64()
    }

    /// The longest that it takes between two triggers.
    pub fn longest_gap(&self) -> Duration {
        Duration::from_secs_f64(1.0 / self.rate_hz()) + 2 * self.jitter
    }

    /// The seed's draw number `index`, uniform from -1 to 1.
    fn draw(&self, index: u64) -> f64 {
        xxh3_64_with_seed(&index.to_le_bytes(), self.seed) as i64 as f64 / i64::MAX as f64
    }
}

/// Draws below these are the displacements.
const DRIFT_DRAW: u64 = u64::MAX;
const PHASE_DRAW: u64 = u64::MAX - 1;

/// The times of a clock's triggers, in nanoseconds of true time.
#[derive(Clone, Debug, PartialEq)]
pub struct Schedule {
    clock: Clock,
    origin_ns: u64,
    period_ns: f64,
    phase_ns: f64,
    jitter_ns: f64,
    trigger: u64,
}

impl Schedule {
    /// The phase counts from a whole number of nominal periods, so that the seed fixes it however
    /// long the node took to start.
    pub fn new(clock: Clock, now_ns: u64) -> Self {
        let nominal_ns = (clock.period.as_nanos() as u64).max(1);
        let period_ns = (1e9 / clock.rate_hz()).max(1.0);
        let phase_ns = period_ns * (clock.draw(PHASE_DRAW) + 1.0) / 2.0;
        let (origin_ns, jitter_ns) = (now_ns - now_ns % nominal_ns, clock.jitter.as_nanos() as f64);
        Self { clock, origin_ns, period_ns, phase_ns, jitter_ns, trigger: 0 }
    }

    pub fn timetable(&self) -> Timetable {
        let Self { origin_ns, period_ns, jitter_ns, .. } = *self;
        Timetable { origin_ns, period_ns, jitter_ns: jitter_ns as u64 }
    }

    /// What this crystal reads at a true time. It drifts, by as much as ages allow for, and shares
    /// its zero with no other.
    pub fn reading(&self, now_ns: u64) -> Duration {
        let most = protocol::age::MAX_DRIFT_PPM as f64 / 1e6;
        let rate = self.clock.period.as_nanos() as f64 / self.period_ns;
        let rate = rate.clamp(1.0 - most, 1.0 + most);
        Duration::from_nanos((self.clock.seed >> 12) + (now_ns as f64 * rate) as u64)
    }

    /// At a trigger that is taken at `now_ns`: how many there have been, those that are dropped included.
    #[inline]
    pub fn count(&self, now_ns: u64) -> u64 {
        let elapsed_ns = now_ns.saturating_sub(self.origin_ns) as f64;
        let open = (elapsed_ns - self.phase_ns - self.jitter_ns) / self.period_ns;
        // `ceil` is a call into a library whose page is cold, so only a late trigger makes it.
        if open > self.trigger as f64 { round_up(open) } else { self.trigger }
    }

    /// When the next trigger is due: `now_ns` or later. Triggers that no displacement could have
    /// put after `now_ns` are dropped, so a pause is not followed by a burst.
    #[inline]
    pub fn next_ns(&mut self, now_ns: u64) -> u64 {
        let trigger = self.count(now_ns);
        self.trigger = trigger + 1;
        let centre_ns = self.phase_ns + trigger as f64 * self.period_ns;
        let due_ns = centre_ns + self.jitter_ns * self.clock.draw(trigger);
        self.origin_ns.saturating_add(due_ns as u64).max(now_ns)
    }
}

#[cold]
#[inline(never)]
fn round_up(number: f64) -> u64 {
    number.ceil() as u64
}

/// Nanoseconds on the monotonic clock, which setting the date does not move.
#[inline]
pub fn now_ns() -> u64 {
    let now = clock_gettime(ClockId::Monotonic);
    now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64
}

pub(crate) fn timespec(ns: u64) -> Timespec {
    Timespec { tv_sec: (ns / 1_000_000_000) as _, tv_nsec: (ns % 1_000_000_000) as _ }
}

/// A [`Schedule`] in real time. It ends the process if its two copies of that differ, since one damaged bit
/// could put the node to sleep for years.
#[derive(Debug)]
pub struct Timer([Schedule; 2]);

impl Timer {
    pub fn new(clock: Clock) -> Self {
        Self([now_ns(); 2].map(|now_ns| Schedule::new(clock, now_ns)))
    }

    pub fn timetable(&self) -> Timetable {
        self.0[0].timetable()
    }

    /// As [`Schedule::next_ns`].
    #[inline]
    pub fn next_ns(&mut self, now_ns: u64) -> u64 {
        let [schedule, copy] = std::hint::black_box(&mut self.0);
        if schedule != copy {
            fault::end(Fault::Timer);
        }
        let due_ns = schedule.next_ns(now_ns);
        copy.trigger = schedule.trigger;
        due_ns
    }

    /// Sleeps until the next trigger.
    #[inline]
    pub fn wait(&mut self) {
        self.wait_at_least(Duration::ZERO);
    }

    /// The same, but drops the triggers of the first `pause`.
    #[inline]
    pub fn wait_at_least(&mut self, pause: Duration) {
        sleep_until(self.next_ns(now_ns() + pause.as_nanos() as u64));
    }

    /// Leaves out the next triggers, as a pause would. The others keep their times.
    #[inline]
    pub fn drop_triggers(&mut self, count: u64) {
        self.0.iter_mut().for_each(|it| it.trigger += count);
    }

    /// As [`Schedule::count`], now.
    #[inline]
    pub fn count(&self) -> u64 {
        self.0[0].count(now_ns())
    }

    /// The same, and tells the medium when that is.
    #[inline]
    pub fn wait_at(&mut self, port: &cells::NodeSide) {
        let due_ns = self.next_ns(now_ns());
        port.set_alarm(due_ns);
        sleep_until(due_ns);
    }
}

#[inline]
pub(crate) fn sleep_until(at_ns: u64) {
    rustix::io::retry_on_intr(|| clock_nanosleep_absolute(ClockId::Monotonic, &timespec(at_ns)))
        .expect("the monotonic clock takes any deadline");
}
