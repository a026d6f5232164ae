//! Virtual time, a network that loses and delays messages, and the truth that the invariants are checked against.

use super::changes::Coordinators;
use super::hosts::Machine;
use super::log::{History, Plan};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

/// The invariants, each by how it is broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Violation {
    /// Two plans are decided on to follow one plan.
    TwoDecisions,
    /// A host switches to a plan that the railway's history does not have.
    UndecidedPlan,
    OlderPlan,
    /// A host begins a plan in another state than the one that was decided on.
    WrongOpening,
    /// A coordinator says that a change was made and it was not, or that it was not and it is.
    WrongOutcome,
    /// A zone serves without a tick that was saved.
    TickMadeAnew,
    /// A recorder that has served a plan gets an empty store of that plan which counts as whole.
    LostDiskCounts,
    /// A disk with the present plan's ticks is set aside.
    TrueDiskSetAside,
    /// A host ends, or does not start, although it is part of the railway.
    HostEnds,
    /// Controllers are held for a change that has been given up.
    NeedlessHold,
    /// A host holds its controllers, and they do not know.
    UnseenHold,
    /// A change fails with nothing in its way.
    ChangeFails,
    /// Once the faults are over, a change is neither finished nor undone, or the railway stands still.
    Unsettled,
}

type Callback<T> = Box<dyn FnOnce(&mut World, T)>;

/// A call's answer and its time-out race for this.
pub struct Caller<T>(Rc<Cell<Option<Callback<T>>>>);

impl<T> Clone for Caller<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Caller<T> {
    pub fn new(then: impl FnOnce(&mut World, T) + 'static) -> Self {
        Self(Rc::new(Cell::new(Some(Box::new(then)))))
    }

    pub fn answer(&self, world: &mut World, answer: T) {
        if let Some(then) = self.0.take() {
            then(world, answer)
        }
    }
}

pub struct World {
    pub now: Duration,
    pub random: SmallRng,
    pub machines: Vec<Machine>,
    pub coordinators: Coordinators,
    /// All that have been proposed, by identity.
    pub plans: Vec<Plan>,
    pub history: History,
    /// The chance that a message is lost, and that a message is late.
    pub noise: f64,
    /// After so many more steps or writes, the machine that is at work crashes.
    pub fuse: Option<u32>,
    pub violation: Option<Violation>,
    pub is_traced: bool,
    agenda: BTreeMap<(Duration, u64), Callback<()>>,
    entries: u64,
}

macro_rules! trace {
    ($world:expr, $($words:tt)*) => {
        if $world.is_traced && $world.violation.is_none() {
            eprintln!("{:9.3} {}", $world.now.as_secs_f64(), format!($($words)*));
        }
    };
}
pub(super) use trace;

/// Returns whether it has burnt down.
pub fn burn(fuse: &mut Option<u32>) -> bool {
    let is_out = *fuse == Some(0);
    *fuse = fuse.and_then(|it| it.checked_sub(1));
    is_out
}

impl World {
    /// A deployment of one or two zones and one or two more hosts, which has begun.
    pub fn new(seed: u64, is_traced: bool) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let zones = 1 + u32::from(random.random_bool(0.3));
        let hosts = 3 * zones + random.random_range(1..=2);
        let mut world = Self {
            now: Duration::ZERO,
            random,
            machines: (0..hosts).map(|_| Machine::default()).collect(),
            coordinators: Coordinators::default(),
            plans: vec![Plan::first(hosts, zones)],
            history: History::default(),
            noise: 0.0,
            fuse: None,
            violation: None,
            is_traced,
            agenda: BTreeMap::new(),
            entries: 0,
        };
        world.hosts().for_each(|host| world.boot(host));
        world.hosts().for_each(|host| world.invite(host));
        world.keep_logging();
        world.run_for(10_000);
        world
    }

    pub fn hosts(&self) -> Range<u32> {
        0..self.machines.len() as u32
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.random.random_bool(probability)
    }

    pub fn check(&mut self, holds: bool, violation: Violation) {
        if !holds && self.violation.is_none() {
            trace!(self, "{violation:?}");
            self.violation = Some(violation);
        }
    }

    pub fn at(&mut self, time: Duration, then: impl FnOnce(&mut Self) + 'static) {
        self.entries += 1;
        self.agenda.insert((time.max(self.now), self.entries), Box::new(|world, ()| then(world)));
    }

    pub fn time_in(&mut self, ms: Range<u64>) -> Duration {
        self.now + Duration::from_millis(self.random.random_range(ms))
    }

    pub fn after(&mut self, ms: Range<u64>, then: impl FnOnce(&mut Self) + 'static) {
        let time = self.time_in(ms);
        self.at(time, then);
    }

    pub fn run_for(&mut self, ms: u64) {
        let end = self.now + Duration::from_millis(ms);
        while let Some(entry) = self.agenda.first_entry().filter(|it| it.key().0 <= end)
            && self.violation.is_none()
        {
            self.now = entry.key().0;
            entry.remove()(self, ());
        }
        self.now = end;
    }

    /// Carries one message to or from each of these hosts.
    pub fn carry(&mut self, ends: &[u32], deliver: impl FnOnce(&mut Self) + 'static) {
        if ends.iter().all(|&it| !self.machine(it).is_cut_off) && !self.chance(self.noise) {
            let delay = if self.chance(self.noise) { 1..7_000 } else { 1..10 };
            self.after(delay, deliver);
        }
    }
}
