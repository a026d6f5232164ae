//! A zone in virtual time, which checks every word of its nodes against all earlier ones.

use super::disk::Disk;
use super::wires::{End, Wires};
use crate::{
    Address, Claim, Event, Limits, MemoryStore, Recorder, RecorderPhase, Reply, Request, SEATS,
    Tuning, Writer, recover,
};
use port::Port;
use std::array::from_fn;
use std::time::Duration;

pub const STEP: Duration = Duration::from_millis(4);
pub const STEPS_PER_TRIGGER: usize = 5;

/// A payload begins with a number that no other has.
pub const NAME_BYTES: usize = 8;

#[derive(Clone, Default)]
pub struct Cell {
    /// What its writer last showed.
    pub shown: Vec<u8>,
    /// What its reader would sample, and how often that has changed.
    visible: Vec<u8>,
    version: u32,
}

impl Cell {
    pub fn deliver(&mut self, sample: &[u8]) {
        if self.visible != sample {
            (self.visible, self.version) = (sample.to_vec(), self.version + 1);
        }
    }
}

/// One boot's view of the cells.
struct View<'a> {
    end: End,
    seen: &'a mut [u32],
    wires: &'a Wires,
    cells: &'a mut [Cell],
    writes: &'a mut Vec<(usize, Vec<u8>)>,
    /// A cell that changes only after the first look at it.
    late: std::cell::Cell<Option<usize>>,
}

impl Port for View<'_> {
    fn changed(&self, cell: usize) -> bool {
        if self.late.get() == Some(cell) {
            self.late.set(None);
            return false;
        }
        self.seen[cell] != self.cells[cell].version
    }

    fn sample(&mut self, cell: usize) -> Option<&[u8]> {
        assert_eq!(self.wires.cells[cell].to, self.end);
        self.seen[cell] = self.cells[cell].version;
        Some(&self.cells[cell].visible)
    }

    fn show(&mut self, cell: usize, payload: &[u8]) {
        let wire = self.wires.cells[cell];
        assert!(wire.from == self.end && payload.len() <= wire.bytes);
        if self.cells[cell].shown != payload {
            self.cells[cell].shown = payload.to_vec();
            self.writes.push((cell, payload.to_vec()));
        }
    }
}

pub struct Controller {
    pub log: usize,
    /// Its place among the writers.
    place: usize,
    pub writer: Writer,
    pub events: Vec<Event>,
    seen: Vec<u32>,
    replay_from: u64,
    committed_at_boot: usize,
}

pub struct Process {
    pub recorder: Recorder,
    seen: Vec<u32>,
    /// What any recorder had served of each log when this one started.
    served_at_boot: Vec<u64>,
    checked: Vec<u64>,
}

#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub enum Message {
    Request(Request),
    Reply(Reply),
}

impl Message {
    /// Its sender's and its receiver's.
    pub fn zones(&self) -> [u32; 2] {
        self.ends().map(|it| it.zone)
    }

    pub fn seats(&self) -> [usize; 2] {
        self.ends().map(|it| it.seat.into())
    }

    fn ends(&self) -> [Address; 2] {
        match self {
            Self::Request(Request { route, .. }) => [route.from, route.to],
            Self::Reply(Reply { route, .. }) => [route.to, route.from],
        }
    }
}

/// What each controller appends at a trigger, as far as it has room.
#[derive(Clone, Copy)]
pub struct Load {
    pub entries: usize,
    pub bytes: usize,
    /// The most entries that a replay takes.
    pub replay: u64,
}

pub struct Zone {
    pub wires: Wires,
    pub tuning: Tuning,
    pub load: Load,
    pub cells: Vec<Cell>,
    /// Every write of a cell, in order.
    pub writes: Vec<(usize, Vec<u8>)>,
    pub messages: Vec<Message>,
    pub controllers: Vec<Option<Controller>>,
    pub processes: [Option<Process>; SEATS],
    pub disks: [Disk; SEATS],
    /// Nothing passes from the first of a pair to the second.
    pub cuts: Vec<(End, End)>,
    /// Whether the first log's entries reach each recorder in the middle of its steps.
    pub entries_are_late: bool,
    pub now: Duration,
    /// What the recorders show as their clock.
    pub clock: Option<i64>,
    /// By log: the name of each entry that was called committed.
    pub committed: Vec<Vec<Option<[u8; NAME_BYTES]>>>,
    writers_claims: Vec<Claim>,
    served: Vec<u64>,
    /// Whether a controller's boot is told how many entries were committed before it.
    pub witnessed: bool,
    /// Supplies nonces and the entries' names.
    counter: u64,
}

impl Zone {
    /// A new run, in which nothing has started.
    pub fn stopped(logs: usize, run_cells: usize, limits: Limits) -> Self {
        Self::wired(Wires::new(logs, run_cells, limits))
    }

    pub fn wired(wires: Wires) -> Self {
        let (logs, writers) = (wires.recorders[0].logs.len(), wires.writers.len());
        Self {
            tuning: Tuning::default(),
            load: Load { entries: 1, bytes: 20, replay: 10 },
            cells: vec![Cell::default(); wires.cells.len()],
            wires,
            writes: Vec::new(),
            messages: Vec::new(),
            controllers: (0..writers).map(|_| None).collect(),
            processes: Default::default(),
            disks: from_fn(|_| Disk::holding(MemoryStore::whole())),
            cuts: Vec::new(),
            entries_are_late: false,
            now: Duration::ZERO,
            clock: None,
            committed: vec![Vec::new(); logs],
            writers_claims: vec![Claim::default(); logs],
            served: vec![0; logs],
            witnessed: false,
            counter: 0,
        }
    }

    /// A zone that has run for a few triggers.
    pub fn running(logs: usize, run_cells: usize) -> Self {
        let mut zone = Self::stopped(logs, run_cells, Limits::default());
        (0..SEATS).for_each(|seat| zone.boot_recorder(seat));
        (0..logs).for_each(|log| drop(zone.boot_controller(log)));
        zone.run(20);
        zone
    }

    /// A number that was not drawn before. They come in no order.
    pub fn fresh(&mut self) -> u64 {
        self.counter += 1;
        self.counter.wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }

    /// All that writers have known to be committed.
    pub fn claim(&self, log: usize) -> Claim {
        self.writers_claims[log]
    }

    /// Returns the boot that this one replaces.
    pub fn boot_controller(&mut self, place: usize) -> Option<Controller> {
        let log = place % self.committed.len();
        let nonce = self.fresh();
        let known = if self.witnessed { self.claim(log) } else { Claim::default() };
        self.controllers[place].replace(Controller {
            log,
            place,
            writer: Writer::new(&self.wires.writers[place], nonce, known),
            events: Vec::new(),
            seen: self.cells.iter().map(|cell| cell.version).collect(),
            replay_from: 0,
            committed_at_boot: self.committed[log].len(),
        })
    }

    /// All homes are on one host, and all standbys on another.
    pub fn boot_recorder(&mut self, seat: usize) {
        let nonce = self.fresh();
        let wiring = &self.wires.recorders[seat];
        let recorder = Recorder::new(wiring, self.tuning, nonce, &mut self.disks[seat]).unwrap();
        self.processes[seat] = Some(Process {
            recorder: recorder.among(wiring, |_, instance| instance as u32),
            seen: self.cells.iter().map(|cell| cell.version).collect(),
            served_at_boot: self.served.clone(),
            checked: vec![0; self.served.len()],
        });
    }

    /// Lets the recorders vouch for less than was served, as ones on three old disks would.
    pub fn forget_served(&mut self) {
        self.served.fill(0);
        self.processes.iter_mut().flatten().for_each(|it| it.served_at_boot.fill(0));
    }

    pub fn writer(&self, log: usize) -> &Writer {
        &self.controllers[log].as_ref().unwrap().writer
    }

    pub fn recorder(&self, seat: usize) -> &Recorder {
        &self.processes[seat].as_ref().unwrap().recorder
    }

    pub fn is_serving(&self, seat: usize) -> bool {
        self.processes[seat].is_some() && self.recorder(seat).phase() == RecorderPhase::Serving
    }

    /// Runs with a medium and a network that lose nothing but what is cut.
    pub fn run(&mut self, triggers: usize) {
        for _ in 0..triggers {
            (0..self.controllers.len()).for_each(|log| self.trigger(log));
            for _ in 0..STEPS_PER_TRIGGER {
                self.refresh(|| true);
                std::mem::take(&mut self.messages).into_iter().for_each(|sent| self.deliver(sent));
                (0..SEATS).for_each(|seat| self.step(seat));
                self.now += STEP;
            }
            self.copy_archives();
            self.refresh(|| true);
        }
    }

    /// Returns how many triggers it took.
    #[track_caller]
    pub fn run_until(&mut self, most: usize, done: impl Fn(&Self) -> bool) -> usize {
        let taken = (1..=most).find(|_| {
            self.run(1);
            done(self)
        });
        taken.expect("the zone is stuck")
    }

    pub fn refresh(&mut self, mut arrives: impl FnMut() -> bool) {
        for (cell, wire) in self.cells.iter_mut().zip(&self.wires.cells) {
            if cell.shown != cell.visible && !self.cuts.contains(&(wire.from, wire.to)) && arrives()
            {
                cell.deliver(&cell.shown.clone());
            }
        }
    }

    /// As stores do by themselves.
    pub fn copy_archives(&mut self) {
        for pair in [[0, 1], [1, 2], [2, 0], [1, 0], [2, 1], [0, 2]] {
            let [to, from] = self.disks.get_disjoint_mut(pair).unwrap();
            to.store.copy_archive_of(&from.store);
        }
    }

    pub fn deliver(&mut self, message: Message) {
        let [from, to] = message.seats();
        let cut = self.cuts.contains(&(End::Recorder(from), End::Recorder(to)));
        let Some(Process { recorder, .. }) = self.processes[to].as_mut().filter(|_| !cut) else {
            return;
        };
        match message {
            Message::Reply(reply) => recorder.receive(reply),
            Message::Request(request) => {
                let reply = recorder.answer(&mut self.disks[to], &request).unwrap_or_default();
                self.messages.extend(reply.map(Message::Reply));
            }
        }
    }

    pub fn trigger(&mut self, log: usize) {
        if let Some(mut controller) = self.controllers[log].take() {
            self.trigger_boot(&mut controller);
            self.controllers[log] = Some(controller);
        }
    }

    pub fn trigger_boot(&mut self, controller: &mut Controller) {
        let Controller { log, place, writer, events, seen, replay_from, committed_at_boot } =
            controller;
        let names: Vec<_> = (0..self.load.entries).map(|_| self.fresh()).collect();
        let (wires, cells, writes) = (&self.wires, &mut self.cells[..], &mut self.writes);
        let mut port =
            View { end: End::Writer(*place), seen, wires, cells, writes, late: None.into() };
        let event = writer.sample(&mut port);
        events.extend(event);
        self.writers_claims[*log] = self.writers_claims[*log].raised(writer.claim());
        if event == Some(Event::Started) {
            assert!(writer.len() >= *committed_at_boot as u64, "committed entries are lost");
            *replay_from = writer.replay().last().map_or(0, |(_, entry)| entry.replay_from);
            assert!(writer.replay().map(|(index, _)| index).eq(*replay_from..writer.len()));
        }
        for (index, entry) in writer.replay().filter(|(index, _)| *index < writer.committed()) {
            claim(&mut self.committed[*log], index, entry.payload);
        }
        for name in names.into_iter().take(writer.room()) {
            if writer.len() - *replay_from >= self.load.replay {
                *replay_from = writer.len() - self.load.replay / 2;
            }
            let mut payload = name.to_le_bytes().to_vec();
            payload.resize(self.load.bytes, 0xff);
            writer.append(&payload, *replay_from);
        }
        writer.show(&mut port);
    }

    pub fn step(&mut self, seat: usize) {
        let Some(Process { recorder, seen, served_at_boot, checked }) = &mut self.processes[seat]
        else {
            return;
        };
        let (wires, cells, writes) = (&self.wires, &mut self.cells[..], &mut self.writes);
        let late =
            self.entries_are_late.then(|| wires.recorders[seat].logs[0].entries.start).into();
        let mut port = View { end: End::Recorder(seat), seen, wires, cells, writes, late };
        let requests =
            recorder.step_with_clock(&mut port, &mut self.disks[seat], self.now, |_| self.clock);
        self.messages.extend(requests.into_iter().flatten().map(Message::Request));
        for log in 0..self.served.len() {
            let Some(length) = recorder.servable(log) else {
                checked[log] *= u64::from(self.disks[seat].set_aside == 0);
                continue;
            };
            assert!(length >= checked[log], "a recorder serves less than it did");
            assert!(length >= served_at_boot[log] || !recorder.vouches(log), "saved has fallen");
            for index in std::mem::replace(&mut checked[log], length)..length {
                let entry = &self.disks[seat].store.entries(log)[index as usize];
                claim(&mut self.committed[log], index, &entry.payload);
            }
            self.served[log] = self.served[log].max(length);
        }
    }

    /// Stops every node, recovers, and reads each log as a client would.
    pub fn recover(&mut self) -> Vec<u64> {
        self.processes = Default::default();
        self.controllers.fill_with(|| None);
        self.copy_archives();
        let nonce = self.fresh();
        let claims: Vec<_> = (0..self.committed.len()).map(|log| self.claim(log)).collect();
        let lengths = recover(self.disks.each_mut(), &claims, nonce).unwrap();
        for (log, &length) in lengths.iter().enumerate() {
            assert!(length >= self.committed[log].len() as u64, "committed entries are lost");
            for disk in &self.disks {
                for (index, entry) in (0..).zip(&disk.store.entries(log)[..length as usize]) {
                    claim(&mut self.committed[log], index, &entry.payload);
                }
            }
        }
        self.served.clone_from(&lengths);
        lengths
    }
}

fn claim(committed: &mut Vec<Option<[u8; NAME_BYTES]>>, index: u64, payload: &[u8]) {
    let (index, name) = (index as usize, *payload.first_chunk().unwrap());
    committed.resize(committed.len().max(index + 1), None);
    assert_eq!(*committed[index].get_or_insert(name), name, "committed entry {index} has changed");
}
