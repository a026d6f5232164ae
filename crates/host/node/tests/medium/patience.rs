//! A cell that nobody can use yet, or that has not changed, starts no frame of its own until its deadline.

use crate::world::{MS, World};
use port::bytes::{Pen, Put};
use port::{Cells, annex};

/// A link cell's sample whose rows wait for a commit.
fn unproved(value: u8) -> Vec<u8> {
    let mut awaited = Pen { bytes: &mut [0; 64], at: 0 };
    awaited.put_byte(0xa5);
    quorum::Position::default().put(&mut awaited);
    awaited.put(0u64);
    let mut sample = vec![value; 100];
    let length = annex::replace(&mut sample, 16, awaited.written());
    sample.truncate(length);
    assert!(protocol::gate::Awaited::by(&sample).flatten().is_some());
    sample
}

#[test]
fn rows_without_a_proof_leave_with_another_cell_or_within_a_tick() {
    let mut world = World::running(2, 2, 1);
    world.run(300 * MS);
    world.node(0).write(2, &unproved(1));
    world.run(16 * MS);
    assert_eq!(world.seen(0, 2), 0);
    world.run(7 * MS);
    assert_eq!(world.seen(0, 2), 1);

    world.node(0).write(2, &unproved(3));
    world.node(1).write(3, &[2; 8]);
    world.run(3 * MS);
    assert_eq!(world.seen(0, 2), 3);
}

#[test]
fn an_idle_link_sweeps_its_cells_in_a_frame_or_two_a_second() {
    let mut world = World::running(2, 20, 1);
    world.write_all(1, 8);
    world.run(1_000 * MS);
    let before = world.counts(0).sent;
    world.run(10_000 * MS);
    let sent = world.counts(0).sent - before;
    assert!(sent <= 30, "{sent} datagrams for 400 cells");
}

#[test]
fn a_link_that_has_never_had_a_cell_keeps_itself_alive_and_replaces_its_keys() {
    let mut world = World::running(2, 1, 1);
    world.run(1_000 * MS);
    let before = world.counts(0);
    world.run(130_000 * MS);
    let after = world.counts(0);
    assert!(after.sent >= before.sent + 120 && after.greetings > before.greetings, "{after:?}");
}
