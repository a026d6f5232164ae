//! A channel's own copy of one port. Nothing changes it during a trigger, so both channels see the same samples.

use alloc::boxed::Box;
use alloc::vec;
use alloc::vec::Vec;
use port::cache::warm;
use port::{Cells, Layout, MAX_PAYLOAD, SEAL_BYTES};

/// Most cells hold far less than they might. Each has the least of these sizes that its contents have needed, so
/// that a trigger touches few pages.
const ROOMS: [usize; 4] = [32, 96, 288, SEAL_BYTES + MAX_PAYLOAD];

#[derive(Clone, Debug)]
pub struct Mailbox {
    incoming: Copies,
    outgoing: Copies,
    /// The outgoing cells of this trigger, in the order of their first writes.
    written: Vec<u32>,
}

#[derive(Clone, Debug)]
struct Copies {
    slots: Box<[Slot]>,
    /// Its capacity lets every cell grow through all of [`ROOMS`].
    bytes: Vec<u8>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Slot {
    start: u32,
    length: u16,
    /// How many of [`ROOMS`] it has reached.
    rooms: u8,
    /// Whether it has been filled since it was last read, or sent.
    is_new: bool,
}

impl Copies {
    fn new(cells: usize) -> Self {
        let bytes = Vec::with_capacity(cells * ROOMS.iter().sum::<usize>());
        Self { slots: vec![Slot::default(); cells].into(), bytes }
    }

    #[inline]
    fn warm_contents(&self) {
        (0..self.slots.len()).for_each(|cell| warm(self.get(cell)));
    }

    #[inline]
    fn get(&self, cell: usize) -> &[u8] {
        let Slot { start, length, .. } = self.slots[cell];
        &self.bytes[start as usize..][..length.into()]
    }

    #[inline]
    fn copy(&self, cell: usize, into: &mut [u8]) -> usize {
        let bytes = self.get(cell);
        into[..bytes.len()].copy_from_slice(bytes);
        bytes.len()
    }

    #[inline]
    fn fill(&mut self, cell: usize, bytes: &[u8]) -> &mut Slot {
        let slot = &mut self.slots[cell];
        if bytes.len() > ROOMS[..slot.rooms.into()].last().copied().unwrap_or(0) {
            let room = ROOMS.partition_point(|&room| room < bytes.len());
            (slot.start, slot.rooms) = (self.bytes.len() as u32, room as u8 + 1);
            self.bytes.resize(self.bytes.len() + ROOMS[room], 0);
        }
        slot.length = bytes.len() as u16;
        self.bytes[slot.start as usize..][..bytes.len()].copy_from_slice(bytes);
        slot
    }
}

impl Mailbox {
    /// `left` copies what an outgoing cell holds already.
    pub fn new(layout: &Layout, left: impl Fn(usize, &mut [u8]) -> usize) -> Self {
        let cells = layout.outgoing.len();
        let (mut outgoing, mut bytes) = (Copies::new(cells), [0; SEAL_BYTES + MAX_PAYLOAD]);
        for cell in 0..cells {
            let length = left(cell, &mut bytes);
            outgoing.fill(cell, &bytes[..length]);
        }
        let incoming = Copies::new(layout.incoming.len());
        Self { incoming, outgoing, written: Vec::with_capacity(cells) }
    }

    /// What an observer sees: a port whose incoming cells are this one's outgoing cells.
    pub fn observed(&self, layout: &Layout) -> (Self, Layout) {
        let (incoming, outgoing) = (self.outgoing.clone(), Copies::new(0));
        let layout = Layout { outgoing: Vec::new(), incoming: layout.outgoing.clone() };
        (Self { incoming, outgoing, written: Vec::new() }, layout)
    }

    #[inline]
    pub fn cells(&self) -> (usize, usize) {
        (self.incoming.slots.len(), self.outgoing.slots.len())
    }

    #[inline]
    pub fn warm(&self) {
        warm(&self.incoming.slots);
        warm(&self.outgoing.slots);
        warm(&self.written);
    }

    /// It waits for what [`Self::warm`] asks for.
    #[inline]
    pub fn warm_contents(&self) {
        self.incoming.warm_contents();
        self.outgoing.warm_contents();
    }

    #[inline]
    pub fn deliver(&mut self, cell: usize, bytes: &[u8]) {
        self.incoming.fill(cell, bytes).is_new = true;
    }

    #[inline]
    pub fn delivered(&self, cell: usize) -> &[u8] {
        self.incoming.get(cell)
    }

    #[inline]
    pub fn written(&self, nth: usize) -> Option<(usize, &[u8])> {
        self.written.get(nth).map(|&cell| (cell as usize, self.outgoing.get(cell as usize)))
    }

    #[inline]
    pub fn forget_written(&mut self) {
        self.written.drain(..).for_each(|cell| self.outgoing.slots[cell as usize].is_new = false);
    }
}

impl Cells for Mailbox {
    #[inline]
    fn changed(&self, cell: usize) -> bool {
        self.incoming.slots[cell].is_new
    }

    #[inline]
    fn read(&mut self, cell: usize, into: &mut [u8]) -> usize {
        self.incoming.slots[cell].is_new = false;
        self.incoming.copy(cell, into)
    }

    #[inline]
    fn write(&mut self, cell: usize, bytes: &[u8]) {
        if !core::mem::replace(&mut self.outgoing.fill(cell, bytes).is_new, true) {
            self.written.push(cell as u32);
        }
    }

    fn read_back(&self, cell: usize, into: &mut [u8]) -> usize {
        self.outgoing.copy(cell, into)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cells_that_grow_byte_by_byte_keep_their_contents_and_need_no_more_memory() {
        let mut copies = Copies::new(3);
        let capacity = copies.bytes.capacity();
        for length in 0..=SEAL_BYTES + MAX_PAYLOAD {
            let contents = |cell: usize| vec![(cell + length) as u8; length];
            (0..3).for_each(|cell| _ = copies.fill(cell, &contents(cell)));
            (0..3).for_each(|cell| assert_eq!(copies.get(cell), contents(cell)));
        }
        assert_eq!(copies.bytes.capacity(), capacity);
    }
}
