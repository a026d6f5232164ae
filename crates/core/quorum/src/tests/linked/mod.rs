//! A check of eras on the real state machines, by random runs of three linked zones. Each rule is
//! taken out in turn, to see the check fail.

mod absences;
mod contents;
mod cuts;
mod jobs;
mod openings;
mod outages;
mod recalls;
mod replacements;
mod returns;
mod scripts;
mod storm;
mod world;

use super::rules::{Rule, Rule::*, removing};
use absences::*;
use contents::*;
use outages::*;
use rayon::iter::Either;
use rayon::prelude::*;
use recalls::*;
use scripts::*;
use std::ops::Range;
use storm::{Faults, Faults::*, Storm};
use world::Harm;

/// Prints each failure as it is found, since a deep search takes minutes.
fn failures(faults: Faults, seeds: Range<u64>) -> Vec<(Faults, u64, Harm)> {
    let run = |seed| match Storm::run(seed, faults) {
        Ok(saved) => Either::Left(saved),
        Err(harm) => {
            println!("{faults:?} seed {seed}: {harm:?}");
            Either::Right((faults, seed, harm))
        }
    };
    let (saved, failed): (Vec<usize>, _) = seeds.clone().into_par_iter().partition_map(run);
    let total: usize = saved.iter().sum();
    println!("{faults:?} seeds {seeds:?} saved {total} values");
    assert!(total > 20 * seeds.count(), "the faults leave too little to check");
    failed
}

fn holds(faults: Faults, seeds: Range<u64>) {
    assert_eq!(failures(faults, seeds), []);
}

#[test]
fn no_sound_run_is_refused_or_loses_anything() {
    holds(Sound, 0..100);
}

#[test]
fn two_true_disks_repair_a_third_from_any_history() {
    holds(Strangers, 0..100);
}

#[test]
fn two_recorders_that_start_without_the_third_lose_nothing() {
    holds(Outages, 0..200);
    holds(OutagesAndStrangers, 0..100);
}

#[test]
fn two_recorders_that_go_on_after_one_was_written_off_lose_nothing() {
    holds(Sleepers, 0..200);
}

#[test]
fn no_restore_gives_an_era_two_histories() {
    holds(Wild, 0..300);
}

#[test]
fn a_controller_that_is_put_back_with_its_memory_loses_nothing() {
    holds(WriterImages, 0..100);
}

#[test]
fn a_controller_that_is_put_back_while_disks_are_lost_loses_nothing() {
    holds(WriterImagesAndDisks, 0..200);
    storms_show(Harm::Lost, EitherBranch, WriterImagesAndDisks);
}

#[test]
fn after_any_images_of_memory_the_run_ends_as_one_history_or_is_refused() {
    holds(Images, 0..100);
}

/// In the first row, a start waited for a peer to take a higher number, and did not see that it needed one itself, or
/// that the word of it was old. In the second, recorders that were put back did not believe their peers.
/// In the third, a recorder hears of four later starts of its own within a minute.
#[test]
fn linked_zones_come_through_the_storms_that_once_stalled_them() {
    let waiting = [(OutagesAndStrangers, 10_080), (Images, 20_222), (Strangers, 11_808)];
    let deaf = [10_063, 11_329, 11_330].map(|seed| (Images, seed));
    let often_alarmed = [(Sleepers, 12_759), (Replacements, 12_316)];
    for (faults, seed) in waiting.into_iter().chain(deaf).chain(often_alarmed) {
        Storm::run(seed, faults).unwrap();
    }
}

#[test]
#[ignore = "takes minutes"]
fn linked_zones_keep_their_promises_through_20_000_storms_of_each_kind() {
    let kinds = [
        Images,
        Sleepers,
        Replacements,
        OutagesAndStrangers,
        Outages,
        Strangers,
        Wild,
        WriterImagesAndDisks,
        WriterImages,
        Sound,
    ];
    let seeds = [10_000..20_000, 20_000..30_000];
    let failed = |faults| seeds.clone().into_iter().flat_map(move |seeds| failures(faults, seeds));
    assert_eq!(Vec::from_iter(kinds.into_iter().flat_map(failed)), []);
}

#[track_caller]
fn storms_show(harm: Harm, rule: Rule, faults: Faults) {
    let seed =
        removing(Some(rule), || (0..10_000).find(|&seed| Storm::run(seed, faults) == Err(harm)));
    println!("without {rule:?}, {faults:?} seed {}", seed.expect("the rule is not needed here"));
}

#[track_caller]
fn script_shows(harm: Harm, rule: Rule, script: fn() -> Result<(), Harm>) {
    assert_eq!((script(), removing(Some(rule), script)), (Ok(()), Err(harm)));
}

#[test]
fn rule_9_an_era_needs_two_whole_disks() {
    script_shows(Harm::Lost, TwoWholeDisks, two_disks_are_lost_while_the_third_is_behind);
}

#[test]
fn rule_11_a_start_rejoins_only_if_both_peers_are_open() {
    storms_show(Harm::Refused, BothPeersOpen, Sound);
}

#[test]
fn rule_11_a_start_rejoins_only_on_a_disk_of_its_peers_history() {
    script_shows(Harm::Lost, OwnDiskIsJudged, a_disk_of_a_longer_branch_of_the_same_epoch_rejoins);
}

#[test]
fn rule_11_word_of_a_later_era_closes_a_recorder() {
    storms_show(Harm::Stuck, LaterEraCloses, Sound);
}

#[test]
fn rule_11_a_recorder_that_has_heard_of_a_later_era_rejoins_no_earlier_era() {
    script_shows(Harm::Lost, NoEarlierEra, a_zone_thaws_after_copies_of_it_have_run);
}

#[test]
fn rule_11_word_from_its_own_future_closes_a_recorder() {
    script_shows(Harm::TwoHistories, MemoryImage, a_zone_is_rolled_back_with_its_memory);
}

#[test]
fn rule_11_after_an_absence_a_recorder_asks_both_peers_before_it_gives_a_receipt() {
    script_shows(Harm::Lost, Absence, two_recorders_are_put_back_with_their_writer);
    script_shows(Harm::Lost, Absence, one_is_put_back_with_its_writer_beside_one_that_lags);
}

#[test]
fn rule_11_after_an_absence_a_recorder_goes_on_without_a_dead_peer() {
    assert_eq!(two_recorders_wake_and_the_third_is_dead(), Ok(()));
}

/// To those two, it is just as if the third had died. So they make a saved tick anew.
#[test]
fn two_recorders_that_are_put_back_with_their_clocks_end_on_one_history_or_are_refused() {
    let outcomes = [true, false].map(two_recorders_are_put_back_with_their_clocks);
    assert_eq!(outcomes, [Err(Harm::Lost), Ok(())]);
}

#[test]
fn recorders_that_are_put_back_believe_a_peer_that_knows_later_starts_of_both_others() {
    let outcomes = [&[0][..], &[0, 1]].map(recorders_are_put_back_to_before_a_power_cut);
    assert_eq!(outcomes, [Ok(()); 2]);
}

#[test]
fn rule_12_a_disk_of_an_unknown_era_is_of_another_history() {
    script_shows(Harm::Refused, KnownEra, a_stranger_with_later_eras_starts_with_the_others);
}

#[test]
fn rule_12_a_disk_that_has_missed_an_era_and_would_outrank_it_is_of_another_history() {
    script_shows(Harm::Lost, Outranked, a_stranger_with_high_epochs_rejoins);
}

#[test]
fn rule_12_a_copy_takes_entries_only_from_its_own_era() {
    script_shows(Harm::TwoHistories, FetchEra, a_peer_changes_histories_while_it_is_copied_from);
}

#[test]
fn rule_12_receipts_count_only_in_their_era() {
    script_shows(Harm::Lost, ReceiptsEra, receipts_of_an_abandoned_era_arrive);
}

#[test]
fn rule_12_a_writer_is_obeyed_only_in_its_era() {
    script_shows(Harm::TwoHistories, WriterEra, a_writer_of_an_abandoned_era_wakes);
}

#[test]
fn rule_12_rows_count_only_in_their_era() {
    storms_show(Harm::TwoHistories, LinkEra, Wild);
}

#[test]
fn rule_13_disks_that_may_be_old_count_only_all_three_together() {
    storms_show(Harm::Refused, AllThreeReport, Sound);
}

#[test]
fn rule_13_no_zone_goes_before_all_are_marked() {
    storms_show(Harm::Refused, AllMarked, Sound);
}

#[test]
fn rule_13_only_the_start_that_reported_is_marked_and_goes() {
    script_shows(Harm::TwoHistories, EraStart, a_mark_and_a_go_reach_a_later_start);
}

#[test]
fn rule_13_no_mark_is_taken_for_an_era_that_has_been_open() {
    script_shows(Harm::Lost, MarkedOnce, marks_arrive_again_as_the_era_closes);
}

#[test]
fn rule_13_no_report_is_taken_once_the_era_has_opened() {
    script_shows(
        Harm::TwoHistories,
        ReportBeforeGo,
        a_later_start_reports_to_an_era_that_has_opened,
    );
}

#[test]
fn rule_14_the_logs_of_two_histories_are_not_mixed() {
    storms_show(Harm::Refused, Sides, Strangers);
}

#[test]
fn rule_14_two_disks_outweigh_a_third() {
    storms_show(Harm::Refused, Majority, Strangers);
}

#[test]
fn rule_14_every_zone_has_the_last_era_that_was_used() {
    script_shows(Harm::Lost, UsedEraInAll, a_zone_comes_back_from_before_an_era_that_was_used);
}

#[test]
fn a_zone_of_an_abandoned_history_is_named_however_long_its_logs() {
    a_zone_comes_back_from_a_longer_abandoned_history().unwrap();
}

#[test]
fn rule_14_nothing_is_saved_without_its_inputs() {
    storms_show(Harm::TwoHistories, Inputs, Wild);
}

#[test]
fn a_recorder_that_cannot_rejoin_stops_no_zone_that_runs_without_it() {
    a_recorder_sleeps_through_an_opening_and_then_hears_one_peer().unwrap();
}

#[test]
fn rule_16_only_three_disks_settle_a_fork() {
    script_shows(Harm::Lost, ForkNeedsThree, a_fork_is_found_while_the_third_recorder_sleeps);
}

#[test]
fn rule_16_a_start_copies_no_branch_that_a_peer_has_ruled_out() {
    script_shows(Harm::Lost, CopiesNoFork, || a_recorder_restarts_beside_a_fork(true).map(drop));
}

#[test]
fn rule_16_a_start_keeps_a_disk_that_one_peer_bears_out() {
    let is_kept = || a_recorder_restarts_beside_a_fork(false);
    assert_eq!([is_kept(), removing(Some(OnePeerJudgesNobody), is_kept)], [Ok(true), Ok(false)]);
}

#[test]
fn a_controller_that_goes_back_just_as_a_disk_is_lost_loses_nothing() {
    let script = a_disk_is_lost_beside_a_fork_that_nobody_has_settled;
    assert_eq!([false, true].map(script), [Ok(()); 2]);
    assert_eq!(removing(Some(CopiesNoFork), || script(false)), Err(Harm::Lost));
    assert_eq!(removing(Some(EitherBranch), || script(true)), Err(Harm::Lost));
}

#[test]
fn rule_16_a_disk_from_before_its_last_start_makes_no_majority() {
    script_shows(Harm::Lost, WasPutBack, a_disk_comes_back_with_the_other_branch);
}

#[test]
fn rule_16_a_recorder_that_restarts_on_a_disk_that_it_knows_has_forgotten_no_branch() {
    script_shows(Harm::Refused, Intact, a_recorder_restarts_beside_an_even_fork);
}

/// The three disks are just as if that host had been put back.
#[test]
fn a_zone_whose_host_restarts_beside_an_even_fork_keeps_both_versions_until_one_is_given_up()
-> Outcome {
    an_even_fork_is_left_to_the_operator(false)
}

#[test]
fn a_zone_that_loses_a_disk_beside_an_even_fork_keeps_both_versions_until_one_is_given_up()
-> Outcome {
    an_even_fork_is_left_to_the_operator(true)
}

#[test]
fn rule_16_any_evidence_decides_between_two_branches() {
    assert_eq!(an_even_fork_is_decided(), Ok(()));
}

#[test]
fn rule_17_rows_continue_only_the_history_that_they_follow() {
    storms_show(Harm::Spliced, LinkDigest, Images);
}

#[test]
fn rule_17_logs_that_rest_on_an_unproven_input_are_replayed() {
    script_shows(Harm::TwoHistories, Unproven, a_backup_revives_an_input);
}

#[test]
fn rule_17_a_fetched_copy_is_no_receipt() {
    script_shows(
        Harm::TwoHistories,
        ReceiptsOnly,
        a_backup_revives_an_input_that_a_peer_has_fetched,
    );
}

#[test]
fn rule_17_a_start_that_has_not_served_vouches_for_no_receipt() {
    script_shows(
        Harm::TwoHistories,
        ReceiptsServed,
        two_receipts_that_never_counted_together_come_back,
    );
}

#[test]
fn rule_17_an_era_proves_nothing_to_a_disk_that_its_audit_did_not_see() {
    script_shows(
        Harm::TwoHistories,
        SeveralEras,
        a_true_zone_joins_one_that_has_committed_a_revived_input,
    );
}

#[test]
fn rule_17_only_a_replay_answers_a_doubt() {
    script_shows(Harm::TwoHistories, DoubtIsAnswered, a_recorder_that_doubts_reports_late);
}

#[test]
fn a_power_cut_needs_no_replay_unless_a_disk_is_lost_and_then_that_passes() {
    assert_eq!(
        [false, true].map(|is_lost| replays_after_a_power_cut(is_lost).unwrap() > 0),
        [false, true]
    );
}

#[test]
fn rule_19_a_zone_with_a_dead_host_starts_after_a_power_cut_on_any_disk_from_since() {
    assert_eq!(the_power_is_cut_while_a_host_is_dead(), Ok(()));
}

#[test]
fn rule_19_a_disk_from_before_the_write_off_waits_for_the_third() {
    assert_eq!(a_disk_from_before_the_write_off_comes_back(), Ok(()));
}

#[test]
fn rule_19_a_disk_from_an_earlier_write_off_waits_for_the_third() {
    script_shows(Harm::Lost, SameWriteOff, a_disk_from_an_earlier_write_off_comes_back);
}

#[test]
fn rule_19_a_start_of_the_third_ends_the_write_off() {
    script_shows(Harm::Lost, StartEndsWriteOff, a_disk_from_a_write_off_that_has_ended_comes_back);
}

#[test]
fn rule_19_two_disks_of_two_histories_wait_for_the_third() {
    script_shows(Harm::Refused, PairAgrees, a_stranger_has_written_off_the_same_start);
    script_shows(Harm::Refused, BegunLast, a_stranger_has_written_off_the_same_start);
}

#[test]
fn rule_14_no_history_is_given_up_for_its_date_alone() {
    script_shows(Harm::Lost, DateIsNoProof, a_stranger_was_written_under_a_calendar_that_was_ahead);
}

#[test]
fn rule_19_a_recorder_that_has_only_slept_needs_one_peer_once_both_have_answered() {
    script_shows(Harm::Stuck, OnlyBehind, a_sleeper_wakes_just_before_another_host_dies);
}

#[test]
fn rule_19_a_sleeper_catches_up_first_if_a_copy_of_it_has_run() {
    script_shows(Harm::Lost, NoStartSince, a_sleeper_wakes_after_a_copy_of_it_has_run);
}

#[test]
fn a_start_does_without_a_peer_that_has_answered_only_once() {
    script_shows(Harm::Stuck, SurveyTimesOut, || the_third_answers_once(false));
    script_shows(Harm::Stuck, SurveyTimesOut, || the_third_answers_once(true));
}

#[test]
fn a_zone_starts_after_a_power_cut_just_after_a_change() {
    assert_eq!(the_power_is_cut_as_a_plan_begins(), Ok(()));
}

#[test]
fn rule_19_a_recorder_whose_disk_takes_nothing_is_written_off() {
    script_shows(Harm::Stuck, StartsAreNoLife, the_power_is_cut_while_a_disk_is_full);
}

#[test]
fn rule_19_a_recorder_that_gives_receipts_is_not_written_off() {
    script_shows(Harm::Stuck, SignsOfLife, a_recorder_that_gives_receipts_is_not_asked);
}

#[test]
fn a_zone_goes_on_when_a_long_sleeper_wakes_after_another_has_died() {
    script_shows(Harm::Stuck, Recall, a_sleeper_wakes_after_another_host_has_died);
}

/// It is the price of a start after a power cut.
#[test]
#[ignore = "expected to fail: journal/bugs/d9-second-recorder-cannot-restart.md"]
fn an_unlinked_zone_goes_on_when_a_long_sleeper_wakes_after_another_has_died() {
    assert_eq!(it_does_in_a_zone_that_is_linked_to_none(), Ok(()));
}

#[test]
fn rule_20_killed_starts_do_not_count_their_way_past_a_write_off() {
    assert_eq!(two_starts_are_killed_before_a_write_off(), Ok(()));
}

#[test]
fn rule_19_restarts_do_not_hasten_a_write_off() {
    assert_eq!(both_peers_restart_in_a_short_sleep(), Ok(()));
}

#[test]
fn rule_22_a_sleeper_with_no_witness_names_the_peer_that_it_needs() {
    assert_eq!(it_does_in_a_zone_that_is_linked_to_none(), Err(Harm::Stuck));
}

#[test]
fn rule_22_a_write_off_that_one_peer_has_ended_still_holds() {
    script_shows(Harm::Lost, Recalled, a_peer_dies_in_the_sleepers_start);
}

#[test]
fn rule_22_two_disks_that_lack_an_era_of_other_zones_wait_for_the_third() {
    script_shows(Harm::Lost, PairKnowsEras, || the_write_off_comes_back_after_a_recall(true));
}

#[test]
fn rule_22_a_recalled_recorder_goes_only_once_another_zone_has() {
    script_shows(Harm::Lost, RecallIsWitnessed, || the_write_off_comes_back_after_a_recall(false));
}

#[test]
fn rule_22_a_disk_that_may_be_old_asks_the_other_zones_first() {
    script_shows(Harm::Lost, PairAsksOthers, it_comes_back_beside_a_peer_that_has_heard_of_nothing);
}

#[test]
fn rule_22_a_disk_that_knows_of_a_recall_has_no_write_off() {
    script_shows(Harm::Lost, MarkEndsWriteOff, a_peer_is_marked_after_a_recall);
}

#[test]
fn rule_20_recorders_that_know_their_disks_restart_beside_a_host_that_has_just_died() {
    assert_eq!([&[0][..], &[0, 1]].map(recorders_restart_as_a_host_dies), [Ok(()); 2]);
}

#[test]
fn a_recorder_restarts_twice_beside_a_host_that_has_just_died() {
    script_shows(Harm::Stuck, SureStartKeepsNumber, a_recorder_is_killed_in_its_start);
}

#[test]
fn a_restart_does_not_delay_the_write_off() {
    script_shows(Harm::Stuck, OneCountsTheSilence, || {
        the_wait_for_a_write_off_is_upset(|it| it.continue_recorder(0, 0))
    });
}

#[test]
fn an_era_does_not_delay_the_write_off() {
    assert_eq!(the_wait_for_a_write_off_is_upset(|it| it.cut_power(1)), Ok(()));
}

/// To the other two, it is just as if one of them had been put back.
#[test]
fn a_zone_waits_for_a_host_that_a_power_cut_has_killed_and_loses_nothing() -> Outcome {
    a_host_dies_in_a_power_cut(false)
}

#[test]
fn a_zone_waits_for_a_dead_host_that_was_not_written_off_before_a_power_cut_and_loses_nothing()
-> Outcome {
    // The cut comes 4, 7 and 10 seconds after the death. Restarts delay the write-off.
    let mut worlds = [
        after_a_death([160, 0], |_| ())?,
        after_a_death([200, 80], |it| it.continue_recorder(0, 0))?,
        after_a_death([190, 210], |it| (0..2).for_each(|seat| it.continue_recorder(0, seat)))?,
    ];
    worlds.iter_mut().try_for_each(|it| it.starts_only_with_the_dead_host())
}

#[test]
fn two_disks_that_a_power_cut_could_have_left_may_lack_what_was_saved() -> Outcome {
    a_host_dies_in_a_power_cut(true)
}

#[test]
fn rule_21_a_recorder_adopts_only_a_log_that_a_peer_holds_too() {
    script_shows(Harm::Doubted, CaretakerHasAll, a_recorder_that_is_behind_takes_a_writers_place);
}

#[test]
fn an_era_opens_although_summaries_and_counts_take_longer_than_anybody_waits() {
    assert_eq!(the_auditor_is_slow(), Ok(()));
}

#[test]
fn an_era_opens_although_evidence_takes_longer_to_arrive_than_anybody_waits() {
    assert_eq!(outages::evidence_is_slow(), Ok(()));
}
