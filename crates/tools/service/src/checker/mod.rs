//! The reference, run beside the railway: it checks every saved value, `assert` and property, and leaves a
//! checkpoint for each minute of ticks. If history is not kept for ever, it also moves the floor: so
//! nothing is dropped that it has not checked.
//!
//! One host does this for all. It is the first of those with the first zone's recorders whose checker
//! gets through its rounds. It stores only what [a second host](seconder) has worked out too.

mod age;
mod evidence;
mod findings;
mod scouts;
mod seconder;
mod unendorsed;

pub use seconder::Seconder;

use crate::Error;
use crate::ends::{Ends, wrong};
use client::replay::{Endorsement, Envelope, INTERVAL, Replay, base_before};
use client::timeline::{Timeline, Track};
use deploy::events::{Checking, Finding};
use deploy::{Cluster, api};
use evidence::Evidence;
use findings::Sightings;
use futures_util::future::join_all;
use quorum::Epoch;
use recorder::api::Seal;
use scouts::Scouts;
use seconder::{Motion, Opinion, Seconders};
use std::collections::BTreeSet;
use std::time::Duration;
use unendorsed::Unendorsed;
use volumes::Volume;

/// Between two rounds, which each ask every zone a few times.
const SHORTEST_PAUSE: Duration = Duration::from_secs(2);
const PAUSE_PER_ZONE: Duration = Duration::from_millis(500);
/// Pauses count as idle time, after which [other checkers start](Checking::gets_on). This leaves a round
/// four fifths of that time.
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// For another host's word on its checker.
const ANSWER_LIMIT: Duration = Duration::from_secs(3);

pub struct Checker<'a> {
    timeline: Timeline<'a>,
    /// The hosts that come before this one.
    seniors: &'a [deploy::Service],
    caller: (tokio::runtime::Runtime, net::Client),
    seconders: Seconders,
    progress: Option<Progress>,
    findings: Vec<Finding>,
    evidence: Evidence,
}

/// It holds for as long as no zone opens another era, in which history might be another.
struct Progress {
    eras: Vec<Option<Epoch>>,
    ends: Ends,
    replay: Replay,
    /// The tick of the next checkpoint.
    due: u64,
    scouts: Scouts,
    unendorsed: Unendorsed,
}

impl<'a> Checker<'a> {
    /// For the host of the first zone's recorder in `seat`.
    pub fn new(cluster: &'a Cluster, seat: u8) -> Result<Self, Error> {
        Ok(Self {
            timeline: Timeline::new(cluster),
            seniors: &cluster.manifest.zones[0][..seat.into()],
            caller: (net::runtime().map_err(client::Error::from)?, cluster.client()?),
            seconders: Seconders::new(cluster, seat),
            progress: None,
            findings: Vec::new(),
            evidence: Evidence::default(),
        })
    }

    pub fn pause(&self) -> Duration {
        pause(self.timeline.cluster.manifest.zones.len() as u32)
    }

    /// Those of the present plan, and any earlier one that keeps ticks from being dropped.
    pub fn findings(&self) -> Vec<Finding> {
        let mut all = self.findings.clone();
        self.evidence.in_the_way.iter().for_each(|it| it.clone().add_to(&mut all));
        all
    }

    /// The tick below which it has seen history dropped.
    pub fn floor(&self) -> u64 {
        self.timeline.floor()
    }

    /// Checks all that has been saved since the last round, unless another host does, and says how long
    /// ago that was last done. It fails if any part of that does, once it has done the others. The next round tries again.
    pub fn round(&mut self) -> Result<Duration, Error> {
        if let Some(idle) = self.relief() {
            (self.progress, self.findings, self.evidence) = Default::default();
            return Ok(idle);
        }
        let whole = self.replay_whole();
        if let Err(Error::Contested(_)) = whole {
            (self.progress, self.evidence) = Default::default();
        }
        let outcome = self.scout(whole.is_err()).and(whole);
        if let Err(Error::Client(client::Error::Pruned { .. } | client::Error::Dropped { .. })) =
            outcome
        {
            // Another host's checker has gone on meanwhile.
            self.progress = None;
        }
        outcome.map(|()| Duration::ZERO)
    }

    /// The time since the last round of a senior that gets on.
    fn relief(&self) -> Option<Duration> {
        let (runtime, client) = &self.caller;
        let ask = |seat: &deploy::Service| {
            let host = api::supervisor(seat.endpoint.host);
            client.get_json::<Checking>(host, api::CHECKING, ANSWER_LIMIT)
        };
        let answers = runtime.block_on(join_all(self.seniors.iter().map(ask)));
        let zones = self.timeline.cluster.manifest.zones.len();
        answers.iter().flatten().filter(|it| it.gets_on(zones)).map(|it| it.idle).min()
    }

    /// Up to the column that has come least far, with the checkpoints on the way.
    fn replay_whole(&mut self) -> Result<(), Error> {
        let (cluster, timeline) = (self.timeline.cluster, &mut self.timeline);
        let keep = cluster.settings.keep_ticks();
        let interval = keep.unwrap_or(INTERVAL).clamp(1, INTERVAL);
        let next_checkpoint = |tick: u64| (tick + 1).next_multiple_of(interval);
        let eras = ask_eras(timeline, 0..)?;
        let Progress { eras, ends, replay, due, unendorsed, .. } =
            match self.progress.take().filter(|it| it.eras == eras) {
                Some(progress) => self.progress.insert(progress),
                None => {
                    *timeline = Timeline::new(cluster);
                    let (ends, editions) = (Ends::ask(timeline)?, cluster.editions()?);
                    let mut replay = Replay::with_properties(
                        timeline,
                        &editions,
                        cluster.edition().0,
                        ends.least(),
                    )?;
                    self.findings = std::mem::take(&mut replay.findings);
                    let (due, scouts) = (next_checkpoint(replay.tick()), Scouts::default());
                    let unendorsed = Unendorsed::new(timeline, replay.tick())?;
                    self.progress.insert(Progress { eras, ends, due, replay, scouts, unendorsed })
                }
            };
        // Each seal gives a recorder that is being filled more to fetch before it can take its peers' logs.
        let is_filling = interval < INTERVAL && timeline.archive.has_starting_recorder()?;
        ends.refresh(timeline)?;
        loop {
            let mut sightings = Sightings::default();
            let replayed =
                ends.replay(timeline, replay, ends.least().min(*due), |tick, saved, step| {
                    sightings.note(tick, &step, wrong(saved, &step));
                    Ok(())
                });
            sightings.add_to(&mut self.findings, replay, &cluster.manifest);
            replayed?;
            if replay.tick() < *due {
                return Ok(());
            }
            unendorsed.compare(timeline, replay)?;
            // Within a minute it stores only a round's last, or slow disks would put it further and further behind.
            let is_last = ends.least() < next_checkpoint(*due);
            if *due % INTERVAL >= interval && (is_filling || !is_last) {
                *due = next_checkpoint(*due);
                continue;
            }
            // The floor makes one step in a round, so that readers have time to follow.
            let keep = keep.filter(|_| is_last || is_filling);
            let base = match keep.and_then(|keep| age::oldest_kept(cluster, *due, keep)) {
                Some(oldest) => {
                    let oldest = self.evidence.first(timeline, oldest, &self.findings)?;
                    base_for(timeline, oldest, replay)?
                }
                None => None,
            };
            let motion = Motion {
                plan: cluster.manifest.run,
                eras: eras.clone(),
                tick: replay.tick(),
                state: replay.checkpoint(timeline)?.to_bytes(&replay.model),
                base: base.as_ref().map(Volume::name),
            };
            let (runtime, client) = &self.caller;
            let endorsement = match runtime.block_on(self.seconders.ask(client, &motion))? {
                Opinion::Agrees(digest) => {
                    Endorsement { digest, sound_below: unendorsed.sound_below }
                }
                Opinion::Differs => return Err(Error::Contested(motion.tick)),
                Opinion::Abstains => return Ok(()),
            };
            if unendorsed.are_before(motion.tick)
                && !save(timeline, (motion, endorsement), base, &self.findings)?
            {
                return Ok(());
            }
            *due = next_checkpoint(*due);
        }
    }

    /// Checks what is ahead of that replay, in every zone that answers. It `must_ask` for the eras and
    /// the ends if that replay has failed.
    fn scout(&mut self, mut must_ask: bool) -> Result<(), Error> {
        let mut silent = BTreeSet::new();
        loop {
            match self.scout_without(&silent, must_ask) {
                Err(Error::Client(client::Error::Unavailable { zone, .. }))
                    if silent.insert(zone) =>
                {
                    must_ask = true
                }
                outcome => return outcome,
            }
        }
    }

    fn scout_without(&mut self, silent: &BTreeSet<u32>, must_ask: bool) -> Result<(), Error> {
        let Some(Progress { eras, ends, replay, scouts, .. }) = &mut self.progress else {
            return Ok(());
        };
        let (manifest, timeline) = (&self.timeline.cluster.manifest, &mut self.timeline);
        let zones = manifest.inputs.iter().map(|it| it.zone);
        let zones = zones.chain(manifest.streams.iter().map(|it| it.zone));
        let within_reach = |(track, zone): (&Track, u32)| match silent.contains(&zone) {
            true => Track { pieces: Vec::new(), ..track.clone() },
            false => track.clone(),
        };
        let mut tracks = Vec::from_iter(ends.all().zip(zones).map(within_reach));
        if must_ask {
            let zones = (0..eras.len() as u32).filter(|zone| !silent.contains(zone));
            let known = Vec::from_iter(zones.clone().map(|zone| eras[zone as usize]));
            if ask_eras(timeline, zones)? != known {
                return Ok(());
            }
            timeline.refresh(tracks.iter_mut())?;
        }
        let mut sightings = Sightings::default();
        let outcome = scouts.round(timeline, replay, &tracks, &mut sightings);
        sightings.add_to(&mut self.findings, replay, manifest);
        outcome
    }
}

fn pause(zones: u32) -> Duration {
    (PAUSE_PER_ZONE * zones).clamp(SHORTEST_PAUSE, LONGEST_PAUSE)
}

/// The base for the latest floor that is not after `tick`. The state with which a plan ends or a model begins lacks
/// the properties' own memories, so a floor there would lose those for good.
fn base_for(
    timeline: &mut Timeline,
    mut tick: u64,
    replay: &Replay,
) -> Result<Option<Volume>, Error> {
    loop {
        let Some(base) = base_before(timeline, tick)? else { return Ok(None) };
        let (floor, chapters) = (base.name().reach, &timeline.cluster.past.chapters);
        let ends_plan = chapters.iter().flat_map(|it| &it.closing).any(|it| it.0 == floor);
        if !ends_plan || !replay.interpreter.has_property_state() {
            return Ok(Some(base));
        }
        tick = floor - 1;
    }
}

fn ask_eras(
    timeline: &mut Timeline,
    zones: impl Iterator<Item = u32>,
) -> Result<Vec<Option<Epoch>>, Error> {
    Ok(timeline.archive.standings_of(zones)?.into_iter().map(|it| it.era).collect())
}

/// Stores a motion's state, tied to volumes that have its inputs, and drops what is below any
/// `base`. Returns false if it is too early, or if an era has opened.
fn save(
    timeline: &mut Timeline,
    (Motion { eras, tick, state, .. }, endorsement): (Motion, Endorsement),
    base: Option<Volume>,
    findings: &[Finding],
) -> Result<bool, Error> {
    let floor = base.map(|base| Seal::Floor {
        base: base.bytes().into(),
        name: base.name(),
        eras: eras.clone(),
    });
    let mut rests_on = Vec::new();
    for (zone, name) in (0..).zip(timeline.archive.seal(0.., &floor.unwrap_or(Seal::Plain))?) {
        let head = timeline.libraries.of(zone).head(name)?;
        if head.extents().any(|it| it.column.is_input() && it.next < tick) {
            return Ok(false);
        }
        rests_on.push((head.contents.number, name));
    }
    let is_one_history = ask_eras(timeline, 0..)? == eras;
    if is_one_history {
        // What lies beyond the checkpoint may come to be of another history.
        let findings = findings.iter().filter(|it| it.first_tick < tick);
        let cut = |it: &Finding| Finding { last_tick: it.last_tick.min(tick - 1), ..it.clone() };
        let (findings, endorsement) = (findings.map(cut).collect(), Some(endorsement));
        let envelope = Envelope { state, rests_on, findings, endorsement };
        timeline.archive.seal(0..1, &Seal::Checkpoint(tick, envelope.bytes()))?;
    }
    Ok(is_one_history)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_checker_that_works_three_quarters_of_the_time_gets_on_with_any_number_of_zones() {
        for zones in [1, 12, 50, 120, 20_000] {
            assert!(
                Checking { idle: 4 * pause(zones), ..Checking::default() }.gets_on(zones as usize),
                "{zones}"
            );
        }
    }
}
