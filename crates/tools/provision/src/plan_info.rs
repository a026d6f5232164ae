//! Takes from a plan what an operator needs of it.

use crate::Planned;
use deploy::plan_info::{Buffer, Controller, Cycle, Kind, PlanInfo, Stream};
use machine::program::{BufferRef, Program, Source};
use planner::cycles;
use planner::report::{self, Subject};
use planner::stages::{Regions, StageGraph, StageId};
use std::collections::BTreeSet;
use trace::TICK_HZ;

pub(crate) fn of(Planned { graph, placement, options, plan, .. }: &Planned) -> PlanInfo {
    let regions = plan.stages.regions();
    let (mut controllers, mut streams) = (Vec::new(), Vec::new());
    for ((program, contents), number) in plan.programs.iter().zip(&plan.contents).zip(0..) {
        let hears = program.buffers.iter().filter_map(|buffer| match buffer.source {
            Source::Mirror(of) => Some(of.controller),
            _ => None,
        });
        controllers.push(Controller {
            buffers: buffers(number, program, contents, &plan.stages),
            hears: Vec::from_iter(hears.collect::<BTreeSet<_>>()),
        });
        let inputs = local_inputs(program);
        streams.extend(program.streams.iter().map(|stream| {
            let (buffer, at) = (stream.buffer, stream.buffer as usize);
            let region = regions.of_stage[contents[at] as usize] as u32;
            (stream.output, Stream { buffer, region, input: inputs[at] })
        }));
    }
    streams.sort_by_key(|&(output, _)| output);
    let cycles = Subject { graph, placement, options, plan }.critical_cycles(&regions);
    PlanInfo {
        predicted_hz: planner::predict::rates(&plan.stages, options, 0).regions,
        network_ms: options.conditions.network_ms,
        names: plan.names.clone(),
        arrangement: Vec::new(),
        controllers,
        streams: streams.into_iter().map(|(_, stream)| stream).collect(),
        cycles: (cycles.into_iter().zip(planned_hz(&plan.stages, &regions)))
            .map(|(cycle, planned_hz)| Some(describe(cycle?, planned_hz)))
            .collect(),
    }
}

fn describe(report::Cycle { hops, delays, steps }: report::Cycle, planned_hz: f64) -> Cycle {
    let steps = steps.iter().map(|step| (step.signal.into(), step.controller.into()));
    Cycle { hops, delays, planned_hz, steps: steps.collect() }
}

fn buffers(
    controller: u32,
    program: &Program,
    contents: &[StageId],
    stages: &StageGraph,
) -> Vec<Buffer> {
    let describe = |(buffer, &stage): (&machine::program::Buffer, &StageId)| Buffer {
        name: stages.stage(stage).home,
        kind: match buffer.source {
            Source::Mirror(_) => Kind::Mirror,
            _ if stages.is_shadow(stage) => Kind::Shadow,
            _ => Kind::Home,
        },
        readers: buffer.exports.iter().map(|export| export.mirror).collect(),
    };
    let mut buffers: Vec<Buffer> = program.buffers.iter().zip(contents).map(describe).collect();
    for (reader, buffer) in program.buffers.iter().zip(0..) {
        let Source::Stage(stage) = &reader.source else { continue };
        for read in &stage.reads {
            buffers[read.buffer as usize].readers.push(BufferRef { controller, buffer });
        }
    }
    buffers
}

/// For each region, the most that the clocks and its tightest cycle of stages allow.
fn planned_hz(stages: &StageGraph, regions: &Regions) -> Vec<f64> {
    let (arcs, mut rates) = (stages.hop_arcs(), vec![TICK_HZ; regions.count]);
    for cycles::Critical { cycle, .. } in cycles::critical_cycles(stages.stages.len(), &arcs) {
        let rate = &mut rates[regions.of_stage[arcs[cycle.arcs[0]].to as usize]];
        *rate = rate.min(TICK_HZ * cycle.delays as f64 / cycle.cost as f64);
    }
    rates
}

/// For each buffer, an input that reaches it with no delay and no hop.
fn local_inputs(program: &Program) -> Vec<Option<u32>> {
    let mut inputs = vec![None; program.buffers.len()];
    for (input, buffer) in inputs.iter_mut().zip(&program.buffers) {
        if let Source::Sensor { input: number, .. } = buffer.source {
            *input = Some(number);
        }
    }
    for (at, buffer) in program.buffers.iter().enumerate() {
        if let Source::Stage(stage) = &buffer.source {
            let mut undelayed = stage.reads.iter().filter(|read| read.delay == 0);
            inputs[at] = undelayed.find_map(|read| inputs[read.buffer as usize]);
        }
    }
    inputs
}
