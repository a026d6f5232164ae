//! Who leads a log that has a standby.

use super::wires::{End, Wires};
use super::zone::Zone;
use crate::{Event, Limits, Note, SEATS, WriterPhase};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub const HOME: usize = 0;
pub const STANDBY: usize = 1;

pub fn running() -> Zone {
    let mut zone = Zone::wired(Wires::with_standbys(1, 1, Limits::default()));
    (0..SEATS).for_each(|seat| zone.boot_recorder(seat));
    [STANDBY, HOME].into_iter().for_each(|writer| drop(zone.boot_controller(writer)));
    zone.run(20);
    assert!(leads(&zone, HOME) && zone.writer(STANDBY).stands_by());
    zone
}

pub fn leads(zone: &Zone, writer: usize) -> bool {
    zone.controllers[writer].as_ref().is_some_and(|it| it.writer.phase() == WriterPhase::Running)
}

pub fn events(zone: &Zone, writer: usize) -> &[Event] {
    &zone.controllers[writer].as_ref().unwrap().events
}

#[test]
fn a_leader_that_is_idle_misses_a_trigger_or_has_lost_one_recorder_stays() {
    let mut zone = running();
    zone.load.entries = 0;
    zone.run(600);
    let home = zone.controllers[HOME].take();
    zone.run(1);
    zone.controllers[HOME] = home;
    zone.cuts = vec![(End::Writer(HOME), End::Recorder(1))];
    zone.run(100);
    zone.cuts.clear();
    zone.processes[2] = None;
    zone.run(100);
    assert_eq!((events(&zone, HOME), events(&zone, STANDBY)), (&[Event::Started][..], &[][..]));
}

#[test]
fn a_beat_that_arrives_in_the_middle_of_a_recorders_step_is_heard() {
    let mut zone = running();
    zone.entries_are_late = true;
    zone.run(50);
    assert_eq!(events(&zone, STANDBY), []);
}

#[test]
fn a_standby_costs_no_cell_while_it_waits() {
    let mut zone = running();
    zone.writes.clear();
    zone.run(50);
    let ends = |&(cell, _): &(usize, _)| [zone.wires.cells[cell].from, zone.wires.cells[cell].to];
    assert!(zone.writes.iter().flat_map(ends).all(|end| end != End::Writer(STANDBY)));
}

#[test]
fn a_standby_takes_over_at_its_third_trigger_also_if_a_recorder_dies_with_the_leader() {
    for dead in [None, Some(0), Some(1), Some(2)] {
        let mut zone = running();
        zone.controllers[HOME] = None;
        dead.into_iter().for_each(|seat| zone.processes[seat] = None);
        assert_eq!(zone.run_until(100, |zone| leads(zone, STANDBY)), 3);
    }
}

#[test]
fn a_leader_that_wakes_or_restarts_stands_by_and_can_take_over_in_turn() {
    for restarts in [false, true] {
        let mut zone = running();
        let home = zone.controllers[HOME].take();
        zone.run(100);
        zone.controllers[HOME] = home;
        if restarts {
            zone.boot_controller(HOME);
        }
        zone.run(100);
        assert!(zone.writer(HOME).stands_by());
        assert_eq!(events(&zone, STANDBY), [Event::Started]);
        zone.controllers[STANDBY] = None;
        assert_eq!(zone.run_until(100, |zone| leads(zone, HOME)), 3);
    }
}

#[test]
fn a_recorder_that_starts_beside_a_returning_home_leaves_the_standby_in_the_lead() {
    let mut zone = running();
    zone.controllers[HOME] = None;
    zone.run(100);
    zone.boot_controller(HOME);
    zone.run(5);
    zone.boot_recorder(0);
    zone.run(50);
    assert_eq!(events(&zone, STANDBY), [Event::Started]);
}

#[test]
fn a_leader_that_cannot_hear_two_recorders_is_replaced() {
    let mut zone = running();
    zone.cuts = [0, 2].map(|seat| (End::Recorder(seat), End::Writer(HOME))).to_vec();
    zone.run_until(20, |zone| leads(zone, STANDBY));
    zone.run(200);
    assert_eq!(events(&zone, STANDBY), [Event::Started]);
}

#[test]
fn a_dead_or_deaf_standby_is_not_elected_and_one_that_fails_as_it_is_gives_way_again() {
    for (is_dead, has_echoed) in [(true, false), (false, false), (true, true), (false, true)] {
        let mut zone = running();
        zone.controllers[HOME].as_mut().unwrap().writer.resign();
        zone.run(if has_echoed { 2 } else { 0 });
        zone.cuts = [0, 1, 2].map(|seat| (End::Recorder(seat), End::Writer(STANDBY))).to_vec();
        zone.controllers[STANDBY].take_if(|_| is_dead);
        zone.run(200);
        let lives = [Event::Started, Event::Superseded, Event::Started];
        assert_eq!(events(&zone, HOME), &lives[..if has_echoed { 3 } else { 1 }]);
    }
}

fn pause(zone: &mut Zone, writer: usize, triggers: usize) {
    let paused = zone.controllers[writer].take();
    zone.run(triggers);
    zone.controllers[writer] = paused;
}

#[test]
fn a_pause_costs_only_its_length_once_the_standby_has_died() {
    // A recorder that cannot hear the leader has had an echo, long ago.
    for is_cut in [false, true] {
        let mut zone = running();
        zone.cuts.extend(is_cut.then_some((End::Writer(HOME), End::Recorder(1))));
        zone.run(20);
        zone.controllers[STANDBY] = None;
        zone.run(1_500);
        [4, 50].into_iter().for_each(|triggers| pause(&mut zone, HOME, triggers));
        zone.run(20);
        assert_eq!(events(&zone, HOME), [Event::Started]);
    }
}

#[test]
fn a_leader_that_restarts_and_stops_at_any_trigger_of_its_start_is_replaced() {
    for triggers in 0..4 {
        let mut zone = running();
        // Its last entries arrive together with its next boot's request.
        zone.trigger(HOME);
        zone.boot_controller(HOME);
        zone.trigger(HOME);
        zone.run(triggers);
        zone.controllers[HOME] = None;
        zone.run_until(16, |zone| leads(zone, STANDBY));
    }
}

#[test]
fn a_standby_that_starts_long_after_the_leader_has_died_takes_over_at_once() {
    let mut zone = running();
    zone.controllers.fill_with(|| None);
    zone.run(500);
    zone.boot_controller(STANDBY);
    assert_eq!(zone.run_until(100, |zone| leads(zone, STANDBY)), 2);
}

#[test]
fn a_leader_that_has_stalled_before_may_stall_for_longer_but_not_for_ever() {
    for (mut zone, standby) in [(two_logs(), 2), (running(), STANDBY)] {
        for triggers in [1, 3, 5] {
            pause(&mut zone, HOME, triggers);
            zone.run(100);
        }
        assert_eq!(events(&zone, HOME), [Event::Started]);
        zone.controllers[HOME] = None;
        assert_eq!(zone.run_until(100, |zone| leads(zone, standby)), 7);
    }
}

fn two_logs() -> Zone {
    let mut zone = Zone::wired(Wires::with_standbys(2, 1, Limits::default()));
    (0..SEATS).for_each(|seat| zone.boot_recorder(seat));
    (0..4).rev().for_each(|writer| drop(zone.boot_controller(writer)));
    zone.run(50);
    zone
}

#[test]
fn where_another_leader_of_its_host_is_late_a_leaders_first_long_stall_costs_no_takeover() {
    let mut zone = two_logs();
    for triggers in [1, 2] {
        pause(&mut zone, 1, triggers);
        zone.run(50);
    }
    pause(&mut zone, 0, 5);
    zone.run(20);
    assert_eq!([0, 2].map(|writer| events(&zone, writer).len()), [1, 0]);
}

/// Nothing passes from the first of each pair to the second for a while.
fn hold_up(zone: &mut Zone, cuts: &[(End, End)], triggers: usize) {
    zone.cuts = cuts.to_vec();
    zone.run(triggers);
    zone.cuts.clear();
    zone.run(20);
}

#[test]
fn a_recorder_that_is_often_late_itself_slows_no_takeover() {
    let mut zone = running();
    hold_up(&mut zone, &[(End::Writer(HOME), End::Recorder(1))], 6);
    (zone.controllers[HOME], zone.processes[0]) = (None, None);
    assert_eq!(zone.run_until(100, |zone| leads(zone, STANDBY)), 3);
}

#[test]
fn a_leader_that_gets_no_datagram_stays_for_100_ms_and_is_replaced_within_180() {
    let (mut zone, deaf) =
        (running(), [0, 1, 2].map(|seat| (End::Recorder(seat), End::Writer(HOME))));
    hold_up(&mut zone, &deaf, 5);
    assert_eq!(events(&zone, STANDBY), []);
    zone.cuts = deaf.to_vec();
    zone.run_until(9, |zone| leads(zone, STANDBY));
}

#[test]
fn no_stall_of_the_standby_or_of_recorders_moves_the_lead() {
    for (stalled, triggers) in
        (1..3).flat_map(|it| [5, 8, 11, 14, 30].map(|triggers| (it, triggers)))
    {
        let mut zone = running();
        pause(&mut zone, STANDBY, triggers);
        let paused = Vec::from_iter(zone.processes[..stalled].iter_mut().map(Option::take));
        zone.run(triggers);
        zone.processes.iter_mut().zip(paused).for_each(|(process, paused)| *process = paused);
        zone.run(20);
        let ends =
            [HOME, STANDBY].map(End::Writer).into_iter().chain((0..SEATS).map(End::Recorder));
        let mute = ends.flat_map(|to| (0..stalled).map(move |seat| (End::Recorder(seat), to)));
        hold_up(&mut zone, &Vec::from_iter(mute), triggers);
        assert_eq!(events(&zone, STANDBY), [], "{stalled} recorders, for {triggers} triggers");
    }
}

#[test]
fn a_recorder_that_cannot_hear_its_peers_lets_no_instance_outbid_the_other() {
    for (seat, triggers) in (0..SEATS).flat_map(|seat| (3..8).map(move |it| (seat, it))) {
        let mut zone = running();
        zone.cuts = (0..SEATS).map(|peer| (End::Recorder(peer), End::Recorder(seat))).collect();
        pause(&mut zone, HOME, triggers);
        zone.run(100);
        assert_eq!(events(&zone, STANDBY), [Event::Started]);
    }
}

#[test]
fn a_leader_that_resigns_runs_on_while_the_other_prepares_and_then_ends_its_log() {
    let mut zone = running();
    zone.controllers[HOME].as_mut().unwrap().writer.resign();
    let ended = zone.run_until(10, |zone| zone.writer(HOME).room() == 0);
    assert!(ended >= 2 + 2 && leads(&zone, HOME), "{ended}");
    let length = zone.writer(HOME).len();
    zone.run_until(2, |zone| zone.writer(STANDBY).phase() != WriterPhase::Electing);
    assert!(leads(&zone, STANDBY), "it needs a commit of its own");
    assert_eq!(zone.writer(STANDBY).committed(), length);
}

#[test]
fn a_leader_that_has_ended_its_log_goes_on_if_no_election_follows() {
    let mut zone = running();
    zone.controllers[HOME].as_mut().unwrap().writer.resign();
    let has_ended = (0..10).any(|_| {
        zone.run(1);
        zone.trigger(HOME);
        zone.writer(HOME).room() == 0
    });
    assert!(has_ended && leads(&zone, HOME));
    (0..4).for_each(|_| zone.trigger(HOME));
    assert!(zone.writer(HOME).room() > 0);
}

fn set_note(zone: &mut Zone, writer: usize, inputs: u16, streams: u64) {
    zone.controllers[writer].as_mut().unwrap().writer.set_note(Note {
        lacks: crate::Lacks { inputs, lamps: 0 },
        lamps: crate::Lamps { streams, ..Default::default() },
        ..Note::default()
    });
}

#[test]
fn each_instance_gets_the_others_note_also_from_an_idle_log_with_two_recorders() {
    let mut zone = running();
    (zone.load.entries, zone.processes[0]) = (0, None);
    for (from, to) in [(STANDBY, HOME), (HOME, STANDBY)] {
        set_note(&mut zone, from, 0, 7);
        zone.run(3);
        assert_eq!(
            zone.writer(to).other_note(),
            Some(Note {
                lamps: crate::Lamps { streams: 7, ..Default::default() },
                ..Note::default()
            })
        );
    }
}

fn say(zone: &mut Zone, strained: &[usize], home_lacks: u16) {
    for (writer, inputs) in [(HOME, home_lacks), (STANDBY, 0)] {
        let (lacks, is_strained) = (crate::Lacks { inputs, lamps: 0 }, strained.contains(&writer));
        let note = Note { lacks, is_strained, ..Note::default() };
        zone.controllers[writer].as_mut().unwrap().writer.set_note(note);
    }
}

#[test]
fn a_strained_leader_may_rest_and_its_lack_moves_the_lead_within_the_cap() {
    let steps = [&[HOME][..], &[STANDBY], &[HOME, STANDBY]].map(|strained| {
        let mut zone = running();
        for lacks in [1, 0] {
            say(&mut zone, strained, lacks);
            zone.run(2);
        }
        pause(&mut zone, HOME, 4);
        zone.run(5);
        assert_eq!(events(&zone, STANDBY), []);
        say(&mut zone, strained, 1);
        zone.run_until(100, |zone| leads(zone, STANDBY))
    });
    assert!(steps.iter().all(|it| (7..=9).contains(it)), "{steps:?}");
}

#[test]
fn a_note_does_not_count_while_its_leader_stalls() {
    let mut zone = running();
    say(&mut zone, &[STANDBY], 1);
    for _ in 0..2 {
        zone.run(1);
        pause(&mut zone, HOME, 4);
    }
    say(&mut zone, &[STANDBY], 0);
    zone.run(20);
    assert_eq!(events(&zone, STANDBY), []);
}

#[test]
fn only_a_strain_on_both_hosts_lengthens_the_time_out_beyond_the_cap() {
    let steps = [&[HOME][..], &[STANDBY], &[HOME, STANDBY]].map(|strained| {
        let mut zone = running();
        say(&mut zone, strained, 0);
        zone.run(5);
        zone.controllers[HOME] = None;
        zone.run_until(100, |zone| leads(zone, STANDBY))
    });
    assert_eq!(steps, [7, 7, 11]);
}

#[test]
fn a_leader_that_has_been_late_gets_longer_only_if_its_standby_and_all_recorders_are_strained() {
    let cases = [(&[STANDBY][..], 3, 6), (&[STANDBY], 3, 0), (&[STANDBY], 2, 4), (&[HOME], 3, 4)];
    let steps = cases.map(|(strained, recorders, late_triggers)| {
        let mut zone = running();
        say(&mut zone, strained, 0);
        let processes = zone.processes[..recorders].iter_mut().flatten();
        processes.for_each(|it| it.recorder.mark_strained(true));
        zone.run(5);
        pause(&mut zone, HOME, late_triggers);
        zone.run(20);
        assert_eq!(events(&zone, STANDBY), []);
        zone.controllers[HOME] = None;
        zone.run_until(100, |zone| leads(zone, STANDBY))
    });
    assert_eq!(steps, [24, 11, 7, 7]);
}

#[test]
fn a_leader_gives_way_only_to_an_instance_that_lacks_fewer_inputs() {
    let mut zone = running();
    for (home, standby) in [(0, 3), (3, 3)] {
        set_note(&mut zone, HOME, home, 0);
        set_note(&mut zone, STANDBY, standby, 0);
        zone.run(100);
    }
    assert_eq!(events(&zone, STANDBY), []);
    set_note(&mut zone, STANDBY, 2, 0);
    assert!(zone.run_until(100, |zone| leads(zone, STANDBY)) <= 5);
    zone.run(100);
    assert_eq!(events(&zone, HOME), [Event::Started, Event::Superseded]);
}

#[test]
fn a_leader_that_runs_gives_way_only_to_an_instance_that_reaches_two_recorders() {
    for case in 0..12 {
        let (mut zone, standby) = (running(), End::Writer(STANDBY));
        let (is_deaf, is_mute) = [(true, true), (true, false), (false, true)][case % 3];
        for recorder in [1, 2].map(End::Recorder) {
            zone.cuts.extend(is_deaf.then_some((recorder, standby)));
            zone.cuts.extend(is_mute.then_some((standby, recorder)));
        }
        zone.cuts.extend((case / 6 == 1).then_some((End::Writer(HOME), End::Recorder(0))));
        match case / 3 % 2 {
            0 => set_note(&mut zone, HOME, 1, 0),
            _ => zone.controllers[HOME].as_mut().unwrap().writer.resign(),
        }
        zone.run(100);
        assert_eq!(events(&zone, HOME), [Event::Started], "case {case}");
        zone.cuts.clear();
        zone.run_until(20, |zone| leads(zone, STANDBY));
    }
}

#[test]
fn a_standby_that_lacks_more_inputs_waits_for_the_longest_time_out() {
    let mut zone = running();
    set_note(&mut zone, STANDBY, 1, 0);
    zone.controllers[HOME] = None;
    assert_eq!(zone.run_until(100, |zone| leads(zone, STANDBY)), 15);
}

#[test]
fn instances_that_are_late_in_turn_end_up_with_a_time_out_that_suits_them() {
    let mut zone = running();
    let limp = |zone: &mut Zone| {
        for writer in [HOME, STANDBY].repeat(60) {
            zone.trigger(writer);
            let instances = [HOME, STANDBY].map(|writer| zone.controllers[writer].take());
            zone.run(20);
            zone.controllers = instances.into();
        }
        [HOME, STANDBY].map(|writer| events(zone, writer).len())
    };
    assert_eq!(limp(&mut zone), limp(&mut zone));
    assert_ne!(leads(&zone, HOME), leads(&zone, STANDBY));
}

#[test]
fn a_leader_that_beats_on_time_for_a_second_ends_any_back_off() {
    let (mut zone, mut leader, mut slowest) = (running(), HOME, 0);
    for _ in 0..12 {
        zone.controllers[leader] = None;
        slowest = zone.run_until(2_000, |zone| leads(zone, HOME + STANDBY - leader));
        zone.boot_controller(leader);
        leader = HOME + STANDBY - leader;
        zone.run(5);
    }
    assert!(slowest > 1_000);
    zone.run(55);
    zone.controllers[leader] = None;
    assert_eq!(zone.run_until(100, |zone| leads(zone, HOME + STANDBY - leader)), 3);
}

#[test]
fn leaders_that_resign_cause_no_back_off() {
    let (mut zone, mut leader) = (running(), HOME);
    for _ in 0..12 {
        zone.controllers[leader].as_mut().unwrap().writer.resign();
        leader = HOME + STANDBY - leader;
        zone.run_until(100, |zone| leads(zone, leader));
        zone.run(5);
    }
    zone.controllers[leader] = None;
    assert_eq!(zone.run_until(100, |zone| leads(zone, HOME + STANDBY - leader)), 3);
}

#[test]
fn a_leader_that_is_always_late_keeps_its_back_off() {
    let mut zone = running();
    let limp = |zone: &mut Zone| {
        for _ in 0..60 {
            let instances = [HOME, STANDBY].map(|writer| zone.controllers[writer].take());
            zone.run(7);
            zone.controllers = instances.into();
            zone.run(1);
        }
        [HOME, STANDBY].map(|writer| events(zone, writer).len())
    };
    assert_eq!(limp(&mut zone), limp(&mut zone));
    assert_ne!(leads(&zone, HOME), leads(&zone, STANDBY));
}

#[test]
fn after_any_cuts_and_restarts_one_instance_leads_for_good() {
    let ends = [HOME, STANDBY].map(End::Writer).into_iter().chain((0..SEATS).map(End::Recorder));
    let ends = Vec::from_iter(ends);
    for seed in 0..300 {
        let (mut zone, mut random) = (running(), SmallRng::seed_from_u64(seed));
        for _ in 0..12 {
            let share = [0.0, 0.1, 0.4][random.random_range(0..3)];
            let pairs = ends.iter().flat_map(|&from| ends.iter().map(move |&to| (from, to)));
            zone.cuts = pairs.filter(|_| random.random_bool(share)).collect();
            match random.random_range(0..8) {
                writer @ (HOME | STANDBY) => drop(zone.boot_controller(writer)),
                2 => zone.boot_recorder(random.random_range(0..SEATS)),
                _ => {}
            }
            zone.run(random.random_range(1..20));
        }
        zone.cuts.clear();
        zone.run(150);
        let before = [HOME, STANDBY].map(|writer| events(&zone, writer).len());
        let committed = zone.committed[0].len();
        zone.run(50);
        assert_eq!([HOME, STANDBY].map(|writer| events(&zone, writer).len()), before, "{seed}");
        assert_ne!(leads(&zone, HOME), leads(&zone, STANDBY), "{seed}");
        assert!(zone.committed[0].len() >= committed + 49, "{seed}");
    }
}

#[test]
fn a_recorder_that_is_written_off_keeps_no_leader_in_place() {
    let mut zone = running();
    let both_ways = |one, other| [(one, other), (other, one)];
    zone.cuts = [0, 1].map(|seat| both_ways(End::Recorder(seat), End::Recorder(2))).concat();
    zone.run_until(1_000, |zone| (0..2).all(|seat| zone.recorder(seat).written_off().is_some()));
    zone.cuts.push((End::Recorder(1), End::Writer(HOME)));
    zone.run(500);
    assert!(leads(&zone, STANDBY));
    let committed = zone.committed[0].len();
    zone.run(50);
    assert!(zone.committed[0].len() >= committed + 49);
}

#[test]
fn instances_that_crash_whenever_they_lead_keep_taking_turns() {
    let (mut zone, mut crashes) = (running(), [0; 2]);
    for _ in 0..60 {
        zone.run_until(100, |zone| leads(zone, HOME) || leads(zone, STANDBY));
        let leader = if leads(&zone, HOME) { HOME } else { STANDBY };
        (zone.controllers[leader], crashes[leader]) = (None, crashes[leader] + 1);
        zone.run(2);
        zone.boot_controller(leader);
    }
    assert!(crashes.iter().all(|&it| it >= 25), "{crashes:?}");
}

#[test]
fn a_last_entry_that_reached_one_recorder_is_settled_by_the_election() {
    for triggers in 0..4 {
        let mut zone = running();
        zone.run(triggers);
        zone.cuts = [1, 2].map(|seat| (End::Writer(HOME), End::Recorder(seat))).into();
        zone.run(1);
        zone.controllers[HOME] = None;
        zone.run_until(10, |zone| zone.writer(STANDBY).phase() != WriterPhase::Electing);
        assert!(leads(&zone, STANDBY), "it needs a commit of its own");
    }
}

#[test]
fn a_new_leader_whose_replay_takes_400_ms_keeps_the_lead() {
    for beats in (1..6).chain([40, 90]) {
        let mut zone = running();
        zone.controllers[STANDBY].as_mut().unwrap().writer.allow_for_slow_replays();
        let home = zone.controllers[HOME].take();
        zone.run_until(10, |zone| leads(zone, STANDBY));
        zone.controllers[HOME] = home;
        zone.run(beats);
        pause(&mut zone, STANDBY, 20);
        zone.run(20);
        assert_eq!(events(&zone, STANDBY), [Event::Started]);
    }
}

#[test]
fn a_large_leader_may_stall_for_180_ms_and_its_death_still_moves_the_lead() {
    let mut zone = running();
    zone.boot_controller(HOME);
    zone.controllers[HOME].as_mut().unwrap().writer.allow_for_slow_replays();
    zone.run(120);
    pause(&mut zone, HOME, 8);
    zone.run(20);
    assert_eq!(events(&zone, STANDBY), []);
    zone.controllers[HOME] = None;
    assert_eq!(zone.run_until(100, |zone| leads(zone, STANDBY)), 11);
}

/// Pauses whichever instance leads, in every other second. Returns how often the lead has moved.
fn takeovers_in_ten_pauses(zone: &mut Zone, triggers: usize) -> usize {
    let moves = (0..10).filter(|_| {
        let leader = if leads(zone, HOME) { HOME } else { STANDBY };
        pause(zone, leader, triggers);
        zone.run(100);
        !leads(zone, leader)
    });
    moves.count()
}

#[test]
fn stalls_that_end_just_after_each_takeover_stop_moving_the_lead_and_a_death_still_moves_it() {
    let mut zone = running();
    let takeovers = takeovers_in_ten_pauses(&mut zone, 5);
    assert!(takeovers <= 2, "{takeovers}");
    let (leader, other) = if leads(&zone, HOME) { (HOME, STANDBY) } else { (STANDBY, HOME) };
    zone.controllers[leader] = None;
    zone.run_until(7, |zone| leads(zone, other));
}

#[test]
fn stalls_that_outlast_their_takeovers_never_lengthen_the_time_out() {
    let mut zone = running();
    assert_eq!(takeovers_in_ten_pauses(&mut zone, 25), 10);
    zone.controllers[HOME] = None;
    assert_eq!(zone.run_until(100, |zone| leads(zone, STANDBY)), 3);
}

/// Runs with a clock, until the standby leads. Returns the silence that it is told of.
fn silence_ms(zone: &mut Zone, mut change: impl FnMut(&mut Zone, usize)) -> u128 {
    for trigger in 0..100 {
        zone.clock = Some(zone.clock.unwrap_or(0) + 20);
        change(zone, trigger);
        zone.run(1);
        if leads(zone, STANDBY) {
            return zone.writer(STANDBY).silence().as_millis();
        }
    }
    panic!("the standby does not lead");
}

#[test]
fn a_new_leader_is_told_how_long_ago_the_recorders_took_the_last_entry() {
    let dies = |zone: &mut Zone, trigger| _ = zone.controllers[HOME].take_if(|_| trigger == 10);
    assert_eq!(silence_ms(&mut running(), dies), 39);

    let silence = silence_ms(&mut running(), |zone, trigger| {
        zone.load.entries = usize::from(trigger < 5);
        dies(zone, trigger);
    });
    assert_eq!(silence, 139, "a beat is no entry");

    let silence = silence_ms(&mut running(), |zone, trigger| {
        zone.clock = zone.clock.map(|it| it + if trigger == 10 { 1 << 44 } else { 0 });
        dies(zone, trigger);
    });
    assert_eq!(silence, 0, "the recorders have new dials");
}
