//! One quick look at a cluster: every supervisor and recorder is asked at once, and none may keep
//! the asker waiting.

mod history;
mod leaders;
mod patience;
mod saved;
mod successors;

pub use saved::Saved;
pub(crate) use saved::recorder_name;

use crate::Events;
use deploy::api::{self, ControllerHealth, HostStatus, MediumReport, NodeStatus};
use deploy::events::{AlarmTurn, Recent};
use deploy::{Cluster, Manifest, PlanInfo, Settings};
use futures_util::future::join_all;
use history::History;
use net::Client;
use patience::{AT_MOST, Patience};
use protocol::health::{HEALTH_INTERVAL, Health};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A look takes a second sample only if it can have that by then.
const SECOND_SAMPLE_BY: Duration = Duration::from_millis(500);
/// As long as a slow second counts towards a stream's rate.
const FRESH_MS: u64 = 5_000;
/// How many times as long a [patient](Surveyor::patient) survey waits.
const PATIENT: u32 = 8;

/// Everything that a diagnosis is made from.
#[derive(Clone, Debug)]
pub struct Survey {
    pub(crate) manifest: Arc<Manifest>,
    pub(crate) plan_info: Arc<PlanInfo>,
    /// Whether this is a local run that has stopped.
    pub(crate) stopped: bool,
    pub(crate) tick_limit: Option<u64>,
    /// The share of the nominal rate that a clock may have.
    pub(crate) slowest_clock: f64,
    pub(crate) hosts: Vec<HostSurvey>,
    /// In the manifest's order. A silent host's nodes have no process id.
    pub(crate) nodes: Vec<NodeStatus>,
    /// By node, for the controllers and then their standbys.
    pub(crate) health: Vec<Option<Health>>,
    /// Likewise: whether it has missed several triggers since an earlier look.
    pub(crate) hung: Vec<bool>,
    /// By segment.
    pub(crate) media: BTreeMap<u32, MediumReport>,
    pub(crate) saved: Saved,
    /// The latest.
    pub(crate) events: Arc<Events>,
    /// The declared alarms that are on, as in [`Recent::alarms`].
    pub(crate) alarms: Vec<AlarmTurn>,
    /// Those of which no host can tell.
    pub(crate) unread_alarms: Vec<String>,
    /// Whether a lamp has fallen in the last [`FRESH_MS`].
    pub(crate) has_fresh_falls: bool,
    /// Whether the hosts have kept events that those lack.
    pub(crate) lacks_events: bool,
    /// As in [`Recent::recovered`].
    pub(crate) recovered: Vec<String>,
    /// The controllers that their standbys lead.
    pub(crate) away: BTreeSet<u32>,
    /// The pairs of which no instance and no recorder says who leads.
    pub(crate) unknown_leads: BTreeSet<u32>,
    /// Of each host that has a checker, with its name.
    pub(crate) checkers: Vec<(String, deploy::events::Checking)>,
    /// How much history the run is to keep.
    pub(crate) keep_ticks: Option<u64>,
    pub(crate) links: deploy::links::Links,
}

impl Survey {
    pub(crate) fn is_unanswered(&self) -> bool {
        self.hosts.iter().all(|it| it.answer.is_err()) && self.saved.recorders.is_empty()
    }

    /// Whether a node's process exists. Nobody knows while its host does not answer.
    pub(crate) fn is_up(&self, node: usize) -> Option<bool> {
        let host = &self.hosts[self.manifest.nodes[node].host as usize];
        (self.stopped || host.answer.is_ok()).then(|| self.nodes[node].pid.is_some())
    }
}

#[derive(Clone, Debug)]
pub(crate) struct HostSurvey {
    pub number: u32,
    pub host: net::Host,
    /// None while it does not answer.
    pub build: Option<deploy::upgrade::Build>,
    /// As in [`Recent::boot`].
    pub boot: u64,
    /// Its supervisor's process, or why that does not answer.
    pub answer: Result<u32, String>,
    /// Since its supervisor began.
    pub takeovers: u64,
    pub faults: deploy::faults::FaultRecord,
    /// As in [`deploy::api::HostStatus`].
    pub abandoned: Option<String>,
    pub devices: Vec<deploy::api::DeviceFault>,
    /// As in [`Recent::unreached`].
    pub unreached: Vec<String>,
}

/// Takes surveys, and remembers enough of each to tell a hung controller in the next.
pub struct Surveyor {
    cluster: Cluster,
    manifest: Arc<Manifest>,
    pub(crate) plan_info: Arc<PlanInfo>,
    pub(crate) client: Client,
    /// Each controller's process and trigger count, and since when it has surely had them.
    pulses: Vec<Option<(Pulse, Instant)>>,
    history: History,
    /// The number of each segment's host.
    segments: HashMap<u32, u32>,
    /// The hosts that ran another plan at the last look.
    ahead: Vec<u32>,
    /// How many times as long as `status` it waits for an answer.
    patience: u32,
}

type Pulse = (Option<u32>, u64);
type HostAnswer = (HostStatus, (Vec<ControllerHealth>, Vec<MediumReport>), Recent);

impl Surveyor {
    pub fn new(cluster: &Cluster) -> Result<Self, deploy::Error> {
        let (history, plan_info) = std::thread::scope(|scope| {
            let (history, plan_info) = (scope.spawn(|| History::new(cluster)), cluster.plan_info());
            (history.join().expect("a panic ends the process"), plan_info)
        });
        let plan_info = Arc::new(plan_info?);
        Ok(Self {
            cluster: cluster.clone(),
            manifest: Arc::new(with_hosts_by_position(cluster)),
            client: cluster.client()?,
            pulses: vec![None; plan_info.controllers.len() + cluster.manifest.standbys.len()],
            history: history?,
            segments: cluster.manifest.nodes.iter().map(|it| (it.segment, it.host)).collect(),
            ahead: Vec::new(),
            patience: 1,
            plan_info,
        })
    }

    /// For an asker to whom a false alarm costs more than a few seconds.
    pub fn patient(self) -> Self {
        Self { patience: PATIENT, ..self }
    }

    /// For a command that looks once. Behind a slow link, `cluster` may have been opened too quickly to hear of a
    /// change. It is then brought up to date. The hosts are taken to be at least `round_trip` away.
    pub fn once(cluster: &mut Cluster, round_trip: Duration) -> Result<Survey, deploy::Error> {
        let mut surveyor = Self::new(cluster)?;
        surveyor.client.round_trips().note("as declared", round_trip);
        let survey =
            surveyor.look_closely().map_err(|it| deploy::Error::Refused(it.to_string()))?;
        let Self { ahead, client, .. } = surveyor;
        let is_outdated = !ahead.is_empty() && survey.hosts.iter().all(|it| it.answer.is_err());
        if is_outdated && !cluster.manifest.local {
            let whom = deploy::moves::Whom::Ahead(ahead, client.round_trips().longest());
            deploy::moves::follow(cluster, whom)?;
            if cluster.has_changed() {
                *cluster = Cluster::read(&cluster.dir)?;
                return Self::once(cluster, round_trip);
            }
        }
        Ok(survey)
    }

    /// A hung controller still shows its last, healthy report, so if streams stand still for no reason that one
    /// survey shows, this takes another.
    fn look_closely(&mut self) -> std::io::Result<Survey> {
        let (runtime, began) = (net::runtime_for(self.manifest.hosts as usize)?, Instant::now());
        let survey = runtime.block_on(async {
            let (first, pause) = (self.look().await, hang_limit(&self.cluster.settings));
            if began.elapsed() + pause < SECOND_SAMPLE_BY
                && crate::Diagnosis::of(&first).has_unexplained_wait()
            {
                tokio::time::sleep(pause).await;
                return self.look().await;
            }
            first
        });
        // A name look-up that hangs must not hold up the answer.
        runtime.shutdown_background();
        Ok(survey)
    }

    pub async fn look(&mut self) -> Survey {
        self.cluster.reread_settings();
        let (cluster, began) = (&self.cluster, Instant::now());
        let stopped = cluster.is_stopped();
        let (answers, saved) = if stopped {
            self.history.read(cluster);
            let hosts = cluster.network.directory.hosts.len();
            (vec![Err("the run has stopped".to_owned()); hosts], Saved::read(cluster))
        } else {
            let (client, patience) =
                (&self.client, &Patience::begin(self.client.round_trips()).times(self.patience));
            let hosts = &cluster.network.directory.hosts;
            let segments = &self.segments;
            let ask = |&host| {
                ask_host(client, patience, segments, host, self.history.question(host, hosts.len()))
            };
            let hosts = hosts.keys().map(ask);
            let saved = Saved::survey(client, patience, &cluster.manifest);
            let (answers, (mut saved, sample)) = tokio::join!(join_all(hosts), saved);
            if answers.iter().any(Result::is_err) && !saved.recorders.is_empty() {
                saved.find_movement(client, patience, &cluster.manifest, sample).await;
            }
            let has_other_plan =
                |it: &_| matches!(it, &Err(net::Error::Refused { status: net::OTHER_PLAN, .. }));
            let answers =
                Vec::from_iter(cluster.network.directory.hosts.keys().copied().zip(answers));
            self.ahead = answers.iter().filter(|it| has_other_plan(&it.1)).map(|it| it.0).collect();
            let explain =
                |(host, answer): (_, Result<_, _>)| answer.map_err(|it| client.explain(host, &it));
            (answers.into_iter().map(explain).collect(), saved)
        };

        let (mut hosts, mut nodes, mut media) = (Vec::new(), HashMap::new(), BTreeMap::new());
        let mut alarms = BTreeMap::<String, AlarmTurn>::new();
        let mut health = vec![None; self.pulses.len()];
        let (mut checkers, mut recovered, mut has_fresh_falls) = (Vec::new(), Vec::new(), false);
        for ((number, host), answer) in cluster.network.directory.all().into_iter().zip(answers) {
            let (mut abandoned, mut devices) = Default::default();
            let (mut takeovers, mut faults, mut unreached, mut build, mut boot) =
                Default::default();
            let answer = answer.map(|(status, (controllers, reports), mut recent)| {
                has_fresh_falls |= recent.fell_ms.is_some_and(|it| it < FRESH_MS);
                self.history.hear(number, &mut recent);
                (takeovers, unreached) = (recent.takeovers, recent.unreached);
                checkers.extend(recent.checking.map(|it| (host.name.clone(), it)));
                recovered.extend(recent.recovered);
                for it in recent.alarms {
                    // A host that is cut off has not seen the last turn.
                    if alarms.get(&it.signal).is_none_or(|known| known.tick < it.tick) {
                        alarms.insert(it.signal.clone(), it);
                    }
                }
                nodes.extend(status.nodes.into_iter().map(|node| (node.name.clone(), node)));
                for ControllerHealth { controller, instance, health: report } in controllers {
                    let instances = self.manifest.instances(controller);
                    health[instances.map_or(controller as usize, |it| it[instance as usize])] =
                        report;
                }
                media.extend(reports.into_iter().map(|report| (report.segment, report)));
                (abandoned, devices) = (status.abandoned, status.devices);
                (faults, build, boot) = (status.faults, Some(status.build), recent.boot);
                status.pid
            });
            hosts.push(HostSurvey {
                number,
                host,
                build,
                boot,
                answer,
                faults,
                abandoned,
                devices,
                takeovers,
                unreached,
            });
        }
        let known = |node: &deploy::Node| {
            let down = || NodeStatus::down(node, cluster.data_dir(node));
            nodes.remove(&node.name).unwrap_or_else(down)
        };
        let nodes: Vec<_> = self.manifest.nodes.iter().map(known).collect();
        let hung = self.feel_pulses(began, &nodes, &health);
        let (manifest, plan_info) = (self.manifest.clone(), self.plan_info.clone());
        let tick_limit = self.cluster.settings.tick_limit;
        let slowest_clock = 1.0 - self.cluster.settings.drift_ppm / 1e6;
        let present = hosts.iter().filter(|it| it.answer.is_ok()).map(|it| it.boot);
        let events = self.history.events(&self.cluster, present.collect());
        let survey = Survey {
            manifest,
            plan_info,
            stopped,
            tick_limit,
            slowest_clock,
            hosts,
            nodes,
            health,
            hung,
            media,
            saved,
            events,
            unread_alarms: (self.cluster.settings.field.alarms.all())
                .filter(|it| !stopped && !alarms.contains_key(it.0))
                .map(|it| it.0.into())
                .collect(),
            alarms: alarms.into_values().filter(|it| it.is_on).collect(),
            lacks_events: self.history.is_partial,
            checkers,
            keep_ticks: self.cluster.settings.keep_ticks(),
            links: self.cluster.settings.field.links.clone(),
            recovered,
            has_fresh_falls,
            away: BTreeSet::new(),
            unknown_leads: BTreeSet::new(),
        };
        survey.with_leaders_first()
    }

    /// The samples were taken between `began` and now.
    fn feel_pulses(
        &mut self,
        began: Instant,
        nodes: &[NodeStatus],
        health: &[Option<Health>],
    ) -> Vec<bool> {
        let (now, limit) = (Instant::now(), hang_limit(&self.cluster.settings));
        for ((last, node), health) in self.pulses.iter_mut().zip(nodes).zip(health) {
            let pulse = health.as_ref().map(|health| (node.pid, health.summary.triggers));
            *last = pulse.map(|pulse| last.filter(|it| it.0 == pulse).unwrap_or((pulse, now)));
        }
        let is_old = |(_, since)| began.saturating_duration_since(since) >= limit;
        self.pulses.iter().map(|pulse| pulse.is_some_and(is_old)).collect()
    }
}

/// Hosts' numbers may have gaps, so a survey names each by its place in [`Survey::hosts`].
fn with_hosts_by_position(cluster: &Cluster) -> Manifest {
    let places: HashMap<_, _> = cluster.network.directory.hosts.keys().zip(0..).collect();
    let mut manifest = cluster.manifest.clone();
    let seats = manifest.zones.as_flattened_mut().iter_mut().map(|it| &mut it.endpoint.host);
    for host in manifest.nodes.iter_mut().map(|it| &mut it.host).chain(seats) {
        *host = places.get(host).copied().unwrap_or(0);
    }
    manifest
}

/// Three times the longest that the slowest clock takes between two health reports.
fn hang_limit(settings: &Settings) -> Duration {
    let period_ms = trace::TICK_MS / (1.0 - settings.drift_ppm / 1e6);
    let between_reports_ms = HEALTH_INTERVAL as f64 * period_ms + 2.0 * settings.jitter_ms;
    Duration::from_secs_f64(3.0 * between_reports_ms / 1e3)
}

async fn ask_host(
    client: &Client,
    patience: &Patience,
    segments: &HashMap<u32, u32>,
    host: u32,
    question: String,
) -> Result<HostAnswer, net::Error> {
    let path = format!("{}/{question}", api::SURVEY);
    let answer = patience.wait(host, || client.get_packed(api::supervisor(host), &path, AT_MOST));
    let (status, instruments, recent): (String, (_, Vec<MediumReport>), _) = answer.await?;
    let links = instruments.1.iter().flat_map(|it| &it.silent_ms);
    let silent = links.filter(|it| *it.1 >= Some(deploy::events::STALL_MS));
    patience.give_little_to(silent.filter_map(|it| segments.get(it.0).copied()));
    let status =
        serde_json::from_str(&status).map_err(|error| net::Error::Broken(error.to_string()))?;
    Ok((status, instruments, recent))
}
