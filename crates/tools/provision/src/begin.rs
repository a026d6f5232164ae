//! The one step that lets a deployment begin at tick 0.
//!
//! Blank machines cannot tell the first day from the day after all of them were wiped, so the
//! directory of bundles remembers. It stores every host's disk number before it invites any, and
//! invites no other disk ever. Once all have begun, it invites none. A copy of the directory would
//! remember nothing of that, and so invites nobody unless it is said to be the only one.

use crate::bundles;
use crate::charter::{Roll, check_original};
use deploy::api::{self, DiskStatus, Invitation};
use deploy::{DirLock, DiskStanding, Error, names, stored};
use net::Client;
use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};
use tokio::task::JoinSet;

const LIMIT: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(100);
/// The pause between two reminders doubles from the first to the second.
const REMINDERS: [Duration; 2] = [Duration::from_secs(3), Duration::from_secs(60)];
/// How many hosts a reminder names.
const NAMED: usize = 3;

/// Returns once no host waits to begin, and says whether the deployment had begun before. It may
/// be cut short and run again. `remind` hears now and then whom it waits for.
pub async fn begin(out: &Path, has_moved: bool, remind: impl Fn(String)) -> Result<bool, Error> {
    let cluster = bundles::cluster(out)?;
    let client = cluster.client()?;
    let _lock = DirLock::take(out)?;
    let path = out.join(names::ROLL);
    let roll = path.try_exists().unwrap_or(true).then(|| stored::read_json(&path)).transpose()?;
    let disks = match roll.unwrap_or(Roll::New) {
        Roll::Inviting(disks) => disks,
        Roll::Begun => return Ok(true),
        Roll::New => {
            let found = call(&client, &BTreeMap::new(), |_| true, &remind).await;
            // Then this directory is a copy from before the beginning.
            if found.values().any(|host| host.standing == DiskStanding::First) {
                return stored::write_json(&path, &Roll::Begun).map(|()| true);
            }
            if !has_moved {
                check_original(out)?;
            }
            let disks: BTreeMap<_, _> = found.iter().map(|(&host, it)| (host, it.disk)).collect();
            stored::write_json(&path, &Roll::Inviting(disks.clone()))?;
            disks
        }
    };
    let settled = |host: &DiskStatus| host.standing != DiskStanding::Unknown;
    let strangers = |host: &DiskStatus| disks.get(&host.host) != Some(&host.disk);
    let found = call(&client, &disks, |host| settled(host) || strangers(host), &remind).await;
    let is_first =
        |host: &&u32| found.get(host).is_some_and(|it| it.standing == DiskStanding::First);
    let mut zones = 0..cluster.manifest.zones.len() as u32;
    if let Some(zone) = zones.find(|&it| cluster.keepers(it).iter().filter(is_first).count() < 2) {
        return Err(Error::Refused(format!(
            "two hosts of zone {zone} have been wiped or replaced, so this deployment cannot begin; make a new one"
        )));
    }
    stored::write_json(&path, &Roll::Begun).map(|()| false)
}

/// Asks every host until its answer is `enough`, and invites those of `disks`.
async fn call(
    client: &Client,
    disks: &BTreeMap<u32, u64>,
    enough: impl Fn(&DiskStatus) -> bool,
    remind: impl Fn(String),
) -> BTreeMap<u32, DiskStatus> {
    let (mut found, mut reminded, mut pause) = (BTreeMap::new(), Instant::now(), REMINDERS[0]);
    loop {
        let mut hosts = client.network().directory.all();
        hosts.retain(|host, _| !found.contains_key(host));
        let ask = |&host: &u32| {
            let (client, invitation) =
                (client.clone(), Invitation { disk: disks.get(&host).copied() });
            async move {
                let answer =
                    client.post_json(api::supervisor(host), api::BEGIN, &invitation, LIMIT);
                (host, answer.await)
            }
        };
        let mut late = Vec::new();
        for (host, answer) in hosts.keys().map(ask).collect::<JoinSet<_>>().join_all().await {
            let why = match answer {
                Ok(DiskStatus { host: other, .. }) if other != host => {
                    "its address runs another host's bundle".into()
                }
                Ok(status) if enough(&status) => {
                    found.insert(host, status);
                    continue;
                }
                Ok(_) => "it has yet to hear from all its neighbours".into(),
                Err(error) => error.to_string(),
            };
            late.push(format!("waiting for host {}: {why}", hosts[&host].name));
        }
        if late.is_empty() {
            return found;
        }
        if reminded.elapsed() >= pause {
            late.sort();
            if let more @ 2.. = late.len().saturating_sub(NAMED) {
                late.splice(NAMED.., [format!("waiting for {more} more hosts")]);
            }
            remind(late.join("\n"));
            (reminded, pause) = (Instant::now(), REMINDERS[1].min(2 * pause));
        }
        tokio::time::sleep(POLL).await;
    }
}
