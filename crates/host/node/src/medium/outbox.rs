//! Which cells a peer still needs. It holds slots, never values: whatever is sent is read from the
//! port at that moment, so it is always the latest.
//!
//! Every written cell is queued, or its last carrier is in flight, or that carrier has arrived.
//! The queue is first in, first out and holds a cell once, so no cell starves.

use super::window::Receipt;
use port::cache::warm_at;
use std::collections::VecDeque;

/// In place of a frame's number, which starts at 1.
const NO_CARRIER: u64 = 0;
const QUEUED: u64 = u64::MAX;

pub struct Outbox {
    /// For each slot: `QUEUED`, or the last frame that carried it.
    carriers: Vec<u64>,
    queue: VecDeque<u32>,
    /// (frame, slot), oldest first. An entry counts only while it matches `carriers`.
    in_flight: VecDeque<(u64, u32)>,
}

impl Outbox {
    pub fn new(slots: usize) -> Self {
        let carriers = vec![NO_CARRIER; slots];
        Self { carriers, queue: VecDeque::new(), in_flight: VecDeque::new() }
    }

    /// Whether the queue has just the cells that count as queued.
    pub fn is_consistent(&self) -> bool {
        let queued = (0..).zip(&self.carriers).filter(|it| *it.1 == QUEUED).map(|it| it.0);
        let weight = |slot: u32| u64::from(slot) + 1;
        queued.map(weight).sum::<u64>() == self.queue.iter().copied().map(weight).sum::<u64>()
    }

    #[inline]
    pub fn warm(&self, slot: u32) {
        warm_at(&self.carriers, slot as usize);
    }

    #[inline]
    pub fn enqueue(&mut self, slot: u32) {
        if std::mem::replace(&mut self.carriers[slot as usize], QUEUED) != QUEUED {
            self.queue.push_back(slot);
        }
    }

    pub fn enqueue_all(&mut self) {
        (0..self.carriers.len() as u32).for_each(|slot| self.enqueue(slot));
    }

    #[inline]
    pub fn front(&self) -> Option<u32> {
        self.queue.front().copied()
    }

    /// The cells that were sent, and that no receipt has passed.
    pub fn unreceipted(&self) -> impl Iterator<Item = u32> {
        let is_last = |&&(number, slot): &&(u64, u32)| self.carriers[slot as usize] == number;
        self.in_flight.iter().filter(is_last).map(|&(_, slot)| slot)
    }

    /// Takes the front off the queue: sent in frame `carrier`, or with nothing to send.
    #[inline]
    pub fn pop(&mut self, carrier: Option<u64>) {
        let Some(slot) = self.queue.pop_front() else { return };
        self.carriers[slot as usize] = carrier.unwrap_or(NO_CARRIER);
        self.in_flight.extend(carrier.map(|number| (number, slot)));
        // No receipts come during a partition.
        if self.in_flight.len() > 2 * self.carriers.len() {
            self.in_flight.retain(|&(number, slot)| self.carriers[slot as usize] == number);
        }
    }

    /// Queues again each cell whose last carrier the receipt passes over, and counts them.
    pub fn settle(&mut self, receipt: &Receipt) -> u64 {
        let mut lost = 0;
        while let Some((number, slot)) = self.in_flight.pop_front_if(|(n, _)| *n <= receipt.highest)
        {
            if !receipt.covers(number) && self.carriers[slot as usize] == number {
                self.enqueue(slot);
                lost += 1;
            }
        }
        lost
    }
}
