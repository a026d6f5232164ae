//! Follows a local run through its recorders' counts: when it is done, and how fast it went.
//!
//! A stream's steady rate is measured from one second after its first tick of this start, to the
//! last look before it reached the run's limit. Stalls within that time count.

use crate::notice;
use deploy::Cluster;
use monitor::Saved;
use recorder::api::{Progress, Stop};
use serde::Serialize;
use std::collections::VecDeque;
use std::fmt;
use std::time::{Duration, Instant};

const WARM_UP: Duration = Duration::from_secs(1);
/// The shortest time that a rate is measured over.
const MIN_WINDOW: Duration = Duration::from_secs(1);
const QUICK_POLL: Duration = Duration::from_millis(50);
const SLOW_POLL: Duration = Duration::from_millis(500);
/// How long inputs that no stream needs may take to reach the limit too.
const INPUT_GRACE: Duration = Duration::from_secs(2);
/// How long a recorder may be starting before the run says why.
const SLOW_START: Duration = Duration::from_secs(3);

type Sample = (Instant, u64);

pub struct Tracker<'a> {
    cluster: &'a Cluster,
    client: net::Client,
    began: Instant,
    streams: Vec<Track>,
}

#[derive(Clone, Default)]
struct Track {
    saved: Option<u64>,
    stop: Option<Stop>,
    first_moved: Option<Instant>,
    steady: Option<(Sample, Sample)>,
}

#[derive(Serialize)]
pub struct Summary {
    pub controllers: usize,
    pub streams: usize,
    /// By the stream with the fewest. None if some recorders could not vouch.
    pub ticks_saved: Option<u64>,
    pub seconds: f64,
    pub bound_hz: f64,
    pub slowest_stream: Option<String>,
    /// None if the run was too short for some stream to have one.
    pub steady_hz: Option<f64>,
    /// A sentence for each stream that has ended for good.
    pub stopped: Vec<String>,
}

impl Track {
    fn note(&mut self, now: Instant, progress: Progress, limit: Option<u64>) {
        let Some(saved) = progress.next.max(self.saved) else { return };
        if saved > self.saved.replace(saved).unwrap_or(saved) {
            self.first_moved.get_or_insert(now);
        }
        self.stop = self.stop.or(progress.stop);
        if !self.is_done(limit) && self.first_moved.is_some_and(|first| now >= first + WARM_UP) {
            self.steady.get_or_insert(((now, saved), (now, saved))).1 = (now, saved);
        }
    }

    fn is_done(&self, limit: Option<u64>) -> bool {
        self.stop.is_some() || limit.is_some_and(|limit| self.saved >= Some(limit))
    }

    fn steady_hz(&self) -> Option<f64> {
        self.steady
            .filter(|(from, to)| to.0 - from.0 >= MIN_WINDOW)
            .map(|(from, to)| rate(from, to))
    }
}

fn rate(from: Sample, to: Sample) -> f64 {
    to.1.saturating_sub(from.1) as f64 / (to.0 - from.0).as_secs_f64().max(1e-3)
}

impl<'a> Tracker<'a> {
    pub fn new(cluster: &'a Cluster) -> anyhow::Result<Self> {
        let streams = vec![Track::default(); cluster.manifest.streams.len()];
        Ok(Self { cluster, client: cluster.client()?, began: Instant::now(), streams })
    }

    /// Returns once every stream has reached the limit or has ended.
    pub async fn follow(&mut self) {
        let limit = self.cluster.settings.tick_limit;
        let (mut recent, mut done_at, mut reported) = (VecDeque::new(), None, Instant::now());
        loop {
            let saved = self.look(true).await;
            let open = self.streams.iter().filter(|track| !track.is_done(limit));
            let least = open.map(|track| track.saved.unwrap_or(0)).min();
            let Some(least) = least.or((limit.is_none() && self.streams.is_empty()).then_some(0))
            else {
                let inputs_done =
                    saved.inputs.iter().all(|input| input.and_then(|it| it.next) >= limit);
                if inputs_done || done_at.get_or_insert_with(Instant::now).elapsed() > INPUT_GRACE {
                    return;
                }
                tokio::time::sleep(QUICK_POLL).await;
                continue;
            };

            let now = (Instant::now(), least);
            // A count of 0 may only mean that no recorder has answered yet.
            recent.retain(|&(then, count): &Sample| {
                then.elapsed() < 6 * SLOW_POLL && (count > 0 || least == 0)
            });
            recent.push_back(now);
            let of_limit = limit.map(|limit| format!(" of {limit}")).unwrap_or_default();
            notice::progress(format!(
                "{least}{of_limit} ticks saved, {:.1} Hz",
                rate(recent[0], now)
            ));
            if reported.elapsed() > SLOW_START && least == recent[0].1 {
                reported = Instant::now();
                if let Some((name, why)) = saved.starting(&self.cluster.manifest).next() {
                    tracing::info!("{name} is starting: {why}");
                }
            }

            let beginning = self.began.elapsed() < SLOW_START && least == recent[0].1;
            let ticks_left =
                limit.map_or(u32::MAX, |limit| u32::try_from(limit - least).unwrap_or(u32::MAX));
            let soonest_end = Duration::from_secs_f64(trace::TICK_MS / 1e3) * ticks_left;
            let pause =
                if beginning { 2 * QUICK_POLL } else { soonest_end.clamp(QUICK_POLL, SLOW_POLL) };
            tokio::time::sleep(pause).await;
        }
    }

    /// Whether it has seen any stream save a tick.
    pub fn has_moved(&self) -> bool {
        self.streams.iter().any(|track| track.first_moved.is_some())
    }

    /// `running` is false once the controllers have been ended, when time no longer counts.
    pub async fn look(&mut self, running: bool) -> Saved {
        let now = Instant::now();
        let saved = Saved::ask(&self.client, &self.cluster.manifest).await;
        let limit = if running { self.cluster.settings.tick_limit } else { Some(0) };
        for (track, progress) in self.streams.iter_mut().zip(&saved.streams) {
            progress.iter().for_each(|&progress| track.note(now, progress, limit));
        }
        saved
    }

    pub fn summary(&self) -> Summary {
        let manifest = &self.cluster.manifest;
        let named =
            self.streams.iter().zip(manifest.streams.iter().map(|stream| &stream.column.name));
        let live = named.clone().filter(|(track, _)| track.stop.is_none());
        let rates: Option<Vec<_>> =
            live.map(|(track, name)| Some((track.steady_hz()?, name))).collect();
        let slowest = rates.into_iter().flatten().min_by(|a, b| a.0.total_cmp(&b.0));
        let stopped = named.filter_map(|(track, name)| {
            let stop = track.stop?;
            Some(format!(
                "{name} stopped before tick {}: {}",
                stop.tick,
                client::describe_stop(manifest, stop)
            ))
        });
        Summary {
            controllers: manifest
                .nodes
                .iter()
                .filter(|node| node.role == deploy::Role::Controller)
                .count(),
            streams: self.streams.len(),
            ticks_saved: self.streams.iter().map(|track| track.saved).min().flatten(),
            seconds: self.began.elapsed().as_secs_f64(),
            bound_hz: manifest.bound_hz,
            slowest_stream: slowest.map(|(_, name)| name.clone()),
            steady_hz: slowest.map(|(rate, _)| rate),
            stopped: stopped.collect(),
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { controllers, streams, seconds, bound_hz, .. } = self;
        writeln!(out, "ran:          {controllers} controllers for {seconds:.1} s")?;
        match self.ticks_saved {
            Some(ticks) => {
                writeln!(out, "ticks saved:  {ticks}, the least among {streams} streams")?
            }
            None => writeln!(out, "ticks saved:  not known")?,
        }
        writeln!(out, "bound:        {bound_hz:.2} Hz")?;
        match self.steady_hz.zip(self.slowest_stream.as_ref()) {
            Some((rate, name)) => write!(
                out,
                "steady rate:  {rate:.2} Hz on the slowest stream, {name} ({:.1}% of the bound; start-up excluded)",
                100.0 * rate / bound_hz,
            ),
            None => {
                write!(out, "steady rate:  not measured, as some stream ran for too short a time")
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use recorder::api::Column;

    fn steady_hz(limit: Option<u64>, counts: &[u64]) -> Option<f64> {
        let (began, mut track) = (Instant::now(), Track::default());
        for (second, &count) in (0..).zip(counts) {
            let progress = Progress {
                column: Column::Output(0),
                first: 0,
                next: Some(count),
                stored: None,
                last_ms: None,
                stop: None,
            };
            track.note(began + Duration::from_secs(second), progress, limit);
        }
        track.steady_hz()
    }

    #[test]
    fn the_steady_rate_leaves_out_the_start_and_the_wait_at_the_limit() {
        assert_eq!(
            steady_hz(Some(900), &[700, 700, 700, 703, 740, 790, 840, 890, 900, 900]),
            Some(50.0)
        );
    }

    #[test]
    fn a_stall_lowers_the_steady_rate_also_at_the_end() {
        assert_eq!(steady_hz(None, &[0, 50, 100, 150, 200, 200, 200]), Some(25.0));
    }

    #[test]
    fn a_short_run_has_no_steady_rate() {
        assert_eq!(steady_hz(Some(100), &[0, 40, 90, 100, 100]), None);
    }
}
