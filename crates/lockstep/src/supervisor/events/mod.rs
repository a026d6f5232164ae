//! Writes down what happens on the host, whether or not anyone looks.
//!
//! A thread of its own waits for the disk. The latest observations are in memory too, for surveys.

mod copies;
mod lookout;

use super::Host;
use axum::extract::{DefaultBodyLimit, Path, State};
use axum::routing::{get, post};
use axum::{Json, Router, http::StatusCode};
use copies::Copies;
pub use copies::{copy, copy_to, keep_copying};
use deploy::HostBundle;
use deploy::api::{self, ControllerHealth};
use deploy::events::{Excerpts, Fact, Logbook, Notice, Observation, Page, Recent, unix_ms};
use lookout::Lookout;
use std::collections::BTreeMap;
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;
use tokio::task::spawn_blocking;

/// Between two looks at the controllers' health.
pub const PERIOD: Duration = Duration::from_millis(500);
/// Surveys get so many observations, more for each node, and more from a host that has others' too.
const ROOM: usize = 64;
const ROOM_FOR_NODE: usize = 8;
const ROOM_FOR_COPIES: usize = 1024;
/// Speeds are taken over five whole seconds, and streams take a moment to catch up.
const AFTERMATH_MS: u64 = 7_000;
/// Between two attempts to write, and how much may wait for one that succeeds.
const RETRY: Duration = Duration::from_secs(1);
const UNWRITTEN_BYTES: usize = 16 << 20;

pub struct EventLog {
    host: String,
    logbook: Logbook,
    jobs: Sender<Job>,
    latest: Mutex<Latest>,
    lookout: Mutex<Lookout>,
    /// When the machine booted, by the wall clock as it was at the last look.
    booted_ms: Mutex<i64>,
    pub copies: Copies,
}

enum Job {
    Write(Vec<u8>),
    Flush(SyncSender<Excerpts>),
}

struct Latest {
    /// Each with the cursor that first covers it.
    observations: BTreeMap<Observation, u64>,
    room: usize,
    /// They begin at random, so that another process's cursor covers nothing.
    cursors: std::ops::Range<u64>,
    takeovers: u64,
    has_stopped: bool,
}

impl Latest {
    fn add(&mut self, observation: Observation) {
        self.cursors.end += 1;
        self.observations.entry(observation).or_insert(self.cursors.end);
        while self.observations.len() > self.room {
            self.observations.pop_first();
        }
    }
}

/// On the clock that the host's controllers read.
fn now_ms() -> u64 {
    node::clock::since_boot().as_millis() as u64
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

impl EventLog {
    /// The process's, since each plan has a supervisor of its own.
    pub fn of(bundle: &HostBundle, is_put_back: bool) -> std::io::Result<&'static Self> {
        static LOG: OnceLock<EventLog> = OnceLock::new();
        let room = ROOM
            + ROOM_FOR_NODE * bundle.share.members.len()
            + ROOM_FOR_COPIES * usize::from(bundle.share.has_recorders());
        if let Some(log) = LOG.get() {
            lock(&log.latest).room = room;
            log.note(Fact::Followed { turn: bundle.turn() });
            return Ok(log);
        }
        let ((jobs, inbox), first) = (mpsc::channel(), rand::random::<u64>() >> 1);
        let (observations, cursors) = (BTreeMap::new(), first..first);
        let log = LOG.get_or_init(|| Self {
            host: bundle.host().name.clone(),
            logbook: Logbook::within(&bundle.data),
            jobs,
            latest: Latest { observations, room, cursors, takeovers: 0, has_stopped: false }.into(),
            lookout: Mutex::default(),
            booted_ms: Mutex::new(unix_ms() as i64 - now_ms() as i64),
            copies: Copies::default(),
        });
        let is_blank = log.logbook.pages().is_empty();
        let last_ms = log.logbook.last_of(&log.host);
        let inherited = bundle.inherited_logbook();
        let work = move || {
            let pages = inherited.iter().flat_map(|it| it.since(0, u64::MAX));
            // The next start tries again.
            let _ = log.logbook.merge_all(&pages.collect());
            log.logbook.latest(room).into_iter().for_each(|it| lock(&log.latest).add(it));
            log.keep_writing(&inbox)
        };
        std::thread::Builder::new().name("events".into()).spawn(work)?;
        let (version, generation) = (env!("CARGO_PKG_VERSION").into(), bundle.host().generation);
        log.note(Fact::Started { version, generation, is_blank, is_put_back, last_ms });
        Ok(log)
    }

    pub fn note(&self, fact: Fact) {
        self.note_at(unix_ms(), fact)
    }

    fn note_at(&self, time_ms: u64, fact: Fact) {
        let mut latest = lock(&self.latest);
        if latest.has_stopped {
            return;
        }
        latest.has_stopped = fact == Fact::Stopped;
        latest.takeovers += u64::from(matches!(fact, Fact::Takeover { .. }));
        let observation = Observation { time_ms, host: self.host.clone(), fact };
        let _ = self.jobs.send(Job::Write(observation.line()));
        latest.add(observation);
    }

    /// Nothing is written down after this.
    pub fn stop(&self) {
        self.note(Fact::Stopped)
    }

    /// Waits until all that is noted is on disk, and gives what cannot be written.
    pub fn flush(&self) -> Excerpts {
        let (asker, done) = mpsc::sync_channel(1);
        let _ = self.jobs.send(Job::Flush(asker));
        done.recv().unwrap_or_default()
    }

    /// From now on, reports are of new instances, whose ports are in `memory`.
    pub fn follow(&self, memory: &std::path::Path) {
        let mut lookout = lock(&self.lookout);
        let next = lookout.next(memory, now_ms());
        crate::discard(std::mem::replace(&mut *lookout, next));
    }

    pub fn observe(&self, bundle: &HostBundle, reports: &[ControllerHealth]) {
        let (now, unix) = (now_ms(), unix_ms());
        let booted_ms = unix as i64 - now as i64;
        let by_ms = booted_ms - std::mem::replace(&mut *lock(&self.booted_ms), booted_ms);
        // A pause between the two readings is no step.
        if by_ms.unsigned_abs() >= 1000 + (now_ms() - now) {
            self.note(Fact::Notice(Notice::ClockStepped { by_ms }));
        }
        lock(&self.lookout).look(bundle, now, reports, |time, fact| {
            self.note_at((unix + time).saturating_sub(now), fact)
        });
    }

    pub fn recent(&self, cursor: u64) -> Recent {
        let Latest { observations, cursors, takeovers, .. } = &*lock(&self.latest);
        let known = if (cursors.start..=cursors.end).contains(&cursor) { cursor } else { 0 };
        let new = observations.iter().filter(|it| *it.1 > known).map(|it| it.0.clone());
        let (cursor, takeovers) = (cursors.end, *takeovers);
        let lately = observations.keys().rev();
        let lately = lately.take_while(|it| it.time_ms + AFTERMATH_MS > unix_ms());
        let recovered = lately.filter_map(|it| match &it.fact {
            Fact::Recovered { node, .. } if it.host == self.host => Some(node.clone()),
            _ => None,
        });
        let (observations, recovered) = (new.collect(), recovered.collect());
        Recent { observations, cursor, takeovers, recovered, checking: None }
    }

    /// A full disk must not end the host.
    fn keep_writing(&self, inbox: &Receiver<Job>) {
        let (writer, mut unwritten, mut is_failing) = (rand::random(), Vec::new(), false);
        loop {
            let first = if is_failing { inbox.recv_timeout(RETRY).ok() } else { inbox.recv().ok() };
            let mut askers = Vec::new();
            for job in first.into_iter().chain(inbox.try_iter()) {
                match job {
                    Job::Write(line) if unwritten.len() < UNWRITTEN_BYTES => unwritten.extend(line),
                    Job::Write(_) => {}
                    Job::Flush(asker) => askers.push(asker),
                }
            }
            let page = Page { day: Page::day_of(unix_ms()), writer };
            if !unwritten.is_empty() {
                let failure = self.logbook.append(page, &unwritten).err();
                match &failure {
                    None => unwritten.clear(),
                    Some(error) if !is_failing => tracing::warn!("cannot record events: {error}"),
                    Some(_) => {}
                }
                is_failing = failure.is_some();
                self.copies.prompt();
            }
            let rest = || Vec::from_iter(is_failing.then(|| (page, unwritten.clone())));
            askers.into_iter().for_each(|asker| _ = asker.send(rest()));
        }
    }
}

pub fn routes(host: Arc<Host>) -> Router {
    type Log = State<&'static EventLog>;
    let pages = async |State(log): Log, Path(day): Path<u64>| {
        let read = move || {
            let (unwritten, mut all) = (log.flush(), log.logbook.since(day, api::LOGBOOK_BYTES));
            // The asker goes on from the day of the last.
            all.splice(..0, unwritten.into_iter().filter(|it| it.0.day >= day));
            net::Packed(all).bytes()
        };
        spawn_blocking(read).await.or(Err(StatusCode::GONE))
    };
    let command = async |State(log): Log, Json(command)| {
        log.note(Fact::Command(command));
        Json(())
    };
    Router::new()
        .route(&format!("{}/{{day}}", api::LOGBOOK), get(pages))
        .route(api::COMMAND, post(command))
        .route(
            api::COPY_EVENTS,
            post(copies::take).layer(DefaultBodyLimit::max(copies::MAX_REQUEST_BYTES)),
        )
        .with_state(host.events)
}
