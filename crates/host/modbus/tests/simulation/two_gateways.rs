//! Two gateways that feed one watchdog, and that take a lamp over from each other.

use crate::pair::Pair;
use crate::world::*;

const QUICK: Map = Map { answer: 1, reads: 0, ..DEVICE };

/// Tries devices, ways in which the leads are split, and moments of the cycle.
fn for_each_split(trial: impl Fn(&mut Pair, &[usize])) {
    for map in [DEVICE, QUICK, Map { answer: 5, timeout: 6, period: 50, ..DEVICE }] {
        for leaders in [&[0, 1][..], &[1, 0, 1], &[0, 1, 1, 0, 1, 0]] {
            for moment in (0..100).step_by(7) {
                let mut pair = Pair::new(map, leaders);
                pair.run(moment);
                trial(&mut pair, leaders);
            }
        }
    }
}

/// Trains enter, so the last Green of each lamp that side 1 leads begins to run out.
fn occupy_side_1(pair: &mut Pair) {
    let lamps = pair.lamps.iter_mut().zip(&pair.sides[1].host.instances);
    lamps.filter(|it| it.1.runs).for_each(|it| it.0.aspect = RED);
}

/// After the `fault` of side 1, its lamps must fall in time, and side 0 must keep its own.
fn assert_rescued(fault: impl Fn(&mut Pair)) {
    for_each_split(|pair, leaders| {
        fault(pair);
        occupy_side_1(pair);
        pair.run(3 * pair.life);
        for (lamp, &leader) in pair.lamps.iter().zip(leaders) {
            assert_eq!((lamp.shown, lamp.late), ([GREEN, RED][leader], 0));
            assert_eq!(lamp.changes.len(), leader);
        }
    });
}

#[test]
fn two_gateways_that_each_lead_some_lamps_of_a_unit_put_none_out() {
    for_each_split(|pair, _| {
        pair.run(3 * pair.life);
        assert!(pair.lamps.iter().all(|lamp| lamp.shown == GREEN && lamp.changes.is_empty()));
    });
}

#[test]
fn a_gateway_that_feeds_the_watchdog_puts_out_a_dead_gateways_lamps_in_time() {
    assert_rescued(|pair| pair.sides[1].cycle = None);
}

#[test]
fn the_lamps_of_a_gateway_that_no_longer_reaches_the_device_are_put_out_in_time() {
    assert_rescued(|pair| pair.sides[1].port.dead.extend([0]));
}

#[test]
fn a_unit_that_only_one_gateway_reaches_has_the_others_lamp_put_out_and_no_other_unit_does() {
    for (moment, reads, reports_absence) in (0..60).map(|it| (it, it as u16 % 2, it % 3 == 0)) {
        let mut pair = Pair::new(Map { units: 2, reads, ..GATEWAY }, &[0, 1, 0, 1]);
        pair.run(moment);
        pair.sides[1].port.reports_absence = reports_absence;
        pair.sides[1].port.dead.insert(1);
        pair.lamps[3].aspect = RED;
        pair.run(5 * pair.life);
        let lamps = Vec::from_iter(pair.lamps.iter().map(|it| (it.changes.len(), it.late)));
        assert_eq!(lamps, [(0, 0), (0, 0), (0, 0), (1, 0)], "{moment}");
    }
}

#[test]
fn a_unit_that_is_dead_for_both_gateways_costs_the_other_unit_no_lamp() {
    let mut pair = Pair::new(Map { units: 2, ..GATEWAY }, &[0, 1, 0, 1]);
    pair.sides.iter_mut().for_each(|side| side.port.dead.extend([1]));
    pair.run(5 * pair.life);
    assert!(pair.lamps[..2].iter().all(|lamp| lamp.shown == GREEN && lamp.changes.is_empty()));
}

#[test]
fn a_gateway_that_ends_beside_a_dead_unit_leaves_the_other_hosts_lamp_lit() {
    let mut pair = Pair::new(Map { units: 2, ..GATEWAY }, &[0, 1, 0, 1]);
    pair.sides.iter_mut().for_each(|side| side.port.dead.extend([1]));
    pair.run(pair.life);
    pair.sides[1].cycle.as_mut().unwrap().end();
    pair.run(3_000);
    assert!(pair.lamps[0].changes.is_empty() && pair.lamps[1].shown == RED);
}

#[test]
fn a_gateway_that_ends_just_after_the_other_has_died_first_puts_that_ones_lamps_out() {
    for (wait, sooner) in [0, 30, 60, 100, 180].into_iter().flat_map(|it| [(it, 0), (it, 120)]) {
        for_each_split(|pair, _| {
            pair.quicken_watchdog(sooner);
            pair.sides[1].cycle = None;
            occupy_side_1(pair);
            pair.run(wait);
            pair.sides[0].cycle.as_mut().unwrap().end();
            pair.run(3 * pair.life);
            assert!(pair.lamps.iter().all(|lamp| lamp.late == 0), "{wait} ms");
            assert!(pair.sides[0].cycle.is_none());
        });
    }
}

/// Side 1 dies, and side 0 after a `wait`, in which a train has come to its own lamps. Gives the worst lateness.
fn kill_in_turn(pair: &mut Pair, wait: u64) -> u64 {
    pair.sides[1].cycle = None;
    occupy_side_1(pair);
    pair.run(wait * 3 / 4);
    pair.lamps.iter_mut().for_each(|lamp| lamp.aspect = RED);
    pair.run(wait / 4);
    pair.sides[0].cycle = None;
    pair.run(2 * pair.life);
    pair.lamps.iter().map(|lamp| lamp.late).max().unwrap()
}

#[test]
fn two_gateways_that_are_killed_in_turn_leave_no_lamp_lit_too_long_if_the_watchdog_leaves_time() {
    for wait in (20..700).step_by(60) {
        for_each_split(|pair, _| {
            let time = pair.timing().second_death().as_millis() as u64;
            pair.raise_limit(time);
            assert_eq!(kill_in_turn(pair, wait), 0, "{wait} ms");
        });
    }
}

#[test]
fn the_longest_watchdog_lets_a_second_death_prolong_a_lamp_by_no_more_than_its_gateway_says() {
    for wait in (20..700).step_by(60) {
        for_each_split(|pair, _| {
            pair.raise_limit(300);
            pair.slow_watchdog(300);
            let time = pair.timing().second_death().as_millis() as u64;
            assert!(kill_in_turn(pair, wait) <= time, "{wait} ms");
        });
    }
}

#[test]
#[ignore = "expected to fail: journal/bugs/q-two-gateways-killed-in-turn.md"]
fn two_gateways_that_are_killed_in_turn_leave_no_lamp_lit_too_long_whatever_the_watchdog() {
    assert_eq!(kill_in_turn(&mut Pair::new(QUICK, &[0, 1]), 100), 0);
}

#[test]
fn a_word_that_is_missing_for_less_than_a_takeover_costs_no_lamp_whatever_the_trains_do() {
    for (silence, is_mutual) in [(120, true), (150, false), (160, true)] {
        for_each_split(|pair, leaders| {
            (pair.sides[0].host.is_deaf, pair.sides[1].host.is_deaf) = (true, is_mutual);
            pair.run(silence - 20);
            pair.lamps[0].aspect = YELLOW;
            pair.run(20);
            pair.sides.iter_mut().for_each(|side| side.host.is_deaf = false);
            pair.run(2 * pair.life);
            assert_eq!((pair.lamps[0].shown, &pair.lamps[0].changes[..]), (YELLOW, &leaders[..1]));
            assert!(pair.lamps[1..].iter().all(|it| it.shown == GREEN && it.changes.is_empty()));
        });
    }
}

#[test]
fn two_gateways_that_have_both_lost_the_device_for_a_moment_do_not_wait_for_each_other() {
    for outage in (60..140).step_by(5) {
        let mut pair = Pair::new(Map { timeout: 30, ..QUICK }, &[0, 1]);
        pair.sides.iter_mut().for_each(|side| side.port.dead.extend([0]));
        pair.run(outage);
        pair.sides.iter_mut().for_each(|side| side.port.dead.clear());
        pair.run(2 * pair.life);
        assert!(pair.lamps.iter().all(|it| it.shown == GREEN && it.changes.is_empty()), "{outage}");
    }
}

#[test]
fn a_gateway_that_is_paused_for_any_time_leaves_no_lamp_lit_too_long_and_costs_the_other_none() {
    for pause in [40, 110, 180, 260, 900] {
        for_each_split(|pair, leaders| {
            pair.sides[1].is_paused = true;
            occupy_side_1(pair);
            pair.run(pause);
            pair.sides[1].is_paused = false;
            pair.run(2 * pair.life);
            for (lamp, &leader) in pair.lamps.iter().zip(leaders) {
                assert_eq!((lamp.shown, lamp.late), ([GREEN, RED][leader], 0), "{pause} ms");
                assert_eq!(lamp.changes.len(), leader, "{pause} ms");
            }
        });
    }
}

#[test]
fn an_output_that_holds_prolongs_no_lamp_of_a_dead_gateway_and_is_never_put_out() {
    for (wait, dead) in (20..700).step_by(20).flat_map(|it| [(it, 0), (it, 1)]) {
        let mut pair = Pair::with_held(QUICK, &[0, 1], Some(1 - dead));
        pair.raise_limit(pair.timing().second_death().as_millis() as u64);
        pair.sides[dead].cycle = None;
        pair.lamps[dead].aspect = RED;
        pair.run(wait);
        pair.sides[1 - dead].cycle = None;
        pair.run(2 * pair.life);
        assert_eq!((pair.lamps[dead].late, pair.lamps[dead].shown), (0, RED), "{wait} ms");
        assert!(pair.lamps[1 - dead].changes.is_empty());
    }
}

#[test]
fn a_gateway_that_ends_is_soon_gone_and_leaves_a_living_ones_lamps_alone() {
    for_each_split(|pair, leaders| {
        pair.sides[0].cycle.as_mut().unwrap().end();
        pair.run(pair.life);
        assert!(pair.sides[0].cycle.is_none());
        for (lamp, &leader) in pair.lamps.iter().zip(leaders) {
            assert_eq!((lamp.shown, lamp.changes.len()), [(RED, 1), (GREEN, 0)][leader]);
        }
    });
}

#[test]
fn a_gateway_that_ends_with_its_host_leaves_the_others_lamps_to_a_watchdog_that_is_quick_enough() {
    for moment in 0..40 {
        let mut pair = Pair::new(QUICK, &[0, 1]);
        pair.quicken_watchdog(100);
        pair.run(moment);
        (pair.sides[0].host.is_deaf, pair.sides[0].host.instances[0].runs) = (true, false);
        pair.sides[0].cycle.as_mut().unwrap().end();
        pair.run(3 * pair.life);
        assert!(pair.lamps[0].shown == RED && pair.lamps[1].changes.is_empty());
    }
}

#[test]
#[ignore = "expected to fail: journal/bugs/p-shutdown-of-a-host-blinks-lamps.md"]
fn a_gateway_that_ends_deaf_leaves_the_other_hosts_lamp_lit_whatever_the_watchdog() {
    let mut pair = Pair::new(Map { units: 2, ..GATEWAY }, &[0, 1, 0, 1]);
    pair.sides.iter_mut().for_each(|side| side.port.dead.extend([1]));
    pair.run(pair.life);
    pair.sides[1].host.is_deaf = true;
    pair.sides[1].cycle.as_mut().unwrap().end();
    pair.run(3_000);
    assert!(pair.lamps[0].changes.is_empty() && pair.lamps[1].shown == RED);
}

#[test]
fn two_gateways_that_end_together_both_end() {
    for_each_split(|pair, _| {
        pair.sides.iter_mut().for_each(|side| side.cycle.as_mut().unwrap().end());
        pair.run(2 * pair.life);
        assert!(pair.sides.iter().all(|side| side.cycle.is_none()));
        assert!(pair.lamps.iter().all(|lamp| lamp.shown == RED));
    });
}

#[test]
fn a_new_gateway_does_not_vouch_for_the_lamps_that_it_has_not_taken_on() {
    assert_rescued(|pair| pair.restart(1));
}

#[test]
fn a_gateway_that_has_long_heard_nothing_of_the_other_still_puts_its_lamps_out_when_it_dies() {
    for_each_split(|pair, leaders| {
        pair.sides[0].host.is_deaf = true;
        pair.run(2 * pair.life + pair.now % 300);
        pair.sides[1].cycle = None;
        occupy_side_1(pair);
        pair.run(2 * pair.life);
        for (lamp, &leader) in pair.lamps.iter().zip(leaders) {
            assert_eq!((lamp.shown, lamp.late), ([GREEN, RED][leader], 0));
        }
    });
}

#[test]
fn a_gateway_that_is_cut_off_leaves_no_lamp_lit_too_long_whenever_the_other_dies() {
    for death in (0..1_200).step_by(10) {
        for stall in [0, 100, 200] {
            let mut pair = Pair::new(QUICK, &[0, 1, 0]);
            pair.sides[0].host.is_deaf = true;
            pair.take_over(0, 1);
            pair.run(stall);
            pair.take_over(2, 1);
            pair.run(death);
            pair.sides[1].cycle = None;
            occupy_side_1(&mut pair);
            pair.run(3 * pair.life);
            assert!(pair.lamps.iter().all(|lamp| lamp.late == 0), "{stall} and {death} ms");
        }
    }
}

#[test]
fn a_gateway_that_is_cut_off_blinks_no_lamp_in_quick_succession_and_falls_silent() {
    for stall in (0..300).step_by(5) {
        let mut pair = Pair::new(QUICK, &[0, 1]);
        pair.sides[0].host.is_deaf = true;
        pair.run(stall);
        pair.take_over(0, 1);
        let end = pair.now + 4 * pair.life;
        pair.run(8 * pair.life);
        for falls in pair.lamps.iter().map(|lamp| &lamp.falls) {
            assert!(falls.windows(2).all(|it| it[1] >= it[0] + 150 && it[1] < end), "{falls:?}");
        }
    }
}

#[test]
fn a_gateway_that_leads_nothing_falls_silent_although_it_hears_nothing() {
    for_each_split(|pair, leaders| {
        pair.sides[0].host.is_deaf = true;
        (0..leaders.len()).for_each(|lamp| pair.take_over(lamp, 1));
        pair.run(3 * pair.life);
        pair.lamps.iter_mut().for_each(|lamp| lamp.changes.clear());
        pair.run(3 * pair.life);
        assert!(pair.lamps.iter().all(|lamp| lamp.shown == GREEN && lamp.changes.is_empty()));
    });
}

#[test]
fn a_deposed_leader_that_has_not_been_told_undoes_the_new_leaders_write_once_at_most() {
    for moment in 0..60 {
        let mut pair = Pair::new(QUICK, &[0, 0]);
        pair.run(moment % 20);
        pair.lamps[0].aspect = RED;
        pair.take_over(0, 1);
        pair.run(moment);
        if moment >= 40 {
            // A confirmation that was held up.
            pair.lamps[0].changes.clear();
            pair.sides[0].host.instances[0].leads_until = pair.now + LEASE;
        }
        pair.run(2 * pair.life);
        assert!(pair.lamps[0].changes.len() <= 3, "{:?}", pair.lamps[0].changes);
        assert_eq!((pair.lamps[0].shown, pair.lamps[1].changes.len()), (RED, 0));
    }
}

/// Side 1 has led for 40 ms, and has had no value.
fn after_a_brief_lead() -> Pair {
    let mut pair = Pair::new(QUICK, &[0]);
    let life = std::mem::take(&mut pair.life);
    pair.take_over(0, 1);
    (pair.life, pair.sides[1].host.instances[0].runs) = (life, false);
    pair.run(40);
    pair.take_over(0, 0);
    pair
}

#[test]
#[ignore = "expected to fail: journal/bugs/n-two-gateways-write-in-turn.md"]
fn a_lead_that_comes_straight_back_blinks_the_lamp_once_at_most() {
    let mut pair = after_a_brief_lead();
    pair.run(3 * pair.life);
    assert!(pair.lamps[0].falls.len() <= 1, "{:?}", pair.lamps[0].falls);
}

#[test]
fn a_leader_that_is_deposed_before_it_has_a_value_does_not_keep_putting_the_lamp_out() {
    let mut pair = after_a_brief_lead();
    pair.run(110);
    assert_eq!(pair.lamps[0].changes, [1, 0]);
    // It is repeated once no earlier write of the other gateway can undo it.
    pair.run(3 * pair.life);
    assert_eq!(pair.lamps[0].changes, [1, 0, 1, 0]);
}

#[test]
fn a_gateway_that_does_not_lead_rests_between_its_safe_values_even_if_its_stream_has_that_value() {
    let mut pair = after_a_brief_lead();
    pair.run(65);
    pair.hear_late(0, 1, RED);
    pair.run(3 * pair.life);
    let falls = &pair.lamps[0].falls;
    assert!(falls.len() == 2 && falls[1] >= falls[0] + 150, "{falls:?}");
}

#[test]
fn a_lamp_that_a_deposed_leader_has_left_safe_does_not_fall_again_with_its_neighbour() {
    let mut pair = Pair::new(QUICK, &[0, 0]);
    pair.lamps[0].aspect = RED;
    pair.run(100);
    pair.sides[0].host.instances[1].runs = false;
    pair.sides[0].host.instances[0].runs = false;
    pair.run(110);
    pair.lamps[0].aspect = GREEN;
    pair.take_over(0, 1);
    pair.run(2 * pair.life);
    assert_eq!((&pair.lamps[0].changes[..], pair.lamps[1].shown), (&[0, 1][..], RED));
    assert_eq!(pair.lamps[1].late, 0);
}

#[test]
fn a_rescued_lamp_ends_its_rest_although_its_gateway_begins_to_answer_for_it() {
    let mut pair = Pair::new(QUICK, &[0, 1]);
    pair.sides[0].host.is_deaf = true;
    while pair.lamps[1].falls.is_empty() {
        pair.run(1);
    }
    pair.run(40);
    // Side 0 seems to lead, and has no value.
    pair.sides[0].host.instances[1] = Default::default();
    pair.sides[0].host.instances[1].leads_until = pair.now + LEASE;
    pair.run(100);
    assert_eq!(pair.lamps[1].changes, [0, 1]);
}
