//! Keeps one faulty recorder from taking another out of service again and again (rule 28).
//!
//! An *alarm* is an answer that makes a recorder close or start again. A true alarm is spent once it has been heeded, since
//! the recorder then has a new start or a later era. So an alarm that keeps coming is probably false. The first is always heeded,
//! since the one recorder that raises it may be the only one that was not put back.

use super::ledger::Ledger;
use crate::address::Address;
use crate::epoch::Starts;
use core::time::Duration;

/// So many alarms in a row are heeded from one recorder.
const STRIKES: u8 = 3;
/// Its alarms are heeded again after this long, so a true one is never ignored for good.
pub(super) const CALM: Duration = Duration::from_secs(60);

/// The recorder that has raised the latest alarms, with no other recorder's between them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Alarmist {
    address: Option<Address>,
    strikes: u8,
    /// When the last was heeded.
    last: Duration,
}

/// Whose later starts a peer knows of, if this recorder's is among them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum LaterStarts {
    /// Both other recorders' starts. A lie would stop the zone, so this is an alarm.
    OfBoth,
    /// Only this recorder's, as after each write-off. That is always heeded.
    Own,
}

impl LaterStarts {
    #[inline]
    pub fn known_to(peer: usize, starts: Starts, ledger: &Ledger) -> Option<Self> {
        let is_later = |seat: usize| starts[seat] > ledger.disk.starts[seat];
        is_later(ledger.seat)
            .then(|| if is_later(ledger.peers[1 - peer]) { Self::OfBoth } else { Self::Own })
    }
}

impl Alarmist {
    /// Counts an alarm, and returns whether it is to be heeded.
    pub fn heeds(&mut self, from: Address, now: Duration) -> bool {
        let goes_on = self.address == Some(from) && now < self.last + CALM;
        let strikes = if goes_on { self.strikes + 1 } else { 1 };
        if strikes <= STRIKES {
            *self = Self { address: Some(from), strikes, last: now };
        }
        strikes <= STRIKES || without!(Alarmist)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fourth_alarm_is_heeded_only_from_another_recorder_or_after_a_minute() {
        let [one, other] = [0, 1].map(|seat| Address { zone: 0, seat });
        let mut alarmist = Alarmist::default();
        assert_eq!([(); 4].map(|()| alarmist.heeds(one, CALM)), [true, true, true, false]);
        assert!({ alarmist }.heeds(other, CALM));
        assert!(!alarmist.heeds(one, 3 * CALM / 2));
        assert!(alarmist.heeds(one, 2 * CALM));
    }
}
