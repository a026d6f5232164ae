//! A watch's connection to each host of its streams' recorders, on which it hears that the run is over.
//!
//! A host says so only once. So these have a thread of their own, which listens from the watch's start,
//! through every change, and however far behind the watch is.

use super::Options;
use super::cursors::Cursors;
use super::followers::{RECONNECT, SILENCE, background};
use crate::ending::{Farewells, Word};
use crate::{Error, signal};
use deploy::Cluster;
use deploy::api::{ENDING, supervisor};
use net::{Client, lock};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{sleep, timeout};

/// By then, each host that does not answer has been asked anew.
const ASKED_AGAIN: Duration = Duration::from_secs(4);

/// Dropping it closes every connection.
pub struct Endings {
    heard: Arc<Mutex<Heard>>,
    listeners: BTreeMap<u32, JoinHandle<()>>,
    runtime: Handle,
    _alive: oneshot::Sender<()>,
}

#[derive(Default)]
struct Heard {
    hosts: Farewells,
    /// From when the run counts as over, unless a host is heard running before.
    over: Option<Instant>,
}

impl Heard {
    fn judge(&mut self) {
        let wait = if self.hosts.any_has_left() { ASKED_AGAIN } else { Duration::ZERO };
        let over = self.hosts.is_over().then(|| Instant::now() + wait);
        self.over = over.map(|at| self.over.map_or(at, |known| known.min(at)));
    }
}

impl Endings {
    pub(super) fn start(cluster: &Cluster, cursors: &Cursors) -> Result<Self, Error> {
        Self::of_zones(cluster, zones(cluster, cursors))
    }

    /// For a watch of these names that has yet to begin.
    pub fn of_streams(cluster: &Cluster, options: &Options) -> Result<Self, Error> {
        let all = Vec::from_iter(signal::present(&cluster.manifest).map(signal::key));
        let named = options.choice().pick(&all).0.into_iter();
        let zones = BTreeSet::from_iter(named.map(|it| zone(cluster, it)));
        Self::of_zones(cluster, if zones.is_empty() { [0].into() } else { zones })
    }

    fn of_zones(cluster: &Cluster, zones: BTreeSet<u32>) -> Result<Self, Error> {
        let (runtime, _alive) = background("endings")?;
        let mut this = Self { heard: Arc::default(), listeners: BTreeMap::new(), runtime, _alive };
        this.listen_to(cluster, zones).map(|()| this)
    }

    /// Listens to the hosts of this plan. The farewells that it has heard still hold.
    pub(super) fn turn_to(&mut self, cluster: &Cluster, cursors: &Cursors) -> Result<(), Error> {
        self.listen_to(cluster, zones(cluster, cursors))
    }

    fn listen_to(&mut self, cluster: &Cluster, zones: BTreeSet<u32>) -> Result<(), Error> {
        let client = cluster.client()?;
        let mut heard = lock(&self.heard);
        heard.hosts = Farewells::new(&cluster.manifest, zones.into_iter()).after(&heard.hosts);
        heard.judge();
        let replaced = self.listeners.extract_if(.., |&host, _| !heard.hosts.has_ended(host));
        replaced.for_each(|(_, listener)| listener.abort());
        for host in heard.hosts.hosts() {
            let listen = || self.runtime.spawn(listen(client.clone(), host, self.heard.clone()));
            self.listeners.entry(host).or_insert_with(listen);
        }
        Ok(())
    }

    /// Takes back the farewell of each host that runs now. One may be heard long after it was said, and
    /// the end of its connection later still, or never.
    pub(super) fn ask_again(
        &mut self,
        cluster: &Cluster,
        cursors: &Mutex<Cursors>,
    ) -> Result<(), Error> {
        let (client, hosts) = (cluster.client()?, lock(&self.heard).hosts.hosts());
        let ended = hosts.into_iter().filter(|&host| lock(&self.heard).hosts.has_ended(host));
        let asked = ended.map(|host| if_running(client.clone(), host));
        let answers =
            net::runtime()?.block_on(async { JoinSet::from_iter(asked).join_all().await });
        let running = Vec::from_iter(answers.into_iter().flatten());
        running.iter().for_each(|&host| lock(&self.heard).hosts.hear(host, Word::Running));
        if running.is_empty() { Ok(()) } else { self.turn_to(cluster, &lock(cursors)) }
    }

    pub fn run_is_over(&self, cluster: &Cluster) -> bool {
        let heard = lock(&self.heard);
        heard.over.is_some_and(|at| at <= Instant::now())
            || !heard.hosts.any_runs() && cluster.is_stopped()
    }
}

fn zones(cluster: &Cluster, cursors: &Cursors) -> BTreeSet<u32> {
    cursors.open().map(|it| zone(cluster, it.0)).collect()
}

fn zone(cluster: &Cluster, stream: u32) -> u32 {
    signal::place(&cluster.manifest, stream).map_or(0, |it| it.1)
}

/// A host that is ending says so at once.
async fn if_running(client: Client, host: u32) -> Option<u32> {
    let mut reply = client.stream(supervisor(host), ENDING, SILENCE).await.ok()?;
    timeout(SILENCE, reply.chunk()).await.is_err().then_some(host)
}

/// After a host's ending, the open connection keeps its recorders up for a while.
async fn listen(client: Client, host: u32, heard: Arc<Mutex<Heard>>) {
    let hear = |word| {
        let mut heard = lock(&heard);
        heard.hosts.hear(host, word);
        heard.judge();
    };
    loop {
        if let Ok(mut reply) = client.stream(supervisor(host), ENDING, SILENCE).await {
            hear(Word::Running);
            if let Ok(Some(_)) = reply.chunk().await {
                hear(Word::Ended);
                while let Ok(Some(_)) = reply.chunk().await {}
            }
        }
        hear(Word::Unreachable);
        sleep(RECONNECT).await;
    }
}
