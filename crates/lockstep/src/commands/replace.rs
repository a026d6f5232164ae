use provision::{OldMachine, Parting};
use std::io::{self, Write};
use std::path::PathBuf;

/// Write a bundle for a blank machine that takes a dead host's place.
///
/// The old machine's key is revoked for good: at once, or if it still answers, when the new one starts.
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
    /// Revoke the old key at once, even if its machine still answers. It exits 1 unless all other hosts with recorders have been told.
    #[arg(long)]
    now: bool,
    /// Say that the old machine's data is lost, or has been moved to the new one.
    #[arg(long)]
    wiped: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let old = OldMachine { is_wiped: args.wiped, is_distrusted: args.now };
    let (written, revocation) =
        provision::replace(&args.bundles, &args.host, args.address, args.base_port, old)?;
    writeln!(io::stdout(), "{written}")?;
    if let Parting::Barred(why) = &revocation.parting {
        eprintln!("{why}; the new machine's recorder will wait for a `replace` with --wiped");
    }
    match net::runtime_for(revocation.hosts())?.block_on(revocation.carry_out())? {
        None => eprintln!("the old machine still answers, so it runs on until the new one starts"),
        Some(untold) if untold.hosts.is_empty() => eprintln!("the old key is revoked"),
        Some(untold) if !untold.keepers.is_empty() => {
            let doubt = format!(
                "the old key is not surely revoked, since these hosts with recorders could not be told: {}. Keep the old machine off the network until they run beside the new one",
                untold.keepers.join(", ")
            );
            anyhow::ensure!(!args.now, "the new bundle is written, but {doubt}");
            eprintln!("{doubt}");
        }
        Some(untold) => eprintln!(
            "the old key is revoked; {} will hear of it from other hosts",
            untold.hosts.join(", ")
        ),
    }
    Ok(())
}
