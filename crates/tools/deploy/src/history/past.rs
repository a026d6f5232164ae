//! What a run saved under its earlier plans.
//!
//! ```text
//! ticks      0 ................... K1 ............. K2 ..........
//! editions   | the first model                      | a new one
//! chapters   | the first plan      | after upgrade  | (the recorders' logs)
//! ```
//!
//! A *chapter* names the last of each zone's [`volumes`] under one plan. Those stay where they are: the
//! chain of zone z is kept by the present zone z, or by z modulo their number if there are fewer now.

use crate::{Cluster, Error, Manifest, ModelText, Site, names, stored};
use protocol::entry::StopCause;
use recorder::api::Stop;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::Read;
use std::ops::Range;
use std::path::Path;
use trace::{Column, Kind};
use volumes::{Name, Volume};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Past {
    /// The present model is the last. Empty until a plan has taken over from another.
    pub editions: Vec<Edition>,
    pub chapters: Vec<Chapter>,
    /// Where values of earlier plans became undefined. They follow the manifest's own sites.
    pub sites: Vec<Site>,
    /// What stands for the ticks that have been dropped.
    pub base: Option<Base>,
    /// By chapter, each [`Manifest::placement`] that differs from the placement before it.
    pub placements: BTreeMap<usize, Option<String>>,
    /// Likewise by chapter. [`crate::outline`] stores it after the rest, from format 9 on.
    #[serde(skip)]
    pub safety: BTreeMap<usize, crate::safety::PlanSafety>,
    /// Of the file that it was read from.
    #[serde(skip)]
    pub stamp: Option<[u8; 12]>,
}

/// A [base](volumes::Volume::base), and a zone that has it. The later is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Base {
    pub name: Name,
    pub zone: u32,
}

impl Base {
    /// The latest of these, which go by zone.
    pub fn latest(names: impl IntoIterator<Item = (u32, Option<Name>)>) -> Option<Self> {
        names.into_iter().filter_map(|(zone, name)| Some(Self { name: name?, zone })).max()
    }

    /// The tick below which history has been dropped.
    pub fn floor(base: Option<Self>) -> u64 {
        base.map_or(0, |base| base.name.reach)
    }
}

/// A model, and the tick from which it holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Edition {
    pub from: u64,
    pub model: ModelText,
    pub state: FirstState,
    /// When it took over, in Unix milliseconds. The first has 0.
    pub time_ms: u64,
}

/// A model's state at its first tick.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FirstState {
    Initial,
    /// A checkpoint of the reference.
    Carried(Vec<u8>),
    /// Release 0.3 stored none. It carried all memories by name, but for those of these equations.
    ByName {
        restarted: Vec<String>,
    },
    /// A checkpoint in which each region is before its own first tick.
    ByRegion(Vec<u8>, FirstTicks),
    /// The same, with the memories of the model before at those ticks, which release 0.5 did not store.
    ByRegionFrom(Vec<u8>, FirstTicks, Vec<u8>),
}

/// Where each region took up a model, if they did so at different ticks. The least is the edition's `from`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FirstTicks {
    /// By name, for the columns of this model and of the one before whose tick is a later one.
    pub columns: BTreeMap<String, u64>,
    /// Checkpoints of those two models with their properties, in which each memory holds its tick.
    pub memories: Vec<u8>,
    pub old_memories: Vec<u8>,
}

impl FirstTicks {
    /// No column has this name. It stands for the regions that have no column, if they are ahead of all others.
    pub const UNNAMED: &str = " ";
}

impl Edition {
    pub fn first_ticks(&self) -> Option<&FirstTicks> {
        match &self.state {
            FirstState::ByRegion(_, ticks) | FirstState::ByRegionFrom(_, ticks, _) => Some(ticks),
            _ => None,
        }
    }

    /// The tick from which it holds for the region of this column.
    pub fn first_tick_of(&self, column: &str) -> u64 {
        self.first_ticks().and_then(|it| it.columns.get(column).copied()).unwrap_or(self.from)
    }

    /// The tick from which the edition before it holds for no region.
    pub fn whole_from(&self) -> u64 {
        let ticks = self.first_ticks().into_iter().flat_map(|it| it.columns.values().copied());
        ticks.fold(self.from, u64::max)
    }
}

/// For each edition, the tick from which no earlier edition has saved anything. That can be later than its
/// [own last first tick](Edition::whole_from), since an earlier change may have dropped a region that was ahead.
pub fn sole_from(editions: &[Edition]) -> Vec<u64> {
    let latest = |tick: &mut u64, it: &Edition| {
        *tick = it.whole_from().max(*tick);
        Some(*tick)
    };
    editions.iter().scan(0, latest).collect()
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chapter {
    pub plan: u64,
    pub edition: usize,
    /// In the order of the model's columns.
    pub inputs: Vec<Kept>,
    pub streams: Vec<Kept>,
    /// By zone. The first chain has the checkpoints.
    pub heads: Vec<Name>,
    /// The last checkpoint of the reference that its ticks allow, with its tick.
    pub closing: Option<(u64, Vec<u8>)>,
}

impl Chapter {
    /// Whether history with this floor has none of its ticks. It may then lack most of its columns.
    pub fn is_below(&self, floor: u64) -> bool {
        self.heads.iter().all(|head| head.is_below(floor))
    }

    /// The first tick that a stream lacks which has not stopped.
    pub fn end_of_streams(&self) -> Option<u64> {
        self.streams.iter().filter(|it| it.stop.is_none()).map(|it| it.ticks.end).min()
    }

    /// The same, or the first tick that an input lacks if every stream has stopped.
    pub fn least(&self) -> Option<u64> {
        self.end_of_streams().or_else(|| self.inputs.iter().map(|it| it.ticks.end).min())
    }
}

/// A plan that a run has or had.
pub struct PlanRecord<'a> {
    pub from: u64,
    pub edition: usize,
    pub placement: Option<&'a str>,
}

/// What a chapter has of one column.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Kept {
    pub column: Column,
    pub zone: u32,
    pub ticks: Range<u64>,
    pub stop: Option<Ended>,
}

/// The end of a stream.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ended {
    pub tick: u64,
    /// A position in [`Past::sites`], or none if two computations differed.
    pub site: Option<u32>,
}

impl Past {
    /// The file's checksum, which is new for each plan.
    pub(crate) fn stamp(dir: &Path) -> Option<[u8; 12]> {
        let mut head = [0; 12];
        File::open(dir.join(names::PAST))
            .and_then(|mut it| it.read_exact(&mut head))
            .ok()
            .map(|()| head)
    }

    /// The identity of each plan that was taken over from.
    pub fn plans(&self) -> Vec<u64> {
        self.chapters.iter().map(|chapter| chapter.plan).collect()
    }

    /// The tick from which the present model holds for this column.
    pub fn first_tick_of(&self, column: &str) -> u64 {
        self.editions.last().map_or(0, |it| it.first_tick_of(column))
    }

    /// Whether some region took up the present model after the others, and not before `tick`.
    pub fn has_region_from(&self, tick: u64) -> bool {
        self.editions.last().is_some_and(|it| it.whole_from() >= tick.max(it.from + 1))
    }

    /// The first edition that some region still runs at this tick or later.
    pub fn first_edition_at(&self, tick: u64) -> usize {
        self.editions.iter().skip(1).take_while(|next| next.whole_from() <= tick).count()
    }

    /// Whether this edition shares some ticks with another, since regions have changed at different ticks.
    pub fn overlaps(&self, edition: usize) -> bool {
        self.editions.iter().skip(edition).take(2).any(|it| it.first_ticks().is_some())
    }

    pub fn floor(&self) -> u64 {
        Base::floor(self.base)
    }

    /// Takes on any later floor of the chains that end in these volumes, which go by zone.
    pub fn take_floor(&mut self, rests: &[Volume]) {
        let names = rests.iter().map(|rest| rest.head()?.contents.base);
        self.take_base(Base::latest((0..).zip(names)));
    }

    /// Takes on this floor, if it is later.
    pub fn take_base(&mut self, base: Option<Base>) {
        self.base = self.base.max(base);
        self.thin_out();
    }

    /// Takes from the chapters and editions below the floor all but what names them, and what says where each
    /// column last was in each of its types. They keep their places, which count the plans.
    pub(crate) fn thin_out(&mut self) {
        let floor = self.floor();
        if floor == 0 {
            return;
        }
        for (number, tick) in sole_from(&self.editions).into_iter().enumerate().skip(1) {
            if tick < floor {
                let Edition { model, state, .. } = &mut self.editions[number - 1];
                model.forget();
                *state = FirstState::Initial;
            }
        }
        let first_kept = self.chapters.iter().take_while(|it| it.is_below(floor)).count();
        if let Some((&first_needed, _)) = self.placements.range(..=first_kept).next_back() {
            self.placements.retain(|&chapter, _| chapter >= first_needed);
        }
        // For streams and for inputs, by name: the types that later chapters have below the floor, each with
        // whether it has ticks there.
        let mut later = [(); 2].map(|()| HashMap::<String, Vec<(Kind, bool)>>::new());
        let mut next_edition = None;
        for chapter in self.chapters.iter_mut().rev() {
            let is_dropped = chapter.is_below(floor);
            // Where the same model went on, only this says from which tick.
            let is_replanned = next_edition.replace(chapter.edition) == Some(chapter.edition);
            let mut least = chapter.least().filter(|_| is_replanned);
            chapter.closing.take_if(|_| is_dropped);
            for (side, later) in
                [&mut chapter.streams, &mut chapter.inputs].into_iter().zip(&mut later)
            {
                side.retain(|Kept { column, ticks, stop, .. }| {
                    let (known, has_ticks) =
                        (later.entry(column.name.clone()).or_default(), !ticks.is_empty());
                    let is_told = known.iter().any(|it| it.0 == column.kind && it.1 >= has_ticks);
                    known.extend(
                        (!is_told && ticks.start < floor).then(|| (column.kind.clone(), has_ticks)),
                    );
                    let is_least = least.take_if(|it| stop.is_none() && *it == ticks.end).is_some();
                    !is_dropped || !is_told || is_least
                });
            }
        }
    }

    /// The chains that each of so many zones keeps, and the base.
    pub fn inherited(&self, zones: usize) -> BTreeMap<u32, Vec<Name>> {
        let mut inherited = BTreeMap::<_, Vec<_>>::new();
        let heads = self.chapters.iter().flat_map(|it| (0..).zip(it.heads.iter().copied()));
        for (zone, name) in heads.chain(self.base.map(|it| (it.zone, it.name))) {
            inherited.entry(zone % zones as u32).or_default().push(name);
        }
        inherited
    }

    /// By position, for the streams that had stopped under the last plan: from the end of their values to
    /// where the present plan takes them up.
    pub fn gaps(&self, streams: &[crate::Stream]) -> BTreeMap<usize, Range<u64>> {
        let from = |it: &Kept| self.first_tick_of(&it.column.name);
        let stopped = self.chapters.last().into_iter().flat_map(|it| &it.streams);
        let stopped = stopped.filter(|it| it.stop.is_some());
        let mut gaps = HashMap::<_, _>::from_iter(
            stopped.map(|it| (&it.column.name, it.ticks.end..it.ticks.end.max(from(it)))),
        );
        for kept in self.chapters.iter().flat_map(|it| &it.streams) {
            if let Some(gap) = gaps.get_mut(&kept.column.name).filter(|_| !kept.ticks.is_empty()) {
                gap.start = kept.ticks.end;
            }
        }
        let gap = |(at, it): (usize, &crate::Stream)| Some((at, gaps.remove(&it.column.name)?));
        streams.iter().enumerate().filter_map(gap).collect()
    }

    /// Adds the chapter of the plan with this manifest and these settings. `kept` gives the ticks and the end of each column.
    pub fn close(
        &mut self,
        (manifest, settings): (&Manifest, &crate::Settings),
        heads: Vec<Name>,
        kept: impl Fn(volumes::Column) -> (Range<u64>, Option<Stop>),
    ) {
        let mut keep = |number, column: &Column, zone| {
            let (ticks, stop) = kept(number);
            let stop = stop.map(|Stop { tick, cause }| {
                let StopCause::Undefined(fault) = cause else { return Ended { tick, site: None } };
                let site = position(&mut self.sites, &manifest.sites[fault as usize - 1]);
                Ended { tick, site: Some(site) }
            });
            Kept { column: column.clone(), zone, ticks, stop }
        };
        let inputs = (0..).zip(&manifest.inputs);
        let inputs = inputs.map(|(n, it)| keep(volumes::Column::Input(n), &it.column, it.zone));
        let inputs = inputs.collect();
        let streams = (0..).zip(&manifest.streams);
        let streams = streams.map(|(n, it)| keep(volumes::Column::Output(n), &it.column, it.zone));
        let (streams, edition) = (streams.collect(), self.editions.len() - 1);
        let chapter =
            Chapter { plan: manifest.run, edition, inputs, streams, heads, closing: None };
        if self.placement(self.chapters.len()) != manifest.placement.as_deref() {
            self.placements.insert(self.chapters.len(), manifest.placement.clone());
        }
        self.chapters.push(chapter);
        self.keep_safety(settings);
    }

    /// The [`Manifest::placement`] of a chapter's plan.
    pub fn placement(&self, chapter: usize) -> Option<&str> {
        self.placements.range(..=chapter).next_back()?.1.as_deref()
    }
}

impl Cluster {
    /// Every plan, with the present plan last.
    pub fn plans(&self) -> Vec<PlanRecord<'_>> {
        let Past { chapters, editions, .. } = &*self.past;
        let ended =
            chapters.iter().enumerate().map(|(at, it)| (it.edition, self.past.placement(at)));
        let goes_on = chapters.last().is_none_or(|it| it.plan != self.manifest.run);
        let present = goes_on.then(|| (self.edition().0, self.manifest.placement.as_deref()));
        let record = |(at, (edition, placement)): (usize, (usize, _))| {
            let before = chapters[..at].last().filter(|it| it.edition == edition);
            let first = editions.get(edition).map_or(0, |it| it.from);
            PlanRecord {
                from: before.and_then(Chapter::least).unwrap_or(0).max(first),
                edition,
                placement,
            }
        };
        ended.chain(present).enumerate().map(record).collect()
    }

    /// Whether this is a backup as it was stored, and that its last chapter. Only the machine that made the backup has
    /// worked out the state in which that chapter closes.
    pub fn is_backed_up_at(&self, chapter: &Chapter) -> bool {
        !self.has_logs()
            && self.scratch.is_empty()
            && self.past.plans().last() == Some(&chapter.plan)
    }

    /// Makes a backup of `dir`, whose shelf has the volumes of this [ended](Self::ended) cluster. The
    /// files of an earlier backup there give way in one durable step.
    pub fn write_backup(&self, dir: &Path) -> Result<(), Error> {
        let mut manifest = Manifest { local: true, ..self.manifest.clone() };
        manifest.sites.truncate(manifest.sites.len() - self.past.sites.len());
        let model = &self.past.editions.last().expect("its plan has ended").model;
        let next = crate::handover::begin(dir)?;
        stored::write(&next.join(names::MANIFEST), &manifest)?;
        stored::write(&next.join(names::MODEL), model)?;
        stored::write_json(&next.join(names::SETTINGS), &self.settings)?;
        stored::write(&next.join(names::BACKUP), &())?;
        self.past.write(&next)?;
        crate::handover::switch(dir)
    }
}

/// The position of a site, which is added if it is new.
pub fn position(sites: &mut Vec<Site>, site: &Site) -> u32 {
    let known = sites.iter().position(|known| known == site);
    known.unwrap_or_else(|| {
        sites.push(site.clone());
        sites.len() - 1
    }) as u32
}
