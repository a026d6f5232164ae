//! New state whose first tick matters, in a model whose first tick is long past.

use crate::run::{Run, after, load, main_of};

const WITH_FLAG: &str = "var first: bool; let first = true -> false; x = a and not first; tel";

#[test]
fn a_new_lock_that_only_a_first_tick_would_set_is_asked_about() {
    let text = |lock: &str, shown: &str| {
        let previous = "node Prev(x: bool) returns (q: bool); let q = false -> pre x; tel";
        let body = format!(
            "var first, lock: bool; n: int; let first = true -> false; {lock} x = {shown}; tel"
        );
        format!("{previous} {}", main_of("x: bool", &body))
    };
    for old in ["let x = a; tel", WITH_FLAG] {
        let run = after(&main_of("x: bool", old), "a=true;");
        for (lock, name, value) in [
            ("n = 0; lock = Latch(true -> b, rel);", "lock/q", "true"),
            ("n = 0; lock = Latch(true -> b and not pre b, rel);", "lock/q", "true"),
            ("n = 0; lock = first or b or pre lock and not rel;", "lock", "true"),
            ("n = if first or b then 3000 else pre n - 1; lock = n > 0;", "n", "3000"),
            ("n = 0; lock = true -> Prev(lock) and not (rel and not pre rel);", "lock/x", "true"),
        ] {
            let new = text(lock, "a and not lock");
            assert_eq!(after(&new, "a=true;").ticks(""), "x=false", "{lock}");
            run.assert_asked(&new, "", name);
            assert_eq!(
                run.confirmed(&new, &format!("{name},{value}")).ticks(""),
                "x=false",
                "{lock}"
            );
        }
    }
}

#[test]
fn afresh_gives_a_lock_its_first_tick_or_is_no_answer() {
    let run = after(&main_of("x: bool", WITH_FLAG), "a=true;");
    let text = |set| {
        let body = format!(
            "var first, lock: bool;
            let first = true -> false; lock = Latch({set}, rel); x = a and not lock; tel"
        );
        main_of("x: bool", &body)
    };
    assert_eq!(run.confirmed(&text("true -> b"), "lock,afresh").ticks(";"), "x=false");
    assert_eq!(run.questions(&text("first"), "lock,afresh"), "lock/q");
    assert_eq!(run.confirmed(&text("first"), "first,afresh").ticks(";"), "x=false");
    assert_eq!(run.confirmed(&text("Edge(a)"), "").ticks(";"), "x=true");
}

#[test]
fn a_new_streams_timer_does_not_take_an_old_count_because_a_stream_is_dropped() {
    let text = |name, value| {
        let body = format!("let up = Count(1); {name} = {value}; tel");
        main_of(&format!("up: int; {name}: bool"), &body)
    };
    let new = text("ready", "Count(1) > 2");
    for dropped in ["a", "Count(1) mod 2 = 0"] {
        let run = after(&text("spare", dropped), ";;;");
        assert_eq!(run.questions(&new, ""), "ready/n");
        assert_eq!(run.confirmed(&new, "ready,afresh").ticks(""), "ready=false up=5");
    }
    let renamed = after(&text("spare", "Count(1) > 2"), ";;;");
    assert_eq!(renamed.changed(&new, "").ticks(""), "ready=true up=5");
}

#[test]
fn afresh_frees_no_lock_whose_arrow_it_shares() {
    let body = "var was: bool; n: int; let n = if rel then (0 -> pre n) + 1 else 0;
        was = false -> pre lock; lock = false -> a or was and pre n < 50; tel";
    let text = main_of("lock: bool", body);
    let run = after(&text, ";a=true; a=false");
    for rows in ["n,afresh", "n,afresh lock,lock"] {
        assert_eq!(run.questions(&text, rows), "n");
    }
    assert_eq!(run.confirmed(&text, "n,0").ticks(""), "lock=true");
    assert_eq!(run.changed(&text, "n,afresh lock,afresh").ticks(""), "lock=false");
}

#[test]
fn afresh_frees_no_lock_of_its_equation_that_a_row_keeps() {
    let two =
        "node Two(s, t, r: bool) returns (x, y: bool); let x = Latch(s, r); y = Latch(t, r); tel";
    for (equation, row) in [
        ("(alarm, lock) = (false, false) -> (b or pre alarm, a or pre lock);", "lock,lock"),
        ("alarm, lock = Two(b, a, rel);", "lock,lock"),
        ("alarm, lock = Two(b, a, rel);", "alarm/y*,alarm/y*"),
    ] {
        let text =
            format!("{two} {}", main_of("alarm, lock: bool", &format!("let {equation} tel")));
        let run = after(&text, ";a=true b=true; a=false b=false");
        assert!(!run.questions(&text, &format!("alarm,afresh {row}")).is_empty());
        assert_eq!(run.confirmed(&text, "alarm,false").ticks(""), "alarm=false lock=true");
        assert_eq!(run.confirmed(&text, "*,afresh").ticks(""), "alarm=false lock=false");
    }
}

#[test]
fn a_new_call_frees_no_lock_that_holds_itself_through_it() {
    let old = "node m(a: bool) returns (lock: bool); let lock = a or (false -> pre lock); tel";
    let new = "node Unless(x, d: bool) returns (y: bool); let y = false -> x and not (d and not pre d); tel
        node m(a, cancel: bool) returns (lock: bool); let lock = a or Unless(false -> pre lock, cancel); tel";
    let run = after(old, "a=true; a=false");
    assert_eq!(run.questions(new, ""), "lock lock/d");
    assert_eq!(run.confirmed(new, "cancel,false").ticks(""), "lock=true");
}

#[test]
fn a_value_for_an_argument_leaves_a_new_call_its_first_tick() {
    let boot = "node Boot(s, r: bool) returns (q: bool); let q = s -> pre q and not (r and not pre r); tel";
    let new = format!("{boot} {}", main_of("x, lock: bool", "let x = b; lock = Boot(a, rel); tel"));
    let run = after(&main_of("x: bool", "let x = b; tel"), "a=true");
    for rows in ["rel,false", "rel,false lock,afresh"] {
        assert_eq!(run.confirmed(&new, rows).ticks(""), "lock=true x=false", "{rows}");
    }
}

#[test]
fn a_flag_that_starts_afresh_frees_no_old_lock() {
    let body = "var first: bool; let first = true -> false; lock = if first then false else a or pre lock; tel";
    let text = main_of("lock: bool", body);
    assert_eq!(after(&text, ";a=true; a=false").questions(&text, "first,afresh"), "first:-> lock");
}

#[test]
fn a_lock_that_remembers_an_expression_is_not_freed_by_a_row() {
    let text = |lock| {
        let hold = "node Hold(s, r: bool) returns (q: bool); let q = s or (false -> pre (q and not r)); tel";
        format!(
            "{hold} {}",
            main_of("x: bool", &format!("var lock: bool; let lock = {lock}; x = not lock; tel"))
        )
    };
    let (run, new) =
        (after(&main_of("x: bool", "let x = b; tel"), ""), text("Hold(true -> a, rel)"));
    assert_eq!(run.questions(&new, "rel,false"), "lock/q:pre(q_and_not_r) lock:->");
    assert_eq!(run.confirmed(&new, "lock/q:pre(q_and_not_r),true").ticks(""), "x=false");
    let clocked = text("condact(b, Hold(a, rel), true)");
    let run = after(&clocked, "b=true");
    assert!(run.carry(&run.model, "lock,true").is_err());
    assert_eq!(
        run.confirmed(&clocked, "lock,true lock/q:pre(q_and_not_r),true").ticks(""),
        "x=false"
    );
}

/// The change with a value for each new `pre` that the draft lists. Also gives those rows.
#[track_caller]
fn answered(run: &Run, new: &str, value: bool) -> (Run, String) {
    let (model, listed) = (load(new), run.questions(new, ""));
    let rows = listed.split(' ').map(|name| format!("{name},{value}"));
    let rows = Vec::from_iter(rows.filter(|row| run.draft(&model, row).is_ok())).join(" ");
    (run.carried(&model, &run.carry_confirmed(&model, &rows).unwrap()).unwrap(), rows)
}

#[test]
fn a_new_lock_that_the_first_tick_of_a_delay_would_set_is_asked_about() {
    let text = |names, body: &str| {
        main_of(
            "x, first, silent: bool",
            &format!("{names} let first = true -> false; silent = true -> pre b; {body} tel"),
        )
    };
    let run = after(&text("", "x = a;"), "a=true;");
    for set in [
        "true -> pre b",
        "not (false -> pre a)",
        "not (false -> not (b and not pre b))",
        "a -> pre b",
        "(7 -> pre v) > 3",
        "a and silent",
        "first",
        "not Timer(a, 1)",
        "false -> pre first",
        "false -> pre silent",
        "Edge(not silent)",
    ] {
        for (lock, locked) in [
            ("l = Latch(#, rel); x = not l;", true),
            ("l = (#) or (false -> pre l and not rel); x = not l;", true),
            ("l = if # then true else (false -> pre (l and not rel)); x = not l;", true),
            ("l = not (#) and (true -> pre l or rel); x = l and a;", false),
            ("l = condact(a, Latch(#, rel), false); x = not l;", true),
            ("l = condact(#, Latch(a, rel), false); x = not l;", true),
        ] {
            let new = text("var l: bool;", &lock.replace('#', set));
            assert!(after(&new, "a=true;;;").ticks("").ends_with("x=false"), "{new}");
            let (mut changed, rows) = answered(&run, &new, locked);
            assert!(changed.ticks(";").ends_with("x=false"), "{rows}\n{new}");
        }
    }
}

#[test]
fn a_new_lock_whose_own_arrow_begins_with_what_sets_it_is_asked_about() {
    let run = after(&main_of("x: bool", WITH_FLAG), "a=true;");
    for set in ["first or b", "first", "true -> b", "true -> pre b"] {
        for lock in [
            "s -> s or pre q",
            "s -> pre q",
            "s -> s or pre q and not r",
            "s -> (s or pre q) and not r",
            "s -> s or pre (q and not r)",
            "not (not s -> not s and not pre q)",
            "s or (false -> s or pre q)",
        ] {
            let body = format!(
                "var first, l: bool; let first = true -> false; l = Lock({set}, rel); x = not l; tel"
            );
            let new = format!(
                "node Lock(s, r: bool) returns (q: bool); let q = {lock}; tel {}",
                main_of("x: bool", &body)
            );
            assert_eq!(after(&new, ";;").ticks(""), "x=false", "{new}");
            assert_eq!(answered(&run, &new, true).0.ticks(";"), "x=false", "{new}");
        }
    }
}

#[test]
fn a_value_answers_for_a_new_lock_behind_two_arrows() {
    let run = after(&main_of("x: bool", WITH_FLAG), "a=true;");
    let body = "var first, l: bool;
        let first = true -> false; l = condact(a, Lock(first, rel), false); x = not l; tel";
    for lock in ["s or (false -> pre q) and not r", "s -> s or pre q and not r"] {
        let new = format!(
            "node Lock(s, r: bool) returns (q: bool); let q = {lock}; tel {}",
            main_of("x: bool", body)
        );
        assert_eq!(run.confirmed(&new, "l,true").ticks(";"), "x=false");
    }
}

#[test]
fn a_new_hold_whose_clock_is_an_old_first_tick_is_asked_about() {
    let run = after(&main_of("x: bool", WITH_FLAG), "a=true;");
    let body =
        "var first: bool; let first = true -> false; x = not condact(first, Same(a), false); tel";
    let new = format!(
        "node Same(s: bool) returns (t: bool); let t = s and s; tel {}",
        main_of("x: bool", body)
    );
    for rows in ["", "x,x", "x,afresh"] {
        assert_eq!(run.questions(&new, rows), "x:condact(first__Same(a)__false)");
    }
    assert_eq!(run.confirmed(&new, "x:condact(first__Same(a)__false),true").ticks(""), "x=false");
}

#[test]
fn afresh_is_refused_if_a_row_keeps_a_copy_of_its_equations_lock() {
    let two = "node Two(s, t: bool) returns (x, y: bool); let x = s; y = Latch(t, false); tel";
    for copy in ["l", "l and not rel", "false -> pre l"] {
        let body = format!("var l: bool; let alarm, l = Two(b, a); lock = {copy}; tel");
        let text = format!("{two} {}", main_of("alarm, lock: bool", &body));
        let run = after(&text, "a=true; a=false");
        run.assert_asked(&text, "alarm,afresh lock,lock", "alarm/y/q");
        let freed = run.confirmed(&text, "alarm,afresh lock,lock").ticks(";");
        assert_eq!(freed, "alarm=false lock=false");
    }
}

#[test]
fn a_row_that_keeps_a_lock_lets_no_pre_of_it_start_at_zero() {
    let text = |inputs, held| {
        format!(
            "node m({inputs}: bool) returns (locked: bool); let locked = a or (false -> {held}); tel"
        )
    };
    let run = after(&text("a, rel", "pre locked"), "a=true rel=true; a=false;;");
    for (held, name) in [
        ("pre (locked and not key)", "locked:pre(locked_and_not_key)"),
        ("pre locked and pre (rel or key)", "locked:pre(rel_or_key)"),
        ("pre locked and (not rel or pre (false -> pre rel))", "locked:pre(false_->_pre_rel)"),
    ] {
        let new = text("a, rel, key", held);
        run.assert_asked(&new, "locked,locked", name);
        let rows = format!("locked,locked {name},true");
        assert_eq!(run.confirmed(&new, &rows).ticks(";;"), "locked=true");
        assert!(run.draft(&load(&new), &format!("{name}x,true")).is_err());
    }
}

#[test]
fn afresh_for_a_count_frees_no_lock_under_the_same_pre() {
    let body = "var n: int; let n = Count(1); lock = a or (false -> pre (lock and n < 50)); tel";
    let text = main_of("lock: bool", body);
    let run = after(&text, "a=true; a=false");
    let name = "lock:pre(lock_and_n_<_50)";
    run.assert_asked(&text, "n,afresh", name);
    assert_eq!(run.confirmed(&text, &format!("n,afresh {name},true")).ticks(""), "lock=true");
    assert_eq!(run.confirmed(&text, "n,afresh lock,afresh").ticks(""), "lock=false");
}

#[test]
fn afresh_for_a_flag_that_shares_a_pre_with_an_input_frees_no_lock() {
    let body = "var hold, busy: bool; let hold = Latch(rel, false);
        busy = false -> pre (hold or b); lock = a or (false -> pre lock) and busy; tel";
    let text = main_of("lock: bool", body);
    let run = after(&text, "a=true b=true; a=false");
    let name = "busy:pre(hold_or_b)";
    run.assert_asked(&text, "hold,afresh", name);
    run.assert_asked(&text, "hold,afresh *,*", name);
    assert_eq!(run.confirmed(&text, &format!("hold,afresh {name},true")).ticks(";"), "lock=true");
    assert_eq!(run.confirmed(&text, "hold,afresh busy,afresh").ticks(";"), "lock=false");
}

#[test]
fn rows_keep_a_lock_that_holds_itself_through_a_new_call_with_a_nested_pre() {
    let unless = "node Unless(x, d: bool) returns (y: bool);
        let y = false -> x and not (d and not pre (false -> pre d)); tel";
    let text = |held| {
        format!("{unless} {}", main_of("lock: bool", &format!("let lock = a or {held}; tel")))
    };
    let run = after(&text("(false -> pre lock)"), "a=true b=true rel=true; a=false;;");
    for call in
        ["Unless(false -> pre lock, rel)", "condact(b, Unless(false -> pre lock, rel), false)"]
    {
        assert_eq!(answered(&run, &text(call), true).0.ticks(";;"), "lock=true", "{call}");
    }
}

#[test]
fn afresh_is_refused_for_a_part_of_an_equation_that_goes_on() {
    let both = "node Both(s: bool) returns (y: bool^2); var k: bool;
        let k = s or (false -> pre k); y = [k and k, k]; tel";
    for (value, afresh) in [
        ("true^2 -> [pre l[0] and not b, pre l[1] and not b]", "l[0]=true l[1]=true"),
        ("[b, b] -> [pre l[0] and not a, pre l[1] and not a]", "l[0]=true l[1]=true"),
        ("Both(a)", "l[0]=false l[1]=false"),
    ] {
        let text = format!("{both} {}", main_of("l: bool^2", &format!("let l = {value}; tel")));
        let run = after(&text, "b=true; a=true; a=false");
        let refusal = run.carry_confirmed(&run.model, "l[0],afresh").err().expect(value);
        assert!(refusal.to_string().contains("l[0]"), "{refusal}");
        assert_eq!(run.confirmed(&text, "l,afresh").ticks(""), afresh);
    }
}

#[test]
fn a_row_for_all_names_gives_a_new_timer_no_old_count() {
    let text = |name, value| {
        main_of(
            &format!("up: int; {name}: bool"),
            &format!("let up = Count(1); {name} = {value}; tel"),
        )
    };
    let (run, new) = (after(&text("spare", "a"), ";;;"), text("ready", "Count(1) > 2"));
    assert_eq!(run.questions(&new, "*,*"), "ready/n");
    assert_eq!(run.confirmed(&new, "*,* ready,afresh").ticks(""), "ready=false up=5");
    assert_eq!(run.changed(&new, "ready/n,up/n").ticks(""), "ready=true up=5");
}

#[test]
fn a_call_that_loses_its_clock_before_it_has_run_has_its_first_tick() {
    let lock = "node Lock(s, r: bool) returns (q: bool); let q = true -> s or pre q and not r; tel";
    let text = |value| format!("{lock} {}", main_of("x: bool", &format!("let x = {value}; tel")));
    for (old, rows) in [
        ("merge(b; (activate Lock every b)(a, rel); true when not b)", ""),
        ("condact(b, Lock(a, rel), true)", "x,x"),
    ] {
        for (script, expected) in
            [(";", "x=true"), ("b=true; rel=true; b=false rel=false", "x=false")]
        {
            assert_eq!(
                after(&text(old), script).confirmed(&text("Lock(a, rel)"), rows).ticks(";"),
                expected
            );
        }
    }
}
