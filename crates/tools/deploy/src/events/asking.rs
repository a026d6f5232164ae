//! Gets pages from the hosts that run. Each host has its own and many have copies, so each page is taken from only one.

use super::{Excerpts, Lengths, Page, logbook};
use crate::api;
use futures_util::future::{join, join_all};
use futures_util::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// For a host's index, and for one that a neighbour finds silent.
const LIMIT: Duration = Duration::from_secs(3);
const SILENT_LIMIT: Duration = Duration::from_millis(500);
/// For one request, which has this many pages or bytes and one page more.
const PAGES_LIMIT: Duration = Duration::from_secs(20);
const REQUEST_PAGES: usize = 100;
const REQUEST_BYTES: u64 = 4 << 20;

/// What a host has.
#[derive(Serialize, Deserialize)]
pub struct Index {
    pub boot: u64,
    pub pages: Lengths,
    /// The neighbours that it does not hear now.
    pub silent: BTreeSet<String>,
}

/// By host.
pub(super) type Answers = BTreeMap<u32, Result<Index, net::Error>>;

/// It takes the others' pages while it waits for the hosts that their neighbours find silent.
pub(super) async fn all(
    client: &net::Client,
    hosts: &BTreeMap<u32, net::Host>,
    is_wanted: &impl Fn(Page, u64) -> bool,
) -> (Answers, Excerpts) {
    let ask = async |&host: &u32| {
        (host, client.get_packed::<Index>(api::supervisor(host), api::LOGBOOK, LIMIT).await)
    };
    let mut open = FuturesUnordered::from_iter(hosts.keys().map(ask));
    let (mut answers, mut silent, began) = (Answers::new(), HashSet::new(), Instant::now());
    while hosts.iter().any(|it| !answers.contains_key(it.0) && !silent.contains(&it.1.name))
        && let Some((host, answer)) = open.next().await
    {
        silent.extend(answer.iter().flat_map(|it| it.silent.iter().cloned()));
        answers.insert(host, answer);
    }
    let late = async {
        let mut late = Answers::new();
        let deadline = || (began + SILENT_LIMIT).max(Instant::now() + SILENT_LIMIT / 5);
        while let Ok(Some((host, answer))) = timeout_at(deadline(), open.next()).await {
            late.insert(host, answer);
        }
        late
    };
    let (mut excerpts, mut late) = join(pages(client, &mut answers, is_wanted), late).await;
    let sound = excerpts.iter().filter(|it| !late.is_empty() && logbook::is_sound(&it.1));
    let had = Lengths::from_iter(sound.map(|it| (it.0, it.1.len() as u64)));
    let is_news = |page, length| is_wanted(page, length) && had.get(&page) < Some(&length);
    excerpts.extend(pages(client, &mut late, &is_news).await);
    answers.append(&mut late);
    for &host in hosts.keys() {
        answers.entry(host).or_insert(Err(net::Error::TimedOut));
    }
    (answers, excerpts)
}

/// Takes the longest copy of each page that is wanted, and all copies where that fails or is damaged.
async fn pages(
    client: &net::Client,
    answers: &mut Answers,
    is_wanted: &impl Fn(Page, u64) -> bool,
) -> Excerpts {
    let mut holders = BTreeMap::<Page, Vec<_>>::new();
    for (&host, index) in answers.iter().filter_map(|(host, it)| Some((host, it.as_ref().ok()?))) {
        for (&page, &length) in index.pages.iter().filter(|it| is_wanted(*it.0, *it.1)) {
            // The host with the fewest pages is most likely the writer, which spreads the work.
            holders.entry(page).or_default().push((length, Reverse(index.pages.len()), host));
        }
    }
    holders.values_mut().for_each(|it| it.sort_unstable());
    let mut all = Excerpts::new();
    for most in [1, usize::MAX] {
        let mut orders = BTreeMap::<u32, Vec<_>>::new();
        for (&page, holders) in &mut holders {
            for (length, _, host) in holders.drain(holders.len().saturating_sub(most)..) {
                orders.entry(host).or_default().push((page, length));
            }
        }
        orders.retain(|host, _| answers[host].is_ok());
        let replies =
            join_all(orders.iter().map(|(&host, pages)| fetch(client, host, pages))).await;
        for (&host, reply) in orders.keys().zip(replies) {
            let excerpts =
                reply.map_err(|error| answers.insert(host, Err(error))).unwrap_or_default();
            for (page, _) in excerpts.iter().filter(|it| logbook::is_sound(&it.1)) {
                holders.remove(page);
            }
            all.extend(excerpts);
        }
    }
    all
}

async fn fetch(
    client: &net::Client,
    host: u32,
    mut pages: &[(Page, u64)],
) -> Result<Excerpts, net::Error> {
    let mut all = Excerpts::new();
    while !pages.is_empty() {
        let mut bytes = 0;
        let fits = |it: &&(Page, u64)| (bytes < REQUEST_BYTES, bytes += it.1).0;
        let names =
            Vec::from_iter(pages.iter().take(REQUEST_PAGES).take_while(fits).map(|it| it.0.name()));
        let path = format!("{}/{}", api::LOGBOOK, names.join(","));
        all.extend(client.get_packed::<Excerpts>(api::supervisor(host), &path, PAGES_LIMIT).await?);
        pages = &pages[names.len()..];
    }
    Ok(all)
}
