//! The three ways to hold a port: as its node, as its medium, or only to look.

use crate::bank::BITS;
use crate::cell::{self, Version};
use crate::file::{Error, Mapping, Side};
use port::Layout;
use std::path::Path;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

/// The node's side: it writes the outgoing cells and samples the incoming ones.
pub struct NodeSide {
    mapping: Mapping,
    /// The version at which each incoming cell was last read.
    seen: Vec<Version>,
}

/// No cell has this version, so each counts as changed until its first read.
const UNREAD: Version = Version::MAX;

impl NodeSide {
    pub fn open(path: &Path, layout: &Layout) -> Result<Self, Error> {
        let mapping = Mapping::open(path, layout, Some(Side::Node))?;
        let side = Self { mapping, seen: vec![UNREAD; layout.incoming.len()] };
        // The last holder may have died between a write and its dirty bit.
        (0..layout.outgoing.len()).for_each(|cell| side.mark_dirty(cell));
        Ok(side)
    }

    #[inline]
    fn mark_dirty(&self, cell: usize) {
        let dirty = &self.mapping.words()[self.mapping.banks.dirty.clone()];
        // Release: a medium that takes the bit sees the write before it.
        dirty[cell / BITS].fetch_or(1 << (cell % BITS), Release);
    }
}

impl port::Cells for NodeSide {
    #[inline]
    fn changed(&self, cell: usize) -> bool {
        let state = self.mapping.banks.incoming.state(self.mapping.words(), cell);
        cell::version(state) != self.seen[cell]
    }

    #[inline]
    fn read(&mut self, cell: usize, into: &mut [u8]) -> usize {
        let sample = self.mapping.banks.incoming.cell(self.mapping.words(), cell).read(into);
        let (version, length) = sample.unwrap_or((UNREAD, 0));
        self.seen[cell] = version;
        length
    }

    #[inline]
    fn write(&mut self, cell: usize, bytes: &[u8]) {
        self.mapping.banks.outgoing.cell(self.mapping.words(), cell).write(bytes);
        self.mark_dirty(cell);
    }
}

/// The medium's side: it collects the outgoing cells and delivers to the incoming ones.
pub struct MediumSide(Observer);

impl MediumSide {
    pub fn open(path: &Path, layout: &Layout) -> Result<Self, Error> {
        let mapping = Mapping::open(path, layout, Some(Side::Medium))?;
        Ok(Self(Observer(mapping)))
    }

    /// Names each outgoing cell written since the last call by any medium. One that died may have
    /// taken names with it, so a new medium first treats every cell as written.
    #[inline]
    pub fn take_written(&mut self, mut written: impl FnMut(usize)) {
        let mapping = &self.0.0;
        for (index, word) in mapping.words()[mapping.banks.dirty.clone()].iter().enumerate() {
            // The load leaves an idle port's cache line shared. Acquire pairs with `mark_dirty`.
            let mut bits = if word.load(Relaxed) == 0 { 0 } else { word.swap(0, Acquire) };
            while bits != 0 {
                let cell = index * BITS + bits.trailing_zeros() as usize;
                if cell < mapping.banks.outgoing.len() {
                    written(cell);
                }
                bits &= bits - 1;
            }
        }
    }

    /// As [`Observer::read`]. A writer that overtakes the read also marks the cell as written.
    #[inline]
    pub fn read(&self, cell: usize, into: &mut [u8]) -> usize {
        self.0.read(cell, into)
    }

    /// Writes incoming `cell`. Returns false, and writes nothing, if `bytes` do not fit.
    #[inline]
    pub fn deliver(&mut self, cell: usize, bytes: &[u8]) -> bool {
        let mapping = &self.0.0;
        let cell = mapping.banks.incoming.cell(mapping.words(), cell);
        let fits = bytes.len() <= cell.capacity();
        if fits {
            cell.write(bytes);
        }
        fits
    }
}

/// Reads a node's outgoing cells in place. It takes no lock, and neither side notices it.
pub struct Observer(Mapping);

impl Observer {
    pub fn open(path: &Path, layout: &Layout) -> Result<Self, Error> {
        Mapping::open(path, layout, None).map(Self)
    }

    /// Copies outgoing `cell` and returns its length: 0 if it is empty, or if its writer overtook
    /// every attempt.
    #[inline]
    pub fn read(&self, cell: usize, into: &mut [u8]) -> usize {
        let sample = self.0.banks.outgoing.cell(self.0.words(), cell).read(into);
        sample.map_or(0, |(_, length)| length)
    }

    /// The same cells with their seals checked: `sample(k)` gives the node's outgoing cell k.
    pub fn sealed(self, layout: &Layout, run: u64) -> impl port::Port + Send + use<> {
        let mirror = Layout { outgoing: Vec::new(), incoming: layout.outgoing.clone() };
        port::Sealed::new(self, &mirror, run)
    }
}

/// A port whose incoming cells are the node's outgoing ones, and which has no outgoing cell.
impl port::Cells for Observer {
    fn changed(&self, _: usize) -> bool {
        true
    }

    fn read(&mut self, cell: usize, into: &mut [u8]) -> usize {
        Observer::read(self, cell, into)
    }

    fn write(&mut self, cell: usize, _: &[u8]) {
        panic!("an observer has no outgoing cell {cell}");
    }
}
