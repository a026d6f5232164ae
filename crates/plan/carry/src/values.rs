//! The new model's state, from the old model's.

use crate::answers::Answer;
use crate::mapping::{Mapping, Source};
use crate::names::{Side, StateId};
use crate::numbered::{Both, Numbered};
use crate::refusal::Obstacle;
use reference::rule::{Leaf, Rule};
use reference::{Checkpoint, Fault, Undefined, Value};
use trace::Kind;

const UNKNOWN: Value = Err(Undefined::Unknown);

/// The old model before tick K.
pub struct Present<'a> {
    pub at: &'a Checkpoint,
    /// Each leaf at K - 1.
    pub last: Numbered<Value>,
    /// Each memory at K.
    pub memories: Numbered<Value>,
    /// By memory, a number that it shares with those that have the same K. Empty if all have.
    pub groups: &'a [usize],
    /// The cause of each undefined value among those, none of which refers to the old model's text.
    faults: Vec<Fault>,
}

impl<'a> Present<'a> {
    pub fn new(old: &Side, at: &'a Checkpoint) -> Self {
        assert_eq!(at.memories.len(), old.memories.len(), "it is the old model's state");
        let last = old.evaluate(|_, rule| match (rule, &at.last_inputs) {
            (_, None) => Some(UNKNOWN),
            (&Rule::Input(column), Some(inputs)) => {
                Some(inputs[column as usize].map_or(UNKNOWN, Ok))
            }
            (&Rule::Memory(memory), _) => Some(at.memories[memory as usize]),
            _ => None,
        });
        if at.last_inputs.is_none() {
            let memories = Numbered(at.memories.clone());
            return Self { at, last, memories, groups: &[], faults: at.faults.clone() };
        }
        let Checkpoint { memories: last, faults, .. } =
            Checkpoint::of(last.0, &old.model, &at.faults);
        let last = Numbered(last);
        Self {
            at,
            memories: old.memories.iter().map(|it| last[it.next]).collect(),
            last,
            groups: &[],
            faults,
        }
    }
}

/// What a new leaf's value at K - 1 is computed from. The worst of its operands counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Basis {
    /// Inputs and proved state, so it is the value that the new model would have had.
    Proved,
    /// Also rows, and the counterparts of variables whose equations read new state.
    Named,
    Unknown,
    /// The past of a variable that is edited and not kept. No old variable may stand in for what follows from that.
    Edited,
}

/// Whether a stream ends at this value.
fn has_ended(value: Value) -> bool {
    value.is_err() && value != UNKNOWN
}

/// A value in another type. An undefined value stays as it is.
pub fn convert(value: Value, from: &Kind, to: &Kind) -> Result<Value, Obstacle> {
    let Ok(bits) = value else { return Ok(value) };
    from.convert(bits, to).map(Ok).ok_or_else(|| Obstacle::DoesNotFit(from.format(bits)))
}

impl Mapping {
    /// The basis of each new leaf, and its source if it is not computed from its operands.
    pub fn bases(&self) -> Numbered<(Basis, Source)> {
        let Both { old, new } = &self.sides;
        let mut told = Numbered::new(new.rules.len(), None);
        for (&id, &(answer, _)) in &self.answers.of_states {
            let state = &new.states[id];
            let leaf = state.variable.filter(|_| new.is_input(id) || !state.memories.is_empty());
            leaf.inspect(|&leaf| told[leaf] = Some(answer));
        }
        // The variables of a call with a clock mean nothing while that call is idle.
        let is_current =
            |&it: &Leaf| old.variable(it).is_some_and(|it| !old.is_clocked(it.instance));
        let mut bases = Numbered::new(new.rules.len(), (Basis::Unknown, Source::Afresh));
        for &leaf in &new.order {
            let rule = &new.rules[leaf];
            let own = match *rule {
                Rule::Input(_) => {
                    self.old_input(leaf).map(|it| (Basis::Proved, Source::Variable(it)))
                }
                Rule::Memory(it) => match self.proof.proved[it] {
                    Some(twin) => Some((Basis::Proved, Source::Memory(twin))),
                    None => match self.earlier_self(it) {
                        Some(it) => Some((Basis::Named, Source::Memory(it))),
                        None => (new.remembered(it).and(self.pairs.memories[it]))
                            .map(|_| (Basis::Edited, Source::Afresh)),
                    },
                },
                _ => {
                    let worst = rule.operands().iter().map(|&it| bases[it].0).max();
                    Some((worst.unwrap_or(Basis::Proved), Source::Computed))
                }
            };
            let own = own.unwrap_or(bases[leaf]);
            let counterpart =
                new.variable(leaf).filter(|it| !it.is_input).and(self.pairs.variables[leaf]);
            let named =
                |it: Option<Leaf>| Some((Basis::Named, Source::Variable(it.filter(is_current)?)));
            bases[leaf] = match told[leaf] {
                Some(Answer::Value(bits)) => (Basis::Named, Source::Value(bits)),
                None if own.0 == Basis::Unknown => named(counterpart).unwrap_or(own),
                None | Some(Answer::Compute) => own,
                Some(answer) => named(answer.old_variable(old)).unwrap_or(bases[leaf]),
            };
        }
        bases
    }

    /// The old memory that held, at K - 1, what an unproved memory would have held. Edited state has none unless
    /// its row gives it an old value, since any other row says that the old values may mean something else.
    fn earlier_self(&self, memory: u32) -> Option<u32> {
        let (counterpart, twin) = (self.pairs.memories[memory], self.proof.twins[memory]);
        match self.own_source(memory) {
            Some(Source::Memory(it)) => Some(it),
            Some(Source::Value(_)) if self.sides.new.is_arrow(memory) => twin,
            Some(_) => twin.filter(|_| twin == counterpart),
            None => counterpart.or(twin.filter(|_| self.sides.new.is_arrow(memory))),
        }
    }

    /// What `compute` evaluates. For the hold of a call that has gained a clock, that is the call's output.
    pub fn operand(&self, memory: u32) -> Leaf {
        let new = &self.sides.new;
        let output = new.held_output(memory).filter(|&it| self.pairs.variables[it].is_some());
        output.unwrap_or(new.memories[memory].of)
    }

    /// The kinds of an old variable and a new variable.
    pub fn kinds(&self, old: Leaf, new: Leaf) -> (&Kind, &Kind) {
        let both = self.sides.old.variable(old).zip(self.sides.new.variable(new));
        both.map(|(old, new)| (&old.kind, &new.kind)).expect("both are variables")
    }

    /// The old input that a new input is. An input that was a variable is a new sensor.
    pub fn old_input(&self, input: Leaf) -> Option<Leaf> {
        self.pairs.variables[input].filter(|&old| old < self.sides.old.input_count)
    }

    /// A new input's value in a row of the old inputs, if it is one of those. It may be unknown.
    pub fn input(&self, input: Leaf, old: &[Option<u64>]) -> Option<Option<u64>> {
        let source = self.old_input(input)?;
        let (from, to) = self.kinds(source, input);
        Some(old.get(source as usize)?.and_then(|bits| from.convert(bits, to)))
    }

    /// Whether a row gives a new input another value than that of an old input.
    pub fn is_told(&self, input: Leaf) -> bool {
        let old = &self.sides.old;
        self.answers.answer(input).is_some_and(|it| {
            it != Answer::Compute && it.old_variable(old).is_none_or(|it| it >= old.input_count)
        })
    }

    fn last_value(&self, present: &Present, leaf: Leaf, to: &Kind) -> Result<Value, Obstacle> {
        let variable = self.sides.old.variable(leaf).expect("it is a variable");
        if self.sides.old.is_clocked(variable.instance) {
            return Err(Obstacle::Clocked);
        }
        convert(present.last[leaf], &variable.kind, to)
    }

    /// Each new leaf at K - 1.
    fn computed(&self, present: &Present) -> Numbered<Value> {
        let (Both { old, new }, bases) = (&self.sides, self.bases());
        new.evaluate(|leaf, rule| {
            let value = match (bases[leaf], rule) {
                ((Basis::Unknown | Basis::Edited, _), _) => Ok(UNKNOWN),
                ((_, Source::Value(bits)), _) => Ok(Ok(bits)),
                ((_, Source::Variable(it)), _) => {
                    self.last_value(present, it, self.kinds(it, leaf).1)
                }
                ((_, Source::Memory(it)), &Rule::Memory(own)) => {
                    let before = present.last[old.leaf_of(it)];
                    convert(before, &old.memory_kinds[it], &new.memory_kinds[own])
                }
                _ => return None,
            };
            Some(value.unwrap_or(UNKNOWN))
        })
    }

    /// The value that a new input keeps until it is given another.
    pub fn held(&self, present: &Present, input: Leaf) -> Result<Option<u64>, Obstacle> {
        let Both { old, new } = &self.sides;
        let source = match self.answers.answer(input) {
            Some(Answer::Value(bits)) => return Ok(Some(bits)),
            None | Some(Answer::Compute) => self.old_input(input),
            Some(answer) => answer.old_variable(old),
        };
        let (Some(source), to) = (source, &new.variables[input].kind) else { return Ok(None) };
        let value = if source < old.input_count {
            let held = present.at.held.get(source as usize).copied();
            let Some(bits) = held.unwrap_or(present.last[source].ok()) else { return Ok(None) };
            convert(Ok(bits), &old.variables[source].kind, to)?
        } else {
            self.last_value(present, source, to)?
        };
        let bits = value.or(Err(Obstacle::Undefined))?;
        to.contains(bits).then_some(Some(bits)).ok_or_else(|| Obstacle::DoesNotFit(to.format(bits)))
    }

    /// Whether each new leaf feeds a stream that an undefined value has `ended`, or else any other stream.
    pub fn feeds_streams(&self, present: &Present, ended: bool) -> Numbered<bool> {
        let has_ended = |old: &Option<usize>| {
            let value = old.map(|it| present.last[self.sides.old.outputs[it]]);
            value.is_some_and(has_ended)
        };
        let streams = self.sides.new.outputs.iter().zip(&self.proof.streams);
        self.sides
            .new
            .upstream(streams.filter(|it| has_ended(it.1) == ended).map(|it| *it.0), |_| true)
    }

    /// The whole new state at K, or each name that cannot take its value.
    pub fn apply(
        &self,
        sources: &Numbered<Source>,
        present: &Present,
    ) -> Result<Checkpoint, Vec<(StateId, Obstacle)>> {
        use std::cell::LazyCell;
        let Both { old, new } = &self.sides;
        let computed = LazyCell::new(|| (self.computed(present), self.bases()));
        let is_live = LazyCell::new(|| new.upstream(new.outputs.iter().copied(), |_| true));
        let is_needed = LazyCell::new(|| self.feeds_streams(present, false));
        let was_needed = LazyCell::new(|| {
            old.upstream(
                old.outputs.iter().copied().filter(|&it| !has_ended(present.last[it])),
                |_| true,
            )
        });
        let (mut obstacles, mut faults) = (self.parted_twins(present), Vec::new());
        let mut first_value = |memory: u32| {
            let (kind, leaf) = (&new.memory_kinds[memory], new.leaf_of(memory));
            let mut is_proved = self.proof.proved[memory].is_some();
            let mut origin = &old.model;
            let value = match sources[memory] {
                Source::Afresh => Ok(new.memories[memory].initial),
                Source::Value(bits) => Ok(bits),
                Source::Memory(it) => convert(present.memories[it], &old.memory_kinds[it], kind)?,
                Source::Variable(it) => self.last_value(present, it, kind)?,
                Source::Computed if new.is_clocked(new.memories[memory].place.instance) => {
                    return Err(Obstacle::Clocked);
                }
                Source::Computed => {
                    let operand = self.operand(memory);
                    (is_proved, origin) = (computed.1[operand].0 == Basis::Proved, &new.model);
                    computed.0[operand]
                }
            };
            let Err(undefined) = value else { return Ok(value) };
            // A stream that has lived with it so far may go on doing so, but no other stream is given it.
            is_proved &=
                !matches!(sources[memory], Source::Memory(it) if !was_needed[old.leaf_of(it)]);
            faults.push(match Fault::of(undefined, origin, &present.faults) {
                None if sources[memory] == Source::Computed
                    && computed.1[self.operand(memory)].0 >= Basis::Unknown =>
                {
                    return Err(Obstacle::Incomputable);
                }
                None if is_live[leaf] => return Err(Obstacle::Unknown),
                None => {
                    let span = new.expr(new.memories[memory].place).span;
                    let (file, line) = new.model.sources.locate(span);
                    Fault {
                        file: file.into(),
                        line,
                        cause: "no value was known at a change".into(),
                    }
                }
                Some(_) if !is_proved && is_needed[leaf] => return Err(Obstacle::Undefined),
                Some(fault) => fault,
            });
            Ok(Err(Undefined::Carried(faults.len() as u32 - 1)))
        };
        let memories = Vec::from_iter(new.all_memories().filter_map(|memory| {
            first_value(memory).map_err(|it| obstacles.push((new.state_of[memory], it))).ok()
        }));
        let held = Vec::from_iter((0..new.input_count).filter_map(|input| {
            self.held(present, input).map_err(|it| obstacles.push((input, it))).ok()
        }));
        if !obstacles.is_empty() {
            return Err(obstacles);
        }
        Ok(Checkpoint { held, ..Checkpoint::of(memories, &new.model, &faults) })
    }

    /// The proof rests on the old memories of one class having one value. In any one history they keep that.
    fn parted_twins(&self, present: &Present) -> Vec<(StateId, Obstacle)> {
        let (Both { old, new }, classes) = (&self.sides, &self.proof.classes);
        let (mut firsts, mut parted) =
            (rustc_hash::FxHashMap::default(), rustc_hash::FxHashSet::default());
        for memory in old.all_memories() {
            let class = classes.old[old.leaf_of(memory)];
            let first =
                *firsts.entry((class, present.groups.get(memory as usize))).or_insert(memory);
            let text =
                |it: u32| present.memories[it].ok().map(|bits| old.memory_kinds[it].format(bits));
            if present.memories[first] != present.memories[memory] && text(first) != text(memory) {
                parted.insert(class);
            }
        }
        let rests_on_it = |&it: &u32| {
            self.proof.proved[it].is_some() && parted.contains(&classes.new[new.leaf_of(it)])
        };
        new.all_memories()
            .filter(rests_on_it)
            .map(|it| (new.state_of[it], Obstacle::OtherHistory))
            .collect()
    }
}
