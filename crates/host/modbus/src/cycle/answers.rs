//! What follows from a request's answer, or from its time-out.

use super::frames::{Answer, Request, is_put_off};
use super::{Asked, Cycle, Image, Job, Link};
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
        (self.failures, self.has_fallen_silent, self.answered) = (0, false, now);
        self.unanswered.clear();
        if let Answer::Absent = answer {
            image.trouble(Some(unit), "no answer", "its serial gateway cannot reach it");
            self.miss(&asked);
            return self.units.note_connection_works();
        }
        self.units.note_connection_works();
        self.tally.answers += 1;
        self.tally.answering += now.saturating_sub(asked.sent).min(self.plan.timing.timeout);
        let quiet_until = now + self.plan.timing.answer;
        self.units.note_answer(unit, self.number);
        let is_believed =
            matches!(answer, Answer::Done(_)) && self.units.believe(unit, is_write, quiet_until);
        let is_done = match (answer, &asked.write) {
            (Answer::Done(_), Some((block, write))) if is_believed => {
                self.blocks[*block].note_acknowledged(write, asked.sent, &self.plan.timing);
                image.note_shown(*block, &write.are_live);
                true
            }
            (Answer::Done(words), None) if is_believed => {
                if let Some(Job::Read(_)) = self.jobs.front() {
                    image.take(span, &words);
                }
                true
            }
            (Answer::Refused { is_busy, cause }, write) => {
                image.trouble(Some(unit), &format!("it refuses {span}"), &cause);
                if let Some((block, write)) = write.as_ref().filter(|_| !is_busy) {
                    self.blocks[*block].note_refused(write, now, &self.plan.timing);
                }
                false
            }
            _ => false,
        };
        self.pass(&asked, is_done);
    }

    pub(super) fn time_out(&mut self, asked: Asked, image: &mut impl Image) {
        if asked.is_repeated {
            if let Some((block, _)) = asked.write {
                self.blocks[block].is_failing = true;
            }
            self.lost = Some(asked.request);
            return;
        }
        let waited = format!("waited {} ms", self.plan.timing.timeout.as_millis());
        image.trouble(Some(asked.request.span.first.unit), "no answer", &waited);
        self.miss(&asked);
    }

    /// Takes a unit out of the cycle.
    fn miss(&mut self, asked: &Asked) {
        let unit = asked.request.span.first.unit;
        self.pass(asked, false);
        self.tally.has_missed = true;
        self.units.note_miss(unit, asked.request.is_write, self.number);
        let mut jobs = std::mem::take(&mut self.jobs);
        jobs.retain(|job| match *job {
            Job::Write(block) => self.plan.blocks[block] != unit,
            Job::Scan(other) => other != unit,
            Job::Read(_) | Job::Probe | Job::Spare => true,
        });
        self.jobs = jobs;
    }

    /// Moves the cycle past a request. After a failed read, the rest of its scan is left out.
    pub(super) fn pass(&mut self, asked: &Asked, is_done: bool) {
        if let Some((block, _)) = asked.write {
            self.blocks[block].is_failing |= !is_done;
            // Or a write that is never answered would keep the unit's others back.
            self.order.retain(|&it| it != block);
            self.order.push(block);
        }
        if let Some(Job::Read(_)) = self.jobs.pop_front() {
            self.jobs.retain(|job| is_done || !matches!(job, Job::Read(_)));
        }
    }
}
