use clap::CommandFactory;
use clap_complete::Shell;
use std::io::{self, Write};

/// Print a script that completes commands and options in a shell.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  source <(lockstep completions bash)
  lockstep completions fish > ~/.config/fish/completions/lockstep.fish")]
pub struct Args {
    shell: Shell,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    // The generator would offer hidden commands too, and panics if its output is closed.
    let all = crate::Cli::command();
    let shown = all.get_subcommands().filter(|command| !command.is_hide_set()).cloned();
    let mut command =
        clap::Command::new("lockstep").version(env!("CARGO_PKG_VERSION")).subcommands(shown);
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut command, "lockstep", &mut script);
    Ok(io::stdout().write_all(&script)?)
}
