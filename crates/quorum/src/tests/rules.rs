//! Each rule is needed: with it taken out, the model check finds a violation.

use std::cell::Cell;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    BootNonce,
    KeepPromise,
    ReceiptOnlyIfPromised,
    OneEpoch,
    NoGaps,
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
    RecoveryEpoch,
}

thread_local! {
    static REMOVED: Cell<Option<Rule>> = const { Cell::new(None) };
}

pub fn is_removed(rule: Rule) -> bool {
    REMOVED.get() == Some(rule)
}

pub fn removing<T>(rule: Option<Rule>, work: impl FnOnce() -> T) -> T {
    let before = REMOVED.replace(rule);
    let result = work();
    REMOVED.set(before);
    result
}
