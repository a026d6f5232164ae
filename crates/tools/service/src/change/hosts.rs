//! Runs a [`Coordinator`] on the real network. It takes its steps in the background, so that it renews the leases while
//! the caller does its tasks.

use crate::{Error, Tell};
use control::Coordinator;
use control::coordinator::{
    Action, Down, EVENTUALLY, Event, Failure, MEANWHILE, Notice, Outcome, PROMPTLY, Proposal, Task,
};
use deploy::change::{LEASE, Limit, Refusal, Step, crosscheck};
use deploy::{Cluster, Manifest, Role, api};
use futures_util::future::join_all;
use provision::NextPlan;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::runtime::Runtime;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{sleep, timeout};

/// Two volumes, the opening, and the question whether it lives.
const REQUESTS_AT_ONCE: usize = 4;
/// Between two questions whether a host runs the new plan.
const POLL: Duration = Duration::from_millis(20);

pub struct Hosts<'a> {
    next: &'a NextPlan,
    network: Network,
    /// As the coordinator knew them when it gave its last task.
    pub down: Down,
    /// Why some hosts have not switched when they were told to.
    hindered: Down,
    /// To the coordinator, while there is one.
    events: Option<UnboundedSender<Event>>,
    runtime: Runtime,
}

#[derive(Clone)]
pub struct Network {
    client: net::Client,
    /// By host.
    tokens: Arc<BTreeMap<u32, String>>,
}

pub type Reply = tokio::task::JoinHandle<Result<net::Bytes, String>>;

impl Network {
    pub fn new(network: &net::Network, tokens: BTreeMap<u32, String>) -> Result<Self, Error> {
        Ok(Self {
            client: net::Client::new(network).map_err(deploy::Error::from)?,
            tokens: tokens.into(),
        })
    }

    /// Planning may take minutes, so the host must show meanwhile that it lives.
    pub async fn crosscheck(
        &self,
        host: u32,
        request: &crosscheck::Request,
    ) -> Result<net::Bytes, String> {
        let watch = async {
            loop {
                self.post(host, api::CHANGE, encode(Step::Ask), PROMPTLY).await?;
                sleep(LEASE / 5).await;
            }
        };
        let reply = tokio::select! {
            reply = self.post(host, crosscheck::ROUTE, encode(request), EVENTUALLY) => reply,
            failure = watch => failure,
        };
        reply.map_err(|it| it.to_string())
    }

    async fn post(
        &self,
        host: u32,
        route: &str,
        body: Vec<u8>,
        limit: Duration,
    ) -> Result<net::Bytes, net::Error> {
        let path = format!("{route}/{}", self.tokens[&host]);
        self.client.post(api::supervisor(host), &path, body, limit).await
    }

    async fn send(&self, host: u32, step: Step, limit: Duration) -> Result<u64, Failure> {
        let answer =
            self.post(host, api::CHANGE, encode(step), limit).await.map_err(|it| match it {
                net::Error::Unreachable { .. } => Failure::Unsent(it.to_string()),
                net::Error::TimedOut => Failure::TimedOut(it.to_string()),
                _ => Failure::Broken(it.to_string()),
            })?;
        let reply = serde_json::from_slice::<Result<u64, Refusal>>(&answer);
        reply
            .map_err(|it| Failure::Broken(format!("malformed message: {it}")))?
            .map_err(Failure::Refused)
    }

    /// Sends the coordinator's requests, and passes its other actions on.
    async fn drive(
        self,
        mut coordinator: Coordinator,
        (replies, mut events): (UnboundedSender<Event>, UnboundedReceiver<Event>),
        caller: UnboundedSender<Action>,
    ) {
        let (began, mut event) = (Instant::now(), Event::Timer);
        loop {
            for action in coordinator.step(event, began.elapsed()) {
                match action {
                    Action::Send { request, host, step, timeout } => {
                        let (network, replies) = (self.clone(), replies.clone());
                        tokio::spawn(async move {
                            let _ = replies.send(Event::Reply(
                                request,
                                network.send(host, step, timeout).await,
                            ));
                        });
                    }
                    Action::Finish(_) => return drop(caller.send(action)),
                    _ => _ = caller.send(action),
                }
            }
            let wait = coordinator
                .deadline()
                .map_or(Duration::MAX, |it| it.saturating_sub(began.elapsed()));
            event = timeout(wait, events.recv()).await.ok().flatten().unwrap_or(Event::Timer);
        }
    }
}

fn encode(value: impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(&value).expect("a vector has room")
}

impl<'a> Hosts<'a> {
    pub fn new(next: &'a NextPlan) -> Result<Self, Error> {
        net::open_files();
        let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build();
        let tokens = next.sites.iter().map(|(&host, it)| (host, it.token.clone())).collect();
        let (network, runtime) =
            (Network::new(&next.network, tokens)?, runtime.map_err(client::Error::from)?);
        Ok(Self { next, network, down: Down::new(), hindered: Down::new(), events: None, runtime })
    }

    fn proposal(&self, cluster: &Cluster, attempt: u32) -> Proposal {
        let NextPlan { manifest, sites, network, .. } = self.next;
        let controllers = (0..).zip(&manifest.nodes).filter(|it| it.1.role == Role::Controller);
        let controllers =
            controllers.map(|(number, it)| (it.name.clone(), hosts_of(manifest, number).collect()));
        Proposal {
            plan: cluster.manifest.run,
            next: manifest.run,
            turn: cluster.past.chapters.len(),
            attempt,
            hosts: sites
                .keys()
                .map(|host| (*host, network.directory.hosts[host].clone()))
                .collect(),
            newcomers: sites.iter().filter(|it| it.1.is_new).map(|it| *it.0).collect(),
            old_zones: cluster.manifest.zones.clone(),
            zones: manifest.zones.clone(),
            controllers: controllers.collect(),
        }
    }

    /// Makes one attempt at the change, after so many others. `work` does the coordinator's tasks.
    pub fn coordinate(
        &mut self,
        (cluster, attempt): (&Cluster, u32),
        mut work: impl FnMut(&Self, Task) -> Event,
        tell: Tell,
    ) -> Outcome {
        let ((events, inbox), (caller, mut actions)) = (unbounded_channel(), unbounded_channel());
        let coordinator = Coordinator::new(self.proposal(cluster, attempt));
        self.runtime.spawn(self.network.clone().drive(
            coordinator,
            (events.clone(), inbox),
            caller,
        ));
        self.events = Some(events.clone());
        loop {
            match actions.blocking_recv().expect("the coordinator ends with an outcome") {
                Action::Run(task, down) => {
                    self.down = down;
                    // It may have finished meanwhile.
                    let _ = events.send(work(self, task));
                }
                Action::Tell(host, Notice::NotSwitched(cause)) => {
                    self.hindered.insert(host, cause);
                }
                Action::Tell(host, notice) => self.tell(host, notice, tell),
                Action::Finish(outcome) => return outcome,
                Action::Send { .. } => unreachable!("it has been sent"),
            }
        }
    }

    /// For a change that has been made. Waits until the hosts answer under the new plan, so that the next command
    /// meets no server of the old plan, and tells of each that does not.
    ///
    /// One that is silent may just have died, as it may at any later time. Returns the names of those that live and keep
    /// the old plan, if the new plan cannot run without them.
    pub fn await_start(&self, cluster: &Cluster, tell: Tell) -> Result<Vec<String>, Error> {
        let mut network = self.next.network.clone();
        network.directory.plan = self.next.manifest.run;
        let client = net::Client::new(&network).map_err(deploy::Error::from)?;
        let (proposal, began) = (self.proposal(cluster, 0), Instant::now());
        // The host with whether it keeps the old plan, and the cause, unless it has come this far.
        let ask = async |host| match client.get(api::supervisor(host), api::MOVES, PROMPTLY).await {
            Ok(_) => None,
            Err(net::Error::Refused { status: net::OTHER_PLAN, .. }) => {
                match self.network.send(host, Step::Ask, PROMPTLY).await {
                    Ok(latest) if ![proposal.plan, proposal.next].contains(&latest) => None,
                    answer => Some((host, answer.is_ok(), "it still runs the old plan".into())),
                }
            }
            Err(error) => Some((host, false, client.explain(host, &error))),
        };
        let up = self.next.hosts.keys().copied().filter(|it| !self.down.contains_key(it));
        let mut awaited = Vec::from_iter(up);
        loop {
            let late = self.runtime.block_on(join_all(awaited.into_iter().map(&ask)));
            let late = Vec::from_iter(late.into_iter().flatten());
            if late.is_empty() || cluster.manifest.local && cluster.is_stopped() {
                return Ok(Vec::new());
            }
            let behind = late.iter().filter(|it| it.1).map(|it| it.0);
            let mut lacking = self.down.clone();
            lacking.extend(behind.clone().map(|host| (host, String::new())));
            let is_stuck = proposal.shortage(&lacking).is_some();
            if began.elapsed() > if is_stuck { 2 * LEASE } else { PROMPTLY } {
                for (host, _, cause) in &late {
                    let cause = self.hindered.get(host).unwrap_or(cause).clone();
                    self.tell(*host, Notice::NotSwitched(cause), tell);
                }
                let names = behind.map(|host| self.next.sites[&host].name.clone());
                return Ok(names.filter(|_| is_stuck).collect());
            }
            awaited = late.into_iter().map(|it| it.0).collect();
            std::thread::sleep(POLL);
        }
    }

    fn tell(&self, host: u32, notice: Notice, tell: Tell) {
        let (name, bundle) =
            (&self.next.sites[&host].name, self.next.sites[&host].bundle.display());
        let words = match notice {
            Notice::Awaited => format!("waiting for host {name} to start on {bundle}"),
            Notice::LeftBehind(cause) => {
                format!(
                    "going on without host {name}, which gets the plan when it is back: {cause}"
                )
            }
            Notice::NotSwitched(cause) => {
                format!("warning: host {name} has yet to take the new plan: {cause}")
            }
        };
        if self.next.hosts.contains_key(&host) {
            tell(&words, 0, 0);
        }
    }

    /// Slows the controllers. Only another change makes the coordinator finish during a task.
    pub fn pace(&self, limit: Limit) -> Result<(), Error> {
        self.events.as_ref().and_then(|it| it.send(Event::Pace(limit)).ok()).ok_or(Error::Displaced)
    }

    /// Opens a connection for each request that a recorder's host will get at the same moment, in the gap.
    pub fn connect_ahead(&self) {
        let seats = self.next.manifest.zones.as_flattened().iter().map(|it| it.endpoint.host);
        for host in seats.flat_map(|host| [host; REQUESTS_AT_ONCE]) {
            let network = self.network.clone();
            self.runtime.spawn(async move { network.send(host, Step::Ask, PROMPTLY).await });
        }
    }

    /// Those of the running plan that are up, and whose homes had better not lead first: they count as faulty, or
    /// `repair` has moved them to a machine that lacks their drivers.
    pub fn unfit(&self, cluster: &Cluster) -> Result<BTreeSet<u32>, Error> {
        let client = net::Client::new(&cluster.network).map_err(deploy::Error::from)?;
        let ask = async |&host: &u32| {
            let to = api::supervisor(host);
            let status = client.get_json::<api::HostStatus>(to, api::NODES, PROMPTLY).await.ok()?;
            if status.faults.why_faulty().is_some() {
                return Some(host);
            }
            status.host.tenure().is_by_repair().then_some(())?;
            let all = client.get_json::<Vec<api::ControllerHealth>>(to, api::HEALTH, PROMPTLY);
            let mut healths = all.await.ok()?.into_iter().filter_map(|it| it.health);
            healths.any(|it| it.summary.lacks != Default::default()).then_some(host)
        };
        let up = cluster.network.directory.hosts.keys().filter(|it| !self.down.contains_key(it));
        Ok(self.runtime.block_on(join_all(up.map(&ask))).into_iter().flatten().collect())
    }

    pub fn crosscheck(&self, host: u32, request: crosscheck::Request) -> Reply {
        let (network, cause) = (self.network.clone(), self.down.get(&host).cloned());
        self.runtime.spawn(async move {
            cause.map_or(Ok(()), Err)?;
            network.crosscheck(host, &request).await
        })
    }

    /// With no `limit`, it calls `remind` now and then.
    pub fn await_reply(
        &self,
        mut reply: Reply,
        limit: Option<Duration>,
        remind: impl Fn(),
    ) -> Result<net::Bytes, String> {
        loop {
            match self
                .runtime
                .block_on(async { timeout(limit.unwrap_or(MEANWHILE), &mut reply).await })
            {
                Ok(reply) => return reply.expect("a request does not panic"),
                Err(_) if limit.is_some() => return Err("it took too long".into()),
                Err(_) => remind(),
            }
        }
    }
}

pub fn hosts_of(manifest: &Manifest, controller: u32) -> impl Iterator<Item = u32> {
    let instances = manifest.instances(controller).map_or(vec![controller as usize], Vec::from);
    instances.into_iter().map(|it| manifest.nodes[it].host)
}
