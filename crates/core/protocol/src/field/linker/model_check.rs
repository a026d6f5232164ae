//! Runs the real [`Counter`] and [`Latch`] of one link through every order of events, within bounds.
//!
//! Each tick of the output has either value. Each linker hears any of the ticks, however late, and may restart. Any
//! linker's leader may take over, find its value too old, and take a tick or none.

use super::history::{Entry, History};
use super::trunk::Counter;
use super::*;
use crate::field::{Ledger, Next};
use std::collections::HashSet;
use std::vec;

const INPUT: LinkedInput = LinkedInput { number: 0, link: LinkId(7), safe: 1, is_real: false };

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct World {
    /// For each linker, the ticks that it has heard, as bits.
    heard: [u16; 2],
    leader: usize,
    latch: Latch,
    ledger: Ledger,
    /// Gaps, restarts and falls that may still come.
    faults: u8,
    pulses: u8,
    /// The triggers at which it has had no value, or a linker that does not vouch.
    excuses: u8,
    /// The latest tick that has been latched as a reading, that has been offered, and that had been by the last safe value.
    latched: u64,
    offered: u64,
    covered: u64,
}

/// Its values, and what a linker gives for each set of them that it has heard.
struct Output(Vec<u64>, Vec<Option<Relayed>>);

impl Output {
    fn new(values: Vec<u64>) -> Self {
        let mut new = Self(values, Vec::new());
        new.1 = (0..1 << new.0.len()).map(|heard| new.count(heard)).collect();
        new
    }

    fn reading(&self, heard: u16) -> Option<Relayed> {
        self.1[usize::from(heard) % self.1.len()]
    }

    fn last(&self) -> u64 {
        self.0.len() as u64 - 1
    }

    /// The ticks at which its trains begin.
    fn trains(&self) -> impl Iterator<Item = u64> {
        (1..).zip(self.0.windows(2)).filter(|it| it.1 == [0, 1]).map(|it| it.0)
    }

    fn count(&self, heard: u16) -> Option<Relayed> {
        let (mut history, mut counter) = (History::default(), Counter::new(INPUT));
        for tick in (1..=self.last()).filter(|it| heard >> it & 1 == 1) {
            let bits = self.0[tick as usize];
            let same = self.0[..tick as usize].iter().rev().take_while(|&&it| it == bits).count();
            let saved = Saved { tick, bits, born: Some(Duration::ZERO), lag_ms: 0 };
            let entry = Entry { saved, since: tick - same as u64, producer: Producer(0) };
            history.take(entry, Duration::ZERO);
            counter.count_to(tick, &history);
        }
        counter.reading()
    }

    fn trigger(&self, mut world: World, is_young: bool, takes_tick: bool) -> World {
        let (young, before) =
            (self.reading(world.heard[world.leader]).filter(|_| is_young), world.ledger);
        let verdict = world.latch.judge(&mut world.ledger, young, Duration::ZERO);
        let source = young.and_then(|it| it.dated).map(|it| it.1).filter(|_| !verdict.has_failed);
        let misses = |it: SourceTick| {
            let is_unheard = |tick: u64| world.heard[world.leader] >> tick & 1 == 0;
            (before.source_tick..=it.tick).any(is_unheard)
        };
        let is_excused = source.map_or(takes_tick && !before.is_safe, |it| {
            misses(it) && world.ledger.is_broken && !before.is_broken
        });
        world.excuses += u8::from(is_excused);
        let next = verdict.next(&world.ledger).expect("a link never waits");
        world.offered = world.offered.max(source.map_or(0, |it| it.tick));
        if takes_tick {
            if next == Next::Reading {
                let tick = source.expect("it has a value").tick;
                let has_value = |it: u64| self.0[it as usize] == self.0[tick as usize];
                assert!((tick..=world.latched).all(has_value), "an older value follows a newer");
                assert!(
                    self.trains().all(|it| it > tick || it <= world.covered)
                        || world.ledger.owed > 0,
                    "a train is missed"
                );
                world.latched = world.latched.max(tick);
            } else {
                world.covered = world.offered;
                world.pulses += u8::from(!before.is_safe);
            }
            world.ledger.latch((next != Next::Reading).into());
        }
        world
    }

    fn successors(&self, world: World) -> Vec<World> {
        let mut all = vec![World { leader: 1 - world.leader, latch: Latch::default(), ..world }];
        let faulty = world.faults.checked_sub(1).map(|faults| World { faults, ..world });
        for takes_tick in [false, true] {
            // A new leader that is behind falls too, and must not do so for ever.
            all.extend(Some(self.trigger(world, true, takes_tick)).filter(|it| it.excuses <= 2));
            all.extend(faulty.map(|it| self.trigger(it, false, takes_tick)));
        }
        for linker in 0..2 {
            let with = |mut world: World, heard| (world.heard[linker] = heard, world).1;
            let (heard, next) = (world.heard[linker], u64::from(world.heard[linker].ilog2() + 1));
            all.extend((next <= self.last()).then(|| with(world, heard | 1 << next)));
            for tick in next..=self.last() {
                all.extend(
                    faulty
                        .into_iter()
                        .flat_map(|it| [heard, 0].map(|kept| with(it, kept | 1 << tick))),
                );
            }
        }
        all
    }

    /// With no more faults, the leader hears the rest and latches all that it owes.
    fn check_end(&self, mut world: World) {
        let heard = &mut world.heard[world.leader];
        *heard |= u16::MAX << heard.ilog2();
        let end = (0..2 * self.0.len()).fold(world, |it, _| self.trigger(it, true, true));
        let trains = self.trains().count() as u8;
        assert!(!end.ledger.is_safe && end.ledger.total <= trains.into());
        assert!(end.pulses <= trains + end.excuses, "a train is repeated or invented");
        let is_whole = end.heard.iter().all(|&it| (u32::from(it) + 2).is_power_of_two());
        assert!(end.pulses >= trains || !is_whole, "two trains are merged");
    }
}

#[test]
fn each_train_is_one_pulse_however_far_the_linkers_lag_each_other() {
    const TICKS: u32 = 4;
    for values in 0..1 << TICKS {
        let output = Output::new(
            [0, 0].into_iter().chain((0..TICKS).map(|it| values >> it & 1)).chain([0]).collect(),
        );
        let first =
            World { heard: [0b10; 2], ledger: Ledger::new(1), faults: 1, ..World::default() };
        let (mut seen, mut left) = (HashSet::new(), vec![output.trigger(first, true, true)]);
        while let Some(world) = left.pop() {
            output.check_end(world);
            left.extend(output.successors(world).into_iter().filter(|&it| seen.insert(it)));
        }
    }
}

/// The ledger after a leader has been offered the end of this output, by a linker of that `link`.
fn resumed(mut ledger: Ledger, link: LinkId, values: &[u64]) -> Ledger {
    let mut young = Output::new(values.into()).reading(u16::MAX).unwrap();
    young.dated.iter_mut().for_each(|it| it.1.link = link);
    Latch::default().judge(&mut ledger, Some(young), Duration::ZERO);
    ledger
}

#[test]
fn a_ledger_of_the_last_release_goes_on_from_its_tick_and_that_of_another_link_does_not() {
    let marks = [Some(crate::field::Mark { boot: 5, lapses: 1, count: 40, total: 40 }); 2];
    let old = Ledger { total: 40, marks, source_tick: 3, ..Ledger::unwatched(1) };
    let ledger = resumed(old, INPUT.link, &[0, 0, 1, 0, 1, 0]);
    assert_eq!((ledger.owed, ledger.is_broken, ledger.source_tick), (1, false, 5));
    let ledger = resumed(ledger, LinkId(9), &[0, 0, 1, 0, 1, 0, 1, 0]);
    assert_eq!((ledger.owed, ledger.is_broken, ledger.source_tick), (1, true, 7));
}

#[test]
fn a_linker_vouches_for_eight_trains_and_no_more() {
    for (trains, is_whole) in [(8, true), (9, false)] {
        let (mut history, mut counter) = (History::default(), Counter::new(INPUT));
        for tick in 1..=2 * trains + 1 {
            let saved = Saved { tick, bits: 1 - tick % 2, born: Some(Duration::ZERO), lag_ms: 0 };
            history.take(Entry { saved, since: tick, producer: Producer(0) }, Duration::ZERO);
            counter.count_to(tick, &history);
        }
        let mut ledger = Ledger { source_tick: 1, ..Ledger::unwatched(1) };
        let verdict = Latch::default().judge(&mut ledger, counter.reading(), Duration::ZERO);
        assert_eq!(
            (ledger.owed, ledger.is_broken, verdict.has_overflowed),
            (8, !is_whole, !is_whole)
        );
    }
}
