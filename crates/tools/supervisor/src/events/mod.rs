//! Writes down what happens on the host, whether or not anyone looks.
//!
//! The latest observations are in memory too, for surveys.

mod ages;
mod alarms;
mod clock;
mod copies;
mod delays;
mod findings;
mod flow;
mod lamps;
mod latest;
mod lookout;
mod scribe;
mod silences;
mod standing;
mod witness;

use super::Host;
use crate::claims::Refusal;
pub use alarms::keep_following_alarms;
use axum::extract::{DefaultBodyLimit, Path, RawQuery, State};
use axum::routing::{get, post};
use axum::{Json, Router, http::StatusCode};
use clock::{Clock, Reading};
use copies::Copies;
pub use copies::{copy, hand_over, keep_copying};
use deploy::HostBundle;
use deploy::api::{self, ControllerHealth};
use deploy::events::{
    AlarmTurn, Fact, Index, Logbook, Notice, Observation, Page, Part, Placement, Recent, STALL_MS,
    Stamp,
};
use deploy::share::{Job, Member};
use latest::Latest;
use lookout::Lookout;
use net::lock;
use scribe::Scribe;
use silences::Silences;
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;
use tokio::task::spawn_blocking;
pub use witness::keep_witnessing;

/// Between two looks at the controllers' health.
pub const PERIOD: Duration = Duration::from_millis(500);

pub struct EventLog {
    host: String,
    boot: u64,
    logbook: Logbook,
    scribe: Scribe,
    /// Set once the logbook has all that the host has inherited.
    is_open: OnceLock<()>,
    author: Mutex<Author>,
    latest: Mutex<Latest>,
    lookout: Mutex<Lookout>,
    silences: Mutex<Silences>,
    delays: Mutex<delays::Delays>,
    /// When a zone with a recorder here last saved anything. The next plan's streams stand still from then on.
    last_saved: Mutex<Option<(u64, witness::Watch)>>,
    alarms: Mutex<standing::Standing>,
    pub copies: Copies,
}

/// What gives each observation its stamp and its page.
struct Author {
    clock: Clock,
    sequence: u64,
    /// The sequence number at the last comparison of clocks.
    compared: u64,
    page: Option<Page>,
    /// The present plan's [`Fact::Placed`].
    placed: Option<Fact>,
    has_stopped: bool,
}

/// On the clock that the host's controllers read.
fn now_ms() -> u64 {
    node::clock::since_boot().as_millis() as u64
}

impl EventLog {
    /// The names of those that were not heard at the last look.
    pub fn silent_neighbours(&self) -> BTreeSet<String> {
        lock(&self.silences).suspects()
    }

    /// The process's, since each plan has a supervisor of its own.
    pub fn of(bundle: &HostBundle, is_put_back: bool) -> std::io::Result<&'static Self> {
        static LOG: OnceLock<EventLog> = OnceLock::new();
        if let Some(log) = LOG.get() {
            log.note(Fact::Followed { turn: bundle.turn() });
            log.take_up(bundle);
            return Ok(log);
        }
        let ((calls, inbox), logbook) = (std::sync::mpsc::channel(), Logbook::within(&bundle.data));
        let author = Author {
            clock: Clock::new(Reading::now()),
            sequence: 0,
            compared: 0,
            page: None,
            placed: None,
            has_stopped: false,
        };
        let log = LOG.get_or_init(|| Self {
            host: bundle.host().name.clone(),
            boot: rand::random(),
            copies: Copies::new(&logbook),
            logbook,
            scribe: Scribe::new(calls),
            is_open: OnceLock::new(),
            alarms: Mutex::default(),
            author: author.into(),
            latest: Latest::new().into(),
            lookout: Mutex::default(),
            silences: Mutex::default(),
            delays: Mutex::default(),
            last_saved: Mutex::default(),
        });
        let last = log.logbook.last_of(&log.host);
        log.note(Fact::Started {
            version: deploy::upgrade::Build::running().version.clone(),
            generation: bundle.host().generation,
            is_blank: log.logbook.pages().is_empty(),
            is_put_back,
            last_ms: last.as_ref().map(|it| it.time_ms),
            follows: last.and_then(|it| it.id()),
        });
        log.take_up(bundle);
        let (inherited, room) = (bundle.inherited_logbooks(), lock(&log.latest).room());
        let work = move || {
            let pages = inherited.iter().flat_map(Logbook::read_all);
            // The next start tries again.
            let _ = log.logbook.merge_all(&pages.collect());
            let earlier = log.logbook.latest(room);
            (earlier.len() >= room).then(|| lock(&log.latest).lack_earlier());
            for it in earlier {
                if let Fact::Notice(Notice::Alarm(turn)) = &it.fact {
                    lock(&log.alarms).take(turn, false);
                }
                lock(&log.latest).add_copy(it);
            }
            let _ = log.is_open.set(());
            log.scribe.work(&inbox, &log.logbook, &log.copies)
        };
        std::thread::Builder::new().name("events".into()).spawn(work)?;
        Ok(log)
    }

    fn take_up(&self, bundle: &HostBundle) {
        lock(&self.alarms).end_watch();
        lock(&self.latest).fit(&bundle.share);
        let instances = bundle.share.members.iter().filter_map(|Member { node, job }| {
            let Job::Controller { image, .. } = job else { return None };
            let (controller, segment) = (image.controller, node.segment);
            Some(Placement { node: node.name.clone(), controller, segment })
        });
        let placed = Fact::Placed { plan: bundle.plan(), instances: instances.collect() };
        self.note(placed.clone());
        lock(&self.author).placed = Some(placed);
    }

    pub fn note(&self, fact: Fact) {
        self.note_at(u64::MAX, fact)
    }

    /// For what a client is told has been written down.
    pub fn take(&self, fact: Fact) -> Result<(), Refusal> {
        let author = &mut *lock(&self.author);
        if author.has_stopped {
            return Err(ending());
        }
        let now = self.read_clock(author);
        self.write(author, now, 0, fact);
        Ok(())
    }

    /// For what began at an earlier time, by [`now_ms`].
    fn note_at(&self, time: u64, fact: Fact) {
        let author = &mut *lock(&self.author);
        let now = self.read_clock(author);
        self.write(author, now, now_ms().saturating_sub(time), fact)
    }

    /// Gives the steady time, after it has written down any step of the wall clock.
    fn read_clock(&self, author: &mut Author) -> u64 {
        let reading = Reading::now();
        if let Some(by_ms) = author.clock.follow(reading) {
            self.write(author, reading.steady_ms, 0, Fact::Notice(Notice::ClockStepped { by_ms }));
        }
        reading.steady_ms
    }

    fn write(&self, author: &mut Author, now: u64, ago_ms: u64, fact: Fact) {
        if author.has_stopped {
            return;
        }
        let day = Page::day_of(author.clock.date_of(now));
        let open = author.page.filter(|it| it.day == day);
        let page = *author.page.insert(open.unwrap_or(Page { day, writer: rand::random() }));
        if let Some(placed) = author.placed.as_ref().filter(|_| open.is_none()).cloned() {
            self.write(author, now, 0, placed);
        }
        author.has_stopped = fact == Fact::Stopped;
        let (steady_ms, ahead_ms) = (now.saturating_sub(ago_ms), author.clock.ahead_ms());
        let stamp = Some(Stamp { boot: self.boot, sequence: author.sequence, steady_ms, ahead_ms });
        author.sequence += 1;
        let (time_ms, host) = (author.clock.date_of(steady_ms), self.host.clone());
        let observation = Observation { time_ms, host, fact, stamp };
        self.scribe.write(page, observation.line());
        lock(&self.latest).add_own(observation);
    }

    /// Nothing is written down after this.
    pub fn stop(&self) {
        lock(&self.lookout).tally.tell(u64::MAX, &mut |time, fact| self.note_at(time, fact));
        self.note(Fact::Stopped)
    }

    /// Waits until all that is noted is on disk, unless that fails.
    pub fn flush(&self) {
        self.scribe.flush()
    }

    /// For each edge of a declared alarm's saved value, and for its value when the host begins to watch it.
    pub fn alarm(&self, turn: AlarmTurn) {
        self.is_open.wait();
        if lock(&self.alarms).take(&turn, true) {
            self.note(Fact::Notice(Notice::Alarm(turn)));
        }
    }

    /// Those that are on, also by the word of an earlier plan or start.
    pub fn standing_alarms(&self) -> Vec<AlarmTurn> {
        self.is_open.wait();
        lock(&self.alarms).all().map(|it| it.0).filter(|it| it.is_on).collect()
    }

    /// From now on, reports are of new instances, whose ports are in `memory`.
    pub fn follow(&self, memory: &std::path::Path) {
        let mut lookout = lock(&self.lookout);
        let next = lookout.next(memory);
        crate::discard(std::mem::replace(&mut *lookout, next));
    }

    pub(super) fn observe(&self, host: &Host, reports: &[ControllerHealth]) {
        let (lateness, note) =
            (|| delays::around(host, |it| it.report()), |time, it| self.note_at(time, it));
        lock(&self.lookout).look(&host.bundle, now_ms(), reports, lateness, note);
    }

    fn note_delays(&self, delays: Vec<(Part, u32)>) {
        lock(&self.delays).look(now_ms(), delays, |time, fact| self.note_at(time, fact))
    }

    /// With the path's last part and the query of [`api::RECENT`].
    pub fn recent(&self, cursor: u64, most: Option<String>) -> Recent {
        let most = most.and_then(|it| it.parse().ok()).unwrap_or(usize::MAX);
        let fell_ms = lock(&self.lookout).tally.latest.map(|it| now_ms().saturating_sub(it));
        let alarms = lock(&self.alarms).all().filter(|it| it.1).map(|it| it.0).collect();
        let latest = lock(&self.latest).since(cursor, most, Reading::now().steady_ms);
        Recent { boot: self.boot, fell_ms, alarms, ..latest }
    }
}

fn ending() -> Refusal {
    (StatusCode::SERVICE_UNAVAILABLE, "this host is ending".into())
}

/// Fails if what the host has taken may end with it. Its client then tells another host.
pub async fn vouch(host: &Host) -> Result<(), Refusal> {
    copies::bequeath(host).await.then_some(()).ok_or_else(ending)
}

/// Looks at the instances, the neighbours and the clock, and writes down any time in which it could not.
pub async fn keep_observing(host: Arc<Host>) -> anyhow::Result<()> {
    let (log, mut last, directory) = (host.events, now_ms(), &host.bundle.network.directory);
    let keepers = directory.keepers.iter().filter_map(|it| Some(&directory.hosts.get(it)?.name));
    let keepers = Vec::from_iter(keepers);
    loop {
        tokio::time::sleep(PERIOD).await;
        let (now, period) = (now_ms(), PERIOD.as_millis() as u64);
        if now - last >= period + STALL_MS {
            // It stopped at some moment of its sleep.
            let from = last + period / 2;
            log.note_at(from, Fact::StoodStill { duration_ms: now - from });
            lock(&log.silences).stop_listening();
        }
        last = now;
        log.read_clock(&mut lock(&log.author));
        host.observe();
        let waits = silences::waits(&host);
        lock(&log.silences).look(now, waits, &keepers, |time, fact| log.note_at(time, fact));
        log.note_delays(delays::of_media(&host));
    }
}

pub fn routes(host: Arc<Host>) -> Router {
    type Log = State<&'static EventLog>;
    let pages = async |State(log): Log, Path(names): Path<String>| {
        let read = move || {
            let (wanted, mut all) = (
                BTreeSet::from_iter(names.split(',').filter_map(Page::parse)),
                log.scribe.unwritten(),
            );
            all.retain(|it| wanted.contains(&it.0));
            all.extend(wanted.into_iter().map(|page| (page, log.logbook.read(page))));
            net::Packed(all).bytes()
        };
        spawn_blocking(read).await.or(Err(StatusCode::GONE))
    };
    let log = host.events;
    let index = async move || {
        crate::reports::note_senders(&host);
        let read = move || {
            log.is_open.wait();
            let (unwritten, mut pages) = (log.scribe.unwritten(), log.logbook.pages());
            for (page, lines) in unwritten {
                *pages.entry(page).or_default() += lines.len() as u64;
            }
            let silent = lock(&log.silences).suspects();
            net::Packed(Index { boot: log.boot, pages, silent }).bytes()
        };
        spawn_blocking(read).await.or(Err(StatusCode::GONE))
    };
    let recent =
        async |State(log): Log, Path(cursor), RawQuery(most)| net::Packed(log.recent(cursor, most));
    Router::new()
        .route(&format!("{}/{{cursor}}", api::RECENT), get(recent))
        .route(&format!("{}/{{names}}", api::LOGBOOK), get(pages))
        .route(api::LOGBOOK, get(index))
        .route(api::CLOCK, get(async || Json(deploy::events::unix_ms())))
        .route(
            api::COPY_EVENTS,
            post(copies::take).layer(DefaultBodyLimit::max(copies::MAX_REQUEST_BYTES)),
        )
        .with_state(log)
}
