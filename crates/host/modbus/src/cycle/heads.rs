//! What each head is to be sent, and what it may be showing.
//!
//! A *head* is neighbouring addresses that show one output, or one record. No write parts a head.

use super::{Duty, Order, Timing};
use crate::requests::Span;
use field::LEASE;
use std::ops::Range;
use std::time::Duration;

/// A lamp that has fallen needs this much more time in hand to be lit again, since ages rise and
/// fall by a tick or two.
pub const HYSTERESIS: Duration = Duration::from_millis(40);

pub struct Head {
    pub span: Span,
    /// Whether it keeps its last value, where a lamp falls to its safe one.
    pub holds: bool,
    pub(super) wish: Option<Wish>,
    /// The cycle in which it was last sent.
    pub(super) tried: u64,
    /// What it may be sent along with a neighbour that falls while the gateway does not lead.
    filler: Option<Vec<u16>>,
    /// Since when the gateway has led, if it does.
    leads: Option<Duration>,
    epoch: Option<u64>,
    /// Until then, the device may still carry out a write of another gateway.
    contested_until: Duration,
    /// When the oldest value that it may be showing is too old. It counts as lit from when another
    /// value than the safe one is sent, and until the safe one is acknowledged.
    lit_until: Option<Duration>,
    /// Its last write, if the device has acknowledged that.
    shown: Option<Vec<u16>>,
    stage: Stage,
    has_fallen: bool,
    is_shared: bool,
    /// A shared lamp may have fallen because the lead has moved, which takes a lease to show. So it
    /// is not written again for its own sake before then, in case the new leader has lit it.
    rests_until: Duration,
    failure: Option<Failure>,
    /// Whether a refusal has parted it from the head before it.
    is_cut: bool,
}

pub(super) struct Wish {
    pub words: Vec<u16>,
    /// When it is too old, unless it is the safe value.
    pub until: Option<Duration>,
    /// It must not leave the gateway after this.
    pub send_by: Option<Duration>,
    /// Whether it is the stream's own value.
    pub is_live: bool,
}

/// What this gateway has sent a head in the present epoch.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Nothing,
    Value,
    Safe,
    /// The device has acknowledged the safe value, and no other write can undo that.
    Settled,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Failure {
    /// Any value would have failed alike.
    Lost,
    /// The value or the address may be at fault.
    Refused,
}

impl Wish {
    fn safe(words: Vec<u16>, is_live: bool) -> Self {
        Self { words, until: None, send_by: None, is_live }
    }
}

impl Head {
    pub fn new(span: Span, holds: bool) -> Self {
        Self {
            span,
            holds,
            wish: None,
            tried: 0,
            filler: None,
            leads: None,
            epoch: None,
            contested_until: Duration::ZERO,
            lit_until: None,
            shown: None,
            stage: Stage::Nothing,
            has_fallen: false,
            is_shared: false,
            rests_until: Duration::ZERO,
            failure: None,
            is_cut: false,
        }
    }

    pub(super) fn is_lit(&self) -> bool {
        self.lit_until.is_some()
    }

    pub(super) fn is_settled(&self) -> bool {
        self.stage == Stage::Settled
    }

    /// Whether its deadline hangs on a write in this cycle.
    pub(super) fn is_urgent(&self) -> bool {
        let is_needed =
            self.wish.as_ref().is_some_and(|wish| self.leads.is_some() || !wish.is_live);
        is_needed && self.is_lit() && !self.is_refused()
    }

    pub(super) fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    fn rests(&self, now: Duration) -> bool {
        let is_repeat = self.wish.as_ref().map(|wish| &wish.words) == self.shown.as_ref();
        is_repeat && self.has_fallen && self.leads.is_some() && now < self.rests_until
    }

    fn is_refused(&self) -> bool {
        self.failure == Some(Failure::Refused)
    }

    /// Settles its wish.
    pub(super) fn plan(&mut self, order: Order, timing: &Timing, now: Duration) {
        if self.epoch.replace(order.epoch) != Some(order.epoch) {
            // The last leader's gateway may take itself for the leader's for a lease more.
            (self.stage, self.contested_until) = (Stage::Nothing, now + LEASE + timing.silence());
        }
        self.leads = self.leads.or(Some(now)).filter(|_| order.duty == Duty::Lead);
        (self.wish, self.filler, self.is_shared) = (None, None, order.is_shared);
        match order.duty {
            Duty::Lead if self.holds => {
                self.wish =
                    order.live.filter(|it| it.until > now + timing.silence()).map(|live| Wish {
                        words: live.words,
                        until: None,
                        send_by: Some(live.until - timing.silence()),
                        is_live: true,
                    });
            }
            Duty::Lead => self.wish = self.lead(order, timing, now),
            Duty::Answer { is_due } if !self.holds => self.answer(order, is_due, timing, now),
            _ => {
                (self.stage, self.has_fallen) = (Stage::Nothing, false);
                (self.lit_until, self.shown, self.failure) = (None, None, None);
            }
        }
    }

    fn lead(&self, order: Order, timing: &Timing, now: Duration) -> Option<Wish> {
        let margin = timing.margin();
        let needed = if self.has_fallen { margin + HYSTERESIS } else { margin };
        let has_run_out = self.lit_until.is_some_and(|until| match self.failure {
            Some(Failure::Refused) => until <= now + margin,
            Some(Failure::Lost) => until <= now,
            None => false,
        });
        let is_new = self.leads.is_some_and(|since| now < since + LEASE);
        let may_wait = is_new && self.stage == Stage::Nothing && !self.is_lit();
        match order.live {
            Some(live) if live.words == order.safe => Some(Wish::safe(live.words, true)),
            Some(live) if live.until > now + needed && !has_run_out => Some(Wish {
                words: live.words,
                until: Some(live.until),
                send_by: Some(live.until - margin),
                is_live: true,
            }),
            // A new leader's first values are old ones. The lamp is as the last leader left it.
            Some(live) if may_wait && live.until > now + timing.write_gap() => None,
            _ => Some(Wish::safe(order.safe, false)),
        }
    }

    /// A gateway that does not lead writes nothing but the safe value, and only until that is settled.
    fn answer(&mut self, order: Order, is_due: bool, timing: &Timing, now: Duration) {
        let live = order.live.filter(|it| it.until > now + timing.margin());
        if let Some(live) = live.as_ref().filter(|it| self.shown.as_ref() == Some(&it.words)) {
            self.lit_until = self.lit_until.and(Some(live.until));
        }
        let expires = self.lit_until.is_some_and(|until| until <= now + timing.margin());
        let is_safe = live.as_ref().is_none_or(|it| it.words == order.safe);
        let is_owed = is_due || self.is_lit() || self.stage == Stage::Safe;
        if expires || is_safe && is_owed && !self.is_settled() {
            self.wish = Some(Wish::safe(order.safe.clone(), live.is_some() && !expires));
        }
        self.filler = Some(order.safe);
    }

    pub(super) fn note_sent(&mut self) {
        let wish = self.wish.as_ref().expect("only a wish is sent");
        self.lit_until = self.lit_until.into_iter().chain(wish.until).min();
        (self.shown, self.has_fallen) = (None, !wish.is_live);
        self.stage = match (wish.until, self.stage) {
            (Some(_), _) => Stage::Value,
            (None, Stage::Settled) => Stage::Settled,
            (None, _) => Stage::Safe,
        };
    }

    /// Returns whether it shows the stream's own value.
    pub(super) fn note_acknowledged(&mut self, sent: Duration) -> bool {
        let wish = self.wish.take().expect("only a wish is sent");
        if wish.until.is_none() && sent >= self.contested_until {
            self.stage = Stage::Settled;
        }
        if self.is_shared && self.is_lit() && !wish.is_live {
            self.rests_until = sent + LEASE;
        }
        (self.lit_until, self.shown, self.failure) = (wish.until, Some(wish.words), None);
        wish.is_live
    }

    pub(super) fn note_failure(&mut self, failure: Failure) {
        if !self.is_refused() {
            self.failure = Some(failure);
        }
    }
}

/// Lets the neighbours of a lamp that falls for want of a leader fall with it, so that one write
/// puts them all out.
pub(super) fn fill(heads: &mut [Head]) {
    for stretch in heads.split_mut(|head| head.filler.is_none()) {
        if stretch.iter().any(Head::is_urgent) {
            for head in stretch.iter_mut().filter(|head| head.wish.is_none()) {
                head.wish = head.filler.clone().map(|words| Wish::safe(words, false));
            }
        }
    }
}

/// The stretches of a request that are still to be written in this cycle.
pub(super) fn runs(heads: &[Head], cycle: u64, now: Duration) -> Vec<Range<usize>> {
    let mut runs = Vec::<Range<usize>>::new();
    for (at, head) in heads.iter().enumerate() {
        match runs.last_mut().filter(|run| run.end == at && !head.is_cut) {
            _ if head.wish.is_none() || head.tried == cycle => {}
            Some(run) => run.end += 1,
            None => runs.push(at..at + 1),
        }
    }
    runs.retain(|run| !heads[run.clone()].iter().all(|head| head.rests(now)));
    runs
}

/// A device refuses a whole write for one address, as when a module has been pulled. So a write that
/// is refused is cut in two, again and again, until the sound heads have writes of their own.
pub(super) fn cut(run: &mut [Head]) {
    if run.len() > 1 {
        run[run.len() / 2].is_cut = true;
    }
}

/// Joins neighbours of which neither is refused any more.
pub(super) fn mend(heads: &mut [Head]) {
    for at in 1..heads.len() {
        heads[at].is_cut &= heads[at - 1].is_refused() || heads[at].is_refused();
    }
}
