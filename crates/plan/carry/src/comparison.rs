//! All that is known of two models before any memory is given a value.

use crate::answers::{Answer, Answers, Resolved};
use crate::classes::{Class, Constants, classes, definition};
use crate::graph::Graph;
use crate::guards::Guards;
use crate::homes::Home;
use crate::numbered::{Both, Numbered};
use crate::pairs::Pairs;
use crate::rivals::{Dispute, Rival};
use crate::{Question, Reason, Refusal};
use lustre::Model;
use reference::rule::Leaf;
use rustc_hash::{FxHashMap, FxHashSet};

pub struct Comparison {
    pub graphs: Both<Graph>,
    pub answers: Resolved,
    pub pairs: Pairs,
    disputes: Vec<Dispute>,
    /// Classes whose only atoms are the inputs and what the user has paired. Two leaves of one class
    /// have the same value at every tick, if both models run from the start.
    pub behaviours: Both<Numbered<Class>>,
    pub guards: Both<Guards>,
    /// Whether an output depends on each leaf.
    pub is_live: Both<Numbered<bool>>,
    /// Whether anything that the old model had, under any name, depends on each new leaf.
    pub feeds_old: Numbered<bool>,
    /// Whether a stream that behaves as it did depends on each new leaf. If so, behaviour alone says
    /// what the leaf was, since any other choice could change that stream.
    pub is_pinned: Numbered<bool>,
    pub homes: Both<FxHashMap<Home, HomeFacts>>,
}

/// What holds of the variables of a home that has state.
#[derive(Clone, Copy)]
pub struct HomeFacts {
    /// The first that is an atom.
    pub atom: Option<Leaf>,
    /// A row names one of them.
    pub is_named: bool,
    /// A row says that they start afresh.
    pub is_afresh: bool,
}

impl Comparison {
    pub fn new(models: Both<&Model>, answers: &Answers) -> Result<Self, Refusal> {
        let renames = answers.renames(models)?;
        let (old, new) = rayon::join(
            || Graph::new(models.old, &renames),
            || Graph::new(models.new, &Default::default()),
        );
        let owned = Both { old: old?, new: new? };
        let graphs = owned.each_ref();
        let answers = answers.resolve(graphs, &renames)?;
        let (pairs, disputes) = Pairs::new(graphs, &answers);

        let mut atoms = graphs.map(|graph| Numbered::new(graph.rules.len(), None));
        for (new, old) in pairs.variables.numbered().filter_map(|(new, old)| Some((new, (*old)?))) {
            let is_input = new < graphs.new.input_count && old < graphs.old.input_count;
            if is_input || answers.answer(new) == Some(Answer::From(old)) {
                (atoms.new[new], atoms.old[old]) = (Some(old), Some(old));
            }
        }
        let behaviours = classes(graphs, atoms.each_ref(), Constants::Compared);
        let continued =
            FxHashSet::from_iter(graphs.new.outputs.iter().filter_map(|&it| pairs.variables[it]));
        // Any new stream may be one of these under another name.
        let gone = graphs.old.outputs.iter().filter(|it| !continued.contains(it));
        let gone = FxHashSet::from_iter(gone.map(|&it| behaviours.old[it]));
        let is_unchanged = |&output: &Leaf| {
            let behaviour = behaviours.new[output];
            gone.contains(&behaviour)
                || pairs.variables[output].is_some_and(|old| behaviours.old[old] == behaviour)
        };
        let renamed = graphs.new.outputs.iter().copied().filter(|_| !gone.is_empty());
        let kept = pairs.atoms.new.numbered().filter_map(|(leaf, atom)| atom.map(|_| leaf));
        let unchanged = graphs.new.outputs.iter().copied().filter(is_unchanged);
        let mut comparison = Self {
            is_pinned: graphs.new.upstream(unchanged, |leaf| atoms.new[leaf].is_none()),
            behaviours,
            guards: graphs.map(Guards::of),
            is_live: graphs.map(|graph| graph.upstream(graph.outputs.iter().copied(), |_| true)),
            feeds_old: graphs.new.upstream(kept.chain(renamed), |_| true),
            homes: Both::default(),
            graphs: owned,
            answers,
            pairs,
            disputes,
        };
        comparison.homes = comparison.describe_homes();
        Ok(comparison)
    }

    fn describe_homes(&self) -> Both<FxHashMap<Home, HomeFacts>> {
        let told = Both { old: &FxHashMap::default(), new: &self.answers.of_leaves };
        self.graphs.each_ref().zip(self.pairs.atoms.each_ref()).zip(told).map(
            |((graph, atoms), told)| {
                let mut facts = FxHashMap::default();
                for memory in 0..graph.memories.len() as u32 {
                    for home in graph.outwards(graph.home_of_memory(memory)) {
                        let rows = || graph.targets(home).filter_map(|it| told.get(&it.leaf));
                        let is_afresh =
                            |leaf| told.get(&leaf).is_some_and(|it| it.answer == Answer::Afresh);
                        facts.entry(home).or_insert_with(|| HomeFacts {
                            atom: graph.targets(home).find_map(|it| atoms[it.leaf]),
                            is_named: rows().next().is_some(),
                            is_afresh: rows().next().is_some()
                                && graph.first_targets(home).all(|it| is_afresh(it.leaf)),
                        });
                    }
                }
                facts
            },
        )
    }

    pub fn old_home(&self, home: Home) -> HomeFacts {
        self.homes.old[&home]
    }

    pub fn new_home(&self, home: Home) -> HomeFacts {
        self.homes.new[&home]
    }

    pub fn old_class(&self, memory: u32) -> Class {
        self.pairs.classes.old[self.graphs.old.leaf_of(memory)]
    }

    /// What a row says of the variable that a new memory remembers.
    pub fn answer_for(&self, memory: u32) -> Option<Answer> {
        self.answers.answer(self.graphs.new.remembered(memory)?.leaf)
    }

    /// Whether the user has said anything of a new memory, or of the variables that it serves.
    pub fn is_named(&self, memory: u32) -> bool {
        self.answer_for(memory).is_some()
            || self.answers.of_memories.contains_key(&memory)
            || self.new_home(self.graphs.new.home_of_memory(memory)).is_named
    }

    /// Whether a row says which old variable a new memory remembers or serves.
    pub fn is_named_as_old(&self, memory: u32) -> bool {
        let graph = &self.graphs.new;
        let mut names = graph.targets(graph.home_of_memory(memory)).chain(graph.remembered(memory));
        names.any(|it| matches!(self.answers.answer(it.leaf), Some(Answer::From(_))))
    }

    /// The calls whose names and arguments disagree, and of which the user has said nothing. A call is
    /// past dispute if each of its memories `is_certain`.
    pub fn disputed_calls(&self, is_certain: impl Fn(u32) -> bool) -> Vec<(u32, Question)> {
        let name =
            |graph: &Graph, call| graph.name_of(graph.home_of_call(call).expect("it is a call"));
        let (old, new) = (&self.graphs.old, &self.graphs.new);
        let doubted = (0..new.memories.len() as u32).filter(|&it| !is_certain(it));
        let doubted = doubted.flat_map(|it| new.outwards(new.home_of_memory(it)));
        let doubted = FxHashSet::from_iter(doubted.map(|home| home.instance));
        let question = |&Dispute { new: call, rival }: &Dispute| {
            let home = new.home_of_call(call).filter(|_| doubted.contains(&call))?;
            let is_open = |leaf| self.is_live.new[leaf] && !self.is_pinned[leaf];
            let is_open = new.variables_in(call).iter().any(|it| !it.is_input && is_open(it.leaf));
            let reason = match rival {
                Rival::Old(call) => Reason::ActsAs(name(old, call)),
                Rival::New(call) => Reason::ActedAs(name(new, call)),
            };
            let is_named = self.new_home(home).is_named || self.answers.instances[call].is_some();
            (is_open && !is_named).then(|| (call, Question { name: name(new, call), reason }))
        };
        self.disputes.iter().filter_map(question).collect()
    }

    /// Whether a variable of both models is computed from the others in another way.
    pub fn is_redefined(&self, leaf: Leaf) -> bool {
        let (atoms, classes) = (&self.pairs.atoms, &self.pairs.classes);
        self.pairs.variables[leaf].is_some_and(|old| {
            classes.new[definition(&self.graphs.new, &atoms.new, leaf)]
                != classes.old[definition(&self.graphs.old, &atoms.old, old)]
        })
    }

    /// The leaves that the operands of some new memories read, up to the first atoms and answers.
    pub fn under_pre(&self, memories: impl Iterator<Item = u32>) -> Numbered<bool> {
        let graph = &self.graphs.new;
        graph.upstream(memories.map(|memory| graph.memories[memory].of), |leaf| {
            self.pairs.atoms.new[leaf].is_none() && self.answers.answer(leaf).is_none()
        })
    }
}
