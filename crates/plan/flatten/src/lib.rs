//! A typed model to one graph of scalar signals, and a placement file to a controller for each block.
//!
//! ```text
//! Model -> size -> inline -> parts -> order -> simplify -> prune -> Graph
//! ```
//!
//! Every pass is a loop that takes time in step with the inlined model. None recurses.

mod graph;
mod inline;
mod operations;
mod order;
mod parts;
pub mod placement;
mod prune;
mod simplify;
mod size;

pub use graph::{Block, Def, Graph, Input, Output, Signal, SignalId, Site};
pub use size::MAX_SCALARS;

use lustre::Model;
use trace::PlacementRow;

/// Inlines every call and splits every composite value. Refuses a same-tick cycle, and a model
/// that would have more than [`MAX_SCALARS`] scalars.
pub fn flatten(model: &Model) -> Result<Graph, lustre::Error> {
    flatten_from(model, &[])
}

/// How one of `Model::memories` begins in a plan that takes over from another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Begins {
    /// As at tick 0.
    Afresh,
    /// With a value that is filled in once the plan is made: see [`machine::Value::carried`].
    Carried,
    /// Likewise, and its instance has run, so a `->` that no clock can restart takes its right side.
    Running,
}

/// The same for a plan that takes over from another. Memories beyond `memories` begin afresh.
pub fn flatten_from(model: &Model, memories: &[Begins]) -> Result<Graph, lustre::Error> {
    flatten_for(model, memories, &[])
}

/// The same, with a block for each part that the rows of a placement put apart from its own.
pub fn flatten_for(
    model: &Model,
    memories: &[Begins],
    rows: &[PlacementRow],
) -> Result<Graph, lustre::Error> {
    let refuse = |diagnostic: lustre::Diagnostic| lustre::Error(diagnostic.render(&model.sources));
    size::check(model).map_err(refuse)?;
    let mut netlist = inline::inline(model, memories);
    let parts = parts::split(model, &mut netlist, rows);
    let order = order::same_tick_order(model, &netlist).map_err(refuse)?;
    let (mut signals, mut leaves) = simplify::simplify(&netlist, &order);
    prune::prune(&mut signals, &mut leaves);
    let mut graph =
        Graph { signals, sites: netlist.sites, tables: netlist.tables, ..Graph::default() };
    describe(model.main(), &leaves, &mut graph);
    graph.blocks.extend(parts.blocks);
    graph.parts = parts.named;
    Ok(graph)
}

/// Adds what users see. `leaves` has the signal of each leaf of each of the main node's variables.
fn describe(main: &lustre::Node, leaves: &[SignalId], graph: &mut Graph) {
    let name = |&var: &u32| main.vars[var as usize].name.clone();
    let inputs = (0..main.input_count).map(|var| Block { names: vec![name(&var)], is_input: true });
    let equations = (main.equations.iter()).map(|equation| Block {
        names: equation.targets.iter().map(name).collect(),
        is_input: false,
    });
    graph.blocks = inputs.chain(equations).collect();

    let columns = (0..)
        .zip(&main.vars)
        .flat_map(|(id, var)| var.columns().into_iter().map(move |column| (id, column)));
    for ((var, column), &signal) in columns.zip(leaves) {
        graph.names.entry(signal).or_insert_with(|| column.name.clone());
        if var < main.input_count {
            graph.inputs.push(Input { column, signal });
        } else if var < main.input_count + main.output_count {
            let block = graph.signals[signal as usize].block;
            graph.outputs.push(Output { column, signal, block });
        }
    }
}
