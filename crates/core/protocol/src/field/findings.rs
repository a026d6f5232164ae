//! What a leader has found wrong with its inputs, for its host's record of events. Both ends are here.

use super::FieldImage;
use super::cells::{Shape, put_time, take_time};
use alloc::vec;
use alloc::vec::Vec;
use core::time::Duration;
use port::bytes::MAX_VARINT;
use port::{MAX_PAYLOAD, Port};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Finding {
    /// Two sources that both kept watch have differed for longer than the skew.
    Disagreement,
    /// More trains were waiting than a ledger holds.
    Overflow,
}

const KINDS: [Finding; 2] = [Finding::Disagreement, Finding::Overflow];
pub(super) const FINDING_BYTES: usize = KINDS.len() * MAX_VARINT;
pub(super) const FINDINGS_PER_CELL: usize = MAX_PAYLOAD / FINDING_BYTES;

/// For each input and each kind, when it was last found, or zero. So no burst hides an input.
#[derive(Clone, Debug)]
pub(super) struct Findings {
    times: Vec<[Duration; KINDS.len()]>,
    pub has_news: bool,
}

impl Findings {
    pub fn new(image: &FieldImage) -> Self {
        Self { times: vec![Default::default(); image.inputs.len()], has_news: false }
    }

    pub fn add(&mut self, input: usize, finding: Finding, now: Duration) {
        (self.times[input][finding as usize], self.has_news) = (now, true);
    }

    pub fn show(&mut self, shape: Shape, port: &mut impl Port, scratch: &mut Vec<u8>) {
        if core::mem::take(&mut self.has_news) {
            for (cell, times) in shape.finding_cells().zip(self.times.chunks(FINDINGS_PER_CELL)) {
                scratch.clear();
                times.as_flattened().iter().for_each(|&time| put_time(scratch, time));
                port.show(cell, scratch);
            }
        }
    }
}

/// Visits the latest finding of each kind for each input, in the cells that have changed. `port` is a
/// driver's side.
pub fn sample_findings(
    shape: Shape,
    port: &mut impl Port,
    mut visit: impl FnMut(usize, Finding, Duration),
) {
    for (cell, first) in shape.finding_cells().zip((0..).step_by(FINDINGS_PER_CELL)) {
        let mut bytes = port.news(cell).unwrap_or_default();
        let places = (first..).flat_map(|input| KINDS.map(|kind| (input, kind)));
        for ((input, kind), time) in places.zip(core::iter::from_fn(|| take_time(&mut bytes))) {
            if !time.is_zero() {
                visit(input, kind, time);
            }
        }
    }
}
