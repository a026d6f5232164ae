//! Where each cell lies in a port file, in words.
//!
//! ```text
//! | fingerprint, dirty bits | states out | states in | heads out | heads in | tails ... |
//! ```
//!
//! Everything that an ordinary trigger touches is at the front, so it takes few pages and cache
//! lines. A tail is touched only by a value longer than the head, and until then the sparse file
//! has no memory behind it.

use crate::cell::{Cell, WORD_BYTES, shown_slot};
use port::Layout;
use port::cache::{warm, warm_at};
use std::ops::Range;
use std::sync::atomic::AtomicU64;

const LINE_WORDS: usize = 8;

/// Cells are sized for the worst case, and usually hold under an eighth of that. A head is half a
/// cache line, one or two, so the pair of them fills whole lines.
fn head_words(words: usize) -> usize {
    let usual = 1 << (words / 8).max(1).ilog2();
    usize::clamp(usual, LINE_WORDS / 2, 2 * LINE_WORDS).min(words)
}

pub const FINGERPRINT: usize = 0;
pub const BITS: usize = u64::BITS as usize;

/// The first of a cell's two heads and of its two tails. The second follows at once.
#[derive(Clone, Copy)]
struct Place {
    head: u32,
    tail: u32,
    head_words: u16,
    tail_words: u16,
}

/// The cells of one direction.
pub struct Bank {
    states: usize,
    places: Vec<Place>,
}

impl Bank {
    pub fn len(&self) -> usize {
        self.places.len()
    }

    #[inline]
    pub fn state<'a>(&self, words: &'a [AtomicU64], cell: usize) -> &'a AtomicU64 {
        &words[self.states..][..self.len()][cell]
    }

    /// Asks the cache for every cell's place and state.
    #[inline]
    pub fn warm_states(&self, words: &[AtomicU64]) {
        warm(&self.places);
        warm(&words[self.states..][..self.len()]);
    }

    #[inline]
    pub fn warm_state(&self, words: &[AtomicU64], cell: usize) {
        warm_at(&self.places, cell);
        warm_at(words, self.states + cell);
    }

    /// Asks the cache for the head of the slot that the next read, or the next write, uses.
    #[inline]
    pub fn warm_slot(&self, words: &[AtomicU64], cell: usize, for_write: bool) {
        let Place { head, head_words, .. } = self.places[cell];
        let slot = shown_slot(self.state(words, cell)) ^ usize::from(for_write);
        let start = head as usize + slot * usize::from(head_words);
        warm_at(words, start);
        warm_at(words, start + usize::from(head_words) / 2);
    }

    #[inline(always)]
    pub fn cell<'a>(&self, words: &'a [AtomicU64], cell: usize) -> Cell<'a> {
        let place = self.places[cell];
        let pair = |start: u32, length: u16| {
            words[start as usize..][..2 * usize::from(length)].split_at(length.into())
        };
        let (heads, tails) =
            (pair(place.head, place.head_words), pair(place.tail, place.tail_words));
        Cell { state: self.state(words, cell), slots: [[heads.0, tails.0], [heads.1, tails.1]] }
    }
}

/// The map of a whole file.
pub struct Banks {
    /// One bit for each outgoing cell, set by the node and cleared by the medium.
    pub dirty: Range<usize>,
    pub outgoing: Bank,
    pub incoming: Bank,
    pub words: usize,
}

impl Banks {
    pub fn of(layout: &Layout) -> Self {
        let mut end = FINGERPRINT + 1;
        let dirty = end..end + layout.outgoing.len().div_ceil(BITS);
        end = dirty.end;
        // The two sides write different banks, so each bank starts on a cache line of its own.
        let mut banks = [&layout.outgoing, &layout.incoming].map(|cells| {
            let states = end.next_multiple_of(LINE_WORDS);
            end = states + cells.len();
            let place = |cell: &port::Cell| {
                let words = usize::from(cell.bytes).div_ceil(WORD_BYTES);
                let head_words = head_words(words) as u16;
                Place { head: 0, tail: 0, head_words, tail_words: words as u16 - head_words }
            };
            Bank { states, places: cells.iter().map(place).collect() }
        });
        for bank in &mut banks {
            end = end.next_multiple_of(LINE_WORDS);
            for place in &mut bank.places {
                place.head = reserve(&mut end, place.head_words);
            }
        }
        // Short tails share pages, rather than each taking one between two long ones.
        let mut places: Vec<_> = banks.iter_mut().flat_map(|bank| &mut bank.places).collect();
        places.sort_by_key(|place| place.tail_words);
        for place in places {
            place.tail = reserve(&mut end, place.tail_words);
        }
        let [outgoing, incoming] = banks;
        Self { dirty, outgoing, incoming, words: end }
    }
}

fn reserve(end: &mut usize, slot_words: u16) -> u32 {
    let start = u32::try_from(*end).expect("a port is smaller than 32 GiB");
    *end += 2 * usize::from(slot_words);
    start
}
