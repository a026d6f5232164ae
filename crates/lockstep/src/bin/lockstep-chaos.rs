//! `lockstep chaos`: the arguments, and the way from them to a run.

use anyhow::{Result, anyhow, ensure};
use chaos::{Campaign, Driven, Fault, Launch, Options, Speed};
use clap::{Parser, ValueEnum};
use lockstep::{BadInput, ModelArgs, PlacementArgs, ReadingArgs, TimingArgs, within};
use railway::{Kind, Railway};
use std::ffi::OsString;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

/// Break a real cluster under load, record what its clients see, and check every promise.
#[derive(Parser)]
#[command(bin_name = "lockstep chaos", group = clap::ArgGroup::new("subject").required(true), after_help = "Examples:
  lockstep chaos --kind junctions --controllers 640 --faults 2000 --out trial
  lockstep chaos --kind junctions --controllers 60 --standby --drive 8 --out trial
  lockstep chaos --model model.lus --placement placement.csv --out trial -- --random-inputs
  lockstep chaos --kind junctions --controllers 640 --no-faults --seconds 30 --out trial
  lockstep chaos --kind junctions --controllers 640 --standby --trains 640 --calm --seconds 3600 --out trial
  lockstep chaos --dir bundles/client --no-faults --seconds 300 --out trial
  lockstep chaos --check trial")]
struct Args {
    /// The program under test, which has started this one.
    #[arg(long, hide = true, default_value = "lockstep")]
    lockstep: PathBuf,
    /// Run a generated railway.
    #[arg(long, group = "subject", requires = "controllers")]
    kind: Option<Kind>,
    /// Run this model.
    #[arg(long, group = "subject", requires = "place", value_name = "MODEL")]
    model: Option<PathBuf>,
    /// Use a cluster that is running, and sets its inputs: never one in service.
    #[arg(long, group = "subject", requires = "harmless", value_name = "DIR")]
    dir: Option<PathBuf>,
    /// Only check the record that an earlier --out holds.
    #[arg(long, group = "subject", value_name = "DIR")]
    check: Option<PathBuf>,
    /// As for `run`.
    #[arg(long, group = "place", conflicts_with_all = ["kind", "dir", "check"], value_name = "CSV")]
    placement: Option<PathBuf>,
    /// As for `generate` or `run`.
    #[arg(long, group = "place", conflicts_with_all = ["dir", "check"], value_name = "N")]
    controllers: Option<u32>,
    /// An empty or new directory, for the run and the record.
    #[arg(long, required_unless_present = "check", value_name = "DIR")]
    out: Option<PathBuf>,
    /// Fixes the railway, the clocks and the faults [default: a random one].
    #[arg(long, value_name = "S")]
    seed: Option<u64>,
    /// How long to record before the first fault, and after the last.
    #[arg(long, default_value_t = 5.0, value_parser = within(0.1, 86_400.0))]
    seconds: f64,
    /// Inject nothing: only send `set`s, record for --seconds, and check.
    #[arg(long, group = "harmless", conflicts_with_all = ["rounds", "outage", "faults", "only"])]
    no_faults: bool,
    /// The same, and nothing may go wrong: no restart, and with --judge-speed no gap, safe value or growth of memory.
    #[arg(long, group = "harmless", conflicts_with_all = ["rounds", "outage", "faults", "only"])]
    calm: bool,
    /// How often each kind of fault is timed alone.
    #[arg(long, value_name = "N", default_value_t = 2)]
    rounds: u32,
    /// How long a controller, a feeder and a stalled controller are then each held down.
    #[arg(long, value_name = "SECONDS", default_value_t = 6.0, value_parser = within(0.0, 86_400.0))]
    outage: f64,
    /// How many faults then come in storms, overlapping.
    #[arg(long, value_name = "N", default_value_t = 300)]
    faults: u32,
    /// Only these kinds of fault.
    #[arg(long, value_name = "FAULT", value_delimiter = ',')]
    only: Vec<Fault>,
    /// Give every controller a standby, and add the faults that cause takeovers.
    #[arg(long, conflicts_with_all = ["dir", "check"])]
    standby: bool,
    /// Supply this many inputs, one a controller, through `field`, and judge the ages of the lamps that read them.
    #[arg(long, conflicts_with_all = ["dir", "check"], value_name = "N", default_value_t = 0)]
    drive: usize,
    /// Send trains over this many boolean inputs, one a controller, with safe values and a Modbus gateway for each instance.
    #[arg(long, conflicts_with_all = ["dir", "check", "drive"], value_name = "N", default_value_t = 0)]
    trains: usize,
    /// How many clients send `set`s at once.
    #[arg(long, value_name = "N", default_value_t = 16, value_parser = clap::value_parser!(u32).range(..=256))]
    setters: u32,
    /// Also judge the promises that a busy machine can break, such as 80% of the bound.
    #[arg(long)]
    judge_speed: bool,
    /// Print the report as JSON.
    #[arg(long)]
    json: bool,
    /// Options of `run`, such as --no-shadows, --random-inputs or --main.
    #[arg(last = true, value_name = "RUN OPTIONS")]
    run: Vec<OsString>,
}

/// What may follow `--`. A run under test has no limit and restarts its nodes.
#[derive(Parser)]
#[command(name = "lockstep chaos --", no_binary_name = true)]
struct RunOptions {
    #[command(flatten)]
    how: ReadingArgs,
    /// Sensors that change by themselves, instead of `set`s.
    #[arg(long)]
    random_inputs: bool,
    /// Drivers get no output whose readings are older than this.
    #[arg(long, value_name = "MS")]
    max_age_ms: Option<u64>,
    #[command(flatten)]
    timing: TimingArgs,
}

fn main() -> std::process::ExitCode {
    let args = Args::parse();
    lockstep::show_notices();
    lockstep::exit_code(run(args), Duration::MAX)
}

fn run(args: Args) -> Result<()> {
    let run = RunOptions::parse_from(&args.run);
    let planned = lockstep::plan_options(&run.timing);
    let options = Options {
        binary: args.lockstep.clone(),
        out: args.check.clone().or(args.out.clone()).expect("clap wants one of the two"),
        seed: args.seed.unwrap_or_else(|| rand::random::<u32>().into()),
        calm: Duration::from_secs_f64(args.seconds),
        is_calm: args.calm,
        setters: args.setters,
        bank: planned.bank,
    };
    if args.check.is_none() {
        let campaign = args.campaign()?;
        options.claim().bad_input()?;
        eprintln!("recording in {}, with seed {}", options.out.display(), options.seed);
        match &args.dir {
            Some(dir) => {
                deploy::Cluster::open(dir)?;
                chaos::observe(&options, dir)?
            }
            None => chaos::torment(&options, &args.launch(&options, run)?, &campaign)?,
        }
        eprintln!("checking");
    }
    let speed = if args.judge_speed { Speed::Judged } else { Speed::Reported };
    let report = match chaos::check(&options.record_dir(), speed) {
        Err(error @ chaos::Error::Unreadable { .. }) if args.check.is_some() => {
            Err(error).bad_input()?
        }
        checked => checked?,
    };
    let text = if args.json { serde_json::to_string(&report)? + "\n" } else { report.to_string() };
    let printed = io::stdout().write_all(text.as_bytes());
    let broken: Vec<_> = report.broken().map(|verdict| verdict.claim).collect();
    ensure!(broken.is_empty(), "these promises were broken: {}", broken.join("; "));
    Ok(printed?)
}

impl Args {
    fn campaign(&self) -> Result<Campaign> {
        let lacks = |fault: &Fault| fault.lacks(self.standby, self.drive + self.trains > 0);
        if let Some((fault, need)) = self.only.iter().find_map(|it| Some((it, lacks(it)?))) {
            return Err(anyhow!("the fault {fault} needs {need}")).bad_input();
        }
        let is_chosen = !self.only.is_empty();
        let kinds = if is_chosen { &self.only } else { Fault::value_variants() };
        let kinds = kinds.iter().copied().filter(|it| is_chosen || !it.is_only_named());
        let kinds = kinds.filter(|it| lacks(it).is_none()).collect();
        let (rounds, outage, faults) = match self.no_faults || self.calm {
            true => (0, Duration::ZERO, 0),
            false => (self.rounds, Duration::from_secs_f64(self.outage), self.faults),
        };
        Ok(Campaign { kinds, is_chosen, rounds, outage, faults })
    }

    fn launch(&self, options: &Options, run: RunOptions) -> Result<Launch> {
        let (model, placement) = self.files(&options.out, options.seed)?;
        let mut arguments = vec![OsString::from(&model)];
        arguments
            .extend(placement.placement.iter().flat_map(|it| ["--placement".into(), it.into()]));
        arguments
            .extend(placement.controllers.map(|count| format!("--controllers={count}").into()));
        arguments.extend(self.run.iter().cloned());
        let plan_arguments =
            arguments.iter().filter(|&it| it != "--random-inputs").cloned().collect();
        arguments.push(format!("--seed={}", options.seed).into());
        let graph = placement.flatten(&ModelArgs { model, how: run.how }.load()?, &[])?;
        let placement_rows = placement.rows()?.to_vec();
        let placed = lockstep::place(&graph, &placement).bad_input()?;
        let placement = placed.of_block.clone();
        arguments.extend(self.standby.then(|| "--standby".into()));
        let driven = Driven::default();
        let mut launch =
            Launch { arguments, plan_arguments, graph, placement, placement_rows, driven };
        launch.drive(self.drive.max(self.trains), self.trains > 0, options)?;
        if self.trains > 0 && !launch.driven.has_trains {
            return Err(anyhow!("--trains needs a model with a boolean input")).bad_input();
        } else if self.trains > 0 {
            let (graph, mut field) = (&launch.graph, deploy::FieldSettings::default());
            field.inputs.extend(
                launch.driven.inputs.iter().map(|&it| graph.inputs[it].column.name.clone()),
            );
            let (planned, plan) = lockstep::plan(graph, &placed, &run.timing, None)?;
            let ages_ms = lockstep::planned_ms(&field, graph, &plan, &planned.conditions);
            launch.wire(&ages_ms, run.max_age_ms.unwrap_or(field.max_age_ms), options)?;
        }
        Ok(launch)
    }

    /// The user's model, or a railway that is written into `out`.
    fn files(&self, out: &Path, seed: u64) -> Result<(PathBuf, PlacementArgs)> {
        let (Some(kind), Some(count)) = (self.kind, self.controllers) else {
            let (placement, controllers) = (self.placement.clone(), self.controllers);
            let model = self.model.clone().expect("clap wants a subject");
            return Ok((model, PlacementArgs::new(placement, controllers)));
        };
        let files =
            Railway::new(kind, count as usize, seed).bad_input()?.write(&out.join("railway"), 0)?;
        Ok((files.model, PlacementArgs::new(Some(files.placement), None)))
    }
}
