//! One unit's inputs, which are read as one scan and have one lease.
//!
//! Every host that has one of them makes all of the unit's reads, so the plan knows what each may be answered.

use crate::layout::{Point, Span};
use crate::troubles::Troubles;
use field::{Driver, Input, Scan, since_boot};
use std::time::Duration;

pub struct Inputs {
    pub driver: Driver,
    reads: Vec<Vec<Point>>,
    /// For each point of each read, its input if this host has that.
    inputs: Vec<Vec<Option<Input>>>,
}

/// A scan that is being read.
pub struct Reading {
    pub scan: Scan,
    pub began: Duration,
    pub values: Vec<(Input, u64)>,
    /// How many reads it has had.
    done: usize,
}

/// None unless this host has it.
pub fn find(driver: &Driver, point: &Point) -> Option<Input> {
    driver.input(&point.signal).ok().filter(|&it| !driver.is_dropped(it))
}

impl Inputs {
    pub fn new(driver: Driver, reads: Vec<Vec<Point>>) -> Self {
        Self { driver, reads, inputs: Vec::new() }
    }

    /// Finds out which inputs this host has.
    pub fn join(&mut self) {
        let of_read = |read: &Vec<Point>| read.iter().map(|it| find(&self.driver, it)).collect();
        self.inputs = self.reads.iter().map(of_read).collect();
    }

    pub fn is_here(&self) -> bool {
        self.inputs.iter().flatten().any(Option::is_some)
    }

    pub fn begin(&self) -> (Reading, Vec<Span>) {
        let spans = self.reads.iter().filter(|_| self.is_here()).map(|it| Span::of(it)).collect();
        (Reading { scan: Scan::begin(), began: since_boot(), values: Vec::new(), done: 0 }, spans)
    }

    pub fn is_whole(&self, reading: &Reading) -> bool {
        reading.done == self.reads.len()
    }

    /// Adds the answer to a scan's next read. None if that spoils the scan.
    pub fn take(
        &self,
        mut reading: Reading,
        mut answer: &[u16],
        troubles: &mut Troubles,
    ) -> Option<Reading> {
        for (point, input) in self.reads.get(reading.done)?.iter().zip(&self.inputs[reading.done]) {
            let words = answer.split_off(..point.coding.words())?;
            let Some(input) = *input else { continue };
            let Some(bits) = point.coding.decode(words, &point.kind) else {
                let what =
                    format!("refused its scan: `{}` is outside its type or codes", point.signal);
                troubles.note(Some(point.place.unit), &what, &format!("it read {words:?}"));
                return None;
            };
            reading.scan.set(input, bits);
            reading.values.push((input, bits));
        }
        reading.done += 1;
        Some(reading)
    }
}
