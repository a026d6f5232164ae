//! Bugs that are still open, each with a test of the promise that it breaks. `--ignored` runs them.

use crate::support::{Sandbox, eventually};

/// With `m.lus`, which has this equation.
fn site_with(equation: &str) -> Sandbox {
    let site = Sandbox::new();
    site.write("m.lus", &format!("node m(x: int) returns (y: int); let y = {equation}; tel"));
    site.write("m.csv", "signal,controller\nx,west\ny,west\n");
    site
}

const MODEL: &str = "m.lus --placement m.csv";

#[test]
#[ignore = "expected to fail: journal/bugs/n-ended-run-cannot-be-mended.md"]
fn a_run_whose_streams_have_all_ended_can_be_mended() {
    let site = site_with("100 div (7 - x)");
    let mut run = site.start(MODEL);
    site.output("set --dir run x 7");
    assert_eq!(run.exit_code(), Some(1));
    site.write("mended.lus", "node m(x: int) returns (y: int); let y = x; tel");
    let _run = site.spawn(&format!("run {MODEL} --dir run"));
    eventually("it is changed", || {
        let change = site.output("change --dir run mended.lus --placement m.csv --yes");
        change.status.success().then_some(())
    });
}
