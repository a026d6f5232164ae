//! Keeps the hosts' proven addresses in step with their names, and tells why a neighbour has no usable address.

use super::Host;
use futures_util::future::join_all;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

const INTERVAL: Duration = Duration::from_secs(1);
/// A neighbour that is heard has not moved. Other hosts may not be called before a change or an era needs them, so
/// after the first round they take turns, one in a round at most.
const ROUNDS_FOR_OTHERS: usize = 30;

/// By neighbour: why the last greeting failed, if a name or a route on this host is the cause.
#[derive(Default)]
pub struct Unreached(Mutex<BTreeMap<u32, String>>);

impl Unreached {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<u32, String>> {
        net::lock(&self.0)
    }

    pub fn texts(&self) -> Vec<String> {
        self.lock().values().cloned().collect()
    }
}

pub fn note_greeting(host: &Host, neighbour: u32, error: Option<&net::Error>) {
    let (mut all, known) =
        (host.unreached.lock(), host.bundle.network.directory.hosts.get(&neighbour));
    let earlier = all.remove(&neighbour);
    if let Some((known, error)) = known.zip(error.filter(|it| it.is_of_addressing())) {
        let text = format!("cannot reach host {}: {error}", known.name);
        if earlier.as_ref() != Some(&text) {
            tracing::warn!("this host {text}");
        }
        all.insert(neighbour, text);
    }
}

pub async fn keep_following_names(host: Arc<Host>) -> anyhow::Result<()> {
    let (client, directory) = (&host.driver.client, &host.bundle.network.directory);
    let rounds = directory.hosts.len().max(ROUNDS_FOR_OTHERS);
    for round in 0.. {
        let silent = host.events.silent_neighbours();
        let due = directory.hosts.iter().zip(0..).filter(|((_, it), turn)| {
            round == 0 || round % rounds == *turn || silent.contains(&it.name)
        });
        let follow =
            async |((&number, _), _)| client.follow_name(number, &directory.find(number)?).await;
        join_all(Vec::from_iter(due).into_iter().map(follow)).await;
        tokio::time::sleep(INTERVAL).await;
    }
    Ok(())
}
