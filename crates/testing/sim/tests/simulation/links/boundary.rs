//! Two areas of one controller each, a linker beside every instance, and the network between the linkers.

use planner::{Options, Placement};
use port::NodeId;
use protocol::field::{Declared, LinkId, LinkLimit, LinkedInput, Linker, Producer, Saved};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use sim::{Cluster, Driver, Inputs, MILLISECOND, Setup};
use std::time::Duration;

pub const INSTANCES: [NodeId; 2] = [NodeId::Controller(0), NodeId::Standby(0)];
pub const SOURCE: usize = 0;
pub const READER: usize = 1;
pub const LIMIT_MS: u64 = 400;
const LIMIT: LinkLimit = LinkLimit { oldest_ms: 500, same_tick_ms: LIMIT_MS };
const STEP_MS: u64 = 4;

/// Each area's sensor `clock` reads the true time, so a value of `time` says how old it really is.
const MODELS: [&str; 2] = [
    "node main(clock: int) returns (time, count: int; train: bool);
     let time = clock; count = (if clock < 0 then 0 else 1) + (0 -> pre count); train = count mod HEADWAY = 0; tel",
    "node main(time, count: int; train: bool; clock: int; time_valid, count_valid, train_valid: bool)
     returns (shown: int); let shown = time; tel",
];
const SAFE: [u64; 3] = [0, 0, 1];
const CLOCK: usize = 3;
const FIRST_FLAG: usize = 4;

pub struct Host {
    driver: Driver,
    linker: Linker,
    /// Its linker alone.
    pub is_paused: bool,
    pub is_frozen: bool,
    /// Of the cells that are sent to it.
    pub loss: f64,
    /// A host whose cells never reach it.
    pub deaf_to: Option<usize>,
    pub damage: f64,
    pub delay_ms: std::ops::Range<u64>,
    /// A copy of each cell that it sends arrives so much later.
    pub repeat_ms: Option<u64>,
}

pub struct Boundary {
    pub areas: [Cluster; 2],
    /// By area, and then by instance.
    pub hosts: Vec<Host>,
    pub random: SmallRng,
    /// The source's values also show readings from behind a `pre` that are so much older.
    pub lag_ms: u16,
    /// When each cell arrives, its sender and its reader.
    under_way: Vec<(u64, usize, usize, Vec<u8>)>,
}

/// One tick of the reader.
#[derive(Clone, Copy, Debug)]
pub struct Row {
    pub at_ms: u64,
    /// The source's tick, from 1, if that link is valid.
    pub count: Option<u64>,
    pub has_train: bool,
}

fn link(number: usize) -> LinkId {
    LinkId::of(&[number as u8])
}

fn declared(area: usize, input: usize) -> Declared {
    let field = Declared { is_field: true, ..Declared::default() };
    match (area, input) {
        (SOURCE, _) | (_, CLOCK) => field,
        (_, FIRST_FLAG..) => Declared::default(),
        _ => Declared {
            safe: Some(SAFE[input]),
            valid: Some((FIRST_FLAG + input) as u32),
            link_limit: Some(LIMIT),
            ..field
        },
    }
}

fn new_linker(area: usize, nonce: u64) -> Linker {
    let mut linker = Linker::new(nonce);
    let input =
        |number| LinkedInput { number, link: link(number), safe: SAFE[number], is_real: false };
    let trunk = (area == READER).then(|| (0..3).map(input).collect());
    linker.configure((0..3).filter(|_| area == SOURCE).map(link), trunk.into_iter(), LIMIT);
    linker
}

impl Boundary {
    /// It has run for two seconds.
    pub fn new(seed: u64) -> Self {
        Self::with_a_train_every(50, seed)
    }

    pub fn with_a_train_every(ticks: u64, seed: u64) -> Self {
        let areas = [SOURCE, READER].map(|area| {
            let model = MODELS[area].replace("HEADWAY", &ticks.to_string());
            let graph =
                flatten::flatten(&lustre::load_text("m.lus", &model, None).unwrap()).unwrap();
            let plan = planner::plan(
                &graph,
                &Placement::numbered(1, vec![0; graph.blocks.len()]),
                &Options::default(),
            );
            let inputs = Inputs::Live(vec![vec![0; graph.inputs.len()]]);
            let setup = Setup {
                inputs,
                tick_limit: None,
                ..Setup::standard(2 * seed + area as u64, vec![])
            };
            let mut cluster = Cluster::with_standbys(plan.unwrap().programs, setup, true);
            let linked = Vec::from_iter((0..3).filter(|_| area == SOURCE));
            cluster.declare_links(|input| declared(area, input as usize), &linked);
            cluster
        });
        let mut random = SmallRng::seed_from_u64(seed);
        let hosts = Vec::from_iter((0..4).map(|host| Host {
            driver: areas[host / 2].driver(INSTANCES[host % 2], 0),
            linker: new_linker(host / 2, random.random()),
            is_paused: false,
            is_frozen: false,
            loss: 0.0,
            deaf_to: None,
            damage: 0.0,
            delay_ms: 1..5,
            repeat_ms: None,
        }));
        let mut boundary = Self { areas, hosts, random, lag_ms: 0, under_way: Vec::new() };
        boundary.run(2_000);
        boundary
    }

    pub fn now_ms(&self) -> u64 {
        self.areas[SOURCE].now_ns() / MILLISECOND
    }

    pub fn restart_linker(&mut self, host: usize) {
        self.hosts[host].linker = new_linker(host / 2, self.random.random());
    }

    /// Gives one of the source's hosts a plan without the link `train`.
    pub fn drop_train_link(&mut self, host: usize) {
        self.hosts[host].linker.configure((0..2).map(link), [].into_iter(), LIMIT);
    }

    /// Stops a whole machine with its clock.
    pub fn freeze(&mut self, host: usize, ms: u64) {
        let (area, node) = (host / 2, INSTANCES[host % 2]);
        self.areas[area].pause(node, true);
        self.hosts[host].is_frozen = true;
        self.run(ms);
        self.areas[area].thaw(node, ms * MILLISECOND);
        self.hosts[host].is_frozen = false;
        self.hosts[host].driver.frozen_ns += ms * MILLISECOND;
    }

    pub fn run(&mut self, ms: u64) {
        for _ in 0..ms.div_ceil(STEP_MS) {
            (0..4).for_each(|host| self.turn(host));
            self.areas.iter_mut().for_each(|it| it.run_for(STEP_MS * MILLISECOND).unwrap());
        }
    }

    fn turn(&mut self, host: usize) {
        let (now_ms, mut sent) = (self.now_ms(), Vec::new());
        let Host { driver, linker, is_paused, is_frozen: false, .. } = &mut self.hosts[host] else {
            return;
        };
        let now = driver.clock(now_ms * MILLISECOND);
        if !*is_paused {
            if host / 2 == SOURCE {
                let (lag_ms, lag) = (self.lag_ms, Duration::from_millis(self.lag_ms.into()));
                driver.sample_links(now, |output, saved| {
                    let born = saved.born.and_then(|it| it.checked_sub(lag));
                    linker.send(
                        link(output as usize),
                        Producer::of(b""),
                        Saved { born, lag_ms, ..saved },
                        now,
                    )
                });
            }
            for (_, from, _, cell) in
                self.under_way.extract_if(.., |it| it.2 == host && it.0 <= now_ms)
            {
                linker.hear(from, |_| true, &cell, now);
            }
            linker.show(4, now, |to, cell| sent.push((to, cell)));
            linker.advance(now);
            linker.readings().for_each(|(place, relayed)| driver.relay(place, relayed));
        }
        driver.scan(now_ms * MILLISECOND, |input| {
            (host / 2 == SOURCE || input as usize == CLOCK).then_some(now_ms)
        });
        for (to, mut cell) in sent {
            self.under_way
                .extend(self.hosts[host].repeat_ms.map(|ms| (now_ms + ms, host, to, cell.clone())));
            let (Host { loss, damage, delay_ms, .. }, random) = (&self.hosts[to], &mut self.random);
            if random.random_bool(*damage) {
                let bit = random.random_range(0..8 * cell.len());
                cell[bit / 8] ^= 1 << (bit % 8);
            }
            if !random.random_bool(*loss) && self.hosts[to].deaf_to != Some(host) {
                self.under_way.push((
                    now_ms + random.random_range(delay_ms.clone()),
                    host,
                    to,
                    cell,
                ));
            }
        }
    }

    /// For each new value of the reader's lamp that shows a link's value: its stated age and its true age.
    pub fn lamp_ages_ms(&mut self) -> Vec<[u64; 2]> {
        let (now_ms, mut ages) = (self.now_ms(), Vec::new());
        for Host { driver, .. } in &mut self.hosts[2 * READER..] {
            let now = driver.clock(now_ms * MILLISECOND);
            let mut last = None;
            driver.sample(now, |_, saved| last = Some(saved).filter(|it| it.bits != 0));
            ages.extend(
                last.and_then(|it| Some([(now - it.born?).as_millis() as u64, now_ms - it.bits])),
            );
        }
        ages
    }

    /// The reader's ticks from a time on. It checks all of them against what the source has saved.
    pub fn rows(&self, from_ms: u64) -> Vec<Row> {
        let (outputs, inputs) =
            (&self.areas[SOURCE].saved().outputs, &self.areas[READER].saved().inputs);
        let (mut rows, mut latest) = (Vec::new(), [0; 2]);
        for tick in 0..inputs.iter().map(|it| it.values.len()).min().unwrap() {
            let at_ms = inputs[CLOCK].values[tick];
            let links @ [time, count, _] = [0, 1, 2].map(|link| {
                let (value, is_valid) =
                    (inputs[link].values[tick], inputs[FIRST_FLAG + link].values[tick] == 1);
                assert!(is_valid || value == SAFE[link], "tick {tick} is not valid, and not safe");
                is_valid.then_some(value)
            });
            for (latest, value) in
                latest.iter_mut().zip([time, count]).filter_map(|it| Some((it.0, it.1?)))
            {
                assert!(
                    std::mem::replace(latest, value) <= value,
                    "tick {tick} has an older value after a newer"
                );
            }
            assert!(
                time.is_none_or(|it| at_ms - it <= LIMIT_MS),
                "at {at_ms} ms, tick {tick} has the value of {time:?}"
            );
            for (output, value) in outputs.iter().zip(links) {
                let saved = count.map(|it| output.values.get(it as usize - 1).copied());
                // The last ticks may be on their way to the source's disks.
                assert!(
                    value.zip(saved.flatten()).is_none_or(|it| it.0 == it.1),
                    "tick {tick} mixes two of the source's"
                );
            }
            rows.extend((at_ms >= from_ms).then_some(Row {
                at_ms,
                count,
                has_train: inputs[2].values[tick] == 1,
            }));
        }
        rows
    }
}
