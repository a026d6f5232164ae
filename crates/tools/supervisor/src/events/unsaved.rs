//! A dead host cannot write down that its streams stand still, so the hosts with their recorders do.
//!
//! Such a host asks its zone's recorders only while one of its neighbours is silent.

use super::{Host, PERIOD, lock, now_ms};
use deploy::events::{Fact, STALL_MS, Term};
use deploy::share::Job;
use deploy::{HostBundle, Instance};
use futures_util::future::join_all;
use port::NodeId;
use recorder::api::{Column, FOR_HOSTS, PACKED_STATUS, Phase, Status};
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

/// One controller's streams, as the recorders last showed them.
struct Watch {
    /// Summed over the streams.
    ticks: u64,
    /// When that was last seen to grow.
    grew: u64,
    is_noted: bool,
}

pub async fn keep_witnessing(host: Arc<Host>) -> anyhow::Result<()> {
    if !host.bundle.share.has_recorders() {
        return std::future::pending().await;
    }
    let (client, mut watches) = (net::Client::new(&host.bundle.network)?, BTreeMap::new());
    loop {
        tokio::time::sleep(PERIOD).await;
        let silent = lock(&host.events.silences).suspects();
        watches.retain(|_, it: &mut Watch| it.is_noted || !silent.is_empty());
        if !silent.is_empty() || !watches.is_empty() {
            look(&host, &client, &silent, &mut watches).await;
        }
    }
}

async fn look(
    host: &Host,
    client: &net::Client,
    silent: &BTreeMap<String, u64>,
    watches: &mut BTreeMap<u32, Watch>,
) {
    let (bundle, path) = (&host.bundle, format!("{FOR_HOSTS}{PACKED_STATUS}"));
    let silence = |host| silent.get_key_value(&bundle.network.directory.hosts.get(&host)?.name);
    let hosts = hosts_of_nodes(bundle);
    for member in &bundle.share.members {
        let Job::Recorder { image, zone, zones, .. } = &member.job else { continue };
        let seats = Vec::from_iter(zones[zone].into_iter().filter(|it| silence(it.host).is_none()));
        let answers =
            seats.into_iter().map(|seat| client.get_packed::<Status>(seat, &path, 2 * PERIOD));
        let mut statuses = Vec::from_iter(join_all(answers).await.into_iter().flatten());
        // A recorder that has restarted alone does not serve, and its disk still says who led.
        let serving = statuses.iter().filter(|it| it.phase == Phase::Serving).count();
        statuses.retain(|it| serving == 0 || it.phase == Phase::Serving);
        let (now, open) = (now_ms(), open_streams(&statuses, bundle.settings.tick_limit));
        for (place, log) in image.logs.iter().enumerate() {
            let epoch = statuses.iter().filter_map(|it| it.epochs.get(place)).max();
            let counts = Vec::from_iter(log.outputs.iter().filter_map(|it| open.get(it)));
            let Some(&epoch) = epoch.filter(|_| !counts.is_empty()) else { continue };
            let (controller, ticks) = (log.controller, counts.iter().copied().sum());
            let Some(watch) = watches.get_mut(&controller) else {
                watches.insert(controller, Watch { ticks, grew: 0, is_noted: false });
                continue;
            };
            if ticks > watch.ticks {
                watch.is_noted.then(|| host.events.note(Fact::Saved { controller }));
                *watch = Watch { ticks, grew: now, is_noted: false };
            }
            let leader = match epoch.instance() {
                Instance::Standby if hosts.contains_key(&NodeId::Standby(controller)) => {
                    NodeId::Standby(controller)
                }
                _ => NodeId::Controller(controller),
            };
            let Some((name, &since)) = hosts.get(&leader).and_then(|&it| silence(it)) else {
                continue;
            };
            let began = since.max(watch.grew);
            if now >= began + STALL_MS && !std::mem::replace(&mut watch.is_noted, true) {
                let (term, streams) = (Term::new(bundle.plan(), epoch), counts.len() as u32);
                let is_sure = serving >= 2;
                let fact = Fact::Unsaved { controller, term, host: name.clone(), streams, is_sure };
                host.events.note_at(began, fact);
            }
        }
    }
}

/// The most ticks that any of them has stored of each stream that has not ended.
fn open_streams(statuses: &[Status], tick_limit: Option<u64>) -> HashMap<u32, u64> {
    let mut all = HashMap::new();
    for progress in statuses.iter().flat_map(|it| &it.columns).filter(|it| it.stop.is_none()) {
        if let (Column::Output(stream), Some(ticks)) =
            (progress.column, progress.stored.max(progress.next))
        {
            all.entry(stream).and_modify(|most| *most = ticks.max(*most)).or_insert(ticks);
        }
    }
    all.retain(|_, &mut ticks| tick_limit.is_none_or(|limit| ticks < limit));
    all
}

/// Of the host's own nodes, and of those that they share cells with.
fn hosts_of_nodes(bundle: &HostBundle) -> BTreeMap<NodeId, u32> {
    let mut hosts = BTreeMap::new();
    for member in &bundle.share.members {
        hosts.extend(member.job.cells().map(|(node, _)| (node, bundle.number())));
        let Job::Medium { peers, .. } = &member.job else { continue };
        for peer in peers {
            hosts.extend(peer.nodes.iter().map(|&node| (node, peer.endpoint.host)));
        }
    }
    hosts
}
