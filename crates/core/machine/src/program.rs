//! What the planner gives one controller to run.
//!
//! ```text
//!  controller A                          controller B
//!  sensor --> buffer --read--> stage
//!                               |
//!                             buffer --export--> mirror buffer --read--> stage
//!                               |
//!                             stream
//! ```
//!
//! Everything is a *buffer*: a FIFO with one row of values per tick, filled by a sensor, by a
//! stage, or by the medium. A read of a buffer by a stage is one arc of the marked graph.

mod stored;

use crate::{Instruction, Op, Tables, Value};
use alloc::vec::Vec;
use serde::{Deserialize, Serialize};

/// The widest row that one export may carry. A wider row takes several exports.
pub const MAX_EXPORT_WIDTH: usize = 24;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Program {
    /// Stages fire in this order, so a stage comes after the local stages that it reads undelayed.
    pub buffers: Vec<Buffer>,
    pub streams: Vec<Stream>,
    pub pacing: Pacing,
    /// Those that its code looks up.
    pub tables: Tables,
}

impl Program {
    /// Each value that a stage has before its first tick, with the stage's buffer.
    pub fn initial_values(&mut self) -> impl Iterator<Item = (usize, &mut Value)> {
        let stages = self.buffers.iter_mut().enumerate().filter_map(|(buffer, it)| {
            if let Source::Stage(stage) = &mut it.source { Some((buffer, stage)) } else { None }
        });
        stages.flat_map(|(buffer, stage)| {
            let loaded = stage.reads.iter_mut().flat_map(|read| &mut read.initial);
            stage.registers.iter_mut().chain(loaded).map(move |value| (buffer, value))
        })
    }
}

/// Those of `all` that the code of `buffers` looks up.
pub fn tables_of(buffers: &[Buffer], all: &Tables) -> Tables {
    let code = buffers.iter().flat_map(|buffer| match &buffer.source {
        Source::Stage(stage) => &stage.code[..],
        _ => &[],
    });
    let used = code.filter_map(|it| match it.op {
        Op::Lookup(number) => Some((number, all.get(&number)?.clone())),
        _ => None,
    });
    used.collect()
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pacing {
    /// This many triggers earn a stage one tick.
    pub triggers_per_tick: u32,
    /// The most ticks that a stage may have earned and not used; 1 is one firing a trigger.
    pub burst: u32,
    /// Triggers between snapshots.
    pub snapshot_interval: u32,
    /// Triggers that a commit is planned to take. Slower ones stretch the windows on sensors.
    pub commit: u32,
    /// Triggers that a commit may take at the full rate. Buffers and cells have room for it.
    pub slowest_commit: u32,
    /// The most triggers between two ticks of its regions, while all is well.
    pub longest_pause: u32,
    /// The most that any `ride` of the plan may be.
    pub lead: u32,
    /// How long a tick of its slowest region is planned to take.
    pub tick_time: u32,
}

impl Pacing {
    /// One trigger, in the units of `tick_time`.
    pub const TRIGGER_TIME: u32 = 1_024;
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Buffer {
    pub source: Source,
    /// Values in a row.
    pub width: u32,
    /// The most rows kept. At least the widest window on it (its mirrors' readers included) plus
    /// `ride`, and with exports, plus the snapshot interval and the time to commit two snapshots.
    pub capacity: u32,
    /// Ticks that the source may run past a stalled consumer's window. Zero on a mirror.
    pub ride: u32,
    /// Empty on a mirror.
    pub exports: Vec<Export>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Source {
    /// One scalar input of the model. A row may reach others once the log has committed it.
    Sensor {
        /// The position among the model's input columns.
        input: u32,
        /// The value before the first `set`.
        zero: u64,
        /// If its region has a reserve, the stages here that tell it when the other sensors latch. Otherwise none.
        follows: Vec<u32>,
    },
    Stage(Stage),
    /// A copy of some columns of another controller's buffer, which has the matching export. Copies
    /// of that buffer's stage may export to it too, and it takes each row from the first to show it.
    Mirror(BufferRef),
}

impl Source {
    /// None but for a sensor that keeps level.
    pub fn follows(&self) -> &[u32] {
        if let Self::Sensor { follows, .. } = self { follows } else { &[] }
    }
}

/// A buffer anywhere in the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BufferRef {
    pub controller: u32,
    pub buffer: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Export {
    pub mirror: BufferRef,
    /// Column `i` of the mirror is column `columns[i]` of this buffer. May be empty.
    pub columns: Vec<u32>,
    /// Whether other replicas fill the mirror too, so that it may have rows which this one never made.
    pub is_raced: bool,
}

/// One firing: load the reads, run the code, append `row`, then do all `updates` at once.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stage {
    /// The registers before tick 0, constants and the state of `pre`s included.
    pub registers: Vec<Value>,
    pub reads: Vec<Read>,
    pub code: Vec<Instruction>,
    /// The register of each column of the stage's buffer.
    pub row: Vec<u32>,
    /// `(state, from)`: the only registers that carry a value from one tick to the next.
    pub updates: Vec<(u32, u32)>,
}

impl Stage {
    pub fn is_shadow(&self) -> bool {
        self.reads.iter().any(|read| !read.compares.is_empty())
    }

    /// Whether it only passes on values that it reads in the same tick.
    pub fn is_repeater(&self) -> bool {
        let is_plain = self.code.is_empty() && self.updates.is_empty();
        is_plain && !self.reads.is_empty() && self.reads.iter().all(|read| read.delay == 0)
    }
}

/// At tick `k` the stage needs row `k - delay` of `buffer`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Read {
    /// Another buffer of this controller.
    pub buffer: u32,
    pub delay: u32,
    /// The producer may write row `j` when `j < k - delay + window`. At least `delay + 1`.
    pub window: u32,
    /// `(column, register)`.
    pub loads: Vec<(u32, u32)>,
    /// What ticks `0..delay` load: `loads.len()` values for each.
    pub initial: Vec<Value>,
    /// A shadow's tether, as `(column, own column)`: that value of row `k - delay` must equal this
    /// one of the stage's own row `k - delay`. The stage's capacity must cover the delay.
    pub compares: Vec<(u32, u32)>,
}

/// One output column of the model, saved from a sensor's or a stage's buffer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stream {
    /// The position among the model's output columns.
    pub output: u32,
    pub buffer: u32,
    pub column: u32,
}
