//! The end-to-end check on every cell: a 63-bit hash of the protocol, the run, the cell and the
//! payload. Between controllers it covers the era too.

use crate::cache::warm;
use crate::{Cells, Layout, MAX_PAYLOAD, NodeId, Port, annex};
use alloc::boxed::Box;
use alloc::vec;
use alloc::vec::Vec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub const SEAL_BYTES: usize = 8;
const THOROUGH_EVERY: usize = 64;
const USUAL_SAMPLE: usize = 128;

/// Turns raw [`Cells`] into a [`Port`].
#[derive(Clone, Debug)]
pub struct Sealed<C> {
    cells: C,
    incoming_keys: Vec<u64>,
    outgoing: Vec<Shown>,
    scratch: Vec<u8>,
    /// The incoming and the outgoing cells whose other end is a controller, and the era in their keys.
    links: [Box<[usize]>; 2],
    era: u64,
    /// How many checks it has made.
    checks: usize,
    /// Of all keys.
    key_sum: u64,
}

#[derive(Clone, Copy, Debug)]
struct Shown {
    key: u64,
    seal: Option<u64>,
}

impl<C: Cells> Sealed<C> {
    pub fn new(cells: C, layout: &Layout, run: u64) -> Self {
        let seed = run ^ u64::from(crate::PROTOCOL);
        let key = |cell: &crate::Cell| xxh3_64_with_seed(&cell.id.to_le_bytes(), seed);
        let shown = |cell| Shown { key: key(cell), seal: None };
        let links = [&layout.incoming, &layout.outgoing].map(|cells| {
            let is_link = |&at: &usize| {
                matches!(cells[at].peer, Some(NodeId::Controller(_) | NodeId::Standby(_)))
            };
            (0..cells.len()).filter(is_link).collect()
        });
        let mut sealed = Self {
            cells,
            links,
            era: 0,
            checks: 0,
            key_sum: 0,
            incoming_keys: layout.incoming.iter().map(key).collect(),
            outgoing: layout.outgoing.iter().map(shown).collect(),
            scratch: vec![0; SEAL_BYTES + MAX_PAYLOAD],
        };
        sealed.key_sum = sealed.sum_keys();
        sealed
    }

    fn sum_keys(&self) -> u64 {
        let outgoing = self.outgoing.iter().map(|it| it.key);
        self.incoming_keys.iter().copied().chain(outgoing).fold(0, u64::wrapping_add)
    }

    pub fn cells(&mut self) -> &mut C {
        &mut self.cells
    }

    pub fn raw(&self) -> &C {
        &self.cells
    }

    /// Whether outgoing `cell` may hold these bytes: it has not been shown yet, or they have its seal.
    pub fn may_hold(&self, cell: usize, bytes: &[u8]) -> bool {
        let Shown { key, seal } = self.outgoing[cell];
        seal.is_none() || unseal(bytes, key).is_some()
    }

    /// Reads one of its outgoing cells back, in rotation, and panics if that is not as it was shown. A
    /// steady cell is never written again but by a new boot, and only its writer can tell that it is damaged.
    /// Now and then it checks the keys and the cells' tables too. Call it between any two triggers.
    pub fn check_next(&mut self) {
        self.checks = self.checks.wrapping_add(1);
        let is_thorough = self.checks.is_multiple_of(THOROUGH_EVERY);
        let is_intact =
            self.cells.check(is_thorough) && (!is_thorough || self.sum_keys() == self.key_sum);
        assert!(is_intact, "the tables of this node's port are damaged");
        let cell = self.checks % self.outgoing.len().max(1);
        if let Some(&Shown { seal: Some(_), .. }) = self.outgoing.get(cell) {
            assert!(self.recall(cell).is_some(), "a cell of this node's port is damaged");
        }
    }

    /// Asks the cache for what sampling and showing use.
    #[inline]
    pub fn warm(&self) {
        warm(&self.incoming_keys);
        warm(&self.outgoing);
        warm(&self.scratch[..USUAL_SAMPLE]);
    }
}

#[inline]
fn seal_of(payload: &[u8], key: u64) -> u64 {
    (xxh3_64(payload) ^ key) & !u64::from(annex::FLAG)
}

#[inline]
fn unseal(sample: &[u8], key: u64) -> Option<&[u8]> {
    let (seal, payload) = annex::split(sample).0.split_first_chunk()?;
    (u64::from_le_bytes(*seal) & !u64::from(annex::FLAG) == seal_of(payload, key))
        .then_some(payload)
}

impl<C: Cells> Port for Sealed<C> {
    #[inline]
    fn changed(&self, cell: usize) -> bool {
        self.cells.changed(cell)
    }

    #[inline]
    fn sample(&mut self, cell: usize) -> Option<&[u8]> {
        let length = self.cells.read(cell, &mut self.scratch);
        unseal(&self.scratch[..length], self.incoming_keys[cell])
    }

    #[inline]
    fn sample_with_annex(&mut self, cell: usize) -> (Option<&[u8]>, &[u8]) {
        let length = self.cells.read(cell, &mut self.scratch);
        let sample = &self.scratch[..length];
        (unseal(sample, self.incoming_keys[cell]), annex::split(sample).1)
    }

    fn recall(&mut self, cell: usize) -> Option<&[u8]> {
        let length = self.cells.read_back(cell, &mut self.scratch);
        unseal(&self.scratch[..length], self.outgoing[cell].key)
    }

    fn enter_era(&mut self, era: [u8; 8]) {
        let era = u64::from_le_bytes(era);
        let change = era ^ core::mem::replace(&mut self.era, era);
        if change == 0 {
            return;
        }
        self.key_sum = self.key_sum.wrapping_sub(self.sum_keys());
        self.links[0].iter().for_each(|&cell| self.incoming_keys[cell] ^= change);
        self.links[1].iter().for_each(|&cell| {
            self.outgoing[cell] = Shown { key: self.outgoing[cell].key ^ change, seal: None };
        });
        self.key_sum = self.key_sum.wrapping_add(self.sum_keys());
    }

    #[inline]
    fn show(&mut self, cell: usize, payload: &[u8]) {
        self.show_with_annex(cell, payload, &[]);
    }

    #[inline]
    fn show_with_annex(&mut self, cell: usize, payload: &[u8], annex: &[u8]) {
        let shown = &mut self.outgoing[cell];
        let seal = seal_of(payload, shown.key);
        if shown.seal.replace(seal) != Some(seal) {
            let sealed = &mut self.scratch[..SEAL_BYTES + payload.len()];
            sealed[..SEAL_BYTES].copy_from_slice(&seal.to_le_bytes());
            sealed[SEAL_BYTES..].copy_from_slice(payload);
            let length = annex::replace(&mut self.scratch, SEAL_BYTES + payload.len(), annex);
            self.cells.write(cell, &self.scratch[..length]);
        }
    }
}
