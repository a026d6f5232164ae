//! How long a generated railway stands still for its roll call, when one zone's hosts start again
//! and when all do. A controller's own start is included.

use clap::Parser;
use planner::{Options, Placement};
use port::NodeId;
use railway::{Kind, Railway};
use sim::{Cluster, Inputs, MILLISECOND, SECOND, Setup, check};
use std::error::Error;

#[derive(Parser)]
struct Args {
    kind: Kind,
    #[arg(long, default_value_t = 640)]
    controllers: u32,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn main() -> Result<(), Box<dyn Error>> {
    let Args { kind, controllers, seed } = Args::parse();
    let railway = Railway::new(kind, controllers as usize, seed)?;
    let model = lustre::load_text("model.lus", &railway.model(), None)?;
    let graph = flatten::flatten(&model)?;
    let rows = trace::read_placement(railway.placement().as_bytes(), "placement.csv".as_ref())?;
    let plan = planner::plan(&graph, &Placement::from_rows(&graph, &rows)?, &Options::default())?;
    let inputs = Inputs::Live(random_models::Case::new(seed).inputs(&model.inputs(), 50));
    let setup = Setup { inputs, tick_limit: None, ..Setup::standard(seed, Vec::new()) };
    let zone = controllers.min(setup.controllers_per_zone as u32);
    let mut cluster = Cluster::new(plan.programs, setup);
    cluster.run_to(50, 60 * SECOND)?;
    for restarted in [zone, controllers] {
        let from_ns = cluster.now_ns();
        for node in (0..restarted).map(NodeId::Controller) {
            cluster.kill(node);
            cluster.wipe_port(node);
            cluster.start(node);
        }
        while !(0..restarted).all(|it| cluster.health(it).is_some_and(|it| it.summary.is_cleared)) {
            cluster.run_for(100 * MILLISECOND)?;
        }
        println!("{restarted} controllers: {:.1} s", (cluster.now_ns() - from_ns) as f64 / 1e9);
        cluster.run_for(2 * SECOND)?;
    }
    Ok(check::equals_reference(&cluster, &model)?)
}
