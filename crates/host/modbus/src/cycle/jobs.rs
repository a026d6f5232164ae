//! The jobs of one cycle, and the request that each makes.

use super::frames::Request;
use super::{Asked, Cycle, Image, Job, Order, Tally, Write};
use crate::layout::Span;
use std::time::Duration;

/// After so many cycles in a row, it is the device that is slow, and not this machine.
const SLOW_CYCLES: u32 = 3;

impl Cycle {
    pub(super) fn begin_cycle(&mut self, now: Duration, image: &mut impl Image) {
        let last = std::mem::take(&mut self.tally);
        self.judge_speed(&last, image);
        (self.number, self.next_start) = (self.number + 1, now + self.plan.timing.period);
        self.units.silent().for_each(|unit| image.trouble(Some(unit), "no answer", ""));
        let writes = self.order.iter().filter(|&&it| !self.units.is_silent(self.plan.blocks[it]));
        let scans = self.plan.scans.iter().filter(|&&unit| !self.units.is_silent(unit));
        let writes = writes.map(|&block| Job::Write(block));
        self.jobs = writes.chain(scans.map(|&unit| Job::Scan(unit))).chain([Job::Spare]).collect();
    }

    /// A map whose `answer_ms` is plainly false lights no lamp.
    fn judge_speed(&mut self, last: &Tally, image: &mut impl Image) {
        let (timing, declared) = (&self.plan.timing, last.answers * self.plan.timing.answer);
        let limits = [declared, declared + timing.silence() / 2];
        for (count, limit) in self.slow_cycles.iter_mut().zip(limits) {
            *count = if last.answering > limit { count.saturating_add(1) } else { 0 };
        }
        let detail = || {
            let took = (last.answering / last.answers).as_secs_f64() * 1e3;
            format!("answers take {took:.1} ms, and `answer_ms` is {}", timing.answer.as_millis())
        };
        if self.is_too_slow() && !timing.watchdog.is_zero() {
            image.trouble(None, "too slow for its lamps, which stay safe", &detail());
        } else if self.slow_cycles[0] >= 4 * SLOW_CYCLES {
            image.trouble(None, "slower than its map says", &detail());
        }
    }

    pub(super) fn is_too_slow(&self) -> bool {
        self.slow_cycles[1] >= SLOW_CYCLES
    }

    /// Makes the first job's request, or else takes the job off.
    pub(super) fn work_on(&mut self, job: Job, now: Duration, image: &mut impl Image) {
        let mut reads = Vec::new();
        match job {
            Job::Write(block) => self.ask_write(block, now, image),
            Job::Scan(unit) if self.units.may_read(unit, now) => reads = image.begin_scan(unit),
            Job::Scan(_) | Job::Probe => {}
            Job::Read(span) => self.ask(Request::read(self.transaction, span), None),
            // The slot's time has gone on that miss.
            Job::Spare if self.tally.has_missed => {}
            // With no other answer, the silent unit would be taken for a silent connection.
            Job::Spare if self.tally.answers == 0 && self.is_waiting(now) => {}
            Job::Spare => self.ask_silent_unit(now, image),
        }
        if self.asked.is_none() {
            self.jobs.pop_front();
            reads.into_iter().rev().for_each(|span| self.jobs.push_front(Job::Read(span)));
        }
    }

    /// Whether a sound unit's writes may be waiting for a late lamp.
    fn is_waiting(&self, now: Duration) -> bool {
        let mut blocks = self.blocks.iter().zip(&self.plan.blocks);
        blocks.any(|(block, &unit)| block.may_wait(now) && !self.units.is_silent(unit))
    }

    fn ask_silent_unit(&mut self, now: Duration, image: &mut impl Image) {
        for unit in Vec::from_iter(self.units.silent()) {
            for at in 0..self.order.len() {
                if self.asked.is_none() && self.plan.blocks[self.order[at]] == unit {
                    self.ask_write(self.order[at], now, image);
                }
            }
            if self.asked.is_none()
                && let Some(span) = self.first_read(unit, image)
            {
                self.ask(Request::read(self.transaction, span), None);
            }
        }
    }

    fn first_read(&self, unit: u8, image: &mut impl Image) -> Option<Span> {
        self.plan.scans.contains(&unit).then(|| image.begin_scan(unit).first().copied())?
    }

    /// A gateway that ends, or whose device is too slow, has no value for a lamp.
    pub(super) fn order_of(&self, block: usize, image: &mut impl Image) -> Order {
        let mut order = image.order(block);
        for head in &mut order.heads {
            head.live.take_if(|_| self.is_ending || self.is_too_slow() && head.safe.is_some());
        }
        order
    }

    fn ask_write(&mut self, block: usize, now: Duration, image: &mut impl Image) {
        let (order, timing) = (self.order_of(block, image), &self.plan.timing);
        let Some(write) = self.blocks[block].decide(&order, timing, now) else { return };
        if timing.idle.is_some() && write.send_by.is_some() && !self.is_caught_up() {
            // No other host could take the answer to one of the unit's own reads for another's.
            let read = self.first_read(write.span.first.unit, image);
            self.jobs.push_front(Job::Probe);
            let span = read.unwrap_or(Span { count: 1, ..write.span });
            return self.ask(Request::read(self.transaction, span), None);
        }
        let is_single = self.plan.has_single_writes;
        let request = Request::write(self.transaction, write.span, &write.words, is_single);
        self.ask(request, Some((block, write)));
    }

    fn ask(&mut self, request: Request, write: Option<(usize, Write)>) {
        self.transaction = self.transaction.wrapping_add(1);
        self.asked = Some(Asked { request, write, sent: Duration::ZERO, is_repeated: false });
    }
}
