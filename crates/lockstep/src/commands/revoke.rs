use net::Badge;
use provision::operators::Registry;
use std::path::PathBuf;

/// Revoke an operator's bundle on all hosts, also on those that are down.
///
/// `client` and `reader` can be revoked too. They then get new keys where they are, and all copies stop working.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  lockstep revoke north-desk --bundles bundles")]
pub struct Args {
    /// A name that `operators` lists.
    name: String,
    /// The directory that `bundle` wrote.
    #[arg(long, value_name = "DIR")]
    bundles: PathBuf,
    /// Revoke a name that was issued from another copy of that directory.
    #[arg(long)]
    unlisted: bool,
}

pub fn run(Args { name, bundles, unlisted }: Args) -> anyhow::Result<()> {
    let untold = Registry::open(&bundles)?.revoke(&name, unlisted)?;
    if [Badge::CLIENT, Badge::READER].contains(&&*name) {
        eprintln!("{} has new keys; copy it to all who need it", bundles.join(&name).display());
    }
    let hosts = untold.hosts.join(", ");
    anyhow::ensure!(
        !untold.are_too_many,
        "{name} is not surely revoked, since two hosts with recorders of one zone could not be told. Give the command again once more of these answer: {hosts}"
    );
    anyhow::ensure!(
        untold.keepers.is_empty(),
        "{name} is not surely revoked. No host takes its commands now, but one lost or old disk could undo that until all hosts with recorders have been told. Give the command again once these answer, or have been replaced: {}",
        untold.keepers.join(", ")
    );
    match &*hosts {
        "" => eprintln!("{name} is revoked on every host"),
        _ => eprintln!(
            "{name} is revoked; {hosts} will hear of it from other hosts, and take no command of it meanwhile"
        ),
    }
    Ok(())
}
