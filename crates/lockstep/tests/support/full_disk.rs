//! A disk with no room, in a mount namespace of its own.

use super::Sandbox;
use std::process::{Command, Output};

impl Sandbox {
    /// Runs a script, in which `$0` is the program, while `small` is an empty disk that only it sees. None if no
    /// such disk can be had.
    pub fn with_a_small_disk(&self, script: &str) -> Option<Command> {
        let in_own_mounts = |script: &str| {
            let mut shell = Command::new("unshare");
            shell.current_dir(self.path(".")).args(["-rm", "sh", "-ec", script]);
            shell.arg(env!("CARGO_BIN_EXE_lockstep"));
            shell
        };
        let mount = "mkdir -p small; mount -t tmpfs -o size=32m small small";
        if !in_own_mounts(mount).output().is_ok_and(|it| it.status.success()) {
            super::skip("a small disk cannot be mounted here");
            return None;
        }
        Some(in_own_mounts(&format!("{mount}; {script}")))
    }

    /// The same with a copy of `dir` on that disk, and no room.
    pub fn on_a_full_disk(&self, dir: &str, script: &str) -> Option<Output> {
        let fill = "cat /dev/zero > small/filler || true";
        let mut shell = self.with_a_small_disk(&format!("cp -r {dir} small; {fill}; {script}"))?;
        Some(shell.output().unwrap())
    }
}
