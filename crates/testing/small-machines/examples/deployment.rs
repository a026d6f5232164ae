//! Simulates a railway with drivers on the hosts of a deployment file, and checks every value and age.
//! Prints the rate, the lamps' ages and falls, and what the loss of a host or a whole domain does.

use anyhow::{Result, anyhow};
use clap::{Parser, ValueEnum};
use deploy::FieldSettings;
use planner::{Options, Recipe, predict};
use port::NodeId;
use provision::Planned;
use railway::{Kind, Railway};
use sim::{MILLISECOND, SECOND, check};
use small_machines::{Field, Figures, Hardware, Reactions, Site, Stalls, Timeline, Trial};
use std::cmp::Reverse;
use std::fs::read_to_string;
use std::path::PathBuf;
use std::time::Instant;

#[derive(Parser)]
struct Args {
    /// A kind of railway, or a folder that `lockstep generate` has written.
    railway: String,
    /// A deployment file, or a number of one-core hosts with standbys that are 1 ms apart.
    hosts: String,
    #[arg(long, default_value_t = 640)]
    controllers: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The time of calm running that is measured. With 0, it only plans.
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// The seconds before that, once every lamp is lit.
    #[arg(long, default_value_t = 4)]
    settle: u64,
    /// Machines with no busy neighbours, in place of rented ones.
    #[arg(long)]
    quiet: bool,
    /// Replays the stalls in `FOLDER/h0/FILE`, `FOLDER/h1/FILE` and so on, on quiet machines.
    #[arg(long, num_args = 2, value_names = ["FOLDER", "FILE"])]
    stalls: Option<Vec<String>>,
    /// Replays stalls that are drawn from the seed, on quiet machines of which one in six is late.
    #[arg(long, conflicts_with = "stalls")]
    drawn_stalls: bool,
    /// No host gives up its leads for its strain or for a link.
    #[arg(long)]
    no_stewards: bool,
    /// How many machines lose half their core.
    #[arg(long)]
    bad: Option<usize>,
    /// The percent of the machines that have busy neighbours.
    #[arg(long)]
    crowded_percent: Option<f64>,
    #[arg(long)]
    fsync_ms: Option<f64>,
    #[arg(long, default_value_t = 0.0)]
    loss_percent: f64,
    #[arg(long)]
    no_shadows: bool,
    /// The percent of the budget for cores, and with their halos, and the replicas of a core and of the hubs.
    #[arg(long, num_args = 4)]
    recipe: Option<Vec<u32>>,
    /// Afterwards, switches this many of the busiest hosts off for two seconds each.
    #[arg(long, default_value_t = 0)]
    deaths: usize,
    /// Then cuts this many domains off, for two seconds each.
    #[arg(long, default_value_t = 0)]
    cuts: u32,
    /// Makes each cut last so many seconds more, and measures each of them.
    #[arg(long, default_value_t = 0)]
    away: u64,
    /// Then measures for so many seconds more, in which the leads go home by themselves.
    #[arg(long, default_value_t = 0)]
    healed: u64,
    #[arg(long, default_value_t = 8)]
    reserve: u32,
    #[arg(long, default_value_t = 8)]
    ride: u32,
    #[arg(long, default_value_t = 4)]
    bank: u32,
    #[arg(long, default_value_t = 22)]
    lead_ms: i64,
    #[arg(long, default_value_t = 16)]
    patience: i64,
    #[arg(long, default_value_t = 100)]
    queue_patience: i64,
    #[arg(long, default_value_t = 0)]
    hop_ms: i64,
    #[arg(long, default_value_t = 1)]
    cadence: i64,
    #[arg(long, default_value_t = 1)]
    deep_queue: i64,
    #[arg(long, default_value_t = 1)]
    long_lead: i64,
    #[arg(long, default_value_t = 32)]
    gated_cells: i64,
    /// Then one host receives nothing for so many milliseconds, and four more seconds are measured.
    #[arg(long)]
    jam_ms: Option<f64>,
}

fn main() -> Result<()> {
    let args = Args::parse();
    protocol::knobs::LEAD_MS.set(args.lead_ms);
    protocol::knobs::PATIENCE.set(args.patience);
    protocol::knobs::QUEUE_PATIENCE.set(args.queue_patience);
    protocol::knobs::HOP_MS.set(args.hop_ms);
    protocol::knobs::CADENCE.set(args.cadence);
    protocol::knobs::DEEP_QUEUE.set(args.deep_queue);
    protocol::knobs::LONG_LEAD.set(args.long_lead);
    protocol::knobs::MOST_GATED_CELLS.set(args.gated_cells);
    let generated = tempfile::tempdir()?;
    let mut folder = PathBuf::from(&args.railway);
    if !folder.is_dir() {
        let kind = Kind::from_str(&args.railway, false).map_err(|cause| anyhow!(cause))?;
        Railway::new(kind, args.controllers, args.seed)?.write(generated.path(), 1_500)?;
        folder = generated.path().into();
    }
    let hosts = match args.hosts.parse() {
        Ok(count) => small_machines::one_core_hosts(count, 1.0),
        Err(_) => read_to_string(&args.hosts)?,
    };
    let stalls = match args.stalls.as_deref() {
        Some([folder, file]) => Stalls::read(folder.as_ref(), file)?,
        _ if args.drawn_stalls => {
            Vec::from_iter((0..60).map(|it| Stalls::drawn(it % 6 == 0, args.seed << 8 | it)))
        }
        _ => Vec::new(),
    };
    let usual = if args.quiet || !stalls.is_empty() { Hardware::QUIET } else { Hardware::LOADED };
    let trial = Trial {
        model: &read_to_string(folder.join("model.lus"))?,
        placement: &read_to_string(folder.join("placement.csv"))?,
        hosts: &hosts,
        options: options(&args),
        hardware: Hardware {
            loss: args.loss_percent / 100.0,
            fsync_ms: args.fsync_ms.unwrap_or(usual.fsync_ms),
            bad: args.bad.unwrap_or(usual.bad),
            crowded: args.crowded_percent.map_or(usual.crowded, |it| it / 100.0),
            ..usual
        },
        seed: args.seed,
    };
    let began = Instant::now();
    let (model, planned) = trial.plan()?;
    print!("{}, planned in {:.1} s: ", args.railway, began.elapsed().as_secs_f64());
    print_plan(&planned, &Field::settings(&folder, &planned.graph)?);
    if args.seconds == 0 {
        return Ok(());
    }
    let mut site = Site::new(&trial, (model, planned))?;
    site.replay(&stalls, args.seed);
    if args.no_stewards {
        site.dismiss_stewards();
    }
    let mut field = Field::new(&mut site, &folder)?;
    simulate(&mut site, &mut field, &args)?;
    if std::env::var("NOCHECK").is_ok() { return Ok(()); }
    check::equals_reference(&site.cluster, &site.model)?;
    Ok(check::ages_are_never_understated(&site.cluster, &site.planned.graph)?)
}

fn options(args: &Args) -> Options {
    let recipe = |it: &Vec<u32>| Recipe {
        core: it[0],
        with_halo: it[1],
        replicas: it[2],
        at_bridges: it[2],
        of_hubs: it[3],
    };
    let shadow_recipe = args.recipe.as_ref().map(recipe);
    let Args { reserve, ride, bank, .. } = *args;
    Options { shadows: !args.no_shadows, shadow_recipe, reserve, ride, bank, ..Options::default() }
}

fn print_plan(Planned { graph, options, plan, .. }: &Planned, settings: &FieldSettings) {
    let stages = &plan.stages;
 let mut all = Vec::from_iter(stages.routing.traffic.iter().map(|it| it.datagrams_sent as u64)); all.sort(); print!("sent {:?}; ", [0, 5, 9, 10].map(|it| all[(all.len() - 1) * it / 10]));
    let ages = plan.ages_ms(&options.conditions, |_| trace::TICK_MS + options.conditions.jitter_ms);
    let lamps = graph.outputs.iter().map(|it| settings.safe_value(&it.column)).zip(ages);
    println!(
        "{:.1} Hz; age {:.0} ms; {:.0} datagrams at most; {} shadows; {} zones",
        predict::rates(stages, options, predict::THOROUGH / 10).hertz,
        lamps.filter_map(|(safe, age_ms)| safe.and(Some(age_ms))).fold(0.0, f64::max),
        stages.routing.traffic.iter().map(|it| it.datagrams()).fold(0.0, f64::max),
        stages.stages.len() - stages.bodies.len(),
        stages.topology.seats.len(),
    );
}

fn simulate(site: &mut Site, field: &mut Field, args: &Args) -> Result<()> {
    field.light(site, 30 * SECOND)?;
    field.run(site, args.settle * SECOND)?;
    node::medium::census::CENSUS.take();
    let (figures, busiest) = measure("calm", site, field, args.seconds)?;
    if let Ok(path) = std::env::var("CENSUS") {
        let mut out = String::new();
        for ((a, b, what, class), n) in node::medium::census::CENSUS.take() { out += &format!("{a} {b} {what} {class} {}\n", n as f64 / args.seconds as f64); }
        let table = planner::routing::Table::new(&site.planned.plan.stages, &site.planned.options.conditions);
        for ([a, b], hop) in &table.hops { out += &format!("{a} {b} hop period {0}\n{b} {a} hop period {0}\n", hop.period_ms); }
        let t = &site.planned.plan.stages.topology;
        for (a, s) in t.segments.iter().enumerate() { out += &format!("{a} {a} seg zone {}\n{a} {a} seg host {}\n{a} {a} seg n {}\n{a} {a} seg standby {}\n", s.zone, s.host, s.controllers.len(), t.standbys[a].unwrap_or(0)); }
        for &(w, r) in &table.prompt { out += &format!("{} {} hop prompt 1\n", t.segment_of[w as usize], t.segment_of[r as usize]); }
        std::fs::write(path, out)?;
    }
    let oldest = &site.planned.graph.outputs[figures.oldest_output() as usize].column.name;
    println!("    the oldest is {oldest}");
    let hosts = site.planned.plan.stages.hosts.clone();
    if let Some(ms) = args.jam_ms {
        let jam = Stalls::jam(site.cluster.now_ns() + 100 * MILLISECOND, ms);
        site.stall(busiest[busiest.len() / 2], jam);
        measure("after a jam", site, field, 4)?;
    }
    for &host in &busiest[..args.deaths] {
        site.power_off(host);
        measure(&format!("without {}", hosts.hosts[host].name), site, field, 2)?;
        site.power_on(host)?;
        go_home(site, field)?;
    }
    for domain in 0..args.cuts {
        site.cut_off(Some(domain));
        measure(&format!("without domain {domain}"), site, field, 2)?;
        (0..args.away).try_for_each(|_| measure("a second more", site, field, 1).map(drop))?;
        site.cut_off(None);
        if domain + 1 < args.cuts {
            go_home(site, field)?;
        }
    }
    (0..args.healed / 5).try_for_each(|_| measure("healed", site, field, 5).map(drop))
}

/// Runs and prints. Also returns the hosts, the busiest first.
fn measure(
    title: &str,
    site: &mut Site,
    field: &mut Field,
    seconds: u64,
) -> Result<(Figures, Vec<usize>)> {
    let before = site.datagrams();
    let (timeline, span) = Timeline::record(site, field, seconds * SECOND)?;
    let rates = site.datagrams().into_iter().zip(before).map(|(now, then)| (now - then) / seconds);
    let mut rates = Vec::from_iter(rates.zip(0usize..));
    rates.sort_by_key(|&rate| Reverse(rate));
    let gaps = site.cluster.saved().outputs.iter().map(|it| it.longest_gap_ns(span.start));
    let leads = |&it: &NodeId| site.cluster.health_of(it).is_some_and(|it| !it.summary.stands_by);
    let figures = Figures::new(field, &span);
    println!(
        "  {title}: {figures}; stream gap {} ms; {} standbys lead; datagrams {}, {} on {}",
        gaps.max().unwrap_or(0) / MILLISECOND,
        site.cluster.nodes().into_iter().filter(|it| it.is_standby()).filter(leads).count(),
        rates[rates.len() / 2].0,
        rates[0].0,
        site.planned.plan.stages.hosts.hosts[rates[0].1].name,
    );
    let reactions = Reactions::new(site, field, &span);
    println!("    reaction median {}, p99 {} ms", reactions.ms(50), reactions.ms(99));
    println!("    {timeline}");
    let departures = site.departures.iter().filter(|it| span.contains(&it.at_ns));
    let (count, leads) = (departures.clone().count(), departures.map(|it| it.leads).sum::<usize>());
    let deposed = site.depositions_ns.iter().filter(|it| span.contains(it)).count();
    println!(
        "    {count} times a host gave up leads, {leads} in all; {deposed} leaders were deposed"
    );
    small_machines::print_budget(site, field, &span);
    Ok((figures, rates.into_iter().map(|it| it.1).collect()))
}

fn go_home(site: &mut Site, field: &mut Field) -> Result<()> {
    field.run(site, 2 * SECOND)?;
    site.switch_home();
    measure("switched home", site, field, 2).map(drop)
}
