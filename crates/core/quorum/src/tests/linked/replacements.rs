//! Rule 23: seat 1 of zone 0 gets a new machine, while the old one may hold a write-off of seat 2.

use super::scripts::Outcome;
use super::storm::Faults::Replacements;
use super::world::{Harm, World};
use super::{holds, script_shows, storms_show};
use crate::tests::rules::Rule::*;
use crate::{Machine, MemoryStore, Recorder, RecorderPhase, SEATS, Store};

/// A zone that is linked to none, whose seats 0 and 1 have written off seat 2 in its sleep.
struct Scene {
    world: World,
    sleeper: Option<Recorder>,
    /// The disks from before that, and from after.
    before: [MemoryStore; SEATS],
    after: [MemoryStore; SEATS],
}

impl World {
    fn replace(&mut self, id: u32, is_sole: bool, disk: MemoryStore) {
        let zone = &mut self.zones[0];
        (zone.machines[1], zone.disks[1]) = (Machine { id, is_sole }, disk);
        self.boot_recorder(0, 1);
    }

    fn restart_alone(&mut self) -> Outcome {
        self.cut_power(0);
        self.run_without(&[1, 2, 3], 400)
    }
}

impl Scene {
    fn new() -> Result<Self, Harm> {
        let mut world = World::lone()?;
        let ((sleeper, _), [before, ..]) = (world.sleeper(), world.disks());
        world.write_off()?;
        world.zones[0].dead = None;
        let [after, ..] = world.disks();
        Ok(Self { world, sleeper, before, after })
    }

    fn replace(&mut self, disk: MemoryStore) {
        self.after[1] = self.world.zones[0].disks[1].clone();
        self.world.replace(1, false, disk);
    }

    /// After a while, the old machine starts beside an image of seat 0.
    fn bring_back(self) -> Outcome {
        let Self { mut world, after: [image, old, _], .. } = self;
        world.sense(600, |_| true)?;
        world.messages.clear();
        world.replace(0, false, old);
        world.start_alone_on(image)?;
        world.goes_on()
    }
}

#[test]
fn a_replaced_host_beside_one_old_disk_loses_nothing() {
    script_shows(Harm::Lost, HolderKeepsSeat, || {
        let mut it = Scene::new()?;
        it.replace(MemoryStore::default());
        it.world.restart_alone()?;
        it.bring_back()
    });
}

#[test]
fn a_replacement_with_a_copy_of_the_old_machines_disk_loses_nothing_by_answering_a_sleeper() {
    script_shows(Harm::Lost, BarredIsUnheard, || {
        let mut it = Scene::new()?;
        it.replace(it.after[1].clone());
        it.world.zones[0].recorders[2] = it.sleeper.take();
        it.bring_back()
    });
}

#[test]
fn a_replacement_loses_nothing_if_only_its_partner_has_ended_the_write_off() {
    script_shows(Harm::Lost, OnlyAReturnEnds, || {
        let mut it = Scene::new()?;
        it.world.boot_recorder(0, 2);
        it.world.await_survey(2)?;
        it.world.zones[0].recorders[1] = None;
        it.world.run(40)?;
        assert_eq!(it.world.zones[0].disks[0].disk().unwrap().written_off, None);
        it.replace(MemoryStore::default());
        it.bring_back()
    });
}

#[test]
fn a_replacement_loses_nothing_if_its_partner_has_caught_up_on_a_disk_from_before_the_write_off() {
    script_shows(Harm::Lost, StartNotesHolder, || {
        let mut it = Scene::new()?;
        let world = &mut it.world;
        world.zones[0].disks[0] = it.before[0].clone();
        world.boot_recorder(0, 0);
        // The sleeper answers, and finds out nothing.
        while world.zones[0].era(0).is_none() {
            assert!(world.now.as_secs() < 60, "it does not catch up");
            let zone = &mut world.zones[0];
            (zone.recorders[2], zone.disks[2]) = (it.sleeper.clone(), it.after[2].clone());
            world.sense(1, |_| true)?;
        }
        it.replace(MemoryStore::default());
        it.world.restart_alone()?;
        it.bring_back()
    });
}

#[test]
fn a_replacement_loses_nothing_if_only_a_copy_of_its_disk_knows_of_the_write_off() -> Outcome {
    let mut it = Scene::new()?;
    it.replace(it.after[1].clone());
    it.world.zones[0].disks[0] = MemoryStore::default();
    it.world.restart_alone()?;
    it.bring_back()
}

#[test]
fn a_replacement_loses_nothing_if_the_other_two_disks_were_read_beside_a_stand_in() -> Outcome {
    let mut it = Scene::new()?;
    it.replace(MemoryStore::default());
    let [first, _, third] = &mut it.world.zones[0].disks;
    crate::recover([first, &mut MemoryStore::default(), third], &[Default::default(); 2], 7)
        .unwrap();
    it.world.restart_alone()?;
    it.bring_back()
}

#[test]
fn a_power_cut_just_as_the_third_serves_again_bars_nobody() -> Outcome {
    let Scene { mut world, .. } = Scene::new()?;
    while world.zones[0].era(2).is_none() {
        world.run_without(&[1, 2, 3], 1)?;
    }
    world.replace(1, false, MemoryStore::default());
    world.restart_alone()?;
    world.goes_on()
}

#[test]
fn storms_of_replacements_lose_nothing() {
    holds(Replacements, 0..100);
    storms_show(Harm::Lost, HolderKeepsSeat, Replacements);
}

#[test]
fn a_barred_replacement_says_why_it_waits_and_goes_on_once_it_is_declared_the_only_machine()
-> Outcome {
    let Scene { mut world, .. } = Scene::new()?;
    world.replace(1, false, MemoryStore::default());
    world.restart_alone()?;
    assert_eq!(world.zones[0].phase(1), Some(RecorderPhase::Barred));
    world.replace(2, true, MemoryStore::default());
    world.sense(400, |_| true)?;
    world.goes_on()
}

#[test]
fn a_replacement_is_not_barred_once_other_zones_have_seen_a_recall() -> Outcome {
    let mut world = World::with_quick_copies()?;
    let (sleeper, _) = world.sleeper();
    world.write_off()?;
    world.replace(1, false, MemoryStore::default());
    (world.zones[0].dead, world.zones[0].recorders[2]) = (None, sleeper);
    world.heal()
}

#[test]
fn a_replacement_is_not_barred_once_the_third_recorder_is_back_and_a_lost_disk_bars_nobody()
-> Outcome {
    let mut world = World::with_quick_copies()?;
    world.write_off()?;
    let [[stale, ..], ..] = world.disks();
    world.mend_host()?;
    world.replace(1, false, MemoryStore::default());
    world.restart()?;
    world.zones[0].disks[0] = stale;
    world.restart()?;
    world.write_off()?;
    world.replace(1, false, MemoryStore::default());
    world.mend_host()
}
