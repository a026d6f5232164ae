//! The time from a driver's write to the driver's output, on a generated railway in virtual time.
//!
//!     cargo run --release -p sim --example closed_loop -- telemetry 640 20
//!
//! The last number is the driver's period in ms. It looks at its outputs once a millisecond.

use clap::ValueEnum;
use planner::{Options, Placement};
use port::NodeId;
use protocol::field::Declared;
use railway::{Kind, Railway};
use sim::{Cluster, Inputs, MILLISECOND, Setup};
use std::collections::BTreeMap;

/// Each stream, and how many sections after its inputs it is.
const PATHS: [(&str, usize); 3] = [("occupied", 0), ("aspect", 0), ("relay", 1)];
const MEASURED_MS: std::ops::Range<u64> = 5_000..25_000;
/// A speed holds the scan's number, modulo this.
const SPEEDS: u64 = 200;

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [kind, sections, scan_ms] = &arguments[..] else { panic!("give KIND CONTROLLERS SCAN_MS") };
    let (sections, scan_ms): (usize, u64) = (sections.parse().unwrap(), scan_ms.parse().unwrap());
    let railway = Railway::new(Kind::from_str(kind, true).unwrap(), sections, 1).unwrap();
    let model = lustre::load_text("model.lus", &railway.model(), None).unwrap();
    let graph = flatten::flatten(&model).unwrap();
    let rows = trace::read_placement(railway.placement().as_bytes(), "placement.csv".as_ref());
    let placement = Placement::from_rows(&graph, &rows.unwrap()).unwrap();
    let plan = planner::plan(&graph, &placement, &Options::default()).unwrap();
    let inputs = Inputs::Live(vec![vec![0; graph.inputs.len()]]);
    let setup = Setup { inputs, tick_limit: None, ..Setup::standard(1, vec![]) };
    let mut cluster = Cluster::new(plan.programs, setup);
    cluster.declare(|_| Declared { is_field: true, ..Declared::default() });
    let driver = |section| cluster.driver(NodeId::Controller(section as u32), 0);
    let mut drivers = Vec::from_iter((0..sections).map(driver));

    let mut arrivals = vec![BTreeMap::new(); graph.outputs.len()];
    for ms in 0..MEASURED_MS.end + 1_000 {
        let number = ms / scan_ms % SPEEDS;
        let reading = |input: u32| match graph.inputs[input as usize].column.kind {
            trace::Kind::Bool => Some(number % 2),
            _ => Some(number),
        };
        for driver in &mut drivers {
            driver.sample(driver.clock(cluster.now_ns()), |output, saved| {
                arrivals[output as usize].entry(saved.tick).or_insert(ms);
            });
            if ms % scan_ms == 0 {
                driver.scan(cluster.now_ns(), reading);
            }
        }
        cluster.run_for(MILLISECOND).unwrap();
    }

    for (name, after) in PATHS {
        let mut times = Vec::new();
        for section in 0..sections {
            let (speed, stream) =
                (format!("speed_{section}"), format!("{name}_{}", (section + after) % sections));
            let input = graph.inputs.iter().position(|it| it.column.name == speed).unwrap();
            let Some(output) = graph.outputs.iter().position(|it| it.column.name == stream) else {
                continue;
            };
            let mut shown = 0;
            for (&tick, &came) in &arrivals[output] {
                while shown % SPEEDS != cluster.saved().inputs[input].values[tick as usize] {
                    shown += 1;
                    let written = shown * scan_ms;
                    times.extend(MEASURED_MS.contains(&written).then(|| came - written));
                }
            }
        }
        times.sort_unstable();
        if let Some(last) = times.len().checked_sub(1) {
            let [median, p99, worst] = [50, 99, 100].map(|percent| times[last * percent / 100]);
            println!("{name}: p50 {median} ms, p99 {p99} ms, worst {worst} ms");
        }
    }
    let ticks =
        |stream: &BTreeMap<_, _>| stream.values().filter(|ms| MEASURED_MS.contains(*ms)).count();
    let slowest = arrivals.iter().map(ticks).min().unwrap_or(0);
    println!("slowest stream: {:.2} Hz", slowest as f64 * 1e3 / MEASURED_MS.count() as f64);
}
