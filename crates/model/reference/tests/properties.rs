//! Properties and contracts: what is broken, what is not evaluated, and what happens to their own state.

use lustre::Model;
use reference::{Checkpoint, Interpreter, StartJudge, Tally, Verdict};

fn load(text: &str) -> Model {
    lustre::load_text("m", text, None).unwrap_or_else(|error| panic!("{error}"))
}

/// Rows of inputs, where `;` ends a row and `?` is unknown.
fn rows(model: &Model, inputs: &str) -> Vec<Vec<Option<u64>>> {
    let row = |row: &str| {
        let cells = row.split_whitespace().zip(model.inputs());
        cells.map(|(cell, it)| (cell != "?").then(|| it.kind.parse(cell).unwrap())).collect()
    };
    inputs.split(';').map(row).collect()
}

fn lines(verdicts: Vec<Verdict>) -> Vec<String> {
    verdicts.iter().map(ToString::to_string).collect()
}

fn state_after(model: &Model, inputs: &str) -> Checkpoint {
    let mut interpreter = Interpreter::new(model).unwrap();
    rows(model, inputs).iter().for_each(|row| _ = interpreter.step(row));
    interpreter.checkpoint(model, vec![None; model.inputs().len()]).unwrap()
}

/// The verdicts from tick 0, or from a stored state. The streams must be those of the model that runs.
fn judge_from(text: &str, stored: Option<&[u8]>, inputs: &str) -> Vec<String> {
    let (model, judged) = (load(text), load(text).with_properties());
    let [mut plain, mut interpreter] = [&model, &judged].map(|model| {
        let mut interpreter = Interpreter::new(model).unwrap();
        stored.inspect(|it| interpreter.restore(&Checkpoint::from_bytes(it, model).unwrap()));
        interpreter
    });
    let mut tally = Tally::default();
    for (tick, row) in (0..).zip(rows(&model, inputs)) {
        let step = interpreter.step(&row);
        assert_eq!(step.outputs, plain.step(&row).outputs);
        tally.note(tick, &step);
    }
    lines(tally.verdicts(&judged, &interpreter))
}

fn judge(text: &str, inputs: &str) -> Vec<String> {
    judge_from(text, None, inputs)
}

fn copy_with(statement: &str) -> String {
    format!("node m(x: int) returns (y: int); let y = x; {statement}\ntel")
}

#[test]
fn each_spelling_of_a_property_is_evaluated_and_named() {
    for (statement, name) in [
        ("--%PROPERTY y <  2;", "y < 2"),
        ("--!PROPERTY y < 2;", "y < 2"),
        ("--%PROPERTY \"small\" y < 2;", "small"),
        ("(*%PROPERTY y < 2; *)", "y < 2"),
        ("/*!PROPERTY : y < 2; */", "y < 2"),
        ("(*%PROPERTY \"small\": y < 2; *)", "small"),
        ("check y < 2;", "y < 2"),
        ("check invariant \"small\" y < 2;", "small"),
        ("check \"small\" y < 0 provided x > 1;", "small"),
    ] {
        let expected = format!("m:1: property `{name}` is broken at tick 1 (2 in all)");
        assert_eq!(judge(&copy_with(statement), "1; 2; 0; ?; 3"), [expected], "{statement}");
    }
}

const CONTRACT: &str = "contract bounded(const top: int) returns (n: int);
    let guarantee \"below\" n <= top; tel
    node count(up, reset: bool) returns (n: int);
    (*@contract
      const step = 1;
      var last: int = 0 -> pre n;
      assume \"one button\" not (up and reset);
      mode rising (require up; require not reset; ensure \"rises\" n = last + step;);
      guarantee \"else none\" not ::rising => n <= last;
      import bounded(2) returns (n);
    *)
    let n = if reset then 0 else (0 -> pre n) + (if up and (true -> pre n < 3) then 1 else 0); tel
    node m(up, reset: bool) returns (a, b: int); let a = count(false, reset); b = count(up, reset); tel";

#[test]
fn a_called_nodes_contract_is_evaluated_with_its_ghosts_modes_and_imports() {
    for text in [CONTRACT, &CONTRACT.replace("(*@contract", "con").replace("*)", "noc")] {
        assert_eq!(judge(text, "true false; true false; false true; false false"), [""; 0]);
        assert_eq!(
            judge(text, "true false; true false; true false; true false; true true"),
            [
                "m:2: guarantee `below` in `b` is broken at tick 2 (2 in all)",
                "m:8: guarantee `rises` in `b` is broken at tick 3",
                "m:7: assumption `one button` in `b` is broken at tick 4, which voids the proof",
            ]
        );
    }
}

const DIVIDE: &str = "function share(x: int) returns (y: int);
    (*@contract assume x <> 0; *) let y = 10 div x; tel
    node m(x: int) returns (y: int); let y = ";

#[test]
fn a_call_that_is_not_active_breaks_no_assumption() {
    let judge = |call: &str| judge(&format!("{DIVIDE}{call}; tel"), "1; 0");
    assert_eq!(judge("condact(x <> 0, share(x), 0)"), [""; 0]);
    assert!(judge("if x <> 0 then share(x) else 0")[0].contains("is broken at tick 1"));
    assert!(judge("when x <> 0 then share(x) else 0")[0].contains("is not evaluated at tick 1"));
}

#[test]
fn a_property_that_cannot_be_evaluated_is_listed_and_the_next_is_still_evaluated() {
    let others = "node imported oracle(x: int) returns (y: bool); \
        node knot(x: int) returns (y: bool); let y = not y; tel \
        node wrong(x: int) returns (y: bool); let y = x; tel \
        node back(x: int) returns (y: bool); let y = m(x) > 0; tel ";
    for (property, reason) in [
        ("forall (i: int) i > y", "quantifiers"),
        ("z > 0", "cannot find variable or constant `z`"),
        ("y + 1", "mismatched types"),
        ("y > > 1", "expected an expression"),
        ("reachable y = 3", "`reachable`"),
        ("oracle(y)", "the imported node `oracle`"),
        ("knot(y)", "at tick 0: unsupported construct"),
        ("wrong(y)", "mismatched types"),
        ("back(y)", "calls itself"),
        ("1 div y = 0", "at tick 0: division by zero"),
    ] {
        let text = format!("{others}{}", copy_with(&format!("check {property}; check y > 0;")));
        let [broken, listed] = &judge(&text, "0")[..] else { panic!("{:?}", judge(&text, "0")) };
        assert_eq!(broken, "m:1: property `y > 0` is broken at tick 0");
        assert!(listed.contains("is not evaluated") && listed.contains(reason), "{listed}");
    }
}

#[test]
fn a_stray_property_and_a_contract_with_a_mistake_are_listed() {
    let text = "node m(x: int) returns (y: int); (*@contract garantee y > 0; *) let y = x; tel
        --%PROPERTY y > 0;";
    assert_eq!(
        judge(text, "0"),
        [
            "m:1: contract `m` is not evaluated: expected a clause of a contract, found `garantee`",
            "m:2: property `y > 0` is not evaluated: it is outside any node"
        ]
    );
}

#[test]
fn a_node_that_failed_under_a_property_still_runs_where_an_equation_calls_it() {
    let text = "node a(x: int) returns (y: int); let y = x + 1; check b(x) > 0; tel
        node b(x: int) returns (y: int); let y = 2 * a(x); tel
        node m(x: int) returns (p, q: int); let p = a(x); q = b(x); tel";
    let verdicts = judge(text, "1");
    assert!(
        verdicts.len() == 1 && verdicts[0].contains("`b(x) > 0` is not evaluated"),
        "{verdicts:?}"
    );
}

const COUNTER: &str = "node sum(x: int) returns (n: int); let n = x + (0 -> pre n); tel
    node same(x: int) returns (y: int); let y = x; check \"rises\" true -> y > pre y; tel
    node m(x: int) returns (n: int); let n = same(sum(x));
      check \"starts\" n = x -> true;
      check \"adds up\" n = sum(x);
    tel";

#[test]
fn a_checkpoint_keeps_the_state_of_properties_and_is_the_same_to_the_model_that_runs() {
    let (model, judged) = (load(COUNTER), load(COUNTER).with_properties());
    let bytes = state_after(&judged, "1; 2; 3").to_bytes(&judged);
    assert_eq!(Checkpoint::from_bytes(&bytes, &model), Ok(state_after(&model, "1; 2; 3")));
    assert_eq!(
        judge_from(COUNTER, Some(&bytes), "0; 1"),
        ["m:2: property `rises` in `n` is broken at tick 0"]
    );
}

#[test]
fn a_checkpoint_without_the_state_of_properties_raises_no_false_alarm() {
    let model = load(COUNTER);
    let bytes = state_after(&model, "1; 2; 3").to_bytes(&model);
    assert_eq!(
        judge_from(COUNTER, Some(&bytes), "0; 1"),
        [
            "m:2: property `rises` in `n` is broken at tick 0",
            "m:5: property `adds up` is not evaluated at tick 0 (2 in all): \
             it looks back to before a change or an upgrade"
        ]
    );
}

#[test]
fn a_state_is_judged_also_by_a_property_that_passes_over_its_first_tick() {
    let verdicts = |statements: &str, before: &str| {
        let model = load(&format!(
            "node m(set: bool) returns (on: bool); let on = set or (false -> pre on); {statements} tel"
        ));
        let mut interpreter = Interpreter::new(&model).unwrap();
        interpreter.restore(&state_after(&model, before));
        let mut judge = StartJudge::new(&model).unwrap();
        let judgement = judge.judge(&interpreter.present(&model), 7, &[Some(0)], None);
        lines([judgement.objections, judgement.warnings].concat())
    };
    let (now, later) = ("check \"off\" not on;", "check \"off\" true -> not on;");
    assert_eq!(verdicts(now, "true"), ["m:1: property `off` is broken at tick 7"]);
    assert_eq!(verdicts(later, "true"), ["m:1: property `off` is broken at tick 8"]);
    assert_eq!([verdicts(now, "false"), verdicts(later, "false")], [[""; 0]; 2]);
}

#[test]
fn a_missing_input_that_only_a_property_remembers_holds_up_no_checkpoint() {
    let text = "node sum(x: int) returns (n: int); let n = x + (0 -> pre n); tel
        node m(x: int) returns (y: int); let y = x; check sum(x) < 9; tel";
    let judged = load(text).with_properties();
    let bytes = state_after(&judged, "?; 1").to_bytes(&judged);
    assert!(judge_from(text, Some(&bytes), "9")[0].contains("is not evaluated at tick 0"));
}

/// What is broken in the text for a prover, when that is run as a model: `assert`, or a property's variable.
fn broken_in_prover_text(text: &str, before: &str, after: &str) -> Vec<(String, u64)> {
    let model = load(text);
    let mut interpreter = Interpreter::new(&model).unwrap();
    interpreter.restore(&state_after(&model, before));
    let written = reference::lustre_from(&model, &interpreter.present(&model)).unwrap();
    let written = load(&written).with_properties();
    let (mut interpreter, mut tally) = (Interpreter::new(&written).unwrap(), Tally::default());
    for (tick, mut row) in (0..).zip(rows(&model, after)) {
        row.resize(written.inputs().len(), Some(0));
        tally.note(tick, &interpreter.step(&row));
    }
    let broken = |verdict: Verdict| match verdict.outcome {
        reference::Outcome::Broken(ticks) => (verdict.subject, ticks.first),
        _ => panic!("{verdict}"),
    };
    tally.verdicts(&written, &interpreter).into_iter().map(broken).collect()
}

#[test]
fn the_text_for_a_prover_has_a_called_nodes_contract_as_properties_from_the_given_state() {
    assert_eq!(
        broken_in_prover_text(
            CONTRACT,
            "true false; true false",
            "true false; true false; true true"
        ),
        [
            ("property `guarantee_below_b_line_2`".into(), 0),
            ("property `guarantee_rises_b_line_8`".into(), 1),
            ("property `assumption_one_button_b_line_7`".into(), 2),
        ]
    );
}

#[test]
fn the_text_for_a_prover_assumes_the_asserts_and_the_main_nodes_assumptions() {
    let text = "contract small(x: int) returns (); let assume x < 9; tel
        node m(x: int) returns (y: int); (*@contract assume x <> 3; import small(x) returns (); *)
        let y = x; assert x > 0; tel";
    let broken = broken_in_prover_text(text, "1", "1; 0; 3; 9");
    assert_eq!(broken, [1, 2, 3].map(|tick| ("assert".to_owned(), tick)));
}

#[test]
fn a_change_keeps_the_history_of_a_property_only_where_its_instance_goes_on_as_it_was() {
    let text = "node sum(x: int) returns (n: int); let n = x + (0 -> pre n); tel
        node meter(x: int) returns (n: int); let n = sum(x); check \"adds up\" n = sum(x); tel
        node m(x: int) returns (a, b: int); let a = meter(x); b = meter(2 * x); tel";
    let old_model = load(text).with_properties();
    let mut old = Interpreter::new(&old_model).unwrap();
    old.restore(&state_after(&old_model, "1; 2"));
    let unevaluated = |text: &str, migrate: fn(u64) -> u64| {
        let (running, model) = (load(text), load(text).with_properties());
        let mut carried =
            old.present(&old_model).convert(&old_model, &old_model.without_properties());
        carried.memories.iter_mut().for_each(|it| *it = it.map(migrate));
        let (mut new, mut tally) = (Interpreter::new(&model).unwrap(), Tally::default());
        new.restore(&carried.convert(&running, &model));
        new.inherit_history(&model, (&old, &old_model));
        tally.note(2, &new.step(&[Some(1)]));
        let verdicts = tally.verdicts(&model, &new);
        assert!(!verdicts.iter().any(Verdict::is_broken), "{verdicts:?}");
        verdicts.first().map(|it| it.instance.clone())
    };
    assert_eq!(
        unevaluated(&format!("-- edited\n{}", text.replace("2 * x", "3 * x")), |it| it),
        None
    );
    assert_eq!(unevaluated(text, |it| if it == 6 { 0 } else { it }), Some("b".into()));
    assert_eq!(unevaluated(&text.replace("n = x + (", "n = x - ("), |it| it), Some("a".into()));
}

#[test]
fn a_state_is_not_blamed_for_an_input_that_may_not_stand_still() {
    let model = load(
        "node m(beat, set: bool) returns (on: bool); let on = set and (false -> pre set);
        assert true -> beat <> pre beat; check \"off\" not on; tel",
    );
    let verdicts = |set: bool| {
        let state = state_after(&model, &format!("false {set}; true {set}"));
        let mut judge = StartJudge::new(&model).unwrap();
        let judgement = judge.judge(&state, 2, &[Some(1), Some(set.into())], None);
        lines([judgement.objections, judgement.warnings].concat())
    };
    assert_eq!(verdicts(false), [""; 0]);
    assert_eq!(verdicts(true), ["m:2: property `off` is broken at tick 2"]);
}

#[test]
fn a_property_of_a_call_that_cannot_be_run_is_listed() {
    let text = "node imported fog(x: int) returns (y: bool);
        node inner(x: int) returns (y: bool); let y = true; check \"small\" x < 2; assert x > 0; tel
        node watch(x: int; f: bool) returns (y: bool); let y = f and inner(x); tel
        node m(x: int) returns (y: int); var seen: bool; let y = x; seen = watch(x, fog(x)); tel";
    let [property, assert] = &judge(text, "3")[..] else { panic!("{:?}", judge(text, "3")) };
    assert!(
        property.contains("`small` is not evaluated") && property.contains("`fog`"),
        "{property}"
    );
    assert!(assert.contains("assert is not evaluated"), "{assert}");
}

#[test]
fn the_text_for_a_prover_assumes_a_called_nodes_assert_only_for_kind_2() {
    let text = "node f(x: int) returns (y: int); let y = x; assert x > 0; tel
        node m(x: int) returns (y: int); let y = f(x); tel";
    for prover in lustre::Prover::ALL.map(Some).into_iter().chain([None]) {
        let files = [("m".to_owned(), text.to_owned())];
        let model = lustre::Reading::from(prover).load_files(&files, None).unwrap();
        let written = reference::lustre_from(&model, &state_after(&model, "1")).unwrap();
        let is_kind2 = prover.is_some_and(|it| it != lustre::Prover::JKind);
        assert_eq!([written.contains("  assert "), !written.contains("%PROPERTY")], [is_kind2; 2]);
    }
}

#[test]
fn the_text_for_a_prover_has_each_subrange_as_a_property() {
    let text = "node m(x: int) returns (y: subrange [0, 3] of int); var z: subrange [1, *] of int;
        let y = x; z = x; tel";
    assert_eq!(
        broken_in_prover_text(text, "1", "3; 4; 0"),
        [("property `range_of_y`".into(), 1), ("property `range_of_z`".into(), 2)]
    );
}
