//! `lockstep check`: everything that can refuse a model, short of planning it.

use crate::arguments::{ModelArgs, PlacementArgs};
use crate::commands::plan;
use crate::exit::BadInput;
use anyhow::Result;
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
    let placement = PlacementArgs::new(args.placement, None);
    let graph = placement.flatten(&model, &[])?;
    let mut counts = vec![
        counted(model.main().equations.len(), "block"),
        counted(graph.inputs.len(), "input"),
        counted(graph.outputs.len(), "stream"),
    ];
    if placement.placement.is_some() {
        let placement = plan::place(&graph, &placement).bad_input()?;
        counts.push(counted(placement.controllers.len(), "controller"));
    }
    crate::verdicts::print(&reference::skipped(&model.with_properties()));
    if model.has_reals() {
        eprintln!(
            "note: proofs used exact rationals for `real`, and this runs in IEEE 64-bit floating point, \
             so rounding can break a proved property"
        );
    }
    Ok(writeln!(std::io::stdout(), "ok: node `{}` has {}", model.main().name, counts.join(", "))?)
}
