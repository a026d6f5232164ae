//! What has come from a peer, and its way into the ports.

use super::fabric::{CELLS_AT_ONCE, End, Fabric};
use super::frame::{Sample, Samples};
use super::inspection::{Finding, finding};
use super::window::Receipt;
use port::cache::warm_at;

/// A frame of up to so many bytes has about so many cells at most.
const SHORT_BYTES: usize = 256;
const FEW_CELLS: usize = 8;

pub struct Inbox {
    /// By slot.
    cells: Vec<End>,
    /// For each slot, the frame that last wrote it, so a late one undoes nothing.
    written_by: Vec<u64>,
    arrived: Receipt,
    /// The same, without the frames of which a sample could not be restored.
    pub receipt: Receipt,
    /// When the receipt's highest frame arrived.
    pub highest_ns: u64,
    /// The highest frame that came by the first route.
    pub by_first_route: u64,
}

impl Inbox {
    pub fn new(cells: Vec<End>) -> Self {
        let (written_by, receipt) = (vec![0; cells.len()], Receipt::default());
        Self { cells, written_by, arrived: receipt, receipt, highest_ns: 0, by_first_route: 0 }
    }

    pub fn inspect(&self) -> Finding {
        finding(
            self.written_by.iter().all(|&it| it <= self.receipt.highest)
                && self.arrived.highest == self.receipt.highest,
            (&self.cells, self.written_by.len()),
        )
    }

    /// For a peer whose numbers start again.
    pub fn clear(&mut self) {
        *self = Self::new(std::mem::take(&mut self.cells));
    }

    /// Notes an authentic frame. Returns false for one seen before, or too old to tell.
    #[inline]
    pub fn admit(&mut self, now_ns: u64, number: u64, is_by_second_route: bool) -> bool {
        if number > self.receipt.highest {
            self.highest_ns = now_ns;
        }
        if !is_by_second_route {
            self.by_first_route = self.by_first_route.max(number);
        }
        self.arrived.admit(number) && self.receipt.admit(number)
    }

    /// Delivers a frame's cells, and says whether each had its place.
    pub fn apply(&mut self, number: u64, samples: Samples, fabric: &mut Fabric) -> bool {
        // Clearing the longer list would cost a small host more than its few cells do.
        if samples.bytes() <= SHORT_BYTES {
            self.apply_in_runs::<FEW_CELLS>(number, samples, fabric)
        } else {
            self.apply_in_runs::<CELLS_AT_ONCE>(number, samples, fabric)
        }
    }

    fn apply_in_runs<const RUN: usize>(
        &mut self,
        number: u64,
        mut samples: Samples,
        fabric: &mut Fabric,
    ) -> bool {
        let mut some = [Sample::default(); RUN];
        let mut fits = true;
        loop {
            let mut count = 0;
            for (place, sample) in some.iter_mut().zip(samples.by_ref()) {
                warm_at(&self.cells, sample.slot);
                warm_at(&self.written_by, sample.slot);
                (*place, count) = (sample, count + 1);
            }
            if count == 0 {
                return fits;
            }
            let slots = some[..count].iter().map(|it| it.slot);
            fabric.warm_deliveries(slots.filter_map(|it| self.cells.get(it).copied()));
            let arrival = fabric.arrival();
            for &Sample { slot, bytes, is_abridged } in &some[..count] {
                match self.written_by.get_mut(slot) {
                    Some(last) if *last > number => {}
                    Some(last) if is_abridged => match fabric.restore(self.cells[slot], bytes) {
                        true => *last = number,
                        false => self.receipt.disown(number),
                    },
                    Some(last) => {
                        *last = number;
                        fits &= fabric.deliver(self.cells[slot], bytes, arrival);
                    }
                    None => fits = false,
                }
            }
        }
    }
}
