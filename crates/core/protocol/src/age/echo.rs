//! Carries a time from one node's clock to another's, without comparing the two.
//!
//! The reader shows what its clock reads, and the writer notes its own clock once it has seen that.
//! The first came before the second, however long the way was. So from then on the writer can tell
//! the earliest that the reader's clock can have read at any time on its own. Delay, loss and
//! reordering only make that earlier, and so make a value seem older.
//!
//! That needs both clocks to keep time. An echo is therefore trusted for only [`RECENT_MS`], so that
//! a clock that has stood still makes ages too low for no longer than that.

use super::Stamp;

/// Milliseconds on one boot's [`Dial`].
pub type Code = i64;

/// No clock may run fast or slow by more than this.
pub const MAX_DRIFT_PPM: i64 = 1_000;
/// Two such clocks part by at most a millisecond in this many.
pub(crate) const PARTING_MS: i64 = (1_000_000 - MAX_DRIFT_PPM) / (2 * MAX_DRIFT_PPM);

/// An echo says nothing of how far the reader's clock has gone on after this long.
pub const RECENT_MS: i64 = 1_000;

/// About 4.7 hours. Codes that are further apart are taken to be of two boots.
pub(crate) const HORIZON_MS: i64 = 1 << 24;
/// How much later than its trigger began a node may still be sampling.
const LATE_MS: i64 = 1_000;
const ZERO_BITS: u32 = 46;

/// A node's clock as others see it. Each boot's has a random zero, so a time that was meant for
/// another boot is told from its own.
#[derive(Clone, Copy, Debug)]
pub struct Dial {
    zero: i64,
}

impl Dial {
    pub fn new(nonce: u64) -> Self {
        Self { zero: (nonce % (1 << ZERO_BITS)) as i64 + 2 * HORIZON_MS }
    }

    /// One for which all times that were meant for this one are unknown.
    pub(crate) fn next(self) -> Self {
        Self::new((self.zero + (1 << (ZERO_BITS - 2)) + HORIZON_MS) as u64)
    }

    #[inline]
    pub fn code(self, stamp: Stamp) -> Option<Code> {
        (stamp != Stamp::UNKNOWN).then(|| self.zero + stamp.0)
    }

    #[inline]
    pub fn at(self, time: core::time::Duration) -> Code {
        self.reading(Stamp::at(time))
    }

    /// For a stamp that is known.
    #[inline(always)]
    pub(crate) fn reading(self, stamp: Stamp) -> Code {
        self.zero.wrapping_add(stamp.0)
    }

    /// What a code from another node means here.
    #[inline]
    pub(crate) fn stamp(self, code: Code, now: Stamp) -> Stamp {
        let stamp = code.wrapping_sub(self.zero);
        match (-HORIZON_MS..LATE_MS).contains(&stamp.wrapping_sub(now.0)) {
            true => Stamp(stamp).min(now),
            false => Stamp::UNKNOWN,
        }
    }
}

/// The reader's clock had reached `reader` before the writer's had passed `writer`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Echo {
    pub reader: Code,
    pub writer: Code,
}

impl Echo {
    /// The least that [`Self::translate`] takes off.
    pub(crate) const ROUNDING_MS: i64 = 2;

    /// The earliest that the reader's clock can have read when the writer's read `time`.
    #[inline]
    pub fn translate(self, time: Code) -> Code {
        let since = time.wrapping_sub(self.writer).wrapping_sub(1);
        // A log can have an echo from an earlier boot of the writer, which says nothing of `time`.
        let since = if since < HORIZON_MS { since.min(RECENT_MS) } else { -HORIZON_MS };
        self.reader.wrapping_add(since).wrapping_sub(since.wrapping_abs() / PARTING_MS + 1)
    }

    /// Its flight, and the difference of the two clocks. With that of an echo the other way, it adds up to a round trip.
    #[inline]
    pub(crate) fn leg(self) -> u16 {
        self.writer.wrapping_sub(self.reader) as u16
    }

    /// Whether this later echo tells more than `known` still does, or is of another boot.
    #[inline]
    pub fn improves(self, known: Option<Self>) -> bool {
        known.is_none_or(|known| {
            let gain = self.translate(self.writer).wrapping_sub(known.translate(self.writer));
            !(-HORIZON_MS..=0).contains(&gain)
        })
    }

    /// For a writer that has just sampled `reader`, at a trigger that began at `now`. It may have
    /// been paused since, so it asks its `clock` again before it believes the echo.
    #[inline]
    pub(crate) fn hear(
        known: &mut Option<Self>,
        reader: Code,
        now: Code,
        clock: impl FnOnce() -> Code,
    ) -> bool {
        if !(Self { reader, writer: now }).improves(*known) {
            return false;
        }
        let echo = Self { reader, writer: clock() };
        echo.improves(*known) && known.replace(echo) != Some(echo)
    }
}

/// The most true milliseconds that have passed between two readings of one clock. `None` if they
/// are not of one boot.
#[inline]
pub fn elapsed_ms(from: Code, to: Code) -> Option<u32> {
    let read = to.checked_sub(from).filter(|read| (0..HORIZON_MS).contains(read))? + 1;
    Some((read + read * MAX_DRIFT_PPM / (1_000_000 - MAX_DRIFT_PPM) + 1) as u32)
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    /// A clock's zero and drift, and what it reads at a true time in microseconds.
    fn read((zero, ppm): (i64, i64), true_us: i64) -> Code {
        (zero + true_us + true_us * ppm / 1_000_000) / 1_000
    }

    fn clock() -> impl Strategy<Value = (i64, i64)> {
        let most = MAX_DRIFT_PPM;
        (0..1i64 << 50, prop_oneof![Just(-most), Just(most), -most..most])
    }

    fn span_us() -> impl Strategy<Value = i64> {
        prop_oneof![0..3_000i64, 0..3_000_000i64, 0..3_000_000_000i64]
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 20_000, ..Default::default() })]

        #[test]
        fn an_age_that_has_crossed_between_two_drifting_clocks_is_never_under_the_true_one(
            (reader, writer) in (clock(), clock()),
            (asked, way, born, held) in (span_us(), span_us(), span_us(), span_us()),
        ) {
            let echo = Echo { reader: read(reader, asked), writer: read(writer, asked + way) };
            let stamp = echo.translate(read(writer, born));
            prop_assert!(stamp <= read(reader, born));
            let age_ms = elapsed_ms(stamp, read(reader, born + held)).unwrap();
            prop_assert!(i64::from(age_ms) * 1_000 >= held);
            let past_recent_us = (born - asked - way - RECENT_MS * 1_000).max(0);
            let slack_us = way + past_recent_us + (asked + way + born + held) / 200 + 8_000;
            prop_assert!(i64::from(age_ms) * 1_000 <= held + slack_us);
        }
    }

    /// The reader shows its clock every 20 ms, and it takes 10 ms to arrive. Gives by how much the
    /// age of a row that is 300 ms old is understated, at each of those times in a minute.
    fn understated_ms(reader: impl Fn(i64) -> Code, writer: impl Fn(i64) -> Code) -> Vec<i64> {
        let mut known = None;
        let understated = |now: i64| {
            Echo::hear(&mut known, reader(now - 10), writer(now), || writer(now));
            let born = known.unwrap().translate(writer(now - 300));
            300 - (reader(now) - born).max(0)
        };
        (0..60_000).step_by(20).map(understated).collect()
    }

    #[test]
    fn ages_are_true_again_a_second_after_either_clock_has_lost_or_gained_time() {
        let sound = |now: i64| now;
        // From 10 s on, for so long, it is off by so many percent.
        for (lasts, percent) in [(390, -100), (3_900, -10), (3_900, 10), (39_000, -1)] {
            let faulty = |now: i64| now + (now - 10_000).clamp(0, lasts) * percent / 100;
            for errors in [understated_ms(faulty, sound), understated_ms(sound, faulty)] {
                let mended = (10_000 + lasts + RECENT_MS + 300) as usize / 20;
                assert!(errors[mended..].iter().all(|&ms| ms <= 0), "{lasts} ms at {percent}%");
                let most = (RECENT_MS + 300) * percent.abs() / 100;
                assert!(errors.iter().all(|&ms| ms <= most), "{lasts} ms at {percent}%");
            }
        }
    }

    #[test]
    fn a_writer_that_is_paused_before_it_samples_does_not_date_the_echo_from_before_the_pause() {
        let mut known = None;
        assert!(Echo::hear(&mut known, 10_000, 500, || 500));
        assert!(!Echo::hear(&mut known, 10_810, 520, || 1_320));
        assert_eq!(known, Some(Echo { reader: 10_000, writer: 500 }));
        assert!(Echo::hear(&mut known, 13_010, 520, || 3_520));
        assert_eq!(known, Some(Echo { reader: 13_010, writer: 3_520 }));
    }

    #[test]
    fn an_echo_dates_nothing_of_another_boot_of_its_writer() {
        let boots = [0x1234_5678_9abc, 0x2345_6789_abcd];
        for [writer, next] in [boots, [boots[1], boots[0]]] {
            let born = Echo { reader: 10_000, writer }.translate(next);
            assert_eq!(elapsed_ms(born, 10_000 + RECENT_MS), None);
        }
    }

    #[test]
    fn a_time_that_was_meant_for_another_boot_is_unknown() {
        let [own, other] = [0x1234_5678_9abc, 0x2345_6789_abcd].map(Dial::new);
        let (then, now) = (Stamp(400), Stamp(500));
        assert_eq!(own.stamp(own.code(then).unwrap(), now), then);
        assert_eq!(own.stamp(other.code(then).unwrap(), now), Stamp::UNKNOWN);
        assert_eq!(other.stamp(own.code(then).unwrap(), now), Stamp::UNKNOWN);
    }
}
