//! A seeded simulator of the control plane, which runs the real coordinator and the real hosts in virtual time.
//! [`Violation`] has the invariants.
//!
//! `SEEDS=100000` tries more seeds, and `SEED=17` shows what happens in one.

mod changes;
mod files;
mod hosts;
mod log;
mod scenarios;
mod world;

use rayon::prelude::*;
use scenarios::*;
use std::cell::Cell;
use world::{Violation, World};

type Scenario = fn(&mut World);

macro_rules! rules {
    ($($(#[$doc:meta])* $rule:ident: $scenario:ident => $violation:ident,)*) => {
        /// The rules that a test can take out. The names in brackets are those of bugs in the journal, which
        /// come back without the rule.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Rule {
            $($(#[$doc])* $rule,)*
        }

        const RULES: &[(Rule, Scenario, Violation)] = &[$((Rule::$rule, $scenario, Violation::$violation),)*];
    };
}

rules! {
    /// Hosts are told to switch only once the recorders have decided.
    DecideFirst: crashes => UndecidedPlan,
    /// A proposal with no answer may have been decided.
    UnknownOutcome: crashes => WrongOutcome,
    /// A change needs two recorders of each zone.
    EnoughHosts: dead_host => Unsettled,
    /// Two recorders have the takeover before the decision.
    TwoKeepers: lost_keeper => Unsettled,
    /// A host that copies history must show that it lives (n-change-waits-for-a-silent-host).
    Probe: single_fault => Unsettled,
    /// The decider is a recorder that has answered (d5-first-recorder-down).
    LiveDecider: single_fault => Unsettled,
    /// A host that the change has left behind is released too.
    ReleaseAll: single_fault => NeedlessHold,
    /// A host ignores a step that a later one has overtaken.
    Rounds: dead_host => NeedlessHold,
    /// Controllers are told of a hold that is renewed after it has lapsed.
    ShowAgain: dead_host => UnseenHold,
    /// The leases belong to one change (d2-overlapping-changes).
    Owner: dead_host => Unsettled,
    /// A second change waits while the first holds (d2-overlapping-changes).
    WaitForHold: dead_host => Unsettled,
    /// The last volumes count only beside a recorder that waits (d2-overlapping-changes).
    KeeperWaits: single_fault => Unsettled,
    /// A host that was primed for another attempt stages the plan again.
    OwnOpening: missed_attempt => WrongOpening,
    /// A host that has failed to write its opening ahead writes it at the switch.
    WriteAgain: missed_attempt => WrongOpening,
    /// A dead coordinator's leases end.
    LeasesLapse: crashes => Unsettled,
    /// A host learns of a decision from its own recorders.
    AskOwnRecorders: crashes => Unsettled,
    /// A host follows only a later plan than its own.
    OnlyLater: crashes => OlderPlan,
    /// A host that cannot switch tries again (n-change-waits-for-a-silent-host).
    FollowAgain: crashes => HostEnds,
    /// A host starts on a full disk (n-full-disk-keeps-controllers-down).
    StartOnFullDisk: crashes => HostEnds,
    /// Only a host that had no part in a change makes that plan's stores afterwards.
    OnlyAbsentFound: one_bad_disk => LostDiskCounts,
    /// It does not if it has been wiped (h11-wiped-host-counts-as-whole).
    WipedDoNotFound: wiped_and_forgotten => LostDiskCounts,
    /// Nor does it if it has been put back (n-absent-host-put-back-counts-as-whole).
    RestoredDoNotFound: many_bad_disks => LostDiskCounts,
    /// Nor does it if its own record shows that it has run the plan (n-damaged-plan-empties-a-store).
    NoSecondStore: damaged_plan => LostDiskCounts,
    /// Neighbours remember a host's first disk (n-first-recorder-counts-as-lost).
    FirstDisk: many_bad_disks => LostDiskCounts,
    /// Only `begin` lets blank hosts begin (h14-put-back-hosts-and-a-second-begin).
    Invitation: many_bad_disks => LostDiskCounts,
    /// A host notices that its data is a copy (h14-put-back-hosts-and-a-second-begin).
    NoticeCopies: many_bad_disks => TickMadeAnew,
    /// A copy vouches for no other copy (h14-put-back-hosts-and-a-second-begin).
    CopiesDoNotVouch: many_bad_disks => TickMadeAnew,
    /// A host greets its neighbours before its recorders start.
    AskFirst: many_bad_disks => TickMadeAnew,
    /// A host with a bare disk follows only behind both its peers.
    PeersFirst: half_undone_change => Unsettled,
    /// A host that lacks a start is not believed (d3-data-from-an-undone-change).
    DistrustStrangers: undone_change => UndecidedPlan,
    /// It gives up its plan (d3-data-from-an-undone-change).
    Overrule: undone_change => Unsettled,
    /// It follows no plan that does not descend from its own (n-crash-in-giving-up-a-plan).
    NoForks: crash_in_giving_up => Unsettled,
    /// A host that was wiped gets its starts back (d3-data-from-an-undone-change).
    TakeStartsBack: many_bad_disks => TickMadeAnew,
    /// A disk that has been through the host's last start is not set aside (d3-data-from-an-undone-change).
    Stamps: one_true_disk => TrueDiskSetAside,
}

thread_local! {
    static REMOVED: Cell<Option<Rule>> = const { Cell::new(None) };
}

impl Rule {
    pub fn is_removed(self) -> bool {
        REMOVED.get() == Some(self)
    }
}

fn variable(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|it| it.parse().unwrap())
}

fn run(scenario: Scenario, seed: u64, without: Option<Rule>) -> Option<Violation> {
    REMOVED.set(without);
    let mut world = World::new(seed, variable("SEED").is_some());
    scenario(&mut world);
    REMOVED.set(None);
    world.violation
}

fn assert_holds(scenario: Scenario) {
    let seeds = variable("SEED").map_or(0..variable("SEEDS").unwrap_or(1_000), |it| it..it + 1);
    let failures =
        seeds.into_par_iter().filter_map(|seed| Some((run(scenario, seed, None)?, seed)));
    let mut failures: Vec<_> = failures.collect();
    failures.sort();
    let kinds = Vec::from_iter(failures.chunk_by(|a, b| a.0 == b.0).map(|all| {
        format!(
            "{:?} in {} seeds, from {:?}",
            all[0].0,
            all.len(),
            Vec::from_iter(all.iter().take(5).map(|it| it.1))
        )
    }));
    assert!(kinds.is_empty(), "{}", kinds.join("\n"));
}

#[test]
fn a_change_is_finished_or_undone_whichever_step_or_write_a_crash_cuts_short() {
    (0..8).into_par_iter().for_each(|seed| {
        for steps in 0.. {
            let mut world = World::new(seed, false);
            world.fuse = Some(steps);
            world.begin_change(true);
            world.run_for(6_000);
            let has_crashed = world.fuse.is_none();
            world.settle();
            assert_eq!(world.violation, None, "seed {seed}, after {steps} steps");
            if !has_crashed {
                return assert!(steps > 100 && world.history.decisions.len() == 1);
            }
        }
    });
}

#[test]
fn rival_changes_settle_on_one_plan_through_crashes_pauses_full_disks_and_lost_messages() {
    assert_holds(crashes);
}

#[test]
fn a_host_that_waits_for_no_greeting_after_an_upgrade_misses_no_change() {
    assert_holds(upgrades);
}

#[test]
fn one_host_whose_files_are_lost_damaged_or_put_back_is_repaired() {
    assert_holds(one_bad_disk);
}

#[test]
fn the_railway_goes_on_beside_a_dead_host_whatever_happens_to_its_changes() {
    assert_holds(dead_host);
}

#[test]
fn one_fault_during_a_change_stops_no_stream_for_good() {
    assert_holds(single_fault);
}

#[test]
fn a_host_begins_in_the_decided_state_whichever_attempts_have_primed_it() {
    assert_holds(missed_attempt);
}

#[test]
fn a_decided_change_is_finished_although_a_keeper_dies_with_the_coordinator() {
    assert_holds(lost_keeper);
}

#[test]
fn hosts_that_are_wiped_or_put_back_together_make_no_tick_anew() {
    assert_holds(many_bad_disks);
}

#[test]
fn a_host_from_an_undone_change_misleads_nobody_and_is_repaired() {
    assert_holds(undone_change);
}

#[test]
fn a_host_that_crashes_as_it_gives_up_an_undone_plan_is_repaired() {
    assert_holds(crash_in_giving_up);
}

#[test]
fn a_host_that_fetches_its_damaged_plan_again_keeps_its_store() {
    assert_holds(damaged_plan);
}

#[test]
fn a_wiped_host_that_nobody_remembers_is_a_lost_disk() {
    assert_holds(wiped_and_forgotten);
}

#[test]
fn hosts_that_believe_an_undone_change_keep_their_stores() {
    assert_holds(half_undone_change);
}

#[test]
fn the_one_true_disk_among_hosts_that_are_put_back_is_kept() {
    assert_holds(one_true_disk);
}

#[test]
fn the_simulator_finds_the_harm_when_any_rule_is_taken_out() {
    let is_missed = |&&(rule, scenario, violation): &&(Rule, Scenario, Violation)| {
        let shows = |&seed: &u64| {
            run(scenario, seed, Some(rule)) == Some(violation)
                && run(scenario, seed, None).is_none()
        };
        let seed = (0..3_000).find(shows);
        println!("{rule:?}: {violation:?} at seed {seed:?}");
        seed.is_none()
    };
    let missed: Vec<_> = RULES.par_iter().filter(is_missed).map(|it| it.0).collect();
    assert_eq!(missed, []);
}
