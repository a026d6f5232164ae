//! One controller: at each trigger it samples, fires what can fire, and shows. It never waits.
//!
//! A boot knows nothing. It writes no cell for another controller until the recorders
//! have given it back its log, and once running it allocates nothing.

use crate::engine::Engine;
use crate::entries::Entries;
use crate::feeds::Feeds;
use crate::health::{self, HEALTH_INTERVAL, Health, Item, Summary};
use crate::image::ControllerImage;
use crate::link::{Links, Receivers, Senders};
use crate::roll_call::RollCall;
use crate::snapshots::{self, Snapshots};
use port::Port;
use port::cache::warm;
use quorum::{Event, Rank, Writer};
use serde::{Deserialize, Serialize};

/// Bounds one trigger's work while a long replay is under way.
const MAX_REFILLS: usize = 64;

#[derive(Clone, Debug)]
pub struct Controller {
    image: ControllerImage,
    nonce: u64,
    tick_limit: Option<u64>,
    cycle_ratio: f64,
    log: Entries,
    feeds: Feeds,
    running: Option<Running>,
    summary: Summary,
    is_new: bool,
}

/// What a controller has once its log is back.
#[derive(Clone, Debug)]
struct Running {
    engine: Engine,
    snapshots: Snapshots,
    receivers: Receivers,
    senders: Senders,
    roll: RollCall,
}

/// What a boot is told of the boots before it, by their host.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witnessed {
    /// Any earlier [`Summary::committed`]: no log that falls short of it is taken up.
    pub committed: Rank,
    pub standing: Standing,
}

/// Whether a controller's log may have been put back from a backup, with all its witnesses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// It may, so the boot begins with a roll call.
    #[default]
    Doubtful,
    /// Its host started on an empty disk. If the log is empty too, the run is only beginning.
    New,
    Cleared,
}

impl Witnessed {
    /// Adds the last boot's report, from a port that has outlived it.
    pub fn and(self, last: Option<Health>) -> Self {
        let last = last.unwrap_or_default().summary;
        Self {
            committed: self.committed.raised(last.committed),
            standing: if last.is_cleared { Standing::Cleared } else { self.standing },
        }
    }
}

impl Running {
    /// Returns whether the engine has run.
    #[inline]
    fn exchange(&mut self, links: &Links, log: &mut Entries, port: &mut impl Port) -> bool {
        let Self { engine, snapshots, receivers, senders, roll } = self;
        let mut rows_left = receivers.sample(engine, roll, port);
        roll.step(engine);
        if roll.is_calling() {
            roll.show(links, engine, port);
            return false;
        }
        log.count_room();
        engine.begin_trigger(log);
        // In a replay, a cell holds more rows than a mirror does.
        for _ in 0..MAX_REFILLS {
            if !engine.advance(log) || !rows_left {
                break;
            }
            rows_left = receivers.sample(engine, roll, port);
        }
        snapshots.note_commit(engine, log);
        roll.show(links, engine, port);
        senders.show(engine, roll, port);
        // Neighbours wait for these cells, so they go before the work on the log.
        port.publish();
        log.flush();
        snapshots.step(engine, log);
        true
    }
}

impl Controller {
    /// `nonce` is random, so that no two boots share one. Nothing fires at or past `tick_limit`.
    /// `cycle_ratio` is the share of the clocks' rate to which the model's cycles bound it.
    pub fn new(
        image: &ControllerImage,
        nonce: u64,
        tick_limit: Option<u64>,
        Witnessed { committed, standing }: Witnessed,
        cycle_ratio: f64,
    ) -> Self {
        let log = Entries::new(Writer::new(&image.log.writer, nonce, committed));
        let summary = Summary { is_cleared: standing == Standing::Cleared, ..Summary::default() };
        let is_new = standing == Standing::New;
        let feeds = Feeds::new(image, nonce);
        Self {
            image: image.clone(),
            nonce,
            tick_limit,
            cycle_ratio,
            log,
            feeds,
            running: None,
            summary,
            is_new,
        }
    }

    /// Asks the processor's cache for what the next trigger uses.
    #[inline]
    pub fn warm(&self) {
        warm(std::slice::from_ref(self));
        warm(&self.image.feed);
        self.feeds.warm();
        self.log.writer.warm();
        if let Some(running) = &self.running {
            running.receivers.warm();
            running.engine.warm();
            running.senders.warm();
        }
    }

    /// # Panics
    /// If the log was not written by this image.
    pub fn trigger(&mut self, port: &mut impl Port) {
        let committed = self.log.committed();
        match self.log.writer.sample(port) {
            Some(Event::Started) => self.running = Some(self.recover()),
            Some(Event::Superseded) => self.running = None,
            None => {}
        }
        let settled = self.running.is_some() && self.log.committed() == self.log.next_index();
        let answered = settled || self.log.committed() > committed;
        self.summary.log_silence =
            if answered { 0 } else { self.summary.log_silence.saturating_add(1) };

        self.feeds.sample(&self.image.feed, port, self.running.as_mut().map(|it| &mut it.engine));
        if let Some(running) = &mut self.running {
            self.summary.is_cleared = running.exchange(&self.image.links, &mut self.log, port);
        }
        self.feeds.show(&self.image.feed, port, self.running.as_mut().map(|it| &mut it.engine));
        self.log.writer.show(port);
        self.report(port);
    }

    fn recover(&mut self) -> Running {
        let image = &self.image;
        let mut engine =
            Engine::new(image.controller, &image.program, self.tick_limit, self.cycle_ratio);
        snapshots::recover(&mut engine, self.log.writer.replay().map(|(_, entry)| entry.payload))
            .expect("the log belongs to this controller's program");
        self.log.resume();
        let standing = match self.summary.is_cleared {
            true => Standing::Cleared,
            false if self.is_new && self.log.next_index() == 0 => Standing::New,
            false => Standing::Doubtful,
        };
        Running {
            engine,
            snapshots: Snapshots::new(image, self.nonce),
            receivers: Receivers::new(&image.links.incoming),
            senders: Senders::new(&image.links.outgoing),
            roll: RollCall::new(image, self.nonce, standing),
        }
    }

    fn report(&mut self, port: &mut impl Port) {
        if self.summary.triggers.is_multiple_of(HEALTH_INTERVAL) {
            self.summary.committed = self.log.writer.floor();
            self.summary.running = self.running.is_some();
            self.summary.hold = self.running.as_ref().and_then(|running| running.roll.hold());
            let engine = self.running.as_mut().map(|running| running.engine.health(&self.log));
            let items =
                [Item::Summary(self.summary)].into_iter().chain(engine.into_iter().flatten());
            health::show(port, self.image.health.clone(), items);
        }
        self.summary.triggers += 1;
    }
}
