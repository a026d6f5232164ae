//! What Kind 2 v4 added. The expected streams were worked out from its manual and source.
//! In each case `t` is 0, 1, 2, 3, 4, and `c` is false, true, true, false, true.

use super::*;
use lustre::{Dialect, Rules};

const K4: Reading = Reading::Of(Prover::Kind2V4);
const V4: [Reading; 2] = [AGREED, K4];

fn load(dialect: Dialect, text: &str) -> Result<lustre::Model, String> {
    dialect.load_files(&[("m.lus".into(), text.into())], None).map_err(|error| error.0)
}

/// Five ticks of `y`, given these declarations and equations.
#[track_caller]
fn with(declarations: &str, equations: &str) -> Result<[i64; 5], String> {
    let text = format!(
        "{declarations} node main() returns (y: int); var t: int; c: bool;
        let t = 0 fby (t + 1); c = t mod 3 <> 0; {equations} tel"
    );
    let mut interpreter = Interpreter::new(&load(K4.into(), &text)?).unwrap();
    Ok([(); 5].map(|()| interpreter.step(&[]).outputs[0].unwrap() as i64))
}

#[test]
fn v4_has_a_reading_of_its_own() {
    gives("0 -> pre T[i]", &[K4, JKIND], [0, 4, 6, 5, 4]);
    gives("(-7) div 2", &[K4, JKIND], [-4; 5]);
    gives("-t div 2", &[K4, K3], [0, 0, -1, -1, -2]);
    gives("frame (y) y = 9; let if not c then y = t; fi tel;", &[K4, K3], [0, 0, 0, 3, 3]);
    // Nothing else parses `fby`, so it names the prover.
    gives("0 fby T[i]", &V4, [0, 4, 6, 5, 4]);
    refused("0 fby t", &[K2, K3, JKIND], "only Kind 2 v4");
}

#[test]
fn the_state_of_a_lazy_branch_moves_only_when_it_is_taken() {
    gives("when c then (-1 -> pre t) else 9", &V4, [9, -1, 1, 9, 2]);
    let two = "node f(x: int) returns (a, b: int); let a = x; b = 0 -> pre x; tel | z: int; |";
    gives(&format!("{two} z, y = when c then (0, 9) else f(t);"), &V4, [0, 9, 9, 0, 9]);
    gives(&format!("{two} y, z = when c then f(t) else (9, 0);"), &V4, [9, 1, 2, 9, 4]);
    gives("when c then 0 else sum(count())", &V4, [1, 0, 0, 3, 0]);
    gives("when c then (when t > 1 then count() else 0) else 9", &V4, [9, 0, 1, 9, 2]);
    gives("if c and then count() = 2 then 1 else 0", &V4, [0, 0, 1, 0, 0]);
    gives("if c or else count() = 2 then 1 else 0", &V4, [0, 1, 1, 1, 1]);
    gives("if c ==> count() = 3 then 1 else 0", &V4, [1, 0, 0, 1, 1]);
    gives("when c then (0 -> pre a[1] + pre m[0][2]) else 9", &V4, [9, 0, 52, 9, 54]);
    gives("when c then condact(t <> 2, count(), 0) else 9", &V4, [9, 1, 1, 9, 2]);
    gives("when c then ticks(0.58) + count() else 9", &V4, [9, 30, 31, 9, 32]);
    refused("when c then count() else 0", &[K3], "only Kind 2 v4");
}

#[test]
fn a_restart_counts_on_its_own_clock_and_reaches_untaken_branches() {
    gives("restart sum(count()) every t = 2", &V4, [1, 3, 1, 3, 6]);
    gives("when c then (restart count() every t = 3) else 0", &V4, [0, 1, 2, 0, 3]);
    gives("restart (when c then count() else 0) every t = 3", &V4, [0, 1, 2, 0, 1]);
    gives("(restart count() every count() = 3)", &V4, [1, 2, 1, 2, 3]);
    gives(
        "restart when c then y = count(); else y = 0; end every t = 3 end;",
        &V4,
        [0, 1, 2, 0, 1],
    );
}

#[test]
fn last_is_on_the_nodes_clock_and_pre_on_the_branchs() {
    let frame = |branch| format!("frame (y) y = 10; let when c then {branch} end tel;");
    gives(&frame("y = last y + 1;"), &V4, [10, 11, 12, 12, 13]);
    gives(&frame("y = last y + count(); else y = 0;"), &V4, [0, 1, 3, 0, 3]);
    gives(&frame("y = 5 -> pre y + 1; else y = 0;"), &V4, [0, 5, 6, 0, 7]);
    gives(&frame("when count() = 2 then y = t; end"), &V4, [10, 10, 2, 2, 2]);
    refused("last t", &V4, "only in a frame block");
    refused(&frame("y = restart last y every c;"), &V4, "under `restart`");
    refused("frame (y) y = last y; let tel;", &V4, "too deeply");
}

#[test]
fn the_calls_that_v4_misreads_are_refused() {
    refused("when c then y = count(); else y = count(); end;", &V4, "may make only once");
    let list = "node f(a, b: int; const k: int) returns (n: int); let n = a + b + k; tel | | y = f((t, t), 1);";
    refused(list, &V4, "the wrong argument");
    gives("when c then count() else count()", &V4, [1, 1, 2, 2, 3]);
}

#[test]
fn foreach_takes_its_lengths_from_the_inside_out_and_hides_other_names() {
    gives("((10 * i + K foreach i, K)^3^2)[1][2]", &V4, [12; 5]);
    gives("(10 * i + j foreach i < 2, j < 3)[1][i]", &V4, [10, 12, 11, 10, 12]);
    gives("((K foreach K)^K^2)[1][4]", &V4, [4; 5]);
    gives(
        "b = (when k = 0 then t else (-1 -> pre b[k - 1]) foreach k)^3; y = b[2];",
        &V4,
        [-1, -1, 0, 1, 2],
    );
    gives("b = (when k = i then count() else 0 foreach k)^3; y = b[i];", &V4, [1, 1, 1, 2, 2]);
    refused("(k foreach k)[0]", &V4, "has no length");
}

#[test]
fn slices_include_both_ends_and_the_left_operand_gives_the_high_bits() {
    gives("int((uint8 (t + 178))[5:2] ++ (uint@<2> t))", &V4, [48, 49, 54, 55, 52]);
    refused("int((uint8 t)[8:2])", &V4, "no bits from 8 down to 2");
    refused("int((int8 t)[3:2])", &V4, "unsigned");
}

#[test]
fn datatypes_are_matched_compared_and_made_generic() {
    let types = "datatype Opt<T> = None | Some (val: T); type Pair<A; B> = struct { a: A; b: B };
        node held<T>(x: Opt<T>; first: T) returns (y: T); let y = match x with | Some (v): v | None: old(first, y) end; tel
        node old<T>(first, x: T) returns (y: T); let y = first fby x; tel
        function maybe(c: bool; t: int) returns (o: Opt<int>); let o = if c then Some(t) else None@<int>; tel";
    assert_eq!(
        with(types, "y = if maybe(c, t) = Some(2) or None?(maybe(c, t)) then 1 else 0;"),
        Ok([1, 0, 1, 1, 0])
    );
    assert_eq!(
        with(types, "y = old(Pair { a = 7; b = c }, Pair@<int; bool> { a = t; b = c }).a;"),
        Ok([7, 0, 1, 2, 3])
    );
    let nested = "y = match Some(maybe(c, t)) with | Some (Some (v)): 0 fby v | Some (None): -1 | _: -2 end;";
    assert_eq!(with(types, nested), Ok([-1, 0, 1, -1, 2]));
    // The delay is in the arm, so it holds what that arm last gave.
    assert_eq!(with(types, "y = held(maybe(c, t), 9);"), Ok([9, 1, 2, 9, 4]));
    for (equation, cause) in [
        (
            "y = match Some(maybe(c, t)) with | Some (Some (v)): v | None: 0 end;",
            "leaves out a value with `None`",
        ),
        ("y = None.val;", "nothing here gives the type `T`"),
        ("y = old@<bool>(t, t);", "mismatched types"),
    ] {
        assert!(with(types, equation).unwrap_err().contains(cause), "{equation}");
    }
}

#[test]
fn an_inputs_idle_fields_never_show() {
    let text = "datatype Lock = Free | Held (route: int);
        node m(a, b: Lock) returns (same: bool; route: int); let same = [a] = [b]; route = a.route; tel";
    let model = load(K4.into(), text).unwrap();
    assert_eq!(
        Vec::from_iter(model.inputs()[..2].iter().map(|it| it.name.as_str())),
        ["a.type", "a.Held.route"]
    );
    let mut interpreter = Interpreter::new(&model).unwrap();
    assert_eq!(interpreter.step(&[0, 5, 0, 6].map(Some)).outputs, [Ok(1), Ok(0)]);
    assert_eq!(interpreter.step(&[1, 5, 1, 6].map(Some)).outputs, [Ok(0), Ok(5)]);
}

#[test]
fn the_refinements_of_the_main_nodes_inputs_are_assumptions() {
    let text = "type Pos = subtype { x: int | x > 0 }; datatype Opt<T> = None | Some (val: T);
        node m(x: Opt<Pos>^1; n: int | n < 5; free: int) returns (); let tel";
    let model = load(K4.into(), text).unwrap().with_properties();
    let mut interpreter = Interpreter::new(&model).unwrap();
    let mut broken = |row: [u64; 4]| {
        Vec::from_iter(
            interpreter
                .step(&row.map(Some))
                .unmet
                .iter()
                .map(|it| model.describe_assertion(it.span)),
        )
    };
    assert_eq!(model.properties.written.len(), 2);
    assert_eq!(broken([0, 0, 4, 0]), [""; 0]);
    assert_eq!(broken([1, 0, 5, 0]), ["assumption `the type of x`", "assumption `the type of n`"]);
}

#[test]
fn a_property_in_a_lazy_branch_counts_only_where_that_is_taken() {
    let text = "function half(x: int) returns (y: int); let y = x div 2; check x mod 2 = 0; tel
        node m(x: int) returns (y: int); let y = when x > 2 then half(x) else 0; tel";
    let mut interpreter =
        Interpreter::new(&load(K4.into(), text).unwrap().with_properties()).unwrap();
    let mut broken =
        |x| Vec::from_iter(interpreter.step(&[Some(x)]).unmet.iter().map(|it| it.undefined));
    assert_eq!([broken(1), broken(3), broken(4)], [vec![], vec![None], vec![]]);
}

#[test]
fn a_call_may_stand_alone_and_its_properties_are_evaluated_or_listed() {
    let judged = |statement| {
        let text = format!(
            "node f(x: int) returns (y: int); con mode always (ensure x > 0;); noc let y = x; tel
            node m(x: int) returns (); let {statement} tel"
        );
        let model = load(K4.into(), &text).unwrap().with_properties();
        (
            Interpreter::new(&model).unwrap().step(&[Some(0)]).unmet.len(),
            model.properties.skipped.len(),
        )
    };
    assert_eq!([judged("f(x);"), judged("when x < 5 then f(x); end")], [(1, 0), (0, 1)]);
}

#[test]
fn the_new_keywords_are_still_names() {
    let variables = "last, end, foreach, otherwise, auto, lemma, fby, match, cond: int;";
    let equations = "last = t; end = last; foreach = (end); otherwise = foreach; auto = otherwise; lemma = auto;
        fby = lemma; match = fby; cond = match; check last = end; y = cond + last;";
    gives(&format!("|{variables}|{equations}"), &[AGREED, K3, K4, JKIND], [0, 2, 4, 6, 8]);
}

#[test]
fn a_stored_model_gains_no_state_from_what_its_release_left_out() {
    let stored = Dialect { rules: Rules::V06, reading: AGREED };
    for spare in [
        "0 fby x",
        "when x > 0 then pre x else 0",
        "old(x)",
        "pre Some(x).val",
        "int(pre (uint8 x)[1:0])",
    ] {
        let text = format!(
            "datatype Opt = None | Some (val: int); node old<T>(x: T) returns (y: T); let y = pre x; tel
            node m(x: int) returns (y: int); var spare: int; let spare = {spare}; y = x; tel"
        );
        let memories = |dialect| load(dialect, &text).unwrap().memories().len();
        assert!(memories(stored) == 0 && memories(AGREED.into()) > 0, "{spare}");
    }
}
