//! The `lockstep` command. Results go to stdout, messages and progress to stderr.

include!("../../../gap/mark.rs"); // TRACE
mod areas;
mod arguments;
mod commands;
mod cursor_file;
mod declarations;
mod exit;
mod handover;
mod launch;
mod links;
mod migration;
mod notice;
mod operator;
mod progress;
mod protection;
mod reading;
mod rehearsal;
mod remote_io;
mod renames;
mod takeover;
mod verdicts;
mod window;

/// What `lockstep-chaos` reads and plans a model with.
pub use {
    arguments::{ModelArgs, PlacementArgs, ReadingArgs, TimingArgs, within},
    commands::plan::{options as plan_options, place, plan},
    declarations::planned_ms,
    exit::{BadInput, code as exit_code},
    notice::subscribe as show_notices,
};

use clap::Parser;
use commands::Command::{Backup, Export, Field, Host, Modbus, Node, Replay, Run, Verify};
use std::process::ExitCode;
use std::time::Duration;

/// Runs a verified Lustre model on free-running controllers, identical to lockstep.
#[derive(Parser)]
#[command(name = "lockstep", version)]
#[command(after_help = "Examples:
  lockstep demo --keep-running
  lockstep run model.lus --controllers 12 --inputs inputs.csv --dir run
  lockstep status --dir run
  lockstep why --dir run aspect_17

`lockstep COMMAND --help` has each command's options and examples.")]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

pub fn main() -> ExitCode {
    let Cli { command } = Cli::parse();
    // There are hundreds of nodes, and each says nothing until it ends.
    if !matches!(command, Node(_)) {
        notice::subscribe();
    }
    if matches!(command, Export(_) | Verify(_) | Replay(_) | Backup(_))
        && supervisor::memory::has_any_host()
        && let Err(error) = cells::ration::limit_cpu()
    {
        tracing::warn!("warning: this may slow the controllers on this machine: {error}");
    }
    // These are started again, or catch the signals that would end them.
    let is_service = matches!(command, Node(_) | Run(_) | Host(_) | Field(_) | Modbus(_));
    exit::code(command.run(), if is_service { notice::PATIENCE } else { Duration::MAX })
}
