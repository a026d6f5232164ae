//! Everything that one node can do next, given all that was ever sent to it.

use super::{Fault, Scenario};
use crate::Store;
use crate::epoch::{Epoch, EraTag, Rank, Starts};
use crate::frames::{Holding, Promise, Status, decode};
use crate::message::{Answer, Question, Route, Want};
use crate::tests::wires::{End, Wires};
use crate::{
    Address, Claim, Entry, Limits, Machine, MemoryStore, Recorder, RecorderPhase, RecorderWiring,
    Reply, Request, SEATS, Tuning, Writer, WriterPhase,
};
use port::Port;
use std::array::from_fn;
use std::cell::Cell;
use std::cmp::Ordering;
use std::mem::{discriminant, take};
use std::time::Duration;

/// Time stands still, so every retry is always due, and no patience runs out. A reply carries one entry.
const TUNING: Tuning = Tuning {
    beat_gap: Duration::ZERO,
    poll: Duration::ZERO,
    patience: Duration::from_secs(1),
    start_retry: Duration::ZERO,
    fetch_retry: Duration::ZERO,
    lag: Duration::ZERO,
    echo: Duration::ZERO,
    reply_bytes: 1,
    write_off: Duration::from_secs(1),
    third_peer: Duration::ZERO,
    orphan: Duration::from_secs(1),
};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Node {
    /// `label` is its next payload: its boot in the high digit, and its appends left in the low.
    Writer {
        writer: Box<Writer>,
        label: u8,
        /// The counter before that of its first epoch.
        first: u64,
    },
    Recorder {
        seat: usize,
        recorder: Box<Recorder>,
        store: MemoryStore,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Message {
    Sample(usize, Vec<u8>),
    Request(Request),
    Reply(Reply),
    /// A copy of a recorder's disk, which it sends to its own future.
    Backup(usize, MemoryStore),
}

/// An entry that a node has called committed: its index, and its one byte of payload.
pub type Said = (usize, u8);

pub struct Move {
    pub node: Node,
    pub sent: Vec<Message>,
    pub claims: Vec<Said>,
}

/// What one step takes in: up to two messages, by their places in an inbox. A writer that takes
/// in nothing appends, if it can.
pub type Choice = [Option<usize>; 2];

/// A port with samples in a few of its cells.
struct Chosen<'a> {
    samples: &'a [&'a Message],
    shown: Vec<Message>,
}

impl Port for Chosen<'_> {
    fn changed(&self, cell: usize) -> bool {
        self.samples.iter().any(|message| message.sample_of(cell).is_some())
    }

    fn sample(&mut self, cell: usize) -> Option<&[u8]> {
        self.samples.iter().find_map(|message| message.sample_of(cell))
    }

    fn show(&mut self, cell: usize, payload: &[u8]) {
        self.shown.push(Message::Sample(cell, payload.to_vec()));
    }
}

impl Message {
    fn sample_of(&self, cell: usize) -> Option<&[u8]> {
        match self {
            Self::Sample(shown, bytes) if *shown == cell => Some(bytes),
            _ => None,
        }
    }
}

/// No sample, or any that `cell` has ever held.
fn samples(inbox: &[&Message], cell: usize) -> Vec<Option<usize>> {
    let held = (0..inbox.len()).filter(|&place| inbox[place].sample_of(cell).is_some());
    held.map(Some).chain([None]).collect()
}

/// Every choice of samples for two cells.
fn pairs(inbox: &[&Message], one: usize, other: usize) -> Vec<Choice> {
    let others = samples(inbox, other);
    samples(inbox, one).into_iter().flat_map(|a| others.iter().map(move |b| [a, *b])).collect()
}

/// A round of a start does nothing until both peers have answered, so their replies come together, unless
/// it `may_skip` one.
fn messages(inbox: &[&Message], may_skip: bool) -> Vec<Choice> {
    let round = |place: usize| match inbox[place] {
        Message::Reply(Reply { route, answer }) => Some((route.attempt, discriminant(answer))),
        _ => None,
    };
    let mut choices = Vec::new();
    for (place, message) in inbox.iter().enumerate() {
        match message {
            Message::Request(_) | Message::Reply(Reply { answer: Answer::Fetch { .. }, .. }) => {
                choices.push([Some(place), None]);
            }
            Message::Reply(first) => {
                let seconds = (0..inbox.len()).filter(|&other| {
                    matches!(inbox[other], Message::Reply(second) if first.route.to < second.route.to)
                        && round(other) == round(place)
                });
                choices.extend(seconds.map(|other| [Some(place), Some(other)]));
                choices.extend(may_skip.then_some([Some(place), None]));
            }
            Message::Sample(..) | Message::Backup(..) => {}
        }
    }
    choices
}

pub fn claims_of(entries: &[Entry]) -> Vec<Said> {
    entries.iter().map(|entry| entry.payload[0]).enumerate().collect()
}

pub struct Rules {
    pub scenario: Scenario,
    wires: Wires,
    /// Whether an era is being opened. At other times, the messages for that are not carried.
    is_in_step: Cell<bool>,
}

impl Rules {
    pub fn new(scenario: Scenario) -> Self {
        let limits = Limits { tail_bytes: 4_096, tail_entries: scenario.tail, patience: None };
        Self { scenario, wires: Wires::new(1, 1, limits), is_in_step: Cell::new(false) }
    }

    /// Who gets a message, unless the scenario has no use for it.
    pub fn reader(&self, message: &Message) -> Option<End> {
        match message {
            Message::Sample(cell, bytes) => {
                let wire = self.wires.cells[*cell];
                let is_peers = matches!((wire.from, wire.to), (End::Recorder(_), End::Recorder(_)));
                let is_receipt = || {
                    let (_, mut row) =
                        postcard::take_from_bytes::<(EraTag, Starts)>(bytes).unwrap();
                    Holding::take(&mut row).unwrap().is_receipt
                };
                (!is_peers || (self.scenario.peers && is_receipt())).then_some(wire.to)
            }
            Message::Reply(Reply {
                answer: Answer::EraStatus(_) | Answer::Report(_) | Answer::Evidence { .. },
                ..
            }) if !self.is_in_step.get() => None,
            Message::Request(request) => Some(End::Recorder(request.to().seat.into())),
            Message::Reply(reply) => Some(End::Recorder(reply.route.from.seat.into())),
            Message::Backup(seat, _) => {
                let is_used = |&fault: &Fault| match fault {
                    Fault::Restore(disks, _) => *seat < disks,
                    Fault::Replace => *seat == 0,
                    _ => fault == Fault::Old,
                };
                self.scenario.faults.iter().any(is_used).then_some(End::Recorder(*seat))
            }
        }
    }

    /// Whether it is a sample from one recorder to the one in `seat`.
    pub fn is_between_peers(&self, message: &Message, seat: usize) -> bool {
        let mut peers = self.wires.recorders[seat].peers.iter();
        peers.any(|peer| message.sample_of(peer.incoming.start).is_some())
    }

    /// A boot after its first trigger, in which it has sampled what a zone that has just opened shows.
    pub fn boot_writer(&self, boot: usize, claim: Claim, zone: &[Move]) -> Move {
        let nonce = if self.scenario.image { boot.max(1) } else { boot + 1 };
        let writer = Writer::new(&self.wires.writers[0], nonce as u64, claim);
        let shown = Vec::from_iter(zone.iter().flat_map(|done| &done.sent));
        self.trigger(&writer, 16 * boot as u8 + self.scenario.boots[boot], None, &shown)
    }

    pub fn boot_recorder(&self, seat: usize, nonce: u64, store: MemoryStore) -> Move {
        self.boot_recorder_with(seat, nonce, store, Claim::default(), &[])
    }

    pub fn continue_recorder(&self, seat: usize, nonce: u64, store: MemoryStore) -> Move {
        self.step(seat, &self.recorder(seat, nonce, &store).continuing(), &store, &[])
    }

    /// Its `nonce` is the number of faults so far.
    fn recorder(&self, seat: usize, nonce: u64, store: &MemoryStore) -> Recorder {
        let has_had = |fault| self.scenario.faults[..nonce as usize].contains(&fault);
        let is_new = seat == 1 && has_had(Fault::Replace) || seat == 2 && has_had(Fault::Repair);
        let recorder =
            Recorder::new(&self.wires.recorders[seat], TUNING, nonce, &mut store.clone());
        recorder.unwrap().on(Machine { id: is_new.into(), is_sole: false })
    }

    /// None unless both serve.
    pub fn write_off(&self, node: &Node, partner: &Node) -> Option<Move> {
        let Node::Recorder { seat, recorder, store } = node else { return None };
        let mut recorder = recorder.clone();
        recorder.write_off(2, &partner.store().clone().disk().unwrap());
        (node.is_serving() && partner.is_serving()).then(|| self.step(*seat, &recorder, store, &[]))
    }

    /// With its host's note, and samples that are left in its cells.
    pub fn boot_recorder_with(
        &self,
        seat: usize,
        nonce: u64,
        store: MemoryStore,
        note: Claim,
        cells: &[&Message],
    ) -> Move {
        self.step(seat, &self.recorder(seat, nonce, &store).expecting(&[note]), &store, cells)
    }

    /// Three recorders that have started together, with the replies that they got on the way.
    pub fn cold_start(&self, nonce: u64, stores: [MemoryStore; SEATS]) -> [Move; SEATS] {
        let mut zone = from_fn(|seat| self.boot_recorder(seat, nonce, stores[seat].clone()));
        let replies = self.open_era(&mut zone);
        zone[0].sent.extend(replies);
        zone
    }

    /// Takes rounds in step until all three serve or refuse. Returns the replies on the way.
    pub fn open_era(&self, zone: &mut [Move; SEATS]) -> Vec<Message> {
        let mut replies = Vec::new();
        self.is_in_step.set(true);
        for round in 0.. {
            if [Node::is_serving, Node::refuses].iter().any(|is| zone.iter().all(|it| is(&it.node)))
            {
                break;
            }
            assert!(round < 200, "no era opens");
            let sent = self.exchange(zone);
            replies.extend(sent.into_iter().filter(|sent| matches!(sent, Message::Reply(_))));
        }
        self.is_in_step.set(false);
        // The first step forgets what was shown, and the second shows it again.
        *zone = zone.each_ref().map(|done| self.apply(&self.apply(&done.node, &[]).node, &[]));
        replies
    }

    /// One round, in which each recorder takes in all that was last sent to it. Returns that.
    fn exchange(&self, zone: &mut [Move; SEATS]) -> Vec<Message> {
        let sent: Vec<_> = zone.iter_mut().flat_map(|done| take(&mut done.sent)).collect();
        for (seat, done) in zone.iter_mut().enumerate() {
            let mine = |message: &&Message| self.reader(message) == Some(End::Recorder(seat));
            *done = self.apply(&done.node, &Vec::from_iter(sent.iter().filter(mine)));
        }
        sent
    }

    pub fn choices(&self, node: &Node, inbox: &[&Message]) -> Vec<Choice> {
        let mut choices = Vec::new();
        match node {
            // Each of a writer's decisions rests on two statuses at most, or on one read-back cell.
            Node::Writer { .. } => {
                let links = &self.wires.writers[0].links;
                for (seat, link) in links.iter().enumerate() {
                    choices.extend(pairs(inbox, link.status, links[(seat + 1) % SEATS].status));
                    let read_back = samples(inbox, link.read_back.start);
                    choices.extend(read_back.into_iter().map(|sample| [sample, None]));
                }
            }
            Node::Recorder { seat, recorder, .. } => {
                let RecorderWiring { logs, peers, .. } = &self.wires.recorders[*seat];
                choices.extend(pairs(inbox, logs[0].control, logs[0].entries.start));
                choices.extend(pairs(inbox, peers[0].incoming.start, peers[1].incoming.start));
                choices.extend(messages(
                    inbox,
                    self.scenario.skips_peers() && recorder.may_skip_a_peer(),
                ));
            }
        }
        choices
    }

    pub fn apply(&self, node: &Node, input: &[&Message]) -> Move {
        match node {
            Node::Writer { writer, label, first } => {
                self.trigger(writer, *label, Some(*first), input)
            }
            Node::Recorder { seat, recorder, store } => self.step(*seat, recorder, store, input),
        }
    }

    /// Whether `message` can still matter to `node`. Forgetting those that cannot merges states.
    pub fn has_use(&self, node: &Node, message: &Message) -> bool {
        match (node, message) {
            (Node::Writer { writer, first, .. }, Message::Sample(cell, bytes)) => {
                let (epoch, phase) = (writer.epoch(), writer.phase());
                let may_start_again = writer.epoch().counter - first < self.scenario.counters;
                if self.wires.writers[0].links.iter().all(|link| link.status != *cell) {
                    return may_start_again
                        || matches!(phase, WriterPhase::Electing | WriterPhase::Reading);
                }
                let status: Status = decode(bytes).unwrap();
                match (status.promised().cmp(&epoch), status.promise) {
                    (Ordering::Less, _) => false,
                    (Ordering::Equal, Some(promise)) => {
                        phase == WriterPhase::Electing || promise.era != writer.era()
                    }
                    (Ordering::Equal, None) => {
                        phase != WriterPhase::Running || status.rank.length > writer.committed()
                    }
                    (Ordering::Greater, _) => may_start_again,
                }
            }
            (
                Node::Recorder { seat, recorder, .. },
                Message::Request(Request { route, question }),
            ) if usize::from(route.from.seat) == *seat => {
                let current = route.attempt == recorder.attempt();
                match question {
                    Question::Starts => current && !node.is_serving(),
                    Question::Survey { .. } => !current || !node.is_serving(),
                    Question::Fetch(_) => current && self.may_fetch(recorder),
                    _ => false,
                }
            }
            (Node::Recorder { seat, recorder, store }, Message::Reply(Reply { route, answer }))
                if usize::from(route.from.seat) == *seat =>
            {
                let current = route.attempt == recorder.attempt();
                let Answer::Fetch { suffixes, .. } = answer else {
                    // The first start's replies stay, as stale ones for later starts to meet.
                    return route.attempt.nonce == 0 || (current && !node.is_serving());
                };
                let better = suffixes[0].meta.rank() > store.clone().meta(0).unwrap().rank();
                current && self.may_fetch(recorder) && (better || !node.is_serving())
            }
            _ => true,
        }
    }

    fn may_fetch(&self, recorder: &Recorder) -> bool {
        match recorder.phase() {
            RecorderPhase::Merging { .. } => true,
            phase => phase == RecorderPhase::Serving && self.scenario.peers,
        }
    }

    /// Requests for the log from every index. They stand for whichever the recorder would send.
    fn every_fetch(&self, seat: usize, recorder: &Recorder) -> Vec<Message> {
        let mut requests = Vec::new();
        for (place, peer) in self.wires.recorders[seat].peers.iter().enumerate() {
            let [from, to] = [seat as u8, peer.seat].map(|seat| Address { zone: 0, seat });
            let route = Route { from, to, attempt: recorder.attempt(), sent: Duration::ZERO };
            for first in 0..=self.scenario.entries() as u64 {
                let want = Want {
                    log: 0,
                    epoch: Epoch::default(),
                    gathered: first,
                    settled: first,
                    archived: 0,
                    rival: recorder.surveyed_end(1 - place, 0),
                };
                requests.push(Message::Request(Request {
                    route,
                    question: Question::Fetch(vec![want]),
                }));
            }
        }
        requests
    }

    /// The writer's cells for recorders that need the log from each index.
    pub fn every_run(&self, writer: &Writer) -> Vec<Message> {
        let mut shown = Vec::new();
        for gathered in 0..=writer.len() {
            let promise = Promise {
                epoch: writer.epoch(),
                era: writer.era(),
                replay_from: 0,
                settled: 0,
                gathered,
                silent_ms: 0,
            };
            let status = Status {
                clock: None,
                call: crate::frames::Call::None,
                note: Default::default(),
                starts: [0; SEATS],
                rank: Rank::default(),
                digest: Default::default(),
                promise: Some(promise),
                echo: 0,
            };
            let bytes = postcard::to_stdvec(&status).unwrap();
            let links = self.wires.writers[0].links.each_ref();
            let statuses = links.map(|link| Message::Sample(link.status, bytes.clone()));
            let mut port = Chosen { samples: &statuses.each_ref(), shown };
            let mut writer = writer.clone();
            writer.sample(&mut port);
            writer.show(&mut port);
            shown = port.shown;
        }
        shown
    }

    pub fn is_in_bounds(&self, node: &Node) -> bool {
        match node {
            Node::Writer { writer, first, .. } => {
                writer.epoch().counter - first <= self.scenario.counters
            }
            // A writer's demand, of any age, can make a recorder start again any number of times.
            Node::Recorder { recorder, .. } => {
                !self.scenario.restores() || recorder.attempt().counter == 0
            }
        }
    }

    fn step(
        &self,
        seat: usize,
        recorder: &Recorder,
        store: &MemoryStore,
        input: &[&Message],
    ) -> Move {
        let (mut recorder, mut store) = (Box::new(recorder.clone()), store.clone());
        let mut sent = Vec::new();
        for message in input {
            match message {
                Message::Request(request) => {
                    sent.extend(recorder.answer(&mut store, request).unwrap().map(Message::Reply));
                }
                Message::Reply(reply) => recorder.receive(reply.clone()),
                Message::Sample(..) | Message::Backup(..) => {}
            }
        }
        // The second step stores a mark that the first has found.
        for samples in [input, &[]] {
            let mut port = Chosen { samples, shown: Vec::new() };
            let mut requests = recorder.step(&mut port, &mut store, Duration::ZERO).unwrap();
            requests.retain(|request| {
                self.is_in_step.get()
                    || matches!(request.question, Question::Starts | Question::Survey { .. })
            });
            sent.extend(requests.into_iter().map(Message::Request).chain(port.shown));
        }
        if self.is_in_step.get() {
            return Move {
                node: Node::Recorder { seat, recorder, store },
                sent,
                claims: Vec::new(),
            };
        }
        recorder.forget_polls();
        if self.may_fetch(&recorder) {
            sent.extend(self.every_fetch(seat, &recorder));
        }
        sent.push(Message::Backup(seat, store.clone()));
        let claims = claims_of(&store.entries(0)[..recorder.servable(0).unwrap_or(0) as usize]);
        recorder.forget_samples(&self.wires.recorders[seat]);
        if !self.scenario.restores() {
            recorder.forget_evidence();
        }
        Move { node: Node::Recorder { seat, recorder, store }, sent, claims }
    }

    /// Every entry replays from itself, so a writer holds as little of the log as it can.
    fn trigger(
        &self,
        writer: &Writer,
        mut label: u8,
        first: Option<u64>,
        samples: &[&Message],
    ) -> Move {
        let mut writer = Box::new(writer.clone());
        let mut port = Chosen { samples, shown: Vec::new() };
        writer.sample(&mut port);
        let committed = writer.replay().take_while(|(index, _)| *index < writer.committed());
        let claims = committed.map(|(index, entry)| (index as usize, entry.payload[0])).collect();
        if samples.is_empty() && writer.room() > 0 && !label.is_multiple_of(16) {
            writer.append(&[label], writer.len());
            label -= 1;
        }
        writer.show(&mut port);
        writer.forget_samples();
        if matches!(writer.phase(), WriterPhase::Committing | WriterPhase::Running) {
            port.shown.extend(self.every_run(&writer));
        }
        let first = first.unwrap_or(writer.epoch().counter - 1);
        Move { node: Node::Writer { writer, label, first }, sent: port.shown, claims }
    }
}

impl Node {
    pub fn is_serving(&self) -> bool {
        matches!(self, Self::Recorder { recorder, .. } if recorder.phase() == RecorderPhase::Serving)
    }

    pub fn is_current(&self) -> bool {
        matches!(self, Self::Recorder { recorder, .. } if recorder.is_current())
    }

    pub fn refuses(&self) -> bool {
        matches!(self, Self::Recorder { recorder, .. } if matches!(recorder.phase(), RecorderPhase::Outdated { .. }))
    }

    pub fn doubts(&self) -> bool {
        matches!(self, Self::Recorder { store, .. } if store.clone().disk().unwrap().doubts)
    }

    pub fn store(&self) -> &MemoryStore {
        match self {
            Self::Recorder { store, .. } => store,
            Self::Writer { .. } => unreachable!("a writer has no disk"),
        }
    }

    /// One line of a counterexample.
    pub fn describe(&self) -> String {
        match self {
            Self::Writer { writer, .. } => {
                let length = (writer.phase() != WriterPhase::Electing).then(|| writer.len());
                let (epoch, phase, committed) =
                    (writer.epoch(), writer.phase(), writer.committed());
                format!("writer {epoch:?} {phase:?}, length {length:?}, committed {committed}")
            }
            Self::Recorder { seat, recorder, store } => {
                format!(
                    "recorder {seat} {:?} {:?} {store:?}",
                    recorder.phase(),
                    recorder.servable(0)
                )
            }
        }
    }
}
