//! Rows that say `compute`.

use crate::run::{after, main_of};

fn route(release: &str, equations: &str, is_free: &str) -> String {
    let body = format!(
        "var flag, inner: bool; let lock = a or (false -> pre lock and not ({release})); {equations}
        thrown = false -> b and {is_free}; tel"
    );
    main_of("lock, thrown: bool", &body)
}

#[test]
fn compute_evaluates_every_new_equation_between_its_variable_and_the_state_that_is_kept() {
    for equations in [
        "inner = a; flag = not lock;",
        "inner = not lock; flag = inner;",
        "inner = not (false -> pre lock); flag = inner;",
    ] {
        let run = after(&route("rel", equations, "pre flag"), "a=true; a=false; b=true");
        let new = route("rel and v = 0", &equations.replace("not ", ""), "not pre flag");
        let mut changed = run.confirmed(&new, "lock,keep flag,compute");
        assert_eq!(changed.ticks(""), "lock=true thrown=false", "{equations}");
    }
}

#[test]
fn compute_is_refused_for_edited_state_that_reads_its_own_past() {
    let latch = |body| main_of("flag: bool", &format!("let flag = {body}; tel"));
    let run = after(&latch("a or (false -> pre flag)"), "a=true; a=false;");
    let inverted = latch("not a and (true -> pre flag)");
    assert_eq!(run.suggestions(&inverted, "flag,compute"), "flag,Incomputable");
}
