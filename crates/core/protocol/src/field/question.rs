//! How a standby has the leader log the trains that its own driver has seen. Both ends are here.
//!
//! The standby asks a *question* in its [note](quorum::Note), which names some inputs and how long ago
//! they had a train. The leader *takes* it, after raising an alarm for each that its own driver has
//! missed. Later it says that all which it held at that point is committed, and that its driver was
//! reading. That is the standby's receipt, for gaps too. While no train comes, nothing is sent.
//!
//! A question [lists](Trains) the oldest trains, as many as a note has room for. Each has its own time, so
//! none is taken for an earlier one on its input.
//!
//! A train that the leader cannot latch at once would be lost with its host, unless the standby has seen it
//! too. So the leader names those that no question has, and the standby holds and asks of them like its own.
//!
//! No clocks are compared. A question may be slow to arrive, which makes its train seem later than one
//! that the leader has logged. So the leader has it asked *again* before it raises an alarm, and
//! counts the age from its own request, or from later if the question's [date](Clocks) says so. A
//! question that follows any answer at once needs no such repeat. If none comes, or two come late, it goes by that date alone,
//! or else takes the question for new.

use super::line::{LONG_AGO, Line};
use super::trains::{Train, Trains, cut};
use super::{Clocks, MAX_INPUTS, SAME_TRAIN};
use alloc::vec::Vec;
use core::time::Duration;
use quorum::{Epoch, Note, Writer};

const NUMBER_BITS: u32 = 13;
const AGE_BITS: u32 = 14;
/// So many of those divide each doubling of an age.
const FINE_BITS: u32 = 9;
const ANSWER_BITS: u32 = 2 * NUMBER_BITS + 2;
/// Beside an answer there is room for the leader's own trains in a group of so many inputs.
const HELD_GROUP: usize = 16;
const HELD_GROUP_BITS: u32 = (MAX_INPUTS / HELD_GROUP).ilog2();
const EPOCH_BITS: u32 = 10;
/// A question that is asked again counts if it comes within so many of the feeder's leases.
const ROUND_TRIP_LEASES: u32 = 4;
/// Or if so many in a row have not. Then the way is slow, and to ask again would hold all later trains back.
const MOST_LATE: u32 = 2;

/// An instance's part of its note. Its body takes 61 bits, for which the log's cells have room.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Word {
    /// Whether it stands by, and holds no gap on any input that it reads.
    pub is_whole: bool,
    is_question: bool,
    body: u64,
    list: u128,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Question {
    number: u64,
    /// Whether it was asked on hearing the answer to the one before.
    is_prompt: bool,
    /// The code of a time. The oldest train came no longer ago.
    age: u64,
    trains: Trains,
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

fn wrapped(mut number: u64) -> u64 {
    cut(&mut number, NUMBER_BITS)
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
        let Note { question: mut body, details: list, .. } = log.other_note().unwrap_or_default();
        let [is_whole, is_question] = [(); 2].map(|()| cut(&mut body, 1) == 1);
        Self { is_whole, is_question, body, list }
    }

    pub fn note(self) -> Note {
        let question = self.body << 2 | u64::from(self.is_question) << 1 | u64::from(self.is_whole);
        Note { question, details: self.list, ..Note::default() }
    }

    fn of_standby(question: Option<Question>, is_whole: bool) -> Self {
        let (body, list) = question.map(|it| (it.body(), it.trains.list)).unwrap_or_default();
        Self { is_whole, is_question: question.is_some(), body, list }
    }

    pub fn question(self) -> Option<Question> {
        let mut body = Some(self.body).filter(|_| self.is_question)?;
        let [number, is_prompt, age] = [NUMBER_BITS, 1, AGE_BITS].map(|it| cut(&mut body, it));
        let trains = Trains { head: body, list: self.list };
        Some(Question { number, is_prompt: is_prompt == 1, age, trains })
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
        ((self.trains.head << AGE_BITS | self.age) << 1 | u64::from(self.is_prompt)) << NUMBER_BITS
            | self.number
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
#[derive(Clone, Debug, Default)]
pub(super) struct Questions {
    /// That of its latest question. The first is random, so that no old answer fits a new one.
    number: u64,
    shown: Option<Question>,
    is_open: bool,
    must_repeat: bool,
    /// Whether its question has been answered at this trigger.
    is_just_answered: bool,
    /// Room for all the trains that may wait.
    waiting: Vec<Train>,
}

impl Questions {
    pub fn new(nonce: u64, inputs: usize) -> Self {
        Self { number: nonce >> 32, waiting: Vec::with_capacity(inputs), ..Self::default() }
    }

    /// For an instance that has led since it last asked.
    pub fn withdraw(&mut self) {
        let waiting = core::mem::take(&mut self.waiting);
        *self = Self { number: self.number, waiting, ..Self::default() };
    }

    pub fn is_open(&self) -> bool {
        self.is_open
    }

    pub fn must_repeat(&self) -> bool {
        self.must_repeat
    }

    pub fn word(&self, is_whole: bool) -> Word {
        Word::of_standby(self.shown, is_whole)
    }

    /// Returns whether there is a new receipt.
    pub fn hear(&mut self, answer: Answer, lines: &mut [Line]) -> bool {
        if self.shown.is_none_or(|own| own.number != answer.number) {
            return false;
        }
        self.is_just_answered = core::mem::take(&mut self.is_open);
        self.must_repeat = !answer.is_taken;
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
                line.watch.raise_told(now);
                has_raised = true;
            }
        }
        has_raised
    }

    /// Tells of the oldest trains that the leader has not taken, and of each gap that has none. Returns
    /// whether it has asked.
    pub fn ask(&mut self, lines: &mut [Line], now: Duration) -> bool {
        let is_prompt = core::mem::take(&mut self.is_just_answered);
        // A gap has no end while the input has no reading.
        let due = |it: &Line| if it.blind == 0 { it.watch.alarm() } else { it.watch.train };
        if self.is_open || !(self.must_repeat || lines.iter().any(|it| due(it) > it.pending)) {
            return false;
        }
        let has_train = |line: &Line| line.watch.train > line.pending;
        let trains = lines.iter().enumerate().filter(|(_, line)| has_train(line));
        self.waiting.clear();
        self.waiting
            .extend(trains.map(|(input, line)| Train { time: line.watch.arrival(), input }));
        let since = self.waiting.iter().map(|it| it.time).min().unwrap_or(now);
        let trains = Trains::oldest_of(&mut self.waiting);
        self.number += 1;
        let mut told = trains.iter().map(|it| it.input).peekable();
        for (at, line) in lines.iter_mut().enumerate().filter(|(_, it)| due(it) > it.pending) {
            if told.next_if_eq(&at).is_some() || !has_train(line) {
                (line.pending, line.carrier) = (due(line), self.number);
            }
        }
        let (number, age) = (wrapped(self.number), code_of(now.saturating_sub(since)));
        self.shown = Some(Question { number, is_prompt, age, trains });
        (self.is_open, self.must_repeat) = (true, false);
        true
    }
}

/// The leader's end.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Answers {
    feeder_lease: Duration,
    /// The latest question, and a time at which it had been asked.
    heard: Option<(Question, Duration)>,
    /// When it was, by its date, or else a time that is not too early.
    guess: Option<Duration>,
    /// None until that is decided.
    is_taken: Option<bool>,
    /// When it last gave an answer. A prompt question is no older.
    answered: Option<Duration>,
    /// The prompt questions in a row that have come after they were overdue.
    late: u32,
    /// Whether the question before had a date, and whether this one has.
    dated: [bool; 2],
    /// The question whose alarms the lines await, and the last whose alarms are committed.
    awaited: Option<u64>,
    logged: Option<u64>,
}

impl Answers {
    pub fn new(feeder_lease: Duration) -> Self {
        Self { feeder_lease, ..Self::default() }
    }

    pub fn word(&self, lines: &[Line], epoch: Epoch) -> Word {
        let answer =
            self.heard.zip(self.is_taken).map(|((Question { number, .. }, _), is_taken)| {
                let unlogged = self.logged.map(|logged| wrapped(number.wrapping_sub(logged)));
                Answer { number, is_taken, unlogged }
            });
        Word::of_leader(answer, Held::of(lines, epoch))
    }

    /// The last question, unless it is taken. It stands although the standby's next boot shows none.
    pub fn open(&self) -> Option<Question> {
        Some(self.heard?.0).filter(|_| self.is_taken != Some(true))
    }

    /// When so many `round_trips` have passed since its last answer.
    fn overdue(&self, round_trips: u32) -> Option<Duration> {
        Some(self.answered? + self.feeder_lease * ROUND_TRIP_LEASES * round_trips)
    }

    /// Returns whether it has raised an alarm. The process may have been paused since its trigger
    /// began, so all is dated by the `clock`.
    pub fn hear(
        &mut self,
        question: Question,
        lines: &mut [Line],
        clocks: &Clocks,
        clock: impl Fn() -> Duration,
    ) -> bool {
        let heard = match self.heard {
            Some((last, heard)) if last == question => heard,
            last => {
                if last.is_none_or(|(last, _)| wrapped(last.number + 1) != question.number) {
                    (self.answered, self.awaited, self.logged) = (None, None, None);
                }
                let now = clock();
                let is_late = question.is_prompt && self.overdue(1).is_some_and(|it| now > it);
                self.late = if is_late { (self.late + 1).min(MOST_LATE) } else { 0 };
                self.dated = [self.dated[1], clocks.asked(now).is_some()];
                (self.guess, self.is_taken) = (clocks.guess_asked(now), None);
                self.heard.insert((question, now)).1
            }
        };
        // Now and then a question shows the standby's clock in place of a date. Its repeat has one again.
        let awaits_date = self.dated == [true, false];
        let given_up = self.overdue(if awaits_date { 1 + self.late } else { 1 });
        let has_raised = match self.is_taken {
            None => {
                let is_prompt = question.is_prompt && Some(heard) <= self.overdue(1)
                    || self.late == MOST_LATE && self.guess.is_some();
                // Most of a slow round trip may have passed before it was asked.
                let asked = self.answered.max(self.guess).filter(|_| is_prompt && !awaits_date);
                self.decide(question, (heard, asked), lines, clock)
            }
            Some(false) if self.guess.is_some() && Some(clock()) > given_up => {
                self.decide(question, (heard, self.guess), lines, clock)
            }
            Some(_) => false,
        };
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

    /// It raises an alarm only by a time near which the question is known to have been `asked`.
    fn decide(
        &mut self,
        question: Question,
        (heard, asked): (Duration, Option<Duration>),
        lines: &mut [Line],
        clock: impl Fn() -> Duration,
    ) -> bool {
        let passed = asked.unwrap_or(heard).saturating_sub(question.age());
        let count = lines.len();
        let trains = || question.trains.iter().filter(move |it| it.input < count);
        let is_missed = |train: Train, line: &Line| {
            let last_safe = line.watch.last_safe().max(line.logged);
            line.safe.is_some() && last_safe + SAME_TRAIN < passed + train.time
        };
        let missed = || trains().filter(|&it| is_missed(it, &lines[it.input]));
        // Its own driver may be about to report them.
        if missed().any(|it| !lines[it.input].is_read_since(heard)) {
            return false;
        }
        let has_missed = missed().next().is_some();
        let (now, is_taken) = (clock(), !has_missed || asked.is_some());
        // The next question may follow the first answer, and be held up until after a second.
        if self.is_taken.replace(is_taken).is_none() {
            self.answered = Some(now);
        }
        // A standby that holds an old train which is logged here has been away. It would repeat that if it led.
        let is_logged = |it: Train| {
            let line = &lines[it.input];
            question.age() >= LONG_AGO + it.time
                && !is_missed(it, line)
                && line.watch.train.is_zero()
        };
        if trains().any(is_logged) {
            lines.iter_mut().for_each(|line| line.doubted = None);
        }
        for train in trains().filter(|_| is_taken) {
            let line = &mut lines[train.input];
            if is_missed(train, line) {
                line.watch.raise_told(now);
            }
            line.set_told();
        }
        is_taken && has_missed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_words_come_back_and_fit_a_note() {
        let [number, age, head] =
            [NUMBER_BITS, AGE_BITS, Trains::HEAD_BITS].map(|bits| (1 << bits) - 1);
        let trains = Trains { head, list: u128::MAX };
        let question = Question { number, is_prompt: true, age, trains };
        let word = Word::of_standby(Some(question), true);
        assert_eq!((word.question(), word.answer()), (Some(question), None));
        assert!(word.note().question.ilog2() <= 62);
        let answer = Answer { number, is_taken: true, unlogged: Some(number) };
        let [epoch, group, inputs] =
            [EPOCH_BITS, HELD_GROUP_BITS, HELD_GROUP as u32].map(|bits| (1 << bits) - 1);
        let held = Held { epoch, group, inputs };
        let word = Word::of_leader(Some(answer), Some(held));
        assert_eq!((word.question(), word.answer(), word.held()), (None, Some(answer), Some(held)));
        assert_eq!(word.note().question.ilog2(), 62);
    }

    #[test]
    fn an_age_is_rounded_up_by_little() {
        for age in (1..24).map(|power| Duration::from_millis(7 << power)) {
            assert!((age..age + age / 250).contains(&age_of(code_of(age))), "{age:?}");
        }
    }
}
