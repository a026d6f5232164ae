//! A zone whose hosts are all put back from backups, witnesses included, beside one that is not.

use planner::{Options, Placement, Recipe};
use port::NodeId;
use sim::{Cluster, Disk, Inputs, MILLISECOND, SECOND, Setup, check};

/// In a running zone, an input that was latched and had yet to be counted is in the backup too.
const LEAST_LOSS: u64 = 5;

/// The controllers of zone 0 pass a sum along, and zone 1 has two more. Only the last saves it.
struct Line {
    cluster: Cluster,
    model: lustre::Model,
    depth: u32,
    /// What zone 0 was last put back to.
    backup: Option<[Disk; 3]>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Shape {
    Open,
    /// The first controller reads the last.
    Cycle,
    CycleWithReplicas,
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
        let shadows = shape == Shape::CycleWithReplicas;
        let shadow_recipe = shadows.then_some(Recipe {
            core: 0,
            with_halo: 0,
            replicas: 3,
            at_bridges: 3,
            of_hubs: 0,
        });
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
        Self { cluster, model, depth, backup: None }
    }

    fn run_on(&mut self, ticks: u64) {
        let latched = self.cluster.saved().inputs[0].values.len() as u64;
        self.cluster.run_to(latched + ticks, 10 * SECOND).unwrap();
    }

    /// Puts zone 0 back by `ticks` of the stream, and leaves it down. Returns its true disks.
    fn roll_back(&mut self, ticks: u64) -> [Disk; 3] {
        let sensor = NodeId::Controller(0);
        self.cluster.pause(sensor, ticks < LEAST_LOSS);
        self.cluster.run_for(if ticks < LEAST_LOSS { SECOND } else { 0 }).unwrap();
        let backup = self.cluster.back_up(0);
        self.cluster.pause(sensor, false);
        let goal = self.cluster.saved().inputs[0].values.len() + ticks as usize;
        for _ in 0..20_000 {
            if self.cluster.saved().outputs[0].values.len() < goal {
                self.cluster.run_for(2 * MILLISECOND).unwrap();
            }
        }
        self.backup = Some(backup.clone());
        let disks = self.cluster.back_up(0);
        self.cluster.restore(0, backup);
        disks
    }

    fn other_zones(&self) -> Vec<NodeId> {
        let is_other = |node: &NodeId| match *node {
            NodeId::Controller(number) => number >= self.depth,
            NodeId::Recorder { zone, .. } => zone > 0,
            _ => false,
        };
        self.cluster.nodes().into_iter().filter(is_other).collect()
    }

    fn start_all_but(&mut self, absent: &[NodeId]) {
        for node in self.cluster.nodes() {
            if !absent.contains(&node) && !self.cluster.is_up(node) {
                self.cluster.start(node);
            }
        }
        self.cluster.run_for(3 * SECOND).unwrap();
    }

    /// The ticks of the stream, if the disks are one history.
    fn ticks(&mut self) -> Option<usize> {
        Some(self.cluster.one_history(&self.model).unwrap()?.outputs[0].values.len())
    }

    /// Zone 0 is named, nothing has been added to it, and the run goes on with its true disks.
    #[track_caller]
    fn assert_stopped(&mut self, disks: [Disk; 3]) {
        assert_eq!((self.cluster.old_zones(), self.ticks()), ([0].into(), None));
        for (now, then) in self.cluster.back_up(0).iter().zip(self.backup.as_ref().unwrap()) {
            assert!((0..self.depth as usize).all(|log| now.entries(log) == then.entries(log)));
        }
        self.cluster.restore(0, disks);
        self.assert_goes_on();
    }

    #[track_caller]
    fn assert_goes_on(&mut self) {
        let before = self.ticks().unwrap();
        self.start_all_but(&[]);
        assert!(self.ticks().unwrap() > before + 10);
    }
}

fn cases() -> impl Iterator<Item = (Line, u64)> {
    let shapes = [Shape::Open, Shape::Cycle, Shape::CycleWithReplicas];
    let lines = [1, 2, 3, 20].into_iter().flat_map(move |depth| shapes.map(|shape| (depth, shape)));
    lines.flat_map(|(depth, shape)| {
        [1, 2, LEAST_LOSS, 30, 300].into_iter().map(move |ticks| {
            println!("{depth} deep, {shape:?}, {ticks} ticks lost");
            (Line::new(depth, shape), ticks)
        })
    })
}

#[test]
fn no_second_history_begins_however_deep_in_its_zone_the_sensor_lies() {
    for (mut line, ticks) in cases() {
        let disks = line.roll_back(ticks);
        line.start_all_but(&[]);
        line.assert_stopped(disks);
    }
}

#[test]
fn a_zone_that_is_put_back_begins_no_second_history_while_the_other_zones_are_cut_off() {
    for (mut line, ticks) in cases() {
        let (disks, others) = (line.roll_back(ticks), line.other_zones());
        for node in line.cluster.nodes().into_iter().filter(|it| !others.contains(it)) {
            for &other in &others {
                line.cluster.cut(node, other);
                line.cluster.cut(other, node);
            }
        }
        line.start_all_but(&[]);
        assert!(!line.cluster.is_serving(NodeId::Recorder { zone: 0, seat: 0 }));
        line.cluster.mend_cuts();
        line.start_all_but(&[]);
        line.assert_stopped(disks);
    }
}

#[test]
fn a_zone_that_is_put_back_begins_no_second_history_when_the_other_zones_are_off_and_start_later() {
    for (mut line, ticks) in cases() {
        let disks = line.roll_back(ticks);
        for node in line.other_zones() {
            line.cluster.kill(node);
            line.cluster.wipe_port(node);
        }
        line.start_all_but(&line.other_zones());
        line.start_all_but(&[]);
        line.assert_stopped(disks);
    }
}

#[test]
fn a_zone_that_is_put_back_begins_no_second_history_when_its_relay_has_passed_values_on_and_committed_nothing()
 {
    let mut line = Line::new(2, Shape::Open);
    (0..2).for_each(|seat| {
        line.cluster.cut(NodeId::Controller(1), NodeId::Recorder { zone: 0, seat })
    });
    let disks = line.roll_back(LEAST_LOSS);
    line.cluster.mend_cuts();
    line.start_all_but(&[]);
    line.assert_stopped(disks);
}

#[test]
fn a_zone_that_only_consumes_is_made_again_while_its_producer_has_the_rows() {
    for (ticks, is_made_again) in [(1, true), (300, false)] {
        let mut line = Line::new(2, Shape::Open);
        // Its producer has forgotten nothing since a snapshot that is that recent.
        line.cluster.kill(NodeId::Controller(0));
        line.cluster.run_for(2 * SECOND).unwrap();
        let backup = line.cluster.back_up(1);
        line.cluster.start(NodeId::Controller(0));
        line.run_on(ticks);
        line.cluster.restore(1, backup);
        assert_eq!(line.ticks().is_some(), is_made_again);
        match is_made_again {
            true => line.assert_goes_on(),
            false => line.start_all_but(&[]),
        }
        assert_eq!(line.cluster.old_zones().contains(&1), !is_made_again);
    }
}

/// `own` needs nothing from the controller that its own has a link with.
#[test]
fn after_a_host_starts_a_block_fires_although_a_neighbour_is_down() {
    let text = "node main(x, y: int) returns (own, far: int); var near: int;
        let own = x + 1; near = y + 1; far = near + 1; tel";
    let model = lustre::load_text("two.lus", text, None).unwrap();
    let graph = flatten::flatten(&model).unwrap();
    let rows = "signal,controller\nx,a\ny,a\nown,a\nnear,a\nfar,b\n";
    let rows = trace::read_placement(rows.as_bytes(), "placement.csv".as_ref()).unwrap();
    let placement = Placement::from_rows(&graph, &rows).unwrap();
    let plan = planner::plan(&graph, &placement, &Options::default()).unwrap();
    let inputs = Inputs::Live((0..100).map(|value| vec![value; 2]).collect());
    let setup = Setup { inputs, tick_limit: None, ..Setup::standard(5, vec![]) };
    let mut cluster = Cluster::new(plan.programs, setup);
    cluster.run_to(100, SECOND).unwrap();
    for node in cluster.nodes() {
        cluster.kill(node);
        cluster.wipe_port(node);
    }
    let before = cluster.saved().outputs[0].values.len();
    cluster
        .nodes()
        .into_iter()
        .filter(|&it| it != NodeId::Controller(1))
        .for_each(|it| cluster.start(it));
    cluster.run_for(2 * SECOND).unwrap();
    assert!(cluster.saved().outputs[0].values.len() > before + 80);
    check::equals_reference(&cluster, &model).unwrap();
}

#[test]
fn a_zone_that_comes_back_with_an_input_which_was_never_committed_is_named() {
    let mut line = Line::new(2, Shape::Open);
    let (sensor, seat) = (NodeId::Controller(0), |seat| NodeId::Recorder { zone: 0, seat });
    // Only seat 0 takes the last readings.
    for other in [1, 2].map(seat) {
        line.cluster.cut(sensor, other);
        line.cluster.cut(seat(0), other);
    }
    line.cluster.run_for(SECOND).unwrap();
    let backup = line.cluster.back_up(0);
    let before = line.cluster.saved().outputs[0].values.len();

    // The next boot hears only the other two, and latches those ticks again.
    line.cluster.kill(sensor);
    line.cluster.wipe_port(sensor);
    line.cluster.kill(seat(0));
    line.cluster.run_for(SECOND).unwrap();
    line.cluster.mend_cuts();
    line.cluster.start(sensor);
    while line.cluster.saved().outputs[0].values.len() == before {
        line.cluster.run_for(MILLISECOND).unwrap();
    }
    let disks = line.cluster.back_up(0);
    line.backup = Some(backup.clone());
    line.cluster.restore(0, backup);
    line.start_all_but(&[]);
    line.assert_stopped(disks);
}
