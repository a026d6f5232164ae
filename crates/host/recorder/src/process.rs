//! The recorder process. One thread samples, commits and shows on its own clock; one serves HTTP;
//! the others seal and mend. The first never waits for a client.

use crate::api::{self, Phase};
use crate::error::{At, Error, Result};
use crate::loan::Loan;
use crate::peers::{Message, Peers};
use crate::store::{self, Reach, Readiness, Store};
use crate::{Config, http, mender};
use axum::{Json, routing::get};
use cells::priority::{self, Rank};
use node::clock::now_ns;
use quorum::{Recorder, RecorderPhase, Store as _};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

/// A client that reads a stopped run holds its disks while it opens them.
const LOCK_PATIENCE: Duration = Duration::from_secs(10);
const LOCK_POLL: Duration = Duration::from_millis(2);
/// Longer than the gap between two commits of a zone that is moving.
const IDLE: Duration = Duration::from_millis(30);
/// How often it steps if its medium brings no news. The detector would take a longer time for a stall.
const LONGEST_STEP: Duration = Duration::from_millis(10);
/// Longer than the time between two notices of a change.
const ALERT: Duration = Duration::from_millis(1500);

/// Both peers served a moment before an upgrade. If one is silent now, the zone stands still until this has passed.
const THIRD_PEER_IN_AN_UPGRADE: Duration = Duration::from_millis(150);

/// Has what follows the plan of the present store, if that has seen it end.
pub(crate) const SUCCESSOR: &str = "successor";

/// For the host of the recorder with this directory, whether or not that runs.
pub fn successor(disk: &Path) -> Option<Vec<u8>> {
    std::fs::read(disk.join(SUCCESSOR)).ok()
}

/// Runs until the process is killed or its disk fails. There is nothing to tidy at the end.
///
/// If it `is_ahead`, it was started when its disk was [made](crate::create), before the plan began.
pub fn run(config: Config, is_ahead: bool) -> Result<()> {
    let layout = &config.image.layout;
    let mut port =
        port::Sealed::new(cells::NodeSide::open(&config.port, layout)?, layout, config.run);
    let mut store = open_when_free(&config)?;
    store.forget_lone_ends();
    store.reader().hear_prune(config.pruned);
    let mut tuning = config.tuning;
    if store::take_handed(&config.port) {
        tuning.third_peer = THIRD_PEER_IN_AN_UPGRADE;
    }
    let core = Recorder::new(&config.image.wiring, tuning, rand::random(), &mut store)?;
    let segment_of = |node| config.segments.get(&node).copied().unwrap_or(u32::MAX);
    let core = config.image.among(core, segment_of);
    let mut core = core
        .on(config.machine())
        .auditing(config.image.audit(), crate::unix_ms())
        .expecting(&config.committed)
        .with_helper();
    if store.follow_footprint(&config.port)? {
        core = core.continuing();
    }
    let is_founder = is_ahead && store.is_furnished();
    let reader = store.reader().clone();

    let runtime = net::runtime().map_err(Error::Thread)?;
    let peers = Peers::new(&config, runtime.handle().clone())?;
    let helper = peers.helper()?;
    let mender = mender::spawn(&config, reader.clone(), runtime.handle().clone())?;
    let hosts = config.zones.values().flatten().map(|seat| seat.host).collect();
    let (standing, shown) = tokio::sync::watch::channel(core.standing());
    let show = get(async move || Json(*shown.borrow()));
    let (ledgers, wishes) = crate::ledgers::routes(&config.image, peers.notice());
    let routes = http::routes(reader.clone(), hosts)
        .route(api::STANDING, show.clone())
        .route(&format!("{}{}", api::FOR_HOSTS, api::STANDING), show)
        .merge(ledgers)
        .merge(peers.routes())
        .merge(mender::routes(reader.clone()));
    let server = net::Server::bind(&config.network, config.listen)?;
    let serve = move || runtime.block_on(server.serve(routes));
    std::thread::Builder::new().name("http".into()).spawn(serve).map_err(Error::Thread)?;

    if is_founder {
        // It may have been too late for the old plan's last volumes, which the mender fetches.
        while !store.is_complete()? && !mender.is_finished() {
            port.cells().beat();
            store.tend()?;
            std::thread::sleep(LOCK_POLL);
        }
        if store.is_complete()? {
            core = core.founding();
        }
    }

    let mut uptime = Uptime::new();
    let logs = vec![Reach::default(); config.image.logs.len()];
    let mut readiness =
        Readiness { phase: Phase::Starting { why: String::new() }, era: None, why: None, logs };
    let (mut proposers, mut has_ended, mut written_off) = (Vec::new(), false, core.written_off());
    let (mut rank, mut loan) = (None, Loan::new()?);
    let mut rank_as = |new| (rank.replace(new) != Some(new)).then(|| priority::raise(new));
    let (mut woken_by, mut alert_until) = (None, Instant::now());
    loop {
        let (began, began_ns) = (Instant::now(), now_ns());
        rank_as(if core.era().is_some() { Rank::Service } else { Rank::Bulk });
        loan.review(store.is_filling_up(), peers.is_request_waiting());
        let mut questions = Vec::new();
        for message in woken_by.take().into_iter().chain(peers.inbox.try_iter()) {
            if let Message::Request(request, _) = &message {
                store.reader().hear_clock(request);
            }
            match message {
                Message::Reply(reply) => core.receive(reply),
                Message::Paused(peer) => core.note_life(peer),
                Message::Arriving(peer) => core.note_arrival(peer),
                Message::Request(request, asker) => questions.push((request, asker)),
                Message::Done(done) => core.finish(done),
                Message::Notice => alert_until = began + ALERT,
                Message::Proposal(ending, eras, asker) => {
                    core.propose(ending.clone(), eras);
                    proposers.push((ending, asker));
                }
            }
        }
        let load = node::medium::Load(port.cells().load());
        core.mark_strained(load.is_strained());
        core.set_awaited(began < alert_until || core.is_proposing() || reader.is_followed());
        port.cells().beat();
        port.cells().begin_batch();
        let requests = core.step_with_clock(&mut port, &mut store, uptime.read(), |it| {
            Some(it.reader().clock())
        })?;
        port.cells().end_batch();
        if core.is_faulty() {
            return Err(Error::Faulty("its promises or receipts have changed in memory".into()));
        }
        port.check_next();
        store.set_current(core.is_current())?;
        standing.send_replace(core.standing());
        if std::mem::replace(&mut written_off, core.written_off()) != written_off
            && let Some(seat) = written_off
        {
            let zone = config.image.zone;
            store::say(format!("zone {zone} has written off its silent recorder in seat {seat}"));
        }
        requests.into_iter().for_each(|request| peers.send(request, core.era().is_some()));
        if readiness.era != core.era() {
            let why = core.reason().map(|it| (it.by.zone, config.describe(it)));
            if let Some((era, (_, why))) = core.era().zip(why.as_ref()) {
                store::say(format!("era {} has opened: {why}", era.counter));
            }
            readiness.why = why.filter(|it| it.0 == config.image.zone).map(|it| it.1);
        }
        if update(&mut readiness, &core, &config) {
            store.announce(readiness.clone());
        }
        for (ending, asker) in proposers.extract_if(.., |_| !core.is_proposing()) {
            let _ =
                asker.send((core.ending() == Some(&ending)).then_some(()).ok_or(core.setback()));
        }
        if let Some(ending) = core.ending().filter(|_| !has_ended) {
            let path = config.data_dir.join(SUCCESSOR);
            has_ended =
                net::files::write_private(&path, &ending.successor).at(&path).map(|()| true)?;
        }
        // After the step, so that a peer's catch-up holds up no receipt.
        for (request, asker) in questions.into_iter().filter(|(_, asker)| !asker.is_closed()) {
            if let Some(reply) = core.answer(&mut store, &request)? {
                let _ = asker.send(reply);
            }
        }
        while let Some(job) = core.next_job() {
            helper.send(job).expect("a panic ends the process");
        }
        let serves = core.era().is_some();
        for (logs, asker) in wishes.try_iter().filter(|_| serves) {
            rank_as(Rank::Bulk);
            let ends =
                logs.into_iter().map(|(log, most)| core.committed_replay(&mut store, log, most));
            let _ = asker.send(ends.collect::<Result<_>>()?);
            // Only a change asks, shortly before it proposes the ending.
            core.summarize(&mut store)?;
        }
        // Its clients are still served from the store that it has given up.
        if !Arc::ptr_eq(&reader, store.reader()) {
            return Err(Error::SetAside);
        }
        if mender.is_finished() {
            return Err(mender.join().expect("a panic ends the process"));
        }
        store.tend()?;
        store.close_journal(IDLE)?;
        // The streams stand still through a change and an era's rounds, so no message of those waits for the timer.
        if core.era().is_none() || core.is_proposing() || began < alert_until {
            let rest = config.clock.period.saturating_sub(began.elapsed());
            woken_by = core.guard(|| peers.inbox.recv_timeout(rest).ok());
        } else {
            let steps = 1 + load.dropped_by_services();
            let [from_ns, until_ns] = [1, 2].map(|periods| {
                began_ns + steps * LONGEST_STEP.min(periods * config.clock.period).as_nanos() as u64
            });
            core.guard(|| port.cells().await_news(from_ns, until_ns));
        }
    }
}

/// A steady clock that also counts any leap of the calendar. That may be the only sign that the machine
/// was suspended, or has been put back with its memory.
struct Uptime {
    total: Duration,
    last: (Instant, SystemTime),
}

impl Uptime {
    fn new() -> Self {
        Self { total: Duration::ZERO, last: (Instant::now(), SystemTime::now()) }
    }

    fn read(&mut self) -> Duration {
        let (steady, date) = std::mem::replace(&mut self.last, (Instant::now(), SystemTime::now()));
        let leap = self.last.1.duration_since(date).ok().filter(|&it| it >= quorum::ABSENCE);
        self.total += leap.unwrap_or(self.last.0 - steady);
        self.total
    }
}

fn open_when_free(config: &Config) -> Result<Store> {
    let (settings, start) = (config.settings(), Instant::now());
    loop {
        match Store::open(&settings) {
            Err(Error::InUse(disk)) if start.elapsed() < LOCK_PATIENCE => {
                crate::wake_holder(&disk);
                std::thread::sleep(LOCK_POLL)
            }
            opened => return opened,
        }
    }
}

/// Returns whether anything has changed.
fn update(readiness: &mut Readiness, core: &Recorder, config: &Config) -> bool {
    let phase = match core.phase() {
        RecorderPhase::Serving => Phase::Serving,
        other => Phase::Starting { why: other.describe(|zone| config.name_zone(zone)) },
    };
    let mut changed = (&readiness.phase, readiness.era) != (&phase, core.era());
    (readiness.phase, readiness.era) = (phase, core.era());
    let all = 0..if changed { readiness.logs.len() } else { 0 };
    for log in all.chain(core.changed_logs()) {
        let reach = Reach { settled: core.servable(log).unwrap_or(0), vouches: core.vouches(log) };
        changed |= std::mem::replace(&mut readiness.logs[log], reach) != reach;
    }
    changed
}
