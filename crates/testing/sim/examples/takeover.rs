//! Simulates the death of each host of a generated railway in turn, and its controllers' return.
//! Prints the longest gap in any stream for each, and the traffic.

#[path = "../tests/simulation/hosts.rs"]
mod hosts;

use clap::Parser;
use hosts::Hosts;
use planner::Options;
use railway::Kind;
use sim::{MILLISECOND, SECOND, Violation};

#[derive(Parser)]
struct Args {
    kind: Kind,
    #[arg(long, default_value_t = 640)]
    controllers: usize,
    /// Controllers to a host.
    #[arg(long, default_value_t = 40)]
    host: usize,
    #[arg(long, default_value_t = 16)]
    deaths: u32,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 0.0)]
    network_ms: f64,
    #[arg(long)]
    snapshot_interval: Option<u32>,
}

fn main() -> Result<(), Violation> {
    let args = Args::parse();
    let mut options = Options::default();
    options.conditions.network_ms = args.network_ms;
    options.snapshot_interval = args.snapshot_interval.unwrap_or(options.snapshot_interval);
    let mut hosts = Hosts::new(args.kind, args.controllers, args.host, &options, args.seed);
    let before = hosts.cluster.traffic();
    let calm_hz = hosts.cluster.slowest_hz(2 * SECOND)?;
    let after = hosts.cluster.traffic();
    let [links, logs] = [after.links - before.links, after.logs - before.logs]
        .map(|bytes| bytes / 100 / args.controllers as u64);

    let (mut deaths, mut returns) = (Vec::new(), Vec::new());
    for death in 0..args.deaths {
        let host = death % hosts.count;
        hosts.cluster.run_for(u64::from(death) * 37 % 400 * MILLISECOND)?;
        deaths.push(hosts.gap_after(|it| it.kill(host))?);
        hosts.gap_after(|it| it.start(host))?;
        returns.push(hosts.gap_after(|it| it.fail_back(host))?);
    }
    hosts.check()?;
    let spread = |mut gaps: Vec<u64>| {
        gaps.sort_unstable();
        format!("median {} ms, worst {} ms", gaps[gaps.len() / 2], gaps[gaps.len() - 1])
    };
    println!(
        "{}: death {}; switch {}; calm {calm_hz:.1} Hz, {links} + {logs} bytes a controller-tick in links + logs",
        args.kind,
        spread(deaths),
        spread(returns),
    );
    Ok(())
}
