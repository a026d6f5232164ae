//! The cells between a feeder and a controller: one `Offer` down and one `Need` up for each sensor.
//!
//! The cell up begins with a challenge and a [`Leader`](crate::command::Leader), and the cell down
//! with the challenge's echo.

use crate::command::{Command, Hindrance, Verdict};
use crate::entry::SetId;
use alloc::vec::Vec;
use core::time::Duration;
use port::bytes::{MAX_VARINT, Put, Take};
use serde::{Deserialize, Serialize};

/// A sensor asks for rows from a multiple of this, so the cells change once in this many ticks.
pub const ROWS_STEP: u64 = 8;
/// Two steps, so the next step's rows arrive before they are needed.
pub const ROWS_SHOWN: usize = 2 * ROWS_STEP as usize;
/// These two have room for what a cell begins with as well.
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

/// When a boot showed a challenge, which is its `offset` plus twice the time in microseconds.
pub fn challenged_at(challenge: u64, offset: u64) -> Duration {
    Duration::from_micros(challenge.wrapping_sub(offset) / 2)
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
    /// Keep the last value, unless one of these is admitted. One may wait for its commit meanwhile.
    Commands([Option<Command>; 2]),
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

    /// Each row with its tick.
    pub fn iter(&self) -> impl Iterator<Item = (u64, u64)> {
        (self.first..).zip(self.values[..self.count].iter().copied())
    }

    pub fn get(&self, tick: u64) -> Option<u64> {
        self.values[..self.count].get(tick.checked_sub(self.first)? as usize).copied()
    }
}

/// The first byte of an offer. A lower one counts commands.
const ROWS: u8 = 3;
const LEVEL: u8 = 4;

fn take_up_to_two<T: Copy>(
    count: usize,
    bytes: &mut &[u8],
    take: impl Fn(&mut &[u8]) -> Option<T>,
) -> Option<[Option<T>; 2]> {
    let mut both = [None; 2];
    for slot in both.get_mut(..count)? {
        *slot = Some(take(bytes)?);
    }
    Some(both)
}

impl Offer {
    pub fn put(&self, out: &mut Vec<u8>) {
        match self {
            Offer::Commands(commands) => {
                out.put(commands.iter().flatten().count());
                commands.iter().flatten().for_each(|it| it.put(out));
            }
            &Offer::Level(bits) => {
                out.put(LEVEL);
                out.put(bits);
            }
            Offer::Rows(rows) => {
                out.put(ROWS);
                out.put(rows.first);
                out.put(rows.count);
                rows.values[..rows.count].iter().for_each(|&bits| out.put(bits));
            }
        }
    }

    pub fn take(bytes: &mut &[u8]) -> Option<Self> {
        Some(match bytes.number::<u8>()? {
            count @ 0..=2 => Offer::Commands(take_up_to_two(count.into(), bytes, Command::take)?),
            LEVEL => Offer::Level(bytes.number()?),
            ROWS => {
                let first: u64 = bytes.number()?;
                let end = first.checked_add(bytes.number()?)?;
                Offer::Rows(Rows::new(first, |tick| (tick < end).then(|| bytes.number())?))
            }
            _ => return None,
        })
    }
}

/// A command, and the tick at which it was latched. Number 0 is no command.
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

/// An input's last two commands. As many may be on offer, so a restart can answer for both.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LastTwo {
    pub before: Latched,
    pub last: Latched,
}

impl LastTwo {
    /// Older snapshots have `last` alone. So `before` goes first under the number 0, with a tick that is not 0.
    pub fn put(&self, out: &mut Vec<u8>) {
        let Latched { set, tick } = self.before;
        if set.number > 0 {
            Latched { set: SetId { number: 0, ..set }, tick: tick + 1 }.put(out);
        }
        self.last.put(out);
    }

    pub fn take(bytes: &mut &[u8]) -> Option<Self> {
        let first = Latched::take(bytes)?;
        let Latched { set: SetId { number: 0, id }, tick: tick @ 1.. } = first else {
            return Some(Self { before: Latched::default(), last: first });
        };
        let last = Latched::take(bytes)?;
        let set = SetId { number: last.set.number.checked_sub(1)?, id };
        Some(Self { before: Latched { set, tick: tick - 1 }, last })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Need {
    pub rows_from: u64,
    /// How many commands the input has latched, committed or not.
    pub latched: u64,
    pub hindrance: Option<Hindrance>,
    /// On the commands that are on offer.
    pub verdicts: [Option<Verdict>; 2],
}

impl Need {
    pub fn put(&self, out: &mut Vec<u8>) {
        let verdicts = self.verdicts.iter().flatten();
        let state = self.latched * Hindrance::CODES + self.hindrance.map_or(0, |it| it as u64);
        out.put(self.rows_from);
        out.put(state << 2 | verdicts.clone().count() as u64);
        verdicts.for_each(|it| it.put(out));
    }

    pub fn take(bytes: &mut &[u8]) -> Option<Self> {
        let (rows_from, word) = (bytes.number()?, bytes.number::<u64>()?);
        Some(Self {
            rows_from,
            latched: (word >> 2) / Hindrance::CODES,
            hindrance: Hindrance::from_code((word >> 2) % Hindrance::CODES),
            verdicts: take_up_to_two(word as usize & 3, bytes, Verdict::take)?,
        })
    }
}
