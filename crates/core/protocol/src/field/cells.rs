//! Where the field's cells are, and the bytes in them. Both ends are here, side by side.
//!
//! | Cell | Holds |
//! |---|---|
//! | bell | how often a lamp has fallen to its safe value, and the latest falls, once some driver has wanted outputs |
//! | scan | when the scan was taken and written, and a [`Point`] for each input |
//! | pulse | the lamps that a driver serves, those that it has written, and until when it lives, if the controller has a standby |
//! | role | a [`Role`](super::Role), if the controller has a standby |
//! | thaw | when the instance last found that its machine's clock had stood still |
//! | finding | for each input, when the leader last had each kind of [`Finding`](super::Finding) |
//! | trail | for one stream that a link carries, a [longer run](super::trails) of its saved values |
//! | output | for each stream, its latest saved values; the recorders' [leads](crate::age::Leads); and the [instalments](crate::gate) that are not committed yet |
//! | proof | two recorders' latest receipts, and when each arrived. The medium writes this cell. |

use super::findings::{FINDING_BYTES, FINDINGS_PER_CELL};
use super::linker::LastTrains;
use super::pulse::{STREAMS_PER_PULSE, pulse_bytes};
use super::role::ROLE_BYTES;
use super::{LinkId, MAX_DRIVERS, Saved, SourceTick, Trunk, Watch};
use crate::age::Leads;
use crate::gate;
use alloc::vec::Vec;
use core::ops::Range;
use core::time::Duration;
use port::bytes::{MAX_VARINT, Put, Take};
use port::{Cell, Layout, MAX_PAYLOAD, SEAL_BYTES};
use serde::{Deserialize, Serialize};

pub(super) const BELL: usize = 0;
pub(super) const FALLS_SHOWN: usize = 32;
pub(super) const ROLE: usize = 0;
pub(super) const THAW: usize = 1;
/// An attempt fails only if a driver was writing during it.
pub(super) const READ_ATTEMPTS: usize = 3;
/// That of a link, which is more than any other input's: its kind, id, value, birth, three ticks, lag and trains.
const INPUT_BYTES: usize = 3 + 8 + 5 * MAX_VARINT + 3 + LastTrains::BYTES;
pub(super) const INPUTS_PER_CELL: usize = (MAX_PAYLOAD - 2 * MAX_VARINT) / INPUT_BYTES;
/// A driver that looks at least once in this many ticks misses no value.
pub(super) const VALUES_SHOWN: usize = 8;
const LAG_UNIT_MS: u16 = 4;
const STREAM_BYTES: usize = 1 + VALUES_SHOWN + (1 + 2 * VALUES_SHOWN) * MAX_VARINT;
/// A link bridges so many ticks that it has missed. That is longer than any value lasts under the default age limit.
pub(super) const LINK_TICKS: usize = 28;
pub(super) const TRAIL_BYTES: usize = 1 + LINK_TICKS + (1 + 2 * LINK_TICKS) * MAX_VARINT;
pub(super) const STREAMS_PER_CELL: usize =
    (MAX_PAYLOAD - Leads::BYTES - gate::COUNTS_BYTES) / STREAM_BYTES;

/// All that the cells' places depend on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    pub inputs: usize,
    pub streams: usize,
    /// How many of those streams links carry.
    pub links: usize,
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
        let scan_bytes = 2 * MAX_VARINT + self.inputs.min(INPUTS_PER_CELL) * INPUT_BYTES;
        let parts = self.parts();
        let outputs = self.streams.div_ceil(STREAMS_PER_CELL);
        Layout {
            incoming: [
                cells(1, (1 + 2 * FALLS_SHOWN) * MAX_VARINT),
                cells(self.seats() * parts, scan_bytes),
                cells(MAX_DRIVERS * self.pulse_cells(0).len(), pulse_bytes(self.streams)),
            ]
            .concat(),
            outgoing: [
                cells(1, ROLE_BYTES),
                cells(1, MAX_VARINT),
                cells(
                    self.finding_cells().len(),
                    self.inputs.min(FINDINGS_PER_CELL) * FINDING_BYTES,
                ),
                cells(self.links, TRAIL_BYTES),
                cells(outputs, MAX_PAYLOAD),
                cells(1, gate::ANNOUNCEMENT_BYTES - SEAL_BYTES),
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

    pub(super) fn pulse_cells(self, seat: usize) -> Range<usize> {
        let parts = self.streams.div_ceil(STREAMS_PER_PULSE);
        let first = self.scan_cells(self.seats()).start + seat * parts;
        first..first + parts
    }

    pub(super) fn finding_cells(self) -> Range<usize> {
        THAW + 1..THAW + 1 + self.inputs.div_ceil(FINDINGS_PER_CELL)
    }

    pub(super) fn trail_cells(self) -> Range<usize> {
        let first = self.finding_cells().end;
        first..first + self.links
    }

    pub(super) fn output_cells(self) -> Range<usize> {
        let first = self.trail_cells().end;
        first..first + self.streams.div_ceil(STREAMS_PER_CELL)
    }

    /// The outgoing cell that the medium writes, and not the controller.
    pub fn proof_cell(self) -> usize {
        self.output_cells().end
    }
}

#[inline]
pub(super) fn put_time(out: &mut impl Put, time: Duration) {
    out.put(time.as_nanos() as u64);
}

#[inline]
pub(super) fn take_time(bytes: &mut &[u8]) -> Option<Duration> {
    bytes.number().map(Duration::from_nanos)
}

/// One input in one scan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Point {
    /// None if the input is another driver's, whose last point this passes on.
    pub bits: Option<u64>,
    /// A link has none to speak of.
    pub watch: Watch,
    /// Of the scan that last read the input. For a link, it is the birth of the value.
    pub taken: Duration,
    pub written: Duration,
    /// Only for a link's value that may be latched.
    pub source: Option<SourceTick>,
}

/// What a scan has of an input.
const NOTHING: u32 = 0;
const READ: u32 = 1;
const PASSED_ON: u32 = 2;
/// The number of its trunk is added to this.
const RELAYED: u32 = 3;

impl Point {
    /// Whether it is no older than the `known` point, and no mere copy of it.
    #[inline]
    pub(super) fn replaces(self, known: Option<Self>) -> bool {
        let order = |it: Self| (it.written, it.bits.is_some());
        known.is_none_or(|known| order(self) >= order(known))
    }

    /// `times` says when the scan was taken and written.
    pub(super) fn put_all(
        times: [Duration; 2],
        points: impl Iterator<Item = Option<Self>>,
        out: &mut Vec<u8>,
    ) {
        times.into_iter().for_each(|time| put_time(out, time));
        let mut boot = 0;
        for point in points {
            let kind = |it: Self| {
                it.bits.map_or(PASSED_ON, |_| {
                    it.source.map_or(READ, |it| RELAYED + u32::from(it.trunk.0))
                })
            };
            out.put(point.map_or(NOTHING, kind));
            let Some(Self { bits, watch, taken, written, source }) = point else { continue };
            match bits.zip(source) {
                Some((bits, source)) => {
                    out.put(bits as i64);
                    put_time(out, taken);
                    source.put(out);
                }
                None => {
                    watch.put(&mut boot, out);
                    match bits {
                        Some(bits) => out.put(bits as i64),
                        None => [taken, written].into_iter().for_each(|time| put_time(out, time)),
                    }
                }
            }
        }
    }

    /// When a scan was taken and written.
    #[inline]
    pub(super) fn take_times(bytes: &mut &[u8]) -> Option<[Duration; 2]> {
        Some([take_time(bytes)?, take_time(bytes)?])
    }

    /// Returns when the scan was taken.
    #[inline]
    pub(super) fn take_all(mut bytes: &[u8], points: &mut [Option<Self>]) -> Option<Duration> {
        let (bytes, mut boot) = (&mut bytes, 0);
        let times = Self::take_times(bytes)?;
        for point in points {
            *point = match bytes.number()? {
                NOTHING => None,
                kind @ RELAYED.. => {
                    let (bits, taken) = (Some(bytes.number::<i64>()? as u64), take_time(bytes)?);
                    let source = SourceTick::take(Trunk((kind - RELAYED).try_into().ok()?), bytes)?;
                    let (watch, source) = (Watch::default(), Some(source));
                    Some(Self { bits, watch, taken, written: times[1], source })
                }
                kind => {
                    let watch = Watch::take(&mut boot, bytes)?;
                    let (bits, [taken, written]) = match kind {
                        READ => (Some(bytes.number::<i64>()? as u64), times),
                        _ => (None, [take_time(bytes)?, take_time(bytes)?]),
                    };
                    Some(Self { bits, watch, taken, written, source: None })
                }
            };
        }
        Some(times[0])
    }
}

impl SourceTick {
    fn put(&self, out: &mut Vec<u8>) {
        let Self { link, tick, since, whole_from, trains, lag_ms, .. } = *self;
        out.put_array(link.0.to_le_bytes());
        [tick, tick - since, tick - whole_from, lag_ms.into()]
            .into_iter()
            .for_each(|it| out.put(it));
        trains.put(out);
    }

    fn take(trunk: Trunk, bytes: &mut &[u8]) -> Option<Self> {
        let (link, tick) = (LinkId(u64::from_le_bytes(bytes.array()?)), bytes.number::<u64>()?);
        Some(Self {
            link,
            tick,
            since: tick.checked_sub(bytes.number()?)?,
            whole_from: tick.checked_sub(bytes.number()?)?,
            lag_ms: bytes.number::<u32>()? as u16,
            trains: LastTrains::take(bytes)?,
            trunk,
        })
    }
}

impl Saved {
    /// For values whose ticks rise by one. Times are rounded down to microseconds.
    pub(super) fn put_run(run: &[Self], out: &mut impl Put) {
        out.put(run.len());
        out.put(run.first().map_or(0, |first| first.tick));
        run.iter().fold(0, |last, value| value.put(last, out));
    }

    /// One value of a run. It takes the birth of the value before as that has returned it, or 0.
    #[inline]
    pub(super) fn put(&self, last: i64, out: &mut impl Put) -> i64 {
        let micros = |time: Duration| time.as_secs() * 1_000_000 + u64::from(time.subsec_micros());
        let born = self.born.map_or(0, |time| micros(time) as i64 + 1);
        out.put(born - last);
        out.put(self.bits as i64);
        out.put_byte((self.lag_ms / LAG_UNIT_MS).min(u8::MAX.into()) as u8);
        born
    }

    pub(super) fn take_run(bytes: &mut &[u8], mut visit: impl FnMut(Self)) -> Option<()> {
        let (count, first) = (bytes.number::<u64>()?, bytes.number::<u64>()?);
        let mut micros = 0;
        for tick in first..first + count {
            micros += bytes.number::<i64>()?;
            let born = u64::try_from(micros - 1).ok().map(Duration::from_micros);
            let bits = bytes.number::<i64>()? as u64;
            visit(Self { tick, bits, born, lag_ms: u16::from(bytes.run(1)?[0]) * LAG_UNIT_MS });
        }
        Some(())
    }
}
