//! Judges a writer by its silences. It knows nothing of cells, votes or standbys.
//!
//! ```text
//!   last beat ......... patience ......... + GRACE
//!              Alive             Overdue           Gone
//! ```
//!
//! Patience begins at the longest gap between two beats that the clocks and the route can cause. A
//! longer silence that ends shows a machine that stalls, or a route that loses beats. The next such
//! silence may well be longer, so patience grows by a multiple of the excess, up to a cap.
//!
//! A machine's own past is a poor guide to its next stall, though. So a recorder also counts how often any of its zone's
//! writers is late, as the [`Unrest`]. Where that is common, every writer gets the cap. And a plan has cells wait only where machines
//! are small or busy, so such a wait counts as a late beat from the start.
//!
//! No cap suits every machine. Where deposed leaders keep turning out to be alive, takeovers only add to the load that
//! has delayed them, so the zone grants its late writers a *reprieve* beyond the cap. The time-out also doubles with each leader that does not last,
//! until one does. A leader that keeps restarting is gone whatever the time-out, which its pauses might never reach.

use core::time::Duration;

/// A writer may miss one trigger.
const GRACE: Duration = Duration::from_millis(20);
/// The most that patience grows by. A route's wait takes up to half of it, since the longest wait seldom meets a long stall.
const MOST_LEARNT: Duration = Duration::from_millis(80);
/// The observer's own steps blur a silence by about this much, so no smaller excess counts.
const BLUR: Duration = Duration::from_millis(5);
/// So many seconds with a late beat, of the last 64, may be one mishap. Each further one adds a share of the cap.
const MISHAP_SECONDS: u32 = 2;
const SHARES: u32 = 4;
/// The longest reprieve. A lamp does not outlast a longer silence, so a takeover is then worth trying.
const LONGEST_REPRIEVE: Duration = Duration::from_millis(200);
/// Stalls have a long tail: of those over some length, about one in 30 is four times as long.
const TIMES_THE_EXCESS: u32 = 4;
/// A silence counts for at least this long, and at most twice as long.
const MEMORY: Duration = Duration::from_secs(10);
/// A leader has lasted once it has beaten for this long.
const TRIAL: Duration = Duration::from_secs(1);
/// Two snapshot intervals of ticks that each take a whole trigger.
const LONGEST_REPLAY: Duration = Duration::from_millis(800);
const MAX_BACK_OFF: u32 = 1 << 10;
/// So many new boots of a leader, none of which has lasted, are a crash loop.
const CRASH_LOOP: u8 = 2;
/// Any more between two looks may be the observer's own stall, which has held up the beats too.
const QUICK_STEP: Duration = Duration::from_millis(10);
/// Unless the step before took as long, as on a slow disk. This is the slowest that is supported.
const SLOWEST_STEP: Duration = Duration::from_millis(100);

/// The longest that a writer which was running can be silent and not count as gone, if its beats
/// come at most `gap` apart. Only a leader that has just taken over, or whose standby lacks some of
/// its inputs, gets longer. So does a zone in which takeovers keep proving needless.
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
    /// A round trip.
    Answer,
    /// A round trip and its replay, or else there is reason to wait as long as for those.
    Start,
    /// A large controller's replay, which is one long trigger.
    Replay,
}

/// In which of the last 64 seconds a recorder has heard a late beat from any writer, and in which it has found a takeover needless.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Unrest {
    /// The lowest bit is for the present second.
    late_seconds: u64,
    mistaken_seconds: u64,
    in_second: Duration,
}

impl Unrest {
    /// For the first seconds of a plan, in which every machine starts and ends all its processes.
    pub const AT_A_CHANGE: Self = Self {
        late_seconds: !(u64::MAX >> (MISHAP_SECONDS + SHARES)),
        mistaken_seconds: 0,
        in_second: Duration::ZERO,
    };

    /// Takes the time since the last call, and whether a beat was late in it.
    #[inline]
    pub fn pass(&mut self, elapsed: Duration, was_late: bool) {
        self.in_second += elapsed;
        if self.in_second >= Duration::from_secs(1) {
            (self.late_seconds, self.in_second) = (self.late_seconds << 1, Duration::ZERO);
            self.mistaken_seconds <<= 1;
        }
        self.late_seconds |= u64::from(was_late);
    }

    /// The least that patience grows by.
    #[inline]
    pub fn allowance(self) -> Duration {
        Self::share(MOST_LEARNT, self.late_seconds)
    }

    pub fn note_needless_takeover(&mut self) {
        self.mistaken_seconds |= 1;
    }

    /// The most that a writer's own lateness adds to the cap.
    #[inline]
    pub fn reprieve(self) -> Duration {
        Self::share(LONGEST_REPRIEVE, self.mistaken_seconds)
    }

    #[inline]
    fn share(whole: Duration, seconds: u64) -> Duration {
        whole * seconds.count_ones().saturating_sub(MISHAP_SECONDS).min(SHARES) / SHARES
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Detector {
    /// It includes the route's wait.
    gap: Duration,
    route_wait: Duration,
    /// The [`Unrest::allowance`], and whether a beat has been late since that was last told.
    allowance: Duration,
    was_late: bool,
    silence: Duration,
    /// The observer's last two steps, the latest first.
    steps: [Duration; 2],
    /// Of the present span of `MEMORY`, and the longest silence in the one before.
    recent: Span,
    earlier: Duration,
    /// Since the leader changed, or the back-off could last fall.
    trial: Span,
    has_lasted: bool,
    back_off: u32,
    /// The leader's new boots since it last lasted.
    reboots: u8,
}

/// Some time, and the longest silence in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Span {
    length: Duration,
    longest: Duration,
}

impl Span {
    /// Takes a silence that has ended. Once it is `length` long, it begins again, and gives its longest.
    fn add(&mut self, silence: Duration, length: Duration) -> Option<Duration> {
        self.longest = self.longest.max(silence);
        (self.length >= length).then(|| core::mem::take(self).longest)
    }
}

impl Detector {
    pub fn new(gap: Duration, route_wait: Duration) -> Self {
        let (silence, steps, earlier, recent, trial) = Default::default();
        Self {
            gap: gap + route_wait,
            route_wait,
            allowance: Duration::ZERO,
            was_late: false,
            silence,
            steps,
            recent,
            earlier,
            trial,
            has_lasted: true,
            back_off: 1,
            reboots: 0,
        }
    }

    /// Takes the [`Unrest::allowance`], and returns whether a beat has been late since the last call.
    #[inline]
    pub fn share(&mut self, allowance: Duration) -> bool {
        self.allowance = allowance;
        core::mem::take(&mut self.was_late)
    }

    /// What counts of the observer's last step.
    #[inline]
    pub fn step(&self) -> Duration {
        self.steps[0].min(self.steps[1].clamp(QUICK_STEP, SLOWEST_STEP))
    }

    /// The observer looks again. If it `has_heard` anything, the time since its last look was no silence.
    #[inline]
    pub fn look(&mut self, elapsed: Duration, has_heard: bool) {
        self.steps = [elapsed, self.steps[0]];
        self.recent.length += elapsed;
        self.trial.length += elapsed;
        if !has_heard {
            self.silence += self.step();
        }
    }

    /// A beat has followed the one before.
    #[inline]
    pub fn hear_beat(&mut self) {
        let silence = core::mem::take(&mut self.silence);
        let is_late = silence > self.gap + BLUR;
        self.was_late |= is_late;
        let lesson = if is_late { silence } else { Duration::ZERO };
        self.earlier = self.recent.add(lesson, MEMORY).unwrap_or(self.earlier);
        if let Some(longest) = self.trial.add(silence, TRIAL) {
            (self.has_lasted, self.reboots) = (true, 0);
            while self.back_off > 1 && longest < self.learnt() * (self.back_off / 2) {
                self.back_off /= 2;
            }
        }
    }

    /// Any other sign of life, which says nothing of how regular beats are.
    pub fn hear_other(&mut self) {
        self.silence = Duration::ZERO;
    }

    /// A new epoch begins, of either instance.
    pub fn begin_epoch(&mut self) {
        (self.silence, self.trial) = Default::default();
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
    }

    /// A silence that outlasted the time-out has proved to be a stall.
    pub fn note_long_stall(&mut self) {
        self.recent.longest = self.recent.longest.max(longest_time_out(self.gap));
    }

    /// It takes the [`Unrest::reprieve`].
    #[inline]
    pub fn verdict(&self, expecting: Expecting, reprieve: Duration) -> Verdict {
        if reprieve.is_zero() {
            return self.judge(self.silence, expecting);
        }
        let beyond_cap = (TIMES_THE_EXCESS * self.excess()).saturating_sub(self.cap());
        self.judge(self.silence.saturating_sub(reprieve.min(beyond_cap)), expecting)
    }

    /// What a silence of this length would mean.
    #[inline]
    pub fn judge(&self, silence: Duration, expecting: Expecting) -> Verdict {
        if silence <= self.gap {
            return Verdict::Alive;
        }
        // Where machines stall or disks are slow, the standby needs longer to prepare.
        let early = ((self.learnt() - self.gap) / 2).max(self.step().saturating_sub(QUICK_STEP));
        let (patience, head_start) = match expecting {
            Expecting::Beat => (self.learnt(), early),
            Expecting::Answer => (self.gap + self.cap().max(2 * self.step()), early),
            Expecting::Start => (2 * longest_time_out(self.gap), Duration::ZERO),
            Expecting::Replay => (self.gap + LONGEST_REPLAY, Duration::ZERO),
        };
        match (silence + head_start).saturating_sub(patience * self.back_off) {
            Duration::ZERO => Verdict::Alive,
            late if late < GRACE + head_start => Verdict::Overdue,
            _ => Verdict::Gone,
        }
    }

    fn excess(&self) -> Duration {
        self.earlier.max(self.recent.longest).saturating_sub(self.gap)
    }

    fn learnt(&self) -> Duration {
        let excess = self.excess();
        let excess = if self.route_wait > BLUR { excess.max(self.route_wait) } else { excess };
        self.gap + (TIMES_THE_EXCESS * excess).max(self.allowance).min(self.cap())
    }

    fn cap(&self) -> Duration {
        MOST_LEARNT - self.route_wait.min(MOST_LEARNT / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(2);

    fn detector() -> Detector {
        Detector::new(Duration::from_millis(28), Duration::ZERO)
    }

    fn beat(detector: &mut Detector, times: u32, gap_ms: u32) {
        for _ in 0..times {
            (0..gap_ms / 2).for_each(|_| detector.look(STEP, false));
            detector.hear_beat();
        }
    }

    /// The silences after which the writer is overdue, and gone.
    fn limits_ms(detector: &Detector) -> [u64; 2] {
        let verdict = |&ms: &u64| detector.judge(Duration::from_millis(ms), Expecting::Beat);
        [Verdict::Overdue, Verdict::Gone].map(|it| (0..).find(|ms| verdict(ms) >= it).unwrap())
    }

    #[test]
    fn gaps_that_the_plan_expects_teach_nothing() {
        let mut detector = detector();
        beat(&mut detector, 1_000, 32);
        assert_eq!(limits_ms(&detector), [29, 48]);
        assert!(!detector.share(Duration::ZERO));
    }

    #[test]
    fn a_route_with_planned_waits_has_a_long_time_out_before_any_beat_is_late() {
        let ms = Duration::from_millis;
        let time_outs = [4, 10, 25, 60].map(|wait| limits_ms(&Detector::new(ms(28), ms(wait)))[1]);
        assert_eq!(time_outs, [52, 98, 128, 148]);
    }

    #[test]
    fn late_beats_in_several_seconds_give_every_writer_the_cap_and_an_earlier_alert_for_a_minute() {
        let (mut unrest, mut detector) = (Unrest::default(), detector());
        let mut limits_after = |seconds, was_late| {
            (0..500 * seconds).for_each(|_| unrest.pass(STEP, was_late));
            detector.share(unrest.allowance());
            limits_ms(&detector)
        };
        assert_eq!(limits_after(1, true), [29, 48]);
        assert_eq!(limits_after(5, true), [69, 128]);
        assert_eq!(limits_after(50, false), [69, 128]);
        assert_eq!(limits_after(14, false), [29, 48]);
    }

    #[test]
    fn a_late_beat_lengthens_the_time_out_up_to_the_cap_until_it_is_forgotten() {
        let mut detector = detector();
        beat(&mut detector, 1, 34);
        assert_eq!(limits_ms(&detector), [41, 72]);
        beat(&mut detector, 1, 400);
        beat(&mut detector, 500, 20);
        assert_eq!(limits_ms(&detector)[1], longest_time_out(detector.gap).as_millis() as u64);
        beat(&mut detector, 500, 20);
        assert_eq!(limits_ms(&detector), [29, 48]);
    }

    #[test]
    fn only_a_writer_that_has_been_very_late_itself_gets_its_zones_reprieve() {
        for (gap_ms, expected) in [(44, Verdict::Gone), (100, Verdict::Alive)] {
            let mut detector = detector();
            beat(&mut detector, 1, gap_ms);
            (0..64).for_each(|_| detector.look(STEP, false));
            assert_eq!(detector.verdict(Expecting::Beat, LONGEST_REPRIEVE), expected);
        }
    }

    #[test]
    fn an_observer_that_stalls_neither_blames_the_writer_nor_forgets_its_silence() {
        let mut detector = detector();
        detector.look(Duration::from_millis(180), false);
        assert_eq!(detector.verdict(Expecting::Beat, Duration::ZERO), Verdict::Alive);
        (0..4).for_each(|_| detector.look(Duration::from_millis(180), false));
        assert_eq!(detector.verdict(Expecting::Beat, Duration::ZERO), Verdict::Gone);
    }

    #[test]
    fn leaders_that_do_not_last_get_ever_longer_and_keep_only_what_they_need() {
        let mut detector = detector();
        (0..8).for_each(|_| detector.change_leader(true));
        assert_eq!(limits_ms(&detector), [28 * 128 + 1, 28 * 128 + 20]);
        beat(&mut detector, 4, 300);
        assert_eq!(limits_ms(&detector), [108 * 4 - 40 + 1, 108 * 4 + 20]);
        beat(&mut detector, 50, 20);
        assert_eq!(limits_ms(&detector), [108 - 40 + 1, 108 + 20]);
    }
}
