//! The pace of a sensor or a stage: each trigger earns a token, and a row costs those of a tick.
//!
//! Invariant: n rows span at least n - `burst` triggers, whichever boots made them.

#[cfg(test)]
mod model_check;

use crate::age::TICK_MS;
use core::time::Duration;
use machine::program::Pacing;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Bucket {
    tokens: u32,
    /// Tokens that it is to go without.
    forgone: u32,
}

impl Bucket {
    /// What a boot earns at its first trigger, if its log had taken no entry for `silence`. That trigger may be so late
    /// that the next follows at once, so the silence counts for one less.
    pub fn earned_in(silence: Duration, pacing: &Pacing) -> u32 {
        let triggers = silence.as_millis() * u128::from(pacing.triggers_per_tick) / TICK_MS as u128;
        u32::try_from(triggers).unwrap_or(u32::MAX).saturating_sub(1).max(1)
    }

    #[inline]
    pub fn earn(&mut self, triggers: u32, pacing: &Pacing) {
        let forgone = self.forgone.min(triggers);
        self.forgone -= forgone;
        let most = pacing.burst * pacing.triggers_per_tick;
        self.tokens = self.tokens.saturating_add(triggers - forgone).min(most);
    }

    #[inline]
    pub fn has_a_tick(&self, pacing: &Pacing) -> bool {
        self.tokens >= pacing.triggers_per_tick
    }

    #[inline]
    pub fn spend(&mut self, pacing: &Pacing) {
        self.tokens = self.tokens.saturating_sub(pacing.triggers_per_tick);
    }

    /// For a row that another boot has made since the log's last entry. That one has spent what was earned meanwhile.
    #[inline]
    pub fn forfeit(&mut self) {
        self.tokens = self.tokens.min(1);
    }

    pub fn ticks(&self, pacing: &Pacing) -> u32 {
        self.tokens / pacing.triggers_per_tick
    }

    pub fn forgo(&mut self, ticks: u32, pacing: &Pacing) {
        let tokens = ticks * pacing.triggers_per_tick;
        *self = Self { tokens: self.tokens.saturating_sub(tokens), forgone: tokens.saturating_sub(self.tokens) };
    }

    /// Empties it, and has it earn nothing in the time of so many ticks.
    pub fn skip(&mut self, ticks: u32, pacing: &Pacing) {
        *self = Self { tokens: 0, forgone: ticks * pacing.triggers_per_tick };
    }
}
