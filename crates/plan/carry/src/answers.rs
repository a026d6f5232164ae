//! What the rows of a migration file say of each name.

use crate::Refusal;
use crate::graph::{Renames, Variable};
use crate::migration::{Migration, OLD, PROPERTY, Row, STREAM};
use crate::names::{Side, StateId};
use crate::numbered::Both;
use reference::rule::Leaf;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;
use std::mem::discriminant;
use trace::{Hint, excerpt};

pub const KEEP: &str = "keep";
pub const DROP: &str = "drop";
const AFRESH: &str = "afresh";
const COMPUTE: &str = "compute";
const STARTED: &str = "started";
pub const UNCHECKED: &str = "unchecked";
pub const ENDS: &str = "ends";

/// What a name of the new model begins with.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Answer {
    /// As at tick 0.
    Afresh,
    /// These bits. A `->` that has had its first tick holds 0.
    Value(u64),
    /// What the new model's equations give for the last tick.
    Compute,
    /// The value of this state of the old model.
    State(StateId),
    /// The last value of this old variable, which no `pre` remembers.
    Variable(Leaf),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Standing {
    Confirmed,
    /// This line of the file has to be confirmed.
    Unconfirmed(u64),
    /// The file does not name it in full, so the next draft lists it.
    Suggested,
}

#[derive(Clone, Default)]
pub struct Answers {
    pub of_states: BTreeMap<StateId, (Answer, Standing)>,
    /// The old states that may be dropped.
    pub drops: BTreeMap<StateId, Standing>,
    /// The new name and the old name of each renamed constructor.
    pub constructors: Vec<([String; 2], Standing)>,
    /// The names of the properties that need no longer be evaluated.
    pub unchecked: BTreeMap<String, Standing>,
    /// The streams that may be left with no value.
    pub endings: BTreeMap<String, Standing>,
}

impl Answer {
    /// As the draft writes it.
    pub fn text(self, sides: Both<&Side>, state: StateId) -> String {
        let old = match self {
            Self::Afresh => return AFRESH.into(),
            Self::Compute => return COMPUTE.into(),
            Self::Value(_) if sides.new.is_arrow_state(state) => return STARTED.into(),
            Self::Value(bits) => return sides.new.states[state].kind.format(bits),
            Self::State(old) => &sides.old.states[old].name,
            Self::Variable(old) => &sides.old.variable(old).expect("it is a variable").path,
        };
        if *old == sides.new.states[state].name { KEEP.into() } else { format!("{OLD}{old}") }
    }

    /// The old variable whose last value it is.
    pub fn old_variable(self, old: &Side) -> Option<Leaf> {
        match self {
            Self::State(state) => old.states[state].variable,
            Self::Variable(leaf) => Some(leaf),
            _ => None,
        }
    }

    pub fn of_old_name(old: &Side, name: &str) -> Option<Self> {
        old.state_named(name)
            .map(Self::State)
            .or_else(|| old.variable_named(name).map(Self::Variable))
    }

    /// `rest` is what the state's name has after the row's `signal`.
    fn read(sides: Both<&Side>, row: &Row, (id, rest): (StateId, &str)) -> Result<Self, String> {
        let (Both { old, new }, from) = (sides, row.from.as_str());
        let (state, is_arrow) = (&new.states[id], new.is_arrow_state(id));
        let lacks = |name: &str| {
            let hint = Hint::new(name, old.states.iter().map(|it| &*it.name));
            format!("the old model has no `{}`{hint}", excerpt(name))
        };
        let word = |word: &str| match word {
            KEEP => Some(Self::of_old_name(old, &state.name).ok_or_else(|| lacks(&state.name))),
            AFRESH => Some(Ok(Self::Afresh)),
            COMPUTE if !is_arrow => Some(Ok(Self::Compute)),
            STARTED if is_arrow => Some(Ok(Self::Value(0))),
            DROP => Some(Err(format!("only old state is dropped, as in `{OLD}{}`", state.name))),
            _ => None,
        };
        let path = row.old_name().trim_end_matches('*');
        let named = Self::of_old_name(old, &format!("{path}{rest}")).or_else(|| {
            Self::of_old_name(old, row.old_name()).filter(|_| !rest.contains(['/', ':']))
        });
        let value =
            row.value.clone().and_then(|it| state.kind.parse(&it).map_err(|it| it.to_string()));
        let answer = match (word(from), named, value) {
            (Some(answer), ..) => answer?,
            (_, Some(_), Ok(bits)) if state.kind.format(bits) == from => {
                return Err(format!(
                    "`{from}` is also a variable of the old model; write `{OLD}{from}` for that"
                ));
            }
            (_, Some(answer), _) => answer,
            (.., Ok(bits)) if !is_arrow => Self::Value(bits),
            (.., value) => word(&from.to_ascii_lowercase()).ok_or_else(|| match value {
                Err(_) if from.starts_with(OLD) => lacks(path),
                Err(cause) if !is_arrow => {
                    format!("no value for `{}`: {cause}; and {}", state.name, lacks(path))
                }
                _ => format!("a `->` takes `{AFRESH}`, `{STARTED}` or an old `->`"),
            })??,
        };
        let (name, kind, was_arrow) = match answer {
            Self::State(it) => (&old.states[it].name, &old.states[it].kind, old.is_arrow_state(it)),
            Self::Variable(it) => {
                old.variable(it).map(|it| (&it.path, &it.kind, false)).expect("it was looked up")
            }
            _ => return Ok(answer),
        };
        let is_alike = discriminant(kind) == discriminant(&state.kind) && was_arrow == is_arrow;
        is_alike
            .then_some(answer)
            .ok_or_else(|| format!("`{}` and the old `{name}` differ in type", state.name))
    }
}

impl Answers {
    pub fn answer(&self, state: StateId) -> Option<Answer> {
        self.of_states.get(&state).map(|it| it.0)
    }

    /// The old leaf of each input that a row gives an old input, and of each stream that it gives another old stream.
    pub fn renamed_columns(&self, Both { old, new }: Both<&Side>) -> FxHashMap<Leaf, Leaf> {
        let renamed = self.of_states.iter().filter_map(|(&state, (answer, _))| {
            let (now, was) = (new.states[state].variable?, answer.old_variable(old)?);
            let is_gone = |it: &Variable| new.state_named(&it.path).is_none();
            let is_rename = new.holds_nothing(state) || old.variable(was).is_some_and(is_gone);
            let are_streams = is_rename && new.is_output(now) && old.is_output(was);
            (are_streams || now < new.input_count && was < old.input_count).then_some((now, was))
        });
        renamed.collect()
    }

    pub fn read(
        migration: &Migration,
        sides: Both<&Side>,
        renames: &Renames,
    ) -> Result<Self, Refusal> {
        let (mut answers, mut rows) = (Self::default(), Vec::from_iter(&migration.rows));
        // The longest `signal` that covers a name counts.
        rows.sort_by_key(|it| (it.signal.trim_end_matches('*').len(), !it.signal.ends_with('*')));
        for row in rows {
            let standing = row.unconfirmed.map_or(Standing::Confirmed, Standing::Unconfirmed);
            let outcome = if renames.get(row.old_name()) == Some(&row.signal) {
                answers.constructors.push(([row.signal.clone(), row.old_name().into()], standing));
                Ok(())
            } else if let Some(name) = row.signal.strip_prefix(OLD) {
                answers.add_drop(sides.old, (name, &row.from), standing)
            } else if let Some(name) = row.signal.strip_prefix(PROPERTY) {
                answers.unchecked.insert(name.into(), standing);
                let other = || format!("a property takes only `{UNCHECKED}`");
                row.from.eq_ignore_ascii_case(UNCHECKED).then_some(()).ok_or_else(other)
            } else if let Some(name) = row.signal.strip_prefix(STREAM) {
                answers.add_ending(sides.new, (name, &row.from), standing)
            } else if migration.is_drafted() {
                answers.add_named(sides, row, standing)
            } else {
                answers.add_pattern(sides, row)
            };
            outcome.map_err(|cause| migration.refuse(row.line, cause))?;
        }
        Ok(answers)
    }

    fn add_drop(
        &mut self,
        old: &Side,
        (name, from): (&str, &str),
        standing: Standing,
    ) -> Result<(), String> {
        let state = old.state_named(name).ok_or_else(|| unknown(old, "old", name))?;
        self.drops.insert(state, standing);
        let other = || {
            format!(
                "old state takes only `{DROP}`; to keep it, write `{OLD}{name}` in the `from` of a new name"
            )
        };
        from.eq_ignore_ascii_case(DROP).then_some(()).ok_or_else(other)
    }

    fn add_ending(
        &mut self,
        new: &Side,
        (name, from): (&str, &str),
        standing: Standing,
    ) -> Result<(), String> {
        let streams = new.model.outputs();
        if streams.iter().all(|it| it.name != name) {
            let hint = Hint::new(name, streams.iter().map(|it| &*it.name));
            return Err(format!("the new model has no stream `{}`{hint}", excerpt(name)));
        }
        self.endings.insert(name.into(), standing);
        let other = || format!("a stream takes only `{ENDS}`");
        from.eq_ignore_ascii_case(ENDS).then_some(()).ok_or_else(other)
    }

    fn add_named(
        &mut self,
        sides: Both<&Side>,
        row: &Row,
        standing: Standing,
    ) -> Result<(), String> {
        if row.signal.ends_with('*') {
            return Err("a drafted file has no patterns; list each name under a group".into());
        }
        let state = sides.new.state_named(&row.signal);
        let state = state.ok_or_else(|| unknown(sides.new, "new", &row.signal))?;
        let answer = Answer::read(sides, row, (state, ""))?;
        if sides.new.holds_nothing(state) && answer.old_variable(sides.old).is_none() {
            return Err(format!(
                "no `pre` remembers `{}`, so its row can only name an old stream",
                row.signal
            ));
        }
        self.of_states.insert(state, (answer, standing));
        Ok(())
    }

    /// A plain file's row is confirmed for the variable that it names in full. For whatever else it covers, which is
    /// the state of that variable's equation and calls or all that has a prefix, it is only a suggestion.
    fn add_pattern(&mut self, sides: Both<&Side>, row: &Row) -> Result<(), String> {
        let (new, prefix) = (sides.new, row.signal.trim_end_matches('*'));
        let is_prefix = prefix != row.signal;
        // `x` in `x = Latch(a)` has the value of the call's output.
        let behind = |leaf: &Leaf| new.output_behind(new.variable(*leaf)?);
        let outputs = Vec::from_iter(std::iter::successors(new.variable_named(prefix), behind));
        let keeps_all = row.signal == row.from || row.from.eq_ignore_ascii_case(KEEP);
        let (mut is_known, mut is_used) = (!outputs.is_empty(), keeps_all);
        for (id, rest) in new.states_after(prefix) {
            if !is_prefix && !rest.is_empty() && !rest.starts_with(['[', '.', '/', ':']) {
                continue;
            }
            is_known = true;
            let state = &new.states[id];
            let is_output = state.variable.is_some_and(|it| outputs.contains(&it));
            let is_new = sides.old.state_named(&state.name).is_none();
            let told = match Answer::read(sides, row, (id, rest)) {
                answer if !is_prefix && !rest.contains(['/', ':']) => {
                    (answer?, Standing::Confirmed)
                }
                // A `->` goes with its `pre`s.
                _ if state.memories.iter().any(|&it| new.is_guarding[it]) => continue,
                // Paths count nested calls by position, which the draft's own suggestions do not.
                answer
                    if keeps_all
                        || is_new
                            && rest.contains(")/")
                            && matches!(answer, Ok(Answer::State(_))) =>
                {
                    is_used = true;
                    self.of_states.remove(&id);
                    continue;
                }
                Ok(Answer::Value(_)) if !is_prefix && !is_output => continue,
                Ok(answer) => (answer, Standing::Suggested),
                Err(_) => continue,
            };
            if !new.holds_nothing(id) || !keeps_all && told.0.old_variable(sides.old).is_some() {
                self.of_states.insert(id, told);
                is_used = true;
            }
        }
        if !is_known && !new.variables.iter().any(|it| trace::matches(&row.signal, &it.path)) {
            return Err(unknown(new, "new", &row.signal));
        }
        let (signal, from) = (excerpt(&row.signal), excerpt(&row.from));
        is_used.then_some(()).ok_or_else(|| {
            format!("no state of `{signal}` takes `{from}`; leave out --carry for a draft with the names of the state")
        })
    }

    /// The states in the calls of each variable that has old state, and is given a value. That value reaches only
    /// a `pre` of the variable, so these need rows of their own.
    pub fn behind_values(&self, Both { old, new }: Both<&Side>) -> FxHashSet<StateId> {
        let given = self.of_states.iter().filter(|it| matches!(it.1.0, Answer::Value(_)));
        let has_past =
            |name: &&String| old.state_named(name).is_some_and(|it| !old.holds_nothing(it));
        let names = given.map(|it| &new.states[*it.0].name).filter(has_past);
        let below = names
            .flat_map(|name| Vec::from_iter(new.states_after(&format!("{name}/")).map(|it| it.0)));
        below.collect()
    }
}

fn unknown(side: &Side, which: &str, name: &str) -> String {
    let hint = Hint::new(name, side.states.iter().map(|it| &*it.name));
    format!("the {which} model has no state `{}`{hint}", excerpt(name))
}
