//! When the readings behind a log's latest outputs were taken. It is kept in memory alone, since a
//! time on this boot's clock means nothing to another.

use protocol::age::{Code, Dial, Lead, Slips, Stamp, elapsed_ms};
use protocol::entry::{Births, Record};
use quorum::Address;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// Older values of a stream have no known age.
const TICKS: u64 = 128;

/// The clock that it shows to controllers and clients. That gets another zero once it is seen to have stood
/// still, so no time from before gives an age.
pub struct Clock {
    nonce: AtomicU64,
    leads: Mutex<BTreeMap<Address, Lead>>,
}

impl Clock {
    pub fn new() -> Self {
        Self { nonce: rand::random::<u64>().into(), leads: Mutex::default() }
    }

    pub fn at(&self, now: Duration) -> Code {
        Dial::new(self.nonce.load(Relaxed)).at(now)
    }

    pub fn reading(&self, now: Duration) -> Reading {
        let leads = net::lock(&self.leads);
        let slips = leads.values().map(|it| it.slips).collect();
        Reading { code: self.at(now), now: Stamp::at(now), slips }
    }

    /// That boot of another recorder had read `theirs` before this clock read `now`.
    pub fn hear(&self, other: Address, (boot, theirs): (u64, Duration), now: Duration) {
        let mut leads = net::lock(&self.leads);
        let lead = leads.entry(other).or_default();
        if lead.has_leapt(Dial::new(boot).at(theirs), now, || now) {
            self.nonce.store(rand::random(), Relaxed);
        }
        // A request waits in no cell.
        lead.settle();
    }
}

/// What a [`Clock`] reads, and the short freezes that it may have had.
pub struct Reading {
    code: Code,
    now: Stamp,
    slips: Vec<Slips>,
}

impl Reading {
    fn age_ms(&self, born: Code) -> Option<u32> {
        let stamp = self.now.earlier_by(self.code.saturating_sub(born));
        elapsed_ms(born, self.code + Slips::most_since(&self.slips, stamp))
    }
}

pub struct Ages {
    births: Births,
    slots: usize,
    /// A line for each of the latest ticks, with a place for each slot. Zero is on no dial.
    born: Box<[Code]>,
}

impl Ages {
    pub fn new(seat: u8, slots: usize) -> Self {
        Self { births: Births::new(seat), slots, born: vec![0; TICKS as usize * slots].into() }
    }

    fn place(&self, slot: usize, tick: u64) -> usize {
        (tick % TICKS) as usize * self.slots + slot
    }

    pub fn begin_entry(&mut self) {
        self.births.begin_entry();
    }

    /// Takes each record of the entry in turn, with its slot if it is a value.
    #[inline]
    pub fn note(&mut self, record: Record, slot: Option<usize>) {
        self.births.note(record);
        if let (Record::Output { tick, .. }, Some(slot)) = (record, slot) {
            self.born[self.place(slot, tick)] = self.births.born().unwrap_or(0);
        }
    }

    /// The ages of the last of `ticks`, in a column that has `next` ticks.
    pub fn of(&self, slot: usize, ticks: Range<u64>, next: u64, now: &Reading) -> Vec<Option<u32>> {
        let kept = ticks.start.max(next.saturating_sub(TICKS))..ticks.end;
        let ages = kept.map(|tick| now.age_ms(self.born[self.place(slot, tick)]));
        ages.skip_while(Option::is_none).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::age::Echo;

    fn hear(clock: &Clock, theirs: u64, now: u64) {
        let [theirs, now] = [theirs, now].map(Duration::from_millis);
        clock.hear(Address { zone: 0, seat: 1 }, (7, theirs), now)
    }

    fn save(clock: &Clock, ages: &mut Ages, tick: u64, now: u64) {
        let echo = Echo { reader: clock.at(Duration::from_millis(now)), writer: 1 };
        ages.note(Record::Echo { seat: 0, echo }, None);
        ages.note(Record::Born(Some(1)), None);
        ages.note(Record::Output { output: 0, tick, bits: 0 }, Some(0));
    }

    #[test]
    fn a_value_that_was_held_through_a_freeze_has_no_age_once_a_peer_is_heard() {
        let (clock, mut ages, ms) = (Clock::new(), Ages::new(0, 1), Duration::from_millis);
        let known =
            |ages: &Ages, next, now| ages.of(0, 0..next, next, &clock.reading(ms(now))).len();
        (0..=2_000).step_by(200).for_each(|now| hear(&clock, now, now));
        save(&clock, &mut ages, 0, 2_000);
        // Its clock runs on through a pause, in which requests wait.
        (2_200..=5_000).step_by(200).for_each(|theirs| hear(&clock, theirs, 5_000));
        assert_eq!(known(&ages, 1, 5_000), 1);
        hear(&clock, 8_000, 5_020);
        assert_eq!(known(&ages, 1, 5_020), 0);
        save(&clock, &mut ages, 1, 5_040);
        hear(&clock, 8_200, 5_220);
        assert_eq!(known(&ages, 2, 5_220), 1);
    }

    #[test]
    fn a_short_freeze_is_added_to_the_age_of_a_value_however_long_that_is_held() {
        for held in [200, 10_000] {
            let age_after = |frozen: u64| {
                let (clock, mut ages, ms) = (Clock::new(), Ages::new(0, 1), Duration::from_millis);
                (0..=2_000).step_by(200).for_each(|now| hear(&clock, now, now));
                save(&clock, &mut ages, 0, 2_000);
                hear(&clock, 2_200, 2_200 - frozen);
                ages.of(0, 0..1, 1, &clock.reading(ms(2_000 + held - frozen)))[0].unwrap()
            };
            assert!((held..held + 10 + held / 1_000).contains(&age_after(0).into()));
            assert_eq!([20, 50, 90].map(age_after), [age_after(0); 3]);
        }
    }

    #[test]
    fn a_freeze_just_after_a_peers_first_request_is_noticed() {
        let (clock, mut ages) = (Clock::new(), Ages::new(0, 1));
        hear(&clock, 100, 100);
        save(&clock, &mut ages, 0, 150);
        hear(&clock, 1_000, 300);
        assert_eq!(ages.of(0, 0..1, 1, &clock.reading(Duration::from_millis(300))), []);
    }
}
