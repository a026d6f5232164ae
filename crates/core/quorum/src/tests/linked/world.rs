//! Three linked zones of real recorders and writers, and a smallest model that runs on them.
//!
//! ```text
//!   zone 0: sensor --> relay --> zone 1: saver --> zone 2: saver
//! ```
//!
//! Entry k of every log is the sensor's value at tick k, and no two latches give the same. The sensor
//! passes on what is committed, and the others whatever they have heard, logged or not.

use crate::tests::even_fork::is_even_fork;
use crate::tests::wires::{End, Wires};
use crate::tests::zone::Message;
use crate::{
    Audit, Auditor, Claim, Done, Entry, Epoch, EraTag, Event, Finding, Findings, Limits, LogEnd,
    Machine, MemoryStore, Recorder, RecorderPhase, Replay, SEATS, Step, Store, Tuning, Writer,
    WriterPhase,
};
use port::Port;
use rustc_hash::FxHashMap;
use std::cell::{Cell, RefCell};
use std::iter::successors;
use std::sync::{Arc, Mutex};
use std::time::Duration;

pub const ZONES: usize = 3;
/// The zone and the log of each controller. Each feeds the next.
pub const CONTROLLERS: [(usize, usize); 4] = [(0, 0), (0, 1), (1, 0), (2, 0)];
pub const ROUND: Duration = Duration::from_millis(25);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Harm {
    /// One era has two values for a tick.
    TwoHistories,
    /// One log goes on from one history into another.
    Spliced,
    /// A committed entry has changed or gone, with at most one disk of each zone put back.
    Lost,
    Refused,
    /// A recorder sees a sign of two histories where there has only ever been one.
    Doubted,
    /// Recorders that served have been closed, or their writer has had to start again, for nothing.
    Stopped,
    Stuck,
}

/// No log may be longer than the sensor's, or have other values.
struct Values;

impl Auditor for Values {
    fn summarize(&self, _: usize, replay: &[Entry], _: &[Entry]) -> Vec<u8> {
        AUDITOR_CALLS.set(AUDITOR_CALLS.get() + 1);
        replay.last().map_or(0, |last| last.replay_from + 1).to_le_bytes().into()
    }

    fn tally(&self, summary: &[u8]) -> u64 {
        u64::from_le_bytes(*summary.first_chunk().unwrap())
    }

    fn count(&self, zones: &[Vec<LogEnd>], is_due: bool) -> Findings {
        AUDITOR_CALLS.set(AUDITOR_CALLS.get() + 1);
        let length = |log: &LogEnd| u64::from_le_bytes(*log.summary.first_chunk().unwrap());
        let used = zones.iter().flatten().skip(1).map(length).max().unwrap();
        let sensor = |length: u64| Vec::from_iter((length < used).then_some(0));
        let logged = length(&zones[0][0]);
        let (old, doubted) = (sensor(logged), sensor(logged - zones[0][0].unproven));
        REPLAYS.set(REPLAYS.get() + usize::from(old.is_empty() && (is_due || !doubted.is_empty())));
        // The first zone has the sensor, and is told how many there are.
        let briefs = (0..zones.len()).map(|zone| vec![zones.len() as u8; usize::from(zone == 0)]);
        Findings { old, doubted, briefs: briefs.collect() }
    }

    fn replay(&self, brief: &[u8], logs: &[Vec<Entry>]) -> Box<dyn Replay> {
        let last = Vec::from_iter(logs.iter().map(|it| it.last().map_or(0, value)));
        let untold = 1..brief.first().map_or(0, |&it| it.into());
        Box::new(Replayed { sensor: brief.first().map(|_| last[0]), last, untold })
    }
}

/// The last value of each log of a zone, and of the sensor's.
#[derive(Clone)]
struct Replayed {
    last: Vec<u64>,
    sensor: Option<u64>,
    untold: std::ops::Range<usize>,
}

impl Replay for Replayed {
    fn go_on(&mut self, parcels: &[Vec<u8>]) -> Step {
        let told = parcels.first().map(|it| u64::from_le_bytes(*it.first_chunk().unwrap()));
        self.sensor = self.sensor.or(told);
        let finding = match self.sensor.map(history_of) {
            None => Finding::Short(vec![0]),
            Some(it) if self.last.iter().all(|&last| it.starts_with(&history_of(last))) => {
                Finding::Confirmed
            }
            Some(_) => Finding::Differs(vec![0]),
        };
        let parcels = self.untold.by_ref().map(|zone| (zone, self.last[0].to_le_bytes().into()));
        Step { parcels: parcels.collect(), finding }
    }

    fn copy(&self) -> Box<dyn Replay> {
        Box::new(self.clone())
    }
}

thread_local! {
    /// For summaries and counts.
    pub static AUDITOR_CALLS: Cell<usize> = const { Cell::new(0) };
    pub static REPLAYS: Cell<usize> = const { Cell::new(0) };
    /// For each value, the one that its sensor had at the tick before, or 0. So a value names a history.
    static LATCHED_AFTER: RefCell<FxHashMap<u64, u64>> = RefCell::default();
}

fn latched_after(value: u64) -> Option<u64> {
    LATCHED_AFTER.with_borrow(|values| values.get(&value).copied())
}

/// The sensor's values up to and including `last`.
fn history_of(last: u64) -> Vec<u64> {
    let values = successors(Some(last), |&it| latched_after(it)).take_while(|&it| it != 0);
    let mut values = Vec::from_iter(values);
    values.reverse();
    values
}

struct Cells<'a> {
    visible: &'a [Vec<u8>],
    shown: &'a mut Vec<(usize, Vec<u8>)>,
}

impl Port for Cells<'_> {
    fn changed(&self, _: usize) -> bool {
        true
    }

    fn sample(&mut self, cell: usize) -> Option<&[u8]> {
        Some(&self.visible[cell])
    }

    fn show(&mut self, cell: usize, payload: &[u8]) {
        self.shown.push((cell, payload.into()));
    }
}

#[derive(Clone)]
pub struct Controller {
    pub writer: Writer,
    /// The values that it has, from its log or from the controller before it.
    values: Vec<u64>,
}

#[derive(Clone)]
pub struct Zone {
    pub wires: Wires,
    pub recorders: [Option<Recorder>; SEATS],
    pub disks: [MemoryStore; SEATS],
    pub machines: [Machine; SEATS],
    /// The seat whose host stays down.
    pub dead: Option<usize>,
    /// How far each recorder's clock is behind the world's.
    pub slept: [Duration; SEATS],
    /// What each cell's writer last showed, and what its reader sees.
    shown: Vec<Vec<u8>>,
    visible: Vec<Vec<u8>>,
}

/// What a controller shows the next.
#[derive(Clone)]
pub struct Rows {
    era: EraTag,
    from: usize,
    values: Vec<u64>,
}

type Shared<T> = Arc<Mutex<Option<T>>>;

pub struct Image {
    at: Duration,
    zones: [Zone; ZONES],
    controllers: [Option<Controller>; CONTROLLERS.len()],
}

#[derive(Clone)]
pub struct World {
    pub zones: [Zone; ZONES],
    pub controllers: [Option<Controller>; CONTROLLERS.len()],
    pub messages: Vec<Message>,
    /// Every sample that was ever shown, with its zone and cell, and every set of rows.
    pub samples: Vec<(usize, usize, Vec<u8>)>,
    pub rows: Vec<Rows>,
    pub now: Duration,
    /// For the recorders that boot from now on.
    pub tuning: Tuning,
    /// Likewise: how far their calendars are ahead.
    pub calendar_ms: u64,
    /// Whether committed entries must stay for good, and not only within their era.
    pub is_sound: bool,
    /// Whether memory is put back, so that even one era may have two histories until that is found.
    pub has_images: bool,
    pub may_doubt: bool,
    /// Whether a round carries the cells between recorders.
    pub carries_receipts: bool,
    /// The values of each era, and how many of them each controller has committed at most.
    histories: FxHashMap<EraTag, Vec<u64>>,
    pub saved: Vec<u64>,
    pub committed: [usize; CONTROLLERS.len()],
    fresh: u64,
    /// For the recorders that boot from now on: each of their jobs takes one of these numbers of rounds.
    pub job_rounds: &'static [u32],
    /// When each job ends, and the boot that it is for.
    jobs: Vec<(Duration, u64, Shared<Done>)>,
}

fn value(entry: &Entry) -> u64 {
    u64::from_le_bytes(*entry.payload.first_chunk().unwrap())
}

fn extend(history: &mut Vec<u64>, values: &[u64]) -> bool {
    let agrees = history.iter().zip(values).all(|(a, b)| a == b);
    history.extend(values.iter().skip(history.len()));
    agrees
}

impl Zone {
    fn new(number: usize) -> Self {
        let logs = CONTROLLERS.iter().filter(|it| it.0 == number).count();
        let mut wires = Wires::new(logs, 1, Limits { tail_entries: 4, ..Limits::default() });
        for wiring in &mut wires.recorders {
            (wiring.zone, wiring.linked) = (number as u32, (0..ZONES as u32).collect());
            wiring.zones = ZONES as u32;
        }
        let cells = vec![Vec::new(); wires.cells.len()];
        Self {
            wires,
            recorders: Default::default(),
            disks: std::array::from_fn(|_| MemoryStore::whole()),
            machines: Default::default(),
            dead: None,
            slept: Default::default(),
            shown: cells.clone(),
            visible: cells,
        }
    }

    pub fn phase(&self, seat: usize) -> Option<RecorderPhase> {
        self.recorders[seat].as_ref().map(Recorder::phase)
    }

    pub fn era(&self, seat: usize) -> Option<Epoch> {
        self.recorders[seat].as_ref()?.era()
    }

    /// Carries each cell for which `arrives` says so.
    pub fn refresh(&mut self, mut arrives: impl FnMut(End, End) -> bool) {
        for ((visible, shown), wire) in
            self.visible.iter_mut().zip(&self.shown).zip(&self.wires.cells)
        {
            if visible != shown && arrives(wire.from, wire.to) {
                visible.clone_from(shown);
            }
        }
    }

    pub fn wipe_cells(&mut self) {
        self.shown.iter_mut().chain(&mut self.visible).for_each(Vec::clear);
    }
}

impl World {
    /// A new run, in which nothing has started.
    pub fn new() -> Self {
        Self {
            zones: std::array::from_fn(Zone::new),
            controllers: Default::default(),
            messages: Vec::new(),
            samples: Vec::new(),
            rows: Vec::new(),
            now: Duration::ZERO,
            tuning: Tuning { reply_bytes: 200, ..Tuning::default() },
            calendar_ms: 0,
            is_sound: true,
            has_images: false,
            may_doubt: true,
            carries_receipts: true,
            histories: Default::default(),
            saved: Vec::new(),
            committed: Default::default(),
            fresh: 0,
            job_rounds: &[],
            jobs: Vec::new(),
        }
    }

    fn fresh(&mut self) -> u64 {
        self.fresh += 1;
        self.fresh.wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }

    /// For the recorders that boot from now on, zone 0 is linked to no other.
    pub fn unlink(&mut self) {
        for (number, zone) in self.zones.iter_mut().enumerate() {
            let linked = if number == 0 { 0..1 } else { 1..ZONES as u32 };
            zone.wires.recorders.iter_mut().for_each(|it| it.linked = linked.clone().collect());
        }
    }

    pub fn boot_recorder(&mut self, zone: usize, seat: usize) {
        let (nonce, zone) = (self.fresh(), &mut self.zones[zone]);
        let tuning = self.tuning;
        let recorder =
            Recorder::new(&zone.wires.recorders[seat], tuning, nonce, &mut zone.disks[seat]);
        let recorder =
            recorder.unwrap().on(zone.machines[seat]).auditing(Audit::by(Values), self.calendar_ms);
        zone.recorders[seat] =
            Some(if self.job_rounds.is_empty() { recorder } else { recorder.with_helper() });
    }

    /// Restarts a recorder whose host remembers the disk that it leaves.
    pub fn continue_recorder(&mut self, zone: usize, seat: usize) {
        let was_current =
            self.zones[zone].recorders[seat].as_ref().is_some_and(Recorder::is_current);
        if was_current {
            self.boot_recorder(zone, seat);
            let recorder = &mut self.zones[zone].recorders[seat];
            *recorder = recorder.take().map(Recorder::continuing);
        }
    }

    pub fn kill_host(&mut self, zone: usize, seat: usize) {
        (self.zones[zone].dead, self.zones[zone].recorders[seat]) = (Some(seat), None);
    }

    /// It knows nothing of the boots before it.
    pub fn boot_controller(&mut self, at: usize) {
        let (nonce, (zone, log)) = (self.fresh(), CONTROLLERS[at]);
        let writer = Writer::new(&self.zones[zone].wires.writers[log], nonce, Claim::default());
        self.controllers[at] = Some(Controller { writer, values: Vec::new() });
    }

    pub fn boot_the_stopped(&mut self) {
        for (zone, seat) in recorders() {
            if self.zones[zone].recorders[seat].is_none() && self.zones[zone].dead != Some(seat) {
                self.boot_recorder(zone, seat);
            }
        }
        for at in 0..CONTROLLERS.len() {
            if self.controllers[at].is_none() {
                self.boot_controller(at);
            }
        }
    }

    /// Ends every process of a zone, and empties its cells.
    pub fn cut_power(&mut self, zone: usize) {
        self.zones[zone].recorders = Default::default();
        self.zones[zone].wipe_cells();
        let own = self.controllers.iter_mut().zip(CONTROLLERS).filter(|(_, it)| it.0 == zone);
        own.for_each(|(controller, _)| *controller = None);
    }

    /// The memory and the disks of every node, as images of their hosts would have them.
    pub fn image(&self) -> Image {
        Image { at: self.now, zones: self.zones.clone(), controllers: self.controllers.clone() }
    }

    pub fn roll_back_recorder(&mut self, zone: usize, seat: usize, image: &Image) {
        let (own, then) = (&mut self.zones[zone], &image.zones[zone]);
        own.recorders[seat].clone_from(&then.recorders[seat]);
        own.disks[seat].clone_from(&then.disks[seat]);
        own.slept[seat] = then.slept[seat] + (self.now - image.at);
        self.messages.retain(|it| !matches!(it, Message::Reply(_)) || it.seats()[1] != seat);
    }

    pub fn roll_back_controller(&mut self, at: usize, image: &Image) {
        self.controllers[at].clone_from(&image.controllers[at]);
    }

    /// An old sample arrives once more.
    pub fn echo(&mut self, sample: usize) {
        let (zone, cell, bytes) = &self.samples[sample];
        self.zones[*zone].visible[*cell].clone_from(bytes);
    }

    pub fn deliver(&mut self, message: Message) {
        let to = match &message {
            Message::Request(request) => request.route.to,
            Message::Reply(reply) => reply.route.from,
        };
        let (zone, seat) = (&mut self.zones[to.zone as usize], usize::from(to.seat));
        let Some(recorder) = &mut zone.recorders[seat] else { return };
        match message {
            Message::Reply(reply) => recorder.receive(reply),
            Message::Request(request) => {
                let reply = recorder.answer(&mut zone.disks[seat], &request).unwrap();
                self.messages.extend(reply.map(Message::Reply));
            }
        }
    }

    fn show(&mut self, zone: usize, shown: Vec<(usize, Vec<u8>)>) {
        for (cell, bytes) in shown {
            if self.zones[zone].shown[cell] != bytes {
                self.zones[zone].shown[cell].clone_from(&bytes);
                self.samples.push((zone, cell, bytes));
            }
        }
    }

    fn commit(&mut self, at: usize, era: EraTag, values: &[u64]) -> Result<(), Harm> {
        self.committed[at] = self.committed[at].max(values.len());
        if self.is_sound && !extend(&mut self.saved, values) {
            return Err(Harm::Lost);
        }
        if !extend(self.histories.entry(era).or_default(), values) && !self.has_images {
            return Err(Harm::TwoHistories);
        }
        let is_spliced = self.has_images && history_of(*values.last().unwrap_or(&0)) != values;
        if is_spliced { Err(Harm::Spliced) } else { Ok(()) }
    }

    /// Whether the run moves on with the same values on every disk, or some zone is named as old.
    pub fn end_as_one_history(&mut self) -> Result<(), Harm> {
        let outcome = self.heal();
        let (mut history, disks) = (Vec::new(), self.zones.iter().flat_map(|zone| &zone.disks));
        let logs = disks.flat_map(|disk| [0, 1].map(|log| disk.entries(log)));
        let mut logs = logs.map(|entries| Vec::from_iter(entries.iter().map(value)));
        match outcome {
            Err(Harm::Refused) => Ok(()),
            Ok(()) if !logs.all(|log| extend(&mut history, &log)) => Err(Harm::TwoHistories),
            outcome => outcome,
        }
    }

    /// Whether the run moves on, or names just zones in which either of two branches may have been saved.
    pub fn heal_unless_undecided(&mut self) -> Result<(), Harm> {
        match self.heal() {
            Err(Harm::Refused)
                if self.zones[0].phase(0).is_some_and(|it| self.is_rightly_undecided(&it)) =>
            {
                Ok(())
            }
            outcome => outcome,
        }
    }

    fn is_rightly_undecided(&self, phase: &RecorderPhase) -> bool {
        let is_even = |&zone: &u32| {
            let Zone { disks, wires, .. } = &self.zones[zone as usize];
            (0..wires.writers.len()).any(|log| is_even_fork(disks, log))
        };
        matches!(phase, RecorderPhase::Undecided { zones } if zones.iter().all(is_even))
    }

    pub fn refuses(&self) -> bool {
        let refuses = |it| {
            matches!(it, RecorderPhase::Outdated { .. } | RecorderPhase::Refused { .. })
                || self.is_rightly_undecided(&it)
        };
        recorders().filter_map(|(zone, seat)| self.zones[zone].phase(seat)).any(refuses)
    }

    pub fn step(&mut self, number: usize, seat: usize) -> Result<(), Harm> {
        let Zone { recorders, disks, visible, slept, .. } = &mut self.zones[number];
        let (Some(recorder), mut shown) = (&mut recorders[seat], Vec::new()) else { return Ok(()) };
        let (mut port, boot) = (Cells { visible, shown: &mut shown }, recorder.attempt().nonce);
        for (.., done) in self.jobs.extract_if(.., |it| it.0 <= self.now && it.1 == boot) {
            recorder.finish(done.lock().unwrap().take().expect("no world with jobs is copied"));
        }
        let requests = recorder.step(&mut port, &mut disks[seat], self.now - slept[seat]).unwrap();
        while let Some(job) = recorder.next_job() {
            let rounds = self.job_rounds[self.samples.len() % self.job_rounds.len()];
            self.jobs.push((self.now + ROUND * rounds, boot, Arc::new(Some(job.run()).into())));
        }
        self.messages.extend(requests.into_iter().map(Message::Request));
        if self.is_sound && matches!(recorder.phase(), RecorderPhase::Outdated { .. }) {
            return Err(Harm::Refused);
        }
        if !self.may_doubt && disks[seat].disk().unwrap().doubts {
            return Err(Harm::Doubted);
        }
        let own = CONTROLLERS.iter().enumerate().filter(|(_, it)| it.0 == number);
        let served = Vec::from_iter(own.filter_map(|(at, &(_, log))| {
            let entries = &disks[seat].entries(log)[..recorder.servable(log)? as usize];
            Some((at, recorder.era()?.tag(), Vec::from_iter(entries.iter().map(value))))
        }));
        self.show(number, shown);
        served.into_iter().try_for_each(|(at, era, values)| self.commit(at, era, &values))
    }

    /// `heard` are rows that it samples, of any age. Unless it `logs`, it only passes them on.
    pub fn trigger(&mut self, at: usize, heard: &[usize], logs: bool) -> Result<(), Harm> {
        let (reading, (zone, _)) = (self.fresh(), CONTROLLERS[at]);
        let Some(Controller { writer, values }) = &mut self.controllers[at] else { return Ok(()) };
        let mut shown = Vec::new();
        let mut port = Cells { visible: &self.zones[zone].visible, shown: &mut shown };
        if writer.sample(&mut port) == Some(Event::Started) {
            // As from a snapshot: it reads back one entry, which stands for all before it.
            *values = history_of(writer.replay().last().map_or(0, |it| value(&it.1.owned())));
        }
        let (era, is_running) = (writer.era(), |it: &Writer| it.phase() == WriterPhase::Running);
        for rows in heard.iter().map(|&it| &self.rows[it]) {
            let is_news = rows.from + 1 == at && rows.values.len() > values.len();
            if !(is_running(writer) && is_news && (rows.era == era || without!(LinkEra))) {
                continue;
            }
            // As a link's digest does.
            match rows.values.starts_with(values) || without!(LinkDigest) {
                true => values.extend(rows.values.iter().skip(values.len())),
                false => writer.doubt(),
            }
        }
        let is_running = is_running(writer);
        if logs && writer.room() > 0 {
            if at == 0 {
                LATCHED_AFTER
                    .with_borrow_mut(|it| it.insert(reading, *values.last().unwrap_or(&0)));
                values.push(reading);
            }
            if let Some(value) = values.get(writer.len() as usize) {
                writer.append(&value.to_le_bytes(), writer.len());
            }
        }
        writer.show_again(&mut port);
        let committed = values[..writer.committed() as usize].to_vec();
        if is_running {
            let values = if at == 0 { committed.clone() } else { values.clone() };
            self.rows.push(Rows { era, from: at, values });
        }
        self.show(zone, shown);
        if is_running { self.commit(at, era, &committed) } else { Ok(()) }
    }

    /// One round in which only the messages that fail `passes` are lost.
    pub fn round_with(&mut self, passes: impl Fn(&Message) -> bool) -> Result<(), Harm> {
        self.step_recorders(passes)?;
        self.trigger_all()
    }

    /// A round without the controllers.
    pub fn run_recorders(&mut self) -> Result<(), Harm> {
        self.step_recorders(|_| true)
    }

    fn step_recorders(&mut self, passes: impl Fn(&Message) -> bool) -> Result<(), Harm> {
        self.now += ROUND;
        let messages = std::mem::take(&mut self.messages);
        messages.into_iter().filter(passes).for_each(|message| self.deliver(message));
        let arrives = |from, to| {
            self.carries_receipts || !matches!((from, to), (End::Recorder(_), End::Recorder(_)))
        };
        self.zones.iter_mut().for_each(|zone| zone.refresh(arrives));
        recorders().try_for_each(|(zone, seat)| self.step(zone, seat))?;
        self.zones.iter_mut().for_each(|zone| {
            zone.refresh(|from, to| matches!((from, to), (End::Recorder(_), End::Writer(_))))
        });
        Ok(())
    }

    fn trigger_all(&mut self) -> Result<(), Harm> {
        (0..CONTROLLERS.len()).try_for_each(|at| {
            self.trigger(
                at,
                &Vec::from_iter(self.rows.len().saturating_sub(CONTROLLERS.len())..self.rows.len()),
                true,
            )
        })
    }

    pub fn run(&mut self, rounds: usize) -> Result<(), Harm> {
        (0..rounds).try_for_each(|_| self.round_with(|_| true))
    }

    /// Runs until all living recorders serve in one era, and the last controller has committed a new value.
    pub fn heal(&mut self) -> Result<(), Harm> {
        let goal = self.committed.into_iter().max().unwrap_or(0) + 2;
        for round in 0..2_000 {
            if round >= 200 && self.refuses() {
                return Err(Harm::Refused);
            }
            self.boot_the_stopped();
            self.run(1)?;
            let era = (0..SEATS).find_map(|seat| self.zones[0].era(seat));
            let serves = |(zone, seat): (usize, usize)| {
                let zone = &self.zones[zone];
                zone.dead == Some(seat) || era.is_some() && zone.era(seat) == era
            };
            if self.committed[CONTROLLERS.len() - 1] > goal && recorders().all(serves) {
                return Ok(());
            }
        }
        Err(Harm::Stuck)
    }
}

pub fn recorders() -> impl Iterator<Item = (usize, usize)> {
    (0..ZONES).flat_map(|zone| (0..SEATS).map(move |seat| (zone, seat)))
}
