//! `demo --standby`: a whole segment dies in mid-run, and stays dead.

use anyhow::Result;
use deploy::Cluster;
use deploy::api::{self, Action, NodeStatus, Order};
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

const SEGMENT: u32 = 0;
const POLL: Duration = Duration::from_millis(200);
/// How many ticks after the death are judged.
const AFTERMATH: u64 = 100;

/// Strikes once every stream has saved `at` ticks. Returns a line for the report.
pub fn strike(dir: &Path, at: u64) -> Result<String> {
    let cluster = loop {
        match Cluster::open(dir) {
            Err(deploy::Error::NoRun(_)) => sleep(POLL),
            opened => break opened?,
        }
    };
    let gaps_until = |from: u64, ticks: u64| loop {
        match client::gaps(&cluster, from) {
            Ok(gaps) if gaps.saved >= from + ticks => return Ok(gaps),
            _ if cluster.is_stopped() => anyhow::bail!("the run was too short to lose a segment"),
            _ => sleep(POLL),
        }
    };
    let from = gaps_until(at, 0)?.saved - 1;

    let nodes = cluster.manifest.nodes.iter().filter(|node| node.segment == SEGMENT);
    // The medium is listed last. It goes first, so that the others all fall silent at once.
    let order = Order {
        action: Action::Hold,
        nodes: nodes.rev().map(|it| it.name.clone()).collect(),
        alias: None,
    };
    let client = cluster.client()?;
    let killed = client.post_json(api::supervisor(0), api::ORDER, &order, 2 * api::ORDER_LIMIT);
    let killed: Vec<NodeStatus> = net::runtime()?.block_on(killed)?;
    tracing::info!("killed all {} nodes of segment {SEGMENT}, which stay dead", killed.len());

    let gaps = gaps_until(from, AFTERMATH)?;
    let stream = &cluster.manifest.streams[gaps.stream as usize].column.name;
    Ok(format!("longest gap:  {} ms, in {stream}, as a segment died", gaps.longest.as_millis()))
}
