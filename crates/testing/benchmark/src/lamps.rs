//! Joins the records of a lamp's two drivers, to tell what the lamp itself has shown.

use crate::record::{Entry, select};
use std::collections::HashMap;

/// What became of a lamp when a driver ceased to give it live values.
#[derive(Debug, PartialEq)]
pub enum Outcome {
    /// The next live value came before the last was too old.
    Kept,
    /// The other host's value came in time, but the old driver still wrote the safe value.
    Blinked,
    Fell,
    /// The old driver's record ends without saying when its last value came.
    Unknown,
}

pub struct Break<'a> {
    pub lamp: &'a str,
    pub host: &'a str,
    pub second: u64,
    pub outcome: Outcome,
    /// The wait for the next live value from either driver, if one came.
    pub gap_ms: Option<u64>,
    /// How much longer the last value would have lasted, if the lamp went to another host.
    pub spare_ms: Option<u64>,
    /// When a lamp that fell went dark, and when it was lit again, if ever.
    pub dark: Option<(u64, Option<u64>)>,
}

impl Break<'_> {
    /// How long the lamp was dark before this time.
    pub fn dark_ms(&self, end: u64) -> u64 {
        self.dark.map_or(0, |(from, to)| to.unwrap_or(end).min(end).saturating_sub(from))
    }
}

/// A time during which one driver gave a lamp live values.
struct Span<'a> {
    host: &'a str,
    lit: u64,
    end: Option<End>,
}

#[derive(Clone, Copy)]
struct End {
    last: u64,
    until: u64,
    wrote_safe: bool,
}

pub fn breaks(entries: &[Entry]) -> Vec<Break<'_>> {
    let mut lamps = HashMap::<_, Vec<Span>>::new();
    for entry in entries {
        match *entry {
            Entry::Lit { ref host, ref lamp, time } => {
                lamps.entry(lamp).or_default().push(Span { host, lit: time, end: None });
            }
            // A record's entries are in order, so this ends the span that was read last.
            Entry::Unlit { ref lamp, last, until, wrote_safe } => {
                if let Some(span) = lamps.get_mut(lamp).and_then(|it| it.last_mut()) {
                    span.end = Some(End { last, until, wrote_safe });
                }
            }
            _ => {}
        }
    }
    lamps.values_mut().for_each(|spans| spans.sort_by_key(|it| it.lit));
    lamps
        .iter()
        .flat_map(|(lamp, spans)| spans.iter().filter_map(|it| judge(lamp, it, spans)))
        .collect()
}

fn judge<'a>(lamp: &'a str, span: &Span<'a>, spans: &[Span]) -> Option<Break<'a>> {
    let host = span.host;
    let Some(End { last, until, wrote_safe }) = span.end else {
        let second = spans.iter().find(|it| it.lit > span.lit)?.lit / 1_000;
        return Some(Break {
            lamp,
            host,
            second,
            outcome: Outcome::Unknown,
            gap_ms: None,
            spare_ms: None,
            dark: None,
        });
    };
    let next = spans.iter().find(|it| it.end.map_or(it.lit > span.lit, |end| end.last > last));
    let outcome = match next.filter(|it| it.lit <= until) {
        Some(_) if !wrote_safe => Outcome::Kept,
        Some(next) if next.host != span.host => Outcome::Blinked,
        _ => Outcome::Fell,
    };
    let second = next.map_or(until, |it| it.lit.min(until).max(last)) / 1_000;
    let gap_ms = next.map(|it| it.lit.saturating_sub(last));
    let spare_ms = next.filter(|it| it.host != span.host).map(|it| until.saturating_sub(it.lit));
    let dark = (outcome == Outcome::Fell).then(|| (until, next.map(|it| it.lit)));
    Some(Break { lamp, host, second, outcome, gap_ms, spare_ms, dark })
}

/// Counts the values that drivers were given, up to the last tick that was compared with the
/// reference, and describes each run of wrong ones.
pub fn check(entries: &[Entry]) -> (u64, Vec<String>) {
    let expected: HashMap<_, _> =
        select!(entries, Entry::Expected { stream, changes, ticks } => (stream, (changes, *ticks)))
            .collect();
    let (mut values, mut wrong) = (0, Vec::new());
    for entry in entries {
        let Entry::Shown { stream, first, last, value } = entry else { continue };
        let (changes, ticks) = expected[stream];
        let mut shown = *first..ticks.min(last + 1);
        values += shown.clone().count() as u64;
        let right = |tick| &changes[changes.partition_point(|it| it.0 <= tick) - 1].1;
        wrong.extend(shown.find(|&tick| right(tick) != value).map(|tick| {
            format!("tick {tick} of {stream} reached a driver as `{value}`, not `{}`", right(tick))
        }));
    }
    (values, wrong)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first driver's last value came at 1,000, and lasted until 1,400.
    fn outcome(wrote_safe: bool, next: Option<(&str, u64)>) -> (Outcome, Option<u64>, u64) {
        let lit =
            |(host, time): (&str, u64)| Entry::Lit { host: host.into(), lamp: "a".into(), time };
        let unlit = Entry::Unlit { lamp: "a".into(), last: 1_000, until: 1_400, wrote_safe };
        let entries = Vec::from_iter([lit(("old", 0)), unlit].into_iter().chain(next.map(lit)));
        let only = breaks(&entries).pop().unwrap();
        let dark_ms = only.dark_ms(2_000);
        (only.outcome, only.gap_ms, dark_ms)
    }

    #[test]
    fn a_lamp_falls_unless_a_live_value_comes_before_its_last_is_too_old() {
        assert_eq!(outcome(false, Some(("new", 1_200))), (Outcome::Kept, Some(200), 0));
        assert_eq!(outcome(true, Some(("new", 1_200))), (Outcome::Blinked, Some(200), 0));
        assert_eq!(outcome(false, Some(("new", 1_401))), (Outcome::Fell, Some(401), 1));
        assert_eq!(outcome(true, Some(("old", 1_400))), (Outcome::Fell, Some(400), 0));
        assert_eq!(outcome(false, None), (Outcome::Fell, None, 600));
    }

    #[test]
    fn a_green_that_a_driver_keeps_for_one_tick_too_long_is_wrong() {
        let wrong = |last| {
            let changes = vec![(0, "Green".into()), (5, "Red".into())];
            let shown = Entry::Shown { stream: "a".into(), first: 2, last, value: "Green".into() };
            check(&[Entry::Expected { stream: "a".into(), changes, ticks: 9 }, shown]).1.len()
        };
        assert_eq!([wrong(4), wrong(5)], [0, 1]);
    }
}
