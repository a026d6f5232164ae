//! Lets a host whose data is a copy go on while another host of its zone is dead.
//!
//! The copy may be from before a change that the dead host helped to decide. But a recorder that is
//! written off decides nothing. So if the third recorder serves on its own disk, and has written that one
//! off, the copy's may start. The log lets it serve only if its disk has the same write-off.

use super::Host;
use deploy::share::Job;
use net::Endpoint;
use quorum::{DiskMeta, Standing};
use recorder::api::{FOR_HOSTS, STANDING};
use std::time::Duration;

const PAUSE: Duration = Duration::from_secs(1);
const LIMIT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Partners {
    Lacking,
    /// Each of its recorders has one, and may start. Its word still counts for no other copy.
    Found,
    /// All its recorders serve, so its plan is the present one.
    Joined,
}

impl Partners {
    /// Waits for the next stage.
    pub async fn advance(self, host: &Host, client: &net::Client) -> Self {
        let next = match self {
            Self::Lacking => Self::Found,
            _ => Self::Joined,
        };
        loop {
            tokio::time::sleep(PAUSE).await;
            let zones = host.bundle.share.members.iter().filter_map(|member| match &member.job {
                Job::Recorder { zone, seat, zones, .. } => Some((zones[zone], usize::from(*seat))),
                _ => None,
            });
            let has_come = async |(zone, seat): ([Endpoint; quorum::SEATS], usize)| match next {
                Self::Found => has_partner(client, zone, seat).await,
                _ => sure_disk(client, zone[seat]).await.is_some(),
            };
            let all = futures_util::future::join_all(zones.map(has_come)).await;
            if !all.contains(&false) {
                return next;
            }
        }
    }
}

async fn has_partner(client: &net::Client, zone: [Endpoint; quorum::SEATS], seat: usize) -> bool {
    let [one, other] = [1, 2].map(|step| (seat + step) % quorum::SEATS);
    let disks = tokio::join!(sure_disk(client, zone[one]), sure_disk(client, zone[other]));
    match disks {
        // In another of its host's zones, all may be well. One of any two knows of a change.
        (Some(_), Some(_)) => true,
        (Some(disk), None) => disk.written_off == Some(other as u8),
        (None, Some(disk)) => disk.written_off == Some(one as u8),
        (None, None) => false,
    }
}

/// None unless that recorder has served under this host's plan, on a disk that it knows not to be old.
async fn sure_disk(client: &net::Client, recorder: Endpoint) -> Option<DiskMeta> {
    let path = format!("{FOR_HOSTS}{STANDING}");
    let Standing { disk, is_current, .. } = client.get_json(recorder, &path, LIMIT).await.ok()?;
    (is_current && disk.has_served).then_some(disk)
}
