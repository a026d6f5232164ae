//! Whether a link's value is from after the last train that its input has latched. The other instance's linker may
//! have told of that train long before the leader's own linker reaches it.

use crate::field::Ledger;
use core::time::Duration;

#[derive(Clone, Copy, Debug, Default)]
pub(in crate::field) struct Passage {
    /// So many trains are older than the own linker's value, even if that linker has missed some.
    passed: u64,
    /// A greater total, and a time by which those trains had been saved.
    awaited: Option<(u64, Duration)>,
}

impl Passage {
    /// For a value that was `born` then, from a linker with this `tally`.
    #[inline]
    pub fn is_after(
        &mut self,
        ledger: &Ledger,
        tally: Option<u64>,
        (born, now): (Duration, Duration),
    ) -> bool {
        self.passed = self.passed.max(tally.unwrap_or(0));
        if let Some((total, _)) = self.awaited.take_if(|it| born > it.1 || self.passed >= it.0) {
            self.passed = self.passed.max(total);
        }
        if ledger.total > self.passed {
            self.awaited.get_or_insert((ledger.total, now));
        }
        self.passed + u64::from(ledger.owed) >= ledger.total
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_linker_that_has_missed_trains_is_past_each_further_one_once_its_value_is_younger() {
        let mut passage = Passage::default();
        // A train every 200 ms, with values that are 50 ms old and a tally that is three short.
        for ms in (1_000..3_000).step_by(20) {
            let ledger = Ledger { total: ms / 200, ..Ledger::default() };
            let times = [ms - 50, ms].map(Duration::from_millis);
            assert_eq!(
                passage.is_after(&ledger, Some(ledger.total - 3), times.into()),
                ms % 200 > 50,
                "{ms}"
            );
        }
    }
}
