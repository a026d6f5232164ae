//! How an instance shows its recorders that it lives.
//!
//! A leader beats. A beat travels with the entries and its echo with the receipt, so a busy log
//! writes no further cell. It beats only while two recorders whose receipts count together echo it. So a leader that
//! is deaf, or that hears only recorders with which it cannot commit, falls silent too. Long before that, its beats
//! say by how much those echoes, and so its commits, are *late*.
//!
//! The other instance shows nothing until a recorder alerts it, and then echoes the alert.

use crate::SEATS;
use crate::epoch::Pairs;
use serde::{Deserialize, Serialize};

/// How many beats a writer may be ahead of an echo.
const UNECHOED: u8 = 12;
/// A round trip that has grown for good counts as usual, by one beat in so many triggers.
const GETTING_USED: u8 = 50;
/// For how many triggers a writer asks to be replaced. That outlasts an election on the slowest disks.
const RESIGNING: u8 = 150;
/// Once it is relieved, it appends nothing for so many triggers. It then goes on, and can still make those up.
const ENDING: u8 = 4;
/// Within so many triggers a new leader has its neighbours' rows, has replayed, and has caught up.
const REPLAYING: u8 = 100;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Beat {
    /// The log has no standby.
    #[default]
    None,
    Count(u8),
    /// The same, and by how many beats the echoes that a commit needs are later than usual.
    Late(u8, u8),
    /// In place of either, while the writer asks to be replaced.
    Resign(u8),
    /// In place of either, while the writer's next trigger may be a long replay.
    Replaying(u8),
    /// The writer has resigned, and no entry follows those that it shows.
    Last(u8),
}

impl Beat {
    pub fn resigns(self) -> bool {
        matches!(self, Self::Resign(_) | Self::Last(_))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Beats {
    /// By seat. The count for a recorder that has stopped stands still, and so its cells do.
    counts: [u8; SEATS],
    /// By seat: the last echo, and the fewest beats by which it has lately been ahead of a new one.
    echoes: [u8; SEATS],
    usual: [u8; SEATS],
    /// Since those last grew.
    triggers: u8,
    /// Triggers for which it still asks to be replaced.
    resigning: u8,
    /// The beats since it was relieved, if it has been since it resigned.
    relieved: Option<u8>,
    pub replays_slowly: bool,
    /// Triggers for which it still says so.
    replaying: u8,
    /// The nonce of each recorder's last alert. It stays when the alert ends, which saves a write.
    alerts: [u8; SEATS],
}

impl Beats {
    /// For a new epoch, given each recorder's last echo.
    pub fn begin(&mut self, echoes: [u8; SEATS]) {
        (self.counts, self.echoes, self.usual, self.resigning) =
            (echoes, echoes, [UNECHOED; SEATS], 0);
        self.relieved = None;
        self.replaying = if self.replays_slowly { REPLAYING } else { 0 };
    }

    /// The request lapses if no standby takes it up.
    pub fn resign(&mut self) {
        self.relieved.take_if(|_| self.resigning == 0);
        self.resigning = RESIGNING;
    }

    pub fn hear_relief(&mut self, is_relieved: bool) {
        self.relieved = self.relieved.or((is_relieved && self.resigning > ENDING).then_some(0));
    }

    /// Whether its last beat has said that no entry follows.
    #[inline]
    pub fn has_ended(&self) -> bool {
        matches!(self.relieved, Some(1..=ENDING))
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
        self.relieved = self.relieved.map(|it| it.saturating_add(1));
        let has_ended = self.has_ended();
        self.triggers = (self.triggers + 1) % GETTING_USED;
        let lateness = [0, 1, 2].map(|seat| {
            let (ahead, usual) =
                (self.counts[seat].wrapping_sub(echoes[seat]), &mut self.usual[seat]);
            if core::mem::replace(&mut self.echoes[seat], echoes[seat]) != echoes[seat] {
                *usual = ahead.min(*usual + u8::from(self.triggers == 0)).min(UNECHOED);
            }
            if ahead < UNECHOED { ahead.saturating_sub(*usual) } else { UNECHOED }
        });
        let late =
            voters.each().map(|(a, b)| lateness[a].max(lateness[b])).min().unwrap_or(UNECHOED);
        core::array::from_fn(|seat| {
            let (count, late) =
                (&mut self.counts[seat], if lateness[seat] < UNECHOED { late } else { UNECHOED });
            *count = count.wrapping_add((late < UNECHOED).into());
            match late {
                _ if has_ended => Beat::Last(*count),
                _ if resigns => Beat::Resign(*count),
                _ if replays => Beat::Replaying(*count),
                // The phases of two timers make one beat's difference.
                0 | 1 => Beat::Count(*count),
                _ => Beat::Late(*count, late),
            }
        })
    }
}
