//! Latching one input. A sensor read twice gives two answers, so each tick is latched once, and a
//! restart takes it from the log.

use crate::age::Code;
use crate::appender::Appender;
use crate::entry::{MAX_RECORD, Record, SetId};
use crate::health::Wait;
use crate::offer::{Latched, Need, Offer, ROWS_STEP};
use crate::ring::{Ring, Tick};
use alloc::collections::VecDeque;
use core::time::Duration;
use machine::Value;

/// Triggers for which one slow commit makes more seem likely.
const WARY_TRIGGERS: u32 = 50;

#[derive(Clone, Debug)]
pub struct Sensor {
    pub(super) input: u32,
    /// The last value latched.
    pub(super) held: u64,
    /// The first tick at which the input has had a value, in any plan.
    pub(super) first: Tick,
    /// The last request latched.
    pub(super) last_set: Latched,
    /// The last request latched and committed.
    pub(super) committed_set: Latched,
    /// The request before `last_set`, if that was latched before the feeder had heard of this one.
    unanswered: Option<Latched>,
    /// Committed values from before a restart, for the rows from the ring's head.
    pub(super) backlog: VecDeque<u64>,
    /// The log entry of each row at the ring's head that is not committed yet.
    pending: VecDeque<u64>,
    /// The entry that holds `last_set`.
    set_entry: u64,
    /// Triggers until the last commit that took over a trigger is forgotten.
    wary: u32,
    /// The latest sample of the feeder's or the driver's cell, unless its lease has run out.
    pub offer: Option<Offer>,
    /// The offer was true at this time or later. None for a file's rows.
    pub offered_at: Option<Duration>,
    /// The safe value, while it is to be latched in place of any offer.
    pub substitute: Option<u64>,
    /// Whether one has answered an alarm at this trigger. No reading follows until the train's time is logged.
    pub has_answered: bool,
    /// For a field input, its driver's seat. Those of one seat latch together.
    pub seat: Option<u8>,
    /// Another buffer of its seat, which keeps it from latching.
    pub(super) waits_for: Option<usize>,
    /// The first tick that it has latched since this was last taken, and not in a replay.
    pub first_read: Option<u64>,
    /// What the last [`Record::Train`] of each kind says, or zero.
    pub trains: [Code; 2],
}

/// The value for a new row, and where it comes from.
#[derive(Clone, Copy, Debug)]
pub(super) struct Reading {
    pub bits: u64,
    set: Option<SetId>,
    is_substitute: bool,
}

impl Sensor {
    pub fn new(input: u32, zero: u64, capacity: u32) -> Self {
        Self {
            input,
            held: zero,
            first: 0,
            last_set: Latched::default(),
            committed_set: Latched::default(),
            unanswered: None,
            backlog: VecDeque::new(),
            pending: VecDeque::with_capacity(capacity as usize),
            set_entry: 0,
            wary: 0,
            offer: None,
            offered_at: None,
            substitute: None,
            has_answered: false,
            seat: None,
            waits_for: None,
            first_read: None,
            trains: [0; 2],
        }
    }

    pub fn uncommitted(&self) -> Tick {
        self.pending.len() as Tick
    }

    pub(super) fn commits_are_prompt(&self) -> bool {
        self.wary == 0
    }

    pub(super) fn commit(&mut self, committed: u64) {
        while self.pending.pop_front_if(|entry| *entry < committed).is_some() {}
        self.wary =
            if self.pending.is_empty() { self.wary.saturating_sub(1) } else { WARY_TRIGGERS };
        if self.set_entry < committed {
            self.committed_set = self.last_set;
        }
        if let (Some(offer), Some(Latched { set: last, .. })) = (&self.offer, self.unanswered)
            && !matches!(offer, &Offer::Set { set, .. } if set == last)
        {
            self.unanswered = None;
        }
    }

    pub(super) fn reading(&self, tick: Tick) -> Option<Reading> {
        if let Some(bits) = self.substitute {
            return Some(Reading { bits, set: None, is_substitute: true });
        }
        let number = self.last_set.set.number + 1;
        let (bits, set) = match self.offer.as_ref()? {
            Offer::Rows(rows) => (rows.get(tick as u64)?, None),
            &Offer::Level(bits) => (bits, None),
            &Offer::Set { set, bits, .. } if set.number == number => (bits, Some(set)),
            &Offer::Set { set, follows: Some((id, bits)), .. }
                if set == self.last_set.set && set == self.committed_set.set =>
            {
                (bits, Some(SetId { number, id }))
            }
            Offer::Set { .. } | Offer::Hold => (self.held, None),
        };
        Some(Reading { bits, set, is_substitute: false })
    }

    /// A time no later than the reading that the next latch takes. None if it comes from the log.
    pub(super) fn read_at(&self, now: Duration) -> Option<Duration> {
        let offered_at = self.offered_at.filter(|_| self.substitute.is_none());
        self.backlog.is_empty().then(|| offered_at.map_or(now, |time| time.min(now)))
    }

    /// Whether its next row is latched only with the rest of its driver's scan.
    #[inline]
    pub(super) fn is_scanned(&self) -> bool {
        self.seat.is_some() && self.backlog.is_empty()
    }

    /// A row that `was_used` once is never read from the sensor again.
    pub(super) fn obstacle(&self, tick: Tick, was_used: bool, log: &Appender) -> Option<Wait> {
        if !self.backlog.is_empty() {
            None
        } else if was_used {
            Some(Wait::Forgotten)
        } else if self.has_answered {
            Some(Wait::Pace)
        } else if self.reading(tick).is_none() {
            Some(if self.seat.is_some() {
                Wait::Driver(self.input)
            } else {
                Wait::Sensor(self.input)
            })
        } else {
            (!log.has_room()).then_some(Wait::Log)
        }
    }

    /// The value of the ring's next row, `tick`.
    pub(super) fn latch(&mut self, tick: Tick, log: &mut Appender) -> Value {
        let bits = self.backlog.pop_front().unwrap_or_else(|| {
            let Reading { bits, set, is_substitute } =
                self.reading(tick).expect("there is no obstacle");
            let tick = tick as u64;
            let entry =
                log.record(Record::Input { input: self.input, tick, bits, set, is_substitute });
            assert!(self.pending.back() <= Some(&entry), "ticks are committed in order");
            self.pending.push_back(entry);
            self.first_read.get_or_insert(tick);
            if is_substitute {
                log.substitutes += 1;
                self.has_answered = self.offer.is_some();
            } else {
                self.held = bits;
            }
            if let Some(set) = set {
                let follows =
                    matches!(self.offer, Some(Offer::Set { set: first, .. }) if first != set);
                self.unanswered = follows.then_some(self.last_set);
                (self.last_set, self.set_entry) = (Latched { set, tick }, entry);
            }
            bits
        });
        Value::defined(bits)
    }

    /// After the tick that a train has taken. Returns false if the log has no room, for a scan either.
    pub fn log_train(&mut self, own: Code, others: Option<Code>, log: &mut Appender) -> bool {
        if !log.has_room_for(2 * MAX_RECORD) {
            return false;
        }
        for (is_own, at) in others.map(|at| (false, at)).into_iter().chain([(true, own)]) {
            self.trains[usize::from(is_own)] = at;
            log.record(Record::Train { input: self.input, is_own, at });
        }
        true
    }

    /// How many of its values the log holds.
    pub fn logged(&self, ring: &Ring) -> Tick {
        ring.head() + self.backlog.len() as Tick
    }

    pub fn has_past(&self, ring: &Ring) -> bool {
        self.logged(ring) > self.first
    }

    /// What to tell the feeder. It changes seldom, so that the cell is mostly idle.
    pub fn need(&self, ring: &Ring) -> Need {
        let from_file = self.seat.is_none() && matches!(self.offer, None | Some(Offer::Rows(_)));
        let next = self.logged(ring) as u64;
        Need {
            rows_from: if from_file { next - next % ROWS_STEP } else { 0 },
            latched: self.unanswered.unwrap_or(self.committed_set),
        }
    }
}
