use crate::arguments::DirArgs;
use crate::survey::{self, Saved};
use deploy::api::NodeStatus;
use deploy::{Cluster, Role};
use serde::Serialize;
use std::collections::HashMap;
use std::io::{self, BufWriter, Write};

/// How many nodes or streams the text lists under one heading.
const LISTED: usize = 10;

/// Show which nodes are up, and how far each stream is saved.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  lockstep status --dir run --json")]
pub struct Args {
    #[command(flatten)]
    run: DirArgs,
    /// Print every host, node and stream as JSON.
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Report {
    /// Whether any host answers.
    running: bool,
    hosts: Vec<HostReport>,
    nodes: Vec<NodeReport>,
    streams: Vec<StreamReport>,
}

#[derive(Serialize)]
struct HostReport {
    #[serde(flatten)]
    host: net::Host,
    /// The supervisor's.
    pid: Option<u32>,
    /// Why it does not answer. Its nodes then count as down.
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<String>,
}

#[derive(Serialize)]
struct NodeReport {
    #[serde(flatten)]
    status: NodeStatus,
    host: String,
    segment: u32,
    /// Why a recorder does not serve yet.
    #[serde(skip_serializing_if = "Option::is_none")]
    starting: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    disk: Option<recorder::api::Disk>,
}

#[derive(Serialize)]
struct StreamReport {
    name: String,
    saved: Option<u64>,
    /// Why it has ended for good.
    #[serde(skip_serializing_if = "Option::is_none")]
    stopped: Option<String>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let report = Report::gather(&Cluster::open(&args.run.dir)?)?;
    let mut out = BufWriter::new(io::stdout().lock());
    if args.json {
        writeln!(out, "{}", serde_json::to_string(&report)?)?;
    } else {
        report.write(&mut out)?;
    }
    Ok(out.flush()?)
}

impl Report {
    fn gather(cluster: &Cluster) -> anyhow::Result<Self> {
        let (manifest, client) = (&cluster.manifest, cluster.client()?);
        let runtime = net::runtime()?;
        let (answers, saved) = if cluster.is_stopped() {
            (vec![Err("the run has stopped".to_owned())], Saved::read(cluster))
        } else {
            let (hosts, saved) = runtime.block_on(async {
                tokio::join!(survey::hosts(&client, manifest), Saved::ask(&client, manifest))
            });
            (
                hosts.into_iter().map(|answer| answer.map_err(|error| error.to_string())).collect(),
                saved,
            )
        };
        // A name look-up that hangs must not hold up the answer.
        runtime.shutdown_background();

        let (mut hosts, mut up) = (Vec::new(), HashMap::new());
        for (host, answer) in cluster.network.directory.all().into_values().zip(answers) {
            let pid = answer.as_ref().ok().map(|status| status.pid);
            let error = answer
                .map(|status| {
                    up.extend(status.nodes.into_iter().map(|node| (node.name.clone(), node)))
                })
                .err();
            hosts.push(HostReport { host, pid, error });
        }
        let starting: HashMap<_, _> = saved.starting(manifest).collect();
        let disks: HashMap<_, _> = saved
            .recorders
            .iter()
            .map(|it| (survey::recorder_name(manifest, it), it.disk))
            .collect();
        let nodes = manifest.nodes.iter().map(|node| NodeReport {
            status: up
                .remove(&node.name)
                .unwrap_or_else(|| NodeStatus::down(node, cluster.data_dir(node))),
            host: hosts[node.host as usize].host.name.clone(),
            segment: node.segment,
            starting: starting.get(node.name.as_str()).map(|&why| why.into()),
            disk: disks.get(node.name.as_str()).copied(),
        });
        let streams =
            manifest.streams.iter().zip(&saved.streams).map(|(stream, progress)| StreamReport {
                name: stream.column.name.clone(),
                saved: progress.and_then(|progress| progress.next),
                stopped: progress
                    .and_then(|progress| progress.stop)
                    .map(|stop| client::describe_stop(manifest, stop)),
            });
        let running = hosts.iter().any(|host| host.pid.is_some());
        Ok(Self { running, nodes: nodes.collect(), streams: streams.collect(), hosts })
    }

    fn write(&self, out: &mut impl Write) -> io::Result<()> {
        for role in Role::ALL {
            let nodes = self.nodes.iter().filter(|node| node.status.role == role);
            let up = nodes.clone().filter(|node| node.status.pid.is_some()).count();
            writeln!(out, "{:<12} {up} of {} up", role.plural(), nodes.count())?;
        }
        let saved = self.streams.iter().filter_map(|stream| Some((stream.saved?, &stream.name)));
        if let (Some((least, last)), Some((most, _))) = (saved.clone().min(), saved.clone().max()) {
            let range = if least == most {
                least.to_string()
            } else {
                format!("{least} ({last}) to {most}")
            };
            writeln!(out, "{:<12} {} with {range} ticks saved", "streams", saved.clone().count())?;
        }
        if let unknown @ 1.. = self.streams.len() - saved.count() {
            writeln!(out, "{:<12} {unknown} that no recorder can vouch for now", "streams")?;
        }

        let silent = self
            .hosts
            .iter()
            .filter_map(|it| Some(format!("host {}: {}", it.host.name, it.error.as_ref()?)));
        list(out, silent)?;
        let answers = |node: &&NodeReport| {
            self.hosts.iter().any(|it| it.host.name == node.host && it.pid.is_some())
        };
        list(
            out,
            self.nodes
                .iter()
                .filter(answers)
                .filter_map(|node| Some(format!("{} {}", node.status.name, node.trouble()?))),
        )?;
        list(
            out,
            self.streams
                .iter()
                .filter_map(|it| Some(format!("{} has ended: {}", it.name, it.stopped.as_ref()?))),
        )
    }
}

impl NodeReport {
    fn trouble(&self) -> Option<String> {
        let NodeStatus { pid, paused, cut, last_exit, .. } = &self.status;
        match (pid, last_exit, &self.starting) {
            (None, Some(how), _) => Some(format!("is down: it {how}")),
            (None, None, _) => Some("has not started".into()),
            _ if *paused => Some("is paused".into()),
            _ if *cut => Some("is cut off".into()),
            (_, _, Some(why)) => Some(format!("is starting: {why}")),
            _ => self
                .disk
                .filter(|disk| disk.low)
                .map(|disk| format!("has only {} MiB of disk left", disk.free_bytes >> 20)),
        }
    }
}

fn list(out: &mut impl Write, mut lines: impl Iterator<Item = String>) -> io::Result<()> {
    lines.by_ref().take(LISTED).try_for_each(|line| writeln!(out, "{line}"))?;
    match lines.count() {
        0 => Ok(()),
        more => writeln!(out, "and {more} more"),
    }
}
