//! How an instance shows its recorders that it lives.
//!
//! A leader beats. A beat travels with the entries and its echo with the receipt, so a busy log
//! writes no further cell. It beats only while two recorders whose receipts count together echo it. So a leader that
//! is deaf, or that hears only recorders with which it cannot commit, falls silent too.
//!
//! The other instance shows nothing until a recorder alerts it, and then echoes the alert.

use crate::SEATS;
use crate::epoch::Pairs;
use serde::{Deserialize, Serialize};

/// How many beats a writer may be ahead of an echo. With the time-out, it covers the 300 ms for which a crowded
/// machine has been seen to get no datagram.
const UNECHOED: u8 = 12;
/// For how many triggers a writer asks to be replaced. That outlasts an election on the slowest disks.
const RESIGNING: u8 = 150;
/// A new leader replays once its neighbours' rows have come, which is within so many triggers.
const REPLAYING: u8 = 15;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Beat {
    /// The log has no standby.
    #[default]
    None,
    Count(u8),
    /// No further beat comes until this one has been echoed, so a silence may be the recorders' fault.
    Waiting(u8),
    /// In place of either, while the writer asks to be replaced.
    Resign(u8),
    /// In place of either, while the writer's next trigger may be a long replay.
    Replaying(u8),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Beats {
    /// By seat. The count for a recorder that has stopped stands still, and so its cells do.
    counts: [u8; SEATS],
    /// Triggers for which it still asks to be replaced.
    resigning: u8,
    pub replays_slowly: bool,
    /// Triggers for which it still says so.
    replaying: u8,
    /// The nonce of each recorder's last alert. It stays when the alert ends, which saves a write.
    alerts: [u8; SEATS],
}

impl Beats {
    /// For a new epoch, given each recorder's last echo.
    pub fn begin(&mut self, echoes: [u8; SEATS]) {
        (self.counts, self.resigning) = (echoes, 0);
        self.replaying = if self.replays_slowly { REPLAYING } else { 0 };
    }

    /// The request lapses if no standby takes it up.
    pub fn resign(&mut self) {
        self.resigning = RESIGNING;
    }

    pub fn has_resigned(&self) -> bool {
        self.resigning > 0
    }

    /// The echo for a recorder whose status has this alert.
    #[inline]
    pub fn answer(&mut self, seat: usize, alert: Option<u8>) -> u8 {
        self.alerts[seat] = alert.unwrap_or(self.alerts[seat]);
        self.alerts[seat]
    }

    /// Each recorder's beat for this trigger.
    #[inline]
    pub fn next(&mut self, echoes: [u8; SEATS], voters: Pairs) -> [Beat; SEATS] {
        let (resigns, replays) = (self.resigning > 0, self.replaying > 0);
        self.replaying -= u8::from(replays);
        self.resigning -= u8::from(resigns);
        let is_echoed = [0, 1, 2].map(|it| self.counts[it].wrapping_sub(echoes[it]) < UNECHOED);
        let is_heard = voters.each().any(|(a, b)| is_echoed[a] && is_echoed[b]);
        core::array::from_fn(|seat| {
            let (count, beats) = (&mut self.counts[seat], is_heard && is_echoed[seat]);
            *count = count.wrapping_add(beats.into());
            match (resigns, beats) {
                (true, _) => Beat::Resign(*count),
                _ if replays => Beat::Replaying(*count),
                (false, true) => Beat::Count(*count),
                (false, false) => Beat::Waiting(*count),
            }
        })
    }
}
