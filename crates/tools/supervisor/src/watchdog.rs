//! Ends a node whose loop no longer goes round, as one damaged bit can bring about.
//!
//! Such a node either sleeps for ever or spins. A node that is paused, waits for a disk, or gets no turn on the
//! processor is left alone.

use super::Host;
use deploy::Role;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

const PERIOD: Duration = Duration::from_secs(1);
/// The processor time, or the sleep beyond its timer's longest, that a node may take for one turn. The former doubles
/// each time a node has been ended for spinning, so that a long trigger is finished in the end.
const FIRST_ALLOWANCE: Duration = Duration::from_secs(2);
/// The processor time that it may take to load. That doubles in the same way.
const FIRST_LOADING_ALLOWANCE: Duration = Duration::from_secs(20);
/// A recorder's step may audit a large zone, or wait for its other threads. So it has this long to spin or to sleep, also
/// while it loads, and twice as long each time that it has been ended.
const FIRST_RECORDERS_ALLOWANCE: Duration = Duration::from_secs(15);

/// What the kernel says of a process's main thread.
#[derive(Clone, Copy)]
struct Activity {
    is_asleep: bool,
    used: Duration,
}

impl Activity {
    fn of(pid: u32) -> Option<Self> {
        let stat = std::fs::read_to_string(format!("/proc/{pid}/task/{pid}/stat")).ok()?;
        let mut fields = stat.rsplit_once(") ")?.1.split(' ');
        let is_asleep = fields.next()? == "S";
        let ticks: u64 =
            fields.skip(10).take(2).map(|it| it.parse::<u64>().ok()).sum::<Option<_>>()?;
        Some(Self {
            is_asleep,
            used: Duration::from_millis(ticks * 1_000 / rustix::param::clock_ticks_per_second()),
        })
    }
}

/// Whether any thread of a process is stopped, or waits for a disk. A main thread that `has_beaten` lately is not, although
/// it is mostly found in a commit.
pub(crate) fn is_held_up(pid: u32, has_beaten: bool) -> bool {
    let Ok(threads) = std::fs::read_dir(format!("/proc/{pid}/task")) else { return true };
    let threads = threads.flatten().filter(|it| !has_beaten || it.file_name() != *pid.to_string());
    let mut states = threads.flat_map(|it| std::fs::read_to_string(it.path().join("stat")));
    states.any(|it| it.rsplit_once(") ").is_some_and(|it| it.1.starts_with(['T', 't', 'D'])))
}

#[derive(Default)]
struct Watch {
    is_recorder: bool,
    pulse: u64,
    pid: Option<u32>,
    /// Whether this process has shown a pulse. Until then it is loading, and may sleep for any time.
    has_begun: bool,
    /// Since the pulse stopped: the processor time that it had used by then, and how long it has slept on end.
    stopped: Option<(Duration, Duration)>,
    times_ended: u32,
}

impl Watch {
    /// Once a [`PERIOD`].
    fn is_wedged(
        &mut self,
        (pid, pulse): (Option<u32>, u64),
        longest_sleep: Duration,
        activity: impl FnOnce(u32) -> Option<Activity>,
    ) -> bool {
        let is_same = std::mem::replace(&mut self.pid, pid) == pid;
        let has_beaten = std::mem::replace(&mut self.pulse, pulse) != pulse;
        self.has_begun = has_beaten || is_same && self.has_begun;
        let is_still = is_same && !has_beaten;
        let Some(Activity { is_asleep, used }) = pid.filter(|_| is_still).and_then(activity) else {
            self.stopped = None;
            return false;
        };
        let (used_before, slept) = self.stopped.get_or_insert((used, Duration::ZERO));
        let should_wake = self.has_begun || self.is_recorder;
        *slept = if is_asleep && should_wake { *slept + PERIOD } else { Duration::ZERO };
        let (spun, factor) = (used.saturating_sub(*used_before), 1 << self.times_ended.min(16));
        if self.is_recorder {
            let is_wedged = spun.max(*slept) >= FIRST_RECORDERS_ALLOWANCE * factor;
            self.times_ended += u32::from(is_wedged);
            return is_wedged;
        }
        let allowance = if self.has_begun { FIRST_ALLOWANCE } else { FIRST_LOADING_ALLOWANCE };
        let spins = spun >= allowance * factor;
        self.times_ended += u32::from(spins);
        spins || *slept > longest_sleep + FIRST_ALLOWANCE
    }
}

pub async fn keep_watching(host: Arc<Host>) -> anyhow::Result<()> {
    let mut watches = HashMap::<usize, Watch>::new();
    loop {
        tokio::time::sleep(PERIOD).await;
        let (mut processes, instruments) = (host.processes(), host.instruments());
        for (name, pulse, longest_sleep) in instruments.pulses() {
            let Some(index) = processes.find(name) else { continue };
            let signs = (processes.pid(index), pulse);
            let is_recorder = processes.status(index).role == Role::Recorder;
            let activity = |pid| {
                let main = Activity::of(pid)?;
                Some(Activity {
                    is_asleep: main.is_asleep && !(is_recorder && is_held_up(pid, false)),
                    ..main
                })
            };
            let watch = watches.entry(index).or_insert(Watch { is_recorder, ..Watch::default() });
            if watch.is_wedged(signs, longest_sleep, activity) {
                processes.end_wedged(index);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second at which a node is ended whose pulse stops at once, and which uses this share of a core. Its
    /// `pid` is its pulse too, so process 0 never shows any.
    fn ended_at(watch: &mut Watch, pid: u32, is_asleep: bool, percent: u32) -> Option<u32> {
        (0..1_000).find(|&second| {
            let activity = Activity { is_asleep, used: PERIOD * second * percent / 100 };
            watch.is_wedged((Some(pid), pid.into()), Duration::from_millis(26), |_| Some(activity))
        })
    }

    #[test]
    fn a_node_that_sleeps_or_spins_is_ended_but_not_one_that_is_paused_and_a_starved_one_only_late()
    {
        let cases = [(true, 0), (false, 100), (false, 1), (false, 0)];
        let ends = cases
            .map(|(is_asleep, percent)| ended_at(&mut Watch::default(), 1, is_asleep, percent));
        assert_eq!(ends, [Some(3), Some(3), Some(201), None]);
    }

    #[test]
    fn a_node_that_spins_before_its_first_pulse_is_ended_but_not_one_that_waits() {
        let ended = |is_asleep, percent| ended_at(&mut Watch::default(), 0, is_asleep, percent);
        assert_eq!([ended(false, 100), ended(true, 0)], [Some(21), None]);
    }

    #[test]
    fn a_recorder_gets_longer_to_spin_or_sleep_also_before_its_first_pulse() {
        let mut watch = Watch { is_recorder: true, ..Watch::default() };
        let cases = [(0, true, 0), (1, false, 100), (2, true, 0), (3, false, 0)];
        let ends =
            cases.map(|(pid, is_asleep, percent)| ended_at(&mut watch, pid, is_asleep, percent));
        assert_eq!(ends, [Some(15), Some(31), Some(60), None]);
    }

    #[test]
    fn a_node_that_was_ended_for_spinning_gets_twice_as_long_the_next_time() {
        let mut watch = Watch::default();
        assert_eq!([1, 2, 3].map(|pid| ended_at(&mut watch, pid, false, 100)), [3, 5, 9].map(Some));
    }
}
