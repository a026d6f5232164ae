//! Replays one zone's logs from their snapshots, with the controllers' own engines.
//!
//! It confirms what counts cannot: each mirror has had the rows that its producer makes, and each
//! logged output and row is what its stage makes of them. By induction along the links, all that the
//! logs hold follows from the inputs in them, once every zone is confirmed.
//!
//! A logged row is passed on before it has been made again. So zones with standbys need each other's rows only once,
//! and not once for each turn of a cycle across their border.

use super::summary::Summary;
use crate::engine::{Ack, Choice, Engine, RowDigest};
use crate::image::Logged;
use crate::ring::Tick;
use alloc::boxed::Box;
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec;
use alloc::vec::Vec;
use machine::Value;
use machine::program::{BufferRef, Source};
use quorum::{Entry, Finding, Replay, Step};
use serde::{Deserialize, Serialize};

/// A run ends with the row that brings it to so many values, and a parcel with the run that brings it to so many bytes.
const RUN_VALUES: usize = 16 << 10;
const PARCEL_BYTES: usize = 64 << 10;

/// What a zone's replay must know of the other zones.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Brief {
    /// Its place.
    zone: usize,
    /// By controller.
    logs: BTreeMap<u32, Part>,
    /// The place of the zone of each controller elsewhere that it gives rows to.
    readers: BTreeMap<u32, usize>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Part {
    /// By buffer, how far beyond what its own log rests on the replay must go.
    further: Vec<Tick>,
    /// The other zones that give it rows.
    feeders: BTreeSet<usize>,
}

/// Consecutive rows for a mirror.
#[derive(Clone, Debug, PartialEq)]
struct Run {
    to: BufferRef,
    first: Tick,
    /// Of all the rows before.
    sum: u64,
    count: Tick,
    values: Vec<Value>,
}

#[derive(Clone)]
pub(super) struct Zone {
    /// By controller.
    logs: BTreeMap<u32, Replayed>,
    /// None if that or any of the logs could not be read, so that nothing can be confirmed.
    brief: Option<Brief>,
    /// The controllers that may be able to go on.
    due: BTreeSet<u32>,
    /// The first whose log is contradicted.
    differing: Option<u32>,
}

/// A controller, as its log leaves it.
#[derive(Clone)]
struct Replayed {
    engine: Engine,
    /// By buffer: what its log rests on, and what any log does.
    made: Vec<Tick>,
    goals: Vec<Tick>,
    feeders: BTreeSet<usize>,
    exports: Vec<Export>,
    /// The runs that its mirrors have yet to take.
    runs: Vec<Run>,
    /// By mirror, what it has had, until a producer has borne that out.
    unconfirmed: BTreeMap<usize, RowDigest>,
}

#[derive(Clone)]
struct Export {
    buffer: usize,
    /// Among the engine's exports.
    number: usize,
    choice: Choice,
    to: BufferRef,
    /// Of the rows that have been passed on. None before the first run.
    passed: Option<RowDigest>,
}

impl Brief {
    /// For so many `zones`, given every log with its zone, and the goals of each.
    pub fn of_each(zones: usize, logs: &[(usize, Summary)], goals: Vec<Vec<Tick>>) -> Vec<Self> {
        let mut briefs = Vec::from_iter((0..zones).map(|zone| Self { zone, ..Self::default() }));
        for ((zone, summary), goals) in logs.iter().zip(goals) {
            let further =
                goals.iter().zip(summary.made()).map(|(goal, made)| goal - made).collect();
            briefs[*zone].logs.insert(summary.controller, Part { further, feeders: [].into() });
        }
        let places = BTreeMap::from_iter(logs.iter().map(|(zone, it)| (it.controller, *zone)));
        for (zone, summary) in logs {
            let exports = summary.buffers.iter().flat_map(|it| &it.exports);
            for to in BTreeSet::from_iter(exports.map(|it| it.controller)) {
                let Some(&theirs) = places.get(&to).filter(|&it| it != zone) else { continue };
                briefs[*zone].readers.insert(to, theirs);
                briefs[theirs].logs.entry(to).and_modify(|it| _ = it.feeders.insert(*zone));
            }
        }
        briefs
    }
}

impl Run {
    /// Few values differ from the row before, so a parcel has only those, each with the count since the last.
    fn put(&self, parcel: Vec<u8>) -> Vec<u8> {
        let Self { to, first, sum, count, values } = self;
        let (width, mut last) = (self.width(), 0);
        let before = |at: usize| at.checked_sub(width).map_or(Value::default(), |it| values[it]);
        let changes = (0..values.len()).filter(|&at| values[at] != before(at));
        let changes =
            Vec::from_iter(changes.map(|at| (at - core::mem::replace(&mut last, at), values[at])));
        postcard::to_extend(&(to, first, sum, count, width, changes), parcel)
            .expect("a vector has room")
    }

    fn take(parcel: &mut &[u8]) -> Option<Self> {
        let (packed, rest) = postcard::take_from_bytes(parcel).ok()?;
        let (to, first, sum, count, width, changes): (_, _, _, Tick, usize, Vec<(usize, Value)>) =
            packed;
        *parcel = rest;
        let (mut changes, mut last) = (changes.into_iter().peekable(), 0);
        let mut values = Vec::with_capacity(width * count as usize);
        for at in 0..width * count as usize {
            let change = changes.next_if(|it| last + it.0 == at).inspect(|_| last = at);
            let before = || at.checked_sub(width).map_or(Value::default(), |it| values[it]);
            values.push(change.map_or_else(before, |it| it.1));
        }
        Some(Self { to, first, sum, count, values })
    }

    fn width(&self) -> usize {
        self.values.len() / self.count.max(1) as usize
    }

    fn row(&self, tick: Tick) -> Option<&[Value]> {
        let width = self.width();
        let at = usize::try_from(tick - self.first).ok().filter(|&it| it < self.count as usize)?;
        Some(&self.values[at * width..][..width])
    }

    /// The sum of the rows below `end`, if it reaches there.
    fn sum_below(&self, end: Tick) -> Option<u64> {
        let mut digest = RowDigest { end: self.first, sum: self.sum };
        for tick in self.first..end {
            digest.add(tick, self.row(tick)?.iter().copied());
        }
        (digest.end == end).then_some(digest.sum)
    }
}

impl Replayed {
    fn new(logged: &Logged, replay: &[Entry], Part { further, feeders }: Part) -> Option<Self> {
        let (summary, mut engine) = Summary::of(logged, replay, &[])?;
        let (mut exports, mut unconfirmed) = (Vec::new(), BTreeMap::new());
        for (buffer, it) in logged.program.buffers.iter().enumerate() {
            if matches!(it.source, Source::Mirror(_)) && it.width > 0 {
                unconfirmed.insert(buffer, engine.had(buffer));
            }
            exports.extend(it.exports.iter().enumerate().map(|(number, it)| {
                let (choice, number) = (
                    engine.choices().find(buffer, &it.columns),
                    engine.export_place(buffer, number),
                );
                Export { buffer, number, choice, to: it.mirror, passed: None }
            }));
        }
        let made = Vec::from_iter(summary.made());
        let further = further.into_iter().chain(core::iter::repeat(0));
        let goals = made.iter().zip(further).map(|(made, further)| made + further).collect();
        Some(Self { engine, made, goals, feeders, exports, runs: Vec::new(), unconfirmed })
    }

    /// Returns false if the run contradicts what its mirror has had.
    fn take(&mut self, run: Run) -> bool {
        let mirror = run.to.buffer as usize;
        if let Some(&RowDigest { end, sum }) = self.unconfirmed.get(&mirror)
            && let Some(made) = run.sum_below(end)
        {
            if made != sum {
                return false;
            }
            self.unconfirmed.remove(&mirror);
        }
        self.runs.push(run);
        true
    }

    /// Adds a run for each export that has new rows, which its buffer may then forget.
    fn pass_on(&mut self, runs: &mut Vec<Run>) {
        let engine = &mut self.engine;
        for Export { buffer, number, choice, to, passed } in &mut self.exports {
            let ring = &engine.rings()[*buffer];
            let (tail, head, end) = (ring.tail(), ring.head(), ring.head() + ring.recalled());
            while passed.is_none_or(|it| it.end < end) {
                let digest = passed.get_or_insert_with(|| RowDigest {
                    end: tail,
                    sum: engine.exported_sum(choice, tail),
                });
                let mut run = Run {
                    to: *to,
                    first: digest.end,
                    sum: digest.sum,
                    count: 0,
                    values: Vec::new(),
                };
                while digest.end < end && run.values.len() < RUN_VALUES {
                    let (row, at) = (engine.rings().row(*buffer, digest.end), run.values.len());
                    let columns = engine.choices().columns(choice);
                    run.values.extend(columns.iter().map(|&column| row.get(column as usize)));
                    digest.add(digest.end, run.values[at..].iter().copied());
                    run.count += 1;
                }
                runs.push(run);
            }
            let ack = Ack { got: head, limit: head, due: head, released: head, ..Ack::default() };
            engine.exports_mut().0[*number].acknowledged(ack);
        }
    }

    /// Fills the mirrors as far as they have room. Returns whether any took a row.
    fn fill(&mut self) -> bool {
        let (engine, mut moved) = (&mut self.engine, false);
        self.runs.retain(|run| {
            let mirror = run.to.buffer as usize;
            loop {
                let tick = engine.rings()[mirror].head();
                let Some(made) = run.row(tick) else { return tick < run.first };
                let Some(mut row) = engine.room_for(mirror, tick) else { return true };
                row.fill(made.iter().copied());
                moved = true;
            }
        });
        moved
    }

    /// Goes as far as it can. Returns false if it makes other values than its log has.
    fn go_on(&mut self, runs: &mut Vec<Run>) -> bool {
        loop {
            let Ok(has_fired) = self.engine.retrace(&self.goals) else { return false };
            let has_filled = self.fill();
            self.pass_on(runs);
            if !has_fired && !has_filled {
                return true;
            }
        }
    }

    fn is_confirmed(&self) -> bool {
        let mut rings = self.engine.rings().iter().zip(&self.made);
        self.unconfirmed.is_empty() && rings.all(|(ring, &made)| ring.head() >= made)
    }
}

impl Zone {
    pub fn new<'a>(
        logs: impl Iterator<Item = (Logged, &'a [Entry])>,
        mut brief: Option<Brief>,
    ) -> Self {
        let logs = Option::<BTreeMap<_, _>>::from_iter(logs.map(|(logged, replay)| {
            let part = brief.as_mut()?.logs.remove(&logged.controller)?;
            Some((logged.controller, Replayed::new(&logged, replay, part)?))
        }));
        let brief = brief.filter(|it| logs.is_some() && it.logs.is_empty());
        let logs = logs.unwrap_or_default();
        Self { due: logs.keys().copied().collect(), logs, brief, differing: None }
    }

    /// Gives each run to its controller, or puts it into a parcel for that one's zone.
    fn deliver(&mut self, runs: &mut Vec<Run>, parcels: &mut BTreeMap<usize, Vec<Vec<u8>>>) {
        for run in runs.drain(..) {
            let controller = run.to.controller;
            if let Some(log) = self.logs.get_mut(&controller) {
                self.due.insert(controller);
                self.differing = self.differing.or((!log.take(run)).then_some(controller));
            } else if let Some(&zone) =
                self.brief.as_ref().and_then(|it| it.readers.get(&controller))
            {
                let parcels = parcels.entry(zone).or_insert_with(|| vec![Vec::new()]);
                let open = parcels.pop_if(|it| it.len() < PARCEL_BYTES).unwrap_or_default();
                parcels.push(run.put(open));
            }
        }
    }
}

impl Replay for Zone {
    fn go_on(&mut self, inbox: &[Vec<u8>]) -> Step {
        let (mut runs, mut parcels) = (Vec::new(), BTreeMap::new());
        for mut parcel in inbox.iter().map(Vec::as_slice) {
            runs.extend(core::iter::from_fn(|| Run::take(&mut parcel)));
        }
        self.logs.values_mut().for_each(|log| log.pass_on(&mut runs));
        self.deliver(&mut runs, &mut parcels);
        // In sweeps, so that each takes all that its neighbours have made meanwhile.
        let mut last = 0;
        while let Some(&next) = self.due.range(last..).next().or(self.due.first())
            && self.differing.is_none()
        {
            self.due.remove(&next);
            let log = self.logs.get_mut(&next).expect("only its own logs are due");
            self.differing = (!log.go_on(&mut runs)).then_some(next);
            self.deliver(&mut runs, &mut parcels);
            last = next + 1;
        }
        let Some(Brief { zone, .. }) = self.brief else {
            return Step { parcels: Vec::new(), finding: Finding::Short(Vec::new()) };
        };
        // The zones that feed a log are named, or else its own.
        let blamed = |Replayed { feeders, .. }: &Replayed| {
            feeders.iter().copied().chain(feeders.is_empty().then_some(zone)).collect()
        };
        let finding = match (self.differing, self.logs.values().find(|it| !it.is_confirmed())) {
            (Some(controller), _) => Finding::Differs(blamed(&self.logs[&controller])),
            (None, Some(short)) => Finding::Short(blamed(short)),
            (None, None) => Finding::Confirmed,
        };
        let parcels =
            parcels.into_iter().flat_map(|(zone, it)| it.into_iter().map(move |it| (zone, it)));
        Step { parcels: parcels.collect(), finding }
    }

    fn copy(&self) -> Box<dyn Replay> {
        Box::new(self.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_zone_is_confirmed_only_if_every_log_has_been_replayed() {
        let (buffers, streams, pacing, tables) = Default::default();
        let program =
            alloc::sync::Arc::new(machine::program::Program { buffers, streams, pacing, tables });
        let finding = |briefed: &[u32], logs: &[&[Entry]]| {
            let part = |&it: &u32| (it, Part { further: Vec::new(), feeders: [].into() });
            let brief = Brief { logs: briefed.iter().map(part).collect(), ..Brief::default() };
            let logs = (0..).zip(logs).map(|(controller, &entries)| {
                (
                    Logged { controller, program: program.clone(), start: Default::default() },
                    entries,
                )
            });
            Zone::new(logs, Some(brief)).go_on(&[]).finding
        };
        let payload = vec![0xff; 3].into();
        let spoilt = [Entry { replay_from: 0, digest: Default::default(), payload }];
        assert_eq!(finding(&[0, 1], &[&[], &[]]), Finding::Confirmed);
        for unknown in [
            finding(&[0, 1], &[&[], &spoilt]),
            finding(&[0], &[&[], &[]]),
            finding(&[0, 1], &[&[]]),
        ] {
            assert_eq!(unknown, Finding::Short(Vec::new()));
        }
    }

    #[test]
    fn runs_come_out_of_a_parcel_as_they_went_in() {
        let run = |count, bits: &[u64]| Run {
            to: BufferRef { controller: 7, buffer: 1 },
            first: -1,
            sum: 9,
            count,
            values: bits.iter().map(|&bits| Value { bits, fault: u32::from(bits == 3) }).collect(),
        };
        let runs = [run(0, &[]), run(5, &[]), run(3, &[1, 0, 1, 2, 0, 3]), run(2, &[0, 0, 0, 4])];
        let parcel = runs.iter().fold(Vec::new(), |parcel, run| run.put(parcel));
        let mut rest = &parcel[..];
        assert_eq!(Vec::from_iter(core::iter::from_fn(|| Run::take(&mut rest))), runs);
    }
}
