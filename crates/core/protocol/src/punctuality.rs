//! Whether an instance's machine keeps stalling, so that the other instance had better lead.
//!
//! Every tick waits for the slowest machine, and a machine that has stalled for seconds on end will
//! go on doing so. But a takeover costs a gap too, and gains nothing if the other machine is as busy.
//! So the standby needs a record that is both longer and spotless. An idle instance is easily punctual, so the record
//! of one that was itself late as a leader counts for nothing in the next ten minutes.

use quorum::{Note, Timing};

/// The triggers of a *span*, which is about a second.
const SPAN: u64 = 50;
/// A leader is late if it has slept through a trigger in this many of so many spans.
const LATE: (u32, u32) = (5, 8);
/// A home may have the lead back if it has slept through triggers in no more of the last 32 spans.
const MISHAPS: u32 = 2;
/// For so many spans an instance remembers that it was late as a leader.
const REMEMBERED: u64 = 600;

#[derive(Clone, Copy, Debug, Default)]
pub struct Punctuality {
    /// The timer's count at the last trigger.
    count: Option<u64>,
    /// A bit for each span in which a trigger was slept through, the present one lowest.
    missed: u32,
    /// The count from which a spotless record is worth telling.
    credible_from: u64,
    /// Whether the machine has computed wrongly, which is worse than any stall.
    pub is_faulty: bool,
}

impl Punctuality {
    /// At each trigger, with the timer's count.
    #[inline]
    pub fn observe(&mut self, count: u64, stands_by: bool) {
        let last = self.count.replace(count).unwrap_or_else(|| {
            self.credible_from = count + u64::from(LATE.0) * SPAN;
            count
        });
        let spans = (count / SPAN).saturating_sub(last / SPAN).try_into().unwrap_or(u32::MAX);
        self.missed = self.missed.unbounded_shl(spans) | u32::from(count > last + 1);
        if !stands_by && self.is_late() {
            self.credible_from = count + REMEMBERED * SPAN;
        }
    }

    #[inline]
    fn is_late(&self) -> bool {
        (self.missed % (1 << LATE.1)).count_ones() >= LATE.0
    }

    pub fn is_sound(&self) -> bool {
        !self.is_faulty && self.missed.count_ones() <= MISHAPS
    }

    /// What to note. A standby says nothing until the leader's note has asked for it.
    #[inline]
    pub fn timing(&self, stands_by: bool, other: impl FnOnce() -> Option<Note>) -> Timing {
        let is_asked = || other().is_some_and(|it| it.timing == Timing::Late);
        let is_spotless = self.missed == 0 && self.count >= Some(self.credible_from);
        match stands_by {
            _ if self.is_faulty => Timing::Faulty,
            true if is_spotless && is_asked() => Timing::Punctual,
            false if self.is_late() => Timing::Late,
            _ => Timing::Unsaid,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// As a leader and as the standby of a late one, after seconds in which it misses a trigger or none.
    fn timings(seconds: &[bool]) -> [Timing; 2] {
        let mut own = Punctuality::default();
        let counts = 0..seconds.len() as u64 * SPAN;
        counts
            .filter(|it| it % SPAN != 7 || !seconds[(it / SPAN) as usize])
            .for_each(|it| own.observe(it, true));
        let late = || Some(Note { timing: Timing::Late, ..Note::default() });
        [false, true].map(|stands_by| own.timing(stands_by, late))
    }

    #[test]
    fn a_standby_is_not_punctual_just_after_its_boot_or_for_ten_minutes_after_it_was_a_late_leader()
    {
        let late = || Some(Note { timing: Timing::Late, ..Note::default() });
        let first_punctual_span = |own: &mut Punctuality, from: u64| {
            let is_punctual = |&count: &u64| {
                own.observe(count, true);
                own.timing(true, late) == Timing::Punctual
            };
            (from * SPAN..).find(is_punctual).unwrap() / SPAN
        };
        let mut own = Punctuality::default();
        assert_eq!(first_punctual_span(&mut own, 0), 5);
        (6 * SPAN..20 * SPAN).step_by(2).for_each(|count| own.observe(count, false));
        assert_eq!(first_punctual_span(&mut own, 20), 619);
    }

    #[test]
    fn one_stall_of_any_length_makes_no_leader_late() {
        let mut own = Punctuality::default();
        [1, 2, 900, 901, u64::MAX / 2].into_iter().for_each(|count| own.observe(count, false));
        assert_eq!([false, true].map(|it| own.timing(it, || None)), [Timing::Unsaid; 2]);
    }

    #[test]
    fn stalls_in_five_seconds_of_eight_do_and_a_standby_needs_half_a_minute_without_any() {
        assert_eq!(timings(&[true; 4]), [Timing::Unsaid; 2]);
        assert_eq!(timings(&[true, false, true, true].repeat(2)), [Timing::Late, Timing::Unsaid]);
        let once = |ago| Vec::from_iter((0..=ago).map(|second| second == 0));
        assert_eq!(timings(&once(31)), [Timing::Unsaid; 2]);
        assert_eq!(timings(&once(32)), [Timing::Unsaid, Timing::Punctual]);
    }
}
