//! One gateway's cycle between its streams and a device, with a checker for each promise.
//!
//! Each head is two registers that must be equal, and its safe value is 0.

use crate::device::{Device, Fault, Happening, Request};
use modbus::cycle::{Action, Cycle, Event, Head, Image, Live, Order, Plan, Timing};
use modbus::{Place, Span, Table};
use std::collections::BTreeSet;
use std::time::Duration;

pub const RED: u16 = 0;
pub const GREEN: u16 = 1;
pub const YELLOW: u16 = 2;
pub const LEASE: u64 = 100;

pub fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Units are numbered from 0, and all have the same.
#[derive(Clone, Copy, Debug)]
pub struct Map {
    pub units: u8,
    /// A unit with lamps has one at most.
    pub writes: u16,
    /// In each write.
    pub heads: u16,
    pub reads: u16,
    pub holds: bool,
    pub answer: u64,
    pub timeout: u64,
    pub connect_wait: u64,
    pub max_requests: Option<u32>,
    pub period: u64,
    /// With None, it leaves a takeover 200 ms.
    pub watchdog: Option<u64>,
    pub idle: Option<u64>,
}

pub const GATEWAY: Map = Map {
    units: 4,
    writes: 1,
    heads: 1,
    reads: 1,
    holds: false,
    answer: 5,
    timeout: 30,
    connect_wait: 0,
    max_requests: None,
    period: 10,
    watchdog: None,
    idle: None,
};
pub const DEVICE: Map = Map { units: 1, heads: 16, answer: 20, timeout: 60, ..GATEWAY };

impl Map {
    pub fn timing(self) -> Timing {
        let timing = Timing {
            watchdog: Duration::ZERO,
            idle: self.idle.map(ms),
            answer: ms(self.answer),
            timeout: ms(self.timeout),
            connect_wait: ms(self.connect_wait),
            max_requests: self.max_requests,
            period: ms(self.period),
            units: self.units.into(),
            writes: u32::from(self.units) * u32::from(self.writes),
            reads: u32::from(self.units) * u32::from(self.reads),
        };
        let usual = timing.write_gap() + timing.connecting() + ms(200);
        Timing {
            watchdog: if self.holds { ms(0) } else { self.watchdog.map_or(usual, ms) },
            ..timing
        }
    }

    /// What a value must have left to be sent.
    pub fn margin(self) -> u64 {
        let timing = self.timing();
        (if self.holds { timing.under_way() } else { timing.unattended() }).as_millis() as u64
    }
}

pub struct Lamp {
    pub unit: u8,
    pub address: u16,
    /// What its stream saves, unless that is stalled.
    pub aspect: u16,
    pub is_stalled: bool,
    /// How much older than usual its values come. None is older than the one before.
    pub delay: u64,
    newest: u64,
    saved: u16,
    /// When the last saved tick with each aspect is too old.
    until: [u64; 3],
    pub shown: u16,
    /// For how long it has shown a value that was too old, and how often it was put out while its stream ran.
    pub late: u64,
    pub needless_falls: u32,
    /// How often a write or the watchdog has put it out.
    pub falls: u32,
}

impl Lamp {
    fn show(&mut self, aspect: u16) {
        self.falls += u32::from(aspect == RED && self.shown != RED);
        self.shown = aspect;
    }
}

/// What is seen of one unit.
#[derive(Clone, Default)]
pub struct Seen {
    last_scan: Option<u64>,
    last_write: Option<u64>,
    pub scans: u32,
    /// How often its lease has run out.
    pub lapses: u32,
    /// The greatest age of its latest reading, and its longest time with no write.
    pub oldest: u64,
    pub unfed: u64,
}

pub struct Field {
    map: Map,
    pub now: u64,
    /// How long a new value lasts.
    pub life: u64,
    /// Whether the gateway's host does.
    pub leads: bool,
    pub lamps: Vec<Lamp>,
    pub units: Vec<Seen>,
    pub troubles: BTreeSet<String>,
    /// When the present scan began, and its reads so far.
    scan: (u64, u16),
}

impl Image for Field {
    fn order(&mut self, block: usize) -> Order {
        let head = |lamp: &Lamp| {
            let (saved, until) = (lamp.saved, lamp.until[usize::from(lamp.saved)]);
            let first = Place { unit: lamp.unit, table: Table::Holding, address: lamp.address };
            Head {
                span: Span { first, count: 2 },
                live: (self.now < until).then(|| Live { words: vec![saved; 2], until: ms(until) }),
                safe: (!self.map.holds).then(|| vec![RED; 2]),
            }
        };
        let leads_until = if self.leads { Duration::MAX } else { Duration::ZERO };
        Order { leads_until, heads: self.block(block).iter().map(head).collect() }
    }

    fn note_shown(&mut self, block: usize, are_live: &[Option<bool>]) {
        for (lamp, &is_live) in self.block(block).iter().zip(are_live) {
            assert!(
                is_live != Some(false) || lamp.shown == RED,
                "a head is said to be safe, and is not"
            );
        }
    }

    fn has_inputs(&self) -> bool {
        self.map.reads > 0
    }

    fn begin_scan(&mut self, unit: u8) -> Vec<Span> {
        self.scan = (self.now, 0);
        let first = |address| Place { unit, table: Table::Input, address };
        (0..self.map.reads).map(|it| Span { first: first(2 * it), count: 1 }).collect()
    }

    fn take(&mut self, span: Span, words: &[u16]) {
        assert_eq!(words, [2 * self.scan.1], "the scan was given another read's answer");
        self.scan.1 += 1;
        if self.scan.1 == self.map.reads {
            let unit = &mut self.units[usize::from(span.first.unit)];
            (unit.last_scan, unit.scans) = (Some(self.scan.0), unit.scans + 1);
        }
    }

    fn trouble(&mut self, _: Option<u8>, what: &str, _: &str) {
        self.troubles.insert(what.into());
    }
}

pub struct World {
    pub cycle: Cycle,
    pub field: Field,
    pub device: Device,
    /// All that the gateway has sent.
    pub sent: Vec<Request>,
    /// The number of the last connection, and whether the gateway still has it.
    pub connection: u64,
    pub is_connected: bool,
    requests: u32,
    pub is_paused: bool,
    /// How much later than it is due a time-out ends.
    pub timer_delay: u64,
    pub has_ended: bool,
    unheard: Vec<Happening>,
}

impl World {
    /// All is Green, and has been running for a while. A new value has 200 ms to spare.
    pub fn new(map: Map) -> Self {
        let mut world = Self::cold(map, 200);
        world.run(2 * map.margin() + LEASE);
        assert!(world.field.lamps.iter().all(|lamp| lamp.shown == GREEN));
        world.sent.clear();
        world
    }

    pub fn cold(map: Map, spare: u64) -> Self {
        let lamp = |(unit, address)| Lamp {
            unit,
            address,
            aspect: GREEN,
            is_stalled: false,
            delay: 0,
            newest: 0,
            saved: RED,
            until: [0; 3],
            shown: RED,
            late: 0,
            needless_falls: 0,
            falls: 0,
        };
        let addresses =
            || (0..map.writes).flat_map(|it| (0..map.heads).map(move |at| 200 * it + 2 * at));
        let field = Field {
            map,
            now: 1_000_000,
            life: map.margin() + spare,
            leads: true,
            lamps: (0..map.units)
                .flat_map(|unit| addresses().map(move |it| (unit, it)))
                .map(lamp)
                .collect(),
            units: vec![Seen::default(); map.units.into()],
            troubles: BTreeSet::new(),
            scan: (0, 0),
        };
        let mut device = Device::default();
        (device.answer, device.accepts_in, device.own_timeout) =
            (map.answer, map.answer, map.timeout);
        (device.connect_wait, device.max_requests) = (map.connect_wait, map.max_requests);
        let (sent, connection, is_connected, is_paused, has_ended, unheard) = Default::default();
        let cycle = Cycle::new(plan(map), 65_000);
        Self {
            cycle,
            field,
            device,
            sent,
            connection,
            is_connected,
            requests: 0,
            timer_delay: 0,
            is_paused,
            has_ended,
            unheard,
        }
    }

    /// Kills the gateway, and starts another.
    pub fn restart(&mut self) {
        self.cycle = Cycle::new(plan(self.field.map), 7);
        (self.is_connected, self.has_ended) = (false, false);
    }

    pub fn each_lamp(&mut self, change: impl FnMut(&mut Lamp)) {
        self.field.lamps.iter_mut().for_each(change);
    }

    pub fn shown(&self) -> Vec<u16> {
        self.field.lamps.iter().map(|lamp| lamp.shown).collect()
    }

    pub fn misbehave(&mut self, choose: impl FnMut(&Request) -> Option<Fault> + 'static) {
        self.device.faults = Some(Box::new(choose));
    }

    /// Stalls all streams until their values are too old.
    pub fn stall(&mut self) {
        self.each_lamp(|lamp| lamp.is_stalled = true);
        self.run(self.field.life + 1);
    }

    /// For how long the lamps of these units have outlasted their values, at worst.
    pub fn lateness(&self, is_meant: impl Fn(u8) -> bool) -> u64 {
        let lamps = self.field.lamps.iter().filter(|lamp| is_meant(lamp.unit));
        lamps.map(|lamp| lamp.late).max().unwrap_or(0)
    }

    pub fn run_until(&mut self, is_met: impl Fn(&Self) -> bool) -> u64 {
        let began = self.field.now;
        while !is_met(self) {
            assert!(self.field.now < began + 200_000, "it never happened");
            self.run(1);
        }
        self.field.now - began
    }

    pub fn run(&mut self, time: u64) {
        for _ in 0..time {
            self.field.tick();
            self.deliver();
            while !self.is_paused && !self.has_ended && self.act() {
                self.deliver();
            }
            let now = self.field.now;
            self.each_lamp(|lamp| {
                lamp.late +=
                    u64::from(lamp.shown != RED && now >= lamp.until[usize::from(lamp.shown)]);
            });
        }
    }

    fn deliver(&mut self) {
        while let Some(happening) = self.device.next(self.field.now) {
            match happening {
                Happening::CarriedOut(request) => self.field.carry_out(&request),
                other => self.unheard.push(other),
            }
        }
        let heard = if self.is_paused { 0 } else { self.unheard.len() };
        for happening in self.unheard.drain(..heard) {
            let (connection, event) = match &happening {
                Happening::Answer(connection, frame) => (connection, Event::Received(frame)),
                Happening::Accepted(connection) => (connection, Event::Connected),
                Happening::Closed(connection) => (connection, Event::Closed("it was closed")),
                Happening::CarriedOut(_) => continue,
            };
            if self.is_connected && *connection == self.connection {
                self.is_connected = !matches!(event, Event::Closed(_));
                self.cycle.handle(event, ms(self.field.now), &mut self.field);
            }
        }
    }

    /// Returns false once the gateway waits.
    fn act(&mut self) -> bool {
        let now = self.field.now;
        if self.cycle.is_overdue(ms(now)) && !self.cycle.is_overdue(ms(now - self.timer_delay)) {
            return false;
        }
        match self.cycle.poll(ms(now), &mut self.field) {
            Action::Connect => {
                (self.connection, self.is_connected) = (self.connection + 1, true);
                self.requests = 0;
                self.device.connect(self.connection, now);
            }
            Action::Close => self.is_connected = false,
            Action::Send { frame, by } => {
                assert!(self.is_connected && by.is_none_or(|by| by > ms(now)));
                let request = Request::parse(frame, now, self.connection);
                self.field.judge_sent(&request, by);
                self.cycle.handle(Event::Sent, ms(now), &mut self.field);
                self.requests += 1;
                let most = self.field.map.max_requests;
                assert!(most.is_none_or(|it| self.requests <= it), "{request:?} is one too many");
                self.sent.push(request.clone());
                self.device.receive(request);
            }
            Action::Wait(until) => {
                assert!(until > ms(now), "the gateway would spin");
                return false;
            }
            Action::End => self.has_ended = true,
        }
        true
    }
}

impl Field {
    fn block(&self, number: usize) -> &[Lamp] {
        self.lamps.chunks(self.map.heads.into()).nth(number).unwrap()
    }

    /// As the other host's gateway does while it leads.
    pub fn write_from_elsewhere(&mut self) {
        self.lamps.iter_mut().for_each(|lamp| lamp.show(lamp.saved));
        self.units.iter_mut().for_each(|unit| unit.last_write = Some(self.now));
    }

    fn tick(&mut self) {
        self.now += 1;
        for lamp in self.lamps.iter_mut().filter(|lamp| !lamp.is_stalled) {
            lamp.saved = lamp.aspect;
            lamp.newest = lamp.newest.max(self.now - lamp.delay);
            lamp.until[usize::from(lamp.saved)] = lamp.newest + self.life;
        }
        let watchdog = self.map.timing().watchdog.as_millis() as u64;
        for lamp in self.lamps.iter_mut().filter(|_| watchdog > 0) {
            let fed = self.units[usize::from(lamp.unit)].last_write;
            if fed.is_some_and(|at| self.now >= at + watchdog) {
                lamp.show(RED);
            }
        }
        for unit in &mut self.units {
            unit.lapses += u32::from(unit.last_scan == Some(self.now - LEASE - 1));
            unit.oldest = unit.oldest.max(unit.last_scan.map_or(0, |began| self.now - began));
            unit.unfed = unit.unfed.max(unit.last_write.map_or(0, |at| self.now - at));
        }
    }

    /// These hold whatever the device does.
    fn judge_sent(&mut self, request: &Request, by: Option<Duration>) {
        let mut words = 0;
        for lamp in self.lamps.iter_mut().filter(|lamp| lamp.unit == request.unit) {
            let Some(word) = request.word(lamp.address) else {
                assert!(!request.is_write() || self.map.holds, "{request:?} leaves a lamp out");
                continue;
            };
            assert_eq!(request.word(lamp.address + 1), Some(word), "{request:?} tears a head");
            assert!(self.leads, "{request:?} writes another gateway's lamp");
            let until = lamp.until[usize::from(word)];
            if word != RED || self.map.holds {
                let margin = self.map.margin();
                assert!(word == lamp.saved, "{request:?} is not due");
                assert!(
                    by.is_some_and(|by| by + ms(margin) <= ms(until)),
                    "{request:?} is too old"
                );
            }
            lamp.needless_falls += u32::from(word != lamp.saved && !lamp.is_stalled);
            words += 2;
        }
        assert_eq!(words, request.words.len(), "{request:?} writes what is not mapped");
    }

    fn carry_out(&mut self, request: &Request) {
        if request.is_write() {
            self.units[usize::from(request.unit)].last_write = Some(self.now);
        }
        for lamp in self.lamps.iter_mut().filter(|lamp| lamp.unit == request.unit) {
            lamp.show(request.word(lamp.address).unwrap_or(lamp.shown));
        }
    }
}

fn plan(map: Map) -> Plan {
    assert!(map.holds || map.writes <= 1);
    let blocks = (0..map.units).flat_map(|unit| vec![unit; map.writes.into()]).collect();
    let scans = (0..map.units).filter(|_| map.reads > 0).collect();
    Plan { timing: map.timing(), blocks, scans, has_single_writes: false }
}
