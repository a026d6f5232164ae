//! The streams of a watch, by number: the model's outputs, its inputs, and then those that only earlier models had.

use super::{Bookmark, Options, Start};
use crate::Error;
use crate::columns::look_up;
use crate::signal::{self, Choice, Signal, key};
use crate::timeline::Side;
use deploy::{Cluster, Manifest};
use std::collections::{BTreeMap, HashMap, HashSet};
use trace::{Column, Kind};

#[derive(Clone, Copy)]
pub struct Legend<'a> {
    pub manifest: &'a Manifest,
    pub former: &'a [Signal],
}

impl<'a> Legend<'a> {
    pub fn column(self, stream: u32) -> &'a Column {
        self.sided(stream).1
    }

    pub(crate) fn sided(self, stream: u32) -> (Side, &'a Column) {
        let Some((column, _)) = signal::place(self.manifest, stream) else {
            let former = &self.former[stream as usize - signal::count(self.manifest)];
            return (former.side, &former.column);
        };
        let side = if column.is_input() { Side::Inputs } else { Side::Streams };
        (side, look_up(self.manifest, column).0)
    }

    pub(crate) fn signal(self, stream: u32) -> Signal {
        Signal::new(self.sided(stream))
    }
}

/// The present model's signals, and then those of each earlier plan, the latest first.
pub(crate) fn ever(cluster: &Cluster) -> impl Iterator<Item = (Side, &Column)> {
    let past = cluster.past.chapters.iter().rev().flat_map(signal::kept);
    signal::present(&cluster.manifest).chain(past.map(|(side, it)| (side, &it.column)))
}

/// The signal of exactly this name, in the latest model that had one.
pub fn find_signal(cluster: &Cluster, name: &str) -> Result<Signal, Error> {
    ever(cluster).find(|it| it.1.name == name).map(Signal::new).ok_or_else(|| {
        let names = Vec::from_iter(ever(cluster).map(|it| it.1.name.as_str()));
        crate::columns::unknown("input or output stream", &names, name)
    })
}

/// Whether each stream that these options name goes on from a bookmark, so that no first tick is needed.
pub fn all_resume(
    cluster: &Cluster,
    options: &Options,
    bookmarks: &BTreeMap<String, Bookmark>,
) -> bool {
    let all = Vec::from_iter(signal::present(&cluster.manifest).map(key));
    let mut named = options.choice().pick(&all).0.into_iter();
    !bookmarks.is_empty() && named.all(|it| bookmarks.contains_key(all[it as usize].1))
}

/// Every type that each stream has had.
pub fn kinds(cluster: &Cluster) -> HashMap<&str, Vec<Kind>> {
    let mut all = HashMap::<_, Vec<_>>::new();
    for (_, Column { name, kind }) in ever(cluster) {
        let known = all.entry(name.as_str()).or_default();
        known.extend((!known.contains(kind)).then(|| kind.clone()));
    }
    all
}

/// The numbers of the streams that are named, and the former streams to which any of those refer. A former
/// stream counts if it has a bookmark, or had not ended before the tick that is asked for.
pub(crate) fn choose(
    cluster: &Cluster,
    (choice, from): (Choice, Start),
    bookmarks: &BTreeMap<String, Bookmark>,
) -> Result<(Vec<u32>, Vec<Signal>), Error> {
    let mut all = Vec::from_iter(signal::present(&cluster.manifest).map(key));
    let mut former = Vec::new();
    if !bookmarks.is_empty() || matches!(from, Start::Tick(_)) {
        let mut known = HashSet::<_>::from_iter(all.iter().copied());
        for (side, it) in cluster.past.chapters.iter().rev().flat_map(signal::kept) {
            let is_unread = matches!(from, Start::Tick(tick) if tick <= it.ticks.end);
            let name = &it.column.name;
            if (is_unread || bookmarks.contains_key(name)) && known.insert((side, name)) {
                all.push((side, name));
                former.push(Signal::new((side, &it.column)));
            }
        }
    }
    let (chosen, failure) = choice.pick(&all);
    failure.map_or(Ok(()), Err)?;
    let names = std::cell::LazyCell::new(|| HashSet::<_>::from_iter(all.iter().map(|it| it.1)));
    let is_named = |name| {
        choice.patterns.is_empty() || choice.patterns.iter().any(|it| trace::matches(it, name))
    };
    match bookmarks.iter().find(|it| !names.contains(it.0.as_str()) && is_named(it.0)) {
        Some((name, seen)) => Err(Error::Lost { name: name.clone(), from: seen.next(), to: 0 }),
        None => Ok((chosen, former)),
    }
}

/// The same for signals that the caller has chosen.
pub(super) fn number<'s>(
    manifest: &Manifest,
    signals: impl Iterator<Item = &'s Signal>,
) -> (Vec<u32>, Vec<Signal>) {
    let present: HashMap<_, _> = signal::present(manifest).map(key).zip(0..).collect();
    let mut former = Vec::new();
    let numbers = Vec::from_iter(signals.map(|it| {
        present.get(&it.key()).copied().unwrap_or_else(|| {
            former.push(it.clone());
            (signal::count(manifest) + former.len() - 1) as u32
        })
    }));
    (numbers, former)
}
