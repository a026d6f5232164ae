//! Gives a driver's two channels the same view of the machine.
//!
//! Each call of a [`Driver`](crate::Driver) runs channel A, and then channel B on the same thread. A notes all that
//! it learns from outside: times, locks, and the raw bytes of cells. B is given those notes in place of the
//! machine, so two sound channels do exactly the same.

use crate::{Error, since_boot};
use std::any::Any;
use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Side {
    A,
    B,
}

enum Note {
    Flag(bool),
    Time(Duration),
    /// Where they are in [`Tape::bytes`].
    Bytes(Range<usize>),
    Other(Box<dyn Any>),
}

#[derive(Default)]
struct Tape {
    notes: VecDeque<Note>,
    bytes: Vec<u8>,
    has_parted: bool,
}

thread_local!(static TAPE: RefCell<Tape> = RefCell::default());

/// Keeps the compiler and the linker from merging the channels' copies of a function that calls it.
#[inline(always)]
pub fn keep_apart<const CHANNEL: u8>() {
    std::hint::black_box(CHANNEL);
}

/// Ends a call. Returns whether channel B has done just what channel A did.
pub fn finish() -> bool {
    TAPE.with_borrow_mut(|tape| {
        let is_spent = tape.notes.drain(..).len() == 0;
        tape.bytes.clear();
        !std::mem::take(&mut tape.has_parted) && is_spent
    })
}

/// For channel B, when it finds that it differs.
pub fn part() {
    TAPE.with_borrow_mut(|tape| (tape.notes, tape.has_parted) = (VecDeque::new(), true));
}

impl Side {
    /// None, for channel B, if channel A has asked something else.
    fn learn<T>(
        self,
        ask: impl FnOnce() -> T,
        note: impl FnOnce(&T) -> Note,
        read: impl FnOnce(Note) -> Option<T>,
    ) -> Option<T> {
        if self == Self::A {
            let answer = ask();
            let note = note(&answer);
            TAPE.with_borrow_mut(|tape| tape.notes.push_back(note));
            return Some(answer);
        }
        let answer = TAPE.with_borrow_mut(|tape| tape.notes.pop_front()).and_then(read);
        answer.is_none().then(part);
        answer
    }

    pub fn flag(self, ask: impl FnOnce() -> bool) -> bool {
        let read = |note| if let Note::Flag(it) = note { Some(it) } else { None };
        self.learn(ask, |&it| Note::Flag(it), read).unwrap_or(false)
    }

    pub fn time(self, clock: fn() -> Duration) -> Duration {
        let read = |note| if let Note::Time(it) = note { Some(it) } else { None };
        self.learn(clock, |&it| Note::Time(it), read).unwrap_or_else(clock)
    }

    pub fn now(self) -> Duration {
        self.time(since_boot)
    }

    /// Channel A notes its `own` bytes. Channel B gives those to `hear`, unless A has noted something else.
    pub fn bytes<T>(self, own: &[u8], hear: impl FnOnce(&mut [u8]) -> T) -> Option<T> {
        let note = |_: &_| {
            TAPE.with_borrow_mut(|Tape { bytes, .. }| {
                bytes.extend_from_slice(own);
                Note::Bytes(bytes.len() - own.len()..bytes.len())
            })
        };
        let read = |note| {
            let Note::Bytes(range) = note else { return None };
            TAPE.with_borrow_mut(|tape| Some(Some(hear(tape.bytes.get_mut(range)?))))
        };
        self.learn(|| None, note, read).flatten()
    }

    pub fn value<T: Clone + 'static>(self, ask: impl FnOnce() -> T) -> Option<T> {
        let read =
            |note| if let Note::Other(it) = note { Some(*it.downcast().ok()?) } else { None };
        self.learn(ask, |it| Note::Other(Box::new(it.clone())), read)
    }

    /// Only channel A learns the cause of a failure.
    pub fn attempt<T: Clone + 'static>(
        self,
        act: impl FnOnce() -> Result<T, Error>,
    ) -> Result<T, Error> {
        let mut cause = Error::ChannelsDiffer;
        self.value(|| act().map_err(|it| cause = it).ok()).flatten().ok_or(cause)
    }
}
