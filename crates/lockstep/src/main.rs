//! The `lockstep` command. Results go to stdout, messages and progress to stderr.

mod arguments;
mod commands;
mod exit;
mod launch;
mod notice;
mod progress;
mod supervisor;

use clap::Parser;
use std::process::ExitCode;

/// Runs a verified Lustre model on free-running controllers, identical to lockstep.
#[derive(Parser)]
#[command(name = "lockstep", version)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    exit::code(Cli::parse().command.run())
}
