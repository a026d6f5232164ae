//! The regions that may change at different ticks.
//!
//! A region has all that is joined by either model, a property, a migration row, a column's name, either plan, or
//! a [tie](deploy::Ties) that the new plan adds.

use crate::draft::sensors;
use crate::ends::Ends;
use carry::Carry;
use client::replay::ticks_of_memories;
use deploy::Cluster;
use lustre::{Model, Span};
use petgraph::unionfind::UnionFind;
use provision::Planned;
use reference::Checkpoint;
use reference::regions::Regions;
use std::collections::HashMap;

pub(crate) struct Partition {
    pub old: Side,
    pub new: Side,
    /// The region of each buffer of each controller of the new plan.
    pub buffers: Vec<Vec<u32>>,
    /// No region's number reaches this.
    pub bound: usize,
}

/// The regions of one model's parts.
pub(crate) struct Side {
    /// The inputs, and then the streams.
    pub columns: Vec<(String, u32)>,
    pub memories: Vec<u32>,
    pub with_properties: (Model, Vec<u32>),
    /// Those of the model with its properties, each by its place and its instance.
    pub asserts: Vec<((Span, u32), u32)>,
}

/// What one source of joins calls a region. The `usize` is 0 for the old model and 1 for the new.
#[derive(PartialEq, Eq, Hash)]
enum Label {
    Carry(u32),
    Model(usize, u32),
    Name(String),
    OldPlan(u32),
    NewPlan(usize),
}

/// What joins regions besides the models.
pub(crate) struct Joins<'a> {
    pub carry: &'a Carry,
    /// The region of each old stream in the plan that runs. It may be empty.
    pub old_plan: &'a [u32],
    pub planned: Option<&'a Planned>,
    /// Sets of the new columns' names.
    pub ties: &'a [Vec<String>],
}

impl Side {
    /// For the old model: ticks that regions have come to, although no column that moves may show it. A region cannot
    /// change below the first tick of a memory, which has no earlier state, or below the end of a stopped stream.
    /// `counts` says whether such an end does count, in its region.
    pub fn reached(
        &self,
        cluster: &Cluster,
        ends: &Ends,
        counts: impl Fn(u32, u64) -> bool,
    ) -> Vec<(u32, u64)> {
        let ((model, regions), editions) = (&self.with_properties, &cluster.past.editions);
        let stopped = self.columns.iter().zip(ends.all()).filter(|it| it.1.stop().is_some());
        let mut all = Vec::from_iter(stopped.map(|(column, track)| (column.1, track.end())));
        all.retain(|it| counts(it.0, it.1));
        if let Some(present) = editions.last() {
            let ticks = ticks_of_memories(editions, editions.len() - 1, model);
            let firsts = ticks.expect("a replay has read them").into_iter().map(|it| it.start);
            all.extend(regions.iter().copied().zip(firsts).filter(|it| it.1 > present.from));
        }
        all
    }
}

impl Partition {
    /// With only what the models and their columns' names join.
    pub fn of_models(models: [&Model; 2]) -> Self {
        Self::new(models, None)
    }

    pub fn new(models: [&Model; 2], more: Option<&Joins>) -> Self {
        let (mut numbers, mut joins) = (HashMap::new(), Vec::new());
        let mut number = |label| {
            let next = numbers.len() as u32;
            *numbers.entry(label).or_insert(next)
        };
        let carried = more.map(|it| it.carry.regions());
        let [mut old, mut new] = [0, 1].map(|side| {
            let (model, whole) = (models[side], models[side].with_properties());
            let Regions { columns, memories, mut asserts } = Regions::of(&whole);
            asserts.iter_mut().for_each(|it| it.1 = number(Label::Model(side, it.1)));
            let [columns, all] = [columns, memories]
                .map(|it| Vec::from_iter(it.into_iter().map(|it| number(Label::Model(side, it)))));
            let running =
                as_checkpoint(all.iter().map(|&it| it.into()), &whole).convert(&whole, model);
            let memories = Vec::from_iter(running.memories.iter().flatten().map(|&it| it as u32));
            if let Some(carried) = carried.as_ref().map(|it| &it[side]) {
                assert_eq!(columns.len() + memories.len(), carried.len(), "they are of one model");
                for (&own, &other) in columns.iter().chain(&memories).zip(carried) {
                    joins.push((own, number(Label::Carry(other))));
                }
            }
            let names = model.inputs().into_iter().chain(model.outputs()).map(|it| it.name);
            let columns = Vec::from_iter(names.zip(columns));
            joins.extend(columns.iter().map(|it| (it.1, number(Label::Name(it.0.clone())))));
            Side { columns, memories, with_properties: (whole, all), asserts }
        });
        let mut buffers = Vec::new();
        if let Some(Joins { old_plan, planned: Some(planned), ties, .. }) = more {
            for pair in ties.iter().flat_map(|it| it.windows(2)) {
                joins.push([0, 1].map(|it| number(Label::Name(pair[it].clone()))).into());
            }
            let old_streams = old.columns.iter().rev().zip(old_plan.iter().rev());
            joins.extend(old_streams.map(|(it, &region)| (it.1, number(Label::OldPlan(region)))));
            let programs = &planned.plan.programs;
            for (program, regions) in programs.iter().zip(planner::regions::of(programs)) {
                let own = Vec::from_iter(regions.into_iter().map(|it| number(Label::NewPlan(it))));
                let streams = (program.streams.iter()).map(|it| {
                    (it.buffer as usize, planned.graph.inputs.len() + it.output as usize)
                });
                let columns = sensors(program).chain(streams);
                joins.extend(columns.map(|(buffer, column)| (own[buffer], new.columns[column].1)));
                buffers.push(own);
            }
        }

        let mut regions = UnionFind::new(numbers.len());
        joins.into_iter().for_each(|(one, other)| _ = regions.union(one, other));
        let of_sides = [&mut old, &mut new].into_iter().flat_map(|it| {
            let columns = it
                .columns
                .iter_mut()
                .map(|it| &mut it.1)
                .chain(it.asserts.iter_mut().map(|it| &mut it.1));
            columns.chain(&mut it.memories).chain(&mut it.with_properties.1)
        });
        of_sides.chain(buffers.iter_mut().flatten()).for_each(|it| *it = regions.find_mut(*it));
        Self { old, new, buffers, bound: numbers.len() }
    }
}

/// A number for each memory, in the form whose bytes outlast a release.
pub(crate) fn as_checkpoint(numbers: impl Iterator<Item = u64>, model: &Model) -> Checkpoint {
    Checkpoint::of(numbers.map(Ok).collect(), model, &[])
}
