//! The latest ticks of one linked output, as either end of the link knows them.

use super::Producer;
use crate::field::{Saved, TICK};
use alloc::collections::VecDeque;
use core::time::Duration;

/// Five seconds of ticks. An output may be so far ahead of the others of its trunk.
const KEPT: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Entry {
    pub saved: Saved,
    /// The output had this value at every tick from here on.
    pub since: u64,
    pub producer: Producer,
}

/// Its ticks rise, and may have gaps.
#[derive(Clone, Debug, Default)]
pub(super) struct History {
    pub entries: VecDeque<Entry>,
    /// How often the output's run has been put back, as by a restore.
    pub restores: u64,
    /// A time by which the last tick had been saved.
    pub saved_by: Duration,
    latest_birth: Option<Duration>,
    /// At the input's end: the last tick that has come from an output's own host, and when it first did. A former
    /// leader's host goes on sending its last tick.
    pub confirmed: (Option<u64>, Duration),
    /// At the input's end: since its last tick, all hosts that had offered the link have said that they no longer have it.
    pub has_ended: bool,
}

impl History {
    /// The controller that has the output now.
    pub fn producer(&self) -> Option<Producer> {
        self.entries.back().map(|it| it.producer)
    }

    /// It passes over ticks that seem older than an earlier tick, since they would expire sooner. A new leader's first
    /// ticks have no age, and lost requests make a date too early.
    pub fn last_young(&self, is_young: impl Fn(Duration, u16) -> bool) -> Option<u64> {
        let latest = self.latest_birth.filter(|&it| is_young(it, u16::MAX))?;
        let is_fit = |Saved { born, lag_ms, .. }| {
            born.is_some_and(|born| is_young(born, lag_ms) && born + TICK >= latest)
        };
        Some(self.entries.iter().rfind(|it| is_fit(it.saved))?.saved.tick)
    }

    /// Whether its value at a tick will be too old after `time`.
    pub fn expires_within(
        &self,
        tick: u64,
        time: Duration,
        is_young: impl Fn(Duration, u16) -> bool,
    ) -> bool {
        let saved = self.entries.iter().rev().map(|it| it.saved).find(|it| it.tick <= tick);
        saved.and_then(|it| Some(is_young(it.born?.saturating_sub(time), it.lag_ms))) == Some(false)
    }

    /// Takes a value from another linker. After a gap, one whose readings may be older than the last tick's may be of a
    /// history that a restore has abandoned.
    pub fn hear(&mut self, entry @ Entry { saved, .. }: Entry, now: Duration) {
        let has_gap = self.entries.back().is_some_and(|last| saved.tick > last.saved.tick + 1);
        if !has_gap || saved.born >= self.latest_birth {
            self.take(entry, now);
        }
    }

    /// Takes a value from any instance of the output's controller. `now` is a time after it was sampled.
    pub fn take(&mut self, Entry { saved, mut since, producer }: Entry, now: Duration) {
        self.latest_birth = self.latest_birth.max(saved.born);
        match self.entries.back() {
            // A tick that is made anew, from later readings, shows that the run has been put back.
            Some(last) if saved.tick <= last.saved.tick && saved.born > Some(self.saved_by) => {
                self.entries.clear();
                self.restores += 1;
            }
            Some(last) if saved.tick <= last.saved.tick => {
                let known = self.entries.iter_mut().rfind(|it| it.saved.tick <= saved.tick);
                if let Some(Entry { saved: known, .. }) = known
                    && (saved.tick, saved.bits) == (known.tick, known.bits)
                    && saved.born > known.born
                {
                    *known = saved;
                }
                return;
            }
            Some(last) if since <= last.saved.tick + 1 && saved.bits == last.saved.bits => {
                since = since.min(last.since);
            }
            _ => {}
        }
        if self.entries.len() == KEPT {
            self.entries.pop_front();
        }
        self.entries.push_back(Entry { saved, since, producer });
        (self.saved_by, self.has_ended) = (now, false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take(history: &mut History, (tick, bits): (u64, u64), born_ms: u64, now_ms: u64) {
        let saved = Saved { tick, bits, born: Some(Duration::from_millis(born_ms)), lag_ms: 0 };
        history.hear(
            Entry { saved, since: tick, producer: Producer(0) },
            Duration::from_millis(now_ms),
        );
    }

    fn last(history: &History) -> (u64, u64) {
        history.entries.back().map(|it| (it.since, it.saved.tick)).unwrap()
    }

    #[test]
    fn a_run_of_one_value_ends_at_a_missing_tick() {
        let mut history = History::default();
        take(&mut history, (7, 1), 100, 150);
        take(&mut history, (8, 1), 120, 170);
        assert_eq!(last(&history), (7, 8));
        take(&mut history, (10, 1), 160, 210);
        assert_eq!(last(&history), (10, 10));
    }

    #[test]
    fn a_tick_that_is_dated_too_early_waits_for_a_better_date() {
        let mut history = History::default();
        take(&mut history, (7, 1), 1_100, 1_150);
        take(&mut history, (8, 1), 900, 1_170);
        take(&mut history, (9, 1), 900, 1_190);
        assert_eq!(history.last_young(|_, _| true), Some(7));
        take(&mut history, (8, 1), 1_120, 1_200);
        assert_eq!(history.last_young(|_, _| true), Some(8));
    }

    #[test]
    fn a_lower_tick_is_taken_only_if_it_was_made_after_the_higher_was_heard() {
        let mut history = History::default();
        take(&mut history, (900, 1), 100, 150);
        take(&mut history, (899, 0), 150, 160);
        assert_eq!((last(&history), history.restores), ((900, 900), 0));
        take(&mut history, (20, 0), 5_000, 5_050);
        take(&mut history, (901, 1), 120, 5_060);
        assert_eq!((last(&history), history.restores), ((20, 20), 1));
    }
}
