//! A few zones of real recorders, each with one writer. Entry k of a log is its tick k.

use crate::message::Question;
use crate::tests::wires::Wires;
use crate::tests::zone::Message;
use crate::{
    Audit, Auditor, Claim, Ending, Entry, Epoch, Findings, Limits, LogEnd, MemoryStore, Recorder,
    RecorderPhase, SEATS, Store, Tuning, Writer, WriterPhase, founding, settle_ending,
};
use port::Port;
use std::rc::Rc;
use std::time::Duration;

const ROUND: Duration = Duration::from_millis(100);
/// In rounds: longer than an opener's patience, and than it then takes another to open an era.
pub const LONG: u32 = 20;
/// Writers are held at this tick, until their holds lapse.
pub const TICK: u64 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    /// A committed entry has changed or gone.
    Lost,
    /// The plan has ended at a tick that a log has committed.
    Overrun,
    TwoEndings,
    /// The plan has ended after the proposer had said that it would not.
    Unsaid,
    Refused,
    Stuck,
}

pub type Outcome<T = ()> = Result<T, Harm>;

/// A recorder, by zone and seat.
pub type Place = (usize, usize);

/// One departure from a run in which every message takes one round.
#[derive(Clone, Copy, Debug)]
pub enum Upset {
    /// The message in this place takes so many rounds more.
    Delay(usize, u32),
    /// For so many rounds.
    Down(Place, u32),
    Isolate(Place),
    /// Its clock stands still, and only replies wait for it.
    Pause(Place),
    Wipe(Place),
    /// The disk from before the first entry.
    PutBack(Place),
    CutPower(usize),
    /// All stop, and their disks are read.
    Read,
    Lapse(usize),
    /// Another ending is proposed.
    Rival(Place),
}

struct Lengths;

impl Auditor for Lengths {
    fn summarize(&self, _: usize, replay: &[Entry], _: &[Entry]) -> Vec<u8> {
        replay.last().map_or(0, |last| last.replay_from + 1).to_le_bytes().into()
    }

    fn tally(&self, summary: &[u8]) -> u64 {
        u64::from_le_bytes(*summary.first_chunk().unwrap())
    }

    fn count(&self, zones: &[Vec<LogEnd>], _: bool) -> Findings {
        Findings { briefs: vec![Vec::new(); zones.len()].into(), ..Findings::default() }
    }

    fn replay(&self, _: &[u8], _: &[Vec<Entry>]) -> Box<dyn crate::Replay> {
        Box::new(Self)
    }
}

impl crate::Replay for Lengths {
    fn go_on(&mut self, _: &[Vec<u8>]) -> crate::Step {
        crate::Step { parcels: Vec::new(), finding: crate::Finding::Confirmed }
    }

    fn copy(&self) -> Box<dyn crate::Replay> {
        Box::new(Self)
    }
}

/// Cells that arrive at once, unless their recorder is cut off.
#[derive(Clone)]
struct Cells(Vec<Vec<u8>>);

impl Port for Cells {
    fn changed(&self, _: usize) -> bool {
        true
    }

    fn sample(&mut self, cell: usize) -> Option<&[u8]> {
        Some(&self.0[cell])
    }

    fn show(&mut self, cell: usize, payload: &[u8]) {
        payload.clone_into(&mut self.0[cell]);
    }
}

#[derive(Clone, Default)]
struct Seat {
    recorder: Option<Recorder>,
    disk: MemoryStore,
    down_until: u32,
    isolated_until: u32,
    /// For how many more rounds it is paused, and for how many it has been.
    paused: [u32; 2],
    /// Whether its disk was lost, and it has not served since.
    is_lost: bool,
    /// The successor that this boot has proposed.
    proposed: Option<Vec<u8>>,
}

#[derive(Clone)]
struct Zone {
    wires: Rc<Wires>,
    cells: Cells,
    seats: [Seat; SEATS],
    writer: Writer,
    is_held: bool,
    committed: Vec<u8>,
}

#[derive(Clone)]
pub struct World {
    zones: Vec<Zone>,
    /// Each with the round in which it arrives, and whether it is of a poll.
    messages: Vec<(u32, bool, Message)>,
    pub round: u32,
    fresh: u64,
    /// By zone, as the maker of a change has seen them.
    eras: Vec<Epoch>,
    pub ending: Option<Ending>,
    /// The successors whose proposers have said that they have failed.
    failed: Vec<Vec<u8>>,
}

fn founded() -> MemoryStore {
    let mut disk = MemoryStore::default();
    disk.commit(&founding(1, 7, None)).unwrap();
    disk
}

impl World {
    /// A plan that has just been founded, and has committed all below [`TICK`].
    pub fn held(count: usize, are_linked: bool) -> Self {
        let zone = |number: u32| {
            let mut wires = Wires::new(1, 1, Limits::default());
            for wiring in &mut wires.recorders {
                let linked = (0..count as u32).filter(|&it| are_linked || it == number);
                (wiring.zone, wiring.linked, wiring.zones) =
                    (number, linked.collect(), count as u32);
            }
            Zone {
                cells: Cells(vec![Vec::new(); wires.cells.len()]),
                seats: std::array::from_fn(|_| Seat { disk: founded(), ..Seat::default() }),
                writer: Writer::new(&wires.writers[0], 1, Claim::default()),
                wires: wires.into(),
                is_held: true,
                committed: Vec::new(),
            }
        };
        let (messages, eras, ending, failed) = Default::default();
        let zones = (0..count as u32).map(zone).collect();
        let mut world = Self { zones, messages, round: 0, fresh: 1, eras, ending, failed };
        for place in world.places() {
            world.seat(place).recorder = Some(world.boot(place).founding());
        }
        world.run(10).unwrap();
        assert!(world.zones.iter().all(|zone| zone.committed.len() as u64 == TICK));
        world.eras = world.zones.iter().map(|it| it.era().unwrap()).collect();
        world
    }

    fn places(&self) -> impl Iterator<Item = Place> + use<> {
        (0..self.zones.len()).flat_map(|zone| (0..SEATS).map(move |seat| (zone, seat)))
    }

    fn seat(&mut self, (zone, seat): Place) -> &mut Seat {
        &mut self.zones[zone].seats[seat]
    }

    fn fresh(&mut self) -> u64 {
        self.fresh += 1;
        self.fresh.wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }

    fn boot(&mut self, (zone, seat): Place) -> Recorder {
        let (nonce, Zone { wires, seats, .. }) = (self.fresh(), &mut self.zones[zone]);
        let booted =
            Recorder::new(&wires.recorders[seat], Tuning::default(), nonce, &mut seats[seat].disk);
        booted.unwrap().auditing(Audit::by(Lengths), 0)
    }

    pub fn propose(&mut self, place: Place) {
        let tally = TICK * self.zones.len() as u64;
        let (successor, eras) = (self.fresh().to_le_bytes(), self.eras.clone());
        let seat = self.seat(place);
        if let Some(recorder) = seat.recorder.as_mut().filter(|_| seat.proposed.is_none()) {
            recorder.propose(Ending { tally, successor: successor.into() }, eras);
            seat.proposed = Some(successor.into());
        }
    }

    /// Whether a message other than a poll is about to arrive.
    pub fn is_busy(&self) -> bool {
        self.delayable().next().is_some()
    }

    fn delayable(&self) -> impl Iterator<Item = usize> {
        let is_due = |it: &(u32, bool, Message)| it.0 == self.round && !it.1;
        (0..self.messages.len()).filter(move |&place| is_due(&self.messages[place]))
    }

    /// All that may happen before the next round. Only one disk of a zone is lost at a time.
    pub fn upsets(&self) -> Vec<Upset> {
        use Upset::*;
        let mut all =
            Vec::from_iter(self.delayable().flat_map(|it| [Delay(it, 2), Delay(it, LONG)]));
        for place @ (zone, seat) in self.places() {
            all.extend([Down(place, 0), Down(place, LONG), Isolate(place), Pause(place)]);
            let mut others = self.zones[zone].seats.iter().enumerate().filter(|it| it.0 != seat);
            if !others.any(|(_, it)| it.is_lost) {
                all.extend([Wipe(place), PutBack(place)]);
            }
        }
        all.extend((0..self.zones.len()).flat_map(|zone| [CutPower(zone), Lapse(zone)]));
        all.extend([Read, Rival((self.zones.len() - 1, SEATS - 1))]);
        all
    }

    pub fn upset(&mut self, upset: Upset) -> Outcome {
        let round = self.round;
        match upset {
            Upset::Delay(place, rounds) => self.messages[place].0 += rounds,
            Upset::Down(place, rounds) => {
                let seat = self.seat(place);
                (seat.recorder, seat.proposed, seat.down_until) = (None, None, round + rounds);
            }
            Upset::Isolate(place) => self.seat(place).isolated_until = round + LONG,
            Upset::Pause(place) => self.seat(place).paused[0] = LONG,
            Upset::Wipe(place) | Upset::PutBack(place) => {
                let disk =
                    if let Upset::Wipe(_) = upset { MemoryStore::default() } else { founded() };
                *self.seat(place) = Seat { disk, is_lost: true, ..Seat::default() };
            }
            Upset::CutPower(number) => {
                (0..SEATS).try_for_each(|seat| self.upset(Upset::Down((number, seat), 0)))?;
                let (nonce, zone) = (self.fresh(), &mut self.zones[number]);
                zone.cells.0.iter_mut().for_each(Vec::clear);
                zone.writer = Writer::new(&zone.wires.writers[0], nonce, Claim::default());
            }
            Upset::Read => {
                (0..self.zones.len()).try_for_each(|zone| self.upset(Upset::CutPower(zone)))?;
                let disks =
                    self.zones.iter_mut().map(|zone| zone.seats.each_mut().map(|it| &mut it.disk));
                let ending = settle_ending(&mut Vec::from_iter(disks)).unwrap();
                return self.note(ending.as_ref());
            }
            Upset::Lapse(zone) => self.zones[zone].is_held = false,
            Upset::Rival(place) => self.propose(place),
        }
        Ok(())
    }

    /// All three disks of a zone are put back, and it commits other entries.
    pub fn restore(&mut self, zone: usize) -> Outcome {
        self.upset(Upset::CutPower(zone))?;
        self.zones[zone].seats.iter_mut().for_each(|seat| seat.disk = founded());
        self.zones[zone].committed.clear();
        self.run(LONG)
    }

    fn note(&mut self, ending: Option<&Ending>) -> Outcome {
        if ending.is_some_and(|it| it != self.ending.get_or_insert_with(|| it.clone())) {
            return Err(Harm::TwoEndings);
        }
        let Some(Ending { successor, .. }) = &self.ending else { return Ok(()) };
        if self.zones.iter().any(|zone| zone.committed.len() as u64 > TICK) {
            return Err(Harm::Overrun);
        }
        if self.failed.contains(successor) { Err(Harm::Unsaid) } else { Ok(()) }
    }

    pub fn run(&mut self, rounds: u32) -> Outcome {
        (0..rounds).try_for_each(|_| self.step())
    }

    pub fn step(&mut self) -> Outcome {
        let round = self.round;
        self.round += 1;
        for (_, is_poll, message) in
            Vec::from_iter(self.messages.extract_if(.., |it| it.0 == round))
        {
            let [from, to] =
                [0, 1].map(|end| (message.zones()[end] as usize, message.seats()[end]));
            let is_cut = [from, to].iter().any(|&it| round < self.seat(it).isolated_until);
            let Seat { recorder: Some(recorder), disk, paused, .. } = self.seat(to) else {
                continue;
            };
            match message {
                _ if is_cut => {}
                Message::Reply(reply) => recorder.receive(reply),
                Message::Request(_) if paused[0] > 0 => {}
                Message::Request(request) => {
                    let reply = recorder.answer(disk, &request).unwrap().map(Message::Reply);
                    self.messages.extend(reply.map(|reply| (round + 1, is_poll, reply)));
                }
            }
        }
        self.places().try_for_each(|place| self.step_recorder(place, round))?;
        (0..self.zones.len()).try_for_each(|zone| self.trigger(zone))?;
        self.note(None)
    }

    fn step_recorder(&mut self, place: Place, round: u32) -> Outcome {
        let [left, slept] = self.seat(place).paused;
        if left > 0 {
            self.seat(place).paused = [left - 1, slept + 1];
            return Ok(());
        }
        if self.seat(place).recorder.is_none() && round >= self.seat(place).down_until {
            self.seat(place).recorder = Some(self.boot(place));
        }
        let Zone { seats, cells, committed, .. } = &mut self.zones[place.0];
        let Seat { recorder: Some(recorder), disk, isolated_until, is_lost, proposed, .. } =
            &mut seats[place.1]
        else {
            return Ok(());
        };
        let mut blank = (round < *isolated_until).then(|| Cells(vec![Vec::new(); cells.0.len()]));
        for request in
            recorder.step(blank.as_mut().unwrap_or(cells), disk, ROUND * (round - slept)).unwrap()
        {
            self.messages.push((
                round + 1,
                request.question == Question::Poll,
                Message::Request(request),
            ));
        }
        let phase = recorder.phase();
        if disk.disk().unwrap().doubts || matches!(phase, RecorderPhase::Outdated { .. }) {
            return Err(Harm::Refused);
        }
        *is_lost &= !matches!(phase, RecorderPhase::Serving | RecorderPhase::Ended);
        let served = &disk.entries(0)[..recorder.servable(0).unwrap_or(0) as usize];
        (0..)
            .zip(served)
            .try_for_each(|(index, entry)| commit(committed, index, entry.payload[0]))?;
        let ending = recorder.ending().cloned();
        self.failed.extend(proposed.take_if(|_| ending.is_none() && !recorder.is_proposing()));
        self.note(ending.as_ref())
    }

    fn trigger(&mut self, zone: usize) -> Outcome {
        let (value, Zone { cells, writer, is_held, committed, .. }) =
            (self.fresh(), &mut self.zones[zone]);
        writer.sample(cells);
        if writer.phase() == WriterPhase::Running {
            if writer.len() < committed.len() as u64 && writer.committed() == writer.len() {
                return Err(Harm::Lost);
            }
            let mut known = writer.replay().filter(|(index, _)| *index < writer.committed());
            known.try_for_each(|(index, entry)| commit(committed, index, entry.payload[0]))?;
        }
        if writer.room() > 0 && writer.len() < TICK + u64::from(!*is_held) {
            writer.append(&[(value >> 56) as u8], writer.len());
        }
        writer.show(cells);
        Ok(())
    }

    /// Whether every recorder has ended, or every one serves and no proposal is open.
    pub fn is_at_rest(&self) -> bool {
        let seats = || self.zones.iter().flat_map(|zone| &zone.seats);
        let all =
            |phase| seats().all(|it| it.recorder.as_ref().is_some_and(|it| it.phase() == phase));
        let is_quiet =
            || self.messages.iter().all(|it| it.1) && seats().all(|it| it.proposed.is_none());
        all(RecorderPhase::Ended)
            || (self.ending.is_none() && all(RecorderPhase::Serving) && is_quiet())
    }

    /// Lets the holds lapse. The plan must then have ended everywhere, or commit the next tick.
    pub fn finish(&mut self) -> Outcome {
        self.zones.iter_mut().for_each(|zone| zone.is_held = false);
        for _ in 0..10 * LONG {
            let goes_on = self.zones.iter().all(|zone| zone.committed.len() as u64 > TICK);
            if self.is_at_rest() && (goes_on || self.ending.is_some()) {
                return Ok(());
            }
            self.step()?;
        }
        Err(Harm::Stuck)
    }
}

impl Zone {
    fn era(&self) -> Option<Epoch> {
        self.seats[0].recorder.as_ref()?.era()
    }
}

fn commit(committed: &mut Vec<u8>, index: u64, value: u8) -> Outcome {
    committed.extend((index == committed.len() as u64).then_some(value));
    if committed.get(index as usize).is_none_or(|&it| it == value) {
        Ok(())
    } else {
        Err(Harm::Lost)
    }
}
