//! State that is paired by its place, while what it reads has moved to or from other state.
//!
//! `[Latch(a), Latch(b)]` to `[Latch(a), Latch(c), Latch(b)]` changes an argument of the second lock, or
//! puts a new lock before it. Neither text says which. The same test serves for calls, which read their
//! arguments, and for memories, which read all that their operands are computed from.

use crate::numbered::{Both, Numbered};
use rustc_hash::FxHashMap;
use std::hash::Hash;

/// For each source that has moved, this many of those that it has moved to are looked at.
const CANDIDATES: usize = 16;

/// Something new that is paired with one old thing, while its sources say otherwise.
pub struct Dispute {
    pub new: u32,
    pub rival: Rival,
}

#[derive(Clone, Copy)]
pub enum Rival {
    /// This read what it reads now.
    Old(u32),
    /// This reads what it read.
    New(u32),
}

pub struct Readers<'a, S> {
    /// What each reads, in ascending order.
    pub sources: Both<Numbered<Vec<S>>>,
    /// The old one that each new one is taken for.
    pub partners: &'a Numbered<Option<u32>>,
    /// Sources may be parts of each other, so a common condition counts many times. A pair that has both
    /// lost and gained one then cannot outvote a rival that is in no pair.
    pub overlap: bool,
}

impl<S: Copy + Ord + Hash> Readers<'_, S> {
    /// A rival has taken a source from a pair, or given it one. It has either traded with the pair, or has
    /// as many sources in common with one of the two as those have with each other. Only a source that
    /// `is_sure` speaks for the pair.
    pub fn disputes(&self, is_sure: impl Fn(S) -> bool) -> Vec<Dispute> {
        let Both { old, new } = &self.sources;
        let mut heirs = Numbered::new(old.len(), Vec::new());
        for (new, old) in self.partners.numbered().filter_map(|(new, old)| Some((new, (*old)?))) {
            heirs[old].push(new);
        }
        let takers = by_source(new, |it, source| {
            self.partners[it].is_none_or(|partner| !has(&old[partner], source))
        });
        let givers =
            by_source(old, |it, source| !heirs[it].iter().any(|&heir| has(&new[heir], source)));
        let dispute = |(it, partner): (u32, &Option<u32>)| {
            let (now, before) = (&new[it], &old[(*partner)?]);
            let kept = now.iter().filter(|&&it| is_sure(it) && has(before, it)).count();
            let fits = |a: &[S], b: &[S]| a.iter().filter(|&&it| has(b, it)).count() >= kept;
            let is_turned = self.overlap
                && only_in(now, before).next().is_some()
                && only_in(before, now).next().is_some();
            let has_traded = |giver: u32| {
                let has_taken = |heir: u32| {
                    only_in(before, now).any(|it| has(&new[heir], it) && !has(&old[giver], it))
                };
                heirs[giver].iter().copied().any(has_taken)
            };
            let giver =
                (only_in(now, before).filter_map(|it| givers.get(&it)).flatten()).find(|&&giver| {
                    fits(now, &old[giver])
                        || has_traded(giver)
                        || is_turned && heirs[giver].is_empty()
                });
            let taker =
                (only_in(before, now).filter_map(|it| takers.get(&it)).flatten()).find(|&&taker| {
                    fits(before, &new[taker]) || is_turned && self.partners[taker].is_none()
                });
            let rivals =
                giver.copied().map(Rival::Old).into_iter().chain(taker.copied().map(Rival::New));
            Some(rivals.map(move |rival| Dispute { new: it, rival }))
        };
        self.partners.numbered().filter_map(dispute).flatten().collect()
    }
}

fn has<S: Ord>(sources: &[S], source: S) -> bool {
    sources.binary_search(&source).is_ok()
}

fn only_in<S: Copy + Ord>(these: &[S], those: &[S]) -> impl Iterator<Item = S> {
    these.iter().copied().filter(|&it| !has(those, it))
}

/// For each source, the first few readers that `count`.
fn by_source<S: Copy + Eq + Hash>(
    readers: &Numbered<Vec<S>>,
    counts: impl Fn(u32, S) -> bool,
) -> FxHashMap<S, Vec<u32>> {
    let mut all: FxHashMap<_, Vec<_>> = FxHashMap::default();
    for (reader, sources) in readers.numbered() {
        for &source in sources.iter().filter(|&&source| counts(reader, source)) {
            let readers = all.entry(source).or_default();
            readers.extend((readers.len() < CANDIDATES).then_some(reader));
        }
    }
    all
}
