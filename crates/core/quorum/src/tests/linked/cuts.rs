//! Recorders that restart while a link between two of them is down.

use super::script_shows;
use super::scripts::Outcome;
use super::world::{Harm, World};
use crate::tests::rules::Rule::ClosedStaysSure;
use crate::tests::zone::Message;

/// Seats 0 and 1 restart in a cut that lasts, and the sensor must then save at its full rate.
fn restart_in_a_cut(
    passes: fn(&Message) -> bool,
    has_detours: bool,
    restart: fn(&mut World, usize, usize),
) -> Outcome {
    let mut world = World::lone()?;
    world.carries_receipts = false;
    world.sense(300, passes)?;
    (0..2).for_each(|seat| restart(&mut world, 0, seat));
    for _ in 0..400 {
        // Its process takes the requests of a recorder that does not serve round a cut link.
        let detours = [0, 1, 2].map(|seat| has_detours && world.zones[0].era(seat).is_none());
        world.sense(1, |it| {
            let asker = it.seats()[usize::from(matches!(it, Message::Reply(_)))];
            passes(it) || detours[asker]
        })?;
    }
    let saved = world.committed[0];
    world.sense(400, passes)?;
    if world.committed[0] >= saved + 400 { Ok(()) } else { Err(Harm::Stuck) }
}

fn avoids_one_link(message: &Message) -> bool {
    message.seats().contains(&1)
}

#[test]
fn a_recorder_that_is_left_in_an_old_era_deposes_no_writer() -> Outcome {
    restart_in_a_cut(|it| !it.seats().contains(&2), false, World::continue_recorder)
}

#[test]
fn two_recorders_restart_although_one_cannot_reach_the_third() {
    script_shows(Harm::Stuck, ClosedStaysSure, || {
        restart_in_a_cut(avoids_one_link, false, World::continue_recorder)
    });
}

#[test]
fn two_hosts_reboot_although_one_cannot_reach_the_third() -> Outcome {
    restart_in_a_cut(avoids_one_link, true, World::boot_recorder)
}

#[test]
fn a_recorder_that_is_killed_again_before_it_serves_restarts_beside_a_cut_link() -> Outcome {
    restart_in_a_cut(avoids_one_link, true, |world, zone, seat| {
        world.continue_recorder(zone, seat);
        if seat == 1 {
            world.continue_recorder(zone, 2);
            world.sense(20, avoids_one_link).unwrap();
            world.continue_recorder(zone, seat);
        }
    })
}
