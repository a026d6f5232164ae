//! What a gateway does about lamps of its own whose values are too old for their unit's watchdog.
//!
//! Any write may be the gateway's last, and then leaves the unit's lamps lit for the watchdog's time. A lit lamp whose value
//! does not last that long is *late*. While a lamp is late, the writes to its unit wait for a younger value. If one of them
//! or the watchdog can wait no longer, the late lamps fall. All of that goes by real ages, and none by the plan's.
//!
//! A lamp that this host's last gateway may have left lit is late too, until the new one has a value for it.

use super::{Head, Wish};
use crate::cycle::{Duty, Order, Timing};
use std::ops::Range;
use std::time::Duration;

/// How long a new gateway's first write to a unit waits for a lamp's first value. That is only a few ticks, since the
/// watchdog runs from the last gateway's last write, and puts out all of the unit's lamps.
const FIRST_WAIT: Duration = Duration::from_millis(60);

impl Head {
    /// Whether a value lasts until the watchdog has put it out, after a write that leaves now.
    pub(super) fn is_covered(&self, until: Duration, timing: &Timing, now: Duration) -> bool {
        until > now + timing.unattended(self.watchdog)
    }

    /// Whether a write of another block must first have it [judged](Self::judge) anew.
    pub fn may_be_late(&self, timing: &Timing, now: Duration) -> bool {
        self.is_late || self.lit_until.is_some_and(|until| !self.is_covered(until, timing, now))
    }

    /// Settles whether it is late. It is not if its next write mends that, or if no write of it can.
    pub fn judge(&mut self, order: &Order, timing: &Timing, now: Duration) {
        self.watchdog = order.watchdog;
        self.fallback.clone_from(&order.safe);
        let leads = order.duty == Duty::Lead || order.sharing.is_none_or(|it| now < it.leads_until);
        self.instance_leads = self.instance_leads.or(Some(now)).filter(|_| leads);
        let is_new = self.is_orphan && order.sharing.is_none_or(|it| it.is_undecided);
        self.is_of_unknown_age = is_new && leads && order.duty == Duty::Leave && !self.holds;
        let live = order.live.as_ref();
        if let Some(live) = live.filter(|it| self.shown.as_ref() == Some(&it.words)) {
            self.lit_until = self.lit_until.and(Some(live.until));
        }
        let until = match order.duty {
            _ if live.is_some_and(|it| it.words == order.safe) => None,
            Duty::Lead => self.lit_until.map(|lit| live.map_or(lit, |it| it.until)),
            Duty::Answer { .. } => self.lit_until,
            Duty::Leave => None,
        };
        let is_too_old = until.is_some_and(|until| !self.is_covered(until, timing, now));
        self.is_late =
            (self.is_of_unknown_age || is_too_old && !self.has_fallen) && !self.is_refused();
        self.must_fall &= self.is_late;
    }

    /// Whether it is to be put out for want of a value.
    fn is_falling(&self) -> bool {
        self.wish.as_ref().is_some_and(|wish| !wish.is_live) && !self.is_repeat()
    }
}

/// Whether the writes of a `block` among a `unit`'s heads wait for a late lamp. If not, the late lamps must [`fall`].
pub(super) fn waits(unit: &[Head], block: Range<usize>, timing: &Timing, now: Duration) -> bool {
    let Some(late) = unit.iter().find(|head| head.is_late) else { return false };
    if unit[block.clone()].iter().any(|head| head.must_fall) {
        return false;
    }
    let fed = unit.iter().map(|head| head.acknowledged).max().unwrap_or_default();
    let (fed, patience) = match late.instance_leads {
        Some(since) if late.is_of_unknown_age && fed.is_zero() => (since, FIRST_WAIT),
        _ => (fed, late.watchdog.saturating_sub(timing.next_chance())),
    };
    let may_wait = |heads: &[Head]| {
        let mut due = heads.iter().filter(|head| head.is_due(now) && !head.is_refused());
        due.all(|head| !head.is_falling() && head.may_be_put_off(fed, timing, now))
    };
    if !unit[block.clone()].iter().any(|head| head.is_late) {
        // The late lamp's block has its turn within a cycle, and sees to the watchdog.
        return may_wait(&unit[block]);
    }
    let is_hungry = now >= fed + patience && unit.iter().any(|head| head.is_due(now));
    may_wait(unit) && !is_hungry
}

/// Gives a unit's late lamps their safe values, since it is to be written. Those of other blocks follow in their turn.
pub(super) fn fall(unit: &mut [Head]) {
    for head in unit.iter_mut().filter(|head| head.is_late) {
        (head.wish, head.must_fall) = (Some(Wish::safe(head.fallback.clone(), false)), true);
    }
}
