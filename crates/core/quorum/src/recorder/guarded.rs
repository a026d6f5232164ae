//! A table whose items each have a checksum while they rest (rule 27).
//!
//! An item is checked when it is first used after a [`seal`](Guarded::seal), and there is no other way to reach it. So no
//! flipped bit is ever used, and an item that nobody uses costs nothing.

use crate::checksum;
use alloc::vec::Vec;
use core::hash::{Hash, Hasher};
use core::ops::{Deref, DerefMut, Index, IndexMut};
use core::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use smallvec::{SmallVec, smallvec};

const BITS: usize = u64::BITS as usize;

/// As a slice it checks every item, and with an index just one.
#[derive(Debug)]
pub(super) struct Guarded<T> {
    items: Vec<T>,
    sums: SmallVec<[u64; 2]>,
    /// A bit for each item that has been checked since the last seal. One thread uses these, and only loads and stores.
    in_use: SmallVec<[AtomicU64; 1]>,
    is_damaged: AtomicBool,
}

impl<T: Hash> Guarded<T> {
    pub fn len(&self) -> usize {
        self.items.len()
    }

    /// Whether an item that has been used was not as it had been left.
    #[inline]
    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Relaxed)
    }

    /// Lets the items in use rest.
    pub fn seal(&mut self) {
        for (word, bits) in self.in_use.iter_mut().enumerate() {
            let mut bits = core::mem::take(bits.get_mut());
            while bits != 0 {
                let at = word * BITS + bits.trailing_zeros() as usize;
                self.sums[at] = checksum(&self.items[at]);
                bits &= bits - 1;
            }
        }
    }

    /// Asks the processor's cache for an item.
    #[inline]
    pub fn warm(&self, at: usize) {
        port::cache::warm(&self.items[at..=at]);
    }

    #[inline]
    fn check(&self, at: usize) {
        let (word, bit) = (&self.in_use[at / BITS], 1 << (at % BITS));
        let bits = word.load(Relaxed);
        if bits & bit == 0 {
            word.store(bits | bit, Relaxed);
            if checksum(&self.items[at]) != self.sums[at] {
                self.is_damaged.store(true, Relaxed);
            }
        }
    }

    /// As a bit that flips would.
    #[cfg(test)]
    pub fn unguarded(&mut self) -> &mut [T] {
        &mut self.items
    }
}

impl<T: Hash> From<Vec<T>> for Guarded<T> {
    fn from(items: Vec<T>) -> Self {
        let in_use = (0..items.len().div_ceil(BITS)).map(|_| AtomicU64::new(0)).collect();
        let mut sums = smallvec![];
        sums.extend(items.iter().map(checksum));
        Self { items, sums, in_use, is_damaged: false.into() }
    }
}

impl<T: Hash> Index<usize> for Guarded<T> {
    type Output = T;

    #[inline]
    fn index(&self, at: usize) -> &T {
        self.check(at);
        &self.items[at]
    }
}

impl<T: Hash> IndexMut<usize> for Guarded<T> {
    #[inline]
    fn index_mut(&mut self, at: usize) -> &mut T {
        self.check(at);
        &mut self.items[at]
    }
}

impl<T: Hash> Deref for Guarded<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        (0..self.len()).for_each(|at| self.check(at));
        &self.items
    }
}

impl<T: Hash> DerefMut for Guarded<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        (0..self.len()).for_each(|at| self.check(at));
        &mut self.items
    }
}

impl<T: Clone> Clone for Guarded<T> {
    fn clone(&self) -> Self {
        Self {
            items: self.items.clone(),
            sums: self.sums.clone(),
            in_use: self.in_use.iter().map(|it| it.load(Relaxed).into()).collect(),
            is_damaged: self.is_damaged.load(Relaxed).into(),
        }
    }
}

/// The model check tells states apart by their items alone.
impl<T: Hash> Hash for Guarded<T> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.items.hash(hasher);
    }
}

impl<T: PartialEq> PartialEq for Guarded<T> {
    fn eq(&self, other: &Self) -> bool {
        self.items == other.items
    }
}

impl<T: Eq> Eq for Guarded<T> {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_to_an_item_at_rest_is_found_by_every_way_to_reach_it_and_by_no_other() {
        let uses: [fn(&mut Guarded<u64>, usize); 4] = [
            |it, at| _ = it[at],
            |it, at| it[at] += 1,
            |it, _| _ = it.iter().count(),
            |it, _| it.fill(0),
        ];
        for (at, reach) in [0, 63, 64, 129].into_iter().flat_map(|at| uses.map(|it| (at, it))) {
            let mut table = Guarded::from(vec![7; 130]);
            reach(&mut table, at);
            table.seal();
            table[1] += 1;
            table.unguarded()[at] ^= 1 << 40;
            table.seal();
            assert!(!table.is_damaged());
            reach(&mut table, at);
            assert!(table.is_damaged());
        }
    }
}
