//! A driver's end of one controller's bell and output cells.
//!
//! Its port is the controller's, the other way round: it shows what the controller samples.

use super::Saved;
use super::cells::{BELL, FALLS_SHOWN, STREAMS_PER_CELL, Shape, put_time, take_time};
use crate::age::{Arrival, Leads};
use crate::gate;
use alloc::vec::Vec;
use core::ops::Range;
use core::time::Duration;
use port::Port;
use port::bytes::{Put, Take};
use quorum::Proof;

/// A lamp's fall to its safe value: the stream's position in the controller's program, and the time.
pub type Fall = (usize, Duration);

/// What the bell shows.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Bell {
    /// Since the port was made.
    pub falls: u64,
    /// The latest, for the host's record of events. Some may be from before the port was made.
    pub latest: Vec<Fall>,
}

impl Bell {
    /// `port` is a driver's side.
    pub fn recall(port: &mut impl Port) -> Self {
        let mut bytes = port.recall(BELL).unwrap_or_default();
        let falls = bytes.number().unwrap_or(0);
        let fall = || Some((bytes.number()?, take_time(&mut bytes)?));
        Self { falls, latest: core::iter::from_fn(fall).collect() }
    }

    /// Adds this to what the bell shows, and has the controller fill its output cells from now on. No other
    /// driver may ring meanwhile.
    pub fn ring(&self, port: &mut impl Port) {
        let (mut all, mut payload) = (Self::recall(port), Vec::new());
        all.latest.extend(&self.latest);
        payload.put(all.falls + self.falls);
        for &(place, time) in &all.latest[all.latest.len().saturating_sub(FALLS_SHOWN)..] {
            payload.put(place);
            put_time(&mut payload, time);
        }
        port.show(BELL, &payload);
    }
}

/// Visits the committed values in each output cell that has news, with their stream's position in the
/// controller's program. Most have been visited before. `now` is by the machine's clock.
pub fn sample_outputs(
    shape: Shape,
    port: &mut impl Port,
    now: Duration,
    mut visit: impl FnMut(usize, Saved),
) {
    let is_proof_new = port.changed(shape.proof_cell());
    let mut proof = None;
    for (cell, first) in shape.output_cells().zip((0..).step_by(STREAMS_PER_CELL)) {
        if port.changed(cell) || is_proof_new {
            let proof = *proof.get_or_insert_with(|| {
                gate::take_dated_proof(port.sample_with_annex(shape.proof_cell()).1)
            });
            let Some(mut bytes) = port.sample(cell) else { continue };
            let streams = first..shape.streams.min(first + STREAMS_PER_CELL);
            // The cell may have been written since it was asked about, so these values may be new in any case.
            for stream in streams.clone() {
                Saved::take_run(&mut bytes, |saved| visit(stream, saved));
            }
            proof.and_then(|proof| take_instalments(bytes, streams, proof, now, &mut visit));
        }
    }
}

fn take_instalments(
    mut bytes: &[u8],
    streams: Range<usize>,
    (arrivals, proof): ([Arrival; 2], Proof),
    now: Duration,
    mut visit: impl FnMut(usize, Saved),
) -> Option<()> {
    let slip =
        Leads::take(&mut bytes)?.slip(proof.clocks(), arrivals.map(|it| it.earliest(now)))?;
    for stream in (0..gate::take_head(&mut bytes, |names| proof.commits(names))?)
        .flat_map(|_| streams.clone())
    {
        Saved::take_run(&mut bytes, |saved| {
            visit(stream, Saved { born: saved.born.and_then(|it| it.checked_sub(slip)), ..saved })
        })?;
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHAPE: Shape = Shape { inputs: 0, streams: 1, links: 0 };

    /// The proof cell has news, and the controller writes the output cell just after the driver has asked about it.
    struct Overtaken(Vec<u8>);

    impl Port for Overtaken {
        fn changed(&self, cell: usize) -> bool {
            cell == SHAPE.proof_cell()
        }

        fn sample(&mut self, cell: usize) -> Option<&[u8]> {
            SHAPE.output_cells().contains(&cell).then_some(&self.0)
        }

        fn show(&mut self, _: usize, _: &[u8]) {}
    }

    #[test]
    fn a_driver_skips_no_tick_that_is_written_between_its_asking_and_its_sampling() {
        let saved = Saved { tick: 70, bits: 1, ..Saved::default() };
        let (mut port, mut visited) = (Overtaken(Vec::new()), Vec::new());
        Saved::put_run(&[saved], &mut port.0);
        sample_outputs(SHAPE, &mut port, Duration::ZERO, |_, saved| visited.push(saved));
        assert_eq!(visited, [saved]);
    }
}
