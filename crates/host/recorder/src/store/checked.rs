//! A checksum in front of stored bytes.

use crate::error::{Error, Result};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub fn wrap(bytes: &[u8], seed: u64) -> Vec<u8> {
    [&xxh3_64_with_seed(bytes, seed).to_le_bytes(), bytes].concat()
}

pub fn unwrap(bytes: &[u8], seed: u64) -> Option<&[u8]> {
    let (checksum, rest) = bytes.split_first_chunk()?;
    (u64::from_le_bytes(*checksum) == xxh3_64_with_seed(rest, seed)).then_some(rest)
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a vector has room")
}

/// `what` names the bytes in the error.
pub fn decode<'a, T: serde::Deserialize<'a>>(bytes: &'a [u8], seed: u64, what: &str) -> Result<T> {
    Ok(take(bytes, seed, what)?.0)
}

/// The same, with the bytes that follow the value.
pub fn take<'a, T: serde::Deserialize<'a>>(
    bytes: &'a [u8],
    seed: u64,
    what: &str,
) -> Result<(T, &'a [u8])> {
    let bytes =
        unwrap(bytes, seed).ok_or_else(|| Error::Damaged(format!("{what} is unreadable")))?;
    postcard::take_from_bytes(bytes).map_err(|_| Error::Unintelligible(what.into()))
}

/// A number with its complement, so that a bit which flips in memory or in a message shows.
#[derive(Clone, Copy, Debug, Serialize, serde::Deserialize)]
pub struct Doubled([u64; 2]);

impl From<u64> for Doubled {
    fn from(number: u64) -> Self {
        Self([number, !number])
    }
}

impl Doubled {
    pub fn get(self) -> Option<u64> {
        Some(self.0[0]).filter(|&number| !number == self.0[1])
    }
}
