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
//! such trigger would change nothing. So until a recorder's cell changes, it only follows its drivers and reports its health,
//! and looks at its log only when a driver has come, gone or changed. Every lease and every count is still looked at in each
//! trigger, and it writes the same cells as if it took all steps.

mod instances;
mod log;
mod report;

use crate::absence::Absence;
use crate::age::Dial;
use crate::appender::Appender;
use crate::field::FieldImage;
use crate::health::{HEALTH_INTERVAL, Health, Lapses, Summary};
use crate::homing::Homing;
use crate::image::ControllerImage;
use crate::inviter::Inviter;
use crate::probe::Probe;
use crate::process_io::ProcessIo;
use crate::program_parts::ProgramPart;
use crate::ring::Tick;
use crate::routes::Routes;
use crate::running::Running;
use alloc::boxed::Box;
use alloc::vec;
use core::slice::from_ref;
use core::time::Duration;
use machine::program::Source;
use port::Port;
use port::cache::warm;
use quorum::{Claim, Instance, SEATS, Unheard, Writer};

/// With so many instructions, a replay in two channels on a slow machine takes about a trigger.
const SLOW_REPLAY: usize = 10_000;

#[derive(Clone, Debug)]
pub struct Controller {
    image: Box<ControllerImage>,
    nonce: u64,
    tick_limit: Option<u64>,
    barred: Box<crate::Barred>,
    log: Box<Appender>,
    /// The cells of the recorders' statuses.
    statuses: [usize; SEATS],
    is_home: bool,
    io: ProcessIo,
    /// Whether its machine has computed wrongly.
    is_faulty: bool,
    is_strained: bool,
    homing: Homing,
    absence: Absence,
    lapses: Lapses,
    /// Only with a standby.
    probe: Option<Box<Probe>>,
    /// Whether a leader may have a reason to probe, by its start or its last report.
    may_probe: bool,
    is_idle: bool,
    /// The last trigger that it has spent idle, until its log has been told of that.
    idled_at: Option<Duration>,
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
            log: Box::new(log),
            statuses: image.log.writer.links.each_ref().map(|link| link.status),
            is_home: image.instance() == Some(Instance::Home),
            io,
            is_faulty: false,
            is_strained: false,
            homing: Homing::default(),
            absence: Absence::default(),
            lapses: Lapses::default(),
            probe: Probe::new(image, nonce).map(Box::new),
            may_probe: false,
            is_idle: false,
            idled_at: None,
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
            warm(from_ref(&*self.log));
            warm(from_ref(&**boxed));
            warm(from_ref(&self.image.routes));
            self.io.warm_outputs();
            self.log.warm();
            routes.warm();
            running.warm();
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

    /// How many buffers it has, once its log is back.
    pub fn buffers(&self) -> Option<usize> {
        self.running.as_ref().map(|_| self.image.program.buffers.len())
    }

    /// The next tick of one of those.
    pub fn head(&self, buffer: usize) -> i64 {
        self.running.as_ref().map_or(0, |it| it.0.engine.rings()[buffer].head())
    }

    pub fn stamps(&self, buffer: usize, tick: i64) -> crate::age::Stamps {
        let unknown = crate::age::Stamps::UNKNOWN;
        self.running.as_ref().map_or(unknown, |it| it.0.engine.rings().stamps(buffer, tick))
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

    /// While its host is strained it may drop triggers, so its [note](quorum::Note) says that.
    #[inline]
    pub fn mark_strained(&mut self, is_strained: bool) {
        self.is_idle &= self.is_strained == is_strained;
        self.is_strained = is_strained;
    }

    /// While an operator or its host's strain keeps a home away, it does not [ask for the lead](crate::homing).
    pub fn keep_away(&mut self, is_kept_away: bool) {
        self.is_idle &= self.summary.is_kept_away == is_kept_away;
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
        let has_news = self.running.is_some() || self.statuses.iter().any(|&it| port.changed(it));
        if self.is_idle && !has_news {
            self.idle(port, field.as_deref_mut(), now);
        } else {
            self.work(port, field.as_deref_mut(), (count, now), &clock);
            self.is_idle = !has_news
                && !self.io.probes
                && !self.homing.probes()
                && self.log.writer.is_at_rest();
        }
        if self.summary.triggers.is_multiple_of(HEALTH_INTERVAL) {
            self.report(port, now);
        }
        self.summary.triggers += 1;
        if let Some((field, running)) = field.zip(self.running.as_mut()) {
            self.io.show_field(field, &mut running.0.engine, &self.log);
        }
    }

    /// Steps 2 to 9, for an [idle standby](self#an-idle-standby).
    #[inline]
    fn idle(&mut self, port: &mut impl Port, field: Option<&mut impl Port>, now: Duration) {
        self.idled_at = Some(now);
        self.summary.log_silence = self.summary.log_silence.saturating_add(1);
        let mut has_turned = self.io.inputs().judge_drivers(true, now);
        self.io.stand_by(&self.image.feed, port);
        if let Some(field) = field {
            self.io.inputs().show(port, field, false, now);
            has_turned |= self.io.keep_role(field, &self.log.writer, now);
        }
        if has_turned
            || self.lapses.has_just_ended(now)
            || self.is_home && self.homing.is_nearly_rested()
        {
            self.reconsider(port, now);
        } else {
            self.homing.observe(true, || false);
        }
    }

    /// Steps 2 to 9.
    #[inline(never)]
    fn work(
        &mut self,
        port: &mut impl Port,
        field: Option<&mut impl Port>,
        (count, now): (u64, Duration),
        clock: impl Fn() -> Duration,
    ) {
        self.sample_log(port, now, &clock);
        self.io.inputs().judge_drivers(self.log.writer.stands_by(), now);
        if self.running.is_some() {
            self.lead(port, (count, now), &clock);
        } else {
            self.await_log(port, now);
        }
        if let Some(field) = field {
            self.io.inputs().show(port, field, self.running.is_some(), now);
            self.io.show_role(field, &self.log.writer, now);
        }
        if self.summary.is_paired {
            let is_calm =
                self.running.is_some() && !(self.may_probe || self.io.probes || self.io.is_unfed());
            let unheard =
                if is_calm { Unheard::default() } else { self.call_neighbours(port, now, &clock) };
            self.compare_instances(unheard, now);
        }
        self.log.writer.show(port);
    }

    /// In place of steps 3 to 8.
    #[cold]
    #[inline(never)]
    fn await_log(&mut self, port: &mut impl Port, now: Duration) {
        self.follow_era(port);
        if self.log.writer.is_idle() && !self.io.probes {
            self.io.stand_by(&self.image.feed, port);
        } else {
            self.io.show(&self.image.feed, port, None, now);
        }
    }

    /// Steps 3 to 8.
    #[inline]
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
            self.doubt(buffer, tick);
        }
    }

    #[cold]
    #[inline(never)]
    fn doubt(&mut self, buffer: usize, tick: Tick) {
        self.forks[buffer] = Some(tick);
        self.log.writer.doubt();
        self.running = None;
    }
}
