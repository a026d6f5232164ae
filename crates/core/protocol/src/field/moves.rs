//! Takes one input's ledger from a plan to the next, in which other drivers may be its sources.
//!
//! No leader can hear a host that has yet to join it. So `change` hears the old and the new sources in rounds,
//! and notes what each had counted at a moment when both were quiet. With the old source's last mark, that
//! gives the new source's mark. All times are on the clock of `change`.

use super::{Ledger, Mark, SKEW, SOURCES, Watch};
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
    /// By new source and old: their watches when both were first quiet, since either last lapsed.
    pub(super) quiet: [[Option<[Watch; 2]>; SOURCES]; SOURCES],
}

impl Move {
    /// No new source may begin until a skew after this round.
    pub fn new(round: Round) -> Self {
        let mut new = Self { first: round.old.map(|it| Some(it?.watch)), ..Self::default() };
        new.hear(round);
        new
    }

    pub fn hear(&mut self, Round { began, ended, old, new }: Round) {
        let mut steady = [[None; SOURCES]; 2];
        let sightings = old.into_iter().chain(new).zip(self.known.as_flattened_mut());
        for ((sighting, known), steady) in sightings.zip(steady.as_flattened_mut()) {
            let Some(Sighting { watch, age }) = sighting else { continue };
            let (_, since) =
                *known.insert(known.filter(|it| it.0 == watch).unwrap_or((watch, ended)));
            *steady = Some((watch, since, began.saturating_sub(age)));
        }
        for (new, quiet) in steady[1].into_iter().zip(&mut self.quiet) {
            for (old, quiet) in steady[0].into_iter().zip(quiet) {
                let Some((new, old)) = new.zip(old) else { continue };
                let is_of = |then, now| Mark::new(then, 0).is_of(now);
                let holds = quiet.is_some_and(|it| is_of(it[0], new.0) && is_of(it[1], old.0));
                if !holds && new.2.min(old.2) > new.1.max(old.1) + SKEW {
                    *quiet = Some([new.0, old.0]);
                }
            }
        }
    }

    /// Whether a new source has been quiet with an old one.
    pub fn has_met(&self, new: usize) -> bool {
        self.quiet[new].iter().any(Option::is_some)
    }

    /// The next plan's ledger, from the one that follows the old plan's last tick.
    pub fn carry(&self, mut old: Ledger, origins: [Option<Origin>; SOURCES]) -> Ledger {
        for (source, known) in self.known[0].into_iter().enumerate() {
            // Another boot may be older than the mark.
            let is_marked =
                |watch: &Watch| old.marks[source].is_some_and(|it| it.boot == watch.boot);
            known.map(|it| it.0).filter(is_marked).map(|watch| old.count(source, watch));
        }
        let marks = core::array::from_fn(|source| match origins[source]? {
            Origin::Kept(source) => old.marks[source],
            Origin::New if old.is_new => Some(Mark::before_boot(0)),
            Origin::New => self.mark(source, &old),
        });
        Ledger { marks, ..old }
    }

    fn mark(&self, source: usize, old: &Ledger) -> Option<Mark> {
        let total_at = |source: usize, watch| {
            old.marks[source].filter(|mark| mark.is_of(watch)).map(|mark| mark.tally(watch))
        };
        let first = (0..SOURCES).filter_map(|it| total_at(it, self.first[it]?)).min();
        // Any train that it has counted came after the first round.
        let least = |watch: Watch| first.map(|total| total + watch.count);
        let Some((latest, _)) = self.known[1][source] else { return first.map(Mark::before_boot) };
        let quiet = self.quiet[source].into_iter().enumerate().filter_map(|(other, quiet)| {
            let [own, others] = quiet.filter(|it| it[0].boot == latest.boot)?;
            Some(Mark::new(own, total_at(other, others)?.max(least(own).unwrap_or(0))))
        });
        let unvouched = || Some(Mark { lapses: u64::MAX, ..Mark::new(latest, least(latest)?) });
        quiet.max_by_key(|mark| (mark.is_of(latest), mark.tally(latest))).or_else(unvouched)
    }

    /// Whether an old source has now counted a train that is neither in the `carried` ledger nor known to any
    /// source of the next plan, in the rounds that it has heard and then in those that `later` has.
    pub fn would_lose(
        &self,
        later: &Self,
        old: Ledger,
        carried: Ledger,
        origins: [Option<Origin>; SOURCES],
    ) -> bool {
        let tallies = (0..SOURCES).filter_map(|source| {
            let (watch, _) = match origins[source]? {
                Origin::Kept(old) => later.known[0][old],
                Origin::New => later.known[1][source],
            }?;
            carried.tally(source, watch)
        });
        self.carry(old, origins).total > tallies.fold(carried.total, u64::max)
    }
}
