use super::*;
use Presence::{Faulty, OutOfReach, Silent, Sound};
use planner::hosts::{Host, Standby};
use planner::topology::{Adjacency, Topology};
use planner::{Conditions, Hosts};
use proptest::prelude::*;

const PATIENCE: u64 = 60;

/// Hosts in these domains with two controllers each, and then spares in those.
fn arrangement(working: &[u32], spares: &[u32]) -> Arrangement {
    let host = |(at, &domain)| Host {
        domain,
        standby: Standby::Elsewhere,
        is_spare: at >= working.len(),
        ..Host::ample(&format!("h{at}"))
    };
    let count = 2 * working.len() as u32;
    let hosts = Hosts {
        hosts: working.iter().chain(spares).enumerate().map(host).collect(),
        of_controller: (0..count).map(|it| it / 2).collect(),
        ..Hosts::default()
    };
    let line = Adjacency::from_links(count as usize, (1..count).map(|to| (to - 1, to)));
    Arrangement {
        options: Default::default(),
        numbers: (10..).take(hosts.hosts.len()).collect(),
        topology: Topology::new(&line, &hosts, &Conditions::default()),
        controllers: (0..count).map(|it| format!("c{it}")).collect(),
        hosts,
    }
}

fn seats(Arrangement { topology, .. }: &Arrangement) -> Vec<[u32; 3]> {
    topology.seats.iter().map(|it| it.map(|it| topology.segments[it as usize].host)).collect()
}

/// The hosts of each controller's home and standby.
fn pairs(Arrangement { topology, .. }: &Arrangement) -> Vec<[u32; 2]> {
    let pair = |&home: &u32| [home, topology.standbys[home as usize].unwrap()];
    let hosts = |pair: [u32; 2]| pair.map(|it| topology.segments[it as usize].host);
    topology.segment_of.iter().map(pair).map(hosts).collect()
}

/// Calls the roll once a second.
struct Rig {
    warden: Warden,
    running: Arrangement,
    wired: BTreeSet<u32>,
    second: u64,
}

impl Rig {
    fn new(working: &[u32], spares: &[u32]) -> Self {
        let warden = Warden::new(Duration::from_secs(PATIENCE));
        Self { warden, running: arrangement(working, spares), wired: BTreeSet::new(), second: 0 }
    }

    /// The last decision of so many seconds, or the first with a repair.
    fn run(&mut self, seconds: u64, roll: &[Presence]) -> Decision {
        let mut decision = Decision::default();
        for _ in 0..seconds {
            self.second += 1;
            let now = Duration::from_secs(self.second);
            decision = self.warden.step((&self.running, &self.wired), roll, now);
            if decision.repair.is_some() {
                break;
            }
        }
        decision
    }

    fn repair(&mut self, roll: &[Presence]) {
        self.running = self.run(PATIENCE + 1, roll).repair.expect("a repair").arrangement;
    }

    #[track_caller]
    fn assert_only_alarm(&mut self, roll: &[Presence], words: &str) {
        let Decision { alarms, repair, .. } = self.run(3 * PATIENCE, roll);
        assert!(repair.is_none() && alarms.iter().any(|it| it.contains(words)), "{alarms:?}");
    }
}

const FIRST_SILENT: [Presence; 4] = [Silent, Sound, Sound, Sound];

#[test]
fn a_silent_host_is_an_alarm_at_once_and_is_relieved_only_after_the_set_time() {
    let mut rig = Rig::new(&[0, 1, 2], &[0]);
    assert!(rig.run(5, &[Sound; 4]).alarms.is_empty());
    assert_eq!(
        Vec::from_iter(rig.run(1, &FIRST_SILENT).alarms),
        ["host h0 is silent, with 1 recorder and 4 instances of controllers"]
    );
    assert!(rig.run(PATIENCE - 1, &FIRST_SILENT).repair.is_none());
    rig.running = rig.run(1, &FIRST_SILENT).repair.unwrap().arrangement;
    assert_eq!(seats(&rig.running), [[3, 1, 2]]);
    assert_eq!(pairs(&rig.running), [[1, 3], [1, 3], [1, 2], [1, 2], [2, 3], [2, 3]]);
    let after = rig.run(3 * PATIENCE, &FIRST_SILENT);
    assert!(after.alarms.is_empty() && after.repair.is_none(), "{after:?}");
}

#[test]
fn a_silence_begins_again_after_a_sign_of_life_or_a_pause_of_the_warden() {
    for sign in [Some(Sound), Some(OutOfReach), None] {
        let mut rig = Rig::new(&[0, 1, 2], &[0]);
        rig.run(PATIENCE - 1, &FIRST_SILENT);
        match sign {
            Some(sign) => _ = rig.run(1, &[sign, Sound, Sound, Sound]),
            None => rig.second += LONGEST_GAP.as_secs(),
        }
        assert!(rig.run(PATIENCE, &FIRST_SILENT).repair.is_none(), "{sign:?}");
        assert!(rig.run(1, &FIRST_SILENT).repair.is_some(), "{sign:?}");
    }
}

#[test]
fn one_late_answer_of_another_host_does_not_put_a_repair_off() {
    let mut rig = Rig::new(&[0, 1, 2], &[0]);
    rig.run(PATIENCE, &FIRST_SILENT);
    assert!(rig.run(1, &[Silent, OutOfReach, Sound, Sound]).repair.is_none());
    assert!(rig.run(1, &FIRST_SILENT).repair.is_some());
}

#[test]
fn a_warden_that_may_be_cut_off_only_raises_the_alarm_and_counts_afresh_afterwards() {
    let mut rig = Rig::new(&[0, 1, 2], &[0, 1]);
    rig.assert_only_alarm(&[Silent; 5], "two recorders of zone 0");
    rig.assert_only_alarm(&[Silent, Silent, Sound, Sound, Sound], "two recorders of zone 0");
    rig.assert_only_alarm(
        &[Silent, Sound, Sound, Sound, OutOfReach],
        "h4 runs and does not answer",
    );
    assert!(rig.run(PATIENCE, &[Silent, Sound, Sound, Sound, Sound]).repair.is_none());
}

#[test]
fn a_doubt_ends_no_alarm_and_is_an_alarm_itself_only_once_it_has_lasted() {
    let mut rig = Rig::new(&[0, 1, 2], &[0]);
    let (known, doubt) = (rig.run(1, &FIRST_SILENT).alarms, [Silent, OutOfReach, Sound, Sound]);
    assert_eq!(rig.run(2, &doubt).alarms, known);
    let later = rig.run(1, &doubt).alarms;
    assert!(later.is_superset(&known) && later.len() == 2, "{later:?}");
}

#[test]
fn a_relieved_host_is_listed_as_a_spare_only_once_it_is_back() {
    let mut rig = Rig::new(&[0, 1, 2], &[0]);
    rig.repair(&FIRST_SILENT);
    assert_eq!(rig.run(1, &FIRST_SILENT).spares, Some(vec![]));
    assert_eq!(rig.run(1, &[Sound; 4]).spares, Some(vec!["h0".into()]));
}

#[test]
fn a_spare_that_is_silent_faulty_or_beside_a_partner_takes_no_recorder() {
    let no_spare = "no spare can take a recorder of zone 0 from host h0";
    for (domain, spare) in [(0, Silent), (0, Faulty), (1, Sound)] {
        let mut rig = Rig { wired: (0..6).collect(), ..Rig::new(&[0, 1, 2], &[domain]) };
        rig.assert_only_alarm(&[Silent, Sound, Sound, spare], no_spare);
    }
    let mut rig = Rig { wired: (0..6).collect(), ..Rig::new(&[0, 1, 2], &[0]) };
    rig.running.hosts.hosts[3].disk_mb_s = 0.0;
    rig.assert_only_alarm(&FIRST_SILENT, no_spare);
}

#[test]
fn a_wired_controller_stays_with_its_hosts_and_keeps_the_alarm_up() {
    let mut rig = Rig { wired: [0, 5].into(), ..Rig::new(&[0, 1, 2], &[0]) };
    rig.repair(&FIRST_SILENT);
    assert_eq!(pairs(&rig.running), [[1, 0], [1, 3], [1, 2], [1, 2], [2, 3], [2, 0]]);
    rig.assert_only_alarm(&FIRST_SILENT, "such as c5 are wired to host h0");
}

#[test]
fn nothing_is_repaired_while_a_controller_runs_nowhere() {
    let mut rig = Rig::new(&[0, 1, 2], &[0]);
    rig.running.topology.standbys.fill(None);
    rig.assert_only_alarm(&FIRST_SILENT, "no host of controller c0 answers");
}

#[test]
fn a_spare_serves_one_dead_host_and_a_host_that_returns_empty_is_a_spare() {
    let mut rig = Rig::new(&[0, 1, 2], &[3]);
    rig.repair(&FIRST_SILENT);
    rig.assert_only_alarm(&[Silent, Silent, Sound, Sound], "no spare can take");
    rig.repair(&[Sound, Silent, Sound, Sound]);
    assert_eq!(seats(&rig.running), [[3, 0, 2]]);
}

#[test]
fn the_rest_after_a_failed_change_doubles() {
    let mut rig = Rig::new(&[0, 1, 2], &[0]);
    rig.run(PATIENCE + 1, &FIRST_SILENT).repair.unwrap();
    for times in [1, 2, 4] {
        rig.warden.note_outcome(false, Duration::from_secs(rig.second));
        assert!(rig.run(times * PATIENCE - 1, &FIRST_SILENT).repair.is_none());
        assert!(rig.run(1, &FIRST_SILENT).repair.is_some());
    }
}

#[test]
fn a_spare_that_has_made_a_repair_fail_waits_for_the_others() {
    let mut rig = Rig::new(&[0, 1, 2], &[0, 3]);
    for spare in [13, 14, 13] {
        let repair = rig.run(PATIENCE + 1, &[Silent, Sound, Sound, Sound, Sound]).repair.unwrap();
        assert_eq!(repair.spares, [spare].into());
        rig.warden.blame(spare);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn only_a_silent_hosts_recorders_and_unwired_instances_move_and_they_stay_apart(
        more in prop::collection::vec(0..4u32, 0..12),
        spares in prop::collection::vec(0..5u32, 0..6),
        wired in prop::collection::btree_set(0..30u32, 0..10),
        deaths in prop::collection::vec(prop::collection::vec(any::<prop::sample::Index>(), 1..3), 1..5),
    ) {
        let mut rig = Rig { wired, ..Rig::new(&[&[0, 1, 2], &more[..]].concat(), &spares) };
        let mut roll = vec![Sound; rig.running.numbers.len()];
        for together in deaths {
            together.iter().for_each(|it| *it.get_mut(&mut roll) = Silent);
            let Some(Repair { arrangement: next, .. }) = rig.run(PATIENCE + 1, &roll).repair else { continue };
            let hosts = &rig.running.hosts.hosts;
            let domains = |all: &[u32]| BTreeSet::from_iter(all.iter().map(|&it| hosts[it as usize].domain)).len();
            let is_move = |from: u32, to: u32| {
                roll[from as usize] == Silent && roll[to as usize] == Sound && hosts[to as usize].is_spare
            };
            prop_assert_eq!(&next.numbers, &rig.running.numbers);
            for (old, new) in seats(&rig.running).into_iter().zip(seats(&next)) {
                prop_assert!(old.into_iter().zip(new).all(|(from, to)| from == to || is_move(from, to)));
                prop_assert_eq!(domains(&new), 3);
            }
            for (controller, (old, new)) in (0..).zip(pairs(&rig.running).into_iter().zip(pairs(&next))) {
                prop_assert_eq!(next.topology.zone_of(controller), rig.running.topology.zone_of(controller));
                let segment = &next.topology.segments[next.topology.segment_of[controller as usize] as usize];
                prop_assert!(segment.controllers.contains(&controller));
                prop_assert_eq!(roll[new[0] as usize], Sound);
                if old != new && (roll[old[0] as usize], new) != (Silent, [old[1], old[0]]) {
                    let dead = old[usize::from(old[0] == new[0])];
                    prop_assert!(old.contains(&new[0]) && roll[new[0] as usize] == Sound && is_move(dead, new[1]));
                    prop_assert!(domains(&new) == 2 && !rig.wired.contains(&controller));
                }
            }
            rig.running = next;
            prop_assert!(rig.run(PATIENCE + 1, &roll).repair.is_none());
        }
    }
}
