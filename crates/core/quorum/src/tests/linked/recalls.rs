//! Seat 2 of zone 0 is written off, and wakes when seat 1 has gone.

use super::scripts::{Outcome, is_go, is_mark};
use super::world::{Harm, World, ZONES};
use crate::tests::zone::Message;
use crate::{MemoryStore, Recorder, RecorderPhase, Tuning};

/// What is left of the time before seat 2 woke.
struct Before {
    first_disk: MemoryStore,
    second: Option<Recorder>,
}

impl World {
    fn wake_too_late(mut self) -> Result<(Self, Before), Harm> {
        let (sleeper, _) = self.sleeper();
        self.write_off()?;
        let [[first_disk, ..], ..] = self.disks();
        let second = self.zones[0].recorders[1].take();
        self.kill_host(0, 1);
        self.zones[0].recorders[2] = sleeper;
        Ok((self, Before { first_disk, second }))
    }

    /// Only the sensor runs, so no other log rests on what it saves or has been written in its era.
    pub(super) fn sense(&mut self, rounds: usize, passes: impl Fn(&Message) -> bool) -> Outcome {
        self.controllers[1..].fill(None);
        (0..rounds).try_for_each(|_| self.round_with(&passes))
    }

    pub(super) fn with_quick_copies() -> Result<Self, Harm> {
        let mut world = Self::new();
        world.tuning = Tuning::default();
        world.heal().map(|()| world)
    }

    /// A run of zone 0 alone.
    pub(super) fn lone() -> Result<Self, Harm> {
        let mut world = Self::new();
        world.unlink();
        world.run_without(&[1, 2, 3], 40).map(|()| world)
    }

    /// Its power is cut, seat 0 gets this disk, and seat 2 stays down.
    pub(super) fn start_alone_on(&mut self, disk: MemoryStore) -> Outcome {
        self.zones[0].disks[0] = disk;
        self.kill_host(0, 2);
        self.cut_power(0);
        self.run_without(&[1, 2, 3], 300)
    }

    pub(super) fn goes_on(&mut self) -> Outcome {
        let saved = self.committed[0];
        self.sense(200, |_| true)?;
        if self.committed[0] > saved + 20 { Ok(()) } else { Err(Harm::Stuck) }
    }
}

pub fn a_sleeper_wakes_after_another_host_has_died() -> Outcome {
    let (mut world, _) = World::with_quick_copies()?.wake_too_late()?;
    world.heal()?;
    world.mend_host()
}

pub fn it_does_in_a_zone_that_is_linked_to_none() -> Outcome {
    let (mut world, _) = World::lone()?.wake_too_late()?;
    let outcome = world.goes_on();
    let waits = world.zones[0].phase(2) == Some(RecorderPhase::WrittenOff { seat: 1 });
    assert_eq!(waits, outcome.is_err());
    outcome
}

/// Seat 1 has said which starts it knows, and dies before it can end the write-off.
pub fn a_peer_dies_in_the_sleepers_start() -> Outcome {
    let (mut world, Before { first_disk, second }) = World::lone()?.wake_too_late()?;
    world.zones[0].recorders[1] = second;
    world.await_survey(2)?;
    world.kill_host(0, 1);
    world.sense(200, |_| true)?;
    world.start_alone_on(first_disk)
}

/// As soon as the two have saved more, seat 0 is put back. Other zones may not have been told to go.
pub fn the_write_off_comes_back_after_a_recall(is_told: bool) -> Outcome {
    let (mut world, before) = World::with_quick_copies()?.wake_too_late()?;
    let (saved, mut rounds) = (world.committed[0], 0..400);
    while world.committed[0] < saved + 4 && rounds.next().is_some() {
        world.sense(1, |it| is_told || !(is_go(it) && it.zones()[1] != 0))?;
    }
    world.start_on(before.first_disk)
}

/// Seat 1 was only cut off, and still serves the era before.
pub fn it_comes_back_beside_a_peer_that_has_heard_of_nothing() -> Outcome {
    let (mut world, Before { first_disk, second }) = World::with_quick_copies()?.wake_too_late()?;
    world.goes_on()?;
    world.kill_host(0, 2);
    world.cut_power(0);
    (world.zones[0].disks[0], world.zones[0].recorders[1]) = (first_disk, second);
    world.boot_the_stopped();
    world.sense(300, |it| it.zones() == [0, 0])?;
    world.mend_host()
}

/// Seat 1 comes back just in time to be marked for the recall's era, and dies.
pub fn a_peer_is_marked_after_a_recall() -> Outcome {
    let (mut world, Before { first_disk, second }) = World::with_quick_copies()?.wake_too_late()?;
    while !world.messages.iter().any(is_mark) {
        world.sense(1, |_| true)?;
    }
    world.zones[0].recorders[1] = second;
    world.sense(8, |it| !is_go(it))?;
    while (0..ZONES).any(|zone| world.zones[zone].era(2).is_none()) {
        world.sense(1, |it| !(is_go(it) && (it.zones()[1], it.seats()[1]) == (0, 1)))?;
        assert!(world.now.as_secs() < 60, "no era opens");
    }
    world.kill_host(0, 1);
    world.goes_on()?;
    world.start_on(first_disk)
}

/// Seat 2 takes two numbers of which nobody hears. The second is the one at which it is then written off.
pub fn two_starts_are_killed_before_a_write_off() -> Outcome {
    let mut world = World::lone()?;
    let is_apart = |it: &Message| !it.seats().contains(&2);
    for _ in 0..2 {
        world.continue_recorder(0, 2);
        world.sense(4, |it| is_apart(it) || !it.seats().contains(&1))?;
        world.sense(85, is_apart)?;
    }
    world.sense(100, is_apart)?;
    let [[first_disk, ..], ..] = world.disks();
    world.kill_host(0, 1);
    world.sense(400, |_| true)?;
    world.start_alone_on(first_disk)
}

/// Seat 2 sleeps for only 3.5 s.
pub fn both_peers_restart_in_a_short_sleep() -> Outcome {
    let mut world = World::lone()?;
    let sleeper = world.zones[0].recorders[2].take();
    (0..2).for_each(|seat| world.continue_recorder(0, seat));
    world.sense(140, |_| true)?;
    world.kill_host(0, 1);
    world.zones[0].recorders[2] = sleeper;
    world.goes_on()
}
