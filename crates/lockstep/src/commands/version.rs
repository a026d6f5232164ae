use deploy::upgrade::Build;
use std::io::{self, Write};

/// Print this binary's version, with the checksum of its build, and the protocol that it speaks.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  lockstep version")]
pub struct Args {
    /// Print them as JSON.
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let build = Build::running();
    let text = if args.json { serde_json::to_string(build)? } else { build.to_string() };
    Ok(writeln!(io::stdout(), "{text}")?)
}
