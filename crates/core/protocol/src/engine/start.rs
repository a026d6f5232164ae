//! Beginning at a later tick than 0. A snapshot that is restored afterwards replaces all of it but
//! the stages' first ticks. And ending at a tick, where the next plan is to begin.

use super::trains::Trains;
use super::{Engine, RowDigest, Source};
use crate::ring::Tick;
use crate::start::Start;
use alloc::collections::BTreeMap;

impl Engine {
    pub fn end_at(&mut self, limit: Option<u64>) {
        self.tick_limit = limit.and_then(|limit| limit.try_into().ok()).unwrap_or(Tick::MAX);
    }

    pub fn bar(&mut self, ticks: &crate::Barred) {
        (*self.barred, self.is_barred) = (*ticks, ticks.iter().any(|it| it.0 < it.1));
    }

    /// Whether the run's end or a change keeps this tick from being fired.
    #[inline]
    pub(super) fn is_held(&self, tick: Tick) -> bool {
        tick >= self.tick_limit || self.is_barred && self.bars(tick)
    }

    #[cold]
    fn bars(&self, tick: Tick) -> bool {
        self.barred.iter().any(|it| (it.0..it.1).contains(&(tick as u64)))
    }

    /// Call it on a new engine.
    pub fn start_at(&mut self, start: &Start) {
        let mut sensors = start.sensors.iter();
        for (buffer, &first) in start.firsts.iter().enumerate() {
            let first = first as Tick;
            self.rings.restart_at(buffer, first);
            self.flows[buffer].begin_at(first);
            match &mut self.sources[buffer] {
                Source::Sensor(sensor) => {
                    let committed = sensors.next().expect("each sensor has a start");
                    sensor.backlog = committed.values.iter().copied().collect();
                    sensor.held = committed.held.unwrap_or(sensor.held);
                    sensor.trains = committed.ledger.map(Trains::new);
                    sensor.first = if committed.held.is_none() { first } else { 0 };
                }
                Source::Stage(stage) => stage.first = first,
                Source::Mirror(mirror) => {
                    (mirror.in_snapshot, mirror.released) = (first, first);
                    mirror.had = RowDigest::empty_at(first);
                }
            }
        }
        self.follow_earlier_commands(start);
        for (stream, committed) in self.streams.iter_mut().zip(&start.streams) {
            stream.next = self.rings[stream.program.buffer as usize].head();
            stream.expected = committed.values.iter().copied().collect();
            (stream.stopped, stream.given) = (committed.stopped, stream.logged());
        }
    }

    /// Any value that the earlier plan committed may be a command's. Linked buffers begin at the same row.
    fn follow_earlier_commands(&mut self, start: &Start) {
        let last = start.sensors.iter().filter_map(|it| it.commanded).max();
        let mut ends = BTreeMap::new();
        for (source, ring) in self.sources.iter().zip(self.rings.iter()) {
            if let Source::Sensor(sensor) = source {
                let end = ends.entry(ring.head()).or_default();
                *end = sensor.logged(ring).max(*end);
            }
        }
        for (source, ring) in self.sources.iter_mut().zip(self.rings.iter()) {
            if let Source::Sensor(sensor) = source {
                sensor.commands_from = ends[&ring.head()].max(last.map_or(0, |it| it as Tick + 1));
            }
        }
    }
}
