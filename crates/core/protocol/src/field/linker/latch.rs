//! The leader's rules for a link's input. Its trains have ticks, so it needs no counts and no second source.
//!
//! The ledger has the output's tick up to which trains are counted. A linker says at which ticks the last trains began,
//! and since when it has had every tick. Any linker, on any host and of any age, then gives the same trains.

use super::{LinkId, Relayed, SourceTick};
use crate::field::{Ledger, MOST_OWED, Mark, Verdict};
use core::time::Duration;
use port::bytes::{Put, Take};

/// While a value lasts, the ledger's tick follows it by one or two such steps, so that a linker which knows only
/// the last seconds can vouch. Each step is a record in the log.
const STEP: u64 = 128;

/// What one leader knows of a link: the last tick of its output that it has offered, and a time by which that was saved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(in crate::field) struct Latch(Option<(u64, Duration)>);

impl Latch {
    /// Brings the ledger up to date with a value that is within the age limit, if there is one.
    #[inline]
    pub fn judge(&mut self, ledger: &mut Ledger, young: Option<Relayed>, now: Duration) -> Verdict {
        let in_order =
            young.and_then(|it| Some((it.bits, self.keep_order(ledger, it.dated?, now)?)));
        let Some((bits, source)) = in_order else {
            ledger.is_spare |= !ledger.is_safe && ledger.owed == 0;
            return Verdict::of_link(None, false);
        };
        let counted = ledger.source_tick;
        let is_known = counted != 0 && counted <= source.tick;
        let is_vouched = is_known && source.whole_from <= counted;
        let trains = if is_known { source.trains.within(source.tick - counted) } else { 0 };
        // The fall that has just ended stands for the first train.
        let is_paid = trains > 0 && ledger.is_spare && ledger.is_safe;
        let owed = ledger.owed + trains - u8::from(is_paid);
        let reads_safe = ledger.safe == Some(bits);
        ledger.is_broken |=
            is_paid || !is_vouched && !ledger.is_new || reads_safe && !ledger.is_safe && owed == 0;
        (ledger.owed, ledger.is_spare, ledger.is_new) = (owed.min(MOST_OWED), false, false);
        ledger.total += u64::from(trains);
        if !is_vouched || trains > 0 || counted < source.since {
            ledger.source_tick = source.since.max(source.whole_from).max(1);
        } else if source.tick >= counted + 2 * STEP {
            ledger.source_tick = source.tick - STEP;
        }
        Verdict::of_link(Some(reads_safe), owed > MOST_OWED || trains == MOST_OWED && !is_vouched)
    }

    /// None if the value is older than one that has been offered, perhaps by a leader whose linker was ahead.
    fn keep_order(
        &mut self,
        ledger: &mut Ledger,
        (born, source): (Duration, SourceTick),
        now: Duration,
    ) -> Option<SourceTick> {
        let marks = marks_of(source.link);
        if ledger.marks != marks {
            // Release 0.6.0 named no link here, and had marks that counted.
            let is_of_another = ledger.marks[0].is_some_and(|it| it.count == u64::MAX);
            ledger.source_tick *= u64::from(!is_of_another);
            (ledger.marks, self.0) = (marks, self.0.filter(|_| !is_of_another));
        }
        let (tick, saved_by) = *self.0.get_or_insert((ledger.source_tick, now));
        if source.tick < tick {
            // A lower tick that was made later is of a run that has been put back.
            (born > saved_by).then_some(())?;
            ledger.source_tick = 0;
        }
        if source.tick != tick {
            self.0 = Some((source.tick, now));
        }
        // A ledger has 0 for no tick.
        (source.tick > 0).then_some(source)
    }
}

/// They name the link whose tick a ledger has. By them, no driver counts a train or vouches.
fn marks_of(LinkId(link): LinkId) -> [Option<Mark>; 2] {
    [Some(Mark { boot: link | 1, lapses: 0, count: u64::MAX, total: 0 }.broken()), None]
}

/// How many ticks ago each of an output's last trains began, the latest first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct LastTrains {
    count: u8,
    ticks_ago: [u32; MOST_OWED as usize],
}

impl LastTrains {
    /// Eleven hours, which take three bytes.
    const OLDEST: u64 = (1 << 21) - 1;
    pub(in crate::field) const BYTES: usize = 1 + 3 * MOST_OWED as usize;

    fn all(&self) -> &[u32] {
        &self.ticks_ago[..self.count.into()]
    }

    fn within(&self, ticks: u64) -> u8 {
        self.all().partition_point(|&ago| u64::from(ago) < ticks) as u8
    }

    /// Moves on by so many ticks, at the last of which a train may begin. If it has to forget any, it gives how long
    /// ago the latest of those began.
    pub(super) fn advance(&mut self, ticks: u64, has_train: bool) -> Option<u64> {
        let last = core::mem::take(self);
        let earlier = last.all().iter().map(|&ago| u64::from(ago).saturating_add(ticks));
        for ago in has_train.then_some(0).into_iter().chain(earlier) {
            if self.count == MOST_OWED || ago > Self::OLDEST {
                return Some(ago);
            }
            self.ticks_ago[usize::from(self.count)] = ago as u32;
            self.count += 1;
        }
        None
    }

    pub(in crate::field) fn put(&self, out: &mut impl Put) {
        out.put(self.all().len());
        self.all().iter().for_each(|&ago| out.put(ago));
    }

    pub(in crate::field) fn take(bytes: &mut &[u8]) -> Option<Self> {
        let mut new = Self { count: bytes.number()?, ..Self::default() };
        for ago in new.ticks_ago.get_mut(..new.count.into())? {
            *ago = bytes.number()?;
        }
        Some(new)
    }
}
