//! Reads what the saved history says of commands and outages, with a limit on each step.

use client::{Archive, CommandLog, Latched, Lulls};
use deploy::Cluster;
use std::sync::mpsc;
use std::time::Duration;

/// The events are wanted most while recorders are down, so they wait no longer than this for any step of the reading.
const LIMIT: Duration = Duration::from_secs(3);
/// The same for disks, which another command may have for a while.
const DISK_LIMIT: Duration = Duration::from_secs(150);

#[derive(Default)]
pub(super) struct Saved {
    pub commands: Vec<Latched>,
    pub lulls: Lulls,
    /// Why that may not be all.
    pub failure: Option<String>,
}

enum Step {
    Commands(Vec<Latched>),
    Lulls(Lulls),
    Done(Option<String>),
}

/// From a time on.
pub(super) fn read(cluster: &Cluster, from_ms: u64) -> Saved {
    let limit = if cluster.is_stopped() { DISK_LIMIT } else { LIMIT };
    let ((sender, steps), cluster) = (mpsc::channel(), cluster.clone());
    std::thread::spawn(move || {
        let give = |more| drop(sender.send(Step::Commands(more)));
        let rests = cluster.has_logs().then(|| Archive::new(&cluster).rests(|_| true)).transpose();
        let read = rests.map(Option::unwrap_or_default).and_then(|rests| {
            let lulls = Lulls::since(&cluster, &rests, from_ms, || give(Vec::new()));
            drop(sender.send(Step::Lulls(lulls)));
            CommandLog::new(&cluster).since(&rests, from_ms, give)
        });
        drop(sender.send(Step::Done(read.err().map(|it| it.to_string()))))
    });
    let mut saved = Saved::default();
    let failure = loop {
        match steps.recv_timeout(limit) {
            Ok(Step::Commands(more)) => saved.commands.extend(more),
            Ok(Step::Lulls(lulls)) => saved.lulls = lulls,
            Ok(Step::Done(failure)) => break failure,
            Err(_) => break Some("the recorders do not answer".into()),
        }
    };
    Saved { failure: failure.or(saved.lulls.failure.take()), ..saved }
}
