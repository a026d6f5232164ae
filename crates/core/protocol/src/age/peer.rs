//! What a controller knows of another node's clock.
//!
//! The first samples of a clock cannot show a freeze of the controller's own, yet their echo would date readings
//! from before that freeze as new. So such an echo waits for a [`RollCall`] of the recorders, whose clocks would show it.

use super::{Code, Dial, Echo, Lead, RECENT_MS, Slips, Stamp, WORTH_TELLING_MS};
use core::time::Duration;
use quorum::SEATS;

/// On slow disks, a call that had to wait for the last would take twice as long.
const UNDER_WAY: usize = 4;
/// A call that leaves more doubt is repeated, for as long as new readings suffer from that.
const LITTLE_DOUBT_MS: i64 = 5;

#[derive(Clone, Copy, Debug, Default)]
#[repr(C)]
pub(crate) struct Peer {
    pub lead: Lead,
    /// The echo by which times may be translated.
    pub echo: Option<Echo>,
    /// The best that has been heard.
    heard: Option<Echo>,
    /// The roll call that vouches for its echo, and whose bound its slips include.
    vouched: Option<Answer>,
    /// Earlier echoes, each with the time of the roll call that it waits for. Later samples do not keep them waiting.
    waiting: [Option<(Echo, Stamp)>; UNDER_WAY],
}

#[cold]
#[inline(never)]
fn read(clock: &dyn Fn() -> Duration) -> Stamp {
    Stamp::at(clock())
}

impl Peer {
    /// Takes a sample at a trigger that began at `now`, and that `arrived` then or earlier. Returns whether the clock [has leapt](Lead::has_leapt).
    #[inline(never)]
    pub fn hear(
        &mut self,
        code: Code,
        dial: Dial,
        (arrived, now): (Option<Stamp>, Stamp),
        clock: &dyn Fn() -> Duration,
    ) -> bool {
        let (now, clock) = (arrived.unwrap_or(now), || arrived.unwrap_or_else(|| read(clock)));
        Echo::hear(&mut self.heard, code, dial.reading(now), || dial.reading(clock()));
        let has_leapt = self.lead.has_leapt_at(code, now, clock);
        if self.lead.is_new() {
            core::hint::cold_path();
            self.waiting.iter_mut().for_each(|it| _ = it.take_if(|it| Some(it.0) != self.heard));
        }
        has_leapt
    }

    /// Whether a reading comes soon after the last sample.
    #[inline(always)]
    pub fn goes_on(&self, code: Code) -> bool {
        (0..RECENT_MS).contains(&code.wrapping_sub(self.lead.last()))
    }

    /// Takes up the best echo that the roll calls allow. Returns whether that is a new one.
    #[inline(always)]
    pub fn believe(&mut self, calls: &mut RollCall) -> bool {
        let is_explained = |unexplained| {
            calls.answer.is_some_and(|answer| {
                unexplained <= answer.made
                    && self.vouched.is_some_and(|it| !answer.betters(it, unexplained))
            })
        };
        if self.lead.unexplained.is_none_or(is_explained) {
            return core::mem::replace(&mut self.echo, self.heard) != self.heard;
        }
        self.wait_for_calls(calls)
    }

    #[cold]
    #[inline(never)]
    fn wait_for_calls(&mut self, calls: &mut RollCall) -> bool {
        let (last, answered) = (self.echo, calls.answered());
        if let Some((answer, unexplained)) = calls.answer.zip(self.lead.unexplained)
            && self.vouched.is_none_or(|it| answer.betters(it, unexplained))
        {
            self.vouched = Some(answer);
            self.lead.slips.replace_before(answer.made, calls.bound);
        }
        match self.heard.zip(self.lead.unexplained).filter(|it| Some(it.1) > answered) {
            None => self.echo = self.heard,
            Some(latest) => {
                let is_cleared = |it: &mut (Echo, Stamp)| Some(it.1) <= answered;
                let cleared = self.waiting.iter_mut().filter_map(|it| it.take_if(is_cleared));
                self.echo = cleared.max_by_key(|it| it.1).map(|it| it.0).or(last);
                if !self.waiting.contains(&Some(latest))
                    && let Some(free) = self.waiting.iter_mut().find(|it| it.is_none())
                {
                    *free = Some(latest);
                }
                calls.wanted = calls.wanted.max(Some(latest.1));
            }
        }
        self.echo != last
    }

    /// Whether times that were told by the `last` echo are worth telling again. So they are to a boot that has hardly been heard,
    /// since it may not have sampled any.
    #[inline]
    pub fn has_news_since(&self, last: Option<Echo>) -> bool {
        let is_alike = |(echo, last): (Echo, Echo)| {
            echo == last
                || last.translate(echo.writer).abs_diff(echo.reader) <= WORTH_TELLING_MS as u64
        };
        self.echo.is_some() && (self.lead.is_new() || !self.echo.zip(last).is_some_and(is_alike))
    }

    /// For a controller whose dial has changed.
    pub fn forget_echoes(&mut self) {
        *self = Self { lead: self.lead, ..Self::default() };
    }
}

/// A log entry whose receipt brings a recorder's clock, as that read after the entry was made.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RollCall {
    answer: Option<Answer>,
    /// The most that the controller's clock can have stood still before that call.
    bound: Slips,
    wanted: Option<Stamp>,
    asked: Option<Stamp>,
    /// The entries that are under way, and when each was made.
    open: [Option<(u64, Stamp)>; UNDER_WAY],
}

#[derive(Clone, Copy, Debug)]
struct Answer {
    /// When the call was made.
    made: Stamp,
    /// How much later the recorder read its clock. A freeze before the call looks the same.
    doubt_ms: i64,
}

impl Answer {
    /// Whether it vouches for more of a clock's first samples than the `last` answer, or at a lower cost.
    #[inline]
    fn betters(self, last: Self, unexplained: Stamp) -> bool {
        let is_recent = self.made.earlier_by(RECENT_MS) < unexplained;
        self.made > last.made
            && (last.made < unexplained || is_recent && self.doubt_ms < last.doubt_ms)
    }
}

impl RollCall {
    #[inline]
    fn answered(&self) -> Option<Stamp> {
        self.answer.map(|it| it.made)
    }

    #[inline]
    pub fn is_due(&self) -> bool {
        self.wanted > self.asked && self.open.contains(&None)
    }

    pub fn open(&mut self, entry: u64, now: Duration) {
        let free = self.open.iter_mut().find(|it| it.is_none()).expect("a call is due");
        (*free, self.asked) = (Some((entry, Stamp::at(now))), Some(Stamp::at(now)));
    }

    /// Takes the length of each recorder's receipt. One recorder whose clock is known is enough. Returns whether
    /// two have answered, but none of those.
    #[inline(always)]
    pub fn close(&mut self, receipts: [u64; SEATS], recorders: &[Peer; SEATS]) -> bool {
        self.open.iter().any(Option::is_some) && self.close_open(receipts, recorders)
    }

    #[cold]
    #[inline(never)]
    fn close_open(&mut self, receipts: [u64; SEATS], recorders: &[Peer; SEATS]) -> bool {
        let last = self.answered();
        let answers = self.open.iter_mut().filter_map(|call| {
            let (entry, made) = (*call)?;
            let holders = recorders.iter().zip(receipts).filter(|it| entry < it.1);
            let known = holders.clone().map(|it| &it.0.lead).filter(|it| it.unexplained <= last);
            let witness = known.min_by_key(|it| it.lateness_ms(made) + it.slips.since(made));
            call.take_if(|_| witness.is_some() || holders.count() >= 2).map(|_| (made, witness))
        });
        let Some((made, witness)) = answers.max_by_key(|it| it.0) else { return false };
        self.note_answer(made, witness);
        witness.is_none()
    }

    /// The `witness` has read its clock after the call was `made`.
    #[inline]
    pub fn note_answer(&mut self, made: Stamp, witness: Option<&Lead>) {
        let doubt_ms = witness.map_or(0, |it| it.lateness_ms(made));
        self.bound = witness.map_or(Slips::default(), |it| it.slips);
        self.bound.add(doubt_ms, made);
        self.answer = Some(Answer { made, doubt_ms });
        if doubt_ms > LITTLE_DOUBT_MS && Some(made.earlier_by(RECENT_MS)) < self.wanted {
            self.asked = None;
        }
    }
}
