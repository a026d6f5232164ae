//! Which variables of a call go on under other names, so that no property takes another variable's past for theirs.

use crate::graph::Variable;
use crate::mapping::{Mapping, Source};
use crate::numbered::{Both, Numbered};
use rustc_hash::{FxHashMap, FxHashSet};

/// It goes by the variables' paths.
#[derive(Default)]
pub struct Renamed<'a> {
    /// For a new variable, the name of the old one whose state it has. None if it only computes what old ones of
    /// other names did, which its equation then shows.
    new: FxHashMap<&'a str, Option<&'a str>>,
    /// The old variables that go on as those.
    old: FxHashSet<&'a str>,
}

impl<'a> Renamed<'a> {
    /// `calls` has the [earlier call](Mapping::earlier_calls) of each new call.
    pub fn new(
        mapping: &'a Mapping,
        sources: &Numbered<Source>,
        calls: &Numbered<Option<u32>>,
    ) -> Self {
        let (Both { old, new }, classes) = (&mapping.sides, &mapping.proof.classes);
        let mut by_state = FxHashMap::default();
        for (memory, &source) in sources.numbered() {
            let Source::Memory(was) = source else { continue };
            by_state.extend(new.remembered(memory).map(|it| it.leaf).zip(old.remembered(was)));
        }
        let mut renamed = Self::default();
        for (now, was) in calls.numbered().filter_map(|(now, was)| Some((now, (*was)?))) {
            let own = || old.variables_in(was).iter().filter(|it| !it.is_input);
            let by_name = FxHashMap::from_iter(own().map(|it| (name(it), it)));
            let by_call = FxHashMap::from_iter(own().filter_map(|it| {
                let output = old.variable(old.output_behind(it)?)?;
                Some(((output.instance, name(output)), it))
            }));
            let mut by_class = FxHashMap::<_, Vec<_>>::default();
            own().for_each(|it| by_class.entry(classes.old[it.leaf]).or_default().push(it));

            let (mut staying, mut moving) = (FxHashSet::default(), Vec::new());
            for it in new.variables_in(now).iter().filter(|it| !it.is_input) {
                let of_call = || {
                    let output = new.variable(new.output_behind(it)?)?;
                    by_call.get(&(calls[output.instance]?, name(output)))
                };
                let holder =
                    by_state.get(&it.leaf).filter(|it| it.instance == was).or_else(of_call);
                let class = classes.new[it.leaf];
                let is_same = by_name.get(name(it)).is_some_and(|it| classes.old[it.leaf] == class);
                match holder {
                    Some(&holder)
                        if name(holder) != name(it)
                            && !(is_same && classes.old[holder.leaf] == class) =>
                    {
                        moving.push((it, Some(name(holder)), vec![holder]))
                    }
                    // A stream is what its name says, whatever it computes.
                    None if !is_same && !new.is_output(it.leaf) => {
                        moving.extend(by_class.get(&class).map(|alike| (it, None, alike.clone())))
                    }
                    _ => _ = staying.insert(name(it)),
                }
            }
            for (it, holder, mut earlier) in moving {
                earlier.retain(|it| !staying.contains(name(it)));
                if !earlier.is_empty() {
                    renamed.new.insert(&it.path, holder);
                    renamed.old.extend(earlier.iter().map(|it| &*it.path));
                }
            }
        }
        renamed
    }

    /// The old variable that a new one is, among those of the earlier call, which are given by their names.
    pub fn earlier<'v>(
        &self,
        it: &Variable,
        by_name: &FxHashMap<&str, &'v Variable>,
    ) -> Option<&'v Variable> {
        match self.new.get(&*it.path) {
            Some(holder) => by_name.get((*holder)?).copied(),
            None => by_name.get(name(it)).copied().filter(|it| !self.old.contains(&*it.path)),
        }
    }
}

fn name(variable: &Variable) -> &str {
    variable.split_path().1
}
