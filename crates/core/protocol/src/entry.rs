//! What a controller's log entries say.
//!
//! An entry is a list of records. Through one log, the ticks of a column's `Input` or `Output`
//! records rise by one from 0. A `Piece` has an entry to itself, and the empty entry is valid, so a
//! store reclaims an old snapshot by emptying its entries. It drops `Born`, `Read`, `Echo`, `Ledger` and `Refusal` then too.

mod ages;

pub use ages::Births;
pub(crate) use ages::{Leap, LogAges};

use crate::age::{Code, Echo};
use port::bytes::{MAX_VARINT, Number, Put, Sheet, Take};
use serde::{Deserialize, Serialize};

/// The most bytes that a record other than a piece or a ledger takes.
pub const MAX_RECORD: usize = 5 * MAX_VARINT;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Record<'a> {
    /// A latched input, with the request that changed it, if one did.
    Input {
        input: u32,
        tick: u64,
        bits: u64,
        set: Option<SetId>,
        /// Whether it is the declared safe value, in place of a reading. Never with a request.
        is_substitute: bool,
    },
    Output {
        output: u32,
        tick: u64,
        bits: u64,
    },
    /// The stream has no further records.
    Stop {
        output: u32,
        tick: u64,
        cause: StopCause,
    },
    /// A time on the writer's clock, no later than the readings of the outputs that follow in this
    /// entry. Those before the first have no known age.
    Born(Option<Code>),
    /// A time on the writer's clock, no later than the readings of the inputs that precede it in this entry, back to
    /// any other such record. Only a log with a standby has any.
    Read(Code),
    /// How the writer's clock stands to one recorder's.
    Echo {
        seat: u8,
        echo: Echo,
    },
    /// A change to an input's [ledger](crate::field::Ledger), other than by a tick.
    Ledger {
        input: u32,
        change: &'a [u8],
    },
    /// No later entry latches the command with this checksum. Nothing reads it: it only sets this log apart
    /// from any that the writer may have made in the same epoch, before it was put back with its memory.
    Refusal(u64),
    /// The time of a train, in a store of format 5. Nothing reads it.
    Obsolete,
    /// Part of a snapshot. A snapshot that has no last piece was cut short by a crash.
    Piece {
        first: bool,
        last: bool,
        bytes: &'a [u8],
    },
    /// Part of one trigger's exported rows. It ends its entry, and is reclaimed like a piece.
    Rows {
        first: bool,
        last: bool,
        bytes: &'a [u8],
    },
}

/// The most bytes that an input's record takes, after one of the same tick and with no request.
pub(crate) fn input_bytes(bits: u64) -> usize {
    const HEAD: usize = 6;
    HEAD + ((bits as i64).to_wire() | 1).ilog2() as usize / 7 + 1
}

/// Names one `set` request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SetId {
    /// Counts the requests that one input has latched, from 1.
    pub number: u64,
    /// Chosen at random by whoever asked.
    pub id: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum StopCause {
    /// The value at this tick is undefined, with this `Value::fault`.
    Undefined(u32),
    /// A replay gave another value for this tick than the log holds.
    Differs,
}

const INPUT: i64 = 0;
const SET: i64 = 1;
const OUTPUT: i64 = 2;
const STOP: i64 = 3;
const PIECE: i64 = 4;
const SUBSTITUTE: i64 = 5;
const BORN: i64 = 6;
const READ: i64 = 7;
/// In a record of kind `BORN`, the two bits after the kind. The lower ones are seats, for an `Echo`.
const TIME: i64 = 3;
/// An `Obsolete` has the form of an `Echo` for this seat or the next.
const OBSOLETE: i64 = 4;
const LEDGER: i64 = 8;
const REFUSAL: i64 = 9;
/// Beside a piece's `first` and `last`, it makes the record one of rows.
const OF_ROWS: i64 = 4;
const KIND_BITS: u32 = 3;

/// Columns and ticks are written as differences from the record before.
#[derive(Clone, Copy, Debug, Default)]
struct Previous {
    input: u32,
    output: u32,
    tick: u64,
    /// Of the last `Born` or `Read`. Zero while it is unknown.
    time: Code,
}

/// Builds one entry.
#[derive(Clone, Debug, Default)]
#[repr(C)]
pub struct Encoder {
    previous: Previous,
    born: Option<Code>,
    bytes: Sheet,
}

impl Encoder {
    #[inline(always)]
    pub fn bytes(&self) -> &[u8] {
        self.bytes.written()
    }

    #[inline(always)]
    pub(crate) fn warm(&self) {
        port::cache::warm_at(core::slice::from_ref(self), 0);
        self.bytes.warm();
    }

    #[inline(always)]
    pub(crate) fn length(&self) -> usize {
        self.bytes.at
    }

    /// What the last [`Record::Born`] says.
    #[inline]
    pub fn born(&self) -> Option<Code> {
        self.born
    }

    /// The time from which the next is written as a step.
    #[inline]
    pub fn time(&self) -> Code {
        self.previous.time
    }

    #[inline]
    pub fn clear(&mut self) {
        self.bytes.at = 0;
        (self.previous, self.born) = Default::default();
    }

    /// A caller that names the kind of record gets only that kind's code.
    #[inline(always)]
    pub fn push(&mut self, record: Record) {
        match record {
            Record::Input { input, tick, bits, set, is_substitute } => {
                let plain = if is_substitute { SUBSTITUTE } else { INPUT };
                self.head(if set.is_some() { SET } else { plain }, input, tick);
                self.bytes.put(bits as i64);
                if let Some(set) = set {
                    self.bytes.put(set.number);
                    self.bytes.put(set.id);
                }
            }
            Record::Output { output, tick, bits } => {
                self.head(OUTPUT, output, tick);
                self.bytes.put(bits as i64);
            }
            Record::Stop { output, tick, cause } => {
                self.head(STOP, output, tick);
                self.bytes.put(match cause {
                    StopCause::Undefined(fault) => fault,
                    StopCause::Differs => 0,
                });
            }
            Record::Born(born) => {
                self.born = born;
                let born = born.unwrap_or(0);
                let step = born - core::mem::replace(&mut self.previous.time, born);
                self.bytes.put((step << 2 | TIME) << KIND_BITS | BORN);
            }
            Record::Read(time) => {
                let step = time - core::mem::replace(&mut self.previous.time, time);
                self.bytes.put(step << KIND_BITS | READ);
            }
            Record::Echo { seat, echo } => {
                self.bytes.put(i64::from(seat) << KIND_BITS | BORN);
                self.bytes.put(echo.reader);
                self.bytes.put(echo.writer);
            }
            Record::Ledger { input, change } => {
                self.bytes.put(LEDGER << KIND_BITS | BORN);
                self.bytes.put(input);
                self.bytes.put(change.len());
                self.bytes.put_front(change, change.len());
            }
            Record::Refusal(command) => {
                self.bytes.put(REFUSAL << KIND_BITS | BORN);
                self.bytes.put(command);
            }
            Record::Obsolete => {
                [OBSOLETE << KIND_BITS | BORN, 0, 0].into_iter().for_each(|it| self.bytes.put(it))
            }
            Record::Piece { first, last, bytes } | Record::Rows { first, last, bytes } => {
                let of_rows = if matches!(record, Record::Rows { .. }) { OF_ROWS } else { 0 };
                let flags = i64::from(first) | i64::from(last) << 1 | of_rows;
                self.bytes.put(flags << KIND_BITS | PIECE);
                self.bytes.put_front(bytes, bytes.len());
            }
        }
    }

    #[inline(always)]
    fn head(&mut self, kind: i64, column: u32, tick: u64) {
        let previous = core::mem::replace(self.previous.column(kind), column);
        self.bytes.put((i64::from(column) - i64::from(previous)) << KIND_BITS | kind);
        self.bytes.put(tick.wrapping_sub(self.previous.tick) as i64);
        self.previous.tick = tick;
    }
}

impl Previous {
    #[inline(always)]
    fn column(&mut self, kind: i64) -> &mut u32 {
        if matches!(kind, INPUT | SET | SUBSTITUTE) { &mut self.input } else { &mut self.output }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed log entry")]
pub struct Malformed;

/// The records of one entry. Nothing follows an error.
pub fn decode(mut entry: &[u8]) -> impl Iterator<Item = Result<Record<'_>, Malformed>> {
    let mut previous = Previous::default();
    core::iter::from_fn(move || {
        if entry.is_empty() {
            return None;
        }
        let record = take_record(&mut entry, &mut previous);
        if record.is_none() {
            entry = &[];
        }
        Some(record.ok_or(Malformed))
    })
}

fn take_record<'a>(bytes: &mut &'a [u8], previous: &mut Previous) -> Option<Record<'a>> {
    let head: i64 = bytes.number()?;
    let (kind, rest) = (head & ((1 << KIND_BITS) - 1), head >> KIND_BITS);
    if kind == PIECE {
        let (first, last, bytes) = (rest & 1 != 0, rest & 2 != 0, core::mem::take(bytes));
        return Some(match rest & OF_ROWS {
            0 => Record::Piece { first, last, bytes },
            _ => Record::Rows { first, last, bytes },
        });
    }
    if kind == BORN && rest & TIME == TIME {
        previous.time = previous.time.wrapping_add(rest >> 2);
        return Some(Record::Born((previous.time != 0).then_some(previous.time)));
    }
    if kind == READ {
        previous.time = previous.time.wrapping_add(rest);
        return Some(Record::Read(previous.time));
    }
    if kind == BORN && rest == LEDGER {
        let (input, length) = (bytes.number()?, bytes.number()?);
        return Some(Record::Ledger { input, change: bytes.run(length)? });
    }
    if kind == BORN && rest == REFUSAL {
        return bytes.number().map(Record::Refusal);
    }
    if kind == BORN {
        let echo = Echo { reader: bytes.number()?, writer: bytes.number()? };
        let seat = rest.try_into().ok()?;
        return Some(if rest & !1 == OBSOLETE {
            Record::Obsolete
        } else {
            Record::Echo { seat, echo }
        });
    }
    let column = u32::try_from(i64::from(*previous.column(kind)) + rest).ok()?;
    let tick = previous.tick.wrapping_add_signed(bytes.number()?);
    *previous.column(kind) = column;
    previous.tick = tick;
    Some(match kind {
        INPUT | SET | SUBSTITUTE => {
            let bits = bytes.number::<i64>()? as u64;
            let set = match kind {
                SET => Some(SetId { number: bytes.number()?, id: bytes.number()? }),
                _ => None,
            };
            Record::Input { input: column, tick, bits, set, is_substitute: kind == SUBSTITUTE }
        }
        OUTPUT => Record::Output { output: column, tick, bits: bytes.number::<i64>()? as u64 },
        STOP => {
            let cause = match bytes.number()? {
                0 => StopCause::Differs,
                fault => StopCause::Undefined(fault),
            };
            Record::Stop { output: column, tick, cause }
        }
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    fn record() -> impl Strategy<Value = Record<'static>> {
        any::<(u8, u32, u64, u64, u64)>().prop_map(|(kind, column, tick, bits, id)| {
            match kind % 7 {
                0 => Record::Input {
                    input: column,
                    tick,
                    bits,
                    set: None,
                    is_substitute: id % 2 == 0,
                },
                1 => Record::Input {
                    input: column,
                    tick,
                    bits,
                    set: Some(SetId { number: !id, id }),
                    is_substitute: false,
                },
                4 if tick % 2 == 0 => Record::Read((bits >> 17) as Code + 1),
                4 => Record::Born((id % 3 > 0).then_some((bits >> 17) as Code + 1)),
                5 => Record::Echo {
                    seat: (column % 3) as u8,
                    echo: Echo { reader: bits as Code, writer: id as Code },
                },
                6 if id % 4 == 0 => Record::Obsolete,
                6 if bits % 2 == 0 => Record::Refusal(id),
                6 => Record::Ledger { input: column, change: &[7, 0, 255][..id as usize % 4] },
                2 => Record::Output { output: column, tick, bits },
                _ => Record::Stop { output: column, tick, cause: StopCause::Undefined(column | 1) },
            }
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn records_come_back(records in prop::collection::vec(record(), 0..20)) {
            let mut encoder = Encoder::default();
            records.iter().for_each(|&record| encoder.push(record));
            prop_assert!(encoder.bytes().len() <= records.len() * MAX_RECORD);
            prop_assert_eq!(decode(encoder.bytes()).collect::<Result<Vec<_>, _>>(), Ok(records));
        }

        #[test]
        fn noise_ends_at_its_first_error(noise in prop::collection::vec(any::<u8>(), 0..200)) {
            let after_error = decode(&noise).skip_while(Result::is_ok).skip(1);
            prop_assert_eq!(after_error.count(), 0);
        }
    }
}
