//! The settings that decide what a lamp shows when something fails, in a form that can be stored, listed and compared.
//!
//! [`Safety::of`] names every field of the settings, so a new one does not compile until it has been dealt with there.

use crate::links::{End, Link, Links};
use crate::{FieldSettings, InputMode, Manifest, Settings};
use protocol::field::LinkLimit;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, HashSet};
use trace::Column;

const SOURCE: &str = "source";
const SAFE_VALUE: &str = "safe value";
const FLAG: &str = "valid flag";
const LINK: &str = "link";

/// It is stored for good, so its fields and the wording in it stay as they are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Safety {
    /// Where the inputs come from that have no driver and no link.
    mode: String,
    /// These go by patterns, as in [`FieldSettings`].
    driven: BTreeSet<String>,
    undriven: BTreeSet<String>,
    safe: BTreeMap<String, String>,
    valid: BTreeMap<String, String>,
    others: Table,
}

/// Values by their setting, and then by the signal or device that they are for. That is empty for the whole run.
pub type Table = BTreeMap<String, BTreeMap<String, String>>;

/// Settings that a later start of the same plan has replaced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Superseded {
    pub safety: Safety,
    /// The first tick that some stream lacked at that start.
    pub until: u64,
    pub time_ms: u64,
}

/// A model's inputs and outputs.
#[derive(Clone, Default)]
pub struct Columns<'a> {
    pub inputs: Vec<&'a Column>,
    pub outputs: Vec<&'a Column>,
}

/// One setting that went from one value to another, for all of these subjects.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Alteration {
    pub setting: String,
    /// None for a setting of the whole run.
    #[serde(skip)]
    pub subjects: Vec<String>,
    pub from: Option<String>,
    pub to: Option<String>,
}

impl Safety {
    pub fn of(settings: &Settings) -> Self {
        // What is left out is no setting: it follows from the plan, or only seeds the clocks.
        let Settings {
            inputs: mode,
            tick_limit,
            seed: _,
            drift_ppm,
            jitter_ms,
            medium_ms,
            field,
            ages_ms: _,
            keep_seconds,
            superseded: _,
        } = settings;
        let FieldSettings {
            inputs,
            safe,
            valid,
            undriven,
            max_age_ms,
            links,
            apart,
            modbus,
            alarms: _,
        } = field;
        let Links { area: _, by_input, limit, network_ms: _, peers: _, railway: _ } = links;
        let LinkLimit { oldest_ms, same_tick_ms } = limit;

        let mut others = Table::new();
        let mut add = |setting: &str, subject: &str, value: String| {
            others.entry(setting.into()).or_default().insert(subject.into(), value);
        };
        add("age limit", "", format!("{max_age_ms} ms"));
        add("drift", "", format!("{drift_ppm} ppm"));
        add("jitter", "", format!("{jitter_ms} ms"));
        add("medium's period", "", format!("{medium_ms} ms"));
        let length = if let InputMode::File { ticks, .. } = *mode { Some(ticks) } else { None };
        tick_limit
            .filter(|&it| Some(it) != length)
            .inspect(|it| add("tick limit", "", it.to_string()));
        keep_seconds.inspect(|it| add("history limit", "", format!("{it} s")));
        if links.incoming().next().is_some() {
            add("links' age limit", "", format!("{oldest_ms} ms"));
            add("links' age limit within a tick", "", format!("{same_tick_ms} ms"));
        }
        for (input, link) in by_input {
            let Link {
                output,
                input: _,
                version,
                place: _,
                depth: _,
                age_ms: _,
                lag_ms: _,
                lateness: _,
                wait: _,
            } = link;
            let End { signal, controller: _, area } = output;
            let area = area.as_ref().map(|it| format!(" in area {it}")).unwrap_or_default();
            let version = if *version > 0 { format!(", version {version}") } else { String::new() };
            add(LINK, input, format!("{signal}{area}{version}"));
        }
        modbus.settings().into_iter().for_each(|(what, value)| add("Modbus map", &what, value));
        apart.iter().for_each(|(input, part)| add("part of a scan", input, part.to_string()));

        let mode = match mode {
            InputMode::File { .. } => "file",
            InputMode::Random => "random",
            InputMode::Manual => "set",
        };
        let (driven, undriven) = (inputs.clone(), undriven.clone());
        Self {
            mode: mode.into(),
            driven,
            undriven,
            safe: safe.clone(),
            valid: valid.clone(),
            others,
        }
    }

    /// Whether any of these inputs may follow `set`.
    pub fn takes_sets(&self, Columns { inputs, .. }: &Columns) -> bool {
        let Self { mode, driven, undriven, safe, valid, others } = self.clone();
        let field = FieldSettings { inputs: driven, undriven, safe, valid, ..Default::default() };
        let flags = HashSet::<_>::from_iter(field.valid.values());
        let is_linked = |name| others.get(LINK).is_some_and(|it| it.contains_key(name));
        let mut names = inputs.iter().map(|it| &it.name);
        mode == "set"
            && names.any(|it| !is_linked(it) && !field.has_driver(it) && !flags.contains(it))
    }

    /// With the patterns worked out for each signal.
    pub fn table(&self, Columns { inputs, outputs }: &Columns) -> Table {
        let Self { mode, driven, undriven, safe, valid, others } = self.clone();
        let field = FieldSettings { inputs: driven, undriven, safe, valid, ..Default::default() };
        let (mut table, flags) = (others, HashSet::<_>::from_iter(field.valid.values()));
        let mut add = |setting: &str, signal: &String, value: String| {
            table.entry(setting.into()).or_default().insert(signal.clone(), value);
        };
        for Column { name, .. } in inputs {
            let source = match () {
                _ if self.others.get(LINK).is_some_and(|it| it.contains_key(name)) => "link",
                _ if field.has_driver(name) => "driver",
                _ if flags.contains(name) && mode != "file" => "runtime",
                _ if mode == "set" && field.lacks_source(name) => "undeclared",
                _ => &mode,
            };
            add(SOURCE, name, source.into());
            field.flag_of(name).inspect(|&flag| add(FLAG, name, flag.clone()));
        }
        for Column { name, kind } in inputs.iter().chain(outputs) {
            let Some((_, text)) = field.safe_row(name) else { continue };
            add(SAFE_VALUE, name, kind.parse(text).map_or(text.clone(), |bits| kind.format(bits)));
        }
        table
    }
}

impl Manifest {
    pub fn columns(&self) -> Columns<'_> {
        Columns {
            inputs: self.inputs.iter().map(|it| &it.column).collect(),
            outputs: self.streams.iter().map(|it| &it.column).collect(),
        }
    }
}

impl Columns<'_> {
    fn names(&self) -> HashSet<&str> {
        self.inputs.iter().chain(&self.outputs).map(|it| &*it.name).collect()
    }
}

/// All that differs. A signal that only one model has counts if the other's settings would treat it differently.
pub fn alterations(sides: [(&Safety, &Columns); 2]) -> Vec<Alteration> {
    if sides[0].0 == sides[1].0 {
        return Vec::new();
    }
    let names = sides.map(|it| it.1.names());
    let [old, new] = [0, 1].map(|own| {
        // Its own come last, so that its own types count.
        let ((safety, columns), other) = (sides[own], sides[1 - own].1);
        let inputs = [&other.inputs[..], &columns.inputs].concat();
        safety.table(&Columns { inputs, outputs: [&other.outputs[..], &columns.outputs].concat() })
    });
    let keys = [&old, &new].into_iter().flatten();
    let keys = keys.flat_map(|(setting, all)| all.keys().map(move |subject| (setting, subject)));
    let mut groups = BTreeMap::<_, Vec<String>>::new();
    for (setting, subject) in BTreeSet::from_iter(keys) {
        let [from, to] = [&old, &new].map(|it| it.get(setting)?.get(subject));
        let has =
            |side: usize| names[side].contains(&**subject) || !names[1 - side].contains(&**subject);
        let shown = [from.filter(|_| has(0)), to.filter(|_| has(1))];
        if from != to && shown != [None; 2] {
            let subjects = groups.entry((setting, shown)).or_default();
            subjects.extend((!subject.is_empty()).then(|| subject.clone()));
        }
    }
    Vec::from_iter(groups.into_iter().map(|((setting, values), subjects)| {
        let [from, to] = values.map(Option::<&String>::cloned);
        Alteration { setting: setting.clone(), subjects, from, to }
    }))
}

impl Alteration {
    /// Such as "from Red to Green".
    pub fn way(&self) -> String {
        let [from, to] = [&self.from, &self.to].map(|it| it.as_deref().unwrap_or("none"));
        format!("from {from} to {to}")
    }
}

impl std::fmt::Display for Alteration {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        let whose = match &self.subjects[..] {
            [] => String::new(),
            [only] => format!(" of {only}"),
            [first, more @ ..] => format!(" of {first} and {} more", more.len()),
        };
        write!(out, "the {}{whose} went {}", self.setting, self.way())
    }
}

/// All that one plan has had.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlanSafety {
    pub(crate) superseded: Vec<Superseded>,
    pub(crate) last: Safety,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn altered(edit: impl Fn(&mut Settings), [old, new]: [&[&str]; 2]) -> Vec<String> {
        let text = r#"{"inputs": "manual", "tick_limit": null, "seed": 1, "drift_ppm": 300, "jitter_ms": 3, "medium_ms": 5,
            "field": {"inputs": ["t*"], "safe": {"t*": "true"}, "max_age_ms": 500}}"#;
        let before: Settings = serde_json::from_str(text).unwrap();
        let mut after = before.clone();
        edit(&mut after);
        let column = |name: &&str| Column { name: name.to_string(), kind: trace::Kind::Bool };
        let inputs = [old, new].map(|it| Vec::from_iter(it.iter().map(column)));
        let [old, new] =
            [0, 1].map(|it| Columns { inputs: inputs[it].iter().collect(), outputs: Vec::new() });
        let all = alterations([(&Safety::of(&before), &old), (&Safety::of(&after), &new)]);
        all.iter().map(Alteration::to_string).collect()
    }

    #[test]
    fn only_what_holds_for_a_signal_counts_and_not_the_pattern_that_says_so() {
        let same = [&["t1", "t2"][..]; 2];
        let row = |value: &'static str| {
            move |it: &mut Settings| _ = it.field.safe.insert("t2".into(), value.into())
        };
        assert_eq!(altered(row("true"), same), [""; 0]);
        assert_eq!(altered(row("false"), same), ["the safe value of t2 went from true to false"]);
        assert_eq!(altered(|it| (it.seed, it.ages_ms) = (2, vec![7]), same), [""; 0]);
        let cut = ["the source of t1 and 1 more went from driver to undeclared"];
        assert_eq!(altered(|it| it.field.inputs.clear(), same), cut);
    }

    #[test]
    fn a_signal_that_comes_or_goes_is_listed_only_if_the_settings_differ_for_it() {
        let models = [&["t1"][..], &["t2"]];
        let limit = ["the age limit went from 500 ms to 9 ms"];
        assert_eq!(altered(|it| it.field.max_age_ms = 9, models), limit);
        let both = [
            "the source of t2 went from none to undeclared",
            "the source of t1 went from driver to none",
        ];
        assert_eq!(altered(|it| it.field.inputs.clear(), models), both);
    }
}
