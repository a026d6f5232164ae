//! Generated railways in the simulator.

use planner::{Options, Placement};
use railway::{Kind, Railway};
use sim::{Cluster, Setup};

pub fn railway(kind: Kind, controllers: usize, options: &Options) -> (Cluster, flatten::Graph) {
    let railway = Railway::new(kind, controllers, 1).unwrap();
    let model = lustre::load_text("model.lus", &railway.model(), None).unwrap();
    let graph = flatten::flatten(&model).unwrap();
    let rows = trace::read_placement(railway.placement().as_bytes(), "placement.csv".as_ref());
    let placement = Placement::from_rows(&graph, &rows.unwrap()).unwrap();
    let plan = planner::plan(&graph, &placement, options).unwrap();
    let inputs = vec![vec![0; graph.inputs.len()]; 5_000];
    let setup = Setup::standard(7, inputs);
    (Cluster::new(plan.programs, setup), graph)
}

pub fn stream(graph: &flatten::Graph, name: &str) -> usize {
    graph.outputs.iter().position(|it| it.column.name == name).unwrap()
}
