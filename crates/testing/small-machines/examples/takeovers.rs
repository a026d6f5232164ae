//! Simulates a railway with standbys on small machines. Prints the takeovers of calm running, and
//! then what the deaths of machines do to streams and lamps.

use anyhow::Result;
use clap::Parser;
use planner::Options;
use port::NodeId;
use railway::{Kind, Railway};
use sim::{MILLISECOND, SECOND, check};
use small_machines::{Hardware, Site, Trial, one_core_hosts};
use std::cmp::Reverse;

#[derive(Parser)]
struct Args {
    kind: Kind,
    #[arg(long, default_value_t = 640)]
    controllers: usize,
    #[arg(long, default_value_t = 640)]
    hosts: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The time of calm running.
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    #[arg(long, default_value_t = 2.0)]
    round_trip_ms: f64,
    #[arg(long, default_value_t = 0.0)]
    loss_percent: f64,
    /// The period of every medium.
    #[arg(long, default_value_t = 2.0)]
    medium_ms: f64,
    /// How many machines lose half their core.
    #[arg(long, default_value_t = 0)]
    bad: usize,
    /// Every third is of the busiest machines, which have the hubs and the recorders.
    #[arg(long, default_value_t = 30)]
    deaths: usize,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let mut site = site(&args)?;
    site.cluster.run_to(1, 30 * SECOND)?;
    site.cluster.run_for(SECOND)?;
    let at_start = leaders(&site).iter().filter(|it| it.is_standby()).count();

    let from_ns = site.cluster.now_ns();
    let mut stalls_ms =
        Vec::from_iter(watch(&mut site, args.seconds * SECOND)?.into_iter().map(|deposed| {
            let host = site.nodes.iter().position(|nodes| nodes.contains(&deposed));
            site.longest_stall_ns(host.expect("it has a host")) / MILLISECOND
        }));
    stalls_ms.sort_unstable();
    let hertz = site.cluster.saved().outputs.iter().map(|it| it.rate_hz(from_ns));
    let (hertz, (gap_ms, age_ms)) = (hertz.fold(f64::MAX, f64::min), worst(&site, from_ns));
    println!(
        "{}: {at_start} takeovers at the start; calm {hertz:.1} Hz, gap {gap_ms} ms, age {age_ms} ms, {} takeovers",
        args.kind,
        stalls_ms.len()
    );
    if let Some(least) = stalls_ms.first() {
        println!("  each from a machine that has stood still for {least} ms or more");
    }

    let datagrams = site.datagrams();
    let mut busiest = Vec::from_iter(0..args.hosts);
    busiest.sort_by_key(|&host| Reverse(datagrams[host]));
    let (mut gaps, mut ages, mut others) = (Vec::new(), Vec::new(), 0);
    for death in 0..args.deaths {
        let host = if death % 3 == 0 { busiest[death / 3] } else { death * 7_919 % args.hosts };
        site.cluster.run_for(death as u64 * 37 % 400 * MILLISECOND)?;
        let from_ns = site.cluster.now_ns();
        site.power_off(host);
        let deposed = watch(&mut site, SECOND)?;
        site.cluster.run_on(1, 10 * SECOND)?;
        others += deposed.iter().filter(|it| !site.nodes[host].contains(it)).count();
        let (gap_ms, age_ms) = worst(&site, from_ns);
        gaps.push(gap_ms);
        ages.push(age_ms);
        site.power_on(host)?;
        site.cluster.run_for(2 * SECOND)?;
    }
    if args.deaths > 0 {
        println!(
            "  deaths: gaps {}; ages {}; {others} other takeovers",
            spread(gaps),
            spread(ages)
        );
    }
    Ok(check::equals_reference(&site.cluster, &site.model)?)
}

fn site(args: &Args) -> Result<Site> {
    let railway = Railway::new(args.kind, args.controllers, args.seed)?;
    let mut options = Options::default();
    options.conditions.medium_ms = args.medium_ms;
    let trial = Trial {
        model: &railway.model(),
        placement: &railway.placement(),
        hosts: &one_core_hosts(args.hosts, args.round_trip_ms / 2.0),
        options,
        hardware: Hardware { loss: args.loss_percent / 100.0, bad: args.bad, ..Hardware::QUIET },
        seed: args.seed,
    };
    Site::new(&trial, trial.plan()?)
}

/// For each controller, the instance with the latest epoch.
fn leaders(site: &Site) -> Vec<NodeId> {
    let leader = |controller| {
        let instances = [NodeId::Controller(controller), NodeId::Standby(controller)];
        let reports = instances.iter().filter_map(|&it| site.cluster.health_of(it));
        instances[reports.map(|it| it.summary.latest).max().unwrap_or_default().instance() as usize]
    };
    (0..site.planned.plan.programs.len() as u32).map(leader).collect()
}

/// Runs for a while, and returns each instance that has lost the lead.
fn watch(site: &mut Site, duration_ns: u64) -> Result<Vec<NodeId>> {
    let (mut before, mut deposed) = (leaders(site), Vec::new());
    for _ in 0..duration_ns / (100 * MILLISECOND) {
        site.cluster.run_for(100 * MILLISECOND)?;
        let now = leaders(site);
        deposed.extend(before.iter().zip(&now).filter(|(old, new)| old != new).map(|it| *it.0));
        before = now;
    }
    Ok(deposed)
}

/// The longest gap in any stream, and the greatest age that any lamp has gone by, in milliseconds.
fn worst(site: &Site, from_ns: u64) -> (u64, u64) {
    let streams = || site.cluster.saved().outputs.iter();
    let gap_ns = streams().map(|it| it.longest_gap_ns(from_ns)).max().unwrap_or(0);
    (gap_ns / MILLISECOND, streams().filter_map(|it| it.oldest_ms(from_ns)).max().unwrap_or(0))
}

fn spread(mut times_ms: Vec<u64>) -> String {
    times_ms.sort_unstable();
    let (median, worst) = (times_ms[times_ms.len() / 2], times_ms[times_ms.len() - 1]);
    format!("median {median} ms, worst {worst} ms")
}
