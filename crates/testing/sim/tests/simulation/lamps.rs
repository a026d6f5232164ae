//! One lamp, which the drivers of a controller's two instances can both reach.

use planner::{Options, Placement};
use port::NodeId;
use protocol::field::{Declared, Lamp, Pulse, Role, Wiring};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use sim::{Cluster, Driver, Inputs, MILLISECOND, SECOND, Setup};
use std::time::Duration;

const HOME: usize = 0;
const STANDBY: usize = 1;
const INSTANCES: [NodeId; 2] = [NodeId::Controller(0), NodeId::Standby(0)];
const RECORDERS: [NodeId; 3] = [
    NodeId::Recorder { zone: 0, seat: 0 },
    NodeId::Recorder { zone: 0, seat: 1 },
    NodeId::Recorder { zone: 0, seat: 2 },
];
const RED: u64 = 0;
const GREEN: u64 = 1;
const MAX_AGE: Duration = Duration::from_millis(500);
const MAX_AGE_NS: u64 = MAX_AGE.as_nanos() as u64;
const SCAN_NS: u64 = 10 * MILLISECOND;

struct Gateway {
    driver: Driver,
    pulse: Pulse,
    role: Role,
    lamp: Lamp,
    /// Whether its writes reach the device.
    is_wired: bool,
    /// How long before the age limit it puts the lamp out.
    margin: Duration,
}

#[derive(Clone, Copy, Debug)]
struct Write {
    at_ns: u64,
    by: usize,
    bits: u64,
}

struct Station {
    cluster: Cluster,
    gateways: [Option<Gateway>; 2],
    /// The model copies this reading to the lamp's stream. Without one, it stalls.
    track: Option<u64>,
    writes: Vec<Write>,
    /// When the last green that was on the device is too old, in true time.
    green_until_ns: u64,
}

impl Station {
    /// With a green lamp, which only the home has a gateway for.
    fn new(seed: u64) -> Self {
        let text = "node main(a: int) returns (x: int); let x = a + 0; tel";
        let graph = flatten::flatten(&lustre::load_text("m.lus", text, None).unwrap()).unwrap();
        let placement = Placement::numbered(1, vec![0; graph.blocks.len()]);
        let programs = planner::plan(&graph, &placement, &Options::default()).unwrap().programs;
        let inputs = Inputs::Live(vec![vec![GREEN]]);
        let setup = Setup { inputs, tick_limit: None, ..Setup::standard(seed, vec![]) };
        let mut cluster = Cluster::with_standbys(programs, setup, true);
        cluster.declare(|_| Declared { is_field: true, ..Declared::default() });
        let (gateways, track) = ([None, None], Some(GREEN));
        let mut station = Self { cluster, gateways, track, writes: vec![], green_until_ns: 0 };
        station.start_gateway(HOME);
        station.run(2 * SECOND);
        station
    }

    fn paired(seed: u64) -> Self {
        let mut station = Self::new(seed);
        station.start_gateway(STANDBY);
        assert_eq!(station.run(2 * SECOND), [(HOME, GREEN)], "seed {seed}");
        station
    }

    fn start_gateway(&mut self, side: usize) {
        self.start_gateway_of(side, 1);
    }

    fn start_gateway_of(&mut self, side: usize, place: u64) {
        let driver = self.cluster.driver(INSTANCES[side], 0);
        let lamp = Lamp::new(MAX_AGE, driver.clock(self.cluster.now_ns()));
        let mut pulse = driver.pulse(0);
        pulse.add(0, true, Some(Wiring::of_place(place)));
        self.gateways[side] = Some(Gateway {
            driver,
            pulse,
            role: Role::default(),
            lamp,
            is_wired: true,
            margin: Duration::from_nanos(SCAN_NS),
        });
    }

    fn cut_off(&mut self, side: usize) {
        for recorder in RECORDERS {
            self.cluster.cut(INSTANCES[side], recorder);
            self.cluster.cut(recorder, INSTANCES[side]);
        }
    }

    /// Returns who wrote what meanwhile, without repeats. No green ever outlasts its time.
    fn run(&mut self, duration_ns: u64) -> Vec<(usize, u64)> {
        let first = self.writes.len();
        for _ in 0..duration_ns / SCAN_NS {
            for side in [HOME, STANDBY] {
                self.scan(side);
                self.cluster.run_for(SCAN_NS / 2).unwrap();
                if self.writes.last().is_some_and(|last| last.bits == GREEN) {
                    assert!(self.cluster.now_ns() <= self.green_until_ns + MILLISECOND);
                }
            }
        }
        let mut writes = Vec::from_iter(self.writes[first..].iter().map(|it| (it.by, it.bits)));
        writes.dedup();
        writes
    }

    fn scan(&mut self, side: usize) {
        let Some(Gateway { driver, pulse, role, lamp, is_wired, margin }) =
            &mut self.gateways[side]
        else {
            return;
        };
        let (at_ns, now) = (self.cluster.now_ns(), driver.clock(self.cluster.now_ns()));
        if self.track.is_some() {
            driver.scan(at_ns, |_| self.track);
        }
        pulse.set_margin(*margin);
        *role = driver.role(pulse, now, MAX_AGE).unwrap_or(*role);
        lamp.follow(pulse.view(*role, 0), 0, now);
        driver.sample(now, |_, saved| _ = lamp.accept(saved, now));
        let value = lamp.value(now + *margin);
        let bits = value.map_or(RED, |saved| saved.bits);
        if lamp.begin_write(Some(bits), now) && *is_wired {
            self.writes.push(Write { at_ns, by: side, bits });
            pulse.note_written(0, lamp.acknowledge(Some(bits)).unwrap());
        }
        if let Some(saved) = value.filter(|saved| saved.bits == GREEN && *is_wired) {
            let left = saved.born.unwrap() + MAX_AGE - now;
            self.green_until_ns = self.green_until_ns.max(at_ns + left.as_nanos() as u64);
        }
    }
}

#[test]
fn a_switch_or_a_restart_hands_the_lamp_over_with_no_blink() {
    for seed in 0..20 {
        let mut station = Station::paired(seed);
        for (from, to) in [(HOME, STANDBY), (STANDBY, HOME)] {
            station.cluster.resign(INSTANCES[from]);
            assert_eq!(station.run(3 * SECOND), [(from, GREEN), (to, GREEN)], "seed {seed}");
        }
        station.start_gateway(STANDBY);
        station.start_gateway(HOME);
        assert_eq!(station.run(SECOND), [(HOME, GREEN)], "seed {seed}");

        station.cluster.kill(INSTANCES[HOME]);
        let mut writes = station.run(150 * MILLISECOND);
        station.cluster.start(INSTANCES[HOME]);
        writes.extend(station.run(2 * SECOND));
        assert!(writes.iter().all(|&(_, bits)| bits == GREEN), "seed {seed}: {writes:?}");
        assert_eq!(station.run(SECOND), [(STANDBY, GREEN)], "seed {seed}");
    }
}

#[test]
fn a_lead_goes_home_only_once_the_lamp_has_age_to_spare() {
    for seed in 0..2 {
        let mut station = Station::paired(seed);
        let set_margins = |station: &mut Station, ms| {
            station
                .gateways
                .iter_mut()
                .flatten()
                .for_each(|it| it.margin = Duration::from_millis(ms));
        };
        station.cluster.resign(INSTANCES[HOME]);
        assert_eq!(station.run(3 * SECOND), [(HOME, GREEN), (STANDBY, GREEN)], "seed {seed}");
        set_margins(&mut station, 400);
        assert_eq!(station.run(45 * SECOND), [(STANDBY, GREEN)], "seed {seed}");
        set_margins(&mut station, 250);
        assert_eq!(station.run(2 * SECOND), [(STANDBY, GREEN), (HOME, GREEN)], "seed {seed}");
    }
}

#[test]
fn the_first_value_that_a_new_leader_saves_lights_the_lamp_however_long_the_time_out_is() {
    for seed in 0..20 {
        let mut station = Station::paired(seed);
        if seed % 2 == 1 {
            for stall_ns in [SCAN_NS * 2, SCAN_NS * 3, SCAN_NS * 4] {
                station.cluster.pause(INSTANCES[HOME], true);
                station.run(stall_ns);
                station.cluster.wake_all();
                station.run(SECOND);
            }
        }
        let [(leader, GREEN)] = station.run(SECOND)[..] else { panic!("seed {seed}") };
        station.cluster.kill(INSTANCES[leader]);
        station.run(3 * SCAN_NS);
        let first = station.cluster.saved().made_ns(0).len() as u64;
        let lit = (0..30).find_map(|_| {
            station.run(SCAN_NS);
            let Gateway { driver, lamp, .. } = station.gateways[1 - leader].as_ref()?;
            lamp.value(driver.clock(station.cluster.now_ns()))
        });
        // A new leader makes up several ticks at its first trigger.
        let (made_ns, tick) = (station.cluster.saved().made_ns(0), lit.unwrap().tick);
        let is_first = tick <= first || made_ns[tick as usize] == made_ns[first as usize];
        assert!(is_first, "seed {seed}: {lit:?} after {first} ticks");
    }
}

#[test]
fn a_calm_pair_passes_no_news_of_its_lamp() {
    let mut station = Station::paired(1);
    let told = |station: &Station| station.gateways[STANDBY].as_ref().unwrap().role;
    let first = told(&station);
    for track in [RED, GREEN].repeat(5) {
        station.track = Some(track);
        assert_eq!(station.run(SECOND).last(), Some(&(HOME, track)));
        assert!(told(&station) == first && first.other.has(0));
    }
}

#[test]
fn a_driver_that_cannot_learn_who_leads_writes_red_once() {
    let faults: [fn(&mut Station); 3] = [
        |station| station.cluster.kill(INSTANCES[HOME]),
        |station| station.cluster.pause(INSTANCES[HOME], true),
        |station| station.cut_off(HOME),
    ];
    for (seed, fault) in (0..30).zip(faults.iter().cycle()) {
        let mut station = Station::paired(seed);
        let (first, began_ns) = (station.writes.len(), station.cluster.now_ns());
        fault(&mut station);
        station.run(5 * SECOND);
        station.cluster.wake_all();
        station.run(2 * SECOND);
        let writes = &station.writes[first..];
        let reds = Vec::from_iter(writes.iter().filter(|it| it.bits == RED));
        assert!(matches!(reds[..], [Write { by: HOME, .. }]), "seed {seed}: {reds:?}");
        assert!(writes.iter().all(|it| it.by == STANDBY || it.at_ns < began_ns + MAX_AGE_NS));
        assert_eq!(station.run(SECOND), [(STANDBY, GREEN)]);
    }
}

#[test]
fn a_green_is_not_left_to_a_leader_whose_driver_cannot_write_it() {
    for seed in 0..10 {
        let mut station = Station::paired(seed);
        station.gateways[STANDBY].as_mut().unwrap().is_wired = false;
        station.cluster.resign(INSTANCES[HOME]);
        assert_eq!(station.run(3 * SECOND), [(HOME, GREEN), (HOME, RED)], "seed {seed}");
        assert_eq!(station.run(SECOND), []);
    }
}

#[test]
fn a_green_is_not_left_to_a_leader_whose_driver_has_another_lamp_for_the_stream() {
    for seed in 0..10 {
        let mut station = Station::new(seed);
        station.start_gateway_of(STANDBY, 2);
        let at_start = [(HOME, GREEN), (STANDBY, RED), (HOME, GREEN)];
        assert_eq!(station.run(2 * SECOND), at_start, "seed {seed}");
        station.cluster.resign(INSTANCES[HOME]);
        let writes = station.run(3 * SECOND);
        assert_eq!(writes.iter().filter(|&&it| it == (HOME, RED)).count(), 1, "seed {seed}");
    }
}

#[test]
fn a_new_driver_that_knows_of_no_leader_writes_red_once() {
    for (seed, nodes) in (0..10).zip([&INSTANCES[..], &RECORDERS[1..]].into_iter().cycle()) {
        let mut station = Station::paired(seed);
        nodes.iter().for_each(|&node| station.cluster.pause(node, true));
        station.gateways[HOME] = None;
        station.cluster.run_for(200 * MILLISECOND).unwrap();
        station.writes.clear();
        station.start_gateway(HOME);
        station.run(3 * SECOND);
        assert!(matches!(station.writes[..], [Write { by: HOME, bits: RED, .. }]), "seed {seed}");
        station.cluster.wake_all();
        station.run(3 * SECOND);
        assert!(matches!(station.run(SECOND)[..], [(_, GREEN)]), "seed {seed}");
    }
}

#[test]
fn a_stalled_leader_keeps_writing_red_and_stops_when_it_is_replaced() {
    for seed in 0..10 {
        let mut station = Station::paired(seed);
        station.track = None;
        station.run(3 * SECOND);
        let first = station.writes.len();
        assert_eq!(station.run(SECOND), [(HOME, RED)]);
        assert_eq!(station.writes.len() - first, 100, "seed {seed}");
        station.cut_off(HOME);
        station.track = Some(GREEN);
        station.run(MAX_AGE_NS);
        assert_eq!(station.run(2 * SECOND), [(STANDBY, GREEN)], "seed {seed}");
    }
}

#[test]
fn through_any_faults_two_writers_overlap_for_less_than_the_age_limit() {
    let mut handovers = 0;
    for seed in 0..40 {
        let (mut station, mut random) = (Station::paired(seed), SmallRng::seed_from_u64(seed));
        let mut faults_ns = Vec::new();
        for _ in 0..60 {
            let side = random.random_range(0..2);
            let (cluster, instance) = (&mut station.cluster, INSTANCES[side]);
            faults_ns.push(cluster.now_ns());
            match random.random_range(0..12) {
                0 if cluster.is_up(instance) => cluster.kill(instance),
                1 if cluster.is_up(instance) => cluster.pause(instance, true),
                2 if cluster.is_up(instance) => cluster.resign(instance),
                3 => cluster.cut(RECORDERS[random.random_range(0..3)], instance),
                4 => cluster.pause(RECORDERS[random.random_range(0..3)], true),
                5 => station.cut_off(side),
                6 | 7 => station.track = [None, Some(RED), Some(GREEN)][random.random_range(0..3)],
                _ => heal(&mut station),
            }
            station.run(random.random_range(1..150) * SCAN_NS);
        }
        heal(&mut station);
        station.run(20 * SECOND);
        assert!(matches!(station.run(SECOND)[..], [(_, GREEN)]), "seed {seed}");

        // Each change of writer follows a fault. One driver's first write after that begins an
        // overlap, and the other's last ends it.
        let changes = station.writes.windows(2).filter(|pair| pair[0].by != pair[1].by);
        let changes_ns = Vec::from_iter(changes.map(|pair| pair[1].at_ns));
        for calm in faults_ns.windows(2) {
            let mut within = changes_ns.iter().filter(|at_ns| (calm[0]..calm[1]).contains(at_ns));
            if let (Some(first), Some(last)) = (within.next(), within.next_back()) {
                assert!(last - first <= MAX_AGE_NS + SCAN_NS, "seed {seed}: {first} to {last}");
            }
        }
        handovers += changes_ns.len();
    }
    assert!(handovers > 200, "{handovers}");
}

fn heal(station: &mut Station) {
    station.track = Some(GREEN);
    station.cluster.wake_all();
    station.cluster.mend_cuts();
    for instance in INSTANCES {
        if !station.cluster.is_up(instance) {
            station.cluster.start(instance);
        }
    }
}
