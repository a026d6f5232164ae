//! How a starting writer chooses a log and reads it back (rule 4).

use super::{Adopted, Writer, WriterPhase};
use crate::chain::Prefix;
use crate::epoch::{Rank, quorums};
use crate::frames::{Run, Status};
use port::Port;

impl Writer {
    /// Rule 4.
    pub(super) fn adopt(&mut self) {
        let era = |seat: usize| self.statuses[seat]?.promise.map(|promise| promise.era);
        let is_one_era = |&[(a, _), (b, _)]: &[(usize, Rank); 2]| era(a) == era(b);
        let order = |(_, rank): (usize, Rank)| (without!(BestByEpoch).then_some(rank.length), rank);
        let pairs =
            quorums(self.votes(false)).filter(is_one_era).flat_map(|[a, b]| [[a, b], [b, a]]);
        let pairs = pairs.take(if without!(TwoPromises) { 1 } else { usize::MAX });
        let best = pairs.max_by_key(|pair| pair.map(order));
        let Some([Some(Status { rank, digest, promise: Some(promise), .. }), Some(other)]) =
            best.map(|pair| pair.map(|(seat, _)| self.statuses[seat]))
        else {
            return;
        };
        if !self.known.is_reached_by(rank) && !without!(WriterClaim) {
            return self.doubt();
        }
        invariant!(rank.epoch <= self.epoch, "no promiser holds the log of a later epoch");
        let is_fork_seen = other.rank.epoch == rank.epoch && other.rank <= rank;
        let includes = (is_fork_seen && !without!(AdoptsNoFork)).then(|| other.tip());
        let settled = promise.settled.min(rank.length);
        let seats = self.patience.and(best).map(|pair| pair.map(|(seat, _)| seat));
        let silent_ms = promise.silent_ms.min(other.promise.map_or(0, |it| it.silent_ms));
        self.adopted =
            Adopted { rank, digest, era: promise.era, settled, includes, seats, silent_ms };
        self.replay_from = promise.replay_from.min(rank.length);
        // If there is anything to read, the first run has the digest to begin with.
        let before = Prefix { length: promise.read_from().min(rank.length), digest };
        self.tail.reset(rank.epoch, before, settled);
        self.enter(WriterPhase::Reading);
    }

    /// Any recorder whose log has the adopted epoch may supply the entries.
    pub(super) fn read_back(&mut self, port: &mut impl Port) {
        let Adopted { rank, digest, settled, includes, .. } = self.adopted;
        for cell in self.wiring.links.iter().flat_map(|link| link.read_back.clone()) {
            let missing = (rank.length - self.tail.end()) as usize;
            if missing == 0 {
                break;
            }
            let Some((run, mut entries)) = port.sample(cell).and_then(Run::decode_in_place) else {
                continue;
            };
            let mut before = run.before;
            let known = self.tail.end().checked_sub(before.length);
            let Some(known) = known.filter(|_| run.epoch == rank.epoch) else { continue };
            for entry in entries.by_ref().take(known as usize) {
                before = Prefix { length: before.length + 1, digest: entry.digest };
            }
            if self.tail.first() == self.tail.end() && before.length == self.tail.end() {
                self.tail.reset(rank.epoch, before, settled);
            }
            for entry in
                self.tail.tip().continued_by(before, entries).into_iter().flatten().take(missing)
            {
                self.tail.push(entry);
                self.waited = 0;
            }
        }
        if self.len() < rank.length {
            return;
        }
        let known = self.known.prefix().filter(|_| !without!(WriterClaim));
        let expected = [Some(Prefix { length: rank.length, digest }), includes, known];
        let is_lacking = |it: &Option<Prefix>| it.is_some_and(|it| self.lacks(it, without!(Chain)));
        if let Some(which) = expected.iter().position(is_lacking) {
            self.blame_promiser(which % 2);
            return self.doubt();
        }
        // The digest covers where the last entry's replay begins, and not the recorder's word on that.
        let replay_from = self.tail.entries().last().map_or(self.replay_from, |it| it.replay_from);
        if replay_from != self.replay_from && !without!(Coherence) {
            return;
        }
        (self.tail.epoch, self.asked_at) = (self.epoch, self.clock);
        self.beats.begin(self.echoes());
        self.enter(WriterPhase::Committing);
    }
}

#[cfg(test)]
mod tests {
    use crate::frames::{Promise, Status};
    use crate::tests::standby::{STANDBY, running};

    #[test]
    fn the_shorter_of_two_silences_counts() {
        for silences in [[30, 200], [200, 30]] {
            let mut zone = running();
            let writer = &mut zone.controllers[STANDBY].as_mut().unwrap().writer;
            let (epoch, status) = (writer.epoch, writer.statuses[0].unwrap());
            let (era, replay_from, settled, gathered) = Default::default();
            writer.statuses = [None; 3];
            for (seat, silent_ms) in silences.into_iter().enumerate() {
                let promise = Promise { epoch, era, replay_from, settled, gathered, silent_ms };
                writer.statuses[seat] = Some(Status { promise: Some(promise), ..status });
            }
            writer.adopt();
            assert_eq!(writer.silence().as_millis(), 30);
        }
    }
}
