//! Regions that are far apart change at their own ticks, at the same moment and by one decision.
//!
//! Regions whose ticks are near each other form a *group*, which has one last tick and one replay. That replay knows
//! nothing of the groups behind it. The old model's last state takes each memory from its own group's replay.

use super::partition::{Partition, Side, as_checkpoint};
use super::{Change, Course, pacing};
use crate::Error;
use crate::ends::Ends;
use client::replay::Replay;
use client::timeline::Timeline;
use deploy::past::FirstTicks;
use provision::Planned;
use reference::Checkpoint;
use std::collections::BTreeMap;
use std::ops::Range;

pub(super) struct Groups {
    partition: Partition,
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
    fn partition(&self, planned: &Planned) -> Option<Partition> {
        let Course::Even(carry) = &self.course else { return None };
        Some(Partition::new([&self.old.model, &self.new.model], carry, &self.regions, planned))
    }

    /// The group of each old column, if there are several groups.
    pub(super) fn divide(&self, planned: &Planned) -> Option<Vec<u8>> {
        let is_open_ended = self.timeline.cluster.settings.tick_limit.is_none();
        (is_open_ended && self.idle.is_empty() && self.spread() > super::NOTICE_TICKS)
            .then_some(())?;
        let columns = self.partition(planned)?.old.columns;
        let regions = spans(&self.ends, columns.iter().map(|it| it.1));
        let groups = pacing::gather(regions.values().cloned().collect());
        // A region whose streams have all stopped may have done so at any tick.
        let start = |region: u32| regions.get(&region).map_or(u64::MAX, |it| it.start);
        let group = |it| groups.partition_point(|group| group.start <= start(it)) as u8 - 1;
        (groups.len() > 1).then(|| columns.iter().map(|it| group(it.1)).collect())
    }

    /// With no replays yet. A region that has no old column is of the first group.
    pub(super) fn sort_into_groups(
        &self,
        planned: &Planned,
        columns: &[u8],
    ) -> Result<Groups, Error> {
        let partition = self.partition(planned).expect("only an even course has groups");
        let mut group_of = vec![None; partition.bound];
        for ((name, region), &group) in partition.old.columns.iter().zip(columns) {
            if *group_of[*region as usize].get_or_insert(group) != group {
                return Err(Error::SplitRegion(name.clone()));
            }
        }
        let group_of = group_of.into_iter().map(Option::unwrap_or_default).collect();
        Ok(Groups { partition, group_of, later: Vec::new() })
    }

    /// Takes up what [`Self::divide`] has given, here or on another machine, and replays each group to its present.
    pub(super) fn form_groups(
        &mut self,
        planned: &Planned,
        columns: Option<&[u8]>,
    ) -> Result<(), Error> {
        self.groups = None;
        let Some(columns) = columns else { return Ok(()) };
        let groups = self.sort_into_groups(planned, columns)?;
        let (timeline, tick) = (&mut self.timeline, self.old.tick());
        let (editions, edition) = (timeline.cluster.editions()?, timeline.cluster.edition().0);
        let is_judged = self.judge.as_ref().is_some_and(|it| it.needs_old_model());
        let later = (0..columns.iter().copied().fold(0, u8::max)).map(|_| {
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
    fn group(&self, region: u32) -> usize {
        self.group_of[region as usize].into()
    }

    /// That of each old column.
    pub fn of_columns(&self) -> impl Iterator<Item = usize> {
        self.partition.old.columns.iter().map(|it| self.group(it.1))
    }

    /// That of each new column, with its name.
    pub fn of_new_columns(&self) -> impl Iterator<Item = (&str, usize)> {
        self.partition.new.columns.iter().map(|it| (&*it.0, self.group(it.1)))
    }

    /// That of each old memory.
    pub fn of_memories(&self) -> Vec<usize> {
        self.partition.old.memories.iter().map(|&it| self.group(it)).collect()
    }

    /// Replays each later group as far as all its columns are committed.
    pub fn follow(&mut self, timeline: &mut Timeline, ends: &Ends) -> Result<(), Error> {
        for (group, span) in spans(ends, self.of_columns()).split_off(&1) {
            self.later[group - 1].follow(timeline, ends, span.start)?;
        }
        Ok(())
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
        for (replays, &tick) in self.later.iter_mut().zip(&ticks[1..]) {
            replays.follow(timeline, ends, tick)?;
        }
        let parts = [vec![first.clone()], self.checkpoints(timeline)?].concat();
        Ok(self.compose(&parts, &self.later[0].running.model, &self.partition.old.memories))
    }

    /// The same for the old model with its properties, after [`Self::last_state`].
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
        let columns = later.map(|(name, region)| (name.clone(), tick(*region))).collect();
        FirstTicks { columns, memories, old_memories }
    }
}

impl Replays {
    fn follow(&mut self, timeline: &mut Timeline, ends: &Ends, to: u64) -> Result<(), Error> {
        ends.follow(timeline, &mut self.running, to)?;
        Ok(self.with_properties.iter_mut().try_for_each(|it| it.advance(timeline, to))?)
    }
}
