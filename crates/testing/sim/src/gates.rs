//! What the media do with annexes: they keep the [gates](protocol::gate), and date arrivals.

use crate::field::Samples;
use crate::medium::{Medium, Sample};
use port::{NodeId, annex};
use protocol::age::{Arrival, Stamp};
use protocol::gate::{ANNOUNCEMENT_BYTES, Awaited, Gate};
use std::time::Duration;

/// The medium of one instance of a controller.
#[derive(Debug, Default)]
pub(crate) struct Gatekeeper {
    gate: Gate,
    /// The instance's cells to other controllers.
    pub links: Vec<u32>,
    /// Its output cells, and the one of them that has the proof.
    pub lamps: Option<(Samples, usize)>,
}

/// What the media at the two ends of a link cell know of it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Gated {
    pub written: Option<Awaited>,
    delivered: Option<Awaited>,
    readers_gate: Gate,
}

/// When a sample reaches a port, and how the reader's clock gives a time.
pub(crate) struct Moment<F> {
    pub now_ns: u64,
    pub clock: F,
}

fn edit(sample: &[u8], bytes: usize, edit: impl FnOnce(&mut [u8], usize) -> usize) -> Sample {
    let cell = &mut [0; port::SEAL_BYTES + port::MAX_PAYLOAD][..bytes.max(sample.len())];
    cell[..sample.len()].copy_from_slice(sample);
    let length = edit(cell, sample.len());
    cell[..length].into()
}

/// Announcements travel as samples of the cells that wait for them.
pub(crate) fn is_announcement(sample: &[u8]) -> bool {
    sample.get(1..port::SEAL_BYTES).is_some_and(|seal| seal.iter().all(|&byte| byte == 0))
}

impl Medium {
    /// A sample as its reader's medium puts it into cell `id`.
    pub(crate) fn annotate(
        &mut self,
        id: u32,
        sample: Sample,
        at: Moment<impl Fn(u64) -> Duration>,
    ) -> Sample {
        let wire = self.wires[id as usize].as_mut().expect("the cell has a reader");
        let (bytes, to) = (wire.bytes, wire.to);
        let is_from_recorder =
            matches!(wire.from, NodeId::Recorder { .. }) && to.controller().is_some();
        let awaited = Awaited::by(&sample).filter(|_| wire.from.controller().is_some());
        if self.has_carrier {
            return redate(sample, 1, at);
        } else if awaited.is_none() && !is_from_recorder {
            return sample;
        }
        let Gated { delivered, readers_gate: gate, .. } = &mut *wire.gated;
        *delivered = awaited.flatten();
        let (arrival, is_released) = (
            Arrival::now(|| (at.clock)(at.now_ns)),
            gate.releases(delivered) || self.are_gates_jammed,
        );
        let annotated = edit(&sample, bytes, |cell, length| {
            gate.annotate((cell, length), arrival, is_released)
        });
        if is_from_recorder {
            self.hear_recorder(to, &sample, arrival);
        }
        annotated
    }

    fn hear_recorder(&mut self, instance: NodeId, sample: &[u8], arrival: Arrival) {
        let Gatekeeper { gate, links, .. } = self.gates.get_mut(&instance).expect("it has a port");
        if !gate.hear_recorder(sample, arrival) {
            return;
        }
        let announcement = edit(&[], ANNOUNCEMENT_BYTES, |cell, _| gate.announce(cell));
        for &id in &*links {
            if self.wires[id as usize]
                .as_mut()
                .is_some_and(|it| gate.releases(&mut it.gated.written))
            {
                self.written.push((id, announcement.clone()));
            }
        }
        let proof = edit(&[], ANNOUNCEMENT_BYTES, |cell, _| gate.show_drivers(cell));
        self.show_drivers(instance, proof);
    }

    pub(crate) fn carry_to_drivers(
        &mut self,
        instance: NodeId,
        proof: &[u8],
        at: Moment<impl Fn(u64) -> Duration>,
    ) {
        self.show_drivers(instance, redate(proof.into(), 2, at));
    }

    fn show_drivers(&mut self, instance: NodeId, proof: Sample) {
        if let Some((cells, cell)) = &self.gates[&instance].lamps {
            cells.borrow_mut().insert(*cell, proof);
        }
    }

    /// What cell `id` holds after an announcement, if that releases any of it.
    pub(crate) fn release(&mut self, id: u32, announcement: &[u8]) -> Option<Sample> {
        let wire = self.wires[id as usize].as_mut()?;
        let Gated { delivered, readers_gate: gate, .. } = &mut *wire.gated;
        let is_released = gate.hear_announcement(announcement) && gate.releases(delivered);
        let sample = wire.delivered.as_ref().filter(|_| is_released)?;
        Some(edit(sample, wire.bytes, |cell, length| gate.release(cell, length).unwrap_or(length)))
    }
}

/// A carrier's media date arrivals in true time. The annex begins with so many of them.
fn redate(sample: Sample, arrivals: usize, at: Moment<impl Fn(u64) -> Duration>) -> Sample {
    let (Moment { now_ns, clock }, mut proof, mut new) = (at, annex::split(&sample).1, Vec::new());
    for _ in 0..arrivals {
        let Some(arrival) = Arrival::take(&mut proof) else { return sample };
        let arrived = arrival.time(Stamp::at(Duration::ZERO), Duration::from_nanos(now_ns));
        Arrival::now(|| clock(arrived.map_or(now_ns, |it| it.as_nanos() as u64))).put(&mut new);
    }
    new.extend(proof);
    edit(&sample, 0, |cell, length| annex::replace(cell, length, &new))
}
