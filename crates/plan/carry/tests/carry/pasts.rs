//! What a new input, delay or hold starts with, where the old model has a bearing on it.

use crate::run::{after, load, main_of};

#[test]
fn an_input_that_takes_the_place_of_another_is_asked_about_whatever_keeps_the_old_name() {
    let run = after("node m(axle: bool) returns (go: bool); let go = not axle; tel", "axle=true");
    let filtered = "node m(raw: bool) returns (go: bool); var axle: bool;
        let axle = raw; go = not axle; tel";
    let renamed = "node m(raw: bool) returns (go: bool); let go = not raw; tel";
    for (new, rows) in [(filtered, ""), (filtered, "*,*"), (renamed, "*,*")] {
        assert_eq!(run.questions(new, rows), "raw");
        assert_eq!(run.changed(new, "raw,axle").ticks(""), "go=false");
        assert_eq!(run.changed(new, "raw,afresh").ticks(""), "go=true");
    }
    let run = after(filtered, "raw=true");
    let inlined = "node m(axle: bool) returns (go: bool); let go = not axle; tel";
    for rows in ["", "*,*"] {
        assert_eq!(run.questions(inlined, rows), "axle");
    }
}

#[test]
fn an_input_holds_the_value_of_the_variable_that_a_row_gives_it() {
    let old = "node m(v: int) returns (y: int); var k: int; let k = 12 div v; y = v; tel";
    let new = "node m(v, limit: int) returns (y: int); let y = limit; tel";
    assert_eq!(after(old, "v=3").changed(new, "").ticks(""), "y=0");
    assert_eq!(after(old, "v=3").changed(new, "limit,k").ticks(";"), "y=4");
    assert_eq!(after(old, "v=0").questions(new, "limit,k"), "limit");
}

#[test]
fn a_value_for_a_clocked_call_reaches_its_state() {
    let new = main_of("x: bool", "let x = condact(b, Latch(a, rel), false); tel");
    for old in [&new, &main_of("x: bool", "let x = a; tel")] {
        for clock in ["b=true;", "b=false; b=true"] {
            assert_eq!(after(old, "b=true").confirmed(&new, "x,true").ticks(clock), "x=true");
        }
    }
}

#[test]
fn a_new_delay_of_old_variables_whose_past_is_not_known_is_refused() {
    let lock = |inputs, release| {
        format!(
            "node Rises(s: bool) returns (up: bool); let up = s and (true -> not pre s); tel
            node m({inputs}: bool) returns (x: bool);
            let x = a or ((false -> pre x) and not ({release})); tel"
        )
    };
    let run = after(&lock("a, b, rel", "false"), "b=true rel=true; a=true; a=false;;");
    let clocked = lock("a, b, rel", "condact(b, Rises(rel), false)");
    assert_eq!(run.questions(&clocked, ""), "x x/s x:condact(b__Rises(rel)__false)");
    assert_eq!(run.questions(&clocked, "*,*"), "x x/s x:condact(b__Rises(rel)__false)");
    assert_eq!(run.confirmed(&clocked, "x/s,true").ticks(";"), "x=true");
    let deep = lock("a, b, rel", "rel and not (false -> pre (false -> pre rel))");
    assert_eq!(run.questions(&deep, ""), "rel x x:pre(false_->_pre_rel)");
    assert_eq!(run.questions(&lock("a, b, rel, key", "Rises(rel or key)"), ""), "x x/s");
}

#[test]
fn a_call_in_an_expression_that_gains_a_clock_holds_its_last_output() {
    let text = |call| main_of("x: bool", &format!("let x = v = 0 and not {call}; tel"));
    let (old, new) = (text("Latch(a, rel)"), text("condact(b, Latch(a, rel), false)"));
    assert_eq!(after(&old, "a=true; a=false").confirmed(&new, "").ticks(";"), "x=false");
    assert_eq!(after(&old, "").confirmed(&new, "").ticks(";"), "x=true");
}

#[test]
fn an_undefined_value_that_the_new_model_would_not_have_made_is_refused() {
    let text = |share, x| {
        main_of("x: bool", &format!("var share: int; let share = {share}; x = {x}; tel"))
    };
    let new = text("if v = 0 then 0 else 60 div v", "false -> pre share > 5");
    for x in ["v > 0 and share > 5", "false -> pre v > 0 and pre share > 5"] {
        let old = text("60 div v", x);
        after(&old, "v=0").assert_asked(&new, "x,x", "share");
        assert_eq!(after(&old, "v=0").suggestions(&new, "share,share"), "share,Undefined");
        assert_eq!(after(&old, "v=0").confirmed(&new, "x,x share,9").ticks(""), "x=true");

        let (mut run, model) = (after(&old, "v=2"), load(&new));
        let carry = run.carry_confirmed(&model, "share,share").unwrap();
        run.ticks("v=0");
        assert!(run.carried(&model, &carry).is_err());
    }
}

#[test]
fn a_stream_that_ends_while_its_mending_is_prepared_does_not_hold_up_the_change() {
    let text = |step| main_of("x: int", &format!("let x = (0 -> pre x) + {step}; tel"));
    let (mut run, model) = (after(&text("10 div v"), "v=1"), load(&text("v")));
    let carry = run.carry_confirmed(&model, "").unwrap();
    run.ticks("v=0");
    assert!(run.carried(&model, &carry).is_ok());
}

#[test]
fn an_input_that_takes_the_place_of_one_of_another_type_is_asked_about() {
    let plain = "node m(busy: bool) returns (go: bool); let go = not busy; tel";
    let counted = "node m(count: int) returns (go: bool); var busy: bool;
        let busy = count > 0; go = not busy; tel";
    for (old, set, new, name, row) in [
        (plain, "busy=true", counted, "count", "count,4"),
        (counted, "count=4", plain, "busy", "busy,busy"),
    ] {
        assert_eq!(after(old, set).questions(new, ""), name);
        assert_eq!(after(old, set).changed(new, row).ticks(""), "go=false");
    }
}

#[test]
fn a_value_for_the_output_of_an_idle_call_is_what_its_condact_holds() {
    for around in ["", "v = 0 and"] {
        let new =
            main_of("x: bool", &format!("let x = {around} condact(b, Latch(a, rel), false); tel"));
        for old in [&new, &main_of("x: bool", "let x = a; tel")] {
            let mut run = after(old, "").confirmed(&new, "x/q,true");
            assert_eq!([run.ticks(""), run.ticks("b=true")], ["x=true"; 2], "{old}\n{new}");
        }
    }
}

#[test]
fn a_new_stream_sees_no_false_edge_of_an_old_and_a_new_input() {
    let old = "node m(a: bool) returns (x: bool); let x = a; tel";
    let new = "node m(a, key: bool) returns (x, up: bool); var s: bool;
        let x = a; s = a and not key; up = s and (true -> not pre s); tel";
    assert_eq!(after(old, "a=true").questions(new, ""), "s");
    assert_eq!(after(old, "a=true").confirmed(new, "key,false").ticks(""), "up=false x=true");
}

#[test]
fn a_value_for_what_an_idle_call_passes_out_is_what_its_condact_holds() {
    for around in ["", "v = 0 and"] {
        let text = main_of("x: bool", &format!("let x = {around} condact(b, Lock(a), false); tel"));
        let lock = "node Lock(on: bool) returns (out: bool); var kept: bool;
            let kept = on or (false -> pre kept); out = kept; tel node m(";
        let text = text.replace("node m(", lock);
        let mut run = after(&text, "").confirmed(&text, "x/kept,true");
        assert_eq!([run.ticks(""), run.ticks("b=true")], ["x=true"; 2], "{text}");
    }
}

#[test]
fn an_input_with_another_name_and_another_type_is_asked_about() {
    let run = after("node m(busy: bool) returns (go: bool); let go = not busy; tel", "busy=true");
    let new = "node m(axles: int) returns (go: bool); let go = axles = 0; tel";
    assert_eq!(run.questions(new, ""), "axles");
    assert_eq!(run.changed(new, "axles,4").ticks(""), "go=false");
}

#[test]
fn a_new_lock_that_would_see_a_false_edge_at_its_first_tick_is_asked_about() {
    let run = after(&main_of("x: bool", "let x = b; tel"), "a=true");
    let text = |first| {
        main_of("x, y: bool", &format!("let x = b; y = {first} -> a and not pre a or pre y; tel"))
    };
    assert_eq!(run.questions(&text("a"), ""), "a y");
    assert_eq!(run.confirmed(&text("a"), "y,false").ticks(""), "x=false y=false");
    assert_eq!(run.confirmed(&text("a"), "y,true").ticks(""), "x=false y=true");
    assert_eq!(run.confirmed(&text("false"), "").ticks(""), "x=false y=false");
}

#[test]
fn a_call_with_no_state_that_gains_a_clock_in_an_expression_is_asked_about() {
    let text = |call| {
        let node = "node Either(l, r: bool) returns (any: bool); let any = l or r; tel";
        format!("{node} {}", main_of("x: bool", &format!("let x = not {call}; tel")))
    };
    let (run, new) =
        (after(&text("Either(a, b)"), "a=true"), text("condact(rel, Either(a, b), false)"));
    assert_eq!(run.questions(&new, ""), "x:condact(rel__Either(a__b)__false)");
    assert_eq!(
        run.confirmed(&new, "x:condact(rel__Either(a__b)__false),true").ticks(""),
        "x=false"
    );
    assert_eq!(run.confirmed(&new, "x,afresh").ticks(""), "x=true");
}

#[test]
fn a_call_that_gains_a_clock_inside_a_call_with_no_state_is_asked_about() {
    let text = |call| {
        let nodes = format!(
            "node Either(l, r: bool) returns (any: bool); let any = l or r; tel
            node Clear(l, r, scan: bool) returns (clear: bool); var busy: bool;
            let busy = {call}; clear = not busy; tel"
        );
        format!("{nodes} {}", main_of("x: bool", "let x = Clear(a, b, rel); tel"))
    };
    let run = after(&text("Either(l, r)"), "a=true");
    let new = text("condact(scan, Either(l, r), false)");
    let name = run.questions(&new, "");
    assert_eq!(run.changed(&new, &format!("{name},true")).ticks(""), "x=false");
}
