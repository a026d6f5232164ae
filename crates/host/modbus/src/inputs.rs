//! One unit's inputs, which are read as one scan and have one lease.

use crate::link::{Failed, Link};
use crate::requests::{Point, Span};
use field::{Driver, Input, LEASE, Scan, since_boot};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;
use trace::record_of;

pub struct Inputs {
    pub driver: Driver,
    pub requests: Vec<Vec<Point<Input>>>,
    /// When the last scan that was read to its end began.
    last_began: Duration,
    /// Whether a scan has failed since.
    has_failed: bool,
}

/// A scan that is being read.
pub struct Reading {
    scan: Scan,
    began: Duration,
}

impl Inputs {
    pub fn new(driver: Driver) -> Self {
        Self { driver, requests: Vec::new(), last_began: Duration::ZERO, has_failed: true }
    }

    pub fn unit(&self) -> u8 {
        self.requests[0][0].place.unit
    }

    /// The controllers of its inputs, each with a line of the map.
    pub fn controllers(&self) -> BTreeMap<&str, u64> {
        let points = self.requests.iter().flatten();
        points.filter_map(|it| Some((self.driver.controller(it.state)?, it.line))).collect()
    }

    pub fn begin() -> Reading {
        Reading { scan: Scan::begin(), began: since_boot() }
    }

    /// Adds one request's inputs to a scan. After a failure, none of it counts.
    pub async fn read(
        &mut self,
        request: usize,
        reading: &mut Reading,
        link: &mut Link,
        limit: Duration,
    ) -> Result<(), Failed> {
        let had_failed = std::mem::replace(&mut self.has_failed, true);
        for run in self.runs(&self.requests[request]) {
            self.read_points(&self.requests[request][run], reading, link, limit).await?;
        }
        self.has_failed = had_failed;
        Ok(())
    }

    /// The parts of a request to read. What a change of model has dropped may have been unplugged, so
    /// it is left out, unless that would part a record.
    fn runs(&self, points: &[Point<Input>]) -> Vec<Range<usize>> {
        let (mut runs, mut firsts) = (Vec::<Range<usize>>::new(), BTreeMap::new());
        for (at, point) in points.iter().enumerate() {
            if !self.driver.is_dropped(point.state) {
                let mut start =
                    record_of(&point.name).map_or(at, |it| *firsts.entry(it).or_insert(at));
                while let Some(run) = runs.pop_if(|run| run.end >= start) {
                    start = start.min(run.start);
                }
                runs.push(start..at + 1);
            }
        }
        runs
    }

    async fn read_points(
        &self,
        points: &[Point<Input>],
        reading: &mut Reading,
        link: &mut Link,
        limit: Duration,
    ) -> Result<(), Failed> {
        let answer = link.read(Span::of(points), limit).await?;
        let mut rest = &answer[..];
        for Point { place, coding, state: input, .. } in points {
            let words = rest.split_off(..coding.words()).expect("the answer fits the request");
            if self.driver.is_dropped(*input) {
                continue;
            }
            let trace::Column { name, kind } = &self.driver.input_signal(*input).column;
            let Some(bits) = coding.decode(words, kind) else {
                let what = format!("refused its scan: `{name}` is outside its type or codes");
                link.troubles.note(Some(place.unit), &what, &format!("it read {words:?}"));
                return Err(Failed::Noted);
            };
            reading.scan.set(*input, bits);
        }
        Ok(())
    }

    /// Gives the controllers a scan, all of whose requests have been read.
    pub fn finish(&mut self, reading: Reading, link: &mut Link) -> Result<(), field::Error> {
        let age = since_boot() - std::mem::replace(&mut self.last_began, reading.began);
        let (unit, has_failed) = (self.unit(), std::mem::take(&mut self.has_failed));
        if age > LEASE && !has_failed {
            let [age, lease, slowest] = [age, LEASE, link.slowest()].map(|time| time.as_millis());
            let detail = format!(
                "a reading was {age} ms old before the next replaced it, and counts for {lease}; \
                 an answer takes up to {slowest} ms, and a scan has {}",
                trace::counted(self.requests.len(), "read")
            );
            link.troubles.note(Some(unit), "too slow for its inputs", &detail);
        }
        match self.driver.write(&reading.scan) {
            // A change has narrowed the type since the value was decoded, or other drivers have all the seats.
            Err(cause @ (field::Error::OutsideType(_) | field::Error::Crowded(_))) => {
                link.troubles.note(Some(unit), &format!("refused its scan: {cause}"), "");
                Ok(())
            }
            outcome => outcome,
        }
    }
}
