//! Latching one input. A sensor read twice gives two answers, so each tick is latched once, and a
//! restart takes it from the log.

use super::commands::{Progress, Refusal};
use super::trains::Trains;
use crate::age::Stamp;
use crate::appender::Appender;
use crate::command::Command;
use crate::entry::{MAX_RECORD, Record};
use crate::field::{Next, Trunk, Verdict};
use crate::health::Wait;
use crate::offer::{LastTwo, Offer, ROWS_STEP};
use crate::ring::{Ring, Tick};
use alloc::boxed::Box;
use alloc::collections::VecDeque;
use core::time::Duration;
use machine::Value;

/// Triggers for which one slow commit makes more seem likely.
const WARY_TRIGGERS: u32 = 50;
/// The records of a pulse and of its end.
pub(super) const PULSE_BYTES: usize = 2 * MAX_RECORD;

#[derive(Clone, Debug)]
pub struct Sensor {
    pub(super) input: u32,
    /// The last value latched, other than a substitute or a pulse.
    pub(super) held: u64,
    /// The first tick at which the input has had a value, in any plan.
    pub(super) first: Tick,
    pub(super) sets: LastTwo,
    /// The first tick that is later than any command of an earlier plan in its region.
    pub(super) commands_from: Tick,
    /// Of its slowest reader, if it follows commands.
    pub(super) readers: Progress,
    /// Of the commands that were last on offer.
    pub(super) refusals: [Option<Refusal>; 2],
    /// While the backlog is the end of a pulse, its log entry and when the pulse was offered.
    pulse: Option<(u64, Option<Duration>)>,
    /// Logged values for the rows from the ring's head: from before a restart, or the end of a pulse.
    pub(super) backlog: VecDeque<u64>,
    /// When an earlier boot read some of those, by their ticks.
    pub(super) dates: VecDeque<(Tick, Stamp)>,
    /// The log entry of each row at the ring's head that is not committed yet.
    pending: VecDeque<u64>,
    /// Triggers until the last commit that took over a trigger is forgotten.
    wary: u32,
    /// The latest sample of the feeder's or the driver's cell, unless its lease has run out.
    pub offer: Option<Offer>,
    /// The offer was true at this time or later. None for a file's rows.
    pub offered_at: Option<Duration>,
    /// Only for a link's offer, as [`super::Saved::lag_ms`].
    pub(super) lag_ms: Option<u16>,
    /// The safe value, while it is to be latched in place of any offer.
    pub substitute: Option<u64>,
    /// Whether its flag may already be true at its next tick, which then takes no substitute.
    pub(super) must_be_read: bool,
    /// For a field input, its driver's seat. Those of one seat latch together.
    pub seat: Option<u8>,
    /// For a link, or a part of a scan. Those of one seat latch together only if they have one trunk.
    pub trunk: Option<Trunk>,
    /// Another buffer of its seat, which keeps it from latching.
    pub(super) waits_for: Option<usize>,
    /// For a field input with a safe value.
    pub(super) trains: Option<Box<Trains>>,
}

/// The value for a new row, and where it comes from.
#[derive(Clone, Copy, Debug)]
pub(super) struct Reading {
    pub bits: u64,
    pub is_substitute: bool,
}

impl Sensor {
    pub fn new(input: u32, zero: u64, capacity: u32) -> Self {
        Self {
            input,
            held: zero,
            first: 0,
            sets: LastTwo::default(),
            commands_from: 0,
            readers: Progress::default(),
            refusals: [None; 2],
            pulse: None,
            backlog: VecDeque::new(),
            dates: VecDeque::new(),
            pending: VecDeque::with_capacity(capacity as usize),
            wary: 0,
            offer: None,
            offered_at: None,
            lag_ms: None,
            substitute: None,
            must_be_read: false,
            seat: None,
            trunk: None,
            waits_for: None,
            trains: None,
        }
    }

    /// Asks the cache for what lies outside it.
    #[inline]
    pub fn warm(&self) {
        crate::warm_queue(&self.pending);
        self.trains.iter().for_each(|it| port::cache::warm(core::slice::from_ref(&**it)));
    }

    pub fn uncommitted(&self) -> Tick {
        self.pending.len() as Tick
    }

    /// How many entries of the log its last row needs.
    pub(super) fn needs(&self) -> u64 {
        self.pending.back().map_or(0, |entry| entry + 1)
    }

    pub(super) fn commits_are_prompt(&self) -> bool {
        self.wary == 0
    }

    pub(super) fn commit(&mut self, committed: u64) {
        while self.pending.pop_front_if(|entry| *entry < committed).is_some() {}
        self.wary =
            if self.pending.is_empty() { self.wary.saturating_sub(1) } else { WARY_TRIGGERS };
    }

    #[inline(never)]
    pub(super) fn reading(&self, tick: Tick) -> Option<Reading> {
        if let Some(Trains { ledger, verdict }) = self.trains.as_deref() {
            let verdict = (*verdict)?;
            let next =
                if self.must_be_read { verdict.next_read(ledger) } else { verdict.next(ledger) }?;
            if next != Next::Reading {
                return Some(Reading {
                    bits: ledger.safe?,
                    is_substitute: next == Next::Substitute,
                });
            }
        }
        if let Some(bits) = self.substitute {
            return Some(Reading { bits, is_substitute: true });
        }
        let bits = match self.offer.as_ref()? {
            Offer::Rows(rows) => rows.get(tick as u64)?,
            &Offer::Level(bits) => bits,
            Offer::Commands(_) => self.held,
        };
        Some(Reading { bits, is_substitute: false })
    }

    /// A time no later than the reading that the latch of `tick` takes, if one is known.
    pub(super) fn read_at(&mut self, tick: Tick, now: Duration) -> Option<Duration> {
        if !self.backlog.is_empty() {
            core::hint::cold_path();
            if let Some((_, offered_at)) = self.pulse {
                return offered_at;
            }
            return self.dates.pop_front_if(|it| it.0 == tick)?.1.time();
        }
        let offered_at = self.offered_at.filter(|_| self.substitute.is_none());
        Some(offered_at.map_or(now, |time| time.min(now)))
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
    pub(super) fn latch(
        &mut self,
        (tick, read): (Tick, Stamp),
        command: Option<Command>,
        log: &mut Appender,
    ) -> Value {
        if let Some(command) = command {
            return self.latch_command((tick as u64, read), &command, log);
        }
        let bits = if !self.backlog.is_empty() {
            self.take_logged(log.committed())
        } else {
            let Reading { bits, is_substitute } = self.reading(tick).expect("there is no obstacle");
            let tick = tick as u64;
            let entry = log.input(
                Record::Input { input: self.input, tick, bits, set: None, is_substitute },
                read,
            );
            assert!(self.pending.back() <= Some(&entry), "ticks are committed in order");
            self.pending.push_back(entry);
            self.trains.iter_mut().for_each(|it| it.ledger.latch(bits));
            if is_substitute {
                let verdict = self.trains.as_ref().and_then(|it| it.verdict);
                log.substitutes += u64::from(!verdict.is_some_and(Verdict::shows_train));
            } else {
                self.held = bits;
            }
            bits
        };
        Value::defined(bits)
    }

    #[cold]
    #[inline(never)]
    fn take_logged(&mut self, committed: u64) -> u64 {
        self.pending.extend(self.pulse.take().map(|it| it.0).filter(|&it| it >= committed));
        self.backlog.pop_front().expect("it has a backlog")
    }

    /// A pulse's end goes into the same entry, so no log ends with a pulse as its input's last value.
    #[cold]
    #[inline(never)]
    fn latch_command(
        &mut self,
        (tick, read): (u64, Stamp),
        command: &Command,
        log: &mut Appender,
    ) -> Value {
        let (input, setting) = (self.input, command.setting);
        let record =
            |tick, bits, set| Record::Input { input, tick, bits, set, is_substitute: false };
        if setting.is_pulse {
            log.keep_together(PULSE_BYTES);
        }
        let entry = log.input(record(tick, setting.bits, Some(command.set_id())), read);
        self.pending.push_back(entry);
        if setting.is_pulse {
            let end = log.input(record(tick + 1, self.held, None), read);
            assert_eq!(end, entry, "a pulse and its end are one entry");
            self.backlog.push_back(self.held);
            self.pulse = Some((entry, self.offered_at));
        } else {
            self.held = setting.bits;
        }
        Value::defined(setting.bits)
    }

    /// How many of its values the log holds.
    pub fn logged(&self, ring: &Ring) -> Tick {
        ring.head() + self.backlog.len() as Tick
    }

    pub fn has_past(&self, ring: &Ring) -> bool {
        self.logged(ring) > self.first
    }

    /// How many of its values are committed.
    pub(super) fn committed(&self, ring: &Ring) -> Tick {
        if self.pending.is_empty() { self.logged(ring) } else { ring.head() - self.uncommitted() }
    }

    /// The first of a file's rows that the feeder is to offer.
    pub(super) fn rows_from(&self, ring: &Ring) -> u64 {
        let from_file = self.seat.is_none() && matches!(self.offer, None | Some(Offer::Rows(_)));
        let next = self.logged(ring) as u64;
        if from_file { next - next % ROWS_STEP } else { 0 }
    }
}
