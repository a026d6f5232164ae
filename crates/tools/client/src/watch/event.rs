//! What a watch delivers.

use super::ages::{Age, Ages};
use recorder::api::{Pedigree, Stop};
use std::time::Duration;
use trace::Kind;

/// `stream` is a number in the watch's [`Legend`](super::Legend).
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// Saved values from tick `first` on, in the `kind` that the stream had at those ticks. The recorder
    /// that sent them had `behind` more. `pedigree` is that of the ticks before, for a [`Bookmark`](super::Bookmark).
    Values {
        stream: u32,
        first: u64,
        values: Vec<u64>,
        kind: Kind,
        behind: u64,
        ages: Ages,
        pedigree: Option<Pedigree>,
        /// When the last of the values were stored, in Unix milliseconds, if that was asked for.
        times_ms: Vec<u64>,
        /// The ticks at which an input's safe value stood in for a reading, in order.
        substitutes: Vec<u64>,
    },
    /// `tick` has not come in time.
    Stalled { stream: u32, tick: u64 },
    /// `tick` comes next, `after` the value before it.
    Resumed { stream: u32, tick: u64, after: Duration },
    /// The stream has no more values; [`crate::describe_stop`] says why.
    Stopped { stream: u32, stop: Stop },
    /// The client has seen the ticks from `tick` to `to`, and they are kept. But its bookmark cannot show that
    /// they are still the same, since earlier ones are gone.
    Uncompared { stream: u32, tick: u64, to: u64 },
}

/// One saved value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sample {
    pub tick: u64,
    pub bits: u64,
    /// In Unix milliseconds, on a recorder's clock.
    pub saved_ms: Option<u64>,
    /// Whether an input's safe value stood in for a reading.
    pub is_substitute: bool,
    pub(crate) age: Option<Age>,
}

impl Sample {
    /// As [`Ages::of`]. An input's counts from when it was stored.
    pub fn age(&self) -> Option<Duration> {
        self.age?.now()
    }
}

impl Event {
    pub fn stream(&self) -> u32 {
        let (Self::Values { stream, .. }
        | Self::Stalled { stream, .. }
        | Self::Resumed { stream, .. }
        | Self::Uncompared { stream, .. }
        | Self::Stopped { stream, .. }) = *self;
        stream
    }

    /// Its values, if it has any.
    pub fn samples(&self) -> impl Iterator<Item = Sample> {
        let count = if let Self::Values { values, .. } = self { values.len() } else { 0 };
        (0..count).filter_map(move |at| {
            let Self::Values { first, values, ages, times_ms, substitutes, .. } = self else {
                return None;
            };
            let tick = first + at as u64;
            Some(Sample {
                tick,
                bits: values[at],
                saved_ms: (at + times_ms.len()).checked_sub(count).map(|at| times_ms[at]),
                is_substitute: substitutes.binary_search(&tick).is_ok(),
                age: ages.at(tick),
            })
        })
    }

    /// The same as events of at most so many values.
    pub fn split(self, most: usize) -> Vec<Self> {
        let Self::Values { stream, ref values, ref kind, behind, ref ages, mut pedigree, .. } =
            self
        else {
            return vec![self];
        };
        if values.len() <= most {
            return vec![self];
        }
        let (samples, mut left) = (Vec::from_iter(self.samples()), values.len() as u64);
        let piece = |samples: &[Sample]| {
            let (first, values) =
                (samples[0].tick, Vec::from_iter(samples.iter().map(|it| it.bits)));
            let after = pedigree.map(|it| it.with(first, &values));
            left -= values.len() as u64;
            Self::Values {
                stream,
                first,
                values,
                kind: kind.clone(),
                behind: behind + left,
                ages: ages.clone(),
                pedigree: std::mem::replace(&mut pedigree, after),
                times_ms: samples.iter().filter_map(|it| it.saved_ms).collect(),
                substitutes: samples
                    .iter()
                    .filter(|it| it.is_substitute)
                    .map(|it| it.tick)
                    .collect(),
            }
        };
        samples.chunks(most).map(piece).collect()
    }
}
