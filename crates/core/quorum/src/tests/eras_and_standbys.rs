//! What opening an era does to the choice of a leader.

use super::rules::{Rule, removing};
use super::standby::{HOME, STANDBY, events, leads, running};
use super::wires::End;
use crate::{Event, RecorderPhase};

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

/// Whether the instance that neighbours follow leads, or else the zone is named. The standby `restarts` or not.
fn agree_after_a_forgotten_takeover(restarts: bool) -> bool {
    let mut zone = running();
    (zone.load.entries, zone.witnessed) = (0, true);
    zone.run(5);
    let image = [0, 1, 2].map(|seat| (zone.recorder(seat).clone(), zone.disks[seat].store.clone()));
    let (home, cells) = (zone.controllers[HOME].take(), zone.cells.clone());
    zone.run_until(100, |zone| leads(zone, STANDBY));
    zone.run(3);
    let announced = zone.writer(STANDBY).epoch();
    for (seat, (recorder, store)) in image.into_iter().enumerate() {
        (zone.processes[seat].as_mut().unwrap().recorder, zone.disks[seat].store) =
            (recorder, store);
    }
    (zone.controllers[HOME], zone.messages) = (home, Vec::new());
    for ((cell, old), wire) in zone.cells.iter_mut().zip(cells).zip(&zone.wires.cells) {
        if wire.from != End::Writer(STANDBY) {
            cell.shown = old.shown;
        }
    }
    zone.refresh(|| true);
    restarts.then(|| zone.boot_controller(STANDBY));
    zone.run(100);
    let leads_on = |writer| leads(&zone, writer) && zone.writer(writer).epoch() >= announced;
    let is_named = matches!(zone.recorder(0).phase(), RecorderPhase::Outdated { .. });
    leads_on(HOME) || leads_on(STANDBY) || is_named
}

#[test]
fn recorders_that_have_forgotten_a_takeover_are_told_of_it() {
    let both = || [false, true].map(agree_after_a_forgotten_takeover);
    assert_eq!([both(), removing(Some(Rule::TakeoverIsKept), both)], [[true; 2], [false; 2]]);
}
