//! Which call of the old model goes on as each call of the new model, so that its properties speak of one history.
//!
//! It is the call whose state the rows give it. Without such rows it is the call that is proved to get the same
//! arguments, and last the call that stands in its place, unless that has gone on elsewhere.

use crate::classes::{Class, digest};
use crate::graph::Graph;
use crate::mapping::{Mapping, Source};
use crate::numbered::{Both, Numbered};
use crate::pairs::sole;
use rustc_hash::FxHashSet;

impl Mapping {
    /// By new instance. The main node always goes on.
    pub fn earlier_calls(&self, sources: &Numbered<Source>) -> Numbered<Option<u32>> {
        let (Both { old, new }, classes) = (&self.sides, self.proof.classes.each_ref());
        let keys = self.sides.each_ref().zip(classes).map(|(side, classes)| keys(side, classes));
        let by_key =
            sole(keys.old.numbered().skip(1).flat_map(|(it, keys)| keys.map(|key| (key, it))));
        let by_path = sole((1..old.instances.len() as u32).map(|it| (old.path_of(it), it)));
        let told = self.calls_of_rows(sources);
        let by_rows = sole(told.iter().copied());

        let (mut earlier, mut unsure) = (Numbered(vec![Some(0)]), Vec::new());
        let mut taken = FxHashSet::default();
        for call in 1..new.instances.len() as u32 {
            let caller = new.caller(call).expect("it is a call");
            let counterpart =
                self.pairs.instances[call].filter(|&it| old.caller(it) == earlier[caller]);
            let in_place = counterpart.or_else(|| {
                let rest = new.path_of(call).strip_prefix(new.path_of(caller))?;
                *by_path.get(&*format!("{}{rest}", old.path_of(earlier[caller]?)))?
            });
            let proved = keys.new[call].iter().find_map(|key| {
                in_place.filter(|&it| keys.old[it].contains(key)).or_else(|| *by_key.get(key)?)
            });
            let kept = in_place.filter(|&it| told.contains(&(call, it)));
            let sure = kept.or_else(|| *by_rows.get(&call)?).or(proved);
            taken.extend(sure);
            unsure.extend(sure.is_none().then_some(call));
            earlier.push(sure.or(in_place));
        }
        for call in unsure {
            let has_caller = new.caller(call).is_some_and(|it| earlier[it].is_some());
            earlier[call].take_if(|it| !has_caller || taken.contains(it));
        }
        earlier
    }

    /// Each new call with an old call of its node, from which a row gives it or its callees some state.
    fn calls_of_rows(&self, sources: &Numbered<Source>) -> FxHashSet<(u32, u32)> {
        let (Both { old, new }, mut all) = (&self.sides, FxHashSet::default());
        let nodes = FxHashSet::from_iter(old.model.nodes.iter().map(|it| &it.name));
        for (memory, &source) in sources.numbered() {
            if let Source::Memory(was) = source
                && self.proof.proved[memory].is_none()
                && !new.is_arrow(memory)
            {
                let first = (new.memories[memory].place.instance, old.memories[was].place.instance);
                let callers = |it: &(u32, u32)| new.caller(it.0).zip(old.caller(it.1));
                all.extend(std::iter::successors(Some(first), callers).filter(|&(now, was)| {
                    let name = &new.node(now).name;
                    was > 0 && (*name == old.node(was).name || !nodes.contains(name))
                }));
            }
        }
        all
    }
}

/// Two keys for each instance. Both have its arguments and clocks. One also has its node's name, and the other its
/// results, in case the node is renamed.
fn keys(graph: &Graph, classes: &Numbered<Class>) -> Numbered<[u128; 2]> {
    Numbered::from_iter(graph.instances.numbered().map(|(call, instance)| {
        let (node, variables) = (graph.node(call), graph.variables_in(call));
        let [inputs, outputs] = [node.inputs(), node.outputs()].map(reference::unfold::width_of);
        let first =
            |count: u32| digest(variables[..count as usize].iter().map(|it| classes[it.leaf]));
        let clocks =
            [instance.clocks.active, instance.clocks.reset].map(|it| it.map(|it| classes[it]));
        let known =
            digest(graph.parameters[instance.node].iter().map(|(it, bits)| it.kind.format(*bits)));
        [
            digest([(clocks, known, first(inputs), &node.name)]),
            digest([(clocks, known, first(inputs + outputs))]),
        ]
    }))
}
