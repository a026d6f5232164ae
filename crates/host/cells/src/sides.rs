//! The three ways to hold a port: as its node, as its medium, or only to look.

use crate::bank::{ALARM, BITS, LOAD, Place};
use crate::cell::{self, Version};
use crate::claim::claim;
use crate::file::{Error, Mapping, Side};
use port::Layout;
use port::cache::{warm, warm_at};
use rustc_hash::FxBuildHasher;
use rustix::thread::futex;
use std::hash::BuildHasher;
use std::num::NonZero;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

/// The node's side: it writes the outgoing cells and samples the incoming ones.
pub struct NodeSide {
    mapping: Mapping,
    /// The version at which each incoming cell was last read.
    seen: Vec<Version>,
    /// A bit for each outgoing cell that the latest batch wrote.
    batch: Vec<u64>,
    in_batch: bool,
    /// Of the mapping.
    digest: u64,
}

/// No cell has this version, so each counts as changed until its first read.
const UNREAD: Version = Version::MAX;

impl NodeSide {
    pub fn open(path: &Path, layout: &Layout) -> Result<Self, Error> {
        let mapping = Mapping::open(path, layout, Some(Side::Node))?;
        let (seen, batch) =
            (vec![UNREAD; layout.incoming.len()], vec![0; mapping.banks.dirty.len()]);
        let digest = FxBuildHasher.hash_one(&mapping);
        let side = Self { mapping, seen, batch, in_batch: false, digest };
        // The last holder may have died between a write and its dirty bit.
        (0..layout.outgoing.len())
            .for_each(|cell| side.mark_dirty(cell / BITS, 1 << (cell % BITS)));
        Ok(side)
    }

    /// Asks the cache for what tells which cells have changed.
    #[inline]
    pub fn warm_incoming(&self) {
        warm(self.mapping.banks.incoming.states(self.mapping.words()));
        warm(&self.seen);
    }

    /// Asks the cache for the other tables.
    #[inline]
    pub fn warm(&self) {
        let (words, banks) = (self.mapping.words(), &self.mapping.banks);
        claim(words, banks.dirty.start);
        banks.outgoing.claim_states(words);
        warm(&banks.incoming.places);
        warm(&banks.outgoing.places);
        warm(&self.batch);
    }

    /// Until [`Self::end_batch`], the medium is not told of writes. Telling it takes a locked
    /// instruction, which would wait for each write's cache misses in turn.
    ///
    /// Also asks the cache for the cells of the last batch.
    #[inline]
    pub fn begin_batch(&mut self) {
        self.end_batch();
        let (words, banks) = (self.mapping.words(), &self.mapping.banks);
        for (index, written) in self.batch.iter_mut().enumerate() {
            let cells = cells_of(index, std::mem::take(written));
            cells.for_each(|cell| banks.outgoing.places[cell].warm_write(words));
        }
        self.in_batch = true;
    }

    #[inline]
    pub fn end_batch(&mut self) {
        if std::mem::take(&mut self.in_batch) {
            let written = self.batch.iter().enumerate().filter(|(_, bits)| **bits != 0);
            written.for_each(|(index, &bits)| self.mark_dirty(index, bits));
        }
    }

    /// Says that the node will neither write nor sample before this time of the monotonic clock.
    /// The medium judges by that whether the node is late, and a node need not say it.
    #[inline]
    pub fn set_alarm(&self, at_ns: u64) {
        // Release: a medium that sees it sees the dirty bits of the trigger before.
        self.mapping.words()[ALARM].store(at_ns, Release);
    }

    /// Sleeps until the medium has news for the node, from the first of these times of the monotonic clock on, and at the
    /// most until the second.
    pub fn await_news(&self, from_ns: u64, until_ns: u64) {
        // The kernel compares only 32 bits with those of an alarm that has rung.
        let (alarm, from_ns) = (&self.mapping.words()[ALARM], from_ns | 1);
        self.set_alarm(from_ns);
        let expected =
            u32::from_ne_bytes(*from_ns.to_ne_bytes().first_chunk().expect("it has eight"));
        let until = Duration::from_nanos(until_ns).try_into().expect("that is under 600 years");
        let flags = futex::Flags::empty();
        _ = futex::wait_bitset(as_futex(alarm), flags, expected, Some(&until), NonZero::<u32>::MAX);
    }

    /// The latest [`MediumSide::set_load`], or zero.
    #[inline]
    pub fn load(&self) -> u64 {
        self.mapping.words()[LOAD].load(Relaxed)
    }

    /// Shows [observers](Observer::pulse) that the node's loop goes round.
    #[inline]
    pub fn beat(&self) {
        let pulse = &self.mapping.words()[self.mapping.banks.pulse];
        pulse.store(pulse.load(Relaxed).wrapping_add(1), Relaxed);
    }

    /// Whether its map of the file is as it was made.
    pub fn is_intact(&self) -> bool {
        FxBuildHasher.hash_one(&self.mapping) == self.digest
    }

    #[inline]
    fn mark_dirty(&self, index: usize, bits: u64) {
        let dirty = &self.mapping.words()[self.mapping.banks.dirty.clone()];
        // Release: a medium that takes the bit sees the write before it.
        dirty[index].fetch_or(bits, Release);
    }
}

impl port::Cells for NodeSide {
    #[inline]
    fn changed(&self, cell: usize) -> bool {
        let state = &self.mapping.banks.incoming.states(self.mapping.words())[cell];
        cell::version(state) != self.seen[cell]
    }

    #[inline]
    fn changes(&self, cells: Range<usize>) -> u64 {
        let (words, bank, first) =
            (self.mapping.words(), &self.mapping.banks.incoming, cells.start);
        let states = bank.states(words)[cells.clone()].iter().zip(&self.seen[cells]);
        let bits = states
            .rfold(0, |bits, (state, &seen)| bits << 1 | u64::from(cell::version(state) != seen));
        cells_of(0, bits).for_each(|cell| bank.places[first + cell].warm_read(words));
        bits
    }

    #[inline]
    fn warm_incoming_cell(&self, cell: usize) {
        self.mapping.banks.incoming.places[cell].warm_read(self.mapping.words());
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
        let (index, bit) = (cell / BITS, 1 << (cell % BITS));
        if self.in_batch {
            self.batch[index] |= bit;
        } else {
            self.mark_dirty(index, bit);
        }
    }

    fn read_back(&self, cell: usize, into: &mut [u8]) -> usize {
        let sample = self.mapping.banks.outgoing.cell(self.mapping.words(), cell).read(into);
        sample.map_or(0, |(_, length)| length)
    }

    fn check(&mut self, is_thorough: bool) -> bool {
        self.beat();
        self.end_batch();
        !is_thorough || self.is_intact()
    }
}

/// A word's first half, for the kernel alone to read.
#[allow(unsafe_code)]
fn as_futex(word: &AtomicU64) -> &AtomicU32 {
    // SAFETY: that half is aligned, and lives as long as the word. No code here reads or writes through the result.
    unsafe { AtomicU32::from_ptr(word.as_ptr().cast()) }
}

/// The cells that `bits` name in word number `index` of a set.
#[inline]
fn cells_of(index: usize, mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lowest = NonZero::new(bits)?.trailing_zeros();
        bits &= bits - 1;
        Some(index * BITS + lowest as usize)
    })
}

/// The medium's side: it collects the outgoing cells and delivers to the incoming ones.
#[derive(Hash)]
pub struct MediumSide(Observer);

impl MediumSide {
    pub fn open(path: &Path, layout: &Layout) -> Result<Self, Error> {
        let mapping = Mapping::open(path, layout, Some(Side::Medium))?;
        Ok(Self(Observer(mapping)))
    }

    /// Names each outgoing cell written since the last call by any medium. A medium that died may have
    /// taken names with it, so a new medium first treats every cell as written.
    #[inline]
    pub fn take_written(&mut self, mut written: impl FnMut(usize)) {
        let mapping = &self.0.0;
        for (index, word) in mapping.words()[mapping.banks.dirty.clone()].iter().enumerate() {
            // The load leaves an idle port's cache line shared. Acquire pairs with `mark_dirty`.
            let bits = if word.load(Relaxed) == 0 { 0 } else { word.swap(0, Acquire) };
            let cells = cells_of(index, bits).filter(|&cell| cell < mapping.banks.outgoing.len());
            cells.for_each(&mut written);
        }
    }

    /// The node's latest [`NodeSide::set_alarm`], if it has made one.
    #[inline]
    pub fn alarm(&self) -> Option<u64> {
        Some(self.0.0.words()[ALARM].load(Acquire)).filter(|&at_ns| at_ns != 0)
    }

    /// Tells the node how its host fares.
    pub fn set_load(&self, load: u64) {
        let word = &self.0.0.words()[LOAD];
        if word.load(Relaxed) != load {
            word.store(load, Relaxed);
        }
    }

    /// Ends a [`NodeSide::await_news`] whose earliest time has come, and says whether there was one.
    #[inline]
    pub fn wake(&self, now_ns: u64) -> bool {
        let alarm = &self.0.0.words()[ALARM];
        let is_due = |at_ns| (1..=now_ns).contains(&at_ns).then_some(0);
        let has_rung = alarm.fetch_update(Release, Relaxed, is_due).is_ok();
        if has_rung {
            _ = futex::wake(as_futex(alarm), futex::Flags::empty(), 1);
        }
        has_rung
    }

    /// Asks the cache for what [`Self::take_written`] looks at.
    #[inline]
    pub fn warm_written(&self) {
        warm_at(self.0.0.words(), self.0.0.banks.dirty.start);
    }

    /// Asks the cache for the states of the outgoing cells near `cell`.
    #[inline]
    pub fn warm_state(&self, cell: usize) {
        let mapping = &self.0.0;
        warm_at(mapping.banks.outgoing.states(mapping.words()), cell);
    }

    /// The cells' places. A medium keeps them in its own tables, which saves it a cache miss a cell.
    pub fn outgoing(&self, cell: usize) -> Place {
        self.0.0.banks.outgoing.places[cell]
    }

    pub fn incoming(&self, cell: usize) -> Place {
        self.0.0.banks.incoming.places[cell]
    }

    /// Asks the cache for an outgoing cell. Its slot is found from its state, so ask for the states
    /// of many cells first.
    #[inline]
    pub fn warm_read(&self, cell: Place) {
        cell.warm_read(self.0.0.words());
    }

    /// Asks the cache for an incoming cell's state.
    #[inline]
    pub fn claim_state(&self, cell: Place) {
        cell.claim_state(self.0.0.words());
    }

    /// As [`Self::warm_read`], for an incoming cell.
    #[inline]
    pub fn warm_delivery(&self, cell: Place) {
        cell.warm_write(self.0.0.words());
    }

    /// As [`Observer::read`]. A writer that overtakes the read also marks the cell as written.
    #[inline]
    pub fn read(&self, cell: Place, into: &mut [u8]) -> usize {
        cell.cell(self.0.0.words()).read(into).map_or(0, |(_, length)| length)
    }

    /// Writes incoming `cell`. Returns false, and writes nothing, if `bytes` do not fit.
    #[inline]
    pub fn deliver(&mut self, cell: Place, bytes: &[u8]) -> bool {
        let cell = cell.cell(self.0.0.words());
        let fits = bytes.len() <= cell.capacity();
        if fits {
            cell.write(bytes);
        }
        fits
    }
}

/// Reads a node's outgoing cells in place. It takes no lock, and neither side notices it.
#[derive(Hash)]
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

    /// A number that changes for as long as the node's loop goes round.
    pub fn pulse(&self) -> u64 {
        self.0.words()[self.0.banks.pulse].load(Relaxed)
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
