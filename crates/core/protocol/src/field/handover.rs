//! What a port shows of each input to whoever takes it over: the next driver, or another host.

use super::cells::{INPUTS_PER_CELL, Point, READ_ATTEMPTS, Receipt, Shape, take_time};
use super::{SAME_TRAIN, Watch};
use alloc::vec;
use alloc::vec::Vec;
use core::time::Duration;
use port::Port;
use serde::{Deserialize, Serialize};

/// What all instances of a plan that has ended say of one input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// The safe value is still to be latched.
    Held,
    /// It is not, and none has had it for so long.
    Clear(Duration),
}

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

    /// For a host that gains the input, which the others have found `clear_for` so long between `mark` and `now`.
    /// Unless they have surely logged its own driver's train, that is raised anew, so that it outlasts the receipt.
    pub fn unlogged(self, clear_for: Duration, mark: Duration, now: Duration) -> Option<Watch> {
        (self.watch.arrival() > Watch::gained(mark, clear_for).last_safe() + SAME_TRAIN)
            .then(|| Watch { receipt: mark, ..Watch::owing(now, self.watch.seen) })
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

    /// For a host that gains an input, which the others have found `clear_for` so long at some time after
    /// `mark`. A standby that is away may yet ask of the trains that they have logged.
    pub fn gained(mark: Duration, clear_for: Duration) -> Self {
        Self { seen: mark.saturating_sub(clear_for), ..Self::taken_over(mark, true) }
    }

    /// For a train that a leader latches, and that a standby asks of as one last `seen` at that time.
    pub fn owing(now: Duration, seen: Duration) -> Self {
        Self { train: now, same_from: now, seen, ..Self::default() }
    }
}

/// Tells a port's drivers and its first boot what is known of each input. `port` is a controller's side.
pub fn show_watches(shape: Shape, port: &mut impl Port, watch: impl Fn(usize) -> Watch) {
    let receipt = |input| Receipt { watch: watch(input), latched: None };
    shape.show_receipts(port, &mut Vec::new(), receipt);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_survey_hides_no_train_of_a_new_host_and_repeats_none_that_is_surely_logged() {
        let ms = Duration::from_millis;
        let is_raised = |came, clear_for| {
            let watch = Watch { train: ms(came), seen: ms(came), ..Watch::default() };
            Survey { read: None, watch }.unlogged(clear_for, ms(9_000), ms(9_500)).is_some()
        };
        assert!(!is_raised(0, Duration::MAX));
        assert!(is_raised(8_000, Duration::MAX));
        assert!(is_raised(8_000, ms(1_700)));
        assert!(is_raised(8_000, ms(1_450)));
        assert!(!is_raised(8_000, ms(1_050)));
        assert!(is_raised(8_950, ms(300)));
        assert!(!is_raised(8_950, ms(100)));
    }
}
