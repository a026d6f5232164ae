//! What a source has counted of one input.

use alloc::vec::Vec;
use port::bytes::{MAX_VARINT, Put, Take};

/// It only grows, so a late or repeated copy tells nothing false, and none needs an acknowledgement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Watch {
    /// [Drawn](Self::draw_boot) when the count begins at zero. Never 0.
    pub boot: u64,
    /// How often the source has been silent for long enough to miss a train.
    pub lapses: u64,
    /// How often the input has changed to its safe value. A boot's first scan is no change.
    pub count: u64,
    pub reads_safe: bool,
}

/// A boot's low bits. The others name its site.
const RANDOM_BITS: u32 = 40;

impl Watch {
    pub(super) const BYTES: usize = 3 * MAX_VARINT;

    /// The drivers of one `site`, which is a hash, own an input one after another. Those of two may count side by side.
    pub fn draw_boot(site: u64, random: u64) -> u64 {
        site << RANDOM_BITS | random >> (u64::BITS - RANDOM_BITS)
    }

    pub(super) fn shares_site_with(self, boot: u64) -> bool {
        self.boot >> RANDOM_BITS == boot >> RANDOM_BITS
    }

    pub fn begin(random: u64, reads_safe: bool) -> Self {
        Self { boot: random.max(1), lapses: 0, count: 0, reads_safe }
    }

    pub fn scan(&mut self, reads_safe: bool) {
        self.count += u64::from(reads_safe && !self.reads_safe);
        self.reads_safe = reads_safe;
    }

    /// Whether it is the same watch as `earlier`, at the same scan or a later one.
    pub fn follows(self, earlier: Self) -> bool {
        let order = |it: Self| (it.lapses, it.count, !it.reads_safe);
        self.boot == earlier.boot && order(self) >= order(earlier)
    }

    /// Neighbours in a cell mostly share a boot, which then takes one byte.
    pub(super) fn put(self, last_boot: &mut u64, out: &mut Vec<u8>) {
        out.put(self.boot ^ core::mem::replace(last_boot, self.boot));
        out.put(self.lapses);
        out.put(self.count << 1 | u64::from(self.reads_safe));
    }

    #[inline]
    pub(super) fn take(last_boot: &mut u64, bytes: &mut &[u8]) -> Option<Self> {
        *last_boot ^= bytes.number::<u64>()?;
        let (lapses, count) = (bytes.number()?, bytes.number::<u64>()?);
        Some(Self { boot: *last_boot, lapses, count: count >> 1, reads_safe: count & 1 == 1 })
    }
}
