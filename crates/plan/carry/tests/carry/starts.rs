//! New state whose first tick matters, in a model whose first tick is long past.

use crate::run::{after, main_of};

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
            assert_eq!(run.questions(&new, ""), name, "{lock}");
            assert_eq!(
                run.changed(&new, &format!("{name},{value}")).ticks(""),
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
    assert_eq!(run.changed(&text("true -> b"), "lock,afresh").ticks(";"), "x=false");
    assert_eq!(run.questions(&text("first"), "lock,afresh"), "lock/q");
    assert_eq!(run.changed(&text("first"), "first,afresh").ticks(";"), "x=false");
    assert_eq!(run.changed(&text("Edge(a)"), "").ticks(";"), "x=true");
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
        assert_eq!(run.changed(&new, "ready,afresh").ticks(""), "ready=false up=5");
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
        assert_eq!(run.questions(&text, rows), "lock");
    }
    assert_eq!(run.changed(&text, "n,0").ticks(""), "lock=true");
    assert_eq!(run.changed(&text, "n,afresh lock,afresh").ticks(""), "lock=false");
}

#[test]
fn nor_one_of_its_equation_that_a_row_keeps() {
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
        assert_eq!(run.changed(&text, "alarm,false").ticks(""), "alarm=false lock=true");
        assert_eq!(
            run.changed(&text, "*,* alarm,afresh lock,afresh").ticks(""),
            "alarm=false lock=false"
        );
    }
}

#[test]
fn a_new_call_frees_no_lock_that_holds_itself_through_it() {
    let old = "node m(a: bool) returns (lock: bool); let lock = a or (false -> pre lock); tel";
    let new = "node Unless(x, d: bool) returns (y: bool); let y = false -> x and not (d and not pre d); tel
        node m(a, cancel: bool) returns (lock: bool); let lock = a or Unless(false -> pre lock, cancel); tel";
    let run = after(old, "a=true; a=false");
    assert_eq!(run.questions(new, ""), "lock/y");
    assert_eq!(run.changed(new, "cancel,false").ticks(""), "lock=true");
}

#[test]
fn a_value_for_an_argument_leaves_a_new_call_its_first_tick() {
    let boot = "node Boot(s, r: bool) returns (q: bool); let q = s -> pre q and not (r and not pre r); tel";
    let new = format!("{boot} {}", main_of("x, lock: bool", "let x = b; lock = Boot(a, rel); tel"));
    let run = after(&main_of("x: bool", "let x = b; tel"), "a=true");
    for rows in ["rel,false", "rel,false lock,afresh"] {
        assert_eq!(run.changed(&new, rows).ticks(""), "lock=true x=false", "{rows}");
    }
}

#[test]
fn a_flag_that_starts_afresh_frees_no_old_lock() {
    let body = "var first: bool; let first = true -> false; lock = if first then false else a or pre lock; tel";
    let text = main_of("lock: bool", body);
    assert_eq!(after(&text, ";a=true; a=false").questions(&text, "first,afresh"), "first");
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
    assert_eq!(run.questions(&new, "rel,false"), "lock/q");
    assert_eq!(run.changed(&new, "lock,true").ticks(""), "x=false");
    let clocked = text("condact(b, Hold(a, rel), true)");
    let run = after(&clocked, "b=true");
    assert!(run.carry(&run.model, "lock,true").is_err());
    assert_eq!(run.changed(&clocked, "lock,true lock/r,false").ticks(""), "x=false");
}

#[test]
#[ignore = "expected to fail: journal/bugs/n-new-lock-misses-its-first-tick.md"]
fn a_new_lock_that_the_first_tick_of_a_delay_would_set_is_asked_about() {
    let new = main_of("x: bool", "let x = not Latch(true -> pre b, rel); tel");
    after(&main_of("x: bool", "let x = a; tel"), "").questions(&new, "");
}

#[test]
#[ignore = "expected to fail: journal/bugs/n-afresh-frees-another-lock.md"]
fn afresh_is_refused_if_a_row_keeps_a_copy_of_its_equations_lock() {
    let two = "node Two(s, t: bool) returns (x, y: bool); let x = s; y = Latch(t, false); tel";
    let body = "var l: bool; let alarm, l = Two(b, a); lock = l; tel";
    let text = format!("{two} {}", main_of("alarm, lock: bool", body));
    after(&text, "a=true; a=false").questions(&text, "alarm,afresh lock,lock");
}
