//! Small models, each with the trace that a rule of the language gives.

use reference::{Interpreter, Undefined};

/// Runs a model on rows of inputs, where `;` ends a row and `?` is unknown. The result is written
/// the same way, with `!cause@line` for a fault and `assert@line` for a broken assertion.
fn run(text: &str, inputs: &str) -> String {
    let model = lustre::load_text("m.lus", text, None).unwrap_or_else(|error| panic!("{error}"));
    let mut interpreter = Interpreter::new(&model).unwrap_or_else(|error| panic!("{error}"));
    let mut in_pieces = Interpreter::in_parts_of(1, &model).unwrap();
    let line = |span| model.sources.locate(span).1;
    let rows = inputs.split(';').map(|row| {
        let cells = row.split_whitespace().zip(model.inputs());
        let row: Vec<_> = cells
            .map(|(cell, column)| (cell != "?").then(|| column.kind.parse(cell).unwrap()))
            .collect();
        let step = interpreter.step(&row);
        assert_eq!(in_pieces.step(&row), step);
        let outputs =
            step.outputs.iter().zip(model.outputs()).map(|(value, column)| match *value {
                Ok(bits) => column.kind.format(bits),
                Err(Undefined::Unknown | Undefined::Carried(_)) => "?".to_owned(),
                Err(Undefined::Fault { span, cause }) => format!("!{cause:?}@{}", line(span)),
            });
        let broken = step
            .unmet
            .iter()
            .filter(|it| it.undefined.is_none())
            .map(|it| format!("assert@{}", line(it.span)));
        outputs.chain(broken).collect::<Vec<_>>().join(" ")
    });
    rows.collect::<Vec<_>>().join("; ")
}

/// The value of an expression, which must be the same whether `x` is folded or comes as an input.
fn value(x_type: &str, x: &str, ty: &str, expression: &str) -> String {
    let literal = if x_type.contains("int") && x_type != "int" {
        format!("{} ({x})", x_type.replace('<', "@<"))
    } else {
        x.to_owned()
    };
    let computed =
        run(&format!("node m(x: {x_type}) returns (y: {ty}); let y = {expression}; tel"), x);
    let folded = format!(
        "node f(const x: {x_type}) returns (y: {ty}); let y = {expression}; tel \
         node m() returns (y: {ty}); let y = f({literal}); tel"
    );
    assert_eq!(run(&folded, ""), computed, "{expression}");
    computed
}

const COUNT: &str = "node count() returns (n: int); let n = 0 -> pre n + 1; tel ";

#[test]
fn int_division_is_euclidean_and_nothing_wraps() {
    let min = "-9223372036854775808";
    for (x, expression, expected) in [
        ("-7", "x div 2", "-4"),
        ("-7", "x mod 2", "1"),
        ("-7", "x div -2", "4"),
        ("-7", "x mod -2", "1"),
        ("7", "x / -2", "-3"),
        ("0", "1 div x", "!ZeroDivisor@1"),
        ("0", "1 mod x", "!ZeroDivisor@1"),
        (min, "x div -1", "!Overflow@1"),
        (min, "x mod -1", "0"),
        (min, "-x", "!Overflow@1"),
        (min, "x - 1", "!Overflow@1"),
        ("4294967296", "x * x", "!Overflow@1"),
        ("2", "-x * 3 + 1 - 2 - 3", "-10"),
    ] {
        assert_eq!(value("int", x, "int", expression), expected, "{expression}");
    }
}

#[test]
fn machine_integers_wrap_and_divide_towards_zero() {
    for (ty, x, expression, expected) in [
        ("uint8", "200", "x + x", "144"),
        ("uint8", "1", "-x", "255"),
        ("int8", "-128", "x div (int8 -1)", "-128"),
        ("int8", "-7", "x div (int8 2)", "-3"),
        ("int8", "-7", "x mod (int8 2)", "-1"),
        ("int8", "-7", "x rsh (uint8 1)", "-4"),
        ("int8", "-7", "x rsh (uint8 200)", "-1"),
        ("int8", "65", "x lsh (uint8 1)", "-126"),
        ("int8", "5", "x mod (int8 0)", "!ZeroDivisor@1"),
        ("uint64", "18446744073709551615", "x * x", "1"),
        ("uint64", "1", "x lsh (uint64 64)", "0"),
        ("uint16", "300", "uint16 (uint8 x)", "44"),
        ("sint<5>", "15", "(x + (sint@<5> 1)) || !x && x", "-16"),
    ] {
        assert_eq!(value(ty, x, ty, expression), expected, "{ty}: {expression}");
    }
    assert_eq!(value("uint64", "9223372036854775808", "bool", "x > (uint64 1)"), "true");
    assert_eq!(value("uint64", "9223372036854775808", "int", "int(x)"), "!Overflow@1");
}

#[test]
fn reals_are_ieee_and_always_finite() {
    let sums = "node m(x: real) returns (y, z: real); let y = x + 0.2; z = 0.1 + 0.2; tel";
    assert_eq!(run(sums, "0.1"), "0.30000000000000004 0.3");
    assert_eq!(value("real", "0.0", "real", "x / x"), "!ZeroDivisor@1");
    assert_eq!(value("real", "1e308", "real", "x * 10.0"), "!Overflow@1");
    assert_eq!(value("real", "0.0", "bool", "x = -x"), "true");
    assert_eq!(value("real", "-1.5", "int", "floor(x) + int(x)"), "-4");
    assert_eq!(value("real", "1e19", "int", "floor(x)"), "!Overflow@1");
    assert_eq!(value("int", "3", "real", "real(x) / 2. + .25"), "1.75");
    assert_eq!(value("real", "1.0", "real", "x * 0x1.8p-2"), "0.375");
}

#[test]
fn an_undefined_value_does_no_harm_where_it_cannot_matter() {
    for (expression, expected) in [
        ("if x = 0 then true else 1 div x > 0", "true"),
        ("x <> 0 and 1 div x > 0", "false"),
        ("1 div x > 0 or x = 0", "true"),
        ("x <> 0 => 1 div x > 0", "true"),
        ("[true, 1 div x > 0][x]", "true"),
        ("x = 0 and 1 div x > 0", "!ZeroDivisor@1"),
        ("if 1 div x > 0 then true else true", "!ZeroDivisor@1"),
        ("[true][x - 1]", "!BadIndex@1"),
        ("[true][x + 1 := false][0]", "!BadIndex@1"),
    ] {
        assert_eq!(value("int", "0", "bool", expression), expected, "{expression}");
    }
}

#[test]
fn an_undefined_value_travels_through_pre_with_its_line() {
    let model = "node m(x: int) returns (y, z: int); var q: int; let\n q = 6 div x;\n y = 0 -> pre q; z = x; tel";
    assert_eq!(run(model, "2; 0; 3; 1"), "0 2; 3 0; !ZeroDivisor@2 3; 2 1");
}

#[test]
fn an_unknown_input_spreads_only_to_what_needs_it() {
    let model = "node m(a: bool; x: int) returns (p, q: bool; y: int);
                 let p = a and x > 0; q = 1 div x > 0 or a; y = pre x; assert a; tel";
    assert_eq!(run(model, "false ?; ? 0"), "false ? 0 assert@2; false ? ?");
}

#[test]
fn an_unguarded_pre_starts_at_the_zero_of_its_type() {
    let model = "type e = enum { A, B }; type r = struct { hi: subrange [3, 9] of int; lo: subrange [*, -2] of int };
                 node m(b: bool; x: e; v: r; f: real) returns (pb: bool; px: e; pv: r; pf: real);
                 let pb, px, pv, pf = pre (b, x, v, f); tel";
    assert_eq!(run(model, "true B 5 -5 1.5; true B 5 -5 1.5"), "false A 3 -2 0.0; true B 5 -5 1.5");
}

#[test]
fn condact_holds_its_outputs_and_takes_the_default_of_the_first_tick() {
    let model = COUNT.to_owned()
        + "node m(c: bool; d: int) returns (a, b: int);
        let a = condact(c, count(), d); b = (activate count every c initial default d)(); tel";
    assert_eq!(run(&model, "false 7; false 8; true 9; false 9; true 9"), "7 7; 7 7; 0 0; 0 0; 1 1");
}

#[test]
fn clocks_nest() {
    let model = COUNT.to_owned()
        + "node inner(c: bool) returns (n: int); let n = condact(c, count(), -1); tel
        node m(outer, c: bool) returns (n: int); let n = condact(outer, inner(c), -2); tel";
    assert_eq!(
        run(&model, "false true; true false; true true; false true; true true"),
        "-2; -1; 0; 0; 1"
    );
}

#[test]
fn restart_counts_only_while_active_but_reaches_inactive_callees() {
    let sampled = COUNT.to_owned()
        + "node m(c, r: bool) returns (n: int);
        let n = (activate count every c initial default -1 restart every r)(); tel";
    assert_eq!(run(&sampled, "true false; false true; true false; true true"), "0; 0; 1; 0");
    let nested = COUNT.to_owned()
        + "node inner(c: bool) returns (n: int); let n = condact(c, count(), -1); tel
        node m(c, r: bool) returns (n: int); let n = (restart inner every r)(c); tel";
    assert_eq!(run(&nested, "true false; true false; false true; true false"), "0; 1; -1; 0");
}

#[test]
fn merge_clocks_a_whole_call_but_not_one_inside_an_operation() {
    let model = COUNT.to_owned() + "node m(c: bool) returns (a, b: int);
        let a = merge(c; count(); -1); b = merge c (false -> -1 when not c) (true -> (count() + 0) when c); tel";
    assert_eq!(run(&model, "true; false; true"), "0 0; -1 -1; 1 2");
}

#[test]
fn an_assertion_is_checked_only_while_its_instance_is_active() {
    let model = "node positive(x: int) returns (); let\n assert x > 0; tel
                 node m(c: bool; x: int; const k: int) returns (y: int); let () = condact(c, positive(x)); y = k; tel";
    assert_eq!(run(model, "false 0 1; true 0 1; true 1 2"), "1; 1 assert@2; 2 assert@3");
}

#[test]
fn both_tools_spell_composites_their_own_way() {
    let types = "type p = struct { x: int; ys: int^2 }; type q = { x, y: int };";
    for (expression, expected) in [
        ("p { ys = [1, 2]; x = 0 }{x := i}.x", "1"),
        ("p { x = 0; ys = 5^2 }[x := 7].x", "7"),
        ("(p { x = 0; ys = [1, 2] } with .ys[i] = 9).ys[1]", "9"),
        ("[1, 2, 3][0 := 4; i := 5][i] + [[1, 2], [3, 4]][i][0]", "8"),
        ("{i, true, 4}.%2 + '(i, 2)[0] + ({1, 2} with .%0 = 10).%0", "15"),
        ("if q { x = i; y = 2 } = q { x = 1; y = 2 } and [i, 0] <> [i, 1] then 0x10 else 0", "16"),
    ] {
        assert_eq!(
            run(
                &format!("{types} node m(i: int) returns (y: int); let y = {expression}; tel"),
                "1"
            ),
            expected
        );
    }
    let shapes = "node m(a: int[2][3]; t: [int, bool]) returns (b: int^2^3); let b = a; tel";
    let names: Vec<_> = lustre::load_text("m", shapes, None)
        .unwrap()
        .inputs()
        .into_iter()
        .map(|column| column.name)
        .collect();
    assert_eq!(names[4..], ["a[2][0]", "a[2][1]", "t[0]", "t[1]"]);
}

#[test]
fn cycles_are_judged_leaf_by_leaf() {
    let model = "type r = struct { a: int; b: int };
        node delay(x: int) returns (y: int); let y = 0 -> pre x; tel
        node swap(a, b: int) returns (c, d: int); let c = b; d = a; tel
        node m(x: int) returns (n, u, v: int; sums: int^3; f: r);
        let n = delay(n + x); u, v = swap(u + 1, x);
            sums[i] = if i = 2 then x else sums[i + 1] + x; f = r { a = f.b + 1; b = x }; tel";
    assert_eq!(run(model, "2; 3"), "0 2 3 6 4 2 3 2; 2 3 4 9 6 3 4 3");

    let cyclic = "node id(x: int) returns (y: int); let y = x; tel
                  node m() returns (a: int^2); let a = [id(a[1]), 0 -> a[0]]; tel";
    let error =
        Interpreter::new(&lustre::load_text("m", cyclic, None).unwrap()).err().unwrap().to_string();
    assert!(error.starts_with("same-tick cycle: a[0] needs y needs a[1] needs a[0]"), "{error}");
}

#[test]
fn const_parameters_size_arrays_and_each_element_gets_its_own_instance() {
    let model = "node total(x: int) returns (s: int); let s = x + (0 -> pre s); tel
        node totals(a: int^n; const n: int) returns (s: int^last + 1); const last = n - 1; let s[i] = total(a[i]); tel
        node m(x: int) returns (two: int^2; one: int^1); let two = totals([x, 1], 2); one = totals([x], 1); tel";
    assert_eq!(run(model, "5; 6"), "5 1 5; 11 2 11");
}

#[test]
fn an_if_block_is_an_if_expression_for_each_variable() {
    let model = COUNT.to_owned()
        + "node m(x: int) returns (a, b: int); let
        if x < 0 then a, b = (1, count()); elsif x = 0 then b = 2; a = b + 1;
        else a = 4; if x = 1 then b = 5; else b = 6; fi fi tel";
    assert_eq!(run(&model, "0; 1; 2; -1"), "3 2; 4 5; 4 6; 1 3");
}

#[test]
fn a_word_that_only_one_tool_reserves_is_a_name_where_it_is_declared() {
    let model = "type t = enum { any, initial }; node merge(restart, in: int) returns (check: int);
                 let check = restart + in; tel;
                 node m(when: t) returns (frame, int8: int); let frame = merge(1, 2); int8 = if when = any then frame else 0; tel;";
    assert_eq!(run(model, "any"), "3 3");
}

#[test]
fn comments_contracts_and_properties_change_no_stream() {
    let model = "\u{feff}// one\r\n/* two */ (* three -- *) --- four\r\n
        contract spec(x: int) returns (y: int); let guarantee forall (i: int) y > i; tel
        node m(x: int) returns (y: int);
        (*@contract (* inner *) import spec(x) returns (y); -- *) is no end here
          mode a (require \"*)\" x > 0; ensure ::a;); *)
        let
          --%PROPERTY \"p\" y > 0
              and r { a = 1; b = 2 }.a > 0;
          check reachable y = 3 within 2;
          --%MAIN
          y = x; --%PROPERTY y = x; --%IVC y;
        tel.
        node later() returns (z: bool); con guarantee z; noc let z = true; --!MAIN: false;\n --%MAINTAINER me\n tel";
    assert_eq!(run(model, "4"), "4");
}
