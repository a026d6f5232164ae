//! A leader that reaches its recorders, but not its neighbours or its feeder, in virtual time.

use planner::{Options, Placement};
use port::NodeId::{self, Controller, Feeder, Standby};
use sim::{Cluster, Inputs, MILLISECOND, SECOND, Setup, check};

/// One block on each of three controllers, each of which reads the one before.
const MODEL: &str = "
node add(a, b: bool) returns (c: bool); let c = a xor b; tel
node main(a, b, c: bool) returns (x, y, z: bool);
let x = add(a, true); y = add(b, x); z = add(c, y); tel";
const PATIENCE: u64 = 6 * SECOND;

struct Line {
    cluster: Cluster,
    model: lustre::Model,
}

impl Line {
    /// Odd seeds have a file's rows for inputs.
    fn new(seed: u64, has_standby: [bool; 3]) -> Self {
        let model = lustre::load_text("m.lus", MODEL, None).unwrap();
        let graph = flatten::flatten(&model).unwrap();
        let placement =
            Placement::numbered(3, (0..graph.blocks.len() as u32).map(|it| it % 3).collect());
        let plan = planner::plan(&graph, &placement, &Options::default()).unwrap();
        let rows = random_models::Case::new(seed).inputs(&model.inputs(), 10_000);
        let inputs = if seed.is_multiple_of(2) { Inputs::Live(rows) } else { Inputs::File(rows) };
        let setup = Setup { inputs, tick_limit: None, ..Setup::standard(seed, vec![]) };
        let mut cluster =
            Cluster::with_some_standbys(plan.programs, setup, |it| has_standby[it as usize]);
        cluster.run_to(100, PATIENCE).unwrap();
        Self { cluster, model }
    }

    fn part(&mut self, one: NodeId, other: NodeId) {
        self.cluster.cut(one, other);
        self.cluster.cut(other, one);
    }

    fn epochs(&self) -> [u64; 3] {
        [0, 1, 2].map(|it| self.cluster.health(it).unwrap().summary.latest.counter)
    }

    #[track_caller]
    fn assert_no_takeover(&mut self) {
        let before = self.epochs();
        self.cluster.run_for(5 * PATIENCE).unwrap();
        assert_eq!(self.epochs(), before);
    }

    #[track_caller]
    fn assert_goes_on(&mut self) {
        self.cluster.run_on(200, 2 * PATIENCE).unwrap();
        self.assert_no_takeover();
        assert!(self.cluster.slowest_hz(2 * SECOND).unwrap() > 48.0);
        check::equals_reference(&self.cluster, &self.model).unwrap();
    }
}

#[test]
fn a_leader_that_is_cut_off_from_a_neighbour_either_way_is_replaced() {
    for seed in 0..12 {
        let has_standby = [[true; 3], [true, false, false], [false, true, false]];
        let mut line = Line::new(seed, has_standby[seed as usize / 4]);
        match seed % 4 {
            0 => line.cluster.cut(Controller(0), Controller(1)),
            1 => line.cluster.cut(Controller(1), Controller(0)),
            _ => line.part(Controller(0), Controller(1)),
        }
        line.assert_goes_on();
    }
}

#[test]
fn a_leader_whose_feeder_is_paused_is_replaced() {
    for seed in 0..4 {
        let mut line = Line::new(seed, [true; 3]);
        line.cluster.pause(Feeder(0), true);
        line.assert_goes_on();
    }
}

#[test]
fn the_two_ends_of_a_cut_do_not_keep_moving_together_to_another_cut() {
    for seed in 0..12 {
        let mut line = Line::new(seed, [true; 3]);
        line.part(Controller(0), Controller(1));
        line.part(Standby(0), Standby(1));
        line.cluster.run_on(200, 5 * PATIENCE).unwrap();
        line.assert_goes_on();
    }
}

#[test]
fn nothing_moves_if_the_standby_is_no_better_off() {
    let faults: [fn(&mut Line); 4] = [
        |it| [Controller(1), Standby(1)].into_iter().for_each(|node| it.cluster.pause(node, true)),
        |it| [Feeder(0), Feeder(1)].into_iter().for_each(|node| it.cluster.pause(node, true)),
        |it| {
            for one in [Controller(0), Standby(0)] {
                [Controller(1), Standby(1)].into_iter().for_each(|other| it.part(one, other));
            }
        },
        |it| {
            it.part(Controller(0), Controller(1));
            it.part(Standby(0), Controller(1));
            it.cluster.kill(Standby(1));
        },
    ];
    for seed in 0..16 {
        let mut line = Line::new(seed, [true; 3]);
        let before = line.epochs();
        faults[seed as usize / 2 % 4](&mut line);
        line.assert_no_takeover();
        // Nor as the fault ends, at whatever moment of their rounds.
        line.cluster.run_for(seed * 31 * MILLISECOND).unwrap();
        line.cluster.wake_all();
        line.cluster.mend_cuts();
        line.cluster.run_on(200, 2 * PATIENCE).unwrap();
        // A standby that has woken first may lead, until it gives the lead back.
        if line.cluster.health(1).unwrap().summary.stands_by {
            let away = line.epochs()[1];
            line.cluster.run_for(6 * PATIENCE).unwrap();
            assert!(
                !line.cluster.health(1).unwrap().summary.stands_by && line.epochs()[1] == away + 1
            );
        }
        let settled = line.epochs();
        line.assert_goes_on();
        assert_eq!(line.epochs(), settled, "seed {seed}");
        assert_eq!([0, 2].map(|it| line.epochs()[it]), [before[0], before[2]], "seed {seed}");
    }
}

#[test]
fn a_dead_neighbour_does_not_hide_a_cut_from_another() {
    let mut line = Line::new(0, [false, true, false]);
    line.cluster.kill(Controller(2));
    line.part(Controller(0), Controller(1));
    line.cluster.run_for(PATIENCE).unwrap();
    assert!(line.cluster.health(1).unwrap().summary.stands_by);
    line.assert_no_takeover();
}

impl Line {
    /// Its middle controller's standby leads, since the home is cut off from a neighbour.
    fn with_a_cut_home() -> Self {
        let mut line = Line::new(0, [false, true, false]);
        line.part(Controller(0), Controller(1));
        line.assert_goes_on();
        line
    }

    /// Pauses that standby from so long after one of its triggers. Returns how many it has slept through.
    fn pause_standby(&mut self, after_ms: u64, length_ms: u64) -> u64 {
        let report = |it: &mut Self| {
            let summary = |it: &Self| it.cluster.health_of(Standby(1)).unwrap().summary;
            let last = summary(it).triggers;
            while summary(it).triggers == last {
                it.cluster.run_for(MILLISECOND / 4).unwrap();
            }
            (summary(it).triggers, it.cluster.now_ns())
        };
        let (first, began_ns) = report(self);
        self.cluster.run_for(after_ms * MILLISECOND).unwrap();
        self.cluster.pause(Standby(1), true);
        self.cluster.run_for(length_ms * MILLISECOND).unwrap();
        self.cluster.wake_all();
        let (last, ended_ns) = report(self);
        self.cluster.run_for(SECOND * 2 / 5).unwrap();
        (ended_ns - began_ns + 10 * MILLISECOND) / (20 * MILLISECOND) - (last - first)
    }
}

#[test]
fn an_instance_that_is_cut_off_is_not_elected_for_the_short_stalls_of_its_leader() {
    let mut line = Line::with_a_cut_home();
    let before = line.epochs();
    for _ in 0..20 {
        assert_eq!(line.pause_standby(8, 22), 1);
    }
    assert_eq!(line.epochs(), before);
    for _ in 0..60 {
        line.cluster.pause(Standby(1), true);
        line.cluster.run_for(13 * MILLISECOND).unwrap();
        line.cluster.wake_all();
        line.cluster.run_for(SECOND / 5).unwrap();
    }
    assert_eq!(line.epochs(), before);
}

#[test]
fn a_pause_as_short_ends_a_lead_only_if_it_takes_two_triggers() {
    let outcomes = Vec::from_iter((0..20).map(|after_ms| {
        let mut line = Line::with_a_cut_home();
        let before = line.epochs();
        (line.pause_standby(after_ms, 22), line.epochs() != before)
    }));
    assert!(
        outcomes.contains(&(2, true)) && outcomes.iter().all(|it| it.0 == 2 || !it.1),
        "{outcomes:?}"
    );
}

/// Only the third recorder then hears both instances of a controller.
#[test]
fn a_cut_between_two_hosts_that_have_recorders_and_each_others_standbys_ends_in_a_takeover() {
    for seed in 0..6 {
        let mut line = Line::new(seed, [true; 3]);
        let host = |it: u32| {
            [Controller(it), Standby(1 - it), NodeId::Recorder { zone: 0, seat: it as u8 }]
        };
        for one in host(0) {
            host(1).into_iter().for_each(|other| line.part(one, other));
        }
        line.cluster.run_on(200, 5 * PATIENCE).unwrap();
        line.assert_goes_on();
    }
}
