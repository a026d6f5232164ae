//! What mirrors and the buffers that they copy know of each other.

use super::flow::Demands;
use super::surplus::Spare;
use super::{Engine, Source};
use crate::ring::{Ring, Tick};
use machine::program::{self, BufferRef};

/// What a mirror shows the buffer that it copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ack {
    /// The first row that it lacks. It moves back after a restart.
    pub got: Tick,
    /// The first row outside one of its readers' windows. It moves back too.
    pub limit: Tick,
    /// What `limit` would be if nothing downstream rode through a stall.
    pub due: Tick,
    /// A committed snapshot covers every row below. It never moves back.
    pub released: Tick,
    /// How early its rows come.
    pub spare: Spare,
}

#[derive(Clone, Debug)]
pub struct Export {
    pub(super) mirror: BufferRef,
    pub(super) ack: Ack,
    is_raced: bool,
}

impl Export {
    pub(super) fn new(to: &program::Export) -> Self {
        Self { mirror: to.mirror, ack: Ack::default(), is_raced: to.is_raced }
    }

    /// Takes the latest sample of its mirror's acknowledgement. The engine then has to [gather](Engine::gather_acks) it.
    #[inline(always)]
    pub fn acknowledged(&mut self, ack: Ack) {
        self.ack = Ack { released: self.ack.released.max(ack.released), ..ack };
    }

    /// Takes its mirror to lack all that its last snapshot needs, until its next acknowledgement.
    pub fn rewind(&mut self, ring: &Ring) {
        self.ack.got = self.ack.released.max(ring.tail());
    }

    /// The first row to show its mirror.
    #[inline(always)]
    pub fn wanted(&self, ring: &Ring) -> Tick {
        self.ack.got.max(ring.tail())
    }

    /// Whether its mirror asks for a row that is gone.
    #[inline(always)]
    pub fn has_forgotten(&self, ring: &Ring) -> bool {
        self.ack.got < ring.tail()
    }

    /// Whether its mirror has had the row before [`wanted`](Self::wanted) in its present boot, which
    /// began at `released`, and the ring has it still.
    #[inline]
    pub fn shares_last_row(&self, ring: &Ring) -> bool {
        self.ack.got > self.ack.released.max(ring.tail())
    }
}

impl Engine {
    /// The place of one of a buffer's exports among [all](Self::exports).
    pub fn export_place(&self, buffer: usize, export: usize) -> usize {
        self.flows[buffer].exports.range().nth(export).expect("it has so many")
    }

    #[inline(always)]
    pub fn exports(&self) -> &[Export] {
        &self.exports
    }

    #[inline(always)]
    pub fn exports_mut(&mut self) -> (&mut [Export], &[Ring]) {
        (&mut self.exports, &self.rings)
    }

    /// Call it after acknowledgements have been sampled.
    #[inline(never)]
    pub fn gather_acks(&mut self) {
        for &buffer in &self.makers {
            let flow = &mut self.flows[buffer];
            let (mut remote, mut got) = (Demands::default(), flow.replay_to);
            for Export { ack, is_raced, .. } in flow.exports.of(&self.exports) {
                remote.limit = remote.limit.min(ack.limit);
                remote.due = remote.due.min(ack.due);
                remote.spare = remote.spare.min(ack.spare);
                // Another replica's rows prove nothing here: a shadow may read fewer sensors than its home.
                got = got.max(if *is_raced { 0 } else { ack.got });
            }
            self.has_replay_grown |= got > flow.replay_to.max(self.rings[buffer].head());
            (flow.remote, flow.replay_to) = (remote, got);
        }
    }

    /// What a mirror has to tell its producer. It also forgets the rows that its readers are past.
    #[inline(always)]
    pub fn ack(&mut self, buffer: usize) -> Ack {
        let Source::Mirror(mirror) = &self.sources[buffer] else {
            panic!("only a mirror acknowledges")
        };
        let got = self.rings[buffer].head();
        let Demands { needed, limit, due, spare } = self.demands(mirror.readers, got);
        let ring = &mut self.rings[buffer];
        ring.forget_below(needed);
        self.consumed = self.consumed.max(ring.tail() - mirror.in_snapshot);
        assert!(mirror.released <= mirror.in_snapshot, "a snapshot never needs a released row");
        assert!(mirror.released <= got, "a mirror releases only rows that it has had");
        Ack { got, limit, due, released: mirror.released, spare }
    }
}
