//! The regions that may change at different ticks.
//!
//! A region has all that is joined by either model, a property, a migration row, a column's name or either plan.

use crate::draft::sensors;
use carry::Carry;
use lustre::Model;
use petgraph::unionfind::UnionFind;
use provision::Planned;
use reference::Checkpoint;
use reference::regions::Regions;
use std::collections::HashMap;

pub(super) struct Partition {
    pub old: Side,
    pub new: Side,
    /// The region of each buffer of each controller of the new plan.
    pub buffers: Vec<Vec<u32>>,
    /// No region's number reaches this.
    pub bound: usize,
}

/// The regions of one model's parts.
pub(super) struct Side {
    /// The inputs, and then the streams.
    pub columns: Vec<(String, u32)>,
    pub memories: Vec<u32>,
    pub with_properties: (Model, Vec<u32>),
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

impl Partition {
    /// `old_plan` has the region of each old stream in the plan that runs, or is empty.
    pub fn new(models: [&Model; 2], carry: &Carry, old_plan: &[u32], planned: &Planned) -> Self {
        let (mut numbers, mut joins) = (HashMap::new(), Vec::new());
        let mut number = |label| {
            let next = numbers.len() as u32;
            *numbers.entry(label).or_insert(next)
        };
        let carried = carry.regions();
        let [mut old, mut new] = [0, 1].map(|side| {
            let (model, whole) = (models[side], models[side].with_properties());
            let Regions { columns, memories, .. } = Regions::of(&whole);
            let [columns, all] = [columns, memories]
                .map(|it| Vec::from_iter(it.into_iter().map(|it| number(Label::Model(side, it)))));
            let running =
                as_checkpoint(all.iter().map(|&it| it.into()), &whole).convert(&whole, model);
            let memories = Vec::from_iter(running.memories.iter().flatten().map(|&it| it as u32));
            assert_eq!(
                columns.len() + memories.len(),
                carried[side].len(),
                "they are of one model"
            );
            for (&own, &other) in columns.iter().chain(&memories).zip(&carried[side]) {
                joins.push((own, number(Label::Carry(other))));
            }
            let names = model.inputs().into_iter().chain(model.outputs()).map(|it| it.name);
            let columns = Vec::from_iter(names.zip(columns));
            joins.extend(columns.iter().map(|it| (it.1, number(Label::Name(it.0.clone())))));
            Side { columns, memories, with_properties: (whole, all) }
        });
        let old_streams = old.columns.iter().rev().zip(old_plan.iter().rev());
        joins.extend(old_streams.map(|(it, &region)| (it.1, number(Label::OldPlan(region)))));
        let (programs, mut buffers) = (&planned.plan.programs, Vec::new());
        for (program, regions) in programs.iter().zip(planner::regions::of(programs)) {
            let own = Vec::from_iter(regions.into_iter().map(|it| number(Label::NewPlan(it))));
            let streams = (program.streams.iter())
                .map(|it| (it.buffer as usize, planned.graph.inputs.len() + it.output as usize));
            let columns = sensors(program).chain(streams);
            joins.extend(columns.map(|(buffer, column)| (own[buffer], new.columns[column].1)));
            buffers.push(own);
        }

        let mut regions = UnionFind::new(numbers.len());
        joins.into_iter().for_each(|(one, other)| _ = regions.union(one, other));
        let of_sides = [&mut old, &mut new].into_iter().flat_map(|it| {
            let columns = it.columns.iter_mut().map(|it| &mut it.1);
            columns.chain(&mut it.memories).chain(&mut it.with_properties.1)
        });
        of_sides.chain(buffers.iter_mut().flatten()).for_each(|it| *it = regions.find_mut(*it));
        Self { old, new, buffers, bound: numbers.len() }
    }
}

/// A number for each memory, in the form whose bytes outlast a release.
pub(super) fn as_checkpoint(numbers: impl Iterator<Item = u64>, model: &Model) -> Checkpoint {
    Checkpoint::of(numbers.map(Ok).collect(), model, &[])
}
