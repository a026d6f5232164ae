//! Reads the commands in the saved history, where the hosts' notes may lack some.

use super::sets;
use client::{Archive, CommandLog, Latched};
use deploy::events::{Gathered, Observation};
use deploy::{Cluster, periods::Period};
use std::collections::BTreeSet;
use std::sync::mpsc;
use std::time::Duration;

/// The events are wanted most while recorders are down, so they wait no longer than this for any step of the reading.
const LIMIT: Duration = Duration::from_secs(3);
/// The same for disks, which another command may have for a while.
const DISK_LIMIT: Duration = Duration::from_secs(150);

#[derive(Default)]
pub(super) struct Saved {
    pub commands: Vec<Latched>,
    /// Why that may not be all.
    pub failure: Option<String>,
}

pub(super) fn is_needed(
    cluster: &Cluster,
    gathered: &Gathered,
    all: &BTreeSet<Observation>,
) -> bool {
    let took_sets = |it: &Period| match (&it.safety, &it.columns) {
        (Some(safety), Some(columns)) => safety.takes_sets(columns),
        (_, columns) => columns.is_some(),
    };
    // If no host answers, neither does a recorder.
    let is_in_reach = gathered.lacking.len() < cluster.network.directory.hosts.len();
    let may_lack = || !gathered.lacking.is_empty() || sets::may_be_unnoted(all, &gathered.running);
    (cluster.is_stopped() || is_in_reach && may_lack()) && cluster.periods().iter().any(took_sets)
}

/// From a time on.
pub(super) fn read(cluster: &Cluster, from_ms: u64) -> Saved {
    let limit = if cluster.is_stopped() { DISK_LIMIT } else { LIMIT };
    let ((sender, steps), cluster) = (mpsc::channel(), cluster.clone());
    std::thread::spawn(move || {
        let give = |more| drop(sender.send(Ok(more)));
        let rests = cluster.has_logs().then(|| Archive::new(&cluster).rests(|_| true)).transpose();
        let read = |rests: Option<Vec<_>>| {
            CommandLog::new(&cluster).since(&rests.unwrap_or_default(), from_ms, give)
        };
        rests.and_then(read).or_else(|error| sender.send(Err(error.to_string())))
    });
    let mut commands = Vec::new();
    let failure = loop {
        match steps.recv_timeout(limit) {
            Ok(Ok(more)) => commands.extend(more),
            Ok(Err(failure)) => break Some(failure),
            Err(mpsc::RecvTimeoutError::Disconnected) => break None,
            Err(mpsc::RecvTimeoutError::Timeout) => {
                break Some("the recorders do not answer".into());
            }
        }
    };
    Saved { commands, failure }
}
