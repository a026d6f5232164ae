//! The properties' own memories where a stored state lacks them: after a new plan of the same model, and after a change
//! of model that a release up to 0.5.0 made. A later change stores them with the state that it carries.
//!
//! Such a history keeps the meaning that its release gave it. A property goes on if both models have it with the same
//! name and the very same form, in a call with the same path and the same state.

use crate::rule::{Leaf, Rule};
use crate::unfold::{Assert, Unfolded};
use crate::{Interpreter, Value};
use lustre::Model;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::{BTreeMap, VecDeque};
use std::mem::discriminant;
use trace::{Column, Kind};

/// A memory of the new model, and a memory of the old model.
type Pair = (usize, usize);

/// Making it reads both models, and using it is quick.
pub struct Inheritance(Vec<Heir>);

/// One instance.
struct Heir {
    own: Vec<Pair>,
    must_agree: Vec<Pair>,
}

impl Inheritance {
    /// Both models are [with their properties](Model::with_properties).
    pub fn new(model: &Model, old_model: &Model) -> Self {
        let (new, old) = rayon::join(|| Side::new(model), || Side::new(old_model));
        let mut earlier = FxHashMap::<_, VecDeque<_>>::default();
        old.properties().for_each(|(name, it)| earlier.entry(name).or_default().push_back(it));
        let mut by_instances = BTreeMap::<_, Vec<Pair>>::new();
        for (name, ours) in new.properties() {
            let Some(namesakes) = earlier.get_mut(&name) else { continue };
            let alike = namesakes.iter().enumerate().find_map(|(at, theirs)| {
                Some((
                    at,
                    theirs.instance,
                    pair_memories([&new, &old], [ours.holds, theirs.holds])?,
                ))
            });
            if let Some((at, theirs, pairs)) = alike {
                namesakes.remove(at);
                by_instances.entry((ours.instance, theirs)).or_default().extend(pairs);
            }
        }
        by_instances.retain(|_, own| !own.is_empty());
        Self(Vec::from_iter(by_instances.into_iter().filter_map(|((ours, theirs), own)| {
            let (ours, theirs) = (new.state_of_call(ours), old.state_of_call(theirs));
            (ours.len() == theirs.len())
                .then(|| Heir { own, must_agree: ours.into_iter().zip(theirs).collect() })
        })))
    }

    /// Both interpreters are before the same tick.
    pub fn pass(&self, old: &Interpreter, new: &mut Interpreter) {
        let (mut state, old): (Vec<Value>, _) = (new.state(), old.state());
        for Heir { own, must_agree } in &self.0 {
            if must_agree.iter().all(|&(ours, theirs)| state[ours].ok() == old[theirs].ok()) {
                let known = own.iter().filter(|it| old[it.1].is_ok());
                known.for_each(|&(ours, theirs)| state[ours] = old[theirs]);
            }
        }
        new.set_state(&state);
    }
}

impl Interpreter {
    /// Takes over what it can of the properties' own memories from `old`, which is before the same tick.
    pub fn inherit_history(&mut self, model: &Model, (old, old_model): (&Interpreter, &Model)) {
        if self.lacks_history() {
            Inheritance::new(model, old_model).pass(old, self);
        }
    }
}

struct Side<'a> {
    model: &'a Model,
    all: Unfolded,
    paths: Vec<String>,
    /// The leaves of the model that runs which a property may read: variables and clocks.
    observed: FxHashMap<Leaf, Column>,
}

impl<'a> Side<'a> {
    fn new(model: &'a Model) -> Self {
        let (all, mut observed) = (Unfolded::with_distinct_variables(model), FxHashMap::default());
        for owner in FxHashSet::from_iter(all.asserts.iter().map(|it| it.instance)) {
            let instance = &all.instances[owner as usize];
            for (&first, var) in instance.vars.iter().zip(&model.nodes[instance.node as usize].vars)
            {
                observed.extend((first..).zip(var.columns()));
            }
            let clocks = [instance.clocks.active, instance.clocks.reset].into_iter().flatten();
            observed
                .extend(clocks.map(|it| (it, Column { name: String::new(), kind: Kind::Bool })));
        }
        Self { model, all, paths: model.instances(), observed }
    }

    /// Each with its instance's path and its name.
    fn properties(&self) -> impl Iterator<Item = ([&str; 2], &Assert)> {
        self.all.asserts.iter().filter_map(|it| {
            let name = &self.model.properties.written.get(&it.span)?.name;
            Some(([self.paths[it.instance as usize].as_str(), name.as_str()], it))
        })
    }

    /// The running memories of a call and of its callees. The main node is no call.
    fn state_of_call(&self, instance: u32) -> Vec<usize> {
        let is_within = |&memory: &usize| {
            let caller = |&it: &u32| Some(self.all.instances[it as usize].call?.instance);
            let home = self.all.memories[memory].place.instance;
            instance > 0 && std::iter::successors(Some(home), caller).any(|it| it == instance)
        };
        let later = self.all.instances[instance as usize].first_memory..self.all.memories.len();
        later.take_while(is_within).filter(|&it| !self.is_own(it)).collect()
    }

    fn is_own(&self, memory: usize) -> bool {
        self.all.serves_properties(self.model, self.all.memories[memory].place)
    }
}

/// The own memories that a new leaf reads, each with its old memory, if an old leaf has the same form.
fn pair_memories([new, old]: [&Side; 2], leaves: [Leaf; 2]) -> Option<Vec<Pair>> {
    let (mut waiting, mut seen, mut pairs) = (vec![leaves], FxHashSet::default(), Vec::new());
    while let Some([ours, theirs]) = waiting.pop() {
        match (new.observed.get(&ours), old.observed.get(&theirs)) {
            (Some(a), Some(b)) if a.name == b.name && have_same_bits(&a.kind, &b.kind) => continue,
            (None, None) => {}
            _ => return None,
        }
        match (&new.all.rules[ours as usize], &old.all.rules[theirs as usize]) {
            (&Rule::Memory(a), &Rule::Memory(b)) => {
                pairs.extend(Some((a as usize, b as usize)).filter(|it| new.is_own(it.0)))
            }
            (a, b) if a.without_operands() == b.without_operands() => {}
            _ => return None,
        }
        let reads = new.all.reads(ours).iter().zip(old.all.reads(theirs));
        waiting.extend(reads.map(|(&a, &b)| [a, b]).filter(|&it| seen.insert(it)));
    }
    Some(pairs)
}

/// Whether a value that both kinds have is written alike in both.
fn have_same_bits(a: &Kind, b: &Kind) -> bool {
    match (a, b) {
        (Kind::Enum(a), Kind::Enum(b)) => a.iter().zip(b.iter()).all(|(a, b)| a == b),
        _ => discriminant(a) == discriminant(b),
    }
}
