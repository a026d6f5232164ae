//! The controller process: a timer, two ports and two channels. It has no socket, thread, lock or file beyond
//! those, and its loop allocates nothing and makes one system call, to sleep.

use crate::Error;
use crate::clock::{Clock, Timer, now_ns, since_boot};
use crate::fault::{self, Fault, LastTick};
use crate::hold::{self, Hold};
use crate::mark::Mark;
use crate::medium::Load;
use cells::NodeSide;
use cells::code::{self, Rotation};
use cells::priority::{Rank, Ranking};
pub use comparator::Job;
use comparator::{Boot, CHECKS, Comparator, Copies, Host, Loaded};
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

/// Has a controller that leads ask for its other instance to be elected.
///
/// A process that has no handler yet ignores this signal, where most others would end it.
pub const RESIGN: Signal = Signal::URG;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Config {
    /// First, since each channel decodes it from the start of the file.
    pub job: Job,
    pub port: PathBuf,
    /// The port that it shares with drivers.
    pub field_port: PathBuf,
    pub clock: Clock,
}

struct ThisMachine {
    shared_code: Rotation,
}

impl Host for ThisMachine {
    fn now(&self) -> Duration {
        since_boot()
    }

    fn timer_ns(&self) -> u64 {
        now_ns()
    }

    fn is_shared_code_intact(&mut self) -> bool {
        self.shared_code.is_next_intact()
    }
}

pub struct Process {
    channels: Comparator,
    ports: [NodeSide; 2],
    timer: Timer,
    hold: Hold,
    faulty: Mark,
    away: Mark,
    last_tick: LastTick,
    machine: ThisMachine,
    code: Rotation,
}

impl Process {
    /// Each of the `jobs` is a [`Config`]. The `starts` are read last, since a change may have yet to settle them.
    pub fn load<E: From<Error>>(
        jobs: Copies,
        starts: impl FnOnce() -> Result<[Vec<u8>; 2], E>,
    ) -> Result<Self, E> {
        let Config { job, port, field_port, clock } =
            postcard::from_bytes(jobs[0]).map_err(|_| Error::Undecodable)?;
        let layouts = [job.image.layout.clone(), job.field.shape().layout()];
        drop(job);
        let open = |path, layout| NodeSide::open(path, layout).map_err(Error::from);
        let ports = [open(&port, &layouts[0])?, open(&field_port, &layouts[1])?];
        let shared_code = Rotation::new(code::shared_by_channels().map_err(Error::OwnCode)?, 1);
        let code = Rotation::new(code::of_channels(), CHECKS);
        let timer = Timer::new(clock);
        let boot = Boot { nonce: rand::random(), timetable: timer.timetable() };
        let loaded = Loaded::new(jobs, boot, &ports[0]).ok_or(Error::Undecodable)?;
        let [a, b] = starts()?;
        let channels = loaded.begin([&a, &b]).ok_or(Error::Undecodable)?;
        let (hold, machine) = (Hold::beside(&port), ThisMachine { shared_code });
        let (faulty, away) = (Mark::faulty(&port.with_file_name("")), Mark::away(&port));
        let last_tick = LastTick::beside(&port);
        Ok(Self { channels, ports, timer, hold, faulty, away, last_tick, machine, code })
    }

    /// Fires at every trigger until the process is ended, or finds a fault.
    #[inline(never)]
    pub fn run(&mut self, rank: Rank) -> ! {
        let resigns = Arc::new(AtomicBool::new(false));
        signal_hook::flag::register(RESIGN.as_raw(), resigns.clone()).expect("it may be handled");
        let must_look = Arc::new(AtomicBool::new(true));
        signal_hook::flag::register(hold::LOOK.as_raw(), must_look.clone())
            .expect("it may be handled");
        let Self {
            channels,
            ports: [port, field_port],
            timer,
            hold,
            faulty,
            away,
            last_tick,
            machine,
            code,
        } = self;
mark!("n.run"); let (mut t0, mut seen) = (None, 0); // TRACE
        let (mut load, mut ranking) = (Load::default(), Ranking::new(rank));
        loop {
            let is_idle = channels.is_idle();
            ranking.follow(|| channels.controller().writer().committed() > 0);
            // The last trigger has announced this rest.
            timer.drop_triggers(load.dropped(is_idle));
            timer.wait_at(port);
            port.warm_incoming();
            field_port.warm_incoming();
            channels.warm();
            code::warm_process(is_idle);
            if !is_idle {
                field_port.warm();
                port.warm();
            }
            load = Load(port.load());
            channels.mark_strained(load.is_strained());
            if take(&resigns) {
                channels.resign();
            }
            let is_signalled = take(&must_look);
            if is_signalled || hold.is_on() {
                channels.hold(hold.restraint(is_signalled));
            }
            if is_signalled {
                channels.mark_faulty(faulty.is_set());
                channels.keep_away(away.is_set());
            }
            port.begin_batch();
            field_port.begin_batch();
            let outcome = channels.trigger([port, field_port], timer.count(), machine);
            field_port.end_batch();
            port.end_batch();
            port.beat();
if t0.is_none() { t0 = channels.controller().tick(); if t0.is_some() { mark!("n.has_log"); } } else if seen == 0 && channels.controller().tick() > t0 { seen = 1; mark!("n.fired"); } else if seen == 1 && channels.controller().writer().committed() > 0 { seen = 2; mark!("n.committed"); } else if seen == 2 && let Some(r) = hold.is_on().then(|| hold.restraint(false)).flatten() && Some(r.end) == channels.controller().tick() && hold.read().is_some_and(|l| l.limit.last.to == r.end) { seen = 3; mark!("n.last"); } // TRACE
            let outcome = outcome.and_then(|()| {
                if !channels.has_checked() {
                    return Ok(());
                }
                Fault::Code.unless(code.is_next_intact())?;
                Fault::Tables
                    .unless(!code.has_come_round() || port.is_intact() && field_port.is_intact())
            });
            if let Err(fault) = outcome {
                last_tick.write(channels.controller().tick());
                fault::end(fault);
            }
        }
    }
}

/// The load spares a locked instruction, which would hold up all that follows until its cache miss had ended.
#[inline(always)]
fn take(flag: &AtomicBool) -> bool {
    flag.load(Ordering::Relaxed) && flag.swap(false, Ordering::Relaxed)
}
