//! Rule 15: two or three disks that are put back from old copies together.

use super::disk::Disk;
use super::rules::{Rule, removing};
use super::zone::Zone;
use crate::{Claim, MemoryStore, RecorderPhase, RecoverError, SEATS, WriterPhase, recover};

/// A zone whose recorders have just been given disks from 30 triggers ago, and its true disks.
fn rolled_back() -> (Zone, [MemoryStore; SEATS]) {
    let mut zone = Zone::running(2, 2);
    zone.witnessed = true;
    let old = zone.disks.each_ref().map(|disk| disk.store.clone());
    zone.run(30);
    zone.processes = Default::default();
    let new = std::mem::replace(&mut zone.disks, old.map(Disk::holding));
    (zone, new.map(|disk| disk.store))
}

fn refuses(zone: &Zone) -> bool {
    (0..SEATS).all(|seat| zone.recorder(seat).phase() == RecorderPhase::Outdated { zones: vec![0] })
}

/// The zone goes on once one true disk is back. It checks all along that no entry changes.
fn assert_mended_by(zone: &mut Zone, disk: &MemoryStore) {
    let goal = zone.committed[0].len() as u64 + 10;
    zone.disks[1] = Disk::holding(disk.clone());
    zone.boot_recorder(1);
    zone.run_until(100, |zone| (0..SEATS).all(|seat| zone.recorder(seat).servable(0) > Some(goal)));
}

#[test]
fn recorders_never_serve_disks_that_a_running_or_restarted_writer_knows_to_be_old() {
    for (restarts, triggers) in [(false, 0), (false, 6), (true, 0), (true, 6)] {
        let (mut zone, new) = rolled_back();
        (0..2).filter(|_| restarts).for_each(|log| drop(zone.boot_controller(log)));
        zone.run(triggers);
        (0..SEATS).for_each(|seat| zone.boot_recorder(seat));
        for _ in 0..50 {
            zone.run(1);
            assert!((0..SEATS).all(|seat| !zone.is_serving(seat)));
        }
        assert!(refuses(&zone));
        assert_mended_by(&mut zone, &new[1]);
    }
}

#[test]
fn recorders_that_serve_old_disks_stop_and_commit_nothing_once_they_hear_the_writers_claim() {
    for restarts in [false, true] {
        let (mut zone, new) = rolled_back();
        // Their hosts are new, and the writers are heard late.
        let writers = std::mem::take(&mut zone.controllers);
        zone.cells.fill_with(Default::default);
        zone.forget_served();
        (0..SEATS).for_each(|seat| zone.boot_recorder(seat));
        zone.run_until(10, |zone| (0..SEATS).all(|seat| zone.is_serving(seat)));
        zone.controllers = writers;
        (0..2).filter(|_| restarts).for_each(|log| drop(zone.boot_controller(log)));
        zone.run_until(30, refuses);
        assert_eq!(zone.writer(0).phase(), WriterPhase::Electing);
        assert_mended_by(&mut zone, &new[1]);
    }
}

#[test]
fn a_writer_that_still_holds_what_the_disks_have_lost_stops_the_zone() {
    let mut zone = Zone::running(1, 2);
    zone.processes[2] = None;
    zone.run(5);
    let old = zone.disks.each_ref().map(|disk| disk.store.clone());
    zone.run(30);
    let new = std::mem::replace(&mut zone.disks, old.map(Disk::holding));
    (0..SEATS).for_each(|seat| zone.boot_recorder(seat));
    zone.run_until(30, refuses);
    assert_mended_by(&mut zone, &new[1].store);
}

/// The third disk lacks only the last entry, which its writer knew to be committed or did not.
#[test]
fn a_commit_that_only_two_restored_disks_had_stops_the_zone_once_its_writer_is_gone() {
    for writer_knew in [true, false] {
        let mut zone = Zone::running(1, 2);
        let old = [0, 1].map(|seat| zone.disks[seat].store.clone());
        zone.run(30);
        zone.processes[2] = None;
        zone.run(1);
        if writer_knew {
            zone.load.entries = 0;
            zone.run(1);
        }
        let new = zone.disks[1].store.clone();
        (zone.disks[0], zone.disks[1]) = old.map(Disk::holding).into();
        zone.load.entries = 1;
        zone.boot_controller(0);
        (0..SEATS).for_each(|seat| zone.boot_recorder(seat));
        zone.run_until(30, refuses);
        assert_mended_by(&mut zone, &new);
    }
}

#[test]
fn recovery_refuses_old_disks_and_leaves_a_true_one_the_best() {
    let (mut zone, new) = rolled_back();
    let claims = [zone.claim(0), Claim::default()];
    assert_eq!(
        recover(zone.disks.each_mut(), &claims, 1),
        Err(RecoverError::Outdated { zones: vec![0] })
    );
    zone.disks[2] = Disk::holding(new[2].clone());
    zone.recover();
}

/// A zone whose old disks end with entries of a dead boot, which its successor has replaced by fewer.
fn with_a_dead_tail(is_heard_late: bool) -> (Zone, MemoryStore) {
    let mut zone = Zone::running(1, 2);
    zone.witnessed = true;
    (zone.processes[1], zone.processes[2]) = (None, None);
    let before = zone.disks[0].store.clone();
    zone.run(30);
    let old = zone.disks.each_ref().map(|disk| disk.store.clone());
    zone.disks[0] = Disk::holding(before);
    zone.cells.fill_with(Default::default);
    zone.boot_controller(0);
    (0..SEATS).for_each(|seat| zone.boot_recorder(seat));
    zone.run(12);
    let new = std::mem::replace(&mut zone.disks, old.map(Disk::holding));
    assert!(zone.disks[0].store.entries(0).len() > zone.committed[0].len());
    zone.cells.fill_with(Default::default);
    zone.forget_served();
    zone.controllers[0] = None;
    (0..SEATS).for_each(|seat| zone.boot_recorder(seat));
    if is_heard_late {
        // Two eras take it past the claim's epoch. What is served meanwhile is not judged.
        let committed = std::mem::take(&mut zone.committed[0]);
        zone.run(10);
        (0..SEATS).for_each(|seat| zone.boot_recorder(seat));
        zone.run(10);
        zone.committed[0] = committed;
        zone.forget_served();
    }
    zone.boot_controller(0);
    (zone, new[1].store.clone())
}

#[test]
fn an_old_log_is_not_made_long_enough_by_entries_that_were_never_committed() {
    for is_heard_late in [false, true] {
        let (mut zone, new) = with_a_dead_tail(is_heard_late);
        zone.run_until(30, refuses);
        assert_mended_by(&mut zone, &new);
    }
}

fn hear_a_claim_late_without(rule: Rule) {
    removing(Some(rule), || {
        let (mut zone, _) = with_a_dead_tail(true);
        zone.run(30);
        // A new boot's entries are all judged.
        zone.boot_recorder(0);
        zone.run(10);
    });
}

#[test]
#[should_panic(expected = "has changed")]
fn a_claim_without_its_digest_lets_committed_entries_change() {
    hear_a_claim_late_without(Rule::ClaimDigest);
}

#[test]
#[should_panic(expected = "has changed")]
fn a_claim_that_is_not_compared_with_what_the_recorders_have_settled_lets_committed_entries_change()
{
    hear_a_claim_late_without(Rule::LateClaim);
}

/// A writer that is heard late, and whose epoch is above that of the era which has opened meanwhile.
fn with_a_claim_from_a_later_epoch() -> Zone {
    let mut zone = Zone::running(1, 2);
    zone.witnessed = true;
    let old = zone.disks.clone();
    for _ in 0..40 {
        zone.boot_controller(0);
        zone.run(4);
    }
    (zone.disks, zone.controllers[0]) = (old, None);
    zone.cells.fill_with(Default::default);
    zone.forget_served();
    (0..SEATS).for_each(|seat| zone.boot_recorder(seat));
    zone.run(10);
    zone.boot_controller(0);
    zone
}

#[test]
fn a_writer_adopts_no_log_below_its_claim() {
    with_a_claim_from_a_later_epoch().run_until(30, refuses);
}

#[test]
#[should_panic(expected = "committed entries are lost")]
fn a_writer_that_adopted_a_log_below_its_claim_would_lose_entries() {
    removing(Some(Rule::WriterClaim), || with_a_claim_from_a_later_epoch().run(30));
}
