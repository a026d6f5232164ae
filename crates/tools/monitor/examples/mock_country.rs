//! Answers for every supervisor and recorder of a deployment, so that the operator's commands can be timed at a size
//! that one machine cannot run. TLS, the guard and the messages are real, and the reports are made up.
//!
//! `mock_country BUNDLES STATE [LOGBOOKS]`. The hosts' addresses must be on loopback. The file STATE may have the words
//! `late`, for a railway in trouble, and `cut=PREFIX`. LOGBOOKS has a host's data directory under each name.

use axum::{Json, Router, extract::Path, routing::get};
use deploy::api::{self, ControllerHealth, HostStatus, MediumReport, NodeStatus};
use deploy::events::{Index, Logbook, Observation, Page, Recent};
use deploy::{Cluster, HostBundle, Instance, PlanInfo, share::Job};
use net::Packed;
use protocol::health::{BufferHealth, Health, Speed, Summary, Wait};
use recorder::api::{Column, Phase, Progress, Status};
use std::{net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, tcp};
use tokio::time::{Instant, sleep, sleep_until};

/// A server listens so far above its port, behind the delay.
const HIDDEN: u16 = 20_000;

struct Country {
    cluster: Cluster,
    info: PlanInfo,
    state: std::sync::Mutex<String>,
    began: Instant,
}

impl Country {
    fn is_cut(&self, host: u32) -> bool {
        let (state, hosts) = (self.state.lock().unwrap(), &self.cluster.network.directory.hosts);
        let mut cuts = state.split_whitespace().filter_map(|it| it.strip_prefix("cut="));
        cuts.any(|it| hosts[&host].name.starts_with(it))
    }

    fn is_late(&self) -> bool {
        self.state.lock().unwrap().contains("late")
    }

    fn tick(&self) -> u64 {
        100_000 + self.began.elapsed().as_millis() as u64 / 20
    }

    fn epoch(&self, controller: u32) -> quorum::Epoch {
        let is_away = self.is_cut(self.cluster.manifest.nodes[controller as usize].host);
        let all = [0, u64::MAX].map(|nonce| quorum::Epoch { counter: 1, nonce });
        all.into_iter().find(|it| (it.instance() == Instance::Standby) == is_away).unwrap()
    }

    fn health(&self, controller: u32, instance: Instance) -> Health {
        let (latest, tick) = (self.epoch(controller), self.tick());
        let running = latest.instance() == instance;
        let summary =
            Summary { triggers: tick, running, stands_by: !running, latest, ..<_>::default() };
        let count = self.info.controllers[controller as usize].buffers.len() as u32;
        let (all, millihertz) =
            (0..count * u32::from(running), if self.is_late() { 29_000 } else { 50_000 });
        let buffer = |buffer| BufferHealth {
            buffer,
            tick: tick - u64::from(buffer * controller % 13),
            idle: 0,
            wait: Wait::Pace,
            substituted: None,
        };
        let speed = |it| Speed { buffer: Some(it), millihertz, has_stalled: false };
        let (buffers, speeds) = (all.clone().map(buffer).collect(), all.map(speed).collect());
        Health { summary, buffers, speeds, ..<_>::default() }
    }

    fn instruments(&self, bundle: &HostBundle) -> (Vec<ControllerHealth>, Vec<MediumReport>) {
        let (mut controllers, mut media) = (Vec::new(), Vec::new());
        for member in &bundle.share.members {
            if let Job::Controller { image, .. } = &member.job {
                let (controller, instance) =
                    (image.controller, image.instance().unwrap_or_default());
                let health = Some(self.health(controller, instance));
                controllers.push(ControllerHealth { controller, instance, health });
            } else if let Job::Medium { peers, .. } = &member.job {
                let (segment, is_late) = (member.node.segment, self.is_late());
                let wait = |host| Some(if self.is_cut(host) { 9_000 } else { 3 });
                let fault = node::medium::LinkFault { late_ms: 60, overdue_ms: 0 };
                let late = peers.iter().filter(|it| is_late && (it.segment + segment) % 9 == 0);
                let usual_us = if is_late { 100 * (segment % 90) } else { 0 };
                media.push(MediumReport {
                    segment,
                    counts: <_>::default(),
                    silent_ms: peers
                        .iter()
                        .map(|it| (it.segment, wait(it.endpoint.host)))
                        .collect(),
                    links: peers.iter().map(|it| (it.segment, <_>::default())).collect(),
                    strain: node::medium::Strain { usual_us, ..<_>::default() },
                    faults: late.map(|it| (it.segment, fault)).collect(),
                });
            }
        }
        (controllers, media)
    }

    fn recorder(&self, zone: u32, seat: u8) -> Status {
        let (manifest, tick) = (&self.cluster.manifest, self.tick());
        let inputs = (0..).zip(&manifest.inputs).map(|(at, it)| (Column::Input(at), it.zone));
        let streams = (0..).zip(&manifest.streams).map(|(at, it)| (Column::Output(at), it.zone));
        let progress = |((column, _), at): (_, u64)| Progress {
            column,
            first: 0,
            next: Some(tick - at % 7),
            stored: Some(tick - at % 7 + at % 2),
            last_ms: Some(deploy::events::unix_ms() - at % 20),
            stop: None,
        };
        let is_own = |it: &(u32, &deploy::Node)| {
            (it.1.role, it.1.zone) == (deploy::Role::Controller, Some(zone))
        };
        Status {
            zone,
            seat,
            phase: Phase::Serving,
            era: None,
            why: None,
            head: None,
            base: None,
            pruned: 0,
            columns: inputs
                .chain(streams)
                .filter(|it| it.1 == zone)
                .zip(0..)
                .map(progress)
                .collect(),
            epochs: (0..).zip(&manifest.nodes).filter(is_own).map(|it| self.epoch(it.0)).collect(),
            disk: <_>::default(),
        }
    }
}

/// Gives each line its checksum, so that a script may have made it.
fn sum((page, text): (Page, Vec<u8>)) -> (Page, Vec<u8>) {
    let line = |it: &[u8]| serde_json::from_slice::<Observation>(it.get(17..)?).ok();
    (page, text.split(|&it| it == b'\n').filter_map(line).flat_map(|it| it.line()).collect())
}

fn supervisor(country: &'static Country, bundle: &'static HostBundle, logbook: Logbook) -> Router {
    let (name, pages) =
        (&bundle.host().name, &*Vec::from_iter(logbook.read_all().into_iter().map(sum)).leak());
    let all = pages.iter().flat_map(|it: &(Page, Vec<u8>)| Observation::all_in(&it.1));
    let (own, copies): (Vec<_>, Vec<_>) = all.partition(|it| it.host == *name);
    let boot = own.last().and_then(|it| it.id()).map_or(0, |it| it.boot);
    let room = 64 + 12 * bundle.share.members.len();
    let rooms = [room, room + 1024 * usize::from(bundle.share.has_recorders())];
    let latest = [own, copies]
        .into_iter()
        .zip(rooms)
        .map(|it| Vec::from_iter(it.0.into_iter().rev().take(it.1)));
    let latest = &*Vec::from_iter(latest).leak();
    let survey = async move |Path(cursor): Path<u64>, axum::extract::RawQuery(most)| {
        let up = |it: &deploy::share::Member| NodeStatus {
            pid: Some(9),
            ..NodeStatus::down(&it.node, None)
        };
        let status = HostStatus {
            host: bundle.host().clone(),
            pid: 9,
            build: deploy::upgrade::Build::running().clone(),
            nodes: bundle.share.members.iter().map(up).collect(),
            faults: <_>::default(),
            abandoned: None,
            devices: Vec::new(),
        };
        let most = if cursor == 0 { most.map_or(usize::MAX, |it| it.parse().unwrap()) } else { 0 };
        let observations = latest.iter().flat_map(|it| it.iter().take(most)).cloned().collect();
        let recent = Recent { boot, cursor: 1, observations, ..<_>::default() };
        Packed((serde_json::to_string(&status).unwrap(), country.instruments(bundle), recent))
    };
    let index = async move || {
        let silent = bundle.neighbours().into_iter().filter(|&it| country.is_cut(it));
        let silent = silent.map(|it| country.cluster.network.directory.hosts[&it].name.clone());
        let pages = pages.iter().map(|it| (it.0, it.1.len() as u64)).collect();
        Packed(Index { boot, pages, silent: silent.collect() })
    };
    let read = async move |Path(names): Path<String>| {
        Packed(Vec::from_iter(pages.iter().filter(|it| names.contains(&it.0.name()))))
    };
    Router::new()
        .route(api::MOVES, get(async || Json(api::Moves::new())))
        .route(&format!("{}/{{cursor}}", api::SURVEY), get(survey))
        .route(api::LOGBOOK, get(index))
        .route(&format!("{}/{{names}}", api::LOGBOOK), get(read))
}

async fn delay(mut from: tcp::OwnedReadHalf, mut to: tcp::OwnedWriteHalf, by: Duration) {
    let (sender, mut queue) = tokio::sync::mpsc::unbounded_channel::<(Instant, Vec<u8>)>();
    tokio::spawn(async move {
        while let Some((due, bytes)) = queue.recv().await {
            sleep_until(due).await;
            let _ = to.write_all(&bytes).await;
        }
    });
    let mut bytes = Vec::with_capacity(1 << 14);
    while let Ok(1..) = from.read_buf(&mut bytes).await {
        let _ = sender.send((Instant::now() + by, bytes.clone()));
        bytes.clear();
    }
}

async fn serve(country: &'static Country, bundle: &'static HostBundle, port: u16, routes: Router) {
    let open = bundle.socket(port);
    let hidden = SocketAddr::new(open.ip(), open.port() + HIDDEN);
    tokio::spawn(net::Server::bind(&bundle.network, hidden).unwrap().serve(routes));
    let listener = TcpListener::bind(open).await.unwrap();
    let one_way = Duration::from_millis(if bundle.host().name.starts_with("dc") { 4 } else { 20 });
    while let Ok((mut near, _)) = listener.accept().await {
        tokio::spawn(async move {
            if country.is_cut(bundle.number()) {
                return drop(tokio::io::copy(&mut near, &mut tokio::io::sink()).await);
            }
            // For TCP's own round trip.
            sleep(2 * one_way).await;
            let far = TcpStream::connect(hidden).await.unwrap();
            [&near, &far].into_iter().for_each(|it| it.set_nodelay(true).unwrap());
            let (near, far) = (near.into_split(), far.into_split());
            tokio::join!(delay(near.0, far.1, one_way), delay(far.0, near.1, one_way));
        });
    }
}

fn main() {
    let paths = Vec::from_iter(std::env::args().skip(1).map(PathBuf::from));
    let cluster = Cluster::read(&paths[0].join("client")).unwrap();
    let (info, state) = (cluster.plan_info().unwrap(), <_>::default());
    let country = &*Box::leak(Country { cluster, info, state, began: Instant::now() }.into());
    let country: &'static Country = country;
    let runtime = Arc::new(net::runtime_for(usize::MAX).unwrap());
    for host in country.cluster.network.directory.hosts.values() {
        let dir = paths[0].join("hosts").join(&host.name);
        let bundle: &'static HostBundle =
            Box::leak(HostBundle::open(&dir, &dir.join("data")).unwrap().into());
        let logbook = Logbook::within(&paths.get(2).unwrap_or(&dir).join(&host.name));
        runtime.spawn(serve(country, bundle, 0, supervisor(country, bundle, logbook)));
        for member in &bundle.share.members {
            if let Job::Recorder { zone, seat, ref zones, .. } = member.job {
                let status = get(async move || Packed(country.recorder(zone, seat)));
                let routes = Router::new().route(recorder::api::PACKED_STATUS, status);
                runtime.spawn(serve(country, bundle, zones[&zone][usize::from(seat)].port, routes));
            }
        }
    }
    println!("ready");
    loop {
        *country.state.lock().unwrap() = std::fs::read_to_string(&paths[1]).unwrap_or_default();
        std::thread::sleep(Duration::from_millis(100));
    }
}
