//! Joins what several recorders say about the same streams into one sequence of events.
//!
//! A stream's cursor is the next tick to deliver. Only a value at the cursor is delivered, so there
//! is no gap or repeat, whichever recorder is first. Time is an argument.

use super::{Ages, Event};
use recorder::api::{Pedigree, Series};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use trace::Kind;

pub struct Cursors {
    streams: BTreeMap<u32, Cursor>,
    /// The tick after the last one wanted.
    to: u64,
    stall_after: Duration,
}

#[derive(Clone)]
struct Cursor {
    next: u64,
    /// Whether any first tick will do.
    floating: bool,
    /// The tick after the last value that it has delivered, or 0.
    delivered: u64,
    /// Up to there.
    pedigree: Option<Pedigree>,
    moved_at: Instant,
    stalled: bool,
    stopped: bool,
}

/// A recorder no longer has the value at a stream's cursor.
#[derive(Debug, PartialEq, Eq)]
pub struct Gap {
    pub stream: u32,
    pub wanted: u64,
    pub first: u64,
}

impl Cursors {
    /// Each stream starts at its given tick, or else at the oldest that is kept.
    pub fn new(
        starts: impl IntoIterator<Item = (u32, Option<u64>)>,
        to: u64,
        stall_after: Duration,
        now: Instant,
    ) -> Self {
        let cursor = |from: Option<u64>| Cursor {
            next: from.unwrap_or(0),
            floating: from.is_none(),
            delivered: 0,
            pedigree: None,
            moved_at: now,
            stalled: false,
            stopped: false,
        };
        Self {
            streams: starts.into_iter().map(|(stream, from)| (stream, cursor(from))).collect(),
            to,
            stall_after,
        }
    }

    /// Each stream that may still get a value, with its next tick.
    pub fn open(&self) -> impl Iterator<Item = (u32, u64)> {
        let open = self.streams.iter().filter(|(_, cursor)| cursor.is_open(self.to));
        open.map(|(&stream, cursor)| (stream, cursor.next))
    }

    pub fn all(&self) -> impl Iterator<Item = u32> {
        self.streams.keys().copied()
    }

    pub fn next(&self, stream: u32) -> u64 {
        self.streams[&stream].next
    }

    pub fn delivered(&self, stream: u32) -> u64 {
        self.streams[&stream].delivered
    }

    pub fn is_floating(&self, stream: u32) -> bool {
        self.streams[&stream].floating
    }

    pub fn wants(&self, stream: u32) -> bool {
        self.streams[&stream].is_open(self.to)
    }

    pub fn has_stopped(&self, stream: u32) -> bool {
        self.streams[&stream].stopped
    }

    /// Moves a stream on to the tick from which a model has it, or has it again.
    pub fn take_up(&mut self, stream: u32, tick: u64) {
        let cursor = self.streams.get_mut(&stream).expect("it is watched");
        if cursor.next < tick {
            (cursor.next, cursor.stopped) = (tick, false);
        }
    }

    /// A copy of some of them.
    pub fn only(&self, streams: &[u32]) -> Self {
        Self {
            streams: streams.iter().map(|&it| (it, self.streams[&it].clone())).collect(),
            ..*self
        }
    }

    /// These streams have only waited for the watch itself so far, which is no stall.
    pub fn excuse(&mut self, streams: impl Iterator<Item = u32>, now: Instant) {
        for stream in streams {
            let cursor = self.streams.get_mut(&stream).filter(|it| !it.stalled);
            cursor.into_iter().for_each(|it| it.moved_at = now);
        }
    }

    /// A copy for another plan's streams. This plan's followers may still look at the original.
    pub fn renumbered(&self, number: impl Fn(u32) -> u32) -> Self {
        let streams = self.streams.iter().map(|(&stream, it)| (number(stream), it.clone()));
        Self { streams: streams.collect(), ..*self }
    }

    /// What a series leaves out, of the ticks that its stream must deliver.
    pub fn gap(&self, stream: u32, &Series { first, .. }: &Series) -> Option<Gap> {
        let cursor = self.streams.get(&stream).filter(|it| it.is_open(self.to))?;
        let wanted = if cursor.floating { self.to - 1 } else { cursor.next };
        (first > wanted).then_some(Gap { stream, wanted, first })
    }

    /// A stream's last delivered tick, if a series shows that those have been made anew.
    pub fn contradiction(&self, stream: u32, series: &Series) -> Option<u64> {
        let theirs = series.pedigree?;
        let Cursor { delivered, pedigree, .. } = self.streams.get(&stream)?;
        let known = series.values.get(..delivered.checked_sub(series.first)? as usize)?;
        (*pedigree)?
            .contradicts(theirs.with(series.first, known), *delivered)
            .then(|| delivered - 1)
    }

    pub fn accept(
        &mut self,
        (stream, mut series): (u32, Series),
        (kind, ages): (&Kind, Ages),
        now: Instant,
        events: &mut Vec<Event>,
    ) -> Result<(), Gap> {
        self.gap(stream, &series).map_or(Ok(()), Err)?;
        let Some(cursor) = self.streams.get_mut(&stream).filter(|cursor| cursor.is_open(self.to))
        else {
            return Ok(());
        };
        cursor.next = cursor.next.max(series.first);
        let (first, next) = (cursor.next, series.end().min(self.to));
        if next > first {
            if cursor.stalled {
                events.push(Event::Resumed { stream, tick: first, after: now - cursor.moved_at });
            }
            // Times of some other ticks would be worse than none.
            let mut times_ms = std::mem::take(&mut series.times_ms);
            times_ms.truncate(if times_ms.len() == series.values.len() {
                (next - series.first) as usize
            } else {
                0
            });
            series.values.truncate((next - series.first) as usize);
            let values = series.values.split_off((first - series.first) as usize);
            let pedigree = series.pedigree.map(|it| it.with(series.first, &series.values));
            let pedigree = pedigree.or(cursor.pedigree.filter(|_| cursor.delivered == first));
            *cursor = Cursor {
                next,
                floating: false,
                delivered: next,
                pedigree: pedigree.map(|it| it.with(first, &values)),
                moved_at: now,
                stalled: false,
                stopped: false,
            };
            let behind = series.next.map_or(0, |saved| saved.saturating_sub(next));
            let kind = kind.clone();
            let substitutes = std::mem::take(&mut series.substitutes);
            events.push(Event::Values {
                stream,
                first,
                values,
                kind,
                behind,
                ages,
                pedigree,
                times_ms,
                substitutes,
            });
        }
        if let Some(stop) =
            series.stop.filter(|stop| stop.tick <= cursor.next && stop.tick < self.to)
        {
            cursor.stopped = true;
            events.push(Event::Stopped { stream, stop });
        }
        Ok(())
    }

    /// Reports each stream that has just gone too long without a value.
    pub fn find_stalls(&mut self, now: Instant, events: &mut Vec<Event>) {
        for (&stream, cursor) in &mut self.streams {
            if cursor.is_open(self.to)
                && !cursor.stalled
                && now - cursor.moved_at >= self.stall_after
            {
                cursor.stalled = true;
                events.push(Event::Stalled { stream, tick: cursor.next });
            }
        }
    }
}

impl Cursor {
    fn is_open(&self, to: u64) -> bool {
        !self.stopped && self.next < to
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use protocol::entry::StopCause;
    use recorder::api::{Column, Stop};
    use std::ops::Range;

    const LIMIT: Duration = Duration::from_millis(300);

    /// Stream 7, whose value at each tick is three times the tick.
    fn series(ticks: Range<u64>) -> Series {
        let values = ticks.clone().map(|tick| 3 * tick).collect();
        Series {
            column: Column::Output(7),
            first: ticks.start,
            values,
            times_ms: vec![],
            substitutes: vec![],
            since_ms: vec![],
            next: Some(ticks.end),
            stop: None,
            pedigree: None,
        }
    }

    fn undated() -> (&'static Kind, Ages) {
        (&Kind::INT, Ages::default())
    }

    fn values(ticks: Range<u64>) -> Event {
        Event::Values {
            stream: 7,
            first: ticks.start,
            values: series(ticks).values,
            behind: 0,
            kind: Kind::INT,
            ages: Default::default(),
            pedigree: None,
            times_ms: vec![],
            substitutes: vec![],
        }
    }

    #[test]
    fn the_cursors_of_a_plan_still_answer_once_the_next_has_taken_them_over() {
        let old = Cursors::new([(7, Some(5))], 9, LIMIT, Instant::now());
        let new = old.renumbered(|stream| stream + 1);
        assert!(old.wants(7) && old.next(7) == 5 && new.next(8) == 5);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn three_recorders_at_any_pace_give_each_tick_once_and_in_order(
            frames in prop::collection::vec((0..3usize, 0..6u64, any::<bool>()), 0..80),
            from in 0..5u64,
            to in 0..60u64,
        ) {
            let now = Instant::now();
            let mut cursors = Cursors::new([(7, Some(from))], to, LIMIT, now);
            let (mut sent, mut events) = ([from; 3], Vec::new());
            for (seat, count, reconnects) in frames {
                if let Some((_, next)) = cursors.open().next().filter(|_| reconnects) {
                    sent[seat] = next;
                }
                cursors.accept((7, series(sent[seat]..sent[seat] + count)), undated(), now, &mut events).unwrap();
                sent[seat] += count;
            }
            let delivered: Vec<_> = events.into_iter().flat_map(|event| match event {
                Event::Values { first, values, .. } => (first..).zip(values),
                other => panic!("{other:?}"),
            }).collect();
            let furthest = sent.into_iter().max().unwrap().min(to);
            prop_assert_eq!(delivered, (from..furthest).map(|tick| (tick, 3 * tick)).collect::<Vec<_>>());
        }
    }

    #[test]
    fn a_stall_is_reported_once_and_only_a_new_value_ends_it() {
        let start = Instant::now();
        let (mut cursors, mut events) =
            (Cursors::new([(7, None)], u64::MAX, LIMIT, start), Vec::new());
        cursors.accept((7, series(0..2)), undated(), start, &mut events).unwrap();
        cursors.find_stalls(start + LIMIT / 2, &mut events);
        cursors.accept((7, series(0..2)), undated(), start + LIMIT / 2, &mut events).unwrap();
        assert_eq!(events, [values(0..2)]);
        cursors.find_stalls(start + LIMIT, &mut events);
        cursors.find_stalls(start + 2 * LIMIT, &mut events);
        cursors.accept((7, series(1..3)), undated(), start + 3 * LIMIT, &mut events).unwrap();
        let resumed = Event::Resumed { stream: 7, tick: 2, after: 3 * LIMIT };
        assert_eq!(events[1..], [Event::Stalled { stream: 7, tick: 2 }, resumed, values(2..3)]);
    }

    #[test]
    fn pruned_ticks_are_passed_over_only_before_the_first_value_and_only_if_no_tick_was_asked_for()
    {
        let (now, mut events) = (Instant::now(), Vec::new());
        let mut asked = Cursors::new([(7, Some(0))], u64::MAX, LIMIT, now);
        assert_eq!(
            asked.accept((7, series(4..5)), undated(), now, &mut events),
            Err(Gap { stream: 7, wanted: 0, first: 4 })
        );
        let mut floating = Cursors::new([(7, None)], u64::MAX, LIMIT, now);
        floating.accept((7, series(4..5)), undated(), now, &mut events).unwrap();
        assert_eq!(
            floating.accept((7, series(6..7)), undated(), now, &mut events),
            Err(Gap { stream: 7, wanted: 5, first: 6 })
        );
        assert_eq!(events, [values(4..5)]);
    }

    #[test]
    fn a_stop_comes_once_after_the_last_value() {
        let (now, mut events) = (Instant::now(), Vec::new());
        let mut cursors = Cursors::new([(7, None)], u64::MAX, LIMIT, now);
        let stop = Stop { tick: 3, cause: StopCause::Undefined(1) };
        for ticks in [0..2, 2..3, 0..3] {
            cursors
                .accept(
                    (7, Series { stop: Some(stop), ..series(ticks) }),
                    undated(),
                    now,
                    &mut events,
                )
                .unwrap();
        }
        cursors.find_stalls(now + LIMIT, &mut events);
        assert_eq!(events, [values(0..2), values(2..3), Event::Stopped { stream: 7, stop }]);
    }
}
