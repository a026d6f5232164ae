//! The bundles that have been revoked. The set only grows, and each entry is signed, so anyone may pass it on.
//!
//! Each entry is a file in `revoked/`, beside [`crate::Directory::moves`]. So the processes of a host share the set
//! without a lock, and a damaged entry still revokes. A process also remembers each entry that it has seen, so no fault
//! of the disk takes one from it.

use crate::{Authority, Badge, Client, Endpoint, Error, Key, Network, files};
use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Mutex;
use std::{fs, io, time::Duration};

/// On a supervisor, for hosts and clients of any plan. `GET`: a [`Listing`], which is empty if the query is the
/// [`digest`] of the same set. `POST` some [`Revocation`]s: the host stores them.
pub const ROUTE: &str = "/v1/plan/revoked";
/// For the keepers' answers.
pub const LIMIT: Duration = Duration::from_millis(1500);
/// A host carries out a bundle's command only if it has asked its keepers no longer ago than this.
pub const TRUSTED_FOR: Duration = Duration::from_secs(3);

/// Of the hosts that are no keepers, so many are asked at once.
const BYSTANDERS: usize = 32;

/// By the names of their files. Their signatures have been checked.
type Entries = BTreeMap<String, Revocation>;

/// A directory and its authority, since it may come to hold another deployment.
type Owner = (Option<PathBuf>, [u8; 32]);

static KNOWN: Mutex<BTreeMap<Owner, Entries>> = Mutex::new(BTreeMap::new());

fn known<T>(network: &Network, work: impl FnOnce(&mut Entries) -> T) -> T {
    let certificate = network.credentials.certificate.as_deref().unwrap_or_default();
    let Key(authority) = crate::credentials::digest(certificate);
    work(crate::lock(&KNOWN).entry((dir(network), authority)).or_default())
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
    /// False while the host may lack one that it once stored, since it has started on an empty, old or damaged disk.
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

fn file_name(Badge { name, generation }: &Badge) -> String {
    format!("{name}.{generation}")
}

impl Revocation {
    fn is_signed(&self, network: &Network) -> bool {
        network.credentials.is_signed(&statement(&self.badge), &self.signature)
    }
}

/// Reads the entries that are new to this process, and says whether all were sound.
pub fn load(network: &Network) -> bool {
    let listed = match dir(network).map(fs::read_dir) {
        Some(Ok(listed)) => listed,
        Some(Err(error)) => return error.kind() == io::ErrorKind::NotFound,
        None => return true,
    };
    let read = |entry: io::Result<fs::DirEntry>| {
        let entry = entry.ok()?;
        let name = entry.file_name().into_string().ok()?;
        if !name.starts_with('.') && !known(network, |it| it.contains_key(&name)) {
            let found: Revocation = serde_json::from_slice(&fs::read(entry.path()).ok()?).ok()?;
            (file_name(&found.badge) == name && found.is_signed(network)).then_some(())?;
            known(network, |it| it.insert(name, found));
        }
        Some(())
    };
    listed.map(read).filter(Option::is_none).count() == 0
}

/// Whether the badge is known to be revoked. It fails if the disk does not say.
pub fn look_up(network: &Network, badge: &Badge) -> io::Result<bool> {
    let name = file_name(badge);
    if known(network, |it| it.contains_key(&name)) {
        return Ok(true);
    }
    dir(network).map_or(Ok(false), |it| it.join(name).try_exists())
}

/// Whether it surely is. Nothing may be allowed on a `false` alone.
pub fn has(network: &Network, badge: &Badge) -> bool {
    look_up(network, badge).unwrap_or(false)
}

/// Of the sound entries, so that whoever has a damaged one is sent it again.
pub fn digest(network: &Network) -> String {
    load(network);
    let names = known(network, |it| String::from_iter(it.keys().map(|it| format!("Some({it:?})"))));
    blake3::hash(names.as_bytes()).to_hex()[..32].into()
}

pub fn all(network: &Network) -> Vec<Revocation> {
    load(network);
    known(network, |it| it.values().cloned().collect())
}

/// Takes those that the authority has signed, and writes each whose file is missing or damaged. After an error,
/// they hold only for as long as this process runs.
pub async fn store(network: &Network, mut news: Vec<Revocation>) -> io::Result<()> {
    let Some(dir) = dir(network).filter(|_| !news.is_empty()) else { return Ok(()) };
    let is_known = |badge| known(network, |it| it.contains_key(&file_name(&badge)));
    news.retain(|it| is_known(it.badge.clone()) || it.is_signed(network));
    let keep = |new: Revocation| {
        known(network, |it| it.entry(file_name(&new.badge)).or_insert(new).clone())
    };
    let kept = Vec::from_iter(news.into_iter().map(keep));
    let write = move |it: Revocation| {
        let (path, bytes) = (dir.join(file_name(&it.badge)), serde_json::to_vec(&it)?);
        if fs::read(&path).is_ok_and(|it| it == bytes) {
            return Ok(());
        }
        files::create_private_dir(&dir)?;
        files::write_private(&path, &bytes)
    };
    tokio::task::spawn_blocking(move || kept.into_iter().try_for_each(write)).await?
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

/// How many of the keepers have answered.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Heard {
    Few,
    Most,
    MostCaughtUp,
}

/// Asks the [keepers](crate::Directory::keepers) until most have answered and caught up. `revoke` has all of them store
/// a revocation, so even with one disk lost or put back, one of any two knows of it.
pub async fn consult(client: &Client) -> Heard {
    let seats = &client.network().directory.keepers;
    let ask =
        async |&host| (seats.iter().filter(|&&it| it == host).count(), ask(client, host).await);
    let (mut asked, mut answered, mut caught_up) = (FuturesUnordered::new(), 0, 0);
    BTreeSet::from_iter(seats).into_iter().for_each(|it| asked.push(ask(it)));
    let is_most = |count| 2 * count > seats.len() || seats.is_empty();
    while !is_most(caught_up) {
        match asked.next().await {
            Some((count, Ok(has_caught_up))) => {
                answered += count;
                caught_up += if has_caught_up { count } else { 0 };
            }
            Some((_, Err(_))) => {}
            None => return if is_most(answered) { Heard::Most } else { Heard::Few },
        }
    }
    Heard::MostCaughtUp
}

/// Learns what some of the other hosts know.
pub(crate) async fn ask_around(client: Client) {
    let directory = &client.network().directory;
    let others = directory.hosts.keys().copied().filter(|it| !directory.keepers.contains(it));
    let some = others.choose_multiple(&mut rand::rng(), BYSTANDERS);
    join_all(some.into_iter().map(|it| ask(&client, it))).await;
}
