//! Each rule is needed: with it taken out, the model check finds a violation.
//! With it in place, the same scenario passes in `model::scenarios`.

use super::model::{Fault::*, Harm, Scenario, Witness::*};
use Rule::*;
use std::cell::Cell;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    RunSeal,
    FetchedDigests,
    Coherence,
    Shunning,
    ShunnedWitness,
    Alarmist,
    DisownedOpener,
    TwoNeedAnOpener,
    CoveredDisk,
    Withheld,
    BootNonce,
    KeepPromise,
    ReceiptOnlyIfPromised,
    OneEpoch,
    NoGaps,
    TwoPromises,
    BestByEpoch,
    CommitAdopted,
    SwitchWhenComplete,
    Outrun,
    PartialHasNoRank,
    MarkEpoch,
    Merge,
    MergePromises,
    StartNumbers,
    AskForStartNumber,
    FreshNonce,
    TwoWholeDisks,
    RepairAfterWriteOff,
    RepairOnceLevel,
    Recovery,
    BothPeersOpen,
    OwnDiskIsJudged,
    KnownEra,
    Outranked,
    Sides,
    Majority,
    FetchEra,
    ReceiptsEra,
    WriterEra,
    LinkEra,
    LinkDigest,
    AllThreeReport,
    EraStart,
    ReportBeforeGo,
    AllMarked,
    LaterEraCloses,
    NoEarlierEra,
    MemoryImage,
    Absence,
    EraDeposesNobody,
    WriterImage,
    UsedEraInAll,
    Inputs,
    Claims,
    ClaimEpoch,
    WriterClaim,
    LateClaim,
    EntriesClaim,
    ReceiptsClaim,
    ClaimDigest,
    Chain,
    ReceiptDigest,
    MarkDigest,
    AdoptsNoFork,
    AuditDigest,
    Branches,
    ForkNeedsThree,
    Unproven,
    ReceiptsOnly,
    ReceiptsServed,
    SeveralEras,
    DoubtIsAnswered,
    EndingEra,
    EndingTick,
    EndingSpansAll,
    AdoptEnding,
    VoidEnding,
    AllAccepted,
    AcceptPromised,
    SameWriteOff,
    StartEndsWriteOff,
    OldWriteOff,
    AnswersCountTogether,
    PairAgrees,
    BegunLast,
    DateIsNoProof,
    Caretaker,
    SurveyTimesOut,
    OnlyBehind,
    NoStartSince,
    TakeoverIsKept,
    OnePeerJudgesNobody,
    CopiesNoFork,
    EitherBranch,
    WasPutBack,
    MarkedOnce,
    Intact,
    Recall,
    SignsOfLife,
    StartsAreNoLife,
    Recalled,
    RecallIsWitnessed,
    PairKnowsEras,
    PairAsksOthers,
    MarkEndsWriteOff,
    CaretakerHasAll,
    HolderKeepsSeat,
    BarredIsUnheard,
    OnlyAReturnEnds,
    StartNotesHolder,
    SureStartKeepsNumber,
    OneCountsTheSilence,
    ClosedStaysSure,
    NeedAtPromise,
    RecallIsNeeded,
    ServedNeedsNoEra,
    DoubtTravels,
}

thread_local! {
    static REMOVED: Cell<Option<Rule>> = const { Cell::new(None) };
    /// Rule 24 would keep a recovery from copying such a log, and so hide that it lacks a committed entry.
    static HAS_BROKEN_CHAINS: Cell<bool> = const { Cell::new(false) };
}

pub fn is_removed(rule: Rule) -> bool {
    REMOVED.get() == Some(rule) || rule == FetchedDigests && HAS_BROKEN_CHAINS.get()
}

pub fn is_any_removed() -> bool {
    REMOVED.get().is_some()
}

pub fn removing<T>(rule: Option<Rule>, work: impl FnOnce() -> T) -> T {
    let before = REMOVED.replace(rule);
    let had_broken_chains = HAS_BROKEN_CHAINS.get();
    HAS_BROKEN_CHAINS.set(had_broken_chains || matches!(rule, Some(Chain | NoGaps)));
    let result = work();
    HAS_BROKEN_CHAINS.set(had_broken_chains);
    REMOVED.set(before);
    result
}

#[track_caller]
fn shows(harm: Harm, rule: Rule, scenario: Scenario) {
    let violation = scenario.check(Some(rule)).expect_err("the rule is not needed here");
    println!("{violation}");
    assert_eq!(violation.harm, harm);
}

#[test]
fn rule_1_no_two_boots_share_an_epoch() {
    shows(Harm::Lost, BootNonce, Scenario::of(&[1, 1]));
}

#[test]
fn rule_2_a_promise_never_falls() {
    shows(Harm::Lost, KeepPromise, Scenario::of(&[1, 1]));
}

#[test]
fn rule_3_no_receipt_while_a_higher_epoch_is_promised() {
    shows(Harm::Doubted, ReceiptOnlyIfPromised, Scenario::of(&[1, 1]).with_peers());
}

#[test]
#[ignore = "deep"]
fn rule_3_both_receipts_are_of_one_epoch() {
    shows(Harm::Lost, OneEpoch, Scenario::of(&[1, 1, 0]).with_peers());
}

#[test]
fn rule_3_no_entry_is_taken_across_a_gap() {
    shows(Harm::Lost, NoGaps, Scenario::of(&[2, 1]));
}

#[test]
fn rule_4_a_start_weighs_two_promises() {
    shows(Harm::Lost, TwoPromises, Scenario::of(&[1, 1]));
}

#[test]
#[ignore = "searches half a million states"]
fn rule_4_the_higher_epoch_beats_the_longer_log() {
    shows(Harm::Lost, BestByEpoch, Scenario::of(&[2, 1, 0]));
}

#[test]
fn rule_4_the_adopted_log_is_committed_before_it_is_used() {
    shows(Harm::Lost, CommitAdopted, Scenario::of(&[1, 1]));
}

#[test]
fn rule_5_a_switch_waits_for_all_that_was_adopted() {
    shows(Harm::Lost, SwitchWhenComplete, Scenario::of(&[2, 0]).with_peers());
}

#[test]
fn rule_5_a_log_makes_way_only_once_it_is_outrun() {
    shows(Harm::Unrecoverable, Outrun, Scenario::of(&[1, 1]).with_peers());
}

#[test]
fn rule_5_a_partial_log_counts_as_none() {
    shows(Harm::Lost, PartialHasNoRank, Scenario::of(&[2, 0]).with_peers().with_short_tail());
}

#[test]
#[ignore = "deep"]
fn rule_6_a_mark_applies_only_to_logs_of_its_epoch_or_later() {
    shows(Harm::Doubted, MarkEpoch, Scenario::of(&[1, 1, 0]).with_peers());
}

#[test]
fn rule_7_a_whole_disk_merges_too() {
    shows(Harm::Lost, Merge, Scenario::of(&[1]).with(&[Old]));
}

#[test]
fn rule_7_a_merge_takes_the_highest_promise() {
    shows(Harm::Lost, MergePromises, Scenario::of(&[1, 0]).with(&[Empty]));
}

#[test]
fn rule_8_words_from_before_a_start_do_not_count_with_later_ones() {
    shows(Harm::Lost, StartNumbers, Scenario::of(&[1]).with(&[Empty, Empty]));
}

#[test]
fn rule_8_a_start_number_exceeds_those_that_the_peers_know() {
    shows(Harm::Lost, AskForStartNumber, Scenario::of(&[1]).with(&[Empty, Empty]));
}

#[test]
fn rule_8_a_reply_counts_only_for_the_start_that_asked() {
    shows(Harm::Lost, FreshNonce, Scenario::of(&[1]).with(&[Empty, Empty]));
}

#[test]
fn rule_10_disks_that_differ_are_recovered_before_they_are_read() {
    shows(Harm::Lost, Recovery, Scenario::of(&[1, 1]).with(&[Recover]));
}

#[test]
fn rule_15_no_era_opens_below_a_claim() {
    shows(Harm::Lost, Claims, Scenario::of(&[1, 1]).with(&[Restore(3, Note)]));
}

#[test]
fn rule_15_a_report_has_the_claim_in_the_writers_cells() {
    shows(Harm::Changed, EntriesClaim, Scenario::of(&[1, 1]).with(&[Restore(3, Entries)]));
}

#[test]
fn rule_15_a_report_has_the_receipts_that_are_left() {
    shows(Harm::Lost, ReceiptsClaim, Scenario::of(&[1, 1]).with(&[Restore(2, Receipts)]));
}

#[test]
#[ignore = "deep"]
fn rule_15_a_claim_has_an_epoch() {
    shows(Harm::Changed, ClaimEpoch, Scenario::of(&[1, 1, 0]).with(&[Restore(2, Receipts)]));
}

#[test]
fn rule_16_entries_continue_only_the_log_that_they_follow() {
    shows(Harm::Lost, Chain, Scenario::of(&[2, 1]).with_image());
}

#[test]
fn rule_16_a_writer_counts_only_receipts_for_its_own_entries() {
    shows(Harm::Lost, ReceiptDigest, Scenario::of(&[1, 1]).with_image());
}

#[test]
fn rule_16_a_recorder_counts_only_receipts_for_its_own_entries() {
    shows(Harm::Lost, MarkDigest, Scenario::of(&[1, 1]).with_image().with_peers());
}

#[test]
fn rule_16_a_writer_adopts_neither_branch_of_a_fork() {
    shows(Harm::Lost, AdoptsNoFork, Scenario::of(&[1, 1, 0]).with_image());
}

#[test]
fn rule_16_an_audit_compares_disks_by_their_digests() {
    shows(Harm::Lost, AuditDigest, Scenario::of(&[2, 1]).with_image());
}

#[test]
fn rule_16_no_branch_wins_by_its_length() {
    shows(Harm::Lost, EitherBranch, Scenario::of(&[1, 1]).with_image());
}

#[test]
fn rule_16_the_branch_that_two_disks_hold_beats_a_longer_one() {
    shows(Harm::Lost, Branches, Scenario::of(&[2, 1]).with_image());
}

#[test]
fn rule_23_a_machine_that_may_hold_a_write_off_keeps_its_seat() {
    shows(Harm::Lost, HolderKeepsSeat, Scenario::of(&[1]).with(&[WriteOff, WriteOff, Replace]));
}

#[test]
fn a_repair_waits_for_the_write_off() {
    shows(Harm::Lost, RepairAfterWriteOff, Scenario::of(&[1]).with(&[Old, Repair]));
}

#[test]
fn a_repair_waits_until_both_survivors_have_every_entry() {
    shows(Harm::Lost, RepairOnceLevel, Scenario::of(&[1]).with(&[WriteOff, WriteOff, Repair, Old]));
}
