use crate::arguments::DirArgs;
use crate::exit::refuse;
use anyhow::{Context, ensure};
use deploy::Cluster;
use deploy::api::{self, Action, NodeStatus, Order};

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
    let cluster = Cluster::open(&run.dir)?;
    let nodes = &cluster.manifest.nodes;
    let Some(node) = nodes.iter().find(|node| node.name == name) else {
        refuse!(
            "there is no node `{name}`{}",
            trace::Hint::new(&name, nodes.iter().map(|node| node.name.as_str()))
        );
    };
    ensure!(!cluster.is_stopped(), "the run has stopped; `lockstep run` resumes it");
    let (client, order) =
        (cluster.client()?, Order { action: Action::Restart, nodes: vec![name.clone()] });
    let reply = client.post_json::<Vec<NodeStatus>>(
        api::supervisor(node.host),
        api::ORDER,
        &order,
        2 * api::ORDER_LIMIT,
    );
    for status in
        net::runtime()?.block_on(reply).with_context(|| format!("cannot restart {name}"))?
    {
        let pid = status
            .pid
            .with_context(|| format!("{name} {}", status.last_exit.unwrap_or_default()))?;
        eprintln!("{name} is running as process {pid}");
    }
    Ok(())
}
