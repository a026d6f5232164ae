//! The three ways to hold a port: as its node, as its medium, or only to look.

use crate::bank::GROUP;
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
        // The last holder may have died between a write and its tally.
        (0..layout.outgoing.len()).step_by(GROUP).for_each(|cell| side.tally(cell));
        Ok(side)
    }

    /// Starts to fetch every changed cell into the processor's cache, so that the misses overlap.
    pub fn warm(&self) {
        let (words, bank) = (self.mapping.words(), &self.mapping.banks.incoming);
        for (cell, (state, &seen)) in bank.states(words).iter().zip(&self.seen).enumerate() {
            if seen != UNREAD && cell::version(state) != seen {
                bank.cell(words, cell).warm();
            }
        }
    }

    /// A plain store, as there is one writer. A locked instruction would wait for the write's misses.
    #[inline]
    fn tally(&self, cell: usize) {
        let tally = &self.mapping.words()[self.mapping.banks.tallies.clone()][cell / GROUP];
        // Release: a medium that sees the new tally sees the write before it.
        tally.store(tally.load(Relaxed).wrapping_add(1), Release);
    }
}

impl port::Cells for NodeSide {
    #[inline]
    fn changed(&self, cell: usize) -> bool {
        let state = &self.mapping.banks.incoming.states(self.mapping.words())[cell];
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
        self.tally(cell);
    }
}

/// The medium's side: it collects the outgoing cells and delivers to the incoming ones.
pub struct MediumSide {
    port: Observer,
    /// Each group's tally, and each outgoing cell's version, at the last look.
    tallies: Vec<u64>,
    seen: Vec<Version>,
}

impl MediumSide {
    pub fn open(path: &Path, layout: &Layout) -> Result<Self, Error> {
        let mapping = Mapping::open(path, layout, Some(Side::Medium))?;
        let (tallies, seen) =
            (vec![0; mapping.banks.tallies.len()], vec![UNREAD; layout.outgoing.len()]);
        Ok(Self { port: Observer(mapping), tallies, seen })
    }

    /// Names each outgoing cell that has been written since the last call, and starts to fetch it
    /// into the processor's cache. Once a node has opened the port, the first call names them all.
    #[inline]
    pub fn take_written(&mut self, mut written: impl FnMut(usize)) {
        let (words, banks) = (self.port.0.words(), &self.port.0.banks);
        for (group, (tally, last)) in
            words[banks.tallies.clone()].iter().zip(&mut self.tallies).enumerate()
        {
            // Acquire: pairs with `NodeSide::tally`.
            let tally = tally.load(Acquire);
            if std::mem::replace(last, tally) == tally {
                continue;
            }
            let states = banks.outgoing.states(words);
            for cell in group * GROUP..states.len().min((group + 1) * GROUP) {
                let version = cell::version(&states[cell]);
                if std::mem::replace(&mut self.seen[cell], version) != version {
                    banks.outgoing.cell(words, cell).warm();
                    written(cell);
                }
            }
        }
    }

    /// As [`Observer::read`]. A writer that overtakes the read also marks the cell as written.
    #[inline]
    pub fn read(&self, cell: usize, into: &mut [u8]) -> usize {
        self.port.read(cell, into)
    }

    /// Writes incoming `cell`. Returns false, and writes nothing, if `bytes` do not fit.
    #[inline]
    pub fn deliver(&mut self, cell: usize, bytes: &[u8]) -> bool {
        let mapping = &self.port.0;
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
