use super::{run, verify};
use crate::arguments::{ModelArgs, PlacementArgs, TimingArgs};
use crate::exit::BadInput;
use crate::launch::LaunchArgs;
use deploy::Cluster;
use railway::{BLOCKS_PER_CONTROLLER, Kind, Railway};
use std::path::PathBuf;

/// Generate a railway, run it, verify every saved value, and report.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  lockstep demo\n  lockstep demo --controllers 40 --dir demo")]
pub struct Args {
    /// The shape of the railway.
    #[arg(long, default_value_t = Kind::Junctions)]
    kind: Kind,
    #[arg(long, value_name = "N", default_value_t = 640)]
    controllers: usize,
    /// How long to run; 50 ticks make a second.
    #[arg(long, value_name = "N", default_value_t = 750)]
    ticks: u64,
    /// Fixes the railway and the clocks.
    #[arg(long, value_name = "S", default_value_t = 1)]
    seed: u64,
    /// Keep the model and the run here [default: a directory that is removed at the end].
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    #[command(flatten)]
    timing: TimingArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let Args { kind, controllers, ticks, seed, dir, timing } = args;
    let scratch = tempfile::Builder::new().prefix("lockstep-demo-").tempdir()?;
    let dir = dir.unwrap_or_else(|| scratch.path().into());
    let railway = Railway::new(kind, controllers, seed).bad_input()?;
    let files = railway.write(&dir.join("railway"), ticks).bad_input()?;
    eprintln!(
        "generated {kind}: {} blocks on {controllers} controllers",
        controllers * BLOCKS_PER_CONTROLLER
    );

    let launch = LaunchArgs {
        model: ModelArgs { model: files.model, main: None },
        placement: PlacementArgs { placement: Some(files.placement), controllers: None },
        inputs: Some(files.inputs),
        random_inputs: false,
        ticks: None,
        seed: Some(seed),
        timing,
    };
    run::run(run::Args { launch, dir: dir.clone(), no_restart: false, json: false, parent: None })?;
    verify::check(&Cluster::open(&dir)?)
}
