//! State does not pass to another lock because that has its place.

use crate::run::{after, main_of};

/// `a` has been true, and nothing else has. The two bodies give `x`.
fn locked(old: &str) -> crate::run::Run {
    after(&main_of("x: bool", old), "a=true; a=false")
}

#[test]
fn a_new_call_in_the_place_of_an_old_one_that_has_moved_is_asked_about() {
    let run = locked("let x = Latch(a, rel); tel");
    for first in ["Latch(a, rel)", "Latch(a, rel or v > 5)"] {
        for second in ["p and Latch(b, rel)", "Latch(p and b, rel)"] {
            let new =
                main_of("x: bool", &format!("var p: bool; let p = {first}; x = {second}; tel"));
            assert_eq!(run.questions(&new, ""), "p/q x/q", "{new}");
            assert_eq!(run.confirmed(&new, "x,afresh p,x").ticks(""), "x=false");
            assert_eq!(run.confirmed(&new, "x,afresh p,x").ticks("b=true"), "x=true");
        }
    }
}

#[test]
fn a_call_that_is_put_round_an_old_one_is_asked_about() {
    let run = locked("let x = Latch(a, rel); tel");
    let new = main_of("x: bool", "let x = Latch(b and Latch(a, rel), rel); tel");
    assert_eq!(run.questions(&new, ""), "x/q");
    assert_eq!(run.confirmed(&new, "x,false").ticks(""), "x=false");
    assert_eq!(run.confirmed(&new, "x,false").ticks("b=true"), "x=true");
    assert_eq!(run.confirmed(&new, "x,true").ticks(""), "x=true");
}

#[test]
fn a_new_lock_does_not_begin_with_the_last_value_of_the_variable_that_it_defines() {
    let gate = "node Gate(on: bool) returns (q: bool); let q = on or (false -> pre q); tel node m(";
    let text = |x| main_of("x: bool", &format!("let x = {x}; tel")).replace("node m(", gate);
    assert_eq!(
        locked("let x = not b; tel").confirmed(&text("Latch(b, rel)"), "").ticks(""),
        "x=false"
    );
    let (run, new) = (locked("let x = Latch(a, rel); tel"), text("Gate(b and Latch(a, rel))"));
    assert_eq!(run.questions(&new, ""), "x/q");
    assert_eq!(run.changed(&new, "x/q,afresh").ticks(""), "x=false");
}

#[test]
fn a_call_that_is_put_between_others_is_asked_about() {
    let text = |calls: &[&str]| {
        main_of(
            &format!("x: bool^{}", calls.len()),
            &format!("let x = [{}]; tel", calls.join(", ")),
        )
    };
    let run = after(&text(&["Latch(b, rel)", "Latch(a, rel)"]), "a=true; a=false");
    for last in ["Latch(a, rel)", "Latch(a, false)"] {
        let new = text(&["Latch(b, rel)", "Latch(v > 0, rel)", last]);
        assert_eq!(run.questions(&new, ""), "x[1]/q x[2]/q");
        let rows = "x[1],afresh x[2],x[1]";
        assert_eq!(run.confirmed(&new, rows).ticks(""), "x[0]=false x[1]=false x[2]=true");
    }
}

#[test]
fn locks_whose_routes_move_in_an_array_are_asked_about_whatever_else_has_changed() {
    let text = |routes: &[&str], lock: &str, more: &str| {
        let (count, at) = (routes.len(), routes.iter().position(|&it| it == "p").unwrap());
        main_of("x: bool", &format!(
            "var p, q, r: bool; on, y: bool^{count}; let p = a {more}; q = b {more}; r = cmd = Main {more};
            on = [{}]; y[i] = {lock}; x = y[{at}]; tel", routes.join(", ")))
    };
    let (call, inline) = ("Latch(on[i], false)", "on[i] or (false -> pre y[i])");
    for (old, new, more) in [
        (call, "Latch(on[i], rel)", ""),
        (call, call, "or v > 5"),
        (inline, "on[i] or not rel and (false -> pre y[i])", ""),
        (inline, "on[i] or (false -> pre (y[i] and not rel))", ""),
    ] {
        let run = after(&text(&["q", "p"], old, ""), "a=true; a=false");
        assert_eq!(run.confirmed(&text(&["q", "p"], new, more), "").ticks(""), "x=true");
        assert_eq!(run.confirmed(&text(&["q", "p", "r"], new, more), "").ticks(""), "x=true");
        for (routes, rows) in [
            (&["p"][..], "y[0],y[1]"),
            (&["p", "q"], "y[0],y[1] y[1],y[0]"),
            (&["q", "r", "p"], "y[1],afresh y[2],y[1]"),
        ] {
            let pre = if new.contains("pre (") { "]:pre(y[i]_and_not_rel)," } else { "]," };
            let (new, rows) = (text(routes, new, more), &rows.replace("],", pre));
            let names = run.questions(&new, "");
            assert!(names.split(' ').any(|it| it.starts_with('y')), "{names}\n{new}");
            assert_eq!(run.confirmed(&new, rows).ticks(""), "x=true", "{new}");
        }
    }
}

#[test]
fn an_element_that_has_another_argument_and_another_name_is_asked_about() {
    let text = |on, name| {
        let body = format!("on = [rel, {on}]; y[i] = Latch(on[i], false); {name} = y[1];");
        main_of(&format!("{name}: bool"), &format!("var on, y: bool^2; let {body} tel"))
    };
    let run = after(&text("a", "north"), "a=true; a=false");
    assert_eq!(run.confirmed(&text("b", "north"), "").ticks(""), "north=true");
    assert_eq!(run.changed(&text("a", "south"), "").ticks(""), "south=true");
    assert_eq!(run.questions(&text("b", "south"), ""), "y[1]/q");
    assert_eq!(run.confirmed(&text("b", "south"), "y[1],afresh").ticks(""), "south=false");
}

#[test]
fn a_timer_keeps_its_count_beside_a_new_one_that_has_its_old_limit() {
    let run = after(&main_of("x: bool", "let x = Timer(a, 9); tel"), "a=true;;");
    let new = main_of("x, y: bool", "let x = Timer(a, 3); y = Timer(a, 9); tel");
    assert_eq!(run.confirmed(&new, "").ticks(""), "x=true y=false");
}

#[test]
fn a_common_condition_does_not_outvote_the_input_that_names_a_route() {
    let body = |routes: &[&str], at: usize| {
        let (count, on) = (routes.len(), routes.join(", "));
        format!(
            "var on, y: bool^{count}; let on = [{on}]; y[i] = Latch(on[i], rel); x = y[{at}]; tel"
        )
    };
    for (old, new) in [
        (body(&["b and v = 0", "a"], 1), body(&["a and v = 0"], 0)),
        (body(&["a and v = 0"], 0), body(&["b and v = 0", "a and v < 1"], 0)),
    ] {
        assert!(locked(&old).questions(&main_of("x: bool", &new), "").starts_with('y'), "{new}");
    }
}

#[test]
fn a_new_lock_round_an_old_one_whose_arguments_all_change_is_asked_about() {
    let new = "var p: bool; let p = Latch(a and v < 9, rel or v > 9); x = Latch(b and p, rel); tel";
    let (run, new) = (locked("let x = Latch(a, rel); tel"), main_of("x: bool", new));
    assert_eq!(run.questions(&new, ""), "p/q x/q");
    assert_eq!(run.confirmed(&new, "x,afresh p,x").ticks(""), "x=false");
}
