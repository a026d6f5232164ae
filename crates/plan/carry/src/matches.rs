//! Which old memories each new memory is.

use crate::answers::Answer;
use crate::classes::Class;
use crate::comparison::{Comparison, HomeFacts};
use crate::graph::Graph;
use crate::guards::Guards;
use crate::numbered::{Both, Numbered};
use crate::pairs::sole;
use crate::{Question, Reason};
use reference::rule::Leaf;
use rustc_hash::{FxHashMap, FxHashSet};

/// A position in [`Matches::groups`].
pub type Group = u32;

pub struct Matches {
    /// Old memories that are alike. They hold one value, unless an earlier change began one afresh.
    pub groups: Numbered<Vec<u32>>,
    pub of_new: Numbered<Option<Match>>,
}

#[derive(Clone, Copy)]
pub struct Match {
    pub group: Group,
    pub key: Key,
}

/// What two memories may have in common, from the strongest evidence down.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Key {
    /// The instance, and the class of the operand. The instance's clock may have changed.
    InCall { instance: u32, operand: Class, role: Option<Role>, home: Option<Leaf> },
    /// The class of the memory itself, which covers its operand and its clock.
    Anywhere { class: Class, role: Option<Role> },
    /// The same without any regard to names.
    Behaviour { class: Class, role: Option<Role> },
    /// The output that a `condact` holds, whatever its clock and its default.
    Held(Leaf),
    /// The operand, under any clock. Only the user's word pairs memories so.
    Operand(Class),
    /// The home, and the operand apart from numbers and truth values.
    Loose { instance: u32, home: Leaf, operand: Class },
}

impl Matches {
    pub fn new(both: &Comparison) -> Self {
        let (graphs, classes) = (both.graphs.each_ref(), &both.pairs.classes);
        let roles = graphs.zip(both.guards.each_ref()).zip(classes.each_ref()).map(roles);
        let sides =
            graphs.zip(classes.each_ref()).zip(both.behaviours.each_ref()).zip(roles.each_ref());
        let keys = |memory: u32, is_new: bool, instance: Option<u32>, home: HomeFacts| {
            let (((graph, classes), behaviours), roles) =
                if is_new { sides.new } else { sides.old };
            let role = Some(roles[memory]);
            let (leaf, operand) = (graph.leaf_of(memory), classes[graph.memories[memory].of]);
            // An arrow remembers `false`, and so may a `pre`.
            let operand = if graph.is_arrow(memory) { Class::MAX } else { operand };
            let in_call =
                |role, home| instance.map(|instance| Key::InCall { instance, operand, role, home });
            let atoms = if is_new { &both.pairs.atoms.new } else { &both.pairs.atoms.old };
            let held = graph.held_output(memory).and_then(|output| atoms[output]);
            let is_told = !is_new || matches!(both.answer_for(memory), Some(Answer::From(_)));
            [
                in_call(role, home.atom),
                in_call(role, None),
                Some(Key::Anywhere { class: classes[leaf], role }),
                in_call(None, None),
                Some(Key::Anywhere { class: classes[leaf], role: None }),
                Some(Key::Behaviour { class: behaviours[leaf], role }),
                Some(Key::Behaviour { class: behaviours[leaf], role: None }),
                held.map(Key::Held),
                (is_told && graph.is_clocked(graph.memories[memory].place.instance))
                    .then_some(Key::Operand(operand)),
            ]
        };

        let (mut groups, mut numbers) = (Numbered(Vec::<Vec<u32>>::new()), FxHashMap::default());
        // What no output reads may have been carried carelessly, so it joins no group of what one does.
        let is_live = |memory: u32| both.is_live.old[graphs.old.leaf_of(memory)];
        let (live, dead): (Vec<_>, Vec<_>) =
            graphs.old.memories.numbered().partition(|it| is_live(it.0));
        for (memory, it) in live.into_iter().chain(dead) {
            let home = both.old_home(graphs.old.home_of_memory(memory));
            for key in keys(memory, false, Some(it.place.instance), home).into_iter().flatten() {
                let group = *numbers.entry(key).or_insert_with(|| {
                    groups.push(Vec::new());
                    groups.len() as Group - 1
                });
                if groups[group]
                    .last()
                    .is_none_or(|&it| it != memory && is_live(it) == is_live(memory))
                {
                    groups[group].push(memory);
                }
            }
        }
        let of_new = graphs.new.memories.numbered().map(|(memory, it)| {
            // A new stream that counts ticks begins at zero, although the old model counted them too.
            let leaf = graphs.new.leaf_of(memory);
            (graphs.new.reads_input(leaf) || both.feeds_old[leaf] || graphs.new.is_arrow(memory))
                .then_some(())?;
            let home = both.new_home(graphs.new.home_of_memory(memory));
            let keys = keys(memory, true, both.pairs.instances[it.place.instance], home);
            let mut found = keys
                .into_iter()
                .flatten()
                .filter_map(|key| Some(Match { group: *numbers.get(&key)?, key }));
            let behaves_so = |it: &Match| {
                both.behaviours.old[graphs.old.leaf_of(groups[it.group][0])]
                    == both.behaviours.new[leaf]
            };
            let is_pinned = both.is_pinned[leaf] && !both.is_named(memory);
            is_pinned.then(|| found.clone().find(behaves_so)).flatten().or(found.next())
        });
        Self { of_new: of_new.collect(), groups }
    }

    /// For each new `pre` in which only a constant has changed, the dropped one that it replaces.
    pub fn loose(&self, both: &Comparison) -> FxHashMap<u32, (u32, Key)> {
        let (graphs, dropped) = (both.graphs.each_ref(), self.dropped(both));
        if dropped.is_empty() {
            return FxHashMap::default();
        }
        let classes = both.pairs.loose_classes(graphs);
        let old = sole(graphs.old.memories.numbered().filter_map(|(memory, it)| {
            let home = both.old_home(graphs.old.home_of_memory(memory)).atom?;
            let key = Key::Loose { instance: it.place.instance, home, operand: classes.old[it.of] };
            (!graphs.old.is_arrow(memory)).then_some((key, memory))
        }));
        let new = sole(graphs.new.memories.numbered().filter_map(|(memory, it)| {
            let home = both.new_home(graphs.new.home_of_memory(memory)).atom?;
            let instance = both.pairs.instances[it.place.instance]?;
            let key = Key::Loose { instance, home, operand: classes.new[it.of] };
            (!graphs.new.is_arrow(memory)).then_some((key, memory))
        }));
        let pairs =
            new.into_iter().filter_map(|(key, new)| Some((new?, ((*old.get(&key)?)?, key))));
        pairs.filter(|(_, (old, _))| dropped.binary_search(old).is_ok()).collect()
    }

    pub fn add(&mut self, new: u32, (old, key): (u32, Key)) -> Group {
        let group = self.groups.len() as Group;
        self.groups.push(vec![old]);
        self.of_new[new] = Some(Match { group, key });
        group
    }

    /// One of the old memories that a new one is.
    pub fn old(&self, memory: u32) -> Option<u32> {
        self.of_new[memory].map(|it| self.groups[it.group][0])
    }

    /// Whether a new memory takes the value that it would have if its model had always run.
    pub fn is_certain(&self, both: &Comparison, memory: u32) -> bool {
        self.behaviours(both, memory).is_some_and(|it| it.old == it.new)
    }

    fn behaviours(&self, both: &Comparison, memory: u32) -> Option<Both<Class>> {
        let sides = both.graphs.each_ref().zip(both.behaviours.each_ref());
        let memories = Both { old: self.old(memory)?, new: memory };
        Some(sides.zip(memories).map(|((graph, classes), memory)| classes[graph.leaf_of(memory)]))
    }

    /// The old `pre`s that may be lost: all but those of a constant, and those whose behaviour a new
    /// memory has. They ascend.
    pub fn at_risk(&self, both: &Comparison) -> Vec<u32> {
        let old = &both.graphs.old;
        let matched =
            (0..self.of_new.len() as u32).filter_map(|memory| self.behaviours(both, memory));
        let safe = FxHashSet::from_iter(matched.filter(|it| it.old == it.new).map(|it| it.old));
        let is_at_risk = |&memory: &u32| {
            !old.is_arrow(memory)
                && !old.is_constant(old.memories[memory].of)
                && !safe.contains(&both.behaviours.old[old.leaf_of(memory)])
        };
        (0..old.memories.len() as u32).filter(is_at_risk).collect()
    }

    /// Those of them that no new memory is, nor is like.
    pub fn dropped(&self, both: &Comparison) -> Vec<u32> {
        let taken = self.classes_taken(both, 0..self.of_new.len() as u32);
        let mut dropped = self.at_risk(both);
        dropped.retain(|&memory| !taken.contains(&both.old_class(memory)));
        dropped
    }

    /// The classes of the old memories that some new ones are.
    pub fn classes_taken(
        &self,
        both: &Comparison,
        new: impl Iterator<Item = u32>,
    ) -> FxHashSet<Class> {
        let groups =
            FxHashSet::from_iter(new.filter_map(|memory| Some(self.of_new[memory]?.group)));
        groups.into_iter().flat_map(|it| &self.groups[it]).map(|&old| both.old_class(old)).collect()
    }

    /// Memories that are one old memory by their names, while behaviour says otherwise. That is so
    /// when two names have changed places, and when a name has passed to another lock.
    pub fn disputed(&self, both: &Comparison) -> Vec<Question> {
        let graphs = both.graphs.each_ref();
        let by_names = self.of_new.numbered().filter_map(|(memory, it)| {
            (!matches!(it.as_ref()?.key, Key::Behaviour { .. }) && !graphs.new.is_arrow(memory))
                .then_some(())?;
            Some((memory, self.behaviours(both, memory)?))
        });
        let (settled, changed): (Vec<_>, Vec<_>) = by_names.partition(|(_, it)| it.old == it.new);
        let settled = FxHashSet::from_iter(settled.into_iter().map(|(_, it)| it.new));
        let unsettled = graphs.zip(both.behaviours.each_ref()).map(|(graph, classes)| {
            let all = (0..graph.memories.len() as u32).map(|it| (classes[graph.leaf_of(it)], it));
            FxHashMap::from_iter(all.filter(|(class, _)| !settled.contains(class)))
        });
        let question = |(memory, behaviour): (u32, Both<Class>)| {
            let reason =
                match (unsettled.old.get(&behaviour.new), unsettled.new.get(&behaviour.old)) {
                    (Some(&old), _) => Reason::ActsAs(graphs.old.name_of_memory(old)),
                    (_, new) => Reason::ActedAs(graphs.new.name_of_memory(*new?)),
                };
            Some(Question { name: graphs.new.name_of_memory(memory), reason })
        };
        let is_open =
            |&(it, _): &(u32, _)| both.is_live.new[graphs.new.leaf_of(it)] && !both.is_named(it);
        changed.into_iter().filter(is_open).filter_map(question).collect()
    }
}

/// What tells apart two memories of one class.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Role {
    /// The class of what a `->` gives.
    Gives(Class),
    Initial(u64),
}

fn roles(((graph, guards), classes): ((&Graph, &Guards), &Numbered<Class>)) -> Numbered<Role> {
    let mut roles = Numbered::from_iter(graph.memories.iter().map(|it| Role::Initial(it.initial)));
    for (leaf, guard) in guards.all() {
        if let Role::Initial(_) = roles[guard.arrow] {
            roles[guard.arrow] = Role::Gives(classes[leaf]);
        }
    }
    roles
}
