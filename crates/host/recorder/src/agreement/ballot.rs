//! The vote on one column's values. It has no clock or socket.

use super::counts::{shared_end, shared_start};
use crate::api::{Column, Pedigree, Series, Stop};
use protocol::age::{Code, elapsed_ms};
use quorum::SEATS;
use std::collections::VecDeque;

const PAIRS: [[usize; 2]; 3] = [[0, 1], [0, 2], [1, 2]];

/// Takes what each recorder says of a column, in any order, and gives each tick once two have said the same.
pub struct Ballot {
    column: Column,
    next: u64,
    stop: Option<Stop>,
    voters: [Option<Testimony>; SEATS],
    outvoted: Option<usize>,
}

/// What one recorder has said of the ticks that are still open.
#[derive(Default)]
struct Testimony {
    first: u64,
    values: VecDeque<u64>,
    substitutes: Vec<u64>,
    times_ms: VecDeque<u64>,
    /// Of the last values, each with the time on the client's clock at which it was true.
    since_ms: VecDeque<Option<(u32, Code)>>,
    /// Of the ticks before `first`.
    pedigree: Option<Pedigree>,
    saved: Option<u64>,
    stop: Option<Stop>,
}

impl Testimony {
    fn skip_to(&mut self, tick: u64) {
        let count = self.values.len().min(tick.saturating_sub(self.first) as usize);
        if count == 0 {
            return;
        }
        if let Some(Pedigree { sum, .. }) = &mut self.pedigree {
            *sum = sum.with(self.first, self.values.range(..count));
        }
        self.first += count as u64;
        self.values.drain(..count);
        self.substitutes.retain(|&tick| tick >= self.first);
        self.times_ms.drain(..count.min(self.times_ms.len()));
        self.since_ms.drain(..self.since_ms.len().saturating_sub(self.values.len()));
    }

    fn is_substitute(&self, place: usize) -> bool {
        self.substitutes.binary_search(&(self.first + place as u64)).is_ok()
    }

    fn age_ms(&self, place: usize, now: Code) -> Option<u32> {
        let (age_ms, at) =
            self.since_ms[(place + self.since_ms.len()).checked_sub(self.values.len())?]?;
        age_ms.checked_add(if at == now { 0 } else { elapsed_ms(at, now)? })
    }

    /// How many of their first ticks match, whatever their times and ages. None do after different histories.
    fn common(&self, other: &Self) -> usize {
        let pedigrees = self.pedigree.zip(other.pedigree);
        if pedigrees.is_some_and(|(a, b)| a != b && (a.plan, a.sum.since) == (b.plan, b.sum.since))
        {
            return 0;
        }
        let vote = |it: &Self, place: usize| (it.values[place], it.is_substitute(place));
        let places = 0..self.values.len().min(other.values.len());
        places.take_while(|&place| vote(self, place) == vote(other, place)).count()
    }
}

impl Ballot {
    pub fn new(column: Column, from: u64) -> Self {
        Self { column, next: from, stop: None, voters: Default::default(), outvoted: None }
    }

    /// Takes a series from a voter, whose ages were true at the time `at`. A series that does not continue that voter's
    /// last takes its place. Returns what is newly agreed, with the time at which its ages are true.
    ///
    /// That begins later than the last result ended only if two voters lack the ticks between. Each age is the
    /// greater of two, and each time one voter's.
    pub fn add(&mut self, voter: usize, series: Series, at: Code) -> Option<(Series, Code)> {
        self.hear(voter, series, at)?;
        let heard = || self.voters.iter().flatten();
        let before = (self.next, self.stop);
        self.next = self.next.max(shared_end(heard().map(|it| it.first)).unwrap_or(0));
        let shared_stop = |&[a, b]: &[usize; 2]| {
            self.voters[a]
                .as_ref()?
                .stop
                .filter(|&it| Some(it) == self.voters[b].as_ref().and_then(|it| it.stop))
        };
        self.stop = self.stop.or_else(|| PAIRS.iter().find_map(shared_stop));
        let next = shared_end(heard().filter_map(|it| it.saved));
        let mut agreed = Series { next, stop: self.stop, ..Series::empty(self.column, self.next) };
        let times = heard().filter_map(|it| Some((*it.since_ms.back()?)?.1));
        let now = times.fold(at, Code::max);
        while self.count(&mut agreed, now) {}
        (before != (self.next, self.stop)).then_some((agreed, now))
    }

    /// None if the series makes no sense.
    fn hear(&mut self, voter: usize, series: Series, at: Code) -> Option<()> {
        let Series { first, values, times_ms, substitutes, next, stop, since_ms, pedigree, .. } =
            series;
        first.checked_add(values.len() as u64 + 1)?;
        let ageless = values.len().checked_sub(since_ms.len())?;
        let known =
            self.voters[voter].take().filter(|it| it.first + it.values.len() as u64 == first);
        let known =
            self.voters[voter].insert(known.unwrap_or(Testimony { first, ..Testimony::default() }));
        if known.values.is_empty() {
            known.pedigree = pedigree.or(known.pedigree);
        }
        if !known.since_ms.is_empty() {
            known.since_ms.extend(std::iter::repeat_n(None, ageless));
        }
        known.since_ms.extend(since_ms.into_iter().map(|age_ms| Some((age_ms?, at))));
        known.values.extend(values);
        known.substitutes.extend(substitutes);
        known.times_ms.extend(times_ms);
        (known.saved, known.stop) = (next, stop);
        Some(())
    }

    /// The testimony of a voter that has a value for the next tick.
    fn ready(&self, voter: usize) -> Option<&Testimony> {
        self.voters[voter].as_ref().filter(|it| it.first == self.next && !it.values.is_empty())
    }

    /// Adds the next ticks on which one pair agrees. Returns whether there were any.
    fn count(&mut self, agreed: &mut Series, now: Code) -> bool {
        self.voters.iter_mut().flatten().for_each(|it| it.skip_to(self.next));
        let pairs = PAIRS.iter().filter_map(|&[a, b]| {
            let (one, other) = (self.ready(a)?, self.ready(b)?);
            Some((one.common(other), one, other, SEATS - a - b))
        });
        let Some((count @ 1.., one, other, third)) = pairs.max_by_key(|it| it.0) else {
            return false;
        };
        if agreed.values.is_empty() {
            agreed.pedigree = one.pedigree.filter(|_| one.pedigree == other.pedigree);
        }
        agreed.values.extend(one.values.range(..count));
        let dated = [one, other].into_iter().find(|it| it.times_ms.len() >= count);
        agreed.times_ms.extend(dated.into_iter().flat_map(|it| it.times_ms.range(..count)));
        for (place, tick) in (0..count).zip(self.next..) {
            agreed.substitutes.extend(one.is_substitute(place).then_some(tick));
            let age_ms =
                one.age_ms(place, now).zip(other.age_ms(place, now)).map(|(a, b)| a.max(b));
            if age_ms.is_some() || !agreed.since_ms.is_empty() {
                agreed.since_ms.push(age_ms);
            }
        }
        let dissents = |it: &Testimony| it.common(one) < count.min(it.values.len());
        self.outvoted = self.ready(third).is_some_and(dissents).then_some(third).or(self.outvoted);
        self.next += count as u64;
        true
    }

    /// The first tick that it has not given.
    pub fn next_tick(&self) -> u64 {
        self.next
    }

    /// How many of a voter's values wait for a second voter.
    pub fn waiting(&self, voter: usize) -> usize {
        self.voters[voter].as_ref().map_or(0, |it| it.values.len())
    }

    /// Whether voters have given different values for the next tick.
    pub fn is_split(&self) -> bool {
        (0..SEATS).filter_map(|voter| self.ready(voter)).count() > 1
    }

    /// Whether two voters differ, on a value or on where the column begins.
    pub(super) fn needs_third(&self) -> bool {
        let firsts = self.voters.iter().flatten().map(|it| it.first);
        self.is_split() || shared_start(firsts) > Some(self.next)
    }

    /// The last voter that was seen to differ from both of the others.
    pub fn outvoted(&self) -> Option<usize> {
        self.outvoted
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use protocol::entry::StopCause;
    use std::ops::Range;
    use volumes::Sum;

    const COLUMN: Column = Column::Output(7);

    fn truth(ticks: Range<u64>) -> Series {
        let values = |ticks: Range<u64>| Vec::from_iter(ticks.map(|tick| 3 * tick));
        Series {
            values: values(ticks.clone()),
            substitutes: ticks.clone().filter(|tick| tick % 4 == 0).collect(),
            next: Some(ticks.end),
            pedigree: Some(Pedigree { plan: 1, sum: Sum::at(0) }.with(0, &values(0..ticks.start))),
            ..Series::empty(COLUMN, ticks.start)
        }
    }

    fn spoil(series: &mut Series, how: u8, wild: u64) {
        match how {
            0 => series.values.iter_mut().step_by(2).for_each(|it| *it ^= wild),
            1 => series.values.insert(0, wild),
            2 => series.substitutes = vec![series.first + 1],
            3 => series.first = wild,
            4 => series.next = Some(wild),
            5 => series.stop = Some(Stop { tick: series.end(), cause: StopCause::Differs }),
            6 => series.pedigree.iter_mut().for_each(|it| it.sum.total ^= 1),
            7 => series.pedigree.iter_mut().for_each(|it| it.plan = wild),
            8 => series.since_ms = vec![Some(0); 3],
            _ => {}
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), cases: 2_000, ..Default::default() })]

        #[test]
        fn beside_one_liar_each_tick_that_the_others_send_is_given_once_and_true(
            liar in 0..SEATS,
            frames in prop::collection::vec(
                (0..SEATS, 0..6u64, any::<bool>(), 0..14u8, prop_oneof![0..40u64, any::<u64>(), Just(u64::MAX)]),
                0..60,
            ),
        ) {
            let (mut ballot, mut sent, mut given, mut most) = (Ballot::new(COLUMN, 0), [0; SEATS], 0, 0);
            for (voter, count, reconnects, how, wild) in frames {
                let from = if reconnects { given } else { sent[voter] };
                let mut series = truth(from..from + count);
                sent[voter] = from + count;
                if voter == liar {
                    spoil(&mut series, how, wild);
                } else {
                    most = most.max(sent[voter]);
                }
                if let Some((agreed, _)) = ballot.add(voter, series, 0) {
                    let expected = truth(given..agreed.end());
                    prop_assert!(agreed.next <= Some(most) && agreed.end() <= most);
                    given = agreed.end();
                    let pedigree = agreed.pedigree.and(expected.pedigree);
                    prop_assert_eq!(Series { next: agreed.next, pedigree, ..expected }, agreed);
                }
                prop_assert!((0..SEATS).any(|voter| voter != liar && sent[voter] <= given));
            }
        }
    }

    #[test]
    fn ticks_are_passed_over_and_a_stream_stops_only_on_the_word_of_two() {
        let mut ballot = Ballot::new(COLUMN, 0);
        assert_eq!(ballot.add(0, truth(5..7), 0), None);
        assert_eq!(ballot.add(1, truth(5..7), 0), Some((truth(5..7), 0)));
        let stopped =
            Series { stop: Some(Stop { tick: 7, cause: StopCause::Differs }), ..truth(7..7) };
        assert_eq!(ballot.add(1, stopped.clone(), 0), None);
        assert_eq!(ballot.add(2, stopped.clone(), 0).unwrap().0.stop, stopped.stop);
    }

    #[test]
    fn a_value_is_as_old_as_the_older_of_its_two_ages() {
        let agreed = |[one, other]: [(Option<u32>, Code); 2]| {
            let (mut ballot, aged) =
                (Ballot::new(COLUMN, 0), |age| Series { since_ms: vec![age], ..truth(0..1) });
            ballot.add(0, aged(one.0), one.1);
            let (series, at) = ballot.add(1, aged(other.0), other.1).unwrap();
            (series.since_ms.last().copied().flatten(), at)
        };
        assert_eq!(
            agreed([(Some(40), 100), (Some(0), 110)]),
            (Some(40 + elapsed_ms(100, 110).unwrap()), 110)
        );
        assert_eq!(agreed([(Some(0), 100), (Some(50), 110)]), (Some(50), 110));
        assert_eq!(agreed([(None, 100), (Some(0), 110)]), (None, 110));
    }
}
