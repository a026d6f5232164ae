//! What a writer shows its recorders.

use super::{Adopted, Writer, WriterPhase};
use crate::SEATS;
use crate::beat::Beat;
use crate::frames::{Control, Demand, Rest};
use port::Port;

impl Writer {
    /// Shows each recorder the entries that it lacks, and beats once.
    #[inline]
    pub fn show(&mut self, port: &mut impl Port) {
        if core::mem::take(&mut self.must_show_control) || self.phase != WriterPhase::Running {
            self.show_control(port);
        }
        if matches!(self.phase, WriterPhase::Committing | WriterPhase::Running) {
            self.show_entries(port);
        }
    }

    #[cold]
    #[inline(never)]
    fn show_control(&mut self, port: &mut impl Port) {
        if self.stands_by() {
            self.asked_at = self.clock.filter(|_| !self.is_idle());
        }
        let read = |from| Demand::Read { from, committed: self.known, clock: self.asked_at };
        let demand = match self.phase {
            WriterPhase::Electing if self.doubts => Demand::Audit { committed: self.known },
            WriterPhase::Electing => read(None),
            WriterPhase::Reading => read(Some(self.len())),
            _ => {
                let Adopted { rank, digest, settled, era, .. } = self.adopted;
                Demand::Write { adopted: rank, digest, settled, era }
            }
        };
        if self.wiring.instance.is_some() {
            let earlier = self.highest.max(self.known.epoch);
            self.highest =
                if without!(TakeoverIsKept) { self.latest() } else { self.latest().max(earlier) };
        }
        let (epoch, note, latest) = (self.epoch, self.note, self.highest);
        for (seat, link) in self.wiring.links.iter().enumerate() {
            let alert =
                self.beats.answer(seat, self.statuses[seat].and_then(|it| Some(it.alert()?.0)));
            self.encoder
                .put(&Control { epoch, demand, note, alert, latest })
                .show(port, link.control);
        }
    }

    /// Recorders that are to be shown the same share one encoding, and one hash.
    #[inline]
    fn show_entries(&mut self, port: &mut impl Port) {
        let beats = match self.wiring.instance {
            Some(_) => self.beats.next(self.echoes(), self.outlook.voters),
            None => [Beat::None; SEATS],
        };
        let needed: [_; SEATS] = core::array::from_fn(|seat| self.needed_by(seat));
        let cells = self.wiring.links.each_ref().map(|link| link.entries.start);
        let mut next = 0;
        while next < SEATS {
            let seat = next;
            next += 1;
            let Some(first) = needed[seat] else { continue };
            let (end, framed, rest) = self.entry_cells[seat].show_rest(
                (port, &self.wiring.links[seat].entries),
                &mut self.encoder,
                (&self.tail, first),
            );
            while next < SEATS
                && (needed[next], beats[next]) == (Some(first), beats[seat])
                && rest == Rest::NotShown
                && self.entry_cells[next].has_empty_ring()
            {
                next += 1;
            }
            let run = self.encoder.put_run(&self.tail, first..end, rest, beats[seat], framed);
            run.show_in_each(port, &cells[seat..next]);
        }
    }
}
