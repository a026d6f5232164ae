//! Orders of events in which the counts of entries agree, and their contents do not.

use super::scripts::{Outcome, is_fetch, is_mark};
use super::world::{Harm, REPLAYS, ROUND, World, ZONES};
use crate::tests::wires::End;
use crate::tests::zone::Message;
use crate::{Claim, MemoryStore, SEATS};

const SENSOR: End = End::Writer(0);

impl World {
    /// A run in which everything has been saved, and the sensor latches only when it is told to.
    pub(super) fn at_rest() -> Result<Self, Harm> {
        let mut world = Self::running()?;
        world.rest(&[0, 1, 2]).map(|()| world)
    }

    /// Runs for a while without a new input. Only the recorders `awake` of zone 0 take part.
    pub(super) fn rest(&mut self, awake: &[usize]) -> Outcome {
        let asleep = (0..SEATS).filter(|seat| !awake.contains(seat));
        let asleep = Vec::from_iter(asleep.map(|it| (it, self.zones[0].recorders[it].take())));
        for _ in 0..30 {
            let sensor = self.controllers[0].take();
            self.run(1)?;
            self.controllers[0] = sensor;
            self.trigger(0, &[], false)?;
        }
        asleep.into_iter().for_each(|(seat, it)| self.zones[0].recorders[seat] = it);
        Ok(())
    }

    fn offer_to(&mut self, seats: &[usize]) -> Outcome {
        let is_meant = |to| matches!(to, End::Recorder(seat) if seats.contains(&seat));
        self.zones[0].refresh(|from, to| from == SENSOR && is_meant(to));
        seats.iter().try_for_each(|&seat| self.step(0, seat))
    }

    /// The sensor latches one input with these recorders, and every log saves it.
    fn save_on(&mut self, seats: &[usize]) -> Outcome {
        self.trigger(0, &[], true)?;
        self.rest(seats)
    }

    /// Seats 1 and 2 each get an input for one tick, and neither is committed.
    fn evenly_forked() -> Result<Self, Harm> {
        let mut world = Self::at_rest()?;
        world.is_sound = true;
        let image = world.image();
        world.latch_on(&[1])?;
        world.roll_back_controller(0, &image);
        world.latch_on(&[2]).map(|()| world)
    }

    /// Seat 0 loses its disk, and has time to catch up.
    fn wipe_first(&mut self) -> Outcome {
        self.zones[0].disks[0] = MemoryStore::default();
        self.boot_recorder(0, 0);
        self.run(60)
    }

    /// These recorders take the sensor's entries, and nobody else hears of it.
    fn store_on(&mut self, seats: &[usize]) -> Outcome {
        self.offer_to(seats)?;
        self.zones[0].wipe_cells();
        self.messages.clear();
        Ok(())
    }

    fn latch_on(&mut self, seats: &[usize]) -> Outcome {
        self.trigger(0, &[], true)?;
        self.store_on(seats)
    }

    /// The sensor hears their receipts, and they do not hear each other's.
    pub(super) fn commit_on(&mut self, seats: &[usize]) -> Outcome {
        self.trigger(0, &[], true)?;
        self.offer_to(seats)?;
        self.zones[0].refresh(|_, to| to == SENSOR);
        self.trigger(0, &[], false)
    }

    /// A new boot of the sensor saves one input.
    fn latch_again_on(&mut self, seats: &[usize]) -> Outcome {
        self.boot_controller(0);
        self.rest(seats)?;
        self.save_on(seats)
    }

    fn is_refused_with(&mut self, disks: [MemoryStore; SEATS]) -> Outcome {
        self.put_back(0, disks);
        self.run_all(60).and_then(|()| self.names(0))
    }

    /// Returns the backup of zone 0 that holds an input which was never committed.
    pub(super) fn overwrite_an_input(&mut self) -> Result<[MemoryStore; SEATS], Harm> {
        self.latch_on(&[0])?;
        let [backup, ..] = self.disks();
        self.latch_again_on(&[1, 2]).map(|()| backup)
    }
}

pub fn a_backup_revives_an_input() -> Outcome {
    let mut world = World::at_rest()?;
    let backup = world.overwrite_an_input()?;
    world.is_refused_with(backup)
}

/// The peer has promised the next boot by then, which has adopted a log without that input.
pub fn a_backup_revives_an_input_that_a_peer_has_fetched() -> Outcome {
    let mut world = World::at_rest()?;
    world.latch_on(&[0])?;
    world.boot_controller(0);
    for _ in 0..4 {
        world.zones[0]
            .refresh(|from, to| to == SENSOR || (from == SENSOR && to != End::Recorder(0)));
        world.trigger(0, &[], false)?;
        if world.controllers[0].as_ref().unwrap().writer.room() > 0 {
            break;
        }
        world.offer_to(&[1, 2])?;
    }
    let (sensor, third) = (world.controllers[0].take(), world.zones[0].recorders[2].take());
    world.zones[0].wipe_cells();
    world.boot_recorder(0, 0);
    world.zones[0].recorders[2] = third;
    let first = world.zones[0].disks[0].clone();
    world.run(30)?;
    let [[_, second, third], ..] = world.disks();
    world.controllers[0] = sensor;
    world.zones[0].recorders[0] = None;
    world.rest(&[1, 2])?;
    world.save_on(&[1, 2])?;
    world.is_refused_with([first, second, third])
}

/// The first was given by a disk that was lost before the second. A start that opens no era then
/// gives all three new start numbers.
pub fn two_receipts_that_never_counted_together_come_back() -> Outcome {
    let mut world = World::at_rest()?;
    world.latch_on(&[0])?;
    let ([[first, _, third], ..], old_boot) = (world.disks(), world.controllers[0].take());
    world.wipe_first()?;
    let asleep_since = world.now;
    world.latch_again_on(&[0, 2])?;
    // Its clock stands still too, or it would ask its peers before it took an entry.
    world.zones[0].slept[1] += world.now - asleep_since;
    world.zones[0].wipe_cells();
    world.controllers[0] = old_boot;
    world.trigger(0, &[], false)?;
    world.store_on(&[1])?;
    world.put_back(0, [first, world.zones[0].disks[1].clone(), third]);
    world.run_without(&[0, 1], 0)?;
    (0..10).try_for_each(|_| world.round_with(|it| it.zones() == [0, 0]))?;
    world.is_refused_with(world.zones[0].disks.clone())
}

/// The whole run goes back and opens an era, which no writer uses.
pub fn a_true_zone_joins_one_that_has_committed_a_revived_input() -> Outcome {
    let mut world = World::at_rest()?;
    let [_, second, third] = world.disks();
    let backup = world.overwrite_an_input()?;
    let [.., true_third] = world.disks();
    world.put_all_back([backup, second, third]);
    world.run_without(&[0, 1, 2, 3], 60)?;
    (0..ZONES).for_each(|zone| world.cut_power(zone));
    world.put_back(2, true_third);
    world.run_all(60).and_then(|()| world.names(0))
}

/// The sensor goes back with its memory, and commits a shorter branch than one recorder has.
pub fn a_fork_is_found_while_the_third_recorder_sleeps() -> Outcome {
    let mut world = World::at_rest()?;
    let image = world.image();
    (0..2).try_for_each(|_| world.latch_on(&[0]))?;
    world.roll_back_controller(0, &image);
    world.trigger(0, &[], true)?;
    world.offer_to(&[1, 2])?;
    world.zones[0].refresh(|from, to| to == SENSOR && from != End::Recorder(0));
    world.is_sound = true;
    world.trigger(0, &[], false)?;
    world.rows.clear();
    world.zones[0].wipe_cells();
    let third = world.zones[0].recorders[2].take();
    world.boot_controller(0);
    world.run(100)?;
    world.zones[0].recorders[2] = third;
    world.heal()
}

/// The whole run has gone back with its memory, and stays in its era and its epochs.
pub fn a_disk_of_a_longer_branch_of_the_same_epoch_rejoins() -> Outcome {
    let mut world = World::running()?;
    let image = world.image();
    world.run(200)?;
    let [[stranger, ..], ..] = world.disks();
    (world.has_images, world.messages, world.rows) = (true, Vec::new(), Vec::new());
    for zone in 0..ZONES {
        (0..SEATS).for_each(|seat| world.roll_back_recorder(zone, seat, &image));
        world.zones[zone].wipe_cells();
    }
    (0..world.controllers.len()).for_each(|at| world.roll_back_controller(at, &image));
    world.is_sound = true;
    world.run(20)?;
    world.zones[0].disks[0] = stranger;
    world.boot_recorder(0, 0);
    world.heal()
}

/// Zone 0 has gone back with its memory and has caught up, on other inputs that it has proven. The
/// one recorder that has heard of it is not heard until an era's audit has passed.
pub fn a_recorder_that_doubts_reports_late() -> Outcome {
    let mut world = World::at_rest()?;
    let image = world.image();
    world.save_on(&[0, 1, 2])?;
    let others = [1, 2].map(|zone| std::mem::take(&mut world.zones[zone].recorders));
    (0..SEATS).for_each(|seat| world.roll_back_recorder(0, seat, &image));
    world.roll_back_controller(0, &image);
    world.controllers[1..].fill(None);
    world.zones[0].wipe_cells();
    world.has_images = true;
    world.save_on(&[0, 1, 2])?;
    let [second, third] = others;
    (world.zones[1].recorders, world.zones[2].recorders) = (second, third);
    world.cut_power(0);
    world.zones[2].recorders[2].as_mut().unwrap().doubt();
    world.run_without(&[0, 1, 2, 3], 0)?;
    let mut is_audited = false;
    for _ in 0..100 {
        is_audited |= world.messages.iter().any(is_mark);
        world.round_with(|it| {
            let is_doubter = it.zones()[0] == 2 && it.seats()[0] == 2;
            !is_doubter || (is_audited && matches!(it, Message::Reply(_)))
        })?;
    }
    world.run(100)?;
    world.names(0).or(Err(Harm::TwoHistories))
}

/// The last input has been saved downstream, and no disk has stored its mark.
pub fn replays_after_a_power_cut(is_a_disk_lost: bool) -> Result<usize, Harm> {
    let mut world = World::at_rest()?;
    world.is_sound = true;
    world.save_on(&[0, 1])?;
    (0..ZONES).for_each(|zone| world.cut_power(zone));
    if is_a_disk_lost {
        world.zones[0].disks[1] = MemoryStore::default();
    }
    REPLAYS.set(0);
    world.heal().map(|()| REPLAYS.get())
}

/// Seats 0 and 1 save two inputs. The sensor goes back with its memory, and gives seat 2 a longer branch.
/// Seat 0 restarts before the other two have compared their logs. Returns whether it has kept its disk.
pub fn a_recorder_restarts_beside_a_fork(is_emptied: bool) -> Result<bool, Harm> {
    let mut world = World::at_rest()?;
    world.is_sound = true;
    let (image, saved) = (world.image(), world.committed[0]);
    for _ in 0..2 {
        world.save_on(&[0, 1])?;
    }
    world.roll_back_controller(0, &image);
    world.zones[0].wipe_cells();
    (0..3).try_for_each(|_| world.trigger(0, &[], true))?;
    world.zones[0].slept[2] += 60 * ROUND;
    world.store_on(&[2])?;
    assert_eq!(world.zones[0].disks[2].entries(0).len(), saved + 3);
    world.controllers[0] = None;
    if is_emptied {
        world.zones[0].disks[0] = MemoryStore::default();
    }
    world.boot_recorder(0, 0);
    let mut has_kept_it = true;
    for _ in 0..400 {
        let is_open = world.zones[0].era(1).is_some();
        world.round_with(|it| !(is_fetch(it) && it.seats()[0] == 1 && is_open))?;
        has_kept_it &= !world.zones[0].disks[0].entries(0).is_empty();
    }
    world.heal().map(|()| has_kept_it)
}

/// Seats 0 and 1 commit an input, of which only the sensor hears. It goes back with its memory, and gives seat 2
/// so many others. Returns seat 0's disk from before.
fn fork_unsettled(world: &mut World, others: usize) -> Result<MemoryStore, Harm> {
    world.is_sound = true;
    let (image, [[before, ..], ..]) = (world.image(), world.disks());
    world.commit_on(&[0, 1])?;
    world.roll_back_controller(0, &image);
    world.zones[0].wipe_cells();
    (0..others).try_for_each(|_| world.latch_on(&[2]))?;
    (world.controllers[0], world.rows) = (None, Vec::new());
    Ok(before)
}

/// Seat 0 starts beside two that serve, and have yet to compare their logs, or else all three start.
fn start_beside_a_fork(world: &mut World, disk: MemoryStore, is_cold: bool) -> Outcome {
    world.zones[0].disks[0] = disk;
    if is_cold {
        world.cut_power(0);
    }
    (world.zones[0].recorders[0], world.carries_receipts) = (None, false);
    world.run_without(&[0], 100)?;
    world.carries_receipts = true;
    world.heal_unless_undecided()
}

pub fn a_disk_is_lost_beside_a_fork_that_nobody_has_settled(is_cold: bool) -> Outcome {
    for (others, is_emptied) in [(2, true), (2, false), (1, true), (1, false)] {
        let mut world = World::at_rest()?;
        let old = fork_unsettled(&mut world, others)?;
        start_beside_a_fork(
            &mut world,
            if is_emptied { Default::default() } else { old },
            is_cold,
        )?;
    }
    Ok(())
}

/// It once had seat 2's branch, and was wiped before it took the other.
pub fn a_disk_comes_back_with_the_other_branch() -> Outcome {
    let mut world = World::at_rest()?;
    world.is_sound = true;
    let image = world.image();
    world.latch_on(&[0])?;
    let ([[backup, ..], ..], first_run) = (world.disks(), world.controllers[0].take());
    world.wipe_first()?;
    world.roll_back_controller(0, &image);
    world.commit_on(&[0, 1])?;
    world.zones[0].wipe_cells();
    (world.controllers[0], world.rows) = (first_run, Vec::new());
    world.latch_on(&[2])?;
    world.controllers[0] = None;
    start_beside_a_fork(&mut world, backup, false)
}

/// Neither branch was committed, and seat 0 restarts on its own disk, which its host may remember.
pub fn a_recorder_restarts_beside_an_even_fork() -> Outcome {
    let mut world = World::evenly_forked()?;
    world.controllers[0] = None;
    world.continue_recorder(0, 0);
    world.run(20)?;
    world.heal()
}

pub fn an_even_fork_is_left_to_the_operator(is_third_disk_lost: bool) -> Outcome {
    let mut world = World::evenly_forked()?;
    world.controllers[0] = None;
    let [[third, one, other], ..] = world.disks();
    if is_third_disk_lost {
        start_beside_a_fork(&mut world, MemoryStore::default(), false)?;
    } else {
        world.boot_recorder(0, 0);
        world.run(20)?;
    }
    assert_eq!(world.heal(), Err(Harm::Refused));
    world.heal_unless_undecided()?;
    let keeps = |world: &World, seat: usize, version: &MemoryStore| {
        world.zones[0].disks[seat].entries(0).starts_with(version.entries(0))
    };
    assert!(keeps(&world, 1, &one) && keeps(&world, 2, &other));

    world.cut_power(0);
    world.zones[0].disks[2] = MemoryStore::default();
    if is_third_disk_lost {
        world.zones[0].disks[0] = third;
    }
    world.heal()?;
    assert!((0..SEATS).all(|seat| keeps(&world, seat, &one)));
    Ok(())
}

/// Seat 0 is sure of its disk, or a host's note has the input that was saved, or an operator wipes seat 2.
pub fn an_even_fork_is_decided() -> Outcome {
    let mut world = World::evenly_forked()?;
    world.zones[0].recorders[0].as_mut().unwrap().doubt();
    world.heal()?;

    let mut world = World::at_rest()?;
    let old = fork_unsettled(&mut world, 2)?;
    let mut noted = world.clone();
    start_beside_a_fork(&mut world, old, true)?;
    assert!(world.refuses());
    world.cut_power(0);
    world.zones[0].disks[2] = MemoryStore::default();
    world.heal()?;

    let saved = noted.zones[0].disks[1].entries(0);
    let digest = saved.last().map(|it| it.digest);
    let claim = Claim { digest, ..Claim::of_length(saved.len() as u64) };
    noted.cut_power(0);
    noted.zones[0].disks[0] = MemoryStore::default();
    noted.boot_the_stopped();
    let third = &mut noted.zones[0].recorders[2];
    *third = third.take().map(|it| it.expecting(&[claim]));
    noted.heal()
}
