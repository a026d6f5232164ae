//! What the log holds of one input's trains, and the arithmetic on it.
//!
//! No tally exceeds the true number of trains, and the tally of a source that vouches reaches it. Delay
//! changes neither fact. [`Sources`](super::Sources) decides when each operation applies.

use super::Watch;
use port::bytes::{MAX_VARINT, Put, Take};
use serde::{Deserialize, Serialize};

/// The most sources of one input: the driver beside the home, and the driver beside the standby.
pub const SOURCES: usize = 2;
/// The most trains that wait to be latched. Any more are dropped, with an event.
pub const MOST_OWED: u8 = 8;

/// A source's watch at some moment, and the input's total at that moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Mark {
    /// 0 stands for a boot that has yet to begin. It counts, and vouches for nothing.
    pub boot: u64,
    pub lapses: u64,
    pub count: u64,
    pub total: u64,
}

impl Mark {
    pub fn new(Watch { boot, lapses, count, .. }: Watch, total: u64) -> Self {
        Self { boot, lapses, count, total }
    }

    /// One that still counts, but by which no watch vouches.
    pub fn broken(self) -> Self {
        Self { lapses: u64::MAX, ..self }
    }

    pub fn may_vouch(self) -> bool {
        self.boot != 0 && self.lapses != u64::MAX
    }

    /// How many trains the source is known to know of, all told. Another boot of the mark's site began after the mark.
    /// A boot of any other site may have counted trains that the mark's total has.
    pub fn tally(self, watch: Watch) -> u64 {
        let before = match self.boot {
            boot if boot == watch.boot => self.count,
            boot if boot == 0 || watch.shares_site_with(boot) => 0,
            _ => watch.count,
        };
        (self.total + watch.count).saturating_sub(before)
    }

    /// Whether the source has had no lapse between the mark and `watch`, whichever came first.
    pub fn is_of(self, watch: Watch) -> bool {
        (self.boot, self.lapses) == (watch.boot, watch.lapses)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ledger {
    /// The value that stands for a train. None until the log has a ledger of the input.
    pub safe: Option<u64>,
    /// The trains that have been counted, and how many of them have yet to be latched.
    pub total: u64,
    pub owed: u8,
    pub marks: [Option<Mark>; SOURCES],
    /// Whether the last tick had the safe value.
    pub is_safe: bool,
    /// Whether the next tick must have it, for a break.
    pub is_broken: bool,
    /// Whether a break has made it safe with no train owed, so that this pulse can stand for a train from the break.
    /// A change of plan forgets it, and that train then gets a pulse of its own.
    #[serde(skip)]
    pub is_spare: bool,
    /// Whether the input has had neither a tick nor a live source, so that nothing was to be watched.
    pub is_new: bool,
    /// For a link: the tick of its output up to which trains are counted, or 0. It had the last value to be offered.
    pub source_tick: u64,
}

const WORDS: usize = 4 + 4 * SOURCES + 1;

impl Ledger {
    pub(crate) const MAX_BYTES: usize = 2 + WORDS * MAX_VARINT;

    /// For an input that has had no tick.
    pub fn new(safe: u64) -> Self {
        Self { marks: [Some(Mark::default()); SOURCES], is_new: true, ..Self::unwatched(safe) }
    }

    /// For an input of whose past trains nothing is known. It begins with a break.
    pub fn unwatched(safe: u64) -> Self {
        Self { safe: Some(safe), ..Self::default() }
    }

    /// For the next plan, each of whose sources is this one of the last plan's, or new. A new one has no mark, so it counts
    /// only once it has been aligned with one that stays. If none stays, the plan begins with a break.
    pub fn carry(self, kept: [Option<usize>; SOURCES]) -> Self {
        Self { marks: kept.map(|source| self.marks[source?]), source_tick: 0, ..self }
    }

    pub fn tally(&self, source: usize, watch: Watch) -> Option<u64> {
        self.marks[source].map(|mark| mark.tally(watch))
    }

    /// Whether the source has kept watch ever since its mark.
    pub fn is_unbroken(&self, source: usize, watch: Watch) -> bool {
        self.marks[source].is_some_and(|mark| mark.is_of(watch) && watch.count >= mark.count)
    }

    /// Owes the trains by which a source's tally exceeds the total. Returns false if some did not fit.
    #[inline]
    pub fn count(&mut self, source: usize, watch: Watch) -> bool {
        let Some(mark) = &mut self.marks[source] else { return true };
        let tally = mark.tally(watch);
        // The tally stays the same, and the next boot's begins as high as it can.
        if watch.boot == mark.boot && watch.count > mark.count {
            (mark.count, mark.total) = (watch.count, tally);
        }
        let mut owed = u64::from(self.owed) + tally.saturating_sub(self.total);
        if tally > self.total && self.is_safe && !mark.is_of(watch) && self.is_spare {
            (owed, self.is_spare, self.is_broken) = (owed - 1, false, true);
        }
        (self.total, self.owed) = (self.total.max(tally), owed.min(MOST_OWED.into()) as u8);
        owed <= MOST_OWED.into()
    }

    /// Notes a tick. A replay calls it too, so a row and what it pays are one record.
    #[inline]
    pub fn latch(&mut self, bits: u64) {
        let is_safe = self.safe == Some(bits);
        self.owed = self.owed.saturating_sub(u8::from(is_safe && !self.is_safe));
        (self.is_safe, self.is_new) = (is_safe, false);
        self.is_broken &= !is_safe;
    }

    /// All that [a tick](Self::latch) can change.
    #[inline(always)]
    pub fn latched(&self) -> [u8; 4] {
        [self.owed, self.is_safe.into(), self.is_broken.into(), self.is_new.into()]
    }

    fn words(&self) -> [u64; WORDS] {
        let flags = [self.is_safe, self.is_broken, self.is_new, self.safe.is_some()];
        let flags =
            flags.into_iter().chain(self.marks.map(|it| it.is_some())).chain([self.is_spare]);
        let flags = flags.rev().fold(0, |all, flag| all << 1 | u64::from(flag));
        let mut words = [self.source_tick; WORDS];
        let rows = words.as_chunks_mut().0;
        rows[0] = [flags, self.safe.unwrap_or(0), self.total, self.owed.into()];
        for (row, mark) in rows[1..].iter_mut().zip(self.marks) {
            let Mark { boot, lapses, count, total } = mark.unwrap_or_default();
            *row = [boot, lapses, count, total];
        }
        words
    }

    /// Writes which numbers differ from those of `before`, and by how much.
    pub(crate) fn put(&self, before: &Self, out: &mut impl Put) {
        let steps = self.words().into_iter().zip(before.words()).map(|(a, b)| a.wrapping_sub(b));
        out.put(steps.clone().rev().fold(0, |all, step| all << 1 | u64::from(step != 0)));
        steps.filter(|&step| step != 0).for_each(|step| out.put(step as i64));
    }

    pub(crate) fn take(before: &Self, bytes: &mut &[u8]) -> Option<Self> {
        let (changed, mut words) = (bytes.number::<u64>()?, before.words());
        for (_, word) in words.iter_mut().enumerate().filter(|(at, _)| changed >> at & 1 == 1) {
            *word = word.wrapping_add_signed(bytes.number()?);
        }
        let (&[flags, safe, total, owed], marks) = words.as_chunks().0.split_first()?;
        let flag = |at: usize| flags >> at & 1 == 1;
        Some(Self {
            safe: flag(3).then_some(safe),
            total,
            owed: owed.try_into().ok()?,
            marks: core::array::from_fn(|source| {
                let [boot, lapses, count, total] = marks[source];
                flag(4 + source).then_some(Mark { boot, lapses, count, total })
            }),
            is_safe: flag(0),
            is_broken: flag(1),
            is_spare: flag(4 + SOURCES),
            is_new: flag(2),
            source_tick: words[WORDS - 1],
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    fn ledger() -> impl Strategy<Value = Ledger> {
        any::<(Option<u64>, u64, u8, [Option<[u64; 4]>; SOURCES], [bool; 4], u64)>().prop_map(
            |(safe, total, owed, marks, [is_safe, is_broken, is_spare, is_new], source_tick)| {
                let mark =
                    |[boot, lapses, count, total]: [u64; 4]| Mark { boot, lapses, count, total };
                let marks = marks.map(|it| it.map(mark));
                Ledger {
                    safe,
                    total,
                    owed,
                    marks,
                    is_safe,
                    is_broken,
                    is_spare,
                    is_new,
                    source_tick,
                }
            },
        )
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn a_ledger_comes_back_from_its_difference_to_any_other(before in ledger(), after in ledger()) {
            let mut bytes = Vec::new();
            after.put(&before, &mut bytes);
            prop_assert!(bytes.len() <= Ledger::MAX_BYTES);
            let mut rest = &bytes[..];
            prop_assert_eq!((Ledger::take(&before, &mut rest), rest.len()), (Some(after), 0));
        }
    }
}
