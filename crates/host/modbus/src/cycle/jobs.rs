//! The jobs of one cycle, and the request that each makes.

use super::frames::Request;
use super::{Asked, Cycle, Duty, Head, Image, Job, Tally, heads};
use crate::requests::Span;
use std::ops::Range;
use std::time::Duration;

/// After so many cycles in a row, it is the device that is slow, and not this machine.
const SLOW_CYCLES: u32 = 3;

impl Cycle {
    pub(super) fn begin_cycle(&mut self, now: Duration, image: &mut impl Image) {
        let last = std::mem::take(&mut self.tally);
        self.timing.writes = last.writes.max(self.plan.timing.writes);
        self.timing.reads = last.reads.max(self.plan.timing.reads);
        self.judge_speed(&last, image);
        (self.number, self.next_start) = (self.number + 1, now + self.timing.period);
        heads::mend(&mut self.plan.heads);
        self.units.silent().for_each(|unit| image.trouble(Some(unit), "no answer", ""));
        let writes = self.order.iter().filter(|&&it| !self.units.is_silent(self.unit_of(it)));
        let scans = self.plan.scans.iter().filter(|&&unit| !self.units.is_silent(unit));
        let writes = writes.map(|&block| Job::Write { block, made: 0, has_spare: true });
        self.jobs = writes.chain(scans.map(|&unit| Job::Scan(unit))).chain([Job::Spare]).collect();
    }

    /// A map whose `answer_ms` is plainly false lights no lamp.
    fn judge_speed(&mut self, last: &Tally, image: &mut impl Image) {
        let (timing, declared) = (&self.timing, last.answers * self.timing.answer);
        let limits = [declared, declared + timing.silence() / 2];
        for (count, limit) in self.slow_cycles.iter_mut().zip(limits) {
            *count = if last.answering > limit { count.saturating_add(1) } else { 0 };
        }
        let detail = || {
            let took = (last.answering / last.answers).as_secs_f64() * 1e3;
            format!("answers take {took:.1} ms, and `answer_ms` is {}", timing.answer.as_millis())
        };
        if self.is_too_slow() && self.plan.heads.iter().any(|head| !head.holds) {
            image.trouble(None, "too slow for its lamps, which stay safe", &detail());
        } else if self.slow_cycles[0] >= 4 * SLOW_CYCLES {
            image.trouble(None, "slower than its map says", &detail());
        }
    }

    fn is_too_slow(&self) -> bool {
        self.slow_cycles[1] >= SLOW_CYCLES
    }

    /// Makes the first job's next request, or else takes the job off.
    pub(super) fn work_on(&mut self, job: Job, now: Duration, image: &mut impl Image) {
        let mut reads = Vec::new();
        match job {
            Job::Write { block, has_spare, .. } => self.ask_write(block, has_spare, now, image),
            Job::Scan(unit) if self.units.may_read(unit, now) => reads = image.begin_scan(unit),
            Job::Scan(_) => {}
            Job::Read(span) => self.ask(Request::read(self.transaction, span), 0..0),
            // The slot's time has gone on that miss.
            Job::Spare if self.tally.has_missed => {}
            Job::Spare => self.ask_silent_unit(now, image),
        }
        if self.asked.is_none() {
            if let Some(Job::Write { block, made: 1.., .. }) = self.jobs.pop_front() {
                self.put_last(block);
            }
            reads.into_iter().rev().for_each(|span| self.jobs.push_front(Job::Read(span)));
        }
    }

    fn ask_silent_unit(&mut self, now: Duration, image: &mut impl Image) {
        for unit in Vec::from_iter(self.units.silent()) {
            for at in 0..self.order.len() {
                if self.asked.is_none() && self.unit_of(self.order[at]) == unit {
                    self.ask_write(self.order[at], true, now, image);
                }
            }
            if self.asked.is_none()
                && self.plan.scans.contains(&unit)
                && let Some(&span) = image.begin_scan(unit).first()
            {
                self.ask(Request::read(self.transaction, span), 0..0);
            }
        }
    }

    pub(super) fn plan_block(
        &mut self,
        block: usize,
        now: Duration,
        image: &mut impl Image,
    ) -> &mut [Head] {
        let (numbers, is_too_slow) = (self.plan.blocks[block].heads.clone(), self.is_too_slow());
        let (heads, margin) = (&mut self.plan.heads[numbers.clone()], self.timing.margin());
        for (number, head) in numbers.clone().zip(&mut *heads) {
            let mut order = image.order(number, margin);
            order.live.take_if(|_| self.is_ending || is_too_slow && !head.holds);
            if self.is_ending && order.duty == Duty::Lead {
                order.duty = Duty::Answer { is_due: true };
            }
            let is_due = order.duty == Duty::Answer { is_due: true };
            head.plan(order, &self.timing, now);
            if is_due && head.is_settled() && !head.holds {
                image.note_shown(number, false);
            }
        }
        heads::fill(heads);
        let unit = heads[0].span.first.unit;
        // The other blocks may not have been planned since the start or the takeover.
        let is_first = heads.iter().any(Head::has_its_first_wish);
        let is_reached = self.is_reached(unit);
        let [first, end] = [u8::lt, u8::le].map(|precedes| {
            self.plan.heads.partition_point(|it| precedes(&it.span.first.unit, &unit))
        });
        for (number, head) in (first..end).zip(&mut self.plan.heads[first..end]) {
            if !numbers.contains(&number) && (is_first || head.may_be_late(&self.timing, now)) {
                head.judge(&image.order(number, margin), &self.timing, now);
            }
        }
        let heads = (&mut self.plan.heads[first..end], numbers.start - first..numbers.end - first);
        if self.units.watchdog(unit).guard(heads, is_reached, &self.timing, now) {
            let detail = "this gateway puts out the lamps that it does not lead; if that one runs, \
                          check that both hosts have the same drivers, with the same maps";
            image.trouble(Some(unit), "no word from the other host's gateway", detail);
        }
        &mut self.plan.heads[numbers]
    }

    /// A stretch with a lit lamp is always written. The others take turns, while the block `has_slot`.
    fn ask_write(&mut self, block: usize, has_slot: bool, now: Duration, image: &mut impl Image) {
        let (numbers, cycle) = (self.plan.blocks[block].heads.clone(), self.number);
        if self.plan.heads[numbers.clone()].iter().all(|head| head.tried == cycle) {
            return;
        }
        image.sample();
        let slots = self.plan.blocks[block].slots;
        let heads = self.plan_block(block, now, image);
        heads::rest(heads, slots, cycle, now);
        let can_wait = |run: &Range<usize>| !heads[run.clone()].iter().any(Head::is_urgent);
        let runs = heads::runs(heads, cycle).into_iter().filter(|run| has_slot || !can_wait(run));
        let Some(run) = runs.min_by_key(|run| (can_wait(run), heads[run.start].tried)) else {
            return;
        };
        let wishes = heads[run.clone()].iter().flat_map(|head| &head.wish);
        let words = Vec::from_iter(wishes.flat_map(|wish| &wish.words).copied());
        let span = Span { first: heads[run.start].span.first, count: words.len() };
        let request = Request::write(self.transaction, span, &words, self.plan.has_single_writes);
        self.ask(request, numbers.start + run.start..numbers.start + run.end);
    }

    fn ask(&mut self, request: Request, heads: Range<usize>) {
        self.transaction = self.transaction.wrapping_add(1);
        let is_urgent = self.plan.heads[heads.clone()].iter().any(Head::is_urgent);
        self.asked =
            Some(Asked { request, heads, is_urgent, sent: Duration::ZERO, is_repeated: false });
    }
}
