//! The streams of a watch, by number: the model's, and then those that only earlier models had.

use super::{Bookmark, Options, Start};
use crate::Error;
use crate::columns::select;
use deploy::{Cluster, Manifest};
use std::collections::{BTreeMap, HashMap, HashSet};
use trace::{Column, Kind};

#[derive(Clone, Copy)]
pub struct Legend<'a> {
    pub manifest: &'a Manifest,
    pub former: &'a [Column],
}

impl<'a> Legend<'a> {
    pub fn column(self, stream: u32) -> &'a Column {
        let (streams, number) = (&self.manifest.streams, stream as usize);
        streams.get(number).map_or_else(|| &self.former[number - streams.len()], |it| &it.column)
    }
}

/// The present model's streams, and then those of each earlier plan, the latest first.
fn ever(cluster: &Cluster) -> impl Iterator<Item = &Column> {
    let past = cluster.past.chapters.iter().rev().flat_map(|it| &it.streams).map(|it| &it.column);
    cluster.manifest.streams.iter().map(|it| &it.column).chain(past)
}

/// Whether any of a run's models has had a stream of exactly this name.
pub fn has_had(cluster: &Cluster, name: &str) -> bool {
    ever(cluster).any(|it| it.name == name)
}

/// Whether each stream that these patterns name goes on from a bookmark, so that no first tick is needed.
pub fn all_resume(
    cluster: &Cluster,
    patterns: &[String],
    bookmarks: &BTreeMap<String, Bookmark>,
) -> bool {
    let mut names = cluster.manifest.streams.iter().map(|it| &it.column.name);
    !bookmarks.is_empty() && names.all(|it| !is_named(patterns, it) || bookmarks.contains_key(it))
}

fn is_named(patterns: &[String], name: &str) -> bool {
    patterns.is_empty() || patterns.iter().any(|it| trace::matches(it, name))
}

/// Every type that each stream has had.
pub fn kinds(cluster: &Cluster) -> HashMap<&str, Vec<Kind>> {
    let mut all = HashMap::<_, Vec<_>>::new();
    for Column { name, kind } in ever(cluster) {
        let known = all.entry(name.as_str()).or_default();
        known.extend((!known.contains(kind)).then(|| kind.clone()));
    }
    all
}

/// The numbers of the streams that are named, and the former streams to which any of those refer. A former
/// stream counts if it has a bookmark, or had not ended before the tick that is asked for.
pub fn choose(
    cluster: &Cluster,
    Options { streams: patterns, from, .. }: &Options,
    bookmarks: &BTreeMap<String, Bookmark>,
) -> Result<(Vec<u32>, Vec<Column>), Error> {
    let present = cluster.manifest.streams.iter().map(|it| it.column.name.as_str());
    let mut known = HashSet::<_>::from_iter(present.clone());
    let kept = cluster.past.chapters.iter().flat_map(|it| &it.streams);
    let unread = kept.filter(|it| matches!(*from, Start::Tick(tick) if tick <= it.ticks.end));
    let unread = HashSet::<_>::from_iter(unread.map(|it| &it.column.name));
    let is_former = |it: &&Column| bookmarks.contains_key(&it.name) || unread.contains(&it.name);
    let former = ever(cluster).filter(is_former).filter(|it| known.insert(&it.name));
    let former = Vec::from_iter(former.cloned());
    let names = Vec::from_iter(present.chain(former.iter().map(|it| it.name.as_str())));
    let chosen = select("output stream", &names, patterns)?;
    match bookmarks.iter().find(|it| !known.contains(it.0.as_str()) && is_named(patterns, it.0)) {
        Some((name, seen)) => Err(Error::Lost { name: name.clone(), from: seen.next(), to: 0 }),
        None => Ok((chosen, former)),
    }
}
