mod failure;

use super::console::ConsoleArgs;
use super::{run, verify};
use crate::arguments::{ModelArgs, PlacementArgs, TimingArgs};
use crate::exit::BadInput;
use crate::launch::LaunchArgs;
use deploy::Cluster;
use railway::{BLOCKS_PER_CONTROLLER, Kind, Railway};
use std::path::PathBuf;
use std::thread::spawn;
use std::time::Duration;

const TICKS: u64 = 750;
/// Keeps the demo short on a machine that is too small for the full rate.
const TIME_LIMIT: Duration = Duration::from_secs(30);

/// Generate a railway, run it, verify every saved value, and report.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  lockstep demo
  lockstep demo --standby
  lockstep demo --keep-running
  lockstep demo --kind routes --controllers 40 --dir demo")]
pub struct Args {
    /// The shape of the railway.
    #[arg(long, default_value_t = Kind::Junctions)]
    kind: Kind,
    #[arg(long, value_name = "N", default_value_t = 640)]
    controllers: usize,
    /// How long to run; 50 ticks make a second [default: 750, or as many as 30 s allow].
    #[arg(long, value_name = "N")]
    ticks: Option<u64>,
    /// Run on random sensors until Ctrl-C, with buttons on the live page that inject faults.
    #[arg(long, conflicts_with_all = ["ticks", "no_console"])]
    keep_running: bool,
    /// Give every controller a standby, kill a whole segment in mid-run, and report the longest gap.
    #[arg(long)]
    standby: bool,
    /// Fixes the railway and the clocks.
    #[arg(long, value_name = "S", default_value_t = 1)]
    seed: u64,
    /// Keep the model and the run here [default: a directory that is removed at the end].
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    #[command(flatten)]
    console: ConsoleArgs,
    #[command(flatten)]
    timing: TimingArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let Args { kind, controllers, ticks, keep_running, standby, seed, dir, console, timing } = args;
    let scratch = tempfile::Builder::new().prefix("lockstep-demo-").tempdir()?;
    let dir = dir.unwrap_or_else(|| scratch.path().into());
    let railway = Railway::new(kind, controllers, seed).bad_input()?;
    let files = railway.write(&dir.join("railway"), ticks.unwrap_or(TICKS)).bad_input()?;
    eprintln!(
        "generated {kind}: {} blocks on {controllers} controllers",
        controllers * BLOCKS_PER_CONTROLLER
    );

    let launch = LaunchArgs {
        keep: None,
        model: ModelArgs { model: files.model, how: Default::default() },
        placement: PlacementArgs::new(Some(files.placement), None),
        inputs: (!keep_running).then_some(files.inputs),
        random_inputs: keep_running,
        ticks: None,
        seed: Some(seed),
        field: Default::default(),
        timing,
    };
    let (run_dir, at) = (dir.clone(), ticks.unwrap_or(TICKS) / 3);
    let failure = (standby && !keep_running).then(|| spawn(move || failure::strike(&run_dir, at)));
    run::run(run::Args {
        restore: Default::default(),
        launch,
        dir: dir.clone(),
        standby,
        no_restart: false,
        json: false,
        parent: None,
        console: ConsoleArgs { controls: keep_running, ..console },
        time_limit: (ticks.is_none() && !keep_running).then_some(TIME_LIMIT),
    })?;
    if let Some(failure) = failure {
        println!("{}", failure.join().expect("a panic ends the process")?);
    }
    verify::check(&Cluster::open(&dir)?)
}
