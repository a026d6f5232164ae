//! How well a link carries its cells, for those who ask why a run is slow.

use super::MILLISECOND_NS;
use super::pace::RoundTrip;
use super::window::Receipt;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// A datagram may wait for a medium that sleeps, so the quickest of this many round trips counts.
const PROBES: usize = 8;
/// A round trip has no more, unless it lasts over a quarter of a second.
const MOST_SENDINGS: usize = 128;

/// The worse of two compares as the greater.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize,
)]
pub struct Quality {
    /// Of the recent sendings, those that left cells for the next.
    pub full_percent: u8,
    pub round_trip_ms: u32,
    /// Of the recent frames.
    pub lost_percent: u8,
}

#[derive(Default)]
pub struct Gauge {
    /// The frame that is being timed, and when it left.
    probe: Option<(u64, u64)>,
    /// The same for the last frame of each of the latest sendings, in order.
    sendings: VecDeque<(u64, u64)>,
    round_trips_ms: [u32; PROBES],
    probes: usize,
    /// The highest frame that had arrived when each of the last two round trips ended, the latest first.
    timed: [u64; 2],
    /// A bit for each recent sending.
    full: u128,
    receipt: Receipt,
}

/// The share of the bits that are set.
pub fn percent(bits: u128) -> u8 {
    (100 * bits.count_ones() / u128::BITS) as u8
}

impl Gauge {
    /// Takes note of a sending that ended with the frame `number`.
    #[inline]
    pub fn sent(&mut self, now_ns: u64, number: u64, is_full: bool) {
        self.probe.get_or_insert((number, now_ns));
        if self.sendings.len() == MOST_SENDINGS {
            self.sendings.pop_front();
        }
        self.sendings.push_back((number, now_ns));
        self.full = self.full << 1 | u128::from(is_full);
    }

    /// `held_ms` is how long the receipt waited for a frame to ride on, which on an idle link is
    /// most of the time. It counts from the highest frame's arrival, so that is the frame to time: the probe has also waited out any pause of the peer.
    /// Gives the round trip that has just ended, if one has.
    #[inline]
    pub fn heard(&mut self, now_ns: u64, receipt: Receipt, held_ms: u16) -> Option<RoundTrip> {
        self.receipt = receipt;
        let probe = self.probe.take_if(|probe| probe.0 <= receipt.highest)?;
        let sent_ns = self.sent_ns(receipt.highest).unwrap_or(probe.1);
        let round_trip_ns = now_ns.saturating_sub(sent_ns + u64::from(held_ms) * MILLISECOND_NS);
        self.round_trips_ms[self.probes % PROBES] = (round_trip_ns / MILLISECOND_NS) as u32;
        self.probes += 1;
        let is_lossy = receipt.shows_heavy_loss_after(self.timed[1]);
        self.timed = [receipt.highest, self.timed[0]];
        Some(RoundTrip { length_ns: round_trip_ns, is_lossy })
    }

    /// When a recent frame left.
    #[inline]
    pub fn sent_ns(&self, number: u64) -> Option<u64> {
        let at = self.sendings.partition_point(|it| it.0 < number);
        let is_kept = at > 0 || self.sendings.len() < MOST_SENDINGS;
        self.sendings.get(at).filter(|_| is_kept).map(|it| it.1)
    }

    pub fn quality(&self) -> Quality {
        Quality {
            full_percent: percent(self.full),
            round_trip_ms: self.round_trips_ms.into_iter().min().unwrap_or(0),
            lost_percent: self.receipt.lost_percent(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_shows_its_quickest_round_trip_its_losses_and_its_full_bursts() {
        let (mut gauge, mut receipt) = (Gauge::default(), Receipt::default());
        for number in 1..=200 {
            let now_ms = 100 * number;
            gauge.sent(now_ms * MILLISECOND_NS, number, number % 2 == 0);
            if number % 4 != 1 {
                receipt.admit(number);
                gauge.heard((now_ms + 55 + number % 3 * 20) * MILLISECOND_NS, receipt, 25);
            }
        }
        assert_eq!(
            gauge.quality(),
            Quality { full_percent: 50, round_trip_ms: 30, lost_percent: 25 }
        );
    }
}
