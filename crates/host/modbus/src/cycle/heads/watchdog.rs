//! A gateway's part in the watchdog of a unit that the other host's gateway writes too.
//!
//! Any write feeds that watchdog, and so prolongs what a dead gateway has left lit. This gateway may die as well. So while
//! the other's word is overdue, its own writes wait, and one that can wait no longer begins a *rescue*: the lamps that it
//! does not lead get their safe values. A rescue also makes up for the writes from before the word was overdue.
//!
//! A lamp that a new leader has yet to write is *inherited*. Its stream may be late, so the planned age says nothing of it. It
//! is only known to last until the watchdog trips after the other gateway's last write.

use super::{Failure, Head, LONGEST_WAIT, REST, Stage, Wish, late};
use crate::cycle::Timing;
use field::LEASE;
use std::ops::Range;
use std::time::Duration;

#[derive(Default)]
pub struct Watchdog {
    /// When the gateway last had a write for the unit, and when its last rescue began.
    fed: Duration,
    rescued: Duration,
}

/// What is known of a lamp that the other gateway may have lit.
#[derive(Clone, Copy)]
struct Word {
    /// When it was last known to be tended.
    known: Duration,
    /// For so long after that, a write leaves the watchdog time to put the lamp out.
    harmless: Duration,
    /// So long after that, a rescue must begin.
    patience: Duration,
    watchdog: Duration,
    /// Since when the lamp has been inherited, if it is.
    inherited: Option<Duration>,
}

impl Word {
    /// A living gateway's word can be a lease old.
    fn overdue_from(self) -> Duration {
        self.known + self.harmless.max(LEASE)
    }

    /// A takeover can be quicker than a lease, and the other gateway may have died with the last leader.
    fn is_from_before_the_takeover(self) -> bool {
        self.inherited.is_some_and(|since| self.known < since)
    }

    fn last_moment(self) -> Duration {
        self.known + self.patience
    }
}

impl Head {
    fn word(&self, timing: &Timing) -> Option<Word> {
        let (sharing, life) = (self.sharing?, self.sharing?.life?);
        let longest = if self.is_ending { LONGEST_WAIT } else { Duration::MAX };
        let inherited = self.instance_leads.filter(|_| self.stage == Stage::Nothing);
        let lasts = if inherited.is_some() { Duration::ZERO } else { life };
        Some(Word {
            known: sharing.vouched.max(self.acknowledged),
            harmless: lasts
                .saturating_sub(timing.heartbeat_lag() + timing.unattended(self.watchdog)),
            patience: life.saturating_sub(timing.rescue()).min(longest),
            watchdog: self.watchdog,
            inherited,
        })
    }

    /// None unless the lamp is left to the other gateway.
    fn neglect(&self, timing: &Timing) -> Option<Word> {
        self.word(timing).filter(|_| self.safe.is_some() && !self.is_lit())
    }

    pub(super) fn is_due(&self, now: Duration) -> bool {
        self.wish.is_some() && !self.rests(now)
    }

    /// Whether what the head may be showing lasts for another cycle without its write, which has waited `since` then.
    pub(super) fn may_be_put_off(&self, since: Duration, timing: &Timing, now: Duration) -> bool {
        let lasts = self.lit_until.is_none_or(|until| until > now + timing.margin());
        (self.is_repeat() || lasts && now < since + LONGEST_WAIT)
            && self.word(timing).is_none_or(|own| now < own.last_moment())
    }
}

impl Watchdog {
    /// Whether this gateway's writes may have kept a dead gateway's lamp lit for too long.
    pub fn may_have_prolonged(&self, head: &Head, timing: &Timing) -> bool {
        head.neglect(timing).is_some_and(|word| self.fed > word.known + word.harmless)
    }

    /// A rescue feeds the watchdog too. So it takes along the lamps that are a third of the way to a rescue of their
    /// own, or two lamps' rescues would call for each other for ever.
    fn covers(&self, word: Word) -> bool {
        self.rescued >= word.overdue_from().min(word.known + word.patience / 3)
    }

    /// Whether the watchdog can do without a write for another cycle. The last write may be the other gateway's, and this one's
    /// later writes give an inherited lamp no more time.
    fn can_wait(&self, word: Word, timing: &Timing, now: Duration) -> bool {
        let fed = if now < self.fed + word.watchdog { self.fed } else { word.known };
        let lasts = |fed: Duration| now + timing.next_chance() < fed + word.watchdog;
        match word.inherited {
            None => lasts(fed),
            Some(since) if since < word.known + word.watchdog => lasts(fed.min(word.known)),
            // That time was over before the takeover, so a rescue at once would only blink a lamp whose value is about to come.
            Some(since) => lasts(fed) && now < since + LEASE,
        }
    }

    /// Settles which heads of a `block` among a `unit`'s wait, and which are rescued. Returns whether that is a trouble.
    pub fn guard(
        &mut self,
        (unit, block): (&mut [Head], Range<usize>),
        is_reached: bool,
        timing: &Timing,
        now: Duration,
    ) -> bool {
        let is_held_up = late::waits(unit, block.clone(), timing, now);
        if !is_held_up && unit[block.clone()].iter().any(|head| head.is_late || head.is_due(now)) {
            late::fall(unit);
        }
        let waits = is_held_up || self.holds_back(unit, block.clone(), is_reached, timing, now);
        let heads = &mut unit[block.clone()];
        let is_due =
            |word: Word| self.fed > word.known && now >= word.last_moment() && !self.covers(word);
        let is_due = heads.iter().filter_map(|head| head.neglect(timing)).any(is_due);
        if is_due {
            self.begin_rescue(now);
        }
        for head in &mut *heads {
            if let Some(word) = head.neglect(timing).filter(|&it| self.covers(it)) {
                self.rescue(head, word, now);
            }
        }
        if is_due || heads.iter().any(|head| head.is_rescued) {
            late::fall(unit);
        }
        let heads = &mut unit[block];
        for head in &mut *heads {
            let waits = waits && !(is_held_up && head.must_fall);
            if waits && !is_due && !head.is_rescued && head.is_due(now) {
                head.put_off = now;
            }
            head.waits = waits && !is_due && !head.is_rescued;
        }
        // A new gateway cannot have heard of the other yet.
        heads.iter().any(|head| head.is_rescued && !head.is_undecided())
    }

    /// Whether the block's writes wait. If not, they count as made.
    fn holds_back(
        &mut self,
        unit: &mut [Head],
        block: Range<usize>,
        is_reached: bool,
        timing: &Timing,
        now: Duration,
    ) -> bool {
        if !unit[block.clone()].iter().any(|head| head.is_due(now)) {
            return false;
        }
        // Other blocks have not been planned since the last heartbeat.
        if let Some(fresh) = unit[block.clone()].iter().find_map(|head| head.sharing) {
            let all = unit.iter_mut().flat_map(|head| &mut head.sharing);
            all.for_each(|sharing| sharing.vouched = fresh.vouched);
        }
        let left = unit.iter().filter(|head| !head.is_due(now));
        let words = left.filter_map(|head| head.neglect(timing)).filter(|&it| !self.covers(it));
        let awaited = words
            .filter(|it| now >= it.overdue_from() || it.is_from_before_the_takeover())
            .min_by_key(|it| (it.overdue_from(), it.inherited.is_none()));
        // Two gateways that had both lost a write would wait for each other to vouch again.
        let vouches = is_reached && unit.iter().all(|head| head.failure != Some(Failure::Lost));
        if let Some(word) = awaited.filter(|_| vouches) {
            let mut due = unit[block].iter().filter(|head| head.is_due(now));
            if self.can_wait(word, timing, now)
                && due.all(|it| it.may_be_put_off(word.overdue_from(), timing, now))
            {
                return true;
            } else if now >= word.overdue_from() {
                self.begin_rescue(now);
            }
        }
        self.fed = self.fed.max(now);
        false
    }

    fn begin_rescue(&mut self, now: Duration) {
        *self = Self { fed: now, rescued: now };
    }

    /// A lamp that is taken along ends its rest first, and so comes closer to the others each time.
    fn rescue(&mut self, head: &mut Head, word: Word, now: Duration) {
        let rests_until = head.acknowledged + REST.min(word.patience * 3 / 4);
        head.is_rescued = now >= rests_until;
        if !head.is_rescued {
            self.fed = self.fed.max(rests_until);
        } else if head.wish.is_none() {
            head.wish = head.safe.clone().map(|words| Wish::safe(words, false));
        }
    }
}
