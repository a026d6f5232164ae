//! With `--keep`, drops old ticks where no recorder does: from the disks of recorders that a change has taken from
//! this host, and from a restored bundle.

use super::Host;
use anyhow::Result;
use deploy::events::Checking;
use deploy::share::Job;
use deploy::{api, change, names};
use futures_util::future::join_all;
use recorder::agreement::WITNESSES;
use recorder::api::{FOR_HOSTS, PACKED_STATUS, Status};
use std::sync::Arc;
use std::time::Duration;
use volumes::Shelf;

const PAUSE: Duration = Duration::from_secs(5);

/// Those that still have ticks.
fn shelves(host: &Host) -> Vec<Shelf> {
    let disks = std::fs::read_dir(host.bundle.data.join(names::RECORDERS)).into_iter().flatten();
    let is_present = |name: &str| host.bundle.share.members.iter().any(|it| it.node.name == name);
    let is_former = |name: &str| name.starts_with("rec-") && !is_present(name);
    let former = disks.flatten().filter(|it| it.file_name().to_str().is_some_and(is_former));
    former.map(|it| Shelf::within(&it.path())).filter(|it| it.names().next().is_some()).collect()
}

pub async fn keep_dropping(host: Arc<Host>) -> Result<()> {
    if host.bundle.settings.keep_seconds.is_some() {
        tokio::try_join!(drop_from_former_disks(&host), drop_from_bundle(&host))?;
    }
    std::future::pending().await
}

/// Returns once the bundle has no ticks left.
async fn drop_from_bundle(host: &Host) -> Result<()> {
    let Some(shelf) = host.bundle.restored_shelf() else { return Ok(()) };
    let (client, mut floor) = (net::Client::new(&host.bundle.network)?, 0);
    loop {
        let shelf = shelf.clone();
        let empties = move || {
            shelf.drop_below(floor);
            shelf.names().next().is_none()
        };
        if tokio::task::spawn_blocking(empties).await? {
            return Ok(());
        }
        tokio::time::sleep(PAUSE).await;
        floor = lowest_floor(host, &client).await.unwrap_or(0);
    }
}

/// Of the zones in which the host has a recorder. None unless two recorders of each answer, since one may be faulty.
async fn lowest_floor(host: &Host, client: &net::Client) -> Option<u64> {
    let (path, mut floors) = (format!("{FOR_HOSTS}{PACKED_STATUS}"), Vec::new());
    for member in &host.bundle.share.members {
        let Job::Recorder { zone, zones, .. } = &member.job else { continue };
        let answers = zones[zone].map(|seat| client.get_packed::<Status>(seat, &path, PAUSE));
        let statuses = Vec::from_iter(join_all(answers).await.into_iter().flatten());
        (statuses.len() >= WITNESSES).then_some(())?;
        floors.extend(statuses.iter().map(|it| it.base.map_or(0, |base| base.reach)));
    }
    floors.into_iter().min()
}

/// Like a recorder, it deletes one step late. The next plan's recorders may be filling such a disk.
async fn drop_from_former_disks(host: &Arc<Host>) -> Result<()> {
    let Some(change::Succession { keepers, .. }) = &host.bundle.opening.succession else {
        return Ok(());
    };
    let client = net::Client::new(&change::reaching(&host.bundle.network, keepers))?;
    let mut floor = 0;
    loop {
        tokio::time::sleep(PAUSE).await;
        let own = host.clone();
        let shelves = tokio::task::spawn_blocking(move || shelves(&own)).await?;
        for &keeper in keepers.keys().filter(|_| !shelves.is_empty()) {
            let answer = client.get_json::<Checking>(api::supervisor(keeper), api::CHECKING, PAUSE);
            let Some(later) = answer.await.ok().map(|it| it.floor).filter(|&it| it > floor) else {
                continue;
            };
            let (passed, shelves) = (std::mem::replace(&mut floor, later), shelves.clone());
            tokio::task::spawn_blocking(move || {
                shelves.iter().map(|it| it.drop_below(passed)).sum::<u64>()
            })
            .await?;
            break;
        }
    }
}
