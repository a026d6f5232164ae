//! With `--keep`, drops old ticks from the disks of recorders that a change has taken from this host.

use super::Host;
use anyhow::Result;
use deploy::events::Checking;
use deploy::{api, change, names};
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

/// Like a recorder, it deletes one step late. The next plan's recorders may be filling such a disk.
pub async fn keep_dropping(host: Arc<Host>) -> Result<()> {
    let succession = host.bundle.opening.succession.as_ref();
    let Some(keepers) =
        succession.map(|it| &it.keepers).filter(|_| host.bundle.settings.keep_seconds.is_some())
    else {
        return std::future::pending().await;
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
