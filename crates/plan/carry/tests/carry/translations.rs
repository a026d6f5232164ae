//! State that is kept in other values, while another edit alters the only stream that shows it.

use crate::run::{after, main_of};

/// `s` is asked about, and `row` gives the stream that the new model has from the start.
#[track_caller]
fn assert_asked(kind: &str, [old, new]: [&str; 2], script: &str, row: &str) {
    let text = |body| {
        let tables = "const FIRST = [3, 5, 7]; const SECOND = [5, 8, 9];
            const LOW = [false, true, false, false]; const HIGH = [false, false, false, true];
            node Pick(on: bool) returns (n: int); let n = if on then 1 else (0 -> pre n); tel";
        format!("{tables} {}", main_of("x: bool", &format!("var s: {kind}; let {body} tel")))
    };
    let (run, new) = (after(&text(old), script), text(new));
    assert_eq!(run.questions(&new, ""), "s", "{new}");
    assert_eq!(run.confirmed(&new, row).ticks(""), after(&new, script).ticks(""), "{new}");
}

#[test]
fn an_inverted_flag_is_refused() {
    let old = "s = a; x = false -> pre s;";
    for new in
        ["s = not a; x = false -> not pre s and b;", "s = not a; x = false -> pre (not s) and b;"]
    {
        let text = |body| main_of("x: bool", &format!("var s: bool; let {body} tel"));
        let run = after(&text(old), "a=true b=true");
        assert!(!run.questions(&text(new), "").is_empty());
        assert_eq!(run.confirmed(&text(new), "").ticks(""), "x=true");
    }
}

#[test]
fn an_inverted_lock_whose_own_logic_is_edited_too_is_refused() {
    let old = "s = a or not rel and (false -> pre s); x = s;";
    let new = "s = not (a and cmd <> Siding) and (rel or (true -> pre s)); x = not s and not b;";
    assert_asked("bool", [old, new], "a=true; a=false", "s,false");
}

#[test]
fn an_inverted_lock_that_random_inputs_never_set_is_refused() {
    let old = "s = v * v = 1522756 or not rel and (false -> pre s); x = s or b;";
    let new = "s = v * v <> 1522756 and (true -> pre s or rel); x = not s or b and a;";
    assert_asked("bool", [old, new], "v=1234; v=0", "s,false");
}

#[test]
fn a_code_that_is_looked_up_or_computed_is_refused() {
    let pick = "(if a then 1 else if b then 2 else 0)";
    for (old, new, row) in [
        (
            format!("s = FIRST[{pick}]; x = false -> pre s = 5;"),
            format!("s = SECOND[{pick}]; x = false -> pre s = 8 and not rel;"),
            "s,8",
        ),
        (
            format!("s = 10 * {pick}; x = false -> pre s div 10 = 1;"),
            format!("s = 16 * {pick}; x = false -> pre s div 16 = 1 and not rel;"),
            "s,16",
        ),
        (
            format!("s = {pick} + 1; x = false -> pre s = 2;"),
            format!("s = {pick} + 2; x = false -> pre s = 3 and not rel;"),
            "s,3",
        ),
        (
            "s = if a then Pick(a) + 10 else (10 -> pre s); x = s = 11;".into(),
            "s = if a then Pick(a) + 20 else (20 -> pre s); x = s = 21 and not rel;".into(),
            "s,21",
        ),
        (
            "s = if a then 1 else (0 -> pre s); x = LOW[s];".into(),
            "s = if a then 3 else (0 -> pre s); x = HIGH[s] and not rel;".into(),
            "s,3",
        ),
    ] {
        assert_asked("int", [&old, &new], "a=true", row);
    }
}

#[test]
fn constructors_that_change_places_are_refused() {
    let body = |first, second, more| {
        format!(
            "s = if a then {first} else if b then {second} else (Nothing -> pre s);
            x = s = {first} {more};"
        )
    };
    let (old, new) = (body("Main", "Branch", ""), body("Branch", "Main", "and not rel"));
    assert_asked("Route", [&old, &new], "a=true; a=false", "s,Branch");
}

#[test]
fn a_new_setting_a_stricter_lock_and_a_slower_flasher_keep_their_state() {
    let text = |body: &str, edit| main_of("x: bool", &body.replace('#', edit));
    for (body, [old, new]) in [
        ("var s: int; let s = if a then # else (40 -> pre s); x = s > v; tel", ["80", "90"]),
        ("let x = a # or (false -> pre x); tel", ["", "and b and rel"]),
        (
            "var n: int; let n = (0 -> pre n + 1) mod #; x = true -> pre x xor n = 0; tel",
            ["5", "10"],
        ),
    ] {
        let run = after(&text(body, old), "a=true; a=false");
        assert_eq!(run.confirmed(&text(body, new), "").ticks(""), "x=true", "{body}");
    }
}

#[test]
fn a_much_shorter_timer_before_a_lock_passes_with_the_confirmed_draft() {
    let text =
        |limit| main_of("x: bool", &format!("let x = Latch(Timer(a or b, {limit}), false); tel"));
    let run = after(&text(3000), "a=true;");
    assert_eq!(run.suggestions(&text(3), ""), "x/q,keep");
    let mut changed = run.confirmed(&text(3), "");
    assert_eq!([changed.ticks(""), changed.ticks("")], ["x=false", "x=true"]);
}

#[test]
fn a_computed_code_is_refused_if_its_conditions_change_too() {
    let old = "s = 10 * (if a then 1 else 2); x = false -> pre s div 10 = 1;";
    let new = "s = 16 * (if a and not b then 1 else 2); x = false -> pre s div 16 = 1;";
    assert_asked("int", [old, new], "a=true", "s,16");
}

#[test]
fn an_inverted_flag_is_refused_if_its_conditions_change_too() {
    let old = "s = a; x = false -> pre s;";
    assert_asked("bool", [old, "s = not (a and b); x = false -> not pre s;"], "a=false", "s,true");
}

#[test]
fn a_measured_number_in_a_new_unit_is_refused() {
    let old = "s = v; x = false -> pre s > 50;";
    let new = "s = 10 * v; x = false -> pre s > 500 and not rel;";
    assert_asked("int", [old, new], "v=60", "s,600");
    let old = "s = (0 -> pre s) + v; x = s > 100;";
    let new = "s = (0 -> pre s) + 10 * v; x = s > 1000 and not rel;";
    assert_asked("int", [old, new], "v=60", "s,600");
}

#[test]
fn constructors_that_change_places_are_refused_where_both_are_read() {
    let old =
        "s = if a then Main else Branch; x = false -> pre s = Main or pre s = Branch and rel;";
    let new = "s = if a and not b then Branch else Main; x = false -> pre s = Branch or pre s = Main and rel;";
    assert_asked("Route", [old, new], "a=true", "s,Branch");
    for read in [
        "if pre s = Main then true else pre s = Branch and rel",
        "pre s <> Branch and (pre s <> Main or not rel)",
    ] {
        assert_swap_asked([read; 2]);
    }
}

/// `reads` are those of `s` in each model, before the constructors change places.
#[track_caller]
fn assert_swap_asked(reads: [&str; 2]) {
    let [old, new] = [("a", reads[0]), ("a and not b", reads[1])]
        .map(|(on, read)| format!("s = if {on} then Main else Branch; x = false -> {read};"));
    let new = new.replace("Main", "#").replace("Branch", "Main").replace('#', "Branch");
    assert_asked("Route", [&old, &new], "a=true", "s,Branch");
}

#[test]
fn constructors_that_change_places_are_refused_where_each_test_of_them_is_edited_too() {
    assert_swap_asked([
        "pre s = Main and v < 1 or pre s = Branch and v > 5",
        "pre s = Main and v < 2 or pre s = Branch and v > 6",
    ]);
}

#[test]
fn a_flag_that_is_compared_is_refused_like_one_that_is_negated() {
    for [old, new] in [["s = true", "s = false"], ["(v > 0) xor s", "(v > 0) xor not s"]] {
        let old = format!("s = false -> a or pre s and not rel; x = {old};");
        let new = format!("s = true -> not (a or b) and (pre s or rel); x = {new};");
        assert_asked("bool", [&old, &new], ";a=true; a=false", "s,false");
    }
}

#[test]
fn a_timer_that_counts_the_other_way_or_to_a_deadline_is_refused() {
    let up = "s = if a then (0 -> pre s) + 1 else 0; x = s >= 6000 or b;";
    for step in ["- 1", "+ (-1)"] {
        let down =
            format!("s = if a then (6000 -> pre s) {step} else 6000; x = s <= 0 or b and rel;");
        assert_asked("int", [up, &down], "a=true", "s,5999");
    }
    let text = |body| main_of("x: bool; now, s: int", &format!("let now = Count(1); {body} tel"));
    let start = text("s = if a then (0 -> pre s) else now; x = now - s >= 6000 or b;");
    let end = text("s = if a then (6000 -> pre s) else now + 6000; x = now >= s or b and rel;");
    assert_eq!(after(&start, "a=true").questions(&end, ""), "s");
}
