//! What each two segments exchange in a tick, whichever way it goes.

use crate::Conditions;
use crate::cost::{self, Haste, Link};
use crate::stages::StageGraph;
use crate::topology::{SEATS, Topology};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;
use trace::TICK_MS;

/// The share of a host's budget that its prompt cells may take.
const PROMPT_SHARE: f64 = 0.75;
/// A medium is one thread, so a larger host gives a core no more than this in a second.
const MOST_FOR_A_CORE: f64 = 8_000.0;
/// A proof leaves a commit later than its rows. Rows may wait for it, but other cells often take them along sooner.
const WRITES_WITH_A_PROOF: f64 = 2.0;
/// How often in a tick a recorder shows what it has stored.
const RECORDER_STEPS: f64 = 2.5;
/// The cells of a controller with more will probably wait for periods, and show so many rows more.
const MANY_NEIGHBOURS: u64 = 24;
const ROWS_WHILE_PACKED: f64 = 0.6;
/// A recorder's receipt for one log, and its word to a peer about that log, which goes at every step while a client
/// follows the streams.
const STATUS_BYTES: f64 = 48.0;
const HOLDING_BYTES: f64 = 22.0;

/// The copy of a receipt for a reader's medium.
const COPY_BYTES: f64 = 25.0;
/// Copies cost the readers' host a third more visits, so they must save this much of the network's delay.
const LEAST_SAVED_MS: f64 = 15.0;

#[derive(Clone, Debug, Default)]
pub struct Flow {
    /// Segments, the lower first. The arrays below are by sender.
    pub ends: [u32; 2],
    pub bytes: [f64; 2],
    /// At how many moments of a tick something is written for the other end.
    pub writes: [f64; 2],
    /// Those of them that wait for no period.
    pub prompt_writes: [f64; 2],
    /// Whether a cycle or a core waits for it.
    pub is_tight: bool,
    /// Whether prompt cells pass here, or will once a standby leads.
    pub must_be_direct: bool,
    /// Whether it carries rows, and an end's logs. Standbys have twins of both.
    pub has_rows: bool,
    pub has_logs_of: [bool; 2],
    /// Whether a commit waits for those logs while all recorders are up.
    has_commits: bool,
}

impl Flow {
    /// Whether a delay here counts several times: a value waits for two commits, and a cycle for every lap.
    pub fn is_urgent(&self) -> bool {
        self.is_tight || self.has_commits
    }
}

/// Controllers, the writer first, whose cells go straight and at once, because a cycle or a core waits for them.
pub type Prompt = FxHashSet<(u32, u32)>;

/// A host with too many links of some haste has none of those. Nor has a small host any to a core, since each member
/// writes at another moment.
fn prompt(stages: &StageGraph, links: &[Link], conditions: &Conditions) -> Prompt {
    let host = |controller: u32| stages.hosts.of_controller[controller as usize] as usize;
    let mut prompt = Prompt::default();
    for haste in [Haste::Cycle, Haste::FromCore, Haste::ToCore] {
        let hasty = || links.iter().filter(|it| it.haste >= haste && host(it.from) != host(it.to));
        let mut datagrams = vec![0.0; stages.hosts.hosts.len()];
        for (writer, to) in FxHashSet::from_iter(hasty().map(|it| (it.from, host(it.to)))) {
            [host(writer), to]
                .iter()
                .for_each(|&it| datagrams[it] += 1e3 / conditions.trigger_ms());
        }
        let most = if haste < Haste::Cycle { MOST_FOR_A_CORE } else { f64::INFINITY };
        let has_room = |it| {
            let own = &stages.hosts.hosts[host(it)];
            datagrams[host(it)] <= most.min(PROMPT_SHARE * own.datagram_budget())
                && !(haste == Haste::ToCore && own.is_small())
        };
        prompt.extend(
            hasty().map(|it| (it.from, it.to)).filter(|it| has_room(it.0) && has_room(it.1)),
        );
    }
    prompt
}

/// Writers, each with a segment of its readers that gets copies of its receipts from the recorders.
pub type Copied = FxHashSet<(u32, u32)>;

/// Whether a proof is much sooner made from copies, between hosts that can all afford the visits.
fn is_worth_copies(stages: &StageGraph, [from, to]: [u32; 2], conditions: &Conditions) -> bool {
    let Topology { segments, seats, standbys, .. } = &*stages.topology;
    let seats = seats[segments[from as usize].zone as usize];
    let is_small = |it: u32| stages.hosts.hosts[segments[it as usize].host as usize].is_small();
    let ms = |a, b| stages.network_between(a, b, conditions);
    let proved_ms = |at| second(seats.map(|seat| ms(from, seat) + ms(seat, at)));
    proved_ms(from) + ms(from, to) - proved_ms(to) >= LEAST_SAVED_MS
        && !seats.into_iter().chain([to]).chain(standbys[to as usize]).any(is_small)
}

/// The middle one of a time for each recorder, which is when two have answered.
pub fn second(mut times: [f64; SEATS]) -> f64 {
    times.sort_by(f64::total_cmp);
    times[1]
}

/// In order of their ends.
pub fn of(stages: &StageGraph, conditions: &Conditions) -> (Vec<Flow>, Prompt, Copied) {
    let topology = &*stages.topology;
    let mut flows = FxHashMap::<[u32; 2], Flow>::default();
    let mut add = |from: u32, to: u32, bytes: f64, writes: f64, mark: &dyn Fn(&mut Flow, usize)| {
        if from != to {
            let (ends, side) = ([from.min(to), from.max(to)], usize::from(from > to));
            let flow = flows.entry(ends).or_insert_with(|| Flow { ends, ..Flow::default() });
            flow.bytes[side] += bytes;
            flow.writes[side] += writes;
            mark(flow, side);
        }
    };
    let segment = |controller: u32| topology.segment_of[controller as usize];
    // A cell shows what has not been acknowledged, so a longer round trip repeats more.
    let shown = |from, to| {
        1.5 + 2.0 * (stages.network_between(from, to, conditions) + conditions.medium_ms) / TICK_MS
    };
    let triggers = f64::from(conditions.triggers_per_tick);

    let (demands, mut links) = cost::demands(stages);
    let prompt = prompt(stages, &links, conditions);
    let (mut copied, mut copies) = (Copied::default(), BTreeMap::<_, f64>::new());
    links.sort_by_key(|link| (link.from, segment(link.to)));
    for links in links.chunk_by(|a, b| (a.from, segment(a.to)) == (b.from, segment(b.to))) {
        let (from, to) = (segment(links[0].from), segment(links[0].to));
        let is_busy = |it: u32| demands[it as usize].neighbours > MANY_NEIGHBOURS;
        let bytes = |it: &Link| {
            let packed = if is_busy(it.from) || is_busy(it.to) { ROWS_WHILE_PACKED } else { 0.0 };
            it.framing_bytes + (shown(from, to) + packed) * it.row_bytes
        };
        let is_tight = links.iter().any(|link| link.haste > Haste::None);
        let has_proofs = links.iter().any(|link| link.is_gated)
            && demands[links[0].from as usize].neighbours <= cost::MOST_GATED_READERS as u64;
        let is_prompt = links.iter().any(|link| prompt.contains(&(link.from, link.to)));
        let has_copies = has_proofs && is_worth_copies(stages, [from, to], conditions);
        if has_copies {
            copied.insert((links[0].from, to));
            for reader in topology.standbys[to as usize].into_iter().chain([to]) {
                let seats = topology.seats[topology.segments[from as usize].zone as usize];
                seats.into_iter().for_each(|it| *copies.entry((it, reader)).or_default() += 1.0);
            }
        }
        let writes =
            if has_proofs && !has_copies { WRITES_WITH_A_PROOF * triggers } else { triggers };
        add(from, to, links.iter().map(bytes).sum(), writes, &|flow, side| {
            if is_prompt {
                flow.prompt_writes[side] += triggers;
            }
            (flow.has_rows, flow.is_tight) = (true, flow.is_tight || is_tight)
        });
    }
    for ((seat, reader), logs) in copies {
        let steps = logs.min(RECORDER_STEPS);
        add(seat, reader, logs * COPY_BYTES, steps, &|flow, side| {
            flow.prompt_writes[side] += steps;
            flow.has_commits = true;
        });
    }
    for (own, number) in topology.segments.iter().zip(0..).filter(|it| !it.0.controllers.is_empty())
    {
        let logs = own.controllers.len() as f64;
        let entries: f64 = own.controllers.iter().map(|&it| demands[it as usize].log_bytes).sum();
        let seats = topology.seats[own.zone as usize];
        for seat in seats {
            let bytes = logs * cost::ENTRY_CELL_BYTES + entries;
            let delay_ms = |it| stages.network_between(number, it, conditions);
            let nearer = seats.into_iter().filter(|&it| delay_ms(it) < delay_ms(seat)).count();
            add(number, seat, bytes, logs * triggers, &|flow, side| {
                flow.has_logs_of[side] = true;
                flow.has_commits |= nearer < 2;
            });
            let receipts = logs.min(RECORDER_STEPS);
            add(seat, number, logs * STATUS_BYTES, receipts, &|flow, side| {
                flow.prompt_writes[side] += receipts
            });
            for peer in seats {
                add(
                    seat,
                    peer,
                    logs * HOLDING_BYTES * RECORDER_STEPS,
                    logs.min(RECORDER_STEPS),
                    &|_, _| {},
                );
            }
        }
    }
    let instances = |controller: u32| {
        let home = segment(controller);
        topology.standbys[home as usize].into_iter().chain([home])
    };
    for &(writer, reader) in &prompt {
        let ends =
            instances(writer).flat_map(|from| instances(reader).map(move |to| ordered(from, to)));
        ends.for_each(|ends| _ = flows.entry(ends).and_modify(|flow| flow.must_be_direct = true));
    }
    let mut flows = Vec::from_iter(flows.into_values());
    flows.sort_unstable_by_key(|flow| flow.ends);
    (flows, prompt, copied)
}

/// For each segment, at how many moments of a tick any of its nodes writes.
pub fn writes_by_segment(stages: &StageGraph, conditions: &Conditions) -> Vec<f64> {
    let triggers = f64::from(conditions.triggers_per_tick);
    let segments = stages.topology.segments.iter();
    let mut writes = Vec::from_iter(
        segments.map(|it| WRITES_WITH_A_PROOF * triggers * it.controllers.len() as f64),
    );
    stages
        .topology
        .seats
        .as_flattened()
        .iter()
        .for_each(|&it| writes[it as usize] += RECORDER_STEPS);
    writes
}

pub fn ordered(a: u32, b: u32) -> [u32; 2] {
    [a.min(b), a.max(b)]
}
