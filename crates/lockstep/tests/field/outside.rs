//! Open bugs that only outside scripts show so far. Those are in `../shared/finds`, and need Python and root.

use std::path::Path;
use std::process::Command;

#[track_caller]
fn assert_holds(script: &str) {
    let shared = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../shared");
    let script = shared.join("finds/t9").join(script).with_extension("py");
    assert!(script.exists(), "there is no {}", script.display());
    let mut python = Command::new("python3");
    python.arg("-B").arg(script).env("LOCKSTEP", env!("CARGO_BIN_EXE_lockstep"));
    assert_eq!(python.status().unwrap().code(), Some(0));
}

#[test]
#[ignore = "expected to fail: journal/bugs/n-lost-writes-that-are-not-doubted.md"]
fn a_write_that_is_lost_with_its_connection_is_doubted() {
    assert_holds("lost_connection_leaves_green");
}

#[test]
#[ignore = "expected to fail: journal/bugs/n-lost-writes-that-are-not-doubted.md"]
fn so_is_one_that_is_given_up_for_another_unit() {
    assert_holds("other_units_answer_ends_doubt");
}

#[test]
#[ignore = "expected to fail: journal/bugs/n-lost-writes-that-are-not-doubted.md"]
fn and_one_before_a_switch() {
    assert_holds("green_survives_switch_and_term");
}

#[test]
#[ignore = "expected to fail: journal/bugs/n-lost-writes-that-are-not-doubted.md"]
fn and_one_of_a_gateway_that_was_killed() {
    assert_holds("restarted_gateway_shows_two_values");
}

#[test]
#[ignore = "expected to fail: journal/bugs/n-lost-writes-that-are-not-doubted.md"]
fn a_record_does_not_repeat_an_early_safe_value() {
    assert_holds("record_repeats_its_early_fall");
}

#[test]
#[ignore = "expected to fail: journal/bugs/n-early-question-is-dropped.md"]
fn a_train_that_is_told_of_just_after_a_resume_is_latched() {
    assert_holds("early_question_is_dropped");
}
