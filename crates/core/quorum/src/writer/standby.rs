//! What a writer with a twin knows of the other instance, and what it tells the recorders about the lead.

use super::{Writer, WriterPhase};
use crate::SEATS;
use crate::epoch::{Epoch, EraTag};
use crate::frames::{Call, Status};
use crate::note::Note;

impl Writer {
    /// The highest epoch that it knows a recorder to have promised.
    #[inline]
    pub fn latest(&self) -> Epoch {
        self.outlook.latest
    }

    /// Whether that is the other instance's.
    #[inline]
    pub fn stands_by(&self) -> bool {
        let leader = self.latest().instance();
        self.phase == WriterPhase::Electing && self.wiring.instance.is_some_and(|it| it != leader)
    }

    /// Whether it stands by, and no recorder has warned that it may be elected soon.
    #[inline]
    pub fn is_idle(&self) -> bool {
        self.stands_by() && !self.outlook.is_alerted
    }

    /// Whether it is idle, and suspects no recorder. Once a trigger has had no new status, further calls of
    /// [`sample`](Self::sample) and [`show`](Self::show) then do nothing until there is one, or its note changes.
    pub fn is_at_rest(&self) -> bool {
        self.is_idle() && self.suspects.is_empty()
    }

    /// The era in which two recorders have warned of that.
    pub fn alerted_in(&self) -> Option<EraTag> {
        let eras = self.statuses.map(|status| Some(status?.alert()?.1));
        shown_twice(eras).filter(|_| self.stands_by())
    }

    /// The era of the leader for which it stands by.
    #[inline]
    pub fn stands_by_in(&self) -> Option<EraTag> {
        self.stands_by().then(|| leaders_era(&self.statuses))?
    }

    /// Whether each recorder's latest status answers this writer's epoch, or alerts it.
    pub fn have_called(&self) -> [bool; SEATS] {
        let calls = |it: Status| it.promised() == self.epoch || it.alert().is_some();
        self.statuses.map(|status| status.is_some_and(calls))
    }

    /// Whether each recorder's latest status has promised this writer's epoch.
    #[inline]
    pub fn have_promised(&self) -> [bool; SEATS] {
        self.outlook.have_promised
    }

    /// Whether the other instance was the last to write the log that this one has adopted.
    pub fn has_taken_over(&self) -> bool {
        let last = self.adopted.rank.epoch;
        last != Epoch::default() && self.wiring.instance.is_some_and(|it| it != last.instance())
    }

    /// Asks the recorders to elect the other instance. It runs on until they have.
    pub fn resign(&mut self) {
        self.beats.resign();
    }

    /// Whether it has ended its log for its successor, and so has no room.
    #[inline]
    pub fn has_ended(&self) -> bool {
        self.beats.has_ended()
    }

    /// For a controller whose replay may outlast the usual time-out. The recorders then give each of its starts longer.
    pub fn allow_for_slow_replays(&mut self) {
        self.beats.replays_slowly = true;
    }

    /// Whether it asks to be replaced, or did so when it last led.
    pub fn has_resigned(&self) -> bool {
        self.beats.has_resigned()
    }

    /// For the recorders and the other instance, from the next [`show`](Self::show) on.
    #[inline]
    pub fn set_note(&mut self, note: Note) {
        self.must_show_control |= core::mem::replace(&mut self.note, note) != note;
    }

    #[inline]
    pub fn note(&self) -> Note {
        self.note
    }

    /// The other instance's last note on which two recorders have agreed.
    #[inline]
    pub fn other_note(&self) -> Option<Note> {
        self.other_note
    }

    /// Each recorder's word on that, of any age. In a cut between the two instances, only one may hear both.
    #[inline]
    pub fn other_notes(&self) -> impl Iterator<Item = Note> {
        self.statuses.iter().flatten().map(|status| status.note)
    }

    /// The last beat that each recorder has echoed. Without a standby there are none.
    #[inline]
    pub fn echoes(&self) -> [u8; SEATS] {
        self.statuses.each_ref().map(|status| status.as_ref().map_or(0, |status| status.echo))
    }
}

#[inline]
pub(super) fn shown_twice<T: Copy + PartialEq>([a, b, c]: [Option<T>; SEATS]) -> Option<T> {
    if a.is_some() && (a == b || a == c) { a } else { b.filter(|_| b == c) }
}

/// A recorder that has missed an era may have the latest promise too, since the standby tells it. But it has no peer
/// that agrees, and none of that era's entries.
#[inline(never)]
fn leaders_era(statuses: &[Option<Status>; SEATS]) -> Option<EraTag> {
    let standing = |status: &Status| match status.call {
        Call::None | Call::Answer(_) | Call::Relief => (status.promised(), None),
        Call::Rest(era) | Call::Alert(_, era) => (status.promised(), Some(era)),
    };
    let agreed = shown_twice(statuses.each_ref().map(|it| it.as_ref().map(standing)));
    let weight = |it: &&Status| (it.promised(), Some(standing(it)) == agreed, it.rank.epoch);
    standing(statuses.iter().flatten().max_by_key(weight)?).1
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frames::Promise;
    use crate::tests::standby::{STANDBY, running};

    #[test]
    fn a_standby_does_not_follow_a_recorder_that_has_missed_an_era() {
        let mut zone = running();
        let writer = &mut zone.controllers[STANDBY].as_mut().unwrap().writer;
        let (era, sound) = (writer.stands_by_in().unwrap(), writer.statuses[0].unwrap());
        let promise = Promise {
            epoch: sound.promised(),
            era: [0; 8],
            replay_from: Default::default(),
            settled: Default::default(),
            gathered: Default::default(),
            silent_ms: 0,
        };
        let stale = Status {
            promise: Some(promise),
            rank: Default::default(),
            call: Call::Rest([0; 8]),
            ..sound
        };
        for third in [Some(sound), None] {
            for turn in 0..SEATS {
                writer.statuses = [Some(sound), Some(stale), third];
                writer.statuses.rotate_left(turn);
                writer.review();
                assert_eq!(writer.stands_by_in(), Some(era));
            }
        }
        let alert = |status, era| Some(Status { call: Call::Alert(1, era), ..status });
        writer.statuses = [alert(sound, era), alert(stale, [0; 8]), alert(sound, era)];
        assert_eq!(writer.alerted_in(), Some(era));
    }
}
