//! What the hosts of a deployment tell each other, which is only who they are and which plan runs.
//!
//! A host greets each neighbour at its start, and from then on only those that its media do not
//! hear. A greeting makes a replacement's address and key known, and its answer says whether this is
//! the sender's first disk, or that the sender has itself been replaced or retired. Both pass on the latest change
//! of plan and the replacements. A host that hears of a new replacement greets its neighbours again, so the
//! old key is soon refused everywhere. No host talks to all others.

use super::Host;
use axum::{Extension, Json, Router, http::StatusCode, routing::post};
use deploy::api::{self, DiskStatus, Hello, Invitation, Moves, Welcome};
use deploy::change::Succession;
use deploy::{Disk, DiskStanding, HostBundle, Role};
use net::Sender;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::sync::{Notify, mpsc};
use tokio::{task::JoinSet, time};

const LIMIT: Duration = Duration::from_secs(5);
/// How often silent neighbours are looked for, and how long one must have been silent.
const ROUND: Duration = Duration::from_secs(2);
/// How often a first start says whom it waits for.
const REMINDER: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct NeighbourHosts {
    disk: Arc<Mutex<Disk>>,
    invitation: Arc<Notify>,
    /// For each, what makes this host greet it again.
    prompts: Arc<BTreeMap<u32, Arc<Notify>>>,
}

impl NeighbourHosts {
    /// A replacement also greets those that know it only as a recorder of another zone.
    pub fn new(disk: Disk, bundle: &HostBundle) -> Self {
        let is_new = bundle.host().generation > 0;
        let mut neighbours =
            if is_new { bundle.share.acquaintances() } else { bundle.neighbours() };
        neighbours.extend(&bundle.share.informants);
        neighbours.remove(&bundle.number());
        let prompts = Arc::new(neighbours.into_iter().map(|it| (it, Arc::default())).collect());
        Self { disk: Arc::new(Mutex::new(disk)), invitation: Arc::default(), prompts }
    }

    fn disk(&self) -> MutexGuard<'_, Disk> {
        self.disk.lock().expect("a panic ends the process")
    }

    pub fn routes(&self, host: &Arc<Host>) -> Router {
        let (neighbours, number) = (self.clone(), host.bundle.number());
        let begin = async move |Json(invitation): Json<Invitation>| {
            let mut disk = neighbours.disk();
            disk.invite(invitation.disk);
            neighbours.invitation.notify_one();
            Json(DiskStatus { host: number, disk: disk.number(), standing: disk.standing() })
        };
        let failed = |error: anyhow::Error| (StatusCode::INTERNAL_SERVER_ERROR, error.to_string());
        let (neighbours, own) = (self.clone(), host.clone());
        let hello = async move |Extension(Sender(sender)), Json(hello): Json<Hello>| {
            neighbours.welcome(&own, sender, &hello).map(Json).map_err(failed)
        };
        let (neighbours, own) = (self.clone(), host.clone());
        let moves = async move |Json(moves): Json<Moves>| {
            neighbours.learn(&own, moves).map(Json).map_err(failed)
        };
        Router::new()
            .route(api::HELLO, post(hello))
            .route(api::BEGIN, post(begin))
            .route(api::MOVES, post(moves))
    }

    fn welcome(&self, host: &Host, sender: u32, hello: &Hello) -> anyhow::Result<Welcome> {
        self.learn(host, hello.moves.clone())?;
        hello.succession.iter().for_each(|succession| host.hear(succession));
        host.events.copies.doubt(sender);
        let all = host.instruments().health().into_iter();
        let busy =
            all.filter(|it| it.health.as_ref().is_some_and(|it| it.summary.committed.length > 0));
        let busy = BTreeSet::from_iter(busy.map(|it| it.controller));
        let mut disk = self.disk();
        let first_disk = hello.disk.map(|number| disk.witness(sender, number)).transpose()?;
        Ok(Welcome {
            disk: disk.to_witness(&host.bundle),
            moves: host.bundle.network.directory.replacements(),
            first_disk: first_disk.unwrap_or(true),
            succession: host.succession(),
            is_put_back: disk.is_put_back(),
            begun: host.bundle.begun_zones(|it| busy.contains(&it)),
        })
    }

    fn learn(&self, host: &Host, moves: Moves) -> anyhow::Result<()> {
        for (number, news) in moves {
            if host.bundle.network.learn(number, &news)? {
                let net::Host { name, generation, address, .. } = news;
                tracing::info!(
                    "host {name} has been replaced by generation {generation}, at {address}"
                );
                self.prompts.values().for_each(|prompt| prompt.notify_one());
            }
        }
        Ok(())
    }

    /// Has those greeted again that have not answered yet, or that no medium hears. A host with nothing
    /// to run hears none.
    fn prompt(&self, host: &Host, unheard: &BTreeSet<u32>) {
        let (hosts, media) = (host.bundle.hosts_by_segment(), host.instruments().media());
        let links = media.iter().flat_map(|medium| &medium.silent_ms);
        let is_live =
            |silence: &Option<u64>| silence.is_some_and(|ms| ms < ROUND.as_millis() as u64);
        let silent = links.filter(|(_, silence)| !is_live(silence));
        let silent = BTreeSet::from_iter(silent.filter_map(|(segment, _)| hosts.get(segment)));
        for (neighbour, prompt) in self.prompts.iter() {
            let is_silent = silent.contains(neighbour) || hosts.is_empty();
            if is_silent || unheard.contains(neighbour) {
                prompt.notify_waiters();
            }
        }
    }

    /// Releases the host's nodes when they may start, and ends only with an error. After a change, it is
    /// told whether the other hosts hear of that from `change` too.
    pub async fn keep_in_touch(
        &self,
        host: &Host,
        is_announced: Option<bool>,
    ) -> anyhow::Result<()> {
        let bundle = &host.bundle;
        let client = net::Client::new(&bundle.network)?;
        let (disk, succession) = (self.disk().to_witness(bundle), host.succession());
        let hello = Hello { moves: Moves::new(), disk, succession };
        let (sender, mut answers) = mpsc::channel(1);
        let mut unheard = BTreeSet::from_iter(self.prompts.keys().copied());
        // This host may be back from before a change, so its recorders wait for a word from each of these.
        let mut awaited = if is_announced.is_some() { BTreeSet::new() } else { unheard.clone() };
        let greet = |(&neighbour, prompt): (_, &Arc<Notify>)| {
            let greet =
                greet(client.clone(), neighbour, hello.clone(), prompt.clone(), sender.clone());
            async move {
                // The new plan's start needs the processors more.
                time::sleep(if is_announced == Some(true) { ROUND } else { Duration::ZERO }).await;
                greet.await
            }
        };
        let _greeters: JoinSet<_> = self.prompts.iter().map(greet).collect();
        let mut rounds = time::interval_at(time::Instant::now() + ROUND, ROUND);
        rounds.set_missed_tick_behavior(time::MissedTickBehavior::Delay);

        host.release(|role| role != Role::Recorder);
        let mut reminders = time::interval_at(time::Instant::now() + REMINDER, REMINDER);
        let (mut denied, seats, mut intact) = (false, bundle.seats(), BTreeSet::new());
        loop {
            let first = unheard.is_empty() && self.disk().is_invited();
            if self.disk().standing() == DiskStanding::Unknown && (denied || first) {
                self.disk().settle(bundle, !denied)?;
            }
            // Two of a zone's recorders decide each change, so one of any two knows of it.
            let is_vouched_for =
                |hosts: &[u32; 3]| hosts.iter().filter(|it| intact.contains(*it)).count() > 1;
            let is_current = host.succession() == bundle.opening.succession;
            let has_asked_enough = unheard.is_empty() || seats.values().all(is_vouched_for);
            if is_current && (has_asked_enough || is_announced == Some(true)) {
                self.disk().confirm();
            }
            let is_put_back = self.disk().is_put_back();
            let waiting = is_put_back || self.disk().standing() == DiskStanding::Unknown;
            if !waiting && awaited.is_empty() {
                host.release(|_| true);
            }
            let why = (waiting && is_current).then(|| why_waiting(host, &unheard, is_put_back));
            host.processes().explain(why.as_deref());
            let mut replaced = false;
            tokio::select! {
                Some((neighbour, answer)) = answers.recv() => match (awaited.remove(&neighbour), answer).1 {
                    Ok(Welcome { disk, moves, first_disk, succession, is_put_back, begun }) => {
                        succession.iter().for_each(|succession| host.hear(succession));
                        // A full disk must not end the host, and the next greeting tries again.
                        let witnessed = disk.map(|number| self.disk().witness(neighbour, number));
                        // A first disk that has not begun, in a zone that has, is from before `begin`.
                        denied |= !first_disk || begun.iter().any(|zone| seats.contains_key(zone));
                        intact.extend((!is_put_back).then_some(neighbour));
                        if self.learn(host, moves).is_ok() && witnessed.transpose().is_ok() {
                            unheard.remove(&neighbour);
                        }
                    }
                    refusal => {
                        // It may have missed some news.
                        unheard.insert(neighbour);
                        replaced = is_gone(&refusal);
                    }
                },
                () = self.invitation.notified() => self.prompt(host, &unheard),
                _ = rounds.tick() => {
                    awaited.clear();
                    replaced = bundle.network.directory.find(bundle.number()).as_ref() != Some(bundle.host());
                    replaced |= take_leave(host).await;
                    self.prompt(host, &unheard);
                }
                _ = reminders.tick(), if why.is_some() => why.iter().for_each(|why| tracing::info!("{why}")),
            }
            if replaced {
                return Err(self.disk().retire(bundle).into());
            }
        }
    }
}

/// If a change has left this host out, tells the new plan's keepers of that change, since they may hear
/// of it from nobody else. Returns whether one of them has switched, so that this host may end.
async fn take_leave(host: &Host) -> bool {
    let retires = |it: &Succession| it.retired.contains(&host.bundle.number());
    let Some(succession) = host.succession().filter(retires) else { return false };
    let network = deploy::change::reaching(&host.bundle.network, &succession.keepers);
    let Ok(client) = net::Client::new(&network) else { return false };
    let moves = network.directory.replacements();
    let hello = Hello { succession: Some(succession.clone()), disk: None, moves };
    let tell = |&keeper: &u32| {
        client.post_json::<Welcome>(api::supervisor(keeper), api::HELLO, &hello, ROUND)
    };
    let answers = futures_util::future::join_all(succession.keepers.keys().map(tell)).await;
    answers.iter().any(is_gone)
}

fn is_gone(answer: &Result<Welcome, net::Error>) -> bool {
    matches!(answer, Err(net::Error::Refused { status, .. }) if *status == StatusCode::GONE)
}

async fn greet(
    client: net::Client,
    neighbour: u32,
    hello: Hello,
    prompt: Arc<Notify>,
    answers: mpsc::Sender<(u32, Result<Welcome, net::Error>)>,
) {
    loop {
        let hello = Hello { moves: client.network().directory.replacements(), ..hello.clone() };
        let answer = client.post_json(api::supervisor(neighbour), api::HELLO, &hello, LIMIT).await;
        let _ = answers.send((neighbour, answer)).await;
        prompt.notified().await;
    }
}

fn why_waiting(host: &Host, unheard: &BTreeSet<u32>, is_put_back: bool) -> String {
    let hosts = unheard.iter().filter_map(|&number| host.bundle.network.directory.find(number));
    let names: Vec<_> =
        hosts.map(|host| format!("{} ({})", host.name, host.authority(0))).collect();
    match names[..] {
        [] => "this disk is empty and no neighbour knows of an earlier one, so its recorders wait for `lockstep begin`, which works only for a new deployment".into(),
        _ if is_put_back => format!("this host's data has been moved or put back, and may be from before a change, so its recorders wait to hear from {}", names.join(", ")),
        _ => format!("this disk is empty, so its recorders wait to hear from {}", names.join(", ")),
    }
}
