//! Lends a real-time priority to a recorder's ordinary threads, when its peers or its memory cannot wait for them.
//!
//! On a full machine those threads share a twentieth of a core with every other program. A priority for good would
//! hold up ticks for as long as a volume or a long answer takes, so they get one in short turns.

use crate::error::{Error, Result};
use cells::priority::{Rank, raise_thread};
use flume::{RecvTimeoutError, Sender};
use rustix::process::Pid;
use rustix::thread::gettid;
use std::time::Duration;
use std::{fs, thread};

/// The longest that a commit or a trigger waits for those threads.
const TURN: Duration = Duration::from_millis(2);
/// Between two turns. A third of the time is more than sealing needs beside the work that makes the entries.
const PAUSE_FOR_A_VOLUME: Duration = Duration::from_millis(4);
/// A ninth is enough for short answers, and leaves the railway its core when a peer or a client asks for much.
const PAUSE_FOR_ANSWERS: Duration = Duration::from_millis(16);
/// The names of the threads that get a volume's share. No client can keep them busy.
pub const SEALER: &str = "sealer";
pub const JUDGE: &str = "judge";
/// The thread for HTTP counts as starved once a request has waited for it through so many steps, and for so many more.
const PATIENCE: u32 = 6;
const TERM: u32 = 400;

pub struct Loan {
    need: Need,
    pause: Option<Duration>,
    lender: Sender<Option<Duration>>,
}

/// It counts steps, since a stall of the whole machine starves nobody.
#[derive(Default)]
struct Need {
    waited: u32,
    left: u32,
}

impl Need {
    /// The pause between two turns, if there are to be any.
    fn step(&mut self, is_filling_up: bool, is_request_waiting: bool) -> Option<Duration> {
        self.waited = if is_request_waiting { self.waited.saturating_add(1) } else { 0 };
        self.left = if self.waited >= PATIENCE { TERM } else { self.left.saturating_sub(1) };
        let for_answers = (self.left > 0).then_some(PAUSE_FOR_ANSWERS);
        is_filling_up.then_some(PAUSE_FOR_A_VOLUME).or(for_answers)
    }
}

impl Loan {
    /// For the committing thread. Nothing is lent where the kernel gives no priority.
    pub fn new() -> Result<Self> {
        let ((lender, pauses), committer) = (flume::unbounded(), gettid());
        let lend = move || {
            // It must be able to end a turn.
            let mut pause = raise_thread(gettid(), Rank::Medium).then_some(None)?;
            let mut since_all = Duration::ZERO;
            loop {
                let wait = |pause| pauses.recv_timeout(pause);
                match pause.map_or_else(|| Ok(pauses.recv()?), wait) {
                    Ok(new) => pause = new,
                    Err(RecvTimeoutError::Timeout) => {
                        since_all += pause? + TURN;
                        let is_for_all = since_all >= PAUSE_FOR_ANSWERS + TURN;
                        since_all *= u32::from(!is_for_all);
                        give_a_turn(committer, is_for_all);
                    }
                    Err(RecvTimeoutError::Disconnected) => return Some(()),
                }
            }
        };
        thread::Builder::new().name("lender".into()).spawn(lend).map_err(Error::Thread)?;
        Ok(Self { need: Need::default(), pause: None, lender })
    }

    /// At each step.
    pub fn review(&mut self, is_filling_up: bool, is_request_waiting: bool) {
        let pause = self.need.step(is_filling_up, is_request_waiting);
        if std::mem::replace(&mut self.pause, pause) != pause {
            let _ = self.lender.send(pause);
        }
    }
}

/// To those that make a volume, or to all but the committing one and the caller. One that has chosen a low priority keeps it.
fn give_a_turn(committer: Pid, is_for_all: bool) {
    let seals = |task: &fs::DirEntry| {
        let name = fs::read_to_string(task.path().join("comm"));
        name.is_ok_and(|it| [SEALER, JUDGE].contains(&it.trim_end()))
    };
    let tasks = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let tasks = tasks.filter(|it| is_for_all || seals(it));
    let threads = tasks.filter_map(|it| Pid::from_raw(it.file_name().to_str()?.parse().ok()?));
    let ranked = [committer, gettid()];
    let raised = threads.filter(|&it| !ranked.contains(&it) && raise_thread(it, Rank::Service));
    let raised = Vec::from_iter(raised);
    thread::sleep(TURN);
    raised.into_iter().for_each(|it| _ = raise_thread(it, Rank::Ordinary));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn turns_begin_when_a_request_keeps_waiting_and_end_by_themselves() {
        let mut need = Need::default();
        assert!((0..1_000).all(|step| need.step(false, step % PATIENCE > 0).is_none()));
        let last = (0..PATIENCE).map(|_| need.step(false, true)).collect::<Vec<_>>().pop();
        assert_eq!(last, Some(Some(PAUSE_FOR_ANSWERS)));
        assert_eq!(need.step(true, false), Some(PAUSE_FOR_A_VOLUME));
        assert_eq!((0..1_000).map_while(|_| need.step(false, false)).count() as u32, TERM - 2);
    }
}
