//! One unit's inputs, which are read as one scan and have one lease.

use crate::coding::Coding;
use crate::map::Row;
use crate::requests::{self, Point, Span};
use crate::troubles::Troubles;
use field::{Driver, Input, Scan, since_boot};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;
use trace::record_of;

pub struct Inputs {
    pub driver: Driver,
    pub requests: Vec<Vec<Point<Input>>>,
}

/// A scan that is being read.
pub struct Reading {
    pub scan: Scan,
    pub began: Duration,
    pub values: Vec<(Input, u64)>,
    /// The reads that are still to come, each as a request and some of its points.
    pub rest: VecDeque<(usize, Range<usize>)>,
}

impl Inputs {
    pub fn new(driver: Driver) -> Self {
        Self { driver, requests: Vec::new() }
    }

    /// Rows come in the order of their places.
    pub fn add(&mut self, row: &Row, most: usize) -> Result<Span, String> {
        let point = self.point(row)?;
        let span = point.span();
        requests::add(&mut self.requests, point, most);
        Ok(span)
    }

    pub fn point(&self, row: &Row) -> Result<Point<Input>, String> {
        if row.holds.is_some() {
            return Err(format!("`{}` is an input, so it takes no `fallback`", row.signal));
        }
        let input = self.driver.input(&row.signal).map_err(|cause| cause.to_string())?;
        let coding = Coding::new(row, &self.driver.input_signal(input).column.kind, true)?;
        Ok(Point::new(row, coding, input))
    }

    /// A gateway that `may_get_strays` makes no reads that are [twins](requests::twins). If leaving out dropped inputs
    /// would give some, it reads those inputs too. If the whole requests have some, it reads nothing.
    pub fn begin(&self, may_get_strays: bool) -> (Reading, Vec<Span>) {
        let span = |(it, run): &(usize, Range<usize>)| Span::of(&self.requests[*it][run.clone()]);
        let runs = |request| self.runs(request).into_iter().map(move |run| (request, run));
        let cut = VecDeque::from_iter((0..self.requests.len()).flat_map(runs));
        let whole = self.requests.iter().map(|it| 0..it.len()).enumerate().collect();
        let is_sure = |reads: &VecDeque<_>| {
            !may_get_strays || requests::twins(reads.iter().map(span)).is_none()
        };
        let rest = [cut, whole].into_iter().find(is_sure).unwrap_or_default();
        let spans = rest.iter().map(span).collect();
        (Reading { scan: Scan::begin(), began: since_boot(), values: Vec::new(), rest }, spans)
    }

    /// The parts of a request to read. What a change of model has dropped may have been unplugged, so
    /// it is left out, unless that would part a record.
    fn runs(&self, request: usize) -> Vec<Range<usize>> {
        let (mut runs, mut firsts) = (Vec::<Range<usize>>::new(), BTreeMap::new());
        for (at, point) in self.requests[request].iter().enumerate() {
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

    /// Adds the answer to a scan's next read. None if that spoils the scan.
    pub fn take(
        &self,
        mut reading: Reading,
        mut answer: &[u16],
        troubles: &mut Troubles,
    ) -> Option<Reading> {
        let (request, run) = reading.rest.pop_front()?;
        for Point { place, coding, state: input, .. } in &self.requests[request][run] {
            let words = answer.split_off(..coding.words())?;
            if self.driver.is_dropped(*input) {
                continue;
            }
            let trace::Column { name, kind } = &self.driver.input_signal(*input).column;
            let Some(bits) = coding.decode(words, kind) else {
                let what = format!("refused its scan: `{name}` is outside its type or codes");
                troubles.note(Some(place.unit), &what, &format!("it read {words:?}"));
                return None;
            };
            reading.scan.set(*input, bits);
            reading.values.push((*input, bits));
        }
        Some(reading)
    }
}
