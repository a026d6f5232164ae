//! What engineers do to a model goes through unaided, and keeps every lock.

use crate::run::{LIBRARY, Run, after, assert_proved, assert_unnoticed, main_of};

/// Each of these bodies for the output `x` can follow each other one with no file.
#[track_caller]
fn all_alike(outputs: &str, bodies: &[&str]) {
    each_pair(assert_proved, outputs, bodies);
}

fn each_pair(check: fn(&str, &str), outputs: &str, bodies: &[&str]) {
    for (old, new) in bodies.iter().flat_map(|old| bodies.iter().map(move |new| (old, new))) {
        check(&main_of(outputs, old), &main_of(outputs, new));
    }
}

#[test]
fn calls_keep_their_state_when_operands_change_places_or_get_names() {
    all_alike(
        "x: bool",
        &[
            "let x = Latch(cmd = Main, rel) and not Latch(cmd = Branch, rel); tel",
            "let x = not Latch(cmd = Branch, rel) and Latch(cmd = Main, rel); tel",
            "let x = not Latch(Branch = cmd, rel) and Latch(Main = cmd, rel); tel",
            "var p, q: bool; let q = Latch(cmd = Main, rel); p = Latch(cmd = Branch, rel); x = q and not p; tel",
            "var p, q: bool; let p = Latch(cmd = Main, rel); q = Latch(cmd = Branch, rel); x = p and not q; tel",
            "var r, s: bool; let r = cmd = Main; s = Latch(cmd = Branch, rel); x = Latch(r, rel) and not s; tel",
        ],
    );
}

#[test]
fn a_lock_outlasts_a_second_pre_and_commuting_under_its_pre() {
    each_pair(
        assert_unnoticed,
        "x: bool",
        &[
            "let x = false -> (pre (x or a) and not rel); tel",
            "let x = false -> (pre (a or x) and not rel); tel",
            "let x = false -> (pre (a or x) and not rel and pre (x or a)); tel",
            "let x = (false -> pre (a or x)) and (false -> not rel); tel",
            "let x = false -> ((pre a or pre x) and not rel); tel",
            "var first: bool; let first = true -> false; x = not first and pre (a or x) and not rel; tel",
        ],
    );
}

#[test]
fn a_node_is_extracted_and_inlined() {
    all_alike(
        "x: bool",
        &[
            "let x = Latch(Edge(a), Timer(b, 1)); tel",
            "let x = Edge(a) or (not Timer(b, 1) and (false -> pre x)); tel",
            "let x = Latch(false -> a and not pre a, Timer(b, 1)); tel",
            "var n: int; let n = if b then 1 + (0 -> pre n) else 0; x = Latch(Edge(a), 1 < n); tel",
        ],
    );
}

#[test]
fn nested_pres_and_held_outputs_and_restarts_go_on() {
    all_alike(
        "x: int",
        &[
            "let x = 1 -> pre (2 -> pre (3 -> pre v)); tel",
            "var p, q: int; let p = 3 -> pre v; q = 2 -> pre p; x = 1 -> pre q; tel",
        ],
    );
    all_alike(
        "x: int",
        &[
            "let x = condact(a, Count(v), 7) + condact(b, Count(v), 7); tel",
            "var p: int; let p = condact(b, Count(v), 7); x = p + condact(a, Count(v), 7); tel",
        ],
    );
    all_alike(
        "x: int",
        &[
            "let x = (restart Count every a)(v) - (restart Count every b)(v); tel",
            "var p, q: int; let q = (restart Count every b)(v); p = (restart Count every a)(v); x = p - q; tel",
        ],
    );
}

#[test]
fn a_calls_outputs_and_inputs_are_reordered_and_all_is_renamed() {
    let old = "node Two(a, b: bool) returns (p, q: bool);
        let p = a xor (false -> pre p); q = b xor (false -> pre q); tel
        node m(a, b: bool) returns (x, y: bool); let x, y = Two(a, b); tel";
    let reordered = (old.replace("Two(a, b", "Two(b, a").replace("(p, q:", "(q, p:"))
        .replace("x, y =", "y, x =");
    assert_proved(old, &reordered);
    assert_proved(old, &reordered.replace("Two", "Pair").replace('q', "z"));

    let renamed =
        main_of("lamp: bool", "var held: bool; let held = Latch(a, rel); lamp = not held; tel");
    let run = after(
        &main_of("x: bool", "var p: bool; let p = Latch(a, rel); x = not p; tel"),
        "a=true; a=false",
    );
    assert_eq!(run.changed(&renamed, "").ticks(""), "lamp=false");
}

#[test]
fn a_rename_or_an_extraction_goes_with_a_change_further_up() {
    let text = |limit, rest| {
        main_of("x: bool", &format!("var fast, p, q: bool; let fast = v > {limit}; {rest} tel"))
    };
    let run = after(
        &text(80, "q = a; p = fast or (not rel and (false -> pre p)); x = Edge(p) or p;"),
        "v=99; v=0",
    );
    for rest in [
        "p = Latch(fast, rel); q = a; x = Edge(p) or p;",
        "p = Latch(fast, rel); q = a; x = p or Edge(p);",
    ] {
        assert_eq!(run.confirmed(&text(60, rest), "").ticks(""), "x=true");
    }
    let renamed = text(60, "q = a; p = fast or (not rel and (false -> pre p)); x = Edge(p) or p;");
    let renamed = renamed
        .replace(" p,", " lock,")
        .replace(" p ", " lock ")
        .replace("p)", "lock)")
        .replace(" p;", " lock;");
    assert_eq!(run.confirmed(&renamed.replace("stelock", "step"), "").ticks(""), "x=true");
}

#[test]
fn a_node_is_edited_under_calls_that_have_no_names() {
    let old =
        main_of("x: bool", "let x = Latch(cmd = Main, rel) and not Latch(cmd = Branch, rel); tel");
    let new = main_of(
        "x: bool",
        "let x = not Latch(Branch = cmd, b, rel) and Latch(Main = cmd, b, rel); tel",
    )
    .replace("on, off: bool", "on, stop, off: bool")
    .replace("not off and", "not off and not stop and");
    assert_eq!(after(&old, "cmd=Main; cmd=Nothing").confirmed(&new, "").ticks(""), "x=true");
    assert_eq!(after(&old, "cmd=Branch; cmd=Nothing").confirmed(&new, "").ticks(""), "x=false");

    let by_parameter = |step, calls| {
        main_of("x: int", &format!("let x = {calls}; tel")).replace("node m(", &format!(
            "node Uses(c: Route; const r: Route) returns (n: int); let n = (0 -> pre n) + (if c = r then {step} else 0); tel node m("))
    };
    let run = after(
        &by_parameter(1, "100 * Uses(cmd, Main) + Uses(cmd, Branch)"),
        "cmd=Main;; cmd=Branch",
    );
    let new = by_parameter(2, "Uses((cmd), Branch) + 100 * Uses((cmd), Main)");
    assert_eq!(run.confirmed(&new, "").ticks(""), "x=203");
}

#[test]
fn a_timer_keeps_its_count_when_its_limit_changes() {
    for (old, new) in [
        ("x = Timer(a, 9);", "x = Timer(a, 3);"),
        ("x = Timer(a, 9) or Timer(b, 9);", "x = Timer(b, 3) or Timer(a, 3);"),
        ("x = Timer(a, LONG) and Timer(a, 1);", "x = Timer(a, 1) and Timer(a, LONG);"),
        ("x = Timer(Timer(a, 0), 9);", "x = Timer(Timer(a, 0), 3);"),
        (
            "x = a and condact(a, Timer(a, 9), false);",
            "x = a and condact(a or b, Timer(a, 3), true);",
        ),
        ("x = condact(a, Timer(a, 9), false);", "x = condact(a or b, Timer(a, 3), true);"),
    ] {
        let text = |long, body| main_of("x: bool", &format!("const LONG = {long}; let {body} tel"));
        assert_eq!(
            after(&text(9, old), "a=true;;").confirmed(&text(3, new), "").ticks(""),
            "x=true",
            "{new}"
        );
    }
}

#[test]
fn a_constant_changes_under_a_pre() {
    let text = |limit| main_of("x: bool", &format!("let x = false -> pre (v > {limit}); tel"));
    assert_eq!(after(&text(80), "v=70").confirmed(&text(60), "").ticks("v=0"), "x=true");

    let passed =
        |limit| main_of("x: bool", &format!("let x = Latch(false -> pre (v > {limit}), rel); tel"));
    assert_eq!(after(&passed(80), "v=70").confirmed(&passed(60), "").ticks("v=0"), "x=true");

    let nested = |limit| {
        main_of("x: bool", &format!("let x = false -> pre (false -> pre (v > {limit})); tel"))
    };
    let mut run = after(&nested(80), "v=90; v=70").confirmed(&nested(60), "");
    assert_eq!([run.ticks("v=0"), run.ticks(""), run.ticks("")], ["x=true", "x=true", "x=false"]);

    // The operand's last value is not known where the call has been idle, so the memory stays.
    let clocked = |limit| {
        format!(
            "node Fast(v: int) returns (was: bool); let was = false -> pre (v > {limit}); tel
         node m(a: bool; v: int) returns (x: bool); let x = condact(a, Fast(v), false); tel"
        )
    };
    assert_eq!(
        after(&clocked(80), "a=true v=90; a=false v=0").confirmed(&clocked(60), "").ticks("a=true"),
        "x=true"
    );
}

#[test]
fn a_new_pre_of_old_variables_has_their_last_values() {
    let run = after(&main_of("x: bool", "let x = b; tel"), "a=false v=4");
    let new = main_of(
        "x, y: bool; z: int",
        "let x = Edge(a); y = false -> not pre a; z = 0 -> pre (2 * v + 1); tel",
    );
    assert_eq!(run.confirmed(&new, "").ticks("a=true v=0"), "x=true y=true z=9");
}

#[test]
fn new_state_starts_as_at_tick_0_and_hides_no_old_state() {
    let old = main_of("x: bool; n: int", "let x = a or (false -> pre x); n = 0 -> pre n + 1; tel");
    let new = main_of(
        "x: bool; n, up, sum: int; boot: bool",
        "let
        x = a or (false -> pre x) or Timer(b, 1) or (false -> pre (up > 5));
        n = 0 -> pre n + 1; up = 3 -> pre up + n; sum = Count(1); boot = true -> false; tel",
    );
    let mut run = after(&old, "a=true; a=false").confirmed(&new, "");
    assert_eq!(run.ticks(""), "boot=true n=2 sum=1 up=3 x=true");
    assert_eq!(run.ticks(""), "boot=false n=3 sum=2 up=6 x=true");

    let counters = main_of(
        "x: bool; n, up: int",
        "let x = a or (false -> pre x); n = 0 -> pre n + 1; up = 0 -> pre up + 1; tel",
    );
    assert_eq!(after(&old, ";").confirmed(&counters, "").ticks(""), "n=2 up=0 x=false");
}

#[test]
fn a_second_call_like_the_first_has_its_lock() {
    let run = after(&main_of("x: bool", "let x = Latch(a, rel); tel"), "a=true; a=false");
    let new = main_of("x, green: bool", "let x = Latch(a, rel); green = not Latch(a, rel); tel");
    assert_eq!(run.confirmed(&new, "").ticks(""), "green=false x=true");
}

#[test]
fn arrays_grow_and_shrink() {
    for body in [
        "let lock[i] = on[i] or (false -> pre lock[i]); tel",
        "let lock[i] = ok and Latch(on[i], false); tel",
        "var was: bool^N; let was = false^N -> pre lock; lock[i] = on[i] or was[i]; tel",
        "var was: bool^N; let was = pre lock; lock[i] = on[i] or (false -> was[i]); tel",
        "var next: bool^N; let next[i] = on[i] or lock[i]; lock = false^N -> pre next; tel",
    ] {
        let text = |n| {
            format!(
                "{LIBRARY} const N = {n}; node m(ok: bool; on: bool^N) returns (lock: bool^N); {body}"
            )
        };
        let run = after(&text(2), "ok=true; on[1]=true; on[1]=false").confirmed(&text(3), "");
        let mut run = run.changed(&text(3), "");
        assert_eq!(run.ticks(""), "lock[0]=false lock[1]=true lock[2]=false", "{body}");
        assert_eq!(run.confirmed(&text(2), "").ticks(""), "lock[0]=false lock[1]=true", "{body}");
    }
}

#[test]
fn a_record_gains_a_field_that_starts_with_its_initial_value() {
    let text = |field, initial, next, body| {
        format!(
        "type State = struct {{ {field} lock: bool }};
         const START = State {{ {initial} lock = false }};
         function Next(s: State; a: bool) returns (t: State); let t = State {{ {next} lock = s.lock or a }}; tel
         node m(a: bool) returns (s: State); let s = {body}; tel")
    };
    for body in ["Next(START -> pre s, a)", "START -> Next(pre s, a)"] {
        let run = after(&text("", "", "", body), "; a=true; a=false");
        let new = text("left: int;", "left = 40;", "left = s.left - 1;", body);
        assert_eq!(run.confirmed(&new, "").ticks(""), "s.left=39 s.lock=true");
    }
}

#[test]
fn values_and_inputs_keep_their_meaning_in_another_type() {
    let text = |lies, range| {
        format!(
        "type Lie = enum {{ {lies} }};
         node m(want: Lie; speed: {range}; go: bool) returns (lie, asked: Lie; was, now: {range}; reversed: bool);
         var seen: bool;
         let lie = if go then want else (Normal -> pre lie); asked = want; was = 0 -> pre speed; now = speed;
             seen = lie = Reverse or (false -> pre seen); reversed = seen; tel")
    };
    let run = after(&text("Normal, Reverse", "int"), "want=Reverse go=true speed=80; go=false");
    for (lies, range) in
        [("Normal, Moving, Reverse", "subrange [0, 500] of int"), ("Reverse, Normal", "int")]
    {
        let new = text(lies, range).replace("seen", "ever");
        let expected = "asked=Reverse lie=Reverse now=80 reversed=true was=80";
        assert_eq!(run.changed(&new, "").ticks(""), expected);
    }
}

#[test]
fn twins_that_a_change_has_parted_stay_apart_through_the_next() {
    let text =
        |names: &str, body: &str| main_of(&format!("{names}: int"), &format!("let {body} tel"));
    let both = text("x, y", "x = Count(v); y = Count(v);");
    let mut run = after(&text("x", "x = Count(v);"), "v=1;;").confirmed(&both, "y,afresh");
    assert_eq!(run.ticks(""), "x=4 y=1");
    assert_eq!(run.changed(&both, "").ticks(""), "x=5 y=2");
    assert_eq!(run.changed(&text("z, x", "z = Count(v); x = Count(v);"), "").ticks(""), "x=5 z=2");
    assert_eq!(
        run.questions(&text("p, q", "p = Count(v); q = Count(v);"), ""),
        "p/n q/n old x/n old y/n"
    );
}

#[test]
fn a_new_pre_of_one_twin_does_not_take_the_past_of_the_other() {
    let text = |last| {
        main_of(
            "x, y: int; p, q: bool",
            &format!("let x = Count(v); y = Count(v); p = false -> pre (x > 2); q = {last}; tel"),
        )
    };
    let mut run = after(&text("a"), "v=1;;").confirmed(&text("a"), "y,afresh");
    run.ticks("");
    assert_eq!(
        run.confirmed(&text("false -> pre (y > 2)"), "").ticks(""),
        "p=true q=false x=5 y=2"
    );
}

#[test]
fn a_pre_is_not_worked_out_from_names_that_have_changed_places() {
    let text = |[p, q, x, y]: [&str; 4]| {
        main_of(
            "p, q, x, y: int",
            &format!("let {p} = v; {q} = 0; {x} = 0 -> pre (6 div {p}); {y} = 1; tel"),
        )
    };
    let run = after(&text(["p", "q", "x", "y"]), "v=2");
    assert_eq!(run.confirmed(&text(["q", "p", "y", "x"]), "").ticks(""), "p=0 q=2 x=1 y=3");
}

#[test]
fn a_call_that_has_not_run_yet_is_still_at_its_first_tick() {
    let text = main_of("x: int", "let x = condact(a, Start(v), 0); tel").replace(
        "node m(",
        "node Start(v: int) returns (n: int); let n = 50 -> pre n + v; tel node m(",
    );
    assert_eq!(after(&text, "v=1;").changed(&text, "").ticks("a=true"), "x=50");
    assert_eq!(after(&text, "v=1 a=true; a=false").changed(&text, "").ticks("a=true"), "x=51");
    assert_eq!(Run::new(&text).changed(&text, "").ticks("a=true"), "x=50");
}

#[test]
fn a_call_gains_a_clock_or_a_restart_and_keeps_its_state() {
    let text = |call| main_of("x: int", &format!("let x = {call}; tel"));
    let run = after(&text("Count(v)"), "v=2;");
    assert_eq!(run.confirmed(&text("condact(a, Count(v), 0)"), "").ticks("a=false"), "x=4");
    assert_eq!(run.confirmed(&text("condact(a, Count(v), 0)"), "").ticks("a=true"), "x=6");
    assert_eq!(run.confirmed(&text("(restart Count every a)(v)"), "").ticks(""), "x=6");
}

#[test]
fn an_undefined_value_is_carried_unless_an_edit_mends_the_stream_that_it_ended() {
    let text = |step| {
        main_of(
            "x: int; y: bool",
            &format!("let x = (0 -> pre x) + {step}; y = Latch(a, rel); tel"),
        )
    };
    let run = after(&text("10 div v"), "a=true v=0; a=false v=1");
    assert_eq!(run.changed(&text("10 div v"), "").ticks(""), "x=? y=true");
    assert_eq!(run.confirmed(&text("v"), "").ticks(""), "x=1 y=true");

    let harmless = |limit| {
        main_of(
            "x: bool",
            &format!("let x = a or (false -> pre x or v > {limit} and pre (9 div v) > 1); tel"),
        )
    };
    assert_eq!(
        after(&harmless(5), "a=true; a=false").confirmed(&harmless(6), "").ticks(""),
        "x=true"
    );
}

#[test]
fn the_listing_names_the_state_by_what_becomes_of_it() {
    let old = main_of("x, y, z, gone: bool", "var t, p: bool; let
        t = a; x = false -> pre t; p = Latch(a, b); y = p; z = Timer(b, 3); gone = false -> pre rel; tel");
    let new = main_of("x, y, z: bool; n: int", "var t, q: bool; let
        t = a and b; x = false -> pre t and pre (v > 1); q = Latch(a, b); y = q; z = Timer(b, 4); n = Count(1); tel");
    let listing = after(&old, "").listing(&new);
    assert_eq!(listing.proved, ["q/q, from p/q", "z/count"]);
    assert_eq!(listing.given, ["t", "x:pre(v_>_1)"]);
    assert_eq!(listing.afresh, ["n/n"]);
    assert_eq!(listing.dropped, ["rel"]);
}
