//! The last value written arrives, although its writer never writes again. The medium's slow sweep
//! takes 9 s, so it cannot be what passes these tests.

use crate::world::{Conditions, MS, World};
use node::clock::{Clock, Schedule};
use node::medium::{Cut, Cuts, MAX_DATAGRAM, Panel};
use port::{Cells, NodeId};
use rand::Rng;
use std::time::Duration;

#[test]
fn on_a_clean_network_a_cell_takes_one_refresh_and_is_sent_once() {
    let mut world = World::running(3, 4, 1);
    world.run(20 * MS);
    for value in 1..100 {
        world.write_all(value, 40);
        world.expect_all(value, 3);
    }
    let counts = world.counts(0);
    assert_eq!((counts.cells_resent, counts.forged, counts.foreign), (0, 0, 0));
    assert!(counts.bytes_sent < 100 * 4 * 8 * 50, "{counts:?}");
}

#[test]
fn a_link_with_nothing_to_carry_falls_quiet_and_still_heals_a_first_loss() {
    let mut world = World::running(8, 1, 1);
    world.write_all(1, 8);
    world.run(500 * MS);
    let before = world.counts(0);
    world.run(5_000 * MS);
    let after = world.counts(0);
    assert!(after.sent - before.sent <= 7 * 52, "{after:?}");
    assert_eq!(after.greetings, before.greetings);
    world.conditions.loss = 1.0;
    world.write_all(2, 8);
    world.run(5 * MS);
    world.conditions.loss = 0.0;
    world.expect_all(2, 45);
}

#[test]
fn media_start_in_any_order() {
    let mut world = World::stopped(3, 2, 2);
    world.write_all(1, 8);
    for site in [2, 0, 1] {
        world.run(700 * MS);
        world.restart(site);
    }
    world.expect_all(1, 10);
}

#[test]
fn the_last_value_wins_despite_loss_reordering_duplicates_and_restarts() {
    for seed in 0..30 {
        let mut world = World::running(3, 3, seed);
        let jitter_ns = 30 * MS;
        world.conditions =
            Conditions { jitter_ns, loss: 0.2, duplication: 0.1, ..world.conditions };
        for value in 1..=60 {
            let (length, pause_ms) =
                (world.rng.random_range(1..=1_128), world.rng.random_range(0..9));
            world.write_all(value, length);
            world.run(pause_ms * MS);
            if world.rng.random_bool(0.1) {
                world.restart(usize::from(value) % 3);
            }
        }
        world.expect_all(60, 1_000);
        world.run(100 * MS);
        assert!(world.all_see(60), "a late datagram undid a value");
    }
}

#[test]
fn media_of_one_host_send_long_datagrams_and_heal_their_loss() {
    let mut world = World::on_one_host(3, 20, 5);
    world.recording = Some(Vec::new());
    world.conditions = Conditions { jitter_ns: 5 * MS, loss: 0.2, ..world.conditions };
    for (value, length) in (1..).zip([1, 30, 1_128, 200]) {
        world.write_all(value, length);
        world.expect_all(value, 1_000);
    }
    let longest = world.recording.iter().flatten().map(|(_, datagram)| datagram.len()).max();
    assert!(longest > Some(10 * MAX_DATAGRAM));
}

#[test]
fn a_slow_medium_carries_as_much_a_second_between_one_hosts_segments() {
    for period_ms in [2, 10] {
        let mut world = World::on_one_host(2, 40, 6);
        world.set_period(Duration::from_millis(period_ms));
        world.run(100 * MS);
        // 1.6 MB each way, which is 20 bursts of a 2 ms medium.
        world.write_all(1, 1_000);
        world.run(25 * MS);
        assert!(!world.all_see(1), "a burst has no limit at {period_ms} ms");
        world.expect_all(1, 30);
    }
}

#[test]
fn cells_move_soon_after_a_partition_heals() {
    for outage_ms in [5, 100, 30_000] {
        let mut world = World::running(2, 5, 3);
        world.run(50 * MS);
        world.conditions.loss = 1.0;
        world.write_all(1, 100);
        world.run(outage_ms * MS);
        world.conditions.loss = 0.0;
        world.expect_all(1, 60);
    }
}

#[test]
fn a_host_that_lost_its_memory_gets_every_cell_again() {
    let mut world = World::running(2, 1, 4);
    world.write_all(1, 100);
    world.expect_all(1, 20);
    world.run(200 * MS);
    world.add_site(1, 0);
    let old = world.sites.swap_remove(1).config;
    world.sites[1].config.key = old.key;
    (world.sites[1].config.listen, world.sites[1].config.directory) = (old.listen, old.directory);
    world.restart(1);
    world.run(10 * MS);
    assert_eq!(world.seen(0, 1), 1);
}

#[test]
fn forty_thousand_cells_get_through_a_small_socket_buffer() {
    let mut world = World::running(2, 100, 5);
    world.conditions.buffer = Some(20);
    world.write_all(1, 40);
    world.run(300 * MS);
    assert!(world.all_see(1));
    assert!(world.counts(0).cells_resent > 0);
}

#[test]
fn a_cut_holds_one_direction_across_a_restart_and_heals_when_lifted() {
    let node = |cut| Cuts { nodes: [(NodeId::Controller(0), cut)].into(), ..Cuts::default() };
    let segment = |segment| Cuts { segment, ..Cuts::default() };
    let (inbound, outbound) =
        (Cut { inbound: true, outbound: false }, Cut { inbound: false, outbound: true });
    type Blocked = fn(usize, usize) -> bool;
    let cases: [(Cuts, Blocked); 4] = [
        (node(inbound), |_, to| to == 0),
        (node(outbound), |from, _| from == 0),
        (segment(inbound), |from, to| from >= 2 && to < 2),
        (segment(outbound), |from, to| from < 2 && to >= 2),
    ];
    for (cuts, blocked) in cases {
        let mut world = World::running(2, 2, 6);
        world.run(20 * MS);
        let panel = Panel::open(&world.sites[0].config).unwrap();
        panel.cut(&cuts).unwrap();
        world.run(3 * MS);
        world.write_all(1, 8);
        for _ in 0..2 {
            world.run(300 * MS);
            for (from, to) in world.pairs() {
                assert_eq!(
                    world.seen(from, to) == 0,
                    blocked(from, to),
                    "{from} to {to}, {cuts:?}"
                );
            }
            world.restart(0);
        }
        world.run(300 * MS);
        panel.cut(&Cuts::default()).unwrap();
        world.expect_all(1, 60);
    }
}

#[test]
fn the_sweep_heals_a_damaged_port() {
    use std::os::unix::fs::FileExt;
    let mut world = World::running(2, 2, 7);
    world.write_all(1, 8);
    world.run(200 * MS);
    let file =
        std::fs::File::options().write(true).open(&world.sites[1].config.ports[0].path).unwrap();
    // Everything but the fingerprint.
    file.write_all_at(&vec![0xA5; file.metadata().unwrap().len() as usize - 8], 8).unwrap();
    (0..4).for_each(|to| world.node(2).write(to, &[1; 8]));
    assert!(!world.all_see(1));
    world.expect_all(1, 10_100);
}

/// Ticks a second, of 50, of a group in which every controller needs every other's last tick.
fn tight_rate(mut world: World, conditions: Conditions) -> f64 {
    const SECONDS: u64 = 20;
    world.conditions = conditions;
    let (period, jitter) = (Duration::from_millis(20), Duration::from_millis(3));
    let nodes = world.nodes();
    let mut clock = || Clock { period, drift_ppm: 300.0, jitter, seed: world.rng.random() };
    let mut schedules: Vec<_> = (0..nodes).map(|_| Schedule::new(clock(), 0)).collect();
    let mut due: Vec<_> = schedules.iter_mut().map(|it| it.next_ns(0)).collect();
    let mut ticks = vec![0u64; nodes];
    while world.now_ns < SECONDS * 1_000 * MS {
        let (at_ns, node) = due.iter().copied().zip(0..).min().unwrap();
        world.run(at_ns - world.now_ns);
        due[node] = schedules[node].next_ns(at_ns);
        let port = world.node(node);
        port.set_alarm(due[node]);
        let mut tick_of = |other| {
            let mut bytes = [0; 8];
            port.read(other, &mut bytes);
            u64::from_le_bytes(bytes)
        };
        if (0..nodes).all(|other| other == node || tick_of(other) >= ticks[node]) {
            ticks[node] += 1;
            (0..nodes).for_each(|other| port.write(other, &ticks[node].to_le_bytes().repeat(3)));
        }
    }
    let rate = *ticks.iter().min().unwrap() as f64 / SECONDS as f64;
    let Conditions { delay_ns, loss, .. } = conditions;
    let counts = world.counts(0);
    println!("round trip {} ms, loss {loss}: {rate} Hz, {counts:?}", 2 * delay_ns / MS);
    rate
}

#[test]
fn one_percent_loss_costs_the_tightest_cycles_little() {
    let clean = Conditions { delay_ns: 2 * MS, ..Conditions::default() };
    let rate = |loss| tight_rate(World::running(16, 2, 8), Conditions { loss, ..clean });
    let (clean, lossy) = (rate(0.0), rate(0.01));
    assert!(lossy >= 0.97 * clean && lossy >= 0.8 * 50.0, "{lossy} Hz against {clean} Hz");
}

#[test]
fn one_percent_loss_in_bursts_keeps_four_fifths_of_the_rate() {
    let bursts = Conditions { delay_ns: 2 * MS, loss: 0.01, bursts: true, ..Conditions::default() };
    assert!(tight_rate(World::running(16, 2, 8), bursts) >= 0.8 * 50.0);
}

/// The table in `journal/loss-healing.md`.
#[test]
#[ignore = "prints figures"]
fn rates_under_loss() {
    for (delay_ms, loss, bursts) in [
        (2, 0.0, false),
        (2, 0.01, false),
        (2, 0.05, false),
        (2, 0.01, true),
        (10, 0.0, false),
        (10, 0.01, false),
    ] {
        let conditions =
            Conditions { delay_ns: delay_ms * MS, loss, bursts, ..Conditions::default() };
        assert!(tight_rate(World::running(16, 2, 8), conditions) > 0.0);
    }
}
