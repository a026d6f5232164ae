//! One machine's time: what datagrams cost it, and when it stands still.
//!
//! The figures are those of rented virtual machines of one core (journal/small-machine-simulator.md).

use crate::stalls::{Queue, Stalls};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use sim::{MILLISECOND, SECOND};
use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};

pub const MICROSECOND: u64 = 1_000;

/// What a datagram costs each of its ends if it comes alone, and in a flood.
const LONE_DATAGRAM_NS: RangeInclusive<u64> = 100 * MICROSECOND..=180 * MICROSECOND;
const FLOOD_DATAGRAM_NS: u64 = 45 * MICROSECOND;
/// Datagrams that would wait longer are dropped.
const LONGEST_QUEUE_NS: u64 = 200 * MILLISECOND;
/// The longest that a waking process waits for other work to give up the core.
const TIME_SLICE_NS: u64 = 3 * MILLISECOND;

/// From this many datagrams a second, sent and received together, a core stalls again and again,
/// and more often in proportion.
const OVERLOAD: f64 = 7_000.0;
const OVERLOAD_STALLS_PER_SECOND: f64 = 4.0;
const OVERLOAD_STALL_NS: RangeInclusive<u64> = 20 * MILLISECOND..=60 * MILLISECOND;
/// Overload is judged over spans of this length.
const SPAN_NS: u64 = 100 * MILLISECOND;

/// Stalls whose lengths have a Pareto distribution.
#[derive(Clone, Copy)]
pub struct Pauses {
    pub mean_gap_ms: f64,
    pub shortest_ms: f64,
    pub shape: f64,
    /// Whether it also stands still at the moments at which all machines do.
    pub are_also_common: bool,
}

const LONGEST_STALL_MS: f64 = 183.0;
const COMMON_EVERY_NS: u64 = 2 * SECOND;
const COMMON_STALL_NS: RangeInclusive<u64> = 25 * MILLISECOND..=40 * MILLISECOND;

impl Pauses {
    /// 640 machines have 720 over 5 ms in 20 s, 73 over 10, and 2 over 30.
    pub const USUAL: Self =
        Self { mean_gap_ms: 865.0, shortest_ms: 2.0, shape: 3.3, are_also_common: false };
    /// Half of the time, and one over 30 ms in each second.
    pub const BAD: Self = Self { mean_gap_ms: 10.8, shortest_ms: 6.5, shape: 2.5, ..Self::USUAL };
    /// A fifth of the time.
    pub const CROWDED: Self = Self { mean_gap_ms: 20.0, shortest_ms: 3.0, ..Self::BAD };
    /// Under a deployment's load. In half of all seconds, none is over 2 ms.
    pub const LOADED: Self =
        Self { mean_gap_ms: 500.0, shortest_ms: 1.5, shape: 1.8, ..Self::USUAL };
    /// The same with busy neighbours. A twelfth of the time, and in most seconds one of 10 ms.
    pub const LOADED_AND_CROWDED: Self =
        Self { mean_gap_ms: 45.0, shortest_ms: 2.5, shape: 2.4, ..Self::USUAL };
}

pub struct Processor {
    /// As so many usual ones.
    cores: f64,
    pauses: Pauses,
    /// What is replayed on top of those.
    pub stalls: Stalls,
    /// In order. Those that are over have been dropped, and later ones are drawn when needed.
    coming: VecDeque<Range<u64>>,
    /// When its queue of work is done.
    busy_until_ns: u64,
    overloaded_until_ns: u64,
    span_end_ns: u64,
    in_span: u64,
    random: SmallRng,
    /// Apart from `random`, so that two designs meet the same stalls.
    stall_random: SmallRng,
    /// Sent and received.
    pub datagrams: u64,
}

impl Processor {
    pub fn new(cores: f64, pauses: Pauses, seed: u64) -> Self {
        Self {
            cores,
            pauses,
            stalls: Stalls::none(),
            coming: VecDeque::from_iter(std::iter::once(0..0)),
            busy_until_ns: 0,
            overloaded_until_ns: 0,
            span_end_ns: 0,
            in_span: 0,
            random: SmallRng::seed_from_u64(seed),
            stall_random: SmallRng::seed_from_u64(!seed),
            datagrams: 0,
        }
    }

    /// When a process that wakes now gets to run.
    pub fn admit(&mut self, now_ns: u64) -> u64 {
        let queued_ns = self.busy_until_ns.clamp(now_ns, now_ns + TIME_SLICE_NS);
        self.running_from(now_ns, queued_ns.max(self.stalls.leaves_ns(Queue::Process, now_ns)))
    }

    /// Takes the time of a process that has just run.
    pub fn spend(&mut self, now_ns: u64, work_ns: u64) {
        self.busy_until_ns = self.busy_until_ns.max(now_ns) + (work_ns as f64 / self.cores) as u64;
    }

    /// When a datagram that is sent or arrives now has passed the network stack, unless it is dropped.
    pub fn pass(&mut self, now_ns: u64) -> Option<u64> {
        self.count(now_ns);
        if self.busy_until_ns > now_ns + LONGEST_QUEUE_NS {
            return None;
        }
        let start_ns = self.running_from(now_ns, self.busy_until_ns.max(now_ns));
        let is_alone = self.busy_until_ns <= now_ns;
        let cost_ns =
            if is_alone { self.random.random_range(LONE_DATAGRAM_NS) } else { FLOOD_DATAGRAM_NS };
        self.spend(start_ns, cost_ns);
        Some(self.busy_until_ns)
    }

    fn count(&mut self, now_ns: u64) {
        if now_ns >= self.span_end_ns {
            let spans = (SECOND / SPAN_NS) as f64;
            let load = self.in_span as f64 * spans / (OVERLOAD * self.cores);
            let chance = load * OVERLOAD_STALLS_PER_SECOND / spans;
            if load >= 1.0 && self.random.random::<f64>() < chance {
                let stall_ns = self.random.random_range(OVERLOAD_STALL_NS);
                self.overloaded_until_ns = now_ns + stall_ns;
            }
            (self.span_end_ns, self.in_span) = (now_ns + SPAN_NS, 0);
        }
        self.in_span += 1;
        self.datagrams += 1;
    }

    /// The first moment from `from_ns` on at which the machine does not stand still.
    fn running_from(&mut self, now_ns: u64, from_ns: u64) -> u64 {
        let from_ns = from_ns.max(self.overloaded_until_ns);
        while let Some(last) = self.coming.back().filter(|last| last.end <= from_ns) {
            let Pauses { mean_gap_ms, shortest_ms, shape, are_also_common } = self.pauses;
            let [gap, length]: [f64; 2] = [(); 2].map(|()| 1.0 - self.stall_random.random::<f64>());
            let length_ms = (shortest_ms * length.powf(-1.0 / shape)).min(LONGEST_STALL_MS);
            let start_ns = last.end + 1 + (-mean_gap_ms * gap.ln() * 1e6) as u64;
            let common_ns = (last.end + 1).next_multiple_of(COMMON_EVERY_NS);
            self.coming.push_back(match are_also_common && common_ns <= start_ns {
                true => common_ns..common_ns + self.random.random_range(COMMON_STALL_NS),
                false => start_ns..start_ns + (length_ms * 1e6) as u64,
            });
        }
        while self.coming.pop_front_if(|stall| stall.end <= now_ns).is_some() {}
        self.coming.iter().find(|it| it.contains(&from_ns)).map_or(from_ns, |stall| stall.end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The waits of a process that wakes every millisecond, as the real machines were measured.
    fn waits_ms(pauses: Pauses, seconds: u64) -> Vec<u64> {
        let (mut processor, mut now_ns) = (Processor::new(1.0, pauses, 1), 0);
        let mut waits = Vec::new();
        while now_ns < seconds * SECOND {
            let running_ns = processor.admit(now_ns);
            waits.extend((running_ns > now_ns).then_some((running_ns - now_ns) / MILLISECOND));
            now_ns = running_ns + MILLISECOND;
        }
        waits
    }

    fn over(waits: &[u64], ms: u64) -> usize {
        waits.iter().filter(|&&wait| wait >= ms).count()
    }

    #[test]
    fn idle_machines_wait_about_as_often_as_real_ones() {
        let waits = waits_ms(Pauses::USUAL, 640 * 20);
        assert!((450..900).contains(&over(&waits, 5)), "{}", over(&waits, 5));
        assert!((45..140).contains(&over(&waits, 10)), "{}", over(&waits, 10));
    }

    #[test]
    fn a_bad_machine_loses_half_its_time_and_stalls_each_second() {
        let waits = waits_ms(Pauses::BAD, 200);
        assert!((85_000..110_000).contains(&waits.iter().sum::<u64>()));
        assert!((150..250).contains(&over(&waits, 30)), "{}", over(&waits, 30));
    }
}
