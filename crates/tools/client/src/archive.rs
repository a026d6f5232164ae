//! The saved history of a cluster, whether it runs or not.
//!
//! A zone is asked over HTTP while the run lasts, and read from its disks once a local run has ended,
//! even if it ends between two requests. Recorders give only committed values, so answers from
//! different ones can be joined.

use crate::Error;
use crate::columns::look_up;
use crate::disks::{Configs, Disks};
use crate::furthest::{Furthest, WITNESSES};
use deploy::Cluster;
use deploy::past::Base;
use net::{Client, Endpoint};
use quorum::Epoch;
use recorder::Stopped;
use recorder::api::{self, Batch, Column, History, Phase, Progress, Read, Series, Span, Status};
use std::collections::{BTreeMap, HashMap, btree_map::Entry};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};
use tokio::{runtime::Runtime, task::JoinSet, time::timeout};
use volumes::{Head, Name, Volume};

/// How long a zone may fail to answer. It covers a restart of all its recorders.
const PATIENCE: Duration = Duration::from_secs(5);
/// How long another client may keep a stopped zone's disks.
const DISK_PATIENCE: Duration = Duration::from_secs(120);
const RETRY: Duration = Duration::from_millis(25);
/// How long enough statuses wait for the last recorder's.
const STRAGGLERS: Duration = Duration::from_millis(100);
/// How long a read waits before it also asks the next recorder.
const HEDGE: Duration = Duration::from_millis(400);
/// How long it waits for the word of a recorder that it can do without.
const ROLL_CALL: Duration = Duration::from_secs(2);
const READ_LIMIT: Duration = Duration::from_secs(30);
/// Time limits double at each time-out, up to this many times their length.
const MOST_SLOWNESS: u32 = 16;
const BEHIND: &str = "those that answer are behind";
const UNFIT: &str = "the answer does not fit the request";

pub struct Archive<'a> {
    cluster: &'a Cluster,
    configs: Arc<Configs>,
    zones: BTreeMap<u32, Zone<'a>>,
    frozen: Option<(HashMap<Column, Progress>, Vec<Standing>)>,
    /// Whether the progress of a stopped zone includes the ends that only one of its disks has.
    pub counts_lone_ends: bool,
    /// Whether what it reads of streams has its pedigree.
    pub traces: bool,
    /// Whether a zone that it has yet to ask may take minutes over an answer.
    pub waits_for_slow_zones: bool,
}

#[derive(Clone)]
pub struct Standing {
    /// The era in which a zone serves, unless it has stopped.
    pub era: Option<Epoch>,
    /// The last volume of its chain.
    pub head: Option<Name>,
}

impl<'a> Archive<'a> {
    pub fn new(cluster: &'a Cluster) -> Self {
        Self {
            cluster,
            configs: Arc::default(),
            zones: BTreeMap::new(),
            frozen: None,
            counts_lone_ends: false,
            traces: false,
            waits_for_slow_zones: false,
        }
    }

    /// From now on it gives the progress and the standings of this moment, which a change cannot take away.
    pub fn freeze(&mut self) -> Result<(), Error> {
        let manifest = &self.cluster.manifest;
        let inputs = (0..manifest.inputs.len() as u32).map(Column::Input);
        let all =
            Vec::from_iter(inputs.chain((0..manifest.streams.len() as u32).map(Column::Output)));
        let progress = self.progress(&all)?.into_iter().map(|it| (it.column, it)).collect();
        self.frozen = Some((progress, self.standings()?));
        Ok(())
    }

    /// How far each column is committed. No `next` in the answer is `None`.
    pub fn progress(&mut self, columns: &[Column]) -> Result<Vec<Progress>, Error> {
        if let Some((progress, _)) = &self.frozen {
            return Ok(columns.iter().map(|column| progress[column]).collect());
        }
        let (manifest, counts_lone_ends) = (&self.cluster.manifest, self.counts_lone_ends);
        self.by_zone(
            columns,
            |&column| look_up(manifest, column).1,
            |zone, columns| zone.progress(columns, counts_lone_ends),
        )
    }

    /// Fails if the progress that it has given of a `wanted` column may be short of what was saved below
    /// `to`. It tells of ticks that it has left out because they were not saved.
    pub fn require_certain(&self, wanted: impl Fn(Column) -> bool, to: u64) -> Result<(), Error> {
        let mut all = Vec::new();
        for (&zone, Zone { disks, .. }) in &self.zones {
            let Some(stopped) = disks.as_ref().and_then(Disks::opened) else { continue };
            all.extend(stopped.lone_ends().map_err(|cause| Error::Disks { zone, cause })?);
        }
        let all = all.into_iter().filter(|it| wanted(it.column) && it.from < to);
        let Some(end) = all.min_by_key(|it| (!it.is_in_doubt, it.from)) else { return Ok(()) };
        let (column, zone) = look_up(&self.cluster.manifest, end.column);
        let (name, tick) = (column.name.clone(), end.from);
        if end.is_in_doubt {
            return Err(Error::Disks { zone, cause: recorder::Error::InDoubt { name, tick } });
        }
        let note = "ticks that only one of three disks has are left out as not saved";
        node::stderr::say(format!("note: {note}, first {name} at {tick}"), HEDGE);
        Ok(())
    }

    /// The furthest count of a running column, if all three of its recorders vouch for one just now.
    pub fn count_by_all(&mut self, column: Column) -> Result<Option<u64>, Error> {
        let zone = look_up(&self.cluster.manifest, column).1;
        let count = |known: &Furthest| known.get(column, quorum::SEATS)?.next;
        Ok(self.in_each(zone..zone + 1, |zone| Ok(zone.recorders.ask_until(count)))?[0])
    }

    /// Waits until two recorders have each of these counts.
    pub fn confirm(&mut self, counts: &[(Column, u64)]) -> Result<(), Error> {
        let manifest = &self.cluster.manifest;
        let confirm = |zone: &mut Zone, counts: &[(Column, u64)]| {
            let is_shared = |known: &Furthest| {
                counts
                    .iter()
                    .all(|&(column, count)| known.shared(column) >= Some(count))
                    .then_some(())
            };
            let alone = || "only one of them knows of the last ticks that are saved".to_owned();
            zone.ask(|recorders| recorders.ask_until(is_shared).ok_or_else(alone), |_| Ok(Ok(())))?;
            Ok(vec![(); counts.len()])
        };
        self.by_zone(counts, |it| look_up(manifest, it.0).1, confirm).map(drop)
    }

    /// The latest that any recorder has told of, along with the progress of columns.
    pub fn base(&self) -> Option<Base> {
        Base::latest(self.zones.iter().map(|(&number, zone)| (number, zone.base)))
    }

    /// Brings [`Self::base`] up to date for all zones.
    pub fn ask_bases(&mut self) -> Result<(), Error> {
        self.in_each(0.., |zone| zone.progress(&[], false)).map(drop)
    }

    /// For each of these zones, the tick below which it has no outputs. It asks only those that have
    /// not told of their progress.
    pub fn pruned(&mut self, zones: &[u32]) -> Result<Vec<u64>, Error> {
        let ask = |zone: &mut Zone, asked: &[u32]| {
            if zone.pruned.is_none() {
                zone.progress(&[], false)?;
            }
            Ok(vec![zone.pruned.unwrap_or(0); asked.len()])
        };
        self.by_zone(zones, |&zone| zone, ask)
    }

    /// Every value of each span. Each span must lie within [`Self::progress`], or be empty.
    pub fn read(&mut self, spans: &[Span], times: bool) -> Result<Vec<Series>, Error> {
        let (manifest, traces) = (&self.cluster.manifest, self.traces);
        self.by_zone(
            spans,
            |it| look_up(manifest, it.column).1,
            |zone, it| zone.read(it, times, traces),
        )
    }

    /// Whether any recorder says that it is starting.
    pub fn has_starting_recorder(&mut self) -> Result<bool, Error> {
        Ok(self.in_each(0.., |zone| Ok(zone.recorders.is_any_starting()))?.contains(&true))
    }

    /// By zone.
    pub fn standings(&mut self) -> Result<Vec<Standing>, Error> {
        match &self.frozen {
            Some((_, standings)) => Ok(standings.clone()),
            None => self.standings_of(0..),
        }
    }

    pub fn standings_of(
        &mut self,
        zones: impl Iterator<Item = u32>,
    ) -> Result<Vec<Standing>, Error> {
        let standing = |Status { era, head, .. }| Standing { era, head };
        self.in_each(zones, |zone| {
            let running = |recorders: &mut Recorders| recorders.status().map(standing);
            zone.ask(running, |disks| Ok(Ok(standing(disks.status()?))))
        })
    }

    /// By zone, a volume that ends its chain and is `enough`, with no earlier floor than has been told
    /// of. It is not stored.
    pub fn rests(&mut self, enough: impl Fn(&Head) -> bool + Sync) -> Result<Vec<Volume>, Error> {
        self.in_each(0.., |zone| {
            let floor = zone.base.map_or(0, |base| base.reach);
            let take = |volume: Volume| {
                let is_enough = volume.head().is_some_and(|it| it.floor() >= floor && enough(&it));
                is_enough.then_some(volume).ok_or_else(|| BEHIND.to_owned())
            };
            let check = |bytes: net::Bytes| take(Volume::check(bytes.into()).ok_or(UNFIT)?);
            let running = |it: &mut Recorders| it.post(api::REST, Vec::new(), HEDGE, check);
            zone.ask(running, |disks| Ok(take(disks.rest()?)))
        })
    }

    /// Has these zones of a running cluster seal all that they have, and gives their heads.
    pub fn seal(
        &mut self,
        zones: impl Iterator<Item = u32>,
        seal: &api::Seal,
    ) -> Result<Vec<Name>, Error> {
        let body = postcard::to_stdvec(seal).expect("a vector has room");
        let name = |bytes: net::Bytes| serde_json::from_slice(&bytes).or(Err(UNFIT.to_owned()));
        let running = |recorders: &mut Recorders| {
            // One that answers then comes first.
            let _ = recorders.status();
            recorders.post(&recorders.route(api::SEAL), body.clone(), PATIENCE, name)
        };
        self.in_each(zones, |zone| zone.ask(running, |_| Ok(Err("they have stopped".into()))))
    }

    fn in_each<A: Send>(
        &mut self,
        zones: impl Iterator<Item = u32>,
        ask: impl Fn(&mut Zone) -> Result<A, Error> + Sync,
    ) -> Result<Vec<A>, Error> {
        let zones = zones.take_while(|&zone| (zone as usize) < self.cluster.manifest.zones.len());
        self.by_zone(&Vec::from_iter(zones), |&zone| zone, |zone, _| Ok(vec![ask(zone)?]))
    }

    /// Puts each question to its zone, all zones at once, and returns the answers in the same order.
    fn by_zone<Q: Copy + Sync, A: Send>(
        &mut self,
        questions: &[Q],
        zone_of: impl Fn(&Q) -> u32,
        ask: impl Fn(&mut Zone, &[Q]) -> Result<Vec<A>, Error> + Sync,
    ) -> Result<Vec<A>, Error> {
        let cluster = self.cluster;
        let mut shares: BTreeMap<u32, Vec<Q>> = BTreeMap::new();
        for question in questions {
            shares.entry(zone_of(question)).or_default().push(*question);
        }
        for &number in shares.keys() {
            if let Entry::Vacant(place) = self.zones.entry(number) {
                let zone = place.insert(Zone::new(cluster, number, self.configs.clone())?);
                zone.most_slowness = if self.waits_for_slow_zones { MOST_SLOWNESS } else { 1 };
            }
        }
        let mut answers = thread::scope(|scope| {
            let threads: Vec<_> = (self.zones.iter_mut())
                .filter_map(|(&number, zone)| {
                    let (share, ask) = (shares.get(&number)?, &ask);
                    Some(scope.spawn(move || Ok((number, ask(zone, share)?.into_iter()))))
                })
                .collect();
            let joined =
                threads.into_iter().map(|thread| thread.join().expect("a zone's reader panicked"));
            joined.collect::<Result<HashMap<_, _>, Error>>()
        })?;
        let mut answer = |question| answers.get_mut(&zone_of(question))?.next();
        Ok(questions
            .iter()
            .map(|question| answer(question).expect("one answer a question"))
            .collect())
    }
}

struct Zone<'a> {
    cluster: &'a Cluster,
    number: u32,
    recorders: Recorders,
    configs: Arc<Configs>,
    disks: Option<Disks>,
    base: Option<Name>,
    pruned: Option<u64>,
    most_slowness: u32,
}

impl<'a> Zone<'a> {
    fn new(cluster: &'a Cluster, number: u32, configs: Arc<Configs>) -> Result<Self, Error> {
        let endpoints =
            cluster.manifest.zones[number as usize].iter().map(|seat| seat.endpoint).collect();
        let recorders = Recorders {
            runtime: net::runtime()?,
            client: cluster.client()?,
            endpoints,
            slowness: 1,
        };
        Ok(Self {
            cluster,
            number,
            recorders,
            configs,
            disks: None,
            base: None,
            pruned: None,
            most_slowness: 1,
        })
    }

    fn progress(&mut self, columns: &[Column], is_whole: bool) -> Result<Vec<Progress>, Error> {
        self.disks.as_mut().map(Disks::refresh);
        let (progress, base, pruned) = self.ask(
            |recorders| recorders.progress(columns),
            |disks| {
                let status = if is_whole { disks.whole_status() } else { disks.status() }?;
                let mut known = Furthest::default();
                known.add(status.columns);
                Ok(vouched(&known, columns, 1).map(|it| (it, status.base, status.pruned)))
            },
        )?;
        (self.base, self.pruned) = (self.base.max(base), self.pruned.max(Some(pruned)));
        Ok(progress)
    }

    fn read(&mut self, spans: &[Span], times: bool, pedigrees: bool) -> Result<Vec<Series>, Error> {
        let mut whole: Vec<_> =
            spans.iter().map(|span| Series::empty(span.column, span.from)).collect();
        loop {
            let rest =
                whole.iter_mut().zip(spans).filter(|(series, span)| Some(series.end()) < span.to);
            let (unfinished, spans): (Vec<_>, Vec<_>) = rest
                .map(|(series, span)| {
                    let from = series.end();
                    (series, Span { from, ..*span })
                })
                .take(api::MAX_SPANS)
                .unzip();
            if spans.is_empty() {
                return Ok(whole);
            }
            let request = Read { spans, times, pedigrees };
            let batch = self.ask(
                |recorders| recorders.read(&request),
                |disks| Ok(useful(&request, disks.read(&request)?)),
            )?;
            for (series, more) in unfinished.into_iter().zip(batch.series) {
                if more.first != series.end() {
                    let name = look_up(&self.cluster.manifest, series.column).0.name.clone();
                    return Err(Error::Pruned { name, wanted: series.end(), first: more.first });
                } else if series.values.is_empty() {
                    *series = more;
                } else {
                    series.values.extend(more.values);
                    series.times_ms.extend(more.times_ms);
                    series.substitutes.extend(more.substitutes);
                }
            }
        }
    }

    /// Asks the running recorders until one answers, or the disks if the run has ended.
    fn ask<T>(
        &mut self,
        mut running: impl FnMut(&mut Recorders) -> Result<T, String>,
        stopped: impl Fn(&Stopped) -> Result<Result<T, String>, recorder::Error>,
    ) -> Result<T, Error> {
        let (zone, started) = (self.number, Instant::now());
        loop {
            if self.cluster.is_stopped() {
                let disks = match &mut self.disks {
                    Some(disks) => disks,
                    None => self.disks.insert(Disks::new(self.configs.of(self.cluster, zone)?)),
                };
                match disks.with(&stopped) {
                    Ok(answer) => {
                        return answer.map_err(|cause| Error::Unavailable { zone, cause });
                    }
                    Err(recorder::Error::InUse(_)) if started.elapsed() < DISK_PATIENCE => {}
                    Err(cause) => return Err(Error::Disks { zone, cause }),
                }
            } else {
                self.disks = None;
                self.configs.forget();
                let (asked, slowness) = (Instant::now(), self.recorders.slowness);
                match running(&mut self.recorders) {
                    Ok(answer) => return Ok(answer),
                    Err(_) if self.cluster.has_changed() => {
                        return Err(deploy::Error::Changed(self.cluster.dir.clone()).into());
                    }
                    // Those that refuse do so at once.
                    Err(_)
                        if asked.elapsed() >= PATIENCE * slowness
                            && slowness < self.most_slowness =>
                    {
                        self.recorders.slowness *= 2
                    }
                    Err(_) if started.elapsed() < PATIENCE || self.cluster.is_stopped() => {}
                    Err(cause) => return Err(Error::Unavailable { zone, cause }),
                }
            }
            thread::sleep(RETRY);
        }
    }
}

/// One zone's running recorders. An error is a phrase that says why none was of use.
struct Recorders {
    runtime: Runtime,
    client: Client,
    /// The one that last answered a read comes first.
    endpoints: Vec<Endpoint>,
    /// By how much the time limits of a request are stretched.
    slowness: u32,
}

impl Recorders {
    fn is_host(&self) -> bool {
        self.client.network().credentials.member.is_some()
    }

    fn route(&self, path: &str) -> String {
        [if self.is_host() { api::FOR_HOSTS } else { "" }, path].concat()
    }

    /// Only within its runtime.
    fn ask_all(&self) -> JoinSet<Result<Status, net::Error>> {
        let ask = |&endpoint| {
            let (client, path) = (self.client.clone(), self.route(api::PACKED_STATUS));
            let limit = PATIENCE * self.slowness;
            async move { client.get_packed(endpoint, &path, limit).await }
        };
        self.endpoints.iter().map(ask).collect()
    }

    fn is_any_starting(&self) -> bool {
        self.runtime.block_on(async {
            let mut asked = self.ask_all();
            while let Ok(Some(status)) = timeout(ROLL_CALL, asked.join_next()).await {
                if let Ok(Ok(Status { phase: Phase::Starting { .. }, .. })) = status {
                    return true;
                }
            }
            false
        })
    }

    /// Asks each once for its counts, until those so far give an `answer`.
    fn ask_until<T>(&self, answer: impl Fn(&Furthest) -> Option<T>) -> Option<T> {
        self.runtime.block_on(async {
            let (mut asked, mut known) = (self.ask_all(), Furthest::default());
            loop {
                let wait = if asked.len() > 1 { PATIENCE } else { HEDGE };
                let status = timeout(wait, asked.join_next()).await.ok()??;
                if let Ok(Status { phase: Phase::Serving, columns, .. }) =
                    status.expect("a request panicked")
                {
                    known.add(columns);
                }
                if let Some(answer) = answer(&known) {
                    return Some(answer);
                }
            }
        })
    }

    /// With the latest base and prune of any that has answered.
    fn progress(&self, columns: &[Column]) -> Result<(Vec<Progress>, Option<Name>, u64), String> {
        self.runtime.block_on(async {
            let mut asked = self.ask_all();
            let (mut known, mut base, mut pruned) = (Furthest::default(), None, 0);
            let (mut best, mut failure) = (None, String::new());
            loop {
                let wait =
                    if let Some(Ok(_)) = best { STRAGGLERS } else { PATIENCE * self.slowness };
                match timeout(wait, asked.join_next()).await {
                    Ok(Some(answer)) => match answer.expect("a request panicked") {
                        Ok(Status { phase: Phase::Starting { why }, .. }) => {
                            best = best.or(Some(Err(why)))
                        }
                        Ok(status) => {
                            known.add(status.columns);
                            (base, pruned) = (base.max(status.base), pruned.max(status.pruned));
                            best = Some(
                                vouched(&known, columns, WITNESSES).map(|it| (it, base, pruned)),
                            );
                        }
                        Err(error) => failure = error.to_string(),
                    },
                    Ok(None) => return best.unwrap_or(Err(failure)),
                    Err(_) => return best.unwrap_or(Err(net::Error::TimedOut.to_string())),
                }
            }
        })
    }

    /// Of the first that serves.
    fn status(&mut self) -> Result<Status, String> {
        let (path, limit) = (self.route(api::PACKED_STATUS), PATIENCE * self.slowness);
        let ask = |client: Client, endpoint| {
            let path = path.clone();
            async move { client.get_packed::<Status>(endpoint, &path, limit).await }
        };
        self.in_turn(HEDGE, ask, |status| match status.phase {
            Phase::Starting { why } => Err(why),
            Phase::Serving => Ok(status),
        })
    }

    fn read(&mut self, request: &Read) -> Result<Batch, String> {
        let is_host = self.is_host();
        let body = match is_host {
            true => net::Packed(request).bytes(),
            false => serde_json::to_vec(request).expect("a request serializes"),
        };
        self.post(&self.route(api::READ), body, if is_host { PATIENCE } else { HEDGE }, |bytes| {
            let batch = match is_host {
                true => net::unpack(&bytes, usize::MAX).ok(),
                false => postcard::from_bytes(&bytes).ok(),
            };
            useful(request, batch.ok_or(UNFIT)?)
        })
    }

    fn post<T>(
        &mut self,
        path: &str,
        body: Vec<u8>,
        hedge: Duration,
        accept: impl Fn(net::Bytes) -> Result<T, String>,
    ) -> Result<T, String> {
        let (body, limit) = (net::Bytes::from(body), READ_LIMIT * self.slowness);
        let ask = |client: Client, endpoint| {
            let (path, body) = (path.to_owned(), body.clone());
            async move { client.post(endpoint, &path, body, limit).await }
        };
        self.in_turn(hedge, ask, accept)
    }

    /// Asks one recorder, and the next as well whenever one fails or takes longer than `hedge`.
    fn in_turn<A: Send + 'static, F: Future<Output = Result<A, net::Error>> + Send + 'static, T>(
        &mut self,
        hedge: Duration,
        ask: impl Fn(Client, Endpoint) -> F,
        accept: impl Fn(A) -> Result<T, String>,
    ) -> Result<T, String> {
        let (seat, answer) = self.runtime.block_on(async {
            let mut seats = self.endpoints.iter().copied().enumerate();
            let (mut asked, mut failure) = (JoinSet::new(), String::new());
            loop {
                if let Some((seat, endpoint)) = seats.next() {
                    let answer = ask(self.client.clone(), endpoint);
                    asked.spawn(async move { (seat, answer.await) });
                }
                let Ok(answer) = timeout(hedge * self.slowness, asked.join_next()).await else {
                    continue;
                };
                let (seat, reply) =
                    answer.ok_or_else(|| failure.clone())?.expect("a request panicked");
                match reply.map_err(|error| error.to_string()).and_then(&accept) {
                    Ok(answer) => return Ok::<_, String>((seat, answer)),
                    Err(cause) => failure = cause,
                }
            }
        })?;
        self.endpoints.rotate_left(seat);
        Ok(answer)
    }
}

fn vouched(
    known: &Furthest,
    columns: &[Column],
    witnesses: usize,
) -> Result<Vec<Progress>, String> {
    let all: Option<_> = columns.iter().map(|&column| known.get(column, witnesses)).collect();
    all.ok_or_else(|| "fewer than two can vouch for what is saved".into())
}

/// Passes a batch that answers the request and moves at least one span on.
fn useful(request: &Read, batch: Batch) -> Result<Batch, String> {
    let pairs = || request.spans.iter().zip(&batch.series);
    if batch.series.len() != request.spans.len()
        || pairs().any(|(span, series)| series.column != span.column || series.first < span.from)
    {
        return Err(UNFIT.into());
    }
    let moved = pairs().any(|(span, series)| series.end() > span.from);
    moved.then_some(batch).ok_or_else(|| BEHIND.into())
}
