//! The process image that a controller shares with its drivers: sensor cells and output cells.
//!
//! ```text
//!   driver --scan cells, one set for each seat-->  controller
//!          <--------- output cells --------------
//! ```
//!
//! The cells are a port of their own, which no medium carries. Drivers run on the controller's
//! machine, so every time in them is a reading of that machine's one clock.

mod cells;
mod driver;
mod findings;
mod inputs;
mod lamp;
mod ledger;
mod linker;
mod loans;
#[cfg(test)]
mod model_check;
mod outputs;
mod pulse;
mod reports;
mod role;
mod runs;
mod scanner;
mod sources;
mod trails;
mod watch;

pub use crate::engine::Saved;
pub use cells::{Point, Shape};
pub use driver::{Bell, Fall, sample_outputs};
pub use findings::{Finding, sample_findings};
pub(crate) use inputs::Inputs;
pub use lamp::{Lamp, Tenure, Turn};
pub use ledger::{Ledger, MOST_OWED, Mark, SOURCES};
pub use linker::{DATES_BYTES, REQUEST_BYTES_PER_SECOND, most_bytes_of_values};
pub use linker::{
    LinkId, LinkLimit, LinkedInput, Linker, Producer, Relayed, SourceTick, Telling, Trunk,
};
pub(crate) use outputs::Outputs;
pub use pulse::{Pulse, Wiring};
pub(crate) use reports::{CHALLENGE_BYTES, report_bytes};
pub use role::{Role, sample_role};
pub use scanner::{LONGEST_SILENCE, Scanner, Written, latest_points};
pub use sources::{Life, Next, Patience, Report, SKEW, Sources, Verdict};
pub use trails::sample_links;
pub use watch::Watch;

use alloc::vec::Vec;
use core::time::Duration;
use machine::program::{Program, Source};
use serde::{Deserialize, Serialize};

/// A reading may be latched for this long after it was taken.
pub const LEASE: Duration = Duration::from_millis(100);
/// A standby counts on a driver only this long after it was silent. So a driver that falters, or
/// that the leader shares, never wins it the lead.
const PROBATION: Duration = LEASE.saturating_mul(2);
/// A tick's nominal time.
const TICK: Duration = Duration::from_millis(20);
/// The most drivers that may supply one controller's inputs at a time.
pub const MAX_DRIVERS: usize = 16;
/// How many ticks an output may gain on the others of its trunk before it waits for them, as a rule.
pub const TRUNK_SLACK: u32 = 8;
/// The seat of the inputs that no driver has.
pub(crate) const NO_SEAT: u8 = MAX_DRIVERS as u8;
/// The other instance's seats follow from here, for the readings that it lends.
pub(crate) const LENT_SEAT: u8 = NO_SEAT + 1;
/// The most field inputs of one controller. A whole scan of them fits its log's tail.
pub const MAX_INPUTS: usize = 2_048;
const _: () = assert!(MAX_INPUTS <= quorum::Lacks::MOST_INPUTS as usize);

/// What the user has declared of one input.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Declared {
    /// Whether a driver supplies it, and not the feeder.
    pub is_field: bool,
    pub safe: Option<u64>,
    /// For a field input, the position among the model's inputs of the flag that says whether it is true.
    pub valid: Option<u32>,
    /// Whether it is a later part of the same record or array as the input before it.
    pub continues: bool,
    /// For a field input whose source is a [link](Linker): no older value is latched.
    pub link_limit: Option<LinkLimit>,
    /// The trunk of such an input, until its values name another. For any other input, its part of its driver's scan.
    pub trunk: Option<Trunk>,
}

/// How one controller meets the world outside.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FieldImage {
    /// In the order of the model's columns, which is that of the cells.
    pub inputs: Vec<FieldInput>,
    pub fed_safe: Vec<FedSafe>,
    /// Whether the feeder's inputs follow commands. No other offer then counts, since none has a client's checksum.
    pub is_manual: bool,
    pub streams: usize,
    /// The places of the streams that should have a driver of a lamp.
    pub lamps: Vec<usize>,
    /// The places of the streams that links carry, in order.
    pub linked: Vec<usize>,
    /// Those again, by the controllers that read several.
    pub trunks: Vec<Vec<TrunkOutput>>,
    /// How long a feeder's offer counts, from the challenge that it answers.
    pub feeder_lease: Duration,
    /// That time in triggers. An input fails after so many with no good reading.
    pub lease_triggers: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FieldInput {
    pub input: u32,
    pub buffer: u32,
    pub declared: Declared,
    /// The buffer of its [flag](Declared::valid).
    pub flag: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrunkOutput {
    /// Among the controller's streams.
    pub place: usize,
    /// The ticks by which it is ahead of the last of its trunk in calm running.
    pub lead: u32,
    /// The lead at which it waits.
    pub most: u32,
}

/// An input of the feeder that has a safe value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FedSafe {
    pub input: u32,
    pub buffer: u32,
    pub safe: u64,
    /// Whether it may be a sensor that nobody has declared. The safe value then always stands in.
    pub lacks_source: bool,
}

impl FieldImage {
    /// `declared` is asked about each input, by its position among the model's.
    pub fn new(
        program: &Program,
        feeder_lease: Duration,
        declared: impl Fn(u32) -> Declared,
    ) -> Self {
        let (mut inputs, mut fed_safe) = (Vec::new(), Vec::new());
        for (buffer, it) in (0..).zip(&program.buffers) {
            let Source::Sensor { input, .. } = it.source else { continue };
            match declared(input) {
                declared @ Declared { is_field: true, .. } => {
                    let flag = declared.valid.map(|flag| buffer_of(program, flag));
                    inputs.push(FieldInput { input, buffer, declared, flag })
                }
                Declared { safe, .. } => fed_safe.extend(safe.map(|safe| FedSafe {
                    input,
                    buffer,
                    safe,
                    lacks_source: false,
                })),
            }
        }
        inputs.sort_by_key(|it| it.input);
        let ticks = feeder_lease.as_millis().div_ceil(TICK.as_millis()) as u32;
        let lease_triggers = ticks * program.pacing.triggers_per_tick;
        Self {
            inputs,
            fed_safe,
            is_manual: false,
            streams: program.streams.len(),
            lamps: Vec::new(),
            linked: Vec::new(),
            trunks: Vec::new(),
            feeder_lease,
            lease_triggers,
        }
    }

    pub fn counts_trains(&self) -> bool {
        self.inputs.iter().any(|it| it.declared.safe.is_some())
    }

    pub fn shape(&self) -> Shape {
        Shape { inputs: self.inputs.len(), streams: self.streams, links: self.linked.len() }
    }
}

fn buffer_of(program: &Program, flag: u32) -> u32 {
    let is_flag = |it: &Source| matches!(*it, Source::Sensor { input, .. } if input == flag);
    let found = program.buffers.iter().position(|it| is_flag(&it.source));
    found.expect("a flag is on its input's controller") as u32
}

/// The triggers without a good reading after which an input has failed. A standby whose driver lives
/// needs longer to take over, across a slow network too.
pub(crate) fn patience(lease_triggers: u32, is_paired: bool) -> u32 {
    if is_paired { lease_triggers * 5 / 2 } else { lease_triggers }
}

/// The longest time from the start of a scan to the end of the next in which nothing is substituted.
pub fn longest_gap(is_paired: bool) -> Duration {
    LEASE + TICK * (patience((LEASE.as_millis() / TICK.as_millis()) as u32, is_paired) - 1)
}

/// [`LEASE`], and what a medium or clocks that are set slower than the standard ones add to the
/// time between a challenge and the last use of its answer.
pub fn feeder_lease(one_way_ms: f64, jitter_ms: f64, drift_ppm: f64) -> Duration {
    let later_ms = 2.0 * (one_way_ms - 2.0).max(0.0) + 2.0 * (jitter_ms - 3.0).max(0.0);
    let slowest = 1.0 - (drift_ppm - 300.0).max(0.0) * 1e-6;
    (LEASE + Duration::from_secs_f64(later_ms / 1e3)).div_f64(slowest)
}
