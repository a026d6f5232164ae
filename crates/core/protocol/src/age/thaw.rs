//! Tells that a node's own clock has stood still, as in a frozen virtual machine.
//!
//! Another node's clock is then suddenly further ahead than any sample has shown. A delay cannot look like
//! that, unless all earlier samples had it. A false alarm only makes a few ages unknown.
//!
//! A false alarm must not break a watch, though. A round trip bounds the delay that the earlier samples can have had, and
//! only a leap beyond that bound is [sure](Lead::is_sure) to be a freeze.
//!
//! A small gain may well be a quicker sample. It counts as a [slip](Slips), which is safe either way.

use super::echo::{HORIZON_MS, PARTING_MS};
use super::{Code, Slips, Stamp};
use core::time::Duration;
use port::bytes::{Put, Take};
use quorum::SEATS;

/// A shorter freeze is not told from the samples' delays.
const LEAP_MS: i64 = 100;
/// About a year. Any more is the other's next boot, and so is a loss that an echo would take for one.
const LONGEST_MS: i64 = 1 << 35;
/// The first samples of a boot may have waited in their cells.
const SETTLING: u8 = 5;

/// Each of the four readings in a comparison is cut to a millisecond.
const ROUNDING_MS: i64 = 4;

/// How far one other clock is ahead.
#[derive(Clone, Copy, Debug, Default)]
pub struct Lead {
    last: Code,
    samples: u8,
    /// Whether it counts as having had its first samples.
    is_trusted: bool,
    /// The most that a recent sample has shown, and when that was.
    most: i64,
    at: i64,
    pub slips: Slips,
    /// When one of a boot's first samples last gained, which a freeze may have caused as well as a wait.
    pub(super) unexplained: Option<Stamp>,
    /// What the last sample gained, in milliseconds.
    gain: i64,
    /// The most delay that `most` can include, and when a round trip last showed that.
    doubt: Option<(i64, Stamp)>,
}

impl Lead {
    /// The last sample.
    #[inline]
    pub(super) fn last(&self) -> Code {
        self.last
    }

    /// After a leap, its length.
    pub fn gain(&self) -> Duration {
        Duration::from_millis(self.gain.max(0) as u64)
    }

    /// After a leap, whether no delay or wait of the earlier samples explains it.
    pub(crate) fn is_sure(&self) -> bool {
        self.doubt.is_some_and(|(ms, _)| self.gain > ms + ROUNDING_MS)
    }

    pub(crate) fn has_had_round_trip(&self) -> bool {
        self.doubt.is_some()
    }

    /// Whether its earlier samples are too many to have all waited in their cells.
    pub(crate) fn is_seasoned(&self) -> bool {
        self.samples > SETTLING
    }

    /// The last sample was read after `asked`.
    #[inline]
    pub(crate) fn note_round_trip(&mut self, asked: Stamp) {
        // The clocks may have drifted apart, while `most` has followed later samples down as fast.
        let earlier = self.doubt.map(|(ms, at)| ms + 1 + 2 * (asked.0 - at.0).abs() / PARTING_MS);
        self.doubt = Some((self.lateness_ms(asked).min(earlier.unwrap_or(i64::MAX)), asked));
    }

    /// Takes a sample at a trigger that began at `now`. It may have been paused since, so it asks its
    /// `clock` again before it believes a gain.
    #[inline]
    pub fn has_leapt(&mut self, code: Code, now: Duration, clock: impl Fn() -> Duration) -> bool {
        self.has_leapt_at(code, Stamp::at(now), || Stamp::at(clock()))
    }

    #[inline(always)]
    pub(super) fn has_leapt_at(
        &mut self,
        code: Code,
        now: Stamp,
        clock: impl Fn() -> Stamp,
    ) -> bool {
        if core::mem::replace(&mut self.last, code) == code {
            return false;
        }
        let is_gain = code.wrapping_sub(now.0) > self.most;
        let Stamp(own) = if is_gain { clock() } else { now };
        let (ahead, drift) = (code.wrapping_sub(own), (own - self.at) / PARTING_MS);
        let gain = ahead.wrapping_sub(self.most);
        let earlier = if (-HORIZON_MS..LONGEST_MS).contains(&gain) { self.samples } else { 0 };
        if earlier == 0 || gain >= -drift {
            (self.most, self.at) = (ahead, own);
        }
        if earlier == 0 {
            (self.doubt, self.is_trusted) = (None, false);
        }
        (self.samples, self.gain) = (earlier.saturating_add(1), gain.saturating_sub(drift));
        match (if self.is_trusted { SETTLING } else { earlier }, self.gain) {
            (0, _) | (..SETTLING, 1..) => self.unexplained = Some(Stamp(own)),
            (_, ..=0) => {}
            (_, ..=LEAP_MS) => self.slips.add(gain, Stamp(own)),
            _ => return true,
        }
        false
    }

    /// The most by which the last sample was read after `time`, beyond the slips.
    pub(super) fn lateness_ms(&self, Stamp(time): Stamp) -> i64 {
        self.last.wrapping_sub(self.most).wrapping_sub(time).clamp(0, LONGEST_MS)
    }

    /// Whether it has had just one sample of the other's present boot.
    pub(super) fn is_new(&self) -> bool {
        self.samples == 1
    }

    pub(crate) fn is_settled(&self) -> bool {
        (self.is_trusted || self.samples >= SETTLING) && self.unexplained.is_none()
    }

    /// From now on, any gain counts. So does one that comes from a wait of the last sample in its cell.
    pub fn settle(&mut self) {
        (self.is_trusted, self.unexplained) = (true, None);
    }
}

/// The low bits of each recorder's lead. A driver that takes a value by the recorders' receipts, before the controller
/// has seen those, looks for a freeze with these as the controller would have.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Leads([u32; SEATS]);

impl Leads {
    pub const BYTES: usize = size_of::<Self>();

    #[inline]
    pub fn new(leads: [&Lead; SEATS]) -> Self {
        Self(leads.map(|it| it.most as u32))
    }

    /// For how long the machine's clock may have stood still, if these seats' clocks `arrived` at these times. None after a leap
    /// or a recorder's restart.
    pub fn slip(self, clocks: [(usize, u32); 2], arrived: [Duration; 2]) -> Option<Duration> {
        clocks.into_iter().zip(arrived).try_fold(Duration::ZERO, |most, ((seat, clock), at)| {
            let ahead = clock.wrapping_sub(Stamp::at(at).0 as u32);
            let gain = i64::from(ahead.wrapping_sub(self.0[seat]) as i32);
            let slip = Duration::from_millis(gain.max(0) as u64);
            (-super::RECENT_MS..=LEAP_MS).contains(&gain).then(|| most.max(slip))
        })
    }

    #[inline]
    pub fn put(self, out: &mut impl Put) {
        self.0.into_iter().for_each(|lead| out.put_array(lead.to_le_bytes()));
    }

    pub fn take(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self([bytes.array()?, bytes.array()?, bytes.array()?].map(u32::from_le_bytes)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The other clock arrives every 20 ms, and has read `theirs` of this one's time.
    fn alarms(theirs: impl Fn(i64) -> Code) -> usize {
        let mut lead = Lead::default();
        let is_alarm = |&ms: &i64| {
            let now = Duration::from_millis(ms as u64);
            lead.has_leapt(theirs(ms), now, || now)
        };
        (0..600_000).step_by(20).filter(is_alarm).count()
    }

    #[test]
    fn a_freeze_shows_once_and_drift_delays_and_restarts_never_do() {
        let after = |ms: i64, step: i64| if ms > 5_000 { step } else { 0 };
        assert_eq!(alarms(|ms| ms + after(ms, 150)), 1);
        assert_eq!(alarms(|ms| ms + after(ms, 86_400_000)), 1);
        assert_eq!(alarms(|ms| ms + ms / 500), 0);
        assert_eq!(alarms(|ms| ms - ms / 500), 0);
        assert_eq!(alarms(|ms| ms - if ms % 30_000 > 20_000 || ms < 60 { 900 } else { 0 }), 0);
        assert_eq!(alarms(|ms| ms + after(ms, 1 << 44)), 0);
    }
}
