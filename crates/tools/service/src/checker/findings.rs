//! What the checker has found wrong, each with its first and its last tick.

use deploy::Manifest;
use deploy::events::{Finding, Flaw};
use lustre::{Model, Span};
use std::collections::BTreeMap;
use std::mem::discriminant;

/// Of each kind. One wrong value soon makes many.
const MAX_FINDINGS: usize = 20;

/// Those of one round, by an `assert`'s place or a stream's number.
#[derive(Default)]
pub struct Sightings(BTreeMap<Result<Span, usize>, (u64, u64)>);

impl Sightings {
    pub fn note(&mut self, tick: u64, asserts: &[Span], wrong: impl Iterator<Item = usize>) {
        for flaw in asserts.iter().copied().map(Ok).chain(wrong.map(Err)) {
            let (first, last) = self.0.entry(flaw).or_insert((tick, tick));
            (*first, *last) = (tick.min(*first), tick.max(*last));
        }
    }

    pub fn add_to(self, findings: &mut Vec<Finding>, model: &Model, manifest: &Manifest) {
        for (flaw, (first_tick, last_tick)) in self.0 {
            let flaw = match flaw.map(|span| model.sources.locate(span)) {
                Ok((file, line)) => Flaw::BrokenAssert { file: file.into(), line },
                Err(it) => Flaw::WrongValue { stream: manifest.streams[it].column.name.clone() },
            };
            let alike = findings.iter().filter(|it| discriminant(&it.flaw) == discriminant(&flaw));
            let has_room = alike.count() < MAX_FINDINGS;
            let found = Finding { flaw, first_tick, last_tick };
            if has_room || findings.iter().any(|it| it.flaw == found.flaw) {
                found.add_to(findings);
            }
        }
    }
}
