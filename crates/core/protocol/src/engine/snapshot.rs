//! The engine's state as bytes, and the way back from a snapshot and the records after it.
//!
//! A mirror's rows are not saved: its producer keeps them until the snapshot has committed.

use super::digests::{put_had, take_had};
use super::{Base, Engine, Source};
use crate::entry::{Record, StopCause};
use crate::offer::{LastTwo, Latched};
use crate::ring::{Rings, Tick};
use crate::rows::{put_row, take_row};
use alloc::collections::VecDeque;
use alloc::vec::Vec;
use port::bytes::{MAX_VARINT, Put, Take};

impl Engine {
    /// Whether a snapshot now would differ from the last.
    pub fn has_moved(&self) -> bool {
        self.moved
    }

    /// The most rows that any mirror has consumed since the last snapshot.
    pub fn consumed_since_snapshot(&self) -> Tick {
        self.consumed
    }

    /// The most that the values still to be replayed add to a snapshot. They only get fewer.
    pub fn replay_bytes(&self) -> usize {
        let inputs = self.sources.iter().map(|source| match source {
            Source::Sensor(sensor) => sensor.backlog.len(),
            _ => 0,
        });
        let outputs = self.streams.iter().map(|stream| stream.expected.len());
        inputs.chain(outputs).sum::<usize>() * MAX_VARINT
    }

    pub fn take_snapshot(&mut self, out: &mut Vec<u8>, mut base: Base) {
        (self.moved, self.consumed) = (false, 0);
        for buffer in 0..self.rings.len() {
            self.forget_unneeded(buffer);
            let ring = &self.rings[buffer];
            out.put(ring.tail());
            match &mut self.sources[buffer] {
                Source::Mirror(mirror) => {
                    mirror.in_snapshot = ring.tail();
                    put_had(out, &self.rings, buffer, mirror.had);
                }
                Source::Stage(stage) => {
                    put_rows(out, &self.rings, buffer, &mut base);
                    base.put(out, self.stages.tape.state(&stage.routine).as_row());
                }
                Source::Sensor(sensor) => {
                    put_rows(out, &self.rings, buffer, &mut base);
                    put_queue(out, &sensor.backlog);
                    out.put(sensor.held);
                    sensor.sets.put(out);
                }
            }
            self.choices.put(self.flows[buffer].choices, out, ring.head());
        }
        for stream in &self.streams {
            out.put(stream.next);
            put_queue(out, &stream.expected);
            out.put(match stream.stopped {
                None => 0i64,
                Some(StopCause::Differs) => -1,
                Some(StopCause::Undefined(fault)) => i64::from(fault),
            });
        }
        // Each follows its stream's number, plus twice the number of buffers.
        for (number, stream) in (2 * self.sources.len()..).zip(&self.streams) {
            if let Some(recent) = &stream.recent {
                out.put(number);
                put_queue(out, recent);
            }
        }
        self.put_ledgers(out);
    }

    /// Lets producers forget what the last snapshot taken no longer needs.
    pub fn snapshot_committed(&mut self) {
        for source in &mut self.sources {
            if let Source::Mirror(mirror) = source {
                mirror.released = mirror.in_snapshot;
            }
        }
    }

    /// Loads a committed snapshot into a new engine. `None` if it is not one of this program.
    pub fn restore(&mut self, mut snapshot: &[u8], mut base: Base) -> Option<()> {
        let bytes = &mut snapshot;
        for (buffer, source) in self.sources.iter_mut().enumerate() {
            let tail = bytes.number::<Tick>().filter(|&tail| tail >= 0)?;
            self.rings.restart_at(buffer, tail);
            match source {
                Source::Mirror(mirror) => {
                    mirror.in_snapshot = tail;
                    mirror.had = take_had(bytes, &self.rings, buffer)?;
                }
                Source::Stage(stage) => {
                    take_rows(bytes, &mut self.rings, buffer, &mut base)?;
                    base.take(bytes, self.stages.tape.state(&stage.routine))?;
                }
                Source::Sensor(sensor) => {
                    take_rows(bytes, &mut self.rings, buffer, &mut base)?;
                    sensor.backlog = take_queue(bytes)?;
                    sensor.held = bytes.number()?;
                    sensor.sets = LastTwo::take(bytes)?;
                }
            }
            self.choices.take(self.flows[buffer].choices, bytes, self.rings.rows(buffer))?;
        }
        for stream in &mut self.streams {
            stream.next = bytes.number()?;
            stream.expected = take_queue(bytes)?;
            stream.stopped = match bytes.number::<i64>()? {
                0 => None,
                -1 => Some(StopCause::Differs),
                fault => Some(StopCause::Undefined(fault.try_into().ok()?)),
            };
        }
        for (number, stream) in (2 * self.sources.len()..).zip(&mut self.streams) {
            let mut rest = *bytes;
            if rest.number() == Some(number) {
                *bytes = rest;
                stream.recent =
                    Some(take_queue(bytes).filter(|it| it.len() as Tick <= stream.next)?);
            }
        }
        self.take_ledgers(bytes)?;
        for (flow, ring) in self.flows.iter_mut().zip(self.rings.iter()) {
            flow.resume_at(ring.head(), &self.pacing);
        }
        self.snapshot_committed();
        Some(())
    }

    /// Takes the committed records that follow the restored snapshot, in order. `None` if one is
    /// not the next of a column of this program.
    pub fn replay<'a>(&mut self, records: impl Iterator<Item = Record<'a>>) -> Option<()> {
        let mut sensors = alloc::collections::BTreeMap::new();
        for (source, ring) in self.sources.iter_mut().zip(self.rings.iter()) {
            if let Source::Sensor(sensor) = source {
                sensors.insert(sensor.input, (sensor, ring));
            }
        }
        let streams = self.streams.iter_mut().map(|stream| (stream.program.output, stream));
        let mut streams: alloc::collections::BTreeMap<_, _> = streams.collect();
        for record in records {
            match record {
                Record::Input { input, tick, bits, set, is_substitute } => {
                    let (sensor, ring) = sensors.get_mut(&input)?;
                    (sensor.logged(ring) as u64 == tick).then_some(())?;
                    sensor.backlog.push_back(bits);
                    sensor.trains.iter_mut().for_each(|it| it.ledger.latch(bits));
                    if !is_substitute {
                        sensor.held = bits;
                    }
                    if let Some(set) = set {
                        self.commands.note(input, &mut sensor.sets, Latched { set, tick });
                    }
                }
                Record::Output { output, tick, bits } => {
                    let stream = streams.get_mut(&output)?;
                    (stream.logged() as u64 == tick).then_some(())?;
                    stream.expected.push_back(bits);
                }
                Record::Stop { output, cause, .. } => {
                    streams.get_mut(&output)?.stopped = Some(cause)
                }
                Record::Ledger { input, change } => {
                    sensors.get_mut(&input)?.0.replay_ledger(change)?
                }
                Record::Born(_)
                | Record::Read(_)
                | Record::Refusal(_)
                | Record::Obsolete
                | Record::Echo { .. }
                | Record::Piece { .. }
                | Record::Rows { .. } => {}
            }
        }
        for (buffer, flow) in self.flows.iter_mut().enumerate() {
            if let Source::Sensor(sensor) = &mut self.sources[buffer] {
                flow.replay_up_to(sensor.logged(&self.rings[buffer]));
            }
        }
        for stream in self.streams.iter().filter(|it| it.logged() > it.given) {
            self.flows[stream.program.buffer as usize].replay_up_to(stream.logged());
        }
        Some(())
    }
}

fn put_rows(out: &mut Vec<u8>, rings: &Rings, buffer: usize, base: &mut Base) {
    let ring = &rings[buffer];
    out.put(ring.head() - ring.tail());
    if ring.head() == ring.tail() {
        return base.skip(ring.width());
    }
    base.put(out, rings.row(buffer, ring.tail()));
    for tick in ring.tail() + 1..ring.head() {
        let before = || Some(rings.row(buffer, tick - 1));
        put_row(out, (ring.width(), |column| column), rings.row(buffer, tick), before);
    }
}

fn take_rows(bytes: &mut &[u8], rings: &mut Rings, buffer: usize, base: &mut Base) -> Option<()> {
    match bytes.number::<Tick>()? {
        0 => base.skip(rings[buffer].width()),
        rows => {
            base.take(bytes, rings.push(buffer))?;
            for _ in 1..rows {
                (!rings[buffer].is_full()).then_some(())?;
                rings.repeat_last(buffer);
                let (width, mut row) = (rings[buffer].width(), rings.push(buffer));
                take_row(bytes, width, |column, value| row.set(column, value))?;
            }
        }
    }
    Some(())
}

fn put_queue(out: &mut Vec<u8>, queue: &VecDeque<u64>) {
    out.put(queue.len());
    queue.iter().for_each(|&bits| out.put(bits as i64));
}

fn take_queue(bytes: &mut &[u8]) -> Option<VecDeque<u64>> {
    (0..bytes.number::<usize>()?).map(|_| Some(bytes.number::<i64>()? as u64)).collect()
}
