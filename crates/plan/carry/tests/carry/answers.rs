//! Plain files, and the drafts that they seed.

use crate::run::{LIBRARY, after, load, main_of};

fn stations(names: [&str; 2]) -> String {
    let [first, second] = names;
    format!("{LIBRARY}
        node Station(a, b: bool) returns (x: bool; n: int);
        let x = Latch(a, false) and not Latch(b, false); n = Count(1); tel
        node m({first}_a, {first}_b, {second}_a: bool) returns ({first}, {second}: bool; {first}_n, {second}_n: int);
        let {first}, {first}_n = Station({first}_a, {first}_b); {second}, {second}_n = Station({second}_a, false); tel")
}

#[test]
fn a_prefix_renames_inputs_and_calls_and_the_longest_row_counts() {
    let run = after(&stations(["east", "west"]), "east_a=true; east_a=false");
    let new = stations(["north", "west"]);
    assert!(run.questions(&new, "").contains("north_a north_b"));
    let values = |rows| run.confirmed(&new, &format!("north*,east* {rows}")).ticks("");
    assert_eq!(values(""), "north=true north_n=3 west=false west_n=3");
    assert_eq!(values("north,afresh"), "north=false north_n=1 west=false west_n=3");
    assert_eq!(values("north/*,afresh north/n,70"), "north=false north_n=71 west=false west_n=3");
    assert_eq!(values("west/*,east/* west*,west*"), "north=true north_n=3 west=true west_n=3");
    assert_eq!(values("*,AFRESH"), "north=true north_n=3 west=false west_n=1");
}

#[test]
fn a_row_for_all_names_neither_swaps_nested_calls_nor_lets_a_lock_start_afresh() {
    let text = |value| main_of("x: bool", &format!("let x = {value}; tel"));
    let run = after(&text("Latch(a, rel) and not Latch(b, rel)"), "b=true; b=false");
    assert_eq!(
        run.changed(&text("not Latch(b, rel) and Latch(a, rel)"), "*,*").ticks("a=true"),
        "x=false"
    );
    assert_eq!(run.questions(&text("Latch(a, rel) and not Latch(b or v > 3, rel)"), "*,*"), "x/q");
}

#[test]
fn afresh_and_values_reach_only_what_they_name() {
    let text = "node m(a: bool) returns (lock: bool^2; phase, n: int); var was: int; let
        lock[i] = a or (false -> pre lock[i]); was = 7 -> pre phase; phase = was + 1; n = 0 -> pre (n + 1); tel";
    let run = after(text, "a=true; a=false");
    let values = |rows| run.confirmed(text, rows).ticks("");
    assert_eq!(values("lock[1],afresh"), "lock[0]=true lock[1]=false n=2 phase=10");
    assert_eq!(values("phase,afresh lock,false"), "lock[0]=false lock[1]=false n=2 phase=8");
    assert_eq!(values("n:pre(n_+_1),41"), "lock[0]=true lock[1]=true n=41 phase=10");
}

#[test]
fn a_value_reaches_a_call_that_has_never_run() {
    let text = main_of("x: int", "let x = condact(a, Count(v), 0); tel");
    assert_eq!(after(&text, "v=1").confirmed(&text, "x/n,40").ticks("a=true"), "x=41");
}

#[test]
fn a_wrong_row_is_refused_with_its_line() {
    let text = main_of(
        "lock, idle: bool; n: int",
        "let lock = Latch(a, rel); idle = not lock; n = Count(v); tel",
    );
    let run = after(&text, "");
    for (rows, message) in [
        ("lok,afresh", ":2: the new model has no state `lok`; did you mean `lock`?"),
        ("n,1 lock,lok", ":3: no value for `lock`: `lok` is not a boolean"),
        ("lock,lok", "the old model has no `lok`; did you mean `lock`?"),
        ("lock,n", "`lock` and the old `n` differ in type"),
        ("lock,", "a row needs"),
        ("lock,true lock,false", ":3: `lock` is also on line 2"),
        ("idle,true", ":2: no state of `idle` takes `true`"),
        ("lock/*,n/*", "no state of `lock/*` takes `n/*`"),
        ("Main,Mian", "the old model has no constructor `Mian`; did you mean `Main`?"),
    ] {
        let refusal = run.carry(&load(&text), rows).err().expect(rows).to_string();
        assert!(refusal.contains(message), "{refusal}");
    }
}

#[test]
fn a_value_holds_for_the_copies_of_a_lock_and_not_for_what_it_copies() {
    let text = main_of(
        "shown, rises: bool",
        "var lock: bool; let lock = Latch(a, rel); shown = lock;
        rises = false -> shown and not pre shown; tel",
    );
    for row in ["lock/q,true", "lock,true"] {
        assert_eq!(
            after(&text, "").confirmed(&text, row).ticks(""),
            "rises=false shown=true",
            "{row}"
        );
    }
    let apart = after(&text, "").confirmed(&text, "lock,true shown,false").ticks("");
    assert_eq!(apart, "rises=true shown=true");
    let held = after(&text, "a=true; a=false").confirmed(&text, "shown*,false").ticks("");
    assert_eq!(held, "rises=true shown=true");
}

#[test]
fn a_value_is_suggested_for_a_call_that_its_variable_is_passed_to() {
    let text = main_of("lock, rises: bool", "let lock = Latch(a, rel); rises = Edge(lock); tel");
    assert_eq!(after(&text, "").confirmed(&text, "lock,true").ticks(""), "lock=true rises=false");
}

#[test]
fn a_value_is_not_suggested_for_a_call_that_was_idle() {
    let body = "let lock = Latch(a, rel); rises = condact(b, Edge(lock), false); tel";
    let text = main_of("lock, rises: bool", body);
    let mut changed = after(&text, "b=true; b=false").confirmed(&text, "lock,true");
    assert_eq!(changed.ticks("b=true"), "lock=true rises=true");
}

#[test]
fn a_value_that_only_a_reader_remembers_does_not_pass_for_the_locks() {
    let text = |output| {
        let body = "let lock = Lock(a, rel); freed = false -> pre lock and not lock; tel";
        format!(
            "node Lock(s, r: bool) returns (q: bool); var k: bool;
            let k = s or not r and (false -> pre k); q = {output}; tel {}",
            main_of("lock, freed: bool", body)
        )
    };
    let none = main_of("x: bool", "let x = a; tel");
    for (old, new) in [(&none, &text("k")), (&none, &text("k or s")), (&text("k"), &text("k"))] {
        let run = after(old, "");
        assert_eq!(run.questions(new, "lock,true"), "lock/k");
        assert_eq!(run.changed(new, "lock,true lock/k,true").ticks(""), "freed=false lock=true");
    }
}
