//! What a writer with a twin knows of the other instance, and what it tells the recorders about the lead.

use super::{Writer, WriterPhase};
use crate::SEATS;
use crate::epoch::{Epoch, EraTag};
use crate::frames::{Call, Status};
use crate::note::Note;

impl Writer {
    /// The highest epoch that it knows a recorder to have promised.
    pub fn latest(&self) -> Epoch {
        self.statuses.iter().flatten().map(Status::promised).max().unwrap_or_default()
    }

    /// Whether that is the other instance's.
    pub fn stands_by(&self) -> bool {
        let leader = self.latest().instance();
        self.phase == WriterPhase::Electing && self.wiring.instance.is_some_and(|it| it != leader)
    }

    /// Whether it stands by, and no recorder has warned that it may be elected soon.
    pub fn is_idle(&self) -> bool {
        self.stands_by() && !self.statuses.iter().flatten().any(|status| status.alert().is_some())
    }

    /// The era in which two recorders have warned of that.
    pub fn alerted_in(&self) -> Option<EraTag> {
        let mut alerts = self.statuses.iter().flatten().filter_map(Status::alert);
        alerts.nth(1).filter(|_| self.stands_by()).map(|(_, era)| era)
    }

    /// The era of the leader for which it stands by.
    pub fn stands_by_in(&self) -> Option<EraTag> {
        let latest = self.statuses.iter().flatten().max_by_key(|status| status.promised());
        match latest.filter(|_| self.stands_by())?.call {
            Call::None | Call::Answer(_) => None,
            Call::Rest(era) | Call::Alert(_, era) => Some(era),
        }
    }

    /// Whether each recorder's latest status answers this writer's epoch, or alerts it.
    pub fn have_called(&self) -> [bool; SEATS] {
        let calls = |it: Status| it.promised() == self.epoch || it.alert().is_some();
        self.statuses.map(|status| status.is_some_and(calls))
    }

    /// Whether each recorder's latest status has promised this writer's epoch.
    #[inline]
    pub fn have_promised(&self) -> [bool; SEATS] {
        self.statuses.each_ref().map(|it| it.as_ref().is_some_and(|it| it.promised() == self.epoch))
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

    /// For a controller whose replay may outlast the usual time-out. The recorders then give each of its starts longer.
    pub fn allow_for_slow_replays(&mut self) {
        self.beats.replays_slowly = true;
    }

    /// Whether it asks to be replaced, or did so when it last led.
    pub fn has_resigned(&self) -> bool {
        self.beats.has_resigned()
    }

    /// For the recorders and the other instance, from the next [`show`](Self::show) on.
    pub fn set_note(&mut self, note: Note) {
        self.note = note;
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

    /// The other instance's [heartbeat](crate::Lamps::heartbeat), as each recorder last passed it on.
    #[inline]
    pub fn other_heartbeats(&self) -> [u8; SEATS] {
        self.statuses.each_ref().map(|it| it.as_ref().map_or(0, |it| it.note.lamps.heartbeat))
    }

    #[inline]
    pub(super) fn agreed_note(&self) -> Option<Note> {
        let [a, b, c] =
            self.statuses.each_ref().map(|it| it.as_ref().map(|it| it.note.without_heartbeat()));
        if a.is_some() && (a == b || a == c) { a } else { b.filter(|_| b == c) }
    }

    /// The last beat that each recorder has echoed. Without a standby there are none.
    #[inline]
    pub fn echoes(&self) -> [u8; SEATS] {
        self.statuses.each_ref().map(|status| status.map_or(0, |status| status.echo))
    }
}
