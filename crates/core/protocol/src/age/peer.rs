//! What a controller knows of another node's clock.
//!
//! The first samples of a clock cannot show a freeze of the controller's own, yet their echo would date readings
//! from before that freeze as new. So such an echo waits for a [`RollCall`] of the recorders, whose clocks would show it.

use super::{Code, Dial, Echo, Lead, Stamp};
use core::time::Duration;

/// On slow disks, a call that had to wait for the last would take twice as long.
const UNDER_WAY: usize = 4;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Peer {
    pub lead: Lead,
    /// The echo by which times may be translated.
    pub echo: Option<Echo>,
    /// The best that has been heard.
    heard: Option<Echo>,
    /// Earlier ones, each with the time of the roll call that it waits for. Later samples do not keep them waiting.
    waiting: [Option<(Echo, Stamp)>; UNDER_WAY],
}

impl Peer {
    /// Takes a sample at a trigger that began at `now`. Returns whether the clock [has leapt](Lead::has_leapt).
    #[inline]
    pub fn hear(
        &mut self,
        code: Code,
        dial: Dial,
        now: Duration,
        clock: impl Fn() -> Duration,
    ) -> bool {
        Echo::hear(&mut self.heard, code, dial.at(now), || dial.at(clock()));
        let has_leapt = self.lead.has_leapt(code, now, clock);
        if self.lead.is_new() {
            self.waiting.iter_mut().for_each(|it| _ = it.take_if(|it| Some(it.0) != self.heard));
        }
        has_leapt
    }

    /// Takes up the best echo that the roll calls allow. Returns whether that is a new one.
    #[inline]
    pub fn believe(&mut self, calls: &mut RollCall) -> bool {
        let last = self.echo;
        match self.heard.zip(self.lead.unexplained).filter(|it| Some(it.1) > calls.answered) {
            None => self.echo = self.heard,
            Some(latest) => {
                let is_cleared = |it: &mut (Echo, Stamp)| Some(it.1) <= calls.answered;
                let cleared = self.waiting.iter_mut().filter_map(|it| it.take_if(is_cleared));
                self.echo = cleared.max_by_key(|it| it.1).map(|it| it.0).or(last);
                if !self.waiting.contains(&Some(latest))
                    && let Some(free) = self.waiting.iter_mut().find(|it| it.is_none())
                {
                    *free = Some(latest);
                }
                calls.wanted = calls.wanted.max(Some(latest.1));
            }
        }
        self.echo != last
    }

    /// For a controller whose dial has changed.
    pub fn forget_echoes(&mut self) {
        *self = Self { lead: self.lead, ..Self::default() };
    }
}

/// A log entry whose receipts bring two recorders' clocks, as they read after the entry was made.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RollCall {
    /// Any freeze before this time has shown.
    pub answered: Option<Stamp>,
    wanted: Option<Stamp>,
    asked: Option<Stamp>,
    /// The entries that are under way, and when each was made.
    open: [Option<(u64, Stamp)>; UNDER_WAY],
}

impl RollCall {
    #[inline]
    pub fn is_due(&self) -> bool {
        self.wanted > self.asked && self.open.contains(&None)
    }

    pub fn open(&mut self, entry: u64, now: Duration) {
        let free = self.open.iter_mut().find(|it| it.is_none()).expect("a call is due");
        (*free, self.asked) = (Some((entry, Stamp::at(now))), Some(Stamp::at(now)));
    }

    /// Returns whether a call has been answered by recorders that cannot vouch for the time since the last, because
    /// both may have started since.
    #[inline]
    pub fn close(&mut self, committed: u64, recorders: &[Peer]) -> bool {
        let answered = self.open.iter_mut().filter_map(|it| it.take_if(|it| it.0 < committed));
        let Some((_, made)) = answered.max() else { return false };
        let last = self.answered.replace(made);
        let is_new = |it: &&Peer| it.lead.unexplained > last;
        recorders.iter().filter(is_new).count() >= 2
    }
}
