//! Times an era, with each recorder's real work charged to virtual time.
use planner::{Options, Placement};
use port::NodeId;
use quorum::{Batch, DiskMeta, Store};
use railway::{Kind, Railway};
use sim::{Cluster, Inputs, MILLISECOND, SECOND, Setup};
use clap::Parser;

#[derive(Parser)]
struct Args { kind: Kind, controllers: usize, network_ms: f64, #[arg(long)] standby: bool }

fn main() {
    let args = Args::parse();
    let railway = Railway::new(args.kind, args.controllers, 1).unwrap();
    let model = lustre::load_text("model.lus", &railway.model(), None).unwrap();
    let graph = flatten::flatten(&model).unwrap();
    let rows = trace::read_placement(railway.placement().as_bytes(), "placement.csv".as_ref()).unwrap();
    let placement = Placement::from_rows(&graph, &rows).unwrap();
    let mut options = Options::default();
    options.conditions.network_ms = args.network_ms;
    let plan = planner::plan(&graph, &placement, &options).unwrap();
    let values = random_models::Case::new(1).inputs(&model.inputs(), 50);
    let setup = Setup { conditions: options.conditions, inputs: Inputs::Sets(values), tick_limit: None, controllers_per_zone: 173, ..Setup::standard(1, Vec::new()) };
    let mut cluster = Cluster::with_standbys(plan.programs, setup, args.standby);
    eprintln!("built");
    cluster.run_to(1, 60 * SECOND).unwrap();
    for doubts in [true, false, true] {
        cluster.timing = Default::default();
        cluster.run_on(55, 60 * SECOND).unwrap();
        let nodes = [1, 2].map(|seat| NodeId::Recorder { zone: 1, seat });
        for &node in &nodes[..if doubts { 1 } else { 2 }] {
            cluster.kill(node);
            let disk = cluster.disk(node).disk().ok().map(|it| DiskMeta { doubts, ..it });
            cluster.disk(node).commit(&Batch { disk, ..Batch::default() }).unwrap();
            cluster.start(node);
        }
        let before = cluster.era(0);
        cluster.timing = Default::default();
        cluster.timing.is_on = true;
        while cluster.era(0) == before {
            cluster.run_for(MILLISECOND).unwrap();
        }
        let closed = cluster.now_ns();
        while (0..cluster.zones()).any(|it| cluster.era(it) <= before) {
            cluster.run_for(MILLISECOND).unwrap();
        }
        cluster.timing.lines.iter().for_each(|it| println!("  {it}"));
        println!("doubts {doubts}: closed at {} for {} ms, {} kB, era {:?}", closed / MILLISECOND, (cluster.now_ns() - closed) / MILLISECOND, cluster.timing.bytes / 1000, cluster.era(0).map(|it| it.counter));
    }
}
