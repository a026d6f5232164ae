//! `lockstep plan`, and the way from the shared arguments to a plan.

use crate::areas::{Area, Railway};
use crate::arguments::{ModelArgs, PlacementArgs, TimingArgs, TuningArgs};
use crate::declarations::{self, FieldArgs};
use crate::exit::{BadInput, refuse};
use crate::links::{report::RailwayReport, timing};
use anyhow::{Context, Result};
use deploy::{FieldSettings, Ties};
use flatten::Graph;
use planner::report::{Drawing, Report, Subject};
use planner::{Conditions, Options, Placement, Plan, Windows};
use provision::Deployment;
use rayon::prelude::*;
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
    /// Also list what stalls and what falls to its safe value while this controller is down, or with --hosts, this
    /// host, domain or area.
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
    let options = options_on(timing, deployment);
    let plan = match deployment {
        Some(it) => planner::plan_for(graph, placement, it.hosts_for(graph, placement)?, &options),
        None => planner::plan(graph, placement, &options),
    };
    Ok((options, plan?))
}

pub fn options_on(timing: &TimingArgs, deployment: Option<&Deployment>) -> Options {
    let mut options = options(timing);
    let network_ms = &mut options.conditions.network_ms;
    *network_ms = deployment.map_or(*network_ms, |it| network_ms.max(it.network_ms()));
    options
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
        reserve: timing.tuning.reserve.unwrap_or(standard.reserve),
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

/// The plan of one area, or of a railway that is not divided.
struct Draft {
    deployment: Option<Deployment>,
    field: FieldSettings,
    graph: Graph,
    placement: Placement,
    options: Options,
    plan: Plan,
}

pub fn run(args: Args) -> Result<()> {
    let Args { model, placement, field, timing, .. } = &args;
    let mut drafts = match &args.hosts.as_deref().map(Deployment::load).transpose()? {
        None => vec![Draft::new((model, placement, field), timing, None)?],
        Some(deployment) => {
            let areas =
                Railway { model, placement, field, deployment, bundles: None, same_meaning: None }
                    .divide(None, None)?;
            let draft = |it: &Area| {
                it.explain(Draft::new(
                    (&it.model, &it.placement, &it.field),
                    timing,
                    Some(it.deployment.clone()),
                ))
            };
            Vec::from_par_iter(areas.par_iter().map(draft)).into_iter().collect::<Result<_>>()?
        }
    };
    let mut out = BufWriter::new(io::stdout().lock());
    if args.dot {
        drafts.iter().try_for_each(|it| write!(out, "{}", Drawing(it.subject())))?;
    } else {
        timing::settle(&mut Vec::from_iter(drafts.iter_mut().map(Draft::part)))?;
        let report = report(&drafts, args.down.as_deref())?;
        if args.json {
            serde_json::to_writer(&mut out, &report).map_err(io::Error::from)?;
            writeln!(out)?;
        } else {
            write!(out, "{report}")?;
        }
    }
    supervisor::discard(drafts);
    Ok(out.flush()?)
}

fn report<'a>(drafts: &'a [Draft], down: Option<&'a str>) -> Result<RailwayReport<'a>> {
    let mut reports = Vec::new();
    for draft @ Draft { graph, plan, options, .. } in drafts {
        let mut field = draft.field.clone();
        let ages = declarations::ages(&mut field, graph, plan, &options.conditions)?;
        let ages_ms = Vec::from_iter(ages.iter().map(|it| it.age_ms));
        crate::remote_io::check((&field, &ages_ms), (graph, &draft.placement, plan), false)?;
        let inputs = graph
            .inputs
            .iter()
            .map(|it| (&*it.column.name, draft.placement.of_signal(graph, it.signal)));
        let ties = Ties::new(&field, inputs).with_leads(&field);
        let down = down
            .and_then(|name| Some(draft.subject().outage(name, &draft.stopped_by(name)?, &ties)));
        reports.push((Report { ages, down, ..draft.subject().report(None) }, field));
    }
    if let Some(name) = down.filter(|_| reports.iter().all(|it| it.0.down.is_none())) {
        let losses = Vec::from_iter(
            drafts.iter().filter_map(|it| Some(it.deployment.as_ref()?.losses(&it.plan))),
        );
        let names = drafts
            .iter()
            .flat_map(|it| it.placement.controllers.iter().chain(&it.field.links.area));
        let hint = Hint::new(
            name,
            names.map(String::as_str).chain(losses.iter().flat_map(|it| it.names())),
        );
        match drafts.len() {
            _ if losses.is_empty() => refuse!("the placement has no controller {name:?}{hint}"),
            1 => refuse!("there is no controller, host or domain {name:?}{hint}"),
            _ => refuse!("there is no controller, host, domain or area {name:?}{hint}"),
        }
    }
    Ok(RailwayReport::new(reports))
}

impl Draft {
    fn new(
        (model, placement, field): (&ModelArgs, &PlacementArgs, &FieldArgs),
        timing: &TimingArgs,
        deployment: Option<Deployment>,
    ) -> Result<Self> {
        let model = model.load()?;
        let mut graph = placement.flatten(&model, &[])?;
        let placement = place(&graph, placement).bad_input()?;
        let field = field.amend(Default::default(), &graph, &placement)?;
        declarations::check_assertions(&field, &model)?;
        if field.links.area.is_none() {
            crate::links::echoes::check(&field.links.by_input, &graph, &field)?;
        }
        // Safe values may be tried by themselves, before any input is wired.
        if !field.inputs.is_empty() {
            declarations::check_undriven(&field, &graph)?;
        }
        crate::links::mark(&mut graph, &field.links);
        let (options, plan) = plan(&graph, &placement, timing, deployment.as_ref())?;
        Ok(Self { deployment, field, graph, placement, options, plan })
    }

    fn subject(&self) -> Subject<'_> {
        let Self { graph, placement, options, plan, .. } = self;
        Subject { graph, placement, options, plan }
    }

    fn part(&mut self) -> timing::Part<'_> {
        let Self { field, graph, options, plan, .. } = self;
        timing::Part { field, graph, plan, conditions: &options.conditions }
    }

    /// The controllers that stop while a controller is down, or else its area, a host or a domain.
    fn stopped_by(&self, name: &str) -> Option<Vec<u32>> {
        let controllers = &self.placement.controllers;
        if let Some(controller) = controllers.iter().position(|known| known == name) {
            return Some(vec![controller as u32]);
        } else if self.field.links.area.as_deref() == Some(name) {
            return Some((0..controllers.len() as u32).collect());
        }
        self.deployment.as_ref()?.losses(&self.plan).stopped_without(name)
    }
}
