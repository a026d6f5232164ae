//! Each controller's work, memory, traffic and log. Work and memory are counted from its program.
//! Bytes are the cost model's estimates.

use super::Subject;
use crate::cost::{Demand, Load, TRIGGER_US};
use crate::stages::StageId;
use machine::program::{Buffer, Source};
use machine::{Instruction, Value};
use serde::Serialize;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Costs<'a> {
    pub name: &'a str,
    /// Shadows included, sensors not.
    pub stages: u64,
    pub operations_per_tick: u64,
    /// What the cost model expects of a leader, for both channels.
    pub cpu_us_per_tick: u64,
    /// The controllers that it exchanges cells with.
    pub neighbours: u64,
    /// Its buffers, registers and code.
    pub memory_bytes: u64,
    /// To other controllers.
    pub link_bytes_per_second: u64,
    /// Inputs, outputs and exported rows, to each of its three recorders.
    pub log_bytes_per_second: u64,
}

pub(super) fn of_controllers(
    subject: Subject<'_>,
    rate_of: impl Fn(StageId) -> f64,
) -> Vec<Costs<'_>> {
    let plan = subject.plan;
    let wake_us = TRIGGER_US * f64::from(subject.options.conditions.triggers_per_tick);
    let costs = |(demand, controller): (Demand, u32)| {
        let program = &plan.programs[controller as usize];
        let hertz =
            plan.contents[controller as usize].iter().map(|&it| rate_of(it)).fold(0.0, f64::max);
        let stages = program.buffers.iter().filter_map(|buffer| match &buffer.source {
            Source::Stage(stage) => Some(stage.code.len() as u64),
            _ => None,
        });
        Costs {
            name: subject.controller(controller),
            stages: stages.clone().count() as u64,
            operations_per_tick: stages.sum(),
            cpu_us_per_tick: (wake_us + demand.time_us) as u64,
            neighbours: demand.neighbours,
            memory_bytes: program.buffers.iter().map(memory).sum::<usize>() as u64,
            link_bytes_per_second: (hertz * demand.link_bytes) as u64,
            log_bytes_per_second: (hertz * demand.log_bytes) as u64,
        }
    };
    Load::new(&plan.stages, &subject.options.conditions)
        .controllers
        .into_iter()
        .zip(0..)
        .map(costs)
        .collect()
}

fn memory(buffer: &Buffer) -> usize {
    let rows = buffer.width as usize * buffer.capacity as usize * size_of::<Value>();
    let Source::Stage(stage) = &buffer.source else { return rows };
    rows + stage.registers.len() * size_of::<Value>() + stage.code.len() * size_of::<Instruction>()
}
