//! The readings that a refused line may have been meant to change.
//!
//! A program that sends only changes does not send a lost one again. So each later scan is as old as that
//! line, and renews no lease, until those inputs have been named.

use crate::{Driver, Input, Scan};
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Default)]
pub struct Doubts(BTreeMap<Input, Duration>);

impl Doubts {
    /// `named` is None for a line that could not be read. Gives what the program should be told.
    pub fn add(&mut self, driver: &Driver, named: Option<&[Input]>, taken: Duration) -> String {
        let is_named = |input: &Input| named.is_none_or(|it| it.binary_search(input).is_ok());
        let doubted = Vec::from_iter(driver.supplied().filter(is_named));
        doubted.iter().for_each(|&input| _ = self.0.entry(input).or_insert(taken));
        let what = match doubted[..] {
            [] => return String::new(),
            [input] => format!("`{}`", driver.input_signal(input).column.name),
            _ if named.is_some() => "each input of this one".into(),
            _ => "each input".into(),
        };
        format!("; later lines renew nothing until {what} has been named again")
    }

    pub fn write(&mut self, driver: &mut Driver, scan: &Scan) -> Result<(), crate::Error> {
        let mut left = self.0.clone();
        scan.readings.iter().for_each(|(input, _)| _ = left.remove(input));
        left.retain(|&input, _| !driver.is_dropped(input));
        let oldest = left.values().copied().fold(scan.taken, Duration::min);
        driver.write_since(scan, oldest).map(|()| self.0 = left)
    }
}
