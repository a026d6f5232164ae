//! How old a delivered value is, on this machine's own clock.

use node::clock::since_boot;
use protocol::age::{Code, Dial, elapsed_ms};
use recorder::api::Series;
use std::time::Duration;

/// This machine's clock. It runs on while the process is paused, or the machine suspended.
pub(super) fn now() -> Code {
    Dial::new(0).at(since_boot())
}

/// Upper bounds on the ages of some values of one stream. They grow for as long as they are kept.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Ages {
    first: u64,
    /// From tick `first` on, as they were at the time `at`.
    ages_ms: Vec<Option<u32>>,
    at: Code,
}

impl Ages {
    /// Takes the ages out of a series for which they were true at the time `at`.
    pub(super) fn take(series: &mut Series, at: Code) -> Self {
        let ages_ms = std::mem::take(&mut series.since_ms);
        let first = series.end().saturating_sub(ages_ms.len() as u64);
        Self { first, ages_ms, at }
    }

    /// The most time that has passed, by now, since the readings behind a tick's value were taken.
    /// `None` if that is unknown, which a lamp must take for too old.
    pub fn of(&self, tick: u64) -> Option<Duration> {
        self.at(tick)?.now()
    }

    pub(super) fn at(&self, tick: u64) -> Option<Age> {
        let ms = (*self.ages_ms.get(tick.checked_sub(self.first)? as usize)?)?;
        Some(Age { ms, at: self.at })
    }
}

/// One of those, and when it was true.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Age {
    ms: u32,
    at: Code,
}

impl Age {
    pub fn now(self) -> Option<Duration> {
        Some(Duration::from_millis(u64::from(self.ms) + u64::from(elapsed_ms(self.at, now())?)))
    }
}
