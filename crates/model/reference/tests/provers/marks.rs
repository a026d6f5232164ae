//! Marks and properties: which of them are comments to JKind, and where the skipped text ends.

use crate::{AGREED, ALL, JKIND, K2, K3, gives, refused};

#[test]
fn a_mark_that_is_a_comment_to_jkind_chooses_the_main_node_only_for_kind_2() {
    let case = |mark| format!("node draft() returns (y: int); let y = 1; {mark}\n tel | | y = 2;");
    for mark in ["(*%MAIN*)", "(*!MAIN: true; *)", "/*%MAIN*/", "--!MAIN", "--!MAIN: true;"] {
        gives(&case(mark), &[K2, K3], [1; 5]);
        gives(&case(mark), &[JKIND], [2; 5]);
        refused(&case(mark), &[AGREED], "a comment to JKind");
        gives(&format!("| | y = 2; {mark}\n"), &ALL, [2; 5]);
    }
    gives(&case("--%MAIN;"), &ALL, [1; 5]);
}

#[test]
fn the_rest_of_a_line_after_a_mark_of_kind_2_is_a_comment_to_jkind() {
    for mark in ["--!PROPERTY c;", "--!MAIN: false;", "--!MAIN: true;"] {
        let case = format!("| | {mark} y = 1;\n");
        gives(&case, &[K2, K3], [1; 5]);
        refused(&case, &[JKIND], "`y` has no equation");
        refused(&case, &[AGREED], "a comment to JKind");
    }
    gives("| | --!PROPERTY below rests on this\n y = 1;", &[JKIND], [1; 5]);
    gives("| | (*@contract -- see below *) y = 1;\n", &[JKIND], [1; 5]);
}

#[test]
fn skipped_text_that_lacks_its_semicolon_is_refused_whatever_follows_it() {
    let skipped = [
        "--%PROPERTY c",
        "--%PROPERTY t > 0",
        "--%PROPERTY invariant \"name\" (c) provided t = 2.",
        "--%PROPERTY reachable c from 3",
        "check forall (k: int) k = k or c",
        "check if c then true else c",
        "spare = current t",
    ];
    let next = [
        "y = 1;",
        "(y) = 1;",
        "from = 1;",
        "from, y = (1, 1);",
        "at[k] = 1;",
        "assert c;",
        "--%MAIN;",
        "--%PROPERTY c;",
        "if c then y = 1; fi",
        "else y = 1;",
    ];
    for (skipped, next) in skipped.iter().flat_map(|it| next.map(|next| (it, next))) {
        let case = |end| {
            let frame = format!("frame (y) let if t > 2 then {skipped}{end}\n {next}\n fi tel");
            format!("| spare, from: int; | {frame}")
        };
        refused(&case(""), &ALL, "expected `;`");
        if next == "y = 1;" && !skipped.starts_with("spare") {
            gives(&case(";"), &[K2, K3], [0, 0, 0, 1, 1]);
        }
    }
    refused("| v: int; | y = 1; check c (v) = 1;", &ALL, "expected `;`");
    gives("y = 1; check same (t) = t;", &ALL, [1; 5]);
    refused("| | y = 1; check (c; assert c;", &ALL, "expected `;`");
    let shadowed = "const B = 1; node f() returns (y: int); const A = 3 B = 2; let y = B; tel";
    refused(&format!("{shadowed} | | y = f();"), &ALL, "expected `;`");
}
