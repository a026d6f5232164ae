//! The programs compute the model.
//!
//! Each stream starts a *claim* that a place in the programs holds a signal at every tick. A claim
//! holds if both sides are the same constant, input, operation or `pre`, and the claims about
//! their operands hold. A claim met again may be assumed: no cycle is free of delays, so that is
//! induction over ticks. A shadow is proved like any stage, and its tether passes each claim on
//! to its home. A mirror passes each claim on to all that fill it.

use super::{Cluster, PlanError, reads_of, require};
use crate::Placement;
use flatten::{Def, Graph, SignalId};
use machine::program::{Buffer, BufferRef, Program, Source, Stage, Stream};
use machine::{Op, Value};
use rayon::prelude::*;
use rustc_hash::FxHashSet;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Slot {
    Column(u32),
    Register(u32),
    /// What a load gives, with its first `skipped` initial values left out.
    Load {
        read: u32,
        load: u32,
        skipped: u32,
    },
}

/// What writes a register. A register that nothing writes is a constant.
#[derive(Clone, Copy)]
enum Writer {
    Load { read: u32, load: u32 },
    Step(u32),
    Update { from: u32 },
}

#[derive(Clone, Copy, Default)]
struct Register {
    writer: Option<Writer>,
    /// Few registers get a second claim, so this spares most a hash.
    first_claim: Option<Option<SignalId>>,
}

/// None stands for the constant `false`, which is what `First` is after tick 0.
type Claim = (BufferRef, Slot, Option<SignalId>);

/// For each signal, what all provers have seen of it.
struct Sightings(Vec<AtomicU8>);

/// Some output needs the signal.
const NEEDED: u8 = 1;
/// Its own controller produces it.
const AT_HOME: u8 = 2;

/// Proves the claims about one controller.
struct Prover<'a> {
    graph: &'a Graph,
    placement: &'a Placement,
    cluster: Cluster<'a>,
    sightings: &'a Sightings,
    /// By buffer and register.
    registers: Vec<Vec<Register>>,
    open: Vec<Claim>,
    /// Claims about other controllers, for their provers.
    passed_on: Vec<Claim>,
    /// The claims met so far, but for each register's first.
    assumed: FxHashSet<Claim>,
}

pub(super) fn check(graph: &Graph, placed: &Placement, cluster: Cluster) -> Result<(), PlanError> {
    let sightings = &Sightings(graph.signals.iter().map(|_| AtomicU8::new(0)).collect());
    let registers = |buffer: &Buffer| match &buffer.source {
        Source::Stage(stage) => registers(stage),
        _ => Vec::new(),
    };
    let prover = |(controller, program): (usize, &Program)| {
        let claim = |stream: &Stream| {
            let at = BufferRef { controller: controller as u32, buffer: stream.buffer };
            (at, Slot::Column(stream.column), Some(graph.outputs[stream.output as usize].signal))
        };
        Prover {
            graph,
            placement: placed,
            cluster,
            sightings,
            registers: program.buffers.iter().map(registers).collect(),
            open: program.streams.iter().map(claim).collect(),
            passed_on: Vec::new(),
            assumed: FxHashSet::default(),
        }
    };
    let mut provers: Vec<Prover> = cluster.programs.par_iter().enumerate().map(prover).collect();
    loop {
        let busy = Vec::from_iter(provers.iter_mut().filter(|prover| !prover.open.is_empty()));
        if busy.is_empty() {
            break;
        }
        for claims in busy.into_par_iter().map(Prover::prove).collect::<Vec<_>>() {
            claims?.into_iter().for_each(|it| provers[it.0.controller as usize].open.push(it));
        }
    }
    let mut seen = (0..).zip(&sightings.0).map(|(id, seen)| (id, seen.load(Relaxed)));
    match seen.find(|&(id, seen)| seen == NEEDED && is_work(graph, placed, id)) {
        Some((id, _)) => {
            let block = &graph.blocks[graph.signals[id as usize].block as usize];
            Err(PlanError::Misplaced(block.names.join(", ")))
        }
        None => Ok(()),
    }
}

impl Sightings {
    fn note(&self, id: SignalId, is_at_home: bool) {
        let (seen, news) =
            (&self.0[id as usize], if is_at_home { NEEDED | AT_HOME } else { NEEDED });
        if seen.load(Relaxed) & news != news {
            seen.fetch_or(news, Relaxed);
        }
    }
}

/// Whether a signal is an operation, or brings a value from another controller to its own.
fn is_work(graph: &Graph, placement: &Placement, id: SignalId) -> bool {
    let controller = |id| placement.of_signal(graph, id);
    match graph.signals[id as usize].def {
        Def::Apply { .. } => true,
        Def::Copy(of) | Def::Pre { of, .. } => {
            let is_free = matches!(graph.signals[of as usize].def, Def::Const(_) | Def::First);
            !is_free && controller(of) != controller(id)
        }
        Def::Const(_) | Def::First | Def::Input(_) => false,
    }
}

fn registers(stage: &Stage) -> Vec<Register> {
    let mut registers = vec![Register::default(); stage.registers.len()];
    for (loads, read) in stage.reads.iter().map(|read| &read.loads).zip(0..) {
        for (&(_, register), load) in loads.iter().zip(0..) {
            registers[register as usize].writer = Some(Writer::Load { read, load });
        }
    }
    for (instruction, step) in stage.code.iter().zip(0..) {
        registers[instruction.result as usize].writer = Some(Writer::Step(step));
    }
    for &(state, from) in &stage.updates {
        registers[state as usize].writer = Some(Writer::Update { from });
    }
    registers
}

impl Prover<'_> {
    /// Settles every open claim, and returns those about other controllers that they rest on.
    fn prove(&mut self) -> Result<Vec<Claim>, PlanError> {
        while let Some(claim) = self.open.pop() {
            if self.is_new(claim) {
                require(self.unfold(claim), claim.0, "it does not compute what the model does")?;
            }
        }
        Ok(std::mem::take(&mut self.passed_on))
    }

    fn register(&mut self, at: BufferRef, register: u32) -> &mut Register {
        &mut self.registers[at.buffer as usize][register as usize]
    }

    /// Every loop of claims passes a register or a stage's column, so only those are remembered.
    fn is_new(&mut self, claim @ (at, slot, signal): Claim) -> bool {
        match slot {
            Slot::Register(register) => match &mut self.register(at, register).first_claim {
                Some(first) => *first != signal && self.assumed.insert(claim),
                unclaimed => unclaimed.replace(signal).is_none(),
            },
            Slot::Column(_) if !reads_of(self.cluster.buffer(at)).is_empty() => {
                self.assumed.insert(claim)
            }
            Slot::Column(_) | Slot::Load { .. } => true,
        }
    }

    /// Replaces a claim by those that it rests on. False if it cannot hold.
    fn unfold(&mut self, (at, slot, signal): Claim) -> bool {
        let (def, id) = self.definition(signal, at.controller);
        let buffer = self.cluster.buffer(at);
        let stage = match (&buffer.source, slot) {
            (Source::Stage(stage), _) => stage,
            (&Source::Sensor { input, .. }, _) => return def == Def::Input(input),
            (Source::Mirror(_), Slot::Column(column)) => {
                self.passed_on.extend(self.cluster.exports_to(at).iter().map(
                    |&(producer, export)| {
                        (producer, Slot::Column(export.columns[column as usize]), signal)
                    },
                ));
                return true;
            }
            (Source::Mirror(_), _) => unreachable!("a mirror has only columns"),
        };
        let beside = |buffer| BufferRef { buffer, ..at };
        match slot {
            Slot::Column(own) => {
                for read in &stage.reads {
                    let compared = read.compares.iter().filter(|compare| compare.1 == own);
                    let claim =
                        |&(column, _): &_| (beside(read.buffer), Slot::Column(column), signal);
                    self.open.extend(compared.map(claim));
                }
                self.open.push((at, Slot::Register(stage.row[own as usize]), signal));
            }
            Slot::Load { read: index, load, skipped } => {
                let read = &stage.reads[index as usize];
                if skipped < read.delay {
                    let first = read.initial[skipped as usize * read.loads.len() + load as usize];
                    let rest = Slot::Load { read: index, load, skipped: skipped + 1 };
                    return self.is_pre(def, first, at, rest);
                }
                let column = Slot::Column(read.loads[load as usize].0);
                self.open.push((beside(read.buffer), column, signal));
            }
            Slot::Register(register) => match self.register(at, register).writer {
                None => return def == Def::Const(stage.registers[register as usize]),
                Some(Writer::Load { read, load }) => {
                    self.open.push((at, Slot::Load { read, load, skipped: 0 }, signal));
                }
                Some(Writer::Update { from }) => {
                    let first = stage.registers[register as usize];
                    return self.is_pre(def, first, at, Slot::Register(from));
                }
                Some(Writer::Step(step)) => {
                    let step = stage.code[step as usize];
                    let (Def::Apply { op, site, .. }, Some(id)) = (def, id) else { return false };
                    if let Op::Lookup(table) = op
                        && self.cluster.programs[at.controller as usize].tables.get(&table)
                            != self.graph.tables.get(&table)
                    {
                        return false;
                    }
                    let claim = |(&arg, &of)| (at, Slot::Register(arg), Some(of));
                    self.open.extend(step.args.iter().zip(def.operands()).map(claim));
                    let is_home = self.placement.of_signal(self.graph, id) == at.controller;
                    self.sightings.note(id, is_home);
                    let is_tethered = || reads_of(buffer).iter().any(|r| !r.compares.is_empty());
                    return (op, site) == (step.op, step.site) && (is_home || is_tethered());
                }
            },
        }
        true
    }

    fn is_pre(&mut self, def: Def, first: Value, at: BufferRef, rest: Slot) -> bool {
        let (initial, of) = match def {
            Def::Pre { of, initial } => (initial, Some(of)),
            Def::First => (Value::defined(1), None),
            _ => return false,
        };
        self.open.push((at, rest, of));
        initial == first
    }

    /// Looks through renamings, and notes that `controller` holds their value.
    fn definition(&mut self, signal: Option<SignalId>, controller: u32) -> (Def, Option<SignalId>) {
        let Some(mut id) = signal else { return (Def::Const(Value::defined(0)), None) };
        loop {
            let def = self.graph.signals[id as usize].def;
            let is_held = self.placement.of_signal(self.graph, id) == controller;
            self.sightings.note(id, is_held && !matches!(def, Def::Apply { .. }));
            match def {
                Def::Copy(of) => id = of,
                _ => return (def, Some(id)),
            }
        }
    }
}
