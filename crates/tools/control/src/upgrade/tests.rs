//! Runs the machine over a model of a deployment, in virtual time. The model checks each action against the truth.

use super::*;
use deploy::api::Away;
use quorum::Lacks;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const SEEDS: u64 = 400;
const LOOK: Duration = Duration::from_millis(200);
const ROLLING: Options =
    Options { is_stop: false, has_drivers: true, patience: Duration::from_secs(30), protocol: 6 };

fn build(version: &str) -> Build {
    Build { version: version.into(), protocol: 6 }
}

struct Machine {
    vitals: Vitals,
    installed: Build,
    silent_until: Duration,
    starting_until: Duration,
    has_new_drivers: bool,
}

struct World {
    dice: SmallRng,
    now: Duration,
    layout: Layout,
    hosts: BTreeMap<u32, Machine>,
    away: BTreeSet<u32>,
    marks: BTreeMap<u32, Away>,
    /// Besides those of unsound hosts. No restart ends them.
    troubles: Vec<Trouble>,
    /// The chance of a fault before each survey, and of each order's failure.
    fault_rate: f64,
    /// When a survey last showed a trouble, once a group has restarted.
    troubled_at: Option<Duration>,
    restarted: Vec<Group>,
}

impl World {
    /// Some domains have both instances of a controller, or two recorders of a zone.
    fn new(seed: u64) -> Self {
        let mut dice = SmallRng::seed_from_u64(seed);
        let (count, domains) = (dice.random_range(3..10), dice.random_range(1..5));
        let mut layout = Layout::default();
        let machine = |boot| Machine {
            vitals: Vitals { build: build("old"), boot, ..Vitals::default() },
            installed: build("new"),
            silent_until: Duration::ZERO,
            starting_until: Duration::ZERO,
            has_new_drivers: false,
        };
        for host in 0..count {
            let (name, domain) = (format!("h{host}"), format!("d{}", host % domains));
            layout.hosts.insert(host, Member { name, domain, lone_controller: None });
        }
        let mut distinct = || {
            let drawn = rand::seq::index::sample(&mut dice, count as usize, 3);
            [0, 1, 2].map(|at| drawn.index(at) as u32)
        };
        layout.zones = vec![distinct(), distinct()];
        layout.pairs =
            (0..6).map(|it| (it, distinct())).map(|(it, [a, b, _])| (it, [a, b])).collect();
        Self {
            hosts: (0..count).map(|it| (it, machine(it.into()))).collect(),
            away: (0..6).filter(|_| dice.random_bool(0.2)).collect(),
            marks: BTreeMap::new(),
            troubles: Vec::new(),
            now: Duration::ZERO,
            fault_rate: 0.0,
            troubled_at: None,
            restarted: Vec::new(),
            dice,
            layout,
        }
    }

    fn install(&mut self, build: &Build) {
        self.hosts.values_mut().for_each(|it| it.installed = build.clone());
    }

    fn begin(&self, options: Options) -> Result<Upgrade, String> {
        let builds = self.hosts.iter().map(|(&host, it)| {
            (host, Builds { running: it.vitals.build.clone(), installed: it.installed.clone() })
        });
        Upgrade::new(self.layout.clone(), &builds.collect(), options, self.now)
    }

    fn is_sound(&self, host: u32) -> bool {
        let it = &self.hosts[&host];
        it.silent_until.max(it.starting_until) <= self.now && it.vitals.build.version != "bad"
    }

    fn leader(&self, controller: u32) -> u32 {
        self.layout.pairs[&controller][usize::from(self.away.contains(&controller))]
    }

    fn boot(&mut self, host: u32, silence: Duration) {
        let (boot, start) = (self.dice.random(), self.dice.random_range(0..5000));
        let it = self.hosts.get_mut(&host).unwrap();
        it.vitals = Vitals { build: it.installed.clone(), boot, ..Vitals::default() };
        it.silent_until = self.now + silence;
        it.starting_until = it.silent_until + Duration::from_millis(start);
        self.marks.retain(|it, by| *by == Away::Switch || self.layout.pairs[it][0] != host);
    }

    /// Kills a host, or cuts it off. Its standbys take over.
    fn strike(&mut self) {
        let host = self.dice.random_range(0..self.hosts.len() as u32);
        let silence = Duration::from_millis(self.dice.random_range(0..50_000));
        match self.dice.random_bool(0.5) {
            true => self.boot(host, silence),
            false => self.hosts.get_mut(&host).unwrap().silent_until = self.now + silence,
        }
        let led = self.layout.pairs.keys().filter(|&&it| self.leader(it) == host);
        self.away = &self.away ^ &led.copied().collect();
    }

    fn look(&mut self) -> Look {
        self.now += LOOK;
        if self.dice.random_bool(self.fault_rate / 10.0) {
            self.strike();
        }
        let answering = self.hosts.iter().filter(|(_, it)| it.silent_until <= self.now);
        let unsound = self.hosts.keys().filter(|&&it| !self.is_sound(it));
        let trouble = |&it| Trouble {
            hosts: [it].into(),
            nodes: BTreeSet::new(),
            loss: Loss::Part,
            text: format!("h{it} is not sound"),
        };
        let look = Look {
            hosts: answering.map(|(&host, it)| (host, it.vitals.clone())).collect(),
            away: self.away.clone(),
            marks: self.marks.clone(),
            troubles: unsound.map(trouble).chain(self.troubles.clone()).collect(),
            unlinked: Vec::new(),
        };
        if look.troubles.len() > self.troubles.len() && !self.restarted.is_empty() {
            self.troubled_at = Some(self.now);
        }
        look
    }

    fn check_is_spare(&self, group: &Group) {
        let domains = BTreeSet::from_iter(group.iter().map(|it| &self.layout.hosts[it].domain));
        assert_eq!(domains.len(), 1, "several domains restart at once");
        let is_left = |host: &&u32| !group.contains(host) && self.is_sound(**host);
        assert!(self.layout.zones.iter().all(|it| it.iter().filter(is_left).count() >= 2));
        assert!(
            self.layout.pairs.keys().all(|&it| is_left(&&self.leader(it))),
            "a leader restarts"
        );
        for (controller, [home, _]) in &self.layout.pairs {
            assert!(
                !group.contains(home) || self.marks.contains_key(controller),
                "a lead may go home"
            );
        }
        assert!(self.troubled_at.is_none_or(|it| self.now >= it + CALM), "it was not calm");
    }

    fn hand_over(&mut self, controller: u32, goal: Instance) {
        if goal == Instance::Home {
            self.away.remove(&controller);
            self.marks.retain(|&it, by| it != controller || *by == Away::Switch);
        } else {
            self.away.insert(controller);
            self.marks.entry(controller).or_insert(Away::Upgrade);
        }
    }

    /// Takes the steps of a calm upgrade, up to and with the first that is `chosen`.
    fn until(&mut self, upgrade: &mut Upgrade, chosen: impl Fn(&Action) -> bool) {
        loop {
            let action = upgrade.step(Event::Looked(self.look()), self.now);
            match &action {
                Action::Look => continue,
                Action::HandOver(goals) => {
                    goals.iter().for_each(|(&it, &goal)| self.hand_over(it, goal))
                }
                _ => {}
            }
            upgrade.step(Event::Done, self.now);
            if chosen(&action) {
                return;
            }
        }
    }

    /// None if the command is killed after `steps`.
    fn run(&mut self, options: Options, steps: usize) -> Option<Result<(), String>> {
        let (mut upgrade, mut action) = (self.begin(options).unwrap(), Action::Look);
        (self.restarted, self.troubled_at) = (Vec::new(), None);
        for _ in 0..steps {
            let fails = self.dice.random_bool(self.fault_rate);
            let outcome = if fails { Event::Failed("an order failed".into()) } else { Event::Done };
            let event = match action {
                Action::Look => Event::Looked(self.look()),
                Action::HandOver(goals) => {
                    for (controller, goal) in goals {
                        assert!(self.is_sound(self.layout.pairs[&controller][goal as usize]));
                        if !fails || self.dice.random_bool(0.5) {
                            self.hand_over(controller, goal);
                        }
                    }
                    outcome
                }
                Action::RestartDrivers(group) => {
                    if !options.is_stop {
                        self.check_is_spare(&group);
                    }
                    for host in group.iter().filter(|_| !fails) {
                        self.hosts.get_mut(host).unwrap().has_new_drivers = true;
                    }
                    outcome
                }
                Action::Restart(builds) => {
                    let group = builds.into_keys().collect();
                    if !options.is_stop {
                        self.check_is_spare(&group);
                        assert!(group.iter().all(|it| self.hosts[it].has_new_drivers));
                    }
                    for &host in &group {
                        if !fails || self.dice.random_bool(0.5) {
                            self.boot(host, LOOK * 2);
                        }
                    }
                    self.restarted.push(group);
                    outcome
                }
                Action::Finish(_) => return Some(Ok(())),
                Action::Halt(cause) => return Some(Err(cause)),
            };
            action = upgrade.step(event, self.now);
        }
        None
    }

    fn finish(&mut self, options: Options) -> Result<(), String> {
        self.run(options, 100_000).expect("the command never ends")
    }

    fn assert_is_upgraded(&self) {
        assert!(
            self.hosts.iter().all(|(&n, it)| it.vitals.build == it.installed && self.is_sound(n))
        );
        assert!(self.marks.values().all(|it| *it == Away::Switch));
        assert!(self.away.iter().eq(self.marks.keys()));
    }
}

#[test]
fn a_calm_upgrade_restarts_the_announced_groups_and_brings_every_lead_home() {
    for seed in 0..SEEDS {
        let mut world = World::new(seed);
        let announced = world.begin(ROLLING).unwrap().groups();
        assert_eq!(world.finish(ROLLING), Ok(()), "seed {seed}");
        assert_eq!(world.restarted, announced);
        world.assert_is_upgraded();
    }
}

#[test]
fn three_sound_domains_take_three_steps() {
    let mut world = World::new((0..).find(|&it| World::new(it).hosts.len() == 6).unwrap());
    world.layout.hosts.iter_mut().for_each(|(host, it)| it.domain = format!("d{}", host % 3));
    world.layout.zones = vec![[0, 1, 2], [3, 4, 5]];
    world.layout.pairs = (0..6).map(|it| (it, [it, (it + 1) % 6])).collect();
    world.finish(ROLLING).unwrap();
    assert_eq!(world.restarted, [[0, 3], [1, 4], [2, 5]].map(Group::from));
}

#[test]
fn an_upgrade_that_is_killed_while_hosts_die_takes_only_spare_hosts_and_ends_when_given_again() {
    let mut halts = 0;
    for seed in 0..SEEDS * 5 {
        let mut world = World::new(seed);
        world.fault_rate = 0.15;
        for _ in 0..4 {
            let steps = world.dice.random_range(0..400);
            halts += u64::from(matches!(world.run(ROLLING, steps), Some(Err(_))));
        }
        (world.fault_rate, world.now) = (0.0, world.now + Duration::from_secs(60));
        assert_eq!(world.finish(ROLLING), Ok(()), "seed {seed}");
        world.assert_is_upgraded();
    }
    assert!(halts > SEEDS);
}

#[test]
fn a_bad_build_gets_no_further_than_one_group_and_the_same_command_takes_it_back() {
    for seed in 0..SEEDS {
        let mut world = World::new(seed);
        // So that the first group is not always the first host's.
        world.hosts.values_mut().for_each(|it| it.installed = build("old"));
        world.hosts.values_mut().skip(seed as usize % 3).for_each(|it| it.installed = build("bad"));
        assert!(world.finish(ROLLING).unwrap_err().contains("is not sound"));
        assert_eq!(world.restarted.len(), 1);
        let bad = world.restarted[0].clone();
        world.install(&build(if seed % 2 == 0 { "old" } else { "mended" }));
        assert_eq!(world.finish(ROLLING), Ok(()), "seed {seed}");
        assert!(world.restarted[0].is_superset(&bad));
        world.assert_is_upgraded();
    }
}

#[test]
fn a_crash_or_a_fall_after_the_first_restart_halts_the_upgrade_at_once() {
    let mishaps: [(fn(&mut Vitals), _); 3] = [
        (|it| it.boot += 1, "host h2 has started again unasked"),
        (|it| it.restarts += 1, "a node of host h2 has ended"),
        (|it| it.falls += 1, "a lamp of host h2 has fallen"),
    ];
    for (mishap, text) in mishaps {
        let mut world = World::new(1);
        world.layout.hosts.values_mut().for_each(|it| it.domain = it.name.clone());
        let mut upgrade = world.begin(ROLLING).unwrap();
        world.until(&mut upgrade, |it| matches!(it, Action::Restart(_)));
        mishap(&mut world.hosts.get_mut(&2).unwrap().vitals);
        let action = upgrade.step(Event::Looked(world.look()), world.now);
        assert!(matches!(&action, Action::Halt(cause) if cause.contains(text)), "{action:?}");
    }
}

#[test]
fn another_protocol_is_refused_by_name_and_is_reached_by_one_stop() {
    for seed in 0..SEEDS {
        let mut world = World::new(seed);
        world.install(&Build { version: "next".into(), protocol: 7 });
        let refusal = world.begin(ROLLING).err().unwrap();
        assert!(refusal.contains("h0 runs protocol 6 and has protocol 7 installed"), "{refusal}");
        let stop = Options { is_stop: true, ..ROLLING };
        assert!(world.begin(stop).err().unwrap().contains("this command speaks protocol 6"));
        assert_eq!(world.finish(Options { protocol: 7, ..stop }), Ok(()));
        assert_eq!(world.restarted, [Group::from_iter(world.hosts.keys().copied())]);
        assert!(world.hosts.values().all(|it| it.has_new_drivers));
        world.assert_is_upgraded();
    }
}

#[test]
fn a_host_that_the_streams_cannot_do_without_is_refused() {
    let mut world = World::new(1);
    world.layout.hosts.get_mut(&1).unwrap().lone_controller = Some("west".into());
    assert!(world.begin(ROLLING).err().unwrap().contains("h1 restarts, since west has no standby"));
    world.hosts.get_mut(&1).unwrap().installed = build("old");
    assert!(world.begin(ROLLING).is_ok());
    world.layout.zones[1] = [0, 2, 2];
    assert!(world.begin(ROLLING).err().unwrap().contains("two recorders of zone 1"));
}

const STOP: Options = Options { is_stop: true, ..ROLLING };

#[test]
fn a_fall_in_the_first_group_halts_the_upgrade_if_that_group_was_sound() {
    let mut world = World::new(1);
    let mut upgrade = world.begin(ROLLING).unwrap();
    world.until(&mut upgrade, |it| matches!(it, Action::RestartDrivers(_)));
    world.hosts.get_mut(&0).unwrap().vitals.falls += 1;
    let action = upgrade.step(Event::Looked(world.look()), world.now);
    assert_eq!(action, Action::Halt("a lamp of host h0 has fallen".into()));
}

#[test]
fn homes_that_were_switched_away_are_away_after_an_upgrade_that_was_interrupted_or_has_no_steps() {
    for seed in 0..SEEDS {
        let mut world = World::new(seed);
        world.marks = world.away.iter().map(|&it| (it, Away::Switch)).collect();
        let (switched, steps) = (world.away.clone(), world.dice.random_range(0..200));
        world.run(ROLLING, steps);
        world.now += Duration::from_secs(60);
        for _ in 0..2 {
            assert_eq!(world.finish(ROLLING), Ok(()), "seed {seed}");
            assert_eq!(world.away, switched);
        }
        world.assert_is_upgraded();
    }
}

#[test]
fn a_stop_that_is_killed_or_fails_at_any_step_restarts_every_driver_when_given_again() {
    for seed in 0..SEEDS {
        let mut world = World::new(seed);
        world.fault_rate = 0.15;
        world.run(STOP, seed as usize % 10);
        (world.fault_rate, world.now) = (0.0, world.now + Duration::from_secs(60));
        assert_eq!(world.finish(STOP), Ok(()), "seed {seed}");
        assert!(world.hosts.values().all(|it| it.has_new_drivers), "seed {seed}");
    }
}

#[test]
fn a_stop_waits_only_for_what_it_may_have_broken() {
    let trouble = |loss| Trouble {
        hosts: [1].into(),
        nodes: BTreeSet::new(),
        loss,
        text: "h1 is in trouble".into(),
    };
    // Whether the command succeeds that has seen the trouble before its first step, and then one that has not.
    let cases = [
        (Loss::Margin, [true, true]),
        (Loss::Part, [true, false]),
        (Loss::Sensors, [true, true]),
        // The hosts report none that is old.
        (Loss::Drivers, [false, false]),
        (Loss::Service, [false, false]),
    ];
    for (loss, outcomes) in cases {
        let mut world = World::new(1);
        world.troubles.push(trouble(loss));
        assert_eq!(outcomes.map(|_| world.finish(STOP).is_ok()), outcomes, "{loss:?}");
    }
}

#[test]
fn a_stop_halts_if_a_driver_does_not_come_back() {
    let mut world = World::new(1);
    let lack = |world: &mut World, lamps| {
        world.hosts.get_mut(&1).unwrap().vitals.lacks = [(0, Lacks { inputs: 0, lamps })].into();
    };
    lack(&mut world, 1);
    let mut upgrade = world.begin(STOP).unwrap();
    world.until(&mut upgrade, |it| matches!(it, Action::Restart(_)));
    (0..world.hosts.len()).for_each(|host| world.boot(host as u32, LOOK));
    lack(&mut world, 2);
    world.until(&mut upgrade, |it| matches!(it, Action::RestartDrivers(_)));
    let mut actions =
        core::iter::repeat_with(|| upgrade.step(Event::Looked(world.look()), world.now));
    let halt = Action::Halt("host h1 lacks a driver that it had before".into());
    assert_eq!(actions.find(|it| *it != Action::Look), Some(halt));
}

#[test]
fn a_dead_sensor_does_not_hold_up_a_rolling_upgrade() {
    let mut world = World::new(1);
    world.troubles.push(Trouble {
        hosts: [2].into(),
        nodes: BTreeSet::new(),
        loss: Loss::Sensors,
        text: "no reading".into(),
    });
    assert_eq!(world.finish(ROLLING), Ok(()));
    world.assert_is_upgraded();
}

#[test]
fn no_step_is_taken_while_a_link_of_a_host_that_leads_is_cut() {
    let mut world = World::new(1);
    world.layout.hosts.values_mut().for_each(|it| it.domain = it.name.clone());
    (world.layout.pairs, world.away) = ([(0, [0, 1]), (1, [1, 2])].into(), BTreeSet::new());
    world.troubles.push(Trouble {
        hosts: [0, 1].into(),
        nodes: BTreeSet::new(),
        loss: Loss::Part,
        text: "it is cut".into(),
    });
    assert_eq!(world.finish(ROLLING), Err("it is cut".into()));
    assert!(world.away.is_empty() && world.restarted.is_empty());
}

#[test]
fn an_old_trouble_excuses_no_other_node_of_its_host() {
    let down = |name: &str| Trouble {
        hosts: [1].into(),
        nodes: [name.into()].into(),
        loss: Loss::Part,
        text: format!("{name} is down"),
    };
    let mut world = World::new(1);
    world.troubles = vec![down("feed-1")];
    let mut upgrade = world.begin(STOP).unwrap();
    world.until(&mut upgrade, |it| matches!(it, Action::Restart(_)));
    (0..world.hosts.len()).for_each(|host| world.boot(host as u32, LOOK));
    world.troubles.push(down("rec-0b"));
    world.until(&mut upgrade, |it| matches!(it, Action::RestartDrivers(_)));
    let mut actions =
        core::iter::repeat_with(|| upgrade.step(Event::Looked(world.look()), world.now));
    assert_eq!(actions.find(|it| *it != Action::Look), Some(Action::Halt("rec-0b is down".into())));
}
