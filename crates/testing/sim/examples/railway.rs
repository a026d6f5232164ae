//! Simulates a generated railway, for trade-offs that need many runs and no noise. Prints the
//! slowest stream's rate, reaction times, and what an outage of the busiest controller costs.

use clap::Parser;
use planner::report::{Reaction, Subject};
use planner::{Conditions, Options, Placement, Windows};
use port::NodeId;
use protocol::field::LEASE;
use railway::{Kind, Railway};
use sim::{Cluster, Column, Inputs, MILLISECOND, SECOND, Setup, Violation, check};
use std::collections::{HashMap, HashSet};
use std::error::Error;
use std::fs::read_to_string;
use std::ops::Range;
use std::path::PathBuf;

/// Reaction is measured from this long after an outage.
const RECOVERY_NS: u64 = 2 * SECOND;

#[derive(Parser)]
struct Args {
    #[arg(required_unless_present = "dir")]
    kind: Option<Kind>,
    /// Takes model.lus and placement.csv from here, instead of generating them.
    #[arg(long, conflicts_with = "kind")]
    dir: Option<PathBuf>,
    #[arg(long, default_value_t = 640)]
    controllers: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The time measured.
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// Seconds between every stream's first tick and the measuring; by default as many as measured.
    #[arg(long)]
    settle: Option<u64>,
    #[arg(long, default_value_t = 300.0)]
    drift_ppm: f64,
    #[arg(long, default_value_t = 3.0)]
    jitter_ms: f64,
    #[arg(long, default_value_t = 2.0)]
    medium_ms: f64,
    #[arg(long, default_value_t = 0.0)]
    network_ms: f64,
    #[arg(long, default_value_t = 1)]
    triggers_per_tick: u32,
    #[arg(long)]
    no_shadows: bool,
    #[arg(long)]
    shadow_operations: Option<u32>,
    /// The percent of the budget for cores, and with their halos; replicas of a core, and of a
    /// bridge.
    #[arg(long, num_args = 3..=4)]
    recipe: Option<Vec<u32>>,
    /// Gives every read this window beyond its delay.
    #[arg(long)]
    uniform: Option<u32>,
    #[arg(long)]
    bank: Option<u32>,
    #[arg(long)]
    ride: Option<u32>,
    #[arg(long)]
    snapshot_interval: Option<u32>,
    /// Keeps a controller down for this long when the measuring begins.
    #[arg(long)]
    outage_ms: Option<u64>,
    /// The controller to take down, if not the busiest.
    #[arg(long)]
    victim: Option<usize>,
    /// Takes this many down together, from the victim on.
    #[arg(long, default_value_t = 1)]
    victims: u32,
    /// Gives every controller a standby.
    #[arg(long)]
    standby: bool,
    /// Pauses the controller, instead of killing it.
    #[arg(long)]
    pause: bool,
    /// Before the measuring, restarts this many controllers in turn, each after up to 180 ms.
    #[arg(long, default_value_t = 0)]
    storm: u32,
}

fn main() -> Result<(), Box<dyn Error>> {
    let args = Args::parse();
    let (model, placement) = match (args.kind, &args.dir) {
        (Some(kind), _) => {
            let railway = Railway::new(kind, args.controllers, args.seed)?;
            (railway.model(), railway.placement())
        }
        (None, dir) => {
            let read = |name| read_to_string(dir.as_ref().expect("clap wants one").join(name));
            (read("model.lus")?, read("placement.csv")?)
        }
    };
    let model = lustre::load_text("model.lus", &model, None)?;
    let graph = flatten::flatten(&model)?;
    let rows = trace::read_placement(placement.as_bytes(), "placement.csv".as_ref())?;
    let placement = Placement::from_rows(&graph, &rows)?;
    let (Args { jitter_ms, medium_ms, triggers_per_tick, .. }, standard) =
        (&args, Options::default());
    let options = Options {
        conditions: Conditions {
            drift_ppm: args.drift_ppm,
            jitter_ms: *jitter_ms,
            medium_ms: *medium_ms,
            network_ms: args.network_ms,
            triggers_per_tick: *triggers_per_tick,
        },
        shadows: !args.no_shadows,
        shadow_operations: args.shadow_operations.unwrap_or(standard.shadow_operations),
        shadow_recipe: args.recipe.as_ref().map(|it| planner::Recipe {
            core: it[0],
            with_halo: it[1],
            replicas: it[2],
            at_bridges: it[it.len() - 1],
            of_hubs: 0,
        }),
        windows: args.uniform.map_or(standard.windows, Windows::Uniform),
        bank: args.bank.unwrap_or(standard.bank),
        ride: args.ride.unwrap_or(standard.ride),
        snapshot_interval: args.snapshot_interval.unwrap_or(standard.snapshot_interval),
        ..standard
    };
    let plan = planner::plan(&graph, &placement, &options)?;
    let busiest = (0..plan.programs.len()).max_by_key(|&it| plan.programs[it].buffers.len());
    let victim = args.victim.or(busiest).unwrap_or(0) as u32;

    let values = random_models::Case::new(args.seed).inputs(&model.inputs(), 50);
    let setup = Setup {
        conditions: options.conditions,
        inputs: Inputs::Sets(values),
        tick_limit: None,
        ..Setup::standard(args.seed, Vec::new())
    };
    let mut cluster = Cluster::with_standbys(plan.programs.clone(), setup, args.standby);
    cluster.run_to(1, 60 * SECOND)?;
    cluster.run_for(args.settle.unwrap_or(args.seconds) * SECOND)?;
    for strike in 0..args.storm {
        let struck = strike * 37 % plan.programs.len() as u32;
        take_down(&mut cluster, struck..struck + 1, u64::from(strike % 4) * 60, args.pause)?;
        cluster.run_for(if strike + 1 < args.storm { 150 * MILLISECOND } else { SECOND })?;
    }
    let from_ns = cluster.now_ns();
    if let Some(outage_ms) = args.outage_ms {
        take_down(&mut cluster, victim..victim + args.victims, outage_ms, args.pause)?;
    }
    cluster.run_for(args.seconds * SECOND)?;
    check::equals_reference(&cluster, &model)?;

    let streams = &cluster.saved().outputs;
    let slowest = streams.iter().map(|it| it.rate_hz(from_ns)).fold(f64::INFINITY, f64::min);
    let gaps_ms: Vec<_> =
        streams.iter().map(|it| it.longest_gap_ns(from_ns) / MILLISECOND).collect();
    println!(
        "{slowest:.2} Hz, {:.2} of the bound; longest gap {} ms, over 200 ms in {} of {} streams",
        slowest / plan.bound_hz,
        gaps_ms.iter().max().unwrap_or(&0),
        gaps_ms.iter().filter(|&&gap| gap > 200).count(),
        gaps_ms.len(),
    );
    let least = |from_ns| {
        let ticks = streams.iter().filter_map(|it| it.fewest_in(2 * SECOND, from_ns)).min();
        ticks.unwrap_or(0) as f64 / 2.0 / plan.bound_hz
    };
    // A stall takes a while to reach the far streams, so each counts from its longest gap.
    let after_stall =
        streams.iter().filter_map(|it| it.fewest_in(2 * SECOND, it.resumed_ns(from_ns)));
    let first = streams
        .iter()
        .map(|it| it.times_ns.partition_point(|&at| at < it.times_ns[0] + 2 * SECOND));
    println!(
        "least share of the bound in 2 s: {:.2} from the first tick, {:.2} measured, {:.2} after the longest gap",
        first.min().unwrap_or(0) as f64 / 2.0 / plan.bound_hz,
        least(from_ns),
        after_stall.min().unwrap_or(0) as f64 / 2.0 / plan.bound_hz,
    );
    check::ages_are_never_understated(&cluster, &graph)?;
    let shown = |it: &&Column| it.times_ns.partition_point(|&at| at < from_ns);
    let ages = streams.iter().flat_map(|it| &it.ages[shown(&it)..]);
    let mut known = Vec::from_iter(ages.clone().filter_map(|it| it.age_ms));
    known.sort_unstable();
    if let Some(last) = known.len().checked_sub(1) {
        let [median, p99, most] = [last / 2, last * 99 / 100, last].map(|it| known[it]);
        let unknown = ages.count() - known.len();
        println!("age when saved: median {median} ms, p99 {p99}, most {most}; {unknown} unknown");
    }
    // A value is at its oldest as the next is saved.
    let oldest = streams.iter().map(|it| it.oldest_ms(from_ns).unwrap_or(0) as f64);
    let pairs = Vec::from_iter(
        oldest.zip(plan.ages_ms(&options.conditions, |_| LEASE.as_secs_f64() * 1e3)),
    );
    let most = |of: fn(&(f64, f64)) -> f64| pairs.iter().map(of).fold(0.0, f64::max);
    println!(
        "oldest latest value: {} ms, planned {}; a stream has from {:.2} to {:.2} of its plan",
        most(|it| it.0),
        most(|it| it.1),
        1.0 / most(|it| it.1 / it.0),
        most(|it| it.0 / it.1),
    );
    let calm_ns = from_ns + args.outage_ms.map_or(0, |ms| ms * MILLISECOND + RECOVERY_NS);
    for output in ["occupied", "aspect"] {
        let times = reactions_ms(&cluster, &model, output, calm_ns);
        if let Some(last) = times.len().checked_sub(1) {
            let (median, p99) = (times[last / 2], times[last * 99 / 100]);
            println!("reaction of {output}: median {median} ms, p99 {p99} ms, of {}", times.len());
        }
    }
    let subject = Subject { graph: &graph, placement: &placement, options: &options, plan: &plan };
    let report = subject.report(Some(victim));
    println!("predicted: {:.2} Hz with {} shadows", report.predicted_hz, report.shadows.len());
    if let Some(Reaction { stream, ms, full_ms }) = report.longest_reaction {
        let output =
            graph.outputs.iter().position(|it| it.column.name == stream).expect("it is one");
        let p99 = sim::reaction_ms(&cluster, &graph, output, calm_ns);
        println!(
            "slowest reaction, to {stream}: p99 {p99} ms, predicted {ms:.0} and at most {full_ms:.0}"
        );
    }
    if args.outage_ms.is_some() {
        let outage = report.down.expect("it was asked for");
        let names: HashSet<_> = outage.held_back.iter().map(|it| it.stream).collect();
        let upstream = graph.outputs.iter().zip(streams);
        let upstream: Vec<_> =
            upstream.filter(|it| names.contains(&*it.0.column.name)).map(|it| it.1).collect();
        let seconds = (from_ns - SECOND..cluster.now_ns() - SECOND).step_by(SECOND as usize);
        let fewest: Vec<_> = seconds.filter_map(|at| fewest_ticks(&upstream, at)).collect();
        println!("slowest upstream stream, each second from one before the outage: {fewest:?}");
    }
    Ok(())
}

fn take_down(
    cluster: &mut Cluster,
    victims: Range<u32>,
    ms: u64,
    pause: bool,
) -> Result<(), Violation> {
    for victim in victims.clone().map(NodeId::Controller) {
        if pause { cluster.pause(victim, true) } else { cluster.kill(victim) }
    }
    cluster.run_for(ms * MILLISECOND)?;
    for victim in victims.map(NodeId::Controller) {
        if pause { cluster.pause(victim, false) } else { cluster.start(victim) }
    }
    Ok(())
}

/// The fewest ticks that any of the streams saved in one second.
fn fewest_ticks(streams: &[&Column], from_ns: u64) -> Option<usize> {
    let before = |stream: &Column, at_ns| stream.times_ns.partition_point(|&it| it < at_ns);
    streams.iter().map(|it| before(it, from_ns + SECOND) - before(it, from_ns)).min()
}

/// From each change of a track circuit to that tick of its section's `output`, in rising order.
fn reactions_ms(cluster: &Cluster, model: &lustre::Model, output: &str, from_ns: u64) -> Vec<u64> {
    let names = model.outputs().into_iter().map(|it| it.name);
    let by_name: HashMap<_, _> = names.zip(&cluster.saved().outputs).collect();
    let stream = |input: &str| by_name.get(&format!("{output}_{}", input.strip_prefix("track_")?));
    let streams: Vec<_> = model.inputs().iter().map(|it| stream(&it.name)).collect();
    let reactions = cluster.requests().filter(|it| it.asked_ns >= from_ns).filter_map(|request| {
        let saved_ns =
            streams[request.setting.input as usize]?.times_ns.get(request.accepted? as usize)?;
        Some((saved_ns - request.asked_ns) / MILLISECOND)
    });
    let mut reactions: Vec<_> = reactions.collect();
    reactions.sort_unstable();
    reactions
}
