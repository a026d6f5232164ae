//! Runs one controller's program: fires what can fire, and skips the rest.
//!
//! Invariants:
//! - Row `k` of a buffer is a function of the model's inputs up to `k`, whichever boot made it.
//! - A sensor's row is used only once the log has committed it.
//! - A row is forgotten only when no reader, stream or committed remote snapshot can need it.

mod flow;
mod report;
mod sensor;
mod snapshot;
mod stage;
mod stream;

pub use flow::Ack;

use crate::entries::Entries;
use crate::health::Wait;
use crate::ring::{Ring, Rings, Tick};
use flow::Flow;
use machine::program::{self, BufferRef, Pacing, Program};
use port::cache::warm;
use sensor::Sensor;
use stage::Stage;
use std::slice::from_ref;
use stream::Stream;

/// Bounds one trigger's work while a long replay is under way.
const MAX_SWEEPS: usize = 256;

/// `rings`, `flows` and `sources` each have one element for each buffer of the program.
#[derive(Clone, Debug)]
pub struct Engine {
    controller: u32,
    pacing: Pacing,
    tick_limit: Tick,
    rings: Rings,
    flows: Vec<Flow>,
    sources: Vec<Source>,
    streams: Vec<Stream>,
    /// Whether anything was latched, fired or logged since the last snapshot.
    moved: bool,
}

#[derive(Clone, Debug)]
enum Source {
    Sensor(Box<Sensor>),
    Stage(Box<Stage>),
    Mirror(Mirror),
}

#[derive(Clone, Copy, Debug)]
struct Mirror {
    of: BufferRef,
    /// The first row that the newest snapshot needs.
    in_snapshot: Tick,
    /// The first row that the newest committed snapshot needs.
    released: Tick,
}

impl Engine {
    pub fn new(controller: u32, program: &Program, tick_limit: Option<u64>) -> Self {
        let source = |buffer: &program::Buffer| match &buffer.source {
            &program::Source::Sensor { input, zero } => {
                Source::Sensor(Box::new(Sensor::new(input, zero, buffer.capacity)))
            }
            program::Source::Stage(stage) => Source::Stage(Box::new(Stage::new(stage))),
            &program::Source::Mirror(of) => {
                Source::Mirror(Mirror { of, in_snapshot: 0, released: 0 })
            }
        };
        Self {
            controller,
            pacing: program.pacing,
            tick_limit: tick_limit.and_then(|limit| limit.try_into().ok()).unwrap_or(Tick::MAX),
            rings: Rings::new(program.buffers.iter().map(|it| (it.width, it.capacity))),
            flows: Flow::for_each_buffer(program),
            sources: program.buffers.iter().map(source).collect(),
            streams: program.streams.iter().map(Stream::new).collect(),
            moved: false,
        }
    }

    /// Asks the cache for what a trigger uses, one level of pointers at a time.
    pub fn warm(&self) {
        warm(&self.sources);
        warm(&self.rings);
        warm(&self.flows);
        warm(&self.streams);
        for source in &self.sources {
            match source {
                Source::Sensor(sensor) => warm(from_ref(&**sensor)),
                Source::Stage(stage) => warm(from_ref(&**stage)),
                Source::Mirror(_) => {}
            }
        }
        self.rings.warm_rows();
        self.flows.iter().for_each(Flow::warm);
        self.stages().for_each(Stage::warm);
        self.stages().flat_map(Stage::reads).for_each(|read| warm(&read.loads));
    }

    fn stages(&self) -> impl Iterator<Item = &Stage> {
        self.sources.iter().filter_map(|source| match source {
            Source::Stage(stage) => Some(&**stage),
            _ => None,
        })
    }

    /// Call it once a trigger, after sampling.
    pub fn begin_trigger(&mut self, log: &Entries) {
        for (source, flow) in self.sources.iter_mut().zip(&mut self.flows) {
            flow.earn(&self.pacing);
            if let Source::Sensor(sensor) = source {
                sensor.commit(log.committed());
            }
        }
        while self.pass_demand_upstream() {}
        self.watch_for_stalls();
    }

    /// Fires all that can fire, and returns whether anything did.
    pub fn advance(&mut self, log: &mut Entries) -> bool {
        for sweep in 0..MAX_SWEEPS {
            let mut fired = false;
            for buffer in 0..self.rings.len() {
                fired |= self.run_buffer(buffer, log);
            }
            if !fired {
                return sweep > 0;
            }
            self.moved = true;
        }
        true
    }

    /// Makes as many rows of one buffer as it can, and logs its streams.
    fn run_buffer(&mut self, buffer: usize, log: &mut Entries) -> bool {
        if matches!(self.sources[buffer], Source::Mirror(_)) {
            return false;
        }
        let mut moved = false;
        loop {
            moved |= self.log_streams(buffer, log);
            let head = self.rings[buffer].head();
            if !self.flows[buffer].may_fire(head, &self.pacing) {
                return moved;
            }
            if self.rings[buffer].is_full() {
                self.forget_unneeded(buffer);
            }
            if self.obstacle(buffer, log).is_some() {
                return moved;
            }
            match &mut self.sources[buffer] {
                Source::Sensor(sensor) => self.rings.push(buffer)[0] = sensor.latch(head, log),
                Source::Stage(stage) => {
                    if !stage.fire(buffer, &mut self.rings) {
                        return moved;
                    }
                }
                Source::Mirror(_) => unreachable!("the medium fills a mirror"),
            }
            self.flows[buffer].spend(head, &self.pacing);
            moved = true;
        }
    }

    /// What, apart from its pace, keeps a sensor or stage from making its next row.
    fn obstacle(&self, buffer: usize, log: &Entries) -> Option<Wait> {
        let tick = self.rings[buffer].head();
        if tick >= self.tick_limit {
            return Some(Wait::Done);
        }
        let missing = match &self.sources[buffer] {
            Source::Sensor(sensor) => sensor.obstacle(tick, log),
            Source::Stage(stage) => match stage.differs_from() {
                Some(home) => Some(Wait::Differs(self.origin(home))),
                None => stage.reads().iter().find_map(|read| {
                    self.row_obstacle(read.buffer as usize, tick - Tick::from(read.delay))
                }),
            },
            Source::Mirror(_) => None,
        };
        missing.or_else(|| self.lack_of_room(buffer))
    }

    fn row_obstacle(&self, buffer: usize, row: Tick) -> Option<Wait> {
        if row < self.usable(buffer) {
            None
        } else if row < self.rings[buffer].head() {
            Some(Wait::Log)
        } else {
            Some(Wait::Row { from: self.origin(buffer), row: row as u64 })
        }
    }

    /// The first row of a buffer that nothing may use yet.
    pub fn usable(&self, buffer: usize) -> Tick {
        match &self.sources[buffer] {
            Source::Sensor(sensor) => self.rings[buffer].head() - sensor.uncommitted(),
            _ => self.rings[buffer].head(),
        }
    }

    /// The sensor or stage that makes a buffer's rows.
    fn origin(&self, buffer: usize) -> BufferRef {
        match &self.sources[buffer] {
            Source::Mirror(mirror) => mirror.of,
            _ => self.local(buffer),
        }
    }

    fn local(&self, buffer: usize) -> BufferRef {
        BufferRef { controller: self.controller, buffer: buffer as u32 }
    }

    pub fn rings(&self) -> &Rings {
        &self.rings
    }

    /// The rings, with as much room as can be made in one mirror's, for rows that have arrived.
    pub fn make_room(&mut self, mirror: usize) -> &mut Rings {
        self.forget_unneeded(mirror);
        &mut self.rings
    }

    pub fn sensor(&mut self, buffer: usize) -> (&mut Sensor, &Ring) {
        match &mut self.sources[buffer] {
            Source::Sensor(sensor) => (sensor, &self.rings[buffer]),
            _ => panic!("buffer {buffer} is not a sensor's"),
        }
    }
}
