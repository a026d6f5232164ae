//! The cells between two controllers.
//!
//! ```text
//!   | ack | ack | first, rows, values.. | first, rows, values.. |
//!     for the reader's exports            of the writer's exports
//! ```
//!
//! Every run has a reserved share that holds `RESERVED_ROWS` of the longest values. Most values are
//! short, and the room that they leave goes to catching up.

use crate::engine::{Ack, Engine};
use crate::ring::Tick;
use crate::scalar::{MAX_VALUE, put_value, take_value};
use port::bytes::{MAX_VARINT, Put, Take};
use port::cache::warm;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

const RESERVED_ROWS: usize = 4;
/// The count of a run's rows is one byte.
const MAX_ROWS: Tick = u8::MAX as Tick;
pub const ACK_BYTES: usize = 4 * MAX_VARINT;

pub fn reserved_bytes(width: usize) -> usize {
    MAX_VARINT + 1 + RESERVED_ROWS * width * MAX_VALUE
}

/// All of one controller's cells to and from other controllers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Links {
    pub outgoing: Vec<Outgoing>,
    pub incoming: Vec<Incoming>,
}

impl Links {
    pub fn warm(&self) {
        warm(&self.incoming);
        warm(&self.outgoing);
    }

    /// Asks the cache for the lists that are too long to lie within their link.
    pub fn warm_lists(&self) {
        for link in &self.incoming {
            warm(&link.acks);
            warm(&link.runs);
        }
        for link in &self.outgoing {
            warm(&link.acks);
            warm(&link.runs);
        }
    }
}

type Columns = SmallVec<[u32; 4]>;

/// One export of a buffer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportAt {
    pub buffer: usize,
    pub export: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outgoing {
    pub cell: usize,
    /// The most that the cell may hold.
    pub bytes: usize,
    /// The mirrors that acknowledge here.
    pub acks: SmallVec<[usize; 2]>,
    /// Each with the buffer's columns that it carries.
    pub runs: SmallVec<[(ExportAt, Columns); 1]>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incoming {
    pub cell: usize,
    pub acks: SmallVec<[ExportAt; 1]>,
    /// The mirrors that are filled from here.
    pub runs: SmallVec<[usize; 2]>,
}

impl Outgoing {
    pub fn encode(&self, engine: &Engine, out: &mut Vec<u8>) {
        for &mirror in &self.acks {
            let Ack { got, limit, due, released } = engine.ack(mirror);
            for number in [got, limit - got, limit - due, got - released] {
                out.put(number);
            }
        }
        let mut reserved: usize = self.runs.iter().map(|run| reserved_bytes(run.1.len())).sum();
        for (at, columns) in &self.runs {
            let own = reserved_bytes(columns.len());
            let end = out.len() + (self.bytes - out.len()) * own / reserved;
            reserved -= own;

            let first = engine.wanted(at.buffer, at.export);
            out.put(first);
            let count = out.len();
            out.push(0);
            for tick in first..engine.usable(at.buffer).min(first + MAX_ROWS) {
                if out.len() + columns.len() * MAX_VALUE > end {
                    break;
                }
                let row = engine.rings().row(at.buffer, tick);
                columns.iter().for_each(|&column| put_value(out, row[column as usize]));
                out[count] += 1;
            }
        }
    }
}

impl Incoming {
    /// Returns whether the cell holds rows that there was no room for yet.
    pub fn apply(&self, engine: &mut Engine, mut payload: &[u8]) -> Option<bool> {
        let bytes = &mut payload;
        for at in &self.acks {
            let got: Tick = bytes.number()?;
            let limit = got + bytes.number::<Tick>()?;
            let due = limit - bytes.number::<Tick>()?;
            let released = got - bytes.number::<Tick>()?;
            engine.acknowledged(at.buffer, at.export, Ack { got, limit, due, released });
        }
        let mut rows_left = false;
        for &mirror in &self.runs {
            let rings = engine.make_room(mirror);
            let first: Tick = bytes.number()?;
            let end = first + Tick::from(bytes.run(1)?[0]);
            for tick in first..end {
                let ring = &rings[mirror];
                if tick == ring.head() && !ring.is_full() {
                    for value in rings.push(mirror) {
                        *value = take_value(bytes).expect("a sealed cell holds whole rows");
                    }
                } else {
                    (0..ring.width()).try_for_each(|_| take_value(bytes).map(drop))?;
                }
            }
            rows_left |= (first..end).contains(&rings[mirror].head());
        }
        Some(rows_left)
    }
}
