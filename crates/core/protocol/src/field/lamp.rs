//! What one driver writes to one stream's lamp: rising ticks, each only while it is young enough,
//! and else the safe value. It needs nothing from a controller to let a value go, only the time.
//!
//! With a standby, a driver on each host can reach the lamp, and they take turns:
//!
//! | This driver's instance | The driver |
//! |---|---|
//! | does not lead, and the other host has written this very lamp | writes nothing. |
//! | does not lead, and nobody is known to have | writes the safe value once, since an earlier driver may have left another. |
//! | has begun to lead | waits for the first value, for half the age limit at most. |
//! | leads | writes again and again, which feeds the device's watchdog. |
//! | is not known to lead any more | writes only what the device lacks: in the end, the safe value. |
//! | then leads again, or seems to | does the same until it has a new value, and begins anew once the safe value is on the lamp. |
//! | reports that the other host's drivers have written this very lamp | writes nothing. |
//!
//! So one driver or the other answers for every value on a lamp, until it is replaced.
//!
//! Values that are near the limit would make a lamp flicker. So a lamp that has fallen waits for a value with a fifth of the
//! limit left, or until its values have followed each other in time for a whole limit.

use super::{Role, Saved};
use core::time::Duration;

/// How long a new driver leaves a lamp as it finds it, while its stream has given no value.
const FIRST_VALUE: Duration = Duration::from_millis(200);
/// A value lights a fallen lamp at once if it has this part of the age limit left.
const MARGIN_PART: u32 = 5;

/// Whose lamp it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    /// The other host's, if anybody's.
    Other,
    /// It is not decided yet.
    Awaited {
        until: Duration,
    },
    Own,
}

/// For a driver that writes only while its instance leads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tenure {
    /// Whether the lamp is this driver's to write again and again, with no doubt of the lead since its last value.
    pub repeats: bool,
    /// Until when the instance is known to lead. It changes with each new word of that.
    pub leads_until: Duration,
}

#[derive(Clone, Copy, Debug)]
pub struct Lamp {
    max_age: Duration,
    next_tick: u64,
    /// The ticks from `next_tick` up to this have been [held back](Self::holds_back).
    held_below: u64,
    /// A time by which all earlier ticks were saved. None until it has looked again since the last.
    saved_by: Option<Duration>,
    /// The last value that was young enough when it came.
    good: Option<Saved>,
    /// Since when each young value has come before the last was too old, and until when the latest is young.
    unbroken: (Duration, Duration),
    turn: Turn,
    /// The last epoch in which its instance was seen to lead, and until when that is known.
    epoch: u64,
    leads_until: Duration,
    /// What the device shows, unless a write of something else has begun since. The inner None
    /// stands in for the safe value of a stream that has none.
    acknowledged: Option<Option<u64>>,
    /// Whether the safe value was due when it last looked.
    is_safe_due: bool,
    /// Whether its instance's lead has been in doubt since the last value.
    has_lapsed: bool,
    /// Whether it has yet to learn that the other host answers for what it found on the lamp.
    is_new: bool,
}

impl Lamp {
    pub fn new(max_age: Duration, now: Duration) -> Self {
        Self {
            max_age,
            next_tick: 0,
            held_below: 0,
            saved_by: None,
            good: None,
            unbroken: (now, now),
            turn: Turn::Awaited { until: now + FIRST_VALUE },
            epoch: 0,
            leads_until: Duration::ZERO,
            acknowledged: None,
            is_safe_due: false,
            has_lapsed: false,
            is_new: true,
        }
    }

    pub fn max_age(&self) -> Duration {
        self.max_age
    }

    pub fn turn(&self) -> Turn {
        self.turn
    }

    /// Whether its instance is known to lead.
    pub fn leads(&self, now: Duration) -> bool {
        now < self.leads_until
    }

    pub fn tenure(&self, now: Duration) -> Tenure {
        let repeats = self.turn == Turn::Own && self.leads(now) && !self.has_lapsed;
        Tenure { repeats, leads_until: self.leads_until }
    }

    /// For a new start of the controllers. Another run counts its ticks afresh, and the present
    /// value lasts its time, so that a quick change of model puts out no lamp. A higher limit gives it
    /// no more, since it may have fallen already.
    pub fn restart(&mut self, max_age: Duration, is_same_run: bool) {
        if let Some(good) = &mut self.good {
            good.born =
                good.born.and_then(|it| it.checked_sub(max_age.saturating_sub(self.max_age)));
        }
        self.max_age = max_age;
        if !is_same_run {
            (self.next_tick, self.held_below, self.epoch) = (0, 0, 0);
        }
    }

    /// For a driver that ends: the safe value is due, unless the lamp is another's.
    pub fn put_out(&mut self, now: Duration) {
        self.good = None;
        self.decide(now);
    }

    /// Takes its [view](super::Pulse::view) of the role of its instance, whose stream number `place` it
    /// shows. Call it before
    /// [`Self::accept`], and as often.
    pub fn follow(&mut self, role: Role, place: usize, now: Duration) {
        self.saved_by.get_or_insert(now);
        let is_taken = role.other.epoch > self.epoch && role.other.has(place) && role.alike != 0;
        let has_new_lead = now < role.leads_until && role.epoch != self.epoch;
        if (is_taken || has_new_lead) && self.held_below > self.next_tick {
            (self.next_tick, self.saved_by) = (self.held_below, Some(now));
        }
        if self.turn == Turn::Own && is_taken {
            self.leave();
        }
        self.has_lapsed |= self.turn == Turn::Own && !self.leads(now);
        self.leads_until = role.leads_until;
        if self.leads(now) && self.has_lapsed && self.is_safe_due && self.acknowledged.is_some() {
            self.leave();
        }
        if self.leads(now) && (self.turn == Turn::Other || self.epoch != role.epoch) {
            (self.epoch, self.acknowledged) = (role.epoch, None);
            self.turn = match self.turn {
                // A value takes about its age to come, and the last one has the rest of the limit left.
                Turn::Other => Turn::Awaited { until: now + self.max_age / 2 },
                Turn::Awaited { until } => Turn::Awaited { until: until.max(now + FIRST_VALUE) },
                Turn::Own => Turn::Own,
            };
        }
        let Turn::Awaited { until } = self.turn else { return };
        if self.is_new && !is_taken && !self.leads(now) {
            if now >= until + self.max_age {
                (self.turn, self.has_lapsed) = (Turn::Own, true);
            }
        } else if now >= until {
            self.decide(now);
        }
    }

    /// Whether [`Self::accept`] would pass over this value.
    #[inline]
    pub fn has_had(&self, saved: Saved) -> bool {
        // A tick that is made anew, from later readings, shows that the run has been put back.
        let has_gone_back = self.saved_by.is_some() && saved.born > self.saved_by;
        saved.tick < self.next_tick && !has_gone_back
    }

    /// Whether a program that writes each new value must not be told of this one yet, since the other host may have
    /// written later ticks. It can still be accepted if the same lead turns out to have lasted.
    pub fn holds_back(&mut self, saved: Saved, now: Duration) -> bool {
        let may_be_deposed = self.turn == Turn::Own && !self.leads(now);
        if may_be_deposed {
            self.held_below = self.held_below.max(saved.tick + 1);
        }
        may_be_deposed
    }

    /// Takes a value from any instance of the controller, and returns whether it is new and good.
    pub fn accept(&mut self, saved: Saved, now: Duration) -> bool {
        if self.has_had(saved) {
            return false;
        }
        // A run that has been put back has nothing held.
        if saved.tick < self.next_tick {
            self.held_below = 0;
        }
        (self.next_tick, self.saved_by) = (saved.tick + 1, None);
        if self.turn != Turn::Own && !self.leads(now) || !self.may_light(saved, now) {
            return false;
        }
        (self.good, self.turn, self.has_lapsed) = (Some(saved), Turn::Own, false);
        // A program that is told of each value may write this one, however soon it is too old.
        self.begin_write(Some(saved.bits), now);
        true
    }

    /// The value to show at that time, unless the safe one is due.
    pub fn value(&self, time: Duration) -> Option<Saved> {
        self.good.filter(|&saved| self.is_young(saved, time))
    }

    /// Whether to write `bits` now, which are those of [`Self::value`] or the safe ones.
    pub fn begin_write(&mut self, bits: Option<u64>, now: Duration) -> bool {
        self.acknowledged.take_if(|shown| *shown != bits);
        self.is_safe_due = self.value(now).is_none();
        self.turn == Turn::Own && (self.tenure(now).repeats || self.acknowledged.is_none())
    }

    /// Notes that the device shows `bits`. Returns the epoch for which to
    /// [report](super::Pulse::note_written) that.
    pub fn acknowledge(&mut self, bits: Option<u64>) -> Option<u64> {
        (self.turn == Turn::Own).then(|| {
            self.acknowledged = Some(bits);
            self.epoch
        })
    }

    fn decide(&mut self, now: Duration) {
        if self.leads(now) {
            self.turn = Turn::Own;
        } else if self.turn != Turn::Own {
            self.leave();
        }
    }

    fn leave(&mut self) {
        (self.turn, self.good, self.acknowledged) = (Turn::Other, None, None);
        (self.has_lapsed, self.is_new) = (false, false);
    }

    /// Call it for each new value.
    fn may_light(&mut self, saved: Saved, now: Duration) -> bool {
        let Some(born) = saved.born.filter(|_| self.is_young(saved, now)) else { return false };
        let since = if now < self.unbroken.1 { self.unbroken.0 } else { now };
        let until = born + self.max_age;
        self.unbroken = (since, until);
        let has_fallen = self.is_safe_due && self.good.is_some();
        !has_fallen || until >= now + self.max_age / MARGIN_PART || now >= since + self.max_age
    }

    fn is_young(&self, saved: Saved, now: Duration) -> bool {
        saved.born.is_some_and(|born| now < born + self.max_age)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorum::Lamps;

    const RED: Option<u64> = Some(0);
    const GREEN: Option<u64> = Some(1);

    const fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    fn leading(epoch: u64, until: u64) -> Role {
        Role { epoch, leads_until: ms(until), ..Role::default() }
    }

    fn relieved(epoch: u64, streams: u64) -> Role {
        Role { other: Lamps { epoch, streams, wiring: 1 }, alike: 1, ..Role::default() }
    }

    /// Its green is too old from 1,500 ms, and its instance is known to lead until 1,100.
    fn green_lamp() -> Lamp {
        let mut lamp = Lamp::new(ms(500), ms(1_000));
        lamp.follow(leading(3, 1_100), 0, ms(1_000));
        assert!(
            lamp.accept(Saved { tick: 7, bits: 1, born: Some(ms(1_000)), lag_ms: 0 }, ms(1_000))
        );
        assert_eq!(lamp.acknowledge(GREEN), Some(3));
        lamp
    }

    #[test]
    fn a_lamp_shows_only_rising_ticks_and_only_while_they_are_young() {
        let saved =
            |tick, born: Option<u64>| Saved { tick, bits: tick, born: born.map(ms), lag_ms: 0 };
        let mut lamp = Lamp::new(ms(500), ms(1_000));
        lamp.follow(Role::SOLE, 0, ms(1_000));
        assert!(lamp.accept(saved(7, Some(1_000)), ms(1_060)));
        assert!(!lamp.accept(saved(7, Some(1_050)), ms(1_070)), "a repeat");
        assert!(!lamp.accept(saved(6, Some(1_050)), ms(1_070)), "a deposed instance's");
        assert!(!lamp.accept(saved(8, None), ms(1_080)), "of no known age");
        assert!(!lamp.accept(saved(9, Some(580)), ms(1_080)), "too old");
        lamp.restart(ms(500), false);
        assert_eq!(lamp.value(ms(1_499)).map(|it| it.tick), Some(7));
        assert_eq!(lamp.value(ms(1_500)), None);
        assert!(lamp.accept(saved(0, Some(1_490)), ms(1_510)));
    }

    #[test]
    fn a_higher_age_limit_gives_no_more_time_to_the_value_that_a_lamp_already_shows() {
        let mut lamp = green_lamp();
        lamp.restart(ms(1_200), true);
        assert!(lamp.value(ms(1_499)).is_some() && lamp.value(ms(1_500)).is_none());
    }

    #[test]
    fn a_driver_without_the_lead_writes_only_what_the_device_has_not_acknowledged() {
        let mut lamp = green_lamp();
        assert!(lamp.begin_write(GREEN, ms(1_099)) && !lamp.begin_write(GREEN, ms(1_100)));
        assert!(lamp.begin_write(RED, ms(1_500)) && lamp.begin_write(RED, ms(9_000)));
        lamp.acknowledge(RED);
        assert!(!lamp.begin_write(RED, ms(9_000)));
        assert!(lamp.begin_write(GREEN, ms(9_000)));
        assert!(lamp.begin_write(RED, ms(9_000)), "the green may have arrived");
    }

    #[test]
    fn a_value_that_comes_in_a_lapse_is_shown_only_if_the_same_lead_has_lasted() {
        let saved = |tick| Saved { tick, bits: 1, born: Some(ms(1_020)), lag_ms: 0 };
        for (roles, is_shown) in [
            (&[leading(3, 1_400)][..], true),
            (&[leading(5, 1_400)], false),
            (&[relieved(4, 0b1), leading(5, 1_400)], false),
        ] {
            let mut lamp = green_lamp();
            assert!(!lamp.holds_back(saved(8), ms(1_099)));
            lamp.follow(leading(3, 1_100), 0, ms(1_200));
            assert!(lamp.holds_back(saved(8), ms(1_200)));
            roles.iter().for_each(|&role| lamp.follow(role, 0, ms(1_300)));
            assert!(!lamp.holds_back(saved(8), ms(1_300)));
            assert_eq!(lamp.accept(saved(8), ms(1_300)), is_shown);
            assert!(lamp.accept(saved(9), ms(1_300)));
        }
    }

    #[test]
    fn a_new_leader_waits_half_the_age_limit_for_its_first_value() {
        let mut lamp = Lamp::new(ms(1_500), ms(0));
        lamp.follow(relieved(2, 0b1), 0, ms(200));
        for (now, is_due) in [(1_000, false), (1_749, false), (1_750, true)] {
            lamp.follow(leading(3, now + 100), 0, ms(now));
            assert_eq!(lamp.begin_write(RED, ms(now)), is_due);
        }
    }

    /// The other host may have lit the lamp meanwhile, and an echo that comes late feigns a lead.
    #[test]
    fn a_driver_that_has_left_the_lamp_safe_and_seems_to_lead_again_waits_half_the_limit() {
        for epoch in [3, 5] {
            let mut lamp = green_lamp();
            assert!(lamp.begin_write(RED, ms(1_500)));
            lamp.acknowledge(RED);
            for (now, is_due) in [(2_000, false), (2_249, false), (2_250, true)] {
                lamp.follow(leading(epoch, now + 100), 0, ms(now));
                assert_eq!(lamp.begin_write(RED, ms(now)), is_due);
            }
        }
    }

    #[test]
    fn a_driver_that_wakes_to_a_feigned_lead_takes_its_green_back_at_once_and_only_once() {
        let mut lamp = green_lamp();
        for (now, is_due) in [(2_000, true), (2_010, false), (2_090, false)] {
            lamp.follow(leading(3, 2_100), 0, ms(now));
            assert_eq!(lamp.begin_write(RED, ms(now)), is_due);
            lamp.acknowledge(RED);
        }
    }

    #[test]
    fn after_a_lapse_of_the_lead_no_value_is_repeated_until_a_new_one_comes() {
        let mut lamp = green_lamp();
        lamp.follow(leading(3, 1_400), 0, ms(1_300));
        assert!(!lamp.begin_write(GREEN, ms(1_300)));
        assert!(
            lamp.accept(Saved { tick: 8, bits: 1, born: Some(ms(1_250)), lag_ms: 0 }, ms(1_310))
        );
        assert!(lamp.begin_write(GREEN, ms(1_310)));
    }

    #[test]
    fn a_green_that_is_too_old_just_after_it_came_is_taken_back_too() {
        let mut lamp = green_lamp();
        assert!(lamp.begin_write(RED, ms(1_500)));
        lamp.acknowledge(RED);
        assert!(
            lamp.accept(Saved { tick: 8, bits: 1, born: Some(ms(1_120)), lag_ms: 0 }, ms(1_519))
        );
        assert!(lamp.begin_write(RED, ms(1_620)));
    }

    /// When a lamp that fell at 1,500 ms is first lit again, if a value of each of these ages then comes every 20 ms.
    fn lit_again_at(ages_ms: impl Iterator<Item = u64>) -> Option<u64> {
        let mut lamp = green_lamp();
        lamp.begin_write(RED, ms(1_500));
        let lights = |&(now, age): &(u64, u64)| {
            lamp.accept(Saved { tick: now, bits: 1, born: Some(ms(now - age)), lag_ms: 0 }, ms(now))
        };
        (1_510..9_000).step_by(20).zip(ages_ms).find(lights).map(|it| it.0)
    }

    #[test]
    fn a_fallen_lamp_waits_for_a_margin_or_for_values_that_would_have_kept_it_lit() {
        assert_eq!(lit_again_at([490, 470, 401, 400].into_iter()), Some(1_570));
        assert_eq!(lit_again_at([470].into_iter().cycle()), Some(2_010));
        assert_eq!(lit_again_at([470, 470, 490].into_iter().cycle()), None, "it would flicker");
    }

    #[test]
    fn only_a_later_epochs_write_of_this_very_lamp_relieves_it() {
        for (epoch, streams, is_relieved) in [(2, 0b1, false), (4, 0b10, false), (4, 0b1, true)] {
            let mut lamp = green_lamp();
            lamp.follow(relieved(epoch, streams), 0, ms(1_200));
            assert_eq!(lamp.begin_write(RED, ms(1_500)), !is_relieved);
        }
    }
}
