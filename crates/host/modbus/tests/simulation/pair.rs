//! The two gateways of a pair of hosts, on units with a lamp of each of several controllers.

use crate::device::{Device, Happening, Request};
use crate::world::{GREEN, LEASE, Map, RED, ms, plan};
use modbus::Span;
use modbus::cycle::{Action, Cycle, Duty, Event, Image, Live, Order, Sharing, Timing};
use std::collections::BTreeSet;
use std::time::Duration;

/// Values, confirmations of a lead and heartbeats all come once a tick.
const TICK: u64 = 20;

/// One instance of a lamp's controller, as its gateway sees it.
#[derive(Clone, Copy, Default)]
pub struct Instance {
    /// Whether it saves values, and has its lead confirmed.
    pub runs: bool,
    pub leads_until: u64,
    epoch: u64,
    is_relieved: bool,
    saved: u16,
    until: u64,
}

#[derive(Default)]
pub struct Host {
    now: u64,
    life: u64,
    watchdog: u64,
    reads: u16,
    held: Option<usize>,
    pub instances: Vec<Instance>,
    /// Whether the other host's heartbeats fail to reach it.
    pub is_deaf: bool,
    /// Whether its gateway is a new one, which has not yet found out whose the lamps are.
    pub is_undecided: bool,
    /// For each unit.
    vouched: Vec<Duration>,
    other_vouched: Vec<Duration>,
}

impl Image for Host {
    fn sample(&mut self) {}

    fn order(&mut self, head: usize, _: Duration) -> Order {
        let Instance { leads_until, epoch, is_relieved, saved, until, .. } = self.instances[head];
        let duty = match self.now < leads_until {
            _ if is_relieved || self.is_undecided => Duty::Leave,
            true => Duty::Lead,
            false => Duty::Answer { is_due: false },
        };
        let sharing = Sharing {
            leads_until: ms(leads_until),
            is_undecided: self.is_undecided,
            vouched: self.other_vouched[head * self.vouched.len() / self.instances.len()],
            life: (self.instances.len() > 1 && self.held != Some(head)).then_some(ms(self.life)),
        };
        let live = (self.now < until).then(|| Live { words: vec![saved; 2], until: ms(until) });
        Order {
            duty,
            epoch,
            sharing: Some(sharing),
            live,
            safe: vec![RED; 2],
            watchdog: ms(self.watchdog),
        }
    }

    fn note_shown(&mut self, _: usize, _: bool) {}

    fn vouch(&mut self, now: Duration, doubted: &BTreeSet<u8>) {
        (0..)
            .zip(&mut self.vouched)
            .filter(|it| !doubted.contains(&it.0))
            .for_each(|it| *it.1 = now);
    }

    fn begin_scan(&mut self, unit: u8) -> Vec<Span> {
        let first = modbus::Place { unit, table: modbus::Table::Input, address: 0 };
        vec![Span { first, count: 1 }; self.reads.into()]
    }

    fn take(&mut self, _: Span, _: &[u16]) {}

    fn trouble(&mut self, _: Option<u8>, _: &str, _: &str) {}
}

pub struct Side {
    pub host: Host,
    /// The device serves each gateway's connections side by side with the other's.
    pub port: Device,
    /// None while the gateway is dead.
    pub cycle: Option<Cycle>,
    connection: u64,
    pub is_paused: bool,
    unheard: Vec<Happening>,
}

#[derive(Clone, Default)]
pub struct Lamp {
    pub aspect: u16,
    /// How much older than usual its values come.
    pub delay: u64,
    pub is_stalled: bool,
    pub shown: u16,
    /// When the last saved tick with each aspect is too old.
    until: [u64; 3],
    /// For how long it has shown a value that was too old.
    pub late: u64,
    /// The side of each write that changed it.
    pub changes: Vec<usize>,
    /// When a write put it out.
    pub falls: Vec<u64>,
}

pub struct Pair {
    map: Map,
    pub now: u64,
    /// How long a value lasts at least, from when it is written.
    pub life: u64,
    pub sides: [Side; 2],
    pub lamps: Vec<Lamp>,
    fed: Vec<u64>,
}

impl Pair {
    /// Each lamp is Green, and is led by the side that `leaders` gives. A new value has 200 ms to spare.
    pub fn new(map: Map, leaders: &[usize]) -> Self {
        Self::with_held(map, leaders, None)
    }

    /// The output of that number holds its last value.
    pub fn with_held(map: Map, leaders: &[usize], held: Option<usize>) -> Self {
        let units = usize::from(map.units);
        let map = Map { writes: 1, heads: (leaders.len() / units) as u16, ..map };
        let timing = cycle(map, held).timing();
        let life = timing.margin().max(timing.rescue()).as_millis() as u64 + 200;
        let sides = [(); 2].map(|()| {
            let instances = vec![Instance::default(); leaders.len()];
            let mut port = Device::default();
            (port.answer, port.accepts_in) = (map.answer, map.answer);
            let [vouched, other_vouched] = [(); 2].map(|()| vec![Duration::ZERO; units]);
            let host = Host {
                life,
                // The longest that a map may declare.
                watchdog: life - map.answer,
                reads: map.reads,
                held,
                instances,
                vouched,
                other_vouched,
                ..Host::default()
            };
            Side {
                host,
                port,
                cycle: Some(cycle(map, held)),
                connection: 0,
                is_paused: false,
                unheard: Vec::new(),
            }
        });
        let lamps = vec![Lamp { aspect: GREEN, ..Lamp::default() }; leaders.len()];
        let mut pair = Self { map, now: 1_000_000, life, sides, lamps, fed: vec![0; units] };
        for (lamp, &side) in leaders.iter().enumerate() {
            pair.take_over(lamp, side);
            pair.relieve(lamp, 1 - side);
        }
        pair.run(2 * life);
        assert!(pair.lamps.iter().all(|lamp| lamp.shown == GREEN));
        pair.lamps.iter_mut().for_each(|lamp| lamp.changes.clear());
        pair
    }

    /// The other side's gateway is not told.
    pub fn take_over(&mut self, lamp: usize, side: usize) {
        self.sides[1 - side].host.instances[lamp].runs = false;
        let new = &mut self.sides[side].host.instances[lamp];
        *new = Instance { runs: true, epoch: self.now, is_relieved: false, ..*new };
        self.save(lamp, side);
    }

    pub fn quicken_watchdog(&mut self, by: u64) {
        self.sides.iter_mut().for_each(|side| side.host.watchdog -= by);
    }

    pub fn slow_watchdog(&mut self, by: u64) {
        self.sides.iter_mut().for_each(|side| side.host.watchdog += by);
    }

    /// The watchdog stays as it is.
    pub fn raise_limit(&mut self, by: u64) {
        self.life += by;
        self.sides.iter_mut().for_each(|side| side.host.life += by);
        self.run(self.timing().margin().as_millis() as u64);
    }

    pub fn timing(&self) -> Timing {
        cycle(self.map, None).timing()
    }

    pub fn relieve(&mut self, lamp: usize, side: usize) {
        self.sides[side].host.instances[lamp].is_relieved = true;
    }

    pub fn restart(&mut self, side: usize) {
        let side = &mut self.sides[side];
        (side.cycle, side.host.is_undecided) = (Some(cycle(self.map, side.host.held)), true);
        side.connection += 1;
    }

    /// A value from before its lead lapsed comes to that side's gateway.
    pub fn hear_late(&mut self, lamp: usize, side: usize, aspect: u16) {
        let instance = &mut self.sides[side].host.instances[lamp];
        (instance.saved, instance.until) = (aspect, self.now + self.life);
    }

    fn save(&mut self, lamp: usize, side: usize) {
        let (instance, lamp) = (&mut self.sides[side].host.instances[lamp], &mut self.lamps[lamp]);
        instance.leads_until = self.now + LEASE;
        if lamp.is_stalled {
            return;
        }
        (instance.saved, instance.until) = (lamp.aspect, self.now + TICK + self.life - lamp.delay);
        lamp.until[usize::from(lamp.aspect)] = instance.until;
    }

    pub fn run(&mut self, time: u64) {
        let heads = usize::from(self.map.heads);
        for _ in 0..time {
            self.now += 1;
            for side in 0..2 {
                for lamp in 0..self.lamps.len() {
                    let is_due = (self.now + 7 * lamp as u64).is_multiple_of(TICK);
                    if is_due && self.sides[side].host.instances[lamp].runs {
                        self.save(lamp, side);
                    }
                }
                if self.now.is_multiple_of(TICK) && !self.sides[side].host.is_deaf {
                    self.sides[side].host.other_vouched = self.sides[1 - side].host.vouched.clone();
                }
                for write in self.sides[side].step(self.now) {
                    let unit = usize::from(write.unit);
                    self.fed[unit] = self.now;
                    for (address, lamp) in
                        (0..).step_by(2).zip(&mut self.lamps[unit * heads..][..heads])
                    {
                        let word = write.word(address).unwrap_or(lamp.shown);
                        lamp.changes.extend((word != lamp.shown).then_some(side));
                        lamp.falls.extend((word != lamp.shown && word == RED).then_some(self.now));
                        lamp.shown = word;
                    }
                }
            }
            let held = self.sides[0].host.held;
            for (number, lamp) in self.lamps.iter_mut().enumerate().filter(|it| held != Some(it.0))
            {
                let has_tripped =
                    self.now >= self.fed[number / heads] + self.sides[0].host.watchdog;
                lamp.shown = if has_tripped { RED } else { lamp.shown };
                let is_too_old = self.now >= lamp.until[usize::from(lamp.shown)];
                lamp.late += u64::from(lamp.shown != RED && is_too_old);
            }
        }
    }
}

impl Side {
    /// Gives the writes that the device has carried out.
    fn step(&mut self, now: u64) -> Vec<Request> {
        let (Self { host, port, cycle, connection, is_paused, unheard }, mut writes) =
            (self, Vec::new());
        host.now = now;
        loop {
            while let Some(happening) = port.next(now) {
                match happening {
                    Happening::CarriedOut(it) => writes.extend(it.is_write().then_some(it)),
                    other => unheard.push(other),
                }
            }
            if *is_paused {
                return writes;
            }
            for happening in unheard.drain(..) {
                let event = match &happening {
                    Happening::Answer(on, frame) if on == connection => Event::Received(frame),
                    Happening::Accepted(on) if on == connection => Event::Connected,
                    _ => continue,
                };
                if let Some(cycle) = cycle {
                    cycle.handle(event, ms(now), host);
                }
            }
            let Some(running) = cycle else { return writes };
            match running.poll(ms(now), host) {
                Action::Connect => {
                    *connection += 1;
                    port.connect(*connection, now);
                }
                Action::Close => *connection += 1,
                Action::Send { frame, .. } => {
                    port.receive(Request::parse(frame, now, *connection));
                    running.handle(Event::Sent, ms(now), host);
                }
                Action::Wait(_) => return writes,
                Action::End => *cycle = None,
            }
        }
    }
}

fn cycle(map: Map, held: Option<usize>) -> Cycle {
    let (mut plan, slots) = (plan(map), u32::from(map.heads).div_ceil(2));
    (plan.blocks[0].slots, plan.timing.slots, plan.timing.writes) = (slots, slots, slots);
    held.into_iter().for_each(|it| plan.heads[it].holds = true);
    Cycle::new(plan, 0)
}
