//! Rehearsals.

use crate::run::{load, plain};
use carry::{Carry, Difference, Rehearsal, Rehearsed};
use reference::Interpreter;

const OLD: &str = "type Aspect = enum { Red, Green };
    node m(v: int) returns (aspect: Aspect; sum, speed: int);
    let aspect = if v > 7 then Red else Green; sum = (0 -> pre sum) + v; speed = v; tel";

/// `v` is the tick. The ticks from `from` to 9 are rehearsed.
fn rehearse(new: &str, rows: &str, from: u64) -> Rehearsed {
    let (old, new) = (load(OLD), load(new));
    let mut interpreter = Interpreter::new(&old).unwrap();
    (0..from).for_each(|tick| _ = interpreter.step(&[Some(tick)]));
    let state = interpreter.checkpoint(&old, vec![None]).unwrap();
    let carry = Carry::drafted(&old, &new, &plain(rows).unwrap(), &state).unwrap().0;
    let mut rehearsal =
        Rehearsal::of_regions(carry, (from > 0).then_some(&state), (&[], None), &[false]).unwrap();
    (from..10).for_each(|tick| {
        rehearsal.step(tick, &[Some(tick)], interpreter.step(&[Some(tick)]).outputs)
    });
    rehearsal.finish()
}

fn difference(stream: &str, ticks: u64, first: u64, was: &str, would_be: &str) -> Difference {
    Difference { stream: stream.into(), ticks, first, was: was.into(), would_be: would_be.into() }
}

#[test]
fn only_streams_whose_values_mean_something_else_differ() {
    let new = OLD.replace("Red, Green", "Red, Yellow, Green").replace("v > 7", "v > 4");
    assert_eq!(rehearse(&new, "", 3).differences, [difference("aspect", 3, 5, "Green", "Red")]);
    assert_eq!(rehearse(&new, "", 6).differences, [difference("aspect", 2, 6, "Green", "Red")]);
    let later = OLD.replace("0 -> pre", "1 -> pre");
    assert_eq!(rehearse(&later, "", 0).differences, [difference("sum", 10, 0, "0", "1")]);
    assert_eq!(rehearse(&later, "", 1).differences, []);
}

#[test]
fn renamed_columns_follow_the_carry_file_and_new_inputs_stand_still() {
    let new = OLD
        .replace("v: int", "kmh, extra: int")
        .replace(" v", " kmh")
        .replace("speed = kmh;", "shown = kmh + extra; assert kmh < 8;")
        .replace("speed:", "shown:");
    let rehearsed = rehearse(&new, "kmh,v shown,speed extra,100", 2);
    assert_eq!(
        (rehearsed.compared, rehearsed.differences),
        (3, vec![difference("shown", 8, 2, "2", "102")])
    );
    assert_eq!(rehearsed.assumed, [("extra".into(), "100".into())]);
    let verdicts = Vec::from_iter(rehearsed.verdicts.iter().map(ToString::to_string));
    assert_eq!(verdicts, ["m.lus:3: assert is broken at tick 8 (2 in all), which voids the proof"]);
}

#[test]
fn a_past_input_that_the_new_type_lacks_is_unknown() {
    let new = OLD.replace("v: int", "v: subrange [0, 8] of int");
    assert_eq!(rehearse(&new, "", 2).differences[0], difference("aspect", 1, 9, "Red", "unknown"));
}

#[test]
fn a_variable_that_becomes_an_input_keeps_its_value_as_in_the_change() {
    let new = "node m(v, sum: int) returns (speed: int); let speed = v + sum; tel";
    assert_eq!(rehearse(new, "sum,keep", 4).differences, [difference("speed", 6, 4, "4", "10")]);
}

#[test]
fn a_row_gives_a_set_input_its_value_until_that_is_set_again() {
    let model = load("node m(v: int) returns (speed: int); let speed = v; tel");
    let mut interpreter = Interpreter::new(&model).unwrap();
    interpreter.step(&[Some(1)]);
    let state = interpreter.checkpoint(&model, vec![Some(1)]).unwrap();
    let differences = |is_set| {
        let carry = Carry::new(&model, &model, &plain("v,40").unwrap(), &state).unwrap();
        let mut rehearsal =
            Rehearsal::of_regions(carry, Some(&state), (&[], None), &[is_set]).unwrap();
        (1..).zip([1, 1, 2, 1]).for_each(|(tick, v)| rehearsal.step(tick, &[Some(v)], &[Ok(v)]));
        rehearsal.finish().differences
    };
    assert_eq!(differences(true), [difference("speed", 2, 1, "1", "40")]);
    assert_eq!(differences(false), []);
}
