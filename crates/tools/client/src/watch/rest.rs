//! What a run that has ended saved, and a watch has yet to deliver.
//!
//! Opening the disks of a run that crashed takes seconds. So it has a thread of its own, and the
//! watch goes on reporting stalls.

use super::POLL;
use super::cursors::Cursors;
use super::endings::Endings;
use crate::timeline::length;
use crate::{Archive, Detail, Error, rows, signal};
use deploy::Cluster;
use recorder::api::{Column, Progress, Series, Span};
use std::collections::{HashMap, HashSet};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

/// `None` is the end.
type Page = Result<Option<Vec<Series>>, Error>;

/// Dropping it ends the thread.
pub struct Rest {
    /// A page begins at the cursors, so it is asked for only once they are past the one before.
    asks: Sender<()>,
    has_asked: bool,
    pages: Receiver<Page>,
}

impl Rest {
    pub fn start(
        cluster: &Cluster,
        cursors: &Arc<Mutex<Cursors>>,
        endings: Option<Endings>,
        detail: Detail,
    ) -> Result<Self, Error> {
        let ((asks, asked), (answers, pages)) = (channel(), channel());
        let (cluster, cursors) = (cluster.clone(), cursors.clone());
        thread::Builder::new().name("rest".into()).spawn(move || {
            let archive = Archive::new(&cluster);
            let mut reader =
                Reader { cluster: &cluster, cursors, endings, archive, detail, ends: None };
            asked.into_iter().try_for_each(|()| answers.send(reader.read_page()).ok())
        })?;
        Ok(Self { asks, has_asked: false, pages })
    }

    /// The next page, which is empty if `wait` passes first.
    pub fn receive(&mut self, wait: Duration) -> Page {
        if !std::mem::replace(&mut self.has_asked, true) {
            self.asks.send(()).expect("the thread lasts as long as this");
        }
        match self.pages.recv_timeout(wait) {
            Err(RecvTimeoutError::Timeout) => Ok(Some(Vec::new())),
            page => {
                self.has_asked = false;
                page.expect("the thread lasts as long as this")
            }
        }
    }
}

struct Reader<'a> {
    cluster: &'a Cluster,
    cursors: Arc<Mutex<Cursors>>,
    /// Those of a local run, whose recorders they keep up. None once they have no more use.
    endings: Option<Endings>,
    archive: Archive<'a>,
    detail: Detail,
    /// Where each stream that still has events to come ends.
    ends: Option<HashMap<Column, Progress>>,
}

impl Reader<'_> {
    /// Each column that may still get a value, with its next tick.
    fn open(&self) -> Vec<(Column, u64)> {
        let column =
            |(stream, next)| Some((signal::place(&self.cluster.manifest, stream)?.0, next));
        net::lock(&self.cursors).open().filter_map(column).collect()
    }

    /// Where each open stream ends. A run that is cut short may leave values on a disk that become
    /// saved only when its zone is recovered, so a local run's disks have the last word.
    fn final_progress(&mut self) -> Result<Vec<Progress>, Error> {
        let cluster = self.cluster;
        let open = Vec::from_iter(self.open().into_iter().map(|it| it.0));
        if cluster.manifest.local && !cluster.is_stopped() {
            if let Some(limit) = cluster.settings.tick_limit
                && let Ok(ends) = self.archive.progress(&open)
                && ends.iter().all(|end| end.stop.is_some() || length(end) >= limit)
            {
                return Ok(ends);
            }
            self.endings = None;
            let began = Instant::now();
            while !cluster.is_stopped() && began.elapsed() < 2 * deploy::api::LINGER {
                thread::sleep(POLL);
            }
        }
        match self.archive.progress(&open) {
            // It was killed in the midst of a change, which opening it sees through.
            Err(Error::Disks { cause: recorder::Error::Ending, .. }) => {
                Cluster::open(&cluster.dir)?;
                self.archive.progress(&open)
            }
            ends => ends,
        }
    }

    /// A page of what is saved but not yet delivered.
    fn read_page(&mut self) -> Page {
        let open = self.open();
        let ends = match &mut self.ends {
            Some(ends) => ends,
            None => {
                let ends = self.final_progress()?.into_iter().map(|end| (end.column, end));
                self.ends.insert(ends.collect())
            }
        };
        let page = rows::page_ticks(ends.len());
        let span = |&(column, from): &(Column, u64)| {
            let end = ends.get(&column)?;
            // If that passes over ticks which were asked for, the cursor refuses the series.
            let from = from.max(end.first);
            Some(Span {
                column: end.column,
                from,
                to: Some(length(end).min(from.saturating_add(page)).max(from)),
            })
        };
        let spans: Vec<_> = open.iter().filter_map(span).collect();
        let mut all = self.archive.read(&spans, self.detail)?;
        for series in &mut all {
            let end = ends[&series.column];
            (series.next, series.stop) = (end.next, end.stop);
            if series.end() >= length(&end) {
                ends.remove(&series.column);
            }
        }
        if all.is_empty() {
            let open = HashSet::<_>::from_iter(open.iter().map(|it| it.0));
            self.archive.require_certain(|it| open.contains(&it), u64::MAX)?;
        }
        Ok((!all.is_empty()).then_some(all))
    }
}
