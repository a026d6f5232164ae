//! A driver's end of one controller's bell and output cells.
//!
//! Its port is the controller's, the other way round: it shows what the controller samples.

use super::Saved;
use super::cells::{BELL, FALLS_SHOWN, STREAMS_PER_CELL, Shape, put_time, take_time};
use alloc::vec::Vec;
use core::time::Duration;
use port::Port;
use port::bytes::{Put, Take};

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

/// Visits the values in each output cell that has changed, with their stream's position in the
/// controller's program. Most have been visited before.
pub fn sample_outputs(shape: Shape, port: &mut impl Port, mut visit: impl FnMut(usize, Saved)) {
    for (cell, first) in shape.output_cells().zip((0..).step_by(STREAMS_PER_CELL)) {
        let Some(mut bytes) = port.news(cell) else { continue };
        for stream in first..shape.streams.min(first + STREAMS_PER_CELL) {
            Saved::take_run(&mut bytes, |saved| visit(stream, saved));
        }
    }
}
