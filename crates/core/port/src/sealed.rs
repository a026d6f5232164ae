//! A port that checks and makes [seals](Seals) as it copies each cell.

use crate::{Cells, Layout, MAX_SAMPLE, Port, Seals, put_sample};
use alloc::boxed::Box;
use alloc::vec;

const THOROUGH_EVERY: usize = 64;

/// Turns raw [`Cells`] into a [`Port`].
#[derive(Clone, Debug)]
pub struct Sealed<C> {
    cells: C,
    seals: Seals,
    scratch: Box<[u8]>,
    /// How many checks it has made.
    checks: usize,
}

impl<C: Cells> Sealed<C> {
    pub fn new(cells: C, layout: &Layout, run: u64) -> Self {
        let scratch = vec![0; MAX_SAMPLE].into();
        Self { cells, seals: Seals::new(layout, run), scratch, checks: 0 }
    }

    pub fn cells(&mut self) -> &mut C {
        &mut self.cells
    }

    /// Reads one of its outgoing cells back, in rotation, and panics if that is not as it was shown. A
    /// steady cell is never written again but by a new boot, and only its writer can tell that it is damaged.
    /// Now and then it checks the keys and the cells' tables too. Call it between any two triggers.
    pub fn check_next(&mut self) {
        self.checks = self.checks.wrapping_add(1);
        let is_thorough = self.checks.is_multiple_of(THOROUGH_EVERY);
        let is_intact =
            self.cells.check(is_thorough) && (!is_thorough || self.seals.are_keys_intact());
        assert!(is_intact, "the tables of this node's port are damaged");
        let cell = self.checks.checked_rem(self.seals.cells().1);
        if let Some(cell) = cell.filter(|&it| self.seals.is_shown(it)) {
            assert!(self.recall(cell).is_some(), "a cell of this node's port is damaged");
        }
    }
}

impl<C: Cells> Port for Sealed<C> {
    #[inline]
    fn changed(&self, cell: usize) -> bool {
        self.cells.changed(cell)
    }

    #[inline]
    fn sample(&mut self, cell: usize) -> Option<&[u8]> {
        self.sample_with_annex(cell).0
    }

    #[inline]
    fn sample_with_annex(&mut self, cell: usize) -> (Option<&[u8]>, &[u8]) {
        let length = self.cells.read(cell, &mut self.scratch);
        self.seals.open(cell, &self.scratch[..length])
    }

    #[inline]
    fn warm_sample(&self, cell: usize) {
        self.seals.warm_key(cell);
        self.cells.warm_incoming_cell(cell);
    }

    fn recall(&mut self, cell: usize) -> Option<&[u8]> {
        let length = self.cells.read_back(cell, &mut self.scratch);
        self.seals.open_own(cell, &self.scratch[..length])
    }

    fn enter_era(&mut self, era: [u8; 8]) {
        self.seals.enter_era(era);
    }

    #[inline]
    fn show(&mut self, cell: usize, payload: &[u8]) {
        self.show_with_annex(cell, payload, &[]);
    }

    #[inline]
    fn show_with_annex(&mut self, cell: usize, payload: &[u8], annex: &[u8]) {
        if let Some(seal) = self.seals.renew(cell, crate::hash(payload)) {
            let length = put_sample(&mut self.scratch, seal, payload, annex);
            self.cells.write(cell, &self.scratch[..length]);
        }
    }
}
