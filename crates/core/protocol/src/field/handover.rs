//! What a port shows of each input to whoever takes it over: the next driver, or another host.

use super::Watch;
use super::cells::{INPUTS_PER_CELL, Point, READ_ATTEMPTS, Receipt, Shape, take_time};
use alloc::vec;
use alloc::vec::Vec;
use core::time::Duration;
use port::Port;

#[derive(Clone, Copy, Debug, Default)]
pub struct Survey {
    /// When the last scan with a reading was taken.
    pub read: Option<Duration>,
    pub(super) watch: Watch,
}

impl Survey {
    /// One for each input. `port` is a driver's side.
    pub fn take(shape: Shape, port: &mut impl Port) -> Vec<Self> {
        let mut all = vec![Self::default(); shape.inputs];
        for seat in 0..shape.seats() {
            for (cell, part) in shape.scan_cells(seat).zip(all.chunks_mut(INPUTS_PER_CELL)) {
                (0..READ_ATTEMPTS).find_map(|_| Self::add(port.recall(cell)?, part));
            }
        }
        for (cell, part) in shape.receipt_cells().zip(all.chunks_mut(INPUTS_PER_CELL)) {
            let mut bytes = port.sample(cell).unwrap_or_default();
            for it in part {
                it.watch = it.watch.merged(Receipt::take(&mut bytes).unwrap_or_default().watch);
            }
        }
        all
    }

    fn add(mut scan: &[u8], part: &mut [Self]) -> Option<()> {
        let taken = take_time(&mut scan)?;
        for it in part {
            let Point { bits, inherited, watch } = Point::take(&mut scan)?;
            let read = bits.map(|_| taken).or((!inherited.is_zero()).then_some(inherited));
            (it.read, it.watch) = (it.read.max(read), it.watch.merged(watch));
        }
        Some(())
    }

    /// Whether the safe value is still to be latched, for a train or a gap.
    pub fn is_held(self) -> bool {
        !self.watch.alarm().is_zero()
    }

    /// When the train that it holds came.
    pub fn train(self) -> Option<Duration> {
        Some(self.watch.train).filter(|it| !it.is_zero())
    }

    /// When it last had the safe value, if it holds nothing.
    pub fn logged(self) -> Option<Duration> {
        Some(self.watch.last_safe()).filter(|it| !it.is_zero() && !self.is_held())
    }
}

impl Watch {
    /// For an input that another host has watched until `time`, and has found clear or has not.
    pub fn taken_over(time: Duration, is_clear: bool) -> Self {
        let mut watch = Self { gap: time, ..Self::default() };
        if is_clear {
            watch.settle(time);
        }
        watch
    }

    /// For a train of unknown age, which a leader latches and a standby holds until it has.
    pub fn owing(now: Duration) -> Self {
        Self { train: now, same_from: now, ..Self::default() }
    }
}

/// Tells a port's drivers and its first boot what is known of each input. `port` is a controller's side.
pub fn show_watches(shape: Shape, port: &mut impl Port, watch: impl Fn(usize) -> Watch) {
    let receipt = |input| Receipt { watch: watch(input), latched: None };
    shape.show_receipts(port, &mut Vec::new(), receipt);
}
