//! Finds out whether a host is *full*, and how much its nodes must then rest.
//!
//! A trigger costs as much when nothing moves. At real-time priority it is even on time, while the supervisor and the
//! kernel's workers starve. So a *canary* thread of ordinary priority sleeps and wakes, and the host is full for as long
//! as that is kept waiting. journal/resting.md has the figures.

use super::MILLISECOND_NS;
use crate::clock::{now_ns, sleep_until};
use rustix::thread::{CpuSet, sched_getaffinity};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, AtomicU16, AtomicU64, Ordering::Relaxed};

/// How long the canary sleeps. It is no multiple of a tick, so it meets every phase of the triggers.
const NAP_NS: u64 = 23 * MILLISECOND_NS;
/// It looks at the idle time after so many.
const NAPS_A_LOOK: u64 = 32;
/// The pressure rises while the canary waits for over this many hundredths of the time, and otherwise falls.
const BEARABLE_PERCENT: i32 = 30;
/// So many hundredths of pressure make one step of rest. Standbys rest from the second, which no single stall reaches.
const STEP: i32 = 50;
const FIRST_STEP: i32 = 2;
/// A stage's bucket holds the ticks of so many dropped triggers, and of the next.
const MOST_DROPPED: u64 = 3;
/// The services go on resting more, for so many steps in all.
const MOST_STEPS: u64 = 6;
/// Below this the overload has ended, and the pressure also falls by an eighth in each span.
const IDLE_PERCENT: i32 = 10;
/// A host counts as full for so many spans after its last rest, since the rest itself relieves it.
const FULL_SPANS: u32 = 15;

/// With more cores, a thread that waits takes another, and the leaders may be too large to move without need.
const FEW_CORES: u64 = 2;

/// The most spare time that a host reports. It takes two bytes.
pub const MOST_SPARE: u16 = 16_000;

/// What a medium tells each of its nodes, in one word. Every value of that word is safe.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load(pub u64);

impl Load {
    const STRAINED: u64 = 1;
    const STANDBYS_REST: u64 = 2;
    /// Those are levels, in the lowest byte. This is a bit above it.
    const FAULT: u64 = 1 << 8;

    #[inline]
    fn level(self) -> u64 {
        self.0 % Self::FAULT
    }

    pub(super) fn with_fault(self, has_fault: bool) -> Self {
        Self(self.0 + Self::FAULT * u64::from(has_fault))
    }

    /// Whether the host is not strained, and no link has a fault.
    pub fn is_calm(self) -> bool {
        self.0 == 0
    }

    /// The host's one [judgement](super::Strain::is_strained).
    #[inline]
    pub fn is_strained(self) -> bool {
        self.level() >= Self::STRAINED
    }

    /// How many triggers a controller drops after each that it takes. An idle standby is the first to drop any.
    #[inline]
    pub fn dropped(self, is_idle: bool) -> u64 {
        match self.level().checked_sub(Self::STANDBYS_REST) {
            None => 0,
            Some(_) if is_idle => MOST_DROPPED,
            Some(steps) => steps.min(MOST_DROPPED),
        }
    }

    /// The same for a recorder's steps. A medium drops twice as many refreshes.
    #[inline]
    pub fn dropped_by_services(self) -> u64 {
        self.level().saturating_sub(Self::STANDBYS_REST).min(MOST_STEPS)
    }
}

/// Turns the canary's waits into rest.
#[derive(Default)]
pub struct Governor {
    pressure: i32,
    full_spans: u32,
}

impl Governor {
    /// A span counts once, however long it was, since no rest helps a machine that has stood still.
    pub fn end_span(&mut self, waited_ns: u64, length_ns: u64) {
        let percent = (100 * waited_ns / length_ns).min(100) as i32;
        let most = (FIRST_STEP + MOST_STEPS as i32 + 1) * STEP - 1;
        let relief = BEARABLE_PERCENT + if percent < IDLE_PERCENT { self.pressure / 8 } else { 0 };
        self.pressure = (self.pressure + percent - relief).clamp(0, most);
        self.full_spans = self.steps().map_or(self.full_spans.saturating_sub(1), |_| FULL_SPANS);
    }

    fn steps(&self) -> Option<u64> {
        (self.pressure / STEP - FIRST_STEP).try_into().ok()
    }

    pub fn is_full(&self) -> bool {
        self.full_spans > 0
    }

    /// The first step is only announced, since a host that is filling up fast may soon be unable to say anything.
    pub fn load(&self, is_strained: bool) -> Load {
        let is_strained = is_strained || self.pressure >= STEP;
        Load(self.steps().map_or(is_strained.into(), |it| Load::STANDBYS_REST + it))
    }
}

pub struct Canary {
    shared: Arc<Perch>,
    /// The sum of its waits at the last look.
    waited_ns: u64,
}

#[derive(Default)]
struct Perch {
    due_ns: AtomicU64,
    naps: AtomicU64,
    spare: AtomicU16,
    stolen: AtomicU8,
}

impl Canary {
    /// The thread does not inherit a real-time priority.
    pub fn spawn() -> std::io::Result<Self> {
        let shared = Arc::new(Perch { due_ns: now_ns().into(), ..Perch::default() });
        let perch = shared.clone();
        std::thread::Builder::new().name("canary".into()).spawn(move || {
            let mut last = Times::read();
            loop {
                let due_ns = now_ns() + NAP_NS;
                perch.due_ns.store(due_ns, Relaxed);
                let naps = perch.naps.fetch_add(1, Relaxed) + 1;
                sleep_until(due_ns);
                if naps.is_multiple_of(NAPS_A_LOOK) {
                    let then = std::mem::replace(&mut last, Times::read());
                    let (spare, stolen) = last.shares_since(then);
                    perch.spare.store(spare, Relaxed);
                    perch.stolen.store(stolen, Relaxed);
                }
            }
        })?;
        let mut canary = Self { shared, waited_ns: 0 };
        canary.take_wait_ns(now_ns());
        Ok(canary)
    }

    /// The host's [spare](super::Strain::spare) and [stolen](super::Strain::stolen) time.
    pub fn shares(&self) -> (u16, u8) {
        (self.shared.spare.load(Relaxed), self.shared.stolen.load(Relaxed))
    }

    /// For how long it has waited since the last call, which is all the time that it has not slept.
    pub fn take_wait_ns(&mut self, now_ns: u64) -> u64 {
        let Perch { due_ns, naps, .. } = &*self.shared;
        let sum_ns = now_ns.max(due_ns.load(Relaxed)).saturating_sub(naps.load(Relaxed) * NAP_NS);
        sum_ns.saturating_sub(std::mem::replace(&mut self.waited_ns, sum_ns))
    }
}

/// Sums over this thread's cores, in the kernel's ticks.
#[derive(Clone, Copy, Default)]
struct Times {
    at_ns: u64,
    cores: u64,
    /// Work with a raised niceness gives way, and so counts as idle.
    idle: u64,
    stolen: u64,
}

impl Times {
    fn read() -> Self {
        let (stat, cores) = (std::fs::read_to_string("/proc/stat"), sched_getaffinity(None));
        let is_own = |core| core < CpuSet::MAX_CPU && cores.is_ok_and(|it| it.is_set(core));
        Self::of(&stat.unwrap_or_default(), is_own, now_ns())
    }

    fn of(stat: &str, is_own: impl Fn(usize) -> bool, at_ns: u64) -> Self {
        let of_core = |line: &str| {
            let mut numbers = line.strip_prefix("cpu")?.split(' ').map(|it| it.parse::<u64>().ok());
            let [core, _, nice, _, idle, disk, _, _, stolen] =
                std::array::from_fn(|_| numbers.next().flatten());
            is_own(core? as usize).then_some((nice? + idle? + disk?, stolen.unwrap_or(0)))
        };
        let mut sum = Self { at_ns, ..Self::default() };
        for (idle, stolen) in stat.lines().filter_map(of_core) {
            (sum.cores, sum.idle, sum.stolen) =
                (sum.cores + 1, sum.idle + idle, sum.stolen + stolen);
        }
        sum
    }

    fn shares_since(self, then: Self) -> (u16, u8) {
        let tick_ns = 1_000 * MILLISECOND_NS / rustix::param::clock_ticks_per_second();
        let [idle, stolen] = [(self.idle, then.idle), (self.stolen, then.stolen)]
            .map(|it| 100 * it.0.saturating_sub(it.1) * tick_ns / (self.at_ns - then.at_ns));
        let stolen = stolen.checked_div(self.cores).filter(|_| self.cores <= FEW_CORES);
        (idle.min(MOST_SPARE.into()) as u16, stolen.unwrap_or(0).min(100) as u8)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a standby and a leader drop after each span, in which the canary has waited for so many hundredths.
    fn dropped(governor: &mut Governor, percents: &[u64]) -> Vec<[u64; 2]> {
        let span = |&percent| {
            governor.end_span(percent, 100);
            [true, false].map(|is_idle| governor.load(false).dropped(is_idle))
        };
        percents.iter().map(span).collect()
    }

    #[test]
    fn time_counts_as_stolen_only_on_few_cores() {
        let stat = "cpu  9 9 9 9 9 9 9 9\ncpu0 7 5 7 10 5 7 7 60 0 0\ncpu1 7 0 7 30 0 7 7 20 0 0\n\
            cpu2 7 0 7 0 0 7 7 90 0 0\nintr 9 9 9 9 9 9 9 9 9\n";
        let at_ns = 100 * 1_000 * MILLISECOND_NS / rustix::param::clock_ticks_per_second();
        let shares = |cores| Times::of(stat, |it| it < cores, at_ns).shares_since(Times::default());
        assert_eq!([0, 1, 2, 3].map(shares), [(0, 0), (20, 60), (50, 40), (50, 0)]);
    }

    #[test]
    fn neither_one_stall_nor_a_busy_host_makes_anything_rest() {
        for percents in [&[0, 9_000, 0, 0, 0, 9_000, 20][..], &[30; 100]] {
            assert!(dropped(&mut Governor::default(), percents).iter().all(|it| *it == [0, 0]));
        }
    }

    #[test]
    fn standbys_rest_before_leaders_and_all_rest_ends_within_a_second() {
        let mut governor = Governor::default();
        let rising = dropped(&mut governor, &[100; 50]);
        assert_eq!(rising[..4], [[0, 0], [3, 0], [3, 2], [3, 3]]);
        assert_eq!(dropped(&mut governor, &[0; 7])[6], [0, 0]);
        assert!(governor.is_full());
        dropped(&mut governor, &[0; FULL_SPANS as usize]);
        assert!(!governor.is_full());
    }
}
