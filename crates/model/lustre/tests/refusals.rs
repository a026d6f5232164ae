//! What is refused, how the message reads, and what never causes a refusal.

use lustre::{Prover, Reading};
use std::fs;

fn refusal(text: &str) -> String {
    lustre::load_text("m.lus", text, None).map(|_| ()).expect_err(text).0
}

#[track_caller]
fn assert_refused(text: &str, expected: &str) {
    let message = refusal(text);
    assert!(message.contains(expected), "expected `{expected}` in:\n{message}");
}

/// A main node with one equation.
fn with(declarations: &str, expression: &str) -> String {
    format!(
        "{declarations}\nnode m(x: int; c: bool; r: real) returns (y: int);\nlet y = {expression}; tel"
    )
}

/// Declarations, an expression that needs them, and the name that the refusal gives.
const UNSUPPORTED: [(&str, &str, &str); 17] = [
    ("node imported f(x: int) returns (y: int);", "f(x)", "imported node `f`"),
    ("function f(x: int) returns (y: int); const K = 1;", "f(K)", "uninterpreted function `f`"),
    ("const K: int;", "K", "free constant `K`"),
    ("param J, K: int;", "K", "free constant `K`"),
    ("function rec f(x: int) returns (y: int); let y = f(x); tel", "f(x)", "recursive functions"),
    ("lemma f(x: int); con guarantee x = x; noc", "f(x)", "lemmas"),
    ("type t; node f() returns (y: t); let tel", "f()", "abstract type `t`"),
    ("datatype t = Nil | Cons(x: int, rest: t);", "Cons(x, Nil).x", "recursive datatype `t`"),
    ("node f() returns (y: int); let tel", "f()", "`y` has no equation"),
    ("node f(c: bool) returns (y: int); let if c then y = 1; fi tel", "f(c)", "not every branch"),
    ("", "any { v: int | v > 0 }", "`any`"),
    ("", "map[1 := 2][x]", "maps and sets"),
    ("", "if {1, x} = {x, 1} then 1 else 0", "maps and sets"),
    ("", "current (x when c)", "`current`"),
    ("", "x when c", "`when` outside"),
    ("", "floor(sqrt(r))", "non-linear function `sqrt`"),
    ("", "map[]@<int; bool>[x]", "maps and sets"),
];

#[test]
fn an_unsupported_construct_is_refused_by_name_where_an_output_needs_it() {
    for (declarations, expression, name) in UNSUPPORTED {
        assert_refused(&with(declarations, expression), name);
    }
}

#[test]
fn an_unsupported_construct_that_no_output_needs_is_no_refusal() {
    for (declarations, expression, name) in UNSUPPORTED {
        let text = format!(
            "{declarations}\nnode m(x: int; c: bool; r: real) returns (y: int); var spare: int;
             let y = x; spare = {expression}; assert spare > 0; tel"
        );
        let model =
            lustre::load_text("m.lus", &text, None).unwrap_or_else(|error| panic!("{error}"));
        let warning = model.warnings[0].render(&model.sources);
        assert!(warning.contains(name) && warning.contains("will not be checked"), "{warning}");
    }
}

#[test]
fn an_unsupported_guard_or_input_is_refused_only_where_an_output_needs_it() {
    for (block, name) in [
        ("if any@<bool> then spare = 1; else spare = 2; fi", "`any`"),
        (
            "when x > 0 and then (if x in s then true else false) then spare = 1; else spare = 2; end",
            "maps and sets",
        ),
        ("cond | match any@<e> with | A: true end: spare = 1; otherwise: spare = 2; end", "`any`"),
        ("restart spare = pre x; every s = s end", "maps and sets"),
    ] {
        let text = |needed| {
            format!(
                "type e = enum {{ A }}; node f<T; U>(a: T; b: U) returns (ok: bool); let ok = true; tel
                node m(x: int; s: set<int>) returns (y: int); var spare: int;
                let y = {needed}; {block} --%PROPERTY f@<int; bool>(x, true);\n tel"
            )
        };
        let model =
            lustre::load_text("m.lus", &text("x"), None).unwrap_or_else(|error| panic!("{error}"));
        assert!(model.warnings[0].render(&model.sources).contains("the input `s` is left out"));
        assert!(model.with_properties().properties.skipped.is_empty());
        assert_refused(&text("spare"), name);
    }
}

#[test]
fn each_output_of_a_call_is_needed_or_not_by_itself() {
    let text = |needed: &str| {
        format!(
            "node f(x: int) returns (good, chosen, missing: int); let good = x; chosen = any@<int>; tel
             node m(x: int) returns (y: int); var a, b, c: int; let a, b, c = f(x); y = 0 -> pre {needed}; tel"
        )
    };
    assert!(lustre::load_text("m.lus", &text("a"), None).is_ok());
    assert_refused(&text("b"), "`any`");
    assert_refused(&text("c"), "`missing` has no equation");
}

#[test]
fn a_syntax_error_in_an_unused_node_is_only_a_warning() {
    let broken = "node f() returns (y: int); let y = 1 +; tel const K = 2;";
    let model = lustre::load_text("m.lus", &with(broken, "K"), None).unwrap();
    assert!(model.warnings[0].render(&model.sources).contains("does not use `f`"));
    assert_refused(&with(broken, "f()"), "expected an expression, found `;`");
}

#[test]
fn a_broken_node_never_makes_another_one_the_main_one() {
    let good = "node good() returns (y: int); let y = 1; tel\n";
    assert_refused(
        &format!("{good}node last() returns (y: int); let y = ; tel"),
        "expected an expression",
    );
    assert_refused(&format!("{good}node last() returns (y: int); let y = 1;"), "expected `tel`");
    assert_refused(
        &format!("{good}nod last() returns (y: int); let y = 1; tel"),
        "did you mean `node`?",
    );
    assert_refused(
        &format!("node marked() returns (y: int); let y = ; --%MAIN\n tel {good}"),
        "expected an expression",
    );
    assert_refused(
        &format!("{good}(* node last() returns (y: int); let y = 1; tel"),
        "this comment has no end",
    );
}

#[test]
fn the_main_node_is_the_chosen_one_else_the_marked_one_else_the_last() {
    let nodes =
        |mark: &str| format!("node a() returns (); let {mark} tel node b() returns (); let tel");
    let main = |text: &str, chosen| {
        let model =
            Reading::Of(Prover::Kind2V3).load_files(&[("m.lus".into(), text.into())], chosen);
        model.map(|model| model.main().name.clone())
    };
    for mark in ["--%MAIN\n", "--%MAIN;", "--!MAIN : true;", "(*%MAIN\n*)", "/*!MAIN: true; */"] {
        assert_eq!(main(&nodes(mark), None).unwrap(), "a", "{mark}");
        assert_eq!(main(&nodes(mark), Some("b")).unwrap(), "b");
    }
    for mark in ["--%MAIN\n", "--%MAIN;", "--!MAIN : true;\n", "(*%MAIN\n*)", "/*!MAIN: true; */"] {
        let agreed = |chosen| lustre::load_text("m.lus", &nodes(mark), chosen);
        assert_eq!(agreed(Some("b")).unwrap().main().name, "b");
        match agreed(None) {
            Ok(model) => assert!(mark.starts_with("--%") && model.main().name == "a"),
            Err(error) => assert!(!mark.starts_with("--%") && error.0.contains("comment to JKind")),
        }
    }
    assert_eq!(main(&nodes("-- %MAIN\n"), None).unwrap(), "b");
    assert!(main(&nodes(""), Some("B")).unwrap_err().0.contains("did you mean `b`?"));
    assert_refused(&nodes("").replace("let", "let --%MAIN;"), "choose one with --main");
    assert_refused("", "m.lus has no node");
}

#[test]
fn what_the_provers_read_differently_is_refused_with_both_rewrites() {
    for (expression, rewrite) in [
        ("-x div 2", "`-(x div 2)` as Kind 2 reads it, or `(-x) div 2` as JKind does"),
        ("1 + -x * 3 mod 2", "`-(x * 3 mod 2)` as Kind 2 reads it, or `(-x) * 3 mod 2`"),
        ("floor(r / -r * 2.0)", "`r / -(r * 2.0)` as Kind 2 reads it, or `r / (-r) * 2.0`"),
        ("pre -x * x", "`pre -(x * x)` as Kind 2 reads it, or `pre (-x) * x`"),
        ("(-7) div 2", "`-(7 div 2)`"),
        ("K div 2", "`-(7 div 2)`"),
    ] {
        assert_refused(&with("const K = -7;", expression), rewrite);
    }
    for agreed in
        ["(-x) div 2", "-(x div 2)", "x div -2", "-x * 2", "(-7) mod 2", "floor(-r / 2.0)"]
    {
        assert!(lustre::load_text("m.lus", &with("", agreed), None).is_ok(), "{agreed}");
    }
}

#[test]
fn a_message_shows_the_line_and_suggests_a_name() {
    let text = "node m(occupied: bool) returns (clear: bool);\nlet\n  clear = not ocupied;\ntel";
    let expected = "\
error: cannot find variable or constant `ocupied`
 --> m.lus:3:15
  |
3 |   clear = not ocupied;
  |               ^^^^^^^
  |
  = help: did you mean `occupied`?";
    assert_eq!(refusal(text), expected);
}

#[test]
fn mistakes_are_named() {
    let point = "type point = struct { east: int; north: int };";
    let twice = "node twice(a: int) returns (b: int); let b = 2 * a; tel";
    for (declarations, expression, expected) in [
        (twice, "twise(x)", "did you mean `twice`?"),
        (twice, "twice(x, x)", "expected 1 argument, found 2"),
        (twice, "twice(c)", "expected `int`, found `bool`"),
        (twice, "condact(c, twice(x))", "expected 1 default, found 0"),
        (point, "point { east = 1; north = 2 }.nort", "did you mean `north`?"),
        (point, "point { east = 1 }.east", "field `north` has no value"),
        (point, "piont { east = 1; north = 2 }.east", "did you mean `point`?"),
        ("", "x + r", "expected `int`, found `real`"),
        ("", "c + c", "`+` does not apply to `bool`"),
        ("", "x[0]", "`int` is not an array"),
        ("", "(x, x)", "expected 1 value, found 2"),
        ("", "x; y = x", "`y` is defined twice"),
        ("", "x; x = 1", "`x` is an input"),
        ("", "x y = x", "expected `;`, found `y`"),
        ("", "merge c (true -> x)", "needs a case for each"),
        ("", "merge(c; x when not c; x when c)", "not the clock of its branch"),
        ("const A = B; const B = A;", "A", "`A` is defined in terms of itself"),
        ("const A = 1; const A = 2;", "A", "`A` is declared twice"),
        ("type t = t^2; const A: t = 0;", "A", "`t` is defined in terms of itself"),
        ("const A: subrange [2, 1] of int = 0;", "A", "is empty"),
        ("node f() returns (y: int); let y = m(0, true, 0.0); tel", "f()", "m -> f -> m"),
    ] {
        assert_refused(&with(declarations, expression), expected);
    }
}

#[test]
fn each_mistake_is_listed_once_and_a_flood_is_cut_short() {
    let text = "node m() returns (y: int); var a: nat; b, c: int; let a = 1; b = a + one; c = two; y = a + b + c; tel";
    assert_eq!(refusal(text).matches("error: ").count(), 2, "{}", refusal(text));
    let flood: String = (0..1_000).map(|n| format!("v{n} = 1;")).collect();
    let message = refusal(&format!("node m() returns (); let {flood} tel"));
    assert_eq!(message.matches("error: ").count(), lustre::limits::ERRORS + 1);
}

#[test]
fn includes_are_relative_read_once_and_can_be_reloaded_from_saved_text() {
    let dir = tempfile::tempdir().unwrap();
    let write = |name: &str, text: &[u8]| fs::write(dir.path().join(name), text).unwrap();
    fs::create_dir(dir.path().join("lib")).unwrap();
    write("lib/a.lus", b"include \"b.lus\" include \"../m.lus\" -- caf\xe9\nconst A = B;");
    write("lib/b.lus", b"const B = 2;");
    write("m.lus", with("include \"lib/a.lus\" include \"./lib/b.lus\"", "A").as_bytes());
    let path = dir.path().join("m.lus");
    let model = lustre::load(&path, None).unwrap();
    let files: Vec<_> =
        model.sources.files.into_iter().map(|file| (file.name, file.text)).collect();
    assert_eq!(files.len(), 3);

    write("lib/b.lus", b"\nconst B = true + 1;");
    assert!(lustre::load(&path, None).unwrap_err().0.contains("b.lus:2:16"));
    fs::remove_file(dir.path().join("lib/b.lus")).unwrap();
    let missing = lustre::load(&path, None).unwrap_err().0;
    assert!(missing.contains("cannot read") && missing.contains("a.lus:1:9"), "{missing}");
    assert_eq!(lustre::load_files(&files, None).unwrap().sources.files.len(), 3);
}

#[test]
fn long_exact_arithmetic_through_variables_is_counted() {
    let model = |count| {
        let [a, b] = ["37", "59"].map(|digits| format!("1.{}", digits.repeat(295)));
        format!(
            "node m(x: real) returns (y: real); var t: real^{count}; a, b: real;
             let a = {a}; b = {b}; t[i] = (a + real(i)) / b; y = x + t[0]; tel"
        )
    };
    lustre::load_text("m.lus", &model(100), None).unwrap();
    assert_refused(&model(40_000), "too much arithmetic on very long real constants");
}

#[test]
fn an_enum_counts_once_for_each_signal_but_not_in_a_stored_model() {
    // Eight bytes each, so that 128 signals fill the limit.
    let names = Vec::from_iter((0..16_384).map(|it| format!("C{it:06}"))).join(", ");
    let model = |outputs| {
        format!(
            "type E = enum {{ {names} }};
             node m(a: E) returns (o: E^{outputs}); let o = a^{outputs}; tel"
        )
    };
    lustre::load_text("m.lus", &model(127), None).unwrap();
    assert_refused(&model(128), "up to `o[127]` have too many bytes of constructors");
    let released = lustre::Dialect { rules: lustre::Rules::V04, reading: Reading::Agreed };
    released.load_files(&[("m.lus".into(), model(128))], None).unwrap();
}
