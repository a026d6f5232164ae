//! Telling all hosts of a replacement at once, so that the old key is void before the new machine starts.

use deploy::api::{self, Moves};
use deploy::{Cluster, Error, Manifest, inventory};
use net::{Client, Directory, Endpoint, Host};
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::task::JoinSet;

const LIMIT: Duration = Duration::from_secs(2);

/// The hosts that have not stored the revocation of a key or a bundle.
#[derive(Default)]
pub struct Untold {
    pub hosts: Vec<String>,
    /// Those of them with recorders. While there is one, a single bad disk could undo the revocation.
    pub keepers: Vec<String>,
    /// Whether they have two recorders of some zone, which then goes on as if nothing were revoked.
    pub are_too_many: bool,
}

impl Untold {
    /// Adds those of one area.
    pub(crate) fn with(
        mut self,
        failed: &BTreeSet<u32>,
        manifest: &Manifest,
        directory: &Directory,
    ) -> Self {
        let zones = || manifest.zones.iter().map(|zone| zone.each_ref().map(|it| it.endpoint.host));
        self.are_too_many |=
            zones().any(|it| it.iter().filter(|it| failed.contains(it)).count() > 1);
        // A new host that has yet to start will ask the keepers first.
        let name = |host: &u32| Some(directory.hosts.get(host)?.name.clone());
        self.hosts.extend(failed.iter().filter_map(name));
        self.keepers.extend(failed.intersection(&zones().flatten().collect()).filter_map(name));
        self
    }
}

/// What the operator says of the machine that is replaced.
#[derive(Clone, Copy, Default)]
pub struct OldMachine {
    /// It has no data left.
    pub is_wiped: bool,
    /// Its key must be revoked, whatever comes of that.
    pub is_distrusted: bool,
}

/// How a deployment parts with it.
pub enum Parting {
    /// It answers, and runs on until the new one starts.
    Later,
    Now,
    /// The same, but the new one's recorder will refuse to start, for this reason.
    Barred(String),
}

impl OldMachine {
    /// Refuses to revoke a key in vain. The recorders go by the same rule, also if they cannot be asked now.
    pub(crate) async fn judge(self, cluster: &Cluster, host: u32) -> Result<Parting, Error> {
        let (client, hosts) = (cluster.client()?, cluster.network.directory.all());
        let (answer, gone) = tokio::join!(
            client.get(api::supervisor(host), api::MOVES, LIMIT),
            written_off_by(&client, cluster, host)
        );
        let (Host { name, generation, .. }, answers) = (&hosts[&host], answer.is_ok());
        if self.is_wiped && answers {
            return Err(Error::Refused(format!(
                "generation {generation} of `{name}` still answers; end it before you give --wiped"
            )));
        }
        let Some(gone) = gone.filter(|_| !self.is_wiped) else {
            return Ok(if answers && !self.is_distrusted { Parting::Later } else { Parting::Now });
        };
        let gone = &hosts[&gone].name;
        let why = format!(
            "`{name}` went on without `{gone}`, so its data could still start their zone beside an old disk, and make saved ticks anew"
        );
        if self.is_distrusted {
            return Ok(Parting::Barred(why));
        }
        Err(Error::Refused(match answers {
            true => format!("{why}; start or replace `{gone}` first, and wait until it serves"),
            false => format!(
                "{why}; start `{name}` again until `{gone}` serves, or move any data that it still has to the new machine and add --wiped"
            ),
        }))
    }
}

/// A host whose write-off this one may hold, by the word of its recorders' peers.
async fn written_off_by(client: &Client, cluster: &Cluster, host: u32) -> Option<u32> {
    let ask = async |to: Endpoint| {
        (to.host != host).then_some(())?;
        client.get_json(to, recorder::api::STANDING, LIMIT).await.ok()
    };
    for zone in &cluster.manifest.zones {
        let seats = zone.each_ref().map(|it| it.endpoint);
        let Some(seat) = seats.iter().position(|it| it.host == host) else { continue };
        let standings = tokio::join!(ask(seats[0]), ask(seats[1]), ask(seats[2]));
        if let Some((gone, _)) = quorum::write_off_holders(standings.into(), seat).next() {
            return Some(seats[gone].host);
        }
    }
    None
}

pub struct Revocation {
    pub parting: Parting,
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

    /// Gives the hosts that could not be told. Gives `None`, and tells nobody, if
    /// the old machine runs on. The client's bundle then goes on with that one too.
    pub async fn carry_out(self) -> Result<Option<Untold>, Error> {
        let Cluster { dir, settings, mut network, manifest, .. } = self.cluster;
        let client = Client::new(&network)?;
        if matches!(self.parting, Parting::Later) {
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
        Ok(Some(Untold::default().with(&untold, &manifest, &network.directory)))
    }
}
