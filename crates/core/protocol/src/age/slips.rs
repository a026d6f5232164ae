//! The short freezes that a node's clock may have had, which make earlier times seem too recent.

use super::Stamp;
use super::echo::RECENT_MS;

const KEPT: usize = 4;

/// A freeze is added to the age of every reading from before it, however long that reading is held, and to no
/// age of a much later reading.
#[derive(Clone, Copy, Debug, Default)]
pub struct Slips([Slip; KEPT]);

/// They are in the order of time.
#[derive(Clone, Copy, Debug, Default)]
struct Slip {
    ms: i64,
    /// The last stamp that it affects.
    until: i64,
}

impl Slips {
    /// Another node may go on dating rows by an echo from before the freeze, but no further than [`RECENT_MS`].
    pub(super) fn add(&mut self, ms: i64, Stamp(found): Stamp) {
        let until = self.0[KEPT - 1].until.max(found + RECENT_MS);
        let mut all = [Slip { ms, until }; KEPT + 1];
        all[..KEPT].copy_from_slice(&self.0);
        // To make room, the slip that then overstates the least is counted with the next.
        let cost = |&at: &usize| all[at].ms.saturating_mul(all[at + 1].until - all[at].until);
        let merged = (0..KEPT).min_by_key(cost).expect("some are kept");
        all[merged + 1].ms += all[merged].ms;
        all.copy_within(merged + 1.., merged);
        self.0.copy_from_slice(&all[..KEPT]);
    }

    /// Takes `bound` for all freezes before `time`.
    #[cold]
    pub(super) fn replace_before(&mut self, Stamp(time): Stamp, mut bound: Self) {
        let later = self.0.iter().filter(|it| it.until > time + RECENT_MS);
        later.for_each(|it| bound.add(it.ms, Stamp(it.until - RECENT_MS)));
        *self = bound;
    }

    /// For how long the clock may have stood still since `stamp`.
    #[inline]
    pub fn since(&self, Stamp(stamp): Stamp) -> i64 {
        self.0.iter().rev().take_while(|it| stamp <= it.until).map(|it| it.ms).sum()
    }

    /// The same, by several other clocks, each of which may have shown the same freezes.
    #[inline]
    pub fn most_since<'a>(all: impl IntoIterator<Item = &'a Self>, stamp: Stamp) -> i64 {
        all.into_iter().map(|it| it.since(stamp)).max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn every_freeze_counts_for_earlier_readings_and_none_for_much_later_ones(
            freezes in vec((1..100i64, 0..5_000i64), 1..30),
        ) {
            let (mut slips, mut found, mut now) = (Slips::default(), Vec::new(), 0);
            for (ms, gap) in freezes {
                now += gap;
                slips.add(ms, Stamp(now));
                found.push((ms, now + RECENT_MS));
            }
            for &(_, stamp) in &found {
                let later = found.iter().filter(|it| it.1 >= stamp).map(|it| it.0);
                prop_assert!(slips.since(Stamp(stamp)) >= later.sum());
            }
            prop_assert_eq!(slips.since(Stamp(now + RECENT_MS + 1)), 0);
        }
    }
}
