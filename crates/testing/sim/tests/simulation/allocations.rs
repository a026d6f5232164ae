//! The simulator counts the allocations of every trigger of a controller that runs or stands by, in
//! all its tests. This one has every part of a trigger at work at once.

use planner::{Options, Placement};
use port::NodeId;
use protocol::field::Declared;
use railway::{Kind, Railway};
use sim::{Cluster, Inputs, MILLISECOND, Setup};

const CONTROLLERS: u32 = 6;

#[test]
fn a_trigger_with_a_standby_drivers_and_ages_allocates_nothing() {
    let model = Railway::new(Kind::Ring, CONTROLLERS as usize, 1).unwrap().model();
    let graph = flatten::flatten(&lustre::load_text("m.lus", &model, None).unwrap()).unwrap();
    let placement = Placement::automatic(&graph, CONTROLLERS).unwrap();
    let plan = planner::plan(&graph, &placement, &Options::default()).unwrap();
    let inputs = Inputs::Live(vec![vec![0; graph.inputs.len()]]);
    let setup = Setup { inputs, tick_limit: None, ..Setup::standard(1, Vec::new()) };
    let mut cluster = Cluster::with_standbys(plan.programs, setup, true);
    // The feeder keeps every third input.
    cluster.declare(|input| Declared {
        is_field: input % 3 != 0,
        safe: Some(0),
        ..Declared::default()
    });
    let instances = (0..CONTROLLERS).flat_map(|it| [NodeId::Controller(it), NodeId::Standby(it)]);
    let mut drivers = Vec::from_iter(instances.map(|instance| cluster.driver(instance, 0)));

    // For each stream, the values of known age that its lamp has been shown.
    let mut drive = |cluster: &mut Cluster| {
        let mut shown = vec![0; graph.outputs.len()];
        for scan in 0..400 {
            for driver in &mut drivers {
                driver.scan(cluster.now_ns(), |input| Some((scan / 20 + u64::from(input)) % 2));
                driver.sample(driver.clock(cluster.now_ns()), |stream, saved| {
                    shown[stream as usize] += usize::from(saved.born.is_some())
                });
            }
            cluster.run_for(10 * MILLISECOND).unwrap();
        }
        shown
    };
    assert!(drive(&mut cluster).iter().all(|&values| values > 100));
    cluster.kill(NodeId::Controller(2));
    assert!(drive(&mut cluster).iter().all(|&values| values > 100));
}
