//! The new model's state, from the old one's.

use crate::answers::Answer;
use crate::mapping::{Mapping, Source};
use crate::matches::Group;
use crate::numbered::Numbered;
use crate::{Question, Reason};
use reference::rule::{Leaf, Rule};
use reference::{Checkpoint, Fault, Undefined, Value};
use trace::Kind;

pub struct Values {
    /// The old model's leaves at K - 1.
    pub old: Numbered<Value>,
    /// The new model's memories at K.
    pub memories: Numbered<Result<Value, Reason>>,
    /// The cause of each [`Undefined::Carried`] among those.
    pub faults: Vec<Fault>,
}

impl Mapping {
    /// `at` is the old state at K.
    pub fn values(&self, at: &Checkpoint) -> Values {
        let graphs = &self.both.graphs;
        assert_eq!(at.memories.len(), graphs.old.memories.len(), "it is the old model's state");
        let unknown = Err(Undefined::Unknown);
        let old = graphs.old.evaluate(|_, rule| match (rule, &at.last_inputs) {
            (_, None) => Some(unknown),
            (&Rule::Input(column), Some(inputs)) => {
                Some(inputs[column as usize].map_or(unknown, Ok))
            }
            (&Rule::Memory(memory), _) => Some(at.memories[memory as usize]),
            _ => None,
        });

        let mut faults = Vec::new();
        let mut convert = |value: Value, from: &Kind, to: &Kind| match value {
            Ok(bits) => convert(bits, from, to).map(Ok),
            Err(undefined) => {
                faults.push(
                    Fault::of(undefined, &graphs.old.model, &at.faults)
                        .ok_or(Reason::NotYetKnown)?,
                );
                Ok(Err(Undefined::Carried(faults.len() as u32 - 1)))
            }
        };
        let mut before = Agreed::new(self, |memory| {
            at.last_inputs.as_ref().map_or(unknown, |_| at.memories[memory as usize])
        });
        let mut now = Agreed::new(self, |memory| match at.last_inputs {
            Some(_) => old[graphs.old.memories[memory].next],
            None => at.memories[memory as usize],
        });

        // A value that cannot be had is unknown, and this says why.
        let mut reasons = Numbered::new(0, None);
        let new = self.sources.contains(&Source::WorkedOut).then(|| {
            reasons = Numbered::new(graphs.new.rules.len(), None);
            graphs.new.evaluate(|leaf, rule| {
                let value = match (self.both.answers.answer(leaf), self.old_value(leaf), rule) {
                    (Some(Answer::Value(bits)), ..) => Ok(Ok(bits)),
                    (Some(Answer::Afresh), ..) => Ok(unknown),
                    (_, Some(source), _) => {
                        convert(old[source], self.kinds(source, leaf).0, self.kinds(source, leaf).1)
                    }
                    (.., &Rule::Memory(memory)) if let Some(group) = self.earlier_group(memory) => {
                        before.of(group).and_then(|(value, kind)| {
                            convert(value, kind, &graphs.new.memory_kinds[memory])
                        })
                    }
                    (.., Rule::Input(_) | Rule::Memory(_)) => Ok(unknown),
                    _ => {
                        reasons[leaf] = rule.operands().iter().find_map(|&it| reasons[it].clone());
                        return None;
                    }
                };
                Some(value.unwrap_or_else(|reason| {
                    reasons[leaf] = Some(reason);
                    unknown
                }))
            })
        });

        let memories = self.sources.numbered().map(|(number, source)| {
            let memory = &graphs.new.memories[number];
            let value = match *source {
                Source::Afresh => Ok(Ok(memory.initial)),
                Source::Begun(bits) | Source::Given(bits) => Ok(Ok(bits)),
                Source::Running => Ok(Ok(0)),
                Source::Old(group) => now.of(group).and_then(|(value, kind)| {
                    convert(value, kind, &graphs.new.memory_kinds[number])
                }),
                Source::WorkedOut => {
                    match new.as_ref().expect("it was evaluated")[self.operand(number)] {
                        Err(Undefined::Unknown) => Err(reasons[self.operand(number)]
                            .clone()
                            .unwrap_or(Reason::NotYetKnown)),
                        value => Ok(value),
                    }
                }
            };
            // What no output depends on is not worth a refusal.
            value.or_else(|it| {
                if self.both.is_live.new[memory.value] { Err(it) } else { Ok(Ok(memory.initial)) }
            })
        });
        Values { memories: memories.collect(), old, faults }
    }

    /// Those of an old variable and a new one.
    pub fn kinds(&self, old: Leaf, new: Leaf) -> (&Kind, &Kind) {
        let graphs = &self.both.graphs;
        let both = graphs.old.variable(old).zip(graphs.new.variable(new));
        both.map(|(old, new)| (&old.kind, &new.kind)).expect("an atom is a variable")
    }

    /// The old input that a new one is. One that was a variable is a new sensor.
    pub fn old_input(&self, input: Leaf) -> Option<Leaf> {
        self.both.pairs.variables[input].filter(|&old| old < self.both.graphs.old.input_count)
    }

    /// A new input's value in a row of the old inputs, if it is one of those. It may be unknown.
    pub fn input(&self, input: Leaf, old: &[Option<u64>]) -> Option<Option<u64>> {
        let source = self.old_input(input)?;
        let (from, to) = self.kinds(source, input);
        Some(old.get(source as usize)?.and_then(|bits| from.convert(bits, to)))
    }

    /// The whole new state at K, or each name that cannot take its value.
    pub fn apply(&self, at: &Checkpoint) -> Result<Checkpoint, Vec<Question>> {
        let (graphs, Values { old, memories, faults }) = (&self.both.graphs, self.values(at));
        let mut questions = Vec::new();
        let mut ask = |name, reason| questions.push(Question { name, reason });
        let is_needed = std::cell::LazyCell::new(|| self.feeds_streams(&old, false));
        let is_harmless = |it| !is_needed[graphs.new.leaf_of(it)] || self.may_be_undefined(it);
        let memories = Vec::from_iter((0..).zip(memories.0).filter_map(|(memory, value)| {
            let value = value.and_then(|it| match it.is_ok() || is_harmless(memory) {
                true => Ok(it),
                false => Err(Reason::Undefined),
            });
            value.map_err(|reason| ask(graphs.new.name_of_memory(memory), reason)).ok()
        }));
        let held = Vec::from_iter((0..graphs.new.input_count).map(|input| {
            let source = match self.both.answers.answer(input) {
                Some(Answer::Value(bits)) => return Some(bits),
                Some(Answer::Afresh) => return None,
                Some(Answer::From(source)) => source,
                _ => self.old_input(input)?,
            };
            let bits = if source < graphs.old.input_count {
                Ok(at.held.get(source as usize).copied().unwrap_or(old[source].ok())?)
            } else {
                // A variable of a clocked call means nothing while that is idle.
                let value = self.old_value(input).map(|it| old[it]);
                value.and_then(Result::ok).ok_or(Reason::Undefined)
            };
            let (from, to) = self.kinds(source, input);
            let fitting = bits.and_then(|bits| {
                let fits = from.convert(bits, to).filter(|&it| to.contains(it));
                fits.ok_or_else(|| Reason::DoesNotFit(from.format(bits)))
            });
            fitting.map_err(|reason| ask(graphs.new.variables[input].path.clone(), reason)).ok()
        }));
        if !questions.is_empty() {
            return Err(questions);
        }
        Ok(Checkpoint { held, ..Checkpoint::of(memories, &graphs.new.model, &faults) })
    }
}

fn convert(bits: u64, from: &Kind, to: &Kind) -> Result<u64, Reason> {
    from.convert(bits, to).ok_or_else(|| Reason::DoesNotFit(from.format(bits)))
}

/// The one value of each group of old memories.
struct Agreed<'a, F> {
    mapping: &'a Mapping,
    value: F,
    /// For each group that has been looked at, a member that differs from the first.
    dissenters: Numbered<Option<Option<u32>>>,
}

impl<'a, F: Fn(u32) -> Value> Agreed<'a, F> {
    fn new(mapping: &'a Mapping, value: F) -> Self {
        Self { mapping, value, dissenters: Numbered::new(mapping.matches.groups.len(), None) }
    }

    fn of(&mut self, group: Group) -> Result<(Value, &'a Kind), Reason> {
        let (old, members) = (&self.mapping.both.graphs.old, &self.mapping.matches.groups[group]);
        let value = (self.value)(members[0]);
        let find = || members.iter().copied().find(|&it| (self.value)(it).ok() != value.ok());
        match *self.dissenters[group].get_or_insert_with(find) {
            None => Ok((value, &old.memory_kinds[members[0]])),
            Some(other) => {
                Err(Reason::EitherOf([members[0], other].map(|it| old.name_of_memory(it))))
            }
        }
    }
}
