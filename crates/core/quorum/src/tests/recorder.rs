use super::disk::Disk;
use super::rules::{Rule, removing};
use super::wires::End;
use super::zone::{Load, Message, Zone};
use crate::message::{Answer, Question};
use crate::{DiskFault, RecorderPhase, SEATS};

fn has_caught_up(zone: &Zone, seat: usize) -> bool {
    let mut logs = zone.committed.iter().enumerate();
    logs.all(|(log, entries)| zone.recorder(seat).servable(log) >= Some(entries.len() as u64))
}

/// Runs until each log has grown by `entries`, and then leaves the logs idle.
fn fill(zone: &mut Zone, entries: usize) {
    zone.load = Load { entries: 100, bytes: 20, replay: 10 };
    zone.run(entries / 100);
    zone.load.entries = 0;
    zone.run(3);
}

#[test]
fn an_idle_zone_writes_no_disk_or_cell_and_only_polls() {
    let mut zone = Zone::running(70, 2);
    fill(&mut zone, 0);
    let activity = |zone: &Zone| (zone.writes.len(), zone.disks.each_ref().map(|d| d.commits));
    let before = activity(&zone);
    zone.run(100);
    assert_eq!(activity(&zone), before);
    assert!((0..SEATS).all(|seat| has_caught_up(&zone, seat)));
    assert!(zone.messages.iter().all(|message| match message {
        Message::Request(request) => request.question == Question::Poll,
        Message::Reply(reply) => matches!(reply.answer, Answer::EraStatus(_)),
    }));
}

#[test]
fn all_logs_share_one_commit_and_a_healthy_zone_reads_nothing() {
    let mut zone = Zone::running(70, 2);
    let (commits, read) = (zone.disks[0].commits, zone.disks[0].entries_read);
    zone.run(50);
    assert_eq!((zone.disks[0].commits - commits, zone.disks[0].entries_read), (50, read));
}

#[test]
fn a_recorder_that_was_down_gets_only_what_it_missed() {
    let mut zone = Zone::running(2, 4);
    fill(&mut zone, 5_000);
    zone.processes[0] = None;
    zone.boot_controller(1);
    zone.run(3);
    fill(&mut zone, 3_000);
    zone.disks[0].entries_written = 0;
    zone.boot_recorder(0);
    zone.run_until(10, |zone| has_caught_up(zone, 0));
    // Under the new epoch, the entries of its last commit come again.
    assert!((6_000..=6_100).contains(&zone.disks[0].entries_written));
}

#[test]
fn an_empty_disk_is_filled_in_bounded_commits_while_the_logs_go_on() {
    let mut zone = Zone::running(2, 4);
    zone.tuning.reply_bytes = 10_000;
    fill(&mut zone, 20_000);
    for seat in 0..SEATS {
        zone.boot_recorder(seat);
    }
    zone.run(5);
    zone.load.entries = 1;
    zone.disks[0] = Disk::default();
    zone.boot_recorder(0);
    zone.run(20);
    assert!(matches!(zone.recorder(0).phase(), RecorderPhase::Merging { entries: 1.. }));
    assert_eq!(zone.recorder(0).servable(0), None);
    zone.boot_recorder(0);
    zone.run_until(200, |zone| {
        assert_eq!(zone.writer(0).committed() + 1, zone.writer(0).len());
        zone.is_serving(0) && has_caught_up(zone, 0)
    });
    let entries: usize = zone.committed.iter().map(Vec::len).sum();
    assert!(zone.disks[0].largest_batch <= 400, "{}", zone.disks[0].largest_batch);
    assert_eq!(zone.disks[0].entries_written, entries, "a restart must not repeat the copy");
}

#[test]
fn both_peers_share_the_filling_of_an_empty_disk() {
    let mut zone = Zone::running(8, 4);
    fill(&mut zone, 20_000);
    zone.disks.iter_mut().for_each(|disk| disk.entries_read = 0);
    zone.disks[0] = Disk::default();
    zone.boot_recorder(0);
    zone.run_until(100, |zone| zone.is_serving(0));
    let entries: usize = zone.committed.iter().map(Vec::len).sum();
    let read = [1, 2].map(|seat| zone.disks[seat].entries_read);
    // A reply has about 5,000 entries, and reads one more for the digest before them.
    assert!((entries..entries + 200).contains(&(read[0] + read[1])), "{read:?}");
    assert!(read[0].min(read[1]) > entries / 3, "{read:?}");
}

#[test]
fn a_recorder_cut_off_from_a_controller_follows_its_peers() {
    let mut zone = Zone::running(1, 1);
    zone.cuts.push((End::Writer(0), End::Recorder(0)));
    zone.run(100);
    assert!(zone.recorder(0).servable(0).unwrap() + 2 >= zone.writer(0).len());
}

#[test]
fn a_recorder_cut_off_from_its_peers_still_serves() {
    let mut zone = Zone::running(1, 1);
    zone.cuts = [1, 2].map(|seat| (End::Recorder(seat), End::Recorder(0))).to_vec();
    zone.run(10);
    assert_eq!(zone.recorder(0).servable(0), Some(zone.writer(0).committed()));
}

#[test]
fn a_recorder_that_is_only_behind_needs_just_one_peer() {
    let mut zone = Zone::running(1, 4);
    let paused = zone.processes[0].take();
    fill(&mut zone, 5_000);
    (zone.processes[0], zone.processes[1]) = (paused, None);
    zone.load.entries = 1;
    let length = zone.writer(0).len();
    zone.run_until(40, |zone| zone.writer(0).committed() > length);
}

#[test]
fn a_cold_start_reads_only_the_replay_however_long_the_run() {
    let mut zone = Zone::running(1, 4);
    fill(&mut zone, 50_000);
    for seat in 0..SEATS {
        zone.disks[seat].entries_read = 0;
        zone.boot_recorder(seat);
    }
    zone.boot_controller(0);
    assert!(zone.run_until(10, |zone| zone.writer(0).room() > 0) <= 5);
    // The last commit had 100 entries, whose mark is not stored.
    assert!(zone.disks.iter().all(|disk| disk.entries_read < 100 + 30));
}

#[test]
fn after_every_recorder_restarts_all_is_served_again_with_no_controller() {
    let mut zone = Zone::running(3, 1);
    zone.controllers.fill_with(|| None);
    zone.disks[1] = Disk::default();
    zone.cells.fill(Default::default());
    (0..SEATS).for_each(|seat| zone.boot_recorder(seat));
    zone.run(5);
    for seat in 0..SEATS {
        assert!(has_caught_up(&zone, seat) && (0..3).all(|log| zone.recorder(seat).vouches(log)));
    }
}

#[test]
fn a_controller_that_dies_as_it_starts_leaves_all_served() {
    let mut zone = Zone::running(1, 1);
    zone.boot_controller(0);
    zone.run(1);
    zone.controllers[0] = None;
    (0..SEATS).for_each(|seat| zone.boot_recorder(seat));
    zone.run(5);
    assert!((0..SEATS).all(|seat| has_caught_up(&zone, seat) && zone.recorder(seat).vouches(0)));
}

/// One recorder alone has the last entry when the next boot gets its promises, and dies.
fn counts_after_a_start_that_never_ends() -> bool {
    let mut zone = Zone::running(1, 1);
    zone.cuts = vec![(End::Writer(0), End::Recorder(1)), (End::Writer(0), End::Recorder(2))];
    zone.run(1);
    zone.boot_controller(0);
    zone.cuts.clear();
    zone.run(1);
    zone.controllers[0] = None;
    for seat in 0..SEATS {
        zone.boot_recorder(seat);
        zone.run_until(10, |zone| zone.is_serving(seat));
    }
    zone.run(250);
    let counts = (0..SEATS).all(|seat| zone.recorder(seat).vouches(0));
    let served = zone.committed[0].len() as u64;
    zone.boot_controller(0);
    zone.run_until(10, |zone| zone.writer(0).committed() > served);
    counts
}

#[test]
fn rule_21_recorders_that_restart_in_turn_count_a_log_whose_writer_has_died_in_its_start() {
    assert!(counts_after_a_start_that_never_ends());
    assert!(!removing(Some(Rule::Caretaker), counts_after_a_start_that_never_ends));
}

#[test]
fn a_recorder_cannot_start_while_a_peer_is_down_and_says_which() {
    let mut zone = Zone::running(1, 1);
    zone.processes[2] = None;
    zone.boot_recorder(0);
    zone.run(50);
    assert_eq!(zone.recorder(0).phase(), RecorderPhase::Waiting { seats: vec![2] });
    zone.disks[2] = Disk::default();
    zone.boot_recorder(2);
    zone.run_until(10, |zone| zone.is_serving(0) && zone.is_serving(2));
}

#[test]
fn a_zone_with_two_lost_disks_refuses_to_start_until_one_is_back() {
    let mut zone = Zone::running(1, 1);
    let disk = std::mem::take(&mut zone.disks[0]);
    zone.disks[1] = Disk::default();
    (0..2).for_each(|seat| zone.boot_recorder(seat));
    zone.run(50);
    assert_eq!(zone.recorder(0).phase(), RecorderPhase::Refused { whole: vec![2] });
    assert_eq!((zone.disks[0].commits, zone.disks[1].commits), (0, 0));
    zone.disks[0] = disk;
    zone.boot_recorder(0);
    zone.run_until(20, |zone| (0..SEATS).all(|seat| has_caught_up(zone, seat)));
}

#[test]
fn a_failed_commit_stops_the_recorder_before_it_shows_anything() {
    for fault in [DiskFault::Lost, DiskFault::Stored] {
        let mut zone = Zone::running(1, 1);
        zone.disks[0].fails_at = Some((zone.disks[0].commits, fault));
        zone.writes.clear();
        zone.run(5);
        assert_eq!(zone.recorder(0).phase(), RecorderPhase::Stopped);
        assert_eq!(zone.recorder(0).servable(0), None);
        let writers = zone.writes.iter().map(|(cell, _)| zone.wires.cells[*cell].from);
        assert!(!Vec::from_iter(writers).contains(&End::Recorder(0)));
    }
}

#[test]
fn a_start_that_finds_a_peer_on_an_old_disk_serves_nothing_until_all_is_back() {
    let mut zone = Zone::running(1, 1);
    fill(&mut zone, 0);
    let old = zone.disks[1].clone();
    zone.processes[0] = None;
    fill(&mut zone, 100);
    let (saved, era) = (zone.recorder(1).servable(0), zone.recorder(1).era());
    zone.controllers[0] = None;
    zone.cells.fill(Default::default());
    zone.disks[1] = old;
    (0..2).for_each(|seat| zone.boot_recorder(seat));
    zone.run_until(100, |zone| zone.is_serving(0));
    assert!(zone.recorder(0).servable(0) == saved && zone.recorder(0).era() > era);
}

#[test]
fn recorders_that_restart_one_at_a_time_keep_their_era_and_cost_no_trigger() {
    let mut zone = Zone::running(2, 2);
    let (era, epoch) = (zone.recorder(0).era(), zone.writer(0).epoch());
    for seat in [0, 1, 2, 2, 1, 0] {
        zone.boot_recorder(seat);
        zone.run_until(10, |zone| {
            assert_eq!(zone.writer(0).committed() + 1, zone.writer(0).len());
            zone.is_serving(seat)
        });
    }
    zone.run(100);
    assert!((0..SEATS).all(|seat| zone.recorder(seat).era() == era));
    assert_eq!(zone.writer(0).epoch(), epoch);
}

#[test]
fn disks_from_before_every_era_that_is_remembered_outweigh_nothing() {
    let mut zone = Zone::running(1, 1);
    let old = zone.disks.clone();
    for _ in 0..270 {
        (0..SEATS).for_each(|seat| zone.boot_recorder(seat));
        zone.run(12);
    }
    zone.disks[..2].clone_from_slice(&old[..2]);
    (0..SEATS).for_each(|seat| zone.boot_recorder(seat));
    let goal = zone.committed[0].len() as u64 + 10;
    zone.run_until(200, |zone| (0..SEATS).all(|seat| zone.recorder(seat).servable(0) > Some(goal)));
    assert_eq!(zone.disks.each_ref().map(|disk| disk.set_aside), [0; SEATS]);
    zone.disks[2] = Disk::default();
    zone.boot_recorder(2);
    zone.run_until(20, |zone| zone.is_serving(2));
}

#[test]
fn a_recorder_skips_to_its_peers_first_entries_once_it_has_their_archive_and_counts_when_that_is_complete()
 {
    let mut zone = Zone::running(2, 4);
    zone.processes[0] = None;
    fill(&mut zone, 5_000);
    for (seat, log) in [(1, 0), (1, 1), (2, 0), (2, 1)] {
        let servable = zone.recorder(seat).servable(log).unwrap();
        zone.disks[seat].store.archive(log, servable);
    }
    (zone.disks[0].entries_written, zone.disks[0].is_incomplete) = (0, true);
    zone.boot_recorder(0);
    zone.run(20);
    assert!((1..250).contains(&zone.disks[0].entries_written) && !zone.is_serving(0));
    zone.disks[0].is_incomplete = false;
    zone.run_until(2, |zone| has_caught_up(zone, 0));
}

#[test]
fn echoes_are_rare_unless_a_client_waits_and_a_last_entry_is_settled_either_way() {
    for (is_awaited, expected) in [(false, 8), (true, 40)] {
        let mut zone = Zone::running(1, 1);
        zone.processes.iter_mut().flatten().for_each(|it| it.recorder.set_awaited(is_awaited));
        zone.writes.clear();
        // An entry comes at every step.
        for _ in 0..40 {
            zone.trigger(0);
            zone.refresh(|| true);
            (0..SEATS).for_each(|seat| zone.step(seat));
            zone.now += super::zone::STEP;
        }
        let echo = zone.wires.recorders[0].peers[0].outgoing.start;
        assert_eq!(zone.writes.iter().filter(|it| it.0 == echo).count(), expected);
        let length = zone.writer(0).len();
        zone.controllers[0] = None;
        zone.run(1);
        assert!((0..SEATS).all(|seat| zone.recorder(seat).servable(0) == Some(length)));
    }
}
