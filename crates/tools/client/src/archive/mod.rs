//! The saved history of a cluster, whether it runs or not.
//!
//! A zone is asked over HTTP while the run lasts, and read from its disks once a local run has ended,
//! even if it ends between two requests. Whatever it gives of a running zone, two recorders
//! have [agreed](recorder::agreement) on.

mod recorders;
mod zone;

use crate::Error;
use crate::columns::look_up;
use crate::disks::{Configs, Disks};
use deploy::Cluster;
use deploy::past::Base;
use protocol::field::Ledger;
use quorum::Epoch;
use recorder::agreement::BEHIND;
use recorder::api::{self, Column, History, Progress, Series, Span, Status};
use recorders::{HEDGE, Recorders};
use std::collections::{BTreeMap, BTreeSet, HashMap, btree_map::Entry};
use std::sync::Arc;
use std::thread;
use volumes::{Head, Name, Volume};
use zone::Zone;

pub struct Archive<'a> {
    pub(crate) cluster: &'a Cluster,
    configs: Arc<Configs>,
    zones: BTreeMap<u32, Zone<'a>>,
    frozen: Option<(HashMap<Column, Progress>, Vec<Standing>)>,
    is_thorough: bool,
    /// Unless this is 0, no later tick is wanted, so a count need not wait for a recorder that is behind beyond it.
    pub(crate) wanted_below: u64,
}

/// What a read gives besides values.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Detail {
    None,
    /// With the marks of substitutes.
    Times,
    /// Of streams.
    Pedigrees,
    All,
}

impl Detail {
    pub(crate) fn has_times(self) -> bool {
        matches!(self, Self::Times | Self::All)
    }

    pub(crate) fn has_pedigrees(self) -> bool {
        matches!(self, Self::Pedigrees | Self::All)
    }
}

#[derive(Clone)]
pub struct Standing {
    /// The era in which a zone serves, unless it has stopped.
    pub era: Option<Epoch>,
    /// The last volume of its chain.
    pub head: Option<Name>,
}

impl<'a> Archive<'a> {
    pub fn new(cluster: &'a Cluster) -> Self {
        Self {
            cluster,
            configs: Arc::default(),
            zones: BTreeMap::new(),
            frozen: None,
            is_thorough: false,
            wanted_below: 0,
        }
    }

    /// An archive that counts the ends which only one disk of a stopped zone has, and waits minutes for a slow zone.
    pub fn thorough(cluster: &'a Cluster) -> Self {
        Self { is_thorough: true, ..Self::new(cluster) }
    }

    /// An archive that always gives the progress and the standings of this moment, which a change cannot take away.
    /// The progress is [sure](Self::sure_progress) below `to`.
    pub(crate) fn frozen(cluster: &'a Cluster, to: u64) -> Result<Self, Error> {
        let (mut live, manifest) = (Self::new(cluster), &cluster.manifest);
        live.ask_bases()?;
        let inputs = (0..manifest.inputs.len() as u32).map(Column::Input);
        let all =
            Vec::from_iter(inputs.chain((0..manifest.streams.len() as u32).map(Column::Output)));
        let progress =
            live.sure_progress(&all, to)?.into_iter().map(|it| (it.column, it)).collect();
        Ok(Self { frozen: Some((progress, live.standings()?)), ..live })
    }

    /// How far each column is committed. No `next` in the answer is `None`.
    pub fn progress(&mut self, columns: &[Column]) -> Result<Vec<Progress>, Error> {
        if let Some((progress, _)) = &self.frozen {
            return Ok(columns.iter().map(|column| progress[column]).collect());
        }
        self.sure_progress(columns, self.wanted_below)
    }

    /// The same, once that has every tick below `to` which a client had been shown.
    pub fn sure_progress(&mut self, columns: &[Column], to: u64) -> Result<Vec<Progress>, Error> {
        let manifest = &self.cluster.manifest;
        self.by_zone(columns, |&it| look_up(manifest, it).1, |zone, it| zone.progress(it, to))
    }

    /// Fails if the progress that it has given of a `wanted` column may be short of what was saved below
    /// `to`. It tells of ticks that it has left out because they were not saved.
    pub fn require_certain(&self, wanted: impl Fn(Column) -> bool, to: u64) -> Result<(), Error> {
        let mut all = Vec::new();
        for (&zone, Zone { disks, .. }) in &self.zones {
            let Some(stopped) = disks.as_ref().and_then(Disks::opened) else { continue };
            all.extend(stopped.lone_ends().map_err(|cause| Error::Disks { zone, cause })?);
        }
        let all = all.into_iter().filter(|it| wanted(it.column) && it.from < to);
        let Some(end) = all.min_by_key(|it| (!it.is_in_doubt, it.from)) else { return Ok(()) };
        let (column, zone) = look_up(&self.cluster.manifest, end.column);
        let (name, tick) = (column.name.clone(), end.from);
        if end.is_in_doubt {
            return Err(Error::Disks { zone, cause: recorder::Error::InDoubt { name, tick } });
        }
        let note = "ticks that only one of three disks has are left out as not saved";
        node::stderr::say(format!("note: {note}, first {name} at {tick}"), HEDGE);
        Ok(())
    }

    /// The count of a running column, if all three of its recorders vouch for one just now.
    pub fn count_by_all(&mut self, column: Column) -> Result<Option<u64>, Error> {
        let zone = look_up(&self.cluster.manifest, column).1;
        Ok(self.in_each(zone..zone + 1, |zone| Ok(zone.recorders.count_by_all(column)))?[0])
    }

    /// The latest that any zone has told of, along with the progress of columns.
    pub fn base(&self) -> Option<Base> {
        Base::latest(self.zones.iter().map(|(&number, zone)| (number, zone.base)))
    }

    /// Whether any recorder has told of its progress.
    pub(crate) fn has_heard(&self) -> bool {
        self.zones.values().any(|zone| zone.pruned.is_some())
    }

    /// Brings [`Self::base`] up to date for all zones.
    pub fn ask_bases(&mut self) -> Result<(), Error> {
        self.in_each(0.., |zone| zone.progress(&[], 0)).map(drop)
    }

    /// For each of these zones, the tick below which it has no outputs. It asks only those that have
    /// not told of their progress.
    pub fn pruned(&mut self, zones: &[u32]) -> Result<Vec<u64>, Error> {
        let ask = |zone: &mut Zone, asked: &[u32]| {
            if zone.pruned.is_none() {
                zone.progress(&[], 0)?;
            }
            Ok(vec![zone.pruned.unwrap_or(0); asked.len()])
        };
        self.by_zone(zones, |&zone| zone, ask)
    }

    /// Every value of each span. Each span must lie within [`Self::progress`], or be empty.
    pub fn read(&mut self, spans: &[Span], detail: Detail) -> Result<Vec<Series>, Error> {
        let manifest = &self.cluster.manifest;
        self.by_zone(spans, |it| look_up(manifest, it.column).1, |zone, it| zone.read(it, detail))
    }

    /// Whether any recorder says that it is starting.
    pub fn has_starting_recorder(&mut self) -> Result<bool, Error> {
        Ok(self.in_each(0.., |zone| Ok(zone.recorders.is_any_starting()))?.contains(&true))
    }

    /// By zone.
    pub fn standings(&mut self) -> Result<Vec<Standing>, Error> {
        match &self.frozen {
            Some((_, standings)) => Ok(standings.clone()),
            None => self.standings_of(0..),
        }
    }

    pub fn standings_of(
        &mut self,
        zones: impl Iterator<Item = u32>,
    ) -> Result<Vec<Standing>, Error> {
        let standing = |Status { era, head, .. }| Standing { era, head };
        self.in_each(zones, |zone| {
            let running = |recorders: &mut Recorders| recorders.status().map(standing);
            zone.ask(running, |disks| Ok(Ok(standing(disks.status()?))))
        })
    }

    /// By zone, a volume that ends its chain and is `enough`, with no earlier floor than has been told
    /// of. It is not stored.
    pub fn rests(&mut self, enough: impl Fn(&Head) -> bool + Sync) -> Result<Vec<Volume>, Error> {
        let (cluster, sources) = (self.cluster, self.cluster.sources());
        self.in_each(0.., |zone| {
            let sources = sources.on(cluster.keepers(zone.number));
            let floor = zone.base.map_or(0, |base| base.reach);
            let take = |volume: Volume| {
                let is_enough = volume.head().is_some_and(|it| it.floor() >= floor && enough(&it));
                is_enough.then_some(volume).ok_or_else(|| BEHIND.to_owned())
            };
            let pruned = zone.pruned.unwrap_or(0);
            let least = |column: Column| if column.is_input() { floor } else { floor.max(pruned) };
            let running = |recorders: &mut Recorders| recorders.rest(take, least, &sources);
            zone.ask(running, |disks| Ok(take(disks.rest()?)))
        })
    }

    /// The ledgers of these inputs of a running cluster, by position, each once it covers so many ticks.
    pub fn ledgers(
        &mut self,
        ticks: &BTreeMap<usize, u64>,
    ) -> Result<BTreeMap<usize, Ledger>, Error> {
        let inputs = ticks.keys().map(|&input| &self.cluster.manifest.inputs[input]);
        let controllers =
            Vec::from_iter(BTreeMap::from_iter(inputs.map(|it| (it.controller, it.zone))));
        let check = |all: recorders::Ledgers| {
            let is_behind = all.iter().any(|it| ticks.get(&it.0).is_some_and(|&end| it.1 < end));
            if is_behind { Err(BEHIND.to_owned()) } else { Ok(all) }
        };
        let zones = BTreeSet::from_iter(controllers.iter().map(|it| it.1));
        let running = |it: &mut Recorders| it.ledgers(controllers.iter().map(|it| it.0), check);
        let all = self.in_each(zones.into_iter(), |zone| {
            zone.ask(running, |_| Ok(Err("they have stopped".into())))
        })?;
        Ok(all.into_iter().flatten().map(|(input, _, ledger)| (input, ledger)).collect())
    }

    /// Has these zones of a running cluster seal all that they have, and gives their heads.
    pub fn seal(
        &mut self,
        zones: impl Iterator<Item = u32>,
        seal: &api::Seal,
    ) -> Result<Vec<Name>, Error> {
        let seal = net::Bytes::from(postcard::to_stdvec(seal).expect("a vector has room"));
        let running = |recorders: &mut Recorders| recorders.seal(&seal);
        self.in_each(zones, |zone| zone.ask(running, |_| Ok(Err("they have stopped".into()))))
    }

    fn in_each<A: Send>(
        &mut self,
        zones: impl Iterator<Item = u32>,
        ask: impl Fn(&mut Zone) -> Result<A, Error> + Sync,
    ) -> Result<Vec<A>, Error> {
        let zones = zones.take_while(|&zone| (zone as usize) < self.cluster.manifest.zones.len());
        self.by_zone(&Vec::from_iter(zones), |&zone| zone, |zone, _| Ok(vec![ask(zone)?]))
    }

    /// Puts each question to its zone, all zones at once, and returns the answers in the same order.
    fn by_zone<Q: Copy + Sync, A: Send>(
        &mut self,
        questions: &[Q],
        zone_of: impl Fn(&Q) -> u32,
        ask: impl Fn(&mut Zone, &[Q]) -> Result<Vec<A>, Error> + Sync,
    ) -> Result<Vec<A>, Error> {
        let cluster = self.cluster;
        let mut shares: BTreeMap<u32, Vec<Q>> = BTreeMap::new();
        for question in questions {
            shares.entry(zone_of(question)).or_default().push(*question);
        }
        for &number in shares.keys() {
            if let Entry::Vacant(place) = self.zones.entry(number) {
                place.insert(Zone::new(cluster, number, self.configs.clone(), self.is_thorough)?);
            }
        }
        let mut answers = thread::scope(|scope| {
            let threads: Vec<_> = (self.zones.iter_mut())
                .filter_map(|(&number, zone)| {
                    let (share, ask) = (shares.get(&number)?, &ask);
                    Some(scope.spawn(move || Ok((number, ask(zone, share)?.into_iter()))))
                })
                .collect();
            let joined =
                threads.into_iter().map(|thread| thread.join().expect("a zone's reader panicked"));
            joined.collect::<Result<HashMap<_, _>, Error>>()
        })?;
        let mut answer = |question| answers.get_mut(&zone_of(question))?.next();
        Ok(questions
            .iter()
            .map(|question| answer(question).expect("one answer a question"))
            .collect())
    }
}
