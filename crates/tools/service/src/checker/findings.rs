//! What the checker has found wrong, each with its first and its last tick.

use client::replay::Replay;
use deploy::Manifest;
use deploy::events::{Finding, Flaw};
use reference::{Outcome, Step, Tally, Verdict};
use std::collections::BTreeMap;
use std::mem::discriminant;

/// Of each kind. One wrong value soon makes many.
const MAX_FINDINGS: usize = 20;

/// Those of one round.
#[derive(Default)]
pub struct Sightings {
    assertions: Tally,
    /// The first and the last tick, by a stream's number.
    wrong: BTreeMap<usize, (u64, u64)>,
}

impl Sightings {
    pub fn note(&mut self, tick: u64, step: &Step, wrong: impl Iterator<Item = usize>) {
        self.assertions.note(tick, step);
        for stream in wrong {
            let (first, last) = self.wrong.entry(stream).or_insert((tick, tick));
            (*first, *last) = (tick.min(*first), tick.max(*last));
        }
    }

    pub fn add_to(self, findings: &mut Vec<Finding>, replay: &Replay, manifest: &Manifest) {
        let verdicts = self.assertions.verdicts(&replay.model, &replay.interpreter);
        let of_assertions = verdicts.into_iter().filter_map(|it| finding(it, replay.tick()));
        let of_streams = self.wrong.into_iter().map(|(stream, (first_tick, last_tick))| {
            let flaw = Flaw::WrongValue { stream: manifest.streams[stream].column.name.clone() };
            Finding { flaw, first_tick, last_tick }
        });
        for found in of_assertions.chain(of_streams) {
            let is_alike = |it: &&Finding| discriminant(&it.flaw) == discriminant(&found.flaw);
            let has_room = findings.iter().filter(is_alike).count() < MAX_FINDINGS;
            if has_room || findings.iter().any(|it| it.flaw == found.flaw) {
                found.add_to(findings);
            }
        }
    }
}

/// There is none for a property that only needed a few ticks of its own after a change, before `now`.
fn finding(verdict: Verdict, now: u64) -> Option<Finding> {
    let (property, Verdict { file, line, kind, outcome, .. }) = (verdict.name(), verdict);
    let (flaw, ticks) = match outcome {
        Outcome::Broken(ticks) if kind.is_none() => {
            (Flaw::BrokenAssert { file, line }, Some(ticks))
        }
        Outcome::Broken(ticks) => (Flaw::BrokenProperty { file, line, property }, Some(ticks)),
        Outcome::Undefined(ticks, why) if why.is_of_history() && ticks.last + 1 < now => {
            return None;
        }
        Outcome::Undefined(ticks, why) => (
            Flaw::UndefinedProperty { file, line, property, reason: why.with_place() },
            Some(ticks),
        ),
        Outcome::Skipped(reason) => (Flaw::SkippedProperty { file, line, property, reason }, None),
    };
    let (first_tick, last_tick) = ticks.map_or((0, 0), |it| (it.first, it.last));
    Some(Finding { flaw, first_tick, last_tick })
}
