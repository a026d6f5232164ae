//! The side of [`deploy::change`] that `change` has. It goes on without any host that it can spare.

use super::Ending;
use super::sources::Listener;
use crate::{Error, Tell};
use deploy::change::{
    Arrival, DISPLACED, LEASE, Limit, NOT_DECIDED, Step, UNFIT, crosscheck, pack,
};
use deploy::past::Base;
use deploy::{Cluster, Manifest, Role, api};
use futures_util::stream::{FuturesUnordered, StreamExt};
use net::Endpoint;
use provision::NextPlan;
use quorum::Epoch;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::runtime::Runtime;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use volumes::{Name, Volume};

/// For a host to answer at all, for a step that writes its disk, and for one that may copy years of history.
const PROMPTLY: Duration = Duration::from_secs(4);
const SOON: Duration = Duration::from_secs(30);
const EVENTUALLY: Duration = Duration::from_secs(24 * 60 * 60);
/// For a host that is copying history to show that it and its disk still work.
const MEANWHILE: Duration = Duration::from_secs(12);
const POLL: Duration = Duration::from_millis(200);
const REMINDER: Duration = Duration::from_secs(3);
/// While the streams stand still, a third recorder gets this much longer than the other two.
const STRAGGLERS: Duration = Duration::from_millis(20);

pub struct Hosts<'a> {
    cluster: &'a Cluster,
    next: &'a NextPlan,
    client: net::Client,
    /// Those that have failed a step, and why. They are asked no more until the switch.
    down: BTreeMap<u32, String>,
    /// One whose gateway could not run under the new plan. No change goes on without it.
    unfit: Option<(u32, String)>,
    /// Renews the leases.
    holders: JoinSet<()>,
    /// Whether any host has said that another change has taken this one's place.
    is_displaced: Arc<AtomicBool>,
    /// The old plan's recorders, in the order in which they are asked to decide.
    deciders: Vec<Endpoint>,
    runtime: Runtime,
}

type Reply = tokio::task::JoinHandle<Result<net::Bytes, String>>;

/// Gives the last plan that the host knows to be decided.
type Answer = Result<u64, net::Error>;

impl<'a> Hosts<'a> {
    pub fn new(cluster: &'a Cluster, next: &'a NextPlan) -> Result<Self, Error> {
        net::open_files();
        let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build();
        let client = net::Client::new(&next.network).map_err(deploy::Error::from)?;
        let runtime = runtime.map_err(client::Error::from)?;
        let deciders = cluster.manifest.zones.as_flattened().iter().map(|it| it.endpoint).collect();
        let (down, unfit, holders, is_displaced) = Default::default();
        Ok(Self { cluster, next, client, down, unfit, holders, is_displaced, deciders, runtime })
    }

    fn ask(&self, host: u32, step: &Step, limit: Duration) -> impl Future<Output = Answer> + use<> {
        let (client, path) = (self.client.clone(), self.path(host));
        let encode = |step: &Step| postcard::to_stdvec(step).expect("a vector has room");
        let probe = match step {
            Step::Keep { recorder, .. } if limit > SOON => {
                Some(encode(&Step::Probe(recorder.clone())))
            }
            _ => None,
        };
        let (body, is_displaced) = (encode(step), self.is_displaced.clone());
        async move {
            let post = |body, limit| post(&client, (host, &path), body, limit, &is_displaced);
            let Some(probe) = probe else { return post(body, limit).await };
            let watch = async {
                loop {
                    sleep(REMINDER).await;
                    post(probe.clone(), MEANWHILE).await?;
                }
            };
            tokio::select! {
                answer = post(body, limit) => answer,
                failure = watch => failure,
            }
        }
    }

    fn path(&self, host: u32) -> String {
        format!("{}/{}", api::CHANGE, self.next.sites[&host].token)
    }

    pub fn up(&self) -> Vec<u32> {
        self.next.sites.keys().copied().filter(|host| !self.down.contains_key(host)).collect()
    }

    /// Takes the steps at once. Once those that have been taken are `enough`, the rest get only a moment.
    fn take(
        &mut self,
        steps: Vec<(u32, Step)>,
        limit: Duration,
        enough: impl Fn(&[bool]) -> bool,
    ) -> Vec<bool> {
        let asked = steps.iter().enumerate().filter(|(_, it)| !self.down.contains_key(&it.0));
        let mut asked = FuturesUnordered::from_iter(asked.map(|(place, (host, step))| {
            let answer = self.runtime.spawn(self.ask(*host, step, limit));
            async move { (place, answer.await.expect("a request does not panic")) }
        }));
        let mut is_taken = vec![false; steps.len()];
        self.runtime.block_on(async {
            let patience =
                |is_taken: &[bool]| if enough(is_taken) { STRAGGLERS } else { EVENTUALLY };
            while let Ok(Some((place, answer))) = timeout(patience(&is_taken), asked.next()).await {
                is_taken[place] = answer.is_ok();
                if let Err(net::Error::Refused { status: UNFIT, message }) = &answer {
                    self.unfit = Some((steps[place].0, message.clone()));
                }
                self.down.extend(answer.err().map(|cause| (steps[place].0, cause.to_string())));
            }
        });
        is_taken
    }

    fn tell_each(&mut self, step: impl Fn(u32) -> Step, limit: Duration) {
        self.take(self.up().into_iter().map(|host| (host, step(host))).collect(), limit, |_| false);
    }

    /// For the hosts that are up now.
    pub fn listener(&self) -> Listener<'a> {
        let (client, runtime) = (self.client.clone(), self.runtime.handle().clone());
        Listener { next: self.next, up: self.up(), client, runtime }
    }

    /// Sends a request for a cross-check. Planning may take minutes, so the host must show meanwhile that it lives.
    pub fn crosscheck(&self, host: u32, request: &crosscheck::Request) -> Reply {
        let (client, probe_path, cause) =
            (self.client.clone(), self.path(host), self.down.get(&host).cloned());
        let path = format!("{}/{}", crosscheck::ROUTE, self.next.sites[&host].token);
        let body = postcard::to_stdvec(request).expect("a vector has room");
        let probe = postcard::to_stdvec(&Step::Ask).expect("a vector has room");
        self.runtime.spawn(async move {
            cause.map_or(Ok(()), Err)?;
            let watch = async {
                loop {
                    client
                        .post(api::supervisor(host), &probe_path, probe.clone(), PROMPTLY)
                        .await?;
                    sleep(LEASE / 5).await;
                }
            };
            let reply = tokio::select! {
                reply = client.post(api::supervisor(host), &path, body, EVENTUALLY) => reply,
                failure = watch => failure,
            };
            reply.map_err(|it| it.to_string())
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

    /// Fails unless the new plan can run on the hosts that are up: two recorders of each zone, and an
    /// instance of each controller.
    pub fn check(&self) -> Result<(), Error> {
        if self.is_displaced.load(Relaxed) {
            return Err(Error::Displaced);
        } else if let Some((host, cause)) = self.unfit.clone() {
            return Err(Error::Unfit { name: self.next.sites[&host].name.clone(), cause });
        }
        let manifest = &self.next.manifest;
        let zones = manifest.zones.iter().enumerate().map(|(zone, seats)| {
            (format!("zone {zone}"), Vec::from_iter(seats.iter().map(|it| it.endpoint.host)), 2)
        });
        let controllers = (0..).zip(&manifest.nodes).filter(|it| it.1.role == Role::Controller);
        let controllers = controllers.map(|(number, node)| {
            (format!("controller {}", node.name), hosts_of(manifest, number).collect(), 1)
        });
        for (what, hosts, needed) in zones.chain(controllers) {
            let down =
                Vec::from_iter(hosts.iter().filter_map(|host| self.down.get_key_value(host)));
            if let Some(&(host, cause)) = down.first().filter(|_| hosts.len() - down.len() < needed)
            {
                let (name, cause) = (self.next.sites[host].name.clone(), cause.clone());
                return Err(Error::Host { what, name, cause });
            }
        }
        Ok(())
    }

    /// Finds out which hosts are up, and waits for those that are new.
    pub fn meet(&mut self, tell: Tell) -> Result<(), Error> {
        for (&host, site) in self.next.sites.iter().filter(|(_, site)| site.is_new) {
            let mut reminded = None::<Instant>;
            while self.runtime.block_on(self.ask(host, &Step::Ask, PROMPTLY)).is_err() {
                if reminded.is_none_or(|it| it.elapsed() >= REMINDER) {
                    tell(
                        &format!(
                            "waiting for host {} to start on {}",
                            site.name,
                            site.bundle.display()
                        ),
                        0,
                        0,
                    );
                    reminded = Some(Instant::now());
                }
                std::thread::sleep(POLL);
            }
        }
        self.tell_each(|_| Step::Ask, PROMPTLY);
        self.check()
    }

    /// The steps that give the recorders that will keep an old zone's chain one volume, with all that it
    /// links to. There are three, by seat. The last ones name the `next` plan.
    fn keep(
        &self,
        zone: u32,
        volume: &Volume,
        floor: u64,
        next: Option<u64>,
    ) -> impl Iterator<Item = (u32, Step)> {
        let (zones, hosts) = (&self.next.manifest.zones, &self.next.network.directory.hosts);
        let sources = BTreeMap::from(self.cluster.keepers(zone).map(|it| (it, hosts[&it].clone())));
        zones[zone as usize % zones.len()].iter().map(move |seat| {
            let (recorder, volume, sources) =
                (seat.name.clone(), volume.bytes().into(), sources.clone());
            (seat.endpoint.host, Step::Keep { recorder, volume, floor, sources, next })
        })
    }

    /// Has the new plan's recorders get the history that they lack, which is none if they keep their seats,
    /// and the plan's files. `sealed` has the present heads, by zone.
    pub fn gather(
        &mut self,
        (sealed, base): (&[Name], Option<Base>),
        parcels: &[Volume],
    ) -> Result<(), Error> {
        let chapters = self.cluster.past.chapters.iter().map(|chapter| &chapter.heads[..]);
        let mut heads = BTreeMap::<u32, Vec<Name>>::new();
        for (zone, &head) in chapters.chain([sealed]).flat_map(|heads| (0..).zip(heads)) {
            heads.entry(zone).or_default().push(head);
        }
        base.inspect(|base| heads.entry(base.zone).or_default().push(base.name));
        let roots = Vec::from_iter(heads.into_iter().map(|(zone, heads)| (zone, pack(&(), heads))));
        let volumes =
            roots.iter().map(|(zone, root)| (*zone, root)).chain(parcels.iter().map(|it| (0, it)));
        let steps = volumes
            .flat_map(|(zone, volume)| self.keep(zone, volume, Base::floor(base), None))
            .collect();
        self.take(steps, EVENTUALLY, |_| false);
        self.check()
    }

    pub fn stage(&mut self, tell: Tell) -> Result<(), Error> {
        let next = self.next;
        let mut heirs = next.keepers();
        heirs.retain(|host, _| !self.down.contains_key(host));
        let (turn, plan) = (self.cluster.past.chapters.len(), next.manifest.run);
        let hosts =
            |host| if heirs.contains_key(&host) { &next.network.directory.hosts } else { &heirs };
        let absent = BTreeSet::from_iter(self.down.keys().copied());
        let [before, after] = [&self.cluster.manifest, &next.manifest].map(|manifest| {
            BTreeSet::from_iter(manifest.zones.as_flattened().iter().map(|it| it.endpoint.host))
        });
        let newly_seated = &after - &before;
        let step = |host| match next.hosts.get(&host) {
            Some(files) => Step::Stage {
                turn,
                next: plan,
                files: files.clone(),
                hosts: hosts(host).clone(),
                absent: absent.clone(),
                newly_seated: newly_seated.clone(),
            },
            None => Step::Bequeath { turn, next: plan, heirs: heirs.clone() },
        };
        self.tell_each(step, SOON);
        self.check()?;
        self.renew(None);
        self.choose_decider();
        for (host, cause) in self.down.iter().filter(|it| next.hosts.contains_key(it.0)) {
            let name = &next.sites[host].name;
            tell(
                &format!(
                    "going on without host {name}, which gets the plan when it is back: {cause}"
                ),
                0,
                0,
            );
        }
        Ok(())
    }

    /// Passes over the recorders that do not answer, while that keeps no stream waiting.
    fn choose_decider(&mut self) {
        self.deciders.retain(|it| !self.down.contains_key(&it.host));
        let answers = |it: &Endpoint| {
            self.runtime.block_on(self.ask(it.host, &Step::Connect(it.port), PROMPTLY)).is_ok()
        };
        let first = self.deciders.iter().take(quorum::SEATS).position(answers);
        self.deciders.drain(..first.unwrap_or(0));
    }

    /// Until the change is decided or given up. The recorders see whether it has lasted.
    pub fn hold(&mut self, limit: Limit) {
        self.renew(Some(limit))
    }

    /// Keeps the staged plan's nodes waiting, and the controllers short of any `limit`.
    fn renew(&mut self, limit: Option<Limit>) {
        self.holders.abort_all();
        let (plan, next) = (self.cluster.manifest.run, self.next.manifest.run);
        let hold = || Step::Hold { plan, next, limit };
        let connect = self.deciders.first().filter(|_| limit.is_some_and(|it| it.to < u64::MAX));
        let connect = connect.map(|it| (it.host, Step::Connect(it.port)));
        for (host, step) in self.next.sites.keys().map(|&host| (host, hold())).chain(connect) {
            // One that has staged nothing for this change may still have another's.
            let is_displaced = match self.down.contains_key(&host) {
                true => Arc::default(),
                false => self.is_displaced.clone(),
            };
            let (client, path) = (self.client.clone(), self.path(host));
            let body = postcard::to_stdvec(&step).expect("a vector has room");
            let renew = async move {
                loop {
                    let _ =
                        post(&client, (host, &path), body.clone(), LEASE / 2, &is_displaced).await;
                    sleep(LEASE / 5).await;
                }
            };
            self.holders.spawn_on(renew, self.runtime.handle());
        }
    }

    pub fn give_up(&mut self, error: Error) -> Error {
        self.runtime.block_on(self.holders.shutdown());
        let next = self.next.manifest.run;
        self.tell_each(|_| Step::Release(next), PROMPTLY);
        // It is then the cause of any other trouble, and the plan that goes on may be the other's.
        if self.is_displaced.load(Relaxed) {
            Error::Displaced
        } else {
            Error::Abandoned(error.into())
        }
    }

    /// Gives the recorders the last volumes, has them decide, and tells the hosts.
    pub fn decide(
        mut self,
        ending: Ending,
        eras: Vec<Epoch>,
        confirm: impl FnOnce(&Self) -> Result<(), Error>,
        tell: Tell,
    ) -> Result<u64, Error> {
        let Ending { tick, tally, floor, rests, mut takeover, turn, second } = ending;
        takeover
            .openings
            .iter_mut()
            .for_each(|(host, it)| it.was_absent = self.down.contains_key(host));
        let volume = pack(&takeover, vec![takeover.hosts, takeover.client]);
        second.compare(&volume).map_err(|error| self.give_up(error))?;
        let volumes = (0..).zip(&rests).chain([(0, &volume)]);
        let next = Some(self.next.manifest.run);
        let mut steps =
            Vec::from_iter(volumes.flat_map(|(zone, volume)| self.keep(zone, volume, floor, next)));
        let keeps = steps.len();
        let has_two = |all: &[bool]| {
            all[..keeps].chunks(3).all(|seats| seats.iter().filter(|&&it| it).count() >= 2)
        };
        // One that has fallen silent would leave the outcome unknown until the hold lapses.
        steps.extend(self.deciders.iter().take(quorum::SEATS).map(|it| (it.host, Step::Ask)));
        let answers = self.take(steps, SOON, has_two);
        self.deciders.drain(..answers[keeps..].iter().position(|&it| it).unwrap_or(0));
        let is_kept = has_two(&answers);
        let succession = self.check().and_then(|()| confirm(&self)).and_then(|()| {
            assert!(is_kept, "a step fails only with its host");
            Ok(self.next.succession(turn, volume.name())?)
        });
        let succession = succession.map_err(|error| self.give_up(error))?;

        // What is left of the hold outlasts a decision. If the decider dies, the streams must not wait for it.
        self.holders.abort_all();
        let step =
            |port| Step::Decide { port, succession: succession.clone(), eras: eras.clone(), tally };
        match self.put(step, tick) {
            Err(error @ Error::NotEnded { .. }) => Err(self.give_up(error)),
            outcome => outcome,
        }?;
        let keepers = BTreeSet::from_iter(succession.keepers.keys());
        let arrival = |host: u32| Arrival {
            succession: succession.clone(),
            opening: takeover.openings[&host].clone(),
            digest: second.digests.openings[&host],
            past: keepers.contains(&host).then(|| takeover.past.clone()),
        };
        let last = |host| match succession.retired.contains(&host) {
            true => Step::Retire(succession.clone()),
            false => Step::Switch(arrival(host).into()),
        };
        self.announce(last, tell);
        if let Err(error) = self.next.publish((turn, &takeover.past), arrival) {
            tell(
                &format!(
                    "warning: the bundles keep the old plan, and hosts will fetch the new one: {error}"
                ),
                0,
                0,
            );
        }
        Ok(tick)
    }

    /// Takes the last step, and names each host of the new plan that fails it. One that switches may just hang up.
    fn announce(&self, step: impl Fn(u32) -> Step, tell: Tell) {
        let ask = |host| (host, self.runtime.spawn(self.ask(host, &step(host), SOON)));
        for (host, answer) in Vec::from_iter(self.up().into_iter().map(ask)) {
            let answer = self.runtime.block_on(answer).expect("a request does not panic");
            if let Err(cause @ (net::Error::Refused { status: 409, .. } | net::Error::TimedOut)) =
                answer
                && self.next.hosts.contains_key(&host)
            {
                let name = &self.next.sites[&host].name;
                tell(&format!("warning: host {name} has yet to take the new plan: {cause}"), 0, 0);
            }
        }
    }

    /// Puts the decision to the recorders.
    fn put(&self, step: impl Fn(u16) -> Step, tick: u64) -> Result<(), Error> {
        let mut cause = String::new();
        // The first may be one that is starting.
        let deciders = self.deciders.iter().filter(|it| !self.down.contains_key(&it.host));
        for &Endpoint { host, port } in deciders.take(2) {
            cause = match self.runtime.block_on(self.ask(host, &step(port), SOON)) {
                Ok(_) => return Ok(()),
                Err(net::Error::Refused { status: NOT_DECIDED, message }) if cause.is_empty() => {
                    message
                }
                Err(net::Error::Refused { status: NOT_DECIDED, .. }) => cause,
                // It was never sent.
                Err(error @ net::Error::Unreachable { .. }) => error.to_string(),
                Err(error) => return self.await_outcome(tick, error.to_string()),
            };
        }
        Err(Error::NotEnded { tick, cause })
    }

    fn await_outcome(&self, tick: u64, cause: String) -> Result<(), Error> {
        let (plan, began) = (self.next.manifest.run, Instant::now());
        while began.elapsed() < 2 * LEASE {
            let all = self.up().into_iter().map(|host| self.ask(host, &Step::Ask, PROMPTLY));
            let all = self.runtime.block_on(futures_util::future::join_all(all));
            if all.into_iter().any(|runs| runs.is_ok_and(|it| it == plan)) {
                return Ok(());
            }
            std::thread::sleep(POLL);
        }
        Err(Error::Undecided { tick, cause })
    }
}

pub fn hosts_of(manifest: &Manifest, controller: u32) -> impl Iterator<Item = u32> {
    let instances = manifest.instances(controller).map_or(vec![controller as usize], Vec::from);
    instances.into_iter().map(|it| manifest.nodes[it].host)
}

async fn post(
    client: &net::Client,
    (host, path): (u32, &str),
    body: Vec<u8>,
    limit: Duration,
    is_displaced: &AtomicBool,
) -> Answer {
    let answer = client.post(api::supervisor(host), path, body, limit).await;
    is_displaced
        .fetch_or(matches!(answer, Err(net::Error::Refused { status: DISPLACED, .. })), Relaxed);
    serde_json::from_slice(&answer?).map_err(|cause| net::Error::Malformed(cause.to_string()))
}
