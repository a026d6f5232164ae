//! How a client learns which hosts have been replaced.
//!
//! A replacement greets all its neighbours, and any one of them can tell. Every host is a neighbour
//! of those with its zone's recorders, so a client asks no others and need not wait for each. One
//! that stays on asks only a few at a time.

use crate::api::{self, Moves};
use crate::change::{Succession, install_client, reaching};
use crate::{Cluster, Error, HostBundle, names, stored};
use futures_util::future::select_ok;
use net::{Client, Network};
use rand::seq::SliceRandom;
use std::collections::BTreeSet;
use std::io::ErrorKind::{PermissionDenied, ReadOnlyFilesystem};
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use tokio::{sync::Notify, task::JoinSet, time::timeout};

/// How long a client waits for silent hosts before it goes on with the addresses that it has.
const LIMIT: Duration = Duration::from_millis(250);
/// The same for later rounds, which nobody waits for, and for [`Whom::All`]. A new connection takes three round trips.
const LATER_LIMIT: Duration = Duration::from_secs(2);
/// Once most hosts have answered, the rest get this, and as long again as those took.
const STRAGGLERS: Duration = Duration::from_millis(20);
const INTERVAL: Duration = Duration::from_secs(1);
const HURRIED: Duration = Duration::from_millis(100);
/// How long `change` or another client gets to bring a bundle up to date that this client may only read.
const OTHER_WRITERS: Duration = Duration::from_secs(8);
const HOSTS_AT_A_TIME: usize = 4;

/// Ties a client's other connections to the thread that takes a later plan into its bundle.
#[derive(Debug, Default)]
pub struct Refresh {
    is_due: Notify,
    /// Why the bundle cannot be written, and since when.
    failure: OnceLock<(String, Instant)>,
    /// For the note that no host speaks this protocol, which most commands take for silence.
    other_protocol: OnceLock<()>,
    /// How many of its holders are such threads.
    threads: AtomicUsize,
}

impl Refresh {
    /// For a client that a host has refused since it runs another plan. Gives the cause if the bundle cannot follow.
    pub fn hurry(&self) -> Option<&String> {
        self.is_due.notify_one();
        self.failure.get().filter(|it| it.1.elapsed() >= OTHER_WRITERS).map(|it| &it.0)
    }

    /// Returns once it has been hurried.
    pub async fn due(&self) {
        self.is_due.notified().await
    }

    fn has_a_client(self: &Arc<Self>) -> bool {
        Arc::strong_count(self) > self.threads.load(SeqCst)
    }
}

/// Whose word a client has before it goes on.
pub enum Whom {
    /// Every host with recorders that answers in time.
    All,
    Most,
    /// Most of these, or failing that, of those with recorders.
    Near(Vec<u32>),
    /// Any of these, which are known to run another plan and are at most this round trip away.
    Ahead(Vec<u32>, Duration),
}

/// Asks now, and goes on asking the hosts in turn until the plan ends, or `cluster` and its clones are dropped. If a host
/// has a later plan, that is put into the bundle.
pub fn follow(cluster: &mut Cluster, whom: Whom) -> Result<(), Error> {
    let (client, opened, network) = (cluster.client()?, cluster.clone(), &mut cluster.network);
    let seats = cluster.manifest.zones.as_flattened().iter().map(|seat| seat.endpoint.host);
    let hosts = Vec::from_iter(BTreeSet::from_iter(seats));
    let others =
        Vec::from_iter(network.directory.hosts.keys().copied().filter(|it| !hosts.contains(it)));
    let (first_round, moves) = std::sync::mpsc::channel();
    opened.refresh.threads.fetch_add(1, SeqCst);
    std::thread::spawn(move || {
        let work = async {
            let mut spares = others.chunks(HOSTS_AT_A_TIME).cycle();
            // A change may have retired all of these.
            let mut ask = async |hosts: &[u32], limits: (Duration, Duration)| match ask(
                &client, &opened, hosts, limits,
            )
            .await
            {
                (_, 0) if !opened.has_changed() => {
                    let spares = spares.next().unwrap_or(&[]);
                    let (mut moves, _) =
                        ask(&client, &opened, spares, (limits.0, STRAGGLERS)).await;
                    moves.extend(ask_by_hints(&opened).await.unwrap_or_default());
                    (moves, 0)
                }
                answered => answered,
            };
            let moves = match whom {
                Whom::All => ask(&hosts, (LATER_LIMIT, LIMIT)).await.0,
                Whom::Most => ask(&hosts, (LIMIT, STRAGGLERS)).await.0,
                Whom::Ahead(mut ahead, round_trip) => {
                    ahead.sort_by_key(|it| !hosts.contains(it));
                    ahead.truncate(HOSTS_AT_A_TIME);
                    ask(&ahead, (LIMIT + 3 * round_trip, STRAGGLERS)).await.0
                }
                Whom::Near(near) => match ask(&near, (LIMIT, STRAGGLERS)).await {
                    (moves, answers) if answers > near.len() / 2 => moves,
                    _ => ask(&hosts, (LIMIT, STRAGGLERS)).await.0,
                },
            };
            let _ = first_round.send(moves);
            for some in hosts.chunks(HOSTS_AT_A_TIME).cycle() {
                tokio::time::sleep(HURRIED).await;
                if !opened.refresh.has_a_client() || opened.has_changed() {
                    break;
                }
                let _ = timeout(INTERVAL - HURRIED, opened.refresh.due()).await;
                ask(some, (LATER_LIMIT, LIMIT)).await;
            }
        };
        let _ = net::runtime().map(|runtime| runtime.block_on(work));
        opened.refresh.threads.fetch_sub(1, SeqCst);
    });
    // Kept in memory too, for a bundle that cannot be written.
    let hosts = &mut network.directory.hosts;
    for (number, host) in moves.recv().unwrap_or_default() {
        if hosts.get(&number).is_some_and(|known| known.tenure() < host.tenure()) {
            hosts.insert(number, host);
        }
    }
    Ok(())
}

/// Tells the bundle in `dir`, if there is one, of hosts that may come to run.
pub fn leave_hints(dir: &Path, hosts: &Moves) -> Result<(), Error> {
    let mut all = hints(dir);
    merge(&mut all, hosts.clone());
    if dir.exists() { stored::write_json(&dir.join(names::HINTS), &all) } else { Ok(()) }
}

/// All that have been left in a bundle.
pub fn hints(dir: &Path) -> Moves {
    stored::read_json(&dir.join(names::HINTS)).unwrap_or_default()
}

impl HostBundle {
    /// Whether `replace` was told that the machines before this one have no data left.
    pub(crate) fn is_sole(&self) -> bool {
        stored::read_json(&self.original.join(names::SOLE)).ok() == Some(self.host().tenure())
    }

    /// Its network with a later machine for this host, if one had been signed for when its bundle was written.
    pub fn hinted(&self, host: u32) -> Option<Network> {
        let (hint, known) =
            (hints(&self.original).remove(&host)?, self.network.directory.find(host)?);
        (known.tenure() < hint.tenure()).then(|| reaching(&self.network, &[(host, hint)].into()))
    }
}

/// Keeps the later machine of each host.
pub fn merge(hosts: &mut Moves, more: impl IntoIterator<Item = (u32, net::Host)>) {
    for (number, host) in more {
        if hosts.get(&number).is_none_or(|known| known.tenure() < host.tenure()) {
            hosts.insert(number, host);
        }
    }
}

/// Those of machines that a client's plan does not have, and may yet get.
pub(crate) fn open_hints(cluster: &Cluster) -> Moves {
    let mut hints = hints(&cluster.dir);
    let directory = &cluster.network.directory;
    let known = directory.all();
    hints.retain(|number, _| !directory.retired.contains(number));
    hints.retain(|number, hint| known.get(number).is_none_or(|it| it.tenure() < hint.tenure()));
    hints
}

/// A hint is only an address. What the host there says is checked like any other's word.
async fn ask_by_hints(cluster: &Cluster) -> Option<Moves> {
    let hints = open_hints(cluster);
    let mut hosts = Vec::from_iter(hints.keys().copied());
    hosts.shuffle(&mut rand::rng());
    hosts.truncate(HOSTS_AT_A_TIME);
    let client = Client::new(&reaching(&cluster.network, &hints)).ok()?;
    Some(ask(&client, cluster, &hosts, (LIMIT, STRAGGLERS)).await.0)
}

/// Also says how many answered. What is new to the network is noted in its bundle.
async fn ask(
    client: &Client,
    Cluster {
        dir, network: Network { credentials, directory }, revocation, refresh: shared, ..
    }: &Cluster,
    hosts: &[u32],
    (mut limit, stragglers): (Duration, Duration),
) -> (Moves, usize) {
    let ask = |&host| {
        let client = client.clone();
        async move { (host, client.get_json::<Moves>(api::supervisor(host), api::MOVES, limit).await) }
    };
    let mut asked: JoinSet<_> = hosts.iter().map(ask).collect();
    let (began, mut answers, mut moves) = (Instant::now(), 0, Moves::new());
    let mut foreign = None;
    while let Ok(Some(answer)) =
        timeout(limit.saturating_sub(began.elapsed()), asked.join_next()).await
    {
        if let Ok((host, Err(net::Error::Refused { status: net::OTHER_PLAN, .. }))) = answer {
            match refresh(dir, client, host, limit).await {
                Some(Ok(true)) => break,
                Some(Err(Error::File { path, cause }))
                    if matches!(cause.kind(), PermissionDenied | ReadOnlyFilesystem) =>
                {
                    let what = "the plan has been changed, and this bundle cannot take the new one";
                    shared.failure.get_or_init(|| {
                        (format!("{what}: {}: {cause}", path.display()), Instant::now())
                    });
                }
                _ => {}
            }
            if began.elapsed() > limit {
                break;
            }
        }
        if let Ok((_, Err(error @ net::Error::Refused { message, .. }))) = &answer
            && error.is_revoked()
        {
            revocation.get_or_init(|| message.clone());
        }
        if let Ok((host, Err(error @ net::Error::OtherProtocol(_)))) = &answer {
            foreign = directory.find(*host).map(|it| format!("note: host {}: {error}", it.name));
        }
        let Ok((_, Ok(answer))) = answer else { continue };
        for (number, host) in answer {
            let known = moves.get(&number).or(directory.hosts.get(&number));
            let is_news = known.is_some_and(|known| known.tenure() < host.tenure());
            if is_news && credentials.vouch_for(number, &host) {
                moves.insert(number, host);
            }
        }
        answers += 1;
        if answers > hosts.len() / 2 {
            limit = limit.min(2 * began.elapsed() + stragglers);
        }
    }
    if let Some(note) = foreign.filter(|_| answers == 0) {
        shared.other_protocol.get_or_init(|| node::stderr::say(note, Duration::from_secs(1)));
    }
    let _ = directory.learn(&moves);
    (moves, answers)
}

/// The last that a host knows of, if it answers.
pub async fn succession(client: &Client, host: u32) -> Option<Succession> {
    client.get_json(api::supervisor(host), api::SUCCESSION, 20 * LIMIT).await.ok()?
}

/// Takes a host's plan into the bundle, unless all that keep it are silent for `limit`. Returns whether
/// the bundle has changed.
async fn refresh(
    dir: &Path,
    client: &Client,
    host: u32,
    limit: Duration,
) -> Option<Result<bool, Error>> {
    let succession = succession(client, host).await?;
    if !succession.keepers.contains_key(&host) {
        let client = Client::new(&reaching(client.network(), &succession.keepers)).ok()?;
        let ask = |&keeper| Box::pin(client.get(api::supervisor(keeper), api::SUCCESSION, limit));
        select_ok(succession.keepers.keys().map(ask)).await.ok()?;
    }
    let (dir, network) = (dir.to_owned(), client.network().clone());
    let install = move || install_client(&dir, Vec::new(), &network, &succession);
    tokio::task::spawn_blocking(install).await.ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bundle_that_cannot_be_written_is_given_up_only_once_others_have_had_time_to_write_it() {
        for (ago, is_given_up) in [(Duration::ZERO, false), (OTHER_WRITERS, true)] {
            let failure = (String::new(), Instant::now() - ago).into();
            assert_eq!(Refresh { failure, ..Refresh::default() }.hurry().is_some(), is_given_up);
        }
    }
}
