//! The machine's clock for leases and ages.
//!
//! A time service may slew `CLOCK_BOOTTIME` by 10%, which would make ages too low. It cannot touch
//! `CLOCK_MONOTONIC_RAW`, but that one stands still during a suspend. So this clock is the raw one
//! plus the time spent suspended, which is what the boot clock has over the monotonic one.

use rustix::time::{ClockId, clock_gettime};
use std::sync::Once;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

#[inline]
fn read(clock: ClockId) -> Duration {
    let now = clock_gettime(clock);
    Duration::new(now.tv_sec as u64, now.tv_nsec as u32)
}

/// The time since the machine booted, suspends included, at the rate of its crystal.
#[inline]
pub fn since_boot() -> Duration {
    steady(read)
}

/// In this order of readings, the result is a time during the call, wherever that is interrupted.
#[inline]
fn steady(mut read: impl FnMut(ClockId) -> Duration) -> Duration {
    let (boot, monotonic) = (read(ClockId::Boottime), read(ClockId::Monotonic));
    (read(ClockId::MonotonicRaw) + boot).saturating_sub(monotonic)
}

/// A clock that stands still while this process does, or its machine. The first call starts the thread
/// that counts it.
pub(crate) fn time_running() -> Duration {
    const STEP_MS: u64 = 20;
    static STEPS: AtomicU64 = AtomicU64::new(0);
    static COUNTER: Once = Once::new();
    COUNTER.call_once(|| {
        std::thread::spawn(|| {
            loop {
                std::thread::sleep(Duration::from_millis(STEP_MS));
                STEPS.fetch_add(1, Relaxed);
            }
        });
    });
    Duration::from_millis(STEPS.load(Relaxed) * STEP_MS)
}

/// One moment on this clock and on `CLOCK_BOOTTIME`, which programs in any language can read.
#[derive(Clone, Copy)]
pub(crate) struct Moment {
    pub boottime: Duration,
    pub now: Duration,
}

impl Moment {
    pub fn take() -> Self {
        Self { boottime: read(ClockId::Boottime), now: since_boot() }
    }

    /// In this order of readings, a pause between them makes [a past time](Self::of_past) earlier.
    pub fn for_the_past() -> Self {
        Self { now: since_boot(), boottime: read(ClockId::Boottime) }
    }

    /// None if that `boottime` is still to come. For as long as a reading is of use, it allows for a slew of 10%.
    #[inline(always)]
    pub fn of_past(self, boottime: Duration) -> Option<Duration> {
        let wait = self.boottime.checked_sub(boottime)?;
        Some(self.now.saturating_sub(wait + wait.min(crate::LEASE) / 9))
    }

    /// For a time that is still to come.
    #[inline(always)]
    pub fn as_boottime(self, time: Duration) -> Duration {
        self.boottime + time.saturating_sub(self.now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_counts_a_suspend_and_no_slew_and_lies_within_its_call() {
        // The machine has slept for 5 s, and a time service has taken 390 ms off its clocks. Each
        // reading takes 100 ms.
        let mut true_ms = 20_000;
        let now = steady(|clock| {
            true_ms += 100;
            Duration::from_millis(match clock {
                ClockId::Boottime => true_ms - 390,
                ClockId::Monotonic => true_ms - 390 - 5_000,
                _ => true_ms - 5_000,
            })
        });
        assert!((20_100..=20_300).contains(&now.as_millis()), "{now:?}");
    }
}
