//! Ends a recorder whose loop goes round but whose server gives no answer, as one damaged bit can bring about. Its peers
//! cannot start without it. [`crate::watchdog`] ends one whose loop has stopped.
//!
//! A recorder that is paused or waits for its disk is left alone. So are all, while this host cannot reach itself.

use super::Host;
use crate::watchdog::is_held_up;
use deploy::api;
use deploy::share::Job;
use recorder::api::{FOR_HOSTS, PACKED_STATUS, Status};
use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

const PAUSE: Duration = Duration::from_secs(1);
const LIMIT: Duration = Duration::from_secs(4);
/// For so long, and so many times in a row, its questions must fail.
const PATIENCE: Duration = Duration::from_secs(15);
const QUESTIONS: u32 = 4;

/// Whether only the recorder can be to blame. It listens before its first pulse, so one that `has_beaten` should.
fn is_its_fault(error: &net::Error, has_beaten: bool) -> bool {
    const CROWDED: u16 = 429;
    const HOST_IS_GONE: u16 = 410;
    match error {
        net::Error::Unreachable { .. } => has_beaten && !error.is_of_addressing(),
        net::Error::Refused { status: CROWDED | HOST_IS_GONE, .. } => false,
        _ => true,
    }
}

pub async fn keep_watching(host: Arc<Host>) -> anyhow::Result<()> {
    let (client, path) =
        (net::Client::for_polls(&host.bundle.network)?, format!("{FOR_HOSTS}{PACKED_STATUS}"));
    let mut failures = HashMap::<u32, (Instant, u32)>::new();
    let mut pulses = HashMap::<usize, (u32, Option<u64>)>::new();
    loop {
        tokio::time::sleep(if failures.is_empty() { LIMIT } else { PAUSE }).await;
        let before = std::mem::take(&mut failures);
        for member in &host.bundle.share.members {
            let Job::Recorder { zone, seat, zones, .. } = &member.job else { continue };
            let Some(index) = host.processes().find(&member.node.name) else { continue };
            let Some(pid) = host.processes().pid(index) else { continue };
            let pulse =
                host.instruments().pulses().find(|it| it.0 == member.node.name).map(|it| it.1);
            let has_beaten =
                pulses.insert(index, (pid, pulse)).is_some_and(|it| it.0 == pid && it.1 != pulse);
            let (recorder, asked) = (zones[zone][usize::from(*seat)], Instant::now());
            let answer = client.get_packed::<Status>(recorder, &path, LIMIT).await;
            let is_mute = answer.is_err_and(|it| is_its_fault(&it, has_beaten))
                && !is_held_up(pid, has_beaten)
                && matches!(
                    client.get(api::supervisor(recorder.host), api::MOVES, PAUSE).await,
                    Ok(_) | Err(net::Error::Refused { .. })
                );
            let mut processes = host.processes();
            if is_mute && processes.pid(index) == Some(pid) {
                let (since, count) = before.get(&pid).map_or((asked, 1), |it| (it.0, it.1 + 1));
                failures.insert(pid, (since, count));
                if count >= QUESTIONS && since.elapsed() >= PATIENCE {
                    processes.end_wedged(index);
                }
            }
        }
    }
}
