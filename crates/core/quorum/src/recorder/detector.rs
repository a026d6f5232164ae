//! Judges a leader by its silences, and by those of its [host](Hosts). It knows nothing of cells, votes or standbys.
//!
//! ```text
//!   last beat ......... patience ......... + GRACE
//!              Alive             Overdue           Gone
//! ```
//!
//! Patience begins at the longest gap between two beats that the clocks and the route can cause. A
//! longer silence that ends shows a machine that stalls, or a route that loses beats. The next such
//! silence may well be longer, so patience grows by an *allowance*. A plan has cells wait only where machines
//! are small or busy, so such a route has the whole allowance from the start. The allowance is capped by what a lamp can
//! outlast, unless the standby and the observer are strained too. journal/bounded-stalls.md has the figures.
//!
//! The time-out also doubles with each leader that does not last, until one does. A leader that keeps restarting is
//! gone whatever the time-out, which its pauses might never reach.

use super::hosts::{BLUR, Hosts, QUICK_STEP};
use core::time::Duration;

/// A writer may miss one trigger.
const GRACE: Duration = Duration::from_millis(20);
/// Stalls have a long tail: of those over some length, about one in 30 is four times as long.
const TIMES_THE_EXCESS: u32 = 4;
/// The most that a late leader adds. A lamp must outlast the time-out and the takeover, which is as long again.
/// A route's wait takes up to half of it, since the longest wait seldom meets a long stall.
pub(super) const MOST_LEARNT: Duration = Duration::from_millis(80);
/// What a leader gets in its place if a takeover would add much work and gain little.
const FOR_STRAIN: Duration = Duration::from_millis(160);
/// The most that it gets in a crowd. A lamp would not outlast such a stall, nor the takeovers that would follow each.
const IN_A_CROWD: Duration = Duration::from_millis(420);
/// A leader has lasted once it has beaten for this long.
const TRIAL: Duration = Duration::from_secs(1);
/// Two snapshot intervals of ticks that each take a whole trigger.
const LONGEST_REPLAY: Duration = Duration::from_millis(800);
const MAX_BACK_OFF: u32 = 1 << 10;
/// So many new boots of a leader, none of which has lasted, are a crash loop.
const CRASH_LOOP: u8 = 2;

/// The longest that a writer which was running can be silent and not count as gone, if its beats
/// come at most `gap` apart. Only a leader that has just taken over, or whose standby lacks some of
/// its inputs, gets longer. So do a large one, and one whose standby's host is strained.
pub fn longest_time_out(gap: Duration) -> Duration {
    gap + MOST_LEARNT + GRACE
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Verdict {
    #[default]
    Alive,
    Overdue,
    Gone,
}

/// What a writer's next sign of life waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Expecting {
    /// Its next trigger.
    Beat,
    /// The same from a host that may rest or stall.
    Rest,
    /// The same, but its successor's host is no better, or its successor's replay is long.
    Indispensable,
    /// The same, where the observer's host is strained too. The machine that they share may be the cause.
    Crowd,
    /// A round trip.
    Answer,
    /// A round trip and its replay, or else there is reason to wait as long as for those.
    Start,
    /// A large controller's replay, which is one long trigger.
    Replay,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Detector {
    /// The leader's, and the other instance's.
    hosts: [usize; 2],
    /// It includes the route's wait.
    gap: Duration,
    route_wait: Duration,
    heard_at: Duration,
    /// When the leader changed, or the back-off could last fall, and the longest silence since.
    trial: (Duration, Duration),
    has_lasted: bool,
    back_off: u32,
    /// The leader's new boots since it last lasted.
    reboots: u8,
}

impl Detector {
    pub fn new(hosts: [usize; 2], gap: Duration, route_wait: Duration) -> Self {
        let (heard_at, trial) = Default::default();
        let gap = gap + route_wait;
        Self { hosts, gap, route_wait, heard_at, trial, has_lasted: true, back_off: 1, reboots: 0 }
    }

    /// A beat has followed the one before.
    #[inline]
    pub fn hear_beat(&mut self, hosts: &mut Hosts) {
        let silence = hosts.ended(core::mem::replace(&mut self.heard_at, hosts.now()));
        hosts.hear_beat(self.hosts[0], silence, self.gap);
        let (began, longest) = (self.trial.0, self.trial.1.max(silence));
        self.trial.1 = longest;
        if hosts.now() >= began + TRIAL {
            (self.has_lasted, self.reboots, self.trial) = (true, 0, (hosts.now(), Duration::ZERO));
            while self.back_off > 1
                && longest < (self.gap + self.allowance(hosts)) * (self.back_off / 2)
            {
                self.back_off /= 2;
            }
        }
    }

    /// Any other sign of life, which says nothing of how regular beats are.
    pub fn hear_other(&mut self, hosts: &mut Hosts) {
        self.heard_at = hosts.now();
        hosts.hear_other(self.hosts[0]);
    }

    /// A beat says that the leader's commits are late.
    pub fn hear_late(&mut self, hosts: &mut Hosts) {
        self.hear_other(hosts);
        hosts.note_late(self.hosts[0]);
    }

    /// Whether the recorders have lately served another host on time.
    pub fn is_late_alone(&self, hosts: &Hosts) -> bool {
        hosts.has_punctual(self.gap, longest_time_out(self.gap))
    }

    pub fn has_just_heard(&self, hosts: &Hosts) -> bool {
        self.heard_at == hosts.now()
    }

    /// The other instance, which was deposed for its silence, has not died.
    pub fn hear_deposed(&self, hosts: &mut Hosts) {
        hosts.hear_deposed(self.hosts[1], self.gap);
    }

    /// A new epoch begins, of either instance.
    pub fn begin_epoch(&mut self, hosts: &Hosts) {
        (self.heard_at, self.trial) = (hosts.now(), (hosts.now(), Duration::ZERO));
    }

    /// The leader's process has started again.
    pub fn reboot(&mut self) {
        self.reboots = self.reboots.saturating_add(1);
    }

    #[inline]
    pub fn is_crash_looping(&self) -> bool {
        self.reboots >= CRASH_LOOP
    }

    /// The other instance leads now, because the last leader `was_silent` or for another reason.
    pub fn change_leader(&mut self, was_silent: bool) {
        if was_silent && !self.is_crash_looping() && !core::mem::take(&mut self.has_lasted) {
            self.back_off = MAX_BACK_OFF.min(2 * self.back_off);
        }
        self.reboots = 0;
        self.hosts.reverse();
    }

    /// Whatever it expects, the leader is alive until then.
    #[inline]
    pub fn alive_until(&self) -> Option<Duration> {
        (!self.is_crash_looping()).then(|| self.heard_at + self.gap)
    }

    /// A recorder that is often late itself learns too long a time-out. So one whose peer `suspects` the leader goes by that
    /// peer's patience, as soon as it misses a beat too.
    #[inline]
    pub fn verdict(&self, hosts: &Hosts, expecting: Expecting, suspects: bool) -> Verdict {
        let mut silence = hosts.now() - self.heard_at;
        let awaits_more =
            matches!(expecting, Expecting::Answer | Expecting::Start | Expecting::Replay);
        if silence <= self.gap || awaits_more {
            return self.judge(hosts, silence, expecting);
        }
        // A host's leaders beat in turn, so the first of them has been silent for about a trigger longer than the host.
        if let Some(still) = hosts.still_for(self.hosts[0]).filter(|&it| it > self.gap) {
            silence = silence.max(still + self.allowance(hosts).min(GRACE));
        }
        let least = if suspects { Verdict::Overdue } else { Verdict::Alive };
        self.judge(hosts, silence, expecting).max(least)
    }

    /// Whether the leader's next beat is not yet due.
    #[inline]
    pub fn is_beating(&self, hosts: &Hosts) -> bool {
        hosts.now() <= self.heard_at + self.gap
    }

    /// For a leader whose last beat said that its commits are late by so many beats. They hold its readers up as a silence
    /// would, unless the observer's own slow steps explain them.
    #[inline]
    pub fn judge_commits(&self, hosts: &Hosts, beats: u8, expecting: Expecting) -> Verdict {
        let own = 2 * hosts.step().saturating_sub(QUICK_STEP);
        let late = (GRACE * beats.into() + (hosts.now() - self.heard_at)).saturating_sub(own);
        self.judge(hosts, late, expecting)
    }

    /// The longest time between two beats that nothing has delayed.
    #[inline]
    pub fn interval(&self) -> Duration {
        self.gap
    }

    /// What a silence of this length would mean.
    #[inline]
    pub fn judge(&self, hosts: &Hosts, silence: Duration, expecting: Expecting) -> Verdict {
        if silence <= self.gap {
            return Verdict::Alive;
        }
        // Where machines stall or disks are slow, the standby needs longer to prepare.
        let (allowance, step) = (self.allowance(hosts), hosts.step());
        let early = (allowance / 2).max(step.saturating_sub(QUICK_STEP));
        let (patience, head_start) = match expecting {
            Expecting::Beat => (self.gap + allowance, early),
            Expecting::Rest => (self.gap + self.cap(), self.cap() / 2),
            Expecting::Indispensable => (self.gap + FOR_STRAIN, FOR_STRAIN / 2),
            Expecting::Crowd => {
                let learnt = TIMES_THE_EXCESS * hosts.lateness(self.hosts[0]);
                (self.gap + learnt.clamp(FOR_STRAIN, IN_A_CROWD), FOR_STRAIN / 2)
            }
            Expecting::Answer => (self.gap + self.cap().max(2 * step), early.max(self.cap() / 2)),
            Expecting::Start => (2 * longest_time_out(self.gap), Duration::ZERO),
            Expecting::Replay => (self.gap + LONGEST_REPLAY, Duration::ZERO),
        };
        match (silence + head_start).saturating_sub(patience * self.back_off) {
            Duration::ZERO => Verdict::Alive,
            late if late < GRACE + head_start => Verdict::Overdue,
            _ => Verdict::Gone,
        }
    }

    fn allowance(&self, hosts: &Hosts) -> Duration {
        let excess =
            if self.route_wait > BLUR { MOST_LEARNT } else { hosts.lateness(self.hosts[0]) };
        (TIMES_THE_EXCESS * excess).min(self.cap())
    }

    fn cap(&self) -> Duration {
        MOST_LEARNT - self.route_wait.min(MOST_LEARNT / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(count: u32) -> Duration {
        Duration::from_millis(count.into())
    }

    /// Two leaders of one host, and one of another.
    #[derive(Clone)]
    struct Watched {
        hosts: Hosts,
        leaders: [Detector; 3],
        now: Duration,
    }

    impl Watched {
        fn new(route_wait_ms: u32) -> Self {
            let leader = |host| Detector::new([host, 1 - host], ms(28), ms(route_wait_ms));
            Self { hosts: Hosts::new(2), leaders: [0, 0, 1].map(leader), now: Duration::ZERO }
        }

        fn look(&mut self, step_ms: u32) {
            self.now += ms(step_ms);
            self.hosts.look(self.now);
        }

        /// These leaders beat so many times, after silences of `gap_ms`. The others beat at every look.
        fn beat(&mut self, late: &[usize], times: u32, gap_ms: u32) {
            for look in (0..times).flat_map(|_| (0..=gap_ms).rev()) {
                self.look(1);
                for at in (0..3).filter(|at| look == 0 || !late.contains(at)) {
                    self.leaders[at].hear_beat(&mut self.hosts);
                }
            }
        }

        fn verdict(&self, leader: usize) -> Verdict {
            self.leaders[leader].verdict(&self.hosts, Expecting::Beat, false)
        }

        /// How long after the deaths of these leaders the first of them is overdue, and gone.
        fn limits_ms(&self, dead: &[usize]) -> [u32; 2] {
            [Verdict::Overdue, Verdict::Gone].map(|verdict| {
                let mut copy = self.clone();
                let mut is_reached = |_: &u32| {
                    copy.look(1);
                    for at in (0..3).filter(|at| !dead.contains(at)) {
                        copy.leaders[at].hear_other(&mut copy.hosts);
                    }
                    copy.verdict(dead[0]) >= verdict
                };
                (1..).find(&mut is_reached).unwrap()
            })
        }
    }

    #[test]
    fn gaps_that_the_plan_expects_teach_nothing() {
        let mut watched = Watched::new(0);
        watched.beat(&[0, 1], 1_000, 32);
        assert_eq!([&[0][..], &[0, 1]].map(|dead| watched.limits_ms(dead)), [[29, 48]; 2]);
    }

    #[test]
    fn a_route_with_planned_waits_has_a_long_time_out_before_any_beat_is_late() {
        let time_outs = [4, 10, 25, 60].map(|wait| Watched::new(wait).limits_ms(&[0])[1]);
        assert_eq!(time_outs, [52, 128, 128, 148]);
    }

    #[test]
    fn a_late_beat_lengthens_the_time_outs_of_its_host_up_to_the_cap_until_it_is_forgotten() {
        let mut watched = Watched::new(0);
        watched.beat(&[0], 1, 34);
        assert_eq!([0, 1, 2].map(|it| watched.limits_ms(&[it])), [[41, 72], [41, 72], [29, 48]]);
        watched.beat(&[0], 1, 200);
        watched.beat(&[0], 500, 20);
        assert_eq!(ms(watched.limits_ms(&[0])[1]), longest_time_out(ms(28)));
        watched.beat(&[0], 500, 20);
        assert_eq!(watched.limits_ms(&[0]), [29, 48]);
    }

    #[test]
    fn the_leaders_of_a_still_host_are_gone_together() {
        let mut watched = Watched::new(0);
        watched.beat(&[0], 1, 60);
        for (leader, after_ms) in [(1, 18), (0, 2), (1, 18)] {
            (0..after_ms).for_each(|_| watched.look(1));
            watched.leaders[leader].hear_beat(&mut watched.hosts);
        }
        assert_eq!([[0, 1], [1, 0]].map(|dead| watched.limits_ms(&dead)), [[49, 108]; 2]);
    }

    #[test]
    fn no_stall_of_the_whole_host_raises_the_cap() {
        let time_outs = [50, 90, 200, 400].map(|stall_ms| {
            let mut watched = Watched::new(0);
            watched.beat(&[0, 1], 1, stall_ms);
            watched.limits_ms(&[0, 1])[1]
        });
        assert_eq!(time_outs, [108; 4]);
    }

    #[test]
    fn a_host_is_late_alone_only_while_another_has_long_been_on_time() {
        let mut watched = Watched::new(0);
        watched.beat(&[], 200, 0);
        let mut is_alone = |late: &[usize], looks| {
            for _ in 0..looks {
                watched.beat(&[], 1, 0);
                late.iter().for_each(|&it| watched.leaders[it].hear_late(&mut watched.hosts));
            }
            watched.leaders[0].is_late_alone(&watched.hosts)
        };
        let cases = [(&[0][..], 1), (&[0, 2], 1), (&[0], 100), (&[0], 50)];
        assert_eq!(cases.map(|(late, looks)| is_alone(late, looks)), [true, false, false, true]);
    }

    #[test]
    fn a_change_gives_every_host_the_cap_for_its_first_seconds() {
        let mut watched = Watched::new(0);
        watched.hosts.expect_a_change(MOST_LEARNT);
        watched.beat(&[], 3_900, 0);
        assert_eq!(watched.limits_ms(&[0]), [69, 128]);
        watched.beat(&[], 200, 0);
        assert_eq!(watched.limits_ms(&[0]), [29, 48]);
    }

    #[test]
    fn an_observer_that_stalls_neither_blames_the_writer_nor_forgets_its_silence() {
        let mut watched = Watched::new(0);
        watched.look(180);
        assert_eq!(watched.verdict(0), Verdict::Alive);
        (0..4).for_each(|_| watched.look(180));
        assert_eq!(watched.verdict(0), Verdict::Gone);
    }

    #[test]
    fn leaders_that_do_not_last_get_ever_longer_and_keep_only_what_they_need() {
        let mut watched = Watched::new(0);
        (0..8).for_each(|_| watched.leaders[0].change_leader(true));
        assert_eq!(watched.limits_ms(&[0]), [28 * 128 + 1, 28 * 128 + 20]);
        watched.beat(&[0], 4, 300);
        assert_eq!(watched.limits_ms(&[0]), [108 * 4 - 40 + 1, 108 * 4 + 20]);
        watched.beat(&[0], 50, 20);
        assert_eq!(watched.limits_ms(&[0]), [108 - 40 + 1, 108 + 20]);
    }
}
