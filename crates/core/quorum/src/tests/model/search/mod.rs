//! The search. Nodes, messages and inboxes are numbered, so a state is a few words, and the real
//! code runs once for each pair of a node and an inbox.
//!
//! More messages never take a choice away. So a step that only sends is taken at once, and a state
//! is skipped if another has the same nodes and all of its messages.

mod faults;
mod sets;

use super::Scenario;
use super::moves::{Message, Move, Node, Rules, Said, claims_of};
use crate::tests::even_fork::is_even_fork;
use crate::tests::rules::{Rule::*, is_any_removed, is_removed, removing};
use crate::tests::wires::End;
use crate::{Claim, MemoryStore, RecoverError, SEATS, Standing, Store, recover};
use faults::Restored;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use sets::{Inboxes, Outline, Sets};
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

/// What has been worked out for one node.
#[derive(Default)]
struct Memo {
    /// The most steps known to lead to it.
    depth: u32,
    /// By what it takes in.
    steps: FxHashMap<[Option<u32>; 2], Option<u32>>,
    /// These two go by inbox.
    edges: FxHashMap<u32, Rc<Edges>>,
    useful: FxHashMap<u32, u32>,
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
    sets: Sets,
    /// By node.
    memos: Vec<Memo>,
    without_backups: FxHashMap<u32, u32>,
    restored: FxHashSet<Restored>,
    distinct_edges: Numbered<Rc<Edge>>,
    recovered: FxHashMap<([u32; SEATS], [bool; 2], u8), Recovered>,
    /// Each state that was kept, and the one before it.
    states: Vec<(State, u32)>,
    /// For each core, the states whose messages no other's include.
    fullest: FxHashMap<Core, Vec<(Outline, u32)>>,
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
        sets: Sets::new(),
        memos: Default::default(),
        without_backups: Default::default(),
        restored: Default::default(),
        distinct_edges: Default::default(),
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
            if !self.fullest[&state.core].iter().any(|it| it.1 == number) {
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

    fn stores(&self, core: &Core) -> [MemoryStore; SEATS] {
        std::array::from_fn(|seat| self.nodes[core.nodes[seat] as usize].store().clone())
    }

    fn inbox(&self, set: u32) -> impl Iterator<Item = &Message> {
        self.sets.get(set).iter().map(|&message| &self.messages[message as usize])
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
            state.inboxes = self.sets.join(state.inboxes, edge.sent);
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
        if let Some(harm) = harm.or_else(|| self.try_replaced(&state)) {
            return Err(Violation { harm, trace: self.trace(state, parent) });
        }
        self.tidy(&mut state);
        let own = self.sets.outline(state.inboxes);
        if let Some(variants) = self.fullest.get(&state.core) {
            if variants.iter().rev().any(|(it, _)| self.sets.includes(it, &own)) {
                return Ok(());
            }
        } else if let Some(harm) = self.try_recovery(&state.core) {
            return Err(Violation { harm, trace: self.trace(state, parent) });
        }
        self.send_quietly(&mut state);
        self.tidy(&mut state);
        let (number, own) = (self.states.len() as u32, self.sets.outline(state.inboxes));
        self.states.push((state, parent));
        let variants = self.fullest.entry(state.core).or_default();
        variants.retain(|(it, _)| !self.sets.includes(&own, it));
        variants.reserve_exact(1);
        variants.push((own, number));
        let depth: u32 = state.core.nodes.iter().map(|&node| self.memos[node as usize].depth).sum();
        self.queue.push(Reverse((depth + 1_000 * u32::from(state.core.faults), number)));
        Ok(())
    }

    fn send_quietly(&mut self, state: &mut State) {
        loop {
            let before = state.inboxes;
            for place in self.places(&state.core) {
                let quiet = self.edges_from(state, place).quiet;
                state.inboxes = self.sets.join(state.inboxes, quiet);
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
            served: 0,
            machine: None,
        };
        let lacks = |it: &MemoryStore| state.core.is_lacking_in(&claims_of(it.entries(0)));
        let mut images = self.backups(state, 0).into_iter().filter(lacks);
        let is_paired = images.any(|it| standing(&it).is_paired_with(&standing(replaced)));
        (is_paired && lacks(replaced)).then_some(Harm::Lost)
    }

    fn edges_from(&mut self, state: &State, place: usize) -> Rc<Edges> {
        let (node, inbox) = (state.core.nodes[place], state.inboxes[place.min(WRITERS)]);
        if let Some(edges) = self.memos[node as usize].edges.get(&inbox) {
            return edges.clone();
        }
        let messages = self.sets.get(inbox).to_vec();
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
        let quiet =
            quiet.iter().fold(Inboxes::default(), |all, edge| self.sets.join(all, edge.sent));
        let edges = Rc::new(Edges { quiet, changes });
        self.memos[node as usize].edges.insert(inbox, edges.clone());
        edges
    }

    /// The one place where a step of the real code is run.
    fn edge(&mut self, node: u32, input: [Option<u32>; 2]) -> Option<u32> {
        if let Some(&edge) = self.memos[node as usize].steps.get(&input) {
            return edge;
        }
        let messages = input.iter().flatten().map(|&message| &self.messages[message as usize]);
        let next = self.rules.apply(&self.nodes[node as usize], &Vec::from_iter(messages));
        let edge = self.rules.is_in_bounds(&next.node).then(|| {
            let edge = self.number(next);
            if edge.node != node {
                let depth = self.memos[node as usize].depth + 1;
                self.memos[edge.node as usize].depth =
                    depth.max(self.memos[edge.node as usize].depth);
            }
            self.distinct_edges.insert_full(Rc::new(edge)).0 as u32
        });
        self.memos[node as usize].steps.insert(input, edge);
        edge
    }

    /// Drops the messages that can no longer matter. A recorder speaks for its own requests and
    /// their replies, and a writer's sample stays while any boot has a use for it.
    fn tidy(&mut self, state: &mut State) {
        let (recorders, writers) = state.core.nodes.split_at(SEATS);
        let scenario = self.rules.scenario;
        let are_backups_spent =
            scenario.uses_backups(0) && !scenario.uses_backups(state.core.faults);
        for inbox in &mut state.inboxes[..SEATS] {
            *inbox = recorders.iter().fold(*inbox, |set, &node| self.useful(node, set));
            if are_backups_spent {
                *inbox = self.drop_backups(*inbox);
            }
        }
        let all = std::mem::take(&mut state.inboxes[WRITERS]);
        for &node in &writers[self.rules.scenario.live_boots(state.core.faults)] {
            let useful = self.useful(node, all);
            state.inboxes[WRITERS] = self.sets.union(state.inboxes[WRITERS], useful);
        }
    }

    fn drop_backups(&mut self, set: u32) -> u32 {
        let is_kept = |it: u32| !matches!(self.messages[it as usize], Message::Backup(..));
        *self.without_backups.entry(set).or_insert_with(|| self.sets.filter(set, is_kept))
    }

    fn useful(&mut self, node: u32, set: u32) -> u32 {
        if let Some(&useful) = self.memos[node as usize].useful.get(&set) {
            return useful;
        }
        let useful = self.sets.filter(set, |message| {
            self.rules.has_use(&self.nodes[node as usize], &self.messages[message as usize])
        });
        self.memos[node as usize].useful.insert(set, useful);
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
        let sent = sets.map(|set| self.sets.of(set));
        let node = self.nodes.insert_full(node).0 as u32;
        self.memos.resize_with(self.nodes.len(), Memo::default);
        Edge { node, sent, claims }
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
