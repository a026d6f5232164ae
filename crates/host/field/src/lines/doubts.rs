//! The readings that a refused line may have been meant to change, which are all that the driver has.
//!
//! A program that sends only changes does not send a lost one again. So the driver counts as silent from that
//! line on, until each input has been named: its scans renew no lease, and keep up no watch.

use crate::{Driver, Input, Scan};
use protocol::field::Written;
use std::collections::BTreeMap;
use std::time::Duration;

/// With the time of the first such line, and of the last scan before it.
#[derive(Default)]
pub struct Doubts(BTreeMap<Input, (Duration, Written)>);

impl Doubts {
    /// Gives what the program should be told.
    pub fn add(&mut self, driver: &Driver, taken: Duration) -> &'static str {
        let since = (taken, driver.written);
        driver.supplied().for_each(|input| _ = self.0.entry(input).or_insert(since));
        match self.0.is_empty() {
            true => "",
            false => "; later lines renew nothing until each input has been named again",
        }
    }

    pub fn write(&mut self, driver: &mut Driver, scan: &Scan) -> Result<(), crate::Error> {
        let mut left = self.0.clone();
        scan.readings.iter().for_each(|(input, _)| _ = left.remove(input));
        left.retain(|&input, _| !driver.is_dropped(input));
        let oldest = left.values().map(|it| it.0).fold(scan.taken, Duration::min);
        // The scan that ends a doubt also ends that silence.
        let last = self.0.values().map(|it| it.1).min_by_key(|it| it.at);
        driver.write_since(scan, oldest, last.unwrap_or(driver.written)).map(|()| self.0 = left)
    }
}
