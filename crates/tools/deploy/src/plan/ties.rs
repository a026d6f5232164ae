//! What makes columns share a tick at run time, although no wire joins them (journal/what-shares-a-tick.md).

use crate::FieldSettings;
use std::collections::{BTreeMap, BTreeSet, HashMap};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Tie<'a> {
    /// A controller's inputs that drivers supply. No plan says which driver has which, so one may have all
    /// that are of one [part](FieldSettings::apart).
    Scan(u32, Option<u16>),
    /// A controller's inputs that links from one other controller supply.
    Links(u32, &'a str),
    /// A `valid` flag and its input.
    Flag(&'a str),
    /// The outputs that are linked from one controller to another.
    Trunk(&'a str, &'a str),
}

/// The sets of a plan's columns that each take their ticks together.
pub struct Ties<'a>(BTreeMap<Tie<'a>, BTreeSet<&'a str>>);

impl<'a> Ties<'a> {
    /// `inputs` has the name and the controller of each input.
    pub fn new(field: &'a FieldSettings, inputs: impl Iterator<Item = (&'a str, u32)>) -> Self {
        let mut ties = BTreeMap::<_, BTreeSet<_>>::new();
        for (name, controller) in inputs.filter(|it| field.is_field(it.0)) {
            let source = field.links.by_input.get(name).map(|it| &*it.output.controller);
            let driven = Tie::Scan(controller, field.apart.get(name).copied());
            let scan = source.map_or(driven, |it| Tie::Links(controller, it));
            ties.entry(scan).or_default().insert(name);
            if let Some(flag) = field.flag_of(name) {
                ties.entry(Tie::Flag(flag)).or_default().extend([name, flag]);
            }
        }
        for ([from, to], outputs) in field.links.trunks() {
            ties.insert(Tie::Trunk(from, to), outputs.into_keys().collect());
        }
        Self(ties)
    }

    pub fn sets(&self) -> impl Iterator<Item = &BTreeSet<&'a str>> {
        self.0.values()
    }

    /// Those of drivers' inputs.
    pub fn scans(&self) -> impl Iterator<Item = &BTreeSet<&'a str>> {
        self.0.iter().filter(|it| matches!(it.0, Tie::Scan(..))).map(|it| it.1)
    }

    /// Each set again, with the most ticks that each column can be ahead of the last of that set.
    pub fn with_leads(&self, field: &'a FieldSettings) -> Vec<Vec<(&'a str, u32)>> {
        let trunks = field.links.trunks();
        let lead = |tie: Tie, name| match tie {
            Tie::Trunk(from, to) => trunks[&[from, to]][name][1],
            _ => 0,
        };
        let set =
            |(&tie, set): (&Tie, &BTreeSet<_>)| set.iter().map(|&it| (it, lead(tie, it))).collect();
        self.0.iter().map(set).collect()
    }

    /// The sets that were not all within one set of the plan `before`, in which a column had its `former` name. Any
    /// other set is at one tick already, or else has several drivers and needs no common tick.
    pub fn since(self, before: &Ties, former: impl Fn(&'a str) -> &'a str) -> Vec<Vec<String>> {
        let mut of_column = HashMap::<_, Vec<_>>::new();
        for set in before.0.values() {
            set.iter().for_each(|&name| of_column.entry(name).or_default().push(set));
        }
        let is_new = |set: &BTreeSet<&'a str>| {
            let earlier = set.first().and_then(|it| of_column.get(former(it)));
            !earlier.into_iter().flatten().any(|old| set.iter().all(|it| old.contains(former(it))))
        };
        let sets = self.0.into_values().filter(|it| it.len() > 1 && is_new(it));
        sets.map(|set| set.into_iter().map(String::from).collect()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::links::{End, Link};

    fn new_ties(
        (before, then): (&FieldSettings, &[(&str, u32)]),
        (after, now): (&FieldSettings, &[(&str, u32)]),
    ) -> Vec<String> {
        let before = Ties::new(before, then.iter().copied());
        let former = |name| if name == "t_renamed" { "t_b" } else { name };
        let sets = Ties::new(after, now.iter().copied()).since(&before, former);
        sets.iter().map(|it| it.join(" ")).collect()
    }

    #[test]
    fn a_scan_is_new_if_it_gains_an_input_and_not_if_it_moves_or_an_input_is_renamed() {
        let field = FieldSettings { inputs: ["t_*".into()].into(), ..Default::default() };
        let then = [("t_a", 0), ("t_b", 0), ("t_c", 1)];
        let ties = |now: &[_]| new_ties((&field, &then), (&field, now));
        assert!(ties(&[("t_a", 5), ("t_renamed", 5), ("lever", 5), ("t_c", 0)]).is_empty());
        assert_eq!(ties(&[("t_a", 0), ("t_b", 1), ("t_c", 1)]), ["t_b t_c"]);
        assert_eq!(ties(&[("t_a", 0), ("t_b", 0), ("t_new", 0)]), ["t_a t_b t_new"]);
    }

    #[test]
    fn a_new_link_is_tied_at_both_its_ends_but_not_to_a_drivers_inputs() {
        let linked =
            |rows: &[[&str; 2]]| {
                let mut field = FieldSettings { inputs: ["t".into()].into(), ..Default::default() };
                for &[output, input] in rows {
                    let [output, input] = [(output, "from"), (input, "to")].map(|(signal, at)| {
                        End { signal: signal.into(), controller: at.into(), area: None }
                    });
                    let link = Link {
                        output,
                        input,
                        version: 0,
                        place: String::new(),
                        depth: 0,
                        age_ms: 0,
                        lag_ms: 0,
                        lateness: 0,
                        wait: 0,
                    };
                    field.links.by_input.insert(link.input.signal.clone(), link);
                }
                field
            };
        let (before, after) = (linked(&[["o1", "i1"]]), linked(&[["o1", "i1"], ["o2", "i2"]]));
        let inputs = [("i1", 0), ("i2", 0), ("t", 0)];
        assert_eq!(new_ties((&before, &inputs), (&after, &inputs)), ["i1 i2", "o1 o2"]);
    }
}
