//! Starts that meet a dead host, a dead writer or a slow auditor.

use super::scripts::{Outcome, asks, is_fetch};
use super::world::{AUDITOR_CALLS, Harm, ROUND, World, ZONES, recorders};
use crate::message::{Answer, Question};
use crate::tests::zone::Message;
use crate::{MemoryStore, Recorder, SEATS, Store};

impl World {
    fn sound() -> Result<Self, Harm> {
        let mut world = Self::new();
        world.heal().map(|()| world)
    }

    /// The host in seat 2 of zone 0 dies, and stays dead for long enough.
    pub(super) fn write_off(&mut self) -> Outcome {
        self.kill_host(0, 2);
        self.run(self.tuning.write_off.div_duration_f32(ROUND) as usize + 60)
    }

    /// Runs until the start of this seat has sent its survey.
    pub(super) fn await_survey(&mut self, seat: usize) -> Outcome {
        let is_survey = |it: &Message| asks(it, |it| matches!(it, Question::Survey { .. }));
        while !self.messages.iter().any(|it| is_survey(it) && it.seats()[0] == seat) {
            self.run(1)?;
        }
        Ok(())
    }

    pub(super) fn mend_host(&mut self) -> Outcome {
        self.zones[0].dead = None;
        self.heal()?;
        self.run(100)
    }

    /// After a power cut, nothing is saved until that host is back.
    pub(super) fn starts_only_with_the_dead_host(&mut self) -> Outcome {
        let saved = self.committed;
        assert_eq!((self.restart(), self.committed), (Err(Harm::Stuck), saved));
        self.mend_host()
    }

    /// Seats 0 and 2 of zone 0 save without seat 1, and nobody else gets those values.
    fn save_without_seat_1(&mut self) -> Outcome {
        let (lagging, saved) = (self.zones[0].recorders[1].take(), self.committed[0]);
        self.controllers[1..].fill(None);
        self.run(10)?;
        assert!(self.committed[0] > saved);
        self.zones[0].recorders[1] = lagging;
        Ok(())
    }

    /// It hears nothing but that seat 0 misses the third as well.
    fn write_off_on_seat_1(&mut self) -> Outcome {
        let partner = self.zones[0].disks[0].disk().unwrap();
        self.zones[0].wipe_cells();
        self.zones[0].recorders[1].as_mut().unwrap().write_off(2, &partner);
        self.step(0, 1)
    }

    /// The power is cut, and seat 0 gets this disk. Seat 2 is slow to come back.
    pub(super) fn start_on(&mut self, disk: MemoryStore) -> Outcome {
        self.zones[0].disks[0] = disk;
        self.kill_host(0, 2);
        (0..ZONES).for_each(|zone| self.cut_power(zone));
        self.run_all(200)?;
        self.mend_host()
    }
}

pub fn the_power_is_cut_while_a_host_is_dead() -> Outcome {
    let mut world = World::sound()?;
    world.write_off()?;
    let [[backup, ..], ..] = world.disks();
    for is_cold in [false, true] {
        for disk in [None, Some(backup.clone())] {
            world.zones[0].recorders[0] = None;
            disk.into_iter().for_each(|it| world.zones[0].disks[0] = it);
            if is_cold { world.restart() } else { world.heal() }?;
        }
    }
    world.mend_host()
}

pub fn a_disk_from_before_the_write_off_comes_back() -> Outcome {
    let mut world = World::sound()?;
    let [[backup, ..], ..] = world.disks();
    world.save_without_seat_1()?;
    world.write_off_on_seat_1()?;
    world.start_on(backup)
}

pub fn a_disk_from_an_earlier_write_off_comes_back() -> Outcome {
    let mut world = World::sound()?;
    world.write_off()?;
    let [[backup, ..], ..] = world.disks();
    world.mend_host()?;
    world.save_without_seat_1()?;
    world.write_off_on_seat_1()?;
    world.start_on(backup)
}

pub fn a_disk_from_a_write_off_that_has_ended_comes_back() -> Outcome {
    let mut world = World::sound()?;
    world.write_off()?;
    world.mend_host()?;
    let [[backup, ..], ..] = world.disks();
    world.save_without_seat_1()?;
    world.start_on(backup)
}

pub fn a_stranger_has_written_off_the_same_start() -> Outcome {
    let mut world = World::running()?;
    world.write_off()?;
    let [[stranger, ..], ..] = world.abandon(|it| (0..3).try_for_each(|_| it.restart()))?;
    (world.is_sound, world.messages) = (true, Vec::new());
    world.run(10)?;
    world.start_on(stranger)
}

/// No linked zone and no claim tells the two histories apart.
pub fn a_stranger_was_written_under_a_calendar_that_was_ahead() -> Outcome {
    let mut world = World::running()?;
    world.write_off()?;
    let [[stranger, ..], ..] = world.abandon(|it| {
        it.calendar_ms = 1 << 40;
        it.restart().map(|()| it.calendar_ms = 0)
    })?;
    world.messages.clear();
    world.run(10)?;
    let present = world.zones[0].disks[1].entries(0).to_vec();
    world.unlink();
    let _ = world.start_on(stranger);
    let is_undecided =
        |seat| matches!(world.zones[0].phase(seat), Some(crate::RecorderPhase::Undecided { .. }));
    let is_kept = world.zones[0].disks[1].entries(0).starts_with(&present);
    if !is_kept {
        Err(Harm::Lost)
    } else {
        (0..3).any(is_undecided).then_some(()).ok_or(Harm::Stuck)
    }
}

pub fn recorders_restart_as_a_host_dies(seats: &[usize]) -> Outcome {
    let mut world = World::sound()?;
    world.kill_host(0, 2);
    seats.iter().for_each(|&seat| world.continue_recorder(0, seat));
    world.heal()
}

/// If one `is_put_back`, the two that live start on the very same disks, although more has been saved.
pub fn a_host_dies_in_a_power_cut(is_put_back: bool) -> Outcome {
    let mut world = World::sound()?;
    let [[one, other, _], ..] = world.disks();
    if is_put_back {
        world.save_without_seat_1()?;
        world.zones[0].disks[0] = one.clone();
    }
    assert!(world.zones[0].disks[..2] == [one, other]);
    world.kill_host(0, 2);
    world.starts_only_with_the_dead_host()
}

/// Seat 1 lacks what the other two have committed, and its copy is slow.
pub fn a_recorder_that_is_behind_takes_a_writers_place() -> Outcome {
    let mut world = World::sound()?;
    world.boot_recorder(0, 1);
    world.carries_receipts = false;
    while world.zones[0].era(1).is_none() {
        world.run(1)?;
    }
    world.save_without_seat_1()?;
    world.may_doubt = false;
    world.boot_controller(0);
    world.trigger(0, &[], false)?;
    (world.controllers[0], world.carries_receipts) = (None, true);
    (0..200).try_for_each(|_| world.round_with(|it| !is_fetch(it)))?;
    world.heal()
}

/// Evidence from another recorder takes half a minute to arrive, and that one is not examined again meanwhile.
pub fn evidence_is_slow() -> Outcome {
    let (mut world, mut on_the_way) = (World::sound()?, Vec::<(u32, crate::Reply)>::new());
    world
        .zones
        .iter_mut()
        .for_each(|it| it.recorders.iter_mut().flatten().for_each(Recorder::doubt));
    for round in 0..8_000 {
        for message in std::mem::take(&mut world.messages) {
            let is_open = |route: &crate::message::Route| {
                on_the_way
                    .iter()
                    .any(|(_, it)| (it.route.from, it.route.to) == (route.from, route.to))
            };
            match message {
                Message::Request(it) if it.is_examination() && is_open(&it.route) => {}
                Message::Reply(it) if matches!(it.answer, Answer::Evidence { .. }) => {
                    on_the_way.push((round + 1_200, it))
                }
                message => world.messages.push(message),
            }
        }
        for (_, crate::Reply { route, .. }) in &on_the_way {
            let asker =
                &mut world.zones[route.from.zone as usize].recorders[usize::from(route.from.seat)];
            asker.iter_mut().for_each(|it| it.note_arrival(route.to));
        }
        on_the_way
            .extract_if(.., |it| it.0 == round)
            .for_each(|it| world.deliver(Message::Reply(it.1)));
        world.run_recorders()?;
        if round > 1_200 && recorders().all(|(zone, seat)| world.zones[zone].era(seat).is_some()) {
            return world.heal();
        }
    }
    Err(Harm::Stuck)
}

/// A recorder does nothing else while its auditor works, which takes twenty seconds each time.
pub fn the_auditor_is_slow() -> Outcome {
    let (mut world, mut busy_until) = (World::sound()?, [[0; SEATS]; ZONES]);
    (0..ZONES).for_each(|zone| world.cut_power(zone));
    world.boot_the_stopped();
    for round in 0..40_000 {
        world.now += ROUND;
        for (zone, seat) in recorders() {
            let is_own = |it: &mut Message| (it.zones()[1] as usize, it.seats()[1]) == (zone, seat);
            let inbox = Vec::from_iter(world.messages.extract_if(.., is_own));
            if round >= busy_until[zone][seat] {
                let (calls, sent) = (AUDITOR_CALLS.get(), world.messages.len());
                inbox.into_iter().for_each(|message| world.deliver(message));
                world.step(zone, seat)?;
                if AUDITOR_CALLS.get() > calls {
                    busy_until[zone][seat] = round + 800;
                    world.messages.truncate(sent);
                }
            }
        }
        if recorders().all(|(zone, seat)| world.zones[zone].era(seat).is_some()) {
            return world.heal();
        }
    }
    Err(Harm::Stuck)
}

impl World {
    /// Seat 2 goes on from where it was, until both peers have ended its write-off and it has heard that.
    fn wake(&mut self, (recorder, disk): (Option<Recorder>, MemoryStore)) -> Outcome {
        let zone = &mut self.zones[0];
        (zone.dead, zone.recorders[2], zone.disks[2]) = (None, recorder, disk);
        while self.zones[0].disks[..2].iter_mut().any(|it| it.disk().unwrap().written_off.is_some())
        {
            self.run(1)?;
        }
        self.run(1)
    }

    pub(super) fn sleeper(&self) -> (Option<Recorder>, MemoryStore) {
        (self.zones[0].recorders[2].clone(), self.zones[0].disks[2].clone())
    }
}

/// The one that dies has the longest log.
pub fn a_sleeper_wakes_just_before_another_host_dies() -> Outcome {
    let mut world = World::sound()?;
    let sleeper = world.sleeper();
    world.write_off()?;
    world.controllers[1..].fill(None);
    let lagging = world.zones[0].recorders[1].take();
    world.run(3)?;
    world.controllers[0] = None;
    world.zones[0].wipe_cells();
    (world.zones[0].recorders[1], world.carries_receipts) = (lagging, false);
    world.wake(sleeper)?;
    world.kill_host(0, 0);
    world.carries_receipts = true;
    world.heal()
}

/// The copy has committed with seat 0 what seat 1 never gets.
pub fn a_sleeper_wakes_after_a_copy_of_it_has_run() -> Outcome {
    let mut world = World::sound()?;
    let sleeper = world.sleeper();
    world.boot_recorder(0, 2);
    world.mend_host()?;
    world.save_without_seat_1()?;
    world.controllers[0] = None;
    world.zones[0].wipe_cells();
    world.carries_receipts = false;
    world.write_off()?;
    world.wake(sleeper)?;
    let lacks = world.zones[0].disks[2].entries(0).len() < world.committed[0];
    if lacks && world.zones[0].era(2).is_some() { Err(Harm::Lost) } else { world.heal() }
}

/// It says which starts it knows, and dies before it can store the next. It `was_dead` before, or not.
pub fn the_third_answers_once(was_dead: bool) -> Outcome {
    let mut world = World::sound()?;
    if was_dead {
        world.write_off()?;
        world.boot_recorder(0, 0);
        world.boot_recorder(0, 2);
    } else {
        world.continue_recorder(0, 0);
    }
    world.await_survey(0)?;
    world.kill_host(0, 2);
    world.messages.retain(|it| it.seats()[0] != 2);
    world.heal()
}

/// The third has long been dead, and the other two get the disks of a new plan.
pub fn the_power_is_cut_as_a_plan_begins() -> Outcome {
    let mut world = World::new();
    for (number, seat) in recorders() {
        let (zone, absent) =
            (&mut world.zones[number], (number == 0 && seat < 2).then_some((2, [0; SEATS])));
        zone.disks[seat].commit(&crate::founding(zone.wires.writers.len(), 1, absent)).unwrap();
    }
    world.kill_host(0, 2);
    world.restart()?;
    world.mend_host()
}

/// It starts again and again, and asks and answers until it has something to store.
pub fn the_power_is_cut_while_a_disk_is_full() -> Outcome {
    let mut world = World::sound()?;
    for _ in 0..30 {
        world.zones[0].recorders[2] = None;
        world.boot_recorder(0, 2);
        let is_told = |it: &Message| matches!(it, Message::Reply(_)) && it.seats()[1] == 2;
        (0..10).try_for_each(|_| world.round_with(|it| !is_told(it)))?;
    }
    world.kill_host(0, 2);
    world.restart()
}

/// Only the third's cells get through.
pub fn a_recorder_that_gives_receipts_is_not_asked() -> Outcome {
    let mut world = World::sound()?;
    (0..300).try_for_each(|_| world.round_with(|it| !it.seats().contains(&2)))?;
    let is_written_off = world.zones[0].disks[0].disk().unwrap().written_off.is_some();
    if is_written_off { Err(Harm::Stuck) } else { Ok(()) }
}

/// Seat 0 is killed again at each moment from its survey on. The third's host has only just died.
pub fn a_recorder_is_killed_in_its_start() -> Outcome {
    (0..6).try_for_each(|rounds| {
        let mut world = World::sound()?;
        world.kill_host(0, 2);
        (0..2).for_each(|seat| world.continue_recorder(0, seat));
        world.await_survey(0)?;
        world.run(rounds)?;
        world.messages.retain(|it| it.seats()[0] != 0);
        world.continue_recorder(0, 0);
        world.heal()
    })
}

/// The power is cut 6.5 s after the third's death, and this has happened in between.
pub fn the_wait_for_a_write_off_is_upset(upset: fn(&mut World)) -> Outcome {
    after_a_death([120, 140], upset)?.restart()
}

/// With so many rounds before the `upset`, and after it.
pub fn after_a_death(rounds: [usize; 2], upset: fn(&mut World)) -> Result<World, Harm> {
    let mut world = World::sound()?;
    world.kill_host(0, 2);
    world.run(rounds[0])?;
    upset(&mut world);
    world.run(rounds[1]).map(|()| world)
}
