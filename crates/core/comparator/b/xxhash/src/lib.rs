//! Stands in for `xxhash_rust` in channel B, so that the channels share no code that makes a checksum.

#![no_std]

pub mod xxh3 {
    use twox_hash::{XxHash3_64, XxHash3_128};

    #[inline]
    pub fn xxh3_64(bytes: &[u8]) -> u64 {
        XxHash3_64::oneshot(bytes)
    }

    #[inline]
    pub fn xxh3_64_with_seed(bytes: &[u8], seed: u64) -> u64 {
        XxHash3_64::oneshot_with_seed(seed, bytes)
    }

    #[inline]
    pub fn xxh3_128(bytes: &[u8]) -> u128 {
        XxHash3_128::oneshot(bytes)
    }
}
