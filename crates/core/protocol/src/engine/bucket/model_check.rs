//! Tries every order of events at a takeover, to show that the ticks which a silence earns make no timer run fast.
//!
//! Time goes in steps of half a trigger. A leader may wake at any step, however late, and fires what its real [`Bucket`]
//! allows. Each recorder takes its entries after any delay, and promises at any moment. The new leader adopts the longer of
//! any two promised copies, and starts at any time after that. The old leader goes on, and neighbours may have its rows.
//!
//! The *debt* of a run of rows rises by a tick's time with each, and falls as time passes. A late trigger lets one bucket
//! reach [`MOST_DEBT`], and two leaders together must stay within that too.

use super::*;
use alloc::collections::BTreeSet;
use alloc::vec;
use alloc::vec::Vec;

const STEPS: u32 = 2;
const BANK: u32 = 3;
const MOST_DEBT: u32 = (BANK + 1) * STEPS - 1;
/// Any longer silence earns no more.
const LONGEST_SILENCE: u32 = (BANK + 1) * STEPS;
/// Entries that some recorder lacks.
const IN_FLIGHT: usize = 2;

fn pacing() -> Pacing {
    Pacing { burst: BANK, triggers_per_tick: 1, ..Pacing::default() }
}

#[derive(Clone, Copy)]
struct Rule {
    /// From the silences of two promises.
    choose: fn(u32, u32) -> u32,
    /// Whether a recorder counts from its last entry, or else from any earlier sign of life.
    counts_from_entry: bool,
    earn: fn(Duration, &Pacing) -> u32,
    /// For a row that only a neighbour had.
    charge: fn(&mut Bucket),
}

const RULE: Rule = Rule {
    choose: u32::min,
    counts_from_entry: true,
    earn: Bucket::earned_in,
    charge: Bucket::forfeit,
};

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Recorder {
    length: usize,
    silence: u32,
    has_promised: bool,
}

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    /// The old leader's. It takes its tokens as they are earned, which allows all that taking them later would.
    bucket: Bucket,
    phase: u32,
    /// For each length of the log, from that of the shortest copy.
    debts: Vec<u32>,
    recorders: [Recorder; 3],
}

impl Recorder {
    fn successors(self, lengths: usize, rule: Rule) -> Vec<Self> {
        if self.has_promised {
            return vec![self];
        }
        let taken = (self.length..lengths).flat_map(|length| {
            let is_reset = length > self.length && rule.counts_from_entry;
            let silence = if is_reset { 0 } else { LONGEST_SILENCE.min(self.silence + 1) };
            [false, true].map(|has_promised| Self { length, silence, has_promised })
        });
        taken.collect()
    }
}

impl State {
    fn successors(&self, rule: Rule, mut visit: impl FnMut(Self)) {
        let mut next = Self { phase: (self.phase + 1) % STEPS, ..self.clone() };
        next.bucket.earn(u32::from(next.phase == 0), &pacing());
        next.debts.iter_mut().for_each(|it| *it = it.saturating_sub(1));
        for fired in 0.. {
            let [a, b, c] = self.recorders.map(|it| it.successors(next.debts.len(), rule));
            for &a in &a {
                for &b in &b {
                    c.iter().for_each(|&c| visit(next.with([a, b, c])));
                }
            }
            if !next.bucket.has_a_tick(&pacing()) || self.debts.len() > IN_FLIGHT {
                return;
            }
            next.bucket.spend(&pacing());
            let debt = next.debts[next.debts.len() - 1] + STEPS;
            next.debts.truncate(next.debts.len() - usize::from(fired > 0));
            next.debts.push(debt);
        }
    }

    fn with(&self, mut recorders: [Recorder; 3]) -> Self {
        recorders.sort_unstable();
        let least = recorders[0].length;
        recorders.iter_mut().for_each(|it| it.length -= least);
        Self { debts: self.debts[least..].into(), recorders, ..*self }
    }

    /// Whether a leader that starts now can take the debt too far. One that has only the token which any trigger earns
    /// owes nothing to the silence.
    fn runs_fast(&self, rule: Rule) -> bool {
        let [a, b, c] = self.recorders;
        let mut pairs = [(a, b), (a, c), (b, c)].into_iter();
        pairs.any(|(one, other)| {
            let ms = (rule.choose)(one.silence, other.silence) * TICK_MS as u32 / STEPS;
            let mut bucket = Bucket::default();
            bucket.earn((rule.earn)(Duration::from_millis(ms.into()), &pacing()), &pacing());
            let mut debts = self.debts[one.length.max(other.length)..].iter().enumerate();
            one.has_promised
                && other.has_promised
                && debts.any(|(unlogged, &debt)| {
                    (0..unlogged).for_each(|_| (rule.charge)(&mut bucket));
                    bucket.tokens > 1 && greatest_debt(debt, bucket) > MOST_DEBT
                })
        })
    }
}

/// A new leader fires all that it may, and its next trigger comes one step later. The debt rises no further after that.
fn greatest_debt(mut debt: u32, mut bucket: Bucket) -> u32 {
    for _ in 0..2 {
        while bucket.has_a_tick(&pacing()) {
            bucket.spend(&pacing());
            debt += STEPS;
        }
        bucket.earn(1, &pacing());
    }
    debt - 1
}

/// The count of states, or `None` if a timer runs fast in one of them.
fn check(rule: Rule) -> Option<usize> {
    let mut found = vec![State { debts: vec![0], ..State::default() }];
    let mut seen = BTreeSet::from_iter(found.clone());
    while let Some(state) = found.pop() {
        assert!(state.debts.iter().all(|&it| it <= MOST_DEBT), "one leader alone keeps its pace");
        if state.runs_fast(rule) {
            return None;
        }
        state.successors(rule, |it| found.extend(seen.insert(it.clone()).then_some(it)));
    }
    Some(seen.len())
}

#[test]
fn the_ticks_of_a_silence_make_no_timer_run_fast() {
    let states = check(RULE).expect("no timer runs fast");
    assert!(states > 100_000, "{states}");
}

#[test]
fn each_part_of_the_rule_is_needed() {
    let whole_silence: fn(Duration, &Pacing) -> u32 = |silence, pacing| {
        Bucket::earned_in(silence + Duration::from_millis(TICK_MS as u64), pacing)
    };
    for (name, rule) in [
        ("the longer silence", Rule { choose: u32::max, ..RULE }),
        ("the silence since a beat", Rule { counts_from_entry: false, ..RULE }),
        ("no allowance for a late trigger", Rule { earn: whole_silence, ..RULE }),
        ("no charge for a neighbour's rows", Rule { charge: |_| {}, ..RULE }),
    ] {
        assert_eq!(check(rule), None, "{name}");
    }
}
