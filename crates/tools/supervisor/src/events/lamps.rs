//! Writes down the falls that drivers have put into the instances' bells.
//!
//! All that one look finds are one fact. While lamps keep falling, they are only counted, so that an overloaded railway
//! does not bury its own record.

use deploy::events::{Fact, Fall, Lamp, Lateness};
use protocol::field::Bell;
use std::collections::BTreeMap;

/// So many looks in a row have their falls written down at once, and then one in so many milliseconds.
const PROMPT: u64 = 10;
const EVERY_MS: u64 = 10_000;

/// Of one instance.
pub struct Lamps {
    pub all: Vec<Lamp>,
    pub bell: Bell,
}

/// A host's falls that have not been written down yet.
#[derive(Default)]
pub struct Tally {
    /// The time of the last fall, whether or not it is counted here.
    pub latest: Option<u64>,
    /// Each with the time of its first.
    falls: BTreeMap<(String, Lamp), (u64, Fall)>,
    suspect: Option<Lateness>,
    /// The time at which all facts so far are paid for.
    owed: u64,
}

impl Lamps {
    /// Returns whether any has fallen.
    pub fn hear(&mut self, node: &str, bell: Bell, now: u64, tally: &mut Tally) -> bool {
        // A read that a driver has overtaken shows nothing.
        if bell.latest.is_empty() || bell == self.bell {
            return false;
        }
        let mut unnamed = bell.falls.saturating_sub(self.bell.falls);
        for &(place, time) in bell.latest.iter().filter(|fall| !self.bell.latest.contains(fall)) {
            let Some(lamp) = self.all.get(place) else { continue };
            tally.add(Fall(node.into(), lamp.clone(), 1, time.as_millis() as u64));
            unnamed = unnamed.saturating_sub(1);
        }
        if unnamed > 0 {
            tally.add(Fall(node.into(), Lamp::Unnamed, unnamed, now));
        }
        self.bell = bell;
        true
    }
}

impl Tally {
    fn add(&mut self, Fall(node, lamp, count, time): Fall) {
        self.latest = self.latest.max(Some(time));
        let none = (time, Fall(node.clone(), lamp.clone(), 0, time));
        let (_, Fall(.., sum, last)) = self.falls.entry((node, lamp)).or_insert(none);
        (*sum, *last) = (*sum + count, time);
    }

    pub fn suspect(&mut self, all: Vec<Lateness>) {
        self.suspect = all.into_iter().chain(self.suspect.take()).max_by_key(Lateness::weight);
    }

    /// Writes them down if that is due by `now`.
    pub fn tell(&mut self, now: u64, note: &mut impl FnMut(u64, Fact)) {
        if self.falls.is_empty() || self.owed.saturating_sub(now) > (PROMPT - 1) * EVERY_MS {
            return;
        }
        self.owed = now.max(self.owed).saturating_add(EVERY_MS);
        let mut rest = Vec::from_iter(std::mem::take(&mut self.falls).into_values());
        rest.sort_by_key(|it| it.0);
        // A driver also tells a new start of the lamps that have long been out.
        while let Some(&(first, _)) = rest.first() {
            let some = rest.drain(..rest.partition_point(|it| it.0 <= first + EVERY_MS));
            let falls = some.map(|it| it.1).collect();
            note(first, Fact::Falls { falls, suspect: self.suspect.take_if(|_| rest.is_empty()) });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    /// At each look, the lamps have fallen at these times. Gives each fact's time and count.
    fn told(looks: impl Iterator<Item = [u64; 2]>) -> Vec<(u64, u64)> {
        let all = ["a", "b"].map(|it| Lamp::Safe(it.into())).into();
        let (mut lamps, mut tally) = (Lamps { all, bell: Bell::default() }, Tally::default());
        let mut facts = Vec::new();
        let mut note = |time, fact| {
            let Fact::Falls { falls, .. } = fact else { unreachable!() };
            facts.push((time, falls.iter().map(|it| it.2).sum()))
        };
        for (times, look) in looks.zip(1..) {
            let latest = (0..).zip(times.map(Duration::from_millis)).collect();
            lamps.hear("c0", Bell { falls: 2 * look, latest }, times[1], &mut tally);
            tally.tell(times[1], &mut note);
        }
        tally.tell(u64::MAX, &mut note);
        facts
    }

    #[test]
    fn lamps_that_keep_falling_take_few_lines_and_every_fall_is_counted() {
        let facts = told((1..=240).map(|it| [500 * it; 2]));
        assert!(facts[..10].iter().all(|it| it.1 == 2) && facts.len() < 24);
        assert_eq!(facts.iter().map(|it| it.1).sum::<u64>(), 480);
    }

    #[test]
    fn a_lamp_that_has_long_been_out_does_not_date_a_new_fall() {
        assert_eq!(told([[5, 60_000]].into_iter()), [(5, 1), (60_000, 1)]);
    }
}
