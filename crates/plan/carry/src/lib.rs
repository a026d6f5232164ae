//! What a model's state becomes in the model that takes over from it, at some tick K.
//!
//! A memory goes over by itself only if it is proved to have the same value in both models at every later tick.
//! All other new, changed or dropped state needs a confirmed row in a migration file.
//!
//! ```text
//! graph, names  each model as scalar leaves, and the names of its state
//! classes       which leaves compute the same thing
//! pairs         what stands in the same place in both models
//! proof         which memories need no row
//! migration     reads the file
//! answers       what its rows say of each name
//! suggestions   an answer and a reason for each name that has no row
//! draft         writes the file
//! mapping       the source of each new memory
//! values        the new state from the old
//! inputs        the new inputs from the old, after the change
//! calls         which old call goes on as each new call
//! renamed       which variables go on under other names
//! histories     what the properties go on remembering
//! reworded      which assertions are old ones in other words
//! regions       the parts that can be carried at different ticks
//! rehearsal     the new model beside the old, on past inputs
//! ```
//!
//! Apart from reading the file, all of it is pure, and gives the same for the same arguments.

mod answers;
mod calls;
mod classes;
mod draft;
mod graph;
mod guards;
mod histories;
mod homes;
mod inputs;
mod mapping;
mod migration;
mod names;
mod numbered;
mod pairs;
mod proof;
mod refusal;
mod regions;
mod rehearsal;
mod renamed;
mod reworded;
mod suggestions;
mod values;

pub use draft::{Draft, DraftRow};
pub use migration::Migration;
pub use refusal::{Obstacle, Refusal};
pub use rehearsal::{Difference, Rehearsal, Rehearsed, Scope};

use answers::{Answer, Answers};
use flatten::Begins;
use graph::Graph;
use histories::Histories;
use inputs::Inputs;
use lustre::Model;
use mapping::{Mapping, Source};
use names::{Side, StateId};
use numbered::{Both, Numbered};
use pairs::Pairs;
use proof::Proof;
use reference::{Checkpoint, Interpreter};
use values::Present;

/// A way from each later state of the old model to a state of the new model.
pub struct Carry {
    mapping: Mapping,
    sources: Numbered<Source>,
    dropped: Vec<StateId>,
    histories: Histories,
    renames: graph::Renames,
    /// Whether the old model has run a tick, so that each `->` with no clock has had its first.
    has_run: bool,
    /// What each new input would hold after a change at the state that this was made from.
    held: Vec<Option<u64>>,
}

/// What goes with a state whose regions are at different ticks.
pub struct Apart<'a> {
    /// By old memory, a number that it shares with those at the same tick.
    pub groups: Vec<usize>,
    /// A state at one tick, by which memories of different groups are compared. Those of one class read no input.
    pub level: &'a Checkpoint,
}

/// The names of the state, by what becomes of it.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Listing {
    pub proved: Vec<String>,
    /// State that a row gives an old value.
    pub kept: Vec<String>,
    pub afresh: Vec<String>,
    pub dropped: Vec<String>,
    pub given: Vec<String>,
}

impl Listing {
    /// Each list with its title.
    pub fn sections(&self) -> [(&'static str, &[String]); 5] {
        [
            ("state that is carried over by proof", &self.proved),
            ("state that is carried over by a row", &self.kept),
            ("state that starts afresh", &self.afresh),
            ("state that is dropped", &self.dropped),
            ("state that is computed from the last tick, or given", &self.given),
        ]
    }
}

impl Carry {
    /// `now` is a recent state of the old model. What [`Self::apply`] would refuse of it is refused too.
    pub fn new(
        old: &Model,
        new: &Model,
        migration: &Migration,
        now: &Checkpoint,
    ) -> Result<Self, Refusal> {
        Self::of_regions([old, new], migration, now, None)
    }

    /// The same if the regions of `now` may be `apart`.
    pub fn of_regions(
        models: [&Model; 2],
        migration: &Migration,
        now: &Checkpoint,
        apart: Option<&Apart>,
    ) -> Result<Self, Refusal> {
        let (carry, draft) = Self::drafted_of_regions(models, migration, now, apart)?;
        if draft.is_confirmed() { Ok(carry) } else { Err(Refusal::Unconfirmed(draft)) }
    }

    /// The same, as if each row of the draft were confirmed. It is for trying a change, and not for making one.
    pub fn drafted(
        old: &Model,
        new: &Model,
        migration: &Migration,
        now: &Checkpoint,
    ) -> Result<(Self, Draft), Refusal> {
        Self::drafted_of_regions([old, new], migration, now, None)
    }

    /// The same if the regions of `now` may be `apart`.
    pub fn drafted_of_regions(
        [old, new]: [&Model; 2],
        migration: &Migration,
        now: &Checkpoint,
        apart: Option<&Apart>,
    ) -> Result<(Self, Draft), Refusal> {
        let renames = migration.renames(Both { old, new })?;
        let (old, new) = rayon::join(
            || Graph::new(old, &renames).map(Side::new),
            || Graph::new(new, &Default::default()).map(Side::new),
        );
        let sides = Both { old: old?, new: new? };
        let both @ Both { old, new } = sides.each_ref();
        let mut present = Present::new(old, now);
        present.groups = apart.map_or(&[], |it| &it.groups);
        let level = apart.map(|it| Present::new(old, it.level).memories);
        let mut answers = Answers::read(migration, both, &renames)?;
        let mut reasons = suggestions::for_new_inputs(both, &mut answers);
        let pairs = Pairs::new(both, &answers.renamed_columns(both));
        let behind_values = answers.behind_values(both);
        let proof = Proof::new(both, &pairs, (&present, level.as_ref()), |memory, twin| {
            let (state, kinds) =
                (new.state_of[memory], [&old.memory_kinds[twin], &new.memory_kinds[memory]]);
            let agrees = |answer: Answer| {
                let is_same_input = new.is_input(state)
                    && answer.old_variable(old).is_some_and(|it| it < old.input_count);
                answer == Answer::State(old.state_of[twin]) || is_same_input
            };
            !answers.answer(state).map_or(!behind_values.contains(&state), agrees)
                || values::convert(present.memories[twin], kinds[0], kinds[1]).is_err()
        });

        let mut mapping = Mapping { sides, pairs, proof, answers };
        mapping.suggest(&present, &mut reasons);
        let sources = mapping.settle(&present, &mut reasons).map_err(|it| refuse(&mapping, it))?;
        let dropped = mapping.dropped(&sources);
        let histories = Histories::new(
            (&mapping, &sources),
            &mapping.sides.new.model.with_properties(),
            &renames,
        )?;
        let draft = Draft::new(&mapping, &reasons, &dropped, &histories.ended);
        let held = |input| mapping.held(&present, input).ok().flatten();
        let held = (0..mapping.sides.new.input_count).map(held).collect();
        Ok((
            Self {
                mapping,
                sources,
                dropped,
                histories,
                renames,
                has_run: now.last_inputs.is_some(),
                held,
            },
            draft,
        ))
    }

    /// The new model's state at K, from the old model's. It is refused if a value no longer fits, as when
    /// a counter has left a narrowed range since this was made.
    pub fn apply(&self, old: &Checkpoint) -> Result<Checkpoint, Refusal> {
        self.apply_in_groups(old, &[])
    }

    /// The same if groups of whole [regions](Self::regions) are each at their own K. `groups` goes by old memory.
    pub fn apply_in_groups(
        &self,
        old: &Checkpoint,
        groups: &[usize],
    ) -> Result<Checkpoint, Refusal> {
        let mut present = Present::new(&self.mapping.sides.old, old);
        present.groups = groups;
        self.mapping.apply(&self.sources, &present).map_err(|it| refuse(&self.mapping, it))
    }

    /// The new model's inputs, if they stay as they were in the last tick before `old`, which `new` comes from.
    /// `is_set` says of each old input whether it holds a value, as opposed to having a driver or a file.
    pub fn last_inputs(
        &self,
        old: &Checkpoint,
        new: &Checkpoint,
        is_set: &[bool],
    ) -> Vec<Option<u64>> {
        let last = old.last_inputs.as_ref().unwrap_or(&old.held);
        Inputs::new(&self.mapping, &new.held, is_set).next(&self.mapping, last)
    }

    /// Gives the new model's properties what they go on remembering. Both interpreters are of their models
    /// [with properties](Model::with_properties), and are before K.
    pub fn inherit_history(&self, old: &Interpreter, new: &mut Interpreter) {
        self.histories.pass(old, new);
    }

    /// The properties that remember all of their past, and begin without it.
    pub fn lacking_history(&self) -> &[String] {
        &self.histories.lacking
    }

    /// For each memory of the new model, the old memory that it is proved to equal, if any.
    pub fn proved(&self) -> &[Option<u32>] {
        &self.mapping.proof.proved
    }

    /// For each input of the new model, the position of the old input that it is, if any.
    pub fn inputs(&self) -> impl Iterator<Item = Option<usize>> {
        (0..self.mapping.sides.new.input_count).map(|it| Some(self.mapping.old_input(it)? as usize))
    }

    /// For each stream of the new model, the position of the old stream that has its name, or else of a stream
    /// that is dropped and behaved as it does.
    pub fn streams(&self) -> Vec<Option<usize>> {
        let (Both { old, new }, proof) = (&self.mapping.sides, &self.mapping.proof);
        let named = Vec::from_iter(new.outputs.iter().map(|&it| self.mapping.pairs.variables[it]));
        let kept = rustc_hash::FxHashSet::from_iter(named.iter().flatten());
        let dropped = old.outputs.iter().filter(|it| !kept.contains(it));
        let alike = pairs::sole(dropped.map(|&it| (proof.classes.old[it], it)));
        // Of several dropped streams that behaved alike, any may be meant.
        let is_certain =
            |leaf: u32, named| named == Some(leaf) || alike[&proof.classes.old[leaf]].is_some();
        proof
            .streams
            .iter()
            .zip(&named)
            .map(|(it, &named)| it.filter(|&it| is_certain(old.outputs[it], named)))
            .collect()
    }

    /// Whether a row lets this stream of the new model end.
    pub fn may_end(&self, stream: &str) -> bool {
        self.mapping.answers.endings.contains_key(stream)
    }

    /// For each stream of the new model, the position of the old stream that it goes on from, if any.
    pub fn earlier_streams(&self) -> &[Option<usize>] {
        &self.mapping.proof.streams
    }

    /// How each new memory begins, whatever K is.
    pub fn begins(&self) -> Vec<Begins> {
        let Both { old, new } = &self.mapping.sides;
        let has_started =
            |it: u32| self.has_run && !old.is_clocked(old.memories[it].place.instance);
        let begins = |(memory, source): (u32, &Source)| match *source {
            Source::Afresh => Begins::Afresh,
            Source::Value(_) if new.is_arrow(memory) => Begins::Running,
            Source::Memory(it) if new.is_arrow(memory) && has_started(it) => Begins::Running,
            _ => Begins::Carried,
        };
        self.sources.numbered().map(begins).collect()
    }

    /// A `->` that goes with its `pre`s is left out.
    pub fn listing(&self) -> Listing {
        let (Both { old, new }, mut listing) = (&self.mapping.sides, Listing::default());
        for state in new.states.iter() {
            let Some(&memory) = state.memories.first().filter(|&&it| !new.is_guarding[it]) else {
                continue;
            };
            let name = state.name.clone();
            let with_source =
                |was: &str| if was == name { name.clone() } else { format!("{name}, from {was}") };
            match self.sources[memory] {
                Source::Afresh => listing.afresh.push(name),
                Source::Value(_) | Source::Computed | Source::Variable(_) => {
                    listing.given.push(name)
                }
                Source::Memory(it) if self.proved()[memory as usize].is_some() => {
                    listing.proved.push(with_source(old.name(it)))
                }
                Source::Memory(it) => listing.kept.push(with_source(old.name(it))),
            }
        }
        listing.dropped = self.dropped.iter().map(|&it| old.states[it].name.clone()).collect();
        listing
    }
}

fn refuse(mapping: &Mapping, obstacles: Vec<(StateId, Obstacle)>) -> Refusal {
    let named = |(state, obstacle)| (mapping.sides.new.states[state].name.clone(), obstacle);
    let mut obstacles = Vec::from_iter(obstacles.into_iter().map(named));
    obstacles.sort_by(|a, b| a.0.cmp(&b.0));
    obstacles.dedup_by(|a, b| a.0 == b.0);
    Refusal::Obstacles(obstacles)
}
