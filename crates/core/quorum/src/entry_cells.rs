//! The cells that take a writer's entries to one recorder.
//!
//! ```text
//!   first cell                  the others, as a ring
//!   | what the recorder lacks | -> | full | -> | full | -> | still growing |
//! ```
//!
//! Only the first cell follows the recorder's receipts. A full cell of the ring is written once, and
//! stays until the first has passed it, so a long round trip does not send its entries again.

use crate::beat::Beat;
use crate::epoch::Epoch;
use crate::frames::{FrameEncoder, RUN_ROOM, Rest};
use crate::tail::Tail;
use alloc::collections::VecDeque;
use core::ops::Range;
use port::Port;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct EntryCells {
    epoch: Epoch,
    /// The first entry in each cell of the ring that is in use.
    starts: VecDeque<u64>,
    /// Where in the ring those begin.
    place: usize,
}

/// The positions among `cells` cells of `count` that follow one another in the ring, from `place`.
pub(crate) fn ring(cells: usize, place: usize, count: usize) -> impl Iterator<Item = usize> {
    (place..place + count).map(move |at| 1 + at % (cells - 1))
}

impl EntryCells {
    pub fn new(cells: &Range<usize>) -> Self {
        Self { starts: VecDeque::with_capacity(cells.len()), ..Self::default() }
    }

    #[inline]
    pub fn has_empty_ring(&self) -> bool {
        self.starts.is_empty()
    }

    /// Shows as much of `tail` from `first` on as fits the ring, and returns what is left for the first cell: the end of its
    /// entries, their bytes, and where the others are. The cells of a reader that has stopped fill up and then stay as they are.
    #[inline]
    pub fn show_rest<'a>(
        &mut self,
        (port, cells): (&mut impl Port, &Range<usize>),
        encoder: &mut FrameEncoder,
        (tail, first): (&'a Tail, u64),
    ) -> (u64, &'a [u8], Rest) {
        let (end, framed) = tail.fit(first, RUN_ROOM);
        let is_dropped = first < tail.first();
        let rest = (!is_dropped && end < tail.end() && cells.len() > 1).then_some(end);
        if rest.is_some() || !self.starts.is_empty() {
            self.show_ring((port, cells), encoder, tail, rest);
        }
        let rest = match rest {
            _ if is_dropped => Rest::WithPeers,
            Some(_) => Rest::Ring(self.place as u32),
            None => Rest::NotShown,
        };
        (end, framed, rest)
    }

    /// Has the ring hold the entries `from` there on, or none.
    #[cold]
    #[inline(never)]
    fn show_ring(
        &mut self,
        (port, cells): (&mut impl Port, &Range<usize>),
        encoder: &mut FrameEncoder,
        tail: &Tail,
        from: Option<u64>,
    ) {
        let (size, old_place, old_count) = (cells.len() - 1, self.place, self.starts.len());
        let is_useful = |&from: &u64| {
            self.epoch == tail.epoch
                && self.starts.front().is_some_and(|&start| start <= from)
                && self.starts.back().is_some_and(|&start| start > from)
        };
        if let Some(from) = from.filter(is_useful) {
            while self.starts[1] <= from {
                self.starts.pop_front();
                self.place = (self.place + 1) % size;
            }
        } else {
            self.starts.clear();
            self.starts.extend(from);
            (self.epoch, self.place) = (tail.epoch, 0);
        }
        while let Some(&first) = self.starts.back() {
            let (at, (end, framed)) = (self.place + self.starts.len(), tail.fit(first, RUN_ROOM));
            let goes_on = end < tail.end() && self.starts.len() < size;
            let rest = if goes_on { Rest::Ring((at % size) as u32) } else { Rest::NotShown };
            let cell = cells.start + 1 + (at - 1) % size;
            encoder.put_run(tail, first..end, rest, Beat::default(), framed).show(port, cell);
            if !goes_on {
                break;
            }
            self.starts.push_back(end);
        }
        // An empty cell ends a reader's walk, and leaves a medium less to send again.
        let is_free = |at: &usize| (at - 1 + size - self.place) % size >= self.starts.len();
        let freed = ring(cells.len(), old_place, old_count).filter(is_free);
        freed.for_each(|at| port.show(cells.start + at, &[]));
    }
}
