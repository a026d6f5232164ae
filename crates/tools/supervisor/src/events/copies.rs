//! Gives all that the host's logbook has to its *keepers*, the hosts with its zone's recorders.
//!
//! Keepers do so too, which fills a keeper that has lost its disk. Nothing is sent while nothing happens.

use super::ages::Ages;
use super::{EventLog, Host, clock};
use axum::body::Bytes;
use axum::extract::State;
use axum::{Json, http::StatusCode};
use deploy::events::{Excerpts, Lengths, Logbook, Observation, Page};
use deploy::{Error, api};
use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use net::lock;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::sync::watch;
use tokio::task::spawn_blocking;

/// Before a round. A fault is seen by all hosts at once, whose keepers are then busy with it.
const PAUSE_MS: Range<u64> = 1_000..5_000;
/// Before a keeper that has failed is tried again, unless it greets this host or more has happened.
const RETRY: Duration = Duration::from_secs(60);
/// Between two rounds while nothing happens. Such a round only counts the pages' ages.
const QUIET: Duration = Duration::from_secs(60 * 60);
const LIMIT: Duration = Duration::from_secs(10);
/// For an heir to take what a host that is being retired has been told.
const BEQUEST: Duration = Duration::from_secs(1);
/// A request has this much and one line more, so that it crosses a slow link in time.
const REQUEST_BYTES: usize = 1 << 16;
/// What a keeper takes. That is room for any line, and for the names of all pages.
pub const MAX_REQUEST_BYTES: usize = 64 << 20;

pub struct Copies {
    /// By keeper, if that is known: how much of each page of this host's it has.
    given: Mutex<BTreeMap<u32, Lengths>>,
    news: News,
    /// While a change is about to retire this host: the next plan's keepers, and a client that knows them.
    heirs: watch::Sender<Option<(BTreeSet<u32>, net::Client)>>,
    /// Also held during a merge, so that no line is added twice.
    ages: Mutex<Ages>,
}

#[derive(Default)]
struct News {
    any: watch::Sender<()>,
    /// Ends the pause before a round.
    urgent: watch::Sender<()>,
}

impl Copies {
    pub fn new(logbook: &Logbook) -> Self {
        let ages = Ages::open(logbook.clone(), Instant::now()).into();
        Self { given: Mutex::default(), news: Default::default(), heirs: Default::default(), ages }
    }

    pub fn prompt(&self) {
        self.news.any.send_replace(())
    }

    /// For a disk that has begun to fail. After a crash, only a keeper's line that the disk lacks can show the gap.
    pub fn hurry(&self) {
        self.news.urgent.send_replace(());
        self.prompt()
    }

    /// The change that was to retire this host has been given up.
    pub fn stay(&self) {
        self.heirs.send_replace(None);
    }

    /// For a host that may have started on another disk.
    pub fn doubt(&self, host: u32) {
        lock(&self.given).remove(&host);
        self.prompt()
    }
}

fn keepers(host: &Host) -> BTreeSet<u32> {
    let all = host.bundle.network.directory.keepers.iter().copied();
    all.filter(|&it| it != host.bundle.number()).collect()
}

pub async fn keep_copying(host: Arc<Host>) -> anyhow::Result<()> {
    let (host, keepers) = (&*host, keepers(&host));
    // Until a keeper has the start, nothing would tell of this boot if the disk were lost.
    let is_boot = lock(&host.events.author).compared == 0;
    let news = &host.events.copies.news;
    let copies = copy_to_each(news, is_boot, &keepers, |it| copy_to(host, &host.driver.client, it));
    let clocks = after_news(news, is_boot, || async {
        clock::compare(host, &keepers).await;
        let author = lock(&host.events.author);
        author.compared == author.sequence
    });
    host.events.copies.stay();
    tokio::join!(copies, clocks, keep_bequeathing(host));
    Ok(())
}

/// Each keeper has rounds of its own, so a silent keeper delays no other.
async fn copy_to_each<Round: Future<Output = bool>>(
    news: &News,
    is_urgent: bool,
    keepers: &BTreeSet<u32>,
    round: impl Fn(BTreeSet<u32>) -> Round,
) {
    // The rounds without a keeper count the pages' ages.
    let (round, each) = (&round, keepers.iter().copied().map(Some).chain([None]));
    let rounds = |keeper: Option<u32>| {
        after_news(news, is_urgent, move || round(keeper.into_iter().collect()))
    };
    join_all(each.map(rounds)).await;
}

/// Never returns. A round says whether it has done its work.
async fn after_news<Round: Future<Output = bool>>(
    news: &News,
    mut is_urgent: bool,
    round: impl Fn() -> Round,
) {
    let (mut urgent, mut news) = (news.urgent.subscribe(), news.any.subscribe());
    loop {
        if !std::mem::take(&mut is_urgent) {
            let pause = Duration::from_millis(rand::random_range(PAUSE_MS));
            let _ = tokio::time::timeout(pause, urgent.changed()).await;
        }
        news.mark_unchanged();
        let pause = if round().await { QUIET } else { RETRY };
        let _ = tokio::time::timeout(pause, news.changed()).await;
    }
}

/// For a host that a change is about to retire. These hosts refuse it from the moment that they follow the change,
/// so until then it gives them all that it sees without a pause.
pub async fn hand_over(host: &Host, network: net::Network, heirs: BTreeSet<u32>) {
    let Ok(client) = net::Client::new(&network) else { return };
    host.events.copies.heirs.send_replace(Some((heirs.clone(), client.clone())));
    copy_to(host, &client, heirs).await;
}

async fn keep_bequeathing(host: &Host) {
    let mut news = host.events.copies.news.any.subscribe();
    while news.changed().await.is_ok() {
        bequeath(host).await;
    }
}

/// Returns whether all that the host has noted will outlast a change that is under way.
pub async fn bequeath(host: &Host) -> bool {
    let Some((heirs, client)) = host.events.copies.heirs.borrow().clone() else { return true };
    let copies = heirs.into_iter().map(|it| copy_to(host, &client, [it].into()));
    let any = FuturesUnordered::from_iter(copies).any(std::future::ready);
    tokio::time::timeout(BEQUEST, any).await.unwrap_or(false)
}

/// For a host that ends.
pub async fn copy(host: &Host) {
    tokio::join!(copy_to(host, &host.driver.client, keepers(host)), bequeath(host));
}

/// Returns whether each of these hosts has all.
async fn copy_to(host: &Host, client: &net::Client, keepers: BTreeSet<u32>) -> bool {
    let (log, keep) = (host.events, host.bundle.settings.keep_seconds.map(Duration::from_secs));
    let counts_ages = keepers.is_empty() || lock(&log.copies.given).is_empty();
    let pages = spawn_blocking(move || {
        log.flush();
        counts_ages.then(|| lock(&log.copies.ages).advance(Instant::now(), keep));
        (log.scribe.unwritten(), log.logbook.pages())
    });
    let Ok((unwritten, pages)) = pages.await else { return false };
    let give = |keeper| give(log, client, keeper, &pages, &unwritten);
    join_all(keepers.into_iter().map(give)).await.iter().all(Option::is_some)
}

async fn give(
    log: &'static EventLog,
    client: &net::Client,
    keeper: u32,
    pages: &Lengths,
    unwritten: &Excerpts,
) -> Option<()> {
    let send = async |excerpts: &Excerpts| {
        let pages = Vec::from_iter(excerpts.iter().map(|it| it.0));
        let age = move |page| lock(&log.copies.ages).of(page);
        let ages = spawn_blocking(move || Vec::from_iter(pages.into_iter().map(age))).await.ok()?;
        let body = postcard::to_stdvec(&(excerpts, ages)).expect("a vector has room");
        let reply = client.post(api::supervisor(keeper), api::COPY_EVENTS, body, LIMIT).await;
        serde_json::from_slice::<Vec<u64>>(&reply.ok()?).ok()
    };
    let given = || lock(&log.copies.given);
    // A greeting may put the keeper in doubt at any step, and a host that ends has no further round.
    loop {
        if !given().contains_key(&keeper) {
            let theirs = send(&pages.keys().map(|&page| (page, Vec::new())).collect()).await?;
            // Copies may have their lines in any order, so a part of one says nothing.
            let alike = pages.iter().zip(theirs).filter(|((_, own), theirs)| *own == theirs);
            given().insert(keeper, alike.map(|((&page, _), length)| (page, length)).collect());
        }
        let known = given().get(&keeper)?.clone();
        let lacking = pages.iter().map(|(page, &end)| (*page, *known.get(page).unwrap_or(&0)..end));
        let lacking = Vec::from_iter(lacking.filter(|(_, bytes)| !bytes.is_empty()));
        if lacking.is_empty() {
            return if unwritten.is_empty() { Some(()) } else { send(unwritten).await.map(drop) };
        }
        let (excerpts, ends) = spawn_blocking(move || cut(&log.logbook, lacking)).await.ok()?;
        send(&excerpts).await?;
        if let Some(known) = given().get_mut(&keeper) {
            known.extend(ends)
        }
    }
}

/// The first of these bytes that fit a request, and how far that goes in each page.
fn cut(logbook: &Logbook, wanted: Vec<(Page, Range<u64>)>) -> (Excerpts, Lengths) {
    let (mut excerpts, mut ends, mut room) = (Excerpts::new(), Lengths::new(), REQUEST_BYTES);
    for (page, Range { start, end }) in wanted {
        let (text, mut taken) = (logbook.read(page), Vec::new());
        // The last round may have ended within a line that was being written.
        let before = text.get(..start as usize).unwrap_or_default();
        let from = before.iter().rposition(|&byte| byte == b'\n').map_or(0, |at| at + 1);
        let mut lines = text[from..].split_inclusive(|&byte| byte == b'\n');
        while let Some(line) = (taken.len() < room).then(|| lines.next()).flatten() {
            taken.extend(line);
        }
        ends.insert(page, if lines.next().is_none() { end } else { (from + taken.len()) as u64 });
        room = room.saturating_sub(taken.len());
        excerpts.push((page, taken));
        if room == 0 {
            break;
        }
    }
    (excerpts, ends)
}

/// The keeper's side.
pub async fn take(
    State(log): State<&'static EventLog>,
    body: Bytes,
) -> Result<Json<Vec<u64>>, StatusCode> {
    let (excerpts, ages): (Excerpts, Vec<Duration>) =
        postcard::from_bytes(&body).or(Err(StatusCode::BAD_REQUEST))?;
    let merge = move || {
        let mut own_ages = lock(&log.copies.ages);
        for ((page, text), age) in excerpts.iter().zip(ages) {
            let new = own_ages.merge(*page, text, age, Instant::now())?;
            Observation::all_in(&new).for_each(|it| lock(&log.latest).add_copy(it));
            (!new.is_empty()).then(|| log.copies.prompt());
        }
        Ok::<_, Error>(excerpts.iter().map(|it| log.logbook.length(it.0)).collect())
    };
    let lengths = spawn_blocking(merge).await.ok().and_then(Result::ok);
    lengths.map(Json).ok_or(StatusCode::INSUFFICIENT_STORAGE)
}

#[cfg(test)]
mod tests {
    use super::*;
    use deploy::events::Fact;

    #[tokio::test(start_paused = true)]
    async fn a_frozen_keeper_delays_no_copy_to_another() {
        let (news, copies) = (News::default(), &std::cell::Cell::new(0));
        let round = |keepers: BTreeSet<u32>| async move {
            copies.set(copies.get() + u32::from(keepers.contains(&2)));
            if keepers.contains(&1) {
                tokio::time::sleep(LIMIT).await;
            }
            !keepers.contains(&1)
        };
        let observe = async {
            for count in 1..20 {
                news.any.send_replace(());
                tokio::time::sleep(Duration::from_millis(PAUSE_MS.end + 1)).await;
                assert!(copies.get() >= count);
            }
        };
        let keepers = [1, 2].into();
        tokio::select! {
            () = copy_to_each(&news, false, &keepers, round) => unreachable!("it never returns"),
            () = observe => {}
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_disk_that_begins_to_fail_has_one_copy_made_with_no_pause() {
        let dir = tempfile::tempdir().unwrap();
        let (copies, count) = (Copies::new(&Logbook::within(dir.path())), &std::cell::Cell::new(0));
        let round = |keepers: BTreeSet<u32>| async move {
            count.set(count.get() + keepers.len());
            tokio::time::sleep(Duration::from_millis(10)).await;
            true
        };
        let observe = async {
            // It fails in a pause, during a round, and while nothing happens.
            for (rounds, after_ms) in [(1, 5), (2, 1), (3, 9_000)] {
                tokio::time::sleep(Duration::from_millis(after_ms)).await;
                copies.hurry();
                tokio::time::sleep(Duration::from_millis(if rounds == 1 { 1 } else { 20 })).await;
                assert_eq!(count.get(), rounds);
            }
            // Each round tries the disk again, which is news.
            copies.prompt();
            tokio::time::sleep(Duration::from_millis(PAUSE_MS.start - 1)).await;
            assert_eq!(count.get(), 3);
        };
        let keepers = [1].into();
        tokio::select! {
            () = copy_to_each(&copies.news, false, &keepers, round) => unreachable!("it never returns"),
            () = observe => {}
        }
    }

    #[test]
    fn pages_that_are_longer_than_a_request_arrive_whole_from_any_byte_on() {
        let dir = tempfile::tempdir().unwrap();
        let [own, theirs] = ["a", "b"].map(|name| Logbook::within(&dir.path().join(name)));
        let line = |time_ms| {
            Observation { time_ms, host: "h".into(), fact: Fact::Stopped, stamp: None }.line()
        };
        let pages = [1, 2].map(|writer| Page { day: 0, writer });
        let text = Vec::from_iter((0..30_000).flat_map(line));
        pages.iter().for_each(|&page| own.append(page, &text).unwrap());
        let (mut given, end) = (Lengths::from(pages.map(|page| (page, 9))), text.len() as u64);
        while given.values().any(|&it| it < end) {
            let lacking = given.iter().map(|(&page, &from)| (page, from..end));
            let (excerpts, ends) = cut(&own, lacking.filter(|it| !it.1.is_empty()).collect());
            assert!(excerpts.iter().map(|it| it.1.len()).sum::<usize>() < REQUEST_BYTES + 99);
            theirs.merge_all(&excerpts).unwrap();
            given.extend(ends);
        }
        assert!(pages.iter().all(|&page| theirs.read(page) == text));
    }
}
