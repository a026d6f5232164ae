//! Which memories go over with no row.
//!
//! Give a new memory the value of an old memory of its [class](crate::classes), and do the same for all that it
//! depends on. The two then have the same value at every later tick, on any inputs. Only inputs are atoms here,
//! so no other name is trusted.
//!
//! A proof does not say that the engineer meant the same state: a new timer may count just as an old timer does.
//! So state that has no counterpart, or another counterpart, also needs every stream that reads it to be unchanged.

use crate::classes::{Class, atoms, classes, digest};
use crate::names::Side;
use crate::numbered::{Both, Numbered};
use crate::pairs::Pairs;
use crate::values::Present;
use reference::Value;
use reference::rule::Leaf;
use rustc_hash::{FxHashMap, FxHashSet};
use std::mem::discriminant;

pub struct Proof {
    pub classes: Both<Numbered<Class>>,
    /// For each new memory, an old memory of its class.
    pub twins: Numbered<Option<u32>>,
    /// That memory, for each new memory that needs no row.
    pub proved: Numbered<Option<u32>>,
    /// For each new stream, the position of its counterpart, or else of a dropped stream of its class.
    pub streams: Vec<Option<usize>>,
    /// Whether a leaf feeds a stream that is new, dropped or changed.
    pub feeds_change: Both<Numbered<bool>>,
}

impl Proof {
    /// `present` has the old memories' values, and those at one tick if its groups are [apart](crate::Apart).
    /// `is_overruled` says whether a row, or a type that is too narrow, keeps a new memory from taking an old memory's value.
    pub fn new(
        sides: Both<&Side>,
        pairs: &Pairs,
        present: (&Present, Option<&Numbered<Value>>),
        is_overruled: impl Fn(u32, u32) -> bool,
    ) -> Self {
        let (classes, twins) = find_twins(sides, pairs, present);
        let streams = pair_streams(sides, pairs, classes.each_ref());
        let mut changed = sides.map(|it| FxHashSet::from_iter(it.outputs.iter().copied()));
        for (new, old) in sides.new.outputs.iter().zip(&streams) {
            let old = old.map(|it| sides.old.outputs[it]);
            if let Some(old) = old.filter(|&it| classes.old[it] == classes.new[*new]) {
                changed.old.remove(&old);
                changed.new.remove(new);
            }
        }
        let feeds_change = sides.zip(changed).map(|(side, all)| side.upstream(all, |_| true));

        let new = sides.new;
        let needs_row = |&memory: &u32| {
            twins[memory].is_none_or(|twin| {
                let has_moved = pairs.memories[memory] != Some(twin);
                has_moved && feeds_change.new[new.leaf_of(memory)] || is_overruled(memory, twin)
            })
        };
        let is_unproved = depends_on(new, new.all_memories().filter(needs_row));
        let proved =
            twins.numbered().map(|(it, twin)| twin.filter(|_| !is_unproved[new.leaf_of(it)]));
        Self { proved: proved.collect(), classes, twins, streams, feeds_change }
    }
}

/// The leaves that depend on these memories, or on the `->` of any `pre` that does, since a row may restart that.
fn depends_on(side: &Side, memories: impl Iterator<Item = u32>) -> Numbered<bool> {
    let mut reached = Numbered::new(side.rules.len(), false);
    let mut waiting = Vec::from_iter(memories.map(|it| side.leaf_of(it)));
    while let Some(leaf) = waiting.pop() {
        if !std::mem::replace(&mut reached[leaf], true) {
            waiting.extend(side.readers(leaf));
            if let reference::rule::Rule::Memory(memory) = side.rules[leaf] {
                waiting.extend(side.arrow_of[memory].map(|it| side.leaf_of(it)));
            }
        }
    }
    reached
}

fn find_twins(
    sides: Both<&Side>,
    pairs: &Pairs,
    present: (&Present, Option<&Numbered<Value>>),
) -> (Both<Numbered<Class>>, Numbered<Option<u32>>) {
    let (Both { old, new }, graphs) = (sides, sides.map(|it| &it.graph));
    let mut inputs = Vec::from_iter((0..new.input_count).filter_map(|input| {
        let source = pairs.variables[input].filter(|&it| it < old.input_count)?;
        let kinds = [&old.variables[source].kind, &new.variables[input].kind].map(discriminant);
        (kinds[0] == kinds[1]).then_some((input, source))
    }));
    inputs.sort_by_key(|&(input, source)| new.variables[input].path != old.variables[source].path);
    let atoms = atoms(graphs, inputs.into_iter());
    let unmarked = classes(graphs, atoms.each_ref(), None);

    let marks = marks(old, &unmarked.old, present);
    let class_of = |classes: &Both<Numbered<Class>>, memory, twin| {
        (classes.old[old.leaf_of(twin)] == classes.new[new.leaf_of(memory)]).then_some(twin)
    };
    let in_place = |memory| class_of(&unmarked, memory, pairs.memories[memory]?);
    let mut twins = Numbered::from_iter(new.all_memories().map(in_place));
    if choose_twins(sides, &unmarked, &marks, &mut twins) {
        return (unmarked, twins);
    }

    // Memories of one class differ if they began with different values, at tick 0 or at an earlier change.
    // That parts all that reads them.
    let initial =
        sides.map(|side| Numbered::from_iter(side.memories.iter().map(|it| it.initial.into())));
    choose_twins(
        sides,
        &classes(graphs, atoms.each_ref(), Some(initial.each_ref())),
        &marks,
        &mut twins,
    );
    let given = Numbered::from_iter(twins.iter().map(|twin| twin.map_or(0, |it| marks[it])));
    let marked = classes(graphs, atoms.each_ref(), Some(Both { old: &marks, new: &given }));
    let twins =
        twins.numbered().map(|(memory, twin)| class_of(&marked, memory, (*twin)?)).collect();
    (marked, twins)
}

/// For each old memory, a number that it shares with those of its class that have the same value at the same tick.
fn marks(
    old: &Side,
    classes: &Numbered<Class>,
    (present, level): (&Present, Option<&Numbered<Value>>),
) -> Numbered<u128> {
    let mut seen = FxHashMap::<_, Vec<_>>::default();
    let mark = |memory: u32| {
        let of = |values: &Numbered<Value>| {
            digest([values[memory].map(|it| old.memory_kinds[memory].format(it)).ok()])
        };
        let own = of(&present.memories);
        let Some(later) = level.map(of) else { return own };
        // Two of one group may differ now, and no longer at that later tick.
        let key = (classes[old.leaf_of(memory)], present.groups[memory as usize], later);
        let seen = seen.entry(key).or_default();
        let rank = seen.iter().position(|&it| it == own).unwrap_or(seen.len());
        seen.extend((rank == seen.len()).then_some(own));
        digest([later, rank as u128])
    };
    old.all_memories().map(mark).collect()
}

/// Gives each new memory that lacks a twin an old memory of its class, unless those that are left differ in their
/// `values`. Says whether the old memories of every class agree.
fn choose_twins(
    Both { old, new }: Both<&Side>,
    classes: &Both<Numbered<Class>>,
    values: &Numbered<u128>,
    twins: &mut Numbered<Option<u32>>,
) -> bool {
    let taken = FxHashSet::from_iter(twins.iter().flatten().copied());
    let mut members = FxHashMap::<Class, Vec<u32>>::default();
    old.all_memories()
        .for_each(|it| members.entry(classes.old[old.leaf_of(it)]).or_default().push(it));
    let agree = |all: &[u32]| all.iter().all(|&it| values[it] == values[all[0]]);
    let all_agree = members.values().all(|it| agree(it));
    members.retain(|_, all| {
        if !all.iter().all(|it| taken.contains(it)) {
            all.retain(|it| !taken.contains(it));
        }
        all.reverse();
        agree(all)
    });
    for memory in new.all_memories() {
        if let (None, Some(all)) =
            (twins[memory], members.get_mut(&classes.new[new.leaf_of(memory)]))
        {
            twins[memory] = if all.len() > 1 { all.pop() } else { Some(all[0]) };
        }
    }
    all_agree
}

fn pair_streams(
    sides: Both<&Side>,
    pairs: &Pairs,
    classes: Both<&Numbered<Class>>,
) -> Vec<Option<usize>> {
    let mut dropped =
        FxHashMap::<Leaf, usize>::from_iter(sides.old.outputs.iter().copied().zip(0..));
    let named = |&it: &Leaf| dropped.remove(&pairs.variables[it]?);
    let named = Vec::from_iter(sides.new.outputs.iter().map(named));
    let mut alike = FxHashMap::<_, Vec<_>>::default();
    for leaf in sides.old.outputs.iter().rev() {
        alike.entry(classes.old[*leaf]).or_default().extend(dropped.get(leaf).copied());
    }
    let stream = |(&new, old): (&Leaf, Option<usize>)| {
        old.or_else(|| alike.get_mut(&classes.new[new])?.pop())
    };
    sides.new.outputs.iter().zip(named).map(stream).collect()
}
