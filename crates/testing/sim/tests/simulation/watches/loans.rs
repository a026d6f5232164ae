//! A leader that borrows its standby's readings.

use crate::track::{HOME, OCCUPIED, READERS, STANDBY, Track};
use sim::{Driver, MILLISECOND};

/// Only `a` is read on the other controller.
const MODEL: &str = "node main(a, b, c, d: bool) returns (y, z, x: bool);
let y = not b; z = c or d; x = not a; tel";

/// The standby has one driver for `a` and one for `b`. The home has only one for the other two.
struct Crossed {
    track: Track,
    drivers: [Driver; 3],
}

impl Crossed {
    fn new() -> Self {
        let track = Track::of(MODEL, 1, true, 0.0);
        let seats = [(STANDBY, 0), (STANDBY, 1), (HOME, 0)];
        let drivers = seats.map(|(instance, seat)| track.cluster.driver(instance, seat));
        let mut crossed = Self { track, drivers };
        crossed.run(2_000);
        assert!(crossed.track.leads(HOME));
        crossed
    }

    /// Gives the new ticks of `a` and `b`.
    fn run(&mut self, ms: u64) -> [Vec<u64>; 2] {
        let before = [0, 1].map(|it| self.track.input(it).values.len());
        for _ in 0..ms / 10 {
            for (own, driver) in (0..).zip(&mut self.drivers) {
                let reading = |input: u32| (input.min(2) == own).then_some(0);
                driver.scan(self.track.cluster.now_ns(), reading);
            }
            self.track.cluster.run_for(10 * MILLISECOND).unwrap();
        }
        [0, 1].map(|it| self.track.input(it).values[before[it]..].to_vec())
    }
}

#[test]
fn borrowed_inputs_of_different_drivers_do_not_wait_for_each_other() {
    let mut crossed = Crossed::new();
    READERS.into_iter().for_each(|it| crossed.track.cluster.pause(it, true));
    crossed.run(2_000);
    let [a, b] = crossed.run(2_000);
    assert!(a.is_empty() && b.len() > 90 && !b.contains(&OCCUPIED), "{a:?} and {b:?}");
}

#[test]
fn a_loan_goes_on_after_a_pause_of_the_standby() {
    let mut crossed = Crossed::new();
    crossed.track.cluster.pause(STANDBY, true);
    assert!(crossed.run(800)[1].contains(&OCCUPIED));
    crossed.track.cluster.wake_all();
    crossed.run(4_000);
    let [_, b] = crossed.run(2_000);
    assert!(crossed.track.leads(HOME) && b.len() > 90 && !b.contains(&OCCUPIED), "{b:?}");
}
