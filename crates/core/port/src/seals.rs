//! The end-to-end check on every cell: a 63-bit hash of the protocol, the run, the cell and the
//! payload. Between controllers it covers the era too.

use crate::cache::warm;
use crate::{Layout, NodeId, annex};
use alloc::boxed::Box;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub const SEAL_BYTES: usize = 8;
/// No seal has this bit.
const UNSHOWN: u64 = annex::FLAG as u64;

/// One port's keys, and the seal that each of its outgoing cells shows.
#[derive(Clone, Debug)]
pub struct Seals {
    incoming: Box<[u64]>,
    outgoing: Box<[Shown]>,
    /// The incoming and the outgoing cells whose other end is a controller, and the era in their keys.
    links: [Box<[usize]>; 2],
    era: u64,
    /// Of all keys.
    key_sum: u64,
}

#[derive(Clone, Copy, Debug)]
struct Shown {
    key: u64,
    seal: u64,
}

impl Seals {
    pub fn new(layout: &Layout, run: u64) -> Self {
        let seed = run ^ u64::from(crate::PROTOCOL);
        let key = |cell: &crate::Cell| xxh3_64_with_seed(&cell.id.to_le_bytes(), seed);
        let links = [&layout.incoming, &layout.outgoing].map(|cells| {
            let is_link = |&at: &usize| cells[at].peer.and_then(NodeId::controller).is_some();
            (0..cells.len()).filter(is_link).collect()
        });
        let mut seals = Self {
            incoming: layout.incoming.iter().map(key).collect(),
            outgoing: layout
                .outgoing
                .iter()
                .map(|it| Shown { key: key(it), seal: UNSHOWN })
                .collect(),
            links,
            era: 0,
            key_sum: 0,
        };
        seals.key_sum = seals.sum_keys();
        seals
    }

    /// How many incoming and outgoing cells there are.
    #[inline]
    pub fn cells(&self) -> (usize, usize) {
        (self.incoming.len(), self.outgoing.len())
    }

    fn sum_keys(&self) -> u64 {
        let outgoing = self.outgoing.iter().map(|it| it.key);
        self.incoming.iter().copied().chain(outgoing).fold(0, u64::wrapping_add)
    }

    pub fn are_keys_intact(&self) -> bool {
        self.sum_keys() == self.key_sum
    }

    #[inline]
    pub fn warm(&self) {
        warm(&self.incoming);
        warm(&self.outgoing);
    }

    #[inline]
    pub fn warm_key(&self, cell: usize) {
        crate::cache::warm_at(&self.incoming, cell);
    }

    /// The payload of a sample of incoming `cell`, if that has the right seal, and its annex in any case.
    #[inline]
    pub fn open<'a>(&self, cell: usize, sample: &'a [u8]) -> (Option<&'a [u8]>, &'a [u8]) {
        unseal(sample, self.incoming[cell])
    }

    /// The payload in what outgoing `cell` holds.
    pub fn open_own<'a>(&self, cell: usize, sample: &'a [u8]) -> Option<&'a [u8]> {
        unseal(sample, self.outgoing[cell].key).0
    }

    /// Whether outgoing `cell` has been shown, by this boot and in this era.
    #[inline]
    pub fn is_shown(&self, cell: usize) -> bool {
        self.outgoing[cell].seal != UNSHOWN
    }

    /// The seal with which outgoing `cell` is to show a payload of this [`hash`]. None if it shows that already.
    #[inline]
    pub fn renew(&mut self, cell: usize, hash: u64) -> Option<[u8; SEAL_BYTES]> {
        let shown = &mut self.outgoing[cell];
        let seal = seal_of(hash, shown.key);
        (core::mem::replace(&mut shown.seal, seal) != seal).then(|| seal.to_le_bytes())
    }

    /// As [`Port::enter_era`](crate::Port::enter_era).
    pub fn enter_era(&mut self, era: [u8; 8]) {
        let era = u64::from_le_bytes(era);
        let change = era ^ core::mem::replace(&mut self.era, era);
        if change == 0 {
            return;
        }
        self.key_sum = self.key_sum.wrapping_sub(self.sum_keys());
        self.links[0].iter().for_each(|&cell| self.incoming[cell] ^= change);
        self.links[1].iter().for_each(|&cell| {
            self.outgoing[cell] = Shown { key: self.outgoing[cell].key ^ change, seal: UNSHOWN };
        });
        self.key_sum = self.key_sum.wrapping_add(self.sum_keys());
    }
}

/// Writes a sample at the front of `buffer`, and returns its length.
#[inline]
pub fn put_sample(
    buffer: &mut [u8],
    seal: [u8; SEAL_BYTES],
    payload: &[u8],
    annex: &[u8],
) -> usize {
    let length = SEAL_BYTES + payload.len();
    buffer[..SEAL_BYTES].copy_from_slice(&seal);
    buffer[SEAL_BYTES..length].copy_from_slice(payload);
    if annex.is_empty() { length } else { annex::append(buffer, length, annex) }
}

/// It is called from many places, and one copy of its code stays in the cache.
#[inline(never)]
pub fn hash(payload: &[u8]) -> u64 {
    xxh3_64(payload)
}

#[inline(always)]
fn seal_of(hash: u64, key: u64) -> u64 {
    (hash ^ key) & !UNSHOWN
}

#[inline]
fn unseal(sample: &[u8], key: u64) -> (Option<&[u8]>, &[u8]) {
    let (sealed, annex) = annex::split(sample);
    let is_sound = |&(seal, payload): &(&[u8; SEAL_BYTES], _)| {
        u64::from_le_bytes(*seal) & !UNSHOWN == seal_of(hash(payload), key)
    };
    (sealed.split_first_chunk().filter(is_sound).map(|it| it.1), annex)
}
