//! Decides whether a [command](crate::command) is latched, and says what became of it.
//!
//! Invariants:
//! - A ticket that has ended never counts again, so "never" is final.
//! - Both "latched" and "never" wait until a record of them is committed. The engine's memory alone
//!   proves nothing, since it may have been put back from an image.
//! - Latching a command ends every ticket that is out. So no command is latched twice, or after one
//!   that was sent later.
//! - Each command of a controller has a later tick than the one before, whichever its input.

use super::{Engine, Source};
use crate::appender::Appender;
use crate::command::{Command, Hindrance, Outcome, Verdict};
use crate::entry::Record;
use crate::offer::{LastTwo, Latched, Need, Offer, challenged_at};
use crate::ring::Tick;
use alloc::collections::VecDeque;
use core::time::Duration;
use quorum::Epoch;

/// How many commands it can answer for, besides each input's last two.
const REMEMBERED: usize = 256;
/// An input that is more ticks than this behind the last command holds up no other input's commands.
const FAR_BEHIND: Tick = 50;

#[derive(Clone, Debug)]
pub struct Commands {
    epoch: Epoch,
    lease: Duration,
    /// Of this boot's challenges.
    offset: u64,
    /// Tickets from before this time have ended.
    void_before: Duration,
    /// The tick after the last command's.
    next_tick: Tick,
    /// The checksum of this epoch's last command.
    last: u64,
    commits: Progress,
    /// When the trigger before this one began.
    last_trigger: Duration,
    /// Commands that two later ones to the same input have followed, each with its input.
    earlier: VecDeque<(u32, Latched)>,
}

/// A command that the engine will not latch.
#[derive(Clone, Copy, Debug)]
pub struct Refusal {
    /// The command's checksum.
    command: u64,
    cause: Hindrance,
    /// The log entry that says so.
    entry: u64,
}

/// A count that should keep rising.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    highest: Option<i64>,
    /// It last rose at this time or later.
    rose: Option<Duration>,
}

impl Progress {
    /// `since` is when it was last looked at, which may be long ago if the controller was paused.
    fn observe(&mut self, count: i64, since: Duration) {
        if self.highest.is_some_and(|highest| count > highest) {
            self.rose = Some(since);
        }
        self.highest = self.highest.max(Some(count));
    }

    fn has_stalled(&self, now: Duration, lease: Duration) -> bool {
        self.rose.is_none_or(|rose| now >= rose + lease)
    }
}

impl Commands {
    pub fn new() -> Self {
        let (epoch, lease, offset, void_before, commits, last_trigger) = Default::default();
        Self {
            epoch,
            lease,
            offset,
            void_before,
            next_tick: 0,
            last: 0,
            commits,
            last_trigger,
            earlier: VecDeque::with_capacity(REMEMBERED),
        }
    }

    #[inline]
    pub fn begin_trigger(&mut self, log: &Appender, last_trigger: Duration) {
        self.last_trigger = last_trigger;
        self.commits.observe(log.committed() as i64, last_trigger);
        if log.writer.claim().epoch == self.epoch && log.committed() == log.next_index() {
            self.commits.rose = Some(last_trigger);
        }
    }

    /// Makes `latched` an input's last command.
    pub fn note(&mut self, input: u32, sets: &mut LastTwo, latched: Latched) {
        if self.earlier.len() == REMEMBERED {
            self.earlier.pop_front();
        }
        self.earlier.push_back((input, sets.before));
        *sets = LastTwo { before: sets.last, last: latched };
    }

    /// A challenge counts whole microseconds, and this trigger's must stay good.
    fn end_tickets(&mut self, now: Duration) {
        self.void_before = Duration::from_micros(now.as_micros() as u64);
    }
}

impl Engine {
    /// Call it once the log has been replayed. `offset` is that of this boot's challenges.
    pub fn open_commands(&mut self, epoch: Epoch, lease: Duration, offset: u64, now: Duration) {
        let commands = &mut self.commands;
        (commands.epoch, commands.lease, commands.offset) = (epoch, lease, offset);
        commands.end_tickets(now);
        for source in &mut self.sources {
            let Source::Sensor(sensor) = source else { continue };
            // For the end of a pulse.
            sensor.backlog.reserve(1);
            if sensor.sets.last.set.number > 0 {
                commands.next_tick = commands.next_tick.max(sensor.sets.last.tick as Tick + 1);
            }
        }
    }

    /// The epoch of its tickets, and the time from which a challenge makes a good one.
    pub fn tickets(&self) -> (Epoch, Duration) {
        (self.commands.epoch, self.commands.void_before.max(self.thawed))
    }

    /// A ticket's time alone does not show that it has ended: a controller that is put back with its memory
    /// passes through that time again.
    pub fn ticket_series(&self) -> u32 {
        self.commands.last as u32 ^ self.thawed.as_nanos() as u32
    }

    /// What to tell the feeder of a sensor, once a trigger. It changes seldom, so that the cell is mostly idle.
    pub fn need(&mut self, buffer: usize, log: &mut Appender) -> Need {
        let (sensor, ring) = self.sensor(buffer);
        let (rows_from, latched) = (sensor.rows_from(ring), sensor.sets.last.set.number);
        let need = Need { rows_from, latched, ..Need::default() };
        let Some(offered) = self.offered(buffer) else { return need };
        let hindrance = self.hindrance(buffer);
        // Its process may be about to end, which would leave them in doubt.
        if hindrance == Some(Hindrance::Held) && offered.iter().flatten().any(|it| self.is_live(it))
        {
            self.commands.end_tickets(self.now);
        }
        let mut refusals = [None; 2];
        let verdicts = core::array::from_fn(|place| {
            let command = offered[place].as_ref()?;
            let outcome = match self.outcome(buffer, command, hindrance)? {
                Outcome::Never(cause) => {
                    let refusal = refusals[place].insert(self.refuse(buffer, command, cause, log)?);
                    (refusal.entry < log.committed()).then_some(Outcome::Never(refusal.cause))?
                }
                outcome => outcome,
            };
            Some(Verdict::new(command, outcome))
        });
        self.sensor(buffer).0.refusals = refusals;
        Need { hindrance, verdicts, ..need }
    }

    /// Logs a command's refusal, unless that is done. None while the log has no room.
    #[cold]
    fn refuse(
        &mut self,
        buffer: usize,
        &Command { check: command, .. }: &Command,
        cause: Hindrance,
        log: &mut Appender,
    ) -> Option<Refusal> {
        let mut logged = self.sensor(buffer).0.refusals.into_iter().flatten();
        logged.find(|it| it.command == command).or_else(|| {
            let entry = log.has_room().then(|| log.record(Record::Refusal(command)))?;
            Some(Refusal { command, cause, entry })
        })
    }

    /// The command that a sensor is to latch as its next row. The caller latches it.
    #[inline]
    pub(super) fn admit(&mut self, buffer: usize, log: &Appender) -> Option<Command> {
        let Source::Sensor(sensor) = &self.sources[buffer] else { return None };
        let is_asked = matches!(sensor.offer, Some(Offer::Commands([Some(_), _])));
        (is_asked && sensor.backlog.is_empty()).then(|| self.admit_offered(buffer, log))?
    }

    #[cold]
    fn admit_offered(&mut self, buffer: usize, log: &Appender) -> Option<Command> {
        let Source::Sensor(sensor) = &self.sources[buffer] else { return None };
        let (tick, number) = (self.rings[buffer].head(), sensor.sets.last.set.number + 1);
        let may_pulse = !self.is_held(tick + 1) && log.has_room_for(super::sensor::PULSE_BYTES);
        let command = self.offered(buffer)?.into_iter().flatten().find(|it| {
            let is_possible = !it.setting.is_pulse || may_pulse && it.setting.bits != sensor.held;
            let is_next =
                it.ticket.number == number && it.ticket.leader.series == self.ticket_series();
            is_possible && !it.is_inquiry && is_next && self.is_live(it)
        })?;
        if self.hindrance(buffer).is_some() {
            return None;
        }
        let Source::Sensor(sensor) = &mut self.sources[buffer] else { return None };
        let latched = Latched { set: command.set_id(), tick: tick as u64 };
        self.commands.note(sensor.input, &mut sensor.sets, latched);
        self.commands.end_tickets(self.now);
        (self.commands.next_tick, self.commands.last) = (tick + 1, command.check);
        Some(command)
    }

    /// The intact commands for a sensor, if it follows commands and its feeder's lease holds.
    #[inline]
    fn offered(&self, buffer: usize) -> Option<[Option<Command>; 2]> {
        let Source::Sensor(sensor) = &self.sources[buffer] else { return None };
        let Some(Offer::Commands(commands)) = &sensor.offer else { return None };
        Some(commands.map(|it| it.filter(|it| it.is_intact(sensor.input))))
    }

    /// Whether its ticket still counts.
    fn is_live(&self, command: &Command) -> bool {
        let (epoch, from) = self.tickets();
        let given = challenged_at(command.ticket.challenge, self.commands.offset);
        command.ticket.leader.epoch == epoch
            && given >= from
            && self.now < given + self.commands.lease + command.round_trip()
    }

    /// What keeps a sensor's next tick from taking any command.
    fn hindrance(&mut self, buffer: usize) -> Option<Hindrance> {
        let Commands { lease, last_trigger, commits, next_tick, .. } = self.commands;
        let (now, window) = (self.now, self.slowest_window(buffer));
        let (sensor, ring) = self.sensor(buffer);
        let logged = sensor.logged(ring);
        let is_held = self.is_held(logged);
        let (sensor, ring) = self.sensor(buffer);
        window.inspect(|&end| sensor.readers.observe(end, last_trigger));
        let is_unread = window.is_some() && sensor.readers.has_stalled(now, lease);
        let behind = next_tick.max(sensor.commands_from) - sensor.logged(ring);
        let hindrances = [
            (is_held, Hindrance::Held),
            (commits.has_stalled(now, lease), Hindrance::CommitsStalled),
            (is_unread, Hindrance::ReadersStalled),
            (behind > FAR_BEHIND, Hindrance::FarBehind),
            (behind > 0, Hindrance::Behind),
        ];
        hindrances.into_iter().find_map(|(holds, it)| holds.then_some(it))
    }

    /// By its memory. None while it may yet be latched or committed, or only a later epoch can tell.
    fn outcome(
        &self,
        buffer: usize,
        command: &Command,
        hindrance: Option<Hindrance>,
    ) -> Option<Outcome> {
        let Source::Sensor(sensor) = &self.sources[buffer] else { return None };
        let commands = &self.commands;
        if command.ticket.leader.epoch > commands.epoch {
            return None;
        }
        let (set, never) = (command.set_id(), Outcome::Never(hindrance.unwrap_or(Hindrance::Late)));
        if set.number <= sensor.sets.last.set.number {
            let earlier = commands.earlier.iter().filter(|it| it.0 == sensor.input);
            let mut known = earlier.map(|it| &it.1).chain([&sensor.sets.before, &sensor.sets.last]);
            match known.rfind(|it| it.set.number == set.number) {
                None => Some(Outcome::Forgotten),
                Some(other) if other.set != set => Some(never),
                Some(&Latched { tick, .. }) => {
                    let is_committed = (tick as Tick) < sensor.committed(&self.rings[buffer]);
                    is_committed.then_some(Outcome::Latched(tick))
                }
            }
        } else if !self.is_live(command) {
            Some(never)
        } else {
            // Only another command can change what the input holds, and that would take its number.
            let is_next = set.number == sensor.sets.last.set.number + 1;
            let is_futile =
                is_next && command.setting.is_pulse && command.setting.bits == sensor.held;
            is_futile.then_some(Outcome::Never(Hindrance::AlreadyHolds))
        }
    }
}
