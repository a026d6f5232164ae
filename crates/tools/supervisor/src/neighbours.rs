//! What the hosts of a deployment tell each other, which is only who they are and which plan runs.
//!
//! A host greets each neighbour at its start, and from then on only those that its media do not
//! hear. A greeting makes a replacement's address and key known, and its answer says whether this is
//! the sender's first disk, or that the sender has itself been replaced or retired. Both pass on the latest change
//! of plan and the replacements. A host that hears of a new replacement greets its neighbours again, so the
//! old key is soon refused everywhere. No host talks to all others.
//!
//! A host does not take the word of one whose data is from an abandoned history, which it knows by
//! [`deploy::starts`]. That one gives up its plan once two hosts of a zone have said so.

use super::accord::{Accord, Answer, Seats};
use super::partners::Partners;
use super::{Footing, Host};
use anyhow::ensure;
use axum::{Extension, Json, Router, http::StatusCode, routing::post};
use deploy::api::{self, DiskStatus, Hello, Invitation, Moves, Standpoint, Welcome};
use deploy::change::Succession;
use deploy::{Disk, DiskStanding, HostBundle, Role};
use net::Sender;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::sync::{Notify, mpsc};
use tokio::{task::JoinSet, time};

const LIMIT: Duration = Duration::from_secs(5);
/// How often silent neighbours are looked for, and how long one must have been silent.
const ROUND: Duration = Duration::from_secs(2);
/// How often a first start says whom it waits for.
const REMINDER: Duration = Duration::from_secs(5);

/// Ends a host's plan, which the railway does not have.
#[derive(Debug, thiserror::Error)]
#[error("this host's data is from a change that was undone")]
pub struct Overruled;

#[derive(Clone)]
pub struct NeighbourHosts {
    disk: Arc<Mutex<Disk>>,
    recorders: Arc<[recorder::Config]>,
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
        Self {
            disk: Arc::new(Mutex::new(disk)),
            recorders: bundle.recorders().map(|it| it.1).collect(),
            invitation: Arc::default(),
            prompts,
        }
    }

    pub fn disk(&self) -> MutexGuard<'_, Disk> {
        self.disk.lock().expect("a panic ends the process")
    }

    pub fn routes(&self, host: &Arc<Host>) -> Router {
        host.prospect.disk.get_or_init(|| Arc::downgrade(&self.disk));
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

    fn lost_seats(&self, host: &Host) -> Vec<u32> {
        let memory = host.memory().as_ref().map(|it| it.path().to_owned());
        let is_lost =
            |it: &&recorder::Config| memory.as_ref().is_none_or(|at| !it.has_found_store_whole(at));
        self.recorders.iter().filter(is_lost).map(|it| it.image.zone).collect()
    }

    fn standpoint(&self, host: &Host, neighbour: u32) -> Standpoint {
        let (succession, lost_seats, disk) =
            (host.succession(), self.lost_seats(host), self.disk());
        Standpoint {
            name: host.bundle.host().name.clone(),
            succession,
            plans: host.bundle.plans(),
            zones: host.bundle.seats().into_keys().collect(),
            is_put_back: disk.is_put_back(),
            lost_seats,
            starts: disk.starts().clone(),
            met: disk.met(neighbour),
        }
    }

    /// Hears of any change from a neighbour that is of this host's history. Returns whether the two are in
    /// dispute.
    fn weigh(&self, host: &Host, neighbour: u32, other: &Standpoint) -> bool {
        let own = self.standpoint(host, neighbour);
        let is_stranger = other.starts.are_behind(&own.met);
        // With no note of it, its own neighbours are to judge a copy first.
        let is_unjudged = own.met.last().is_none() && other.is_put_back && !own.is_put_back;
        if !is_stranger && !is_unjudged {
            hear_from(host, other);
        }
        if host.succession() != other.succession {
            return is_stranger || own.starts.are_behind(&other.met);
        }
        if self.disk().meet(neighbour, &other.starts, &other.met) {
            self.greet_all();
        }
        false
    }

    fn greet_all(&self) {
        self.prompts.values().for_each(|prompt| prompt.notify_one());
    }

    fn welcome(&self, host: &Host, sender: u32, hello: &Hello) -> anyhow::Result<Welcome> {
        self.learn(host, hello.moves.clone())?;
        self.weigh(host, sender, &hello.standpoint);
        host.events.copies.doubt(sender);
        let all = host.instruments().health().into_iter();
        let busy =
            all.filter(|it| it.health.as_ref().is_some_and(|it| it.summary.committed.length > 0));
        let busy = BTreeSet::from_iter(busy.map(|it| it.controller));
        let (standpoint, mut disk) = (self.standpoint(host, sender), self.disk());
        let first_disk = hello.disk.map(|number| disk.witness(sender, number)).transpose()?;
        Ok(Welcome {
            disk: disk.to_witness(&host.bundle),
            moves: host.bundle.network.directory.replacements(),
            first_disk: first_disk.unwrap_or(true),
            standpoint,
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
                self.greet_all();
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
        // Those that were copies when they answered may since have been vouched for.
        let is_in_doubt = self.disk().awaits_peers();
        for (neighbour, prompt) in self.prompts.iter() {
            let is_silent = silent.contains(neighbour) || hosts.is_empty();
            if is_silent || is_in_doubt || unheard.contains(neighbour) {
                prompt.notify_waiters();
            }
        }
    }

    /// Sets aside each disk from a change that was undone, once its zone's other disks bear that out. Returns
    /// those for which a recorder still waits.
    fn sift(&self, host: &Host, accord: &Accord, seats: &Seats) -> Vec<PathBuf> {
        let (bundle, own) = (&host.bundle, self.lost_seats(host));
        let (succession, mut disk) = (&bundle.opening.succession, self.disk());
        let has_two = |zone: &u32| {
            let others = accord.vouching(succession).map(|it| (it.0, &it.1.lost_seats));
            let sound = others.chain([(bundle.number(), &own)]).map(|(host, foreign)| {
                let all = seats[zone].iter().filter(|&&it| it == host).count();
                all.saturating_sub(foreign.iter().filter(|&it| it == zone).count())
            });
            sound.sum::<usize>() > 1
        };
        let is_borne_out = |disk: &Path| match bundle.zone_on(disk) {
            Some(zone) => has_two(&zone),
            None if seats.is_empty() => {
                accord.vouching(succession).any(|it| it.1.lost_seats.is_empty())
            }
            None => seats.keys().all(has_two),
        };
        tell_of(&disk.set_aside(bundle, is_borne_out));
        disk.abandoned().iter().filter(|it| bundle.zone_on(it).is_some()).cloned().collect()
    }

    /// Releases the host's nodes when they may start, and ends only with an error. After a change, it is
    /// told whether the other hosts hear of that from `change` too.
    pub async fn keep_in_touch(
        &self,
        host: &Arc<Host>,
        is_announced: Option<bool>,
    ) -> anyhow::Result<()> {
        let bundle = &host.bundle;
        let client = net::Client::new(&bundle.network)?;
        let (sender, mut answers) = mpsc::channel(1);
        let mut unheard = BTreeSet::from_iter(self.prompts.keys().copied());
        // This host may be back from before a change, so its recorders wait for a word from each of these.
        let mut awaited = if is_announced.is_some() { BTreeSet::new() } else { unheard.clone() };
        let greet = |&neighbour: &u32| {
            let greet = self.clone().greet(host.clone(), client.clone(), neighbour, sender.clone());
            async move {
                // The new plan's start needs the processors more.
                time::sleep(if is_announced == Some(true) { ROUND } else { Duration::ZERO }).await;
                greet.await
            }
        };
        let _greeters: JoinSet<_> = self.prompts.keys().map(greet).collect();
        let mut rounds = time::interval_at(time::Instant::now() + ROUND, ROUND);
        rounds.set_missed_tick_behavior(time::MissedTickBehavior::Delay);

        host.release(|node| node.role != Role::Recorder);
        let mut reminders = time::interval_at(time::Instant::now() + REMINDER, REMINDER);
        let mut has_had_another_disk = false;
        let (mut denied, seats, mut accord) = (false, bundle.seats(), Accord::default());
        let (mut was_dismissed, mut partners) = (false, Partners::Lacking);
        let mut next_partners = Box::pin(partners.advance(host, &client));
        loop {
            let first = unheard.is_empty() && self.disk().is_invited();
            if self.disk().standing() == DiskStanding::Unknown && (denied || first) {
                self.disk().settle(bundle, !denied)?;
            }
            if let Some(other) = accord.overruling() {
                ensure!(other.plans.contains(&bundle.plan()), Overruled);
                hear_from(host, other);
            }
            // Two of a zone's recorders decide each change, so one of any two knows of it.
            let is_vouched_for = accord.vouches(&bundle.opening.succession, &seats);
            let is_current = host.succession() == bundle.opening.succession;
            let has_asked_enough =
                unheard.is_empty() || is_vouched_for || partners == Partners::Joined;
            if is_current && (has_asked_enough || is_announced == Some(true)) {
                self.disk().confirm();
            }
            let is_put_back = self.disk().is_put_back();
            host.footing.send_replace(match () {
                () if is_put_back => Footing::PutBack,
                () if is_vouched_for => Footing::Firm,
                () if accord.disputing().next().is_some() => Footing::Disputed,
                () if awaited.is_empty() => Footing::Firm,
                () => Footing::Asking,
            });
            if is_vouched_for {
                self.disk().found_stores(bundle, !has_had_another_disk);
            }
            let (abandoned, awaits_stores) =
                (self.sift(host, &accord, &seats), self.disk().awaits_stores());
            let doubted = match abandoned.first() {
                Some(disk) => Some(format!("this host's other files have not had the change that {} is from, so its recorder waits to hear that the zone's two other disks have not had it either", disk.display())),
                None => awaits_stores.then(|| "this host has missed the change that gave it recorders, so they wait to hear from the two other hosts of their zone".into()),
            };
            let is_alone = is_put_back && partners == Partners::Lacking;
            let waiting = is_alone || self.disk().standing() == DiskStanding::Unknown;
            if !waiting && !awaits_stores && awaited.is_empty() {
                host.release(|node| !abandoned.iter().any(|it| it.ends_with(&node.name)));
            }
            let why = (waiting && is_current && !seats.is_empty())
                .then(|| why_waiting(host, &unheard, &accord, is_put_back))
                .or(doubted);
            host.processes().explain(why.as_deref());
            let mut replaced = false;
            tokio::select! {
                Some((neighbour, answer)) = answers.recv() => {
                    awaited.remove(&neighbour);
                    // Unless it answers in full, it may have missed some news.
                    unheard.insert(neighbour);
                    let answer = match answer {
                        Ok(Welcome { disk, moves, first_disk, standpoint, begun }) => {
                            let is_disputed = self.weigh(host, neighbour, &standpoint);
                            // A full disk must not end the host, and the next greeting tries again.
                            let witnessed = disk.map(|number| self.disk().witness(neighbour, number));
                            has_had_another_disk |= !first_disk && seats.values().any(|it| it.contains(&neighbour));
                            // A first disk that has not begun, in a zone that has, is from before `begin`.
                            denied |= !first_disk || begun.iter().any(|zone| seats.contains_key(zone));
                            if self.learn(host, moves).is_ok() && witnessed.transpose().is_ok() && !is_disputed {
                                unheard.remove(&neighbour);
                            }
                            Some(if is_disputed { Answer::Disputes(standpoint) } else { Answer::Agrees(standpoint) })
                        }
                        refusal if is_dismissal(&refusal) => Some(Answer::Dismisses),
                        refusal => {
                            replaced = is_gone(&refusal);
                            None
                        }
                    };
                    accord.note(neighbour, answer);
                    replaced |= accord.dismissals() >= self.prompts.len().min(2);
                }
                next = &mut next_partners, if is_put_back && is_current && !seats.is_empty() => {
                    partners = next;
                    next_partners.set(partners.advance(host, &client));
                }
                () = self.invitation.notified() => self.prompt(host, &unheard),
                _ = rounds.tick() => {
                    awaited.clear();
                    self.disk().save();
                    replaced = bundle.network.directory.find(bundle.number()).as_ref() != Some(bundle.host());
                    replaced |= self.take_leave(host).await;
                    // One host's word may be from a change that was undone, so the next start asks again.
                    let is_dismissed = accord.dismissals() > 0;
                    if std::mem::replace(&mut was_dismissed, is_dismissed) && is_dismissed && !replaced {
                        return Err(deploy::replaced(bundle).into());
                    }
                    self.prompt(host, &unheard);
                }
                _ = reminders.tick(), if why.is_some() => why.iter().for_each(|why| tracing::info!("{why}")),
            }
            if replaced {
                return Err(self.disk().retire(bundle).into());
            }
        }
    }

    fn hello(&self, host: &Host, neighbour: u32) -> Hello {
        let (bundle, standpoint) = (&host.bundle, self.standpoint(host, neighbour));
        let moves = bundle.network.directory.replacements();
        Hello { moves, disk: self.disk().to_witness(bundle), standpoint }
    }

    async fn greet(
        self,
        host: Arc<Host>,
        client: net::Client,
        neighbour: u32,
        answers: mpsc::Sender<(u32, Result<Welcome, net::Error>)>,
    ) {
        loop {
            let hello = self.hello(&host, neighbour);
            let to = api::supervisor(neighbour);
            let mut answer = client.post_json(to, api::HELLO, &hello, LIMIT).await;
            // A later machine that answers has started, and says so itself.
            if answer.is_err()
                && !is_gone(&answer)
                && let Some(Ok(client)) =
                    host.bundle.hinted(neighbour).map(|it| net::Client::new(&it))
            {
                answer = client.post_json(to, api::HELLO, &hello, LIMIT).await;
            }
            super::addressing::note_greeting(&host, neighbour, answer.as_ref().err());
            let _ = answers.send((neighbour, answer)).await;
            self.prompts[&neighbour].notified().await;
        }
    }

    /// If a change has left this host out, tells the new plan's keepers of that change, since they may hear
    /// of it from nobody else. Returns whether one of them has switched, so that this host may end.
    async fn take_leave(&self, host: &Host) -> bool {
        let retires = |it: &Succession| it.retired.contains(&host.bundle.number());
        let Some(succession) = host.succession().filter(retires) else { return false };
        let network = deploy::change::reaching(&host.bundle.network, &succession.keepers);
        let Ok(client) = net::Client::new(&network) else { return false };
        let tell = async |&keeper: &u32| {
            let hello = Hello { disk: None, ..self.hello(host, keeper) };
            client.post_json::<Welcome>(api::supervisor(keeper), api::HELLO, &hello, ROUND).await
        };
        let answers = futures_util::future::join_all(succession.keepers.keys().map(tell)).await;
        answers.iter().any(is_gone)
    }
}

fn hear_from(host: &Host, other: &Standpoint) {
    if other.succession.as_ref().is_some_and(|succession| host.hear(succession)) {
        tracing::info!("host {} knows of a later change of plan", other.name);
    }
}

pub fn tell_of(set_aside: &[PathBuf]) {
    for place in set_aside {
        tracing::warn!(
            "{} is from a change that was undone; keep it until all is healthy",
            place.display()
        );
    }
}

/// Unlike a replacement, a retirement may be undone.
fn is_dismissal(answer: &Result<Welcome, net::Error>) -> bool {
    is_gone(answer) && answer.as_ref().is_err_and(|it| it.to_string().contains("retired"))
}

fn is_gone(answer: &Result<Welcome, net::Error>) -> bool {
    matches!(answer, Err(net::Error::Refused { status, .. }) if *status == StatusCode::GONE)
}

fn why_waiting(host: &Host, unheard: &BTreeSet<u32>, accord: &Accord, is_put_back: bool) -> String {
    let name = |number| host.bundle.network.directory.find(number);
    if let Some(other) = accord.disputing().find_map(|it| name(it.0)).filter(|_| is_put_back) {
        return format!(
            "this host's data has been moved or put back, and host {} has another history, so its recorders wait; one of the two is from a change that was undone",
            other.name
        );
    }
    let hosts = unheard.iter().copied().filter_map(name);
    let names: Vec<_> =
        hosts.map(|host| format!("{} ({})", host.name, host.authority(0))).collect();
    match names[..] {
        [] => "this disk is empty and no neighbour knows of an earlier one, so its recorders wait for `lockstep begin`, which works only for a new deployment".into(),
        _ if is_put_back => format!("this host's data has been moved or put back, and may be from before a change, so its recorders wait to hear from {}", names.join(", ")),
        _ => format!("this disk is empty, so its recorders wait to hear from {}", names.join(", ")),
    }
}
