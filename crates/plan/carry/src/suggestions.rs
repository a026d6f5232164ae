//! What the draft suggests for each name that needs a row, and why it needs one.
//!
//! Nothing here decides what is carried: a suggestion counts only once an engineer has confirmed it.

use crate::answers::{Answer, Answers, Standing};
use crate::mapping::{Mapping, Source};
use crate::names::{Side, StateId};
use crate::numbered::{Both, Numbered};
use crate::pairs::sole;
use crate::refusal::Obstacle;
use crate::values::{Basis, Present};
use reference::rule::Leaf;
use reference::{Value, rule::Rule};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::{BTreeMap, VecDeque};
use std::mem::discriminant;

/// Why a name needs a row.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Reason {
    #[error("Its definition is edited. Check that the old value means the same in the new model")]
    Edited,
    #[error("It is not edited, but it depends on `{0}`, which is edited or has a row")]
    Downstream(String),
    #[error("It is not edited, but its value is not proved to stay the same")]
    Unproved,
    #[error("It is computed as the old `{0}` was, under another name")]
    Renamed(String),
    #[error("It stands in the place of the old `{0}`, but is computed as the old `{1}` was")]
    Moved(String, String),
    #[error("It is new, and defines a variable that the old `{0}` defined")]
    Rewritten(String),
    #[error(
        "It is new, and has seen neither tick 0 nor anything since. Give it a value if it must begin set"
    )]
    New,
    #[error("It is a new input, and the old input `{0}` is gone")]
    NewInput(String),
    #[error("It is a new input, and the old model computed a variable of that name")]
    WasComputed,
    #[error("Its old value is undefined, and has ended a stream")]
    Ended,
    #[error("Its old value does not fit its new type")]
    Retyped,
    #[error("The file that was given has a row for it")]
    Given,
}

pub type Reasons = BTreeMap<StateId, Reason>;

/// A new input may stand for the old variable of its name, or be a dropped input under another name. Those are paired in order, if their types allow that.
pub fn for_new_inputs(Both { old, new }: Both<&Side>, answers: &mut Answers) -> Reasons {
    let alone = |ours: &Side, theirs: &Side| {
        let is_in_both = |it: &u32| {
            theirs.state_named(&ours.states[*it].name).is_some_and(|it| theirs.is_input(it))
        };
        Vec::from_iter((0..ours.input_count).filter(|it| !is_in_both(it)))
    };
    let (mut dropped, mut added) = (alone(old, new), alone(new, old));
    let mut reasons = Reasons::new();
    added.retain(|&input| {
        let state = &new.states[input];
        let Some(was) = old.variable_named(&state.name) else { return true };
        let fits = old.variable(was).is_some_and(|it| it.kind.fits(&state.kind));
        let answer = if fits { Answer::Variable(was) } else { Answer::Afresh };
        answers.of_states.entry(input).or_insert((answer, Standing::Suggested));
        reasons.insert(input, Reason::WasComputed);
        false
    });
    let Some(&first) = dropped.first() else { return reasons };
    let reason = |gone: StateId| Reason::NewInput(old.states[gone].name.clone());
    reasons.extend(added.iter().map(|&it| (it, reason(first))));
    let told = (0..new.input_count).filter_map(|it| answers.answer(it)?.old_variable(old));
    let told = FxHashSet::from_iter(told);
    dropped.retain(|it| !told.contains(it));
    added.retain(|&it| answers.answer(it).is_none() && !dropped.is_empty());
    for (position, &input) in added.iter().enumerate() {
        let gone = dropped[position.min(dropped.len() - 1)];
        let is_alike =
            dropped.len() == added.len() && old.states[gone].kind.fits(&new.states[input].kind);
        let answer = if is_alike { Answer::State(gone) } else { Answer::Afresh };
        answers.of_states.insert(input, (answer, Standing::Suggested));
        reasons.insert(input, reason(gone));
    }
    reasons
}

impl Mapping {
    /// Gives every name that needs a row a reason, and an answer if it has none.
    pub fn suggest(&mut self, present: &Present, reasons: &mut Reasons) {
        let (new, leaders) = (&self.sides.new, self.leaders());
        let open = new
            .all_memories()
            .filter(|&it| self.proof.proved[it].is_none() && leaders[it].is_empty());
        let evidence = std::cell::LazyCell::new(|| Evidence::new(self, present));
        let mut found = Vec::from_iter(open.map(|it| (new.state_of[it], evidence.suggest(it))));
        drop(evidence);
        let unfit = (0..new.input_count).filter(|&it| self.held(present, it).is_err());
        found.extend(unfit.map(|it| (it, (Answer::Afresh, Reason::Retyped))));
        for (state, (answer, reason)) in found {
            self.answers.of_states.entry(state).or_insert((answer, Standing::Suggested));
            reasons.entry(state).or_insert(reason);
        }
    }

    /// Replaces each suggestion that cannot be carried out: `compute` by the old variable, others by `afresh`, and that
    /// by a value. Gives the sources, or the obstacles to the engineer's own rows.
    pub fn settle(
        &mut self,
        present: &Present,
        reasons: &mut Reasons,
    ) -> Result<Numbered<Source>, Vec<(StateId, Obstacle)>> {
        let input = |it: Leaf| self.held(present, it).ok().flatten();
        let inputs = Numbered::from_iter((0..self.sides.new.input_count).map(input));
        let first_values = std::cell::OnceCell::new();
        loop {
            let sources = self.sources();
            let mut obstacles = self.apply(&sources, present).err().unwrap_or_default();
            obstacles.extend(self.false_starts(&sources));
            obstacles.sort_by_key(|it| it.0);
            obstacles.dedup_by_key(|it| it.0);
            let (new, mut has_replaced) = (&self.sides.new, false);
            for (state, obstacle) in &obstacles {
                let by_name =
                    self.old_variable_of(*state).filter(|_| *obstacle == Obstacle::Incomputable);
                let Some((answer, Standing::Suggested)) = self.answers.of_states.get_mut(state)
                else {
                    continue;
                };
                *answer = match answer {
                    Answer::Value(_) => continue,
                    Answer::Afresh => {
                        let it = &new.states[*state];
                        let value = first_values.get_or_init(|| first_values_of(new, &inputs))
                            [it.memories[0]];
                        Answer::Value(
                            value
                                .ok()
                                .filter(|&bits| it.kind.contains(bits))
                                .unwrap_or(it.kind.zero()),
                        )
                    }
                    Answer::Compute => by_name.unwrap_or(Answer::Afresh),
                    _ => Answer::Afresh,
                };
                if let Obstacle::DoesNotFit(_) = obstacle {
                    reasons.insert(*state, Reason::Retyped);
                }
                has_replaced = true;
            }
            if !has_replaced {
                return if obstacles.is_empty() { Ok(sources) } else { Err(obstacles) };
            }
        }
    }

    /// The last value of the old variable that stands in the place of a state's variable.
    fn old_variable_of(&self, state: StateId) -> Option<Answer> {
        let (old, state) = (&self.sides.old, &self.sides.new.states[state]);
        let was = old.variable(self.pairs.variables[state.variable?]?)?;
        Answer::of_old_name(old, &was.path)
            .filter(|_| discriminant(&was.kind) == discriminant(&state.kind))
    }

    /// The old states whose values go nowhere. A row that gives a counterpart another value answers for it.
    pub fn dropped(&self, sources: &Numbered<Source>) -> Vec<StateId> {
        let (Both { old, new }, classes) = (&self.sides, &self.proof.classes);
        let kept = sources.numbered().filter_map(|(memory, source)| match *source {
            Source::Memory(it) => Some(it),
            _ => self.pairs.memories[memory],
        });
        let kept = FxHashSet::from_iter(kept.map(|it| old.state_of[it]));
        let proved = new.all_memories().filter(|&it| self.proof.proved[it].is_some());
        let proved = FxHashSet::from_iter(proved.map(|it| classes.new[new.leaf_of(it)]));
        let is_lost = |&memory: &u32| {
            let leaf = old.leaf_of(memory);
            let is_repeat =
                proved.contains(&classes.old[leaf]) && !self.proof.feeds_change.old[leaf];
            // A `->` with no clock remembers only that tick 0 is past.
            let is_empty = old.is_arrow(memory)
                && (old.is_guarding[memory]
                    || !old.is_clocked(old.memories[memory].place.instance));
            !is_repeat && !is_empty && !kept.contains(&old.state_of[memory])
        };
        let mut dropped =
            Vec::from_iter(old.all_memories().filter(is_lost).map(|it| old.state_of[it]));
        dropped.sort_unstable();
        dropped.dedup();
        dropped
    }
}

/// A value for each memory that cannot start afresh: the left side of its `->` if it is the whole right side, and
/// else what it would hold after tick 0 with these inputs.
fn first_values_of(side: &Side, inputs: &Numbered<Option<u64>>) -> Numbered<Value> {
    let at_start = side.evaluate(|leaf, rule| match *rule {
        Rule::Input(_) => Some(Ok(inputs[leaf].unwrap_or(side.variables[leaf].kind.zero()))),
        Rule::Memory(it) => Some(Ok(side.memories[it].initial)),
        _ => None,
    });
    let lefts =
        side.guards.all().filter_map(|(_, it)| Some((side.end_of_copies(it.right), it.left?)));
    let lefts = FxHashMap::from_iter(lefts);
    side.memories.iter().map(|it| at_start[*lefts.get(&it.value).unwrap_or(&it.of)]).collect()
}

struct Evidence<'a> {
    mapping: &'a Mapping,
    present: &'a Present<'a>,
    bases: Numbered<(Basis, Source)>,
    feeds_ended: Numbered<bool>,
    /// The old memories that have not stayed in place, by their forms.
    by_form: FxHashMap<u32, Option<StateId>>,
    /// By the leaf that defines a new variable, the old state that remembered its counterpart.
    by_variable: FxHashMap<Leaf, Option<StateId>>,
    /// The old memories whose counterparts are proved.
    in_place: FxHashSet<u32>,
    /// For each new leaf, the name of the nearest edit that it depends on.
    causes: Numbered<Option<&'a str>>,
}

impl<'a> Evidence<'a> {
    fn new(mapping: &'a Mapping, present: &'a Present<'a>) -> Self {
        let (Both { old, new }, pairs) = (&mapping.sides, &mapping.pairs);
        let form = |it: u32| pairs.forms.old[old.leaf_of(it)];
        let staying = |it: u32| {
            pairs.memories[it].filter(|&old| form(old) == pairs.forms.new[new.leaf_of(it)])
        };
        let staying =
            FxHashSet::from_iter(new.all_memories().filter_map(staying).map(|it| old.state_of[it]));
        let pres = old.all_memories().filter(|&it| !old.is_arrow(it));
        let free = pres.clone().filter(|&it| !staying.contains(&old.state_of[it]));
        let ends = mapping.sides.each_ref().map(ends_of_copies);
        let remembered = FxHashMap::from_iter(
            pres.rev().map(|it| (ends.old[old.memories[it].of], old.state_of[it])),
        );
        let by_variable = new.variables.iter().filter(|it| !it.is_input).filter_map(|it| {
            Some((ends.new[it.leaf], *remembered.get(&ends.old[pairs.variables[it.leaf]?])?))
        });
        let in_place = new.all_memories().filter_map(|it| {
            mapping.proof.twins[it].filter(|&twin| pairs.memories[it] == Some(twin))
        });
        let mut evidence = Self {
            mapping,
            present,
            bases: mapping.bases(),
            feeds_ended: mapping.feeds_streams(present, true),
            by_form: sole(free.map(|it| (form(it), old.state_of[it]))),
            by_variable: sole(by_variable),
            in_place: in_place.collect(),
            causes: Numbered::new(new.rules.len(), None),
        };
        evidence.find_causes();
        evidence
    }

    fn find_causes(&mut self) {
        let (mapping, new) = (self.mapping, &self.mapping.sides.new);
        let variables = new.variables_in(0).iter().filter(|it| self.is_redefined(it.leaf));
        let is_cause = |&it: &u32| {
            let answer = mapping.answers.answer(new.state_of[it]);
            let kept =
                mapping.pairs.memories[it].map(|it| Answer::State(mapping.sides.old.state_of[it]));
            mapping.proof.proved[it].is_none()
                && (self.is_edited(it) || answer.is_some() && answer != kept)
        };
        let memories =
            new.all_memories().filter(is_cause).map(|it| (new.leaf_of(it), new.name(it)));
        let mut waiting =
            VecDeque::from_iter(variables.map(|it| (it.leaf, &*it.path)).chain(memories));
        while let Some((leaf, cause)) = waiting.pop_front() {
            if self.causes[leaf].is_none() {
                self.causes[leaf] = Some(cause);
                waiting.extend(new.readers(leaf).iter().map(|&it| (it, cause)));
                if let Rule::Memory(memory) = new.rules[leaf] {
                    waiting.extend(new.arrow_of[memory].map(|it| (new.leaf_of(it), cause)));
                }
            }
        }
    }

    /// Whether a variable of the main node is new, or has another equation than its counterpart.
    fn is_redefined(&self, leaf: Leaf) -> bool {
        let (Both { old, new }, pairs) = (&self.mapping.sides, &self.mapping.pairs);
        pairs.variables[leaf].is_none_or(|was| {
            old.copied(was).next().map(|it| pairs.forms.old[it])
                != new.copied(leaf).next().map(|it| pairs.forms.new[it])
        })
    }

    fn is_edited(&self, memory: u32) -> bool {
        let (Both { old, new }, pairs) = (&self.mapping.sides, &self.mapping.pairs);
        let variable = new.remembered(memory).filter(|it| it.instance == 0);
        pairs.memories[memory].is_none_or(|it| {
            pairs.forms.old[old.leaf_of(it)] != pairs.forms.new[new.leaf_of(memory)]
        }) || variable.is_some_and(|it| self.is_redefined(it.leaf))
    }

    fn suggest(&self, memory: u32) -> (Answer, Reason) {
        let (answer, reason) = self.by_form_and_name(memory);
        let Both { old, new } = &self.mapping.sides;
        let is_undefined = |&it: &u32| self.present.memories[it].is_err();
        match answer {
            _ if let Some(bits) = self.given_value(memory) => (Answer::Value(bits), reason),
            Answer::State(state)
                if self.feeds_ended[new.leaf_of(memory)]
                    && old.states[state].memories.iter().any(is_undefined) =>
            {
                (Answer::Afresh, Reason::Ended)
            }
            _ => (answer, reason),
        }
    }

    /// The value that a row gives to a variable which a `pre` copies, or which a `condact` holds.
    fn given_value(&self, memory: u32) -> Option<u64> {
        let (new, operand) = (&self.mapping.sides.new, self.mapping.sides.new.memories[memory].of);
        let held = new.held_output(memory).or_else(|| new.output_behind(new.remembered(memory)?));
        let first = held.unwrap_or(operand);
        let copied =
            std::iter::once(first).chain(new.copied(first)).filter_map(|it| new.variable(it));
        // A call with a clock remembers its last active tick, which may be long ago.
        copied.take_while(|it| !it.is_input || !new.is_clocked(it.instance)).find_map(|it| {
            match self.mapping.answers.answer(new.state_named(&it.path)?)? {
                Answer::Value(bits) => Some(bits),
                _ => None,
            }
        })
    }

    fn by_form_and_name(&self, memory: u32) -> (Answer, Reason) {
        let Mapping { sides: Both { old, new }, pairs, proof, .. } = self.mapping;
        let (leaf, name) = (new.leaf_of(memory), |it: StateId| old.states[it].name.clone());
        let counterpart = pairs.memories[memory].map(|it| old.state_of[it]);
        let is_alike = |&it: &StateId| {
            discriminant(&old.states[it].kind) == discriminant(&new.memory_kinds[memory])
        };
        let basis =
            match new.is_arrow(memory) || new.is_clocked(new.memories[memory].place.instance) {
                true => Basis::Unknown,
                false => self.bases[self.mapping.operand(memory)].0,
            };
        // A second count of ticks is a new timer, where a second copy of a lock is that lock.
        let twin = proof.twins[memory].filter(|it| {
            pairs.memories[memory] == Some(*it)
                || new.reads_input(leaf)
                || !self.in_place.contains(it)
        });
        let by_form = self.by_form.get(&pairs.forms.new[leaf]).copied().flatten();
        let alike = twin.map(|it| old.state_of[it]).or(by_form.filter(|_| self.is_edited(memory)));
        match (alike.filter(|_| !new.is_arrow(memory)), counterpart) {
            (Some(it), None) => (Answer::State(it), Reason::Renamed(name(it))),
            (Some(it), Some(other)) if it != other => {
                (Answer::State(it), Reason::Moved(name(other), name(it)))
            }
            (_, Some(it)) if !is_alike(&it) => (Answer::Compute, Reason::Retyped),
            (_, Some(it)) => match self.causes[leaf].filter(|_| !self.is_edited(memory)) {
                Some(cause) if cause == new.name(memory) => (Answer::State(it), Reason::Given),
                Some(cause) => (Answer::State(it), Reason::Downstream(cause.into())),
                None if !self.is_edited(memory) => (Answer::State(it), Reason::Unproved),
                None if basis == Basis::Proved => (Answer::Compute, Reason::Edited),
                None => (Answer::State(it), Reason::Edited),
            },
            _ if new.is_arrow(memory) => {
                let home = new.targets(new.home_of_memory(memory)).next();
                let has_run = home.is_some_and(|it| pairs.variables[it.leaf].is_some());
                (if has_run { Answer::Value(0) } else { Answer::Afresh }, Reason::New)
            }
            _ if basis == Basis::Proved => (Answer::Compute, Reason::New),
            _ => match self.by_variable.get(&new.end_of_copies(new.memories[memory].of)) {
                Some(&Some(it)) if is_alike(&it) => {
                    (Answer::State(it), Reason::Rewritten(name(it)))
                }
                // Unlike `compute`, the old variable does not rest on the rows of other state.
                _ if let Some(kept) = self.mapping.old_variable_of(new.state_of[memory])
                    && new.remembered(memory).is_some_and(|it| {
                        !it.is_input && (basis != Basis::Named || !self.is_redefined(it.leaf))
                    }) =>
                {
                    (kept, Reason::New)
                }
                _ if basis == Basis::Named => (Answer::Compute, Reason::New),
                _ => (Answer::Afresh, Reason::New),
            },
        }
    }
}

/// For each leaf, the leaf that it copies in the end.
fn ends_of_copies(side: &Side) -> Numbered<Leaf> {
    let mut ends = Numbered::new(side.rules.len(), 0);
    for &leaf in &side.order {
        ends[leaf] = side.copied(leaf).next().map_or(leaf, |it| ends[it]);
    }
    ends
}
