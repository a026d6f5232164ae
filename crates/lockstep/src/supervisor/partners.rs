//! Lets a host whose data is a copy go on while another host of its zone is dead.
//!
//! The copy may be from before a change that the dead host helped to decide. But a recorder that is
//! written off decides nothing. So if the third recorder serves on its own disk, and has written that one
//! off, the copy's may start. The log lets it serve only if its disk has the same write-off.

use super::Host;
use deploy::share::Job;
use net::Endpoint;
use recorder::api::{FOR_HOSTS, WRITTEN_OFF};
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
                _ => written_off(client, zone[seat]).await.is_ok(),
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
    let is_partner = async |peer: usize, third| {
        written_off(client, zone[peer]).await.is_ok_and(|it| it == Some(third))
    };
    let (first, second) = tokio::join!(is_partner(one, other), is_partner(other, one));
    first || second
}

/// It fails unless that recorder serves, under this host's plan.
async fn written_off(
    client: &net::Client,
    recorder: Endpoint,
) -> Result<Option<usize>, net::Error> {
    client.get_json(recorder, &format!("{FOR_HOSTS}{WRITTEN_OFF}"), LIMIT).await
}
