//! Starts each node when it is due, and keeps the files that nodes and drivers need.

use super::Host;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::signal::unix::Signal;

/// Between two looks at the files that a driver needs in order to join.
const ROUND: Duration = Duration::from_secs(2);

pub(crate) async fn keep_running(host: Arc<Host>, mut deaths: Signal) -> anyhow::Result<()> {
    let (mut round, mut is_round, mut was_lost) = (Instant::now() + ROUND, false, false);
    loop {
        let is_lost = host.memory().as_mut().is_some_and(|it| was_lost || it.has_lost_a_file());
        // Unless a node may have to start, whoever is deleting them gets a round to finish.
        was_lost = is_lost && is_round && (!was_lost || host.processes().is_halted());
        if is_lost && !was_lost {
            tracing::warn!("the ports were deleted; restarting every node on new ones");
            // Their drivers are about to leave them, which they would take for a failure.
            host.processes().signal_controllers(rustix::process::Signal::KILL);
            host.create_ports(None)?;
        }
        if is_round {
            round = Instant::now() + ROUND;
            if host.memory().is_some() {
                // On a full disk, the next round tries again.
                let _ = host.bundle.mend_field(host.catalogue().text()?);
                let _ = host.mend_hold();
            }
        }
        let next_due = host.processes().step(|fact| host.events.note(fact))?;
        let due = async {
            match next_due {
                // A timer would round each of a thousand starts up to a millisecond.
                Some(due) if due <= Instant::now() => tokio::task::yield_now().await,
                Some(due) => tokio::time::sleep_until(due.into()).await,
                None => std::future::pending().await,
            }
        };
        is_round = tokio::select! {
            () = due => false,
            () = host.due.notified() => false,
            _ = deaths.recv() => false,
            () = tokio::time::sleep_until(round.into()) => true,
        };
    }
}
