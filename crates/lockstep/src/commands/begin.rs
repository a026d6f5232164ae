use std::path::{Path, PathBuf};

/// Let a new deployment begin at tick 0, once all its hosts are up for the first time.
///
/// Without it, hosts with empty disks save nothing, so a deployment whose machines were wiped never
/// begins again. It works once for a deployment, and repeating it does no harm.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  lockstep begin --bundles bundles")]
pub struct Args {
    /// The directory that `bundle` wrote.
    #[arg(long, value_name = "DIR")]
    bundles: PathBuf,
    /// The directory is a copy, and the deployment has never begun from another.
    #[arg(long)]
    moved: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    crate::areas::in_each(&args.bundles, |name, bundles| begin(name, bundles, args.moved))
}

fn begin(name: &str, bundles: &Path, has_moved: bool) -> anyhow::Result<()> {
    let runtime = net::runtime()?;
    let before = runtime.block_on(provision::begin(bundles, has_moved, |late| eprintln!("{late}")));
    // A name look-up that hangs must not hold up the end.
    runtime.shutdown_background();
    match before? {
        true => eprintln!("{name} has begun before, and never begins again"),
        false => eprintln!("{name} has begun"),
    }
    Ok(())
}
