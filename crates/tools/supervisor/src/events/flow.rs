//! Finds when streams stop being saved and when they go on, from the counts of their saved ticks alone.

use deploy::events::STALL_MS;
use std::collections::{BTreeMap, HashMap};

/// Streams get this long to begin after a host's start, since hosts do not start together.
const START_MS: u64 = 5_000;
/// Where no look has seen streams stand still, their counts must show that they did so for this long.
const UNSEEN_MS: u64 = 2 * STALL_MS;
/// Between two looks.
const PERIOD_MS: u64 = super::PERIOD.as_millis() as u64;

/// By stream: its saved ticks, or None once it has ended.
pub type Counts = HashMap<u32, Option<u64>>;

/// Some streams have stopped being saved at this time, or have gone on.
#[derive(Debug, PartialEq, Eq)]
pub struct Turn {
    pub time: u64,
    pub has_moved: bool,
    pub streams: Vec<u32>,
}

/// One zone's streams under one plan.
#[derive(Default)]
pub struct Flow {
    streams: BTreeMap<u32, Stream>,
    looked: u64,
    /// When the plan before last saved anything, if this host ran it.
    inherited: Option<u64>,
}

struct Stream {
    ticks: u64,
    /// The last look at which it had moved, and when it last did so before that look.
    seen: u64,
    moved: u64,
    /// A time and a count since which it has not stood still. None until it moves.
    steady: Option<(u64, u64)>,
    /// Whether it moved until the supervisor stood still, and so has had ticks that no look has counted.
    has_uncounted: bool,
    is_told: bool,
}

impl Flow {
    /// `origins` has the streams' first ticks under this plan. A witness that comes late finds by those that they have moved.
    pub fn after(inherited: Option<u64>, origins: impl Iterator<Item = (u32, u64)>) -> Self {
        let Some(since) = inherited else { return Self::default() };
        let streams = origins.map(|(number, ticks)| (number, Stream::new(ticks, since))).collect();
        Self { streams, looked: since, inherited }
    }

    pub fn last_movement(&self) -> Option<u64> {
        let moving = self.streams.values().filter(|it| it.steady.is_some());
        moving.map(|it| it.moved).max().or(self.inherited)
    }

    pub fn has_begun(&self) -> bool {
        self.streams.values().any(|it| it.steady.is_some())
    }

    /// Whether these counts show that every stream moves.
    pub fn is_shown_by(&self, counts: &Counts) -> bool {
        let moves = |(number, it): (&u32, &Stream)| {
            counts.get(number).is_some_and(|count| count.is_none_or(|count| count > it.ticks))
        };
        !counts.is_empty() && self.streams.iter().all(moves)
    }

    /// For a zone that goes on from disks that were put back.
    pub fn go_back(&mut self, counts: &Counts) {
        for (number, it) in &mut self.streams {
            it.ticks = counts.get(number).copied().flatten().unwrap_or(u64::MAX).min(it.ticks);
            it.steady = it.steady.map(|_| (self.looked, it.ticks));
        }
    }

    /// A stream that has no count has not been seen to move. Standstills come first.
    pub fn look(&mut self, now: u64, counts: &Counts) -> Vec<Turn> {
        let (last, inherited) = (std::mem::replace(&mut self.looked, now), self.inherited);
        let mut turns = BTreeMap::<_, Turn>::new();
        self.streams.retain(|&number, it| {
            let mut tell = |time: u64, has_moved| {
                let key = (has_moved, now.saturating_sub(time) / PERIOD_MS);
                let turn =
                    turns.entry(key).or_insert(Turn { time, has_moved, streams: Vec::new() });
                turn.time = if has_moved { time.max(turn.time) } else { time.min(turn.time) };
                turn.streams.push(number);
            };
            let is_taken_over = inherited.is_some() && it.steady.is_none();
            it.has_uncounted |= !is_taken_over && it.seen == last && now >= last + UNSEEN_MS;
            match counts.get(&number).copied().unwrap_or(Some(it.ticks)) {
                None => {
                    it.is_told.then(|| tell(now, true));
                    return false;
                }
                Some(ticks) if ticks > it.ticks => {
                    it.advance([last, now], ticks, inherited.is_some(), tell)
                }
                Some(_) => {
                    let patience = match (it.steady, inherited) {
                        (Some(_), _) => STALL_MS,
                        (None, Some(_)) => UNSEEN_MS,
                        (None, None) => START_MS,
                    };
                    if now >= it.seen + patience && !std::mem::replace(&mut it.is_told, true) {
                        tell(it.moved, false)
                    }
                }
            }
            true
        });
        let since = inherited.unwrap_or(now);
        for (&number, ticks) in counts.iter().filter_map(|(number, it)| Some((number, (*it)?))) {
            self.streams.entry(number).or_insert(Stream::new(ticks, since));
        }
        turns.into_values().collect()
    }
}

impl Stream {
    fn new(ticks: u64, since: u64) -> Self {
        Self {
            ticks,
            seen: since,
            moved: since,
            steady: None,
            has_uncounted: false,
            is_told: false,
        }
    }

    /// The time that its new ticks took dates a standstill more closely than the looks do.
    fn advance(
        &mut self,
        [last, now]: [u64; 2],
        ticks: u64,
        is_inherited: bool,
        mut tell: impl FnMut(u64, bool),
    ) {
        let pace = self.steady.filter(|it| self.ticks > it.1);
        let pace = pace
            .map_or(0.0, |it| self.seen.saturating_sub(it.0) as f64 / (self.ticks - it.1) as f64);
        // Until it has been seen to move under a new plan, looks may have had no count of it.
        let is_taken_over = is_inherited && self.steady.is_none();
        let uncertain = now.saturating_sub(if is_taken_over { self.seen } else { last });
        let ran = (((ticks - self.ticks) as f64 * pace.max(trace::TICK_MS)) as u64).min(uncertain);
        let uncounted = if std::mem::take(&mut self.has_uncounted) { PERIOD_MS } else { 0 };
        let (resumed, span) = (now - ran.saturating_sub(uncounted), now.saturating_sub(self.moved));
        // A change of plan, or a supervisor that did not run, has kept it from every look.
        let was_unseen = now >= last + UNSEEN_MS || is_taken_over;
        if !self.is_told && was_unseen && span >= ran + (UNSEEN_MS * 3 / 4).max(span / 10) {
            tell(self.moved, false);
            self.is_told = true;
        }
        let has_stood = std::mem::take(&mut self.is_told);
        has_stood.then(|| tell(resumed, true));
        let is_steady = !has_stood && self.steady.is_some() && self.seen == last;
        self.moved = if is_steady { last + ran } else { now };
        self.steady = self.steady.filter(|_| is_steady).or(Some((now, ticks)));
        (self.ticks, self.seen) = (ticks, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::ops::Range;

    /// One stream saves a tick every `pace` ms but for the `stall`, and is looked at at these times.
    fn turns(
        mut flow: Flow,
        pace: u64,
        stall: Range<u64>,
        looks: impl Iterator<Item = u64>,
    ) -> Vec<u64> {
        let ticks = |now: u64| (now - (now.clamp(stall.start, stall.end) - stall.start)) / pace;
        let all = looks.flat_map(|now| flow.look(now, &[(7, Some(ticks(now)))].into()));
        Vec::from_iter(all.zip([false, true].into_iter().cycle()).map(|(turn, has_moved)| {
            assert_eq!((turn.has_moved, turn.streams), (has_moved, vec![7]));
            turn.time
        }))
    }

    fn looks(times: Range<u64>) -> impl Iterator<Item = u64> {
        times.step_by(510)
    }

    #[test]
    fn every_stall_of_two_seconds_is_dated_to_two_ticks_and_none_under_a_second_is_told() {
        for start in (10_000..10_510).step_by(7) {
            let told = turns(Flow::default(), 20, start..start + 2_000, looks(0..20_000));
            let is_near = |at: usize, time: u64| told[at].abs_diff(time) <= 40;
            assert!(told.len() == 2 && is_near(0, start) && is_near(1, start + 2_000), "{told:?}");
            assert_eq!(turns(Flow::default(), 20, start..start + 990, looks(0..20_000)), [0; 0]);
        }
    }

    #[test]
    fn a_supervisor_that_slept_finds_the_time_that_was_lost_and_takes_no_slow_stream_for_stalled() {
        let slept = || looks(0..10_000).chain(looks(20_000..22_000));
        let told = turns(Flow::default(), 20, 12_000..15_000, slept());
        assert!((told[1] - told[0]).abs_diff(3_000 + PERIOD_MS) < 200, "{told:?}");
        for pace in [20, 100, 400] {
            assert_eq!(turns(Flow::default(), pace, 0..0, slept()), [0; 0]);
        }
    }

    #[test]
    fn a_start_may_take_some_seconds_and_a_long_hold_of_a_change_is_a_stall() {
        let first = |flow, stall| turns(flow, 20, stall, looks(3_000..20_000));
        assert_eq!(first(Flow::default(), 0..7_000), [0; 0]);
        assert_eq!(first(Flow::default(), 0..30_000), [3_000]);
        let after = |time| Flow::after(Some(time), [(7, time / 20)].into_iter());
        assert_eq!(first(after(2_500), 2_500..3_000), [0; 0]);
        assert_eq!(first(after(1_000), 1_000..3_000)[0], 1_000);
    }

    #[test]
    fn a_witness_that_is_slow_to_take_up_a_plan_counts_the_ticks_that_it_has_missed() {
        let mut flow = Flow::after(Some(1_000), [(7, 50)].into_iter());
        assert_eq!(flow.look(2_800, &Counts::new()), []);
        assert_eq!(turns(flow, 20, 1_000..1_200, looks(2_900..9_000)), [0; 0]);
    }

    #[test]
    fn a_stream_that_ends_has_not_stalled_and_one_without_a_count_has() {
        let mut flow = Flow::default();
        for now in [0, 500] {
            flow.look(now, &[(1, Some(now)), (2, Some(now))].into());
        }
        let turn = Turn { time: 500, has_moved: false, streams: vec![2] };
        assert_eq!(flow.look(1_500, &[(1, None)].into()), [turn]);
    }
}
