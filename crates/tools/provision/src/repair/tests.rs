use super::*;
use crate::Arrangement;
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

/// Calls the roll once a second.
struct Rig {
    warden: Warden,
    staff: Staff,
    second: u64,
}

impl Rig {
    fn new(working: &[u32], spares: &[u32]) -> Self {
        let staff = Staff::new(arrangement(working, spares), BTreeSet::new());
        Self { warden: Warden::new(Duration::from_secs(PATIENCE)), staff, second: 0 }
    }

    /// The last decision of so many seconds, or the first with a repair.
    fn run(&mut self, seconds: u64, roll: &[Presence]) -> Decision {
        let mut decision = Decision::default();
        for _ in 0..seconds {
            self.second += 1;
            let now = Duration::from_secs(self.second);
            decision = self.warden.step(&self.staff, roll, now);
            if !decision.repairs.is_empty() {
                break;
            }
        }
        decision
    }

    fn make(&mut self, Repair { dead, spare }: Repair) {
        self.staff.machines.swap(dead, spare);
        self.warden.note_repair(self.staff.plan.numbers[dead]);
    }

    fn repair(&mut self, roll: &[Presence]) -> Repair {
        let repair = self.run(PATIENCE + 1, roll).repairs[0];
        self.make(repair);
        repair
    }

    #[track_caller]
    fn assert_only_alarm(&mut self, roll: &[Presence], words: &str) {
        let Decision { alarms, repairs, .. } = self.run(3 * PATIENCE, roll);
        assert!(repairs.is_empty() && alarms.iter().any(|it| it.contains(words)), "{alarms:?}");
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
    assert!(rig.run(PATIENCE - 1, &FIRST_SILENT).repairs.is_empty());
    let repairs = rig.run(1, &FIRST_SILENT).repairs;
    assert_eq!(repairs, [Repair { dead: 0, spare: 3 }]);
    rig.make(repairs[0]);
    let after = rig.run(3 * PATIENCE, &[Sound, Sound, Sound, Silent]);
    assert!(after.alarms.is_empty() && after.repairs.is_empty(), "{after:?}");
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
        assert!(rig.run(PATIENCE, &FIRST_SILENT).repairs.is_empty(), "{sign:?}");
        assert!(!rig.run(1, &FIRST_SILENT).repairs.is_empty(), "{sign:?}");
    }
}

#[test]
fn one_late_answer_of_another_host_does_not_put_a_repair_off() {
    let mut rig = Rig::new(&[0, 1, 2], &[0]);
    rig.run(PATIENCE, &FIRST_SILENT);
    assert!(rig.run(1, &[Silent, OutOfReach, Sound, Sound]).repairs.is_empty());
    assert!(!rig.run(1, &FIRST_SILENT).repairs.is_empty());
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
    assert!(rig.run(PATIENCE, &[Silent, Sound, Sound, Sound, Sound]).repairs.is_empty());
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
fn a_moved_host_gets_the_whole_time_to_answer_on_its_new_machine() {
    let (mut rig, roll) = (Rig::new(&[0, 1, 2], &[0, 0]), [Silent, Sound, Sound, Silent, Sound]);
    rig.repair(&[Silent, Sound, Sound, Sound, Sound]);
    assert_eq!(rig.run(PATIENCE, &roll).spares, Some(vec!["h4".into()]));
    assert_eq!(rig.run(1, &roll).repairs, [Repair { dead: 0, spare: 4 }]);
}

#[test]
fn a_spare_that_is_silent_faulty_or_beside_a_partner_takes_no_recorder() {
    let no_spare = "no spare can take the place of host h0";
    for (domain, spare) in [(0, Silent), (0, Faulty), (1, Sound)] {
        Rig::new(&[0, 1, 2], &[domain]).assert_only_alarm(&[Silent, Sound, Sound, spare], no_spare);
    }
    let mut rig = Rig::new(&[0, 1, 2], &[0]);
    rig.staff.machines[3].has_disk = false;
    rig.assert_only_alarm(&FIRST_SILENT, no_spare);
}

#[test]
fn nothing_is_repaired_while_a_controller_runs_nowhere() {
    let mut rig = Rig::new(&[0, 1, 2], &[0]);
    rig.staff.plan.topology.standbys.fill(None);
    rig.assert_only_alarm(&FIRST_SILENT, "no host of controller c0 answers");
}

#[test]
fn a_machine_that_returns_is_a_spare_in_its_own_domain_and_comes_first_for_its_own_host() {
    let mut rig = Rig::new(&[0, 1, 2], &[3, 4]);
    assert_eq!(rig.repair(&[Silent, Sound, Sound, Silent, Sound]).spare, 4);
    assert_eq!(rig.repair(&[Silent, Sound, Sound, Sound, Sound]).spare, 4);
    assert_eq!(rig.staff.machines[0].domain, 0);
}

#[test]
fn the_rest_after_a_failed_repair_doubles() {
    let mut rig = Rig::new(&[0, 1, 2], &[0]);
    assert!(!rig.run(PATIENCE + 1, &FIRST_SILENT).repairs.is_empty());
    for times in [1, 2, 4] {
        rig.warden.note_failure(Duration::from_secs(rig.second));
        assert!(rig.run(times * PATIENCE - 1, &FIRST_SILENT).repairs.is_empty());
        assert!(!rig.run(1, &FIRST_SILENT).repairs.is_empty());
    }
}

#[test]
fn a_spare_that_has_made_a_repair_fail_waits_for_the_others() {
    let mut rig = Rig::new(&[0, 1, 2], &[0, 3]);
    for spare in [13, 14, 13] {
        let repair = rig.run(PATIENCE + 1, &[Silent, Sound, Sound, Sound, Sound]).repairs[0];
        assert_eq!(rig.staff.plan.numbers[repair.spare], spare);
        rig.warden.blame(spare);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn only_a_silent_host_moves_and_only_to_a_sound_spare_that_keeps_its_partners_apart(
        more in prop::collection::vec(0..4u32, 0..12),
        spares in prop::collection::vec(0..5u32, 0..6),
        days in prop::collection::vec(prop::collection::vec(any::<prop::sample::Index>(), 1..3), 1..8),
    ) {
        let mut rig = Rig::new(&[&[0, 1, 2], &more[..]].concat(), &spares);
        let mut roll = vec![Sound; rig.staff.machines.len()];
        for flips in days {
            for it in flips.iter().map(|it| it.index(rig.staff.machines.len())) {
                roll[it] = if roll[it] == Sound { Silent } else { Sound };
            }
            while let Some(&repair @ Repair { dead, spare }) = rig.run(PATIENCE + 1, &roll).repairs.last() {
                prop_assert_eq!([roll[dead], roll[spare]], [Silent, Sound]);
                prop_assert!(rig.staff.plan.hosts.hosts[spare].is_spare);
                rig.make(repair);
                roll.swap(dead, spare);
                let staff = &rig.staff;
                for group in staff.zones().map(Vec::from).chain(staff.pairs().map(|it| it.1)) {
                    let domains = BTreeSet::from_iter(group.iter().map(|&it| staff.machines[it].domain));
                    prop_assert_eq!(domains.len(), group.len());
                }
            }
        }
    }
}
