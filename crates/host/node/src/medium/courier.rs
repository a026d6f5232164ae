//! The routes of one link, and which of them a frame takes.
//!
//! A link through relays has two routes that share none. A frame takes the second too, unless a
//! receipt has lately shown that the first works. So a dead relay, a link that wakes from idleness
//! and a relay that comes back need no probes, and no state but one time.

use super::MILLISECOND_NS;
use super::frame::{Encoded, Envelope, Kind};

/// How long a receipt vouches for the first route: a busy link gets one in every tick, unless
/// packing and jitter part two of them by more.
const VOUCHED_NS: u64 = 60 * MILLISECOND_NS;

#[derive(Clone, Copy, Hash)]
pub struct Route {
    /// A position among the medium's packers.
    pub packer: usize,
    pub via_segment: Option<u32>,
}

#[derive(Clone, Copy, Hash)]
pub struct Courier {
    /// This medium's segment, and the peer's.
    ends: [u32; 2],
    pub first: Route,
    pub second: Option<Route>,
    /// The highest of our frames that is known to have arrived by the first route.
    delivered: u64,
    vouched_until_ns: u64,
}

impl Courier {
    pub fn new(ends: [u32; 2], first: Route, second: Option<Route>) -> Self {
        Self { ends, first, second, delivered: 0, vouched_until_ns: 0 }
    }

    pub fn renewed(self) -> Self {
        Self::new(self.ends, self.first, self.second)
    }

    /// Takes a receipt that came by the first route, with the highest frame that had gone that way.
    #[inline]
    pub fn hear(&mut self, now_ns: u64, highest: u64) {
        if highest > self.delivered {
            (self.delivered, self.vouched_until_ns) = (highest, now_ns + VOUCHED_NS);
        }
    }

    /// The packer and the envelope for each copy of a frame.
    #[inline]
    pub fn copies(
        &self,
        now_ns: u64,
        kind: Kind,
    ) -> impl Iterator<Item = (usize, Encoded)> + use<> {
        let second = (now_ns >= self.vouched_until_ns).then(|| self.by(true, kind));
        self.by(false, kind).into_iter().chain(second.flatten())
    }

    /// The same for one of the routes, if the link has it.
    #[inline]
    pub fn by(&self, is_by_second_route: bool, kind: Kind) -> Option<(usize, Encoded)> {
        let Route { packer, via_segment } =
            if is_by_second_route { self.second? } else { self.first };
        let [from_segment, to_segment] = self.ends;
        let envelope = Envelope { from_segment, to_segment, via_segment, is_by_second_route, kind };
        Some((packer, envelope.encode()))
    }
}
