//! A cheap checksum of a value in memory, which shows whether a bit of it has flipped.

use core::hash::{Hash, Hasher};

/// It is for one process, and is never stored or sent.
#[inline]
pub fn checksum(value: &impl Hash) -> u64 {
    let mut sum = Words(0);
    // Otherwise the compiler may take two sums of a value that nothing has written for one.
    core::hint::black_box(value).hash(&mut sum);
    sum.0
}

/// Each step is a bijection, so a change to one word always changes the sum.
struct Words(u64);

macro_rules! as_words {
    ($($method:ident: $type:ty),*) => {$(
        #[inline(always)]
        fn $method(&mut self, word: $type) {
            self.0 = (self.0 ^ word as u64).wrapping_mul(5).rotate_left(23);
        }
    )*};
}

impl Hasher for Words {
    as_words!(write_u8: u8, write_u32: u32, write_u64: u64, write_usize: usize, write_isize: isize);

    #[inline]
    fn write(&mut self, bytes: &[u8]) {
        self.write_u64(xxhash_rust::xxh3::xxh3_64(bytes));
    }

    fn finish(&self) -> u64 {
        self.0
    }
}
