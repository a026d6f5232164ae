//! The sizes that are checked. The deep ones take minutes and gigabytes:
//! `cargo test -p quorum -- --ignored --nocapture`.

use super::{Fault, Fault::*, Scenario, Witness::*};
use std::slice::from_ref;

/// Receipts outlive a restore only on a host that was spared.
static RESTORES: [Fault; 7] = [
    Restore(2, Controller),
    Restore(2, Note),
    Restore(2, Entries),
    Restore(2, Receipts),
    Restore(3, Controller),
    Restore(3, Note),
    Restore(3, Entries),
];

#[track_caller]
fn holds(scenario: Scenario) {
    scenario.check(None).unwrap_or_else(|violation| panic!("{violation}"));
}

#[test]
fn two_overlapping_boots_agree() {
    holds(Scenario::of(&[1, 1]));
}

#[test]
fn two_overlapping_boots_agree_on_three_entries() {
    holds(Scenario::of(&[2, 1]));
}

#[test]
fn marks_and_catch_up_agree_with_two_boots() {
    holds(Scenario::of(&[1, 1]).with_peers());
}

#[test]
fn a_partial_log_is_safe_and_outlives_its_source() {
    holds(Scenario::of(&[2, 0]).with_peers().with_short_tail());
}

#[test]
fn a_writer_that_is_put_back_with_its_memory_loses_nothing() {
    holds(Scenario::of(&[1, 1]).with_peers().with_image());
    holds(Scenario::of(&[2, 1]).with_image());
}

#[test]
#[ignore = "deep"]
fn the_boot_after_a_writer_that_was_put_back_with_its_memory_loses_nothing() {
    holds(Scenario::of(&[2, 1, 0]).with_image());
}

#[test]
#[ignore = "deep"]
fn a_recorder_that_restarts_beside_a_writer_that_was_put_back_loses_nothing() {
    holds(Scenario::of(&[2, 1]).with_image().with(&[Restart]));
}

#[test]
#[ignore = "deep"]
fn a_recorder_that_loses_its_disk_beside_a_writer_that_was_put_back_loses_nothing() {
    holds(Scenario::of(&[1, 1]).with_image().with(&[Empty]));
}

#[test]
fn an_old_disk_loses_nothing() {
    holds(Scenario::of(&[1]).with(&[Old]));
}

#[test]
fn a_restart_loses_nothing() {
    holds(Scenario::of(&[1]).with_peers().with(&[Restart]));
}

#[test]
fn a_start_beside_one_peer_loses_nothing() {
    holds(Scenario::of(&[1]).with(&[Continue]));
    holds(Scenario::of(&[1]).with(&[WriteOff, WriteOff, Old]));
}

#[test]
#[ignore = "deep"]
fn a_write_off_and_an_old_disk_lose_nothing_under_two_boots() {
    holds(Scenario::of(&[1, 0]).with(&[WriteOff, WriteOff, Old]));
}

#[test]
#[ignore = "deep"]
fn a_start_beside_one_peer_loses_nothing_if_a_disk_is_put_back_next() {
    holds(Scenario::of(&[1]).with(&[Continue, Old]));
}

#[test]
#[ignore = "deep"]
fn an_old_disk_loses_nothing_once_the_recorder_that_was_written_off_is_back() {
    holds(Scenario::of(&[1]).with(&[WriteOff, WriteOff, Restart, Old]));
}

#[test]
#[ignore = "deep"]
fn two_starts_in_a_row_beside_one_peer_lose_nothing() {
    holds(Scenario::of(&[1]).with(&[Continue, Continue]));
    holds(Scenario::of(&[1]).with(&[WriteOff, WriteOff, Continue, Continue]));
}

#[test]
fn a_replaced_machine_loses_nothing_beside_an_old_disk() {
    holds(Scenario::of(&[1]).with(&[WriteOff, WriteOff, Replace]));
}

#[test]
#[ignore = "deep"]
fn a_machine_that_is_replaced_while_a_recorder_starts_loses_nothing() {
    holds(Scenario::of(&[1]).with(&[WriteOff, WriteOff, Continue, Replace]));
}

#[test]
#[ignore = "deep"]
fn a_repair_loses_nothing_beside_an_old_disk() {
    holds(Scenario::of(&[1]).with(&[WriteOff, WriteOff, Repair, Old]));
}

#[test]
#[ignore = "deep"]
fn a_repair_loses_nothing_after_an_old_disk() {
    holds(Scenario::of(&[1]).with(&[Old, WriteOff, WriteOff, Repair]));
    holds(Scenario::of(&[1]).with(&[WriteOff, WriteOff, Old, Repair]));
}

#[test]
fn two_empty_disks_in_turn_lose_nothing() {
    holds(Scenario::of(&[1]).with(&[Empty, Empty]));
}

#[test]
fn two_empty_disks_at_once_never_give_a_wrong_log() {
    holds(Scenario::of(&[1]).with(&[Empty, EmptyTooSoon]));
}

#[test]
fn an_empty_disk_under_two_boots_loses_nothing() {
    holds(Scenario::of(&[1, 0]).with(&[Empty]));
}

#[test]
fn what_recovery_shows_stays_when_the_run_resumes() {
    holds(Scenario::of(&[1, 1]).with(&[Recover]));
}

#[test]
fn two_or_three_old_disks_lose_nothing_that_a_witness_knows_of() {
    RESTORES.iter().for_each(|fault| holds(Scenario::of(&[1, 1]).with(from_ref(fault))));
}

#[test]
#[ignore = "deep"]
fn superseded_boots_may_start_again() {
    holds(Scenario::of(&[1, 1]).with_retries());
}

#[test]
#[ignore = "deep"]
fn three_overlapping_boots_agree() {
    holds(Scenario::of(&[2, 1, 1]));
}

#[test]
#[ignore = "deep"]
fn the_higher_epoch_wins_among_three_boots() {
    holds(Scenario::of(&[2, 1, 0]));
}

#[test]
#[ignore = "deep"]
fn three_boots_agree_with_marks_and_catch_up() {
    holds(Scenario::of(&[1, 1, 1]).with_peers());
}

#[test]
#[ignore = "deep"]
fn marks_and_catch_up_agree_on_three_entries() {
    holds(Scenario::of(&[2, 1]).with_peers());
}

#[test]
#[ignore = "deep"]
fn an_empty_disk_under_two_writing_boots_loses_nothing() {
    holds(Scenario::of(&[1, 1]).with(&[Empty]));
}

#[test]
#[ignore = "deep"]
fn marks_hold_across_an_empty_disk() {
    holds(Scenario::of(&[1, 1]).with_peers().with(&[Empty]));
}

#[test]
#[ignore = "deep"]
fn a_merge_in_pieces_loses_nothing() {
    holds(Scenario::of(&[2, 0]).with_short_tail().with(&[Empty]));
}

#[test]
#[ignore = "deep"]
fn two_empty_disks_in_turn_under_two_boots_lose_nothing() {
    holds(Scenario::of(&[1, 0]).with(&[Empty, Empty]));
}

#[test]
#[ignore = "deep"]
fn two_old_disks_in_turn_lose_nothing() {
    holds(Scenario::of(&[1]).with(&[Old, Old]));
}

#[test]
#[ignore = "deep"]
fn a_disk_lost_during_another_recorders_merge_loses_nothing() {
    holds(Scenario::of(&[1]).with(&[Restart, Empty]));
}

#[test]
#[ignore = "deep"]
fn recovery_during_a_merge_loses_nothing() {
    holds(Scenario::of(&[1, 0]).with(&[Empty, Recover]));
}

#[test]
#[ignore = "deep"]
fn disks_that_have_some_of_what_a_witness_knows_of_are_still_old() {
    RESTORES.iter().for_each(|fault| holds(Scenario::of(&[2, 1]).with(from_ref(fault))));
}

#[test]
#[ignore = "deep"]
fn old_disks_with_entries_that_were_never_committed_are_still_old() {
    static DEMANDS: [Fault; 2] = [Restore(2, Demand), Restore(3, Demand)];
    let in_time =
        RESTORES.iter().filter(|it| !matches!(it, Restore(_, Controller))).chain(&DEMANDS);
    in_time.for_each(|fault| holds(Scenario::of(&[1, 1, 0]).with(from_ref(fault))));
}
