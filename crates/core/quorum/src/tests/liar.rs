//! A zone in which one recorder computes wrongly, and keeps doing so (rules 24 to 28).
//!
//! The zone itself checks that no entry which is served, replayed or recovered differs from what was committed.

use super::rules::{Rule, removing};
use super::wires::{End, Wires};
use super::zone::{Message, NAME_BYTES, STEP, STEPS_PER_TRIGGER, Zone};
use crate::epoch::{EraTag, Starts};
use crate::era::report::Report;
use crate::frames::{Promise, Status, decode};
use crate::message::{Answer, EraStatus, Question, Stage};
use crate::{Epoch, Limits, Machine, RecorderPhase, Reply, Request, SEATS, Store};
use std::panic::{AssertUnwindSafe, catch_unwind};

#[derive(Clone, Copy)]
enum Lie {
    /// It changes what it shows to writers.
    Status(fn(&mut Status)),
    /// It changes what it answers its peers.
    Answer(fn(&mut Answer)),
    /// It changes what it answers to polls.
    Poll(fn(&mut EraStatus)),
    /// It changes what it reports for an audit.
    Report(fn(&mut Report)),
    /// It changes what it asks its peers.
    Question(fn(&mut Question)),
    /// It changes the start numbers in the cells that it shows its peers.
    Starts(fn(&mut Starts)),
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
            if let Lie::Starts(change) = lie
                && (wire.from == End::Recorder(*liar) && matches!(wire.to, End::Recorder(_)))
                && let Ok((mut head, rest)) = postcard::take_from_bytes::<(EraTag, Starts)>(&sample)
            {
                change(&mut head.1);
                sample = [&postcard::to_stdvec(&head).unwrap(), rest].concat();
            }
            if !zone.cuts.contains(&(wire.from, wire.to)) {
                cell.deliver(&sample);
            }
        }
    }

    fn carry_messages(&mut self) {
        for mut message in std::mem::take(&mut self.zone.messages) {
            let is_liars = message.seats()[0] == self.liar;
            match (self.lie, &mut message) {
                _ if !is_liars => {}
                (Lie::Answer(change), Message::Reply(Reply { answer, .. })) => change(answer),
                (
                    Lie::Poll(change),
                    Message::Reply(Reply { answer: Answer::EraStatus(it), .. }),
                ) => change(it),
                (Lie::Report(change), Message::Reply(Reply { answer: Answer::Report(it), .. })) => {
                    change(it)
                }
                (Lie::Question(change), Message::Request(Request { question, .. })) => {
                    change(question)
                }
                _ => {}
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

/// The liar's peers are sure of their disks, so they could do without it. One catches up, and then each
/// recorder asks for an audit.
fn assert_peers_serve(lie: Lie) {
    for liar in 0..SEATS {
        let mut trial = Trial { zone: Zone::running(1, 1), liar, lie };
        trial.assert_well();
        trial.zone.cuts = vec![(End::Writer(0), End::Recorder((liar + 1) % SEATS))];
        trial.run(20);
        trial.zone.cuts.clear();
        trial.assert_well();
        for seat in 0..SEATS {
            trial.zone.processes[seat].as_mut().unwrap().recorder.doubt();
            trial.assert_well();
        }
        let mut sound = (0..SEATS).filter(|&seat| seat != liar);
        assert!(sound.all(|it| trial.zone.disks[it].set_aside == 0), "a sound disk is set aside");
    }
}

fn assert_needs(rule: Rule, scenario: impl Fn()) {
    scenario();
    let outcome = removing(Some(rule), || catch_unwind(AssertUnwindSafe(&scenario)));
    assert!(outcome.is_err(), "{rule:?} is not needed");
}

fn assert_survives_only_with(rule: Rule, lie: Lie) {
    assert_needs(rule, || assert_survives(lie));
}

#[test]
fn a_recorder_that_always_knows_later_starts_of_both_peers_is_no_longer_heard() {
    fn raise(starts: &mut Starts) {
        starts.iter_mut().for_each(|it| *it += 1);
    }
    for lie in [Lie::Poll(|it| raise(&mut it.standing.disk.starts)), Lie::Starts(raise)] {
        assert_needs(Rule::Alarmist, || assert_peers_serve(lie));
    }
}

#[test]
fn a_recorder_that_always_quotes_its_peers_clocks_from_the_future_is_no_longer_heard() {
    let lie = Lie::Poll(|it| it.your_clock += 1_000 * STEP);
    assert_needs(Rule::Alarmist, || assert_peers_serve(lie));
}

fn claim_later_era(status: &mut EraStatus) {
    if let Stage::Open { era } = &mut status.stage {
        era.counter += 1 << 20;
        status.promised.counter += 1 << 20;
    }
}

#[test]
fn a_recorder_that_always_claims_a_later_era_is_no_longer_heard() {
    assert_needs(Rule::Alarmist, || assert_peers_serve(Lie::Poll(claim_later_era)));
}

#[test]
fn two_closed_recorders_open_an_era_although_the_third_sees_no_need() {
    let lie = Lie::Poll(|it| {
        claim_later_era(it);
        it.is_content = true;
    });
    assert_needs(Rule::TwoNeedAnOpener, || assert_peers_serve(lie));
}

#[test]
#[ignore = "expected to fail: journal/bugs/n-faulty-recorder-holds-up-an-era.md"]
fn an_era_opens_beside_a_recorder_that_reports_a_longer_log_than_it_has() {
    assert_peers_serve(Lie::Report(|it| it.logs[0].meta.length += 1 << 20));
}

#[test]
fn a_report_whose_numbers_cannot_be_true_neither_crashes_nor_fails_an_audit() {
    let lies: [fn(&mut Report); 3] =
        [|it| it.seat ^= 4, |it| it.logs.clear(), |it| it.logs[0].meta.settled += 1 << 20];
    for lie in lies {
        assert_needs(Rule::Coherence, || assert_peers_serve(Lie::Report(lie)));
    }
}

#[test]
fn a_recorder_catches_up_from_its_other_peer_if_one_withholds_its_entries() {
    let lie = Lie::Answer(|answer| {
        let Answer::Fetch { suffixes, .. } = answer else { return };
        suffixes.iter_mut().for_each(|it| it.entries.clear());
    });
    assert_needs(Rule::Withheld, || assert_peers_serve(lie));
}

const SHORT_BASE: Lie = Lie::Question(|question| {
    let Question::Mark { opening, .. } = question else { return };
    opening.bases[0].log.length /= 2;
});

#[test]
fn an_opener_that_gets_a_base_wrong_has_no_audited_disk_set_aside() {
    assert_needs(Rule::CoveredDisk, || {
        let mut trial = Trial { zone: Zone::running(1, 1), liar: 0, lie: SHORT_BASE };
        trial.assert_well();
        trial.zone.processes[0].as_mut().unwrap().recorder.doubt();
        trial.run(100);
        assert!(trial.zone.disks.iter().all(|it| it.set_aside == 0));
        trial.zone.processes[0] = None;
        trial.assert_well();
    });
}

#[test]
fn an_era_opens_beside_an_opener_that_always_gets_a_base_wrong() {
    assert_needs(Rule::DisownedOpener, || assert_peers_serve(SHORT_BASE));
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
    let blank =
        Promise { epoch, era: [0; 8], replay_from: 0, settled: 0, gathered: 0, silent_ms: 0 };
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
    assert_survives(Lie::Answer(exaggerate));
    assert_needs(Rule::Coherence, || {
        let mut trial = Trial { zone: Zone::running(1, 1), liar: 0, lie: Lie::Answer(exaggerate) };
        let era = trial.zone.recorder(1).era();
        for _ in 0..100 {
            trial.run(1);
            assert_eq!([1, 2].map(|seat| trial.zone.recorder(seat).era()), [era; 2]);
        }
    });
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

#[test]
fn a_recorder_whose_log_changes_at_rest_stores_and_shows_nothing_of_that() {
    // The log is busy, or shares its echo with one that is, or the whole zone is idle.
    for idle in [&[][..], &[1], &[0, 1]] {
        let mut zone = Zone::running(2, 1);
        idle.iter().for_each(|&log| zone.controllers[log] = None);
        zone.run(10);
        let (writes, stored) = (zone.writes.len(), zone.disks[0].store.meta(1));
        zone.processes[0].as_mut().unwrap().recorder.flip_promise(1);
        zone.run(3);
        assert!(zone.recorder(0).is_faulty() && zone.recorder(0).servable(1).is_none());
        assert_eq!(zone.disks[0].store.meta(1), stored);
        let mut cells = zone.writes[writes..].iter().map(|it| zone.wires.cells[it.0]);
        assert!(cells.all(|it| it.from != End::Recorder(0) || it.to == End::Writer(0)));
    }
}
