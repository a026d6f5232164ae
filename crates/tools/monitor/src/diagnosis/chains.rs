//! Following waits. Each buffer waits for one thing, so every chain has one end, and the chains of
//! all streams together take one visit to each buffer.
//!
//! Controllers report at different moments, so a chain may join waits that never held together.
//! It therefore ends at the first buffer that has just moved, and an end that no known fault
//! explains counts only once it has lasted [`LONG_WAIT`].

use super::{Cause, LONG_WAIT, faults::Faults, slowness::slow_disks};
use crate::survey::Survey;
use machine::program::BufferRef;
use protocol::health::{BufferHealth, Wait};
use std::collections::{HashMap, HashSet};

/// Triggers after a restart in which a controller that others wait for counts as catching up.
const RECOVERY: u64 = 150;

/// How a chain ends.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum End {
    Moving,
    /// The controller is on a host that lives, and whose supervisor does not answer.
    Unseen,
    Blocked(Cause),
}

#[derive(Clone, Debug)]
pub struct Chain {
    pub end: End,
    /// Whether some buffer on it waits for room rather than for a value.
    pub back_pressure: bool,
}

pub struct Chains<'a> {
    survey: &'a Survey,
    pub faults: Faults<'a>,
    /// By controller.
    blocked: Vec<Option<Cause>>,
    known: HashMap<BufferRef, Chain>,
}

impl<'a> Chains<'a> {
    pub fn new(survey: &'a Survey) -> Self {
        let faults = Faults::new(survey);
        let cause = |it| faults.of_controller(it);
        let blocked = (0..survey.health.len()).map(cause).collect();
        Self { survey, faults, blocked, known: HashMap::new() }
    }

    pub fn health(&self, BufferRef { controller, buffer }: BufferRef) -> Option<&'a BufferHealth> {
        let buffers = &self.survey.health[controller as usize].as_ref()?.buffers;
        buffers.get(buffer as usize).filter(|health| health.buffer == buffer)
    }

    pub fn is_blocked(&self, buffer: BufferRef) -> bool {
        self.blocked[buffer.controller as usize].is_some()
    }

    pub fn from(&mut self, start: BufferRef) -> Chain {
        let (path, mut chain) = self.walk(start, &self.known);
        for &buffer in path.iter().rev() {
            chain.back_pressure |= self.lacks_room(buffer);
            self.known.insert(buffer, chain.clone());
        }
        chain
    }

    /// The buffers that need, however indirectly, a row that a cause holds up. Such a buffer's
    /// chain may well pass a full one, and yet more room would not save it.
    pub fn downstream(&self) -> HashSet<BufferRef> {
        let plan_info = &self.survey.plan_info;
        let starved = self
            .known
            .iter()
            .filter(|(_, chain)| matches!(chain.end, End::Blocked(_)) && !chain.back_pressure);
        let all = plan_info.controllers.iter().zip(0..).flat_map(|(it, controller)| {
            (0..it.buffers.len() as u32).map(move |buffer| BufferRef { controller, buffer })
        });
        let mut found: HashSet<_> = starved
            .map(|(&buffer, _)| buffer)
            .chain(all.filter(|&it| self.is_blocked(it)))
            .collect();
        let mut open = Vec::from_iter(found.iter().copied());
        while let Some(buffer) = open.pop() {
            open.extend(plan_info.buffer(buffer).readers.iter().filter(|&&it| found.insert(it)));
        }
        found
    }

    /// Every buffer from `start` to the chain's end.
    pub fn path(&self, start: BufferRef) -> Vec<BufferRef> {
        self.walk(start, &HashMap::new()).0
    }

    /// The buffers up to the end or to a known chain, and what lies there.
    fn walk(&self, start: BufferRef, known: &HashMap<BufferRef, Chain>) -> (Vec<BufferRef>, Chain) {
        let (mut path, mut positions, mut at) = (Vec::new(), HashMap::new(), start);
        let end = loop {
            if let Some(chain) = known.get(&at) {
                return (path, chain.clone());
            }
            if let Some(first) = positions.insert(at, path.len()) {
                let circle = &path[first..];
                let back_pressure = circle.iter().any(|&buffer| self.lacks_room(buffer));
                let end = self.end_of_circle(circle);
                return (path, Chain { end, back_pressure });
            }
            path.push(at);
            match self.next(at) {
                Ok(next) => at = next,
                Err(end) => break end,
            }
        };
        (path, Chain { end, back_pressure: false })
    }

    fn end_of_circle(&self, circle: &[BufferRef]) -> End {
        let lasts = circle.iter().all(|&buffer| self.has_waited_long(buffer));
        let least = circle.iter().min().filter(|_| lasts);
        // A snapshot that is on its way opens the circle.
        let awaited = circle.iter().find_map(|&buffer| match self.health(buffer)?.wait {
            Wait::Release(mirror) => Some(self.no_snapshot(mirror.controller as usize)),
            _ => None,
        });
        least
            .map_or(End::Moving, |&buffer| End::Blocked(awaited.unwrap_or(Cause::Deadlock(buffer))))
    }

    fn no_snapshot(&self, controller: usize) -> Cause {
        let zone = self.survey.manifest.nodes[controller].zone;
        zone.and_then(|zone| slow_disks(self.survey, zone)).unwrap_or(Cause::NoSnapshot(controller))
    }

    fn lacks_room(&self, buffer: BufferRef) -> bool {
        let wait = self.health(buffer).filter(|_| !self.is_blocked(buffer)).map(|it| it.wait);
        matches!(wait, Some(Wait::Room(_) | Wait::Release(_)))
    }

    fn has_waited_long(&self, buffer: BufferRef) -> bool {
        self.health(buffer).is_some_and(|health| health.idle >= LONG_WAIT)
    }

    /// The buffer that this one waits for, or the chain's end.
    fn next(&self, at: BufferRef) -> Result<BufferRef, End> {
        let here = at.controller as usize;
        let blame = |cause: Option<Cause>| cause.map_or(Ok(()), |cause| Err(End::Blocked(cause)));
        let once_long =
            |is_long: bool, cause| if is_long { End::Blocked(cause) } else { End::Moving };
        blame(self.blocked[here].clone())?;
        let &BufferHealth { idle, wait, .. } = self.health(at).ok_or(End::Unseen)?;
        let next = match wait {
            Wait::Differs(home) => {
                return Err(End::Blocked(Cause::ShadowDiffers { shadow: at, home }));
            }
            Wait::Forked(from) => {
                return Err(End::Blocked(Cause::ValuesDiffer { mirror: at, from }));
            }
            Wait::Forgotten => return Err(End::Blocked(Cause::OldLog(here))),
            _ if idle == 0 => return Err(self.moving(here)),
            Wait::Done
                if let Some(tick) =
                    self.survey.health[here].as_ref().and_then(|it| it.summary.hold) =>
            {
                return Err(once_long(idle >= LONG_WAIT, Cause::Changing(tick)));
            }
            Wait::Pace | Wait::Log | Wait::Done => return Err(self.moving(here)),
            Wait::Sensor(input) => {
                blame(self.faults.of_input(input))?;
                return Err(once_long(idle >= LONG_WAIT, Cause::NoInput(input)));
            }
            Wait::Scan(input) => {
                return Err(once_long(idle >= LONG_WAIT, Cause::InputBehind(input)));
            }
            Wait::Driver(input) => {
                return Err(once_long(idle >= LONG_WAIT, Cause::NoReading(input)));
            }
            Wait::Row { from: next, .. } | Wait::Room(next) | Wait::Release(next) => next,
        };
        let there = next.controller as usize;
        if self.is_blocked(next) {
            return Ok(next);
        }
        blame(self.faults.of_path(here, there).filter(|_| here != there))?;
        match wait {
            Wait::Row { row, .. } if self.health(next).is_some_and(|it| it.tick > row) => {
                let is_long = self.has_waited_long(at) && self.has_waited_long(next);
                Err(once_long(is_long, Cause::Undelivered { from: there, to: here }))
            }
            // Snapshots are seconds apart, and a mirror that waits for a reader is not released.
            Wait::Release(_) if !self.waits_for_a_reader(next) => {
                Err(once_long(idle >= 10 * LONG_WAIT, self.no_snapshot(there)))
            }
            _ => Ok(next),
        }
    }

    fn waits_for_a_reader(&self, mirror: BufferRef) -> bool {
        matches!(self.health(mirror), Some(&BufferHealth { wait: Wait::Room(reader), .. })
            if self.health(reader).is_some_and(|reader| reader.idle > 0))
    }

    fn moving(&self, controller: usize) -> End {
        let triggers = self.survey.health[controller].as_ref().map(|it| it.summary.triggers);
        if self.survey.nodes[controller].restarts > 0 && triggers < Some(RECOVERY) {
            End::Blocked(Cause::CatchingUp(controller))
        } else {
            End::Moving
        }
    }
}
