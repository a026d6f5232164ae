//! What only this crate's tests may do to a recorder.

use super::{Caretaker, CatchUp, Cells, HeardClaims, Recorder, replica};
use crate::chain::Prefix;
use crate::epoch::Epoch;
use crate::wiring::RecorderWiring;

impl Recorder {
    /// This boot's nonce, and how often it has had to begin its start again.
    pub(crate) fn attempt(&self) -> Epoch {
        self.attempt
    }

    pub(crate) fn surveyed_end(&self, peer: usize, log: usize) -> Option<(Epoch, Prefix)> {
        self.start.as_ref()?.end(peer, log)
    }

    pub(crate) fn doubt(&mut self) {
        self.doubt_at(crate::Sign::Peer);
    }

    /// As a bit that flips while it waits would.
    pub(crate) fn flip_promise(&mut self, log: usize) {
        self.guard(|| ());
        let replica = &mut self.ledger.replicas.unguarded()[log];
        replica.promise(replica.meta().promised.next(0));
    }

    /// Drops what only an audit reads.
    pub(crate) fn forget_evidence(&mut self) {
        self.ledger.receipts.fill(None);
        self.heard_claims = HeardClaims::new(self.ledger.replicas.len());
    }

    /// As if it had just heard that its partner misses that seat too.
    pub(crate) fn write_off(&mut self, seat: u8, partner: &crate::DiskMeta) {
        let partner =
            crate::Standing { disk: *partner, is_current: true, served: 0, machine: None };
        let partners_seat = crate::SEATS - self.ledger.seat - usize::from(seat);
        self.ledger.write_off(seat, partners_seat, &partner);
    }

    pub(crate) fn forget_polls(&mut self) {
        self.membership.forget_polls();
        self.replies.clear();
        self.heard = Default::default();
    }

    /// Drops what the next step can sample or ask afresh, so that the model check meets fewer
    /// states.
    pub(crate) fn forget_samples(&mut self, wiring: &RecorderWiring) {
        self.cells = Cells::new(wiring, self.tuning.beat_gap, super::alone);
        self.cells.revisit_all();
        self.caretaker = Caretaker::default();
        self.ledger.replicas.iter_mut().for_each(replica::Replica::forget_comparison);
        match self.membership.is_open() {
            false => self.catch_up.forget_requests(),
            true => self.catch_up = CatchUp::new(wiring.logs.len()),
        }
    }
}
