//! How a standby has the leader log the trains that its own driver has seen. Both ends are here.
//!
//! The standby asks a *question* in its [note](quorum::Note), which names some inputs and how long ago
//! they had a train. The leader *takes* it, after raising an alarm for each that its own driver has
//! missed. Later it says that all which it held at that point is committed, and that its driver was
//! reading. That is the standby's receipt, for gaps too. While no train comes, nothing is sent.
//!
//! A note has room for one group of inputs. So a standby with trains in several first gives only a digest
//! of their set, which the leader takes if it has had the same. A question also has only one age, so its
//! trains are all of about one time.
//!
//! A train that the leader cannot latch at once would be lost with its host, unless the standby has seen it
//! too. So the leader names those that no question has, and the standby holds and asks of them like its own.
//!
//! No clocks are compared. A question may be slow to arrive, which makes its train seem later than one
//! that the leader has logged. So the leader has it asked *again* before it raises an alarm, and
//! counts the age from its own request. A question that follows any answer at once needs no such repeat.

use super::line::{LONG_AGO, Line};
use super::{LEASE, MAX_INPUTS};
use core::ops::Range;
use core::time::Duration;
use quorum::{Epoch, Writer};
use xxhash_rust::xxh3::xxh3_64;

/// A question's inputs are all of one group of so many.
const GROUP: usize = 25;
/// In place of a group, for a question that has a digest in place of its inputs.
const DIGEST: u64 = MAX_INPUTS.div_ceil(GROUP) as u64;
/// The leader looks for that set among its trains as they were after each of so many scans with one.
const LOOK_BACK: usize = 128;
const GROUP_BITS: u32 = DIGEST.ilog2() + 1;
const DIGEST_BITS: u32 = GROUP_BITS + GROUP as u32;
const NUMBER_BITS: u32 = 13;
const AGE_BITS: u32 = 14;
/// So many of those divide each doubling of an age.
const FINE_BITS: u32 = 9;
const ANSWER_BITS: u32 = 2 * NUMBER_BITS + 2;
/// Beside an answer there is room for the leader's own trains in a group of so many inputs.
const HELD_GROUP: usize = 16;
const HELD_GROUP_BITS: u32 = (MAX_INPUTS / HELD_GROUP).ilog2();
const EPOCH_BITS: u32 = 10;
/// Two drivers that read the safe value this close together have seen one train.
const SAME_TRAIN: Duration = LEASE;
/// The trains of one question are this close together, for each that waits, so that a standby catches up.
/// Of a train that only the standby has seen, the leader cannot tell that it came so much later than the first.
const SPREAD: Duration = Duration::from_millis(20);
const WIDEST_SPREAD: Duration = Duration::from_secs(1);
/// A digest may differ only in where it ends. So another is tried after this many questions that name inputs.
const BETWEEN_DIGESTS: u64 = 4;
/// A question that is asked again counts if it comes within so many of the feeder's leases.
const ROUND_TRIP_LEASES: u32 = 4;

/// An instance's part of its note. It takes 63 bits, for which the log's cells have room.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Word {
    /// Whether it stands by, and holds no gap on any input that it reads.
    pub is_whole: bool,
    is_question: bool,
    body: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Question {
    number: u64,
    /// Whether it was asked on hearing the answer to the one before.
    is_prompt: bool,
    group: u64,
    /// The code of a time. Each input had its safe value no longer ago, or with a digest its alarm.
    age: u64,
    inputs: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Answer {
    number: u64,
    is_taken: bool,
    /// How many questions back the last one is whose alarms are committed.
    unlogged: Option<u64>,
}

/// Inputs whose trains only the leader knows of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Held {
    /// The low bits of its epoch's counter, since the recorders keep a dead leader's last note.
    epoch: u64,
    group: u64,
    inputs: u64,
}

/// Takes a number off the low end.
fn cut(bits: &mut u64, width: u32) -> u64 {
    core::mem::replace(bits, *bits >> width) & ((1 << width) - 1)
}

fn wrapped(mut number: u64) -> u64 {
    cut(&mut number, NUMBER_BITS)
}

fn digest(lines: &[Line], is_in: impl Fn(&Line) -> bool) -> u64 {
    let inputs = (0u32..).zip(lines).filter(|(_, line)| is_in(line));
    inputs.fold(0, |all, (at, _)| all ^ xxh3_64(&at.to_le_bytes())) >> (u64::BITS - DIGEST_BITS)
}

/// From 8 ms to a year.
fn age_of(mut code: u64) -> Duration {
    let fine = cut(&mut code, FINE_BITS);
    Duration::from_micros((((1 << FINE_BITS) + fine) * 16) << code)
}

/// It is rounded up, also for the difference of two crystals.
fn code_of(age: Duration) -> u64 {
    (0..AGE_BITS).rev().fold((1 << AGE_BITS) - 1, |code, bit| {
        let less = code - (1 << bit);
        if age_of(less) >= age + age / 500 { less } else { code }
    })
}

impl Word {
    pub fn of_other(log: &Writer) -> Self {
        let mut body = log.other_note().map_or(0, |note| note.question);
        Self { is_whole: cut(&mut body, 1) == 1, is_question: cut(&mut body, 1) == 1, body }
    }

    pub fn bits(self) -> u64 {
        self.body << 2 | u64::from(self.is_question) << 1 | u64::from(self.is_whole)
    }

    pub fn question(self) -> Option<Question> {
        let mut body = Some(self.body).filter(|_| self.is_question)?;
        let [number, is_prompt, age, is_digest] =
            [NUMBER_BITS, 1, AGE_BITS, 1].map(|it| cut(&mut body, it));
        let group = if is_digest == 1 { DIGEST } else { cut(&mut body, GROUP_BITS) };
        Some(Question { number, is_prompt: is_prompt == 1, group, age, inputs: body })
    }

    fn of_leader(answer: Option<Answer>, held: Option<Held>) -> Self {
        let body = held.map_or(0, Held::body) << ANSWER_BITS | answer.map_or(0, Answer::body);
        Self { body, ..Self::default() }
    }

    fn held(self) -> Option<Held> {
        let mut body = Some(self.body >> ANSWER_BITS).filter(|_| !self.is_question)?;
        let [epoch, group] = [EPOCH_BITS, HELD_GROUP_BITS].map(|it| cut(&mut body, it));
        (body != 0).then_some(Held { epoch, group, inputs: body })
    }

    pub fn answer(mut self) -> Option<Answer> {
        let body = Some(cut(&mut self.body, ANSWER_BITS));
        let mut body = body.filter(|_| !self.is_question)?.checked_sub(1)?;
        let (number, is_taken) = (cut(&mut body, NUMBER_BITS), cut(&mut body, 1) == 1);
        Some(Answer { number, is_taken, unlogged: body.checked_sub(1) })
    }
}

impl Question {
    /// No train that the standby has yet to tell of is older.
    pub fn age(self) -> Duration {
        age_of(self.age)
    }

    fn body(self) -> u64 {
        let subject = match self.group {
            DIGEST => self.inputs << 1 | 1,
            group => (self.inputs << GROUP_BITS | group) << 1,
        };
        ((subject << AGE_BITS | self.age) << 1 | u64::from(self.is_prompt)) << NUMBER_BITS
            | self.number
    }

    fn names(self, input: usize) -> bool {
        (input / GROUP) as u64 == self.group && self.inputs >> (input % GROUP) & 1 == 1
    }
}

impl Answer {
    fn body(self) -> u64 {
        let unlogged = self.unlogged.map_or(0, |count| count + 1);
        1 + ((unlogged << 1 | u64::from(self.is_taken)) << NUMBER_BITS | self.number)
    }
}

impl Held {
    /// Those of the first group that has any. The next has its turn once the standby has asked of them.
    fn of(lines: &[Line], epoch: Epoch) -> Option<Self> {
        let is_held = |line: &Line| {
            line.untold > line.pending.max(line.watch.receipt)
                && !(line.defers && line.is_doubted())
        };
        let group = lines.iter().position(is_held)? / HELD_GROUP;
        let lines = lines.iter().skip(group * HELD_GROUP).take(HELD_GROUP).enumerate();
        let inputs = lines.map(|(at, line)| u64::from(is_held(line)) << at).sum();
        Some(Self { epoch: Self::code(epoch), group: group as u64, inputs })
    }

    fn code(mut epoch: Epoch) -> u64 {
        cut(&mut epoch.counter, EPOCH_BITS)
    }

    fn body(self) -> u64 {
        (self.inputs << HELD_GROUP_BITS | self.group) << EPOCH_BITS | self.epoch
    }

    fn names(self, input: usize) -> bool {
        (input / HELD_GROUP) as u64 == self.group && self.inputs >> (input % HELD_GROUP) & 1 == 1
    }
}

/// The standby's end.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Questions {
    /// That of its latest question. The first is random, so that no old answer fits a new one.
    number: u64,
    shown: Option<Question>,
    is_open: bool,
    must_repeat: bool,
    /// Whether its question has been answered at this trigger.
    is_just_answered: bool,
    /// After a digest that the leader has not taken, the number of the last question that may not be one.
    names_until: u64,
}

impl Questions {
    pub fn new(nonce: u64) -> Self {
        Self { number: nonce >> 32, ..Self::default() }
    }

    /// For an instance that has led since it last asked.
    pub fn withdraw(&mut self) {
        *self = Self { number: self.number, ..Self::default() };
    }

    pub fn word(&self, is_whole: bool) -> Word {
        Word {
            is_whole,
            is_question: self.shown.is_some(),
            body: self.shown.map_or(0, Question::body),
        }
    }

    /// Returns whether there is a new receipt.
    pub fn hear(&mut self, answer: Answer, lines: &mut [Line]) -> bool {
        if self.shown.is_none_or(|own| own.number != answer.number) {
            return false;
        }
        self.is_just_answered = core::mem::take(&mut self.is_open);
        self.must_repeat = !answer.is_taken;
        if self.must_repeat && self.shown.is_some_and(|own| own.group == DIGEST) {
            self.names_until = self.number + BETWEEN_DIGESTS;
        }
        let (logged, mut is_news) =
            (answer.unlogged.map(|it| self.number.saturating_sub(it)), false);
        for line in lines.iter_mut().filter(|line| line.is_pending()) {
            if Some(line.carrier) <= logged {
                line.settle();
                is_news = true;
            } else if self.must_repeat && line.carrier == self.number {
                line.take_back();
            } else {
                line.doubted = None;
            }
        }
        is_news
    }

    /// Raises an alarm for each train that the leader names, unless a question is about to. Returns
    /// whether it has.
    pub fn share(&self, log: &Writer, lines: &mut [Line], now: Duration) -> bool {
        let held = Word::of_other(log).held().filter(|it| it.epoch == Held::code(log.latest()));
        let Some(held) = held else { return false };
        let mut has_raised = false;
        for (_, line) in lines.iter_mut().enumerate().filter(|&(at, _)| held.names(at)) {
            let is_asked = self.is_open && line.is_pending() && line.carrier == self.number;
            if !is_asked && line.watch.train <= line.pending {
                (line.watch.train, has_raised) = (now, true);
            }
        }
        has_raised
    }

    /// Tells of the oldest train that the leader has not taken, and of those that are near it.
    pub fn ask(&mut self, lines: &mut [Line], now: Duration) {
        let is_prompt = core::mem::take(&mut self.is_just_answered);
        // A gap has no end while the input has no reading.
        let due = |it: &Line| if it.blind == 0 { it.watch.alarm() } else { it.watch.train };
        if self.is_open || !(self.must_repeat || lines.iter().any(|it| due(it) > it.pending)) {
            return;
        }
        let has_train = |line: &Line| line.watch.train > line.pending;
        let trains = lines.iter().enumerate().filter(|(_, line)| has_train(line));
        let spread = (SPREAD * trains.clone().count() as u32).clamp(SAME_TRAIN / 2, WIDEST_SPREAD);
        let oldest = trains.clone().map(|(at, it)| (it.watch.train, at / GROUP)).min();
        let (began, group) = oldest.unwrap_or((now, 0));
        let is_early = |line: &Line| has_train(line) && line.watch.train <= began + spread;
        let is_digest = self.number >= self.names_until
            && trains.clone().any(|(at, line)| is_early(line) && at / GROUP != group);
        let (group, since, mut inputs) = if is_digest {
            (DIGEST, began, digest(lines, is_early))
        } else {
            let seen = trains.filter(|(at, _)| at / GROUP == group).map(|(_, it)| it.watch.seen);
            (group as u64, seen.min().unwrap_or(now), 0)
        };
        self.number += 1;
        for (at, line) in lines.iter_mut().enumerate().filter(|(_, it)| due(it) > it.pending) {
            let is_named = has_train(line)
                && (at / GROUP) as u64 == group
                && line.watch.seen <= since + spread;
            inputs |= u64::from(is_named) << (at % GROUP);
            if is_named || is_digest && is_early(line) || !has_train(line) {
                (line.pending, line.carrier) = (due(line), self.number);
            }
        }
        let (number, age) = (wrapped(self.number), code_of(now.saturating_sub(since)));
        self.shown = Some(Question { number, is_prompt, group, age, inputs });
        (self.is_open, self.must_repeat) = (true, false);
    }
}

/// The leader's end.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Answers {
    longest_round_trip: Duration,
    /// The latest question, and a time at which it had been asked.
    heard: Option<(Question, Duration)>,
    /// None until that is decided.
    is_taken: Option<bool>,
    /// When it last gave an answer. A prompt question is no older.
    answered: Option<Duration>,
    /// The question whose alarms the lines await, and the last whose alarms are committed.
    awaited: Option<u64>,
    logged: Option<u64>,
}

impl Answers {
    pub fn new(feeder_lease: Duration) -> Self {
        Self { longest_round_trip: feeder_lease * ROUND_TRIP_LEASES, ..Self::default() }
    }

    pub fn word(&self, lines: &[Line], epoch: Epoch) -> Word {
        let answer =
            self.heard.zip(self.is_taken).map(|((Question { number, .. }, _), is_taken)| {
                let unlogged = self.logged.map(|logged| wrapped(number.wrapping_sub(logged)));
                Answer { number, is_taken, unlogged }
            });
        Word::of_leader(answer, Held::of(lines, epoch))
    }

    /// Returns whether it has raised an alarm. The process may have been paused since its trigger
    /// began, so all is dated by the `clock`.
    pub fn hear(
        &mut self,
        question: Question,
        lines: &mut [Line],
        clock: impl Fn() -> Duration,
    ) -> bool {
        let heard = match self.heard {
            Some((last, heard)) if last == question => heard,
            last => {
                if last.is_none_or(|(last, _)| wrapped(last.number + 1) != question.number) {
                    (self.answered, self.awaited, self.logged) = (None, None, None);
                }
                self.is_taken = None;
                self.heard.insert((question, clock())).1
            }
        };
        let has_raised = self.is_taken.is_none() && self.decide(question, heard, lines, clock);
        // A driver that begins within a lease of another's last scan leaves no gap.
        let is_watched = |it: &Line| it.safe.is_none() || it.has_failed || it.is_good(heard);
        let is_due = self.is_taken == Some(true) && self.logged != Some(question.number);
        if is_due && self.awaited.is_none() && lines.iter().all(is_watched) {
            lines.iter_mut().for_each(|line| line.awaited = line.watch.alarm());
            self.awaited = Some(question.number);
        }
        if self.awaited.is_some() && lines.iter().all(|line| line.awaited <= line.watch.receipt) {
            self.logged = self.awaited.take();
        }
        has_raised
    }

    fn decide(
        &mut self,
        question: Question,
        heard: Duration,
        lines: &mut [Line],
        clock: impl Fn() -> Duration,
    ) -> bool {
        let requested =
            self.answered.filter(|&it| question.is_prompt && heard <= it + self.longest_round_trip);
        let passed = requested.unwrap_or(heard).saturating_sub(question.age());
        if question.group == DIGEST {
            let latest = heard.saturating_sub(question.age()) + WIDEST_SPREAD;
            let is_taken = take_digest(question.inputs, passed..latest, lines);
            if is_taken || lines.iter().all(|it| it.safe.is_none() || it.is_read_since(heard)) {
                (self.is_taken, self.answered) = (Some(is_taken), Some(clock()));
            }
            return false;
        }
        let is_missed = |at: usize, line: &Line| {
            question.names(at)
                && line.safe.is_some()
                && line.watch.last_safe() + SAME_TRAIN < passed
        };
        let mut missed = lines.iter().enumerate().filter(|&(at, line)| is_missed(at, line));
        let has_missed = missed.clone().next().is_some();
        // Its own driver may be about to report them.
        if missed.any(|(_, line)| !line.is_read_since(heard)) {
            return false;
        }
        let (now, is_taken) = (clock(), !has_missed || requested.is_some());
        (self.is_taken, self.answered) = (Some(is_taken), Some(now));
        // A standby that holds an old train which is logged here has been away. It would repeat that if it led.
        let is_logged = |(at, line): (usize, &Line)| {
            question.names(at) && !is_missed(at, line) && line.watch.train.is_zero()
        };
        if question.age() >= LONG_AGO && lines.iter().enumerate().any(is_logged) {
            lines.iter_mut().for_each(|line| line.doubted = None);
        }
        for (at, line) in lines.iter_mut().enumerate() {
            if is_taken && is_missed(at, line) {
                line.watch.train = now;
            }
            if is_taken && question.names(at) {
                line.set_told();
            }
        }
        is_taken && has_missed
    }
}

/// Whether the leader has had trains on just the inputs of a digest, which then count as told.
fn take_digest(wanted: u64, times: Range<Duration>, lines: &mut [Line]) -> bool {
    let (earliest, mut later) = (times.start.saturating_sub(SAME_TRAIN), times.end + SAME_TRAIN);
    for _ in 0..LOOK_BACK {
        let is_in = move |line: &Line| earliest < line.untold && line.untold < later;
        if digest(lines, is_in) == wanted {
            lines.iter_mut().filter(|it| is_in(it)).for_each(Line::set_told);
            return true;
        }
        let Some(last) = lines.iter().filter(|it| is_in(it)).map(|it| it.untold).max() else {
            break;
        };
        later = last;
    }
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_words_come_back_and_fit_a_note() {
        let [number, age, named, digest] =
            [NUMBER_BITS, AGE_BITS, GROUP as u32, DIGEST_BITS].map(|bits| (1 << bits) - 1);
        for (group, inputs) in [(DIGEST - 1, named), (DIGEST, digest)] {
            let question = Question { number, is_prompt: true, group, age, inputs };
            let word = Word { is_whole: true, is_question: true, body: question.body() };
            assert_eq!((word.question(), word.answer()), (Some(question), None));
            assert_eq!(word.bits().ilog2(), 62);
        }
        let answer = Answer { number, is_taken: true, unlogged: Some(number) };
        let [epoch, group, inputs] =
            [EPOCH_BITS, HELD_GROUP_BITS, HELD_GROUP as u32].map(|bits| (1 << bits) - 1);
        let held = Held { epoch, group, inputs };
        let word = Word::of_leader(Some(answer), Some(held));
        assert_eq!((word.question(), word.answer(), word.held()), (None, Some(answer), Some(held)));
        assert_eq!(word.bits().ilog2(), 62);
    }

    #[test]
    fn an_age_is_rounded_up_by_little() {
        for age in (1..24).map(|power| Duration::from_millis(7 << power)) {
            assert!((age..age + age / 250).contains(&age_of(code_of(age))), "{age:?}");
        }
    }
}
