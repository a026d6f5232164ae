//! What a change does to properties and assertions, and what they say of the change.

use crate::run::{confirm, load, plain};
use carry::{Carry, Refusal};
use lustre::Model;
use reference::{Before, Checkpoint, Interpreter, StartJudge, Tally, Verdict};

/// A model that runs with its properties, as in the checker.
pub struct Checked {
    running: Model,
    model: Model,
    interpreter: Interpreter,
    inputs: Vec<Option<u64>>,
    tick: u64,
    /// Those of the last tick.
    pub outputs: Vec<reference::Value>,
}

pub struct Changed {
    pub objections: Vec<String>,
    pub warnings: Vec<String>,
    /// The breaches that a look far ahead finds.
    pub late: Vec<String>,
    /// The properties for which the draft has a row.
    pub asked: Vec<String>,
    /// The new model, from the state that is stored.
    pub next: Checked,
}

fn lines(verdicts: Vec<Verdict>) -> Vec<String> {
    verdicts.iter().map(|it| it.to_string().split_once(": ").unwrap().1.into()).collect()
}

impl Checked {
    pub fn new(running: Model) -> Self {
        let (model, inputs) = (running.with_properties(), vec![Some(0); running.inputs().len()]);
        Self {
            interpreter: Interpreter::new(&model).unwrap(),
            running,
            model,
            inputs,
            tick: 0,
            outputs: Vec::new(),
        }
    }

    /// As `Run::ticks`, but it gives the verdicts.
    pub fn ticks(&mut self, script: &str) -> Vec<String> {
        let (columns, mut tally) = (self.model.inputs(), Tally::default());
        for row in script.split(';') {
            for (name, value) in row.split_whitespace().map(|it| it.split_once('=').unwrap()) {
                let at = columns.iter().position(|it| it.name == name).unwrap();
                self.inputs[at] = Some(columns[at].kind.parse(value).unwrap());
            }
            let step = self.interpreter.step(&self.inputs);
            tally.note(self.tick, &step);
            self.outputs = step.outputs.to_vec();
            self.tick += 1;
        }
        lines(tally.verdicts(&self.model, &self.interpreter))
    }

    fn state(&self) -> Checkpoint {
        let state = self.interpreter.partial_checkpoint(&self.model, self.inputs.clone());
        state.convert(&self.model, &self.running)
    }

    /// With the draft that these rows seed, confirmed.
    pub fn change(&mut self, new: Model, rows: &str) -> Changed {
        let now = self.state();
        let draft = Carry::drafted(&self.running, &new, &plain(rows).unwrap(), &now).unwrap().1;
        let asked =
            draft.rows.iter().filter_map(|it| Some(it.signal.strip_prefix("property ")?.into()));
        let carry = Carry::new(&self.running, &new, &confirm(&draft), &now).unwrap();
        let (state, mut judge) = (carry.apply(&now).unwrap(), StartJudge::new(&new).unwrap());
        let inputs = carry.last_inputs(&now, &state, &vec![true; self.inputs.len()]);
        let before = Before {
            model: &self.model,
            interpreter: &mut self.interpreter,
            inputs: &self.inputs,
            inherit: &|old, new| carry.inherit_history(old, new),
            reworded: &|| carry.reworded_assertions(),
        };
        let judgement = judge.judge(&state, self.tick, &inputs, Some(before));
        let stored = judge.state_with_properties().unwrap_or_else(|| state.to_bytes(&new));
        let late = lines(judge.late_breaches(self.tick, &inputs));
        let mut next = Self { inputs, tick: self.tick, ..Self::new(new) };
        next.interpreter.restore(&Checkpoint::from_bytes(&stored, &next.model).unwrap());
        assert!(!next.interpreter.lacks_history(), "no reader may go by another pairing");
        let [objections, warnings] = [judgement.objections, judgement.warnings].map(lines);
        Changed { objections, warnings, late, asked: asked.collect(), next }
    }
}

fn change(old: &str, script: &str, new: &str, rows: &str) -> Changed {
    let mut run = Checked::new(load(old));
    run.ticks(script);
    run.change(load(new), rows)
}

fn locking(body: &str) -> String {
    format!(
        "node latch(on, off: bool) returns (q: bool); let q = on or not off and (false -> pre q); tel \
         node m(a, rel, train: bool; clock: int) returns (lock, green: bool); let lock = latch(a, rel); {body} tel"
    )
}

/// The objections and the warnings at a change between two such models at tick 2, with the lock set or else freed.
fn judge_change(old: &str, new: &str, frees: bool) -> [Vec<String>; 2] {
    let rows = if frees { "lock/q,false" } else { "" };
    let changed = change(&locking(old), "a=true; a=false train=true clock=20", &locking(new), rows);
    [changed.objections, changed.warnings]
}

#[test]
fn a_property_that_both_models_have_is_evaluated_across_the_tick_of_a_change() {
    let model = "green = a; check \"held\" true -> (pre lock and not rel => lock);";
    assert_eq!(judge_change(model, model, false), [[""; 0]; 2]);
    assert_eq!(judge_change(model, model, true)[0], ["property `held` is broken at tick 2"]);
    assert_eq!(judge_change(model, &model.replace("held", "held again"), true), [[""; 0]; 2]);
}

#[test]
fn a_property_keeps_its_whole_past_through_an_edit_of_the_main_node_but_not_of_itself() {
    let old = "green = not lock; check \"red\" latch(a, rel) = not green;";
    assert_eq!(judge_change(old, &old.replace("not lock", "not (lock or a)"), false), [[""; 0]; 2]);
    assert_eq!(
        judge_change(old, &old.replace("not lock", "true"), false)[0],
        ["property `red` is broken at tick 2"]
    );
    let [objections, warnings] = judge_change(old, &old.replace("a, rel", "rel, a"), true);
    assert!(objections.is_empty() && warnings[0].contains("`red` is not evaluated"));
}

#[test]
fn an_edited_property_keeps_what_it_remembers_alike_and_else_needs_a_row() {
    let old = locking("green = not lock; check \"red, always\" latch(a, rel) => not green;");
    let edit = |from, to| change(&old, "a=true; a=false", &old.replace(from, to), "");
    let stricter = edit("not green", "not green and train");
    assert_eq!(
        [stricter.asked, stricter.objections].concat(),
        ["property `red, always` is broken at tick 2"]
    );
    assert_eq!(edit("rel) =>", "train) =>").asked, ["red, always"]);
    assert_eq!(edit("not green", "not grene").asked, ["red, always"]);
    assert_eq!(edit("red, always", "other").asked, [""; 0]);

    let mut run = Checked::new(load(&old));
    run.ticks("a=true");
    let new = load(&old.replace("rel) =>", "train) =>"));
    let refusal = Carry::new(&run.running, &new, &plain("").unwrap(), &run.state());
    assert!(matches!(refusal, Err(Refusal::Unconfirmed(_))));
}

#[test]
fn a_start_is_judged_by_a_new_property_that_looks_back_several_ticks() {
    let new = "green = a; check \"brief\" not (false -> pre (false -> pre lock));";
    assert_eq!(judge_change("green = a;", new, false)[0], ["property `brief` is broken at tick 4"]);
    assert_eq!(judge_change("green = a;", new, true), [[""; 0]; 2]);
}

#[test]
fn a_start_that_breaks_an_assert_is_refused_unless_the_old_model_breaks_that_assert_too() {
    let (new, broken) =
        ("green = a; assert not lock;", "assert is broken at tick 2, which voids the proof");
    assert!(StartJudge::new(&load(&locking(new))).unwrap().has_claims());
    for old in ["green = a;", "green = a; assert a;"] {
        assert_eq!(judge_change(old, new, false), [vec![broken], vec![]]);
    }
    assert_eq!(judge_change(new, new, false), [vec![], vec![broken]]);
    let occupied = "green = a; assert train => lock;";
    assert_eq!(judge_change(occupied, occupied, true), [vec![broken], vec![]]);
}

#[test]
fn an_assert_that_the_inputs_break_is_still_theirs_to_answer_for_in_other_words() {
    let broken = "assert is broken at tick 2, which voids the proof";
    let old = "green = train; assert not (green and lock);";
    for new in ["not (lock and green)", "not (train and lock)"] {
        let new = format!("green = train; assert {new};");
        assert_eq!(judge_change(old, &new, false), [vec![], vec![broken]], "{new}");
    }
    let other = "green = train; assert not (green or lock);";
    assert_eq!(judge_change(old, other, false), [vec![broken], vec![]]);
}

#[test]
fn no_assumption_hides_a_broken_property() {
    let later = "check \"free\" not (false -> pre (false -> pre (lock and (train or not train))));";
    for assumed in [
        "train => lock",
        "not train",
        "true -> train <> pre train",
        "not (false -> pre (false -> pre train))",
    ] {
        let old = format!("green = a; assert {assumed};");
        let [objections, _] = judge_change(&old, &format!("{old} {later}"), false);
        assert_eq!(objections, ["property `free` is broken at tick 4"], "{assumed}");
    }
}

#[test]
fn an_input_that_may_not_stand_still_moves_or_else_its_properties_are_named() {
    let beat = "green = true -> train <> pre train; assert green; check \"alive\" green;";
    assert_eq!(judge_change(beat, beat, false), [[""; 0]; 2]);
    let clock = "green = true -> clock = pre clock + 20; assert green; check \"alive\" green;";
    let [objections, warnings] = judge_change(clock, clock, false);
    assert!(
        objections.is_empty() && warnings.iter().any(|it| it.contains("`alive` is not evaluated"))
    );
}

#[test]
fn a_property_goes_by_the_names_of_constructors() {
    let model = |constructors| {
        format!(
            "type Phase = enum {{ {constructors} }}; node m(a: bool) returns (phase: Phase);
            let phase = if a then Locked else Free -> pre phase;
            check \"stays\" true -> (pre phase = Locked => phase = Locked); tel"
        )
        .replace("Free -> pre phase", "(Free -> pre phase)")
    };
    let judge = |rows| {
        change(&model("Free, Locked"), "a=true; a=false", &model("Free, Asked, Locked"), rows)
    };
    assert_eq!(judge("").objections, [""; 0]);
    assert_eq!(judge("phase,Free").objections, ["property `stays` is broken at tick 2"]);
}

const SIGNAL: &str = "node Signal(ask, bar: bool) returns (green: bool);
    (*@contract var barred: bool = bar or (false -> pre barred); guarantee \"red\" barred => not green; *)
    var was: bool; age: int; let was = false -> pre ask; age = 0 -> pre age + 1; green = ask and was and age > 0; tel ";

/// The call whose guarantee is broken, if these inputs are set after the change.
#[track_caller]
fn blamed(mut changed: Changed, settings: &str) -> Option<String> {
    assert_eq!([changed.asked, changed.objections].concat(), [""; 0]);
    let verdict = changed.next.ticks(&format!("{settings};")).pop()?;
    assert!(verdict.contains("is broken"), "{verdict}");
    Some(verdict.split('`').nth(3).unwrap().into())
}

#[test]
fn a_ghost_stays_with_its_signal_whatever_is_reordered_renamed_or_added() {
    let old = format!(
        "{SIGNAL} node m(a, b, x, y: bool) returns (p, q: bool); let p = Signal(a, x); q = Signal(b, y); tel"
    );
    let edits: [&[_]; 6] = [
        &[("was = false -> pre ask;", ""), ("green = ask", "was = false -> pre ask; green = ask")],
        &[("bar or (false -> pre barred)", "(false -> pre barred) or bar")],
        &[("Signal", "Head"), ("barred", "shut")],
        &[("bar:", "stop:"), ("bar or", "stop or")],
        &[("age > 0", "(true -> pre was or ask)")],
        &[("p = Signal(a, x); q = Signal(b, y);", "q = Signal(a, x); p = Signal(b, y);")],
    ];
    for edit in edits {
        let new = edit.iter().fold(old.clone(), |text, it| text.replace(it.0, it.1));
        let after = |settings| blamed(change(&old, "x=true; x=false;", &new, ""), settings);
        assert!(after("a=true").is_some() && after("b=true").is_none(), "{new}");
    }
}

#[test]
fn a_ghost_stays_with_its_element_of_an_array_that_grows_and_follows_the_rows_that_move_it() {
    let line = |n| {
        format!(
            "{SIGNAL} node m(a, x: bool^{n}) returns (p: bool^{n}); let p[k] = Signal(a[k], x[k]); tel"
        )
    };
    let after = |rows, settings| {
        blamed(change(&line(2), "x[0]=true; x[0]=false;", &line(3), rows), settings).is_some()
    };
    assert_eq!([after("", "a[0]=true"), after("", "a[1]=true")], [true, false]);
    let swap = "a[0],a[1] a[1],a[0] x[0],x[1] x[1],x[0]";
    assert_eq!([after(swap, "a[0]=true"), after(swap, "a[1]=true")], [false, true]);
}

#[test]
fn state_that_no_input_made_known_is_not_proved_into_a_stream() {
    let model = |green| {
        load(&format!(
            "node m(slip: bool) returns (green: bool); var slipped: bool;
            let slipped = slip or (false -> pre slipped); green = {green}; tel"
        ))
    };
    let mut run = Checked::new(model("false"));
    run.inputs = vec![None];
    run.ticks(";");
    let mut run = run.change(model("true"), "").next;
    run.ticks("slip=false;");
    let refusal =
        Carry::new(&run.running, &model("not slipped"), &plain("").unwrap(), &run.state());
    assert!(
        refusal.err().unwrap().to_string().contains("slipped would begin with an undefined value")
    );
    run.change(model("not slipped"), "slipped,false");
}

/// Two locks with these names. The first is set, and then `script` is run.
fn renumbered(claim: &str, lock: &str, script: &str, (edit, rows): (&str, &str)) -> Changed {
    let model = |names: [&str; 2], edit: &str| {
        let part = |(name, n): (&&str, u32)| {
            let text = format!("@ = {lock}; o# = @ and not use#; check \"p#\" {claim};");
            text.replace("go#", &format!("(go#{edit})"))
                .replace('@', name)
                .replace('#', &n.to_string())
        };
        format!(
            "node latch(on, off: bool) returns (q: bool); let q = on or not off and (false -> pre q); tel
             node m(go1, go2, rel, use1, use2: bool) returns (o1, o2: bool); var {}: bool; let {} tel",
            names.join(", "),
            String::from_iter(names.iter().zip(1..).map(part))
        )
    };
    let (old, new) = (model(["l1", "l2"], ""), model(["l2", "l3"], edit));
    change(&old, &format!("go1=true; go1=false; {script}"), &new, rows)
}

#[test]
fn a_property_follows_its_variable_to_a_name_that_another_variable_had() {
    let (own, call) = ("go# or (false -> pre @) and not rel", "latch(go#, rel)");
    for (lock, state) in [(own, ""), (call, "/q")] {
        let moved = format!("l2{state},l1{state} l3{state},l2{state}");
        for edit in [("", ""), (" and not use#", &*moved)] {
            let changed = renumbered("true -> (@ and not pre @ => o#)", lock, "use1=true", edit);
            assert_eq!([changed.objections, changed.warnings].concat(), [""; 0], "{lock} {edit:?}");

            let mut changed = renumbered("use# => latch(@, false)", lock, "rel=true;", edit);
            assert_eq!(changed.asked, [""; 0], "{lock} {edit:?}");
            assert_eq!(changed.next.ticks("use1=true"), [""; 0]);
            assert!(changed.next.ticks("use2=true")[0].contains("`p2` is broken"));
        }
        let freed = ("", &*format!("l2{state},false"));
        let changed = renumbered("true -> (pre @ and not rel => @)", lock, "", freed);
        assert_eq!(changed.objections, ["property `p1` is broken at tick 3"], "{lock}");
    }
}

/// Both routes are set. The new model lets only one be set, and clears each signal so many ticks after its route.
fn with_timers(ticks: u32, more: &str) -> Changed {
    let model = |other: [&str; 2], body: &str| {
        format!(
            "node wait(on: bool) returns (q: bool); var n: int; let
             n = if on then (0 -> pre (if n > {ticks} then n else n + 1)) else 0; q = n >= {ticks}; tel
             node m(a, b: bool) returns (up, down: bool); let
             up = a and {} or (false -> pre up); down = b and {} or (false -> pre down); {body} tel",
            other[0], other[1]
        )
    };
    let property = format!("check \"apart\" not (up_clear and down_clear); {more}");
    let body = format!("up_clear = wait(up); down_clear = wait(down); {property}");
    let new = model(["not (false -> pre down)", "not up"], &body);
    let new = new.replace("(up, down: bool)", "(up, down, up_clear, down_clear: bool)");
    change(&model(["true"; 2], ""), "a=true b=true", &new, "")
}

#[test]
fn a_breach_that_timers_put_off_for_most_of_a_minute_is_found() {
    let changed = with_timers(2_500, "");
    assert!(changed.objections.is_empty());
    assert!(
        changed.late[0].starts_with("property `apart` is broken at tick 250"),
        "{:?}",
        changed.late
    );
}

#[test]
fn a_late_breach_is_not_the_changes_fault_if_standing_still_breaks_an_assumption_or_any_start() {
    assert_eq!(with_timers(100, "assert not (up_clear and a);").late, [""; 0]);
    let late = with_timers(100, "check \"soon released\" not up_clear;").late;
    assert!(late.len() == 1 && late[0].contains("`apart`"), "{late:?}");
}

#[test]
#[ignore = "expected to fail: journal/bugs/k24-what-a-change-cannot-know.md"]
fn a_breach_that_timers_put_off_for_over_a_minute_is_found() {
    assert!(!with_timers(4_000, "").late.is_empty());
}

#[test]
#[ignore = "expected to fail: journal/bugs/k24-what-a-change-cannot-know.md"]
fn an_edited_property_that_remembers_all_its_past_is_evaluated() {
    assert_eq!(edit_a_counting_property("a=true; a=false; a=false").warnings, [""; 0]);
}

/// The property counted `rel`, and is edited to count `a`.
fn edit_a_counting_property(script: &str) -> Changed {
    let model = |input| {
        format!(
            "node count(on: bool) returns (n: int); let n = (0 -> pre n) + if on then 1 else 0; tel
             node m(a, rel: bool) returns (x: bool); let x = a; check \"few\" count({input}) < 2; tel"
        )
    };
    change(&model("rel"), script, &model("a"), "")
}

/// The edited property holds after one of these histories and not after the other, so no guess is sound.
#[test]
fn two_histories_that_an_edited_property_tells_apart_leave_the_same_state_and_no_verdict() {
    let [few, many] = ["a=true; a=false; a=false", "a=true; a=true; a=false"].map(|script| {
        let Changed { asked, objections, warnings, next, .. } = edit_a_counting_property(script);
        assert!(asked == ["few"] && objections.is_empty() && warnings[0].contains("not evaluated"));
        next.state().to_bytes(&next.running)
    });
    assert_eq!(few, many);
}
