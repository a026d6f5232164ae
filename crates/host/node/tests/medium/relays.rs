//! Frames that go through other media, hops with periods, and keys that are replaced.

use crate::world::{Conditions, MS, World, id};
use node::medium::{NextHop, Peer};
use rand::Rng;
use std::time::Duration;

const HUB: usize = 0;
const RELAYS: [usize; 2] = [1, 2];

/// Sites from 3 on reach the hub through either relay, and each other through both in a row. All
/// hops have `period_ms`.
fn star(sites: usize, period_ms: u64, seed: u64) -> World {
    star_of(World::stopped(sites, 1, seed), period_ms)
}

fn star_of(mut world: World, period_ms: u64) -> World {
    for (own, site) in world.sites.iter_mut().enumerate() {
        for peer in &mut site.config.peers {
            let ends = [own, peer.segment as usize];
            let (is_hop, period) =
                (ends.iter().any(|it| RELAYS.contains(it)), Duration::from_millis(period_ms));
            let hop = NextHop { period, is_relayed_to: RELAYS.contains(&own), repeats: false, follows_recorder: false };
            let mut routes =
                if ends.contains(&HUB) { [vec![1], vec![2]] } else { [vec![1, 2], vec![2]] };
            routes.iter_mut().filter(|_| ends[0] > ends[1]).for_each(|it| it.reverse());
            *peer = Peer {
                next_hop: is_hop.then_some(hop),
                routes: (!is_hop).then_some(routes),
                ..peer.clone()
            };
        }
    }
    (0..world.segments).for_each(|site| world.restart(site));
    world.run(300 * MS);
    world
}

/// A tick in which each leaf writes for the hub at a moment of its own, and the hub for all.
fn tick(world: &mut World, value: u8) {
    use port::Cells;
    let leaves = 3..world.segments;
    leaves.clone().for_each(|leaf| world.node(HUB).write(leaf, &[value; 8]));
    for leaf in leaves.clone() {
        world.node(leaf).write(HUB, &[value; 8]);
        world.run(20 * MS / leaves.len() as u64);
    }
}

/// Whether the hub and its leaves see values from `least` on.
fn is_current(world: &mut World, least: u8) -> bool {
    (3..world.segments).all(|leaf| world.seen(leaf, HUB).min(world.seen(HUB, leaf)) >= least)
}

#[test]
fn a_hubs_datagrams_follow_its_bytes_and_not_its_peers() {
    let mut world = star(23, 10, 1);
    (1..10).for_each(|value| tick(&mut world, value));
    let before = world.sites[HUB].report().counts;
    (10..110).for_each(|value| tick(&mut world, value));
    let after = world.sites[HUB].report().counts;
    let datagrams = after.sent + after.received - before.sent - before.received;
    assert!(datagrams < 100 * 5, "{datagrams} in 100 ticks, where direct links take 4,000");
    assert!(is_current(&mut world, 108));
    assert_eq!((after.forged, after.foreign, after.cells_resent), (0, 0, 0));
}

#[test]
fn the_second_route_takes_over_from_a_dead_relay_and_falls_idle_when_that_is_back() {
    let mut world = star(13, 10, 2);
    let relayed_in_a_second = |world: &mut World, first: u8| {
        let before = world.sites[RELAYS[1]].report().counts.relayed;
        (first..first + 50).for_each(|value| tick(world, value));
        world.sites[RELAYS[1]].report().counts.relayed - before
    };
    (1..10).for_each(|value| tick(&mut world, value));
    assert!(relayed_in_a_second(&mut world, 10) < 100);
    world.sites[RELAYS[0]].medium = None;
    (60..66).for_each(|value| tick(&mut world, value));
    assert!(is_current(&mut world, 63));
    assert!(relayed_in_a_second(&mut world, 66) > 900);
    assert!(is_current(&mut world, 114));
    world.restart(RELAYS[0]);
    (116..120).for_each(|value| tick(&mut world, value));
    assert!(relayed_in_a_second(&mut world, 120) < 100);
}

#[test]
fn an_idle_link_through_relays_is_silent_and_wakes_at_once_though_its_relay_has_died() {
    let mut world = star(13, 2, 3);
    let before = world.counts(RELAYS[0]).relayed;
    world.run(2_000 * MS);
    // The sweep tries a fifth of the 110 links' cells in that time, and each gets a receipt.
    assert!(world.counts(RELAYS[0]).relayed - before <= 2 * 25);
    world.sites[RELAYS[0]].medium = None;
    world.run(500 * MS);
    tick(&mut world, 1);
    world.run(5 * MS);
    assert!(is_current(&mut world, 1));
}

#[test]
fn the_last_value_wins_through_two_relays_despite_loss_reordering_and_restarts() {
    for seed in 0..20 {
        let mut world = star(6, 10, seed);
        world.conditions =
            Conditions { jitter_ns: 20 * MS, loss: 0.1, duplication: 0.1, ..world.conditions };
        for value in 1..=40 {
            let (length, pause_ms) =
                (world.rng.random_range(1..=1_128), world.rng.random_range(0..20));
            world.write_all(value, length);
            world.run(pause_ms * MS);
            if world.rng.random_bool(0.1) {
                world.restart(usize::from(value) % 6);
            }
        }
        world.expect_all(40, 1_500);
        world.run(200 * MS);
        assert!(world.all_see(40), "a late frame undid a value");
    }
}

/// A standby may lie there.
#[test]
fn frames_fit_the_network_though_their_first_relay_is_on_the_same_host() {
    let mut world = World::stopped(4, 3, 6);
    world.move_to_host(3, RELAYS[0]);
    let mut world = star_of(world, 2);
    world.write_all(1, 1_000);
    world.expect_all(1, 20);
}

#[test]
fn a_link_that_gets_no_receipt_sends_one_datagram_a_heartbeat() {
    let mut world = World::running(2, 10, 4);
    world.run(50 * MS);
    world.sites[1].medium = None;
    let mut sent_in = |ticks| {
        let before = world.sites[0].report().counts.sent;
        for value in 0..ticks {
            world.write_all(value, 500);
            world.run(20 * MS);
        }
        world.sites[0].report().counts.sent - before
    };
    assert!(sent_in(6) > 200);
    assert!(sent_in(40) <= 21);
}

#[test]
fn keys_are_replaced_within_two_minutes_and_no_value_is_late_for_it() {
    let mut world = World::running(2, 1, 5);
    let before = world.counts(0).greetings;
    for tick in 0..6_100u32 {
        world.write_all(1 + (tick % 200) as u8, 8);
        world.expect_all(1 + (tick % 200) as u8, 3);
        world.run(19 * MS);
    }
    assert!((1..=4).contains(&(world.counts(0).greetings - before)));
}

#[test]
fn a_prompt_cell_waits_for_no_period() {
    let mut world = World::stopped(2, 1, 1);
    for site in &mut world.sites {
        site.config.peers[0].next_hop.as_mut().unwrap().period = Duration::from_millis(20);
    }
    world.sites[0].config.peers[0].prompt = vec![(id(0), id(1))];
    (0..2).for_each(|site| world.restart(site));
    world.run(300 * MS);
    let mut on_time = [0; 2];
    for value in 1..=100 {
        world.write_all(value, 8);
        world.run(5 * MS);
        (0..2).for_each(|from| on_time[from] += u32::from(world.seen(from, 1 - from) == value));
    }
    assert!(on_time[0] == 100 && on_time[1] < 50, "{on_time:?}");
}
