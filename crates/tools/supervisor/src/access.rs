//! Keeps the host's [revocations] in step with other hosts', and writes down what its servers have denied.

use super::Host;
use crate::quota::Quota;
use axum::extract::{RawQuery, State};
use axum::routing::{get, post};
use axum::{Extension, Json, Router, http::StatusCode};
use deploy::events::{Fact, Notice};
use futures_util::future::join_all;
use net::revocations::{self, Listing, Revocation};
use net::{Client, Denial, Operator};
use rand::seq::IteratorRandom;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::task::spawn_blocking;

/// Between two rounds. A client keeps an idle connection for a little longer.
const PAUSE: Duration = Duration::from_secs(4);
/// The same for a keeper that has yet to catch up.
const RETRY: Duration = Duration::from_millis(200);
/// Of one operator, a host writes down so many denied commands a minute, and one denied read.
const DENIALS_PER_MINUTE: u32 = 60;

/// It lasts through a change of plan.
static HAS_CAUGHT_UP: AtomicBool = AtomicBool::new(false);

pub fn routes(host: Arc<Host>) -> Router {
    let list = async |State(host): State<Arc<Host>>, RawQuery(known)| {
        let (network, has_caught_up) = (&host.bundle.network, HAS_CAUGHT_UP.load(Relaxed));
        let is_known = known == Some(revocations::digest(network));
        let revocations = if is_known { Vec::new() } else { revocations::all(network) };
        Json(Listing { revocations, has_caught_up })
    };
    let quotas = Arc::new(Quotas::default());
    let note = async move |State(host): State<Arc<Host>>,
                           by: Extension<Operator>,
                           Json(denial): Json<Denial>| {
        // Only the host's own servers name somebody else.
        let denial = Denial { operator: by.name().unwrap_or(denial.operator), ..denial }.abridged();
        if quotas.admit(&denial, Instant::now()) {
            host.events.note(Fact::Denied(denial));
        }
        Json(())
    };
    Router::new()
        .route(revocations::ROUTE, get(list).post(take))
        .route(net::DENIAL, post(note))
        .with_state(host)
}

async fn take(
    State(host): State<Arc<Host>>,
    Json(all): Json<Vec<Revocation>>,
) -> Result<Json<()>, (StatusCode, String)> {
    let is_revoked = |badge: &net::Badge| revocations::has(&host.bundle.network, badge);
    let news = Vec::from_iter(all.iter().map(|it| it.badge.clone()).filter(|it| !is_revoked(it)));
    let stored = revocations::store(&host.bundle.network, all).await;
    let (taken, unsigned) = news.into_iter().partition::<Vec<_>, _>(is_revoked);
    for badge in taken {
        host.events.note(Fact::Notice(Notice::Revoked(badge)));
    }
    crate::claims::require(unsigned.is_empty(), "a revocation lacks the authority's signature")?;
    stored.map(Json).map_err(|cause| (StatusCode::INSUFFICIENT_STORAGE, cause.to_string()))
}

/// For a host that was down or cut off. A keeper asks one more host in each round, which brings what its whole zone has
/// missed. So does a host that no keeper answers.
pub async fn keep_asking(host: Arc<Host>) -> anyhow::Result<()> {
    let (client, directory) =
        (Client::for_polls(&host.bundle.network)?, &host.bundle.network.directory);
    let mark = revocations::mark_of_whole_set(&host.bundle.network).expect("a host has data");
    let is_sound = revocations::load(client.network()) && !host.driver.is_put_back();
    let may_lack = !is_sound && !HAS_CAUGHT_UP.load(Relaxed);
    if may_lack {
        let _ = std::fs::remove_file(&mark);
    }
    let mut is_marked = !may_lack && mark.exists();
    let mut others = BTreeSet::from_iter(directory.keepers.iter().copied());
    let is_keeper = others.remove(&host.bundle.number());
    // What a lost disk had is on only one other keeper for sure, and it may be either.
    let mut unheard = if is_marked { BTreeSet::new() } else { others.clone() };
    let mut asks_around = true;
    loop {
        let mut hosts = others.clone();
        hosts.extend(directory.hosts.keys().filter(|_| asks_around).choose(&mut rand::rng()));
        hosts.remove(&host.bundle.number());
        let ask = async |it| revocations::ask(&client, it).await.ok().map(|_| it);
        let heard = join_all(hosts.into_iter().map(ask)).await;
        asks_around = is_keeper || !others.iter().any(|&it| heard.contains(&Some(it)));
        unheard.retain(|&it| !heard.contains(&Some(it)));
        HAS_CAUGHT_UP.fetch_or(unheard.is_empty(), Relaxed);
        // This mends what the disk has lost, damaged or refused.
        let stored = revocations::store(client.network(), revocations::all(client.network())).await;
        if unheard.is_empty() && stored.is_ok() {
            let mark = mark.clone();
            is_marked = is_marked || spawn_blocking(move || leave_mark(&mark)).await?.is_ok();
        }
        tokio::time::sleep(if is_keeper && !unheard.is_empty() { RETRY } else { PAUSE }).await;
    }
}

fn leave_mark(path: &std::path::Path) -> std::io::Result<()> {
    net::files::create_private_dir(path.parent().expect("it is in `revoked`"))?;
    net::files::write_private(path, &[])
}

struct Quotas {
    reads: Quota,
    commands: Quota,
}

impl Default for Quotas {
    fn default() -> Self {
        Self { reads: Quota::per_minute(1), commands: Quota::per_minute(DENIALS_PER_MINUTE) }
    }
}

impl Quotas {
    fn admit(&self, Denial { operator, what, .. }: &Denial, now: Instant) -> bool {
        let quota = if what == Denial::READ { &self.reads } else { &self.commands };
        // A client names an outvoted recorder unasked.
        !what.ends_with(deploy::api::OUTVOTED) && quota.admit(operator, now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_denials_is_capped_each_minute_and_hides_no_other_operators() {
        let (quotas, began) = (Quotas::default(), Instant::now());
        let noted = |operator: &str, what: &str, seconds| {
            let ground = net::Ground::Revoked;
            let denial = Denial { operator: operator.into(), what: what.into(), ground };
            (0..500).filter(|_| quotas.admit(&denial, began + Duration::from_secs(seconds))).count()
        };
        assert_eq!(noted("north", Denial::READ, 0), 1);
        assert_eq!(noted("north", "stop", 0), 60);
        assert_eq!(noted("north", "stop", 59), 0);
        assert_eq!(noted("south", "stop", 59), 60);
        assert_eq!(noted("north", "stop", 60), 60);
    }
}
