//! Finds each controller's last command under the plans that have ended, so that the next plan gives none an earlier tick.

use client::Libraries;
use deploy::Cluster;
use deploy::past::Chapter;
use std::collections::HashMap;
use volumes::{Column, Head, Name, Volume};

pub struct LastCommands<'a> {
    cluster: &'a Cluster,
    chapters: Vec<&'a Chapter>,
    libraries: &'a Libraries,
    /// None for one that cannot be read.
    heads: HashMap<Name, Option<Head>>,
}

/// A plan's controllers, as a search needs them.
pub struct Controllers<'a> {
    /// For each, the first tick that one of its inputs lacks.
    pub least: Vec<u64>,
    pub by_name: HashMap<&'a str, usize>,
    pub by_input: HashMap<&'a str, usize>,
}

impl<'a> LastCommands<'a> {
    /// If the cluster's plan is not in its past yet, `closed` is its chapter, which ends in those volumes.
    pub fn new(
        cluster: &'a Cluster,
        libraries: &'a Libraries,
        (closed, rests): (Option<&'a Chapter>, &[Volume]),
    ) -> Self {
        let heads = rests.iter().map(|it| (it.name(), it.head())).collect();
        let chapters = cluster.past.chapters.iter().chain(closed).collect();
        Self { cluster, chapters, libraries, heads }
    }

    /// For each of the next plan's controllers, the last tick of a command that one of its inputs has yet to pass. That is
    /// a command to any input that it had at the time, or that it has now.
    pub fn of(mut self, next: &Controllers) -> Vec<Option<u64>> {
        let mut found = vec![None::<u64>; next.least.len()];
        let least = next.least.iter().copied().min().unwrap_or(u64::MAX);
        for (number, chapter) in std::mem::take(&mut self.chapters).into_iter().enumerate().rev() {
            let mut owners = None;
            for (input, kept) in (0..).zip(&chapter.inputs).filter(|it| it.1.ticks.end > least) {
                let (name, owners) = (
                    &*kept.column.name,
                    owners.get_or_insert_with(|| self.owners(number, chapter)),
                );
                let then =
                    wholes(name).find_map(|it| owners.get(it)).and_then(|it| next.by_name.get(it));
                for &controller in then.into_iter().chain(next.by_input.get(name)) {
                    let from = found[controller].map_or(next.least[controller], |it| it + 1);
                    found[controller] = self.since(chapter, input, from).or(found[controller]);
                }
            }
        }
        found
    }

    /// The controller of each input, or of the variable that it is a part of. Release 0.4.0 stored none for earlier plans.
    fn owners(&self, number: usize, chapter: &Chapter) -> HashMap<&'a str, &'a str> {
        let Cluster { manifest, past, .. } = self.cluster;
        if chapter.plan == manifest.run {
            let owner = |it: &deploy::Input| &*manifest.nodes[it.controller as usize].name;
            return manifest.inputs.iter().map(|it| (&*it.column.name, owner(it))).collect();
        }
        let rows = past.placement(number).unwrap_or_default().lines().skip(1);
        rows.filter_map(|it| it.split_once(',')).collect()
    }

    /// The tick of an input's last command, if that is `from` or later. Where a volume cannot be read, the input's last
    /// tick may be a command's.
    fn since(&mut self, chapter: &Chapter, input: u32, from: u64) -> Option<u64> {
        let kept = &chapter.inputs[input as usize];
        let last = kept.ticks.end.checked_sub(1).filter(|&it| it >= from)?;
        let (library, name) = (self.libraries.of(kept.zone), chapter.heads[kept.zone as usize]);
        let Some(head) = self.heads.entry(name).or_insert_with(|| library.head(name).ok()) else {
            return Some(last);
        };
        let found = library.last_command(head, Column::Input(input), from).unwrap_or(Some(last));
        found.map(|it| it.min(last))
    }
}

/// A column's name, and then those of the parts and the variable that it lies in.
fn wholes(name: &str) -> impl Iterator<Item = &str> {
    [name].into_iter().chain(name.rmatch_indices(['.', '[']).map(|it| &name[..it.0]))
}
