//! Checks one random model in every way, and counts what it exercised.

use crate::{Spread, Subject};
use anyhow::{Context, Result};
use std::iter::Sum;

/// A test on models that never vary, fail or get a shadow would show little, so these are counted.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    pub models: u64,
    pub models_with_shadows: u64,
    pub streams: u64,
    /// Streams that change before they end.
    pub varying: u64,
    /// Streams that stop at an undefined value.
    pub stopped: u64,
}

/// Checks the flattened model of a seed, and if `distributed`, its simulated runs too.
pub fn check_seed(seed: u64, distributed: bool) -> Result<Tally> {
    let check = || -> Result<Tally> {
        let subject = Subject::random(seed)?;
        subject.check_flattened()?;
        let spread = if seed.is_multiple_of(5) { Spread::Automatic(3) } else { Spread::Random };
        let has_shadows = distributed && subject.check_distributed(spread, seed)?;
        distributed.then(|| subject.check_on_small_hosts(seed)).transpose()?;
        let mut tally =
            Tally { models: 1, models_with_shadows: has_shadows.into(), ..Tally::default() };
        for stream in &subject.expected {
            let defined = stream.iter().take_while(|outcome| outcome.is_ok());
            tally.streams += 1;
            tally.varying += u64::from(defined.clone().any(|outcome| *outcome != stream[0]));
            tally.stopped += u64::from(defined.count() < stream.len());
        }
        Ok(tally)
    };
    check().with_context(|| format!("seed {seed}"))
}

impl Sum for Tally {
    fn sum<I: Iterator<Item = Self>>(tallies: I) -> Self {
        tallies.fold(Self::default(), |a, b| Self {
            models: a.models + b.models,
            models_with_shadows: a.models_with_shadows + b.models_with_shadows,
            streams: a.streams + b.streams,
            varying: a.varying + b.varying,
            stopped: a.stopped + b.stopped,
        })
    }
}
