//! Measures media alone: real ports, sockets and timers, under stand-in controllers that each write
//! a cell to each of `--cells` others at every trigger.

use anyhow::Result;
use cells::NodeSide;
use clap::Parser;
use net::{Endpoint, Network};
use node::clock::{Clock, Schedule, now_ns};
use node::medium::{Attached, Config, Panel, Peer};
use port::{Cell, Cells, Layout, NodeId};
use rand::{SeedableRng, rngs::StdRng, seq::index};
use std::collections::BTreeSet;
use std::net::UdpSocket;
use std::path::Path;
use std::time::Duration;
use std::{fs, thread};

const CELL_BYTES: usize = 32;
const CONTROLLERS_PER_THREAD: usize = 40;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 640)]
    controllers: usize,
    /// Written by each controller at each trigger, to readers drawn at random.
    #[arg(long, default_value_t = 10)]
    cells: usize,
    #[arg(long, default_value_t = 3)]
    segments: usize,
    #[arg(long, default_value_t = 2.0)]
    medium_ms: f64,
    #[arg(long, default_value_t = 4)]
    seconds: u64,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let dir = tempfile::tempdir_in("/dev/shm")?;
    let ports = ports(&args, dir.path());
    let configs = configs(&args, &ports, dir.path())?;
    for config in configs.clone() {
        let medium = thread::Builder::new().name("medium".into());
        medium.spawn(|| node::medium::run(config).expect("the medium runs"))?;
    }
    let open = |port: &Attached| NodeSide::open(&port.path, &port.layout);
    let watched = open(&ports[0])?;
    for (group, ports) in (0..).zip(ports[1..].chunks(CONTROLLERS_PER_THREAD)) {
        let (sides, cells) = (ports.iter().map(open).collect::<Result<_, _>>()?, args.cells);
        thread::spawn(move || write_for_ever(group, sides, cells));
    }
    thread::sleep(Duration::from_secs(1));
    let before = totals(&configs)?;
    let mut delays = watch(watched, ports[0].layout.incoming.len(), args.seconds);
    let after = totals(&configs)?;
    let [cpu_ns, sent, resent] = [0, 1, 2].map(|at| (after[at] - before[at]) / args.seconds);
    delays.sort();
    let delay_ms = |percent: usize| delays[delays.len() * percent / 100] as f64 / 1e6;
    println!(
        "{:.1} us a controller-tick, {sent} datagrams/s, {resent} cells resent/s, \
         hop median {:.2} ms, p99 {:.2} ms",
        cpu_ns as f64 / 1e3 / 50.0 / args.controllers as f64,
        delay_ms(50),
        delay_ms(99),
    );
    Ok(())
}

fn ports(args: &Args, dir: &Path) -> Vec<Attached> {
    let id = |node: usize| NodeId::Controller(node as u32);
    let port = |node| Attached {
        lamps: None,
        node: id(node),
        path: dir.join(node.to_string()),
        layout: Layout::default(),
    };
    let mut ports: Vec<_> = (0..args.controllers).map(port).collect();
    let mut rng = StdRng::seed_from_u64(1);
    for from in 0..args.controllers {
        for (slot, to) in
            index::sample(&mut rng, args.controllers, args.cells).into_iter().enumerate()
        {
            let cell = |peer| Cell {
                id: (from * args.cells + slot) as u32,
                peer: Some(id(peer)),
                bytes: 128,
            };
            ports[from].layout.outgoing.push(cell(to));
            ports[to].layout.incoming.push(cell(from));
        }
    }
    ports
}

fn configs(args: &Args, ports: &[Attached], dir: &Path) -> Result<Vec<Config>> {
    let sockets = (0..args.segments).map(|_| UdpSocket::bind("127.0.0.1:0"));
    let sockets = sockets.collect::<Result<Vec<_>, _>>()?;
    let addresses = sockets.iter().map(UdpSocket::local_addr).collect::<Result<Vec<_>, _>>()?;
    let members = |segment| ports.iter().skip(segment).step_by(args.segments);
    let peer = |segment: usize| {
        let endpoint = Endpoint { host: 0, port: addresses[segment].port() };
        Peer::direct(segment as u32, endpoint, members(segment).map(|port| port.node).collect())
    };
    let period = Duration::from_secs_f64(args.medium_ms / 1e3);
    let Network { credentials, directory } = Network::loopback();
    let key = credentials.member.expect("it is a host").key;
    let config = |segment: usize| Config {
        run: 1,
        key,
        clock: Clock { period, drift_ppm: 300.0, jitter: Duration::ZERO, seed: segment as u64 },
        segment: segment as u32,
        endpoint: peer(segment).endpoint,
        listen: addresses[segment],
        directory: directory.clone(),
        panel: dir.join(format!("panel-{segment}")),
        ports: members(segment).cloned().collect(),
        peers: (0..args.segments).filter(|&other| other != segment).map(peer).collect(),
        copies: Default::default(),
    };
    Ok((0..args.segments).map(config).collect())
}

/// Each cell holds the time at which it was written.
fn write_for_ever(group: u64, mut sides: Vec<NodeSide>, cells: usize) {
    let (period, jitter) = (Duration::from_millis(20), Duration::from_millis(3));
    let clock = |node| Clock { period, drift_ppm: 300.0, jitter, seed: group << 32 | node as u64 };
    let mut schedules: Vec<_> =
        (0..sides.len()).map(|it| Schedule::new(clock(it), now_ns())).collect();
    let mut due: BTreeSet<_> = (0..sides.len()).map(|node| (0, node)).collect();
    while let Some((at_ns, node)) = due.pop_first() {
        thread::sleep(Duration::from_nanos(u64::saturating_sub(at_ns, now_ns())));
        let stamps = [now_ns().to_le_bytes(); CELL_BYTES / 8];
        (0..cells).for_each(|cell| sides[node].write(cell, stamps.as_flattened()));
        due.insert((schedules[node].next_ns(now_ns()), node));
    }
}

/// The ages of samples when they reach one port.
fn watch(mut side: NodeSide, cells: usize, seconds: u64) -> Vec<u64> {
    let (start_ns, mut delays) = (now_ns(), Vec::new());
    while now_ns() < start_ns + seconds * 1_000_000_000 {
        for cell in 0..cells {
            let mut stamp = [0; 8];
            if side.changed(cell) && side.read(cell, &mut stamp) > 0 {
                let written_ns = u64::from_le_bytes(stamp);
                delays.extend((written_ns > start_ns).then(|| now_ns() - written_ns));
            }
        }
        std::hint::spin_loop();
    }
    delays
}

/// The media's CPU time, datagrams sent and cells resent so far.
fn totals(configs: &[Config]) -> Result<[u64; 3]> {
    let mut totals = [0; 3];
    for task in fs::read_dir("/proc/self/task")? {
        let read = |name| fs::read_to_string(task.as_ref().ok()?.path().join(name)).ok();
        if let (Some("medium\n"), Some(stat)) = (read("comm").as_deref(), read("schedstat")) {
            totals[0] += stat.split(' ').next().unwrap_or_default().parse::<u64>()?;
        }
    }
    for config in configs {
        let counts = Panel::open(config)?.report().counts;
        totals[1] += counts.sent;
        totals[2] += counts.cells_resent;
    }
    Ok(totals)
}
