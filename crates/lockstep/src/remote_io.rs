//! The Modbus map among the declarations: what the model and the plan tell its checks.

use crate::exit::BadInput;
use anyhow::Result;
use deploy::FieldSettings;
use deploy::steps::Steps;
use field::catalogue::Signal;
use flatten::Graph;
use modbus::{Known, Map, Model, Source};
use planner::{Placement, Plan};
use provision::{Planned, RunOptions};
use std::collections::{HashMap, HashSet};
use std::path::Path;
use std::time::Duration;

/// Takes the map from a `file`, or else keeps the earlier one, and fits it to the model and the other `settings`.
pub fn amend(
    settings: &mut FieldSettings,
    file: Option<&Path>,
    (graph, placement): (&Graph, &Placement),
    elsewhere: &dyn Fn(&str) -> bool,
) -> Result<()> {
    let mut map = file.map_or_else(|| Ok(settings.modbus.clone()), Map::read).bad_input()?;
    if !map.is_empty() {
        let bound = map.bind(&model(settings, graph, placement), elsewhere, &settings.modbus);
        bound
            .map_err(|cause| match file {
                Some(_) => anyhow::anyhow!(cause),
                None => anyhow::anyhow!(
                    "the stored map no longer fits, so give --modbus another. {cause}"
                ),
            })
            .bad_input()?;
    }
    settings.modbus = if map.is_empty() { Map::default() } else { map };
    Ok(())
}

/// As [`check`].
pub fn check_planned(options: &RunOptions, planned: &Planned, has_standbys: bool) -> Result<()> {
    let Planned { graph, placement, plan, .. } = planned;
    check((&options.field, &options.ages_ms), (graph, placement, plan), has_standbys)
}

/// Refuses a map that does not fit the plan, with its outputs' ages. A run on one machine that `has_standbys` has
/// one for every controller, which its plan does not show.
pub fn check(
    (settings, ages_ms): (&FieldSettings, &[u64]),
    (graph, placement, plan): (&Graph, &Placement, &Plan),
    has_standbys: bool,
) -> Result<()> {
    let (map, topology) = (&settings.modbus, &plan.stages.topology);
    if map.is_empty() {
        return Ok(());
    }
    map.check_records(|read| steps(settings, graph, plan, read)).bad_input()?;
    let names = graph.outputs.iter().map(|it| &*it.column.name);
    let homes = placement.controllers.iter().zip(&topology.segment_of);
    let paired = homes.filter(|it| has_standbys || topology.standbys[*it.1 as usize].is_some());
    let planned = modbus::Planned {
        model: &model(settings, graph, placement),
        max_age: Duration::from_millis(settings.max_age_ms),
        ages: names.zip(ages_ms.iter().copied().map(Duration::from_millis)).collect(),
        paired: paired.map(|it| &**it.0).collect(),
    };
    map.check(&planned).bad_input()?.iter().for_each(|warning| eprintln!("warning: {warning}"));
    Ok(())
}

fn model<'a>(settings: &FieldSettings, graph: &'a Graph, placement: &'a Placement) -> Model<'a> {
    let source = |input: &str| match (settings.is_linked(input), settings.has_driver(input)) {
        (true, _) => Source::Link,
        (_, true) => Source::Driver,
        _ => Source::Other,
    };
    let inputs = graph.inputs.iter();
    let inputs = inputs
        .map(|it| (&it.column, graph.signals[it.signal as usize].block, source(&it.column.name)));
    let outputs = graph.outputs.iter().map(|it| (&it.column, it.block, Source::Model));
    let known = inputs.chain(outputs).map(|(column, block, source)| {
        let signal = Signal { column: column.clone(), safe: settings.safe_value(column) };
        let controller = &placement.controllers[placement.of_block[block as usize] as usize];
        let part = trace::patterns_of(&column.name).find_map(|it| graph.parts.get_key_value(&it));
        let whole = graph.blocks[block as usize].names.first();
        let block = part.map(|it| it.0).or(whole).unwrap_or(&column.name);
        (&*column.name, Known { signal, source, controller, block })
    });
    known.collect()
}

/// The fields of an input record stall together if one map has `read` them, as they do if no driver has them.
fn steps<'a>(
    settings: &FieldSettings,
    graph: &'a Graph,
    plan: &Plan,
    read: &HashSet<&str>,
) -> HashMap<&'a str, (usize, Option<u32>)> {
    let mut all = HashMap::new();
    for (controller, program) in plan.programs.iter().enumerate() {
        let mut steps = Steps::new(program, |input| {
            let name = &*graph.inputs[input as usize].column.name;
            let is_read = read.contains(name);
            (is_read || !settings.is_field(name)).then_some((is_read, trace::record_of(name)?))
        });
        all.extend(program.streams.iter().map(|it| {
            let name = &*graph.outputs[it.output as usize].column.name;
            (name, (controller, steps.of_stream(it.buffer)))
        }));
    }
    all
}
