//! A channel's end of one port. Both channels read one inbox, which nothing changes during a trigger, and each checks
//! the seals in it for itself. Each writes to an outbox of its own.
//!
//! ```text
//!   outbox | cell, length, sample | cell, length, sample | ..
//! ```

use alloc::boxed::Box;
use alloc::vec;
use core::ops::Range;
use port::cache::warm;
use port::{Layout, MAX_SAMPLE, Port, Seals, put_sample};
use smallvec::SmallVec;

/// Where a cell's contents begin among an inbox's bytes, their length, and how long they may grow there.
pub type Place = (u32, u16, u16);
/// A bit for each cell that has been filled since the last trigger, each cell's place, and the bytes.
pub type Samples<'a> = (&'a [u64], &'a [Place], &'a [u8]);

const HEAD_BYTES: usize = size_of::<u32>() + size_of::<u16>();
const BITS: usize = u64::BITS as usize;

/// Takes the next cell's number and its sample from an outbox.
#[inline]
pub fn take_written<'a>(outbox: &mut &'a mut [u8]) -> Option<(usize, &'a mut [u8])> {
    let &mut [a, b, c, d, low, high] = outbox.split_off_mut(..HEAD_BYTES)? else { return None };
    let sample = outbox.split_off_mut(..u16::from_le_bytes([low, high]).into())?;
    Some((u32::from_le_bytes([a, b, c, d]) as usize, sample))
}

/// A bit for each cell.
type Bits = SmallVec<[u64; 2]>;

#[derive(Clone, Debug)]
pub struct End {
    pub seals: Seals,
    /// The incoming cells that have been filled since they were last sampled.
    unread: Bits,
    /// The outgoing cells that are in the outbox, which has room for all, and the bytes that they take.
    written: Bits,
    outbox: Box<[u8]>,
    used: usize,
}

/// An [`End`] during a trigger.
pub struct Open<'a> {
    end: &'a mut End,
    places: &'a [Place],
    bytes: &'a [u8],
}

impl End {
    pub fn new(layout: &Layout, run: u64) -> Self {
        let bits = |cells: usize| Bits::from_elem(0, cells.div_ceil(BITS));
        let room = layout.outgoing.iter().map(|it| HEAD_BYTES + usize::from(it.bytes));
        Self {
            seals: Seals::new(layout, run),
            unread: bits(layout.incoming.len()),
            written: bits(layout.outgoing.len()),
            outbox: vec![0; room.sum::<usize>() + MAX_SAMPLE].into(),
            used: 0,
        }
    }

    #[inline]
    pub fn warm(&self) {
        self.seals.warm();
        warm(&self.outbox[..self.used]);
    }

    /// Empties the outbox.
    #[inline]
    pub fn open<'a>(&'a mut self, (filled, places, bytes): Samples<'a>) -> Open<'a> {
        self.unread.iter_mut().zip(filled).for_each(|(unread, filled)| *unread |= filled);
        if core::mem::take(&mut self.used) > 0 {
            self.written.fill(0);
        }
        Open { end: self, places, bytes }
    }

    #[inline]
    pub fn outbox(&mut self) -> &mut [u8] {
        &mut self.outbox[..self.used]
    }

    #[inline(never)]
    fn show(&mut self, cells: &[usize], payload: &[u8], annex: &[u8]) {
        let hash = port::hash(payload);
        for &cell in cells {
            let Some(seal) = self.seals.renew(cell, hash) else { continue };
            let (written, bit) = (&mut self.written[cell / BITS], 1 << (cell % BITS));
            if core::mem::replace(written, *written | bit) & bit != 0 {
                self.take_back(cell);
            }
            let (head, rest) = self.outbox[self.used..].split_at_mut(HEAD_BYTES);
            let length = put_sample(&mut rest[..MAX_SAMPLE], seal, payload, annex);
            let number = cell as u64 | (length as u64) << u32::BITS;
            head.copy_from_slice(&number.to_le_bytes()[..HEAD_BYTES]);
            self.used += HEAD_BYTES + length;
        }
    }

    /// Only the last write of a trigger leaves it.
    #[cold]
    #[inline(never)]
    fn take_back(&mut self, cell: usize) {
        let mut rest = &mut self.outbox[..self.used];
        let mut written = core::iter::from_fn(|| take_written(&mut rest));
        let length = written.find(|it| it.0 == cell).expect("it is written").1.len();
        let (next, length) = (self.used - rest.len(), HEAD_BYTES + length);
        self.outbox.copy_within(next..self.used, next - length);
        self.used -= length;
    }
}

impl Port for Open<'_> {
    #[inline]
    fn changed(&self, cell: usize) -> bool {
        self.end.unread[cell / BITS] >> (cell % BITS) & 1 == 1
    }

    #[inline]
    fn first_changed(&self, Range { mut start, end }: Range<usize>) -> Option<usize> {
        while start < end {
            match self.end.unread[start / BITS] >> (start % BITS) {
                0 => start = (start / BITS + 1) * BITS,
                bits => return Some(start + bits.trailing_zeros() as usize).filter(|&it| it < end),
            }
        }
        None
    }

    #[inline]
    fn sample(&mut self, cell: usize) -> Option<&[u8]> {
        self.sample_with_annex(cell).0
    }

    #[inline(never)]
    fn sample_with_annex(&mut self, cell: usize) -> (Option<&[u8]>, &[u8]) {
        self.end.unread[cell / BITS] &= !(1 << (cell % BITS));
        let (start, length, _) = self.places[cell];
        self.end.seals.open(cell, &self.bytes[start as usize..][..length.into()])
    }

    fn enter_era(&mut self, era: [u8; 8]) {
        self.end.seals.enter_era(era);
    }

    #[inline]
    fn show(&mut self, cell: usize, payload: &[u8]) {
        self.show_with_annex(cell, payload, &[]);
    }

    #[inline(always)]
    fn show_with_annex(&mut self, cell: usize, payload: &[u8], annex: &[u8]) {
        self.end.show(&[cell], payload, annex);
    }

    #[inline(always)]
    fn show_in_each(&mut self, cells: &[usize], payload: &[u8]) {
        self.end.show(cells, payload, &[]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use port::{Cell, MAX_PAYLOAD, SEAL_BYTES};

    #[test]
    fn only_the_last_write_to_each_cell_leaves_a_trigger_however_full_the_cells_are() {
        let cell = |id| Cell { id, peer: None, bytes: MAX_SAMPLE as u16 };
        let layout = Layout { outgoing: (0..70).map(cell).collect(), incoming: vec![] };
        let mut end = End::new(&layout, 1);
        let payload = |cell: usize, round: usize| vec![(cell + round) as u8; MAX_PAYLOAD - round];
        for trigger in 0..2 {
            let mut port = end.open((&[], &[], &[]));
            for round in (0..3).rev() {
                (trigger..70).for_each(|cell| port.show(cell, &payload(cell, round)));
            }
            let mut outbox = end.outbox();
            for cell in trigger..70 {
                let (written, sample) = take_written(&mut outbox).unwrap();
                assert_eq!((written, &sample[SEAL_BYTES..]), (cell, &payload(cell, 0)[..]));
            }
            assert!(outbox.is_empty());
        }
    }
}
