//! `check` and `reference`, as a user sees them.

mod support;

use support::Sandbox;

const DIVIDER: &str = "\
node divider(x: int) returns (quotient, copy: int);
let
  quotient = 6 div x;
  copy = x;
  assert x < 3;
tel";

#[test]
fn check_counts_a_good_model_and_its_placement() {
    let summary = Sandbox::with_passing_loop().ok("check model.lus --placement placement.csv");
    assert!(
        summary.starts_with("ok: node `") && summary.ends_with(", 3 controllers\n"),
        "{summary}"
    );
}

#[test]
fn check_says_that_proofs_used_rationals_only_of_a_model_with_reals() {
    let sandbox = Sandbox::new();
    sandbox.write("int.lus", DIVIDER);
    sandbox.write("real.lus", "node m(x: int) returns (y: bool); let y = real(x) > 0.5; tel");
    assert_eq!(sandbox.stderr(0, "check int.lus"), "");
    assert!(sandbox.stderr(0, "check real.lus").contains("rationals"));
}

#[test]
fn a_bad_model_placement_or_input_exits_2_with_its_place() {
    let sandbox = Sandbox::new();
    sandbox.write("m.lus", DIVIDER);
    sandbox.write("typo.lus", &DIVIDER.replace("copy = x", "copy = xx"));
    sandbox.write("cycle.lus", &DIVIDER.replace("copy = x", "copy = copy"));
    sandbox.write("placement.csv", "signal,controller\nx,a\nquotient,a\n");
    sandbox.write("good.csv", "tick,x\n0,1\n");
    sandbox.write("bad.csv", "tick,x\n0,1\n1,many\n");
    for (arguments, expected) in [
        ("check absent.lus", "cannot read absent.lus"),
        ("check typo.lus", "typo.lus:4:10"),
        ("check cycle.lus", "same-tick cycle"),
        ("check m.lus --main divder", "did you mean `divider`?"),
        ("check m.lus --placement placement.csv", "copy"),
        ("reference cycle.lus --inputs good.csv", "same-tick cycle"),
        ("reference m.lus --inputs bad.csv", "many"),
    ] {
        let stderr = sandbox.stderr(2, arguments);
        assert!(
            stderr.contains(expected) && stderr.matches("error:").count() == 1,
            "{arguments}: {stderr}"
        );
    }
}

#[test]
fn an_undefined_output_stops_for_good_while_the_others_go_on() {
    let sandbox = Sandbox::new();
    sandbox.write("m.lus", DIVIDER);
    sandbox.write("in.csv", "tick,x\n0,2\n1,0\n2,1\n");
    let output = sandbox.output("reference m.lus --inputs in.csv");
    assert_eq!(output.status.code(), Some(1));
    assert_eq!(String::from_utf8_lossy(&output.stdout), "tick,quotient,copy\n0,3,2\n1,,0\n2,,1\n");
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(
        stderr.contains("m.lus:3: division by zero, so `quotient` stops before tick 1"),
        "{stderr}"
    );
}

#[test]
fn a_broken_assertion_is_reported_with_its_tick_and_changes_no_stream() {
    let sandbox = Sandbox::new();
    sandbox.write("m.lus", DIVIDER);
    sandbox.write("in.csv", "tick,x\n0,2\n1,3\n2,6\n");
    let arguments = "reference m.lus --inputs in.csv";
    assert_eq!(sandbox.output(arguments).stdout, b"tick,quotient,copy\n0,3,2\n1,2,3\n2,1,6\n");
    sandbox.expect(1, "m.lus:5: assert is broken at tick 1 (2 in all)", arguments);
}

#[test]
fn a_broken_property_fails_the_reference_and_one_that_cannot_be_evaluated_is_only_listed() {
    let sandbox = Sandbox::new();
    let model = "node m(occupied: bool) returns (green: bool); let green = true;
        --%PROPERTY \"protects\" occupied => not green;
        --%PROPERTY forall (i: int) i >= i;
        tel";
    sandbox.write("m.lus", model);
    sandbox.write("clear.csv", "tick,occupied\n0,false\n");
    sandbox.write("train.csv", "tick,occupied\n0,false\n1,true\n");
    let listed = "warning: m.lus:3: property `forall (i: int) i >= i` is not evaluated";
    sandbox.expect(0, listed, "check m.lus");
    sandbox.expect(0, listed, "reference m.lus --inputs clear.csv");
    let broken = "error: m.lus:2: property `protects` is broken at tick 1";
    sandbox.expect(1, broken, "reference m.lus --inputs train.csv");
}
