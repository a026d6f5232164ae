//! What one request's outputs are sent, and when.
//!
//! Any write may be the gateway's last, and then leaves the unit's lamps lit until its watchdog trips. So each write sets
//! all of them, and lights only those whose values last that long. Nothing else is needed for safety: a gateway that does
//! not lead, cannot write or dies leaves the lamps to the watchdog. The rest of this file keeps lamps from falling needlessly.

use super::{Head, Live, Order, Timing};
use crate::layout::Span;
use field::LEASE;
use std::time::Duration;

/// The longest that a unit's new values wait for a late lamp, however slow its watchdog is.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Block {
    /// Since when this host has led, if it does.
    leads: Option<Duration>,
    /// The last write that the device has acknowledged since then, and when that was sent.
    shown: Option<(Write, Duration)>,
    /// Until then, the watchdog can do without a write.
    waits_until: Duration,
    /// Whether the device has refused the last write, and until when it is sent none.
    is_refused: bool,
    rests_until: Duration,
    /// Whether a write has failed since the last that gave the unit what it should have.
    pub is_failing: bool,
    pub is_ending: bool,
    /// When this gateway last sent a write that lights a lamp, or took over from one that may have. None once a safe
    /// write is known to have been carried out after all those.
    doubt: Option<Duration>,
    /// When it last sent any write. Even one that is refused may feed the watchdog.
    last_sent: Option<Duration>,
}

#[derive(Clone)]
pub struct Write {
    pub span: Span,
    pub words: Vec<u16>,
    /// It must not leave the gateway after this. None if it has only safe values.
    pub send_by: Option<Duration>,
    /// For each head of the block that it sets, whether that gets its live value, and whether that is no safe one.
    pub are_live: Vec<Option<bool>>,
    are_lit: Vec<bool>,
    /// The [lead](Order::leads_until) under which it was made.
    lead: Duration,
    /// Whether it has only safe values because others were refused or not answered.
    is_last_resort: bool,
    lights_a_lamp: bool,
}

/// After so long, no write is under way any more, even of a gateway that took itself for the leader's for a lease longer.
fn settling(timing: &Timing) -> Duration {
    LEASE + timing.timeout + timing.delivery()
}

impl Head {
    fn is_lit_by(&self, live: &Live) -> bool {
        self.safe.as_ref() != Some(&live.words)
    }

    /// Until when its live value may be sent. The safe value is never too old.
    fn send_by(&self, timing: &Timing) -> Option<Duration> {
        let needed = if self.safe.is_some() { timing.unattended() } else { timing.under_way() };
        let last = |live: &Live| live.until.saturating_sub(needed);
        self.live.as_ref().map(|live| if self.is_lit_by(live) { last(live) } else { Duration::MAX })
    }
}

impl Block {
    /// Takes note of who leads, and returns whether the block is this gateway's to write.
    pub fn follow(&mut self, order: &Order, timing: &Timing, now: Duration) -> bool {
        let has_lamps = order.heads.iter().any(|head| head.safe.is_some());
        if now >= order.leads_until {
            (self.leads, self.shown, self.is_failing) = (None, None, false);
            return false;
        } else if self.leads.is_none() {
            (self.leads, self.doubt) = (Some(now), has_lamps.then_some(now));
            if now >= self.waits_until {
                // Nobody can say when the last leader fed the watchdog.
                self.waits_until = now + LONGEST_WAIT.min(timing.watchdog / 2);
            }
        }
        !self.is_ending || has_lamps && (self.doubt.is_some() || self.is_failing)
    }

    /// Until when a write of this gateway may light a lamp or keep one lit, if it sends no other. The watchdog's time
    /// counts from when the last is carried out, which may be as late as its time-out.
    pub fn lit_until(&self, timing: &Timing) -> Duration {
        let last = self.doubt.and(self.last_sent);
        last.map_or(Duration::ZERO, |sent| sent + settling(timing) + timing.watchdog)
    }

    /// The device may carry it out, whatever becomes of its answer.
    pub fn note_sent(&mut self, write: &Write, now: Duration) {
        self.last_sent = Some(now);
        if write.lights_a_lamp {
            self.doubt = Some(now);
        }
    }

    pub fn may_wait(&self, now: Duration) -> bool {
        self.leads.is_some() && now < self.waits_until && !self.is_ending
    }

    /// The write to make now, if any.
    pub fn decide(&mut self, order: &Order, timing: &Timing, now: Duration) -> Option<Write> {
        if !self.follow(order, timing, now) || now < self.rests_until {
            return None;
        }
        let (heads, can_wait) = (&order.heads, self.may_wait(now));
        let has_lamps = heads.iter().any(|head| head.safe.is_some());
        // If no write is answered for so long, either the watchdog has tripped, or writes feed it too late.
        let fed = self.shown.as_ref().map(|it| it.1).or(self.leads)?;
        let is_unanswered = self.is_failing && now >= fed + timing.watchdog;
        let is_last_resort = has_lamps && (is_unanswered || self.is_refused && !can_wait);
        let deadlines = heads.iter().map(|head| head.send_by(timing));
        let deadlines =
            Vec::from_iter(deadlines.map(|it| it.filter(|&by| now < by && !is_last_resort)));
        // A *late* lamp may be lit, and has no value to be lit with. A younger one may come before the watchdog trips.
        let is_late = |at: usize| {
            let may_be_lit = self.shown.as_ref().is_none_or(|it| it.0.are_lit[at]);
            heads[at].safe.is_some() && deadlines[at].is_none() && may_be_lit
        };
        if can_wait && (0..heads.len()).any(is_late) {
            return None;
        }
        let stretch = self.stretch(heads, |at| deadlines[at].is_some())?;
        let (mut words, mut send_by) = (Vec::new(), None);
        let (mut are_live, mut are_lit) = (vec![None; heads.len()], vec![false; heads.len()]);
        for at in stretch.clone() {
            let live = heads[at].live.as_ref().filter(|_| deadlines[at].is_some());
            words.extend(live.map(|it| &it.words).or(heads[at].safe.as_ref())?);
            are_live[at] = Some(live.is_some());
            are_lit[at] = live.is_some_and(|it| heads[at].is_lit_by(it));
            if are_lit[at] {
                send_by = deadlines[at].min(send_by.or(Some(order.leads_until)));
            }
        }
        let lights_a_lamp = heads.iter().zip(&are_lit).any(|(it, &lit)| lit && it.safe.is_some());
        let (span, lead) =
            (Span { count: words.len(), ..heads[stretch.start].span }, order.leads_until);
        // A leader that has been deposed gets no new confirmation, so it does not keep undoing its successor's writes.
        let is_repeat = self.shown.as_ref().is_some_and(|(last, _)| {
            (last.span, &last.words, last.lead) == (span, &words, lead) && !self.is_failing
        });
        (!is_repeat || lead == Duration::MAX).then_some(Write {
            span,
            words,
            send_by,
            are_live,
            are_lit,
            lead,
            is_last_resort,
            lights_a_lamp,
        })
    }

    /// The heads of the next write. An output that holds is left out while it has no value, and with it any beyond it.
    /// A block with no lamp has its stretches written in turn.
    fn stretch(
        &self,
        heads: &[Head],
        has_value: impl Fn(usize) -> bool,
    ) -> Option<std::ops::Range<usize>> {
        let is_set = |at: &usize| heads[*at].safe.is_some() || has_value(*at);
        let last =
            self.shown.as_ref().and_then(|it| it.0.are_live.iter().rposition(Option::is_some));
        let lamp = heads.iter().position(|head| head.safe.is_some());
        let turns = (last.map_or(0, |it| it + 1)..heads.len()).chain(0..heads.len());
        let seed = lamp.or_else(|| turns.into_iter().find(is_set))?;
        let start = (0..=seed).rev().take_while(is_set).last()?;
        Some(start..(seed..heads.len()).take_while(is_set).last()? + 1)
    }

    pub fn note_acknowledged(&mut self, write: &Write, sent: Duration, timing: &Timing) {
        self.waits_until =
            sent + LONGEST_WAIT.min(timing.watchdog.saturating_sub(timing.next_chance()));
        self.shown = Some((write.clone(), sent));
        self.doubt.take_if(|since| sent >= *since + settling(timing));
        self.is_refused = false;
        self.is_failing &= write.is_last_resort && !self.is_ending;
    }

    /// A value may be to blame, so the safe ones are tried before the watchdog trips. If they are refused too, the unit
    /// is left alone until it has, in case a write that is refused feeds it.
    pub fn note_refused(&mut self, write: &Write, now: Duration, timing: &Timing) {
        self.is_refused = true;
        if write.is_last_resort && !self.is_ending {
            self.rests_until = now + timing.watchdog + timing.timeout;
        }
    }
}
