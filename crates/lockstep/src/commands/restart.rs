use crate::arguments::DirArgs;
use anyhow::{Context, bail};
use deploy::Cluster;
use deploy::api::Action;

/// End a node if it is running, and start it.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  lockstep restart --dir run c017")]
pub struct Args {
    #[command(flatten)]
    run: DirArgs,
    /// A name that `status --json` lists.
    node: String,
}

pub fn run(Args { run, node: name }: Args) -> anyhow::Result<()> {
    let mut cluster = Cluster::open_for_zone(&run.dir, |manifest| {
        manifest.nodes.iter().find(|node| node.name == name)?.zone
    })?;
    let runtime = net::runtime()?;
    let mut outcome = runtime.block_on(cluster.order(Action::Restart, &name));
    if let Err(deploy::Error::Net(net::Error::Unreachable { .. })) = outcome
        && !cluster.manifest.local
    {
        // The order was never sent. Its host may have moved, and the others have been too slow to say so.
        deploy::moves::follow(&mut cluster, deploy::moves::Whom::All)?;
        outcome = runtime.block_on(cluster.order(Action::Restart, &name));
    }
    let status = match outcome {
        Err(deploy::Error::Net(_) | deploy::Error::Stopped) if cluster.is_stopped() => {
            bail!(deploy::Error::Stopped)
        }
        outcome => outcome.with_context(|| format!("cannot restart {name}"))?,
    };
    let pid =
        status.pid.with_context(|| format!("{name} {}", status.last_exit.unwrap_or_default()))?;
    eprintln!("{name} is running as process {pid}");
    Ok(())
}
