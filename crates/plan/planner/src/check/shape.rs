//! Every index is in range, every register has one meaning, every sensor and stream exists exactly
//! once, and every mirror is filled and read.

use super::{Cluster, PlanError, require};
use crate::Placement;
use flatten::Graph;
use machine::program::{Buffer, BufferRef, Export, MAX_EXPORT_WIDTH, Source, Stage};
use rayon::prelude::*;
use rustc_hash::FxHashSet;

pub(super) fn check(graph: &Graph, placed: &Placement, cluster: Cluster) -> Result<(), PlanError> {
    if cluster.programs.len() != placed.controllers.len() {
        return Err(PlanError::Cluster("there is not one program for each controller"));
    }
    Vec::from_iter(cluster.buffers())
        .into_par_iter()
        .map(|(at, buffer)| check_buffer(cluster, at, buffer))
        .find_first(Result::is_err)
        .unwrap_or(Ok(()))?;
    let (mut sensors, mut streams) = (Vec::new(), Vec::new());
    let read = cluster.reads().map(|(at, read, _)| BufferRef { buffer: read.buffer, ..at });
    let read = FxHashSet::from_iter(read);
    for (at, buffer) in cluster.buffers() {
        let is_mirror = matches!(buffer.source, Source::Mirror(_));
        require(!is_mirror || read.contains(&at), at, "a mirror has no reader")?;
        if let Source::Sensor { input, zero, ref follows } = buffer.source {
            let column = graph.inputs.get(input as usize).map(|input| &input.column);
            let is_right = column.is_some_and(|column| column.kind.zero() == zero);
            require(is_right && buffer.width == 1, at, "it is no input of the model")?;
            let source = |buffer| cluster.get(BufferRef { buffer, ..at }).map(|it| &it.source);
            let are_stages = follows.iter().all(|&it| matches!(source(it), Some(Source::Stage(_))));
            require(are_stages, at, "it follows what is no stage")?;
            sensors.push((input, at.controller));
        }
    }
    for (program, controller) in cluster.programs.iter().zip(0..) {
        for stream in &program.streams {
            let at = BufferRef { controller, buffer: stream.buffer };
            let fits = cluster.get(at).is_some_and(|buffer| {
                stream.column < buffer.width && !matches!(buffer.source, Source::Mirror(_))
            });
            require(fits, at, "a stream cannot be saved from it")?;
            streams.push((stream.output, controller));
        }
    }
    sensors.sort_unstable();
    streams.sort_unstable();
    let inputs = graph.inputs.iter().map(|input| placed.of_signal(graph, input.signal));
    let outputs = graph.outputs.iter().map(|output| placed.of_block[output.block as usize]);
    if !sensors.into_iter().eq((0..).zip(inputs)) {
        Err(PlanError::Cluster("an input is not latched once, where it was placed"))
    } else if !streams.into_iter().eq((0..).zip(outputs)) {
        Err(PlanError::Cluster("an output is not saved once, where it was placed"))
    } else {
        Ok(())
    }
}

fn check_buffer(cluster: Cluster, at: BufferRef, buffer: &Buffer) -> Result<(), PlanError> {
    require(buffer.capacity > 0, at, "it holds no row")?;
    match &buffer.source {
        Source::Sensor { .. } => {}
        Source::Stage(stage) => {
            require(reads_fit(cluster, at, stage), at, "a read does not fit its buffer")?;
            require(registers_fit(stage, buffer), at, "a register is missing or misused")?;
        }
        &Source::Mirror(named) => {
            require(buffer.exports.is_empty() && buffer.ride == 0, at, "a mirror produces")?;
            let is_filled = cluster.exports_to(at).iter().any(|export| export.0 == named);
            require(is_filled, at, "a mirror has no export")?;
        }
    }
    let fit = buffer.exports.iter().all(|export| export_fits(cluster, at, export));
    require(fit, at, "an export does not match its mirror")
}

fn export_fits(cluster: Cluster, at: BufferRef, export: &Export) -> bool {
    export.mirror.controller != at.controller
        && export.is_raced == (cluster.exports_to(export.mirror).len() > 1)
        && export.columns.len() <= MAX_EXPORT_WIDTH
        && export.columns.iter().all(|&column| column < cluster.buffer(at).width)
        && cluster.get(export.mirror).is_some_and(|mirror| {
            matches!(mirror.source, Source::Mirror(_))
                && mirror.width as usize == export.columns.len()
        })
}

fn reads_fit(cluster: Cluster, at: BufferRef, stage: &Stage) -> bool {
    stage.reads.iter().all(|read| {
        let Some(source) = cluster.get(BufferRef { buffer: read.buffer, ..at }) else {
            return false;
        };
        let must_come_first = read.delay == 0 && matches!(source.source, Source::Stage(_));
        read.buffer != at.buffer
            && (read.buffer < at.buffer || !must_come_first)
            && read.loads.iter().chain(&read.compares).all(|&(column, _)| column < source.width)
            && read.compares.iter().all(|&(_, own)| (own as usize) < stage.row.len())
            && read.initial.len() == read.loads.len() * read.delay as usize
    })
}

/// No register is written in two places, and no instruction reads a result still to come.
fn registers_fit(stage: &Stage, buffer: &Buffer) -> bool {
    let exists = |register: u32| (register as usize) < stage.registers.len();
    let mut to_come: FxHashSet<u32> = stage.code.iter().map(|step| step.result).collect();
    let mut written = FxHashSet::default();
    let loaded = stage.reads.iter().flat_map(|read| &read.loads).map(|load| load.1);
    let states = stage.updates.iter().map(|update| update.0);
    let mut targets = loaded.chain(states).chain(stage.code.iter().map(|step| step.result));
    targets.all(|register| exists(register) && written.insert(register))
        && stage.code.iter().all(|step| {
            step.args.iter().all(|&arg| exists(arg) && !to_come.contains(&arg))
                && to_come.remove(&step.result)
        })
        && stage.updates.iter().all(|update| exists(update.1))
        && stage.row.iter().all(|&register| exists(register))
        && stage.row.len() == buffer.width as usize
}
