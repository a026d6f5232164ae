//! `lockstep check`: everything that can refuse a model, short of planning it.

use crate::arguments::ModelArgs;
use crate::exit::BadInput;
use anyhow::{Context, Result};
use planner::Placement;
use std::io::Write;
use std::path::PathBuf;
use trace::counted;

/// Check a model, and optionally its placement, without running it.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  lockstep check model.lus
  lockstep check model.lus --main Station --placement placement.csv")]
pub struct Args {
    #[command(flatten)]
    model: ModelArgs,
    /// A CSV file with the header `signal,controller`.
    #[arg(long, value_name = "CSV")]
    placement: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<()> {
    let model = args.model.load()?;
    let graph = flatten::flatten(&model).bad_input()?;
    let mut counts = vec![
        counted(model.main().equations.len(), "block"),
        counted(graph.inputs.len(), "input"),
        counted(graph.outputs.len(), "stream"),
    ];
    if let Some(path) = &args.placement {
        let rows = trace::open_placement(path).bad_input()?;
        let placement = Placement::from_rows(&graph, &rows)
            .with_context(|| path.display().to_string())
            .bad_input()?;
        counts.push(counted(placement.controllers.len(), "controller"));
    }
    if model.has_reals() {
        eprintln!(
            "note: proofs used exact rationals for `real`, and this runs in IEEE 64-bit floating point, \
             so rounding can break a proved property"
        );
    }
    Ok(writeln!(std::io::stdout(), "ok: node `{}` has {}", model.main().name, counts.join(", "))?)
}
