//! Carries each field input's ledger of trains into the next plan, by the input's name.

use super::hosts::hosts_of;
use super::{Change, Course};
use deploy::{FieldSettings, Opening};
use protocol::field::{Ledger, SOURCES};
use provision::Planned;
use std::collections::{BTreeMap, HashMap};
use trace::Column;

/// The next plan's field inputs that have safe values, each with what it was if its ledger is carried.
pub struct Ledgers(Vec<(Option<Place>, Place)>);

#[derive(Clone)]
struct Place {
    position: usize,
    name: String,
    /// As bits, and as text, which means the same in both models.
    safe: (u64, String),
    is_link: bool,
    /// By instance.
    hosts: Vec<u32>,
}

impl Place {
    fn new(
        (position, column): (usize, &Column),
        field: &FieldSettings,
        hosts: impl IntoIterator<Item = u32>,
    ) -> Option<Self> {
        let safe = field.safe_value(column).filter(|_| field.is_field(&column.name))?;
        Some(Self {
            position,
            name: column.name.clone(),
            safe: (safe, column.kind.format(safe)),
            is_link: field.is_linked(&column.name),
            hosts: hosts.into_iter().collect(),
        })
    }

    /// Which of its sources each of the `new` place's is. A driver goes on with its watch of a name, from the same instance
    /// if it can. None for a link that stays one, since any linker can go on from its ledger.
    fn kept(&self, new: &Self) -> Option<[Option<usize>; SOURCES]> {
        let is_same = self.name == new.name && self.is_link == new.is_link;
        let kept = |source: usize| {
            let host = new.hosts.get(source).filter(|_| is_same)?;
            [source, 1 - source].into_iter().find(|&it| self.hosts.get(it) == Some(host))
        };
        (!self.is_link || !new.is_link).then(|| std::array::from_fn(kept))
    }
}

impl Change<'_> {
    /// For a next plan in which each controller has these `hosts`, its home first.
    pub fn ledgers(
        &self,
        planned: &Planned,
        field: &FieldSettings,
        hosts: impl Fn(u32) -> Vec<u32>,
    ) -> Ledgers {
        let (old, inputs) = (self.timeline.cluster, &planned.graph.inputs);
        let before = old.manifest.inputs.iter().enumerate().filter_map(|(position, it)| {
            let hosts = hosts_of(&old.manifest, it.controller);
            Some((&it.column.name, Place::new((position, &it.column), &old.settings.field, hosts)?))
        });
        let before = HashMap::<_, _>::from_iter(before);
        let carried = match &self.course {
            Course::Even(carry) => carry.inputs().collect(),
            Course::Uneven { .. } => vec![None; inputs.len()],
        };
        let places = (0..).zip(&planned.plan.programs).flat_map(|(controller, program)| {
            let hosts = hosts(controller);
            let place = move |(_, at): (_, usize)| {
                Place::new((at, &inputs[at].column), field, hosts.clone())
            };
            crate::draft::sensors(program).filter_map(place)
        });
        let pair = |new: Place| {
            let renamed = || before.get(&old.manifest.inputs[carried[new.position]?].column.name);
            let old = before.get(&new.name).or_else(renamed).filter(|it| it.safe.1 == new.safe.1);
            (old.cloned(), new)
        };
        let mut places = Vec::from_iter(places);
        places.sort_unstable_by_key(|it| it.position);
        Ledgers(places.into_iter().map(pair).collect())
    }
}

impl Ledgers {
    /// The inputs that keep none of their sources, and so begin with a break.
    pub fn unwatched(&self) -> impl Iterator<Item = &str> {
        self.0.iter().filter_map(|(old, new)| {
            (old.as_ref()?.kept(new)? == [None; SOURCES]).then_some(&*new.name)
        })
    }

    /// The positions in the old plan of the inputs whose ledgers are carried.
    pub(super) fn positions(&self) -> Vec<usize> {
        self.0.iter().filter_map(|(old, _)| Some(old.as_ref()?.position)).collect()
    }

    /// Gives each input's start its first ledger, from the old plan's `last` ledgers, which go by position.
    pub(super) fn carry(
        &self,
        last: &BTreeMap<usize, Ledger>,
        is_absent: impl Fn(u32) -> bool,
        planned: &Planned,
        opening: &mut Opening,
    ) {
        let first = |old: &Option<Place>, new: &Place| match old {
            Some(old) => {
                let ledger = last.get(&old.position).filter(|it| it.safe == Some(old.safe.0))?;
                let ledger = Ledger { safe: Some(new.safe.0), ..*ledger };
                Some(old.kept(new).map_or(ledger, |kept| ledger.carry(kept)))
            }
            // An absent host's driver may have a count from before an earlier change.
            None => Some(Ledger::new(new.safe.0).carry(std::array::from_fn(|source| {
                new.hosts.get(source).filter(|&&host| !is_absent(host)).map(|_| source)
            }))),
        };
        let ledgers = self.0.iter().filter_map(|(old, new)| Some((new.position, first(old, new)?)));
        let ledgers = BTreeMap::from_iter(ledgers);
        for (&controller, start) in &mut opening.controllers {
            let inputs = crate::draft::sensors(&planned.plan.programs[controller as usize]);
            for ((_, input), sensor) in inputs.zip(&mut std::sync::Arc::make_mut(start).sensors) {
                sensor.ledger = ledgers.get(&input).copied();
            }
        }
    }
}
