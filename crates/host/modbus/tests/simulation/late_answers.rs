//! Answers that a serial gateway passes off as another read's. The world fails any scan that takes one.

use crate::device::Fault;
use crate::world::*;

const TWINS: Map = Map { units: 1, writes: 0, reads: 2, ..GATEWAY };

#[test]
fn a_late_answer_is_not_believed_after_any_number_of_exceptions() {
    for exceptions in 0..4 {
        let mut world = World::new(TWINS);
        let mut faults = [vec![Fault::Busy; exceptions], vec![Fault::Swapped]].concat();
        world.misbehave(move |it| faults.pop_if(|next| *next == Fault::Busy || it.address == 2));
        world.run(1_000);
        assert!(world.field.units[0].scans > 80);
    }
}

#[test]
fn an_answer_that_is_put_off_or_has_a_strange_number_is_named_as_such() {
    let mut world = World::new(TWINS);
    world.misbehave(|_| Some(Fault::Refused(5)));
    world.run(100);
    let strange = modbus::cycle::Event::Received(&[0x70, 0, 0, 0, 0, 5, 0, 4, 2, 0, 0]);
    world.cycle.handle(strange, ms(world.field.now), &mut world.field);
    for trouble in ["it has put the request off", "an answer has the number of no recent request"] {
        assert!(world.field.troubles.contains(trouble), "{:?}", world.field.troubles);
    }
}
