use crate::arguments::DirArgs;
use anyhow::ensure;
use deploy::api::{self, Farewell, Moves};
use deploy::change::reaching;
use deploy::{Cluster, Form, moves};
use futures_util::future::join_all;
use net::{Client, Error, Reply};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};
use tokio::{sync::oneshot, task::JoinHandle};

const LIMIT: Duration = Duration::from_secs(3);
/// A host does not listen between two plans.
const SWITCH: Duration = Duration::from_secs(2);
const LONGEST: Duration = api::LINGER.saturating_add(LIMIT.saturating_mul(2));
/// Of the stream that holds a host, over the order that ends it.
const HEAD_START: Duration = Duration::from_secs(1);
/// Of the hosts that fail for one cause, so many get a line each.
const NAMED: usize = 3;
const POLL: Duration = Duration::from_millis(20);

/// End a run on all its hosts, and wait until it has ended. Nothing saved is lost.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  lockstep stop --dir run")]
pub struct Args {
    #[command(flatten)]
    run: DirArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    crate::areas::in_each(&args.run.dir, |_, dir| stop_area(dir))?;
    crate::areas::ensure_none_is_missed(&args.run.dir)
}

fn stop_area(dir: &std::path::Path) -> anyhow::Result<()> {
    let mut cluster = Cluster::open_for_zone(dir, |_| None)?;
    // The data among the bundles may be copies, and their hosts only out of reach.
    if cluster.bundles.is_some() {
        cluster = Cluster::open(&cluster.dir)?;
    }
    let cluster = await_restore(cluster)?;
    if cluster.is_stopped() {
        eprintln!("the run has already stopped");
        return Ok(());
    }
    let mut hosts = cluster.network.directory.all();
    let (mut asked, mut failures) = (Moves::new(), BTreeMap::new());
    let (mut retired, mut stopping, mut endings) = (BTreeSet::new(), Vec::new(), Vec::new());
    let runtime = net::runtime_for(hosts.len())?;
    // Each host names those that it knows, which the bundle may not.
    loop {
        let is_due = |(number, host): &(u32, net::Host)| match asked.get(number) {
            None => true,
            Some(earlier) => earlier != host && failures.contains_key(number),
        };
        let due = Moves::from_iter(hosts.clone().into_iter().filter(is_due));
        if due.is_empty() {
            break;
        }
        let client = Client::new(&reaching(&cluster.network, &due))?;
        let outcomes =
            runtime.block_on(join_all(due.keys().map(|&it| order(&cluster, &client, it))));
        for (&number, outcome) in due.keys().zip(outcomes) {
            failures.remove(&number);
            match outcome {
                Ok((farewell, ending)) => {
                    stopping.push((number, client.clone()));
                    endings.extend(ending);
                    moves::merge(&mut hosts, farewell.hosts);
                    retired.extend(farewell.retired);
                }
                Err(error) => failures.extend([(number, error)]),
            }
        }
        asked.extend(due);
    }
    runtime.spawn(hold_until_all_have_parted(endings));
    let ends = stopping.iter().map(async |(host, client)| {
        await_end(&cluster, client, *host).await.err().map(|error| (*host, error))
    });
    failures.extend(runtime.block_on(join_all(ends)).into_iter().flatten());
    failures
        .retain(|it, error| !(retired.contains(it) && matches!(error, Error::Unreachable { .. })));
    // Each may still run, so all are named. A site's hosts share a line.
    let mut by_cause = BTreeMap::<_, Vec<_>>::new();
    for (number, error) in &failures {
        let cause = if let Error::Unreachable { cause, .. } = error {
            cause.clone()
        } else {
            error.to_string()
        };
        by_cause.entry(cause).or_default().push((&*hosts[number].name, error));
    }
    for group in by_cause.into_values() {
        let (first, rest) = group.split_at(NAMED.min(group.len()));
        first.iter().for_each(|(name, error)| eprintln!("host {name}: {error}"));
        if !rest.is_empty() {
            eprintln!("the same for {}", Vec::from_iter(rest.iter().map(|it| it.0)).join(", "));
        }
    }
    let (failures, all) = (failures.len(), hosts.len());
    ensure!(failures == 0, "{failures} of {all} hosts did not confirm that they have stopped");
    Ok(())
}

/// A backup has no address to give an order to, until the `run` that holds it has planned.
fn await_restore(mut cluster: Cluster) -> Result<Cluster, deploy::Error> {
    let is_pending = |it: &Cluster| it.form == Form::Backup && !it.is_stopped();
    if is_pending(&cluster) {
        eprintln!("waiting for the command that holds this backup");
    }
    while is_pending(&cluster) {
        std::thread::sleep(POLL);
        if cluster.start_stamp().is_some() {
            cluster = Cluster::open(&cluster.dir)?;
        }
    }
    Ok(cluster)
}

type Ending = JoinHandle<Result<Reply, Error>>;

/// A host that is slow to answer gets its order meanwhile.
async fn open_ending(client: Client, host: u32) -> Ending {
    let (answer, answered) = oneshot::channel::<()>();
    let ending = tokio::spawn(async move {
        let _answer = answer;
        client.stream(api::supervisor(host), api::ENDING, HEAD_START + LIMIT).await
    });
    let _ = tokio::time::timeout(HEAD_START, answered).await;
    ending
}

/// Keeps each host up until the last has passed on its events, which it needs the others for.
async fn hold_until_all_have_parted(endings: Vec<Ending>) {
    let hold = async |ending: Ending| {
        let (mut reply, mut said) = (ending.await.ok()?.ok()?, Vec::new());
        while said != api::ENDING_LINES.concat().as_bytes() {
            said.extend(reply.chunk().await.ok()??);
        }
        Some(reply)
    };
    join_all(endings.into_iter().map(hold)).await;
}

/// Also gives a stream that keeps the host listening. Those that have yet to take their order may need to ask it
/// whether the bundle is revoked.
async fn order(
    cluster: &Cluster,
    client: &Client,
    host: u32,
) -> Result<(Farewell, Option<Ending>), Error> {
    let (local, began, to) = (cluster.manifest.local, Instant::now(), api::supervisor(host));
    let attempt = async || {
        let ending = if local { None } else { Some(open_ending(client.clone(), host).await) };
        Ok((client.post_json(to, api::STOP, &(), LIMIT).await?, ending))
    };
    while began.elapsed() < LONGEST {
        match attempt().await {
            Ok(answer) => return Ok(answer),
            _ if cluster.is_stopped() => return Ok(Default::default()),
            Err(error @ Error::Refused { status: 403, .. }) => return Err(error),
            // A local run that holds its directory and does not listen is starting or ending.
            Err(error) if !local && began.elapsed() > SWITCH => return Err(error),
            Err(_) => tokio::time::sleep(POLL).await,
        }
    }
    Err(Error::TimedOut)
}

/// A local run has ended when its directory is free; a host has when it no longer listens.
async fn await_end(cluster: &Cluster, client: &Client, host: u32) -> Result<(), Error> {
    let began = Instant::now();
    while began.elapsed() < LONGEST {
        match client.get(api::supervisor(host), api::MOVES, LIMIT).await {
            Err(_) if cluster.is_stopped() => return Ok(()),
            Err(Error::Unreachable { .. }) if !cluster.manifest.local => return Ok(()),
            _ => tokio::time::sleep(POLL.max(began.elapsed() / 8)).await,
        }
    }
    Err(Error::TimedOut)
}
