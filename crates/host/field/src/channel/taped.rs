//! A port's cells as one channel sees them. Each channel checks a sample's seal itself.
//!
//! A cell is written with channel A's payload and channel B's seal, so the controller compares the two once more.

use super::SIDE;
use super::port::{Cells, SEAL_BYTES};
use crate::tape::{self, Side};
use ::port::Cells as Raw;
use cells::DriverSide;
use std::sync::{Arc, Mutex, MutexGuard};

pub(crate) struct Taped(pub Arc<Mutex<DriverSide>>);

impl Taped {
    fn raw(&self) -> MutexGuard<'_, DriverSide> {
        self.0.lock().expect("no holder panics")
    }
}

fn copy(into: &mut [u8], read: impl FnOnce(&mut [u8]) -> usize) -> usize {
    if SIDE == Side::A {
        let length = read(into);
        SIDE.bytes(&into[..length], |_| ());
        return length;
    }
    let hear = |bytes: &mut [u8]| {
        into[..bytes.len()].copy_from_slice(bytes);
        bytes.len()
    };
    SIDE.bytes(&[], hear).unwrap_or(0)
}

impl Cells for Taped {
    fn changed(&self, cell: usize) -> bool {
        SIDE.flag(|| Raw::changed(&*self.raw(), cell))
    }

    fn read(&mut self, cell: usize, into: &mut [u8]) -> usize {
        copy(into, |into| Raw::read(&mut *self.raw(), cell, into))
    }

    fn read_back(&self, cell: usize, into: &mut [u8]) -> usize {
        copy(into, |into| Raw::read_back(&*self.raw(), cell, into))
    }

    fn write(&mut self, cell: usize, bytes: &[u8]) {
        let place = cell.to_le_bytes();
        let is_same_cell = SIDE.bytes(&place, |of_a| *of_a == place) == Some(true);
        let is_written = SIDE.bytes(bytes, |of_a| {
            let agree = is_same_cell && of_a == bytes;
            if agree {
                of_a[..SEAL_BYTES].copy_from_slice(&bytes[..SEAL_BYTES]);
                Raw::write(&mut *self.raw(), cell, of_a);
            }
            agree
        });
        if is_written == Some(false) {
            tape::part();
        }
    }
}
