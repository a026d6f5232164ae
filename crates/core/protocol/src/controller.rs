//! One controller: at each trigger it samples, fires what can fire, and shows. It never waits.
//!
//! A boot knows nothing. It writes no cell for another controller until the recorders
//! have given it back its log, and once running it allocates nothing.
//!
//! # The order of a trigger
//!
//! [`Controller::trigger`] is the only caller of these steps, and takes them in this order. Steps 3
//! to 8 and 10 are skipped until the log is back.
//!
//! | | Step | Why here |
//! |---|---|---|
//! | 1 | Sample the other instance's challenge, and the drivers' scans. | The clock is read after it, so no scan is from the future. A standby takes scans too, since step 2 may start it. |
//! | 2 | Sample the recorders' receipts, start or drop the engine, and count the inputs that have no good reading. | The commit index and the log's room are then fixed for the whole trigger. |
//! | 3 | Sample the feeder's offers and the other instance's reports, log the trains that are counted, and sample the neighbours' rows and acknowledgements. | Leases and windows are judged on the newest samples. |
//! | 4 | Time the commit, and earn a token for this trigger and for each that was slept through. | Once only, since these count triggers, and before anything is appended. |
//! | 5 | Latch and fire until nothing can, and log inputs and outputs. | A replay samples again between rounds. |
//! | 6 | Note a committed snapshot, then work out the acknowledgements. | The acknowledgements release what that snapshot covers. A neighbour's standby that has invited it is shown all since then. |
//! | 7 | Show the feeder what is needed next, and log the commands that are refused. | That depends on what was latched. A starting controller shows its challenge alone. |
//! | 8 | Log the exported rows, close the entry, go on with a snapshot, and show rows and acknowledgements. | A snapshot follows every record that it covers, and the [gate](crate::gate) names the end of the log. A controller that has met a sign of two histories then asks for an audit, and drops the engine. |
//! | 9 | Show the other instance its reports, the drivers its role, the recorders its entries and note, and observers its health. | Nothing more is appended. The note says which lamps the drivers have written, and what a [probe](crate::probe) has found. |
//! | 10 | Show the drivers the outputs. | They are in the other port. No cell of either leaves before the trigger has ended. |
//!
//! # An idle standby
//!
//! A standby is *idle* once a whole trigger has brought no news from the recorders, and no reason to probe or invite. Another
//! such trigger would change nothing. So until a recorder's cell changes, it only follows its drivers and reports its health.
//! Every lease and every count is still looked at in each trigger, and it writes the same cells as if it took all steps.

use crate::absence::Absence;
use crate::age::{Bridge, Dial};
use crate::appender::Appender;
use crate::engine::{Engine, RowLog};
use crate::entry::Leap;
use crate::field::FieldImage;
use crate::health::{
    self, Failing, HEALTH_INTERVAL, Health, Item, Lapses, OtherInstance, Speedometer, Summary,
};
use crate::homing::Homing;
use crate::image::ControllerImage;
use crate::inviter::Inviter;
use crate::link::ages::LinkAges;
use crate::link::{Receivers, Senders};
use crate::probe::Probe;
use crate::process_io::ProcessIo;
use crate::program_parts::ProgramPart;
use crate::ring::Tick;
use crate::routes::{Routed, Routes};
use crate::snapshots::{self, Snapshots};
use alloc::boxed::Box;
use alloc::vec;
use core::time::Duration;
use machine::program::Source;
use port::Port;
use port::cache::warm;
use quorum::{Claim, Event, Instance, Note, Timing, Unheard, Writer, WriterPhase};

/// Bounds one trigger's work while a long replay is under way.
const MAX_REFILLS: usize = 64;
/// With so many instructions, a replay in two channels on a slow machine takes about a trigger.
const SLOW_REPLAY: usize = 10_000;

#[derive(Clone, Debug)]
pub struct Controller {
    image: Box<ControllerImage>,
    nonce: u64,
    tick_limit: Option<u64>,
    barred: Box<crate::Barred>,
    log: Appender,
    io: ProcessIo,
    /// Whether its machine has computed wrongly.
    is_faulty: bool,
    homing: Homing,
    absence: Absence,
    lapses: Lapses,
    /// Only with a standby.
    probe: Option<Probe>,
    is_idle: bool,
    running: Option<Box<(Running, Routes)>>,
    /// For each buffer, the last tick at which it has met a sign of two histories.
    forks: Box<[Option<Tick>]>,
    /// It outlasts the engine, which a dispute may end.
    has_dispute: bool,
    inviter: Inviter,
    /// The last era in which it has stood by and shown reports.
    reported_in: Option<[u8; 8]>,
    summary: Summary,
}

/// What a controller has once its log is back.
#[derive(Clone, Debug)]
struct Running {
    engine: Engine,
    snapshots: Snapshots,
    /// Only with a standby.
    rows: Option<RowLog>,
    receivers: Receivers,
    senders: Senders,
    speedometer: Speedometer,
    ages: LinkAges,
}

/// What a boot is told of the boots before it, by their host.
#[derive(Clone, Copy, Debug)]
pub struct Witnessed {
    /// No log that falls short of it is taken up.
    pub committed: Claim,
    /// The count goes on from theirs.
    substitutes: u64,
}

impl Witnessed {
    /// From the host's note, and the last boot's report if the port has outlived that boot.
    pub fn new(noted: Claim, last: Option<Health>) -> Self {
        let Summary { committed, substitutes, .. } = last.unwrap_or_default().summary;
        Self { committed: noted.raised(committed), substitutes }
    }
}

impl Running {
    #[inline]
    fn sample(&mut self, port: &mut impl Port, clock: impl Fn() -> Duration) -> bool {
        let rows_left = self.receivers.sample(&mut self.engine, &mut self.ages, port, &clock);
        if self.ages.has_thawed {
            self.thaw(clock());
        }
        rows_left
    }

    /// Its clock has stood still at some time before `now`, so no age that it holds is true.
    #[cold]
    fn thaw(&mut self, now: Duration) {
        self.ages.forget();
        self.engine.forget_ages(now);
    }

    #[inline]
    fn exchange(
        &mut self,
        log: &mut Appender,
        port: &mut Routed<impl Port>,
        (count, now): (u64, Duration),
        clock: impl Fn() -> Duration,
    ) {
        self.ages.begin_trigger(now);
        self.engine.slips = log.ages.slips();
        let mut rows_left = self.sample(port, &clock);
        self.engine.begin_trigger(log, count, now);
        // In a replay, a cell holds more rows than a mirror does.
        for _ in 0..MAX_REFILLS {
            if !self.engine.advance(log) || !rows_left {
                break;
            }
            rows_left = self.sample(port, &clock);
        }
        self.snapshots.note_commit(&mut self.engine, log);
        for guest in port.guests() {
            self.receivers.hear_guest(guest, (&mut self.ages, &mut log.ages), &clock);
        }
        self.ages.follow(&mut log.ages);
        self.senders.acknowledge(&mut self.engine);
        log.call_roll(clock);
    }

    #[inline]
    fn finish(&mut self, log: &mut Appender, port: &mut Routed<impl Port>) {
        if let Some(rows) = &mut self.rows {
            rows.append(&self.engine, log);
        }
        log.flush();
        if self.snapshots.step(&mut self.engine, log)
            && let Some(rows) = &mut self.rows
        {
            rows.date_snapshot(&self.engine, log);
        }
        log.tips.note(&log.writer);
        self.senders.show(&self.engine, log, &mut self.ages, port);
        for guest in port.guests() {
            self.receivers.stand_in(guest, (&mut self.engine, &mut self.ages), |engine, ages| {
                self.senders.show_guest(guest, engine, log, ages, port.unrouted())
            });
        }
    }
}

impl Controller {
    /// `nonce` is random, so that no two boots share one. Nothing fires at or past `tick_limit`.
    pub fn new(
        image: &ControllerImage,
        nonce: u64,
        tick_limit: Option<u64>,
        Witnessed { committed, substitutes }: Witnessed,
    ) -> Self {
        let mut log =
            Appender::new(Writer::new(&image.log.writer, nonce, committed), Dial::new(nonce));
        (log.substitutes, log.dates_inputs) = (substitutes, image.instance().is_some());
        let instructions = image.program.buffers.iter().map(|it| match &it.source {
            Source::Stage(stage) => stage.code.len() + stage.reads.len(),
            _ => 0,
        });
        if instructions.sum::<usize>() >= SLOW_REPLAY {
            log.writer.allow_for_slow_replays();
        }
        let summary = Summary { is_paired: image.instance().is_some(), ..Summary::default() };
        let io = ProcessIo::new(image, nonce);
        let forks = vec![None; image.program.buffers.len()].into();
        Self {
            image: Box::new(image.clone()),
            nonce,
            tick_limit,
            barred: Box::default(),
            log,
            io,
            is_faulty: false,
            homing: Homing::default(),
            absence: Absence::default(),
            lapses: Lapses::default(),
            probe: Probe::new(image, nonce),
            is_idle: false,
            running: None,
            inviter: Inviter::new(&image.routes, nonce),
            reported_in: None,
            forks,
            has_dispute: false,
            summary,
        }
    }

    /// Whether it is an [idle standby](self#an-idle-standby), whose next trigger will probably do little.
    #[inline]
    pub fn is_idle(&self) -> bool {
        self.is_idle
    }

    /// Asks the processor's cache for what the next trigger uses, apart from the controller itself.
    #[inline]
    pub fn warm(&self) {
        self.io.warm();
        if let Some(boxed) = &self.running {
            let (running, routes) = &**boxed;
            warm(core::slice::from_ref(&**boxed));
            warm(core::slice::from_ref(&*self.image));
            self.io.warm_outputs();
            self.log.warm();
            warm(&self.image.feed);
            routes.warm();
            running.receivers.warm();
            running.engine.warm();
            running.senders.warm();
            running.ages.warm();
        }
    }

    /// Before the first trigger, for a plan that takes over from another.
    pub fn begin_at(&mut self, start: &crate::Start) {
        self.image.start = start.filling(&mut self.image.program);
    }

    /// The number that its plan gives it.
    pub fn number(&self) -> u32 {
        self.image.controller
    }

    /// Before the first trigger. Without it, the feeder supplies every input and none has a safe value.
    pub fn connect(&mut self, field: FieldImage) {
        self.io.connect(&self.image, field);
    }

    /// Its end of the log, for observers.
    pub fn writer(&self) -> &Writer {
        &self.log.writer
    }

    /// The tick of its furthest sensor or stage, once its log is back.
    pub fn tick(&self) -> Option<u64> {
        self.running.as_ref()?.0.engine.furthest_tick()
    }

    /// Whether the processor has been found to compute wrongly. Nothing written since that trigger began may leave.
    pub fn has_dispute(&self) -> bool {
        self.has_dispute
    }

    /// A hash of one part of what it has loaded. It is the same in two channels that are in step.
    pub fn digest(&self, part: ProgramPart) -> u64 {
        let engine = self.running.as_deref().map(|(running, _)| &running.engine);
        part.digest(&self.image, self.io.field(), engine)
    }

    /// Fires nothing at or past `tick` until the next call.
    pub fn hold(&mut self, tick: Option<u64>) {
        self.summary.hold = tick;
        let limit = self.limit();
        self.running
            .as_deref_mut()
            .into_iter()
            .for_each(|(running, _)| running.engine.end_at(limit));
    }

    /// Fires nothing within these ticks until the next call.
    pub fn bar(&mut self, ticks: &crate::Barred) {
        *self.barred = *ticks;
        self.running.as_deref_mut().into_iter().for_each(|(running, _)| running.engine.bar(ticks));
    }

    fn limit(&self) -> Option<u64> {
        self.tick_limit.into_iter().chain(self.summary.hold).min()
    }

    /// While its machine is marked as faulty, it leads only if the other instance cannot.
    pub fn mark_faulty(&mut self, is_faulty: bool) {
        self.is_idle &= self.is_faulty == is_faulty;
        self.is_faulty = is_faulty;
    }

    /// While an operator or its host's strain keeps a home away, it does not [ask for the lead](crate::homing).
    pub fn keep_away(&mut self, is_kept_away: bool) {
        self.summary.is_kept_away = is_kept_away;
    }

    /// Has an instance that leads ask for the other to be elected. It runs on until that is.
    pub fn resign(&mut self) {
        self.log.writer.resign();
    }

    /// `field` is the port that the drivers share. `count` is how many triggers the node's timer has
    /// had, those that it slept through included. `clock` is the node's own, which runs through
    /// pauses and is compared with no other.
    ///
    /// # Panics
    /// If the log was not written by this image.
    pub fn trigger(
        &mut self,
        port: &mut impl Port,
        mut field: Option<&mut impl Port>,
        count: u64,
        clock: impl Fn() -> Duration,
    ) {
        if let Some(field) = &mut field {
            self.io.inputs().sample(port, *field, &clock);
        }
        let now = clock();
        if let Some(stall) = self.lapses.observe(now).filter(|_| self.running.is_some()) {
            self.summary.stood_still_ms = Some(stall);
        }
        let has_news = self.running.is_some() || self.log.writer.has_news(port);
        let is_idle = self.is_idle && !has_news;
        if is_idle {
            self.log.ages.hear_nothing(now);
            self.summary.log_silence = self.summary.log_silence.saturating_add(1);
        } else {
            self.sample_log(port, now, &clock);
            self.follow_era(port);
        }
        self.io.inputs().judge_drivers(&self.log.writer, now);
        if self.running.is_some() {
            self.lead(port, (count, now), &clock);
        } else if is_idle || self.log.writer.is_idle() && !self.io.probes {
            self.io.stand_by(&self.image.feed, port);
        } else {
            self.io.show(&self.image.feed, port, None, now);
        }
        if let Some(field) = &mut field {
            self.io.inputs().show(port, *field, self.running.is_some(), now);
            self.io.show_role(*field, &self.log.writer, now);
        }
        let note = self.log.writer.note();
        if self.summary.is_paired {
            let unheard =
                if is_idle { Unheard::default() } else { self.call_neighbours(port, now, &clock) };
            self.compare_instances(unheard, now);
            self.stay_away();
        }
        if !is_idle || self.log.writer.note() != note {
            self.log.writer.show(port);
        }
        let is_quiet = !has_news && !self.io.probes && !self.homing.probes();
        self.is_idle = is_quiet && (is_idle || self.log.writer.is_at_rest());
        if self.summary.triggers.is_multiple_of(HEALTH_INTERVAL) {
            self.report(port, now);
        }
        self.summary.triggers += 1;
        if let Some((field, running)) = field.zip(self.running.as_mut()) {
            self.io.show_field(field, &mut running.0.engine, &self.log);
        }
    }

    /// Steps 3 to 8.
    #[inline(never)]
    fn lead(
        &mut self,
        port: &mut impl Port,
        (count, now): (u64, Duration),
        clock: impl Fn() -> Duration,
    ) {
        let Some((running, routes)) = self.running.as_deref_mut() else { return };
        let feed = &self.image.feed;
        self.io.sample(feed, port, &mut running.engine, now);
        self.log.count_room();
        self.io.inputs().offer(port, &mut running.engine, &mut self.log, now);
        running.exchange(
            &mut self.log,
            &mut routes.follow(&self.image.routes, port),
            (count, now),
            &clock,
        );
        self.io.show(feed, port, Some((&mut running.engine, &mut self.log)), now);
        running.finish(&mut self.log, &mut routes.route_cells(&self.image.routes, port));
        self.has_dispute |= running.engine.has_dispute();
        // An audit has passed since a fork that it meets again, so that is a node's fault.
        if let Some((buffer, tick)) = running.engine.take_fork()
            && self.forks[buffer] < Some(tick)
        {
            self.forks[buffer] = Some(tick);
            self.log.writer.doubt();
            self.running = None;
        }
    }

    /// Probes or invites them, if there is a reason to.
    #[inline(never)]
    fn call_neighbours(
        &mut self,
        port: &mut impl Port,
        now: Duration,
        clock: impl Fn() -> Duration,
    ) -> Unheard {
        let unheard = self.probe(port, now);
        self.inviter.step((&self.image.routes, port), &mut self.log, (now, clock), self.io.probes);
        unheard
    }

    #[inline(never)]
    fn sample_log(&mut self, port: &mut impl Port, now: Duration, clock: impl Fn() -> Duration) {
        let committed = self.log.committed();
        let others = self.summary.is_paired.then(|| self.log.writer.other_note()).flatten();
        self.log.writer.set_clock(Bridge::reading(now));
        let event = self.log.writer.sample(port);
        let leap = self.log.ages.hear(self.log.writer.clocks(), now, &clock);
        if let Some(Leap::Freeze(length)) = leap {
            self.io.inputs().thaw(length, clock());
        }
        if leap.is_some() {
            self.inviter.forget_clocks();
        }
        match event {
            Some(Event::Started) => {
                port.enter_era(self.log.writer.era());
                let mut routes = Routes::start(&self.image.routes, self.log.writer.epoch(), port);
                let mut running = self.recover(now);
                self.io.start(&mut running.engine, &self.log.writer, now);
                if self.log.writer.has_taken_over() {
                    routes.answer_standing_invitations();
                    self.summary.took_over_ms = Some(now.as_millis() as u64);
                }
                self.running = Some(Box::new((running, routes)));
            }
            Some(Event::Superseded) => {
                let lacks_more = others.is_some_and(|it| it.lacks < self.io.note().lacks);
                let went_home = others.is_some_and(|it| it.timing == Timing::Ready);
                let reason = if went_home { Failing::WentHome } else { Failing::HandedOver };
                let failing = self.log.writer.has_resigned().then_some(reason);
                (self.running, self.summary.failing) =
                    (None, failing.or(self.lapses.failing(now, lacks_more)));
            }
            None => {}
        }
        let is_writer = self.log.writer.phase() == WriterPhase::Running;
        assert_eq!(self.running.is_some(), is_writer, "only the log's writer has an engine");
        let (lengths, next) = (self.log.writer.receipt_lengths(), self.log.next_index());
        if is_writer {
            self.log.ages.time_receipts(lengths, next);
        }
        if self.log.ages.note_receipts(lengths) || leap.is_some() {
            self.running.as_deref_mut().into_iter().for_each(|(running, _)| running.thaw(clock()));
        }
        let settled = self.running.is_some() && self.log.committed() == self.log.next_index();
        let answered = settled || self.log.committed() > committed;
        self.summary.log_silence =
            if answered { 0 } else { self.summary.log_silence.saturating_add(1) };
    }

    /// Notes how well this instance would lead, and resigns if it is a standby whose home is ready.
    #[inline]
    fn compare_instances(&mut self, unheard: Unheard, now: Duration) {
        let (writer, note) = (&mut self.log.writer, self.io.note());
        let (stands_by, others) = (writer.stands_by(), writer.other_note());
        let is_home = self.image.instance() == Some(Instance::Home);
        if self.lapses.has_just_ended(now) {
            self.homing.rest_again();
        }
        self.homing.observe(stands_by, || {
            let lacks_no_more = others.is_some_and(|it| note.lacks <= it.lacks);
            is_home && lacks_no_more && !self.is_faulty && !self.summary.is_kept_away
        });
        let timing = match self.homing.has_turn(self.image.controller) && unheard.count() == Some(0)
        {
            true => Timing::Ready,
            false if self.is_faulty => Timing::Faulty,
            false if self.summary.is_kept_away => Timing::Away,
            false => Timing::Unsaid,
        };
        writer.set_note(Note { timing, unheard, ..note });
        let home_asks = others.is_some_and(|it| it.timing == Timing::Ready);
        if self.running.is_some()
            && self.summary.hold.is_none()
            && self
                .homing
                .gives_way(home_asks, writer.has_resigned(), |gap| self.io.would_fall(now, gap))
        {
            writer.resign();
        }
    }

    /// Has a home that is kept away resign after a new era has made it the leader, unless its standby is less fit.
    #[inline]
    fn stay_away(&mut self) {
        if !self.summary.is_kept_away {
            return self.absence = Absence::default();
        }
        let (writer, lacks) = (&mut self.log.writer, self.io.note().lacks);
        let leads_in = self.running.is_some().then(|| writer.era());
        if self.absence.is_due(writer.stands_by_in(), leads_in)
            && self.summary.hold.is_none()
            && writer
                .other_note()
                .is_some_and(|it| it.lacks <= lacks && it.timing != Timing::Faulty)
        {
            writer.resign();
        }
    }

    /// Cells between controllers count only within an era, so an instance that stands by follows the leader's.
    #[inline]
    fn follow_era(&mut self, port: &mut impl Port) {
        if self.io.inputs().has_reports()
            && let Some(era) = self.log.writer.stands_by_in()
            && self.reported_in.replace(era) != Some(era)
        {
            port.enter_era(era);
            self.io.inputs().reseal();
        }
    }

    /// For a leader that has stood still for a round, and for a standby that might do better.
    #[inline]
    fn probe(&mut self, port: &mut impl Port, now: Duration) -> Unheard {
        let Some(probe) = &mut self.probe else { return Unheard::default() };
        let (writer, io, image) = (&self.log.writer, &mut self.io, &self.image);
        let (counter, is_wanted) =
            if let Some((Running { engine, .. }, _)) = self.running.as_deref() {
                (Some(writer.epoch().counter), io.is_unfed() || engine.longest_idle() >= io.round())
            } else if let Some(era) = writer.stands_by_in() {
                let is_sounder = |it: Note| it.timing == Timing::Faulty && !self.is_faulty;
                let is_asked =
                    writer.other_notes().any(|it| it.unheard.count().is_some() || is_sounder(it));
                let is_wanted = is_asked || self.homing.probes();
                if is_wanted {
                    port.enter_era(era);
                }
                (None, is_wanted)
            } else {
                probe.forget();
                (None, false)
            };
        if is_wanted {
            let round = (io.round(), now);
            let is_fed = |port: &mut _, since| io.is_fed(&image.feed, port, since);
            probe.step((&image.routes, port), counter, round, is_fed);
        } else {
            probe.stop((&image.routes, port), counter);
        }
        io.probes = is_wanted;
        self.running
            .as_deref_mut()
            .into_iter()
            .for_each(|(_, routes)| routes.resamples = is_wanted);
        probe.unheard()
    }

    #[cold]
    fn recover(&mut self, now: Duration) -> Running {
        let image = &self.image;
        let mut engine = Engine::new(image.controller, &image.program, self.limit());
        engine.bar(&self.barred);
        engine.start_at(&image.start);
        let entries = self.log.writer.replay().map(|(_, entry)| entry.payload);
        let bridge = Bridge::new(&self.log.writer, now);
        snapshots::recover(&mut engine, entries, bridge)
            .expect("the log belongs to this controller's program");
        engine.inherit(self.log.writer.silence());
        engine.keep_recent(self.io.linked());
        self.log.resume();
        self.log.ages.note_round_trips(bridge.asked());
        match self.inviter.dial() {
            Some(_) => self.log.ages.note_start(bridge.asked()),
            None => self.log.ages.begin_watch(self.log.writer.have_called()),
        }
        let dial = self.inviter.dial().unwrap_or(Dial::new(self.nonce));
        let mut ages = LinkAges::new(&image.links, &image.program, dial);
        let receivers = Receivers::new(&image.links.incoming, &engine);
        for guest in image.routes.neighbours.iter().zip(self.inviter.guests()) {
            receivers.keep_guest(guest, &mut ages, &mut self.log.ages);
        }
        Running {
            rows: image.instance().map(|_| RowLog::new(&image.program, &engine)),
            snapshots: Snapshots::new(image, &mut engine, self.nonce),
            senders: Senders::new(&image.links.outgoing, &engine),
            engine,
            receivers,
            speedometer: Speedometer::new(&image.program),
            ages,
        }
    }

    fn other_instance(&self) -> Option<OtherInstance> {
        let (_, routes) = self.running.as_deref().filter(|_| self.summary.is_paired)?;
        let notes = || self.log.writer.other_notes();
        Some(OtherInstance {
            is_away: notes().any(|it| it.timing == Timing::Away),
            lacks_more: notes().any(|it| it.lacks > self.summary.lacks),
            is_faulty: !self.is_faulty && notes().any(|it| it.timing == Timing::Faulty),
            moved: routes.moved_set(&self.image.routes),
        })
    }

    #[inline(never)]
    fn report(&mut self, port: &mut impl Port, now: Duration) {
        self.summary.at_ms = Some(now.as_millis() as u64);
        self.summary.committed = self.log.writer.claim();
        self.summary.running = self.running.is_some();
        self.summary.latest = self.log.writer.latest();
        self.summary.stands_by = self.log.writer.stands_by();
        self.summary.lacks = self.io.note().lacks;
        if self.summary.is_paired {
            (self.summary.lacked, self.summary.undriven) = (self.io.lacked(), self.io.undriven());
        }
        self.summary.substitutes = self.log.substitutes;
        self.summary.falls = self.io.falls();
        let other = self.other_instance().map(Item::Other);
        let engine = self.running.as_deref_mut().map(|(Running { engine, speedometer, .. }, _)| {
            let speeds = speedometer.read(now, self.summary.triggers, engine.rings());
            engine.health(&mut self.log).chain(speeds)
        });
        let items = [Item::Summary(self.summary)]
            .into_iter()
            .chain(other)
            .chain(engine.into_iter().flatten());
        health::show(port, self.image.health.clone(), items);
    }
}
