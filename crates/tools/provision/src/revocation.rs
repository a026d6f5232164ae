//! Telling all hosts of a replacement at once, so that the old key is void before the new machine starts.

use deploy::api::{self, Moves};
use deploy::{Cluster, Error, inventory};
use net::{Client, Host};
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::task::JoinSet;

const LIMIT: Duration = Duration::from_secs(2);

pub struct Revocation {
    /// From before the replacement.
    pub(crate) cluster: Cluster,
    pub(crate) number: u32,
    pub(crate) successor: Host,
}

impl Revocation {
    /// How many there are.
    pub fn hosts(&self) -> usize {
        self.cluster.network.directory.hosts.len()
    }

    /// Gives the names of the hosts that could not be told. Gives `None`, and tells nobody, if
    /// the old machine still answers, unless `regardless`. The client's bundle then goes on with that one too.
    pub async fn carry_out(self, regardless: bool) -> Result<Option<Vec<String>>, Error> {
        let Cluster { dir, settings, mut network, .. } = self.cluster;
        let client = Client::new(&network)?;
        if !regardless && client.get(api::supervisor(self.number), api::MOVES, LIMIT).await.is_ok()
        {
            return Ok(None);
        }
        network.directory.hosts = network.directory.all();
        network.directory.hosts.insert(self.number, self.successor.clone());
        network.directory.moves = None;
        inventory::write(&dir, &settings, Some(&network))?;
        let moves = Moves::from([(self.number, self.successor)]);
        let tell = |&host: &u32| {
            let (client, moves) = (client.clone(), moves.clone());
            async move {
                let told = client.post_json::<()>(api::supervisor(host), api::MOVES, &moves, LIMIT);
                told.await.err().map(|_| host)
            }
        };
        let others = network.directory.hosts.keys().filter(|&&it| it != self.number);
        let untold = others.map(tell).collect::<JoinSet<_>>().join_all().await;
        let untold = BTreeSet::from_iter(untold.into_iter().flatten());
        Ok(Some(untold.iter().map(|host| network.directory.hosts[host].name.clone()).collect()))
    }
}
