//! Writes down the falls that an instance's drivers have put into its bell.
//!
//! A lamp that keeps falling is only counted, so that an overloaded railway does not bury its own record.

use cells::DriverSide;
use deploy::events::Fact;
use port::Sealed;
use protocol::field::Bell;
use std::collections::BTreeMap;

/// So many falls of one lamp in a row are each dated, and then one in so many milliseconds.
const DATED: u64 = 5;
const DATED_EVERY_MS: u64 = 60_000;
/// How often the others are written down.
const COUNTED_MS: u64 = 10_000;

pub struct Lamps {
    /// Each one's name, and whether it lacks a safe value.
    streams: Vec<(String, bool)>,
    bell: Bell,
    /// By place: the time at which all of its dated falls are paid for.
    owed: BTreeMap<usize, u64>,
}

/// A host's falls that have not been written down yet.
#[derive(Default)]
pub struct Tally {
    /// The time of the last fall, whether or not it is counted here.
    pub latest: Option<u64>,
    first: u64,
    counts: BTreeMap<(String, String), u32>,
}

impl Lamps {
    pub fn new(streams: Vec<(String, bool)>) -> Self {
        Self { streams, bell: Bell::default(), owed: BTreeMap::new() }
    }

    pub fn look(
        &mut self,
        (node, port): (&str, &mut Sealed<DriverSide>),
        now: u64,
        tally: &mut Tally,
        note: &mut impl FnMut(u64, Fact),
    ) {
        let bell = Bell::recall(port);
        // A read that a driver has overtaken shows nothing.
        if !bell.latest.is_empty() && bell != self.bell {
            self.hear(node, bell, now, tally, note)
        }
    }

    fn hear(
        &mut self,
        node: &str,
        bell: Bell,
        now: u64,
        tally: &mut Tally,
        note: &mut impl FnMut(u64, Fact),
    ) {
        let mut unnamed = bell.falls.saturating_sub(self.bell.falls);
        for &(place, time) in bell.latest.iter().filter(|fall| !self.bell.latest.contains(fall)) {
            let Some((stream, is_stale)) = self.streams.get(place).cloned() else { continue };
            let (boot_ms, owed) = (time.as_millis() as u64, self.owed.entry(place).or_default());
            tally.latest = tally.latest.max(Some(boot_ms));
            if *owed < now + (DATED - 1) * DATED_EVERY_MS + 1 {
                *owed = now.max(*owed) + DATED_EVERY_MS;
                note(boot_ms, Fact::Fell { node: node.into(), stream, boot_ms, is_stale });
            } else {
                tally.first = if tally.counts.is_empty() { boot_ms } else { tally.first };
                *tally.counts.entry((node.into(), stream)).or_default() += 1;
            }
            unnamed = unnamed.saturating_sub(1);
        }
        if unnamed > 0 {
            tally.latest = Some(now);
            note(now, Fact::FellUnnamed { node: node.into(), count: unnamed });
        }
        self.bell = bell;
    }
}

impl Tally {
    /// Writes them down if that is due by `now`.
    pub fn tell(&mut self, now: u64, note: &mut impl FnMut(u64, Fact)) {
        if !self.counts.is_empty() && now >= self.first + COUNTED_MS {
            let falls = std::mem::take(&mut self.counts).into_iter();
            note(
                self.first,
                Fact::FellAgain { falls: falls.map(|(it, n)| (it.0, it.1, n)).collect() },
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn a_lamp_that_keeps_falling_takes_few_lines_and_every_fall_is_counted() {
        let mut lamps = Lamps::new(vec![("a".into(), false)]);
        let (mut tally, mut facts) = (Tally::default(), Vec::new());
        let mut note = |_, fact| facts.push(fact);
        for falls in 1..=240 {
            let latest = [(0, Duration::from_millis(500 * falls))].into_iter().collect();
            lamps.hear("c0", Bell { falls, latest }, 500 * falls, &mut tally, &mut note);
            tally.tell(500 * falls, &mut note);
        }
        tally.tell(u64::MAX, &mut note);
        let count = |it: &Fact| if let Fact::FellAgain { falls } = it { falls[0].2 } else { 1 };
        assert!(facts[..5].iter().all(|it| matches!(it, Fact::Fell { .. })) && facts.len() < 20);
        assert_eq!(facts.iter().map(count).sum::<u32>(), 240);
    }
}
