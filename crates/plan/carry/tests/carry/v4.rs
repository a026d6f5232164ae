//! The state of what Kind 2 v4 added is carried like that of the calls which it becomes.

use crate::run::{FOR_V4, after, assert_proved, main_of};

fn model(outputs: &str, body: &str) -> String {
    format!("{FOR_V4} datatype Lock = Free | Held (age: int); {}", main_of(outputs, body))
}

#[test]
fn the_older_clocks_are_rewritten_with_no_file() {
    let clocked = [
        "let x = condact(a, Latch(b, rel), false); tel",
        "var held: bool; let x = when a then Latch(b, rel) else held; held = false fby x; tel",
        "let frame (x) x = false; let when a then x = Latch(b, rel); end tel tel",
    ];
    let restarted = [
        "let x = (restart Latch every a)(b, rel); tel",
        "let x = restart Latch(b, rel) every a; tel",
        "let restart x = b or (not rel and (false fby x)); every a end tel",
    ];
    for bodies in [clocked, restarted] {
        for (old, new) in bodies.iter().flat_map(|old| bodies.map(|new| (old, new))) {
            assert_proved(&model("x: bool", old), &model("x: bool", new));
        }
    }
}

#[test]
fn a_call_keeps_its_path_when_merge_becomes_when() {
    let old = model("x: bool", "let x = merge a (true -> Edge(b)) (false -> Latch(b, rel)); tel");
    let new = model("x: bool", "let x = when not a then Latch(b, rel) else Edge(b); tel");
    assert_eq!(
        after(&old, "b=true; a=true b=false").confirmed(&new, "").ticks("a=false b=false"),
        "x=true"
    );
}

#[test]
fn an_edited_branch_goes_on_from_when_it_was_last_taken() {
    let text =
        |step| model("n: int", &format!("let n = when a then (0 fby n) + {step} else -1; tel"));
    let run = after(&text(1), "a=true; a=true; a=false");
    assert_eq!(run.questions(&text(10), ""), "n/n");
    assert_eq!(run.changed(&text(10), "n/n,keep").ticks("a=false; a=true"), "n=12");
    assert_eq!(run.changed(&text(10), "n/n,40").ticks("a=true"), "n=50");
    assert_eq!(run.changed(&text(10), "n/n,afresh").ticks("a=false; a=true"), "n=10");
}

#[test]
fn last_and_the_fields_of_a_datatype_go_by_their_variables() {
    let text = |step| {
        let body = format!(
            "var lock: Lock; let n = lock.age; frame (lock) lock = Free; let match last lock with
            | Free: when a then lock = Held(0); end | Held (age): lock = Held(age + {step}); end tel tel"
        );
        model("n: int", &body)
    };
    let run = after(&text(1), "a=true;;");
    assert_eq!(run.questions(&text(10), ""), "lock.Held.age lock.type");
    assert_eq!(run.changed(&text(10), "lock.Held.age,keep lock.type,keep").ticks(""), "n=12");
}
