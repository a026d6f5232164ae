//! A leap of a recorder's clock breaks a watch only if the leader's own machine has stood still.

use crate::track::{HOME, Track, recorder};
use sim::MILLISECOND;
use sim::scenario::{Family, Scenario, run_with_changes};

#[test]
fn an_instance_that_is_paused_as_it_starts_breaks_no_watch() {
    let scenario = Scenario { seed: 8_810_145, family: Family::Network, standby: true };
    run_with_changes(scenario, false).unwrap();
}

#[test]
fn a_pause_at_any_moment_of_a_restart_invents_no_train() {
    for seed in 0..60 {
        let mut track = Track::new(seed, false, 0.0);
        track.restart(HOME);
        track.run(3 * seed);
        track.cluster.pause(HOME, true);
        track.run(900);
        track.cluster.wake_all();
        assert_eq!(track.trains(), [0, 0], "seed {seed}");
    }
}

#[test]
fn the_end_of_a_delay_that_all_samples_of_a_clock_have_had_invents_no_train() {
    for seed in 0..9 {
        let (mut track, late) = (Track::new(seed, false, 0.0), 1 + seed as u8 % 3);
        let delay = |track: &mut Track, ms| {
            (0..late).for_each(|it| track.cluster.delay(recorder(it), HOME, ms * MILLISECOND))
        };
        delay(&mut track, 700);
        track.run(1_000);
        track.restart(if late == 1 { recorder(0) } else { HOME });
        track.run(8_000);
        delay(&mut track, 0);
        track.run(1_000);
        assert_eq!(track.trains(), [0, 0], "seed {seed}");
    }
}

#[test]
fn a_true_freeze_is_a_break_also_on_slow_disks_and_beside_a_late_recorder() {
    for seed in 0..8 {
        let (mut track, frozen_ns) = (Track::new(seed, false, 0.0), 560 * MILLISECOND);
        track.cluster.set_fsync([1, 95][seed as usize % 2] * MILLISECOND);
        track.cluster.delay(recorder(0), HOME, seed / 4 * 700 * MILLISECOND);
        track.restart(recorder(0));
        track.run(5_000);
        track.cluster.pause(HOME, true);
        track.cluster.run_for(frozen_ns).unwrap();
        track.cluster.thaw(HOME, frozen_ns);
        track.drivers[0].as_mut().unwrap().frozen_ns = frozen_ns;
        track.cluster.set_fsync(MILLISECOND);
        assert_eq!(track.trains(), [1, 1], "seed {seed}");
    }
}
