//! What the recorders say: how far each column is saved, and how they are.

use super::patience::{AT_MOST, Patience};
use deploy::{Cluster, Manifest, Service};
use futures_util::future::{TryFutureExt, join_all};
use futures_util::stream::{FuturesUnordered, StreamExt};
use net::Client;
use recorder::agreement::{Counts, WITNESSES};
use recorder::api::{self, Column, History, Phase, Progress, Status};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;
use std::time::Duration;
use tokio::time::{Instant, sleep_until, timeout};

/// For opening a stopped run's disks.
const DISK_LIMIT: Duration = Duration::from_millis(750);
/// How long a zone's other recorders get once enough have vouched for everything.
const STRAGGLERS: Duration = Duration::from_millis(40);
/// How long recorders get to commit what they have stored, and the first pause between two questions.
const CONFIRMATION: Duration = Duration::from_millis(400);
const ASK_AGAIN: Duration = Duration::from_millis(10);
/// A stream that moves at all saves a tick within this time, unless it is very slow.
const MOVEMENT: Duration = Duration::from_millis(150);

/// The streams' progress at some time.
type Sample = (Instant, Vec<Option<Progress>>);

#[derive(Clone, Debug)]
pub struct Saved {
    /// The furthest that two vouch for, or else the word of one, in the order of the model's columns.
    pub streams: Vec<Option<Progress>>,
    pub inputs: Vec<Option<Progress>>,
    /// Of those that answered, without their columns.
    pub recorders: Vec<Status>,
    /// The names of the others, in a survey of a running cluster.
    pub(crate) silent: Vec<String>,
    /// Those that have let the question time out. One that has yet to listen refuses it.
    pub(crate) mute: Vec<String>,
    /// By zone and seat: the ticks that each of them vouches for, summed over its columns.
    pub(crate) reach: HashMap<(u32, u8), u64>,
    /// By stream: whether the recorders stored more of it during the survey. They are asked that only while a host
    /// is silent, and a stream is missing if none of them answered twice.
    pub(crate) has_moved: HashMap<usize, bool>,
    /// By zone and seat, those that answered at first and then did not.
    lapsed: HashSet<(u32, u8)>,
    /// A stream that has had no value since its gap counts as it did before.
    gaps: BTreeMap<usize, Range<u64>>,
}

impl Saved {
    pub(crate) fn of(manifest: &Manifest, statuses: impl IntoIterator<Item = Status>) -> Self {
        let mut recorders = Vec::from_iter(statuses);
        let reach = HashMap::from_iter(recorders.iter().map(|it| {
            let ticks = it.columns.iter().filter_map(|it| it.next).fold(0, u64::saturating_add);
            ((it.zone, it.seat), ticks)
        }));
        let [inputs, streams] = agree(manifest, &mut recorders, 1);
        Self {
            streams,
            inputs,
            gaps: manifest.gaps.clone(),
            recorders,
            silent: Vec::new(),
            mute: Vec::new(),
            reach,
            has_moved: HashMap::new(),
            lapsed: HashSet::new(),
        }
    }

    pub async fn ask(client: &Client, manifest: &Manifest) -> Self {
        Self::ask_with(client, &Patience::begin(client.round_trips()), manifest, STRAGGLERS).await
    }

    /// A survey waits for the last recorder too, since a zone is not healthy without it.
    pub(super) async fn survey(
        client: &Client,
        patience: &Patience,
        manifest: &Manifest,
    ) -> (Self, Sample) {
        let mut saved = Self::ask_with(client, patience, manifest, AT_MOST).await;
        let answered =
            HashSet::<_>::from_iter(saved.recorders.iter().map(|it| recorder_name(manifest, it)));
        let names = manifest.zones.iter().flatten().map(|seat| &seat.name);
        saved.silent = names.filter(|name| !answered.contains(name.as_str())).cloned().collect();
        let first = (patience.last_heard(), saved.streams.clone());
        // While streams move, recorders have seldom committed all that they have stored.
        saved.confirm(client, patience, manifest).await;
        (saved, first)
    }

    /// Asks again those that have answered, until each count that has a bound has reached it.
    async fn confirm(&mut self, client: &Client, patience: &Patience, manifest: &Manifest) {
        let (began, mut pause, mut is_last) = (patience.last_heard(), ASK_AGAIN, false);
        while !is_last {
            let open = self.streams.iter().zip(&manifest.streams);
            let open = open.filter(|it| it.0.is_some_and(|it| it.next < it.stored));
            let zones = HashSet::<_>::from_iter(open.map(|it| it.1.zone));
            if zones.is_empty() {
                return;
            }
            sleep_until((Instant::now() + pause).min(began + CONFIRMATION)).await;
            // The time is the recorders' own, however slow this client or its network is.
            (pause, is_last) = (2 * pause, began.elapsed() >= CONFIRMATION);
            let mut answers = self.ask_again(client, patience, manifest, &zones).await;
            let [_, later] = agree(manifest, &mut answers, WITNESSES);
            for (known, later) in self.streams.iter_mut().zip(later) {
                known.iter_mut().zip(later).for_each(|(known, later)| Counts::renew(known, later));
            }
        }
    }

    pub(super) async fn find_movement(
        &mut self,
        client: &Client,
        patience: &Patience,
        manifest: &Manifest,
        (at, first): Sample,
    ) {
        let ticks = |it: Progress| it.stored.max(it.next);
        let compare = |later: &[Option<Progress>]| {
            let pairs = first.iter().zip(later).enumerate();
            Vec::from_iter(pairs.filter_map(|(at, (&a, &b))| Some((at, ticks(b?) > ticks(a?)))))
        };
        // Most have been seen to move while their counts were confirmed.
        self.has_moved = compare(&self.streams).into_iter().filter(|it| it.1).collect();
        let open =
            manifest.streams.iter().enumerate().filter(|it| !self.has_moved.contains_key(&it.0));
        let zones = HashSet::from_iter(open.map(|it| it.1.zone));
        if !zones.is_empty() {
            sleep_until(at + MOVEMENT).await;
            let answers = timeout(CONFIRMATION, self.ask_again(client, patience, manifest, &zones));
            let [_, later] = agree(manifest, &mut answers.await.unwrap_or_default(), 1);
            for (stream, has_moved) in compare(&later) {
                *self.has_moved.entry(stream).or_default() |= has_moved;
            }
        }
    }

    /// Asks those of some zones that have answered, and serve.
    async fn ask_again(
        &mut self,
        client: &Client,
        survey: &Patience,
        manifest: &Manifest,
        zones: &HashSet<u32>,
    ) -> Vec<Status> {
        let (patience, has_time) = (survey.again(), !survey.rest().is_zero());
        let ask = |&&Status { zone, seat, .. }: &&Status| {
            ask_seat(client, &patience, (zone, &manifest.zones[zone as usize]), seat)
        };
        let is_asked = |it: &&Status| zones.contains(&it.zone) && it.phase == Phase::Serving;
        let mut asked = Vec::from_iter(self.recorders.iter().filter(is_asked));
        asked.retain(|it| has_time || !self.lapsed.contains(&(it.zone, it.seat)));
        let answers = join_all(asked.iter().map(ask)).await;
        let silent = asked.iter().zip(&answers).filter(|it| it.1.is_err());
        self.lapsed.extend(silent.map(|(it, _)| (it.zone, it.seat)));
        answers.into_iter().flatten().collect()
    }

    /// By controller: the latest epoch that has written its log at any recorder that serves.
    pub(crate) fn epochs(&self, manifest: &Manifest) -> HashMap<u32, quorum::Epoch> {
        let mut zones = HashMap::<_, Vec<u32>>::new();
        for (node, controller) in manifest.nodes.iter().zip(0..) {
            (node.role == deploy::Role::Controller)
                .then(|| zones.entry(node.zone).or_default().push(controller));
        }
        let mut all = HashMap::new();
        for status in self.recorders.iter().filter(|it| it.phase == Phase::Serving) {
            for (&controller, &epoch) in
                zones.get(&Some(status.zone)).into_iter().flatten().zip(&status.epochs)
            {
                all.entry(controller)
                    .and_modify(|latest| *latest = epoch.max(*latest))
                    .or_insert(epoch);
            }
        }
        all
    }

    async fn ask_with(
        client: &Client,
        patience: &Patience,
        manifest: &Manifest,
        stragglers: Duration,
    ) -> Self {
        let zones = (0..)
            .zip(&manifest.zones)
            .map(|(zone, seats)| ask_zone(client, patience, (zone, seats), stragglers));
        let (statuses, mute): (Vec<_>, Vec<_>) = join_all(zones).await.into_iter().unzip();
        Self { mute: mute.concat(), ..Self::of(manifest, statuses.into_iter().flatten()) }
    }

    /// From the disks of a local run that has stopped, as far as they can be read in time.
    pub fn read(cluster: &Cluster) -> Self {
        if let Some(chapter) = cluster.past.chapters.last().filter(|_| !cluster.has_logs()) {
            return Self::of_chapter(chapter);
        }
        let (sender, statuses) = std::sync::mpsc::channel();
        let deadline = std::time::Instant::now() + DISK_LIMIT;
        let shared = std::sync::Arc::new(cluster.clone());
        for disks in cluster.disks().unwrap_or_default() {
            let (sender, cluster) = (sender.clone(), shared.clone());
            std::thread::spawn(move || sender.send(read_zone(&cluster, &disks)?).ok());
        }
        drop(sender);
        let next = || {
            statuses
                .recv_timeout(deadline.saturating_duration_since(std::time::Instant::now()))
                .ok()
        };
        Self { recorders: Vec::new(), ..Self::of(&cluster.manifest, std::iter::from_fn(next)) }
            .for_good()
    }

    /// A stopped run's disks have the last word.
    fn for_good(mut self) -> Self {
        self.streams.iter_mut().flatten().for_each(|it| it.stored = it.next);
        self
    }

    /// Of a run that an earlier release made.
    fn of_chapter(chapter: &deploy::past::Chapter) -> Self {
        let progress = |kept: &[deploy::past::Kept], column: fn(u32) -> Column| {
            let progress = |(number, kept): (u32, &deploy::past::Kept)| {
                let (first, next) = (kept.ticks.start, Some(kept.ticks.end));
                Some(Progress {
                    column: column(number),
                    first,
                    next,
                    stored: None,
                    last_ms: None,
                    stop: None,
                })
            };
            Vec::from_iter((0..).zip(kept).map(progress))
        };
        Self {
            streams: progress(&chapter.streams, Column::Output),
            inputs: progress(&chapter.inputs, Column::Input),
            recorders: Vec::new(),
            silent: Vec::new(),
            mute: Vec::new(),
            reach: HashMap::new(),
            has_moved: HashMap::new(),
            lapsed: HashSet::new(),
            gaps: BTreeMap::new(),
        }
        .for_good()
    }

    /// How many ticks of a stream are saved, if any recorder vouches for that.
    pub(crate) fn count(&self, stream: usize) -> Option<u64> {
        self.streams[stream]?.next
    }

    /// The count to publish, which is never below what a client has been shown.
    pub(crate) fn sure_count(&self, stream: usize) -> Option<u64> {
        let count = self.streams[stream].filter(|it| Counts::is_sure(it, u64::MAX))?.next?;
        Some(self.gaps.get(&stream).filter(|gap| gap.end == count).map_or(count, |gap| gap.start))
    }

    /// Each recorder that is still starting, by name, with its reason.
    pub fn starting<'a>(
        &'a self,
        manifest: &'a Manifest,
    ) -> impl Iterator<Item = (&'a str, &'a str)> {
        self.recorders.iter().filter_map(|status| match &status.phase {
            Phase::Starting { why } => Some((recorder_name(manifest, status), why.as_str())),
            Phase::Serving => None,
        })
    }
}

pub(crate) fn recorder_name<'a>(manifest: &'a Manifest, status: &Status) -> &'a str {
    &manifest.zones[status.zone as usize][usize::from(status.seat)].name
}

/// Outwaits a recorder that is still dying, or another reader, but gives way to a new `run`.
fn read_zone(cluster: &Cluster, disks: &deploy::ZoneDisks) -> Option<Status> {
    while cluster.is_stopped() {
        match disks.open() {
            Err(recorder::Error::InUse(_)) => std::thread::sleep(Duration::from_millis(10)),
            disks => return disks.ok()?.status().ok(),
        }
    }
    None
}

/// The inputs and the streams, as far as so many of these recorders vouch for them. It takes their columns.
fn agree(manifest: &Manifest, all: &mut [Status], witnesses: usize) -> [Vec<Option<Progress>>; 2] {
    let [mut inputs, mut streams] =
        [manifest.inputs.len(), manifest.streams.len()].map(|it| vec![None; it]);
    all.sort_by_key(|it| it.zone);
    // One zone at a time, whose table stays in the cache.
    for statuses in all.chunk_by_mut(|a, b| a.zone == b.zone) {
        let (mut known, zone) = (Counts::default(), statuses[0].zone);
        statuses.iter_mut().for_each(|it| known.add(it.seat, std::mem::take(&mut it.columns)));
        for (at, _) in (0..).zip(&manifest.inputs).filter(|it| it.1.zone == zone) {
            inputs[at as usize] = known.get(Column::Input(at), witnesses);
        }
        for (at, _) in (0..).zip(&manifest.streams).filter(|it| it.1.zone == zone) {
            streams[at as usize] = known.get(Column::Output(at), witnesses);
        }
    }
    [inputs, streams]
}

/// A faulty recorder may be wrong even about its seat.
async fn ask_seat(
    client: &Client,
    patience: &Patience,
    (zone, seats): (u32, &[Service]),
    seat: u8,
) -> Result<Status, net::Error> {
    let to = seats[usize::from(seat)].endpoint;
    let ask = || client.get_packed(to, api::PACKED_STATUS, AT_MOST);
    Ok(Status { zone, seat, ..patience.wait(to.host, ask).await? })
}

/// Also gives the names of those that are [mute](Saved::mute).
async fn ask_zone(
    client: &Client,
    patience: &Patience,
    (zone, seats): (u32, &[Service]),
    stragglers: Duration,
) -> (Vec<Status>, Vec<String>) {
    let ask = |seat| ask_seat(client, patience, (zone, seats), seat).map_err(move |it| (seat, it));
    let mut asked: FuturesUnordered<_> = (0..seats.len() as u8).map(ask).collect();
    let (mut statuses, mut mute, mut witnesses) = (Vec::new(), Vec::new(), 0);
    let limit = |witnesses| if witnesses < WITNESSES { AT_MOST } else { stragglers };
    while let Ok(Some(answer)) = timeout(limit(witnesses), asked.next()).await {
        if let Err((seat, net::Error::TimedOut)) = answer {
            mute.push(seats[usize::from(seat)].name.clone());
        }
        let Ok(status) = answer else { continue };
        if status.phase == Phase::Serving
            && status.columns.iter().all(|column| column.next.is_some())
        {
            witnesses += 1;
        }
        statuses.push(status);
    }
    (statuses, mute)
}
