//! Whether a zone may give up a silent recorder's disk on a guess.
//!
//! It may once the other two each have all that the zone has ever committed, so that either may then turn out to be old.
//! The log's model check has this rule as `Fault::Repair`.

use net::{Client, Endpoint};
use quorum::{SEATS, Standing};
use recorder::api::{PACKED_STATUS, Phase, Progress, STANDING, Status};
use std::time::Duration;

/// For a recorder's answer.
const LIMIT: Duration = Duration::from_secs(1);
/// Between two looks, for what was stored at the first to be committed.
const PAUSE: Duration = Duration::from_millis(100);
const LOOKS: usize = 10;

/// A recorder that does not answer counts against it.
pub async fn can_do_without(client: &Client, zone: [Endpoint; SEATS], seat: usize) -> bool {
    let [standing, status] =
        [STANDING, PACKED_STATUS].map(|it| recorder::agreement::route(client, it));
    let [one, other] = [1, 2].map(|step| (seat + step) % SEATS);
    // From a write-off on, every commit is on both disks.
    let write_off = async || {
        let ask =
            async |at: usize| client.get_json::<Standing>(zone[at], &standing, LIMIT).await.ok();
        let mut all = [None; SEATS];
        (all[one], all[other]) = tokio::join!(ask(one), ask(other));
        quorum::is_written_off(all, seat).then(|| all.map(|it| it.map(|it| it.disk.starts)))
    };
    let look = async || {
        let ask = async |at: usize| {
            let it = client.get_packed::<Status>(zone[at], &status, LIMIT).await.ok()?;
            (it.phase == Phase::Serving && it.disk.lacks.is_none()).then_some(it.columns)
        };
        let (one, other) = tokio::join!(ask(one), ask(other));
        Some([one?, other?])
    };
    let judge = async {
        let (first, before) = (write_off().await?, look().await?);
        for _ in 0..LOOKS {
            tokio::time::sleep(PAUSE).await;
            if have_caught_up(&before, &look().await?) {
                return (write_off().await? == first).then_some(());
            }
        }
        None
    };
    judge.await.is_some()
}

/// What a new disk in that seat will copy: as much as the smaller of the other two holds.
pub async fn bytes_to_copy(client: &Client, zone: [Endpoint; SEATS], seat: usize) -> u64 {
    let route = recorder::agreement::route(client, PACKED_STATUS);
    let ask = async |step: usize| {
        let status = client.get_packed::<Status>(zone[(seat + step) % SEATS], &route, LIMIT).await;
        status.ok().map(|it| it.disk.used_bytes)
    };
    let (one, other) = tokio::join!(ask(1), ask(2));
    one.into_iter().chain(other).min().unwrap_or(0)
}

/// Whether both have committed all that either had stored. Before the write-off, one may have committed that with the third.
fn have_caught_up(before: &[Vec<Progress>; 2], now: &[Vec<Progress>; 2]) -> bool {
    let has = |(before, now): (&Progress, &Progress)| {
        before.stored.is_some() && now.next >= before.stored
    };
    before.iter().all(|before| {
        now.iter().all(|now| before.len() == now.len() && before.iter().zip(now).all(has))
    })
}
