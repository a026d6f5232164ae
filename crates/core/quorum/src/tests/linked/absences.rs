//! Recorders that find by their clocks that they have been away.

use super::scripts::Outcome;
use super::world::{Harm, World};
use crate::ABSENCE;

/// Zone 0 saves an input on the recorders `awake`. Those `restored` go back to before that, with the
/// sensor, which then latches another. The one recorder that knows better is slow to be heard.
fn put_back(
    awake: &[usize],
    restored: &[usize],
    do_clocks_leap: bool,
    is_loss_harm: bool,
) -> Outcome {
    let mut world = World::at_rest()?;
    (world.is_sound, world.has_images, world.may_doubt) = (is_loss_harm, !is_loss_harm, true);
    let image = world.image();
    world.trigger(0, &[], true)?;
    (0..2).try_for_each(|_| world.rest(awake))?;
    for &seat in restored {
        world.roll_back_recorder(0, seat, &image);
        if do_clocks_leap {
            world.zones[0].slept[seat] = Default::default();
        }
    }
    world.roll_back_controller(0, &image);
    world.zones[0].wipe_cells();
    world.trigger(0, &[], true)?;
    let witness = world.zones[0].recorders[2].take();
    world.run(12)?;
    world.zones[0].recorders[2] = witness;
    if is_loss_harm { world.heal() } else { world.end_as_one_history() }
}

pub fn two_recorders_are_put_back_with_their_writer() -> Outcome {
    put_back(&[0, 1, 2], &[0, 1], true, true)
}

pub fn one_is_put_back_with_its_writer_beside_one_that_lags() -> Outcome {
    put_back(&[0, 2], &[0], true, true)
}

pub fn two_recorders_are_put_back_with_their_clocks(is_loss_harm: bool) -> Outcome {
    put_back(&[0, 1, 2], &[0, 1], false, is_loss_harm)
}

pub fn two_recorders_wake_and_the_third_is_dead() -> Outcome {
    let mut world = World::running()?;
    (world.zones[0].recorders[2], world.now) = (None, world.now + ABSENCE);
    let before = world.committed[0];
    world.run(40)?;
    (world.committed[0] > before + 2).then_some(()).ok_or(Harm::Stuck)
}

/// A zone with no links saves ticks after a power cut. Some recorders then go back to before the cut with their
/// clocks, so any other knows of later starts of both its peers. They must stop serving their era within 0.7 s.
pub fn recorders_are_put_back_to_before_a_power_cut(restored: &[usize]) -> Outcome {
    let mut world = World::lone()?;
    (world.is_sound, world.has_images) = (false, true);
    let (image, old_era) = (world.image(), world.zones[0].era(0));
    world.cut_power(0);
    world.run_without(&[1, 2, 3], 60)?;
    assert!(world.zones[0].era(2) > old_era && old_era.is_some());
    restored.iter().for_each(|&seat| world.roll_back_recorder(0, seat, &image));
    world.roll_back_controller(0, &image);
    world.zones[0].wipe_cells();
    world.run(28)?;
    let goes_on = restored.iter().any(|&seat| world.zones[0].era(seat) == old_era);
    if goes_on { Err(Harm::TwoHistories) } else { Ok(()) }
}

/// The others have been marked for the era that it is still asking them to promise, and have started again.
#[test]
fn an_opener_that_is_put_back_to_before_its_marks_asks_for_a_later_era() -> Outcome {
    use super::scripts::{asks, is_go};
    use crate::message::Question;
    let mut world = World::running()?;
    world.zones[0].recorders[0].as_mut().unwrap().doubt();
    while !world.messages.iter().any(|it| asks(it, |it| matches!(it, Question::Promise { .. }))) {
        world.run(1)?;
    }
    let image = world.image();
    while !world.messages.iter().any(is_go) {
        world.run(1)?;
    }
    world.messages.clear();
    (0..3).for_each(|seat| world.boot_recorder(1, seat));
    world.roll_back_recorder(0, 0, &image);
    // No answer tells it that its clock has gone back.
    world.zones[0].slept[0] = Default::default();
    world.heal()
}
