//! Whether a medium wakes for each datagram, or reads them all at its next refresh.
//!
//! A wake-up costs more than a datagram, and it costs the waker too. journal/fewer-visits.md has the gain and the delay.

use super::{Config, MILLISECOND_NS};

/// No datagram is kept waiting for longer.
const LONGEST_WAIT_NS: u64 = 2 * MILLISECOND_NS;
/// Arrivals are counted over a tick, within which they may be uneven.
const SPAN_NS: u64 = trace::TICK_MS as u64 * MILLISECOND_NS;
/// The kernel moves a medium towards the core of the one that wakes it. So many on one machine would queue for a few
/// cores while others idle (journal/crowded-machines.md).
const MANY_PEERS: usize = 12;
/// What the kernel charges for a datagram besides its length.
const OVERHEAD_BYTES: u64 = 1 << 10;
/// The share of the socket's buffer that may gather on average. The rest is for bursts.
const BUFFER_PARTS: u64 = 8;

pub struct Ear {
    /// None if datagrams never wait.
    period_ns: Option<u64>,
    buffer_bytes: u64,
    /// What has arrived since `counted_from_ns`.
    datagrams: u64,
    bytes: u64,
    counted_from_ns: u64,
    listens: bool,
    /// In this time, the arrivals of the last count would fill half of the buffer.
    half_full_ns: u64,
}

impl Ear {
    pub fn new(config: &Config, buffer_bytes: usize) -> Self {
        // Within one host, a hop is so short that a dense group's rate would show any wait.
        let is_networked = config.peers.iter().any(|it| it.endpoint.host != config.endpoint.host);
        let may_wait = is_networked || config.peers.len() >= MANY_PEERS;
        let period_ns = config.clock.period.as_nanos() as u64;
        Self::with(may_wait.then_some(period_ns).filter(|&it| it <= LONGEST_WAIT_NS), buffer_bytes)
    }

    fn with(period_ns: Option<u64>, buffer_bytes: usize) -> Self {
        let (buffer_bytes, listens) = (buffer_bytes as u64, true);
        let (datagrams, bytes, counted_from_ns, half_full_ns) = Default::default();
        Self { period_ns, buffer_bytes, datagrams, bytes, counted_from_ns, listens, half_full_ns }
    }

    pub fn note_arrival(&mut self, bytes: usize) {
        self.datagrams += 1;
        self.bytes += OVERHEAD_BYTES + bytes as u64;
    }

    /// It does while most refreshes would find no datagram, or more than the socket would safely hold.
    pub fn listens(&mut self, now_ns: u64) -> bool {
        let counted_ns = now_ns.saturating_sub(self.counted_from_ns);
        if let Some(period_ns) = self.period_ns.filter(|_| counted_ns >= SPAN_NS) {
            let refreshes = counted_ns / period_ns.max(1);
            self.listens = self.datagrams < refreshes / 2
                || self.bytes / refreshes > self.buffer_bytes / BUFFER_PARTS;
            self.half_full_ns =
                counted_ns.saturating_mul(self.buffer_bytes / 2) / self.bytes.max(1);
            (self.datagrams, self.bytes, self.counted_from_ns) = (0, 0, now_ns);
        }
        self.listens
    }

    /// The same for a medium that may leave refreshes out, since its host is full.
    pub fn listens_until(&mut self, now_ns: u64, refresh_ns: u64) -> bool {
        self.listens(now_ns) || refresh_ns.saturating_sub(now_ns) > self.half_full_ns
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn datagrams_gather_only_while_that_saves_wake_ups_and_the_socket_holds_them() {
        let (mut ear, mut now_ns) = (Ear::with(Some(LONGEST_WAIT_NS), 400 << 10), 0);
        let after_two_ticks = |gap_us: u64| {
            for _ in 0..=2 * SPAN_NS / (1_000 * gap_us) {
                now_ns += 1_000 * gap_us;
                ear.note_arrival(1_000);
                ear.listens(now_ns);
            }
            ear.listens(now_ns)
        };
        assert_eq!([6_000, 500, 50, 500].map(after_two_ticks), [true, false, true, false]);
        let after_a_rest = |ms: u64| ear.listens_until(now_ns, now_ns + ms * MILLISECOND_NS);
        assert_eq!([40, 60].map(after_a_rest), [false, true]);
    }
}
