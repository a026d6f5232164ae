//! A cell for each linked output, with more of its saved values than an output cell has room for.
//!
//! A lamp needs only the latest value, but a link counts trains over every tick. With its *trail*, a linker that has
//! been held up misses no tick unless the link has expired meanwhile. Both ends of the cell are here.

use super::cells::{LINK_TICKS, Shape, TRAIL_BYTES};
use super::{Saved, sample_outputs};
use alloc::boxed::Box;
use alloc::vec::Vec;
use core::time::Duration;
use port::Port;
use port::bytes::Pen;

#[derive(Clone, Debug)]
pub(super) struct Trails(Box<[Trail]>);

#[derive(Clone, Copy, Debug, Default)]
struct Trail {
    stream: usize,
    /// The last `count` are in use, and their ticks rise by one.
    values: [Saved; LINK_TICKS],
    count: usize,
    is_new: bool,
}

impl Trails {
    /// `linked` is as in the [image](super::FieldImage::linked).
    pub fn new(linked: &[usize]) -> Self {
        Self(linked.iter().map(|&stream| Trail { stream, ..Trail::default() }).collect())
    }

    /// Takes a committed value of any stream.
    #[inline]
    pub fn push(&mut self, stream: usize, saved: Saved) {
        let Ok(at) = self.0.binary_search_by_key(&stream, |it| it.stream) else { return };
        let Trail { values, count, is_new, .. } = &mut self.0[at];
        let follows = values[LINK_TICKS - 1].tick + 1 == saved.tick;
        *count = if follows { LINK_TICKS.min(*count + 1) } else { 1 };
        values.copy_within(1.., 0);
        (values[LINK_TICKS - 1], *is_new) = (saved, true);
    }

    /// Call it before an output cell shows the same values.
    #[inline]
    pub fn show(&mut self, shape: Shape, port: &mut impl Port) {
        for (trail, cell) in self.0.iter_mut().zip(shape.trail_cells()) {
            if core::mem::take(&mut trail.is_new) {
                let mut out = Pen { bytes: &mut [0; TRAIL_BYTES], at: 0 };
                Saved::put_run(&trail.values[LINK_TICKS - trail.count..], &mut out);
                port.show(cell, out.written());
            }
        }
    }
}

/// As [`sample_outputs`], for the `linked` streams and with their trails first.
pub fn sample_links(
    (shape, linked): (Shape, &[usize]),
    port: &mut impl Port,
    now: Duration,
    mut visit: impl FnMut(usize, Saved),
) {
    // A trail that is sampled after an output cell reaches up to that cell's values.
    let mut latest = Vec::new();
    sample_outputs(shape, port, now, |stream, saved| {
        latest.extend(linked.binary_search(&stream).map(|_| (stream, saved)));
    });
    for (&stream, cell) in linked.iter().zip(shape.trail_cells()) {
        if let Some(mut bytes) = port.news(cell) {
            Saved::take_run(&mut bytes, |saved| visit(stream, saved));
        }
    }
    latest.into_iter().for_each(|(stream, saved)| visit(stream, saved));
}
