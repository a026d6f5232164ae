//! What a recorder has seen of each host whose leaders it watches.
//!
//! Stalls belong to machines, and a machine's long stalls come after short ones. So all leaders of a host learn from each
//! other's late beats. A host is *still* while none of them is heard, and its leaders then time out together.

use alloc::vec;
use alloc::vec::Vec;
use core::time::Duration;

/// The observer's own steps blur a silence by about this much, so no smaller excess counts.
pub(super) const BLUR: Duration = Duration::from_millis(5);
/// Any more between two looks may be the observer's own stall, which has held up the beats too.
pub(super) const QUICK_STEP: Duration = Duration::from_millis(10);
/// Unless the step before took as long, as on a slow disk. This is the slowest that is supported.
const SLOWEST_STEP: Duration = Duration::from_millis(100);
/// A lesson lasts for at least so long a time of beats, and at most twice as long. A host that leads nothing forgets nothing.
const MEMORY: Duration = Duration::from_secs(10);
/// The first seconds of a plan, in which every machine starts and ends all its processes.
const CHANGE: Duration = Duration::from_secs(4);
/// A lamp does not outlast a longer stall, so a takeover is then worth its cost.
const LONGEST_STALL: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Host {
    heard_at: Duration,
    /// When it last had a beat, and when a beat last said that commits were late.
    beaten_at: Duration,
    late_at: Duration,
    /// Whether its last two beats were of two leaders.
    leads_several: bool,
    /// The longest excess over the interval between two beats: in the present span of [`MEMORY`], which is `span` long so far,
    /// and in the one before.
    recent: Duration,
    earlier: Duration,
    span: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Hosts {
    hosts: Vec<Host>,
    /// Whether the observer's own host is.
    pub is_strained: bool,
    /// The time of the last look, and how long after the one before it came.
    looked_at: Duration,
    elapsed: Duration,
    /// The time that the observer has *witnessed*, at the look before the last and at the last. Its own stalls are left out.
    before: Duration,
    now: Duration,
}

impl Hosts {
    pub fn new(count: usize) -> Self {
        let (looked_at, elapsed, before, now) = Default::default();
        let hosts = vec![Host::default(); count];
        Self { hosts, is_strained: false, looked_at, elapsed, before, now }
    }

    /// Takes every host to have had so late a leader, for the first seconds of a plan.
    pub fn expect_a_change(&mut self, excess: Duration) {
        for host in &mut self.hosts {
            (host.earlier, host.span) = (excess, MEMORY - CHANGE);
        }
    }

    /// The observer looks again.
    pub fn look(&mut self, at: Duration) {
        let elapsed = at.saturating_sub(core::mem::replace(&mut self.looked_at, at));
        let most = core::mem::replace(&mut self.elapsed, elapsed).clamp(QUICK_STEP, SLOWEST_STEP);
        (self.before, self.now) = (self.now, self.now + elapsed.min(most));
    }

    /// The witnessed time. All other times here are on that clock.
    #[inline]
    pub fn now(&self) -> Duration {
        self.now
    }

    /// What counts of the observer's last step.
    #[inline]
    pub fn step(&self) -> Duration {
        self.now - self.before
    }

    /// The least that a silence has lasted, if it began at `since` and this look finds it over.
    #[inline]
    pub fn ended(&self, since: Duration) -> Duration {
        self.before.saturating_sub(since)
    }

    /// For how long the host has been still, if it leads several logs.
    #[inline]
    pub fn still_for(&self, host: usize) -> Option<Duration> {
        let Host { heard_at, leads_several, .. } = self.hosts[host];
        leads_several.then(|| self.now - heard_at)
    }

    pub fn lateness(&self, host: usize) -> Duration {
        self.hosts[host].recent.max(self.hosts[host].earlier)
    }

    pub fn note_late(&mut self, host: usize) {
        self.hosts[host].late_at = self.now;
    }

    /// Whether any host has beaten within `interval`, and has been neither still nor late for so long a `time`.
    pub fn has_punctual(&self, interval: Duration, time: Duration) -> bool {
        self.hosts
            .iter()
            .any(|it| self.now <= it.beaten_at + interval && self.now > it.late_at + time)
    }

    /// A leader that was due within `interval` is heard after this `silence`.
    #[inline]
    pub fn hear_beat(&mut self, host: usize, silence: Duration, interval: Duration) {
        let still = self.ended(self.hosts[host].heard_at);
        let host = &mut self.hosts[host];
        if silence > interval + BLUR {
            host.recent = host.recent.max(silence - interval);
        }
        (host.leads_several, host.beaten_at) = (silence > still, self.now);
        if still > interval + BLUR {
            host.late_at = self.now;
        }
        host.span += self.now - core::mem::replace(&mut host.heard_at, self.now);
        if host.span >= MEMORY {
            (host.earlier, host.span) = (core::mem::take(&mut host.recent), Duration::ZERO);
        }
    }

    /// A leader that was deposed for its silence is heard again. If its host has been still until now, but not
    /// for long, the takeover was needless.
    pub fn hear_deposed(&mut self, host: usize, interval: Duration) {
        match self.ended(self.hosts[host].heard_at) {
            still if still <= LONGEST_STALL => self.hear_beat(host, still, interval),
            _ => self.hear_other(host),
        }
    }

    /// Any other sign of life, which says nothing of how regular beats are.
    #[inline]
    pub fn hear_other(&mut self, host: usize) {
        self.hosts[host].heard_at = self.now;
    }
}
