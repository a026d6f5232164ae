//! The tests with a railway and a client are in `crates/lockstep/tests/service/opcua`.

use std::process::Command;

#[test]
fn a_directory_without_a_run_is_bad_input() {
    let dir = tempfile::tempdir().unwrap();
    let mut server = Command::new(env!("CARGO_BIN_EXE_lockstep-opcua"));
    let output = server.arg("--dir").arg(dir.path()).output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains(dir.path().to_str().unwrap()));
}
