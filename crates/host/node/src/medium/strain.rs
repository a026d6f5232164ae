//! The one measure of trouble: how much later than usual a medium's cells arrive, resends included.
//!
//! A cell is timed from its writing to the receipt that covers it. So a late processor, a slow medium, loss and a queue
//! all count, at either end. What most links of a medium have in common is its host's [`Strain`]. What one link has
//! beyond the strain of its two ends is that link's *fault*. journal/leaving-a-strained-host.md has the figures.

use super::MILLISECOND_NS;
use super::load::{Canary, Governor, Load, MOST_SPARE};
use serde::{Deserialize, Serialize};

/// Delays are averaged over spans of this length.
const SPAN_NS: u64 = 100 * MILLISECOND_NS;
/// The memories of the two averages.
const RECENT_NS: u64 = 500 * MILLISECOND_NS;
const USUAL_NS: u64 = 8_000 * MILLISECOND_NS;
/// A span counts for no longer and no later than this, so one stall of any length is soon forgotten.
const MOST_NS: u64 = 2 * SPAN_NS;
const MOST_FOR_USUAL_NS: u64 = 30 * MILLISECOND_NS;
/// A delay that costs nothing.
const TOLERATED_NS: u64 = 15 * MILLISECOND_NS;
/// A receipt covers the frames of about a tick, and says only when the last of them arrived.
const COVERED_NS: u64 = trace::TICK_MS as u64 * MILLISECOND_NS;
/// What the plan lets a frame wait at a relay, at most.
const RELAY_NS: u64 = COVERED_NS;
/// A controller whose trigger is overdue by this much is down, and not late.
const DOWN_NS: u64 = 1_000 * MILLISECOND_NS;
/// With fewer links in a span, one late peer would pass for the host's own strain.
pub const FEWEST_LINKS: usize = 2;

/// The average delay beyond what is tolerated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Strain {
    /// Over half a second.
    pub recent_us: u32,
    /// Over eight seconds.
    pub usual_us: u32,
    /// Whether its nodes have lately had to [rest](super::load).
    pub is_full: bool,
    /// The hundredths of a core that its machine has lately had idle.
    pub spare: u16,
    /// The hundredths of its time that a hypervisor has lately taken, if it has one or two cores.
    pub stolen: u8,
}

impl Strain {
    /// A usual strain that makes a host late.
    pub const NOTABLE_US: u32 = 1_000;
    /// A recent strain that does.
    const GROSS_US: u32 = 15_000;
    /// What a full host counts as.
    const FULL_US: u32 = 10_000;
    /// The hundredths of a core that a lead takes on a rented machine, with its datagrams, and that must stay idle.
    const LEAD: u16 = 3;
    const RESERVE: u16 = 12;
    /// Long stalls mostly come after some seconds with more stolen time than this. journal/stolen-time.md has the figures.
    const BEARABLE_THEFT: u8 = 25;
    /// What each further hundredth counts as.
    const THEFT_US: u32 = 2_000;

    /// The one judgement that every move of a lead heeds.
    pub fn is_strained(self) -> bool {
        self.is_full || self.is_gross() || self.usual_us >= Self::NOTABLE_US
    }

    pub fn is_gross(self) -> bool {
        self.recent_us >= Self::GROSS_US
    }

    /// What its leads cost their readers, in microseconds.
    pub fn cost_us(self) -> u32 {
        self.recent_us.max(self.usual_us).max(Self::FULL_US * u32::from(self.is_full))
    }

    /// What its leads are about to cost, since so much more time is stolen from it than from the `other`.
    pub fn threat_us(self, other: Self) -> u32 {
        let more = self.stolen.saturating_sub(other.stolen);
        Self::THEFT_US * u32::from(more.saturating_sub(Self::BEARABLE_THEFT))
    }

    /// By how much it is over the recent strain that no `switch` holds against.
    pub fn gross_excess_us(self, other: Self) -> i64 {
        i64::from(self.recent_us) - 2 * i64::from(other.recent_us) - i64::from(Self::GROSS_US)
    }

    /// How many more leads the host can take.
    pub fn room(self) -> usize {
        if self.is_full {
            0
        } else {
            (self.spare.saturating_sub(Self::RESERVE) / Self::LEAD).into()
        }
    }

    /// For the media of one machine.
    pub fn max(self, other: Self) -> Self {
        Self {
            recent_us: self.recent_us.max(other.recent_us),
            usual_us: self.usual_us.max(other.usual_us),
            is_full: self.is_full || other.is_full,
            spare: self.spare.max(other.spare),
            stolen: self.stolen.max(other.stolen),
        }
    }
}

fn microseconds(ns: u64) -> u32 {
    (ns / 1_000).try_into().unwrap_or(u32::MAX)
}

fn blend(average_us: u32, sample_ns: u64, (length_ns, memory_ns): (u64, u64)) -> u32 {
    let weight = length_ns.min(MOST_NS);
    let sum = u64::from(average_us) * (memory_ns - weight) + sample_ns / 1_000 * weight;
    (sum / memory_ns) as u32
}

/// Times the cells of one link.
#[derive(Default)]
pub struct LinkMeter {
    /// What the plan lets its frames wait at either end, and at all relays there and back.
    hop_ns: u64,
    relays_ns: u64,
    quickest_ns: Option<u64>,
    /// How long the two media sleep on purpose.
    rests_ns: u64,
    /// The cells of this span, and the sum of their delays.
    cells: u64,
    sum_ns: u64,
    recent_us: u32,
}

impl LinkMeter {
    pub fn new(hop: std::time::Duration, relays: usize) -> Self {
        let (hop_ns, relays_ns) = (hop.as_nanos() as u64, 2 * RELAY_NS * relays as u64);
        Self { hop_ns, relays_ns, ..Self::default() }
    }

    pub fn renewed(&self) -> Self {
        Self { hop_ns: self.hop_ns, relays_ns: self.relays_ns, ..Self::default() }
    }

    pub fn note_round_trip(&mut self, length_ns: u64) {
        self.quickest_ns = Some(self.quickest_ns.map_or(length_ns, |it| it.min(length_ns)));
    }

    #[inline]
    fn excess_ns(&self, took_ns: u64) -> u64 {
        let usual_ns = self.quickest_ns.unwrap_or(0) + self.relays_ns + self.rests_ns;
        took_ns.saturating_sub(usual_ns + TOLERATED_NS)
    }

    /// `last_ns` is when the last frame left that the cell's receipt covers, and `back_ns` when that receipt would have
    /// come if it had not been held.
    #[inline]
    pub fn note_cell(&mut self, written_ns: u64, (last_ns, back_ns): (u64, u64)) {
        let took_ns = back_ns.saturating_sub(last_ns.min(written_ns + self.hop_ns + COVERED_NS));
        self.cells += 1;
        self.sum_ns += self.excess_ns(took_ns).min(MOST_NS);
    }

    /// Gives the span's average, if any cell has arrived in it.
    pub fn end_span(&mut self, length_ns: u64, rests_ns: u64) -> Option<u64> {
        self.rests_ns = rests_ns;
        let average_ns = std::mem::take(&mut self.sum_ns).checked_div(self.cells)?;
        self.cells = 0;
        self.recent_us = blend(self.recent_us, average_ns, (length_ns, RECENT_NS));
        Some(average_ns)
    }

    pub fn recent_us(&self) -> u32 {
        self.recent_us
    }

    /// For a link that has had no receipt for so long.
    pub fn overdue_us(&self, waited_ns: u64) -> u32 {
        microseconds(self.excess_ns(waited_ns.saturating_sub(2 * self.hop_ns + COVERED_NS)))
    }
}

/// Finds what a medium's links have in common.
pub struct HostMeter {
    strain: Strain,
    /// A simulated host has none.
    canary: Option<Canary>,
    governor: Governor,
    /// Whether any link to another host has a fault.
    pub has_fault: bool,
    period_ns: u64,
    /// The latest that the next refresh is expected.
    expected_ns: u64,
    span_began_ns: u64,
    /// When the last span that counted ended.
    counted_ns: u64,
    /// The longest by which a refresh of this span was late.
    longest_ns: u64,
}

impl HostMeter {
    pub fn new(period: std::time::Duration) -> Self {
        Self {
            strain: Strain { spare: MOST_SPARE, ..Strain::default() },
            canary: None,
            governor: Governor::default(),
            has_fault: false,
            period_ns: period.as_nanos() as u64,
            expected_ns: u64::MAX,
            span_began_ns: 0,
            counted_ns: 0,
            longest_ns: 0,
        }
    }

    pub fn strain(&self) -> Strain {
        self.strain
    }

    pub fn spawn_canary(&mut self) -> std::io::Result<()> {
        Canary::spawn().map(|it| self.canary = Some(it))
    }

    pub fn load(&self) -> Load {
        self.governor.load(self.strain.is_strained()).with_fault(self.has_fault)
    }

    /// At each refresh. Gives the time at which its cells count as written: in the middle of any delay.
    pub fn note_refresh(&mut self, now_ns: u64) -> u64 {
        let expected_ns = std::mem::replace(&mut self.expected_ns, now_ns + self.period_ns);
        let late_ns = now_ns.saturating_sub(expected_ns);
        self.longest_ns = self.longest_ns.max(late_ns);
        now_ns - late_ns / 2
    }

    /// How long a datagram may wait for this medium although nothing is wrong.
    pub fn rest_ns(&self) -> u64 {
        self.period_ns
    }

    /// What a medium with too few links can tell by itself, in place of theirs.
    pub fn own_delays_ns(&self) -> Vec<u64> {
        vec![self.longest_ns.saturating_sub(TOLERATED_NS) / 2; FEWEST_LINKS]
    }

    /// Gives the length of the span, if that ends now.
    pub fn take_span(&mut self, now_ns: u64) -> Option<u64> {
        let length_ns = Some(now_ns - self.span_began_ns).filter(|&it| it >= SPAN_NS)?;
        self.span_began_ns = now_ns;
        if let Some(canary) = &mut self.canary {
            self.governor.end_span(canary.take_wait_ns(now_ns), length_ns);
            self.strain.is_full = self.governor.is_full();
            (self.strain.spare, self.strain.stolen) = canary.shares();
        }
        Some(length_ns)
    }

    /// Takes the span's average of each link that has one, and when each controller's next trigger is due.
    /// Returns whether those links were too few.
    pub fn judge(
        &mut self,
        now_ns: u64,
        mut links_ns: Vec<u64>,
        alarms_ns: impl Iterator<Item = u64>,
    ) -> bool {
        self.longest_ns = 0;
        let overdue = alarms_ns.map(|at_ns| now_ns.saturating_sub(at_ns));
        let overdue = overdue.filter(|&it| it < DOWN_NS);
        let mut triggers_ns = Vec::from_iter(overdue.map(|it| it.saturating_sub(TOLERATED_NS / 3)));
        let are_few = links_ns.len() <= FEWEST_LINKS;
        if links_ns.len() >= FEWEST_LINKS {
            let late_ns = median(&mut links_ns).max(median(&mut triggers_ns)).min(MOST_NS);
            // One large controller that keeps overrunning holds up all that read it.
            let worst_ns = triggers_ns
                .iter()
                .max()
                .filter(|&&it| it >= TOLERATED_NS / 3)
                .map_or(0, |&it| it.min(TOLERATED_NS));
            let length_ns = now_ns - std::mem::replace(&mut self.counted_ns, now_ns);
            let Strain { recent_us, usual_us, .. } = &mut self.strain;
            *recent_us = blend(*recent_us, late_ns, (length_ns, RECENT_NS));
            let late_ns = late_ns.clamp(worst_ns, MOST_FOR_USUAL_NS);
            *usual_us = blend(*usual_us, late_ns, (length_ns, USUAL_NS));
        }
        are_few
    }
}

/// Of an even number, the lower.
fn median(all: &mut [u64]) -> u64 {
    all.len().checked_sub(1).map_or(0, |last| *all.select_nth_unstable(last / 2).1)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After spans of these lengths, in which its links were so late, all in milliseconds.
    fn after(spans: &[(u64, &[u64])]) -> Strain {
        let (mut meter, mut now_ns) = (HostMeter::new(Default::default()), 0);
        for &(length_ms, links_ms) in spans {
            now_ns += length_ms * MILLISECOND_NS;
            let links_ns = links_ms.iter().map(|it| it * MILLISECOND_NS).collect();
            meter.judge(now_ns, links_ns, std::iter::empty());
        }
        meter.strain()
    }

    #[test]
    fn one_stall_of_any_length_adds_under_a_millisecond_to_the_usual_strain() {
        let strain = after(&[(100, &[0, 0]), (3_600_000, &[3_600_000; 3])]);
        assert_eq!([strain.recent_us, strain.usual_us], [80_000, 750]);
    }

    #[test]
    fn one_controller_that_keeps_overrunning_is_worth_a_handover_and_one_that_takes_half_a_tick_is_not()
     {
        let excess = |trigger_ms: u64| {
            let mut meter = HostMeter::new(Default::default());
            for span in 1..=200 {
                let (now_ns, phase_ms) = (span * SPAN_NS, span * 7 % 20);
                let large_ns =
                    now_ns - u64::from(phase_ms < trigger_ms) * phase_ms * MILLISECOND_NS;
                meter.judge(now_ns, vec![0; 3], [now_ns, now_ns, large_ns].into_iter());
            }
            (meter.strain().is_strained(), meter.strain().cost_us() > 3_000)
        };
        assert_eq!([10, 20].map(excess), [(false, false), (true, true)]);
    }

    #[test]
    fn only_what_most_links_have_in_common_is_the_hosts() {
        for links_ms in [&[90][..], &[0, 90], &[90, 0, 0], &[0, 90, 90, 0]] {
            assert_eq!(after(&[(100, links_ms); 50]), after(&[]));
        }
        assert_eq!(after(&[(100, &[20, 0, 90][..]); 50]).recent_us / 1_000, 19);
    }
}
