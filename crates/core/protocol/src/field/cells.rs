//! Where the field's cells are, and the bytes in them. Both ends are here, side by side.
//!
//! | Cell | Holds |
//! |---|---|
//! | bell | how often a lamp has fallen to its safe value, and the latest falls, once some driver has wanted outputs |
//! | scan | when the scan was taken, and a [`Point`] for each input |
//! | pulse | the lamps that a driver serves, those that it has written, and until when it lives, if the controller has a standby |
//! | role | a [`Role`](super::Role), if the controller has a standby |
//! | beat | a number that changes while the instance runs |
//! | receipt | a [`Receipt`] for each input |
//! | output | for each stream, its latest saved values |

use super::pulse::pulse_bytes;
use super::role::ROLE_BYTES;
use super::{MAX_DRIVERS, Saved, Watch};
use alloc::vec::Vec;
use core::ops::Range;
use core::time::Duration;
use port::bytes::{MAX_VARINT, Put, Take};
use port::{Cell, Layout, MAX_PAYLOAD, Port, SEAL_BYTES};
use serde::{Deserialize, Serialize};

pub(super) const BELL: usize = 0;
pub(super) const FALLS_SHOWN: usize = 32;
pub(super) const ROLE: usize = 0;
pub(super) const BEAT: usize = 1;
/// An attempt fails only if a driver was writing during it.
pub(super) const READ_ATTEMPTS: usize = 3;
/// For a point or a receipt.
const INPUT_BYTES: usize = 7 * MAX_VARINT;
pub(super) const INPUTS_PER_CELL: usize = (MAX_PAYLOAD - MAX_VARINT) / INPUT_BYTES;
/// A driver that looks at least once in this many ticks misses no value.
pub(super) const VALUES_SHOWN: usize = 8;
const STREAM_BYTES: usize = 1 + (1 + 2 * VALUES_SHOWN) * MAX_VARINT;
pub(super) const STREAMS_PER_CELL: usize = MAX_PAYLOAD / STREAM_BYTES;

/// All that the cells' places depend on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    pub inputs: usize,
    pub streams: usize,
}

impl Shape {
    /// Each driver that supplies inputs takes a seat, which has scan cells of its own.
    pub fn seats(self) -> usize {
        self.inputs.min(MAX_DRIVERS)
    }

    /// The port as the controller has it.
    pub fn layout(self) -> Layout {
        let mut ids = 0..;
        let mut cells = |count: usize, payload: usize| -> Vec<Cell> {
            let bytes = (payload + SEAL_BYTES) as u16;
            ids.by_ref().take(count).map(|id| Cell { id, peer: None, bytes }).collect()
        };
        let scan_bytes = MAX_VARINT + self.inputs.min(INPUTS_PER_CELL) * INPUT_BYTES;
        let parts = self.parts();
        let outputs = self.streams.div_ceil(STREAMS_PER_CELL);
        Layout {
            incoming: [
                cells(1, (1 + 2 * FALLS_SHOWN) * MAX_VARINT),
                cells(self.seats() * parts, scan_bytes),
                cells(self.pulse_cells().len(), pulse_bytes(self.streams)),
            ]
            .concat(),
            outgoing: [
                cells(1, ROLE_BYTES),
                cells(1, size_of::<u64>()),
                cells(parts, scan_bytes),
                cells(outputs, MAX_PAYLOAD),
            ]
            .concat(),
        }
    }

    fn parts(self) -> usize {
        self.inputs.div_ceil(INPUTS_PER_CELL)
    }

    pub(super) fn scan_cells(self, seat: usize) -> Range<usize> {
        let first = BELL + 1 + seat * self.parts();
        first..first + self.parts()
    }

    pub(super) fn pulse_cells(self) -> Range<usize> {
        let first = self.scan_cells(self.seats()).start;
        first..first + if self.streams == 0 { 0 } else { MAX_DRIVERS }
    }

    pub(super) fn receipt_cells(self) -> Range<usize> {
        BEAT + 1..BEAT + 1 + self.parts()
    }

    pub(super) fn show_receipts(
        self,
        port: &mut impl Port,
        scratch: &mut Vec<u8>,
        receipt: impl Fn(usize) -> Receipt,
    ) {
        for (cell, first) in self.receipt_cells().zip((0..).step_by(INPUTS_PER_CELL)) {
            scratch.clear();
            (first..self.inputs.min(first + INPUTS_PER_CELL))
                .for_each(|it| receipt(it).put(scratch));
            port.show(cell, scratch);
        }
    }

    pub(super) fn output_cells(self) -> Range<usize> {
        let first = self.receipt_cells().end;
        first..first + self.streams.div_ceil(STREAMS_PER_CELL)
    }
}

pub(super) fn put_time(out: &mut Vec<u8>, time: Duration) {
    out.put(time.as_nanos() as u64);
}

pub(super) fn take_time(bytes: &mut &[u8]) -> Option<Duration> {
    bytes.number().map(Duration::from_nanos)
}

/// One input in one scan.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Point {
    /// None while the input is not this driver's.
    pub bits: Option<u64>,
    /// While it is not: when another driver last read it, whose scan this one may have replaced.
    pub inherited: Duration,
    pub watch: Watch,
}

impl Point {
    pub fn put(self, out: &mut Vec<u8>) {
        self.watch.put(out);
        out.put(u32::from(self.bits.is_some()));
        match self.bits {
            Some(bits) => out.put(bits as i64),
            None => put_time(out, self.inherited),
        }
    }

    pub fn take(bytes: &mut &[u8]) -> Option<Self> {
        let (watch, has_bits) = (Watch::take(bytes)?, bytes.number::<u32>()? == 1);
        Some(match has_bits {
            true => Self { bits: Some(bytes.number::<i64>()? as u64), watch, ..Self::default() },
            false => Self { bits: None, inherited: take_time(bytes)?, watch },
        })
    }
}

/// One input as its instance knows it, for its drivers and its next boot.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Receipt {
    pub watch: Watch,
    /// An alarm that is not known to be committed, and the tick at which it was latched.
    pub latched: Option<(Duration, u64)>,
}

impl Receipt {
    fn put(self, out: &mut Vec<u8>) {
        let (alarm, tick) = self.latched.unwrap_or_default();
        self.watch.put(out);
        put_time(out, alarm);
        out.put(tick);
    }

    pub fn take(bytes: &mut &[u8]) -> Option<Self> {
        let (watch, alarm, tick) = (Watch::take(bytes)?, take_time(bytes)?, bytes.number()?);
        Some(Self { watch, latched: (!alarm.is_zero()).then_some((alarm, tick)) })
    }
}

impl Saved {
    /// For values whose ticks rise by one. Times are rounded down to microseconds.
    pub(super) fn put_run(run: &[Self], out: &mut Vec<u8>) {
        out.put(run.len());
        out.put(run.first().map_or(0, |first| first.tick));
        let mut last = 0;
        for value in run {
            let born = value.born.map_or(0, |time| time.as_micros() as i64 + 1);
            out.put(born - core::mem::replace(&mut last, born));
            out.put(value.bits as i64);
        }
    }

    pub(super) fn take_run(bytes: &mut &[u8], mut visit: impl FnMut(Self)) -> Option<()> {
        let (count, first) = (bytes.number::<u64>()?, bytes.number::<u64>()?);
        let mut micros = 0;
        for tick in first..first + count {
            micros += bytes.number::<i64>()?;
            let born = u64::try_from(micros - 1).ok().map(Duration::from_micros);
            visit(Self { tick, bits: bytes.number::<i64>()? as u64, born });
        }
        Some(())
    }
}
