//! When streams stood still, as the volumes' indices have it. It reads only the volumes in which a standstill ends.

use crate::{Libraries, at_once};
use deploy::Cluster;
use std::collections::{BTreeMap, HashMap};
use volumes::{Column, Head, Library, Volume};

/// A plan, and a controller's number in it.
pub type Owner = (u64, u32);

/// A time in which some streams of one controller saved no value, in Unix milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lull {
    pub owner: Owner,
    /// Who had the streams at its end. That is another only across a change.
    pub heir: Owner,
    pub from_ms: u64,
    /// None if they have had no value since.
    pub to_ms: Option<u64>,
    /// Whether two recorders may have dated its two ends.
    pub is_seam: bool,
}

/// All of the streams of one controller under one plan stood still only in the lulls, from one time to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Known {
    pub from_ms: u64,
    /// None if the plan has ended, and each stream has been followed into the next.
    pub to_ms: Option<u64>,
    /// The latest time in the controller's zone.
    pub zone_ms: u64,
}

#[derive(Debug, Default)]
pub struct Lulls {
    /// With how many streams each has.
    pub all: BTreeMap<Lull, u32>,
    pub known: BTreeMap<Owner, Known>,
    /// Why some volume could not be read.
    pub failure: Option<String>,
}

/// What could be read of one zone under one plan.
struct Chain {
    head: Head,
    lulls: Vec<volumes::Lull>,
    /// Lulls that have ended by then may be missing.
    unknown_ms: u64,
}

impl Lulls {
    /// `rests` has the last volume of each zone under the present plan. `step` is called after each read.
    pub fn since(
        cluster: &Cluster,
        rests: &[Volume],
        time_ms: u64,
        step: impl Fn() + Sync,
    ) -> Self {
        let (Cluster { manifest, past, settings, .. }, mut this) = (cluster, Self::default());
        let (libraries, heads) = (Libraries::new(cluster), rests.iter().filter_map(Volume::head));
        let heads = Vec::from_iter(heads);
        let floor = heads.iter().map(Head::floor).fold(past.floor(), u64::max);
        let mut read = |heads: Vec<Result<Head, volumes::Name>>| {
            let chains = at_once((0..).zip(heads), |(zone, head)| {
                let library = libraries.of(zone);
                match head.or_else(|name| library.head(name)) {
                    Ok(head) => Chain::read(library, head, (floor, time_ms), &step),
                    Err(error) => (None, Some(error)),
                }
            });
            let (chains, failures): (Vec<_>, Vec<_>) = chains.into_iter().unzip();
            let failure = failures.into_iter().flatten().next().map(|it| it.to_string());
            this.failure = this.failure.take().or(failure);
            Vec::from_iter(chains.into_iter().flatten())
        };
        let mut plans = Vec::new();
        for chapter in &past.chapters {
            let names = Vec::from_iter(chapter.streams.iter().map(|it| &*it.column.name));
            let heads = chapter.heads.iter().filter(|_| !chapter.is_below(floor));
            let chains = read(heads.map(|&it| Err(it)).collect());
            plans.push((chapter.plan, names, chains));
        }
        if cluster.has_logs() {
            let names = Vec::from_iter(manifest.streams.iter().map(|it| &*it.column.name));
            plans.push((manifest.run, names, read(heads.into_iter().map(Ok).collect())));
        }

        // By name, the first value of each stream under the next plan.
        let mut firsts = HashMap::<&str, (Owner, u64)>::new();
        for (plan, names, chains) in plans.iter().rev() {
            let is_present = cluster.has_logs() && *plan == manifest.run;
            let (later, name) = (std::mem::take(&mut firsts), |it: u32| names.get(it as usize));
            for Chain { head, lulls, unknown_ms } in chains {
                let zone_ms = head.extents().filter_map(|it| it.last_ms).max().unwrap_or(0);
                for (controller, extent) in head.streams() {
                    let (owner, Column::Output(output)) = ((*plan, controller), extent.column)
                    else {
                        continue;
                    };
                    let blank = Known { from_ms: *unknown_ms, to_ms: None, zone_ms };
                    let known = this.known.entry(owner).or_insert(blank);
                    let has_ended = extent.stop.is_some()
                        || is_present && settings.tick_limit.is_some_and(|it| extent.next >= it);
                    let next = name(output).and_then(|it| later.get(it)).copied();
                    if !has_ended && next.is_none() {
                        let last_ms = extent.last_ms.unwrap_or(0);
                        known.to_ms = Some(known.to_ms.map_or(last_ms, |it| it.min(last_ms)));
                    }
                    let Some(from_ms) = extent.last_ms.filter(|_| !has_ended) else { continue };
                    let (heir, to_ms) = (next.map_or(owner, |it| it.0), next.map(|it| it.1));
                    if to_ms.map_or(is_present, |it| it >= from_ms + deploy::events::STALL_MS) {
                        let lull = Lull { owner, heir, from_ms, to_ms, is_seam: true };
                        *this.all.entry(lull).or_default() += 1;
                    }
                }
                for &volumes::Lull { controller, from_ms, to_ms, is_seam, ref outputs } in lulls {
                    let owner = (*plan, controller);
                    if let Some(from_ms) = from_ms {
                        let lull =
                            Lull { owner, heir: owner, from_ms, to_ms: Some(to_ms), is_seam };
                        *this.all.entry(lull).or_default() += outputs.len() as u32;
                        continue;
                    }
                    let names = outputs.iter().filter_map(|&it| name(it));
                    firsts.extend(names.map(|&it| (it, (owner, to_ms))));
                    this.known.entry(owner).and_modify(|it| it.from_ms = it.from_ms.max(to_ms));
                }
            }
        }
        this
    }
}

impl Chain {
    /// None if the head lists no lulls.
    fn read(
        library: &Library,
        head: Head,
        (floor, time_ms): (u64, u64),
        step: impl Fn(),
    ) -> (Option<Self>, Option<volumes::Error>) {
        let (mut next, mut failure) = (head.contents.lulls.clone(), None);
        let mut chain = next.is_some().then(|| Self { head, lulls: Vec::new(), unknown_ms: 0 });
        while let Some((chain, volumes::Lulls { own, earlier, .. })) = chain.as_mut().zip(next) {
            step();
            chain.lulls.extend(own);
            chain.unknown_ms = earlier.map_or(0, |it| it.until_ms);
            let name = earlier.filter(|it| it.until_ms >= time_ms).and_then(|it| it.volume);
            let open = |name| library.head(name).map_err(|error| failure = Some(error)).ok();
            next = name
                .filter(|it| !it.is_below(floor))
                .and_then(open)
                .and_then(|it| it.contents.lulls);
        }
        (chain, failure)
    }
}
