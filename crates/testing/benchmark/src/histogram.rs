//! Counts of times, by whole milliseconds.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;

#[derive(Default, Serialize, Deserialize)]
pub struct Histogram(BTreeMap<u64, u64>);

impl Histogram {
    pub fn add(&mut self, ms: u64) {
        *self.0.entry(ms).or_default() += 1;
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(&ms, count)| *self.0.entry(ms).or_default() += count);
    }

    fn count(&self) -> u64 {
        self.0.values().sum()
    }

    /// The least time that this share of the samples do not exceed.
    pub fn percentile(&self, percent: u64) -> Option<u64> {
        let (rank, mut seen) = ((self.count() * percent).div_ceil(100), 0);
        self.0.iter().find_map(|(&ms, count)| {
            seen += count;
            (seen >= rank).then_some(ms)
        })
    }
}

impl fmt::Display for Histogram {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match [50, 99, 100].map(|it| self.percentile(it)) {
            [Some(p50), Some(p99), Some(most)] => {
                write!(out, "p50 {p50}, p99 {p99}, most {most} ms, of {}", self.count())
            }
            _ => out.write_str("no samples"),
        }
    }
}
