//! Keeps the [`Ledger`] of each field input that has a safe value, in the log and in snapshots.

use super::sensor::Sensor;
use super::{Engine, Source};
use crate::appender::Appender;
use crate::entry::{MAX_RECORD, Record};
use crate::field::{Ledger, Verdict};
use crate::offer::Offer;
use alloc::boxed::Box;
use alloc::vec::Vec;
use core::time::Duration;
use port::bytes::{MAX_VARINT, Pen, Put, Take};

#[derive(Clone, Debug, Default)]
pub(super) struct Trains {
    /// As the log has it.
    pub ledger: Ledger,
    /// Of this trigger. None while the log has no room for what the sources have said.
    pub verdict: Option<Verdict>,
}

impl Trains {
    pub fn new(ledger: Ledger) -> Box<Self> {
        Box::new(Self { ledger, verdict: None })
    }
}

impl Sensor {
    /// For a field input: its driver's seat, and any good reading with the time of its scan.
    #[inline]
    pub fn offer_reading(&mut self, seat: u8, reading: Option<(u64, Duration)>) {
        self.seat = Some(seat);
        (self.offer, self.offered_at) = reading.map(|it| (Offer::Level(it.0), it.1)).unzip();
    }

    /// For a link, once its ledger is posted. `lag_ms` is None if the offer must not be latched. Otherwise even a
    /// safe value keeps the offer's age.
    pub fn settle_link(&mut self, lag_ms: Option<u16>) {
        self.lag_ms = lag_ms;
        match lag_ms {
            Some(_) => self.substitute = None,
            None => (self.offer, self.offered_at) = (None, None),
        }
    }

    pub fn keep_ledger(&mut self, is_kept: bool) {
        self.trains = is_kept.then(|| self.trains.take().unwrap_or_default());
    }

    pub fn ledger(&self) -> Option<&Ledger> {
        self.trains.as_ref().map(|it| &it.ledger)
    }

    pub(super) fn replay_ledger(&mut self, mut change: &[u8]) -> Option<()> {
        let trains = self.trains.get_or_insert_default();
        trains.ledger = Ledger::take(&trains.ledger, &mut change)?;
        Some(())
    }
}

impl Engine {
    /// The ledger that a field input with this safe value goes on from.
    #[inline]
    pub fn ledger(&mut self, buffer: usize, safe: u64) -> Ledger {
        let (sensor, ring) = self.sensor(buffer);
        match sensor.ledger() {
            Some(&ledger) if ledger.safe == Some(safe) => ledger,
            _ if sensor.has_past(ring) => Ledger::unwatched(safe),
            _ => Ledger::new(safe),
        }
    }

    /// Logs any change to a ledger, whether or not the input can take a tick. No tick follows until that
    /// is done.
    #[inline]
    pub fn post_ledger(
        &mut self,
        buffer: usize,
        ledger: Ledger,
        verdict: Verdict,
        log: &mut Appender,
    ) {
        let Source::Sensor(sensor) = &mut self.sources[buffer] else { return };
        let Some(trains) = &mut sensor.trains else { return };
        if trains.ledger != ledger && log.has_room_for(Ledger::MAX_BYTES + MAX_RECORD) {
            let mut out = Pen { bytes: &mut [0; Ledger::MAX_BYTES], at: 0 };
            ledger.put(&trains.ledger, &mut out);
            log.keep_together(out.at);
            log.record(Record::Ledger { input: sensor.input, change: &out.bytes[..out.at] });
            (trains.ledger, self.moved) = (ledger, true);
        }
        trains.verdict = (trains.ledger == ledger).then_some(verdict);
        sensor.substitute = ledger.safe.filter(|_| verdict.has_failed);
    }

    fn sensors(&self) -> impl Iterator<Item = (usize, &Sensor)> {
        self.sources.iter().enumerate().filter_map(|(buffer, source)| match source {
            Source::Sensor(sensor) => Some((buffer, &**sensor)),
            _ => None,
        })
    }

    /// Each input that has a ledger, with how many ticks that covers.
    pub fn ledgers(&self) -> impl Iterator<Item = (u32, u64, Ledger)> {
        self.sensors().filter_map(|(buffer, sensor)| {
            Some((sensor.input, sensor.logged(&self.rings[buffer]) as u64, *sensor.ledger()?))
        })
    }

    /// The most that they add to a snapshot.
    pub fn ledger_bytes(&self) -> usize {
        self.sensors().count() * (MAX_VARINT + Ledger::MAX_BYTES)
    }

    /// They end a snapshot. Each follows its buffer's number, plus the number of buffers.
    pub(super) fn put_ledgers(&self, out: &mut Vec<u8>) {
        let mut last = Ledger::default();
        for (buffer, ledger) in self.sensors().filter_map(|it| Some((it.0, *it.1.ledger()?))) {
            out.put(self.sources.len() + buffer);
            ledger.put(&core::mem::replace(&mut last, ledger), out);
        }
    }

    pub(super) fn take_ledgers(&mut self, bytes: &mut &[u8]) -> Option<()> {
        for source in &mut self.sources {
            if let Source::Sensor(sensor) = source {
                sensor.trains = None;
            }
        }
        let mut last = Ledger::default();
        while !bytes.is_empty() {
            let Some(buffer) = bytes.number::<usize>()?.checked_sub(self.sources.len()) else {
                // Stores of format 5 have two times of an input's last train here.
                (0..2).try_for_each(|_| bytes.number::<i64>().map(drop))?;
                continue;
            };
            let Source::Sensor(sensor) = self.sources.get_mut(buffer)? else { return None };
            last = Ledger::take(&last, bytes)?;
            sensor.trains = Some(Trains::new(last));
        }
        Some(())
    }
}
