//! What opening an era does to the choice of a leader.

use super::rules::{Rule, removing};
use super::standby::{HOME, STANDBY, events, leads, running};
use crate::Event;

/// The triggers for which each of several eras stops a log whose home is dead.
fn pauses() -> [usize; 5] {
    let mut zone = running();
    zone.controllers[HOME] = None;
    zone.run_until(100, |zone| leads(zone, STANDBY));
    [(); 5].map(|()| {
        let before = events(&zone, STANDBY).len();
        // A recorder that restarted would forget its back-off.
        zone.processes[0].as_mut().unwrap().recorder.doubt();
        let pause = zone
            .run_until(100_000, |zone| events(zone, STANDBY)[before..].contains(&Event::Started));
        zone.run(5);
        pause
    })
}

#[test]
fn eras_in_quick_succession_do_not_slow_a_standby_whose_home_is_dead() {
    let all = [pauses(), removing(Some(Rule::EraDeposesNobody), pauses)];
    assert_eq!(all.map(|it| it.iter().all(|&pause| pause < 2 * it[0])), [true, false], "{all:?}");
}
