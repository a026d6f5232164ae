//! What the simulator does to a deployment, and what must hold afterwards.

use super::files::{Brought, Bundle, Data, RecordFile};
use super::log::Recorder;
use super::world::{Violation, World, trace};
use crate::coordinator::Outcome;
use crate::host::PlanStatus;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use std::ops::Range;

impl World {
    fn any_member(&mut self) -> u32 {
        self.latest_plan().members.clone().into_iter().choose(&mut self.random).unwrap()
    }

    fn wait(&mut self, ms: Range<u64>) {
        let ms = self.random.random_range(ms);
        self.run_for(ms);
    }

    fn run_until(&mut self, holds: impl Fn(&mut Self) -> bool) {
        let has_come = (0..3_000).any(|_| {
            self.run_for(10);
            holds(self)
        });
        self.check(has_come, Violation::ChangeFails);
    }

    /// Returns whether it has come to hold.
    fn run_briefly_until(&mut self, holds: impl Fn(&Self) -> bool) -> bool {
        (0..1_000).any(|_| {
            self.run_for(1);
            holds(self)
        })
    }

    fn switch_off(&mut self, host: u32) {
        self.machine_mut(host).is_off = true;
        self.crash(host);
    }

    fn switch_on(&mut self, host: u32) {
        self.machine_mut(host).is_off = false;
        self.after(0..1_000, move |world| world.boot(host));
    }

    /// Replaces a host's data while it is off.
    fn put(&mut self, host: u32, data: Data) {
        self.switch_off(host);
        self.machine_mut(host).data = data;
        self.switch_on(host);
    }

    /// Nothing tells an image from the disk itself, so the log must take its stores for old ones, and not for lost ones.
    fn backup(&mut self, host: u32, images: &[Data], is_image: bool) -> Data {
        self.history.has_served.retain(|it| it.1 != host || !is_image);
        if is_image { images[host as usize].clone() } else { images[host as usize].copy() }
    }

    fn images(&self) -> Vec<Data> {
        self.machines.iter().map(|it| it.data.clone()).collect()
    }

    /// Whether every host that is on runs the latest plan, with nothing left of any other change.
    fn is_settled(&self) -> bool {
        let plan = self.latest_plan();
        let is_settled = |number: u32| match &self.machine(number).process {
            None => self.machine(number).is_off || plan.retired.contains(&number),
            Some(process) => {
                let host = process.host.as_ref().unwrap();
                (process.profile.plan, host.latest_plan()) == (plan.id, plan.id)
                    && host.plan_status() == PlanStatus::Confirmed
                    && (process.waiting, process.hold) == (None, None)
                    && (process.recorder == Recorder::Serving || process.profile.seats.is_empty())
            }
        };
        self.hosts().all(is_settled)
            && self.coordinators.all.iter().all(|it| it.coordinator.is_none())
    }

    /// Ends all faults, but leaves the hosts that are off as they are.
    pub fn settle(&mut self) {
        trace!(self, "the faults are over");
        (self.noise, self.fuse) = (0.0, None);
        self.machines.iter_mut().for_each(|it| (it.is_cut_off, it.is_full) = (false, false));
        self.run_for(10_000);
        let has_settled = (0..200).any(|_| {
            let before = (self.history.decisions.len(), self.history.saved);
            self.run_for(1_000);
            self.is_settled() && (self.history.decisions.len(), self.history.saved) > before
        });
        for it in self.machines.iter().filter_map(|it| it.process.as_ref()).filter(|_| !has_settled)
        {
            trace!(
                self,
                "{} runs plan {}, recorder: {:?}", it.profile.name, it.profile.plan, it.recorder
            );
        }
        self.check(has_settled, Violation::Unsettled);
    }

    fn disturb_coordinator(&mut self) {
        let (wakes_at, is_killed) = (self.time_in(100..12_000), self.chance(0.4));
        let attempts =
            self.coordinators.all.iter_mut().enumerate().filter(|it| it.1.coordinator.is_some());
        if let Some((id, attempt)) = attempts.choose(&mut self.random) {
            attempt.wakes_at = wakes_at;
            attempt.coordinator.take_if(|_| is_killed);
            trace!(self, "attempt {id} is paused until {wakes_at:?}, or killed: {is_killed}");
        }
    }

    /// Changes, often several at once, under every fault that loses no synced file.
    fn storm(&mut self) {
        self.noise = *[0.0, 0.02, 0.1].choose(&mut self.random).unwrap();
        self.begin_change(true);
        for _ in 0..self.random.random_range(1..10) {
            self.wait(0..1_200);
            let host = self.any_member();
            match self.random.random_range(0..8) {
                0 => self.crash(host),
                1 => self.machine_mut(host).is_cut_off ^= true,
                2 => self.machine_mut(host).is_full ^= true,
                3 => self.machine_mut(host).wakes_at = self.time_in(100..12_000),
                4 => self.disturb_coordinator(),
                5 => self.begin_change(true),
                _ => self.fuse = Some(self.random.random_range(0..40)),
            }
            trace!(
                self,
                "h{host} is cut off: {}, full: {}",
                self.machine(host).is_cut_off,
                self.machine(host).is_full
            );
        }
        self.wait(0..15_000);
    }

    fn change_calmly(&mut self, may_move: bool) {
        self.begin_change(may_move);
        self.settle();
        let outcome = self.coordinators.all.last().unwrap().outcome.clone();
        self.check(outcome == Some(Outcome::Made), Violation::ChangeFails);
    }
}

pub fn crashes(world: &mut World) {
    for _ in 0..3 {
        world.storm();
        if world.chance(0.7) {
            world.settle();
        }
    }
    world.settle();
}

/// Hosts restart for an upgrade at any step of a change, and beside a host that is down or cut off.
pub fn upgrades(world: &mut World) {
    for _ in 0..3 {
        let other = world.any_member();
        match world.random.random_range(0..3) {
            0 => world.crash(other),
            1 => world.machine_mut(other).is_cut_off = true,
            _ => {}
        }
        world.begin_change(true);
        for _ in 0..6 {
            world.wait(0..800);
            let host = world.any_member();
            world.upgrade(host);
        }
        world.settle();
    }
}

/// One host at a time loses its data, or gets any of its files back from any earlier time, also in a storm.
pub fn one_bad_disk(world: &mut World) {
    let mut backups = vec![world.images()];
    for _ in 0..3 {
        if world.chance(0.7) {
            world.storm();
            backups.push(world.images());
            world.settle();
            backups.push(world.images());
        }
        let host = world.any_member();
        let (images, is_image) = (backups.choose(&mut world.random).unwrap(), world.chance(0.3));
        let old = world.backup(host, images, is_image);
        let mut data = Data { earlier_record: None, ..world.machine(host).data.clone() };
        let fault = world.random.random_range(0..10);
        trace!(world, "h{host} has disk fault {fault}");
        match fault {
            0 => data = Data::default(),
            1 => {
                let plan = world.history.decisions.last().map(|it| {
                    let was_absent = world.arrival(host, it).opening.was_absent;
                    Brought { succession: it.clone(), was_absent, is_damaged: false }
                });
                (data, world.machine_mut(host).bundle) =
                    (Data::default(), Bundle { plan, has_started: false });
            }
            2 => data.disks.clear(),
            3 => data.record = RecordFile::Damaged,
            4 => data.brought.iter_mut().for_each(|it| it.is_damaged = true),
            5 => data.record = old.record,
            6 => data.brought = old.brought,
            7 => data.disks = old.disks,
            _ => data = old,
        }
        world.put(host, data);
        if world.chance(0.3) {
            world.storm();
        }
        world.settle();
    }
}

/// The railway must go on without a host that stays dead, whatever happens to the coordinators and their messages.
pub fn dead_host(world: &mut World) {
    let host = world.any_member();
    world.switch_off(host);
    for _ in 0..3 {
        world.noise = *[0.0, 0.05, 0.15].choose(&mut world.random).unwrap();
        world.begin_change(false);
        for _ in 0..world.random.random_range(0..4) {
            world.wait(0..2_000);
            if world.chance(0.5) { world.begin_change(false) } else { world.disturb_coordinator() }
        }
        world.wait(0..20_000);
        world.settle();
    }
}

/// A change on a sound network meets one fault, and the railway goes on.
pub fn single_fault(world: &mut World) {
    let host = world.any_member();
    match world.random.random_range(0..4) {
        0 => {
            world.process(host).recorder = Recorder::Hung;
            return world.change_calmly(false);
        }
        1 => {
            world.begin_change(false);
            world.wait(0..2_500);
            world.switch_off(host);
        }
        2 => {
            // With one host dead, the recorders that were started ahead die too.
            world.switch_off(0);
            world.begin_change(false);
            for host in [1, 2] {
                world.run_until(|world| world.process(host).waiting.take().is_some());
            }
        }
        _ => {
            // The change goes on without a host that lives, and then fails.
            world.machine_mut(host).is_full = true;
            world.begin_change(false);
            world.run_until(|world| world.limit(host).is_some());
            world.machines.iter_mut().for_each(|it| it.is_full = true);
            world.run_for(3_000);
            world.check(world.hosts().all(|it| world.limit(it).is_none()), Violation::NeedlessHold);
        }
    }
    world.settle();
}

/// A host is primed, or fails to be. Then it may miss the end of that attempt, and all of the next.
pub fn missed_attempt(world: &mut World) {
    let host = world.any_member();
    world.begin_change(false);
    world.run_until(|world| world.limit(host).is_some());
    world.machine_mut(host).is_full = world.chance(0.3);
    world.run_until(|world| !world.coordinators.takeovers.is_empty());
    world.wait(0..100);
    if world.chance(0.7) {
        world.machine_mut(host).is_cut_off = true;
        // The hold lapses meanwhile.
        world.coordinators.all[0].wakes_at = world.time_in(6_000..8_000);
    }
    world.wait(0..30_000);
    world.settle();
}

/// The last volumes may not reach every keeper. One keeper dies with the coordinator, once the change is decided.
pub fn lost_keeper(world: &mut World) {
    world.begin_change(false);
    world.run_until(|world| world.hosts().all(|it| world.limit(it).is_some()));
    world.noise = 0.3;
    world.run_briefly_until(|world| !world.coordinators.takeovers.is_empty());
    world.noise = 0.0;
    if world.run_briefly_until(|world| !world.history.decisions.is_empty()) {
        world.coordinators.all.iter_mut().for_each(|it| it.coordinator = None);
        world.switch_off(0);
    }
    world.settle();
}

/// Several hosts are wiped, or put back from before a change. They may stall, but must make no tick anew.
pub fn many_bad_disks(world: &mut World) {
    let before = world.images();
    if world.chance(0.2) {
        // With nobody left who remembers.
        for host in world.hosts() {
            world.machine_mut(host).bundle = Bundle::default();
            world.put(host, Data::default());
        }
        return world.run_for(30_000);
    }
    let absent = world.any_member();
    world.switch_off(absent);
    world.begin_change(true);
    world.run_for(10_000);
    world.switch_on(absent);
    world.settle();
    // Images look like a power cut, so a host that knows better must be on.
    let (witness, are_images) = (*world.latest_plan().members.last().unwrap(), world.chance(0.3));
    if world.chance(0.3) {
        world.put(witness, Data::default());
        world.settle();
    }
    if are_images {
        world.machine_mut(witness).wakes_at = world.time_in(0..1_500);
    } else {
        world.switch_off(witness);
    }
    let mut intact = vec![witness];
    for host in 0..witness {
        let old = world.backup(host, &before, are_images);
        match world.random.random_range(0..6) {
            0 => intact.push(host),
            1 => world.put(host, Data::default()),
            _ => world.put(host, old),
        }
    }
    // If no host of a zone remembers, one of its empty stores may count. That is too few to serve.
    let plan = world.latest_plan().clone();
    for zone in plan.zones.iter().filter(|it| !it.iter().any(|host| intact.contains(host))) {
        zone.iter().for_each(|&host| _ = world.history.has_served.remove(&(plan.id, host)));
    }
    world.run_for(30_000);
    world.switch_on(witness);
    world.run_for(30_000);
}

/// Makes a change, and puts all hosts back. Returns their data from after the change.
fn undo_a_change(world: &mut World) -> Vec<Data> {
    let (before, history) = (world.images(), world.history.clone());
    world.change_calmly(false);
    let after = world.images();
    world.hosts().for_each(|host| world.put(host, before[host as usize].copy()));
    world.history = history;
    world.settle();
    after
}

/// The railway is two changes further when a host comes back from an undone change, and crashes as it gives that up.
pub fn crash_in_giving_up(world: &mut World) {
    let after = undo_a_change(world);
    (0..2).for_each(|_| world.change_calmly(false));
    for _ in 0..2 {
        let host = world.any_member();
        world.put(host, after[host as usize].copy());
        world.boot(host);
        world.fuse = Some(world.random.random_range(0..30));
        world.run_for(5_000);
        world.settle();
    }
}

/// A change is undone. Then one host at a time gets its data from after that change.
pub fn undone_change(world: &mut World) {
    let after = undo_a_change(world);
    for _ in 0..3 {
        let host = world.any_member();
        let image = &after[host as usize];
        let undone = if world.chance(0.3) { image.clone() } else { image.copy() };
        let fault = world.random.random_range(0..5);
        trace!(world, "h{host} has fault {fault}");
        match fault {
            0 => world.change_calmly(false),
            1 => world.put(host, Data::default()),
            2 => world.put(host, Data { disks: undone.disks, ..world.machine(host).data.clone() }),
            _ => {
                world.put(host, undone);
                world.fuse = Some(world.random.random_range(0..100));
                world.run_for(5_000);
            }
        }
        world.settle();
    }
}

/// All hosts are put back from before a change, but one keeps its recorder's true disk.
pub fn one_true_disk(world: &mut World) {
    let before = world.images();
    world.change_calmly(false);
    // Nothing here can keep a second zone from going on in the old plan.
    (3..3 * world.plans[0].zones.len() as u32).for_each(|host| world.switch_off(host));
    for host in Vec::from_iter(world.hosts().filter(|&it| !world.machine(it).is_off)) {
        let mut data = before[host as usize].copy();
        if host == 0 {
            data.disks = world.machine(0).data.disks.clone();
        }
        world.put(host, data);
    }
    world.run_for(30_000);
}

/// A change is undone, but one keeper and the hosts with no recorder are left running at first. The others believe
/// those, and must keep their stores all the same.
pub fn half_undone_change(world: &mut World) {
    let (before, history) = (world.images(), world.history.clone());
    world.change_calmly(false);
    let (seated, all) = (3 * world.plans[0].zones.len() as u32, world.hosts().end);
    (1..seated).for_each(|host| world.put(host, before[host as usize].copy()));
    world.run_for(10_000);
    (0..all).for_each(|host| world.switch_off(host));
    world.history = history;
    (seated..all).chain([0]).for_each(|host| world.put(host, before[host as usize].copy()));
    (1..seated).for_each(|host| world.switch_on(host));
    world.settle();
}

/// Recorders move between hosts, one of which misses each change. Then that host's plan is damaged.
pub fn damaged_plan(world: &mut World) {
    for _ in 0..3 {
        world.switch_off(0);
        world.begin_change(true);
        world.run_for(5_000);
        world.switch_on(0);
        world.settle();
    }
    let mut data = world.machine(0).data.clone();
    data.brought.iter_mut().for_each(|it| it.is_damaged = true);
    world.put(0, data);
    world.settle();
}

/// A host that had missed the last change is wiped, and the others have lost their notes of it.
pub fn wiped_and_forgotten(world: &mut World) {
    world.switch_off(0);
    world.change_calmly(false);
    world.switch_on(0);
    world.settle();
    world.hosts().for_each(|host| world.switch_off(host));
    world.machines.iter_mut().for_each(|it| it.data.record = RecordFile::Damaged);
    world.machine_mut(0).data = Data::default();
    world.hosts().for_each(|host| world.switch_on(host));
    world.settle();
}
