//! Each host with a recorder writes down when the streams of that recorder's zone are not saved.
//!
//! It asks its own recorder, and the two others only while its own does not show that all streams move.

use super::flow::{Counts, Flow, Turn};
use super::{Host, PERIOD, lock, now_ms};
use deploy::Instance;
use deploy::events::{Fact, Notice, Part, Standing};
use deploy::share::Job;
use futures_util::future::join_all;
use net::Endpoint;
use quorum::Epoch;
use recorder::api::{Column, FOR_HOSTS, PACKED_STATUS, Phase, Status};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// Between two looks in a plan's first moments, which tell how long a change has held the streams.
const QUICK: Duration = Duration::from_millis(100);
const QUICK_LOOKS: u32 = 20;

struct Zone<'a> {
    number: u32,
    own: Endpoint,
    peers: Vec<Endpoint>,
    /// Each controller and its streams, with the epoch that last wrote its log.
    logs: Vec<(u32, &'a [u32], Epoch)>,
    era: Option<Epoch>,
    flow: Flow,
}

pub async fn keep_witnessing(host: Arc<Host>) -> anyhow::Result<()> {
    let (client, mut zones) = (net::Client::new(&host.bundle.network)?, Vec::<Zone>::new());
    let inherited = lock(&host.events.last_saved).take();
    for member in &host.bundle.share.members {
        let Job::Recorder { image, zone, seat, zones: all } = &member.job else { continue };
        let mut peers = all[zone].to_vec();
        let own = peers.remove(usize::from(*seat));
        let logs = image.logs.iter().map(|it| (it.controller, &it.outputs[..], Epoch::default()));
        if zones.iter().all(|it| it.number != *zone) {
            let (logs, flow) = (logs.collect(), Flow::after(inherited));
            zones.push(Zone { number: *zone, own, peers, logs, era: None, flow });
        }
    }
    if zones.is_empty() {
        return std::future::pending().await;
    }
    let mut quick_looks = if inherited.is_some() { QUICK_LOOKS } else { 0 };
    loop {
        let began = tokio::time::Instant::now();
        join_all(zones.iter_mut().map(|it| it.look(&host, &client))).await;
        *lock(&host.events.last_saved) =
            zones.iter().filter_map(|it| it.flow.last_movement()).max();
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
        host.events
            .note_delays(answers.iter().map(|it| (Part::Disk, it.1.disk.commit_ms)).collect());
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
        let lacking = self.peers.iter().filter(|&&peer| answers.iter().all(|it| it.0 != peer));
        let lacking = lacking.filter(|it| it.host != self.own.host && answers.len() < 2);
        let unheard = Vec::from_iter(lacking.filter_map(name).cloned());
        for Turn { time, has_moved, streams } in self.flow.look(now, &count(&answers)) {
            let fact = match has_moved {
                true => Fact::StreamsMoved { streams },
                false => Fact::StreamsStood {
                    plan: bundle.plan(),
                    controllers: self.by_controller(streams),
                    unheard: unheard.clone(),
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
