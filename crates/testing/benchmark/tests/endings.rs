//! How `lockstep-bench` ends when it is cut short.

use rustix::process::{Pid, Signal, kill_process};
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::{Duration, Instant};

const BENCH: &str = env!("CARGO_BIN_EXE_lockstep-bench");

fn eventually<T>(what: &str, look: impl Fn() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(Instant::now() < deadline, "not in time: {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn sigterm_ends_what_it_has_started() {
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let [program, pid_file, out] = ["program", "pid", "trial"].map(|it| dir.path().join(it));
    fs::write(&program, "#!/bin/sh\necho $$ >\"$PID_FILE\"\nexec sleep 120\n").unwrap();
    fs::set_permissions(&program, Permissions::from_mode(0o755)).unwrap();
    let mut command = Command::new(BENCH);
    command.args(["prepare", "junctions", "--lockstep"]).arg(program).arg("--out").arg(out);
    let mut bench = command.env("PID_FILE", &pid_file).spawn().unwrap();
    let read_pid = || fs::read_to_string(&pid_file).ok()?.strip_suffix('\n')?.parse().ok();
    let child = eventually("the program has started", read_pid);

    kill_process(Pid::from_child(&bench), Signal::TERM).unwrap();
    let status = bench.wait().unwrap();
    assert!(!status.success(), "{status}");
    let stat = || procfs::process::Process::new(child)?.stat();
    eventually("the program has ended", || (!stat().is_ok_and(|it| it.state != 'Z')).then_some(()));
}

#[test]
fn a_closed_pipe_is_no_panic() {
    let (dir, (reader, writer)) = (tempfile::tempdir().unwrap(), std::io::pipe().unwrap());
    drop(reader);
    let status = Command::new(BENCH).arg("report").arg(dir.path()).stderr(writer).status().unwrap();
    assert_eq!(status.code(), Some(1));
}
