//! One zone, which is asked until it answers: over HTTP while it runs, and on its disks once it has stopped.

use super::Detail;
use super::recorders::{PATIENCE, Recorders, vouched};
use crate::Error;
use crate::columns::look_up;
use crate::disks::{Configs, Disks};
use deploy::Cluster;
use recorder::Stopped;
use recorder::agreement::{BEHIND, Counts};
use recorder::api::{self, Column, History, Progress, Read, Series, Span};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};
use volumes::Name;

/// How long another client may keep a stopped zone's disks.
const DISK_PATIENCE: Duration = Duration::from_secs(120);
/// The pause between two tries doubles from the first of these to the second. A recorder that is behind seldom is for long.
const RETRY: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(25)];
/// Time limits double at each time-out, up to this many times their length.
const MOST_SLOWNESS: u32 = 16;

pub struct Zone<'a> {
    cluster: &'a Cluster,
    pub number: u32,
    pub recorders: Recorders,
    configs: Arc<Configs>,
    pub disks: Option<Disks>,
    pub base: Option<Name>,
    pub pruned: Option<u64>,
    is_thorough: bool,
}

impl<'a> Zone<'a> {
    pub fn new(
        cluster: &'a Cluster,
        number: u32,
        configs: Arc<Configs>,
        is_thorough: bool,
    ) -> Result<Self, Error> {
        Ok(Self {
            cluster,
            number,
            recorders: Recorders::new(cluster, number)?,
            configs,
            disks: None,
            base: None,
            pruned: None,
            is_thorough,
        })
    }

    /// That of a running zone is [sure](Counts::is_sure) below `to`. Without one, it is as far as any
    /// recorder that answers had come. Any count from disks is sure, so with a
    /// `to` it goes by those that it last read.
    pub fn progress(&mut self, columns: &[Column], to: u64) -> Result<Vec<Progress>, Error> {
        let is_whole = self.is_thorough;
        let stopped = |disks: &Stopped| {
            let status = if is_whole { disks.whole_status() } else { disks.status() }?;
            let mut known = Counts::default();
            known.add(status.seat, status.columns);
            Ok(vouched(&known, columns, 1).map(|it| (it, status.base, status.pruned)))
        };
        if to > 0
            && let Some((progress, ..)) = self.recall(stopped)
        {
            return Ok(progress);
        }
        self.disks.as_mut().map(Disks::refresh);
        let mut known = Vec::new();
        let (progress, base, pruned) = self.ask(
            |recorders| {
                let (mut progress, base, pruned) = recorders.progress(columns, to > 0)?;
                progress.iter_mut().zip(&known).for_each(|(it, &known)| Counts::renew(it, known));
                if progress.iter().all(|it| Counts::is_sure(it, if to > 0 { to } else { u64::MAX }))
                {
                    return Ok((progress, base, pruned));
                }
                known = progress;
                Err("those that answer cannot tell whether their last ticks are saved".into())
            },
            stopped,
        )?;
        (self.base, self.pruned) = (self.base.max(base), self.pruned.max(Some(pruned)));
        Ok(progress)
    }

    pub fn read(&mut self, spans: &[Span], detail: Detail) -> Result<Vec<Series>, Error> {
        let (times, pedigrees) = (detail.has_times(), detail.has_pedigrees());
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
            let stopped = |disks: &Stopped| {
                let all = disks.read(&request)?.series;
                let has_moved =
                    all.iter().zip(&request.spans).any(|(it, span)| it.end() > span.from);
                Ok(has_moved.then_some(all).ok_or_else(|| BEHIND.to_owned()))
            };
            let batch = match self.recall(stopped) {
                Some(batch) => batch,
                None => self.ask(|recorders| recorders.read(&request), stopped)?,
            };
            for (series, more) in unfinished.into_iter().zip(batch) {
                if more.first != series.end() {
                    let name = look_up(&self.cluster.manifest, series.column).0.name.clone();
                    return Err(Error::Pruned { name, wanted: series.end(), first: more.first });
                }
                series.extend(more);
            }
        }
    }

    /// Any answer of the disks as they were last read. It needs nothing of a run that has resumed since.
    fn recall<T>(
        &self,
        stopped: impl Fn(&Stopped) -> Result<Result<T, String>, recorder::Error>,
    ) -> Option<T> {
        stopped(self.disks.as_ref()?.opened()?).ok()?.ok()
    }

    /// Asks the running recorders until one answers, or the disks if the run has ended.
    pub fn ask<T>(
        &mut self,
        mut running: impl FnMut(&mut Recorders) -> Result<T, String>,
        stopped: impl Fn(&Stopped) -> Result<Result<T, String>, recorder::Error>,
    ) -> Result<T, Error> {
        let (zone, started, mut pause) = (self.number, Instant::now(), RETRY[0]);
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
                            && self.is_thorough
                            && slowness < MOST_SLOWNESS =>
                    {
                        self.recorders.slowness *= 2
                    }
                    Err(_) if started.elapsed() < PATIENCE || self.cluster.is_stopped() => {}
                    Err(cause) => return Err(Error::Unavailable { zone, cause }),
                }
            }
            thread::sleep(pause);
            pause = RETRY[1].min(2 * pause);
        }
    }
}
