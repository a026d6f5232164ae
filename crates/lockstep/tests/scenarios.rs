//! `lockstep test`.

mod support;

use support::Sandbox;

const MODEL: &str = "type aspect = enum { Red, Green };
node timer(on: bool) returns (done: bool); var count: int;
let count = if on then (0 -> pre count) + 1 else 0; done = count >= 100; tel
node m(occupied: bool; speed: real) returns (signal: aspect; third: real);
let
  signal = if timer(not occupied) then Green else Red;
  third = 1.0 / speed;
  check \"slow\" speed < 100.0;
tel";

fn sandbox(scenario: &str) -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.write("m.lus", MODEL);
    sandbox.write("s.csv", scenario);
    sandbox
}

const PASSING: &str = "tick,occupied,speed,signal,third,signal/count,note
0,true,1.5,Red,0.666666666667,,a train
,,,,,,it leaves
10,false,,,,1,
108,,,Red,,,
109,,,Green,,100,
";

#[test]
fn inputs_hold_between_rows_and_each_scenario_begins_at_tick_0() {
    let sandbox = sandbox(PASSING);
    sandbox.write("clear.csv", "tick,signal,speed\n0,,1\n98,Red,\n99,Green,\n");
    let arguments = "test m.lus s.csv clear.csv";
    assert_eq!(
        sandbox.ok(arguments),
        "ok: s.csv: 6 expected values\nok: clear.csv: 2 expected values\n"
    );
    sandbox.expect(0, "clear.csv leaves out 1 input at tick 0", arguments);
}

#[test]
fn a_spreadsheets_file_reads_like_a_clean_one() {
    let saved = PASSING.replace(',', ";").replace('.', ",").replace("true", "TRUE");
    let saved = format!("\u{feff}Block test\n{}", saved.replace("occupied", "Occupied"));
    assert_eq!(
        sandbox(&saved.replace('\n', "\r\n")).ok("test m.lus s.csv"),
        "ok: s.csv: 6 expected values\n"
    );
}

#[test]
fn a_failure_names_the_file_line_tick_and_signal() {
    for (rows, failure) in [
        ("0,1,,\n\n98,,Green,", "s.csv:4: at tick 98, `signal` is Red, but Green is expected"),
        ("0,3,,0.3333", "s.csv:2: at tick 0, `third` is 0.3333333333333333, but 0.3333 is"),
        ("0,0,,1", "s.csv:2: at tick 0, `third` is undefined by division by zero (m.lus:7)"),
        (
            "0,1,,\n5,200,,\n9,1,Red,",
            "s.csv:3: m.lus:8: property `slow` is broken at tick 5 (4 in all)",
        ),
    ] {
        let sandbox = sandbox(&format!("tick,speed,signal,third\n{rows}\n"));
        sandbox.write("good.csv", PASSING);
        let said = sandbox.stderr(1, "test m.lus s.csv good.csv");
        assert!(said.contains(failure) && said.contains("1 of 2 scenarios failed"), "{said}");
    }
}

#[test]
fn a_scenario_with_a_cell_that_would_be_passed_over_is_refused() {
    for (scenario, refusal) in [
        ("tick,singal\n0,Red", "did you mean `signal`?"),
        ("tick,signal,signal\n0,Red,Green", "more than one column `signal`"),
        ("tick,,signal\n0,Green,Red", "s.csv:2: the cell `Green` in column 2 has no header"),
        ("tick,signal\n5,Red\n5,Red", "s.csv:3: tick 5 follows tick 5"),
        ("tick,signal\n0,Red\n,Green", "s.csv:3: column `tick`"),
        ("tick,signal\n99999999999,Red", "s.csv:2: column `tick`"),
        ("tick,signal\n0,Amber", "s.csv:2: column `signal`"),
        ("0,Green\ntick,signal\n1,Red", "s.csv:1: this row is above the header"),
        ("tick,signal\n", "has no rows"),
    ] {
        sandbox(scenario).expect(2, refusal, "test m.lus s.csv");
    }
}

#[test]
fn an_output_that_is_undefined_between_rows_fails_its_scenario() {
    let sandbox = sandbox("tick,speed,brake\n0,20,false\n10,0,\n20,20,false\n");
    sandbox.write(
        "m.lus",
        "node m(speed: int) returns (brake: bool); let brake = 1000 div speed < 10; tel",
    );
    let error =
        "s.csv:3: at tick 10, `brake` is undefined by division by zero (m.lus:1), which ends";
    sandbox.expect(1, error, "test m.lus s.csv");
}
