//! Takes one input's ledger from a plan to the next, in which other drivers may be its sources.
//!
//! No leader can hear a host that has yet to join it. So `change` hears the old and the new sources in rounds,
//! and notes what each had counted whenever both were quiet. With the old source's last mark, that
//! gives the new source's mark. All times are on the clock of `change`.

use super::{LONGEST_SILENCE, Ledger, Mark, SKEW, SOURCES, Watch};
use core::time::Duration;
use serde::{Deserialize, Serialize};

/// A source's watch, as its host has found it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sighting {
    pub watch: Watch,
    /// Of its scan.
    pub age: Duration,
}

/// The answers to one round of questions, which were all given between its two times.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Round {
    pub began: Duration,
    pub ended: Duration,
    pub old: [Option<Sighting>; SOURCES],
    pub new: [Option<Sighting>; SOURCES],
}

/// What a source of the next plan is to the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// It is this one of its sources.
    Kept(usize),
    New,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Move {
    /// The old sources, at least a skew before any new one began.
    pub(super) first: [Option<Watch>; SOURCES],
    /// For the old sources and then the new: the latest watch, and since when that has been known.
    pub(super) known: [[Option<(Watch, Duration)>; SOURCES]; 2],
    /// Whether each old source has been heard, and had a driver that still scanned when it last was.
    is_live: [bool; SOURCES],
    /// By new source, and then by old.
    meetings: [[Option<Meeting>; SOURCES]; SOURCES],
}

/// The watches of a new source and an old source, when both were last quiet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Meeting {
    new: Watch,
    old: Watch,
    /// The trains that the new source has counted until then, and no old source is known to have.
    extra: u64,
    /// Whether the new source has since been quiet with the other old source only.
    is_outdated: bool,
}

impl Move {
    /// No new source may begin until a skew after this round.
    pub fn new(round: Round) -> Self {
        let mut new = Self { first: round.old.map(|it| Some(it?.watch)), ..Self::default() };
        new.hear(round);
        new
    }

    pub fn hear(&mut self, Round { began, ended, old, new }: Round) {
        for (is_live, sighting) in self.is_live.iter_mut().zip(old) {
            *is_live = sighting.map_or(*is_live, |it| it.age <= LONGEST_SILENCE);
        }
        let mut steady = [[None; SOURCES]; 2];
        let sightings = old.into_iter().chain(new).zip(self.known.as_flattened_mut());
        for ((sighting, known), steady) in sightings.zip(steady.as_flattened_mut()) {
            let Some(Sighting { watch, age }) = sighting else { continue };
            let (_, since) =
                *known.insert(known.filter(|it| it.0 == watch).unwrap_or((watch, ended)));
            *steady = Some((watch, since, began.saturating_sub(age)));
        }
        for (new, meetings) in steady[1].into_iter().zip(&mut self.meetings) {
            let Some((new, since, scanned)) = new else { continue };
            let quiet =
                steady[0].map(|it| it.filter(|it| scanned.min(it.2) > since.max(it.1) + SKEW));
            let counted: [_; SOURCES] = core::array::from_fn(|source| {
                let before = meetings[source].map(|it| it.old).or(self.first[source])?;
                let (before, (old, ..)) = (Mark::new(before, 0), quiet[source]?);
                before.is_of(old).then(|| before.tally(old))
            });
            // Each old source may have counted other trains than the other.
            let most: u64 = counted.iter().flatten().sum();
            for ((old, meeting), counted) in quiet.into_iter().zip(&mut *meetings).zip(counted) {
                let Some((old, ..)) = old else {
                    meeting.iter_mut().for_each(|it| it.is_outdated |= quiet != [None; SOURCES]);
                    continue;
                };
                let gained =
                    meeting.map_or(new.count_since_boot(), |it| Mark::new(it.new, 0).tally(new));
                let missed = counted.map_or(0, |_| gained.saturating_sub(most));
                let extra = meeting.map_or(0, |it| it.extra) + missed;
                *meeting = Some(Meeting { new, old, extra, is_outdated: false });
            }
            // The leader has counted each train that only one old source has missed.
            if let ([Some(_), Some(_)], [Some(one), Some(other)]) = (quiet, meetings) {
                [one.extra, other.extra] = [one.extra.min(other.extra); SOURCES];
            }
        }
    }

    /// Whether a new source has been quiet with an old one.
    pub fn has_met(&self, new: usize) -> bool {
        self.meetings[new].iter().any(Option::is_some)
    }

    /// The next plan's ledger, from the one that follows the old plan's last tick.
    pub fn carry(&self, mut old: Ledger, origins: [Option<Origin>; SOURCES]) -> Ledger {
        for source in 0..SOURCES {
            let met = self.meetings.iter().filter_map(|it| Some(it[source]?.old));
            // Another boot than the mark's may be older than the mark.
            let boot = old.marks[source].map(|it| it.boot);
            for watch in
                met.chain(self.known[0][source].map(|it| it.0)).filter(|it| Some(it.boot) == boot)
            {
                old.count(source, watch);
            }
        }
        let marks = core::array::from_fn(|source| match origins[source]? {
            Origin::Kept(source) => old.marks[source],
            Origin::New if old.is_new => Some(Mark::before_boot(0)),
            Origin::New => {
                let other = 1 - source;
                let is_kept = matches!(origins[other], Some(Origin::Kept(it)) if self.is_live[it]);
                self.mark(source, &old, is_kept || self.has_met(other))
            }
        });
        Ledger { marks, ..old }
    }

    fn mark(&self, source: usize, old: &Ledger, has_other: bool) -> Option<Mark> {
        let total_at = |source: usize, watch| {
            old.marks[source].filter(|mark| mark.is_of(watch)).map(|mark| mark.tally(watch))
        };
        let first = (0..SOURCES).filter_map(|it| total_at(it, self.first[it]?)).min();
        // Its boot began after the first round.
        let least = |watch: Watch| first.map(|total| total + watch.count_since_boot());
        let Some((latest, _)) = self.known[1][source] else {
            // Alone or after a break, its old scans may have trains that no other has seen. A lost train is worse than a repeat.
            let is_covered = has_other && first.is_some();
            let mark =
                if is_covered { Mark::before_boot_beside_another } else { Mark::before_boot };
            return Some(mark(old.total.saturating_sub(self.most_gained(old))));
        };
        let meetings =
            self.meetings[source].into_iter().enumerate().filter_map(|(other, meeting)| {
                let (meeting, (now, _)) = (meeting?, self.known[0][other]?);
                Some((
                    meeting,
                    total_at(other, meeting.old)?,
                    if now.follows(meeting.old) { now.count - meeting.old.count } else { 0 },
                ))
            });
        let rank = |it: &Meeting| (!Mark::new(it.new, 0).is_of(latest), it.is_outdated);
        let Some(best) = meetings.clone().map(|it| it.0).min_by_key(rank) else {
            return Some(Mark::new(latest, least(latest)?).broken());
        };
        let meetings = meetings.filter(|it| rank(&it.0) == rank(&best));
        // An old source that has since missed a train has been marked anew, which makes its earlier totals too high.
        let since = meetings.clone().map(|it| it.2).max()?;
        let total = meetings.clone().map(|it| it.1).max()?.min(old.total.saturating_sub(since));
        let mark = Mark::new(best.new, total + meetings.map(|it| it.0.extra).min()?);
        // The old source that has seen such a train need not be among those meetings.
        let most = self.unseen(source, latest, old).map_or(u64::MAX, |it| old.total + it);
        Some(Mark::new(
            best.new,
            mark.total.saturating_sub(mark.tally(latest).saturating_sub(most)),
        ))
    }

    /// The most trains that any old source is known to have counted since the first round. It need not have kept watch.
    fn most_gained(&self, old: &Ledger) -> u64 {
        let pairs =
            self.first.into_iter().zip(old.marks).filter_map(|(first, mark)| first.zip(mark));
        let pairs = pairs.filter(|(first, mark)| first.boot == mark.boot);
        pairs.map(|(first, mark)| mark.count.saturating_sub(first.count)).max().unwrap_or(0)
    }

    /// At most so many of a new source's trains are missing from the old total, since some old source has counted the others.
    fn unseen(&self, source: usize, latest: Watch, old: &Ledger) -> Option<u64> {
        let bounds = (0..SOURCES).filter_map(|other| {
            let (meeting, (now, _)) = (self.meetings[source][other]?, self.known[0][other]?);
            let is_counted = old.marks[other]?.boot == now.boot;
            (is_counted && latest.follows(meeting.new) && now.follows(meeting.old)).then(|| {
                let gained = latest.count - meeting.new.count;
                meeting.extra + gained.saturating_sub(now.count - meeting.old.count)
            })
        });
        bounds.min()
    }

    /// Whether the sources of the next plan, as `later` has heard them, are all behind a train that an old source
    /// had counted by now. They would miss that train, or take their next for it.
    pub fn would_lose(
        &self,
        later: &Self,
        old: Ledger,
        carried: Ledger,
        origins: [Option<Origin>; SOURCES],
    ) -> bool {
        let watches = (0..SOURCES).filter_map(|source| {
            let (watch, _) = match origins[source]? {
                Origin::Kept(old) => later.known[0][old],
                Origin::New => later.known[1][source],
            }?;
            Some((source, watch))
        });
        let most = watches.clone().filter_map(|it| carried.tally(it.0, it.1)).max().unwrap_or(0);
        // Another attempt would mark only a new source anew.
        let can_be_marked = |(source, watch): (usize, _)| {
            origins[source] == Some(Origin::New) && carried.is_unbroken(source, watch)
        };
        let known = if watches.clone().any(can_be_marked) { most } else { most.max(carried.total) };
        self.known[0]
            .into_iter()
            .zip(old.marks)
            .filter_map(|(known, mark)| known.zip(mark))
            .any(|((watch, _), mark)| mark.boot == watch.boot && mark.tally(watch) > known)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::field::{Life, Next, Patience, Report, Sources};

    const ORIGINS: [Option<Origin>; SOURCES] = [Some(Origin::New), None];

    /// Sources 0 and 1 are old, and source 2 is new.
    fn watch(source: usize, count: u64) -> Watch {
        Watch { count, ..Watch::begin(1 + source as u64, false) }
    }

    /// Each round has the three sources' counts, and comes a second after the last.
    fn heard(rounds: &[[u64; 3]]) -> Move {
        let mut rounds = (1..).zip(rounds).map(|(second, counts)| {
            let sight =
                |it: usize| Some(Sighting { watch: watch(it, counts[it]), age: Duration::ZERO });
            let time = Duration::from_secs(second);
            Round { began: time, ended: time, old: [sight(0), sight(1)], new: [sight(2), None] }
        });
        let mut heard = Move::new(rounds.next().unwrap());
        rounds.for_each(|round| heard.hear(round));
        heard
    }

    /// Of a leader that has latched every train that these counts show, and has aligned its sources.
    fn aligned(counts: [u64; 3]) -> Ledger {
        let total = counts[0].max(counts[1]);
        let marks = [0, 1].map(|it| Some(Mark::new(watch(it, counts[it]), total)));
        Ledger { total, marks, ..Ledger::unwatched(1) }
    }

    #[test]
    fn a_train_that_some_drivers_miss_during_a_move_is_one_train_to_the_new_source() {
        for counts in [[1, 1, 0], [0, 1, 1], [1, 0, 1], [0, 0, 1], [1, 0, 0], [1, 1, 1]] {
            let carried = heard(&[[0; 3], [0; 3], counts, counts]).carry(aligned(counts), ORIGINS);
            assert_eq!(carried.tally(0, watch(2, counts[2])), Some(1), "{counts:?}");
        }
    }

    #[test]
    fn any_three_trains_that_some_drivers_miss_during_a_move_are_three_to_the_new_source() {
        for witnesses in (0..7 * 7 * 7).map(|it| [1, 7, 49].map(|digit| 1 + it / digit % 7)) {
            let (mut rounds, mut counts) = (vec![[0; 3]; 2], [0; 3]);
            let mut old = aligned(counts);
            for seen_by in witnesses {
                counts = [0, 1, 2].map(|it| counts[it] + (seen_by >> it & 1));
                rounds.extend([counts; 2]);
                old.total += u64::from(seen_by & 3 != 0);
                old.marks = [0, 1].map(|it| Some(Mark::new(watch(it, counts[it]), old.total)));
            }
            let carried = heard(&rounds).carry(old, ORIGINS);
            assert_eq!(carried.tally(0, watch(2, counts[2])), Some(3), "{witnesses:?}");
        }
    }

    #[test]
    fn two_trains_that_each_old_source_sees_one_of_with_no_rest_between_are_two_to_the_new_source()
    {
        let (counts, marks) = ([1, 1, 2], [0, 1].map(|it| Some(Mark::new(watch(it, 1), 2))));
        let old = Ledger { total: 2, marks, ..Ledger::unwatched(1) };
        let carried = heard(&[[0; 3], [0; 3], counts, counts]).carry(old, ORIGINS);
        assert_eq!(carried.tally(0, watch(2, 2)), Some(2));
    }

    /// Of a new source that `change` has not heard, and that finds four trains in its pipe afterwards.
    fn tally_of_a_backlog(other: Option<Origin>) -> Option<u64> {
        let sight = |it| Some(Sighting { watch: watch(it, 0), age: Duration::ZERO });
        let heard = Move::new(Round { old: [sight(0), sight(1)], ..Round::default() });
        let mut backlog = watch(2, 4);
        backlog.backdate();
        assert_eq!(Ledger::new(1).tally(0, backlog), Some(4));
        heard.carry(aligned([0; 3]), [Some(Origin::New), other]).tally(0, backlog)
    }

    #[test]
    fn the_trains_of_a_backlog_count_unless_another_source_has_kept_watch() {
        assert_eq!([None, Some(Origin::Kept(1))].map(tally_of_a_backlog), [Some(4), Some(0)]);
    }

    /// The same beside old source 1, which stays. Its last scan has this age, if it has ever had a driver.
    fn tally_of_a_backlog_beside(age: Option<Duration>) -> Option<u64> {
        let sight = |it, age| Sighting { watch: watch(it, 0), age };
        let old = [Some(sight(0, Duration::ZERO)), age.map(|age| sight(1, age))];
        let mut backlog = watch(2, 4);
        backlog.backdate();
        let origins = [Some(Origin::New), Some(Origin::Kept(1))];
        Move::new(Round { old, ..Round::default() })
            .carry(aligned([0; 3]), origins)
            .tally(0, backlog)
    }

    #[test]
    fn the_trains_of_a_backlog_count_beside_a_kept_source_with_no_driver_or_a_dead_one() {
        let ages = [None, Some(Duration::from_secs(2)), Some(Duration::from_millis(200))];
        assert_eq!(ages.map(tally_of_a_backlog_beside), [Some(4), Some(4), Some(0)]);
    }

    #[test]
    fn the_trains_of_a_backlog_count_if_others_have_passed_since_an_old_driver_died() {
        let sight = |it, count, age| Some(Sighting { watch: watch(it, count), age });
        let old = [sight(0, 9, Duration::ZERO), sight(1, 0, Duration::from_secs(60))];
        let mut ledger = aligned([0; 3]);
        ledger.count(0, watch(0, 9));
        let origins = [Some(Origin::New), Some(Origin::Kept(1))];
        let carried = Move::new(Round { old, ..Round::default() }).carry(ledger, origins);
        assert_eq!(carried.tally(0, watch(2, 4)), Some(9 + 4));
    }

    /// The pulses of a leader that hears these watches, each pair for a second. A source with none is silent.
    fn pulses(mut ledger: Ledger, periods: &[[Option<Watch>; SOURCES]]) -> usize {
        let (mut sources, mut now, mut pulses) = (Sources::default(), Duration::ZERO, 0);
        for watches in periods {
            let lives = watches.map(|it| it.map_or(Life::Silent, |_| Life::Live));
            let own = watches.iter().position(Option::is_some).unwrap_or(0);
            for trigger in 0..50 {
                now += Duration::from_millis(20);
                for (source, watch) in (0..SOURCES).filter_map(|it| Some((it, watches[it]?))) {
                    sources.hear(source, Report { watch, echo: now, scanned: now }, &ledger, now);
                }
                let patience = if trigger < 12 { Patience::Lasts } else { Patience::Spent };
                if let Some(next) = sources.judge(&mut ledger, lives, own, patience).next(&ledger) {
                    pulses += usize::from(next != Next::Reading && !ledger.is_safe);
                    ledger.latch((next != Next::Reading).into());
                }
            }
        }
        pulses
    }

    fn backlog(trains: u64) -> Option<Watch> {
        let mut backlog = watch(2, trains);
        backlog.backdate();
        Some(backlog)
    }

    /// The old sources have these watches in two rounds. Source 1 stays, and `change` never hears the new source 0.
    fn carried_unheard(rounds: [[Option<Watch>; SOURCES]; 2], old: Ledger) -> Ledger {
        let [first, last] = rounds.map(|watches| Round {
            old: watches.map(|it| Some(Sighting { watch: it?, age: Duration::ZERO })),
            ..Round::default()
        });
        let mut heard = Move::new(first);
        heard.hear(last);
        heard.carry(old, [Some(Origin::New), Some(Origin::Kept(1))])
    }

    #[test]
    fn the_trains_of_a_backlog_count_if_the_kept_driver_dies_after_the_move() {
        let kept = Some(watch(1, 0));
        let carried = carried_unheard([[None, kept]; 2], aligned([0; 3]));
        let restarted = Some(Watch { lapses: 1, ..watch(1, 0) });
        assert_eq!(pulses(carried, &[[None, kept], [backlog(4), None]]), 4);
        assert_eq!(pulses(carried, &[[None, kept], [None; 2], [backlog(4), None]]), 4);
        assert_eq!(pulses(carried, &[[None, kept], [backlog(4), restarted]]), 4);
        // The break's own pulse is over before the backlog is read.
        assert_eq!(pulses(carried, &[[None, restarted], [backlog(4), restarted]]), 1 + 4);
    }

    #[test]
    fn a_backlog_is_not_repeated_if_the_kept_driver_dies_only_after_both_have_rested() {
        let kept = Some(watch(1, 0));
        let carried = carried_unheard([[None, kept]; 2], aligned([0; 3]));
        assert_eq!(pulses(carried, &[[None, kept], [backlog(4), kept], [backlog(4), None]]), 0);
    }

    #[test]
    fn the_trains_of_a_backlog_count_after_a_break_during_the_move() {
        // The kept driver counts the first of the four, and dies. It may have restarted by the old plan's end.
        let (dead, restarted) = (watch(1, 10), Watch { lapses: 1, ..watch(1, 10) });
        for (last, mark) in
            [(dead, Mark::new(dead, 10).broken()), (restarted, Mark::new(restarted, 10))]
        {
            let old = Ledger { total: 10, marks: [None, Some(mark)], ..Ledger::unwatched(1) };
            let carried = carried_unheard([[None, Some(watch(1, 9))], [None, Some(last)]], old);
            assert_eq!(pulses(carried, &[[backlog(4), Some(restarted)]]), 3, "{last:?}");
        }
    }

    #[test]
    fn the_trains_of_a_backlog_count_if_both_old_drivers_count_some_and_then_break() {
        let rounds = [0, 2].map(|count| [0, 1].map(|it| Some(watch(it, count))));
        let mut old = aligned([2; 3]);
        old.marks = old.marks.map(|it| it.map(Mark::broken));
        assert_eq!(pulses(carried_unheard(rounds, old), &[[backlog(2 + 4), None]]), 4);
    }

    #[test]
    fn the_trains_of_a_backlog_count_if_the_old_hosts_are_dead() {
        let carried = carried_unheard([[None; 2]; 2], aligned([9; 3]));
        assert_eq!(pulses(carried, &[[None; 2], [backlog(4), None]]), 4);
    }

    #[test]
    fn an_unheard_source_repeats_no_train_that_an_old_one_has_counted_during_the_move() {
        for counts in [[2, 2, 2], [0, 2, 2], [1, 2, 2]] {
            let rounds = [[0; 3], counts].map(|it| [0, 1].map(|at| Some(watch(at, it[at]))));
            let carried = carried_unheard(rounds, aligned(counts));
            assert_eq!(carried.tally(0, watch(2, 2)), Some(2), "{counts:?}");
        }
    }

    #[test]
    fn a_first_safe_value_repeats_no_train_of_a_standbys_backlog_from_before_the_change() {
        let (ledger, home) = (Ledger::new_for_running_pair(1), Some(watch(0, 0)));
        assert_eq!(pulses(ledger, &[[home, None], [home, backlog(3)]]), 0);
    }

    #[test]
    fn a_first_safe_value_loses_no_train_of_a_backlog_unless_the_other_driver_keeps_watch() {
        let (ledger, home) = (Ledger::new_for_running_pair(1), Some(watch(0, 0)));
        for before in [&[][..], &[[None; 2]], &[[home, None]]] {
            assert_eq!(pulses(ledger, &[before, &[[None, backlog(3)]]].concat()), 3, "{before:?}");
        }
    }

    #[test]
    #[ignore = "expected to fail: journal/bugs/s-paused-new-driver-repeats-trains.md"]
    fn a_lone_new_source_repeats_no_train_of_a_backlog_from_before_the_move() {
        assert_eq!(tally_of_a_backlog(None), Some(0));
    }

    /// Two trains that each old source sees one of give the same counts.
    #[test]
    #[ignore = "expected to fail: journal/bugs/s-move-repeats-what-each-old-driver-missed.md"]
    fn a_train_that_only_the_new_source_sees_counts_although_no_rest_is_heard_before_the_next() {
        let counts = [1, 1, 2];
        let carried = heard(&[[0; 3], [0; 3], counts, counts]).carry(aligned(counts), ORIGINS);
        assert_eq!(carried.tally(0, watch(2, 2)), Some(2));
    }

    #[test]
    fn an_old_source_that_has_missed_a_train_shifts_no_mark_whether_or_not_it_has_been_aligned() {
        let counts = [1, 0, 1];
        let mut unaligned = aligned([0; 3]);
        unaligned.count(0, watch(0, 1));
        for old in [unaligned, aligned(counts)] {
            for rounds in [[[0; 3], [0; 3], counts], [[0; 3], counts, counts]] {
                assert_eq!(heard(&rounds).carry(old, ORIGINS).tally(0, watch(2, 1)), Some(1));
            }
        }
    }

    #[test]
    fn a_train_that_one_old_source_misses_is_not_repeated_while_the_other_scans_too_seldom_to_meet()
    {
        let counts = [0, 1, 1];
        for (last, rounds) in [([0; 3], 1), (counts, 2)] {
            let mut heard = heard(&[[0; 3], [0; 3]]);
            let mut hear = |second, counts: [u64; 3], late_by| {
                let sight = |it: usize| {
                    let age = Duration::from_secs(if it == 1 { late_by } else { 0 });
                    Some(Sighting { watch: watch(it, counts[it]), age })
                };
                let (time, old) = (Duration::from_secs(second), [sight(0), sight(1)]);
                heard.hear(Round { began: time, ended: time, old, new: [sight(2), None] });
            };
            (0..rounds).for_each(|round| hear(3 + round, last, 3));
            hear(5, counts, 3);
            let carried = heard.carry(aligned(counts), ORIGINS);
            assert_eq!(carried.tally(0, watch(2, 1)), Some(1), "{last:?}");
        }
    }

    #[test]
    #[ignore = "expected to fail: journal/checking-trains.md"]
    fn nor_is_it_if_the_slow_source_is_the_first_to_count_the_next_train() {
        let mut heard = heard(&[[0; 3], [0; 3]]);
        for (second, counts) in [(3, [0, 1, 1]), (4, [0, 1, 1]), (5, [0, 2, 1])] {
            let sight = |it: usize| {
                let age = Duration::from_secs(if it == 1 { 3 } else { 0 });
                Some(Sighting { watch: watch(it, counts[it]), age })
            };
            let (time, old) = (Duration::from_secs(second), [sight(0), sight(1)]);
            heard.hear(Round { began: time, ended: time, old, new: [sight(2), None] });
        }
        assert_eq!(heard.carry(aligned([0, 1, 1]), ORIGINS).tally(0, watch(2, 2)), Some(2));
    }

    #[test]
    fn a_move_is_not_confirmed_if_the_new_source_has_missed_a_train_since_it_was_last_quiet() {
        for (new, is_refused) in [(0, true), (1, false)] {
            let (then, old) = (heard(&[[0; 3], [0; 3], [1, 1, 0]]), aligned([1, 1, 0]));
            let later = heard(&[[1, 1, new]]);
            assert_eq!(then.would_lose(&later, old, then.carry(old, ORIGINS), ORIGINS), is_refused);
        }
    }
}
