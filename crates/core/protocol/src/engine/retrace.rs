//! Making an engine's rows again for an audit: from its log alone, at no pace, and logging nothing.

use super::{Engine, Source};
use crate::age::Stamp;
use crate::entry::StopCause;
use crate::ring::Tick;
use alloc::vec::Vec;
use machine::Value;

/// A row is not what the log holds, or not what a shadow's home has made.
#[derive(Debug)]
pub struct Differs;

impl Engine {
    /// Takes each buffer as far towards its goal as it can go, and returns whether any moved.
    pub fn retrace(&mut self, goals: &[Tick]) -> Result<bool, Differs> {
        let mut moved = false;
        for maker in 0..self.makers.len() {
            let buffer = self.makers[maker];
            self.compare_streams(buffer)?;
            while self.rings[buffer].head() < goals[buffer] && self.retrace_row(buffer, goals)? {
                self.compare_streams(buffer)?;
                moved = true;
            }
        }
        (0..self.rings.len()).for_each(|buffer| self.make_room(buffer, goals));
        Ok(moved)
    }

    /// A stage that has reached its goal holds nothing back.
    fn make_room(&mut self, buffer: usize, goals: &[Tick]) {
        let goes_on = |stage: usize| self.rings[stage].head() < goals[stage];
        let oldest = self.oldest_needed_by(buffer, goes_on).0;
        self.rings[buffer].forget_below(oldest);
    }

    fn retrace_row(&mut self, buffer: usize, goals: &[Tick]) -> Result<bool, Differs> {
        self.make_room(buffer, goals);
        let (tick, rings) = (self.rings[buffer].head(), &mut self.rings);
        match &mut self.sources[buffer] {
            _ if rings[buffer].is_full() => return Ok(false),
            Source::Sensor(sensor) => {
                let Some(bits) = sensor.backlog.pop_front() else { return Ok(false) };
                rings.push(buffer).set(0, Value::defined(bits));
            }
            Source::Stage(stage) => {
                if stage.missing(tick, &self.stages, rings).is_some() {
                    return Ok(false);
                }
                let logged = (rings[buffer].recalled() > 0)
                    .then(|| Vec::from_iter(rings.row(buffer, tick).values()));
                if !stage.fire(buffer, &mut self.stages, rings, Stamp::UNKNOWN)
                    || logged.is_some_and(|row| rings.row(buffer, tick).values().ne(row))
                {
                    return Err(Differs);
                }
            }
            Source::Mirror(_) => unreachable!("a mirror makes no rows"),
        }
        self.sum_last_row(buffer);
        Ok(true)
    }

    fn compare_streams(&mut self, buffer: usize) -> Result<(), Differs> {
        let ring = &self.rings[buffer];
        for &number in self.flows[buffer].streams.of(&self.stream_numbers) {
            let stream = &mut self.streams[number as usize];
            // A stream that its controller has found to differ has had its alarm, and has ended.
            if stream.stopped == Some(StopCause::Differs) || stream.next < ring.tail() {
                continue;
            }
            for tick in core::mem::replace(&mut stream.next, ring.head())..ring.head() {
                let value = self.rings.row(buffer, tick).get(stream.program.column as usize);
                if stream.expected.pop_front().is_some_and(|bits| value != Value::defined(bits)) {
                    return Err(Differs);
                }
            }
        }
        Ok(())
    }
}
