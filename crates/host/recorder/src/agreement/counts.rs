//! How far each column is saved, by the word of several recorders.
//!
//! A client is shown a tick only once two recorders have given it, so the count is the furthest that two vouch for.
//! A driver and a `set` go by two receipts, of which no recorder need have heard. But two recorders then have those ticks on
//! their disks. So the count is bounded by the furthest that two may have stored, where a silent recorder may have stored anything.

use crate::api::{Column, Progress};
use quorum::SEATS;
use rustc_hash::FxHashMap;

/// So many recorders of a zone include a sound one, and one that has any given commit.
pub const WITNESSES: usize = 2;

/// Of the ends of what some recorders have, the furthest that two reach.
pub fn shared_end<T: Ord + Copy>(ends: impl Iterator<Item = T>) -> Option<T> {
    let keep = |[best, second]: [Option<T>; 2], end| [best.max(end), second.max(best.min(end))];
    ends.map(Some).fold([None; 2], keep)[1]
}

/// Of the starts of what some recorders have, the earliest that two reach.
pub fn shared_start<T: Ord + Copy>(starts: impl Iterator<Item = T>) -> Option<T> {
    shared_end(starts.map(std::cmp::Reverse)).map(|it| it.0)
}

/// For each column, what the recorders have vouched for.
#[derive(Default)]
pub struct Counts(FxHashMap<Column, [Option<Progress>; SEATS]>);

impl Counts {
    /// Takes in one recorder's columns. A recorder that lists a column twice still has one vote.
    pub fn add(&mut self, seat: u8, columns: Vec<Progress>) {
        for progress in columns.into_iter().filter(|progress| progress.next.is_some()) {
            self.0.entry(progress.column).or_default()[usize::from(seat) % SEATS] = Some(progress);
        }
    }

    /// `None` unless at least `witnesses` recorders have vouched for the column. With one, the answer is that
    /// one's word. Its `stored` is the most that a client or a driver may have been given before they were asked, if that is known.
    pub fn get(&self, column: Column, witnesses: usize) -> Option<Progress> {
        let seats = self.0.get(&column)?;
        let votes = Some(seats.iter().flatten()).filter(|it| it.clone().count() >= witnesses)?;
        let Some(next) = shared_end(votes.clone().map(|it| it.next)) else {
            return votes.map(|&it| Progress { stored: None, ..it }).next();
        };
        let is_shared =
            |stop: &_| votes.clone().filter(|it| it.stop == Some(*stop)).count() >= WITNESSES;
        let stored = seats.iter().map(|it| it.and_then(|it| it.stored).unwrap_or(u64::MAX));
        Some(Progress {
            column,
            first: shared_start(votes.clone().map(|it| it.first))?.min(next?),
            next,
            stored: shared_end(stored).filter(|&it| it < u64::MAX),
            last_ms: votes.clone().filter(|it| it.next >= next).filter_map(|it| it.last_ms).min(),
            stop: votes.clone().filter_map(|it| it.stop).find(is_shared),
        })
    }

    /// The furthest that a recorder has vouched for, unless both of the others have vouched for less.
    pub fn furthest(&self, column: Column) -> Option<u64> {
        let ends = self.0.get(&column)?.iter().flatten().filter_map(|it| it.next);
        if ends.clone().count() == SEATS { shared_end(ends) } else { ends.max() }
    }

    /// Joins two answers of [`Self::get`]. Either's bound holds for the time of the earlier.
    pub fn renew(known: &mut Progress, other: Progress) {
        let stored = known.stored.into_iter().chain(other.stored).min();
        let further = std::cmp::max_by_key(other, *known, |it| (it.next, it.stop.is_some()));
        *known = Progress { stored, first: known.first.max(other.first), ..further };
    }

    /// Whether such an answer has every tick below `to` that a client or a driver had been given.
    pub fn is_sure(known: &Progress, to: u64) -> bool {
        known.next >= Some(known.stored.map_or(to, |it| it.min(to)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::Stop;

    const COLUMN: Column = Column::Output(0);

    fn sound(next: u64) -> Progress {
        let next = Some(next);
        Progress { column: COLUMN, first: 5, next, stored: next, last_ms: None, stop: None }
    }

    fn agreed(answers: &[Vec<Progress>]) -> Option<Progress> {
        let mut counts = Counts::default();
        (0..).zip(answers).for_each(|(seat, it)| counts.add(seat, it.clone()));
        counts.get(COLUMN, WITNESSES)
    }

    #[test]
    fn a_count_is_not_sure_while_two_of_three_may_have_stored_more() {
        let is_sure = |stored: [Option<u64>; SEATS]| {
            let answers = stored.map(|stored| vec![Progress { stored, ..sound(9) }]);
            Counts::is_sure(&agreed(&answers).unwrap(), u64::MAX)
        };
        assert!(is_sure([Some(9), Some(10), Some(9)]) && is_sure([Some(9), None, Some(9)]));
        assert!(!is_sure([Some(10), Some(9), Some(10)]) && !is_sure([Some(10), Some(9), None]));
    }

    #[test]
    fn one_recorder_moves_neither_end_of_a_column_and_stops_no_stream() {
        let stop = Some(Stop { tick: 3, cause: protocol::entry::StopCause::Differs });
        for wild in [0, 1 << 40] {
            let lie = Progress { first: wild, stop, ..sound(wild) };
            assert_eq!(agreed(&[vec![sound(9)], vec![lie], vec![sound(9)]]), Some(sound(9)));
            assert_eq!(agreed(&[vec![lie, lie]]), None);
            let beside_one = agreed(&[vec![sound(9)], vec![lie]]).unwrap();
            assert!(!Counts::is_sure(&beside_one, u64::MAX) && beside_one.next <= Some(9));
        }
    }
}
