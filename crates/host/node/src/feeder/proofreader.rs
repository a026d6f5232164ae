//! Reads each of a feeder's offers back before it is sealed, so that bad memory cannot falsify an input.
//!
//! It has its own copy of the wiring and of the source, and it decodes where the feeder encodes. So no damage to
//! data or to code misleads both.

use crate::fault::{self, Fault};
use port::Port;
use protocol::FeederImage;

pub struct Proofreader<P, F> {
    pub port: P,
    pub image: FeederImage,
    /// Whether an input may have some bits, at a tick if they are a file's.
    pub is_true: F,
}

impl<P: Port, F: FnMut(u32, Option<u64>, u64) -> bool> Port for Proofreader<P, F> {
    fn changed(&self, cell: usize) -> bool {
        self.port.changed(cell)
    }

    fn sample(&mut self, cell: usize) -> Option<&[u8]> {
        self.port.sample(cell)
    }

    fn show(&mut self, cell: usize, payload: &[u8]) {
        if !self.image.offers_only(cell, payload, &mut self.is_true) {
            fault::end(Fault::Offer);
        }
        self.port.show(cell, payload);
    }
}
