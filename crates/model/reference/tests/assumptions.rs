//! Safe values against the model's assertions.

use reference::Substitutes;

/// `safe` is for the inputs `a`, `b` and `v`. Gives the inputs of the breach.
fn breach(body: &str, safe: [Option<u64>; 3]) -> Option<String> {
    let text = format!(
        "node Apart(p, q: bool) returns (ok: bool); let assert not (p and q); ok = true; tel
         node m(a, b: bool; v: int) returns (x: bool); var n: int; let n = if a then (0 -> pre n) + 1 else 0; {body} tel"
    );
    let safe = Substitutes { safe: safe.into(), flagged: [].into() };
    let breach =
        reference::breach(&lustre::load_text("m.lus", &text, None).unwrap(), &safe).unwrap()?;
    let inputs = breach.inputs.iter().map(|it| {
        format!("{}={}{}", it.column.name, it.bits, if it.is_substitute { "!" } else { "" })
    });
    Some(Vec::from_iter(inputs).join(" "))
}

#[test]
fn safe_values_that_break_an_assertion_are_found() {
    for (body, safe, inputs) in [
        ("x = a; assert not (a and b);", [Some(1), Some(1), None], "a=1! b=1!"),
        ("x = Apart(a, b);", [Some(1), Some(1), Some(5)], "a=1! b=1!"),
        ("x = a; assert v <= 160;", [Some(0), None, Some(200)], "v=200!"),
        ("x = a; assert n < 1000;", [Some(1), None, None], "a=1!"),
        ("x = a; assert not (a and b);", [Some(1), None, None], "a=1! b=1"),
        ("x = a; assert a => v <> 7000;", [Some(1), None, None], "a=1! v=7000"),
        (
            "x = condact(v > 50, Apart(a, true), true); assert v = 51;",
            [Some(1), None, None],
            "a=1! v=51",
        ),
        ("x = a; assert true -> v - pre v <= 10;", [None, None, Some(200)], "v=200!"),
    ] {
        assert_eq!(breach(body, safe), Some(inputs.into()), "{body}");
    }
}

#[test]
fn safe_values_that_break_an_assertion_only_beside_readings_are_found() {
    let found = breach("x = a; assert a => b;", [Some(1), Some(1), None]);
    assert_eq!(found, Some("a=1! b=0".into()));
}

#[test]
fn nothing_is_blamed_on_safe_values_that_are_not_at_fault() {
    for (body, safe) in [
        ("x = a;", [Some(1), Some(1), Some(1)]),
        ("x = Apart(a, b);", [Some(0), Some(0), None]),
        ("x = Apart(a, b); assert not b;", [Some(1), None, None]),
        ("x = condact(false, Apart(a, b), true);", [Some(1), Some(1), None]),
        ("x = a; assert v < 5; assert false -> true;", [Some(1), Some(1), None]),
    ] {
        assert_eq!(breach(body, safe), None, "{body}");
    }
}

/// What is broken if each input has this safe value.
fn broken_by(safe: u64, text: &str) -> Option<String> {
    let model = lustre::load_text("m.lus", text, None).unwrap();
    let safe = Substitutes { safe: vec![Some(safe); model.inputs().len()], flagged: [].into() };
    reference::breach(&model, &safe).unwrap().map(|breach| breach.subject)
}

#[test]
fn a_breach_is_found_although_random_readings_never_keep_the_assertions() {
    let chain = |link: &str| {
        let asserts = (1..200).map(|it| format!("assert a[{}] {link} a[{it}];", it - 1));
        format!("node m(a: bool^200) returns (); let {} tel", String::from_iter(asserts))
    };
    assert_eq!(broken_by(1, &chain("=>")), Some("assert".into()));
    assert_eq!(broken_by(1, &chain("or")), None);

    let levers = |relation: &str| {
        let terms = Vec::from_iter((0..40).map(|it| format!("(if a[{it}] then 1 else 0)")));
        format!(
            "node m(a: bool^40; off: bool) returns (); var n: int;
            let n = {}; assert n <= 1; assert {relation}; tel",
            terms.join(" + ")
        )
    };
    assert_eq!(broken_by(0, &levers("off => n = 1")), Some("assert".into()));
    assert_eq!(broken_by(0, &levers("off => n = 0")), None);
}

#[test]
fn the_step_from_a_safe_value_back_to_a_reading_may_be_the_breach() {
    let text = "node m(a: bool) returns (); let assert true -> pre a => a; tel";
    assert_eq!(broken_by(1, text), Some("assert".into()));
}

#[test]
fn a_contracts_assumption_counts_and_its_guarantee_does_not() {
    let text =
        |clause| format!("node m(a, b: bool) returns (); (*@contract {clause} a = b; *) let tel");
    assert_eq!(broken_by(1, &text("assume")), Some("assumption `a = b`".into()));
    assert_eq!(broken_by(1, &text("guarantee")), None);
}

#[test]
fn an_assertion_that_speaks_only_of_valid_readings_is_not_broken() {
    let is_broken = |guard: &str| {
        let text = format!(
            "node m(a, b, a_ok, b_ok: bool) returns (); let assert {guard} => (a xor b); tel"
        );
        let safe = Substitutes {
            safe: vec![Some(1), Some(0), None, None],
            flagged: [(2, 0), (3, 1)].into(),
        };
        reference::breach(&lustre::load_text("m.lus", &text, None).unwrap(), &safe)
            .unwrap()
            .is_some()
    };
    assert_eq!([is_broken("a_ok and b_ok"), is_broken("a_ok")], [false, true]);
}
