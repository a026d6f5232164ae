//! Columns of values, and how a volume packs them.

use protocol::entry::StopCause;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// An input or output, by its position among the model's flattened columns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Column {
    Input(u32),
    Output(u32),
}

impl Column {
    pub fn is_input(self) -> bool {
        matches!(self, Self::Input(_))
    }
}

/// The end of a stream whose value at `tick` is undefined, or differed when it was made again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stop {
    pub tick: u64,
    pub cause: StopCause,
}

/// How far one column has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub column: Column,
    /// The tick after its last value.
    pub next: u64,
    /// When that value was stored, in Unix milliseconds.
    pub last_ms: Option<u64>,
    pub stop: Option<Stop>,
}

/// Consecutive values of one column.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Run {
    pub values: Vec<u64>,
    /// When each was stored, in Unix milliseconds.
    pub times_ms: Vec<u64>,
    /// The ticks at which an input's safe value stood in for a reading, in order.
    pub substitutes: Vec<u64>,
    /// The commands that gave an input these values, in order.
    pub commands: Vec<crate::Command>,
}

/// Numbers as runs of equal differences, which are long for most signals.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Steps {
    steps: Vec<i64>,
    counts: Vec<u64>,
}

impl Steps {
    pub fn of(numbers: &[u64]) -> Self {
        let (mut all, mut last) = (Self::default(), 0u64);
        for &number in numbers {
            let step = number.wrapping_sub(std::mem::replace(&mut last, number)) as i64;
            match all.counts.last_mut() {
                Some(count) if all.steps.last() == Some(&step) => *count += 1,
                _ => {
                    all.steps.push(step);
                    all.counts.push(1);
                }
            }
        }
        all
    }

    /// Appends the numbers in these places.
    pub fn unpack(&self, places: Range<u64>, out: &mut Vec<u64>) {
        let (mut place, mut last) = (0, 0u64);
        for (&step, &count) in self.steps.iter().zip(&self.counts) {
            let nth = |nth: u64| last.wrapping_add(nth.wrapping_mul(step as u64));
            let wanted = places.start.max(place)..places.end.min(place + count);
            out.extend(wanted.map(|at| nth(at - place + 1)));
            (place, last) = (place + count, nth(count));
            if place >= places.end {
                return;
            }
        }
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.steps.len() * 2 * size_of::<u64>()
    }
}
