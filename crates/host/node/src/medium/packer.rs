//! The datagrams for one next hop.
//!
//! A network costs by the datagram. So frames of all links that leave by this hop, and those that
//! are only passed on, share datagrams, which leave at most once in the hop's period. A frame that
//! comes after a quiet period waits for nothing, and nor does a cell that the plan calls prompt.

use super::frame::MAX_DATAGRAM;
use super::inspection::{Finding, finding};
use super::{NextHop, Wire};
use port::bytes::Put;
use std::net::SocketAddr;
use std::time::Duration;
use trace::TICK_MS;

/// The most datagrams at one refresh. A default socket buffer holds about 90 short ones.
const BURST: usize =
    port::MAX_CELLS_A_TICK / (TICK_MS as usize / BURST_PERIOD.as_millis() as usize);
/// Long datagrams get the bytes of a burst of short ones for each this much of the medium's period.
const BURST_PERIOD: Duration = Duration::from_millis(2);

pub struct Packer {
    pub plan: NextHop,
    /// The link that ends at this hop, and knows its address.
    pub link: usize,
    /// The links whose first route begins here. They take turns to be the first.
    pub senders: std::collections::VecDeque<usize>,
    /// The most bytes in a datagram.
    pub datagram: usize,
    refresh: Duration,
    /// The most datagrams at one turn.
    burst: usize,
    /// The datagrams that wait, one after another, and where each but the last ends.
    bytes: Vec<u8>,
    ends: Vec<usize>,
    turn_ns: u64,
    /// No sender has anything before this time. Each report brings it forward, so damage to it costs little.
    expected_ns: u64,
}

impl Packer {
    pub fn new(plan: NextHop, link: usize, datagram: usize, refresh: Duration) -> Self {
        let (senders, burst, bytes, ends, turn_ns, expected_ns) = Default::default();
        let mut packer = Self {
            plan,
            link,
            senders,
            datagram,
            refresh,
            burst,
            bytes,
            ends,
            turn_ns,
            expected_ns,
        };
        packer.share_buffer(0);
        packer
    }

    /// A medium on this host has a socket buffer like ours, of which this one may fill `bytes`.
    pub fn share_buffer(&mut self, bytes: usize) {
        let periods = self.refresh.div_duration_f64(BURST_PERIOD).max(1.0) as usize;
        self.burst = BURST.min(bytes.max(periods * BURST * MAX_DATAGRAM) / self.datagram);
    }

    pub fn inspect(&self, now_ns: u64) -> Finding {
        let senders = self.senders.iter().fold(self.senders.len(), |sum, &it| sum.wrapping_add(it));
        let constants = (self.plan, self.link, self.datagram, self.refresh, self.burst, senders);
        finding(
            u128::from(self.turn_ns.saturating_sub(now_ns)) <= self.plan.period.as_nanos(),
            constants,
        )
    }

    pub fn has_turn(&self, now_ns: u64) -> bool {
        now_ns >= self.turn_ns
    }

    /// One of its senders may have a frame from this time on.
    #[inline]
    pub fn expect(&mut self, at_ns: u64) {
        self.expected_ns = self.expected_ns.min(at_ns);
    }

    /// Whether its senders are to take a turn. Each must then say again what to [expect](Self::expect).
    #[inline]
    pub fn calls_senders(&mut self, now_ns: u64) -> bool {
        let calls = now_ns >= self.turn_ns.max(self.expected_ns);
        if calls {
            self.expected_ns = u64::MAX;
        }
        calls
    }

    /// Gives it a turn at once.
    pub fn hurry(&mut self) {
        self.turn_ns = 0;
    }

    fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Whether a further frame might not fit this turn.
    pub fn is_full(&self) -> bool {
        !self.is_empty() && self.ends.len() + 1 >= self.burst
    }

    /// What is left of the last datagram.
    pub fn room(&self) -> usize {
        self.datagram - (self.bytes.len() - self.ends.last().unwrap_or(&0))
    }

    /// Adds a frame, and gives the place for its message of `length` bytes. Drops it if the turn is full.
    #[inline]
    pub fn add(&mut self, envelope: &[u8], length: usize) -> Option<&mut [u8]> {
        let needed = envelope.len() + 2 + length;
        if needed > self.room() {
            if self.is_full() || needed > self.datagram {
                return None;
            }
            self.ends.push(self.bytes.len());
        }
        self.bytes.extend_from_slice(envelope);
        self.bytes.put(length);
        let start = self.bytes.len();
        self.bytes.resize(start + length, 0);
        Some(&mut self.bytes[start..])
    }

    pub fn copy(&mut self, envelope: &[u8], message: &[u8]) {
        self.add(envelope, message.len()).into_iter().for_each(|it| it.copy_from_slice(message));
    }

    /// Sends all that waits. A full turn had no datagram to save, so the next may follow at once.
    pub fn flush(&mut self, now_ns: u64, to: Option<SocketAddr>, wire: &mut impl Wire) {
        if self.is_empty() {
            return;
        }
        // Half a refresh early, so that a refresh that is on time may follow one that was late.
        let wait = self.plan.period.saturating_sub(self.refresh / 2);
        let is_spaced = self.plan.period > self.refresh && !self.is_full();
        self.turn_ns = if is_spaced { now_ns + wait.as_nanos() as u64 } else { 0 };
        let mut start = 0;
        for end in self.ends.drain(..).chain([self.bytes.len()]) {
            to.inspect(|&to| wire(to, &self.bytes[start..end]));
            start = end;
        }
        self.bytes.clear();
    }
}
