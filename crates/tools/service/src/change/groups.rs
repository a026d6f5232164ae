//! Regions that are far apart change at their own ticks, at the same moment and by one decision.
//!
//! Regions whose ticks are near each other form a *group*, which has one last tick and one replay. That replay knows
//! nothing of the groups behind it. The old model's last state takes each memory from its own group's replay.
//!
//! A region with no column that moves is of the first group that has come as far as it has. If no group has, it is of
//! a last group that *rests*, and needs no hold.

use super::partition::{Joins, Partition, Side, as_checkpoint};
use super::{Change, Course, pacing};
use crate::Error;
use crate::ends::Ends;
use client::replay::Replay;
use client::timeline::Timeline;
use deploy::past::FirstTicks;
use provision::Planned;
use reference::Checkpoint;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// Which group each region is of, in a form that another machine can check.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Division {
    /// The group of each old column, and of each new column.
    pub old: Vec<u8>,
    new: Vec<u8>,
    /// The least end in each group that moves.
    pub starts: Vec<u64>,
    /// The least tick at which the group that rests can change, if there is such a group.
    pub resting: Option<u64>,
}

impl Division {
    /// The first group that can take a region which changes no earlier than this.
    fn first_from(&self, tick: u64) -> u8 {
        self.starts.partition_point(|&it| it < tick) as u8
    }
}

pub(super) struct Groups {
    resting: Option<u64>,
    pub partition: Partition,
    /// By region. The groups are numbered from the one that has come least far.
    group_of: Vec<u8>,
    /// For each group but the first, whose replays are the change's own.
    later: Vec<Replays>,
}

struct Replays {
    running: Replay,
    /// Only if the new model's properties need it.
    with_properties: Option<Replay>,
}

/// By key, from the least to the greatest end of the columns that have not stopped.
pub(super) fn spans<K: Ord>(ends: &Ends, keys: impl Iterator<Item = K>) -> BTreeMap<K, Range<u64>> {
    let mut spans = BTreeMap::new();
    for (track, key) in ends.all().zip(keys).filter(|it| it.0.stop().is_none()) {
        let span = spans.entry(key).or_insert(track.end()..track.end());
        *span = span.start.min(track.end())..span.end.max(track.end());
    }
    spans
}

impl Change<'_> {
    pub(super) fn partition(&self, planned: &Planned) -> Option<Partition> {
        let Course::Even(carry) = &self.course else { return None };
        let joins =
            Joins { carry, old_plan: &self.regions, planned: Some(planned), ties: &self.ties };
        Some(Partition::new([&self.old.model, &self.new.model], Some(&joins)))
    }

    /// Whether a memory may have its first tick ahead of the last column.
    pub(super) fn has_state_ahead(&self) -> bool {
        self.timeline.cluster.past.has_region_from(self.ends.least())
    }

    /// By region, the least tick at which it can change if it has no column that moves. It has run two ticks by then,
    /// as all others have: a state is worked out from the last tick, at which every `->` must be alike.
    fn earliest(&self, partition: &Partition) -> Vec<u64> {
        let mut ticks = vec![0; partition.bound];
        for (region, tick) in partition.old.reached(self.timeline.cluster, &self.ends, |_, _| true)
        {
            ticks[region as usize] = ticks[region as usize].max(tick + 2);
        }
        ticks
    }

    /// There is none unless there are several groups.
    pub(super) fn divide(&self, planned: &Planned) -> Option<Division> {
        let is_open_ended = self.timeline.cluster.settings.tick_limit.is_none();
        let is_wide = self.spread() > super::NOTICE_TICKS || self.has_state_ahead();
        (is_open_ended && self.idle.is_empty() && is_wide).then_some(())?;
        let partition = self.partition(planned)?;
        let (Partition { old, new, .. }, earliest) = (&partition, self.earliest(&partition));
        let moving = spans(&self.ends, old.columns.iter().map(|it| it.1));
        let groups = pacing::gather(moving.values().cloned().collect());
        let starts = Vec::from_iter(groups.iter().map(|it| it.start));
        let still = (0..).zip(&earliest).filter(|it| !moving.contains_key(&it.0));
        let furthest = *starts.last()?;
        let resting = still.map(|it| *it.1).max().filter(|&it| it > furthest);
        let division = Division { old: Vec::new(), new: Vec::new(), starts, resting };
        let group = |(_, region): &(String, u32)| match moving.get(region) {
            Some(span) => division.first_from(span.start + 1) - 1,
            None => division.first_from(earliest[*region as usize]),
        };
        let [old, new] = [old, new].map(|it| it.columns.iter().map(group).collect());
        (groups.len() > 1 || resting.is_some()).then_some(Division { old, new, ..division })
    }

    /// With no replays yet.
    pub(super) fn sort_into_groups(
        &self,
        planned: &Planned,
        division: &Division,
    ) -> Result<Groups, Error> {
        let partition = self.partition(planned).expect("only an even course has groups");
        let mut group_of = vec![None; partition.bound];
        let columns = partition.old.columns.iter().chain(&partition.new.columns);
        for ((name, region), &group) in columns.zip(division.old.iter().chain(&division.new)) {
            if *group_of[*region as usize].get_or_insert(group) != group {
                return Err(Error::SplitRegion(name.clone()));
            }
        }
        let group = |(own, tick): (Option<u8>, _)| own.unwrap_or(division.first_from(tick));
        let group_of = group_of.into_iter().zip(self.earliest(&partition)).map(group).collect();
        Ok(Groups { resting: division.resting, partition, group_of, later: Vec::new() })
    }

    /// Takes up what [`Self::divide`] has given, here or on another machine, and replays each group to its present.
    pub(super) fn form_groups(
        &mut self,
        planned: &Planned,
        division: Option<&Division>,
    ) -> Result<(), Error> {
        self.groups = None;
        let Some(division) = division else { return Ok(()) };
        let groups = self.sort_into_groups(planned, division)?;
        let (timeline, tick) = (&mut self.timeline, self.old.tick());
        let (editions, edition) = (timeline.cluster.editions()?, timeline.cluster.edition().0);
        let is_judged = self.judge.as_ref().is_some_and(|it| it.needs_old_model());
        let later = (1..division.starts.len() + division.resting.iter().len()).map(|_| {
            let with_properties = is_judged.then(|| Replay::with_properties_before(timeline, tick));
            Ok(Replays {
                with_properties: with_properties.transpose()?,
                running: Replay::at(timeline, &editions, edition, tick)?,
            })
        });
        let later = later.collect::<Result<_, Error>>()?;
        let groups = self.groups.insert(Groups { later, ..groups });
        // The first pass may take long, and the second then replays what was saved meanwhile.
        (0..2).try_for_each(|_| {
            self.ends.refresh(timeline)?;
            groups.follow(timeline, &self.ends)
        })?;
        // This leaves only the last ticks to be searched for the values that inputs hold.
        groups.checkpoints(timeline).map(drop)
    }
}

impl Groups {
    pub fn group(&self, region: u32) -> usize {
        self.group_of[region as usize].into()
    }

    /// That of each old column.
    pub fn of_columns(&self) -> impl Iterator<Item = usize> {
        self.partition.old.columns.iter().map(|it| self.group(it.1))
    }

    /// That of each old memory.
    pub fn of_memories(&self) -> Vec<usize> {
        self.partition.old.memories.iter().map(|&it| self.group(it)).collect()
    }

    /// Replays each later group as far as all its columns are committed.
    pub fn follow(&mut self, timeline: &mut Timeline, ends: &Ends) -> Result<(), Error> {
        let moving = spans(ends, self.of_columns()).split_off(&1);
        let resting = self.resting.map(|it| (self.later.len(), it));
        let mut ticks = moving.into_iter().map(|(group, span)| (group, span.start)).chain(resting);
        ticks.try_for_each(|(group, to)| self.follow_one((timeline, ends), group, to))
    }

    fn follow_one(
        &mut self,
        (timeline, ends): (&mut Timeline, &Ends),
        group: usize,
        to: u64,
    ) -> Result<(), Error> {
        let groups = Vec::from_iter(self.of_columns().skip(ends.inputs.len()));
        let Replays { running, with_properties } = &mut self.later[group - 1];
        ends.follow_some((timeline, running), to, |stream| groups[stream] == group)?;
        Ok(with_properties.iter_mut().try_for_each(|it| it.advance(timeline, to))?)
    }

    fn checkpoints(&mut self, timeline: &mut Timeline) -> Result<Vec<Checkpoint>, Error> {
        self.later.iter_mut().map(|it| Ok(it.running.partial_checkpoint(timeline)?)).collect()
    }

    /// The old model's state with each group before its own of these `ticks`. The first group's is given.
    pub fn last_state(
        &mut self,
        (timeline, ends): (&mut Timeline, &Ends),
        ticks: &[u64],
        first: &Checkpoint,
    ) -> Result<Checkpoint, Error> {
        for (group, &tick) in ticks.iter().enumerate().skip(1) {
            self.follow_one((timeline, ends), group, tick)?;
        }
        let parts = [vec![first.clone()], self.checkpoints(timeline)?].concat();
        Ok(self.compose(&parts, &self.later[0].running.model, &self.partition.old.memories))
    }

    /// Only its memories, as they are stored, after [`Self::last_state`].
    pub fn last_memories(&self, first: &Replay) -> Vec<u8> {
        let replays = [first].into_iter().chain(self.later.iter().map(|it| &it.running));
        let parts = Vec::from_iter(replays.map(|it| it.interpreter.present(&it.model)));
        self.compose(&parts, &first.model, &self.partition.old.memories).to_bytes(&first.model)
    }

    /// The whole of that state for the old model with its properties, likewise.
    pub fn last_state_with_properties(&self, first: &Replay) -> Checkpoint {
        let replays =
            [first].into_iter().chain(self.later.iter().flat_map(|it| &it.with_properties));
        let parts = replays.map(|it| it.interpreter.partial_checkpoint(&it.model, Vec::new()));
        let (model, regions) = &self.partition.old.with_properties;
        self.compose(&Vec::from_iter(parts), model, regions)
    }

    fn compose(&self, parts: &[Checkpoint], model: &lustre::Model, regions: &[u32]) -> Checkpoint {
        let of_input = |input: usize| self.group(self.partition.old.columns[input].1);
        Checkpoint::composed(parts, model, |memory| self.group(regions[memory]), of_input)
    }

    /// The first row of each buffer of each controller of the new plan.
    pub fn firsts(&self, ticks: &[u64]) -> Vec<Vec<u64>> {
        let own = |regions: &Vec<u32>| regions.iter().map(|&it| ticks[self.group(it)]).collect();
        self.partition.buffers.iter().map(own).collect()
    }

    pub fn first_ticks(&self, ticks: &[u64]) -> FirstTicks {
        let (Partition { old, new, .. }, tick) = (&self.partition, |it| ticks[self.group(it)]);
        let [old_memories, memories] = [old, new].map(|side: &Side| {
            let (model, regions) = &side.with_properties;
            as_checkpoint(regions.iter().copied().map(tick), model).to_bytes(model)
        });
        let later = old.columns.iter().chain(&new.columns).filter(|it| self.group(it.1) > 0);
        let mut columns =
            BTreeMap::from_iter(later.map(|(name, region)| (name.clone(), tick(*region))));
        columns.extend(self.resting.and(ticks.last()).map(|&it| (FirstTicks::UNNAMED.into(), it)));
        FirstTicks { columns, memories, old_memories }
    }
}
