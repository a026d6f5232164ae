//! `lockstep chaos`. It is a program of its own, so that no node has its code.

use anyhow::{Context, Result};
use std::os::unix::process::CommandExt;
use std::{env, process::Command};

/// Break a real cluster under load, record what its clients see, and check every promise.
#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct Args {
    #[arg(allow_hyphen_values = true, hide = true)]
    arguments: Vec<std::ffi::OsString>,
}

pub fn run(_: Args) -> Result<()> {
    let lockstep = env::current_exe()?;
    let program = lockstep.with_file_name("lockstep-chaos");
    // As they were typed, since clap drops a `--`.
    let arguments = env::args_os().skip(2);
    let error = Command::new(&program).arg("--lockstep").arg(lockstep).args(arguments).exec();
    Err(error).with_context(|| {
        format!("cannot start {}, which is built and installed with `lockstep`", program.display())
    })
}
