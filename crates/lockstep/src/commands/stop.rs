use crate::arguments::DirArgs;
use anyhow::ensure;
use deploy::Cluster;
use deploy::api::{self, Moves};
use futures_util::future::join_all;
use net::{Client, Error};
use std::time::{Duration, Instant};

const LIMIT: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(20);

/// End a run on all its hosts, and wait until it has ended. Nothing saved is lost.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  lockstep stop --dir run")]
pub struct Args {
    #[command(flatten)]
    run: DirArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let cluster = Cluster::open(&args.run.dir)?;
    if cluster.is_stopped() {
        eprintln!("the run has already stopped");
        return Ok(());
    }
    let (client, hosts) = (cluster.client()?, cluster.network.directory.all());
    let stops = hosts.keys().map(|&host| stop(&cluster, &client, host));
    let (mut failures, mut added) = (0, Moves::new());
    let outcomes = net::runtime_for(hosts.len())?.block_on(async {
        if !cluster.manifest.local {
            tokio::spawn(hold_until_all_have_parted(
                client.clone(),
                hosts.keys().copied().collect(),
            ));
        }
        join_all(stops).await
    });
    for (host, outcome) in hosts.values().zip(outcomes) {
        match outcome {
            Ok(coming) => added.extend(coming.into_iter().filter(|it| !hosts.contains_key(&it.0))),
            Err(error) => {
                eprintln!("host {}: {error}", host.name);
                failures += 1;
            }
        }
    }
    for host in added.values() {
        eprintln!(
            "host {}: a change is adding it, so it may run on; once that has ended, give `stop` the client bundle that it wrote",
            host.name
        );
    }
    failures += added.len();
    ensure!(
        failures == 0,
        "{failures} of {} hosts did not confirm that they have stopped",
        hosts.len() + added.len()
    );
    Ok(())
}

/// Keeps each host up until the last has passed on its events, which it needs the others for.
async fn hold_until_all_have_parted(client: Client, hosts: Vec<u32>) {
    let hold = async |host| {
        let mut reply = client.stream(api::supervisor(host), api::ENDING, LIMIT).await.ok()?;
        let mut said = Vec::new();
        while said != api::ENDING_LINES.concat().as_bytes() {
            said.extend(reply.chunk().await.ok()??);
        }
        Some(reply)
    };
    join_all(hosts.into_iter().map(hold)).await;
}

/// A local run has ended when its directory is free; a host has when it took the order and no
/// longer listens. Gives the hosts of any change that it knew to be under way.
async fn stop(cluster: &Cluster, client: &Client, host: u32) -> Result<Moves, Error> {
    let mut coming = Moves::new();
    let (local, began, mut accepted) = (cluster.manifest.local, Instant::now(), false);
    while began.elapsed() < api::LINGER + 2 * LIMIT {
        let answer = match accepted {
            false => client.post(api::supervisor(host), api::STOP, "", LIMIT).await,
            true => client.get(api::supervisor(host), api::MOVES, LIMIT).await,
        };
        match answer {
            Ok(_) if accepted => {}
            // An earlier release answers with nothing.
            Ok(body) => {
                (accepted, coming) = (true, serde_json::from_slice(&body).unwrap_or_default())
            }
            _ if cluster.is_stopped() => return Ok(coming),
            Err(Error::Unreachable { .. }) if accepted && !local => return Ok(coming),
            // A local run that holds its directory and does not listen is starting or ending.
            Err(error) if !accepted && !local => return Err(error),
            Err(_) => {}
        }
        tokio::time::sleep(POLL).await;
    }
    Err(Error::TimedOut)
}
