//! Ends a recorder that listens and never answers, as one damaged bit can bring about. Its peers cannot start without it.
//!
//! A recorder that is paused or waits for its disk is left alone. So are all, while this host cannot reach itself.

use super::Host;
use deploy::api;
use deploy::share::Job;
use recorder::api::{FOR_HOSTS, PACKED_STATUS};
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

const PAUSE: Duration = Duration::from_secs(1);
const LIMIT: Duration = Duration::from_secs(4);
/// So many questions in a row must go unanswered.
const QUESTIONS: u32 = 4;

pub async fn keep_watching(host: Arc<Host>) -> anyhow::Result<()> {
    let (client, path) =
        (net::Client::new(&host.bundle.network)?, format!("{FOR_HOSTS}{PACKED_STATUS}"));
    let mut unanswered = HashMap::<u32, u32>::new();
    loop {
        tokio::time::sleep(if unanswered.is_empty() { LIMIT } else { PAUSE }).await;
        let before = std::mem::take(&mut unanswered);
        for member in &host.bundle.share.members {
            let Job::Recorder { zone, seat, zones, .. } = &member.job else { continue };
            let Some(index) = host.processes().find(&member.node.name) else { continue };
            let Some(pid) = host.processes().pid(index) else { continue };
            let recorder = zones[zone][usize::from(*seat)];
            let is_mute =
                matches!(client.get(recorder, &path, LIMIT).await, Err(net::Error::TimedOut))
                    && !is_held_up(pid)
                    && matches!(
                        client.get(api::supervisor(recorder.host), api::MOVES, PAUSE).await,
                        Ok(_) | Err(net::Error::Refused { .. })
                    );
            let mut processes = host.processes();
            if is_mute && processes.pid(index) == Some(pid) {
                let count = before.get(&pid).map_or(1, |it| it + 1);
                unanswered.insert(pid, count);
                if count >= QUESTIONS {
                    processes.end_wedged(index);
                }
            }
        }
    }
}

/// Whether any thread of a process is stopped, or waits for a disk.
fn is_held_up(pid: u32) -> bool {
    let Ok(threads) = std::fs::read_dir(format!("/proc/{pid}/task")) else { return true };
    let mut states =
        threads.flatten().flat_map(|it| std::fs::read_to_string(it.path().join("stat")));
    states.any(|it| it.rsplit_once(") ").is_some_and(|it| it.1.starts_with(['T', 't', 'D'])))
}
