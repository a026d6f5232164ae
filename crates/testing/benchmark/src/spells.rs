//! Groups falls into spells, since one stall drops many lamps, and says what happened beside each.

use crate::lamps::{Break, Outcome};
use crate::record::{Entry, events, samples, worst_probe};
use crate::trial::Setup;
use anstream::println;
use std::cmp::Reverse;
use std::collections::HashSet;
use std::ops::Range;

/// How many of the worst spells are described.
const NAMED: usize = 8;

pub fn print(entries: &[Entry], setup: &Setup, breaks: &[Break], window: &Range<u64>) {
    let has_fallen = |it: &&Break| it.outcome == Outcome::Fell && window.contains(&it.second);
    let mut falls = Vec::from_iter(breaks.iter().filter(has_fallen));
    falls.sort_by_key(|it| (it.second, it.dark));
    let mut spells = Vec::from_iter(falls.chunk_by(|a, b| b.second <= a.second + 1));
    if !spells.is_empty() {
        println!("spells of falls, with a calm second between: {}", spells.len());
    }
    spells.sort_by_key(|it| Reverse(it.len()));
    for spell in spells.into_iter().take(NAMED) {
        let (first, last) = (spell[0], spell[spell.len() - 1]);
        let lamps = HashSet::<_>::from_iter(spell.iter().map(|it| it.lamp)).len();
        let dark_ms = spell.iter().map(|it| it.dark_ms(window.end * 1_000)).max().unwrap_or(0);
        println!(
            "  at {} s for {}: {} falls of {lamps} lamps, first at {}, dark for up to {dark_ms} ms; {}",
            first.second - window.start,
            last.second + 1 - first.second,
            spell.len(),
            first.host,
            beside(entries, setup, first.second - 1..first.second + 2),
        );
    }
}

/// The worst probe and the takeovers of these seconds.
fn beside(entries: &[Entry], setup: &Setup, seconds: Range<u64>) -> String {
    let (ms, probe, machine) = worst_probe(samples(entries, &seconds)).unwrap_or_default();
    let host = setup.hosts.iter().find(|it| it.address.as_deref() == Some(machine));
    let moved =
        events(entries, &seconds).filter(|it| it.kind == "takeover").map(|it| it.controllers.len());
    let (place, moved) = (host.map_or(machine, |it| &it.name), moved.sum::<usize>());
    format!("the {probe} of {place} was {ms} ms late, and {moved} leads moved")
}
