//! Tells a run that was stopped from one that has fallen silent, by its supervisors' last word.

use super::site::PERIOD;
use client::ending::{Farewells, Word};
use deploy::{Cluster, api};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

const RECONNECT: Duration = Duration::from_millis(500);
/// A supervisor is kept from ending for this long if a page is open, so that the page is told.
const FAREWELL: Duration = Duration::from_millis(1000);

#[derive(Default)]
pub struct Ending {
    state: Arc<Mutex<State>>,
    listeners: Mutex<JoinSet<()>>,
}

#[derive(Default)]
struct State {
    hosts: Farewells,
    page_seen: Option<Instant>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it holds this")
}

impl Ending {
    /// Keeps an idle connection to the hosts of one zone's recorders.
    pub fn follow(&self, cluster: &Cluster, client: &net::Client) {
        let zones = (0..cluster.manifest.zones.len() as u32).take(1);
        let state = &mut *lock(&self.state);
        state.hosts = Farewells::new(&cluster.manifest, zones);
        for host in state.hosts.hosts() {
            lock(&self.listeners).spawn(listen(client.clone(), host, self.state.clone()));
        }
    }

    pub fn abandon(&self) {
        lock(&self.listeners).abort_all();
    }

    /// `answering` has every host that does, since `stop` may have missed those of other zones.
    pub fn has_come(&self, mut answering: impl Iterator<Item = u32>) -> bool {
        let hosts = &lock(&self.state).hosts;
        hosts.is_over() && answering.all(|host| hosts.has_ended(host))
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
                if lock(&state).page_seen.is_some_and(|at| at.elapsed() < FAREWELL) {
                    sleep(FAREWELL).await;
                }
            }
        }
        hear(Word::Unreachable);
        sleep(RECONNECT).await;
    }
}
