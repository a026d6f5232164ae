//! The cells between a feeder and a controller: one `Offer` down and one `Need` up for each sensor.
//!
//! The cell up begins with a challenge and a [`Term`], and the cell down with their echo.

use crate::entry::SetId;
use alloc::vec::Vec;
use port::bytes::{MAX_VARINT, Put, Take};
use serde::{Deserialize, Serialize};

/// A sensor asks for rows from a multiple of this, so the cells change once in this many ticks.
pub const ROWS_STEP: u64 = 8;
/// Two steps, so the next step's rows arrive before they are needed.
pub const ROWS_SHOWN: usize = 2 * ROWS_STEP as usize;
/// These two have room for the challenge and the term as well.
pub const OFFER_BYTES: usize = 2 + (2 + ROWS_SHOWN) * MAX_VARINT;
pub const NEED_BYTES: usize = 6 * MAX_VARINT;
/// In place of a challenge, from a controller that asks for no lease.
pub const TIMELESS: u64 = 0;

/// Set in a challenge that even a file's feeder is to echo.
pub const PROBING: u64 = 1;

/// What a feeder's cell begins with.
#[derive(Clone, Copy, Debug)]
pub struct Echo {
    pub challenge: u64,
    /// Whether its offers stay true however old they are.
    pub is_timeless: bool,
}

impl Echo {
    pub fn put(self, out: &mut Vec<u8>) {
        out.put(self.challenge << 1 | u64::from(self.is_timeless));
    }

    pub fn take(bytes: &mut &[u8]) -> Option<Self> {
        bytes.number::<u64>().map(|it| Self { challenge: it >> 1, is_timeless: it & 1 == 1 })
    }
}

/// The time within which a request may be latched. One that outlived it could be latched an hour
/// late, when its instance next leads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Term {
    /// The controller has no other instance.
    Endless,
    /// This instance stands by, or is still starting.
    NotLeading,
    /// The counter of the log's epoch.
    Epoch(u64),
}

impl Term {
    pub fn put(self, out: &mut Vec<u8>) {
        out.put(match self {
            Self::Endless => 0,
            Self::NotLeading => 1,
            Self::Epoch(counter) => 2 + counter,
        });
    }

    pub fn take(bytes: &mut &[u8]) -> Option<Self> {
        Some(match bytes.number::<u64>()? {
            0 => Self::Endless,
            1 => Self::NotLeading,
            number => Self::Epoch(number - 2),
        })
    }
}

/// A pair of cells and the sensors that share it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedCells {
    pub outgoing: usize,
    pub incoming: usize,
    /// Buffers in a controller's image, input columns in a feeder's.
    pub sensors: Vec<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Offer {
    /// Values of an input file, by tick.
    Rows(Rows),
    /// What a live sensor reads now.
    Level(u64),
    /// Keep the last value latched.
    Hold,
    /// Latch `bits` if the request's number is the next one, and otherwise hold. Once this very
    /// request is committed, latch the `(id, bits)` that `follows` it, under the number after.
    Set { set: SetId, bits: u64, follows: Option<(u64, u64)> },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rows {
    first: u64,
    count: usize,
    values: [u64; ROWS_SHOWN],
}

impl Rows {
    /// The rows from `first`, up to the first that `value` does not have.
    pub fn new(first: u64, value: impl FnMut(u64) -> Option<u64>) -> Self {
        let mut rows = Self { first, count: 0, values: [0; ROWS_SHOWN] };
        for bits in (first..).take(ROWS_SHOWN).map_while(value) {
            rows.values[rows.count] = bits;
            rows.count += 1;
        }
        rows
    }

    pub fn get(&self, tick: u64) -> Option<u64> {
        self.values[..self.count].get(tick.checked_sub(self.first)? as usize).copied()
    }
}

impl Offer {
    pub fn put(&self, out: &mut Vec<u8>) {
        match self {
            Offer::Hold => out.put(0u8),
            &Offer::Level(bits) => {
                out.put(1u8);
                out.put(bits);
            }
            &Offer::Set { set, bits, follows } => {
                out.put(2u8);
                let (id, next) = follows.unwrap_or_default();
                [set.number, set.id, bits, id, next].into_iter().for_each(|it| out.put(it));
            }
            Offer::Rows(rows) => {
                out.put(3u8);
                out.put(rows.first);
                out.put(rows.count);
                rows.values[..rows.count].iter().for_each(|&bits| out.put(bits));
            }
        }
    }

    pub fn take(bytes: &mut &[u8]) -> Option<Self> {
        Some(match bytes.number::<u8>()? {
            0 => Offer::Hold,
            1 => Offer::Level(bytes.number()?),
            2 => {
                let set = SetId { number: bytes.number()?, id: bytes.number()? };
                let (bits, id, next) = (bytes.number()?, bytes.number()?, bytes.number()?);
                Offer::Set { set, bits, follows: (id != 0).then_some((id, next)) }
            }
            3 => {
                let first: u64 = bytes.number()?;
                let end = first + bytes.number::<u64>()?;
                Offer::Rows(Rows::new(first, |tick| (tick < end).then(|| bytes.number())?))
            }
            _ => return None,
        })
    }
}

/// A request, and the tick at which it was latched. Number 0 is no request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Latched {
    pub set: SetId,
    pub tick: u64,
}

impl Latched {
    pub fn put(&self, out: &mut Vec<u8>) {
        [self.set.number, self.set.id, self.tick].into_iter().for_each(|it| out.put(it));
    }

    pub fn take(bytes: &mut &[u8]) -> Option<Self> {
        let set = SetId { number: bytes.number()?, id: bytes.number()? };
        Some(Self { set, tick: bytes.number()? })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Need {
    pub rows_from: u64,
    /// The last request that is committed, or the one before while the feeder has not heard of it.
    pub latched: Latched,
}

impl Need {
    pub fn put(&self, out: &mut Vec<u8>) {
        out.put(self.rows_from);
        self.latched.put(out);
    }

    pub fn take(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self { rows_from: bytes.number()?, latched: Latched::take(bytes)? })
    }
}
