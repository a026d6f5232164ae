//! From the rows of `--links` to the links of a model, with what must be refused of them.

pub mod closed;
pub mod echoes;
pub mod meaning;
pub mod neighbours;
pub mod readers;
pub mod report;
pub mod sources;
pub mod timing;
mod traffic;

use crate::exit::refuse;
use anyhow::Result;
use deploy::FieldSettings;
use deploy::links::{End, Link, LinkRow, Links, Pair, pairs};
use flatten::Graph;
use petgraph::algo::kosaraju_scc;
use petgraph::graph::DiGraph;
use planner::Placement;
use std::collections::{BTreeMap, HashSet};
use std::path::Path;

/// The links of a whole railway, by the names of their inputs. `area_of` gives a controller's area.
pub fn resolve(
    rows: &[LinkRow],
    (graph, placement): (&Graph, &Placement),
    area_of: impl Fn(u32) -> Option<String>,
) -> Result<BTreeMap<String, Link>> {
    if rows.is_empty() {
        return Ok(BTreeMap::new());
    }
    let pairs = pairs_of(rows, graph)?;
    let end = |signal: &String, controller: u32| End {
        signal: signal.clone(),
        controller: placement.controllers[controller as usize].clone(),
        area: area_of(controller),
    };
    let links = pairs.iter().zip(depths(&pairs, graph)?).map(|(pair, depth)| {
        let (output, input) = (&graph.outputs[pair.output], &graph.inputs[pair.input]);
        let output = end(&output.column.name, placement.of_block[output.block as usize]);
        let input = end(&input.column.name, placement.of_signal(graph, input.signal));
        (
            input.signal.clone(),
            Link {
                output,
                input,
                version: pair.version,
                place: pair.place.into(),
                depth,
                age_ms: 0,
                lag_ms: 0,
                lateness: 0,
                wait: 0,
            },
        )
    });
    Ok(links.collect())
}

fn pairs_of<'a>(rows: &'a [LinkRow], graph: &Graph) -> Result<Vec<Pair<'a>>> {
    let inputs = Vec::from_iter(graph.inputs.iter().map(|it| &it.column));
    Ok(pairs(rows, &Vec::from_iter(graph.outputs.iter().map(|it| &it.column)), &inputs)?)
}

/// Takes the rows of a file for `--safe` that are for the inputs of the links in `field`.
pub fn read_safe(field: &mut FieldSettings, path: &Path, graph: &Graph) -> Result<()> {
    read_rows(field, path, graph)?;
    let inputs = Vec::from_iter(graph.inputs.iter().map(|it| &it.column));
    Ok(field.check(&inputs, &Vec::from_iter(graph.outputs.iter().map(|it| &it.column)))?)
}

/// The same, where a link may lack its row.
pub fn read_rows(field: &mut FieldSettings, path: &Path, graph: &Graph) -> Result<()> {
    let inputs = Vec::from_iter(graph.inputs.iter().map(|it| &it.column));
    let outputs = Vec::from_iter(graph.outputs.iter().map(|it| &it.column));
    let linked = field.links.by_input.keys().flat_map(|it| trace::patterns_of(it));
    let linked = HashSet::<_>::from_iter(linked);
    Ok(field.read_safe((path, &|pattern| !linked.contains(pattern)), &inputs, &outputs)?)
}

/// Tells the planner which outputs the links carry.
pub fn mark(graph: &mut Graph, links: &Links) {
    let depths = BTreeMap::from_iter(links.outgoing().map(|it| (&it.output.signal, it.depth)));
    let outputs = graph.outputs.iter().enumerate();
    graph.link_depths =
        outputs.filter_map(|(at, it)| Some((at, *depths.get(&it.column.name)?))).collect();
}

/// The `next` links, with what an earlier plan worked out of the links to the same inputs.
pub fn after(earlier: &Links, mut next: Links) -> Links {
    for (input, link) in &mut next.by_input {
        link.learn(earlier.by_input.get(input));
    }
    next.railway.add(&earlier.railway);
    Links { limit: earlier.limit, ..next }
}

/// Each link's [depth](Link::depth). Refuses a cycle with no `pre`, round which a value's age would grow without end.
fn depths(pairs: &[Pair], graph: &Graph) -> Result<Vec<u32>> {
    let ends = |it: &Pair| (graph.outputs[it.output].signal, graph.inputs[it.input].signal);
    let reads =
        graph.signals.iter().zip(0..).flat_map(|(it, to)| {
            it.def.same_tick_operands().iter().map(move |&from| (to, from, 0))
        });
    let reads = DiGraph::<(), u32>::from_edges(
        reads.chain(pairs.iter().map(ends).map(|(from, to)| (to, from, 1))),
    );
    let (mut components, mut depths) = (vec![0; reads.node_count()], vec![0; reads.node_count()]);
    // Each comes after all that it reads.
    for (number, signals) in kosaraju_scc(&reads).into_iter().enumerate() {
        for signal in signals {
            let sources = reads.neighbors(signal).zip(reads.edges(signal));
            let depth = sources.map(|(from, read)| depths[from.index()] + read.weight()).max();
            (components[signal.index()], depths[signal.index()]) = (number, depth.unwrap_or(0));
        }
    }
    let cycle_of = |pair: &Pair| {
        let (from, to) = ends(pair);
        Some(components[from as usize]).filter(|&it| it == components[to as usize])
    };
    if let Some(first) = pairs.iter().find(|it| cycle_of(it).is_some()) {
        let members = pairs.iter().filter(|it| cycle_of(it) == cycle_of(first)).map(|it| {
            let (output, input) =
                (&graph.outputs[it.output].column.name, &graph.inputs[it.input].column.name);
            format!("\n  {}: `{output}` to `{input}`", it.place)
        });
        refuse!(
            "{}: this link is on a cycle with no `pre`; put one between two of these links:{}",
            first.place,
            String::from_iter(members.take(20))
        );
    }
    Ok(pairs.iter().map(|it| depths[ends(it).0 as usize]).collect())
}

/// Refuses an assumption that no link or pair of areas can keep.
pub fn check_assumptions(
    links: &BTreeMap<String, Link>,
    model: &lustre::Model,
    area_of: impl Fn(&str) -> Option<String>,
) -> Result<()> {
    let (inputs, outputs) = (model.inputs(), model.outputs());
    for assumption in reference::assumptions(model) {
        let (name, mut read) = (
            &assumption.name,
            Vec::from_iter(assumption.inputs.iter().map(|&it| &inputs[it].name)),
        );
        read.sort();
        for Link { output, input, place, .. } in read.iter().filter_map(|&it| links.get(it)) {
            if assumption.outputs.iter().any(|&it| outputs[it].name == output.signal) {
                let (output, input) = (&output.signal, &input.signal);
                refuse!(
                    "{place}: {name} ties `{input}` to `{output}`, but a link may be late or fall to its safe value at any \
                     tick. Leave `{input}` free, and verify the model again"
                );
            }
        }
        let areas = BTreeMap::from_iter(
            read.iter().filter_map(|it| Some((area_of(trace::variable_of(it))?, it))),
        );
        if let [(one, first), (other, second), ..] = &Vec::from_iter(areas)[..] {
            refuse!(
                "{name} ties `{first}` in area `{one}` to `{second}` in area `{other}`, but two areas have no tick in common. \
                 Assume something of one area at a time, and verify the model again"
            );
        }
    }
    Ok(())
}
