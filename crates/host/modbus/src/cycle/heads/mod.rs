//! What each head is to be sent, and what it may be showing.
//!
//! A *head* is neighbouring addresses that show one output, or one record. No write parts a head.

mod late;
mod watchdog;

pub(super) use watchdog::Watchdog;

use super::{Duty, Live, Order, Sharing, Timing};
use crate::requests::Span;
use field::LEASE;
use std::ops::Range;
use std::time::Duration;

/// A lamp that has fallen needs this much more time in hand to be lit again, since ages rise and
/// fall by a tick or two.
pub const HYSTERESIS: Duration = Duration::from_millis(40);
/// The wait between repeats of a shared lamp's fall. It outlasts a usual takeover, which a fall often heralds.
const REST: Duration = Duration::from_millis(150);
/// The longest that a new value, or a gateway that ends, waits for the watchdog's sake, however high the age limit is.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

pub struct Head {
    pub span: Span,
    /// Whether it keeps its last value, where a lamp falls to its safe one.
    pub holds: bool,
    pub(super) wish: Option<Wish>,
    /// The cycle in which it was last sent.
    pub(super) tried: u64,
    /// The safe value of a lamp that the gateway does not lead, or leaves as the last leader left it.
    safe: Option<Vec<u16>>,
    /// Whether it is sent that along with a neighbour that falls.
    falls_along: bool,
    /// Since when the gateway has led, if it does.
    leads: Option<Duration>,
    /// The same for its controller's instance, which leads before the gateway has a value.
    instance_leads: Option<Duration>,
    epoch: Option<u64>,
    /// Until then, the device may still carry out a write of another gateway.
    contested_until: Duration,
    /// When the oldest value that it may be showing is too old. It counts as lit from when another
    /// value than the safe one is sent, and until the safe one is acknowledged.
    lit_until: Option<Duration>,
    /// Its last write, if the device has acknowledged that.
    shown: Option<Vec<u16>>,
    /// Whether it may still show what an earlier gateway of this host has left, for which nobody else answers.
    is_orphan: bool,
    stage: Stage,
    has_fallen: bool,
    /// Its safe value, and how long its unit's watchdog takes.
    fallback: Vec<u16>,
    watchdog: Duration,
    /// Whether it is [`late`], and whether its unit has been written nonetheless.
    is_late: bool,
    must_fall: bool,
    /// Whether it is late since it is an orphan of this host's whose first value has yet to come.
    is_of_unknown_age: bool,
    sharing: Option<Sharing>,
    /// When a write was last acknowledged, and the confirmation of the lead for which that was made.
    acknowledged: Duration,
    confirmation: Option<Duration>,
    /// Whether its wish is to [put out](watchdog) what the other gateway may have left.
    is_rescued: bool,
    /// Whether it waits for that gateway's word or for a late lamp, and when a write of it was last put off for that.
    waits: bool,
    put_off: Duration,
    pub(super) is_ending: bool,
    /// A shared lamp may have fallen because the lead is moving. So it is not written again for its
    /// own sake before then, in case the new leader has lit it.
    rests_until: Duration,
    /// Whether the other gateway may have been told, in this epoch, to leave the head to this one.
    has_relieved: bool,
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
            safe: None,
            falls_along: false,
            leads: None,
            instance_leads: None,
            epoch: None,
            contested_until: Duration::ZERO,
            lit_until: None,
            shown: None,
            is_orphan: true,
            stage: Stage::Nothing,
            has_fallen: false,
            fallback: Vec::new(),
            watchdog: Duration::ZERO,
            is_late: false,
            must_fall: false,
            is_of_unknown_age: false,
            sharing: None,
            acknowledged: Duration::ZERO,
            confirmation: None,
            is_rescued: false,
            waits: false,
            put_off: Duration::ZERO,
            is_ending: false,
            rests_until: Duration::ZERO,
            has_relieved: false,
            failure: None,
            is_cut: false,
        }
    }

    pub(super) fn is_lit(&self) -> bool {
        self.lit_until.is_some()
    }

    pub(super) fn needs_writes(&self) -> bool {
        self.wish.is_some() || self.is_lit()
    }

    fn is_undecided(&self) -> bool {
        self.epoch.is_none() || !self.holds && self.sharing.is_some_and(|it| it.is_undecided)
    }

    fn leads_until(&self) -> Option<Duration> {
        self.sharing.map(|it| it.leads_until)
    }

    pub(super) fn has_its_first_wish(&self) -> bool {
        self.wish.is_some() && self.stage == Stage::Nothing
    }

    pub(super) fn is_settled(&self) -> bool {
        self.stage == Stage::Settled
    }

    /// Whether its deadline hangs on a write in this cycle.
    pub(super) fn is_urgent(&self) -> bool {
        let is_needed =
            self.wish.as_ref().is_some_and(|wish| self.leads.is_some() || !wish.is_live);
        (is_needed && self.is_lit() || self.is_rescued) && !self.is_refused()
    }

    pub(super) fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    /// The other host may lead for a while before this gateway learns so. A shared head's value is therefore
    /// not repeated in every cycle, but once for each confirmation of the lead, and a fall only after a rest.
    fn rests(&self, now: Duration) -> bool {
        let is_unconfirmed = self.leads.is_some() && self.leads_until() == self.confirmation;
        self.sharing.is_some() && self.is_repeat() && is_unconfirmed || self.rests_fallen(now)
    }

    fn rests_fallen(&self, now: Duration) -> bool {
        let is_live = self.wish.as_ref().is_some_and(|wish| wish.is_live);
        let stays_fallen = self.leads.is_none() || self.has_fallen && !is_live;
        let may_rest = self.sharing.is_some() && self.is_repeat() && !self.is_rescued;
        let is_done = self.leads.is_none() && self.is_settled();
        may_rest && (is_done || stays_fallen && now < self.rests_until)
    }

    fn is_repeat(&self) -> bool {
        self.wish.as_ref().is_some_and(|wish| self.shown.as_ref() == Some(&wish.words))
    }

    /// Whether it would come to no harm if no more writes got through.
    fn can_wait(&self) -> bool {
        !self.is_lit() && (self.wish.is_none() || self.is_repeat())
    }

    fn is_refused(&self) -> bool {
        self.failure == Some(Failure::Refused)
    }

    /// Settles its wish.
    pub(super) fn plan(&mut self, order: Order, timing: &Timing, now: Duration) {
        if self.epoch.replace(order.epoch) != Some(order.epoch) {
            // The last leader's gateway may take itself for the leader's for a lease more.
            (self.stage, self.contested_until) = (Stage::Nothing, now + LEASE + timing.silence());
            self.has_relieved = false;
        }
        self.judge(&order, timing, now);
        self.is_orphan &=
            order.duty != Duty::Leave || order.sharing.is_none_or(|it| it.is_undecided);
        self.leads = self.leads.or(Some(now)).filter(|_| order.duty == Duty::Lead);
        (self.wish, self.sharing, self.is_rescued) = (None, order.sharing, false);
        self.safe = (order.duty != Duty::Lead && !self.holds).then(|| order.safe.clone());
        self.falls_along = self.safe.is_some() && order.duty != Duty::Leave;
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
            Duty::Lead => {
                let safe = order.safe.clone();
                self.wish = self.lead(order, timing, now);
                self.safe = self.wish.is_none().then_some(safe);
            }
            Duty::Answer { is_due } if !self.holds => self.answer(order, is_due, timing, now),
            _ => {
                (self.stage, self.lit_until) = (Stage::Nothing, None);
                // The lamp may become this gateway's to answer for before its rest is over.
                self.has_fallen &= now < self.rests_until;
                self.shown.take_if(|_| !self.has_fallen);
                // A safe value that is refused must stay parted from its neighbours' writes.
                let may_be_put_out =
                    self.is_of_unknown_age || order.sharing.is_some_and(|it| it.life.is_some());
                self.failure.take_if(|_| !may_be_put_out);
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
        let is_new = |time| self.leads.is_some_and(|since| now < since + time);
        let may_wait = |time| {
            is_new(time) && self.stage == Stage::Nothing && !self.is_lit() && !self.is_orphan
        };
        let patience = LONGEST_WAIT.min(self.watchdog / 2);
        let stays_safe = !self.is_lit()
            && !self.has_fallen
            && self.shown.is_some()
            && now < self.acknowledged + patience;
        let lasts = |live: &Live| live.until > now + needed && !has_run_out;
        match order.live {
            Some(live) if live.words == order.safe => Some(Wish::safe(live.words, true)),
            // A late lamp's wish waits.
            Some(live)
                if lasts(&live) && (self.is_late || self.is_covered(live.until, timing, now)) =>
            {
                Some(Wish {
                    words: live.words,
                    until: Some(live.until),
                    send_by: Some(
                        live.until.saturating_sub(margin.max(timing.unattended(self.watchdog))),
                    ),
                    is_live: true,
                })
            }
            // A new leader's first values are old ones. The lamp is as the last leader left it.
            Some(live) if may_wait(LEASE) && live.until > now + timing.write_gap() => None,
            // So is one that only the watchdog is too slow for, or else as safe as its stream had it.
            Some(live) if lasts(&live) && (may_wait(patience) || stays_safe) => None,
            _ => Some(Wish::safe(order.safe, false)),
        }
    }

    /// A gateway that does not lead writes nothing but the safe value, and only until that is settled.
    fn answer(&mut self, order: Order, is_due: bool, timing: &Timing, now: Duration) {
        let live = order.live.filter(|it| it.until > now + timing.margin());
        let expires = self.lit_until.is_some_and(|until| until <= now + timing.margin());
        let is_safe = live.as_ref().is_none_or(|it| it.words == order.safe);
        let is_owed = is_due || self.is_lit() || self.stage == Stage::Safe;
        if expires || is_safe && is_owed && !self.is_settled() {
            self.wish = Some(Wish::safe(order.safe.clone(), live.is_some() && !expires));
        }
    }

    pub(super) fn note_sent(&mut self) {
        let wish = self.wish.as_ref().expect("only a wish is sent");
        self.lit_until = self.lit_until.into_iter().chain(wish.until).min();
        (self.shown, self.has_fallen, self.is_late) = (None, !wish.is_live, false);
        self.stage = match (wish.until, self.stage) {
            (Some(_), _) => Stage::Value,
            (None, Stage::Settled) => Stage::Settled,
            (None, _) => Stage::Safe,
        };
    }

    /// Returns whether it shows the stream's own value, unless the other gateway must not count on that yet.
    /// A gateway that is relieved no longer answers for its late writes, so this one could not rest.
    pub(super) fn note_acknowledged(&mut self, sent: Duration, now: Duration) -> Option<bool> {
        let wish = self.wish.take().expect("only a wish is sent");
        if wish.until.is_none() && sent >= self.contested_until {
            self.stage = Stage::Settled;
        }
        (self.acknowledged, self.confirmation, self.is_orphan) = (now, self.leads_until(), false);
        self.has_relieved |=
            wish.is_live && self.leads.is_some() || self.is_settled() || self.sharing.is_none();
        if self.is_settled() || !self.has_relieved {
            self.rests_until = now + REST;
        } else if wish.is_live {
            self.rests_until = Duration::ZERO;
        } else if self.is_lit() {
            self.rests_until = sent + LEASE;
        }
        (self.lit_until, self.shown, self.failure) = (wish.until, Some(wish.words), None);
        self.has_relieved.then_some(wish.is_live)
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
    for stretch in heads.split_mut(|head| !head.falls_along) {
        if stretch.iter().any(Head::is_urgent) {
            for head in stretch.iter_mut().filter(|head| head.wish.is_none()) {
                head.wish = head.safe.clone().map(|words| Wish::safe(words, false));
            }
        }
    }
}

/// Whether the gateway will put out in time all that it answers for among one unit's heads. A lamp that is refused
/// beside others that are not has a fault of its own, which the other gateway could not get past either.
pub(super) fn are_tended(heads: &[Head], is_reached: bool, timing: &Timing, now: Duration) -> bool {
    let owed = || heads.iter().filter(|head| !head.holds && !head.can_wait());
    let rest = timing.write_gap() + LEASE;
    let get_through = || {
        owed().all(|head| head.failure != Some(Failure::Lost))
            && owed().any(|head| !head.is_refused())
            && heads.iter().any(|head| now < head.acknowledged.max(head.put_off) + rest)
    };
    !heads.iter().any(Head::is_undecided)
        && (owed().next().is_none() || is_reached && get_through())
}

/// Leaves the heads that rest out of this cycle. A block has `slots` for that if all of a controller's heads rest.
/// Other lamps that have fallen are left out while it has slots to spare.
pub(super) fn rest(heads: &mut [Head], slots: u32, cycle: u64, now: Duration) {
    let is_untouched = heads.iter().all(|head| head.tried != cycle);
    for own in heads.chunk_by_mut(|a, b| a.leads_until() == b.leads_until() && !b.is_cut) {
        if own.iter().all(|head| head.wish.is_none() || head.rests(now)) {
            own.iter_mut().filter(|head| head.wish.is_some()).for_each(|head| head.tried = cycle);
        }
    }
    let runs = runs(heads, cycle);
    let mut spare = if is_untouched { (slots as usize).saturating_sub(runs.len()) } else { 0 };
    for run in runs {
        let parts = heads[run].chunk_by_mut(|a, b| a.rests_fallen(now) == b.rests_fallen(now));
        let mut parts = parts.enumerate().peekable();
        while let Some((at, part)) = parts.next() {
            let cost = usize::from(at > 0 && parts.peek().is_some());
            if part[0].rests_fallen(now) && cost <= spare {
                spare -= cost;
                part.iter_mut().for_each(|head| head.tried = cycle);
            }
        }
    }
}

/// The stretches of a request that are still to be written in this cycle.
pub(super) fn runs(heads: &[Head], cycle: u64) -> Vec<Range<usize>> {
    let mut runs = Vec::<Range<usize>>::new();
    for (at, head) in heads.iter().enumerate() {
        match runs.last_mut().filter(|run| run.end == at && !head.is_cut) {
            _ if head.wish.is_none() || head.waits || head.tried == cycle => {}
            Some(run) => run.end += 1,
            None => runs.push(at..at + 1),
        }
    }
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
