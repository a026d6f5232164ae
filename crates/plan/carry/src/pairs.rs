//! The *counterpart* of each new call, variable and memory: what stands in its place in the old model.
//!
//! A counterpart proves nothing. It chooses among old memories that are all proved equal to a new memory, and
//! it is what the draft suggests for edited state.

use crate::classes::{Class, atoms, classes, digest};
use crate::homes::Home;
use crate::names::{Side, spelling};
use crate::numbered::{Both, Lists, Numbered};
use reference::rule::Leaf;
use rustc_hash::{FxHashMap, FxHashSet};
use std::hash::Hash;

pub struct Pairs {
    /// By new leaf.
    pub variables: Numbered<Option<Leaf>>,
    pub memories: Numbered<Option<u32>>,
    pub instances: Numbered<Option<u32>>,
    /// Leaves share one of these classes if they are the same function of the main node's variables.
    pub forms: Both<Numbered<Class>>,
}

impl Pairs {
    /// `renamed` has the old leaf of each input or stream that a row renames.
    pub fn new(sides: Both<&Side>, renamed: &FxHashMap<Leaf, Leaf>) -> Self {
        let graphs = sides.map(|it| &it.graph);
        let mut variables = Numbered::new(sides.new.rules.len(), None);
        pair_variables(sides, Both { old: 0, new: 0 }, &mut variables);
        renamed.iter().for_each(|(&new, &old)| variables[new] = Some(old));
        let named = variables.numbered().filter_map(|(new, old)| Some((new, (*old)?)));
        let forms = classes(graphs, atoms(graphs, named).each_ref(), None);

        let calls = sides.map(|side| {
            let call = |it: u32| Some((side.instances[it].call?.instance, it));
            Lists::new(side.instances.len(), (0..side.instances.len() as u32).filter_map(call))
        });
        let own = sides.map(|side| {
            let all = side.all_memories().map(|it| (side.memories[it].place.instance, it));
            Lists::new(side.instances.len(), all)
        });
        let mut memories = Numbered::new(sides.new.memories.len(), None);
        let mut instances = Numbered::new(sides.new.instances.len(), None);
        let mut waiting = vec![Both { old: 0, new: 0 }];
        while let Some(pair) = waiting.pop() {
            instances[pair.new] = Some(pair.old);
            if pair.new != 0 {
                pair_variables(sides, pair, &mut variables);
            }
            let own = own.each_ref().zip(pair).map(|(all, instance)| &all[instance]);
            pair_memories(sides, own).into_iter().for_each(|it| memories[it.new] = Some(it.old));
            let calls = calls.each_ref().zip(pair).map(|(all, instance)| &all[instance]);
            waiting.extend(pair_calls(sides.zip(forms.each_ref()), calls));
        }
        // Any `pre x` stands for each other `pre x`.
        for state in sides.new.states.iter() {
            let old = state.variable.and_then(|it| sides.old.variable(variables[it]?));
            let Some(old) = old.and_then(|it| sides.old.state_named(&it.path)) else { continue };
            for &memory in &state.memories {
                let paired = memories[memory].filter(|&it| sides.old.state_of[it] == old);
                memories[memory] = paired.or(sides.old.states[old].memories.first().copied());
            }
        }
        Self { variables, memories, instances, forms }
    }
}

fn pair_variables(sides: Both<&Side>, instances: Both<u32>, pairs: &mut Numbered<Option<Leaf>>) {
    let all = sides.zip(instances).map(|(side, instance)| side.variables_in(instance));
    let old = FxHashMap::from_iter(all.old.iter().map(|it| (it.split_path().1, it.leaf)));
    all.new.iter().for_each(|it| pairs[it.leaf] = old.get(it.split_path().1).copied());
}

fn home_name(side: &Side, home: Home) -> &str {
    side.targets(home).next().map_or("", |it| it.split_path().1)
}

/// Calls of one node in one home are told apart by their arguments, or by any one argument, and last by order.
fn pair_calls(sides: Both<(&Side, &Numbered<Class>)>, calls: Both<&[u32]>) -> Vec<Both<u32>> {
    pair_by_keys(sides.zip(calls).map(|((side, forms), calls)| {
        Vec::from_iter(calls.iter().map(|&call| {
            let place = side.instances[call].call.expect("it is a call");
            let inputs = side.variables_in(call).iter().filter(|it| it.is_input);
            let known = side.parameters[side.instances[call].node].iter();
            let arguments = (inputs.map(|it| digest([(it.split_path().1, forms[it.leaf])])))
                .chain(known.map(|(it, bits)| digest([(&it.name, it.kind.format(*bits))])));
            let mut hints = Vec::from_iter(arguments);
            hints.splice(0..0, [digest(&hints), digest([side.text(place)])]);
            hints.truncate(MAX_HINTS);
            let key = digest([home_name(side, side.home(place)), &side.node(call).name]);
            Keyed { item: call, key, hints }
        }))
    }))
}

/// The `pre`s of variables pair by those. The others of one home are told apart by their text.
fn pair_memories(sides: Both<&Side>, memories: Both<&[u32]>) -> Vec<Both<u32>> {
    pair_by_keys(sides.zip(memories).map(|(side, memories)| {
        Vec::from_iter(memories.iter().map(|&memory| {
            let it = &side.memories[memory];
            let variable = side.remembered(memory).map(|it| it.split_path().1);
            let sort = (side.is_arrow(memory), side.is_hold(memory));
            let kind = std::mem::discriminant(&side.memory_kinds[memory]);
            let home = home_name(side, side.home_of_memory(memory));
            let hints = vec![digest([(spelling(side, memory), side.text(it.place), it.position)])];
            Keyed { item: memory, key: digest([(home, variable, sort, kind)]), hints }
        }))
    }))
}

/// A call with more arguments is told apart only by the first of them.
const MAX_HINTS: usize = 16;

struct Keyed {
    item: u32,
    key: u128,
    hints: Vec<u128>,
}

/// Pairs items that have the same key: first those that a hint singles out, and then the rest in order.
fn pair_by_keys(mut open: Both<Vec<Keyed>>) -> Vec<Both<u32>> {
    let mut pairs = Vec::new();
    for hint in 0..MAX_HINTS {
        let keyed = open.each_ref().map(|all| {
            sole(all.iter().filter_map(|it| Some(((it.key, *it.hints.get(hint)?), it.item))))
        });
        let found = keyed
            .new
            .iter()
            .filter_map(|(key, &new)| Some(Both { old: (*keyed.old.get(key)?)?, new: new? }));
        let taken: (FxHashSet<_>, FxHashSet<_>) = found.clone().map(|it| (it.old, it.new)).unzip();
        pairs.extend(found);
        open.old.retain(|it| !taken.0.contains(&it.item));
        open.new.retain(|it| !taken.1.contains(&it.item));
    }
    let mut left = FxHashMap::<_, Vec<_>>::default();
    open.old.iter().rev().for_each(|it| left.entry(it.key).or_default().push(it.item));
    let next = |it: &Keyed| Some(Both { old: left.get_mut(&it.key)?.pop()?, new: it.item });
    pairs.extend(open.new.iter().filter_map(next));
    pairs
}

/// For each key, its value unless it has several.
pub fn sole<K: Hash + Eq>(entries: impl Iterator<Item = (K, u32)>) -> FxHashMap<K, Option<u32>> {
    let mut all = FxHashMap::default();
    for (key, value) in entries {
        all.entry(key).or_insert(Some(value)).take_if(|other| *other != value);
    }
    all
}
