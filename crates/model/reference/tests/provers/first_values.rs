//! The first value of a `pre` that no `->` guards, through variables, calls and subranges.

use crate::{ALL, K2, K3, gives, misread};

const NODES: &str = "node seven() returns (y: int); let y = 7; tel
    node delay(x: int) returns (y: int); let y = pre x; tel";

#[test]
fn a_variable_that_is_constant_was_so_before_the_first_tick() {
    for rest in [
        "| v: int; | v = 7; y = pre v;",
        "| v, w: int; | y = pre v; v = w; w = 7;",
        "| | y = pre seven();",
        "| | y = delay(7);",
        "| | y = delay(seven()) + 0 * delay(3) + delay(0);",
        "| a: int^2; | a = [7, a[0]]; y = pre a[1];",
        "| a: int^2; j: int; | j = 1; a = (0^2)[j := 7]; y = pre a[1];",
        "| v: int; | v = pre seven(); y = pre v;",
        "| v: int; | v = 3; y = pre (2 * v + 1);",
    ] {
        gives(&format!("{NODES} {rest}"), &ALL, [7; 5]);
    }
    gives("| v: int; | v = t + 7; y = pre v;", &ALL, [0, 7, 8, 9, 10]);
}

#[test]
fn the_first_value_stays_in_the_subrange_that_a_prover_assumes() {
    for (equations, expected) in [
        ("s = 4 -> 3; v = s; y = pre v;", [2, 4, 3, 3, 3]),
        ("s = 4 -> 3; v = 0; y = delay(s);", [2, 4, 3, 3, 3]),
        ("s = pre (4 -> 3); v = 0; y = s;", [4, 4, 3, 3, 3]),
        ("s = pre (if pre c then 3 else 4); v = 0; y = s;", [4, 4, 4, 3, 3]),
        ("s = pre (if false then 3 else pre s); v = 0; y = s;", [2; 5]),
    ] {
        gives(
            &format!("{NODES} | s: subrange [2, 4] of int; v: int; | {equations}"),
            &ALL,
            expected,
        );
    }
}

#[test]
fn a_bad_index_before_the_first_tick_reads_the_last_element() {
    gives("| v: int; | v = t mod 2 + 1; y = pre ([4, 5, 6][v - 1] + 0);", &ALL, [6, 4, 5, 4, 5]);
}

#[test]
fn an_argument_in_a_branch_of_merge_is_not_guarded() {
    let case = "node first(x: int) returns (y: int); let y = x -> pre y; tel | v: int; d: bool; |
        v = 7; d = true; y = 0 -> merge(d; first(pre v); 0);";
    gives(case, &ALL, [0, 7, 7, 7, 7]);
}

#[test]
fn kind_2_confines_the_first_value_of_some_arrays_to_the_wrong_subrange() {
    let case = |equations: &str| {
        format!(
            "| s: subrange [1, 3] of int; a: int^2; b: subrange [0, 1] of int^2; | s = 2; {equations}"
        )
    };
    for (equations, as_written) in [
        ("a = pre [s, 9]; b = 0^2; y = a[1];", [9; 5]),
        ("a = pre ((10 + s)^2); b = 0^2; y = a[1];", [12; 5]),
        ("b[j] = if pre (t + j + 5) > 1 then 1 else 0; a = 0^2; y = b[1];", [1; 5]),
    ] {
        misread(&case(equations), &[K2, K3], "to the wrong subrange", as_written);
    }
    gives(&case("a = [0, 0] -> pre [s, 9]; b = 0^2; y = a[1];"), &ALL, [0, 9, 9, 9, 9]);
    gives(&case("a = 0^2; b = 0^2; y = pre (10 + s);"), &ALL, [12; 5]);
}

#[test]
fn a_real_stays_exact_through_an_update_at_an_index_that_a_variable_holds() {
    let nodes = "node put(old: real^2; at: int; v: real) returns (new: real^2);
        let new = old[at := v]; tel";
    for (at, read) in [(1, 1), (0, 1)] {
        let equation = format!("y = int(put([1.0, 0.58], {at}, 0.58)[{read}] / 0.02);");
        gives(&format!("{nodes} | | {equation}"), &ALL, [29; 5]);
    }
}
