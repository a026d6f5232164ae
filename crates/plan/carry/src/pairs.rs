//! Which calls and variables of the new model are the old model's.
//!
//! The main nodes are a pair. In a pair of instances, variables pair by name, and calls of one node
//! that have state pair by the first of these that singles one out:
//!
//! 1. their home, and if that has several, their text or their being its whole value;
//! 2. their arguments;
//! 3. their home, and their arguments apart from numbers, truth values and clocks.
//!
//! Nothing pairs by its position.

use crate::answers::{Answer, Resolved};
use crate::classes::{Atoms, Class, Constants, classes, definition, digest};
use crate::graph::Graph;
use crate::numbered::{Both, Lists, Numbered};
use crate::rivals::{Dispute, Readers, Rival};
use reference::rule::Leaf;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;
use std::hash::Hash;
use std::sync::OnceLock;
use trace::Kind;

/// A call is looked for under this many leaves of its home.
const HOME_LEAVES: usize = 64;

pub struct Pairs {
    /// The old instance of each new one.
    pub instances: Numbered<Option<u32>>,
    /// The old leaf of each leaf of a new variable.
    pub variables: Numbered<Option<Leaf>>,
    /// Those variables, and the outputs of a call that does no more than define one.
    pub atoms: Both<Atoms>,
    /// With those atoms, and the clocks of paired calls.
    pub classes: Both<Numbered<Class>>,
    loose_classes: OnceLock<Both<Numbered<Class>>>,
}

/// The calls of one node in one pair of instances.
type Siblings = Both<Vec<u32>>;

impl Pairs {
    pub fn new(graphs: Both<&Graph>, answers: &Resolved) -> (Self, Vec<Dispute>) {
        let mut variables = Numbered::new(graphs.new.rules.len(), None);
        for (&leaf, told) in &answers.of_leaves {
            if let Answer::From(old) = told.answer {
                variables[leaf] = Some(old);
            }
        }
        let mut instances = answers.instances.clone();
        instances[0] = Some(0);
        let (calls, mut is_done) =
            (graphs.map(stateful_calls), Numbered::new(instances.len(), false));
        let (mut groups, mut positions) = (Vec::new(), FxHashMap::default());
        loop {
            // A caller comes before its callees.
            for new in 0..instances.len() as u32 {
                let Some(old) = instances[new].filter(|_| !is_done[new]) else { continue };
                is_done[new] = true;
                let both = graphs.zip(Both { old, new });
                let nodes = both.map(|(graph, instance)| graph.instances[instance].node);
                let all = both.map(|(graph, instance)| graph.variables_in(instance));
                let common = positions.entry((nodes.old, nodes.new)).or_insert_with(|| {
                    let old: FxHashMap<_, _> =
                        all.old.iter().map(|it| it.split_path().1).zip(0..).collect();
                    Vec::from_iter(all.new.iter().map(|it| old.get(it.split_path().1).copied()))
                });
                for (variable, position) in all.new.iter().zip(common) {
                    let namesake = position.map(|at: usize| all.old[at].leaf);
                    variables[variable.leaf] = variables[variable.leaf].or(namesake);
                }
                for siblings in
                    siblings(graphs, Both { old: &calls.old[old], new: &calls.new[new] })
                {
                    pair_by_homes(graphs, &siblings, &variables, &mut instances);
                    groups.push(siblings);
                }
            }
            let atoms = atoms(graphs, &variables);
            let classes = classes(
                graphs,
                with_clocks(graphs, &atoms, &instances).each_ref(),
                Constants::Compared,
            );
            let pairs =
                Self { instances, variables, atoms, classes, loose_classes: OnceLock::new() };
            // The outputs of a call that is paired now may be the arguments of the next.
            let by = |constants| {
                Vec::from_iter(
                    groups.iter().flat_map(|it| pairs.by_arguments(graphs, it, constants)),
                )
            };
            let found = Some(by(Constants::Compared)).filter(|found| !found.is_empty());
            let found = found.unwrap_or_else(|| by(Constants::Ignored));
            if found.is_empty() {
                let disputes = groups.iter().flat_map(|it| pairs.disputes(graphs, it)).collect();
                return (pairs, disputes);
            }
            Self { instances, variables, .. } = pairs;
            found.into_iter().for_each(|(new, old)| instances[new] = Some(old));
        }
    }

    /// As [`Self::classes`], but all numbers and truth values are alike.
    pub fn loose_classes(&self, graphs: Both<&Graph>) -> &Both<Numbered<Class>> {
        self.loose_classes.get_or_init(|| {
            let atoms = with_clocks(graphs, &self.atoms, &self.instances);
            classes(graphs, atoms.each_ref(), Constants::Ignored)
        })
    }

    /// New calls that have no partner yet, each with the old one that has its arguments.
    fn by_arguments(
        &self,
        graphs: Both<&Graph>,
        siblings: &Siblings,
        constants: Constants,
    ) -> Vec<(u32, u32)> {
        let taken = FxHashSet::from_iter(siblings.new.iter().filter_map(|&it| self.instances[it]));
        let is_open = |call: u32| self.instances[call].is_none();
        let is_all_taken = siblings.old.iter().all(|it| taken.contains(it));
        if !siblings.new.iter().any(|&it| is_open(it))
            || is_all_taken && constants == Constants::Ignored
        {
            return Vec::new();
        }
        let arguments = self.arguments(graphs, siblings, constants);
        let arguments =
            arguments.map(|all| Vec::from_iter(all.into_iter().map(|it| (digest(it.0), it.1))));
        let mut found = match constants {
            Constants::Compared => {
                let free = sole(arguments.old.iter().copied().filter(|it| !taken.contains(&it.1)));
                let all = sole(arguments.old.into_iter());
                let partner = |(key, call): (u128, u32)| {
                    // A second call like the first is one with it, unless it may only count ticks.
                    let twin = all.get(&key).filter(|_| graphs.new.has_varying_argument(call));
                    Some((call, (*free.get(&key).or(twin)?)?))
                };
                Vec::from_iter(arguments.new.into_iter().filter_map(partner))
            }
            // Of several calls that differ only in a number, none can stand in for another.
            Constants::Ignored => {
                let found = at_homes(graphs, arguments, &self.variables).into_iter();
                found.filter(|(_, old)| !taken.contains(old)).collect()
            }
        };
        found.retain(|&(new, _)| is_open(new));
        found
    }

    /// Each call, after a key for its clocks and one for each of its arguments that all the calls have.
    fn arguments(
        &self,
        graphs: Both<&Graph>,
        siblings: &Siblings,
        constants: Constants,
    ) -> Both<Vec<(Vec<u128>, u32)>> {
        let classes = match constants {
            Constants::Compared => &self.classes,
            Constants::Ignored => self.loose_classes(graphs),
        };
        let sides =
            graphs.zip(self.atoms.each_ref()).zip(classes.each_ref()).zip(siblings.each_ref());
        let calls = sides.map(|(((graph, atoms), classes), calls)| {
            Vec::from_iter(calls.iter().map(|&call| {
                let inputs = graph.variables_in(call).iter().take_while(|it| it.is_input);
                let passed = inputs
                    .map(|it| (it.split_path().1, Ok(classes[definition(graph, atoms, it.leaf)])));
                let known =
                    graph.parameters[graph.instances[call].node].iter().map(|(it, bits)| {
                        let counts =
                            constants == Constants::Compared || matches!(it.kind, Kind::Enum(_));
                        (&*it.name, Err(counts.then(|| it.kind.format(*bits))))
                    });
                let clocks = Some(graph.instances[call].clocks)
                    .filter(|_| constants == Constants::Compared)
                    .unwrap_or_default();
                let clocks = [clocks.active, clocks.reset]
                    .map(|it| it.map(|leaf| classes[definition(graph, atoms, leaf)]));
                (call, clocks, BTreeMap::from_iter(passed.chain(known)))
            }))
        });
        let mut counts: FxHashMap<&str, usize> = FxHashMap::default();
        let all = calls.old.iter().chain(&calls.new);
        all.clone()
            .flat_map(|it| it.2.keys())
            .for_each(|name| *counts.entry(name).or_default() += 1);
        let count = all.count();
        calls.each_ref().map(|calls| {
            Vec::from_iter(calls.iter().map(|(call, clocks, arguments)| {
                let common = arguments.iter().filter(|(name, _)| counts[*name] == count);
                let clocks = clocks.iter().enumerate().filter(|it| it.1.is_some());
                let keys = clocks.map(|it| digest([it])).chain(common.map(|it| digest([it])));
                (keys.collect(), *call)
            }))
        })
    }

    /// A call may have other arguments than its partner, unless they have moved between calls.
    fn disputes(&self, graphs: Both<&Graph>, siblings: &Siblings) -> Vec<Dispute> {
        let arguments = self.arguments(graphs, siblings, Constants::Compared);
        let numbers = FxHashMap::from_iter(siblings.old.iter().copied().zip(0..));
        let partner = |&call: &u32| numbers.get(&self.instances[call]?).copied();
        let mut partners = Numbered::from_iter(siblings.new.iter().map(partner));
        let sources = arguments.map(|calls| {
            Numbered::from_iter(calls.into_iter().map(|(mut keys, _)| {
                keys.push(digest(&keys));
                keys.sort_unstable();
                keys
            }))
        });
        // A second call like an old one has taken its arguments, if the first now has others.
        let is_changed = |new: u32, old: u32| sources.new[new] != sources.old[old];
        let changed =
            partners.numbered().filter_map(|(new, old)| old.filter(|&it| is_changed(new, it)));
        let changed = FxHashSet::from_iter(changed);
        for (new, partner) in (0..).zip(partners.iter_mut()) {
            partner.take_if(|old| changed.contains(old) && !is_changed(new, *old));
        }
        let of_calls = |Dispute { new, rival }| Dispute {
            new: siblings.new[new as usize],
            rival: match rival {
                Rival::Old(it) => Rival::Old(siblings.old[it as usize]),
                Rival::New(it) => Rival::New(siblings.new[it as usize]),
            },
        };
        let moved = Readers { sources, partners: &partners, overlap: false }
            .disputes(|_| true)
            .into_iter()
            .map(of_calls);
        moved.chain(self.wrappers(graphs, siblings)).chain(self.fed(graphs.new, siblings)).collect()
    }

    /// Calls that now read a new call of their own node, which may be the old one with other arguments.
    fn fed(&self, graph: &Graph, siblings: &Siblings) -> Vec<Dispute> {
        let (paired, added): (FxHashSet<u32>, FxHashSet<u32>) =
            siblings.new.iter().partition(|&&it| self.instances[it].is_some());
        let added_at =
            |leaf| graph.variable(leaf).map(|it| it.instance).filter(|it| added.contains(it));
        let dispute = |&new: &u32| {
            let inputs = graph.variables_in(new).iter().filter(|it| it.is_input);
            let arguments = inputs.flat_map(|it| graph.reads(it.leaf)).copied().collect();
            let end = |leaf| added_at(leaf).map(|_| leaf).or(self.atoms.new[leaf].map(|_| leaf));
            let rival = graph.reach(arguments, end).atoms.into_iter().find_map(added_at)?;
            Some(Dispute { new, rival: Rival::New(rival) })
        };
        paired.iter().filter(|_| !added.is_empty()).filter_map(dispute).collect()
    }

    /// New calls that are the whole value of an equation, as an old one was that is now another call.
    fn wrappers(&self, graphs: Both<&Graph>, siblings: &Siblings) -> Vec<Dispute> {
        let heirs = siblings.new.iter().filter_map(|&new| Some((self.instances[new]?, new)));
        let heirs = FxHashMap::from_iter(heirs);
        let whole = graphs.zip(siblings.each_ref()).map(|(graph, calls)| {
            Vec::from_iter(calls.iter().filter(|&&it| graph.is_whole_value(it)).map(|&it| (0, it)))
        });
        let dispute = |(new, old): (u32, u32)| {
            let rival = Rival::New(*heirs.get(&old)?);
            self.instances[new].is_none().then_some(Dispute { new, rival })
        };
        at_homes(graphs, whole, &self.variables).into_iter().filter_map(dispute).collect()
    }
}

/// For each instance, its calls that have state.
fn stateful_calls(graph: &Graph) -> Lists<u32> {
    let offsets = graph.model.memory_offsets();
    let calls = (0..graph.instances.len() as u32).filter_map(|call| {
        let instance = &graph.instances[call];
        (offsets[instance.node as usize].last() > Some(&0))
            .then_some((instance.call?.instance, call))
    });
    Lists::new(graph.instances.len(), calls)
}

/// The calls of each node that both instances call.
fn siblings(graphs: Both<&Graph>, calls: Both<&[u32]>) -> impl Iterator<Item = Siblings> {
    let mut by_node: BTreeMap<&str, Siblings> = BTreeMap::new();
    for &call in calls.old {
        by_node.entry(&graphs.old.node(call).name).or_default().old.push(call);
    }
    for &call in calls.new {
        by_node.entry(&graphs.new.node(call).name).or_default().new.push(call);
    }
    by_node.into_values().filter(|it| !it.old.is_empty() && !it.new.is_empty())
}

fn pair_by_homes(
    graphs: Both<&Graph>,
    siblings: &Siblings,
    variables: &Numbered<Option<Leaf>>,
    instances: &mut Numbered<Option<u32>>,
) {
    let keys: [fn(&Graph, u32) -> Option<u128>; 3] = [
        |_, _| Some(0),
        |graph, call| Some(digest([graph.text(graph.instances[call].call?)])),
        |graph, call| graph.is_whole_value(call).then_some(0),
    ];
    for key in keys {
        if siblings.new.iter().all(|&call| instances[call].is_some()) {
            return;
        }
        let taken = FxHashSet::from_iter(siblings.new.iter().filter_map(|&call| instances[call]));
        let keyed = graphs.zip(siblings.each_ref()).map(|(graph, calls)| {
            Vec::from_iter(calls.iter().filter_map(|&call| Some((key(graph, call)?, call))))
        });
        for (new, old) in at_homes(graphs, keyed, variables) {
            instances[new] = instances[new].or(Some(old).filter(|old| !taken.contains(old)));
        }
    }
}

/// Each new call with the old one, if the two are alone with their key at some leaf of their homes,
/// and no other leaf says otherwise.
fn at_homes(
    graphs: Both<&Graph>,
    calls: Both<Vec<(u128, u32)>>,
    variables: &Numbered<Option<Leaf>>,
) -> Vec<(u32, u32)> {
    let residents = graphs.zip(calls).map(|(graph, calls)| {
        sole(calls.into_iter().flat_map(|(key, call)| {
            let home = graph.home_of_call(call).expect("it is not the main node");
            graph.targets(home).take(HOME_LEAVES).map(move |it| ((key, it.leaf), call))
        }))
    });
    let votes = residents.new.iter().filter_map(|(&(key, leaf), &new)| {
        Some((new?, (*residents.old.get(&(key, variables[leaf]?))?)?))
    });
    sole(votes).into_iter().filter_map(|(new, old)| Some((new, old?))).collect()
}

/// For each key, its value unless it has several.
pub fn sole<K: Hash + Eq>(entries: impl Iterator<Item = (K, u32)>) -> FxHashMap<K, Option<u32>> {
    let mut all = FxHashMap::default();
    for (key, value) in entries {
        all.entry(key).or_insert(Some(value)).take_if(|other| *other != value);
    }
    all
}

fn atoms(graphs: Both<&Graph>, variables: &Numbered<Option<Leaf>>) -> Both<Atoms> {
    let mut atoms =
        Both { old: Numbered::new(graphs.old.rules.len(), None), new: variables.clone() };
    variables.iter().flatten().for_each(|&old| atoms.old[old] = Some(old));
    for variable in graphs.old.variables.iter() {
        if let Some((atom, output)) =
            atoms.old[variable.leaf].zip(graphs.old.defining_output(variable))
        {
            atoms.old[output].get_or_insert(atom);
        }
    }
    let was_lock = |atom: Leaf| {
        graphs.old.reads_itself(atom, |it| atoms.old[it].is_none_or(|it| it == atom))
            || graphs
                .old
                .copied(atom)
                .any(|it| atoms.old[it] == Some(atom) && is_lock(graphs.old, it))
    };
    for variable in graphs.new.variables.iter() {
        let Some(atom) = atoms.new[variable.leaf] else { continue };
        // A new lock has no past, although the variable that it now defines has one.
        if let Some(output) = graphs.new.defining_output(variable)
            && atoms.new[output].is_none()
            && (!is_lock(graphs.new, output) || was_lock(atom))
        {
            atoms.new[output] = Some(atom);
        }
    }
    atoms
}

/// Whether an output of a call reads its own past within that call.
fn is_lock(graph: &Graph, output: Leaf) -> bool {
    let call = graph.variable(output).map(|it| it.instance);
    graph.reads_itself(output, |leaf| {
        graph.variable(leaf).is_none_or(|it| !it.is_input || Some(it.instance) != call)
    })
}

/// Adds the clocks that paired calls have of their own, so that what is in a call is not changed by an
/// edit to when it runs or restarts.
fn with_clocks(
    graphs: Both<&Graph>,
    atoms: &Both<Atoms>,
    instances: &Numbered<Option<u32>>,
) -> Both<Atoms> {
    let mut atoms = atoms.clone();
    for (new, old) in instances.numbered().filter_map(|(new, old)| Some((new, (*old)?))) {
        let own = graphs.zip(Both { old, new }).map(|(graph, call)| {
            let [ours, callers] = [Some(call), graph.instances[call].call.map(|it| it.instance)]
                .map(|it| it.map(|it| graph.instances[it].clocks).unwrap_or_default());
            [
                ours.active.filter(|_| ours.active != callers.active),
                ours.reset.filter(|_| ours.reset != callers.reset),
            ]
        });
        for (old, new) in own.old.into_iter().zip(own.new).filter_map(|(old, new)| old.zip(new)) {
            (atoms.old[old], atoms.new[new]) = (Some(old), Some(old));
        }
    }
    atoms
}
