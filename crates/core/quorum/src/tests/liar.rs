//! A zone in which one recorder computes wrongly, and keeps doing so (rules 24 to 27).
//!
//! The zone itself checks that no entry which is served, replayed or recovered differs from what was committed.

use super::rules::{Rule, removing};
use super::wires::{End, Wires};
use super::zone::{Message, NAME_BYTES, STEP, STEPS_PER_TRIGGER, Zone};
use crate::frames::{Promise, Status, decode};
use crate::message::{Answer, Stage};
use crate::{Epoch, Limits, Machine, RecorderPhase, Reply, SEATS};
use std::panic::{AssertUnwindSafe, catch_unwind};

#[derive(Clone, Copy)]
enum Lie {
    /// It changes what it shows to writers.
    Status(fn(&mut Status)),
    /// It changes what it answers its peers.
    Answer(fn(&mut Answer)),
    /// It misreads a bit of the last entry in each sample, after the cell's checksum has passed.
    Intake,
    /// A bit of the last entry flips in each cell that it reads back to a writer.
    ReadBack,
}

struct Trial {
    zone: Zone,
    liar: usize,
    lie: Lie,
}

impl Trial {
    fn run(&mut self, triggers: usize) {
        for _ in 0..triggers {
            (0..self.zone.controllers.len()).for_each(|place| self.zone.trigger(place));
            for _ in 0..STEPS_PER_TRIGGER {
                self.carry_cells();
                self.carry_messages();
                (0..SEATS).for_each(|seat| self.zone.step(seat));
                self.zone.now += STEP;
            }
            self.carry_cells();
        }
    }

    fn carry_cells(&mut self) {
        let Self { zone, liar, lie } = self;
        let links = Vec::from_iter(zone.wires.writers.iter().map(|it| &it.links[*liar]));
        for (at, (cell, wire)) in zone.cells.iter_mut().zip(&zone.wires.cells).enumerate() {
            let mut sample = cell.shown.clone();
            let is_flipped = match lie {
                Lie::Intake => links.iter().any(|it| it.entries.contains(&at)),
                Lie::ReadBack => links.iter().any(|it| it.read_back.contains(&at)),
                _ => false,
            };
            if is_flipped && sample.ends_with(&vec![0xff; zone.load.bytes - NAME_BYTES]) {
                let name = sample.len() - zone.load.bytes;
                sample[name] ^= 1;
                *sample.last_mut().unwrap() ^= 1;
            }
            if let Lie::Status(change) = lie
                && links.iter().any(|it| it.status == at)
                && let Some(mut status) = decode(&sample)
            {
                change(&mut status);
                sample = postcard::to_stdvec(&status).unwrap();
            }
            if !zone.cuts.contains(&(wire.from, wire.to)) {
                cell.deliver(&sample);
            }
        }
    }

    fn carry_messages(&mut self) {
        for mut message in std::mem::take(&mut self.zone.messages) {
            if message.seats()[0] == self.liar
                && let (Lie::Answer(change), Message::Reply(Reply { answer, .. })) =
                    (self.lie, &mut message)
            {
                change(answer);
            }
            let received = postcard::from_bytes(&postcard::to_stdvec(&message).unwrap());
            received.into_iter().for_each(|message| self.zone.deliver(message));
        }
    }

    /// Commits go on at nearly the full rate, and the sound disks hold only what a writer has written.
    fn assert_well(&mut self) {
        self.run(300);
        let before = self.zone.committed[0].len();
        self.run(100);
        assert!(self.zone.committed[0].len() >= before + 95, "the zone is held up");
        for seat in (0..SEATS).filter(|&seat| seat != self.liar) {
            assert!(
                self.zone.recorder(seat).servable(0) > Some(before as u64),
                "a sound recorder is held up"
            );
            let entries = self.zone.disks[seat].store.entries(0);
            assert!(entries.iter().all(|it| it.payload.ends_with(&[0xff])), "a copy is spoilt");
        }
    }
}

/// The liar's log is the best one at a controller's restart, and then it helps to fill an empty disk.
fn assert_survives(lie: Lie) {
    for (liar, wires) in
        (0..SEATS).flat_map(|it| [(it, Wires::new as fn(_, _, _) -> _), (it, Wires::with_standbys)])
    {
        let mut zone = Zone::wired(wires(1, 1, Limits::default()));
        (0..SEATS).for_each(|seat| zone.boot_recorder(seat));
        (0..zone.controllers.len()).for_each(|place| drop(zone.boot_controller(place)));
        zone.run(40);
        let (sound, mut trial) = ([1, 2].map(|it| (liar + it) % SEATS), Trial { zone, liar, lie });

        trial.zone.cuts = sound.map(|seat| (End::Writer(0), End::Recorder(seat))).into();
        trial.run(1);
        trial.zone.boot_controller(0);
        trial.run(1);
        trial.zone.cuts.clear();
        trial.assert_well();

        trial.zone.disks[sound[0]] = Default::default();
        trial.zone.boot_recorder(sound[0]);
        trial.assert_well();
    }
}

fn assert_survives_only_with(rule: Rule, lie: Lie) {
    assert_survives(lie);
    let outcome = removing(Some(rule), || catch_unwind(AssertUnwindSafe(|| assert_survives(lie))));
    assert!(outcome.is_err(), "{rule:?} is not needed");
}

#[test]
fn an_entry_that_a_recorder_misreads_is_never_adopted() {
    assert_survives_only_with(Rule::RunSeal, Lie::Intake);
}

#[test]
fn an_entry_that_has_changed_in_a_recorders_memory_is_not_copied_by_a_peer() {
    let spoil = |answer: &mut Answer| {
        let Answer::Fetch { suffixes, .. } = answer else { return };
        let entries = suffixes.iter_mut().flat_map(|it| &mut it.entries);
        entries.for_each(|entry| *entry.payload.last_mut().unwrap() ^= 1);
    };
    assert_survives_only_with(Rule::FetchedDigests, Lie::Answer(spoil));
}

#[test]
fn a_controller_starts_on_a_true_log_beside_a_recorder_that_reads_back_a_false_one() {
    assert_survives(Lie::ReadBack);
}

#[test]
fn a_recorder_whose_receipts_have_wild_lengths_or_digests_is_shunned() {
    assert_survives_only_with(Rule::Shunning, Lie::Status(|it| it.rank.length |= 1 << 40));
    assert_survives_only_with(Rule::Shunning, Lie::Status(|it| it.digest.0 ^= 1));
}

fn promise(status: &mut Status, counter: u64) {
    let epoch = Epoch { counter, ..status.promised() };
    let blank = Promise { epoch, era: [0; 8], replay_from: 0, settled: 0, gathered: 0 };
    status.promise = Some(Promise { epoch, ..status.promise.unwrap_or(blank) });
}

#[test]
fn a_recorder_that_outbids_every_epoch_is_shunned() {
    let outbid = |it: &mut Status| promise(it, it.promised().counter + 2);
    assert_survives_only_with(Rule::Shunning, Lie::Status(outbid));
}

#[test]
fn an_epoch_that_nobody_could_outbid_is_not_heard() {
    assert_survives(Lie::Status(|it| promise(it, u64::MAX)));
    assert_survives(Lie::Answer(|answer| match answer {
        Answer::EraStatus(status) => status.promised.counter = u64::MAX,
        Answer::Fetch { suffixes, .. } => {
            suffixes.iter_mut().for_each(|it| it.meta.promised.counter = u64::MAX);
            suffixes.iter_mut().for_each(|it| it.meta.epoch = it.meta.promised);
        }
        _ => {}
    }));
}

#[test]
fn a_controller_does_not_replay_from_a_wrong_place() {
    let shift = |status: &mut Status| status.promise.iter_mut().for_each(|it| it.replay_from += 1);
    assert_survives_only_with(Rule::Coherence, Lie::Status(shift));
}

#[test]
fn a_wild_era_closes_nobody() {
    let exaggerate = |answer: &mut Answer| {
        if let Answer::EraStatus(status) = answer
            && let Stage::Open { era } = &mut status.stage
        {
            era.counter += 1 << 30;
        }
    };
    assert_survives_only_with(Rule::Coherence, Lie::Answer(exaggerate));
}

#[test]
fn a_recorder_whose_memory_changes_while_it_waits_falls_silent() {
    let mut zone = Zone::running(1, 1);
    let recorder = &mut zone.processes[0].as_mut().unwrap().recorder;
    recorder.guard(|| ());
    assert!(!recorder.is_faulty());
    let before = recorder.checksum();
    *recorder = recorder.clone().on(Machine::default());
    recorder.expect_checksum(before);
    assert!(recorder.is_faulty() && recorder.phase() == RecorderPhase::Stopped);
    let (writes, committed) = (zone.writes.len(), zone.committed[0].len());
    zone.run(20);
    assert!(zone.writes[writes..].iter().all(|it| zone.wires.cells[it.0].from != End::Recorder(0)));
    assert_eq!(zone.committed[0].len(), committed + 20);
}
