//! Real-time priority for the threads that a tick waits for, on a machine where they must share cores.
//!
//! A priority only decides who gets a core first. It moves no timer, and no value depends on it.

use nix::libc;
use rustix::process::Pid;
use rustix::thread::gettid;

/// A higher rank takes the core from a lower rank at once. Units allow no priority above 4.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Rank {
    /// No real-time priority.
    Ordinary = 0,
    /// Work that may keep the core for many ticks: a large controller, or a recorder that catches up.
    Bulk = 1,
    Controller = 2,
    /// A recorder that serves, a driver or a feeder. Many controllers wait for each, and a trigger costs as much when
    /// it finds nothing to do.
    Service = 3,
    /// Every other process waits for its cells.
    Medium = 4,
}

impl Rank {
    /// A controller's file grows with its program. With so many bytes, a replay takes about a trigger.
    const LARGE_BYTES: u64 = 64 << 10;

    pub fn of_controller(file_bytes: u64) -> Self {
        let least = std::env::var("X_BIG").map_or(6_000, |it| it.parse().unwrap());
        if file_bytes < least && !crate::ration::is_small_machine() {
            return Self::Ordinary;
        }
        if file_bytes < Self::LARGE_BYTES { Self::Controller } else { Self::Bulk }
    }
}

/// A controller's rank. A large one has no real-time priority until its replay is over, since that would starve the
/// kernel's workers, for which every commit waits.
pub struct Ranking {
    is_large: bool,
    /// The triggers for which it has led.
    led: u8,
}

impl Ranking {
    /// A new leader replays within so many triggers.
    const REPLAYING: u8 = 15;

    pub fn new(rank: Rank) -> Self {
        let is_large = rank == Rank::Bulk;
        if rank != Rank::Ordinary { raise(if is_large { Rank::Ordinary } else { rank }); }
        Self { is_large, led: 0 }
    }

    /// Before each trigger.
    #[inline]
    pub fn follow(&mut self, leads: impl FnOnce() -> bool) {
        if self.is_large {
            let led = if leads() { Self::REPLAYING.min(self.led + 1) } else { 0 };
            match [std::mem::replace(&mut self.led, led), led].map(|it| it == Self::REPLAYING) {
                [false, true] => raise(Rank::Bulk),
                [true, false] => raise(Rank::Ordinary),
                _ => {}
            }
        }
    }
}

/// Ranks the calling thread, but no thread or process that it starts.
///
/// It does nothing on a large machine, which has a free core for each thread that wakes, or in a process whose
/// niceness was raised. A refusal by the kernel only costs time.
pub fn raise(rank: Rank) {
    raise_thread(gettid(), rank);
}

/// Whether the kernel would refuse the highest rank.
pub fn is_refused() -> bool {
    let is_given = || !may_rise(gettid()) || raise_thread(gettid(), Rank::Medium);
    std::thread::Builder::new().spawn(is_given).is_ok_and(|it| matches!(it.join(), Ok(false)))
}

fn may_rise(thread: Pid) -> bool {
    std::env::var("X_NONE").is_err() && !rustix::process::getpriority_process(Some(thread)).is_ok_and(|it| it > 0)
}

/// Ranks any thread of this process. Returns whether it now has that rank.
#[allow(unsafe_code)]
pub fn raise_thread(thread: Pid, rank: Rank) -> bool {
    let param = libc::sched_param { sched_priority: rank as libc::c_int };
    let policy = if rank == Rank::Ordinary { libc::SCHED_OTHER } else { libc::SCHED_RR };
    let policy = policy | libc::SCHED_RESET_ON_FORK;
    (rank == Rank::Ordinary || may_rise(thread))
        // SAFETY: the call only reads `param`.
        && unsafe { libc::sched_setscheduler(thread.as_raw_pid(), policy, &param) } == 0
}

/// Has a process wait for its turn when it wakes, instead of interrupting another, and gives it this niceness.
/// It needs no privilege, and a refusal by the kernel only costs time.
#[allow(unsafe_code)]
pub fn lower(process: Pid, niceness: i32) {
    let _ = rustix::process::setpriority_process(Some(process), niceness);
    let param = libc::sched_param { sched_priority: 0 };
    // SAFETY: the call only reads `param`.
    unsafe { libc::sched_setscheduler(process.as_raw_pid(), libc::SCHED_BATCH, &param) };
}

#[cfg(test)]
mod tests {
    use super::*;

    fn priority() -> u32 {
        let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        stat.rsplit_once(") ").unwrap().1.split(' ').nth(37).unwrap().parse().unwrap()
    }

    #[test]
    fn a_large_controller_has_its_rank_only_while_it_leads_and_has_replayed() {
        let is_given = u32::from(may_rise(gettid()) && !is_refused());
        let mut ranking = Ranking::new(Rank::Bulk);
        let steps = [(false, 50), (true, 14), (true, 1), (true, 500), (false, 1)];
        let priorities = steps.map(|(leads, triggers)| {
            (0..triggers).for_each(|_| ranking.follow(|| leads));
            priority()
        });
        assert_eq!(priorities, [0, 0, is_given, is_given, 0]);
    }
}
