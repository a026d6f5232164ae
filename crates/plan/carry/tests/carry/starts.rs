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
        assert_eq!(run.changed(&text, "*,* alarm,afresh").ticks(""), "alarm=false lock=false");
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
