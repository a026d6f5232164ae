//! Which cells a peer still needs. It holds slots, never values: whatever is sent is read from the
//! port at that moment, so it is always the latest.
//!
//! Every written cell is queued, or its last carrier is in flight, or that carrier has arrived.
//! The queue is first in, first out and holds a cell once, so no cell starves.
//!
//! One slot more than the link has cells is its *probe*, which has no contents but is timed like any cell.

use super::patience::Patience;
use super::window::Receipt;
use port::cache::warm_at;
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

/// In place of a frame's number, which starts at 1.
const NO_CARRIER: u64 = 0;
const QUEUED: u64 = u64::MAX;
/// So that a link with few cells still times the earlier writes of a stall.
const SPARE_IN_FLIGHT: usize = 256;

pub struct Outbox {
    /// For each slot: `QUEUED`, or the last frame that carried it.
    carriers: Vec<u64>,
    queue: VecDeque<Write>,
    /// When the first of those must leave.
    due_ns: u64,
    pub cause: u32,
    /// With their frames, oldest first. An entry is sent again only while it matches `carriers`.
    in_flight: VecDeque<(u64, Write)>,
    /// By slot, the time of a write that was lost, until a later carrier arrives.
    lost: FxHashMap<u32, u64>,
}

#[derive(Clone, Copy)]
struct Write {
    slot: u32,
    at_ns: u64,
}

impl Outbox {
    pub fn new(slots: usize) -> Self {
        let carriers = vec![NO_CARRIER; slots + 1];
        let (queue, in_flight, lost) = Default::default();
        Self { carriers, queue, due_ns: 0, cause: 0, in_flight, lost }
    }

    /// Whether the queue has just the cells that count as queued, and they will leave.
    pub fn is_consistent(&self, now_ns: u64) -> bool {
        let queued = (0..).zip(&self.carriers).filter(|it| *it.1 == QUEUED).map(|it| it.0);
        let weight = |slot: u32| u64::from(slot) + 1;
        self.due_ns <= now_ns + Patience::Swept.wait_ns()
            && queued.map(weight).sum::<u64>()
                == self.queue.iter().map(|it| weight(it.slot)).sum::<u64>()
    }

    #[inline]
    pub fn warm(&self, slot: u32) {
        warm_at(&self.carriers, slot as usize);
    }

    /// The cell is to leave at `at_ns`, and is timed from then.
    #[inline]
    pub fn enqueue(&mut self, slot: u32, at_ns: u64) {
        if self.queue.is_empty() || at_ns < self.due_ns { self.cause = slot; }
        self.due_ns = if self.queue.is_empty() { at_ns } else { self.due_ns.min(at_ns) };
        if std::mem::replace(&mut self.carriers[slot as usize], QUEUED) != QUEUED {
            self.queue.push_back(Write { slot, at_ns });
        }
    }

    pub fn probe(&mut self, now_ns: u64) {
        self.enqueue(self.carriers.len() as u32 - 1, now_ns);
    }

    /// For a new boot of the peer. The time without one is no delay.
    pub fn enqueue_all(&mut self, now_ns: u64) {
        (0..self.carriers.len() as u32 - 1).for_each(|slot| self.enqueue(slot, now_ns));
        self.queue.iter_mut().for_each(|it| it.at_ns = now_ns);
        self.in_flight.clear();
        self.lost.clear();
    }

    pub fn is_due(&self, now_ns: u64) -> bool {
        self.due_ns().is_some_and(|it| it <= now_ns)
    }

    pub fn due_ns(&self) -> Option<u64> {
        (!self.queue.is_empty()).then_some(self.due_ns)
    }

    #[inline]
    pub fn front(&self) -> Option<u32> {
        self.queue.front().map(|it| it.slot)
    }

    /// The cells that were sent, and that no receipt has passed.
    pub fn unreceipted(&self) -> impl Iterator<Item = u32> {
        let is_last = |&&(number, it): &&(u64, Write)| self.carriers[it.slot as usize] == number;
        self.in_flight.iter().filter(is_last).map(|it| it.1.slot)
    }

    /// Takes the front off the queue: sent in frame `carrier`, or with nothing to send.
    #[inline]
    pub fn pop(&mut self, carrier: Option<u64>) {
        let Some(write) = self.queue.pop_front() else { return };
        self.carriers[write.slot as usize] = carrier.unwrap_or(NO_CARRIER);
        self.in_flight.extend(carrier.map(|number| (number, write)));
        // No receipts come during a partition.
        if self.in_flight.len() > 2 * self.carriers.len() + SPARE_IN_FLIGHT {
            self.in_flight.retain(|&(number, it)| self.carriers[it.slot as usize] == number);
        }
    }

    /// Queues again each cell whose last carrier the receipt passes over, and counts them. For each cell that has
    /// arrived, `arrived` is given the time of the first write that this makes good.
    pub fn settle(&mut self, receipt: &Receipt, mut arrived: impl FnMut(u64)) -> u64 {
        let mut resent = 0;
        while let Some((number, Write { slot, at_ns })) =
            self.in_flight.pop_front_if(|(number, _)| *number <= receipt.highest)
        {
            if receipt.covers(number) {
                let lost_ns = if self.lost.is_empty() { None } else { self.lost.remove(&slot) };
                arrived(lost_ns.unwrap_or(at_ns));
                continue;
            }
            self.lost.entry(slot).or_insert(at_ns);
            if self.carriers[slot as usize] == number {
                self.enqueue(slot, at_ns);
                self.due_ns = 0;
                resent += u64::from(slot as usize + 1 < self.carriers.len());
            }
        }
        resent
    }
}
