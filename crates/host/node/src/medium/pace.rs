//! How often a link may send while the network queues its frames.
//!
//! A cell shows all that has not been acknowledged, so a queue makes cells longer, and they keep the
//! queue full. But only a cell's latest value matters. A link that waits as long between sendings as
//! its frames wait in the queue loses nothing, and sends less than it does in calm running.
//!
//! A longer route delays frames just as a queue does. But a queue grows, or overflows, once the link sends at its full
//! pace. So a link whose round trips are steady makes a *trial* of that, and takes the delay for the route's if neither happens.

use super::MILLISECOND_NS;

/// A queue stands if this many round trips in a row have met it. A late medium delays only one.
const ROUND_TRIPS: usize = 3;
/// The quickest round trip of one or two such spans is taken for that of the empty path.
const SPAN_NS: u64 = 30_000 * MILLISECOND_NS;
/// Cells are written once a tick, so a shorter pause would save nothing.
const TOLERATED_NS: u64 = trace::TICK_MS as u64 * MILLISECOND_NS;
/// With no recent loss or queue, a delay may be only that of the packers on a route through two relays and back.
const TOLERATED_UNWARNED_NS: u64 = 6 * TOLERATED_NS;
const LONGEST_PAUSE_NS: u64 = 200 * MILLISECOND_NS;
/// After a trial has failed, the next waits until there has been no queue for a whole span.
const TRIAL_NS: u64 = 2_000 * MILLISECOND_NS;

#[derive(Clone, Copy, Default)]
pub struct RoundTrip {
    pub length_ns: u64,
    /// Whether many of the frames of the round trip before were lost.
    pub is_lossy: bool,
}

pub struct Pace {
    latest: [RoundTrip; ROUND_TRIPS],
    /// In this span, and in the one before.
    quickest_ns: [u64; 2],
    span_ends_ns: u64,
    trial: Option<Trial>,
    queued_until_ns: u64,
}

#[derive(Clone, Copy)]
struct Trial {
    ends_ns: u64,
    /// What it takes for the round trip of the empty path.
    quickest_ns: u64,
    /// The most by which a round trip has been quicker than the one before. A growing queue has none of that.
    jitter_ns: u64,
    /// For how many round trips in a row the delay has looked like a growing queue. Jitter can, for one or two.
    grown: usize,
}

impl Default for Pace {
    fn default() -> Self {
        let (latest, span_ends_ns, trial, queued_until_ns) = Default::default();
        Self { latest, quickest_ns: [u64::MAX; 2], span_ends_ns, trial, queued_until_ns }
    }
}

impl Pace {
    pub fn note(&mut self, now_ns: u64, round_trip: RoundTrip) {
        if now_ns >= self.span_ends_ns {
            self.quickest_ns = [u64::MAX, self.quickest_ns[0]];
            self.span_ends_ns = now_ns + SPAN_NS;
        }
        self.quickest_ns[0] = self.quickest_ns[0].min(round_trip.length_ns);
        self.latest.rotate_right(1);
        self.latest[0] = round_trip;
        self.try_full_pace(now_ns);
    }

    fn try_full_pace(&mut self, now_ns: u64) {
        let standing_ns = self.standing_ns();
        let overflows = self.latest.iter().filter(|it| it.is_lossy).count() > ROUND_TRIPS / 2;
        let is_steady = self.latest.iter().all(|it| it.length_ns <= standing_ns + TOLERATED_NS)
            && self.latest[0].length_ns.abs_diff(self.latest[ROUND_TRIPS - 1].length_ns)
                <= TOLERATED_NS / 4;
        let is_delayed = self.queue_ns() > TOLERATED_NS;
        if let Some(trial) = &mut self.trial {
            let fall_ns = self.latest[1].length_ns.saturating_sub(self.latest[0].length_ns);
            trial.jitter_ns = trial.jitter_ns.max(fall_ns);
            let has_grown = standing_ns > trial.quickest_ns + TOLERATED_NS + trial.jitter_ns;
            trial.grown = if has_grown { trial.grown + 1 } else { 0 };
        }
        match &mut self.trial {
            _ if !is_delayed => self.trial = None,
            Some(trial) if overflows || trial.grown >= ROUND_TRIPS => {
                (self.trial, self.queued_until_ns) = (None, now_ns + SPAN_NS)
            }
            Some(trial) if now_ns >= trial.ends_ns && trial.grown == 0 => {
                (self.quickest_ns, self.trial) = ([trial.quickest_ns.min(standing_ns); 2], None)
            }
            Some(trial) => trial.quickest_ns = trial.quickest_ns.min(standing_ns),
            None if now_ns < self.queued_until_ns => self.queued_until_ns = now_ns + SPAN_NS,
            None if is_steady && !overflows => {
                self.trial = Some(Trial {
                    ends_ns: now_ns + TRIAL_NS,
                    quickest_ns: standing_ns,
                    jitter_ns: 0,
                    grown: 0,
                })
            }
            None => {}
        }
    }

    #[inline]
    fn standing_ns(&self) -> u64 {
        self.latest.iter().map(|it| it.length_ns).min().unwrap_or(0)
    }

    #[inline]
    fn queue_ns(&self) -> u64 {
        self.standing_ns().saturating_sub(self.quickest_ns[0].min(self.quickest_ns[1]))
    }

    /// The least time between two sendings, if a queue stands.
    #[inline]
    pub fn pause_ns(&self, is_warned: bool) -> Option<u64> {
        let queue_ns = self.queue_ns();
        let tolerated_ns = if is_warned { TOLERATED_NS } else { TOLERATED_UNWARNED_NS };
        (queue_ns > tolerated_ns && self.trial.is_none()).then(|| queue_ns.min(LONGEST_PAUSE_NS))
    }
}
