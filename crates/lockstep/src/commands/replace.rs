use deploy::bundles;
use std::io::{self, Write};
use std::path::PathBuf;

/// Write a bundle for a blank machine that takes a dead host's place.
///
/// Once the new machine runs it, the old one is fenced off for good.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  lockstep replace north --bundles bundles --address 10.0.0.9")]
pub struct Args {
    /// The host's name in the deployment file.
    host: String,
    /// The directory that `bundle` wrote.
    #[arg(long, value_name = "DIR")]
    bundles: PathBuf,
    /// The new machine's IP address or DNS name [default: the old one's].
    #[arg(long)]
    address: Option<String>,
    /// The first of the new machine's ports [default: the old one's].
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let written = bundles::replace(&args.bundles, &args.host, args.address, args.base_port)?;
    Ok(writeln!(io::stdout(), "{written}")?)
}
