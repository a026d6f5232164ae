//! The ticks that a resuming client has seen: they are read again, compared, and not delivered.

use super::Event;
use super::bookmark::{Bookmark, Difference, chain};
use std::collections::BTreeMap;
use trace::Kind;

#[derive(Default)]
pub struct Rereading {
    open: BTreeMap<u32, Reread>,
    /// For each stream that has been compared, the bookmark to go on with.
    places: BTreeMap<u32, Bookmark>,
    /// The streams of which no tick that was seen is left. Their next value has a pedigree to compare.
    gone: BTreeMap<u32, Bookmark>,
    /// For each stream that has been compared, the last value that its client has seen.
    last_seen: BTreeMap<u32, (Kind, u64)>,
}

struct Reread {
    seen: Bookmark,
    /// The first of its ticks that is still there.
    kept: u64,
    again: Bookmark,
    /// The first tick that it has read of the latest plan.
    plan_from: u64,
    /// For a bookmark that may be in any of these types.
    chains: Vec<(Kind, u64)>,
}

impl Rereading {
    /// `kinds` gives every type that the stream has had.
    pub fn add(&mut self, stream: u32, seen: Bookmark, kinds: impl FnOnce() -> Vec<Kind>) {
        let (kept, kinds) = (seen.first(), if seen.is_chain() { kinds() } else { Vec::new() });
        let chains = kinds.into_iter().map(|kind| (kind, 0)).collect();
        if kept < seen.next() {
            self.open.insert(
                stream,
                Reread { seen, kept, again: Bookmark::before(kept), plan_from: kept, chains },
            );
        }
    }

    /// Each stream that has yet to be compared, with the ticks that its client has seen.
    pub fn open(&self) -> impl Iterator<Item = (u32, u64)> {
        self.open.iter().map(|(&stream, it)| (stream, it.seen.next()))
    }

    pub fn take_place(&mut self, stream: u32) -> Option<Bookmark> {
        self.places.remove(&stream)
    }

    pub fn take_last_seen(&mut self, stream: u32) -> Option<(Kind, u64)> {
        self.last_seen.remove(&stream)
    }

    /// Whether a stream may do without its ticks below `first`, since its client has seen them.
    pub fn excuse(&mut self, stream: u32, first: u64) -> bool {
        let reread = self.open.get_mut(&stream).filter(|it| first <= it.seen.next());
        let Some(reread) = reread else { return false };
        (reread.kept, reread.again) = (first, Bookmark::before(first));
        // With nothing left to compare, a stream that has ended would stay open for good.
        if first == reread.seen.next() {
            self.places.insert(stream, reread.again);
            self.gone.insert(stream, reread.seen);
            self.open.remove(&stream);
        }
        true
    }

    /// Takes out of `events` what the client has seen. Fails with a stream that now has other values.
    pub fn compare(&mut self, events: &mut Vec<Event>) -> Result<(), (u32, Difference)> {
        if self.open.is_empty() && self.gone.is_empty() {
            return Ok(());
        }
        // A stream that has stopped before the client's last value has since been taken up again.
        let is_old = |stream, tick| self.open.get(&stream).is_some_and(|it| tick < it.seen.next());
        events.retain(
            |it| !matches!(*it, Event::Stopped { stream, stop } if is_old(stream, stop.tick)),
        );
        let mut uncompared = Vec::new();
        for event in &mut *events {
            // What the client waits for is the tick after those that it has seen.
            if let Event::Stalled { stream, tick } | Event::Resumed { stream, tick, .. } = event {
                *tick = self.open.get(stream).map_or(*tick, |it| it.seen.next().max(*tick));
            }
            let Event::Values { stream, first, values, kind, pedigree, .. } = event else {
                continue;
            };
            if let Some(seen) = self.gone.remove(stream).filter(|it| it.next() == *first) {
                let mut again = Bookmark::before(*first);
                again.turn_to(*first, *pedigree);
                seen.compare((*first, *first), &again, &[]).map_err(|it| (*stream, it))?;
            }
            let Some(Reread { seen, kept, again, plan_from, chains }) = self.open.get_mut(stream)
            else {
                continue;
            };
            let known = values.len().min(seen.next().saturating_sub(*first) as usize);
            if known > 0 {
                if pedigree.map(|it| it.plan) != again.pedigree().map(|it| it.plan) {
                    *plan_from = *first;
                }
                again.turn_to(*first, *pedigree);
                again.push(*first, &values[..known], kind);
                (*first, *pedigree) = (again.next(), again.pedigree());
                if *first == seen.next() {
                    self.last_seen.insert(*stream, (kind.clone(), values[known - 1]));
                }
            }
            for bits in values.drain(..known) {
                for (then, digest) in chains.iter_mut() {
                    *digest = chain(*digest, kind.convert(bits, then).unwrap_or(bits));
                }
            }
            if *first >= seen.next() {
                let chains = Vec::from_iter(chains.iter().map(|it| it.1));
                let from = seen
                    .compare((*kept, *plan_from), again, &chains)
                    .map_err(|it| (*stream, it))?;
                let (stream, tick) = (*stream, *kept);
                uncompared.extend((tick < from).then_some(Event::Uncompared {
                    stream,
                    tick,
                    to: from,
                }));
                self.places.insert(stream, *again);
                self.open.remove(&stream);
            }
        }
        events.retain(|it| !matches!(it, Event::Values { values, .. } if values.is_empty()));
        events.splice(..0, uncompared);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use recorder::api::Pedigree;
    use std::ops::Range;
    use volumes::Sum;

    const HOUR: u64 = 180_000;

    fn history(ticks: Range<u64>, changed: u64) -> Vec<u64> {
        ticks.map(|tick| tick % 3 + u64::from(tick == changed)).collect()
    }

    fn pedigree(before: u64, changed: u64) -> Option<Pedigree> {
        Some(Pedigree { plan: 1, sum: Sum::at(0) }.with(0, &history(0..before, changed)))
    }

    fn seen(ticks: Range<u64>) -> Bookmark {
        seen_with(None, ticks)
    }

    fn seen_with(pedigree: Option<Pedigree>, ticks: Range<u64>) -> Bookmark {
        let mut bookmark = Bookmark::before(ticks.start);
        bookmark.turn_to(ticks.start, pedigree);
        bookmark.push(ticks.start, &history(ticks, u64::MAX), &Kind::INT);
        bookmark.to_string().parse().unwrap()
    }

    fn values(ticks: Range<u64>, changed: u64) -> Event {
        let (first, kind, ages) = (ticks.start, Kind::INT, Default::default());
        let (values, pedigree) = (history(ticks, changed), pedigree(first, changed));
        Event::Values {
            stream: 7,
            first,
            values,
            kind,
            behind: 0,
            ages,
            pedigree,
            times_ms: vec![],
            substitutes: vec![],
        }
    }

    fn rereading(bookmark: Bookmark) -> Rereading {
        let mut rereading = Rereading::default();
        rereading.add(7, bookmark, || vec![Kind::INT]);
        rereading
    }

    /// Whether the client goes on, if the ticks from `kept` on are left and one is `changed`.
    fn resumes(bookmark: Bookmark, kept: u64, changed: u64) -> bool {
        let (mut rereading, next) = (rereading(bookmark), bookmark.next());
        assert!(kept == bookmark.first() || rereading.excuse(7, kept));
        let mut events = vec![values(kept..next + 2, changed)];
        let goes_on = rereading.compare(&mut events).is_ok();
        if goes_on {
            assert_eq!(events.pop(), Some(values(next..next + 2, changed)));
            assert_eq!(rereading.take_place(7).map(|it| it.next()), Some(next));
            match events[..] {
                [] => assert_eq!(changed, next),
                [Event::Uncompared { stream: 7, tick, to }] => {
                    assert!(tick == kept && (changed < to || changed == next))
                }
                _ => panic!("{events:?}"),
            }
        }
        goes_on
    }

    #[test]
    fn a_client_gets_what_follows_its_bookmark_unless_any_value_that_it_covers_has_changed() {
        for ticks in [5..6, 5..900, 5..HOUR + 1, 5..360_448, 5..360_449, 0..3 * HOUR + 9] {
            let (bookmark, next) = (seen(ticks.clone()), ticks.end);
            let first = bookmark.first();
            assert!((HOUR.min(next - ticks.start)..=360_448).contains(&(next - first)));
            assert!(resumes(bookmark, first, next));
            assert!(!resumes(bookmark, first, first) && !resumes(bookmark, first, next - 1));
        }
    }

    #[test]
    fn the_values_before_a_gap_of_any_length_are_compared() {
        for gap in (1..200).chain([HOUR - 100]) {
            let pieces = [5..47, 47 + gap..60 + gap];
            let mut bookmark = seen(pieces[0].clone());
            bookmark.push(47 + gap, &history(pieces[1].clone(), 0), &Kind::INT);
            for changed in [0, 5, 46, 47 + gap] {
                let mut events = Vec::from(pieces.clone().map(|ticks| values(ticks, changed)));
                assert_eq!(rereading(bookmark).compare(&mut events).is_ok(), changed == 0);
            }
        }
    }

    #[test]
    fn with_no_pedigree_a_third_of_what_is_left_is_compared_and_any_other_ticks_are_named() {
        for next in (100..400).step_by(7) {
            let bookmark = seen(3..next);
            for kept in 4..=next {
                assert!(resumes(bookmark, kept, next));
                resumes(bookmark, kept, kept);
                assert!(next - kept < 22 || !resumes(bookmark, kept, next - (next - kept) / 3));
            }
        }
    }

    #[test]
    fn every_tick_of_a_bookmark_is_compared_however_many_of_its_ticks_are_gone() {
        let bookmark = seen_with(pedigree(3, 400), 3..400);
        for kept in 4..=400 {
            assert!(resumes(bookmark, kept, 400));
            assert!(
                [3, kept - 1, kept.min(399), 399].iter().all(|&it| !resumes(bookmark, kept, it))
            );
        }
    }

    #[test]
    fn ticks_that_another_plan_has_saved_are_of_another_history() {
        let in_plan = |plan, since| Some(Pedigree { plan, sum: Sum::at(since) });
        let bookmark = seen_with(in_plan(2, 0), 0..400);
        assert!(!resumes(bookmark, 390, 400));
        // The next plan may begin just where its ticks end, and are gone.
        let mut next = Bookmark::before(400);
        next.turn_to(400, in_plan(3, 400));
        assert_eq!(bookmark.compare((400, 400), &next, &[]), Ok(400));
    }

    /// Its one digest covers ticks that are gone, so it looks the same on every history.
    #[test]
    fn a_bookmark_of_the_last_release_is_told_after_a_prune_that_all_its_ticks_are_uncompared() {
        let digest = history(0..400, 400).into_iter().fold(0, chain);
        for changed in [10, 399, 402] {
            let mut rereading = rereading(format!("0.{digest:016x}.0-399").parse().unwrap());
            assert!(rereading.excuse(7, 10));
            let mut events = vec![values(10..402, changed)];
            assert!(rereading.compare(&mut events).is_ok());
            let told = Event::Uncompared { stream: 7, tick: 10, to: 400 };
            assert_eq!(events, [told, values(400..402, changed)]);
        }
    }

    #[test]
    fn a_bookmark_of_the_last_release_is_compared_in_each_type_that_its_stream_has_had() {
        let kind = |names: &str| Kind::Enum(names.split(' ').map(Into::into).collect());
        let (saved, watched) = (kind("Red Green"), kind("Green Yellow Red"));
        let digest = [2, 0, 0].into_iter().fold(0, chain);
        let bookmark = format!("5.{digest:016x}.{digest:016x}-7").parse().unwrap();
        for (values, is_same) in [(vec![0, 1, 1], true), (vec![0, 0, 1], false)] {
            let (mut rereading, kind) = (Rereading::default(), saved.clone());
            rereading.add(7, bookmark, || vec![saved.clone(), watched.clone()]);
            let ages = Default::default();
            let event = Event::Values {
                times_ms: vec![],
                substitutes: vec![],
                stream: 7,
                first: 5,
                values,
                kind,
                behind: 0,
                ages,
                pedigree: None,
            };
            assert_eq!(rereading.compare(&mut vec![event]).is_ok(), is_same);
        }
    }

    #[test]
    fn a_stall_while_it_reads_again_is_at_the_tick_that_the_client_waits_for() {
        let mut events = vec![Event::Stalled { stream: 7, tick: 5 }];
        rereading(seen(5..50)).compare(&mut events).unwrap();
        assert_eq!(events, [Event::Stalled { stream: 7, tick: 50 }]);
    }
}
