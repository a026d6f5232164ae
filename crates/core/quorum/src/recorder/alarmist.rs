//! Keeps one faulty recorder from taking another out of service again and again (rule 28).
//!
//! An *alarm* is an answer that makes a recorder close or start again. A true alarm is spent once it has been heeded, since
//! the recorder then has a new start or a later era. So an alarm that comes again at once is false.

use crate::message::Address;
use core::time::Duration;

/// So many alarms in a row are heeded from one recorder.
const STRIKES: u8 = 3;
/// A recorder's alarms are forgotten once it has raised none for this long.
const CALM: Duration = Duration::from_secs(60);

/// The recorder that has raised the latest alarms, with no other recorder's between them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Alarmist {
    address: Option<Address>,
    strikes: u8,
    last: Duration,
}

impl Alarmist {
    /// Counts an alarm, and returns whether it is to be heeded.
    pub fn heeds(&mut self, from: Address, now: Duration) -> bool {
        let goes_on = self.address == Some(from) && now < self.last + CALM;
        let strikes = if goes_on { self.strikes.saturating_add(1) } else { 1 };
        *self = Self { address: Some(from), strikes, last: now };
        strikes <= STRIKES || without!(Alarmist)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fourth_alarm_is_heeded_only_from_another_recorder_or_after_a_calm() {
        let [one, other] = [0, 1].map(|seat| Address { zone: 0, seat });
        let mut alarmist = Alarmist::default();
        assert_eq!([(); 4].map(|()| alarmist.heeds(one, CALM)), [true, true, true, false]);
        assert!({ alarmist }.heeds(other, CALM));
        assert!({ alarmist }.heeds(one, 2 * CALM));
    }
}
