//! The short freezes that a node's clock may have had, which make earlier times seem too recent.

use super::Stamp;
use super::echo::RECENT_MS;

const KEPT: usize = 4;
/// About the age of a reading in calm running.
const USUAL_AGE_MS: i64 = 1_000;
/// A younger reading counts as so old, if that adds no more than the little slips that drift brings.
const RECENT_AGE_MS: i64 = 400;
const LITTLE_MS: i64 = 3;
/// The kept slips are not spent on older readings, for which the backlog gives a good bound.
const OLD_MS: i64 = 3_000;
/// The backlog falls by a millisecond in so many, which is faster than drift brings slips.
const LEAK: i64 = 256;

/// A freeze is added to the age of every reading from before it, however long that reading is held, and to no
/// age of a much later reading.
#[derive(Clone, Copy, Debug, Default)]
pub struct Slips {
    kept: [Slip; KEPT],
    /// A leaky bucket of all slips, in milliseconds times [`LEAK`], as it was at the last. Those of any span up to
    /// then come to no more than this and what has leaked in that span.
    backlog: i64,
}

/// They are in the order of time.
#[derive(Clone, Copy, Debug, Default)]
struct Slip {
    ms: i64,
    /// The last stamp that it affects.
    until: i64,
}

impl Slips {
    /// Another node may go on dating rows by an echo from before the freeze, but no further than [`RECENT_MS`].
    #[inline(never)]
    pub(super) fn add(&mut self, ms: i64, Stamp(found): Stamp) {
        let last = self.kept[KEPT - 1].until;
        let until = last.max(found + RECENT_MS);
        self.backlog = (self.backlog - (until - last)).max(0).saturating_add(ms * LEAK);
        let mut all = [Slip { ms, until }; KEPT + 1];
        all[..KEPT].copy_from_slice(&self.kept);
        // To make room, one slip is counted with the next: that which then overstates an age by the least share of it.
        // Drift brings slips without end, and they must gather among the old readings (journal/creeping-ages.md).
        let cost = |&at: &usize| match (found - all[at + 1].until).max(0) {
            OLD_MS.. => 0,
            age_ms => all[at].ms.saturating_mul(OLD_MS) / (age_ms + USUAL_AGE_MS),
        };
        let merged = (0..KEPT).min_by_key(cost).expect("some are kept");
        all[merged + 1].ms += all[merged].ms;
        all.copy_within(merged + 1.., merged);
        self.kept.copy_from_slice(&all[..KEPT]);
    }

    /// Takes `bound` for all freezes before `time`.
    #[cold]
    pub(super) fn replace_before(&mut self, Stamp(time): Stamp, mut bound: Self) {
        let later = self.kept.iter().filter(|it| it.until > time + RECENT_MS);
        later.for_each(|it| bound.add(it.ms, Stamp(it.until - RECENT_MS)));
        *self = bound;
    }

    /// For how long the clock may have stood still since `stamp`.
    #[inline(never)]
    pub fn since(&self, Stamp(stamp): Stamp) -> i64 {
        let kept = self.kept.iter().map(|it| if stamp <= it.until { it.ms } else { 0 });
        let leaked = self.kept[KEPT - 1].until.saturating_sub(stamp).max(0);
        kept.sum::<i64>().min(self.backlog.saturating_add(leaked) / LEAK)
    }

    /// The same, by several other clocks, each of which may have shown the same freezes.
    #[inline(never)]
    pub fn most_since<'a>(all: impl IntoIterator<Item = &'a Self>, stamp: Stamp) -> i64 {
        all.into_iter().map(|it| it.since(stamp)).max().unwrap_or(0)
    }
}

/// The slips of some clocks, as of one trigger. As a rule, all recent readings get one bound, which is worked out once.
#[derive(Clone, Copy, Debug)]
#[repr(C)]
pub struct Allowance<const N: usize> {
    recent: Recent,
    slips: [Slips; N],
}

/// A bound for all stamps from some time on.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Recent {
    from: Stamp,
    ms: i64,
}

impl Recent {
    /// It covers no stamp.
    pub const NONE: Self = Self { from: Stamp(i64::MAX), ms: 0 };

    /// `since` is [`Slips::since`], by one clock or several.
    #[inline(always)]
    pub fn new(now: Stamp, since: impl FnOnce(Stamp) -> i64) -> Self {
        let from = now.earlier_by(RECENT_AGE_MS);
        Some(Self { from, ms: since(from) }).filter(|it| it.ms <= LITTLE_MS).unwrap_or(Self::NONE)
    }

    #[inline(always)]
    pub fn or(self, stamp: Stamp, since: impl FnOnce(Stamp) -> i64) -> i64 {
        if stamp >= self.from {
            return self.ms;
        }
        core::hint::cold_path();
        since(stamp)
    }
}

impl<const N: usize> Default for Allowance<N> {
    fn default() -> Self {
        Self::new(Recent::NONE, [Slips::default(); N])
    }
}

impl<const N: usize> Allowance<N> {
    #[inline(always)]
    pub(crate) fn new(recent: Recent, slips: [Slips; N]) -> Self {
        Self { recent, slips }
    }

    /// A time that is no later than `stamp`, whatever freezes there have been since.
    #[inline(always)]
    pub fn applied_to(&self, stamp: Stamp) -> Stamp {
        stamp.earlier_by(self.recent.or(stamp, |it| Slips::most_since(&self.slips, it)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    #[test]
    fn the_slips_of_a_days_drift_add_little_to_any_age_and_a_freeze_among_them_is_soon_forgotten() {
        for every_ms in [500, 1_700, 20_000] {
            let mut slips = Slips::default();
            for now in (0..86_400_000).step_by(every_ms) {
                let has_frozen = now % 600_000 < every_ms as i64;
                slips.add(if has_frozen { 90 } else { 1 }, Stamp(now));
                let [fresh, old] = [500, 20_000].map(|age_ms| slips.since(Stamp(now - age_ms)));
                assert!(fresh <= 12 || now % 600_000 < 6_000 + every_ms as i64, "{fresh} at {now}");
                assert!(old <= 200, "{old} at {now}");
            }
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn every_freeze_counts_for_earlier_readings_and_none_for_much_later_ones(
            freezes in vec((prop_oneof![1..4i64, 1..100i64], 0..5_000i64), 1..30),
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
