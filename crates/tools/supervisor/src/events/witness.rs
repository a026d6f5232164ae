//! Each host with a recorder writes down when the streams of that recorder's zone are not saved.
//!
//! It asks its own recorder, and the two others only while its own does not show that all streams move.

use super::flow::{Counts, Flow, Turn};
use super::{Host, PERIOD, now_ms};
use deploy::Instance;
use deploy::events::{Fact, Notice, Part, Standing};
use deploy::share::Job;
use futures_util::future::join_all;
use net::{Endpoint, lock};
use quorum::Epoch;
use recorder::api::{Column, FOR_HOSTS, PACKED_STATUS, Phase, Status};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// Between two looks in a plan's first moments, which tell how long a change has held the streams.
const QUICK: Duration = Duration::from_millis(100);
const QUICK_LOOKS: u32 = 20;

/// A witness that has known nothing for this long may have missed any movement.
const LAPSE_MS: u64 = 2_000;

/// The time in which a witness has known, without a lapse, whether its zone's streams moved.
#[derive(Clone, Copy, Default)]
pub struct Watch {
    since: u64,
    until: u64,
}

impl Watch {
    fn extend(&mut self, now: u64) {
        self.since = if now > self.until + LAPSE_MS { now } else { self.since };
        self.until = now;
    }

    fn covers(self, from: u64, now: u64) -> bool {
        self.since <= from + PERIOD.as_millis() as u64 && now <= self.until
    }
}

struct Zone<'a> {
    number: u32,
    own: Endpoint,
    peers: Vec<Endpoint>,
    /// Each controller and its streams, with the epoch that last wrote its log.
    logs: Vec<(u32, &'a [u32], Epoch)>,
    era: Option<Epoch>,
    flow: Flow,
    watch: Watch,
    /// As the own recorder last gave it.
    longest_commit_ms: u32,
}

pub async fn keep_witnessing(host: Arc<Host>) -> anyhow::Result<()> {
    let (client, mut zones) = (net::Client::new(&host.bundle.network)?, Vec::<Zone>::new());
    // A host that comes late to a change does not know when the streams stopped.
    let before =
        lock(&host.events.last_saved).take().filter(|it| now_ms() <= it.1.until + 2 * LAPSE_MS);
    let inherited = before.map(|(time, watch)| time.max(watch.since));
    let watch = before.map_or(Watch::default(), |it| Watch { until: now_ms(), ..it.1 });
    for member in &host.bundle.share.members {
        let Job::Recorder { image, zone, seat, zones: all } = &member.job else { continue };
        let mut peers = all[zone].to_vec();
        let own = peers.remove(usize::from(*seat));
        let logs = image.logs.iter().map(|it| (it.controller, &it.outputs[..], Epoch::default()));
        if zones.iter().all(|it| it.number != *zone) {
            let origin = |&stream: &u32| {
                let origin = host.bundle.opening.origins.get(&Column::Output(stream))?;
                origin.stop.is_none().then_some((stream, origin.tick))
            };
            let origins = logs.clone().flat_map(|it| it.1).filter_map(origin);
            let (flow, logs) = (Flow::after(inherited, origins), logs.collect());
            zones.push(Zone {
                number: *zone,
                own,
                peers,
                logs,
                era: None,
                flow,
                watch,
                longest_commit_ms: 0,
            });
        }
    }
    if zones.is_empty() {
        return std::future::pending().await;
    }
    let mut quick_looks = if inherited.is_some() { QUICK_LOOKS } else { 0 };
    loop {
        let began = tokio::time::Instant::now();
        join_all(zones.iter_mut().map(|it| it.look(&host, &client))).await;
        *lock(&host.events.last_saved) = zones
            .iter()
            .filter_map(|it| Some((it.flow.last_movement()?, it.watch)))
            .max_by_key(|it| it.0);
        quick_looks = quick_looks.saturating_sub(1);
        let is_quick = quick_looks > 0 && !zones.iter().all(|it| it.flow.has_begun());
        tokio::time::sleep_until(began + if is_quick { QUICK } else { PERIOD }).await;
    }
}

impl Zone<'_> {
    async fn look(&mut self, host: &Host, client: &net::Client) {
        let (bundle, path) = (&host.bundle, format!("{FOR_HOSTS}{PACKED_STATUS}"));
        let ask = async |seat: Endpoint| {
            let status = client.get_packed::<Status>(seat, &path, PERIOD).await.ok()?;
            Some((seat, status, now_ms()))
        };
        let name = |seat: &Endpoint| Some(&bundle.network.directory.hosts.get(&seat.host)?.name);
        let count = |answers: &[(_, Status, _)]| {
            counts(answers.iter().map(|it| &it.1), bundle.settings.tick_limit)
        };
        let began = now_ms();
        let mut answers = Vec::from_iter(ask(self.own).await);
        if let Some((_, Status { disk, .. }, _)) = answers.first() {
            // A long commit may have begun and ended between two looks.
            let before = std::mem::replace(&mut self.longest_commit_ms, disk.longest_commit_ms);
            let longest = if disk.longest_commit_ms > before { disk.longest_commit_ms } else { 0 };
            host.events.note_delays(vec![(Part::Disk, disk.commit_ms.max(longest))]);
        }
        if !self.flow.is_shown_by(&count(&answers)) {
            let silent = lock(&host.events.silences).suspects();
            let peers =
                self.peers.iter().filter(|it| name(it).is_none_or(|it| !silent.contains(it)));
            answers.extend(join_all(peers.map(|&it| ask(it))).await.into_iter().flatten());
        }
        // If this supervisor has stood still meanwhile, its answers are old and its time-outs mean nothing.
        if now_ms() > began + 3 * PERIOD.as_millis() as u64 {
            return;
        }
        for (place, log) in self.logs.iter_mut().enumerate() {
            let epochs = answers.iter().filter_map(|it| it.1.epochs.get(place).copied());
            log.2 = epochs.fold(log.2, Epoch::max);
        }
        answers.retain(|it| it.1.phase == Phase::Serving);
        let era = self.follow_era(&mut answers, count);
        if let Some(Epoch { counter, nonce }) = era.filter(|_| era != self.era)
            && let Some(why) = answers.iter().find_map(|it| it.1.why.clone())
        {
            host.events.note(Fact::Notice(Notice::EraOpened { era: [counter, nonce], why }));
        }
        self.era = era;

        let now = answers.iter().map(|it| it.2).max().unwrap_or_else(now_ms);
        let counts = count(&answers);
        if answers.len() >= 2 || self.flow.is_shown_by(&counts) {
            self.watch.extend(now);
        }
        let others = self.peers.iter().filter(|it| it.host != self.own.host).filter_map(name);
        for Turn { time, has_moved, streams } in self.flow.look(now, &counts) {
            let fact = match has_moved {
                true => Fact::StreamsMoved { streams },
                false => Fact::StreamsStood {
                    plan: bundle.plan(),
                    controllers: self.by_controller(streams),
                    unheard: others
                        .clone()
                        .filter(|_| !self.watch.covers(time, now))
                        .cloned()
                        .collect(),
                },
            };
            host.events.note_at(time, fact);
        }
    }

    /// A new era may have fewer ticks, and the counts of an earlier one say nothing of it.
    fn follow_era(
        &mut self,
        answers: &mut Vec<(Endpoint, Status, u64)>,
        count: impl Fn(&[(Endpoint, Status, u64)]) -> Counts,
    ) -> Option<Epoch> {
        let era = answers.iter().map(|it| it.1.era).max().unwrap_or(self.era);
        answers.retain(|it| it.1.era == era);
        if era != self.era {
            self.flow.go_back(&count(answers));
        }
        era
    }

    fn by_controller(&self, streams: Vec<u32>) -> Vec<Standing> {
        let streams = BTreeSet::from_iter(streams);
        let all = self.logs.iter().map(|&(controller, own, epoch)| {
            let own = own.iter().copied().filter(|it| streams.contains(it));
            Standing(controller, epoch.instance() == Instance::Standby, own.collect())
        });
        all.filter(|it| !it.2.is_empty()).collect()
    }
}

/// The most that any of them knows to be saved.
fn counts<'a>(statuses: impl Iterator<Item = &'a Status>, tick_limit: Option<u64>) -> Counts {
    let mut all = Counts::new();
    for progress in statuses.flat_map(|it| &it.columns) {
        let (Column::Output(stream), Some(ticks)) = (progress.column, progress.next) else {
            continue;
        };
        let is_open = progress.stop.is_none() && tick_limit.is_none_or(|limit| ticks < limit);
        let count = all.entry(stream).or_insert(Some(0));
        *count = count.filter(|_| is_open).map(|most| most.max(ticks));
    }
    all
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_witness_vouches_for_no_stall_that_began_before_a_lapse_or_that_it_cannot_see_now() {
        let mut watch = Watch::default();
        [10_000, 10_500, 11_000].into_iter().for_each(|now| watch.extend(now));
        assert!(watch.covers(10_200, 11_000) && !watch.covers(10_200, 11_500));
        watch.extend(60_000);
        assert!(!watch.covers(10_900, 60_000) && watch.covers(60_000, 60_000));
    }
}
