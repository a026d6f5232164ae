use super::rules::{Rule, removing};
use super::wires::End;
use super::zone::{Load, Zone};
use crate::{Event, Limits, MAX_ENTRY, SEATS, WriterPhase};
use port::Port;

fn triggers_to_restart(zone: &mut Zone) -> usize {
    zone.boot_controller(0);
    zone.run_until(100, |zone| zone.writer(0).phase() == WriterPhase::Running)
}

/// A log whose replay is 40 entries of the largest size.
fn with_long_replay(run_cells: usize) -> Zone {
    let mut zone = Zone::running(1, run_cells);
    zone.load = Load { entries: 1, bytes: MAX_ENTRY, replay: 2 };
    zone.run(2);
    zone.load.replay = 100;
    zone.run(38);
    zone.load.entries = 0;
    zone.run(2);
    zone
}

#[test]
fn a_restart_takes_two_triggers_if_the_replay_fits_the_read_back_cells() {
    let mut zone = with_long_replay(40);
    assert_eq!(triggers_to_restart(&mut zone), 2);
    assert_eq!(zone.writer(0).replay().count(), 40);
}

#[test]
fn each_further_round_of_read_back_takes_one_trigger() {
    assert_eq!(triggers_to_restart(&mut with_long_replay(10)), 5);
}

#[test]
fn a_restart_takes_no_longer_with_a_recorder_down() {
    for seat in 0..SEATS {
        let mut zone = Zone::running(1, 1);
        zone.processes[seat] = None;
        assert_eq!(triggers_to_restart(&mut zone), 2);
    }
}

#[test]
fn an_entry_commits_in_one_trigger_even_as_a_recorder_dies() {
    for seat in 0..SEATS {
        let mut zone = Zone::running(1, 1);
        zone.processes[seat] = None;
        for _ in 0..1_100 {
            zone.run(1);
            assert_eq!(zone.writer(0).committed() + 1, zone.writer(0).len());
        }
    }
}

#[test]
fn with_one_recorder_nothing_commits_and_the_tail_fills() {
    let mut zone = Zone::running(1, 1);
    zone.run(1);
    let committed = zone.writer(0).len();
    (zone.processes[0], zone.processes[1]) = (None, None);
    zone.load.entries = 100;
    zone.run(20);
    let writer = zone.writer(0);
    assert_eq!((writer.committed(), writer.room()), (committed, 0));
    assert_eq!(writer.len() - committed, Limits::default().tail_entries as u64);
}

#[test]
fn a_start_goes_on_without_the_only_recorder_that_holds_the_adopted_log() {
    let mut zone = Zone::running(1, 1);
    zone.cuts = [1, 2].map(|seat| (End::Writer(0), End::Recorder(seat))).to_vec();
    zone.cuts.extend([1, 2].map(|seat| (End::Recorder(0), End::Recorder(seat))));
    let committed = zone.writer(0).len();
    zone.load = Load { entries: 1, bytes: MAX_ENTRY, replay: 100 };
    zone.run(10);
    zone.cuts.drain(..2);
    zone.load.entries = 0;
    zone.boot_controller(0);
    zone.run(3);
    assert_eq!(zone.writer(0).phase(), WriterPhase::Reading);
    zone.processes[0] = None;
    zone.run_until(20, |zone| zone.writer(0).phase() == WriterPhase::Running);
    assert_eq!(zone.writer(0).len(), committed);
}

#[test]
fn a_boot_that_wakes_after_its_successor_started_is_told_so_and_commits_nothing() {
    let mut zone = Zone::running(1, 1);
    let mut old = zone.boot_controller(0).unwrap();
    zone.run(5);
    zone.trigger_boot(&mut old);
    assert_eq!(old.events, [Event::Started, Event::Superseded]);
    assert_eq!((old.writer.room(), old.writer.committed()), (0, 0));
    assert!(old.writer.epoch() > zone.writer(0).epoch());
}

/// A writer goes back to its memory of so many `triggers` after its boot, and has to commit more.
fn goes_on_after_a_rollback_to(triggers: usize) {
    let mut zone = Zone::running(1, 1);
    zone.load.replay = u64::MAX;
    zone.boot_controller(0);
    zone.run(triggers);
    let image = zone.writer(0).clone();
    zone.run(10);
    let goal = zone.writer(0).len() + 5;
    zone.controllers[0].as_mut().unwrap().writer = image;
    zone.run(30);
    assert!(zone.writer(0).committed() > goal, "it is stuck");
}

#[test]
fn a_writer_that_is_rolled_back_in_any_phase_starts_again() {
    (0..6).for_each(goes_on_after_a_rollback_to);
}

#[test]
#[should_panic(expected = "has changed")]
fn a_writer_that_ran_on_after_a_rollback_would_take_old_receipts_for_its_new_entries() {
    removing(Some(Rule::WriterImage), || goes_on_after_a_rollback_to(5));
}

#[test]
#[should_panic(expected = "it is stuck")]
fn a_writer_that_ran_on_after_a_rollback_would_wait_for_promises_that_it_has_had() {
    removing(Some(Rule::WriterImage), || goes_on_after_a_rollback_to(1));
}

#[test]
#[should_panic(expected = "replays from 0")]
fn a_replay_may_not_begin_earlier_than_the_last() {
    Zone::running(1, 1).writer(0).clone().append(b"", 0);
}

/// Shows nothing, and gives each cell's latest sample without a copy.
struct Sampler<'a>(&'a [super::zone::Cell]);

impl Port for Sampler<'_> {
    fn changed(&self, _: usize) -> bool {
        true
    }

    fn sample(&mut self, cell: usize) -> Option<&[u8]> {
        Some(&self.0[cell].shown)
    }

    fn show(&mut self, _: usize, _: &[u8]) {}
}

#[test]
fn a_running_writer_allocates_nothing_even_with_its_tail_full() {
    let mut zone = Zone::running(1, 4);
    zone.processes[2] = None;
    zone.load.entries = 0;
    for trigger in 0..2_000 {
        let writer = &mut zone.controllers[0].as_mut().unwrap().writer;
        let payload = &[1; MAX_ENTRY][..if trigger < 1_200 { 10 } else { MAX_ENTRY }];
        let allocations = allocation_counter::measure(|| {
            writer.sample(&mut Sampler(&zone.cells));
            writer.append(payload, writer.len());
            writer.show(&mut Sampler(&zone.cells));
        });
        assert_eq!(allocations.count_total, 0, "at trigger {trigger}");
        zone.run(1);
    }
}

/// Gives every cell's latest sample, unless that is damaged, with one annex.
struct Annotated<'a> {
    cells: &'a [super::zone::Cell],
    is_damaged: bool,
    annex: [u8; 8],
}

impl Port for Annotated<'_> {
    fn changed(&self, _: usize) -> bool {
        true
    }

    fn sample(&mut self, cell: usize) -> Option<&[u8]> {
        (!self.is_damaged).then_some(&self.cells[cell].shown)
    }

    fn sample_with_annex(&mut self, cell: usize) -> (Option<&[u8]>, &[u8]) {
        ((!self.is_damaged).then_some(&self.cells[cell].shown), &self.annex)
    }

    fn show(&mut self, _: usize, _: &[u8]) {}
}

#[test]
fn a_status_that_is_rejected_gives_the_last_clock_no_later_arrival() {
    let mut zone = Zone::running(1, 1);
    zone.clock = Some(500);
    zone.run(2);
    let mut writer = zone.writer(0).clone();
    for (is_damaged, annex) in [(false, [1; 8]), (true, [2; 8])] {
        writer.sample(&mut Annotated { cells: &zone.cells, is_damaged, annex });
        assert_eq!(writer.clocks(), [Some((500, Some([1; 8]))); SEATS]);
    }
}
