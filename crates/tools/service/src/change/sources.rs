//! Carries each field input's count of trains into the next plan, by the input's name.
//!
//! A source that cannot be marked vouches for nothing. So whatever goes wrong here ends in a break, which
//! latches the safe value once, unless another source has kept watch.

use super::hosts::{Hosts, hosts_of};
use crate::Error;
use deploy::change::sources::{Found, ROUTE, Request};
use deploy::{Cluster, FieldSettings, Manifest, Opening};
use protocol::field::{Ledger, Move, Origin, Round, SKEW, SOURCES};
use provision::{NextPlan, Planned};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::thread::sleep;
use std::time::{Duration, Instant};
use tokio::sync::oneshot;

/// How long a change waits for the drivers of the hosts that gain inputs.
const NEW_DRIVERS: Duration = Duration::from_secs(2);
/// Between two rounds that are to show a source quiet. A scan may be half a lease old.
const ROUND: Duration = Duration::from_millis(160);

/// Between two rounds that wait for a scan.
const NEXT_SCAN: Duration = Duration::from_millis(5);

/// How long a host may take to answer. A host that does not is not taken for down.
const PATIENCE: Duration = Duration::from_secs(2);

/// Asks hosts what their drivers have counted.
pub struct Listener<'a> {
    pub next: &'a NextPlan,
    pub up: Vec<u32>,
    pub client: net::Client,
    pub runtime: tokio::runtime::Handle,
}

impl Listener<'_> {
    async fn ask(&self, (host, request): (u32, Request)) -> (u32, Result<Vec<Found>, Error>) {
        let site = &self.next.sites[&host];
        let (to, path) = (deploy::api::supervisor(host), format!("{ROUTE}/{}", site.token));
        let answer = self.client.post_json(to, &path, &request, PATIENCE).await;
        (
            host,
            answer
                .map_err(|it| Error::Unwatched { name: site.name.clone(), cause: it.to_string() }),
        )
    }
}

pub struct Sources {
    began: Instant,
    staged: u64,
    /// The hosts that have answered. Any other may have missed changes, and have a count from before them.
    answered: BTreeSet<u32>,
    inputs: Vec<Counted>,
    /// The first ledgers of the inputs whose trains only the next plan counts.
    added: Vec<(Place, Ledger)>,
    /// Of the retiring drivers that have queues, the one that the last round found furthest behind.
    slowest: Option<Queue>,
    /// By when the old plan had its last tick.
    ended: Duration,
}

/// A driver that has counted all scans from before some time.
struct Queue {
    counted: Duration,
    host: u32,
    input: String,
}

/// An input that has the same safe value and is a field input in both plans.
struct Counted {
    old: Place,
    new: Place,
    origins: [Option<Origin>; SOURCES],
    /// None until the first round, and if it keeps all its sources and gains none.
    heard: Option<Move>,
    /// The old plan's last, and the one that is carried.
    ledgers: Option<[Ledger; 2]>,
}

#[derive(Clone)]
struct Place {
    position: usize,
    name: String,
    /// As bits, and as text, which means the same in both models.
    safe: (u64, String),
    /// By instance.
    hosts: Vec<u32>,
}

fn places(manifest: &Manifest, field: &FieldSettings) -> impl Iterator<Item = Place> {
    let inputs = manifest.inputs.iter().enumerate().filter(|it| field.is_field(&it.1.column.name));
    inputs.filter_map(|(position, input)| {
        let (safe, name) = (field.safe_value(&input.column)?, input.column.name.clone());
        let safe = (safe, input.column.kind.format(safe));
        Some(Place { position, name, safe, hosts: hosts_of(manifest, input.controller).collect() })
    })
}

impl Counted {
    /// A driver goes on with its watch of a name, from the same instance if it can.
    fn new(old: Place, new: Place) -> Self {
        let origins = std::array::from_fn(|source| {
            let host = new.hosts.get(source)?;
            let is_same = |&it: &usize| old.name == new.name && old.hosts.get(it) == Some(host);
            Some([source, 1 - source].into_iter().find(is_same).map_or(Origin::New, Origin::Kept))
        });
        Self { old, new, origins, heard: None, ledgers: None }
    }

    /// The hosts whose drivers cease to be its sources.
    fn retired(&self) -> impl Iterator<Item = u32> {
        let Self { old, new, .. } = self;
        old.hosts.iter().copied().filter(|host| old.name != new.name || !new.hosts.contains(host))
    }

    fn moves(&self) -> bool {
        self.origins.contains(&Some(Origin::New)) || self.retired().next().is_some()
    }

    fn lacks_mark(&self) -> bool {
        let is_new = |&source: &usize| self.origins[source] == Some(Origin::New);
        (0..SOURCES).filter(is_new).any(|source| self.heard.is_none_or(|it| !it.has_met(source)))
    }
}

impl Sources {
    /// `carried` has, for each input of the next plan, the position of the old one that it is, if that is known.
    pub fn new(old: &Cluster, next: &NextPlan, carried: &[Option<usize>]) -> Self {
        let before = places(&old.manifest, &old.settings.field).map(|it| (it.name.clone(), it));
        let before = HashMap::<_, _>::from_iter(before);
        let names = old.manifest.inputs.iter().map(|it| &it.column.name);
        let driven = BTreeSet::from_iter(names.filter(|it| old.settings.field.has_driver(it)));
        let (mut inputs, mut added) = (Vec::new(), Vec::new());
        for new in places(&next.manifest, &next.field) {
            let renamed = || before.get(&old.manifest.inputs[carried[new.position]?].column.name);
            match before.get(&new.name).or_else(renamed).filter(|it| it.safe.1 == new.safe.1) {
                Some(old) => inputs.push(Counted::new(old.clone(), new)),
                None if driven.contains(&new.name) && new.hosts.len() > 1 => {
                    added.push((new.clone(), Ledger::new_for_running_pair(new.safe.0)))
                }
                None => added.push((new.clone(), Ledger::new(new.safe.0))),
            }
        }
        Self {
            began: Instant::now(),
            staged: next.manifest.run,
            answered: BTreeSet::new(),
            inputs,
            added,
            slowest: None,
            ended: Duration::ZERO,
        }
    }

    /// Asks every host of each input that moves. Gives the first whose driver retires and that has not answered.
    pub fn hear(&mut self, hosts: &Hosts) -> Result<(), Error> {
        let listener = hosts.listener();
        listener.runtime.block_on(self.round(&listener))
    }

    /// Goes on hearing them during the `work` that ends the old plan, so that the new sources' marks are recent.
    pub fn hear_during<T>(&mut self, listener: Listener, work: impl FnOnce() -> T) -> T {
        let (working, done) = oneshot::channel::<()>();
        let rounds = async {
            loop {
                _ = self.round(&listener).await;
                tokio::time::sleep(ROUND / 2).await;
            }
        };
        let outcome = std::thread::scope(|scope| {
            let _working = working;
            scope.spawn(|| {
                listener.runtime.block_on(async {
                    tokio::select! { _ = rounds => {}, _ = done => {} }
                })
            });
            work()
        });
        self.ended = self.began.elapsed();
        outcome
    }

    async fn round(&mut self, listener: &Listener<'_>) -> Result<(), Error> {
        let mut names = BTreeMap::<u32, BTreeSet<&String>>::new();
        for place in self.inputs.iter().filter(|it| it.moves()).flat_map(|it| [&it.old, &it.new]) {
            place
                .hosts
                .iter()
                .for_each(|&host| _ = names.entry(host).or_default().insert(&place.name));
        }
        let requests = names.into_iter().map(|(host, names)| {
            (host, Request { staged: self.staged, inputs: names.into_iter().cloned().collect() })
        });
        let asked = requests.filter(|it| listener.up.contains(&it.0)).map(|it| listener.ask(it));
        let asked = Vec::from_iter(asked);
        let (began, answers) = (self.began.elapsed(), futures_util::future::join_all(asked).await);
        let (ended, mut found) = (self.began.elapsed(), HashMap::new());
        for &(host, ref answer) in &answers {
            self.answered.extend(answer.is_ok().then_some(host));
            for it in answer.iter().flatten() {
                found.insert((host, it.input.as_str(), it.instance as usize, it.is_ahead), it);
            }
        }
        let retiring = self.inputs.iter().flat_map(|input| {
            let sources = input.retired().flat_map(|host| (0..SOURCES).map(move |it| (host, it)));
            sources.map(|(host, source)| (host, &*input.old.name, source, false))
        });
        let queues = retiring.filter_map(|key| Some((key.0, *found.get(&key)?)));
        let slowest = queues.filter(|it| it.1.has_queue).max_by_key(|it| it.1.sighting.age);
        self.slowest = slowest.map(|(host, it)| Queue {
            counted: began.saturating_sub(it.sighting.age),
            host,
            input: it.input.clone(),
        });
        for input in self.inputs.iter_mut().filter(|it| it.moves()) {
            let [old, new] = [(&input.old, false), (&input.new, true)].map(|(place, is_ahead)| {
                let key =
                    |source| Some((*place.hosts.get(source)?, &*place.name, source, is_ahead));
                std::array::from_fn(|source| Some(found.get(&key(source)?)?.sighting))
            });
            let round = Round { began, ended, old, new };
            input.heard.get_or_insert_with(|| Move::new(round)).hear(round);
        }
        let retired = BTreeSet::from_iter(self.inputs.iter().flat_map(Counted::retired));
        answers.into_iter().filter(|it| retired.contains(&it.0)).try_for_each(|it| it.1.map(drop))
    }

    /// Before the plan is first staged. Each new source counts from its own first scan on.
    pub fn begin(&mut self, hosts: &Hosts) {
        // An absent host's driver may have a count from before an earlier change.
        let up = hosts.listener().up;
        for (place, ledger) in &mut self.added {
            let marks = ledger.marks.iter_mut().zip(&place.hosts);
            marks.filter(|it| !up.contains(it.1)).for_each(|(mark, _)| *mark = None);
        }
        if self.inputs.iter().any(|it| it.moves() && it.heard.is_none()) {
            _ = self.hear(hosts);
            sleep(SKEW);
        }
    }

    /// Once the plan is staged, and before the streams are held: waits until each new source can be marked.
    pub fn meet(&mut self, hosts: &Hosts) -> Result<(), Error> {
        let (began, time) = (Instant::now(), self.began.elapsed());
        while self.hear(hosts).is_ok()
            && self.inputs.iter().any(Counted::lacks_mark)
            && began.elapsed() < NEW_DRIVERS
        {
            sleep(ROUND);
        }
        self.await_queues(hosts, time, PATIENCE)
    }

    /// Goes on hearing them until each retiring driver has counted the scans that it was given before `time`.
    fn await_queues(
        &mut self,
        hosts: &Hosts,
        time: Duration,
        limit: Duration,
    ) -> Result<(), Error> {
        let began = Instant::now();
        while let Some(Queue { host, input, .. }) = self.slowest.take_if(|it| it.counted < time) {
            if began.elapsed() > limit {
                let host = hosts.listener().next.sites[&host].name.clone();
                return Err(Error::Uncounted { input, host });
            }
            sleep(NEXT_SCAN);
            self.hear(hosts)?;
        }
        Ok(())
    }

    /// The positions in the old plan of the inputs whose ledgers are carried.
    pub fn positions(&self) -> Vec<usize> {
        self.inputs.iter().map(|it| it.old.position).collect()
    }

    /// Gives each input's start its first ledger, from the `old` plan's last ledgers, which go by position.
    pub fn carry(
        &mut self,
        old: &BTreeMap<usize, Ledger>,
        planned: &Planned,
        opening: &mut Opening,
    ) {
        let carried = self.inputs.iter_mut().filter_map(|input| {
            let old = old.get(&input.old.position).filter(|it| it.safe == Some(input.old.safe.0));
            let origins = std::array::from_fn(|source| {
                input.origins[source].filter(|&it| {
                    it != Origin::New || self.answered.contains(&input.new.hosts[source])
                })
            });
            let carry = |old| input.heard.unwrap_or_default().carry(old, origins);
            input.ledgers = old.map(|&old| [old, carry(old)]);
            Some((input.new.position, Ledger { safe: Some(input.new.safe.0), ..input.ledgers?[1] }))
        });
        let ledgers =
            BTreeMap::from_iter(carried.chain(self.added.iter().map(|it| (it.0.position, it.1))));
        for (&controller, start) in &mut opening.controllers {
            let inputs = crate::draft::sensors(&planned.plan.programs[controller as usize]);
            for ((_, input), sensor) in inputs.zip(&mut std::sync::Arc::make_mut(start).sensors) {
                sensor.ledger = ledgers.get(&input).copied();
            }
        }
    }

    /// Just before the decision. Fails if a driver that retires has meanwhile seen a train that no other has.
    pub fn confirm(&mut self, hosts: &Hosts) -> Result<(), Error> {
        self.hear(hosts)?;
        self.await_queues(hosts, self.ended, ROUND)?;
        let then = Vec::from_iter(self.inputs.iter().map(|it| it.heard));
        let lost = |inputs: &[Counted]| {
            inputs.iter().zip(&then).find_map(|(input, then)| {
                let [old, carried] = input.ledgers?;
                let is_lost =
                    then.as_ref()?.would_lose(input.heard.as_ref()?, old, carried, input.origins);
                is_lost.then(|| Error::LateTrain(input.old.name.clone()))
            })
        };
        if lost(&self.inputs).is_some() {
            sleep(ROUND);
            self.hear(hosts)?;
        }
        lost(&self.inputs).map_or(Ok(()), Err)
    }
}
