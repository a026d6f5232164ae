//! `lockstep plan`, and the way from the shared arguments to a plan.

use crate::arguments::{ModelArgs, PlacementArgs, TimingArgs, TuningArgs};
use crate::declarations::{self, FieldArgs};
use crate::exit::{BadInput, refuse};
use anyhow::{Context, Result};
use flatten::Graph;
use planner::report::{Drawing, Report, Subject};
use planner::{Conditions, Options, Placement, Plan, Windows};
use provision::Deployment;
use std::io::{self, BufWriter, Write};
use std::path::PathBuf;
use trace::Hint;

/// Plan a model, and report its rate, its critical cycle and its costs.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  lockstep plan model.lus --placement placement.csv
  lockstep plan model.lus --placement placement.csv --down c017
  lockstep plan model.lus --controllers 12 --dot | dot -Tsvg > stages.svg")]
pub struct Args {
    #[command(flatten)]
    model: ModelArgs,
    #[command(flatten)]
    placement: PlacementArgs,
    #[command(flatten)]
    timing: TimingArgs,
    /// Plan for the hosts of this deployment file, as `bundle` does.
    #[arg(long, value_name = "TOML")]
    hosts: Option<PathBuf>,
    /// Also list the streams that stall while this controller is down, or with --hosts, this host or domain.
    #[arg(long, value_name = "NAME")]
    down: Option<String>,
    /// Print the whole report as JSON.
    #[arg(long)]
    json: bool,
    /// Print the graph of stages for Graphviz, instead of the report.
    #[arg(long, conflicts_with_all = ["json", "down"])]
    dot: bool,
    #[command(flatten)]
    field: FieldArgs,
}

/// Without a deployment, the hosts are assumed.
pub fn plan(
    graph: &Graph,
    placement: &Placement,
    timing: &TimingArgs,
    deployment: Option<&Deployment>,
) -> Result<(Options, Plan)> {
    let mut options = options(timing);
    let Some(deployment) = deployment else {
        return Ok((options, planner::plan(graph, placement, &options)?));
    };
    options.conditions.network_ms = options.conditions.network_ms.max(deployment.network_ms());
    let hosts = deployment.hosts_for(graph, placement)?;
    Ok((options, planner::plan_for(graph, placement, hosts, &options)?))
}

pub fn place(graph: &Graph, args: &PlacementArgs) -> Result<Placement> {
    match (&args.placement, args.controllers) {
        (Some(path), _) => {
            Placement::from_rows(graph, args.rows()?).with_context(|| path.display().to_string())
        }
        (None, count) => {
            Ok(Placement::automatic(graph, count.expect("clap wants one of the two"))?)
        }
    }
}

pub fn options(timing: &TimingArgs) -> Options {
    let &TimingArgs { drift_ppm, jitter_ms, medium_ms, triggers_per_tick, .. } = timing;
    let TuningArgs { network_ms, uniform_windows, bank, ride, snapshot_interval, .. } =
        timing.tuning;
    let standard = Options::default();
    Options {
        conditions: Conditions { drift_ppm, jitter_ms, medium_ms, network_ms, triggers_per_tick },
        shadows: standard.shadows && !timing.no_shadows,
        shadow_operations: timing.tuning.shadow_operations.unwrap_or(standard.shadow_operations),
        shadow_budget: timing.tuning.shadow_budget,
        reaction_ms: timing.tuning.reaction_ms.unwrap_or(standard.reaction_ms),
        shadow_recipe: None,
        windows: uniform_windows.map_or(standard.windows, Windows::Uniform),
        bank: bank.unwrap_or(standard.bank),
        ride: ride.unwrap_or(standard.ride),
        snapshot_interval: snapshot_interval.unwrap_or(standard.snapshot_interval),
    }
}

pub fn run(args: Args) -> Result<()> {
    let deployment = args.hosts.as_deref().map(Deployment::load).transpose()?;
    let model = args.model.load()?;
    let graph = args.placement.flatten(&model, &[])?;
    let placement = place(&graph, &args.placement).bad_input()?;
    let field = args.field.amend(Default::default(), &graph, &placement)?;
    declarations::check_assertions(&field, &model)?;
    // Safe values may be tried by themselves, before any input is wired.
    if !field.inputs.is_empty() {
        declarations::check_undriven(&field, &graph)?;
    }
    let planned = (plan(&graph, &placement, &args.timing, deployment.as_ref())?, graph, placement);
    let ((options, plan), graph, placement) = &planned;
    let subject = Subject { graph, placement, options, plan };
    let report = || {
        let ages = declarations::ages(&field, graph, plan, &options.conditions)?;
        let mut report = Report { ages, ..subject.report(None) };
        if let Some(name) = &args.down {
            let stopped = stopped_by(name, subject, deployment.as_ref())?;
            report.down = Some(subject.outage(name, &stopped));
        }
        anyhow::Ok(report)
    };
    let mut out = BufWriter::new(io::stdout().lock());
    if args.dot {
        write!(out, "{}", Drawing(subject))?;
    } else if args.json {
        serde_json::to_writer(&mut out, &report()?).map_err(io::Error::from)?;
        writeln!(out)?;
    } else {
        write!(out, "{}", report()?)?;
    }
    supervisor::discard(planned);
    Ok(out.flush()?)
}

/// The controllers that stop while a controller, or else a host or a domain, is down.
fn stopped_by(name: &str, subject: Subject, deployment: Option<&Deployment>) -> Result<Vec<u32>> {
    let Subject { placement, plan, .. } = subject;
    let names = placement.controllers.iter().map(String::as_str);
    if let Some(controller) = names.clone().position(|known| known == name) {
        return Ok(vec![controller as u32]);
    }
    let Some(deployment) = deployment else {
        refuse!("the placement has no controller {name:?}{}", Hint::new(name, names));
    };
    let losses = deployment.losses(plan);
    let Some(stopped) = losses.stopped_without(name) else {
        let hint = Hint::new(name, names.chain(losses.names()));
        refuse!("there is no controller, host or domain {name:?}{hint}");
    };
    Ok(stopped)
}
