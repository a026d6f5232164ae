//! Seeded faults at sizes that the model check cannot reach: several logs, runs over several
//! cells, real timeouts, and dozens of restarts. Then the faults end, and every log must move.

use super::disk::Disk;
use super::wires::End;
use super::zone::{Controller, Load, Message, NAME_BYTES, STEP, Zone};
use crate::{DiskFault, Limits, MAX_ENTRY, MemoryStore, SEATS};
use rand::prelude::*;
use rayon::prelude::*;

struct Chaos {
    zone: Zone,
    rng: StdRng,
    /// Boots that were replaced, but may wake.
    old_boots: Vec<Controller>,
    old_messages: Vec<Message>,
    backups: [Vec<MemoryStore>; SEATS],
    /// Whose disk is lost or old, and not yet merged.
    lost: Option<usize>,
}

impl Chaos {
    fn new(seed: u64, witnessed: bool) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let limits = Limits { tail_entries: rng.random_range(1..40), ..Limits::default() };
        let mut zone = Zone::stopped(rng.random_range(1..4), rng.random_range(1..4), limits);
        zone.tuning.reply_bytes = *[1, 300, 5_000].choose(&mut rng).unwrap();
        zone.witnessed = witnessed;
        let (old_boots, old_messages, backups) = Default::default();
        let mut chaos = Self { zone, rng, old_boots, old_messages, backups, lost: None };
        chaos.boot_the_stopped();
        chaos
    }

    fn boot_the_stopped(&mut self) {
        for seat in 0..SEATS {
            let process = self.zone.processes[seat].as_ref();
            if process.is_none_or(|p| p.recorder.phase() == crate::RecorderPhase::Stopped) {
                self.zone.boot_recorder(seat);
            }
        }
        for log in 0..self.zone.controllers.len() {
            if self.zone.controllers[log].is_none() {
                self.zone.boot_controller(log);
            }
        }
    }

    /// One step in which anything may be skipped, late or repeated.
    fn jumble(&mut self, delivery: f64) {
        let Self { zone, rng, .. } = self;
        zone.now += STEP;
        zone.refresh(|| rng.random_bool(delivery));
        if !zone.writes.is_empty() && rng.random_bool(0.3) {
            let reach = zone.writes.len().min(*[20, 200, usize::MAX].choose(rng).unwrap());
            let (cell, sample) = zone.writes[zone.writes.len() - reach..].choose(rng).unwrap();
            zone.cells[*cell].deliver(sample);
        }
        let mut messages = std::mem::take(&mut zone.messages);
        self.old_messages.extend_from_slice(&messages);
        messages.retain(|_| rng.random_bool(delivery.sqrt()));
        messages.extend(self.old_messages.choose(rng).filter(|_| rng.random_bool(0.2)).cloned());
        messages.shuffle(rng);
        messages.into_iter().for_each(|message| zone.deliver(message));
        (0..SEATS).filter(|_| rng.random_bool(0.8)).for_each(|seat| zone.step(seat));
        let bytes = *[NAME_BYTES + 1, 100, 600, MAX_ENTRY].choose(rng).unwrap();
        zone.load =
            Load { entries: rng.random_range(0..4), bytes, replay: rng.random_range(1..12) };
        (0..zone.controllers.len())
            .filter(|_| rng.random_bool(0.4))
            .for_each(|log| zone.trigger(log));
        if let Some(boot) = self.old_boots.choose_mut(rng).filter(|_| rng.random_bool(0.1)) {
            // Its cells reach their readers, until the medium brings the newer boot's again.
            let (before, shown) = (zone.writes.len(), zone.cells.clone());
            zone.trigger_boot(boot);
            for (cell, sample) in &zone.writes[before..] {
                zone.cells[*cell].deliver(sample);
                zone.cells[*cell].shown.clone_from(&shown[*cell].shown);
            }
        }
        if rng.random_bool(0.2) {
            zone.copy_archives();
        }
        self.lost.take_if(|seat| zone.is_serving(*seat));
    }

    fn fault(&mut self) {
        let Self { zone, rng, .. } = self;
        let (seat, log) = (rng.random_range(0..SEATS), rng.random_range(0..zone.controllers.len()));
        match rng.random_range(0..20) {
            0..3 => drop(zone.boot_controller(log)),
            3 => self.old_boots.extend(zone.boot_controller(log)),
            4 => self.old_boots.clear(),
            5 => zone.boot_recorder(seat),
            6 => zone.processes[seat] = None,
            7 => {
                let fault = *[DiskFault::Lost, DiskFault::Stored].choose(rng).unwrap();
                zone.disks[seat].fails_at = Some((zone.disks[seat].commits, fault));
            }
            8 => self.backups[seat].push(zone.disks[seat].store.clone()),
            9..12 if *self.lost.get_or_insert(seat) == seat => {
                let old = self.backups[seat].choose(rng).filter(|_| rng.random_bool(0.6));
                zone.disks[seat] = Disk::holding(old.cloned().unwrap_or_default());
                zone.boot_recorder(seat);
            }
            12 => zone.cuts.push((End::Writer(log), End::Recorder(seat))),
            13 => {
                let peer = End::Recorder(rng.random_range(0..SEATS));
                zone.cuts
                    .push((End::Recorder(seat), *[peer, End::Writer(log)].choose(rng).unwrap()));
            }
            14 => self.archive(seat, log),
            15 if rng.random_bool(0.3) => {
                zone.disks.iter_mut().for_each(|disk| disk.fails_at = None);
                zone.recover();
                self.lost = None;
                self.boot_the_stopped();
            }
            16 | 17 => zone.cuts.clear(),
            _ => self.boot_the_stopped(),
        }
    }

    fn archive(&mut self, seat: usize, log: usize) {
        let process = self.zone.processes[seat].as_ref();
        let servable = process.and_then(|process| process.recorder.servable(log)).unwrap_or(0);
        self.zone.disks[seat].store.archive(log, servable);
    }

    /// Returns how many entries were committed while the faults lasted.
    fn run(mut self) -> usize {
        let delivery = *[0.5, 0.9, 1.0].choose(&mut self.rng).unwrap();
        let fault_rate = *[0.02, 0.1, 0.3].choose(&mut self.rng).unwrap();
        for _ in 0..1_500 {
            self.jumble(delivery);
            if self.rng.random_bool(fault_rate) {
                self.fault();
            }
        }
        let committed = self.zone.committed.iter().map(Vec::len).sum();
        self.zone.cuts.clear();
        self.zone.disks.iter_mut().for_each(|disk| disk.fails_at = None);
        self.boot_the_stopped();
        let zone = &mut self.zone;
        zone.tuning = crate::Tuning::default();
        zone.load = Load { entries: 1, bytes: 20, replay: 10 };
        let goals: Vec<_> = zone.committed.iter().map(|log| log.len() as u64 + 50).collect();
        zone.run_until(5_000, |zone| {
            (0..SEATS).map(|seat| zone.recorder(seat)).all(|recorder| {
                let mut logs = goals.iter().enumerate();
                logs.all(|(log, goal)| {
                    recorder.vouches(log) && recorder.servable(log) > Some(*goal)
                })
            })
        });
        zone.recover();
        committed
    }
}

/// With and without claims for new boots. Returns the lesser count of entries.
fn run_seed(seed: u64) -> usize {
    Chaos::new(seed, false).run().min(Chaos::new(seed, true).run())
}

fn run_seeds(seeds: std::ops::Range<u64>) {
    let run = |seed| {
        std::panic::catch_unwind(|| run_seed(seed)).unwrap_or_else(|_| panic!("seed {seed} fails"))
    };
    let committed: usize = seeds.clone().into_par_iter().map(run).sum();
    println!("seeds {seeds:?} committed {committed} entries under faults");
    assert!(committed > 50 * seeds.count(), "the faults leave too little to check");
}

#[test]
fn no_fault_changes_or_loses_a_committed_entry_and_every_log_moves_again() {
    run_seeds(0..200);
}

/// In the first row a partial copy is longer than any log that is left, or a merge meets two lost
/// disks. In the second a recorder catches up in time only if both peers send. In the third a
/// partial copy has outgrown the log that it was to reach.
#[test]
fn a_zone_comes_through_the_storms_that_once_failed() {
    let rare = [29_518, 37_504, 61_450, 64_783, 75_147, 90_081, 102_928];
    let slow = [23_482, 30_578, 37_771, 55_956, 81_265, 91_836];
    let outgrown = [17_408, 25_684, 39_648, 100_222];
    for seed in rare.into_iter().chain(slow).chain(outgrown) {
        run_seed(seed);
    }
}

#[test]
#[ignore = "takes minutes"]
fn no_fault_changes_or_loses_a_committed_entry_in_100_000_more_storms() {
    (1..=8).for_each(|part| run_seeds(part * 12_500..(part + 1) * 12_500));
}
