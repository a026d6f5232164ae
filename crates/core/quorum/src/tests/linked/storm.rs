//! One seed's faults. Each draws its own mix, so that rare ones meet often in some.

mod replacing;

use super::world::{CONTROLLERS, Harm, Image, ROUND, World, ZONES, recorders};
use crate::message::Question;
use crate::tests::zone::Message;
use crate::{MemoryStore, SEATS};
use rand::prelude::*;
use std::ops::Range;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Faults {
    /// Any crashes, and in each zone one old or empty disk at a time.
    Sound,
    /// The same, but that disk may also be from a history that the whole run has abandoned.
    Strangers,
    /// As `Sound` and as `Strangers`, with hosts that stay down until they are written off.
    Outages,
    OutagesAndStrangers,
    /// As `Outages`, with recorders that are written off in their sleep, and wake when another has died.
    Sleepers,
    /// As `Sleepers`, and zone 0 gets new machines, whose old ones come back beside any old disk.
    Replacements,
    /// Any disks from any time, and hosts that thaw after copies of them have run.
    Wild,
    /// Any crashes, and controllers that are put back with their memory.
    WriterImages,
    /// The same, and in each zone one old or empty disk at a time, also just as one is put back.
    WriterImagesAndDisks,
    /// Any nodes are put back with their memory and disks, and any one disk from any time.
    Images,
}

#[derive(Clone, Copy)]
enum Action {
    Run,
    Jumble,
    BackUp,
    Start,
    /// Runs until an opener sends a chosen kind of request, and holds those back.
    Interrupt,
    Release,
    Crash,
    CrashTwo,
    CrashWriter,
    CutPower,
    Isolate,
    RestoreOne,
    RestoreTwo,
    RestoreZone,
    RestoreMixed,
    RestoreAll,
    Freeze,
    Thaw,
    /// Backs up inputs that only one disk has, and latches their ticks again without that disk.
    Overwrite,
    TakeImage,
    RollBack,
    /// Two recorders take a controller's entries, it goes back, and the third takes others.
    Fork,
    /// A host dies, and any other dead one of its zone may start again.
    KillHost,
    MendHost,
    Oversleep,
    Replace,
    Continue,
    /// A controller dies in its start, and one recorder alone may have its last entries.
    Orphan,
}

type Backup = [[MemoryStore; SEATS]; ZONES];

pub struct Storm {
    world: World,
    rng: SmallRng,
    faults: Faults,
    backups: Vec<Backup>,
    /// In each zone, the seat whose disk has been put back and that has not served since.
    lost: [Option<usize>; ZONES],
    /// A recorder that hears and tells nothing.
    isolated: Option<(usize, usize)>,
    held: Vec<Message>,
    frozen: Vec<(usize, usize, crate::Recorder, MemoryStore)>,
    images: Vec<Image>,
    loss: f64,
}

impl Storm {
    pub fn run(seed: u64, faults: Faults) -> Result<usize, Harm> {
        Self::run_in(World::new(), seed, faults)
    }

    pub fn run_in(world: World, seed: u64, faults: Faults) -> Result<usize, Harm> {
        use Action::*;
        let mut rng = SmallRng::seed_from_u64(seed);
        let loss = *[0.0, 0.1, 0.3].choose(&mut rng).unwrap();
        let mut bag = vec![Run, Run, Jumble, Jumble, BackUp, Start, Start];
        let mut rare =
            vec![Interrupt, Release, Crash, CrashTwo, CrashWriter, CutPower, Isolate, RestoreOne];
        match faults {
            Faults::Sound | Faults::Strangers => {}
            Faults::Outages | Faults::OutagesAndStrangers => {
                bag.extend([Run, KillHost, MendHost, Continue, RestoreOne, Orphan]);
            }
            Faults::Sleepers => {
                bag.extend([Run, KillHost, MendHost, Continue, RestoreOne, Oversleep, Oversleep]);
            }
            Faults::Replacements => {
                bag.extend([Run, MendHost, Continue, RestoreOne, Oversleep, Replace]);
            }
            Faults::Wild => rare.extend([
                RestoreTwo,
                RestoreZone,
                RestoreMixed,
                RestoreAll,
                Freeze,
                Thaw,
                Overwrite,
            ]),
            Faults::WriterImagesAndDisks => bag.extend([TakeImage, RollBack, Fork, RestoreOne]),
            Faults::WriterImages | Faults::Images => {
                rare.truncate(rare.len() - usize::from(faults == Faults::WriterImages));
                bag.extend([TakeImage, TakeImage, RollBack]);
            }
        }
        rare.into_iter()
            .for_each(|it| bag.extend(vec![it; rng.random_range(0..2) * rng.random_range(1..3)]));
        let (lost, isolated, held, frozen, backups, images) = Default::default();
        let mut storm =
            Self { world, rng, faults, backups, lost, isolated, held, frozen, images, loss };
        let has_outages = matches!(
            faults,
            Faults::Outages | Faults::OutagesAndStrangers | Faults::Sleepers | Faults::Replacements
        );
        if has_outages {
            let tuning = &mut storm.world.tuning;
            (tuning.write_off, tuning.third_peer, tuning.poll) = (16 * ROUND, 6 * ROUND, 2 * ROUND);
            tuning.orphan = 6 * ROUND;
        }
        if faults == Faults::Replacements && storm.rng.random() {
            storm.world.unlink();
        }
        storm.act(BackUp)?;
        if matches!(faults, Faults::Strangers | Faults::OutagesAndStrangers) {
            storm.abandon_a_history()?;
        }
        storm.world.is_sound = !matches!(faults, Faults::Wild | Faults::Images);
        storm.world.may_doubt =
            !matches!(faults, Faults::Sound | Faults::Strangers) && !has_outages;
        storm.world.has_images = faults == Faults::Images;
        for _ in 0..60 {
            let action = *bag.choose(&mut storm.rng).unwrap();
            storm.act(action)?;
        }
        storm.world.zones.iter_mut().for_each(|zone| zone.dead = None);
        match faults {
            Faults::Wild => {}
            Faults::Replacements => return storm.wipe_old_machines(),
            Faults::Images => storm.world.end_as_one_history()?,
            Faults::WriterImages | Faults::WriterImagesAndDisks => {
                storm.world.heal_unless_undecided()?
            }
            _ => storm.world.heal()?,
        }
        Ok(storm.world.committed[CONTROLLERS.len() - 1])
    }

    /// The run is copied, goes on through some more starts, and goes back to the copy for good.
    fn abandon_a_history(&mut self) -> Result<(), Harm> {
        self.world.heal()?;
        let (copy, saved, committed) =
            (self.disks(), self.world.saved.clone(), self.world.committed);
        for _ in 0..self.rng.random_range(1..5) {
            if self.rng.random() {
                (0..ZONES).for_each(|zone| self.world.cut_power(zone));
            }
            self.world.heal()?;
            self.world.run(self.rng.random_range(0..20))?;
            if self.faults == Faults::OutagesAndStrangers {
                (0..ZONES).try_for_each(|_| self.act(Action::KillHost))?;
                self.world.run(30)?;
                self.world.zones.iter_mut().for_each(|zone| zone.dead = None);
            }
            self.act(Action::BackUp)?;
        }
        for (zone, disks) in copy.into_iter().enumerate() {
            self.world.cut_power(zone);
            self.world.zones[zone].disks = disks;
        }
        (self.world.saved, self.world.committed) = (saved, committed);
        (self.world.messages, self.world.samples) = Default::default();
        self.world.heal()
    }

    fn disks(&self) -> Backup {
        self.world.zones.each_ref().map(|zone| zone.disks.clone())
    }

    /// Mostly one of the latest.
    fn recent(&mut self, count: usize, latest: usize) -> usize {
        let reach = if self.rng.random_bool(0.7) { count.min(latest) } else { count };
        count - 1 - self.rng.random_range(0..reach)
    }

    fn restore(&mut self, zone: usize, seat: usize, backup: usize) {
        if self.faults == Faults::Wild || *self.lost[zone].get_or_insert(seat) == seat {
            let zone_now = &mut self.world.zones[zone];
            zone_now.recorders[seat] = None;
            let is_empty = self.rng.random_bool(0.15);
            zone_now.disks[seat] = if is_empty {
                MemoryStore::default()
            } else {
                self.backups[backup][zone][seat].clone()
            };
        }
    }

    /// Returns whether any message was held back.
    fn round(&mut self, loss: f64, holds: impl Fn(&Question) -> bool) -> Result<bool, Harm> {
        use crate::tests::wires::End;
        let (isolated, mut has_held) = (self.isolated, false);
        self.world.now += ROUND;
        let mut messages = std::mem::take(&mut self.world.messages);
        messages.shuffle(&mut self.rng);
        for message in messages {
            let (route, is_held) = match &message {
                Message::Request(request) => (request.route, holds(&request.question)),
                Message::Reply(reply) => (reply.route, false),
            };
            let ends =
                [route.from, route.to].map(|it| Some((it.zone as usize, usize::from(it.seat))));
            let is_held = is_held && self.rng.random_bool(0.7);
            has_held |= is_held;
            if is_held || self.rng.random_bool(loss / 3.0) {
                self.held.push(message.clone());
            }
            if !is_held && !ends.contains(&isolated) && !self.rng.random_bool(loss) {
                self.world.deliver(message);
            }
        }
        for at in 0..CONTROLLERS.len() + 1 {
            for (number, zone) in self.world.zones.iter_mut().enumerate().filter(|_| at < 2) {
                let is_cut =
                    |end| matches!(end, End::Recorder(seat) if isolated == Some((number, seat)));
                zone.refresh(|from, to| {
                    !is_cut(from) && !is_cut(to) && !self.rng.random_bool(loss)
                });
            }
            if !self.world.samples.is_empty() && self.rng.random_bool(loss) {
                let sample = self.recent(self.world.samples.len(), 300);
                self.world.echo(sample);
            }
            let Some(at) = at.checked_sub(1) else {
                for (zone, seat) in recorders() {
                    if !self.rng.random_bool(loss / 2.0) {
                        self.world.step(zone, seat)?;
                    }
                }
                continue;
            };
            let count = self.world.rows.len();
            let mut heard = Vec::from_iter(count.saturating_sub(CONTROLLERS.len())..count);
            if count > 0 && loss > 0.0 {
                heard.insert(0, self.recent(count, 100));
            }
            let logs = self.rng.random_bool(if at == 1 { 0.3 } else { 0.7 });
            self.world.trigger(at, &heard, logs)?;
        }
        for (lost, zone) in self.lost.iter_mut().zip(&self.world.zones) {
            lost.take_if(|seat| zone.era(*seat).is_some());
        }
        Ok(has_held)
    }

    fn act(&mut self, action: Action) -> Result<(), Harm> {
        let (zone, seat) = (self.rng.random_range(0..ZONES), self.rng.random_range(0..SEATS));
        let others = (0..SEATS).filter(move |&it| it != seat);
        let backup = self.recent(self.backups.len().max(1), 2);
        match action {
            Action::Run | Action::Jumble => {
                let loss = if matches!(action, Action::Run) { 0.0 } else { self.loss };
                for _ in 0..*[1, 3, 10, 45].choose(&mut self.rng).unwrap() {
                    self.round(loss, |_| false)?;
                }
            }
            Action::BackUp => self.backups.push(self.disks()),
            Action::Start => {
                // Its operator gives up on a run that is refused, and goes back to any backup.
                if self.faults == Faults::Wild && self.world.refuses() {
                    for (zone, disks) in self.backups[backup].clone().into_iter().enumerate() {
                        self.world.cut_power(zone);
                        self.world.zones[zone].disks = disks;
                    }
                    self.world.samples.clear();
                }
                self.world.boot_the_stopped();
            }
            Action::Interrupt => {
                self.world.boot_the_stopped();
                let kind = self.rng.random_range(0..4);
                let holds = |question: &Question| match question {
                    Question::Promise { .. } => kind == 0,
                    Question::Mark { .. } => kind == 1,
                    Question::Go { .. } => kind == 2,
                    Question::Fetch(_) => kind == 3,
                    _ => false,
                };
                let mut rounds = 0..50;
                while rounds.next().is_some() && !self.round(0.0, holds)? {}
                self.backups.push(self.disks());
            }
            Action::Release => {
                let count = self.held.len();
                let first = if count == 0 { 0 } else { self.recent(count, 12) };
                self.world.messages.extend(self.held[first..].iter().take(20).cloned());
                self.round(0.0, |_| false)?;
            }
            Action::Crash => self.world.zones[zone].recorders[seat] = None,
            Action::KillHost => self.world.kill_host(zone, seat),
            Action::Orphan => {
                let at = self.rng.random_range(0..CONTROLLERS.len());
                self.world.boot_controller(at);
                for _ in 0..self.rng.random_range(1..4) {
                    self.round(self.loss, |_| false)?;
                }
                self.world.controllers[at] = None;
                if self.world.zones[CONTROLLERS[at].0].recorders[seat].is_some() {
                    self.world.boot_recorder(CONTROLLERS[at].0, seat);
                }
            }
            Action::Oversleep => {
                let (one, other) = ((seat + 1) % SEATS, (seat + 2) % SEATS);
                let run = |storm: &mut Self, rounds: Range<usize>| {
                    let rounds = storm.rng.random_range(rounds);
                    (0..rounds).try_for_each(|_| storm.round(storm.loss / 3.0, |_| false).map(drop))
                };
                (self.world.zones[zone].dead, self.isolated) = (None, None);
                self.world.boot_the_stopped();
                run(self, 20..40)?;
                let sleeper = self.world.zones[zone].recorders[seat].take();
                run(self, 20..30)?;
                self.backups.push(self.disks());
                // The other logs then show nothing of what the zone saves.
                let is_quiet = zone == 0 && self.rng.random();
                self.world
                    .controllers
                    .iter_mut()
                    .skip(1)
                    .filter(|_| is_quiet)
                    .for_each(|it| *it = None);
                self.world.zones[zone].recorders[seat] = sleeper;
                run(self, 0..8)?;
                let mut second = self.world.zones[zone].recorders[other].take();
                run(self, 0..40)?;
                self.world.zones[zone].recorders[other] = second.take_if(|_| self.rng.random());
                run(self, 0..10)?;
                if self.rng.random() {
                    self.world.kill_host(zone, seat);
                    self.restore(zone, one, self.backups.len() - 1);
                    self.world.zones[zone].wipe_cells();
                    self.world.controllers.fill(None);
                    self.world.boot_the_stopped();
                }
            }
            Action::Replace => self.replace(seat)?,
            Action::MendHost => self.world.zones[zone].dead = None,
            Action::Continue => self.world.continue_recorder(zone, seat),
            Action::CrashTwo => others.for_each(|it| self.world.zones[zone].recorders[it] = None),
            Action::CrashWriter => {
                self.world.boot_controller(self.rng.random_range(0..CONTROLLERS.len()))
            }
            Action::CutPower => self.world.cut_power(zone),
            Action::Isolate => self.isolated = self.rng.random_bool(0.6).then_some((zone, seat)),
            Action::RestoreOne => self.restore(zone, seat, backup),
            Action::RestoreTwo => others.for_each(|it| self.restore(zone, it, backup)),
            Action::RestoreZone | Action::RestoreMixed => {
                for seat in 0..SEATS {
                    let any = self.rng.random_range(0..self.backups.len());
                    self.restore(
                        zone,
                        seat,
                        if matches!(action, Action::RestoreZone) { backup } else { any },
                    );
                }
            }
            Action::RestoreAll => {
                recorders().for_each(|(zone, seat)| self.restore(zone, seat, backup))
            }
            Action::Overwrite => {
                self.world.boot_the_stopped();
                let deaf =
                    Vec::from_iter(others.map(|it| (it, self.world.zones[0].recorders[it].take())));
                (0..self.rng.random_range(1..8))
                    .try_for_each(|_| self.round(0.0, |_| false).map(drop))?;
                deaf.into_iter()
                    .for_each(|(it, recorder)| self.world.zones[0].recorders[it] = recorder);
                self.world.zones[0].wipe_cells();
                self.backups.push(self.disks());
                self.world.boot_controller(0);
                self.isolated = Some((0, seat));
                (0..self.rng.random_range(4..12))
                    .try_for_each(|_| self.round(0.0, |_| false).map(drop))?;
                if self.rng.random() {
                    self.world.cut_power(0);
                    self.world.samples.retain(|sample| sample.0 != 0);
                    (0..SEATS).for_each(|it| self.restore(0, it, self.backups.len() - 1));
                    self.isolated = None;
                }
            }
            Action::Fork => {
                let image = self.world.image();
                self.backups.push(self.disks());
                for seats in [Vec::from_iter(others), vec![seat]] {
                    self.world.roll_back_controller(0, &image);
                    for _ in 0..self.rng.random_range(1..4) {
                        self.world.commit_on(&seats)?;
                    }
                    self.world.zones[0].wipe_cells();
                }
                self.world.rows.clear();
                if self.rng.random() {
                    let seat = self.rng.random_range(0..SEATS);
                    self.restore(0, seat, self.backups.len() - 1);
                    self.world.boot_the_stopped();
                }
            }
            Action::TakeImage => self.images.push(self.world.image()),
            Action::RollBack => {
                // Half of the time it goes back by only a few rounds.
                if self.images.is_empty() || self.rng.random() {
                    self.images.push(self.world.image());
                    (0..self.rng.random_range(1..6))
                        .try_for_each(|_| self.round(self.loss, |_| false).map(drop))?;
                }
                let image = self.recent(self.images.len(), 1);
                let (image, share) =
                    (&self.images[image], *[0.5, 1.0].choose(&mut self.rng).unwrap());
                let is_whole_run = self.rng.random_bool(0.2);
                let mut is_hit =
                    |of: usize| (is_whole_run || of == zone) && self.rng.random_bool(share);
                for at in (0..CONTROLLERS.len()).filter(|&at| is_hit(CONTROLLERS[at].0)) {
                    self.world.roll_back_controller(at, image);
                }
                for (zone, seat) in
                    recorders().filter(|it| self.faults == Faults::Images && is_hit(it.0))
                {
                    self.world.roll_back_recorder(zone, seat, image);
                }
                self.world.zones[zone].wipe_cells();
                self.world.rows.clear();
            }
            Action::Freeze if self.frozen.is_empty() => {
                let it = &mut self.world.zones[zone];
                for seat in (0..SEATS).filter(|_| self.rng.random_bool(0.8)) {
                    let frozen = it.recorders[seat]
                        .take()
                        .map(|recorder| (zone, seat, recorder, it.disks[seat].clone()));
                    self.frozen.extend(frozen);
                }
            }
            Action::Freeze | Action::Thaw => {
                for (zone, seat, recorder, disk) in self.frozen.drain(..) {
                    let it = &mut self.world.zones[zone];
                    (it.recorders[seat], it.disks[seat]) = (Some(recorder), disk);
                }
            }
        }
        // With nobody left who knows more, only the audit stands between a restore and a second history.
        if self.faults == Faults::Wild
            && matches!(
                action,
                Action::RestoreTwo
                    | Action::RestoreZone
                    | Action::RestoreMixed
                    | Action::RestoreAll
            )
        {
            let is_all = matches!(action, Action::RestoreAll);
            for zone in (0..ZONES).filter(|&it| is_all || it == zone) {
                if self.rng.random_bool(0.8) {
                    self.world.zones[zone].wipe_cells();
                    let own = CONTROLLERS.iter().enumerate().filter(|it| it.1.0 == zone);
                    own.for_each(|(at, _)| self.world.controllers[at] = None);
                    self.world.samples.retain(|sample| sample.0 != zone);
                }
            }
        }
        Ok(())
    }
}
