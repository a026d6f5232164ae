//! The leader's rules for one input: hear, count, align, latch and break.
//!
//! docs/internals/field.md explains them. Nothing here knows what kind of thing a source is, or how its
//! reports travel. All times are on the leader's clock.

use super::{Ledger, Mark, SOURCES, Watch};
use core::time::Duration;

/// Sound sensors show each train within this time of each other.
pub const SKEW: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Report {
    pub watch: Watch,
    /// The report was made after this time. Zero if it echoes no challenge of this leader.
    pub echo: Duration,
    /// Its scan was taken after this time.
    pub scanned: Duration,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Life {
    #[default]
    Silent,
    /// Its last report is old, and it has missed no challenge since. It can hold the input safe.
    Presumed,
    /// Its last report is within the lease. It can also vouch.
    Live,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Heard {
    pub watch: Watch,
    /// When the leader first heard that.
    pub since: Duration,
    pub scanned: Duration,
}

/// What one leader has heard. A new leader begins with the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Sources {
    pub(super) heard: [Option<Heard>; SOURCES],
    /// When it last heard of a change.
    pub(super) stirred: Duration,
    /// The same for a change that may have raised the total.
    pub(super) raised: Duration,
    /// And for one that may have let the input clear.
    pub(super) cleared: Duration,
}

/// How long the leader has waited for what an input needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Patience {
    Lasts,
    /// It lasts only while another source vouches, whose instance is about to take over.
    AwaitsTakeover,
    Spent,
}

/// What the sources say at one trigger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Verdict {
    /// Whether the leader's own source reads the safe value. None unless it is live.
    own: Option<bool>,
    /// Some live source has kept watch since its mark.
    is_vouched: bool,
    /// And its tally is the total, so it is behind no other.
    has_passed: bool,
    /// Some source that is not silent reads the safe value.
    is_held: bool,
    /// The input lacks a value from the leader's own source, or a source that vouches.
    pub is_stuck: bool,
    /// And the leader has stopped waiting for that.
    pub has_failed: bool,
    /// All is quiet, and two sources that kept watch differ in reading or tally.
    pub differs: bool,
    pub has_overflowed: bool,
}

/// What an input takes at its next tick.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Next {
    /// The value of the leader's own source, which is not the safe value.
    Reading,
    /// The safe value, which that source reads.
    Train,
    /// The safe value, for a train that it does not show, or for want of a watch.
    Substitute,
}

impl Verdict {
    /// For a link, whose value `reads_safe` or not, unless it has none.
    #[inline]
    pub(super) fn of_link(reads_safe: Option<bool>, has_overflowed: bool) -> Self {
        let (is_up, is_held) = (reads_safe.is_some(), reads_safe == Some(true));
        Self {
            own: reads_safe,
            is_vouched: is_up,
            has_passed: is_up,
            is_held,
            is_stuck: !is_up,
            has_failed: !is_up,
            differs: false,
            has_overflowed,
        }
    }

    /// None if the input has to wait.
    #[inline]
    pub fn next(self, ledger: &Ledger) -> Option<Next> {
        let safe = if self.own == Some(true) { Next::Train } else { Next::Substitute };
        match self.own {
            _ if self.has_failed => Some(safe),
            Some(_) if self.is_next_safe(ledger) => Some(safe),
            Some(false) if self.is_vouched => Some(Next::Reading),
            _ => None,
        }
    }

    /// The same for a tick that must have no substitute. What is owed then waits for a later tick.
    #[cold]
    pub fn next_read(self, ledger: &Ledger) -> Option<Next> {
        let is_clear = !self.is_stuck && !self.is_held && self.has_passed;
        match self.next(ledger)? {
            Next::Substitute => is_clear.then_some(Next::Reading),
            read => Some(read),
        }
    }

    /// Whether all is well, and some source reads the safe value. A substitute is then no sign of a fault.
    #[inline]
    pub fn shows_train(self) -> bool {
        self.is_held && !self.is_stuck
    }

    #[inline]
    fn is_next_safe(self, ledger: &Ledger) -> bool {
        ledger.is_broken
            || if ledger.is_safe { self.is_held || !self.has_passed } else { ledger.owed > 0 }
    }
}

impl Sources {
    /// Takes a report, unless it may be older than what is known. Returns whether it did.
    #[inline]
    pub fn hear(&mut self, source: usize, report: Report, ledger: &Ledger, now: Duration) -> bool {
        let Report { watch, echo, scanned } = report;
        let is_later = match &mut self.heard[source] {
            Some(known) if known.watch == watch => {
                known.scanned = known.scanned.max(scanned);
                return true;
            }
            Some(known) => watch.follows(known.watch) || echo > known.since,
            None => !echo.is_zero() || ledger.marks[source].is_some_and(|it| it.boot == watch.boot),
        };
        if is_later {
            if self.watch(source).is_none_or(|it| (it.boot, it.count) != (watch.boot, watch.count))
            {
                self.raised = now;
            }
            if !watch.reads_safe || self.heard[source].is_none() {
                self.cleared = now;
            }
            (self.heard[source], self.stirred) = (Some(Heard { watch, since: now, scanned }), now);
        }
        is_later
    }

    /// In place of [`Self::hear`], for a source whose scans have outlasted the skew of the last change. Returns whether it
    /// is such a source, and has this watch. Its later scans then change no verdict.
    #[inline]
    pub fn hear_at_rest(&mut self, source: usize, watch: Watch, scanned: Duration) -> bool {
        let known = self.heard[source]
            .as_mut()
            .filter(|it| it.watch == watch && it.scanned > self.stirred + SKEW);
        known.map(|known| known.scanned = known.scanned.max(scanned)).is_some()
    }

    /// For when a silent source is heard again. Its first scan may have been read before the silence, and its
    /// watch may hide a change. So only later scans show that the skew has passed.
    #[inline]
    pub fn await_later_scans(&mut self, now: Duration) {
        for time in [&mut self.stirred, &mut self.raised, &mut self.cleared] {
            *time = now.saturating_sub(SKEW).max(*time);
        }
    }

    pub fn watch(&self, source: usize) -> Option<Watch> {
        self.heard[source].map(|it| it.watch)
    }

    fn each(&self) -> impl Iterator<Item = (usize, &Heard)> + Clone {
        self.heard.iter().enumerate().filter_map(|(source, it)| Some((source, it.as_ref()?)))
    }

    /// Whether all have been heard, and an alignment would find nothing to change.
    #[inline]
    pub fn agree(&self, ledger: &Ledger) -> bool {
        (0..SOURCES).all(|source| {
            self.watch(source).zip(self.watch(0)).is_some_and(|(watch, first)| {
                ledger.marks[source] == Some(Mark::new(watch, ledger.total))
                    && watch.reads_safe == first.reads_safe
            })
        })
    }

    /// Whether any source vouches, or might once it is heard.
    fn may_vouch(&self, ledger: &Ledger, lives: [Life; SOURCES]) -> bool {
        let may = |source: usize| match self.watch(source).filter(|_| lives[source] == Life::Live) {
            Some(watch) => ledger.is_unbroken(source, watch),
            None => ledger.marks[source].is_some_and(Mark::may_vouch),
        };
        ledger.is_new || (0..SOURCES).any(may)
    }

    /// Returns false if some trains did not fit.
    #[inline]
    fn count(&self, ledger: &mut Ledger) -> bool {
        self.each().fold(true, |fits, (source, heard)| ledger.count(source, heard.watch) && fits)
    }

    /// Brings the ledger up to date with what has been heard. Values come from the leader's `own` source.
    #[inline]
    pub fn judge(
        &self,
        ledger: &mut Ledger,
        lives: [Life; SOURCES],
        own: usize,
        patience: Patience,
    ) -> Verdict {
        let awake = self.each().filter(|it| lives[it.0] != Life::Silent);
        let live = self.each().filter(|it| lives[it.0] == Life::Live).map(|it| (it.0, it.1.watch));
        let first = || live.clone().min_by_key(|it| it.0 != own);
        if ledger.is_new
            && let Some((source, watch)) = first()
        {
            let total = watch.count.max(watch.reads_safe.into());
            (ledger.marks[source], ledger.is_new) = (Some(Mark::new(watch, total)), false);
        }
        let mut verdict = Verdict::default();
        ledger.is_spare &= ledger.is_safe || ledger.is_broken;
        verdict.has_overflowed = !self.count(ledger);
        verdict.is_held = awake.clone().any(|it| it.1.watch.reads_safe);
        if !live.clone().any(|(source, watch)| ledger.is_unbroken(source, watch)) {
            verdict.has_failed = patience != Patience::Lasts || !self.may_vouch(ledger, lives);
            if verdict.has_failed {
                Self::break_watch(ledger, first());
            }
        } else if awake.clone().all(|it| it.1.scanned > self.stirred + SKEW) {
            verdict.differs = Self::align(ledger, awake, verdict.is_held);
        }
        // The break's pulse is about to pay for a train.
        ledger.is_spare &= ledger.is_safe || ledger.owed == 0;
        for (source, watch) in live {
            let vouches = ledger.is_unbroken(source, watch);
            verdict.is_vouched |= vouches;
            verdict.has_passed |= vouches && ledger.tally(source, watch) == Some(ledger.total);
            verdict.own = verdict.own.or((source == own).then_some(watch.reads_safe));
        }
        // A source that still shows a train which has been latched, and has left, gives no other value.
        let has_value = verdict.own.is_some_and(|safe| !safe || verdict.is_next_safe(ledger));
        verdict.is_stuck = !(has_value && verdict.is_vouched);
        verdict.has_failed =
            verdict.is_stuck && (verdict.has_failed || patience == Patience::Spent);
        verdict
    }

    /// After [`Self::judge`]: marks anew each source that has missed a train, although the input has not come to rest.
    /// Its next train would otherwise pass for that one. Returns whether there was such a source.
    #[inline]
    pub fn catch_up(&self, ledger: &mut Ledger) -> bool {
        let mut differs = false;
        for (source, &Heard { watch, scanned, .. }) in self.each() {
            if ledger.tally(source, watch) < Some(ledger.total)
                && ledger.is_unbroken(source, watch)
                && scanned > self.raised + SKEW
            {
                (ledger.marks[source], differs) = (Some(Mark::new(watch, ledger.total)), true);
            }
        }
        differs
    }

    /// After [`Self::judge`]: a source that is past all trains that have been latched, and reads the safe value while none
    /// is owed, shows a new train, even if it has missed so much that its tally does not say so. Returns whether it has
    /// marked one anew, which calls for another verdict. A sensor is past them once the skew has passed.
    #[inline]
    pub fn count_shown_train(
        &mut self,
        ledger: &mut Ledger,
        lives: [Life; SOURCES],
        now: Duration,
    ) -> bool {
        let shows = |&(source, it): &(usize, &Heard)| {
            let is_past = ledger.is_unbroken(source, it.watch) && it.scanned > self.cleared + SKEW;
            it.watch.reads_safe && lives[source] != Life::Silent && is_past
        };
        let shown = self.each().filter(|_| !ledger.is_safe && ledger.owed == 0).find(shows);
        let Some((source, &Heard { watch, .. })) = shown else { return false };
        ledger.marks[source] = Some(Mark::new(watch, ledger.total + 1));
        (self.stirred, self.raised) = (now, now);
        true
    }

    /// Every sound sensor has shown all trains so far, so all are marked with one total. Returns
    /// whether some sensor is not sound.
    #[inline]
    fn align<'a>(
        ledger: &mut Ledger,
        awake: impl Iterator<Item = (usize, &'a Heard)>,
        is_held: bool,
    ) -> bool {
        let mut differs = false;
        for (source, &Heard { watch, .. }) in awake {
            let agrees =
                watch.reads_safe == is_held && ledger.tally(source, watch) == Some(ledger.total);
            differs |= ledger.is_unbroken(source, watch) && !agrees;
            ledger.marks[source] = Some(Mark::new(watch, ledger.total));
        }
        differs
    }

    /// Only one source is marked anew, since a train may have reached it and not yet another. The others count on.
    #[cold]
    fn break_watch(ledger: &mut Ledger, live: Option<(usize, Watch)>) {
        ledger.is_spare |= !ledger.is_safe;
        // An input for which none vouches stays safe in any case, and its ledger need not change at each tick.
        ledger.is_broken |= live.is_some() || !ledger.is_safe;
        (ledger.marks, ledger.is_new) = (ledger.marks.map(|it| it.map(Mark::broken)), false);
        if let Some((source, watch)) = live {
            ledger.marks[source] = Some(Mark::new(watch, ledger.total));
        }
    }
}
