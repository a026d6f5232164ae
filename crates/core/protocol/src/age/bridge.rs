//! Carries the times in a log from the boot that wrote them to the boot that replays them.
//!
//! The two may never have heard each other, but both have heard the recorders.
//!
//! ```text
//!   the writer's clock --(an echo in the log)--> a recorder's clock --(its answer to the start)--> this boot's clock
//! ```
//!
//! Each leg can only make a time earlier. A recorder whose clock has stood still in between would make it later, so
//! the earliest result counts, and there must be two.

use super::{Code, Echo, MAX_DRIFT_PPM, Stamp, elapsed_ms};
use core::time::Duration;
use quorum::{SEATS, Writer};

/// The default knows no time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Bridge {
    /// By seat: this boot's clock had reached the stamp before the recorder's had passed the code.
    answers: [Option<(Stamp, Code)>; SEATS],
    /// The latest in the log so far.
    echoes: [Option<Echo>; SEATS],
}

impl Bridge {
    /// What a writer shows of its clock.
    #[inline]
    pub fn reading(now: Duration) -> u32 {
        Stamp::at(now).0 as u32
    }

    /// For a writer that has started at this trigger.
    pub fn new(writer: &Writer, now: Duration) -> Self {
        let (readings, clocks) = (writer.earlier_readings(), writer.clocks());
        let answers = core::array::from_fn(|seat| {
            let ago = Self::reading(now).wrapping_sub(readings[seat]?);
            Some((Stamp::at(now).earlier_by(ago.into()), clocks[seat]?.0))
        });
        Self { answers, ..Self::default() }
    }

    /// By seat, a time before the recorder read the clock that it shows.
    pub fn asked(&self) -> [Option<Stamp>; SEATS] {
        self.answers.map(|it| Some(it?.0))
    }

    pub fn note_echo(&mut self, seat: u8, echo: Echo) {
        if let Some(latest) = self.echoes.get_mut(usize::from(seat)) {
            *latest = Some(echo);
        }
    }

    /// What a time at this place in the log means here.
    pub fn stamp(&self, time: Code) -> Stamp {
        let stamps = self.answers.iter().zip(self.echoes).filter_map(|(&answer, echo)| {
            let (own, recorders) = answer?;
            let ms = i64::from(elapsed_ms(echo?.translate(time), recorders)?);
            Some(own.earlier_by(ms + ms * MAX_DRIFT_PPM / 1_000_000 + 1))
        });
        stamps.clone().nth(1).and(stamps.min()).unwrap_or(Stamp::UNKNOWN)
    }
}
