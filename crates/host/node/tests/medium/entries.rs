//! A cell with a log's entries, each of which stays in it for four ticks.

use crate::world::{Conditions, MS, World};
use port::Cells;
use rand::RngCore;

const HEAD: usize = 40;
const ENTRY: usize = 200;

/// Returns the last sample, and for each tick whether the recorder had its sample by the next.
fn append(world: &mut World, ticks: usize) -> (Vec<u8>, Vec<bool>) {
    let mut sample = vec![0; HEAD + 4 * ENTRY];
    let tick = |_| {
        sample[HEAD..].rotate_left(ENTRY);
        world.rng.fill_bytes(&mut sample[1..HEAD]);
        world.rng.fill_bytes(&mut sample[HEAD + 3 * ENTRY..]);
        world.node(0).write(1, &sample);
        world.run(20 * MS);
        recorded(world) == sample
    };
    let arrivals = (0..ticks).map(tick).collect();
    (sample, arrivals)
}

fn recorded(world: &mut World) -> Vec<u8> {
    let mut cell = vec![0; 2_000];
    let length = world.node(1).read(0, &mut cell);
    cell[..length].into()
}

#[test]
fn each_entry_is_sent_once() {
    let mut world = World::of_a_log(1);
    append(&mut world, 20);
    let before = world.counts(0).bytes_sent;
    assert_eq!(append(&mut world, 100).1, [true; 100]);
    let sent = (world.counts(0).bytes_sent - before) as usize / 100;
    assert!(sent < 2 * ENTRY, "{sent} bytes a tick");
}

#[test]
fn the_last_sample_arrives_after_any_loss_reordering_or_restart() {
    for seed in 0..60 {
        let mut world = World::of_a_log(seed);
        append(&mut world, 10);
        let (loss, jitter_ns) = [(0.3, 0), (0.0, 45 * MS), (0.1, 30 * MS)][seed as usize % 3];
        let calm = world.conditions;
        world.conditions = Conditions { loss, jitter_ns, duplication: 0.1, ..calm };
        if seed % 10 == 0 {
            world.restart(1);
        }
        let (sample, _) = append(&mut world, 2 + seed as usize % 5);
        world.conditions = calm;
        world.run(200 * MS);
        assert!(recorded(&mut world) == sample, "seed {seed}");
    }
}

#[test]
fn a_lost_entry_is_made_good_within_a_tick_and_a_round_trip() {
    let mut world = World::of_a_log(1);
    world.conditions.delay_ns = 5 * MS;
    append(&mut world, 20);
    world.conditions.loss = 1.0;
    append(&mut world, 1);
    world.conditions.loss = 0.0;
    assert_eq!(append(&mut world, 5).1[1..], [true; 4]);
}
