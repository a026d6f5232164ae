//! Where each cell lies in a port file, in words.
//!
//! ```text
//! | fingerprint, alarm, load, dirty bits, pulse | states out | states in | heads out | heads in | tails ... |
//! ```
//!
//! Everything that an ordinary trigger touches is at the front, so it takes few pages and cache
//! lines. A tail is touched only by a value longer than the head, and until then the sparse file
//! has no memory behind it.

use crate::cell::{Cell, WORD_BYTES, shown};
use crate::claim::claim;
use port::Layout;
use port::cache::warm_at;
use std::ops::Range;
use std::sync::atomic::AtomicU64;

const LINE_WORDS: usize = 8;

/// Cells are sized for the worst case, and usually hold under an eighth of that. A head is one
/// cache line or two: a value that spills from it touches another page.
fn head_words(words: usize) -> usize {
    (words / 8).next_power_of_two().clamp(LINE_WORDS, 2 * LINE_WORDS).min(words)
}

pub const FINGERPRINT: usize = 0;
/// When the node next triggers, or zero.
pub const ALARM: usize = 1;
/// What the medium says of its host.
pub const LOAD: usize = 2;
pub const BITS: usize = u64::BITS as usize;

/// Where a cell is in its port: its state, and the first of its two heads and of its two tails. The
/// second follows at once.
#[derive(Clone, Copy, Hash)]
pub struct Place {
    state: u32,
    head: u32,
    tail: u32,
    head_words: u16,
    tail_words: u16,
}

impl Place {
    /// The most bytes that the cell holds.
    #[inline(always)]
    pub fn capacity(self) -> usize {
        usize::from(self.head_words + self.tail_words) * WORD_BYTES
    }

    #[inline(always)]
    pub(crate) fn cell(self, words: &[AtomicU64]) -> Cell<'_> {
        let pair = |start: u32, length: u16| {
            words[start as usize..][..2 * usize::from(length)].split_at(length.into())
        };
        let (heads, tails) = (pair(self.head, self.head_words), pair(self.tail, self.tail_words));
        Cell { state: &words[self.state as usize], slots: [[heads.0, tails.0], [heads.1, tails.1]] }
    }

    /// Asks the cache for what the next read copies. It waits for the state.
    #[inline(always)]
    pub(crate) fn warm_read(self, words: &[AtomicU64]) {
        let (slot, bytes) = shown(&words[self.state as usize]);
        self.lines(slot, bytes, |word| warm_at(words, word));
    }

    /// Asks the cache for what the next write fills, if that is as long as the last.
    #[inline(always)]
    pub(crate) fn warm_write(self, words: &[AtomicU64]) {
        let (slot, bytes) = shown(&words[self.state as usize]);
        self.lines(slot ^ 1, bytes, |word| claim(words, word));
    }

    /// Asks the cache for the state, to write it.
    #[inline(always)]
    pub(crate) fn claim_state(self, words: &[AtomicU64]) {
        claim(words, self.state as usize);
    }

    /// Visits a word in each line of the first `bytes` of a slot.
    #[inline(always)]
    fn lines(self, slot: usize, bytes: usize, visit: impl Fn(usize)) {
        let (used, head_words) = (bytes.div_ceil(WORD_BYTES), usize::from(self.head_words));
        let head = self.head as usize + slot * head_words;
        visit(head);
        if used > LINE_WORDS {
            visit(head + LINE_WORDS);
            let tail = self.tail as usize + slot * usize::from(self.tail_words);
            (tail..tail + used.saturating_sub(head_words)).step_by(LINE_WORDS).for_each(visit);
        }
    }
}

/// The cells of one direction.
#[derive(Hash)]
pub struct Bank {
    states: usize,
    pub places: Vec<Place>,
}

impl Bank {
    pub fn len(&self) -> usize {
        self.places.len()
    }

    #[inline]
    pub fn states<'a>(&self, words: &'a [AtomicU64]) -> &'a [AtomicU64] {
        &words[self.states..][..self.len()]
    }

    /// Asks the cache for every state, to write it.
    #[inline]
    pub fn claim_states(&self, words: &[AtomicU64]) {
        (0..self.len()).step_by(LINE_WORDS).for_each(|cell| claim(words, self.states + cell));
    }

    #[inline(always)]
    pub fn cell<'a>(&self, words: &'a [AtomicU64], cell: usize) -> Cell<'a> {
        self.places[cell].cell(words)
    }
}

/// The map of a whole file.
#[derive(Hash)]
pub struct Banks {
    /// One bit for each outgoing cell, set by the node and cleared by the medium.
    pub dirty: Range<usize>,
    /// A word that the node changes at each trigger.
    pub pulse: usize,
    pub outgoing: Bank,
    pub incoming: Bank,
    pub words: usize,
}

impl Banks {
    pub fn of(layout: &Layout) -> Self {
        let mut end = LOAD + 1;
        let dirty = end..end + layout.outgoing.len().div_ceil(BITS);
        let pulse = dirty.end;
        end = pulse + 1;
        // The two sides write different banks, so each bank starts on a cache line of its own.
        let mut banks = [&layout.outgoing, &layout.incoming].map(|cells| {
            let states = end.next_multiple_of(LINE_WORDS);
            end = states + cells.len();
            let place = |(state, cell): (usize, &port::Cell)| {
                let words = usize::from(cell.bytes).div_ceil(WORD_BYTES);
                let head_words = head_words(words) as u16;
                let tail_words = words as u16 - head_words;
                Place { state: state as u32, head: 0, tail: 0, head_words, tail_words }
            };
            Bank { states, places: (states..).zip(cells).map(place).collect() }
        });
        // A node needs the later cells of a group only now and then, so they keep off the busy pages.
        let mut heads = Vec::new();
        for (side, cells) in [&layout.outgoing, &layout.incoming].into_iter().enumerate() {
            let groups = cells.chunk_by(|a, b| (a.peer, a.bytes) == (b.peer, b.bytes));
            let ranks = groups.flat_map(|group| 0..group.len()).enumerate();
            heads.extend(ranks.map(|(cell, rank)| (rank, side, cells[cell].bytes, cell)));
        }
        heads.sort_unstable();
        for (_, side, _, cell) in heads {
            let place = &mut banks[side].places[cell];
            end = end.next_multiple_of(LINE_WORDS);
            place.head = reserve(&mut end, place.head_words);
        }
        // Short tails share pages, rather than each taking one between two long ones.
        let mut places: Vec<_> = banks.iter_mut().flat_map(|bank| &mut bank.places).collect();
        places.sort_by_key(|place| place.tail_words);
        for place in places {
            place.tail = reserve(&mut end, place.tail_words);
        }
        let [outgoing, incoming] = banks;
        Self { dirty, pulse, outgoing, incoming, words: end }
    }
}

fn reserve(end: &mut usize, slot_words: u16) -> u32 {
    let start = u32::try_from(*end).expect("a port is smaller than 32 GiB");
    *end += 2 * usize::from(slot_words);
    start
}
