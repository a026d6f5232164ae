//! Where the provers differ from one another, or from floating point. The expected streams follow what
//! Kind 2 v2.3.0, Kind 2 v3.0.0 and JKind print for each construct that they can parse.

mod arrays;
mod blocks;
mod calls;
mod first_values;
mod marks;
mod v4;

use lustre::{Prover, Reading};
use reference::Interpreter;

const AGREED: Reading = Reading::Agreed;
const K2: Reading = Reading::Of(Prover::Kind2V2);
const K3: Reading = Reading::Of(Prover::Kind2V3);
const JKIND: Reading = Reading::Of(Prover::JKind);
const ALL: [Reading; 4] = [AGREED, K2, K3, JKIND];

/// `body` is the expression of `y`, or else some equations, which may use these names.
fn in_large_model(body: &str) -> String {
    let body = if body.ends_with(';') { body.into() } else { format!("y = {body};") };
    format!(
        "const K: int = 5; const N: int = -7; const DELAY: real = 0.58; const PERIOD: real = 0.02;
        type route = struct {{ speed: int }};
        const T: int^3 = [4, 5, 6]; const ROUTES: route^2 = [route {{ speed = 4 }}, route {{ speed = 6 }}];
        node sum(x: int) returns (n: int); let n = x -> pre n + x; tel
        const DELAYS: real^2 = [1.0, DELAY];
        node count() returns (n: int); let n = 1 -> pre n + 1; tel
        node same(x: int) returns (n: int); let n = x; tel
        node ticks(delay: real) returns (n: int); let n = int(delay / PERIOD); tel
        node fixed_ticks(const delay: real) returns (n: int); let n = int(delay / PERIOD); tel
        node seconds(ms: int) returns (s: real); let s = real(ms) / 1000.0; tel
        node main() returns (y: int);
        var t, i: int; c: bool; a, b: int^3; m: int^3^3; r: real;
        let
          t = 0 -> pre t + 1; i = (t * 2) mod 3; c = t mod 3 <> 0;
          a = [10 + t, 20 + t, 30 + t]; m = [a, [1, 2, 3], [4, 5, 6]];
          {body}
        tel"
    )
}

/// Five ticks of `y`, or the refusal. `case` is `declarations | variables | equations`, which are given only
/// the tick `t` and a clock `c`, or else a body for [`in_large_model`].
fn stream(reading: Reading, case: &str) -> Result<[i64; 5], String> {
    let text = match Vec::from_iter(case.split('|'))[..] {
        [declarations, variables, equations] => format!(
            "{declarations} node main() returns (y: int); var t: int; c: bool; {variables}
            let t = 0 -> pre t + 1; c = t mod 3 <> 0; {equations} tel"
        ),
        _ => in_large_model(case),
    };
    let model = reading.load_files(&[("m.lus".into(), text)], None).map_err(|error| error.0)?;
    let mut interpreter = Interpreter::new(&model).unwrap();
    Ok([(); 5].map(|()| interpreter.step(&[]).outputs[0].unwrap() as i64))
}

#[track_caller]
fn gives(body: &str, readings: &[Reading], expected: [i64; 5]) {
    for &reading in readings {
        assert_eq!(stream(reading, body), Ok(expected), "`{body}`, read {reading}");
    }
}

#[track_caller]
fn refused(body: &str, readings: &[Reading], rewrite: &str) {
    for &reading in readings {
        let message = stream(reading, body).expect_err(body);
        assert!(message.contains(rewrite), "{message}");
    }
}

/// The provers in `by` prove another model than the one that is written, which the others run.
#[track_caller]
fn misread(case: &str, by: &[Reading], cause: &str, as_written: [i64; 5]) {
    let is_misled = |reading: &Reading| *reading == AGREED || by.contains(reading);
    let (misled, others): (Vec<_>, Vec<_>) = ALL.into_iter().partition(is_misled);
    refused(case, &misled, cause);
    gives(case, &others, as_written);
}

#[test]
fn constant_reals_are_exact_however_they_reach_an_operation() {
    for body in [
        "int(0.58 / 0.02)",
        "floor(DELAY / PERIOD)",
        "ticks(DELAYS[1])",
        "int(58e-2 / .02)",
        "int(real(58) / 100.0 / PERIOD)",
        "int(-DELAY / (-PERIOD))",
        "fixed_ticks(DELAY)",
        "ticks(DELAY)",
        "ticks(seconds(580))",
        "ticks(1.0) + ticks(DELAY) - 50",
        "y = ticks(r); r = DELAY;",
        "b = [0, 580, t]; y = ticks(seconds(b[1]));",
        "r = DELAY; y = ticks(pre r);",
        "r = DELAY; y = pre int(r / PERIOD);",
        "r = DELAY; y = 29 -> int(pre pre r / PERIOD);",
        "r = DELAY; y = ticks(DELAYS[0 := r][0]);",
        "r = 0.1; y = if pre (r + 0.2 = 0.3) then 29 else 28;",
        "if 0.1 + 0.2 = 0.3 then 29 else 28",
        "r = 0.1; y = if r + 0.2 <= 0.3 then 29 else 28;",
    ] {
        gives(body, &ALL, [29; 5]);
    }
    gives("(K^(int(DELAY / PERIOD)))[28] + int(0x1.8p1) + int(-0.5) + int(2.)", &ALL, [9; 5]);
    gives("ticks(DELAY) + ticks(real(t))", &ALL, [29, 79, 129, 179, 229]);
    refused("int(1e-99999)", &ALL, "so many decimal places");
}

#[test]
fn a_fraction_that_doubles_in_length_is_left_to_run_time() {
    let squares: String = (0..60).map(|n| format!("r{} = r{n} * r{n};", n + 1)).collect();
    let names: String = (0..60).map(|n| format!("r{n}, ")).collect();
    let text = format!(
        "node n() returns (y: bool); var {names} r60: real; let r0 = 0.9; {squares} y = r60 < 0.1; tel"
    );
    let model = lustre::load_text("m.lus", &text, None).unwrap();
    assert_eq!(Interpreter::new(&model).unwrap().step(&[]).outputs[0], Ok(1));
}

#[test]
fn pre_of_an_element_takes_the_current_index_only_in_kind_2() {
    let (current, previous) = ([0, 30, 21, 12, 33], [0, 10, 31, 22, 13]);
    for body in ["0 -> pre a[i]", "0 -> pre (a[i])", "0 -> pre m[0][i]"] {
        refused(body, &[AGREED], "write `(pre ");
        gives(body, &[K2, K3], current);
        gives(body, &[JKIND], previous);
    }
    gives("0 -> pre m[i][1]", &[K2, K3], [0, 5, 2, 22, 5]);
    gives("0 -> (pre a)[i]", &ALL, current);
    gives("0 -> pre (a[i] + 0)", &ALL, previous);
    gives("b[j] = 0 -> pre a[j]; y = b[K - 4];", &ALL, [0, 20, 21, 22, 23]);
    for body in ["0 -> pre (if K > 0 then a[i] else 0)", "0 -> pre [a[i], 1][0]"] {
        refused(body, &[AGREED, K2, K3], "write `(pre a)[i]`");
        gives(body, &[JKIND], previous);
    }
}

#[test]
fn a_sampled_call_runs_on_every_tick_only_in_kind_2_v2() {
    let body = "merge(c; count() when c; 0 when not c)";
    refused(body, &[AGREED], "write `count()` with no `when`");
    gives(body, &[K2], [0, 2, 3, 0, 5]);
    gives(body, &[K3], [0, 1, 2, 0, 3]);
    gives("merge(c; count(); 0 when not c)", &ALL, [0, 1, 2, 0, 3]);
    gives("merge(c; same(count()) when c; 0 when not c)", &ALL, [0, 2, 3, 0, 5]);
    gives("merge(c; (count() + 0) when c; 0 when not c)", &ALL, [0, 2, 3, 0, 5]);
}

#[test]
fn a_minus_sign_reaches_over_a_product_only_in_kind_2() {
    for (body, kind2, jkind) in [
        ("-t div 2", [0, 0, -1, -1, -2], [0, -1, -1, -2, -2]),
        ("-t mod 3", [0, -1, -2, 0, -1], [0, 2, 1, 0, 2]),
        ("0 -> pre -t * t", [0, 0, -1, -4, -9], [0, 0, -2, -6, -12]),
        ("0 -> pre - - t * t", [0, 0, 1, 4, 9], [0, 0, 2, 6, 12]),
    ] {
        refused(body, &[AGREED], "as Kind 2 reads it");
        gives(body, &[K2, K3], kind2);
        gives(body, &[JKIND], jkind);
    }
}

#[test]
fn kind_2_folds_integers_towards_zero_and_in_63_bits() {
    for (body, kind2, jkind) in [
        ("(-7) div 2", -3, -4),
        ("same(N div 2)", -3, -4),
        ("4611686018427387903 + 1", -1 << 62, 1 << 62),
    ] {
        refused(body, &[AGREED], "give a variable the value");
        gives(body, &[K2, K3], [kind2; 5]);
        gives(body, &[JKIND], [jkind; 5]);
    }
    for body in [
        "condact(true, same(N div 2), 0)",
        "(if K > 0 then N else t) div 2",
        "(pre N) div 2",
        "[-7, t][0] div 2",
        "([[t, t], [t, -7]][1][1] + 0) div 2",
        "(7 mod 4 - 10) div 2",
    ] {
        refused(body, &[AGREED, K2, K3], "give a variable the value -7");
        gives(body, &[JKIND], [-4; 5]);
    }
    gives("(-8) div 2 + N / 2 + N mod 2", &ALL, [-7; 5]);
    gives("N div (t + 1)", &ALL, [-7, -4, -3, -2, -2]);
    gives("b[j] = (j - 7) div 2; y = b[0];", &ALL, [-4; 5]);
}

#[test]
fn an_index_with_the_name_of_a_constant_is_that_constant_in_kind_2_v2() {
    let body = "b[K] = same(K); y = b[1];";
    refused(body, &[AGREED], "give the index another name");
    gives(body, &[K2], [5; 5]);
    gives(body, &[K3], [1; 5]);
    gives("b[K] = a[K] + 1; y = b[1];", &[K3], [21, 22, 23, 24, 25]);
    refused("b[K] = K + 1; y = b[1];", &[AGREED, K3], "give the index another name");
    gives("b[t] = t; y = b[1];", &ALL, [1; 5]);
}

#[test]
fn an_index_with_the_name_of_a_variable_is_confused_with_it_by_kind_2() {
    for (equations, as_written) in [
        ("a[t] = 0 -> pre (t + 1); y = 0 -> pre (t + 1);", [0, 1, 2, 3, 4]),
        ("y = a[0] + [t, 7][t mod 2]; a[t] = [t, 7][0 mod 2];", [0, 7, 2, 7, 4]),
    ] {
        let reads_a = format!("| a: int^3; | {}", equations.replace("y = 0 ->", "y = 0 * a[0] ->"));
        misread(&reads_a, &[K2, K3], "may not take `t` for the index", as_written);
    }
    gives("| a: int^3; | a[j] = 0 -> pre (j + 1); y = a[2];", &ALL, [0, 3, 3, 3, 3]);
}

#[test]
fn a_nodes_own_constant_reaches_other_nodes_in_kind_2_v2() {
    const OWNER: &str = "node f() returns (y: int); const n: int = 1; let y = n; tel";
    for (rest, as_written) in [
        ("| n: int; | n = t; y = n + f();", [1, 2, 3, 4, 5]),
        ("| a: int^3; | a[n] = n; y = a[2] + f();", [3; 5]),
        ("node g(const n: int) returns (y: int); let y = n + f(); tel | | y = g(5);", [6; 5]),
    ] {
        misread(&format!("{OWNER} {rest}"), &[K2], "for another node's constant", as_written);
    }
    let calls = "node g(n: int) returns (y: int); let y = n; tel
        node f(x: int) returns (y: int); const n: int = 1; let y = g(x) + n; tel | | y = f(t);";
    gives(calls, &ALL, [1, 2, 3, 4, 5]);
}

#[test]
fn a_repeated_value_that_reads_i_is_misread_by_kind_2_v3() {
    let body = "b = (i + 1)^3; y = b[1];";
    refused(body, &[AGREED, K3], "give a variable the value `(i + 1)`");
    gives(body, &[K2], [1, 3, 2, 1, 3]);
    refused("b[j] = (j^3)[i]; y = b[2];", &[AGREED, K2, K3], "give a variable the value `j`");
    let second = "| m: int^2^2; | m[j][k] = (k^2)[j]; y = m[0][1];";
    misread(second, &[K2, K3], "for the position in the new array", [1; 5]);
    let constructor = "type E = enum { i, j }; | a: E^2; | a = i^2; y = if a[1] = i then 1 else 0;";
    misread(constructor, &[K3], "for the position in the new array", [1; 5]);
    gives("b = t^3; y = b[1];", &ALL, [0, 1, 2, 3, 4]);
}

#[test]
fn an_index_that_changes_after_the_first_tick_is_misread_by_kind_2() {
    let moving = [10, 11, 32, 23, 14];
    for body in ["a[0 -> pre i]", "a[pre i]", "10 -> same(a[pre i])", "a[T[0 -> pre i] - 4]"] {
        refused(body, &[AGREED, K2, K3], "and index with that");
        gives(body, &[JKIND], moving);
    }
    for body in ["10 -> a[pre i]", "a[same(0 -> pre i)]", "10 -> a[pre (0 -> i)]"] {
        gives(body, &ALL, moving);
    }
}

#[test]
fn a_constant_table_that_is_not_folded_is_misread_by_kind_2_v2() {
    for body in ["ROUTES[0].speed", "int(real(T[0]))", "condact(true, same(T[0]), 0)"] {
        refused(body, &[AGREED, K2], "to be its last");
        gives(body, &[K3, JKIND], [4; 5]);
    }
    gives("same(T[i])", &ALL, [4, 6, 5, 4, 6]);
    gives("b = T; y = int(real(b[i]));", &ALL, [4, 6, 5, 4, 6]);
}

#[test]
fn merge_clocks_no_call_in_an_equation_that_passes_its_index_to_one() {
    for branch in ["sum(j)", "sum(j) when c"] {
        gives(&format!("b[j] = merge(c; {branch}; 1); y = b[2];"), &ALL, [1, 4, 6, 1, 10]);
    }
    gives("b[j] = sum(j) + merge(c; count(); j); y = b[2];", &ALL, [4, 6, 9, 10, 15]);
    gives("b[K] = merge(c; sum(K); 1); y = b[2];", &[K2], [1, 10, 15, 1, 25]);
    gives("b[j] = merge(c; count(); j); y = b[2];", &ALL, [2, 1, 2, 2, 3]);
    refused(
        "b[t] = (restart sum every c)(t); y = b[2];",
        &[AGREED, K2, K3],
        "give the index another name",
    );
}

#[test]
fn an_unguarded_pre_starts_at_a_value_that_every_prover_allows() {
    for (body, expected) in [
        ("pre K", [5; 5]),
        ("same(pre (K + 1))", [6; 5]),
        ("pre (if c then 3 else 4)", [4, 4, 3, 3, 4]),
        ("pre (i mod 3 + 1)", [1, 1, 3, 2, 1]),
        ("(pre [4, t, 6])[2]", [6; 5]),
        ("if pre c or pre (not c) then 1 else 0", [1; 5]),
    ] {
        gives(body, &ALL, expected);
    }
    gives("1 -> condact(t > 2, count(), pre K)", &ALL, [1, 5, 5, 1, 2]);
}

#[test]
fn a_sized_cast_ends_at_a_comparison_or_an_arrow() {
    gives("if uint@<8> t + 254 < uint@<8>(2) then 1 else 0", &[AGREED, K3], [0, 0, 1, 1, 0]);
    gives("int(uint@<8>(7) -> uint@<8>(t * 100))", &[AGREED, K3], [7, 100, 200, 44, 144]);
}

#[test]
fn a_list_mark_is_jkinds_list_or_kind_2s_comment() {
    for mark in ["--%IVC", "--%REALIZABLE"] {
        for prose in ["", "candidates are listed elsewhere", "t; see the safety case", "t,"] {
            gives(&format!("{mark} {prose}\ny = 1;"), &ALL, [1; 5]);
        }
        gives(&format!("{mark} t, -- why\n a[0];\ny = 1;"), &[AGREED, JKIND], [1; 5]);
        gives(&format!("{mark} t; y = 1;"), &[AGREED, JKIND], [1; 5]);
        gives(&format!("{mark} t; y = 2;\ny = 1;"), &[K2, K3], [1; 5]);
    }
}

#[test]
fn a_lone_carriage_return_ends_a_comment_only_to_jkind() {
    misread("| | y = 1 -- note\r + 1\n;", &[K2, K3], "a carriage return", [2; 5]);
    gives("| | y = 1 -- note\r\r\n + 1\n;", &ALL, [2; 5]);
    let old_mac = "-- note\rnode n() returns (y: int);\rlet y = 1; tel\r";
    assert!(lustre::load_text("m.lus", old_mac, None).is_ok());
}

#[test]
fn braces_make_a_tuple_in_kind_2_v2() {
    let body = "if {t, 1} = {1, t} then 1 else 0";
    gives(body, &[K2], [0, 1, 0, 0, 0]);
    refused(body, &[AGREED, K3], "maps and sets");
}
