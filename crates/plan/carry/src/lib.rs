//! What a model's state becomes in the model that takes over from it, at some tick K.
//!
//! A lock that silently starts afresh, or passes to another route, is a wrong value. So what is certain
//! is carried, and the rest is refused until the user says what it becomes.
//!
//! ```text
//! graph        each model as scalar leaves, with homes and guards
//! answers      what the carry file says of each new variable
//! pairs        which calls and variables are the old ones, by names and by classes
//! matches      which old memories each new one is
//! mapping      each `pre`'s source: an old memory, its operand at K - 1, or none
//! arrows       which side each `->` takes
//! shifts       how tick K differs from tick 0
//! starts       refuses a first tick that is missing, or that frees a lock
//! rivals       finds state whose place says one thing and whose sources say another
//! moves        refuses such memories
//! losses       refuses lost state, and new state that may stand in for it
//! delays       refuses a new `pre` of old variables that cannot be worked out
//! codes        refuses a number whose constants have changed with its meaning
//! bench        both models on the same random inputs
//! rewrites     finds state that is both given and read in another way
//! translations refuses state that the new model keeps in other values
//! trial        refuses state whose old value would alter a stream that the edit has not
//! values       the new state from the old
//! rehearsal    the new model beside the old, on past inputs
//! ```
//!
//! All of it is pure, and gives the same for the same arguments.

mod answers;
mod arrows;
mod bench;
mod classes;
mod codes;
mod comparison;
mod delays;
mod graph;
mod guards;
mod homes;
mod losses;
mod mapping;
mod matches;
mod moves;
mod numbered;
mod pairs;
mod refusal;
mod rehearsal;
mod rewrites;
mod rivals;
mod shifts;
mod starts;
mod translations;
mod trial;
mod values;

pub use answers::Answers;
pub use refusal::{Question, Reason, Refusal};
pub use rehearsal::{Difference, Rehearsal, Rehearsed};

use comparison::Comparison;
use flatten::Begins;
use lustre::Model;
use mapping::{Mapping, Source};
use numbered::Both;
use reference::Checkpoint;
use rustc_hash::{FxHashMap, FxHashSet};

/// A way from each state of one model to a state of another.
pub struct Carry {
    mapping: Mapping,
    dropped: Vec<u32>,
}

/// What a user should read before a change. A memory is shown as its variable and its text.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Listing {
    pub carried: Vec<String>,
    /// Memories that take a value from the old model's last tick, or from the carry file.
    pub worked_out: Vec<String>,
    pub afresh: Vec<String>,
    /// Memories of the old model.
    pub dropped: Vec<String>,
    /// Variables that have another definition, but whose past is carried, or is in a call that is.
    pub redefined: Vec<String>,
}

impl Listing {
    /// This many of the [`Self::sections`] are worth showing even if they are empty.
    pub const ALWAYS_SHOWN: usize = 3;

    /// Each list with its title.
    pub fn sections(&self) -> [(&'static str, &[String]); 5] {
        [
            ("state that is carried over", &self.carried),
            ("state that starts afresh", &self.afresh),
            ("state that is dropped", &self.dropped),
            ("state that is worked out from the last tick, or given", &self.worked_out),
            ("variables that are now defined otherwise, while their past is kept", &self.redefined),
        ]
    }
}

impl Carry {
    /// `now` is a recent state of the old model. What [`Self::apply`] would refuse of it is refused too.
    pub fn new(
        old: &Model,
        new: &Model,
        answers: &Answers,
        now: &Checkpoint,
    ) -> Result<Self, Refusal> {
        let (mapping, exposed) = Mapping::new(Comparison::new(Both { old, new }, answers)?, now);
        if let Some(line) = mapping.idle_row() {
            let cause = "no `pre` remembers this variable, so give the value to one that it is computed from";
            return Err(answers.refuse(line, cause));
        }
        let (both, matches) = (&mapping.both, &mapping.matches);
        let dropped = matches.dropped(both);
        let (calls, of_calls): (FxHashSet<_>, Vec<_>) =
            both.disputed_calls(|memory| matches.is_certain(both, memory)).into_iter().unzip();
        let disputed = [of_calls, matches.disputed(both), mapping.moves(&calls)];
        let unfit = mapping.apply(now).err().unwrap_or_default();
        let losses =
            [mapping.losses(&dropped), mapping.borrowed_counts(), mapping.ignored_values()]
                .concat();
        let delays = [mapping.unknown_delays(), mapping.unknown_holds()].concat();
        Refusal::check([disputed.concat(), losses, exposed, delays, unfit].concat())?;
        let (tried, translated) = rayon::join(|| mapping.trial(), || mapping.translations());
        Refusal::check([tried, mapping.recodings(), translated].concat())?;
        Ok(Self { mapping, dropped })
    }

    /// The new model's state at K, from the old one's. It is refused if a value no longer fits, as when
    /// a counter has left a narrowed range since this was made.
    pub fn apply(&self, old: &Checkpoint) -> Result<Checkpoint, Refusal> {
        self.mapping.apply(old).map_err(|it| Refusal::check(it).expect_err("there is a question"))
    }

    /// For each input of the new model, the position of the old one that it is, if any.
    pub fn inputs(&self) -> impl Iterator<Item = Option<usize>> {
        let count = self.mapping.both.graphs.new.input_count;
        (0..count).map(|it| Some(self.mapping.old_input(it)? as usize))
    }

    /// For each stream of the new model, the position of the old one that has its name, or else of one
    /// that is dropped and behaved as it does.
    pub fn streams(&self) -> Vec<Option<usize>> {
        let (both, graphs) = (&self.mapping.both, &self.mapping.both.graphs);
        let mut dropped = FxHashMap::from_iter(graphs.old.outputs.iter().copied().zip(0..));
        let paired = |&it: &u32| dropped.remove(&both.pairs.variables[it]?);
        let paired = Vec::from_iter(graphs.new.outputs.iter().map(paired));
        let alike = pairs::sole(dropped.into_iter().map(|(it, at)| (both.behaviours.old[it], at)));
        let stream = |(&new, old): (&u32, Option<u32>)| {
            Some(old.or_else(|| *alike.get(&both.behaviours.new[new])?)? as usize)
        };
        graphs.new.outputs.iter().zip(paired).map(stream).collect()
    }

    /// How each new memory begins, whatever K is.
    pub fn begins(&self) -> Vec<Begins> {
        let begins = |source: &Source| match source {
            Source::Afresh => Begins::Afresh,
            Source::Running => Begins::Running,
            Source::Begun(_) | Source::Given(_) | Source::Old(_) | Source::WorkedOut => {
                Begins::Carried
            }
        };
        self.mapping.sources.iter().map(begins).collect()
    }

    pub fn listing(&self) -> Listing {
        let (mapping, both) = (&self.mapping, &self.mapping.both);
        let (graphs, mut listing) = (&both.graphs, Listing::default());
        for (memory, source) in mapping.sources.numbered() {
            let label = graphs.new.label(memory);
            match source {
                Source::Afresh | Source::Begun(_) => listing.afresh.push(label),
                Source::WorkedOut | Source::Given(_) => listing.worked_out.push(label),
                Source::Running => listing.carried.push(label),
                Source::Old(_) => {
                    let old = mapping.matches.old(memory).filter(|_| !graphs.new.is_arrow(memory));
                    listing.carried.push(match old.map(|old| graphs.old.label(old)) {
                        Some(old) if old != label => format!("{label}, from {old}"),
                        _ => label,
                    });
                }
            }
        }
        listing.dropped = self.dropped.iter().map(|&memory| graphs.old.label(memory)).collect();
        let is_remembered = both.under_pre(mapping.pres().filter(|&it| !mapping.is_new(it)));
        let redefined = graphs.new.variables.iter().filter(|it| {
            (is_remembered[it.leaf] || it.is_input && it.instance != 0)
                && both.is_redefined(it.leaf)
        });
        listing.redefined = redefined.map(|it| it.path.clone()).collect();
        listing
    }
}
