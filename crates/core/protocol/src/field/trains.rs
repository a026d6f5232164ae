//! A list of trains that fits a note: each one's input, and how long after the oldest it came.
//!
//! They are in the order of their inputs. Each has the inputs skipped before it in a Rice code, and then its
//! time. So a list holds about ten that are scattered, and over a hundred that are side by side.

use super::MAX_INPUTS;
use core::time::Duration;

/// A time is rounded down to this.
const STEP: Duration = Duration::from_millis(25);
/// The widths of the head's numbers: the trains, the first input, the low bits of a skip, and those of a time.
const HEAD: [u32; 4] = [8, MAX_INPUTS.ilog2(), 4, 3];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Train {
    pub time: Duration,
    pub input: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Trains {
    pub head: u64,
    pub list: u128,
}

/// Takes a number off the low end.
pub(super) fn cut(bits: &mut u64, width: u32) -> u64 {
    core::mem::replace(bits, *bits >> width) & ((1 << width) - 1)
}

impl Trains {
    #[cfg(test)]
    pub const HEAD_BITS: u32 = HEAD[0] + HEAD[1] + HEAD[2] + HEAD[3];

    /// As many of the oldest as fit. No input may have two.
    pub fn oldest_of(all: &mut [Train]) -> Self {
        all.sort_unstable();
        let Some(&Train { time: oldest, input }) = all.first() else { return Self::default() };
        let steps = |it: &Train| (it.time - oldest).as_nanos() / STEP.as_nanos();
        let (mut first, mut last, mut head) = (input, input, [0; 4]);
        for (count, train) in (1..=u128::BITS).zip(&*all) {
            (first, last) = (first.min(train.input), last.max(train.input));
            let skipped = (last - first) as u32 + 1 - count;
            let low = (skipped / count).max(1).ilog2();
            let time = u128::BITS - steps(train).leading_zeros();
            if time < 1 << HEAD[3] && count * (1 + low + time) + (skipped >> low) <= u128::BITS {
                head = [count, first as u32, low, time];
            }
        }
        let [count, first, low, time] = head;
        let told = &mut all[..count as usize];
        told.sort_unstable_by_key(|it| it.input);
        let mut list = 0;
        for (place, train) in told.iter().enumerate().rev() {
            let next = told[..place].last().map_or(first as usize, |it| it.input + 1);
            let skip = (train.input - next) as u128;
            list = (list << time | steps(train)) << low | skip & ((1 << low) - 1);
            list = (list << 1 | 1) << (skip >> low);
        }
        let parts = head.into_iter().zip(HEAD).rev();
        Self { head: parts.fold(0, |all, (part, width)| all << width | u64::from(part)), list }
    }

    /// In the order of their inputs, and with their times from the oldest's.
    pub fn iter(self) -> impl Iterator<Item = Train> {
        let Self { mut head, mut list } = self;
        let [count, mut next, low, time] = HEAD.map(|width| cut(&mut head, width) as u32);
        (0..count).map_while(move |_| {
            let high = list.trailing_zeros();
            list = list.checked_shr(high)? >> 1;
            let mut rest = list as u64;
            list >>= low + time;
            let input = next + (high << low | cut(&mut rest, low) as u32);
            next = input + 1;
            Some(Train { time: STEP * cut(&mut rest, time) as u32, input: input as usize })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use alloc::vec::Vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    fn trains() -> impl Strategy<Value = Vec<Train>> {
        let ranges = (prop_oneof![Just(300), Just(MAX_INPUTS)], 0..24u32);
        ranges.prop_flat_map(|(inputs, power)| {
            let times = (0..1u64 << power).prop_map(Duration::from_micros);
            prop::collection::btree_map(MAX_INPUTS - inputs..MAX_INPUTS, times, 1..200).prop_map(
                |all| Vec::from_iter(all.into_iter().map(|(input, time)| Train { time, input })),
            )
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn the_oldest_come_back_each_with_its_time_to_a_step(mut all in trains()) {
            let told = Vec::from_iter(Trains::oldest_of(&mut all).iter());
            all.sort();
            let oldest = all[0].time;
            let near = all.iter().filter(|it| it.time < oldest + 128 * STEP).count();
            prop_assert!(told.len() >= near.min(7));
            for train in &all[..told.len()] {
                let least = oldest + told.iter().find(|it| it.input == train.input).unwrap().time;
                prop_assert!((least..least + STEP).contains(&train.time));
            }
        }
    }

    #[test]
    fn trains_side_by_side_take_a_bit_each() {
        let mut all = Vec::from_iter((5..500).map(|input| Train { time: STEP, input }));
        assert!(Trains::oldest_of(&mut all).iter().map(|it| it.input).eq(5..133));
    }
}
