//! The old model's present state, in which each region is at its own tick.
//!
//! Where either model joins parts that are far apart, the change will bring those to one tick. So the part that is
//! behind is taken as it will be at that tick if its inputs stay as they are.

use super::NOTICE_TICKS;
use super::partition::{Partition, Side};
use crate::ends::Ends;
use carry::{Apart, Carry, Draft, Migration};
use client::replay::Replay;
use client::timeline::Timeline;
use client::{Error, rows};
use lustre::Model;
use reference::Checkpoint;
use reference::regions::Regions;
use std::collections::{BTreeMap, BTreeSet};

/// Regions that are no further apart are taken at one tick.
const NEAR: u64 = 10;

pub(crate) struct Present {
    pub state: Checkpoint,
    /// If there are several ticks: those, and the state with every region at the last of them.
    apart: Option<(Ticks, Checkpoint)>,
}

/// The tick before which each part of the old model is taken.
#[derive(PartialEq)]
pub(crate) struct Ticks {
    all: BTreeSet<u64>,
    inputs: Vec<u64>,
    memories: Vec<u64>,
    with_properties: Vec<u64>,
    /// By input, the tick from which it keeps its value, whatever is saved.
    held_from: Vec<u64>,
}

impl Present {
    /// `old` has been run as far as every column is committed.
    pub fn read(
        (timeline, ends): (&mut Timeline, &Ends),
        old: &mut Replay,
        new: &Model,
    ) -> Result<Self, Error> {
        let cluster = timeline.cluster;
        let Some(ticks) = Ticks::new(cluster, ends, [&old.model, new]) else {
            return Ok(Self { state: old.partial_checkpoint(timeline)?, apart: None });
        };
        Self::at((timeline, ends), ticks)
    }

    /// The state with each part before its own of these ticks.
    pub fn at((timeline, ends): (&mut Timeline, &Ends), ticks: Ticks) -> Result<Self, Error> {
        let (cluster, first) =
            (timeline.cluster, ticks.first().min(ends.least().max(timeline.floor())));
        let mut replay = Replay::at(timeline, &cluster.editions()?, cluster.edition().0, first)?;
        let [state, level] = ticks.run((timeline, ends), &mut replay, &ticks.memories)?;
        Ok(Self { state, apart: Some((ticks, level)) })
    }

    pub fn is_apart(&self) -> bool {
        self.apart.is_some()
    }

    /// The same state with the properties' memories, from a replay that has those and is at the least tick.
    pub fn with_properties(
        &self,
        (timeline, ends): (&mut Timeline, &Ends),
        replay: &mut Replay,
    ) -> Result<Checkpoint, Error> {
        let Some((ticks, _)) = &self.apart else { return replay.partial_checkpoint(timeline) };
        ticks.run((timeline, ends), replay, &ticks.with_properties).map(|[state, _]| state)
    }

    /// By memory, a number that it shares with those at the same tick. It is empty if all are.
    pub fn groups(&self) -> Vec<usize> {
        self.apart.iter().flat_map(|it| &it.0.memories).map(|&tick| tick as usize).collect()
    }

    pub fn carry(
        &self,
        [old, new]: [&Model; 2],
        rows: &Migration,
    ) -> Result<Carry, carry::Refusal> {
        Carry::of_regions([old, new], rows, &self.state, self.apart().as_ref())
    }

    /// As [`Carry::drafted`].
    pub fn drafted(
        &self,
        models: [&Model; 2],
        rows: &Migration,
    ) -> Result<(Carry, Draft), carry::Refusal> {
        Carry::drafted_of_regions(models, rows, &self.state, self.apart().as_ref())
    }

    fn apart(&self) -> Option<Apart<'_>> {
        self.apart.as_ref().map(|(_, level)| Apart { groups: self.groups(), level })
    }
}

impl Ticks {
    /// There are none if the least tick will do for all.
    fn new(cluster: &deploy::Cluster, ends: &Ends, models: [&Model; 2]) -> Option<Self> {
        let least = ends.least();
        (ends.most() - least > NEAR || cluster.past.has_region_from(least)).then_some(())?;
        let Partition { old, bound, .. } = Partition::of_models(models);
        let mut parts = BTreeMap::new();
        let keys = old.columns.iter().map(|it| it.1).zip(Regions::of_equations(models[0]).columns);
        for (column, (track, key)) in ends.all().zip(keys).enumerate() {
            if track.stop().is_none() && !ends.is_idle(column) {
                let end = parts.entry(key).or_insert(u64::MAX);
                *end = track.end().min(*end);
            }
        }
        let (mut ticks, parts) = (vec![least; bound], Vec::from_iter(parts));
        for parts in parts.chunk_by(|one, other| one.0.0 == other.0.0) {
            let ends = parts.iter().map(|it| it.1);
            let (last, first) = (ends.clone().min()?, ends.max()?);
            ticks[parts[0].0.0 as usize] = if first - last > NOTICE_TICKS { first } else { last };
        }
        let mut steps = Vec::from_iter(BTreeSet::from_iter(ticks.iter().copied().chain([least])));
        steps.dedup_by(|next, step| *next <= *step + NEAR);
        ticks.iter_mut().for_each(|it| *it = steps[steps.partition_point(|step| step <= it) - 1]);
        // A state is worked out from the tick before it, which must be one of this model's.
        for (region, tick) in old.reached(cluster, ends, |_, _| true) {
            ticks[region as usize] = ticks[region as usize].max(tick + 1);
        }

        let ticks = Self::of_regions(&old, &ticks, vec![u64::MAX; ends.inputs.len()]);
        (ticks.all.last() > Some(&least)).then_some(ticks)
    }

    /// `ticks` goes by region.
    pub fn of_regions(old: &Side, ticks: &[u64], held_from: Vec<u64>) -> Self {
        let of = |regions: &[u32]| Vec::from_iter(regions.iter().map(|&it| ticks[it as usize]));
        let inputs = of(&Vec::from_iter(old.columns[..held_from.len()].iter().map(|it| it.1)));
        let (memories, with_properties) = (of(&old.memories), of(&old.with_properties.1));
        let all = BTreeSet::from_iter(inputs.iter().chain(&with_properties).copied());
        Self { all, inputs, memories, with_properties, held_from }
    }

    /// The tick up to which all parts run as they did.
    pub fn first(&self) -> u64 {
        self.all.iter().chain(&self.held_from).copied().fold(u64::MAX, u64::min)
    }

    /// Gives the state with each of these `memories` at its own tick, and the state with all at the last tick.
    fn run(
        &self,
        (timeline, ends): (&mut Timeline, &Ends),
        replay: &mut Replay,
        memories: &[u64],
    ) -> Result<[Checkpoint; 2], Error> {
        let first = replay.partial_checkpoint(timeline)?;
        // A region that has had no tick under this model has one with the values that its inputs hold.
        let last = |(input, column): (usize, &trace::Column)| {
            let last = first.last_inputs.as_ref().and_then(|it| it[input]);
            last.or(first.held[input]).or(Some(column.kind.zero()))
        };
        let mut inputs = Vec::from_iter(replay.model.inputs().iter().enumerate().map(last));
        let earliest = replay.tick() + u64::from(first.last_inputs.is_none());
        let mut states = [first.clone(), first];
        for &tick in &self.all {
            let tracks = Vec::from_iter(ends.inputs.iter().map(|it| it.since(replay.tick())));
            let ticks = replay.tick()..tick.max(earliest);
            rows::for_each::<Error>(timeline, &tracks, ticks, false, |row| {
                for (input, (held, &bits)) in inputs.iter_mut().zip(row.values).enumerate() {
                    let bits = bits.filter(|_| row.tick < self.held_from[input]);
                    *held = bits.or_else(|| held.filter(|_| !ends.is_idle(input)));
                }
                replay.step(&inputs);
                Ok(())
            })?;
            states[0] = replay.partial_checkpoint(timeline)?;
            let [of_memory, of_input] = [memories, &self.inputs]
                .map(|ticks| move |at: usize| usize::from(ticks[at] < tick));
            states[1] = Checkpoint::composed(&states, &replay.model, of_memory, of_input);
        }
        states.reverse();
        Ok(states)
    }
}

/// Whether each input holds its value until it is `set` again.
pub(crate) fn are_set(cluster: &deploy::Cluster) -> Vec<bool> {
    let (settings, inputs) = (&cluster.settings, cluster.manifest.inputs.iter());
    let is_manual = settings.inputs == deploy::InputMode::Manual;
    inputs.map(|it| is_manual && !settings.field.is_field(&it.column.name)).collect()
}
