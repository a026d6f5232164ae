//! The bundles that have been revoked. The set only grows, and each entry is signed, so anyone may pass it on.
//!
//! Each entry is a file in `revoked/`, beside [`crate::Directory::moves`]. So the processes of a host share the set
//! without a lock, and a damaged entry still revokes.

use crate::{Authority, Badge, Client, Endpoint, Error, Network, files};
use futures_util::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard};
use std::{fs, io, time::Duration};

/// On a supervisor, for hosts and clients of any plan. `GET`: a [`Listing`], which is empty if the query is the
/// [`digest`] of the same set. `POST` some [`Revocation`]s: the host stores them.
pub const ROUTE: &str = "/v1/plan/revoked";
/// For the keepers' answers.
pub const LIMIT: Duration = Duration::from_millis(1500);
/// A host carries out a named operator's command only if it has asked its keepers no longer ago than this.
pub const TRUSTED_FOR: Duration = Duration::from_secs(3);

/// What a full or read-only disk has not taken, by the path that it would have.
static UNSTORED: Mutex<BTreeMap<PathBuf, Revocation>> = Mutex::new(BTreeMap::new());

fn unstored() -> MutexGuard<'static, BTreeMap<PathBuf, Revocation>> {
    UNSTORED.lock().expect("nothing panics with it")
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Revocation {
    pub badge: Badge,
    #[serde(with = "hex")]
    signature: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
pub struct Listing {
    pub revocations: Vec<Revocation>,
    /// False while the host may lack one that it once stored, since it has started on an empty or old disk.
    pub has_caught_up: bool,
}

fn statement(badge: &Badge) -> Vec<u8> {
    postcard::to_stdvec(&("lockstep revocation", badge)).expect("a vector has room")
}

impl Authority {
    pub fn revoke(&self, badge: Badge) -> Result<Revocation, Error> {
        Ok(Revocation { signature: self.sign(&statement(&badge))?, badge })
    }
}

fn dir(network: &Network) -> Option<PathBuf> {
    Some(network.directory.moves.as_ref()?.with_file_name("revoked"))
}

fn path(network: &Network, Badge { name, generation }: &Badge) -> Option<PathBuf> {
    Some(dir(network)?.join(format!("{name}.{generation}")))
}

fn paths(network: &Network) -> BTreeSet<PathBuf> {
    let Some(dir) = dir(network) else { return BTreeSet::new() };
    let entries = fs::read_dir(&dir).into_iter().flatten().flatten();
    let whole = entries.filter(|it| !it.file_name().as_encoded_bytes().starts_with(b"."));
    let mut paths = BTreeSet::from_iter(whole.map(|it| it.path()));
    paths.extend(unstored().keys().filter(|it| it.starts_with(&dir)).cloned());
    paths
}

pub fn has(network: &Network, badge: &Badge) -> bool {
    path(network, badge).is_some_and(|it| it.exists() || unstored().contains_key(&it))
}

pub fn digest(network: &Network) -> String {
    let names = paths(network).into_iter().map(|it| format!("{:?}", it.file_name()));
    blake3::hash(String::from_iter(names).as_bytes()).to_hex()[..32].into()
}

pub fn all(network: &Network) -> Vec<Revocation> {
    let read = |path: PathBuf| {
        let kept = unstored().get(&path).cloned();
        kept.or_else(|| serde_json::from_slice(&fs::read(path).ok()?).ok())
    };
    paths(network).into_iter().filter_map(read).collect()
}

/// Takes those that the authority has signed. After an error, they hold only for as long as this process runs.
pub async fn store(network: &Network, mut news: Vec<Revocation>) -> io::Result<()> {
    news.retain(|it| {
        path(network, &it.badge).is_some_and(|it| !it.exists())
            && network.credentials.is_signed(&statement(&it.badge), &it.signature)
    });
    let news =
        Vec::from_iter(news.into_iter().flat_map(|it| path(network, &it.badge).zip(Some(it))));
    if news.is_empty() {
        return Ok(());
    }
    unstored().extend(news.clone());
    let write = |(path, revocation): (PathBuf, Revocation)| {
        files::create_private_dir(path.parent().expect("it is in `revoked`"))?;
        files::write_private(&path, &serde_json::to_vec(&revocation)?)?;
        unstored().remove(&path);
        Ok(())
    };
    tokio::task::spawn_blocking(move || news.into_iter().try_for_each(write)).await?
}

/// A file whose presence says that the set has all that its host has ever stored.
pub fn mark_of_whole_set(network: &Network) -> Option<PathBuf> {
    Some(dir(network)?.join(".whole"))
}

/// Learns what one host knows, and says whether that host has caught up.
pub async fn ask(client: &Client, host: u32) -> Result<bool, Error> {
    let route = format!("{ROUTE}?{}", digest(client.network()));
    let listing: Listing = client.get_json(Endpoint::supervisor(host), &route, LIMIT).await?;
    let _ = store(client.network(), listing.revocations).await;
    Ok(listing.has_caught_up)
}

/// Asks the [keepers](crate::Directory::keepers) until most have answered, and says whether they have. `revoke` has
/// most of them store a revocation, so one that has answered knows of it.
pub async fn consult(client: &Client) -> bool {
    let seats = &client.network().directory.keepers;
    let ask = async |&host| match ask(client, host).await {
        Ok(true) => seats.iter().filter(|&&it| it == host).count(),
        _ => 0,
    };
    let (mut asked, mut heard) = (FuturesUnordered::new(), 0);
    BTreeSet::from_iter(seats).into_iter().for_each(|it| asked.push(ask(it)));
    while 2 * heard <= seats.len() {
        let Some(more) = asked.next().await else { return seats.is_empty() };
        heard += more;
    }
    true
}
