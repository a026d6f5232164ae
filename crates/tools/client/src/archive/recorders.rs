//! Asking a zone's three running recorders, any of which may be down, slow, behind or faulty.

use crate::Error;
use deploy::{Cluster, Service};
use futures_util::stream::{FuturesUnordered, StreamExt};
use net::{Client, Endpoint};
use recorder::agreement::{self, Agreed, Counts, Patience, Poll, UNFIT, WITNESSES, shared_start};
use recorder::api::{self, Column, Phase, Progress, Read, Series, Status, Verdict};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::{runtime::Runtime, time::timeout};
use volumes::{Name, Sources, Volume};

/// How long a zone may fail to answer. It covers a restart of all its recorders.
pub const PATIENCE: Duration = Duration::from_secs(5);
/// How long enough statuses wait for the last recorder's.
const STRAGGLERS: Duration = Duration::from_millis(100);
/// After counts have waited for that in vain, they do without it for so long.
const PRESUMED_SILENT: Duration = Duration::from_secs(1);
/// How long a read waits before it also asks the next recorder.
pub const HEDGE: Duration = Duration::from_millis(400);
/// How long it waits for the word of a recorder that it can do without.
const ROLL_CALL: Duration = Duration::from_secs(2);
const READ_LIMIT: Duration = Duration::from_secs(30);
const ALONE: &str = "fewer than two can vouch for what is saved";

/// One zone's running recorders. An error is a phrase that says why none was of use.
pub struct Recorders {
    runtime: Runtime,
    client: Client,
    seats: Vec<Service>,
    /// Those that last answered come first.
    endpoints: Vec<Endpoint>,
    /// By how much the time limits of a request are stretched.
    pub slowness: u32,
    /// When counts last waited in vain for the third recorder.
    missed: Cell<Option<Instant>>,
}

pub type Ledgers = Vec<(usize, u64, protocol::field::Ledger)>;

impl Recorders {
    pub fn new(cluster: &Cluster, zone: u32) -> Result<Self, Error> {
        let seats = cluster.manifest.zones[zone as usize].to_vec();
        let endpoints = seats.iter().map(|it| it.endpoint).collect();
        Ok(Self {
            runtime: net::runtime()?,
            client: cluster.client()?,
            seats,
            endpoints,
            slowness: 1,
            missed: Cell::new(None),
        })
    }

    pub fn route(&self, path: &str) -> String {
        agreement::route(&self.client, path)
    }

    /// Only within its runtime.
    fn ask_all(&self) -> JoinSet<Result<Status, net::Error>> {
        let ask = |(seat, &Service { endpoint, .. })| {
            let (client, path) = (self.client.clone(), self.route(api::PACKED_STATUS));
            let limit = PATIENCE * self.slowness;
            async move { Ok(Status { seat, ..client.get_packed(endpoint, &path, limit).await? }) }
        };
        (0..).zip(&self.seats).map(ask).collect()
    }

    pub fn is_any_starting(&self) -> bool {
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

    pub fn count_by_all(&self, column: Column) -> Option<u64> {
        self.runtime.block_on(async {
            let (mut asked, mut known) = (self.ask_all(), Counts::default());
            loop {
                let wait = if asked.len() > 1 { PATIENCE } else { HEDGE };
                let status = timeout(wait, asked.join_next()).await.ok()??;
                if let Ok(Status { phase: Phase::Serving, seat, columns, .. }) =
                    status.expect("a request panicked")
                {
                    known.add(seat, columns);
                }
                if let Some(progress) = known.get(column, quorum::SEATS) {
                    return progress.next;
                }
            }
        })
    }

    /// With the base and the prune from which two recorders have all. Unless it `is_strict`, the bound in
    /// each `stored` is only the [furthest](Counts::furthest) count.
    pub fn progress(
        &self,
        columns: &[Column],
        is_strict: bool,
    ) -> Result<(Vec<Progress>, Option<Name>, u64), String> {
        self.runtime.block_on(async {
            let mut asked = self.ask_all();
            let (mut known, mut bases, mut prunes) = (Counts::default(), Vec::new(), Vec::new());
            let (mut best, mut failure) = (None, String::new());
            let mut progress = loop {
                let has_two = bases.len() == WITNESSES && matches!(best, Some(Ok(_)));
                let is_silent = self.missed.get().is_some_and(|it| it.elapsed() < PRESUMED_SILENT);
                // The floor alone is taken from one recorder, if no second one answers.
                let wait = match best {
                    _ if has_two && is_silent && !is_strict => Duration::ZERO,
                    Some(Ok(_)) => STRAGGLERS,
                    _ => PATIENCE * self.slowness,
                };
                match timeout(wait, asked.join_next()).await {
                    Ok(Some(answer)) => match answer.expect("a request panicked") {
                        Ok(Status { phase: Phase::Starting { why }, .. }) => {
                            best = best.or(Some(Err(why)))
                        }
                        Ok(status) => {
                            known.add(status.seat, status.columns);
                            bases.push(status.base);
                            prunes.push(status.pruned);
                            best = Some(vouched(&known, columns, WITNESSES));
                        }
                        Err(error) => failure = error.to_string(),
                    },
                    Ok(None) => break best.unwrap_or(Err(failure))?,
                    Err(_) => {
                        if has_two && !is_silent {
                            self.missed.set(Some(Instant::now()));
                        }
                        break best.unwrap_or(Err(net::Error::TimedOut.to_string()))?;
                    }
                }
            };
            if !is_strict {
                let open = progress.iter_mut().filter(|it| it.stored != it.next);
                open.for_each(|it| it.stored = known.furthest(it.column));
            }
            let base = shared_start(bases.iter()).unwrap_or(&bases[0]);
            Ok((progress, *base, *shared_start(prunes.iter()).unwrap_or(&prunes[0])))
        })
    }

    /// Of a recorder that serves in the same era as another, and that has the same head if any two have. Those
    /// that have answered come first from then on.
    pub fn status(&mut self) -> Result<Status, String> {
        let (mut serving, mut failure) = (Vec::<Status>::new(), ALONE.to_owned());
        let shared = |all: &[Status], is_same: fn(&Status, &Status) -> bool| {
            (1..all.len()).find(|&last| all[..last].iter().any(|it| is_same(it, &all[last])))
        };
        let of_one_era = |all: &[Status]| shared(all, |a, b| a.era == b.era);
        let of_one_head = |all: &[Status]| shared(all, |a, b| (a.era, a.head) == (b.era, b.head));
        self.runtime.block_on(async {
            let mut asked = self.ask_all();
            while of_one_head(&serving).is_none() {
                let wait =
                    of_one_era(&serving).map_or(2 * PATIENCE * self.slowness, |_| STRAGGLERS);
                let Ok(Some(answer)) = timeout(wait, asked.join_next()).await else { break };
                match answer.expect("a request panicked") {
                    Ok(Status { phase: Phase::Starting { why }, .. }) => failure = why,
                    Ok(status) => serving.push(status),
                    Err(error) => failure = error.to_string(),
                }
            }
        });
        self.prefer(&Vec::from_iter(
            serving.iter().map(|it| self.seats[usize::from(it.seat)].endpoint),
        ));
        let era = serving[of_one_era(&serving).ok_or(failure)?].era;
        // A head is checked by its hash when it is read, and each of its volumes had a second opinion.
        let latest = (0..serving.len())
            .filter(|&it| serving[it].era == era)
            .max_by_key(|&it| serving[it].head);
        let chosen = of_one_head(&serving).or(latest).expect("two are of that era");
        Ok(serving.swap_remove(chosen))
    }

    fn prefer(&mut self, recorders: &[Endpoint]) {
        self.endpoints
            .sort_by_key(|one| recorders.iter().position(|it| it == one).unwrap_or(usize::MAX));
    }

    /// One series for each span, of which at least one has moved on.
    pub fn read(&mut self, request: &Read) -> Result<Vec<Series>, String> {
        let hedge = if agreement::is_host(&self.client) { PATIENCE } else { HEDGE };
        let patience = Patience { hedge: hedge * self.slowness, limit: READ_LIMIT * self.slowness };
        let read = agreement::read(&self.client, &self.endpoints, request, patience);
        let Agreed { series, mut voters, outvoted } = self.runtime.block_on(read)?;
        let liar = self.seats.iter().find(|it| Some(it.endpoint) == outvoted);
        if let Some(report) = liar.and_then(|it| crate::outvoted::name(&self.client, it)) {
            self.runtime.block_on(report);
        }
        voters.retain(|&it| Some(it) != outvoted);
        // If it took three, the last was one of the two that agreed.
        voters.reverse();
        self.prefer(&voters);
        Ok(series)
    }

    /// A volume that ends the zone's chain and passes `accept`. A second recorder has the same values, from each
    /// column's `least` tick on, in that volume and in all before it that only one recorder's chain has.
    pub fn rest(
        &mut self,
        accept: impl Fn(Volume) -> Result<Volume, String>,
        least: impl Fn(Column) -> u64,
        sources: &Sources,
    ) -> Result<Volume, String> {
        let (limit, all) = (READ_LIMIT * self.slowness, self.endpoints.clone());
        let path = self.route(api::REST);
        self.in_turn(HEDGE, async |client, maker| {
            let bytes = client.post(maker, &path, Vec::new(), limit).await;
            let bytes = bytes.map_err(|error| error.to_string())?;
            let volume = accept(Volume::check(bytes.into()).ok_or(UNFIT)?)?;
            let judges = Vec::from_iter(all.iter().copied().filter(|&it| it != maker));
            let mut summary = volume.summary(&least).ok_or(UNFIT)?;
            loop {
                let verdicts =
                    agreement::verdicts(client, &judges, &summary, Poll::UntilOneAgrees, limit)
                        .await;
                let previous = match (verdicts.into_iter().min(), summary.previous) {
                    (Some(Verdict::Agrees), _) => return Ok(volume),
                    (Some(Verdict::AgreesOnAnotherChain), Some((_, previous))) => previous,
                    (Some(Verdict::Differs), _) => return Err(agreement::SPLIT.into()),
                    _ => return Err(ALONE.into()),
                };
                let sources = sources.clone();
                let earlier = spawn_blocking(move || sources.volume(previous)).await;
                let earlier =
                    earlier.expect("a read does not panic").map_err(|it| it.to_string())?;
                summary = earlier.summary(&least).ok_or(UNFIT)?;
            }
        })
    }

    /// What `accept` makes of the answers of two recorders alike.
    pub fn same_answer<T: PartialEq>(
        &self,
        path: &str,
        body: &[u8],
        accept: impl Fn(net::Bytes) -> Result<T, String>,
    ) -> Result<T, String> {
        let ask = async |&recorder: &Endpoint| {
            let bytes =
                self.client.post(recorder, path, body.to_vec(), READ_LIMIT * self.slowness).await;
            accept(bytes.map_err(|error| error.to_string())?)
        };
        self.runtime.block_on(agreement::same_answer(self.endpoints.iter().map(&ask)))
    }

    /// The ledgers of these controllers, on which two recorders agree, each with its input and its ticks. Trains are logged
    /// even while no tick is. So if the first answers differ, all are asked for the same lengths of the logs.
    pub fn ledgers(
        &mut self,
        controllers: impl Iterator<Item = u32>,
        accept: impl Fn(Ledgers) -> Result<Ledgers, String>,
    ) -> Result<Ledgers, String> {
        let parse = |bytes: net::Bytes| {
            postcard::from_bytes::<Vec<(u32, u64, Ledgers)>>(&bytes).or(Err(UNFIT.to_owned()))
        };
        let accept = |bytes| accept(parse(bytes)?.into_iter().flat_map(|it| it.2).collect());
        let encode = |asked: BTreeMap<u32, Option<u64>>| {
            postcard::to_stdvec(&asked).expect("a vector has room")
        };
        let (latest, limit) =
            (encode(controllers.map(|it| (it, None)).collect()), READ_LIMIT * self.slowness);
        let ask = |&recorder| self.client.post(recorder, api::LEDGERS, latest.clone(), limit);
        // The streams stand still meanwhile, and the third recorder may be dead.
        let first_two = self.runtime.block_on(async {
            let answers = FuturesUnordered::from_iter(self.endpoints.iter().map(ask));
            answers.filter_map(async |it| it.ok()).map(accept).take(2).collect::<Vec<_>>().await
        });
        if let [Ok(first), Ok(second)] = &first_two[..]
            && first == second
        {
            return Ok(first.clone());
        }
        let logs = self.in_turn(HEDGE, async |client, recorder| {
            let bytes = client.post(recorder, api::LEDGERS, latest.clone(), limit).await;
            parse(bytes.map_err(|error| error.to_string())?)
        })?;
        let lengths = encode(logs.into_iter().map(|it| (it.0, Some(it.1))).collect());
        self.same_answer(api::LEDGERS, &lengths, accept)
    }

    /// The recorder that seals gets a peer's verdict by itself.
    pub fn seal(&mut self, seal: &net::Bytes) -> Result<Name, String> {
        // A recorder that answers then comes first.
        let _ = self.status();
        let (path, limit) = (self.route(api::SEAL), READ_LIMIT * self.slowness);
        self.in_turn(PATIENCE, async |client, sealer| {
            let name = client.post(sealer, &path, seal.clone(), limit).await;
            serde_json::from_slice(&name.map_err(|error| error.to_string())?).or(Err(UNFIT.into()))
        })
    }

    /// Asks one recorder, and the next as well whenever one fails or takes longer than `hedge`.
    fn in_turn<T>(
        &mut self,
        hedge: Duration,
        ask: impl AsyncFn(&Client, Endpoint) -> Result<T, String>,
    ) -> Result<T, String> {
        let (endpoint, answer) = self.runtime.block_on(async {
            let ask =
                async |&endpoint: &Endpoint| Ok((endpoint, ask(&self.client, endpoint).await?));
            let mut endpoints = self.endpoints.iter();
            let (mut asked, mut failure) = (FuturesUnordered::new(), String::new());
            loop {
                asked.extend(endpoints.next().map(&ask));
                match timeout(hedge * self.slowness, asked.next()).await {
                    Ok(Some(Ok(answer))) => return Ok(answer),
                    Ok(Some(Err(cause))) => failure = cause,
                    Ok(None) => return Err(failure),
                    Err(_) => {}
                }
            }
        })?;
        self.prefer(&[endpoint]);
        Ok(answer)
    }
}

pub fn vouched(
    known: &Counts,
    columns: &[Column],
    witnesses: usize,
) -> Result<Vec<Progress>, String> {
    let all: Option<_> = columns.iter().map(|&column| known.get(column, witnesses)).collect();
    all.ok_or_else(|| ALONE.into())
}
