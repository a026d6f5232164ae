//! Tells the hosts of a change that have no neighbour to hear of it from: spares, and hosts that it has retired.
//!
//! Such a host asks those that it knows from its own plan, and all of them may have been retired while it was off.

use super::Host;
use control::host::Event;
use deploy::api::{self, Moves};
use deploy::share::Job;
use deploy::{names, stored};
use recorder::api::{FOR_HOSTS, PACKED_STATUS, Phase, Status};
use std::sync::Arc;
use std::time::Duration;

const PAUSE: Duration = Duration::from_secs(3);

/// For a host with a recorder of the first zone.
pub async fn keep_telling(host: Arc<Host>) -> anyhow::Result<()> {
    let bundle = &host.bundle;
    let recorder = bundle.share.members.iter().find_map(|member| match &member.job {
        Job::Recorder { zone: 0, seat, zones, .. } => Some(zones[&0][usize::from(*seat)]),
        _ => None,
    });
    // Only a change brings that file.
    let outliers = stored::read_json::<Moves>(&bundle.dir.join(names::OUTLIERS));
    let Some((recorder, outliers)) = recorder.zip(outliers.ok().filter(|it| !it.is_empty())) else {
        return std::future::pending().await;
    };
    let client = net::Client::new(&deploy::change::reaching(&bundle.network, &outliers))?;
    let path = format!("{FOR_HOSTS}{PACKED_STATUS}");
    let tell = async |(&number, outlier): (&u32, &net::Host)| {
        let turn = client.get_json::<usize>(api::supervisor(number), api::TURN, PAUSE).await;
        if turn.is_ok_and(|it| it < bundle.turn()) {
            host.step(Event::Behind(number, outlier.clone()));
        }
    };
    loop {
        tokio::time::sleep(PAUSE).await;
        // Otherwise its plan may be from a change that was undone.
        let status = client.get_packed::<Status>(recorder, &path, PAUSE).await;
        if status.is_ok_and(|it| it.phase == Phase::Serving) {
            futures_util::future::join_all(outliers.iter().map(tell)).await;
        }
    }
}
