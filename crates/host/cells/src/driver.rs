//! A port as a field driver holds it. Several drivers share one, and agree among themselves which
//! of the node's incoming cells each may write.

use crate::cell::{self, Version};
use crate::file::{Error, Mapping};
use port::{Cells, Layout, Sealed};
use std::path::Path;

/// It reads the node's outgoing cells and writes its incoming ones.
pub struct DriverSide {
    mapping: Mapping,
    /// The version at which each cell was last read.
    seen: Vec<Option<Version>>,
}

impl DriverSide {
    /// `layout` is the node's.
    pub fn open(path: &Path, layout: &Layout, run: u64) -> Result<Sealed<Self>, Error> {
        let Layout { outgoing: incoming, incoming: outgoing } = layout.clone();
        Ok(Sealed::new(Self::map(path, layout)?, &Layout { outgoing, incoming }, run))
    }

    /// The same, for a caller that checks the seals itself.
    pub fn map(path: &Path, layout: &Layout) -> Result<Self, Error> {
        let mapping = Mapping::open(path, layout, None)?;
        Ok(Self { mapping, seen: vec![None; layout.outgoing.len()] })
    }
}

impl Cells for DriverSide {
    #[inline]
    fn changed(&self, cell: usize) -> bool {
        let state = &self.mapping.banks.outgoing.states(self.mapping.words())[cell];
        self.seen[cell] != Some(cell::version(state))
    }

    fn read(&mut self, cell: usize, into: &mut [u8]) -> usize {
        let sample = self.mapping.banks.outgoing.cell(self.mapping.words(), cell).read(into);
        self.seen[cell] = sample.map(|(version, _)| version);
        sample.map_or(0, |(_, length)| length)
    }

    fn write(&mut self, cell: usize, bytes: &[u8]) {
        self.mapping.banks.incoming.cell(self.mapping.words(), cell).write(bytes);
    }

    fn read_back(&self, cell: usize, into: &mut [u8]) -> usize {
        let sample = self.mapping.banks.incoming.cell(self.mapping.words(), cell).read(into);
        sample.map_or(0, |(_, length)| length)
    }
}
