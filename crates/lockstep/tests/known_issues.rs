//! Open bugs that a script in `../shared/repro` shows on real processes. `--ignored` runs them.
//!
//! The scripts need root, Python and nftables, and keep to network namespaces of their own.

use std::io::{self, Write};
use std::path::Path;
use std::process::Command;

/// The script, with any flags, must find that its promise holds.
fn assert_holds(case: &str) {
    let mut words = case.split(' ');
    let scripts = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../shared/repro");
    let script = scripts.join(words.next().unwrap()).with_extension("py");
    if !script.exists() {
        // The test harness would hide an `eprintln!`.
        let note = format!("skipped: there is no {}\n", script.display());
        return io::stderr().write_all(note.as_bytes()).unwrap();
    }
    let mut python = Command::new("python3");
    python.arg("-B").arg(script).args(words).env("LOCKSTEP", env!("CARGO_BIN_EXE_lockstep"));
    let output = python.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
}

macro_rules! expected_to_fail {
    ($($name:ident: $case:literal,)*) => {$(
        #[test]
        #[ignore = "expected to fail: journal/bugs/open.md"]
        fn $name() {
            assert_holds($case)
        }
    )*};
}

expected_to_fail! {
    a_stop_from_a_read_only_bundle_misses_no_host: "edges/stop_from_read_only_bundle",
}
