//! What follows from a request's answer, or from its time-out.

use super::frames::{Answer, Request, is_put_off};
use super::heads::{self, Failure};
use super::{Asked, Cycle, Head, Image, Job, Link};
use std::time::Duration;

/// So many requests back, an answer is taken for a late one.
const RECENT: u16 = 4_096;

impl Cycle {
    pub(super) fn receive(&mut self, frame: &[u8], now: Duration, image: &mut impl Image) {
        let Some(asked) = self.asked.take_if(|it| it.request.is_meant_by(frame)) else {
            let number = frame.first_chunk().map_or(self.transaction, |&it| u16::from_be_bytes(it));
            return match self.transaction.wrapping_sub(number) {
                1..=RECENT => {
                    image.trouble(None, "an answer came after its time-out", "raise `timeout_ms`")
                }
                _ => image.trouble(None, "an answer has the number of no recent request", ""),
            };
        };
        let Request { span, is_write, .. } = asked.request;
        let unit = span.first.unit;
        let Some(answer) = asked.request.answer(frame) else {
            self.asked = Some(asked);
            return match is_put_off(frame) {
                true => image.trouble(
                    Some(unit),
                    "it has put the request off",
                    "exception 5, acknowledge",
                ),
                false => image.trouble(Some(unit), "its answer does not fit the request", ""),
            };
        };
        if let Link::Open { has_worked, .. } = &mut self.link {
            *has_worked = true;
        }
        (self.failures, self.has_fallen_silent) = (0, false);
        self.unanswered.clear();
        if let Answer::Absent = answer {
            image.trouble(Some(unit), "no answer", "its serial gateway cannot reach it");
            self.miss(&asked);
            self.vouch(now, image);
            return self.units.note_connection_works();
        }
        self.units.note_connection_works();
        self.tally.answers += 1;
        self.tally.answering += now.saturating_sub(asked.sent).min(self.timing.timeout);
        let quiet_until = now + self.timing.answer;
        self.units.note_answer(unit, self.number);
        let is_believed =
            matches!(answer, Answer::Done(_)) && self.units.believe(unit, is_write, quiet_until);
        let is_spare = matches!(self.jobs.front(), Some(Job::Spare));
        let heads = &mut self.plan.heads[asked.heads.clone()];
        let failure = match answer {
            Answer::Done(_) if is_believed && is_write => {
                for (number, head) in asked.heads.clone().zip(heads) {
                    if let Some(is_live) = head.note_acknowledged(asked.sent, now) {
                        image.note_shown(number, is_live);
                    }
                }
                None
            }
            Answer::Done(words) if is_believed && !is_spare => {
                image.take(span, &words);
                None
            }
            Answer::Refused { is_busy, cause } => {
                image.trouble(Some(unit), &format!("it refuses {span}"), &cause);
                if !is_busy {
                    heads::cut(heads);
                }
                Some(if is_busy { Failure::Lost } else { Failure::Refused })
            }
            _ => Some(Failure::Lost),
        };
        self.pass(&asked, failure);
        self.vouch(now, image);
    }

    /// A gateway vouches for each unit to which its writes get through, or for which it has none to make.
    pub(super) fn vouch(&self, now: Duration, image: &mut impl Image) {
        let unit = |head: &Head| head.span.first.unit;
        let units = self.plan.heads.chunk_by(|a, b| unit(a) == unit(b));
        let doubted = units.filter(|heads| {
            !heads::are_tended(heads, self.is_reached(unit(&heads[0])), &self.timing, now)
        });
        image.vouch(now, &doubted.map(|heads| unit(&heads[0])).collect());
    }

    pub(super) fn is_reached(&self, unit: u8) -> bool {
        !self.is_unreachable() && !self.units.is_silent(unit)
    }

    pub(super) fn time_out(&mut self, asked: Asked, image: &mut impl Image) {
        if asked.is_repeated {
            self.lost = Some(asked.request);
            let heads = self.plan.heads[asked.heads].iter_mut();
            return heads.for_each(|head| head.note_failure(Failure::Lost));
        }
        let waited = format!("waited {} ms", self.timing.timeout.as_millis());
        image.trouble(Some(asked.request.span.first.unit), "no answer", &waited);
        self.miss(&asked);
    }

    /// Takes a unit out of the cycle.
    fn miss(&mut self, asked: &Asked) {
        let unit = asked.request.span.first.unit;
        if self.plan.heads[asked.heads.clone()].iter().any(Head::has_failed) {
            // Or a write that is never answered would keep the unit's others back.
            self.put_last(self.block_of(asked));
        }
        self.pass(asked, Some(Failure::Lost));
        self.tally.has_missed = true;
        self.units.note_miss(unit, asked.request.is_write, self.number);
        let mut jobs = std::mem::take(&mut self.jobs);
        jobs.retain(|job| match *job {
            Job::Write { block, .. } => self.unit_of(block) != unit,
            Job::Scan(other) => other != unit,
            Job::Read(_) | Job::Spare => true,
        });
        self.jobs = jobs;
    }

    fn block_of(&self, write: &Asked) -> usize {
        self.plan.blocks.partition_point(|it| it.heads.end <= write.heads.start)
    }

    pub(super) fn put_last(&mut self, block: usize) {
        self.order.retain(|&it| it != block);
        self.order.push(block);
    }

    /// Moves the cycle past a request. After a failed read, the rest of its scan is left out.
    pub(super) fn pass(&mut self, asked: &Asked, failure: Option<Failure>) {
        for head in &mut self.plan.heads[asked.heads.clone()] {
            head.tried = self.number;
            failure.into_iter().for_each(|failure| head.note_failure(failure));
        }
        match self.jobs.pop_front().expect("each request is its first job's") {
            Job::Write { block, made, has_spare } => {
                self.tally.writes += 1;
                let has_spare =
                    has_spare && (made < self.plan.blocks[block].slots || asked.is_urgent);
                self.jobs.push_front(Job::Write { block, made: made + 1, has_spare });
            }
            Job::Read(_) => {
                self.tally.reads += 1;
                self.jobs.retain(|job| failure.is_none() || !matches!(job, Job::Read(_)));
            }
            Job::Spare if asked.request.is_write => self.put_last(self.block_of(asked)),
            Job::Scan(_) | Job::Spare => {}
        }
    }
}
