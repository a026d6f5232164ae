use crate::commands::console::{Attached, ConsoleArgs};
use crate::commands::plan;
use crate::exit::refuse;
use crate::launch::LaunchArgs;
use crate::progress::{Summary, Tracker};
use crate::remote_io;
use crate::{declarations, notice, takeover};
use anyhow::{Result, ensure};
use deploy::{Cluster, HostBundle, ModelText};
use flatten::Graph;
use planner::Conditions;
use provision::{Origin, RunDir, RunOptions};
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::Duration;
use supervisor::{End, Launch, Policy, Sequel, Supervisor};

/// How many stopped streams are listed.
const LISTED: usize = 20;

/// Run a model on this machine, one process to a controller. Run again to resume.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  lockstep run rail/model.lus --placement rail/placement.csv --inputs rail/inputs.csv --dir run
  lockstep run model.lus --controllers 12 --random-inputs --ticks 3000 --dir run")]
pub struct Args {
    #[command(flatten)]
    pub launch: LaunchArgs,
    #[command(flatten)]
    pub restore: takeover::RestoreArgs,
    /// Where the run keeps its plan and all that it saves.
    #[arg(long, value_name = "DIR")]
    pub dir: PathBuf,
    /// Give every controller a standby on another segment, which takes over if it fails.
    #[arg(long)]
    pub standby: bool,
    /// Leave a node that dies down, until `restart`.
    #[arg(long)]
    pub no_restart: bool,
    /// Print the summary as JSON.
    #[arg(long)]
    pub json: bool,
    #[command(flatten)]
    pub console: ConsoleArgs,
    /// Ends the run after this long, as `stop` would.
    #[arg(skip)]
    pub time_limit: Option<Duration>,
    /// End as soon as this parent process does.
    #[arg(long, hide = true, value_name = "PID")]
    pub parent: Option<i32>,
}

pub fn run(args: Args) -> Result<()> {
    supervisor::spawn::end_with(args.parent)?;
    let summary = supervise(&args);
    notice::flush();
    let summary = summary?;
    let text = if args.json { serde_json::to_string(&summary)? } else { summary.to_string() };
    let printed = writeln!(io::stdout(), "{text}");
    summary.stopped.iter().take(LISTED).for_each(|stop| tracing::warn!("{stop}"));
    notice::flush();
    let stopped = summary.stopped.len();
    ensure!(stopped == 0, "{stopped} of {} streams stopped early", summary.streams);
    Ok(printed?)
}

fn supervise(args: &Args) -> Result<Summary> {
    // What is wrong with a run that cannot be opened is reported once it is locked.
    let stored = Cluster::read(&args.dir).and_then(|cluster| cluster.model()).ok();
    let model = args.launch.load(stored.as_ref())?;
    let mut dir = RunDir::lock(&args.dir)?;
    let mut launch = Launch::new(open(args, &mut dir, model)?);
    let (mut is_resumed, mut console, mut summary) = (stored.is_some(), None::<Attached>, None);
    let policy = Policy { restart: !args.no_restart, fail_fast: true };
    let mut work = async |supervisor: &mut Supervisor| {
        if console.is_none() {
            console = args.console.attach(&args.dir)?;
        }
        follow_plan(args, supervisor, std::mem::take(&mut is_resumed), &mut summary).await
    };
    while let Sequel::Next(next) = supervisor::run(launch, policy, &mut work)? {
        launch = *next;
        if !dir.make_room(&mut launch.bundle)? {
            launch.start_afresh();
        }
        tracing::info!("the plan has been changed: starting {}", launch.bundle.census());
    }
    if let Some(console) = console {
        console.dismiss(|| drop(dir));
    }
    Ok(summary.expect("with no neighbour to overrule it, only its end leaves a run with no plan"))
}

/// Shows the streams' progress until another plan is to take over, or until the run ends with a `summary`.
async fn follow_plan(
    args: &Args,
    supervisor: &mut Supervisor,
    is_resumed: bool,
    summary: &mut Option<Summary>,
) -> Result<End> {
    let cluster = Cluster::read(&args.dir)?;
    let mut tracker = Tracker::new(&cluster)?;
    let follow = async {
        tracker.follow().await;
        if is_resumed && cluster.settings.tick_limit.is_none() && !tracker.has_moved() {
            tracing::warn!(
                "every stream had ended, so the run waits for a `change` that mends one, or for `stop`"
            );
            std::future::pending().await
        }
    };
    let limited = async {
        let _ = tokio::time::timeout(args.time_limit.unwrap_or(Duration::MAX), follow).await;
        Ok(())
    };
    if let end @ End::Plan(_) = supervisor.during(limited).await? {
        drop(tracker);
        supervisor::discard(cluster);
        return Ok(end);
    }
    supervisor.halt().await;
    tracker.look(false).await;
    *summary = Some(tracker.summary());
    Ok(End::Run)
}

/// Creates the run, or takes up the one that is there.
fn open(args: &Args, dir: &mut RunDir, model: (ModelText, Graph)) -> Result<HostBundle> {
    let launch = &args.launch;
    let automatic = launch.placement.controllers.is_some();
    let (verb, bundle) = match dir.existing()? {
        None => {
            let planned = launch.plan(model, None, None)?;
            let run_options = launch.run_options(Default::default(), &planned)?;
            remote_io::check_planned(&run_options, &planned, args.standby)?;
            let bundle = dir.create(
                &planned,
                automatic,
                &RunOptions { standby: args.standby, ..run_options },
            )?;
            supervisor::discard(planned);
            ("starting", bundle)
        }
        Some((cluster, None)) => {
            tracing::info!("making a new plan for the run in {}", args.dir.display());
            let (planned, handover, ended) =
                takeover::plan((launch, args.restore), &cluster, None)?;
            let field = cluster.settings.field.clone();
            let run_options = launch.run_options(field, &planned)?;
            remote_io::check_planned(&run_options, &planned, args.standby)?;
            let mut run_options = RunOptions { standby: args.standby, ..run_options };
            service::tie_to_restore(&ended, &planned, &mut run_options.field)
                .map_err(takeover::blame)?;
            ("resuming", dir.take_over(&planned, automatic, &run_options, (&handover, &ended))?)
        }
        Some((cluster, Some(origin))) => {
            check_same(args, &cluster, &origin, &model)?;
            // A controller holds its last reading, which is out of date if a safe value has stood in since.
            let field = &cluster.settings.field.inputs;
            if let Some(name) = launch.field.no_field.iter().find(|&it| field.contains(it)) {
                refuse!(
                    "a resume takes no input out of the field; resume, and do it with `change --no-field {name}`"
                );
            }
            let mut run_options = launch.options_to_resume(
                cluster.settings.field.clone(),
                (&model.0, &model.1),
                &origin.placement,
            )?;
            let ends = |it: &deploy::links::Links| {
                Vec::from_iter(it.rows().into_iter().map(|it| (it.output, it.input, it.version)))
            };
            if ends(&run_options.field.links) != ends(&cluster.settings.field.links) {
                refuse!(
                    "a resume keeps its plan, and so its links; resume, and give the new --links to `change`"
                );
            }
            let links = (&run_options.field.links.by_input, &model.1);
            launch.field.check_echoes(links, &[&cluster.settings.field], false)?;
            run_options.ages_ms = ages_ms(&cluster, (&origin, &model.1), &mut run_options)?;
            service::tie_to_resume(&cluster, &mut run_options.field).map_err(takeover::blame)?;
            let tick = || {
                let saved = monitor::Saved::read(&cluster);
                let open = saved.streams.iter().flatten().filter(|it| it.stop.is_none());
                open.filter_map(|it| it.next).min().unwrap_or(0)
            };
            ("resuming", dir.resume(&cluster, &run_options, tick)?)
        }
    };
    tracing::info!(
        "{verb} {} in {}, with seed {}",
        bundle.census(),
        args.dir.display(),
        bundle.settings.seed
    );
    Ok(bundle)
}

/// The plan has to be made again for that, so it is done only if a start changes what ages depend on.
fn ages_ms(
    Cluster { settings: last, manifest, .. }: &Cluster,
    (origin, graph): (&Origin, &Graph),
    new: &mut RunOptions,
) -> Result<Vec<u64>> {
    let Conditions { drift_ppm, jitter_ms, medium_ms, .. } = new.conditions;
    let is_same = last.field == new.field
        && [last.drift_ppm, last.jitter_ms, last.medium_ms] == [drift_ppm, jitter_ms, medium_ms];
    if !new.field.needs_ages() {
        return Ok(Vec::new());
    } else if is_same {
        return Ok(last.ages_ms.clone());
    }
    let options = origin.options().unwrap_or_default();
    let graph = &mut graph.clone();
    crate::links::mark(graph, &new.field.links);
    let plan = planner::plan(graph, &origin.placement, &options)?;
    let conditions = Conditions { drift_ppm, jitter_ms, medium_ms, ..options.conditions };
    let ages_ms = declarations::ages_ms(&mut new.field, graph, &plan, &conditions)?;
    let has_standbys = !manifest.standbys.is_empty();
    remote_io::check((&new.field, &ages_ms), (graph, &origin.placement, &plan), has_standbys)?;
    Ok(ages_ms)
}

fn check_same(
    args: &Args,
    cluster: &Cluster,
    origin: &Origin,
    (text, graph): &(ModelText, Graph),
) -> Result<()> {
    let (launch, dir) = (&args.launch, args.dir.display());
    let stored = cluster.model()?;
    if stored.dialect.reading != text.dialect.reading {
        refuse!(
            "{dir} holds a run that began {}; resume it so, or choose another --dir",
            stored.dialect.reading
        );
    }
    if !stored.is_same(text) {
        refuse!(
            "{dir} holds a run of a different model; give that model to resume it, or choose another --dir"
        );
    }
    // Another version of the planner may place the same request differently.
    let count = origin.placement.controllers.len() as u32;
    let same_request = origin.automatic && launch.placement.controllers == Some(count);
    if !same_request && !origin.has_placement(&cluster.manifest, graph, &launch.place(graph)?) {
        refuse!(
            "{dir} holds a run with a different placement; give that placement to resume it, or choose another --dir"
        );
    }
    if args.standby && cluster.manifest.standbys.is_empty() {
        refuse!(
            "{dir} holds a run with no standbys, and a resume keeps its plan; leave out --standby, or make a `backup` and run that with --standby"
        );
    }
    if !origin.has_options(&plan::options(&launch.timing)) {
        tracing::info!(
            "note: these options are not the first start's; clocks follow them, but the plan, with its shadows, windows and triggers a tick, stays as it was"
        );
    }
    Ok(())
}
