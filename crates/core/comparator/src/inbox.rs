//! The one copy of a port's incoming cells, which both channels read.

use alloc::boxed::Box;
use alloc::vec;
use alloc::vec::Vec;
use channel::{Place, Samples};
use port::cache::warm;
use port::{Cells, MAX_SAMPLE};

/// Most cells hold far less than they might. Each has the least of these sizes that its contents have needed, so
/// that a trigger touches few pages.
const ROOMS: [usize; 4] = [32, 96, 288, MAX_SAMPLE];
const BITS: usize = u64::BITS as usize;

#[derive(Clone, Debug)]
pub struct Inbox {
    /// A bit for each cell that has been filled at this trigger.
    filled: Box<[u64]>,
    places: Box<[Place]>,
    /// Its capacity lets every cell grow through all of [`ROOMS`].
    bytes: Vec<u8>,
}

impl Inbox {
    pub fn new(cells: usize) -> Self {
        Self {
            filled: vec![0; cells.div_ceil(BITS)].into(),
            places: vec![Place::default(); cells].into(),
            bytes: Vec::with_capacity(cells * ROOMS.iter().sum::<usize>()),
        }
    }

    #[inline]
    pub fn warm(&self) {
        warm(&self.filled);
        warm(&self.places);
    }

    #[inline]
    pub fn samples(&self) -> Samples<'_> {
        (&self.filled, &self.places, &self.bytes)
    }

    /// Notes which cells have changed.
    #[inline]
    pub fn look(&mut self, cells: &(impl Cells + ?Sized)) {
        for (index, filled) in self.filled.iter_mut().enumerate() {
            *filled = cells.changes(index * BITS..self.places.len().min((index + 1) * BITS));
        }
    }

    /// Copies those.
    #[inline]
    pub fn sample(&mut self, cells: &mut (impl Cells + ?Sized), scratch: &mut [u8]) {
        for index in 0..self.filled.len() {
            let mut bits = self.filled[index];
            while bits != 0 {
                let cell = index * BITS + bits.trailing_zeros() as usize;
                let length = cells.read(cell, scratch);
                self.fill(cell, &scratch[..length]);
                bits &= bits - 1;
            }
        }
    }

    /// After that, reads the cell whose `turn` it is in any case, since its last read may have been faulty.
    #[inline]
    pub fn reread(&mut self, cells: &mut (impl Cells + ?Sized), turn: usize, scratch: &mut [u8]) {
        let Some(cell) = turn.checked_rem(self.places.len()) else { return };
        let length = cells.read(cell, scratch);
        if scratch[..length] != *self.get(cell) {
            self.fill(cell, &scratch[..length]);
            self.filled[cell / BITS] |= 1 << (cell % BITS);
        }
    }

    #[inline]
    fn get(&self, cell: usize) -> &[u8] {
        let (start, length, _) = self.places[cell];
        &self.bytes[start as usize..][..length.into()]
    }

    #[inline]
    fn fill(&mut self, cell: usize, bytes: &[u8]) {
        if bytes.len() > usize::from(self.places[cell].2) {
            self.make_room(cell, bytes.len());
        }
        let (start, length, _) = &mut self.places[cell];
        *length = bytes.len() as u16;
        self.bytes[*start as usize..][..bytes.len()].copy_from_slice(bytes);
    }

    #[cold]
    #[inline(never)]
    fn make_room(&mut self, cell: usize, bytes: usize) {
        let room = ROOMS[ROOMS.partition_point(|&room| room < bytes)];
        self.places[cell] = (self.bytes.len() as u32, 0, room as u16);
        self.bytes.resize(self.bytes.len() + room, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cells_that_grow_byte_by_byte_keep_their_contents_and_need_no_more_memory() {
        let mut inbox = Inbox::new(3);
        let capacity = inbox.bytes.capacity();
        for length in 0..=MAX_SAMPLE {
            let contents = |cell: usize| vec![(cell + length) as u8; length];
            (0..3).for_each(|cell| inbox.fill(cell, &contents(cell)));
            (0..3).for_each(|cell| assert_eq!(inbox.get(cell), contents(cell)));
        }
        assert_eq!(inbox.bytes.capacity(), capacity);
    }
}
