//! The search. Nodes, messages and inboxes are numbered, so a state is a few words, and the real
//! code runs once for each pair of a node and an inbox.
//!
//! More messages never take a choice away. So a step that only sends is taken at once, and a state
//! is skipped if another has the same nodes and all of its messages.

use super::moves::{Message, Move, Node, Rules, Said, claims_of};
use super::restore::Evidence;
use super::{Fault, Scenario, Witness};
use crate::is_even_fork;
use crate::tests::rules::{Rule::*, is_any_removed, is_removed, removing};
use crate::tests::wires::End;
use crate::{Claim, MemoryStore, RecoverError, SEATS, Standing, Store, recover};
use rustc_hash::{FxBuildHasher, FxHashMap};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fmt;
use std::rc::Rc;

type Numbered<T> = indexmap::IndexSet<T, FxBuildHasher>;

const MAX_BOOTS: usize = 3;
const MAX_ENTRIES: usize = 4;
/// The recorders' inboxes come first. All boots of the writer share the last.
const WRITERS: usize = SEATS;

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Core {
    /// Recorders, then boots of the writer.
    nodes: [u32; SEATS + MAX_BOOTS],
    /// The payload that was called committed at each index; 0 for none.
    committed: [u8; MAX_ENTRIES],
    faults: u8,
    /// Whose disk is lost or old, and not yet merged.
    lost: [bool; SEATS],
    /// What the witness of a restore knew of, as a place in `Search::known`, and whether no disk
    /// reached it.
    claim: u8,
    may_refuse: bool,
    /// The node whose machine has been replaced.
    replaced: Option<u32>,
}

impl Core {
    fn is_lacking_in(&self, log: &[Said]) -> bool {
        self.committed.into_iter().enumerate().any(|claim| claim.1 != 0 && !log.contains(&claim))
    }
}

type Inboxes = [u32; SEATS + 1];

#[derive(Clone, Copy, Default)]
struct State {
    core: Core,
    inboxes: Inboxes,
}

/// A [`Move`] by numbers. What it sends is a set of messages for each inbox.
#[derive(PartialEq, Eq, Hash)]
struct Edge {
    node: u32,
    sent: Inboxes,
    claims: Vec<Said>,
}

struct Edges {
    /// All that the node can send without changing.
    quiet: Inboxes,
    changes: Vec<Rc<Edge>>,
}

#[derive(Debug, Default)]
pub struct Summary {
    pub states: usize,
    pub steps: usize,
    pub most_committed: usize,
}

#[derive(Debug)]
pub struct Violation {
    pub harm: Harm,
    trace: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    /// Two different entries were called committed at one index.
    Changed,
    /// Recovery does not find an entry that was called committed.
    Lost,
    /// Recovery fails, with no more than one disk lost.
    Unrecoverable,
    /// A recorder refuses to start, although a disk has all that a witness knows of.
    Refused,
    /// A recorder sees a sign of two histories where there is one.
    Doubted,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} after {} steps:\n{}", self.harm, self.trace.len(), self.trace.join("\n"))
    }
}

/// Each recovered log, or None if recovery failed.
type Recovered = Rc<[Option<Vec<Said>>]>;

struct Search {
    rules: Rules,
    nodes: Numbered<Node>,
    messages: Numbered<Message>,
    known: Numbered<Claim>,
    /// Sorted message numbers. Set 0 is empty.
    sets: Numbered<Vec<u32>>,
    unions: FxHashMap<(u32, u32), u32>,
    useful: FxHashMap<(u32, u32), u32>,
    distinct_edges: Numbered<Rc<Edge>>,
    steps: FxHashMap<(u32, [Option<u32>; 2]), Option<u32>>,
    /// For each node, the most steps known to lead to it.
    depths: Vec<u32>,
    edges: FxHashMap<(u32, u32), Rc<Edges>>,
    recovered: FxHashMap<([u32; SEATS], [bool; 2], u8), Recovered>,
    /// Each state that was kept, and the one before it.
    states: Vec<(State, u32)>,
    /// For each core, the states whose messages no other's include.
    fullest: FxHashMap<Core, Vec<u32>>,
    /// Shallow states first, so that most of a core's variants are known before it is searched.
    queue: BinaryHeap<Reverse<(u32, u32)>>,
    summary: Summary,
}

fn falls_short(store: &MemoryStore, claim: Claim) -> bool {
    let rank = store.clone().meta(0).unwrap().rank();
    rank.length < claim.length || rank.epoch < claim.epoch
}

pub fn search(scenario: Scenario) -> (Result<(), Violation>, Summary) {
    let mut search = Search {
        rules: Rules::new(scenario),
        nodes: Default::default(),
        messages: Default::default(),
        known: Numbered::from_iter([Claim::default()]),
        sets: Numbered::from_iter([Vec::new()]),
        unions: Default::default(),
        useful: Default::default(),
        distinct_edges: Default::default(),
        steps: Default::default(),
        depths: Default::default(),
        edges: Default::default(),
        recovered: Default::default(),
        states: Default::default(),
        fullest: Default::default(),
        queue: Default::default(),
        summary: Default::default(),
    };
    let outcome = search.run();
    (outcome, search.summary)
}

impl Search {
    fn run(&mut self) -> Result<(), Violation> {
        let boots = self.rules.scenario.live_boots(0);
        let recorders = self.rules.cold_start(0, std::array::from_fn(|_| MemoryStore::whole()));
        let writers: Vec<_> =
            boots.map(|boot| self.rules.boot_writer(boot, Claim::default(), &recorders)).collect();
        let first = recorders.into_iter().chain(writers).enumerate().collect();
        self.make_moves(State::default(), first, 0)?;
        while let Some(Reverse((_, number))) = self.queue.pop() {
            let state = self.states[number as usize].0;
            if !self.fullest[&state.core].contains(&number) {
                continue;
            }
            self.summary.states += 1;
            for place in self.places(&state.core) {
                for edge in &self.edges_from(&state, place).changes {
                    self.follow(state, &[(place, edge)], number)?;
                }
            }
            self.inject_fault(state, number)?;
        }
        Ok(())
    }

    /// The nodes that may take steps.
    fn places(&self, core: &Core) -> impl Iterator<Item = usize> + use<> {
        (0..SEATS).chain(self.rules.scenario.live_boots(core.faults).map(|boot| SEATS + boot))
    }

    fn inject_fault(&mut self, mut state: State, number: u32) -> Result<(), Violation> {
        let Some(&fault) = self.rules.scenario.faults.get(usize::from(state.core.faults)) else {
            return Ok(());
        };
        state.core.faults += 1;
        let nonce = state.core.faults.into();
        let mut stores = self.stores(&state.core);
        if let Fault::Restore(disks, witness) = fault {
            return self.restore(&state, disks, witness, number);
        }
        if fault == Fault::Recover {
            let length = recover(stores.each_mut(), &[Claim::default()], 100 + nonce).unwrap()[0];
            let claims = claims_of(&stores[0].entries(0)[..length as usize]);
            let mut zone = self.rules.cold_start(nonce, stores);
            zone[0].claims = claims;
            return self.make_moves(state, zone.into_iter().enumerate().collect(), number);
        }
        for (seat, store) in stores.iter().enumerate().take(if nonce == 1 { 1 } else { SEATS }) {
            if matches!(fault, Fault::WriteOff | Fault::Continue) {
                let node = |seat: usize| &self.nodes[state.core.nodes[seat] as usize];
                let next = match fault {
                    Fault::WriteOff if seat < 2 => self.rules.write_off(node(seat), node(1 - seat)),
                    Fault::Continue if node(seat).is_current() => {
                        Some(self.rules.continue_recorder(seat, nonce, store.clone()))
                    }
                    _ => None,
                };
                next.map_or(Ok(()), |it| self.make_moves(state, vec![(seat, it)], number))?;
                continue;
            }
            let others_lost = (0..SEATS).any(|other| other != seat && state.core.lost[other]);
            let disks = match fault {
                Fault::Restart => vec![store.clone()],
                Fault::Empty | Fault::Old | Fault::Replace if others_lost => continue,
                Fault::Replace if seat != 1 => continue,
                Fault::Old => self.backups(&state, seat),
                _ => vec![MemoryStore::default()],
            };
            let mut next = state;
            next.core.lost[seat] |= fault != Fault::Restart;
            if fault == Fault::Replace {
                next.core.replaced = Some(state.core.nodes[seat]);
            }
            for disk in disks {
                let boot = self.rules.boot_recorder(seat, nonce, disk);
                self.make_moves(next, vec![(seat, boot)], number)?;
            }
        }
        Ok(())
    }

    fn restore(
        &mut self,
        before: &State,
        disks: usize,
        witness: Witness,
        number: u32,
    ) -> Result<(), Violation> {
        let node = |place: usize| &self.nodes[before.core.nodes[place] as usize];
        let last_boot = SEATS + self.rules.scenario.live_boots(1).start;
        let evidence = Evidence::of(witness, &self.rules, [0, 1, 2].map(node), node(last_boot - 1));
        let [first, second, mut third] = [0, 1, 2].map(|seat| self.backups(before, seat));
        let third_node = node(2).clone();
        if disks < SEATS {
            third = vec![third_node.store().clone()];
        }
        let claim = self.known.insert_full(evidence.claim).0 as u8;
        let mut core = Core { faults: 1, claim, ..Core::default() };
        let known = ..evidence.claim.length as usize;
        core.committed[known].copy_from_slice(&before.core.committed[known]);
        core.lost[..disks].fill(true);
        let pairs = first.iter().flat_map(|a| second.iter().map(move |b| (a, b)));
        for stores in pairs.flat_map(|(a, b)| third.iter().map(move |c| [a, b, c])) {
            core.may_refuse = stores.iter().all(|&store| falls_short(store, evidence.claim));
            let may_run_on = disks < SEATS && !evidence.needs_a_start();
            for runs_on in [false, true].into_iter().filter(|&runs_on| may_run_on || !runs_on) {
                let recorder = |seat: usize| match seat {
                    2 if runs_on => self.rules.apply(&third_node, &[]),
                    _ => evidence.boot_recorder(&self.rules, seat, stores[seat].clone()),
                };
                let mut zone = std::array::from_fn(recorder);
                self.rules.open_era(&mut zone);
                let writer = evidence.boot_writer(&self.rules, &zone);
                let mut moves = Vec::from_iter(zone.into_iter().enumerate());
                moves.push((last_boot, writer));
                self.make_moves(State { core, ..State::default() }, moves, number)?;
            }
        }
        Ok(())
    }

    fn stores(&self, core: &Core) -> [MemoryStore; SEATS] {
        std::array::from_fn(|seat| self.nodes[core.nodes[seat] as usize].store().clone())
    }

    fn inbox(&self, set: u32) -> impl Iterator<Item = &Message> {
        self.sets[set as usize].iter().map(|&message| &self.messages[message as usize])
    }

    fn backups(&self, state: &State, seat: usize) -> Vec<MemoryStore> {
        let backups = self.inbox(state.inboxes[seat]).filter_map(|message| match message {
            Message::Backup(_, store) => Some(store.clone()),
            _ => None,
        });
        backups.collect()
    }

    fn make_moves(
        &mut self,
        state: State,
        moves: Vec<(usize, Move)>,
        parent: u32,
    ) -> Result<(), Violation> {
        let edges: Vec<_> = moves.into_iter().map(|(at, next)| (at, self.number(next))).collect();
        self.follow(state, &Vec::from_iter(edges.iter().map(|(at, edge)| (*at, edge))), parent)
    }

    /// Checks the state that `edges` lead to, and queues it if it is new.
    fn follow(
        &mut self,
        mut state: State,
        edges: &[(usize, &Edge)],
        parent: u32,
    ) -> Result<(), Violation> {
        self.summary.steps += 1;
        let mut harm = None;
        for &(place, edge) in edges {
            state.core.nodes[place] = edge.node;
            state.inboxes = self.join(state.inboxes, edge.sent);
            for &(index, payload) in &edge.claims {
                let before = std::mem::replace(&mut state.core.committed[index], payload);
                harm = harm.or((before != 0 && before != payload).then_some(Harm::Changed));
                self.summary.most_committed = self.summary.most_committed.max(index + 1);
            }
            let refuses = self.nodes[edge.node as usize].refuses();
            harm = harm.or((refuses && !state.core.may_refuse).then_some(Harm::Refused));
            let is_sound = !(self.rules.scenario.image || self.rules.scenario.restores());
            harm = harm
                .or((is_sound && self.nodes[edge.node as usize].doubts()).then_some(Harm::Doubted));
            if state.core.lost.get(place) == Some(&true) {
                state.core.lost[place] = !self.nodes[edge.node as usize].is_serving();
            }
        }
        if !self.fullest.contains_key(&state.core) {
            harm = harm.or_else(|| self.try_recovery(&state.core));
        }
        if let Some(harm) = harm.or_else(|| self.try_replaced(&state)) {
            return Err(Violation { harm, trace: self.trace(state, parent) });
        }
        self.tidy(&mut state);
        if self.is_covered(&state) {
            return Ok(());
        }
        self.send_quietly(&mut state);
        self.tidy(&mut state);
        let number = self.states.len() as u32;
        self.states.push((state, parent));
        let mut variants = self.fullest.remove(&state.core).unwrap_or_default();
        variants.retain(|&variant| {
            !self.includes(state.inboxes, self.states[variant as usize].0.inboxes)
        });
        variants.push(number);
        self.fullest.insert(state.core, variants);
        let depth: u32 = state.core.nodes.iter().map(|&node| self.depths[node as usize]).sum();
        self.queue.push(Reverse((depth + 1_000 * u32::from(state.core.faults), number)));
        Ok(())
    }

    fn is_covered(&self, state: &State) -> bool {
        let mut variants = self.fullest.get(&state.core).into_iter().flatten();
        variants
            .any(|&variant| self.includes(self.states[variant as usize].0.inboxes, state.inboxes))
    }

    fn send_quietly(&mut self, state: &mut State) {
        loop {
            let before = state.inboxes;
            for place in self.places(&state.core) {
                let quiet = self.edges_from(state, place).quiet;
                state.inboxes = self.join(state.inboxes, quiet);
            }
            if state.inboxes == before {
                return;
            }
        }
    }

    /// Recovers copies of the disks, with every rule in place but those by which it refuses them.
    fn try_recovery(&mut self, core: &Core) -> Option<Harm> {
        let lost = core.lost.iter().filter(|lost| **lost).count();
        let key = (
            [core.nodes[0], core.nodes[1], core.nodes[2]],
            [lost == 0, core.may_refuse],
            core.claim,
        );
        if !self.recovered.contains_key(&key) {
            let has_image = self.rules.scenario.image;
            let also_lost = (0..SEATS).filter(|_| lost == 0).map(Some).chain([None]);
            let logs = also_lost.filter_map(|also_lost| {
                let mut stores = self.stores(core);
                also_lost.into_iter().for_each(|seat| stores[seat] = MemoryStore::default());
                let claim = self.known[usize::from(core.claim)];
                let is_short = stores.iter().all(|store| falls_short(store, claim));
                let is_even = has_image && is_even_fork(&stores, 0);
                let removed = [ClaimEpoch, Claims, AuditDigest, Branches, EitherBranch]
                    .into_iter()
                    .find(|&it| is_removed(it))
                    .or((is_any_removed() && !has_image).then_some(EitherBranch));
                match removing(removed, || recover(stores.each_mut(), &[claim], 200)) {
                    Err(RecoverError::Outdated { .. }) if is_short || core.may_refuse => None,
                    Err(RecoverError::Undecided { .. }) if is_even => None,
                    Err(RecoverError::TooFewDisks { .. }) if lost > 1 => None,
                    outcome => Some(outcome.ok().map(|_| claims_of(stores[0].entries(0)))),
                }
            });
            self.recovered.insert(key, logs.collect());
        }
        self.recovered[&key].iter().find_map(|log| {
            let Some(log) = log else { return Some(Harm::Unrecoverable) };
            core.is_lacking_in(log).then_some(Harm::Lost)
        })
    }

    /// Whether the replaced machine could start beside an old disk, although both lack a committed entry.
    fn try_replaced(&self, state: &State) -> Option<Harm> {
        let replaced = self.nodes[state.core.replaced? as usize].store();
        let standing = |it: &MemoryStore| Standing {
            disk: it.clone().disk().unwrap(),
            is_current: false,
            machine: None,
        };
        let lacks = |it: &MemoryStore| state.core.is_lacking_in(&claims_of(it.entries(0)));
        let mut images = self.backups(state, 0).into_iter().filter(lacks);
        let is_paired = images.any(|it| standing(&it).is_paired_with(&standing(replaced)));
        (is_paired && lacks(replaced)).then_some(Harm::Lost)
    }

    fn edges_from(&mut self, state: &State, place: usize) -> Rc<Edges> {
        let (node, inbox) = (state.core.nodes[place], state.inboxes[place.min(WRITERS)]);
        if let Some(edges) = self.edges.get(&(node, inbox)) {
            return edges.clone();
        }
        let messages = self.sets[inbox as usize].clone();
        let choices =
            self.rules.choices(&self.nodes[node as usize], &Vec::from_iter(self.inbox(inbox)));
        let inputs = choices.into_iter().map(|choice| choice.map(|place| Some(messages[place?])));
        let mut all: Vec<u32> = inputs.filter_map(|input| self.edge(node, input)).collect();
        all.sort_unstable();
        all.dedup();
        let (quiet, changes): (Vec<_>, Vec<_>) = all
            .into_iter()
            .map(|edge| self.distinct_edges[edge as usize].clone())
            .partition(|edge| edge.node == node);
        let quiet = quiet.iter().fold(Inboxes::default(), |all, edge| self.join(all, edge.sent));
        let edges = Rc::new(Edges { quiet, changes });
        self.edges.insert((node, inbox), edges.clone());
        edges
    }

    /// The one place where a step of the real code is run.
    fn edge(&mut self, node: u32, input: [Option<u32>; 2]) -> Option<u32> {
        if let Some(&edge) = self.steps.get(&(node, input)) {
            return edge;
        }
        let messages = input.iter().flatten().map(|&message| &self.messages[message as usize]);
        let next = self.rules.apply(&self.nodes[node as usize], &Vec::from_iter(messages));
        let edge = self.rules.is_in_bounds(&next.node).then(|| {
            let edge = self.number(next);
            if edge.node != node {
                let depth = self.depths[node as usize] + 1;
                self.depths[edge.node as usize] = depth.max(self.depths[edge.node as usize]);
            }
            self.distinct_edges.insert_full(Rc::new(edge)).0 as u32
        });
        self.steps.insert((node, input), edge);
        edge
    }

    /// Drops the messages that can no longer matter. A recorder speaks for its own requests and
    /// their replies, and a writer's sample stays while any boot has a use for it.
    fn tidy(&mut self, state: &mut State) {
        let (recorders, writers) = state.core.nodes.split_at(SEATS);
        for inbox in &mut state.inboxes[..SEATS] {
            *inbox = recorders.iter().fold(*inbox, |set, &node| self.useful(node, set));
        }
        let all = std::mem::take(&mut state.inboxes[WRITERS]);
        for &node in &writers[self.rules.scenario.live_boots(state.core.faults)] {
            let useful = self.useful(node, all);
            state.inboxes[WRITERS] = self.union(state.inboxes[WRITERS], useful);
        }
    }

    fn useful(&mut self, node: u32, set: u32) -> u32 {
        if let Some(&useful) = self.useful.get(&(node, set)) {
            return useful;
        }
        let mut messages = self.sets[set as usize].clone();
        messages.retain(|&message| {
            self.rules.has_use(&self.nodes[node as usize], &self.messages[message as usize])
        });
        let useful = self.set(messages);
        self.useful.insert((node, set), useful);
        useful
    }

    fn number(&mut self, Move { node, sent, claims }: Move) -> Edge {
        let mut sets: [Vec<u32>; SEATS + 1] = Default::default();
        for message in sent {
            let inbox = match self.rules.reader(&message) {
                Some(End::Recorder(seat)) => seat,
                Some(End::Writer(_)) => WRITERS,
                None => continue,
            };
            sets[inbox].push(self.messages.insert_full(message).0 as u32);
        }
        let sent = sets.map(|set| self.set(set));
        let node = self.nodes.insert_full(node).0 as u32;
        self.depths.resize(self.nodes.len(), 0);
        Edge { node, sent, claims }
    }

    fn set(&mut self, mut messages: Vec<u32>) -> u32 {
        messages.sort_unstable();
        messages.dedup();
        self.sets.insert_full(messages).0 as u32
    }

    fn join(&mut self, a: Inboxes, b: Inboxes) -> Inboxes {
        std::array::from_fn(|inbox| self.union(a[inbox], b[inbox]))
    }

    fn union(&mut self, a: u32, b: u32) -> u32 {
        if b == 0 {
            return a;
        }
        self.unions.get(&(a, b)).copied().unwrap_or_else(|| {
            let union = self.set([a, b].map(|set| &self.sets[set as usize][..]).concat());
            self.unions.insert((a, b), union);
            union
        })
    }

    fn includes(&self, larger: Inboxes, smaller: Inboxes) -> bool {
        larger.into_iter().zip(smaller).all(|(larger, smaller)| {
            let mut rest = self.sets[larger as usize].iter();
            larger == smaller
                || self.sets[smaller as usize].iter().all(|x| rest.find(|y| *y >= x) == Some(x))
        })
    }

    fn trace(&self, mut state: State, mut parent: u32) -> Vec<String> {
        let mut lines = Vec::new();
        while let Some(&(before, earlier)) = self.states.get(parent as usize) {
            let nodes = state.core.nodes.into_iter().zip(before.core.nodes);
            let changed = nodes.filter(|&(now, then)| now != then && now != 0);
            lines.extend(changed.map(|(node, _)| self.nodes[node as usize].describe()));
            (state, parent) = (before, if parent == 0 { u32::MAX } else { earlier });
        }
        lines.reverse();
        lines
    }
}
