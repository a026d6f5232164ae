//! When the cycle opens its connection, and when it gives that up.

use super::{Action, Cycle, Image};
use std::time::Duration;

/// The wait between connections that bring no answer, once the watchdog has put the lamps out.
const RETRY: Duration = Duration::from_millis(100);
/// Each failure doubles the wait for the device to accept, up to this.
const SLOWEST_ACCEPT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub enum Link {
    Closed { until: Duration },
    Connecting { until: Duration },
    Open { from: Duration, requests: u32, has_worked: bool },
}

impl Cycle {
    /// None if the connection is ready for a request.
    pub(super) fn tend_link(
        &mut self,
        now: Duration,
        image: &mut impl Image,
    ) -> Option<Action<'static>> {
        let link = self.link;
        Some(match link {
            // If its lead has lapsed, it waits for the lead or for the watchdog, since no other gateway may follow it.
            _ if self.is_ending && !self.is_needed(now, image) => match now < self.lit_until() {
                true => Action::Wait(now + self.plan.timing.answer),
                false => Action::End,
            },
            Link::Closed { until } if now < until => Action::Wait(until),
            Link::Closed { .. } if self.is_needed(now, image) => {
                let longer =
                    self.plan.timing.timeout * (1 << self.failures.saturating_sub(1).min(11));
                let patience = longer.min(SLOWEST_ACCEPT).max(self.plan.timing.timeout);
                self.link = Link::Connecting { until: now + patience };
                Action::Connect
            }
            Link::Closed { .. } => Action::Wait(now + self.plan.timing.period),
            Link::Connecting { until } if now < until => Action::Wait(until),
            Link::Connecting { .. } => {
                self.note_closed("it does not accept in time", now, image);
                Action::Close
            }
            Link::Open { from, .. } if now < from => Action::Wait(from),
            Link::Open { .. } if self.is_connection_silent(now) => {
                // A unit that has not timed out must not wait for the others to do so again.
                let mut order = std::mem::take(&mut self.order);
                order.sort_by_key(|&block| self.units.is_silent(self.plan.blocks[block]));
                self.order = order;
                self.plan.scans.sort_by_key(|&unit| self.units.is_silent(unit));
                self.has_fallen_silent = true;
                self.units.revive();
                self.restart();
                self.close(now)
            }
            Link::Open { requests, .. } if self.is_used_up(requests) => self.close(now),
            Link::Open { .. } => return None,
        })
    }

    /// Whether a connection has failed since the last answer.
    pub fn is_unreachable(&self) -> bool {
        self.failures > 0 || self.has_fallen_silent
    }

    /// Whether the device has had every request of this connection, and at least one.
    pub(super) fn is_caught_up(&self) -> bool {
        matches!(self.link, Link::Open { has_worked: true, .. }) && self.unanswered.is_empty()
    }

    fn is_used_up(&self, requests: u32) -> bool {
        let is_settled = self.unanswered.is_empty() || self.plan.timing.has_short_connections();
        is_settled && self.plan.timing.renewal().is_some_and(|most| requests >= most)
    }

    fn is_connection_silent(&self, now: Duration) -> bool {
        let units = self.plan.timing.units as usize;
        self.unanswered.len() >= units
            || !self.unanswered.is_empty() && self.units.has_lost_the_last(units)
            || self.unanswered.first().is_some_and(|&sent| now >= sent + self.plan.timing.silence())
    }

    pub(super) fn close(&mut self, until: Duration) -> Action<'static> {
        self.link = Link::Closed { until };
        self.unanswered.clear();
        Action::Close
    }

    /// The next request begins a new cycle.
    fn restart(&mut self) {
        self.jobs.clear();
        self.next_start = Duration::ZERO;
    }

    pub(super) fn note_closed(&mut self, cause: &str, now: Duration, image: &mut impl Image) {
        let has_worked = matches!(self.link, Link::Open { has_worked: true, .. });
        if let Link::Connecting { .. } = self.link {
            image.trouble(None, "cannot connect", cause);
            self.restart();
        } else {
            let hint = match has_worked {
                true => "if it closes after so many requests, set `max_requests`",
                false => "it may be at its limit of connections",
            };
            image.trouble(None, "lost the connection", &format!("{cause}; {hint}"));
        }
        if let Some(asked) = &mut self.asked {
            let is_sound = !self.units.is_silent(asked.request.span.first.unit);
            // The answer to a read says nothing of the writes.
            let has_failed = asked.write.as_ref().is_some_and(|it| self.blocks[it.0].is_failing);
            asked.is_repeated = is_sound && self.failures == 0 && !has_failed;
        }
        self.failures = self.failures.saturating_add(1);
        let wait = match self.failures {
            ..=2 => Duration::ZERO,
            _ if now < self.answered + self.plan.timing.watchdog => self.plan.timing.period,
            _ => RETRY,
        };
        self.close(now + wait);
    }
}
