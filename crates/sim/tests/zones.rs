//! A zone whose hosts are all put back from backups, witnesses included, beside one that is not.

use planner::{Options, Placement, Recipe};
use port::NodeId;
use protocol::health::Hold;
use sim::{Cluster, Inputs, MILLISECOND, SECOND, Saved, Setup, check};

/// The controllers of zone 0 pass a sum along, and zone 1 has two more. Only the last saves it.
struct Line {
    cluster: Cluster,
    model: lustre::Model,
    depth: u32,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Shape {
    Open,
    /// The first controller reads the last.
    Cycle,
    CycleWithRivals,
}

impl Line {
    fn new(depth: u32, shape: Shape) -> Self {
        let last = depth + 1;
        let fed_back = if shape == Shape::Open { "s0".into() } else { format!("s{last}") };
        let locals = Vec::from_iter((0..last).map(|at| format!("s{at}"))).join(", ");
        let sums = String::from_iter((1..=last).map(|at| format!("s{at} = s{} + 1; ", at - 1)));
        let text = format!(
            "node main(x: int) returns (s{last}: int); var {locals}: int;
            let s0 = x + (0 -> pre (0 -> pre (0 -> pre {fed_back}))); {sums} tel"
        );
        let model = lustre::load_text("line.lus", &text, None).unwrap();
        let graph = flatten::flatten(&model).unwrap();
        let rows = (0..=last).map(|at| format!("s{at},c{at:03}\n"));
        let rows = format!("signal,controller\nx,c000\n{}", String::from_iter(rows));
        let rows = trace::read_placement(rows.as_bytes(), "placement.csv".as_ref()).unwrap();
        let shadows = shape == Shape::CycleWithRivals;
        let shadow_recipe =
            shadows.then_some(Recipe { core: 0, with_halo: 0, racers: 3, at_bridges: 3 });
        let options = Options { shadows, shadow_recipe, ..Options::default() };
        let placement = Placement::from_rows(&graph, &rows).unwrap();
        let plan = planner::plan(&graph, &placement, &options).unwrap();
        let setup = Setup {
            inputs: Inputs::Live((0..100).map(|value| vec![value]).collect()),
            tick_limit: None,
            controllers_per_zone: depth as usize,
            ..Setup::standard(5, vec![])
        };
        let mut cluster = Cluster::new(plan.programs, setup);
        cluster.run_to(100, 10 * SECOND).unwrap();
        Self { cluster, model, depth }
    }

    /// Puts zone 0 back by `ticks` of the stream, and leaves it down.
    fn roll_back(&mut self, ticks: u64) -> Saved {
        let backup = self.cluster.back_up(0);
        let latched = self.cluster.saved().inputs[0].values.len() as u64;
        self.cluster.run_to(latched + ticks, 10 * SECOND).unwrap();
        self.cluster.restore(0, backup).unwrap()
    }

    fn other_zone(&self) -> [NodeId; 2] {
        [self.depth, self.depth + 1].map(NodeId::Controller)
    }

    fn start_all_but(&mut self, absent: &[NodeId]) {
        for node in self.cluster.nodes() {
            if !absent.contains(&node) && !self.cluster.is_up(node) {
                self.cluster.start(node);
            }
        }
        self.cluster.run_for(10 * SECOND).unwrap();
    }

    fn hold(&self, controller: u32) -> Option<Hold> {
        self.cluster.health(controller).unwrap().summary.hold
    }

    #[track_caller]
    fn assert_stopped(&self, before: &Saved) {
        check::has_one_history(&self.cluster, before, &self.model).unwrap();
        let (now, then) = (&self.cluster.saved().inputs[0].values, &before.inputs[0].values);
        assert!(now.len() < then.len() && then.starts_with(now), "the sensor was read again");
        assert_eq!(self.hold(0), Some(Hold::OldLog));
    }
}

fn cases() -> impl Iterator<Item = (Line, u64)> {
    let shapes = [Shape::Open, Shape::Cycle, Shape::CycleWithRivals];
    let lines = [1, 2, 3, 20].into_iter().flat_map(move |depth| shapes.map(|shape| (depth, shape)));
    lines.flat_map(|(depth, shape)| {
        [2, 30, 300].into_iter().map(move |ticks| {
            println!("{depth} deep, {shape:?}, {ticks} ticks lost");
            (Line::new(depth, shape), ticks)
        })
    })
}

#[test]
fn a_sensor_is_not_read_again_however_far_away_its_rows_were_used() {
    for (mut line, ticks) in cases() {
        let before = line.roll_back(ticks);
        line.start_all_but(&[]);
        line.assert_stopped(&before);
    }
}

#[test]
fn nor_while_the_other_zone_is_cut_off() {
    for (mut line, ticks) in cases() {
        let before = line.roll_back(ticks);
        for (node, other) in line
            .cluster
            .nodes()
            .into_iter()
            .flat_map(|it| line.other_zone().map(|other| (it, other)))
            .collect::<Vec<_>>()
        {
            line.cluster.cut(node, other);
            line.cluster.cut(other, node);
        }
        line.start_all_but(&[]);
        line.cluster.mend_cuts();
        line.cluster.run_for(10 * SECOND).unwrap();
        line.assert_stopped(&before);
    }
}

#[test]
fn nor_when_the_other_zone_restarts_and_the_one_that_knows_comes_last() {
    for (mut line, ticks) in cases() {
        let before = line.roll_back(ticks);
        line.other_zone().into_iter().for_each(|node| line.cluster.kill(node));
        line.start_all_but(&line.other_zone()[1..]);
        line.start_all_but(&[]);
        line.cluster.kill(NodeId::Controller(0));
        line.start_all_but(&[]);
        line.assert_stopped(&before);
    }
}

#[test]
fn a_zone_goes_on_once_its_true_disks_are_back() {
    let mut line = Line::new(3, Shape::Cycle);
    let old = line.cluster.back_up(0);
    line.cluster.run_for(2 * SECOND).unwrap();
    let new = line.cluster.back_up(0);
    line.cluster.restore(0, old).unwrap();
    line.start_all_but(&[]);
    assert_eq!(line.hold(0), Some(Hold::OldLog));
    line.cluster.restore(0, new).unwrap();
    line.start_all_but(&[]);
    line.cluster.run_to(500, SECOND).unwrap();
    check::equals_reference(&line.cluster, &line.model).unwrap();
}

#[test]
fn a_host_that_starts_names_the_neighbour_that_it_waits_for_and_then_goes_on() {
    let mut line = Line::new(3, Shape::Open);
    let disks = line.cluster.back_up(0);
    line.cluster.restore(0, disks).unwrap();
    line.cluster.kill(NodeId::Controller(3));
    line.start_all_but(&[NodeId::Controller(3)]);
    assert_eq!(line.hold(2), Some(Hold::Awaits(3)));
    line.cluster.start(NodeId::Controller(3));
    line.cluster.run_to(300, 500 * MILLISECOND).unwrap();
    check::equals_reference(&line.cluster, &line.model).unwrap();
}

#[test]
fn a_controller_that_restarts_alone_waits_for_no_neighbour() {
    let mut line = Line::new(3, Shape::Open);
    line.cluster.kill(NodeId::Controller(1));
    line.cluster.kill(NodeId::Controller(0));
    line.start_all_but(&[NodeId::Controller(1)]);
    assert_eq!(line.hold(0), None);
}
