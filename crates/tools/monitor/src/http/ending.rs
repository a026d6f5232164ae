//! Tells a run that was stopped from one that has fallen silent, by its supervisors' last word.

use super::site::PERIOD;
use client::ending::{Farewells, Word};
use deploy::{Cluster, api};
use net::lock;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

const RECONNECT: Duration = Duration::from_millis(500);
/// If a page is open, a supervisor is kept from ending for this long, so that the page is told, and until a
/// survey has its last events, but for [`LAST_EVENTS`] at most.
const FAREWELL: Duration = Duration::from_millis(1000);
const LAST_EVENTS: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Ending {
    state: Arc<Mutex<State>>,
    listeners: Mutex<JoinSet<()>>,
}

#[derive(Default)]
struct State {
    hosts: Farewells,
    page_seen: Option<Instant>,
    /// By host: when the last survey began that it has answered.
    surveyed: BTreeMap<u32, Instant>,
}

impl Ending {
    /// Keeps an idle connection to each host. Those of one zone's recorders say whether the run is over.
    pub fn follow(&self, cluster: &Cluster, client: &net::Client) {
        let zones = (0..cluster.manifest.zones.len() as u32).take(1);
        let state = &mut *lock(&self.state);
        let all = cluster.network.directory.hosts.keys().copied();
        state.hosts = Farewells::new(&cluster.manifest, zones).including(all);
        for host in state.hosts.hosts() {
            lock(&self.listeners).spawn(listen(client.clone(), host, self.state.clone()));
        }
    }

    pub fn abandon(&self) {
        lock(&self.listeners).abort_all();
    }

    /// After a survey that `began` then. `answering` has every host that does, since `stop` may have missed
    /// those of other zones.
    pub fn has_come(&self, began: Instant, answering: &[u32]) -> bool {
        let State { hosts, surveyed, .. } = &mut *lock(&self.state);
        surveyed.extend(answering.iter().map(|&host| (host, began)));
        hosts.is_over() && answering.iter().all(|&host| hosts.has_ended(host))
    }

    pub fn note_page(&self) {
        lock(&self.state).page_seen = Some(Instant::now());
    }
}

async fn listen(client: net::Client, host: u32, state: Arc<Mutex<State>>) {
    let hear = |word| lock(&state).hosts.hear(host, word);
    loop {
        if let Ok(mut reply) = client.stream(api::supervisor(host), api::ENDING, FAREWELL).await {
            // A supervisor that is ending says so at once.
            let word = match timeout(PERIOD, reply.chunk()).await {
                Ok(word) => word,
                Err(_) => {
                    hear(Word::Running);
                    reply.chunk().await
                }
            };
            if matches!(word, Ok(Some(_))) && !lock(&state).hosts.has_ended(host) {
                hear(Word::Ended);
                let (ended, page_seen) = (Instant::now(), lock(&state).page_seen);
                if page_seen.is_some_and(|at| at.elapsed() < FAREWELL) {
                    sleep(FAREWELL).await;
                    let is_surveyed = || lock(&state).surveyed.get(&host) >= Some(&ended);
                    while !is_surveyed() && ended.elapsed() < LAST_EVENTS {
                        sleep(PERIOD).await;
                    }
                }
            }
        }
        hear(Word::Unreachable);
        sleep(RECONNECT).await;
    }
}
