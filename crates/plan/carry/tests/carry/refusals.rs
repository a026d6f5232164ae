//! What is not proved is refused, and a row for each name that is listed lets it through.

use crate::run::{after, assert_proved, load, main_of};

#[test]
fn names_that_change_places_are_refused() {
    for (old, new) in [
        ("p = Latch(a, rel); q = Latch(b, rel);", "q = Latch(a, rel); p = Latch(b, rel);"),
        (
            "p = a or (false -> pre p); q = b or (false -> pre q);",
            "q = a or (false -> pre q); p = b or (false -> pre p);",
        ),
    ] {
        let text = |body| main_of("p, q: bool", &format!("let {body} tel"));
        let run = after(&text(old), "a=true; a=false");
        assert!(run.questions(&text(new), "").starts_with('p'));
        let kept = if old.contains("Latch") { "p/q,keep q/q,keep" } else { "p,p q,q" };
        assert_eq!(run.confirmed(&text(new), "p,q q,p").ticks(""), "p=false q=true");
        assert_eq!(run.changed(&text(new), kept).ticks(""), "p=true q=false");
    }
}

#[test]
fn calls_whose_arguments_change_places_are_refused_whatever_else_has_changed() {
    let text = |limit, first, second| {
        main_of(
            "p, q: bool",
            &format!(
                "var off: bool; let off = v > {limit};
            p = Latch(cmd = {first}, off); q = Latch(cmd = {second}, off); tel"
            ),
        )
    };
    assert_eq!(
        after(&text(5, "Main", "Branch"), "").questions(&text(6, "Branch", "Main"), ""),
        "p/q q/q"
    );
}

#[test]
fn a_name_that_passes_to_another_lock_is_refused() {
    let run = after(&main_of("p: bool", "let p = a or (false -> pre p); tel"), "a=true; a=false");
    let new =
        main_of("p, q: bool", "let q = a or (false -> pre q); p = b or (false -> pre p); tel");
    assert_eq!(run.questions(&new, ""), "p q");
    assert_eq!(run.changed(&new, "p,afresh q,p").ticks(""), "p=false q=true");
}

#[test]
fn a_lock_does_not_pass_to_another_route() {
    let text = |first, second| {
        main_of(
            "x: bool",
            &format!("let x = Latch({first}, rel) and not Latch({second}, rel); tel"),
        )
    };
    for (old, new) in [
        (["cmd = Main", "cmd = Branch"], ["cmd = Siding", "cmd = Branch"]),
        (["v = 1", "v = 2"], ["v = 3", "v = 2"]),
    ] {
        let (run, new) =
            (after(&text(old[0], old[1]), "cmd=Main v=1; cmd=Nothing v=0"), text(new[0], new[1]));
        assert_eq!(run.questions(&new, ""), "x/Latch()/q");
        assert_eq!(run.changed(&new, "x,x x/Latch()/q,afresh").ticks(""), "x=false");
        assert_eq!(run.changed(&new, "x,x x/Latch()/q,x/Latch()/q").ticks(""), "x=true");
    }
}

#[test]
fn a_lock_with_another_name_and_another_number_is_another_lock() {
    let text = |n| {
        main_of(
            "x: bool",
            &format!(
                "var l{n}: bool; let l{n} = v = {n} or (false -> pre l{n}); x = false -> pre l{n}; tel"
            ),
        )
    };
    assert_eq!(after(&text(3), "v=3").questions(&text(4), ""), "l4 old l3");
    let text = |n| {
        main_of(
            "x: bool",
            &format!("var l{n}: bool; let l{n} = Latch(v = {n}, rel); x = not l{n}; tel"),
        )
    };
    assert_eq!(after(&text(3), "v=3").questions(&text(4), ""), "l4/q old l3/q");
}

#[test]
fn a_lock_that_is_renamed_and_rewritten_is_refused() {
    let run = after(&main_of("lock: bool", "let lock = Latch(a, rel); tel"), "a=true; a=false");
    let new = main_of("free: bool", "let free = not a and (rel or (true -> pre free)); tel");
    assert_eq!(run.questions(&new, ""), "free old lock/q");
    assert_eq!(run.confirmed(&new, "free,false").ticks(""), "free=false");
    assert_eq!(run.confirmed(&new, "free,afresh").ticks(""), "free=true");
}

#[test]
fn a_lock_is_not_taken_for_kept_because_another_equation_remembers_it() {
    let text = |lock| {
        main_of(
            "lock, x, y: bool",
            &format!("var free: bool; let {lock} x = Edge(lock); y = false -> pre lock; tel"),
        )
    };
    let run = after(&text("free = a; lock = a or (false -> pre lock);"), "a=true; a=false");
    assert_eq!(run.questions(&text("free = a; lock = a;"), ""), "lock x/x");
    assert_eq!(
        run.questions(&text("free = a; lock = Count(if a then 1 else 0) > v;"), ""),
        "lock lock/n x/x"
    );
}

#[test]
fn an_equation_that_would_lose_its_state_is_refused() {
    let text = |value| main_of("x: bool", &format!("let x = {value}; tel"));
    for (old, new) in [
        ("Latch(a, rel)", "a"),
        ("Latch(a, rel)", "false -> pre a"),
        ("a and Timer(b, 3)", "a"),
        ("false -> pre (false -> pre a)", "false -> pre b"),
    ] {
        let run = after(&text(old), "");
        assert!(run.suggestions(&text(new), "x,x").ends_with(",drop"));
        assert_eq!(run.confirmed(&text(new), "x,x").ticks(""), "x=false");
    }
}

#[test]
fn state_that_keeps_its_name_in_another_encoding_is_refused() {
    let codes = |locked| {
        format!(
            "const LOCKED = {locked}; var s: int;
        let s = if a then LOCKED else if rel then 0 else (0 -> pre s); x = s = LOCKED; tel"
        )
    };
    let units = |tick| {
        format!(
            "var s: int; let s = if a then (0 -> pre s) + {tick} else 0; x = s > 50 * {tick}; tel"
        )
    };
    let inverted = |not| format!("var s: bool; let s = {not} a; x = false -> {not} pre s; tel");
    for (old, new, row) in [
        (codes(1), codes(2), "s,2"),
        (units(1), units(20), "s,1000"),
        (inverted(""), inverted("not"), "s,false"),
    ] {
        let (run, new) = (after(&main_of("x: bool", &old), "a=true"), main_of("x: bool", &new));
        assert_eq!(run.questions(&new, ""), "s");
        assert_eq!(run.changed(&new, row).ticks(""), "x=true");
    }
}

#[test]
fn new_state_that_repeats_old_state_in_another_form_is_refused() {
    let old = main_of("x, y: bool", "let x = Latch(a, rel); y = not x; tel");
    let new =
        main_of("x, y: bool", "let x = Latch(a, rel); y = not a and (rel or (true -> pre y)); tel");
    assert_eq!(after(&old, "a=true; a=false").confirmed(&new, "").ticks(""), "x=true y=false");
    let new = main_of(
        "x, y: bool",
        "var free: bool; let x = Latch(a, rel);
        free = not a and (rel or (true -> pre free)); y = free and (true or b); tel",
    );
    assert_eq!(after(&old, "").questions(&new, ""), "free");
}

#[test]
fn the_past_of_a_new_input_is_not_guessed_beside_old_state() {
    let old = "node m(a: bool) returns (x: bool); let x = a or (false -> pre x); tel";
    let new =
        "node m(a, b: bool) returns (x: bool); let x = a or (false -> pre x and not pre b); tel";
    let run = after(old, "a=true; a=false");
    assert_eq!(run.questions(new, ""), "b x");
    assert_eq!(run.confirmed(new, "b,false").ticks(""), "x=true");
    assert_eq!(run.confirmed(new, "b,true").ticks(""), "x=false");
}

#[test]
fn an_input_that_may_have_been_renamed_is_refused() {
    let text = |name| {
        format!("node m({name}: int) returns (x, y: int); let x = {name}; y = 0 -> pre {name}; tel")
    };
    let run = after(&text("speed"), "speed=80");
    assert_eq!(run.questions(&text("kmh"), ""), "kmh");
    assert_eq!(run.changed(&text("kmh"), "kmh,speed").ticks(""), "x=80 y=80");
}

#[test]
fn a_value_that_the_new_type_lacks_is_refused_also_at_the_last_moment() {
    let text = |ty| format!("node m(v: {ty}) returns (x: {ty}); let x = v; tel");
    let (mut run, narrow) = (after(&text("int"), "v=80"), load(&text("subrange [0, 500] of int")));
    let carry = run.carry(&narrow, "").unwrap();
    run.ticks("v=900");
    let refusal = run.carried(&narrow, &carry).err().unwrap().to_string();
    assert!(refusal.contains("\n  v cannot take the value 900\n"), "{refusal}");
    assert_eq!(run.questions(&text("bool"), ""), "v");
    assert_eq!(run.changed(&text("subrange [0, 500] of int"), "v,500").ticks(""), "x=500");
}

#[test]
fn a_constructor_that_is_gone_is_refused_until_it_has_a_new_name() {
    let text = |name| {
        format!(
            "type Phase = enum {{ Free, {name} }};
        node m(a: bool) returns (x: Phase); let x = if a then {name} else (Free -> pre x); tel"
        )
    };
    let run = after(&text("Locked"), "a=true; a=false");
    assert_eq!(run.questions(&text("Held"), ""), "x");
    assert_eq!(run.changed(&text("Held"), "Held,Locked").ticks(""), "x=Held");
}

#[test]
fn a_code_that_is_renumbered_beside_another_edit_of_its_stream_is_refused() {
    let codes = |locked, failed| {
        format!(
            "s = if a then {locked} else if rel then {failed} else (0 -> pre s); y = s = {failed}; x = s = {locked}"
        )
    };
    let up =
        |tick| format!("s = if a then (0 -> pre s) + {tick} else 0; y = b; x = s >= 2 * {tick}");
    let down = |tick| {
        format!(
            "s = if a then (2 * {tick} -> pre s) - {tick} else 9 * {tick}; y = b; x = s < 0 or s = 0"
        )
    };
    let text = |body: &str| main_of("x, y: bool", &format!("var s: int; let {body}; tel"));
    for (old, new, row) in [
        (codes(1, 3), codes(2, 3), "s,2"),
        (codes(1, 2), codes(2, 1), "s,2"),
        (up(1), up(20), "s,20"),
        (down(1), down(20), "s,20"),
    ] {
        let (run, new) = (after(&text(&old), "a=true"), text(&format!("{new} and not b")));
        assert_eq!(run.questions(&new, ""), "s", "{new}");
        assert_eq!(run.changed(&new, row).ticks(""), "x=true y=false");
    }
}

#[test]
fn a_limit_that_is_both_stored_and_compared_is_no_code() {
    for body in [
        "s = if (0 -> pre s) >= LIMIT then LIMIT else (0 -> pre s) + 1; x = s = LIMIT;",
        "s = if v > LIMIT then LIMIT else v; x = false -> pre s = LIMIT;",
    ] {
        let text = |limit| {
            main_of("x: bool", &format!("const LIMIT = {limit}; var s: int; let {body} tel"))
        };
        assert_eq!(after(&text(9), "v=3;;").confirmed(&text(3), "").ticks(""), "x=true");
    }
}

#[test]
fn codes_that_change_places_are_refused_where_one_variable_decodes_both() {
    let text = |slow, fast, more| {
        let state = format!("s = if a then {slow} else if b then {fast} else (0 -> pre s);");
        let shown =
            format!("if s = {fast} {more} then Main else if s = {slow} then Branch else Nothing");
        main_of("x: Route", &format!("var s: int; let {state} x = {shown}; tel"))
    };
    let (run, new) = (after(&text(1, 2, ""), "a=true; a=false"), text(2, 1, "and not rel"));
    assert_eq!(run.questions(&new, ""), "s");
    assert_eq!(run.changed(&new, "s,2").ticks(""), "x=Branch");
}

#[test]
fn a_new_lock_is_refused_in_an_equation_that_no_longer_reads_the_old_one() {
    let was = "y = false -> pre x;";
    let hold = "y = (false -> pre x) and not rel;";
    for (kept, old, new) in [
        (was, "a or y and not rel", "Latch(a, rel or b)"),
        (hold, "a or y", "Latch(a, rel or b)"),
        (was, "a or y and not rel", "Latch(a and not y, rel)"),
        (was, "a or y and not rel", "Latch(a, y and rel or b)"),
        (was, "a or y and not rel", "Latch(a, rel or b) and v = 0"),
        ("y = Timer(a, 0) or not rel and (false -> pre y);", "y", "Latch(a, rel or b)"),
    ] {
        let text = |x| main_of("x, y: bool", &format!("let {kept} x = {x}; tel"));
        let run = after(&text(old), "a=true; a=false");
        run.assert_asked(&text(new), "", "x/q");
        assert_eq!(run.confirmed(&text(new), "x/q,true").ticks(""), "x=true y=true");
    }
    let text = |x| main_of("x, y: bool", &format!("let {was} x = {x}; tel"));
    assert_proved(&text("a or not rel and y"), &text("Latch(a, rel)"));
}

#[test]
fn an_equation_loses_its_lock_although_another_has_the_same() {
    let text = |x: &str| {
        let lock = "node Lock(on, off, cancel: bool) returns (held: bool);
            let held = on or not (off or cancel) and (false -> pre held); tel";
        format!("{lock} {}", main_of("x, y: bool", &format!("let x = {x}; y = Latch(a, rel); tel")))
    };
    for form in ["not #", "not (# and y)", "not (false -> pre #)"] {
        let run = after(&text(&form.replace('#', "Latch(a, rel)")), "a=true; a=false");
        let new = text(&form.replace('#', "Lock(a, rel, b)"));
        assert!(run.questions(&new, "").contains("x/held"), "{form}");
        assert_eq!(run.confirmed(&new, "x/held,true").ticks(""), "x=false y=true", "{form}");
    }
    let run = after(&text("not Latch(a, rel)"), "a=true; a=false");
    assert_eq!(run.confirmed(&text("not y and not b"), "").ticks(""), "x=false y=true");
}

#[test]
fn a_lock_that_moves_into_another_old_variable_is_asked_about() {
    let text =
        |h, x| main_of("x, y, h: bool", &format!("let y = false -> pre x; h = {h}; x = {x}; tel"));
    let run = after(&text("a", "h or y and not rel"), "a=true; a=false");
    assert_eq!(run.questions(&text("Latch(a, rel or b)", "h"), ""), "h/q x");
}

#[test]
fn new_state_before_an_old_lock_is_asked_about_although_a_pre_of_that_remains() {
    let text = |body| main_of("x, h: bool", &format!("let {body} tel"));
    let inline = "h = a; x = h or not rel and (false -> pre x);";
    for (old, new, name) in [
        (inline, "h = a; x = Latch(a and not b, rel) or b and (false -> pre x);", "x/q"),
        (inline, "h = Latch(a and not b, rel); x = h or b and (false -> pre x);", "h/q"),
        (
            "h = Latch(a, rel); x = h;",
            "h = Latch(a, rel); x = Count(if a then 1 else 0) > 0 or h and b;",
            "x/n",
        ),
        (inline, "h = a; x = condact(not b, Latch(a, rel), true);", "x/q"),
        (
            "h = a; x = Latch(h, rel);",
            "h = Count(if a then 1 else 0) > 0; x = Latch(h, not b);",
            "h/n",
        ),
    ] {
        let run = after(&text(old), "a=true; a=false");
        for rows in ["", "x,x"] {
            assert!(run.questions(&text(new), rows).contains(name), "{new}");
        }
        assert!(run.confirmed(&text(new), &format!("x,x {name},1")).ticks("").ends_with("x=true"));
    }
    let count = |value| main_of("x: int", &format!("let x = {value}; tel"));
    let run = after(&count("(0 -> pre x) + 1"), ";;");
    assert_eq!(run.questions(&count("condact(not b, Count(1), 0)"), ""), "x x/n");
}

#[test]
fn a_lock_that_moves_between_two_delays_is_asked_about() {
    let text = |x| main_of("x, h: bool", &format!("let h = false -> pre a; x = {x}; tel"));
    let new = text("h or (false -> pre Latch(h, rel)) or b and (false -> pre x)");
    let run = after(&text("h or (false -> pre x)"), "a=true; a=false;;");
    run.assert_asked(&new, "", "x/q");
    assert_eq!(run.confirmed(&new, "x/q,true").ticks(""), "h=false x=true");
}

#[test]
fn a_new_timer_that_would_release_an_old_lock_is_asked_about() {
    let text = |h| main_of("x, h: bool", &format!("let h = {h}; x = Latch(a, Edge(not h)); tel"));
    let run = after(&text("b"), "a=true b=true; a=false;;;;");
    for (new, name) in [("Timer(b, 3)", "h/count"), ("b and Count(1) > 3", "h/n")] {
        run.assert_asked(&text(new), "", name);
        assert_eq!(run.confirmed(&text(new), &format!("*,* {name},9")).ticks(""), "h=true x=true");
    }
}

#[test]
fn a_lock_that_no_stream_read_is_not_lost_when_one_does() {
    let text = |body| main_of("x: bool", &format!("var {body} tel"));
    let run = after(&text("l: bool; let l = Latch(a, rel); x = b;"), "a=true; a=false");
    for (new, name) in [
        (
            "free: bool; let free = not a and (rel or (true -> pre free)); x = b and free;",
            "free old l/q",
        ),
        ("l: bool; let l = a; x = b and not l;", "old l/q"),
    ] {
        assert_eq!(run.questions(&text(new), ""), name);
    }
}
