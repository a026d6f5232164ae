//! Orders of events that random runs meet too seldom. Each ends well unless a rule is taken out.

use super::world::{Harm, ROUND, World, ZONES};
use crate::message::Question;
use crate::tests::wires::End;
use crate::tests::zone::Message;
use crate::{MemoryStore, RecorderPhase, SEATS};

pub type Outcome = Result<(), Harm>;

pub fn asks(message: &Message, kind: impl Fn(&Question) -> bool) -> bool {
    matches!(message, Message::Request(request) if kind(&request.question))
}

pub fn is_fetch(message: &Message) -> bool {
    asks(message, |it| matches!(it, Question::Fetch(_)))
}

pub fn is_mark(message: &Message) -> bool {
    asks(message, |it| matches!(it, Question::Mark { .. }))
}

pub fn is_go(message: &Message) -> bool {
    asks(message, |it| matches!(it, Question::Go { .. }))
}

impl World {
    pub(super) fn running() -> Result<Self, Harm> {
        let mut world = Self::new();
        world.is_sound = false;
        world.heal().map(|()| world)
    }

    pub(super) fn restart(&mut self) -> Outcome {
        (0..ZONES).for_each(|zone| self.cut_power(zone));
        self.heal()
    }

    pub(super) fn put_back(&mut self, zone: usize, disks: [MemoryStore; SEATS]) {
        self.cut_power(zone);
        self.zones[zone].disks = disks;
    }

    /// Lets `live` run the world, and then puts every zone back. Returns the disks that it left.
    pub(super) fn abandon(
        &mut self,
        live: impl FnOnce(&mut Self) -> Outcome,
    ) -> Result<[[MemoryStore; SEATS]; ZONES], Harm> {
        let (copy, committed) = (self.zones.each_ref().map(|it| it.disks.clone()), self.committed);
        live(self)?;
        let left = self.zones.each_ref().map(|it| it.disks.clone());
        copy.into_iter().enumerate().for_each(|(zone, disks)| self.put_back(zone, disks));
        (self.committed, self.messages) = (committed, Vec::new());
        self.heal().map(|()| left)
    }

    pub(super) fn run_all(&mut self, rounds: usize) -> Outcome {
        self.boot_the_stopped();
        self.run(rounds)
    }

    /// Runs with some controllers stopped.
    pub(super) fn run_without(&mut self, stopped: &[usize], rounds: usize) -> Outcome {
        self.boot_the_stopped();
        stopped.iter().for_each(|&at| self.controllers[at] = None);
        self.run(rounds)
    }

    pub(super) fn disks(&self) -> [[MemoryStore; SEATS]; ZONES] {
        self.zones.each_ref().map(|it| it.disks.clone())
    }

    pub(super) fn put_all_back(&mut self, disks: [[MemoryStore; SEATS]; ZONES]) {
        disks.into_iter().enumerate().for_each(|(zone, disks)| self.put_back(zone, disks));
        (self.messages, self.rows) = Default::default();
    }

    /// It has lost something, unless it has stopped and names the zone.
    pub(super) fn names(&self, zone: u32) -> Outcome {
        let old = Some(RecorderPhase::Outdated { zones: vec![zone] });
        if self.zones[1].phase(0) == old { Ok(()) } else { Err(Harm::Lost) }
    }
}

pub fn a_zone_comes_back_from_a_longer_abandoned_history() -> Outcome {
    let mut world = World::running()?;
    let [abandoned, ..] = world.abandon(|it| it.restart().and_then(|()| it.run(200)))?;
    world.restart()?;
    world.put_back(0, abandoned);
    world.run_all(60).and_then(|()| world.names(0))
}

/// No other log rests on the inputs that it lacks.
pub fn a_zone_comes_back_from_before_an_era_that_was_used() -> Outcome {
    let mut world = World::running()?;
    let [old, ..] = world.disks();
    (0..ZONES).for_each(|zone| world.cut_power(zone));
    world.run_without(&[1], 30)?;
    world.put_back(0, old);
    world.run_all(60).and_then(|()| world.names(0))
}

/// A disk whose writer has started many times in an abandoned history, and has added nothing, joins
/// two that have committed one entry more than they have settled.
fn a_stranger_with_high_epochs_joins(has_own_era: bool, is_cold: bool) -> Outcome {
    let mut world = World::running()?;
    world.run_without(&[0], 30)?;
    let copy = world.disks();
    for _ in 0..60 {
        (0..ZONES).filter(|_| has_own_era).for_each(|zone| world.cut_power(zone));
        world.run_without(&[0, 1, 2, 3], if has_own_era { 12 } else { 0 })?;
        world.boot_controller(0);
        for _ in 0..5 {
            world.run_recorders()?;
            world.trigger(0, &[], false)?;
        }
    }
    let [[stranger, ..], ..] = world.disks();
    world.put_all_back(copy);
    world.run_without(&[0, 1, 2, 3], 30)?;
    world.zones[0].recorders[0] = None;
    world.boot_controller(0);
    for logs in [false, false, false, false, true] {
        world.run_recorders()?;
        world.trigger(0, &[], logs)?;
    }
    world.zones[0].refresh(|_, _| true);
    (1..SEATS).try_for_each(|seat| world.step(0, seat))?;
    world.zones[0].refresh(|_, to| to == End::Writer(0));
    world.is_sound = true;
    world.trigger(0, &[], false)?;
    world.controllers[0] = None;
    world.zones[0].wipe_cells();
    world.zones[0].disks[0] = stranger;
    if is_cold {
        world.cut_power(0);
    }
    world.carries_receipts = false;
    world.boot_recorder(0, 0);
    world.run_without(&[0], 60)?;
    world.heal()
}

pub fn a_stranger_with_high_epochs_rejoins() -> Outcome {
    a_stranger_with_high_epochs_joins(false, false)
}

pub fn a_stranger_with_later_eras_starts_with_the_others() -> Outcome {
    a_stranger_with_high_epochs_joins(true, true)
}

pub fn two_disks_are_lost_while_the_third_is_behind() -> Outcome {
    let mut world = World::running()?;
    world.zones[2].recorders[2] = None;
    world.run(20)?;
    (0..2).for_each(|seat| world.zones[2].disks[seat] = MemoryStore::default());
    world.cut_power(2);
    world.run_all(60)?;
    if world.zones[2].era(2).is_some() { Err(Harm::Lost) } else { Ok(()) }
}

/// What it has adopted goes on from the true log, with values of the abandoned history.
pub fn a_writer_of_an_abandoned_era_wakes() -> Outcome {
    let mut world = World::running()?;
    world.run_without(&[0], 30)?;
    let copy = world.disks();
    for _ in 0..3 {
        (0..ZONES).for_each(|zone| world.cut_power(zone));
        world.run_without(&[0, 1, 2, 3], 30)?;
    }
    let saved = world.committed[0];
    world.boot_the_stopped();
    // So it keeps its entries.
    world.zones[2].recorders[0] = None;
    while world.controllers[3].as_ref().unwrap().writer.len() <= saved as u64 {
        world.run(1)?;
    }
    let sleeper = world.controllers[3].take();
    world.put_all_back(copy);
    world.run_without(&[3], 60)?;
    world.controllers[3] = sleeper;
    world.run(100)
}

pub fn a_peer_changes_histories_while_it_is_copied_from() -> Outcome {
    let mut world = World::running()?;
    let [.., abandoned] = world.abandon(|it| (0..3).try_for_each(|_| it.restart()))?;
    world.zones[2].disks[0] = MemoryStore::default();
    world.boot_recorder(2, 0);
    while !matches!(world.zones[2].phase(0), Some(RecorderPhase::Merging { .. })) {
        world.run(1)?;
    }
    for seat in [1, 2] {
        world.zones[2].disks[seat] = abandoned[seat].clone();
        world.boot_recorder(2, seat);
    }
    world.run(60)
}

/// They are for the very entry that one recorder has taken again, alone.
pub fn receipts_of_an_abandoned_era_arrive() -> Outcome {
    let mut world = World::running()?;
    world.run_without(&[3], 30)?;
    world.run_without(&[0, 3], 10)?;
    let (copy, first) = (world.disks(), world.samples.len());
    world.run_without(&[0], 10)?;
    let last = world.samples.len();
    world.put_all_back(copy);
    world.run_without(&[0, 3], 30)?;
    world.boot_controller(3);
    world.run(3)?;
    world.zones[2].recorders[1..].fill(None);
    world.run(4)?;
    for sample in first..last {
        let (zone, cell, _) = world.samples[sample];
        let wire = world.zones[zone].wires.cells[cell];
        if zone == 2 && matches!((wire.from, wire.to), (End::Recorder(_), End::Recorder(0))) {
            world.echo(sample);
            world.step(2, 0)?;
        }
    }
    let served = world.zones[2].recorders[0].as_ref().and_then(|it| it.servable(0));
    let is_alone = served > Some(world.zones[2].disks[1].entries(0).len() as u64);
    if is_alone { Err(Harm::Lost) } else { Ok(()) }
}

/// Zone 1 opens an era, in which zone 0 saves. That is then put back to just before it went, and the
/// opener's requests of one `kind` arrive again.
fn an_opening_is_repeated(kind: impl Fn(&Question) -> bool) -> Outcome {
    let (mut world, mut sent) = (World::running()?, Vec::new());
    world.run(40)?;
    world.cut_power(1);
    world.boot_the_stopped();
    while !world.messages.iter().any(is_go) {
        world.run(1)?;
        sent.extend(world.messages.iter().filter(|it| asks(it, &kind)).cloned());
    }
    // The opener lasts for as long as one recorder has yet to go.
    let passes = |it: &Message| !matches!(it, Message::Request(request) if is_go(it) && (request.to().zone, request.to().seat) == (2, 2));
    let marked = world.zones[0].disks.clone();
    (0..10).try_for_each(|_| world.round_with(passes))?;
    world.put_back(0, marked);
    world.boot_the_stopped();
    for _ in 0..40 {
        world.messages.extend_from_slice(&sent);
        let is_other_opener = |it: &Message| matches!(it, Message::Request(request) if request.from().zone == 0 && request.to().zone != 0);
        world.round_with(|it| passes(it) && !is_other_opener(it))?;
    }
    Ok(())
}

pub fn a_mark_and_a_go_reach_a_later_start() -> Outcome {
    an_opening_is_repeated(|it| matches!(it, Question::Mark { .. } | Question::Go { .. }))
}

pub fn a_later_start_reports_to_an_era_that_has_opened() -> Outcome {
    an_opening_is_repeated(|it| matches!(it, Question::Promise { .. }))
}

pub fn a_zone_thaws_after_copies_of_it_have_run() -> Outcome {
    let mut world = World::running()?;
    let frozen = world.zones[2].clone();
    world.cut_power(2);
    world.heal()?;
    world.cut_power(2);
    world.zones[2] = frozen;
    // Only one of its recorders hears of the later era.
    let is_poll = |it: &Message| asks(it, |question| *question == Question::Poll);
    for _ in 0..200 {
        world.round_with(|it| !is_poll(it) || it.zones() != [2, 0] || it.seats()[0] == 0)?;
    }
    world.names(2)
}

pub fn a_zone_is_rolled_back_with_its_memory() -> Outcome {
    let mut world = World::running()?;
    let image = world.zones[0].clone();
    world.run(80)?;
    world.cut_power(0);
    world.zones[0] = image;
    (world.zones[0].slept, world.messages) = ([80 * ROUND; SEATS], Vec::new());
    world.run(20)?;
    world.run_all(60).and_then(|()| world.names(0))
}

pub fn a_recorder_sleeps_through_an_opening_and_then_hears_one_peer() -> Outcome {
    let mut world = World::running()?;
    let sleeper = world.zones[2].recorders[2].take();
    world.cut_power(1);
    world.run_all(0)?;
    world.zones[2].recorders[2] = None;
    world.run(60)?;
    let era = world.zones[2].era(0).ok_or(Harm::Stuck)?;
    world.zones[2].recorders[2] = sleeper;
    let is_cut = |it: &Message| {
        it.seats().iter().all(|&seat| seat != 1)
            && matches!(it, Message::Request(request) if request.from().zone == 2 && request.to().zone == 2)
    };
    (0..200).try_for_each(|_| world.round_with(|it| !is_cut(it)))?;
    assert_eq!([0, 2].map(|seat| world.zones[2].era(seat)), [Some(era), None]);
    world.heal().map(|()| assert_eq!(world.zones[2].era(2), Some(era)))
}

/// The era has opened with a replay, so its marks would pass for the answer to a new doubt.
pub fn marks_arrive_again_as_the_era_closes() -> Outcome {
    let mut world = World::running()?;
    (0..ZONES).for_each(|zone| world.cut_power(zone));
    let mut marks = Vec::new();
    world.boot_the_stopped();
    world.zones[0].recorders[0].as_mut().unwrap().doubt();
    for _ in 0..100 {
        let is_mark = |it: &&Message| asks(it, |it| matches!(it, Question::Mark { .. }));
        marks.extend(world.messages.iter().filter(is_mark).cloned());
        world.run(1)?;
    }
    world.is_sound = true;
    world.heal()?;
    world.zones[0].recorders.iter_mut().flatten().for_each(|it| it.doubt());
    marks.into_iter().for_each(|mark| world.deliver(mark));
    let is_emptied = world.zones[0].disks.iter().any(|it| it.entries(0).is_empty());
    if is_emptied { Err(Harm::Lost) } else { world.heal() }
}
