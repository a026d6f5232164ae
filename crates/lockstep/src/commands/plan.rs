//! `lockstep plan`, and the way from the shared arguments to a plan.

use crate::arguments::{ModelArgs, PlacementArgs, TimingArgs};
use crate::exit::BadInput;
use anyhow::{Context, Result};
use flatten::Graph;
use planner::{Conditions, Options, Placement, Plan};

/// Plan a model, and report its rate, its critical cycle and its costs.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    model: ModelArgs,
    #[command(flatten)]
    placement: PlacementArgs,
    #[command(flatten)]
    timing: TimingArgs,
}

pub struct Planned {
    pub model: lustre::Model,
    pub graph: Graph,
    pub placement: Placement,
    pub options: Options,
    pub plan: Plan,
}

pub fn load(model: &ModelArgs, placement: &PlacementArgs, timing: &TimingArgs) -> Result<Planned> {
    let model = model.load()?;
    let graph = flatten::flatten(&model).bad_input()?;
    let placement = place(&graph, placement).bad_input()?;
    let options = options(timing);
    let plan = planner::plan(&graph, &placement, &options)?;
    Ok(Planned { model, graph, placement, options, plan })
}

pub fn place(graph: &Graph, args: &PlacementArgs) -> Result<Placement> {
    match (&args.placement, args.controllers) {
        (Some(path), _) => Placement::from_rows(graph, &trace::open_placement(path)?)
            .with_context(|| path.display().to_string()),
        (None, count) => {
            Ok(Placement::automatic(graph, count.expect("clap wants one of the two"))?)
        }
    }
}

pub fn options(timing: &TimingArgs) -> Options {
    let &TimingArgs { drift_ppm, jitter_ms, medium_ms, triggers_per_tick, .. } = timing;
    let standard = Options::default();
    let conditions =
        Conditions { drift_ppm, jitter_ms, medium_ms, triggers_per_tick, ..standard.conditions };
    Options { conditions, shadows: standard.shadows && !timing.no_shadows, ..standard }
}

pub fn run(args: Args) -> Result<()> {
    let Planned { plan, .. } = load(&args.model, &args.placement, &args.timing)?;
    println!("cycle ratio {:.4}, bound {:.2} Hz", plan.cycle_ratio, plan.bound_hz);
    Ok(())
}
