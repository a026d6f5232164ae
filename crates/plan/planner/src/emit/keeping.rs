//! Room for what is under way: rows in cells, commits on slow disks, and snapshots.

use crate::{Options, Windows, windows};
use machine::program::{MAX_EXPORT_WIDTH, Pacing, Program, Source};
use port::bytes::MAX_VARINT;
use port::{MAX_CELLS_A_TICK, MAX_PAYLOAD};
use trace::TICK_MS;

/// The slowest fsync at which the rate holds.
pub const SLOWEST_FSYNC_MS: f64 = 100.0;
/// What a medium carries to another in a tick.
const CARRIED_BYTES: usize = MAX_CELLS_A_TICK * MAX_PAYLOAD;

/// The triggers that a commit is planned to take, and may take at the full rate. An entry
/// that just misses one group commit waits for that and for its own. `log_ms` is the way to the recorders.
pub fn commit_triggers(options: &Options, log_ms: f64) -> (u32, u32) {
    let triggers = |ms: f64| (ms / options.conditions.trigger_ms()).ceil() as u32;
    let usual_ms =
        windows::commit_triggers(log_ms, &options.conditions) * options.conditions.trigger_ms();
    let slowest = triggers(usual_ms + 2.0 * SLOWEST_FSYNC_MS + TICK_MS);
    match options.windows {
        Windows::Sized { .. } => (triggers(usual_ms), slowest),
        Windows::Uniform(_) => (slowest, slowest),
    }
}

/// The widest export whose cell holds the rows of a round trip, and one more to catch up with. A
/// round trip is a commit's, and the wait for a trigger at each end.
pub fn export_width(pacing: &Pacing) -> usize {
    let rows = (pacing.commit + 2).div_ceil(pacing.triggers_per_tick) as usize + 1;
    (MAX_PAYLOAD / rows / (MAX_VARINT + 1)).clamp(1, MAX_EXPORT_WIDTH)
}

/// Lengthens the snapshot interval where the state would take over a quarter of what a medium
/// carries, and gives each exported buffer room for its readers' intervals: a producer keeps a row
/// until its reader has committed a snapshot that is past it.
pub fn allow_for_snapshots(programs: &mut [Program]) {
    for program in programs.iter_mut() {
        let state = program.buffers.iter().map(|buffer| match &buffer.source {
            Source::Stage(stage) => stage.updates.len() * MAX_VARINT,
            _ => 0,
        });
        let ticks = state.sum::<usize>().div_ceil(CARRIED_BYTES / 4) as u32;
        let pacing = &mut program.pacing;
        pacing.snapshot_interval = pacing.snapshot_interval.max(ticks * pacing.triggers_per_tick);
    }
    let kept = Vec::from_iter(programs.iter().map(unreleased_rows));
    for buffer in programs.iter_mut().flat_map(|it| &mut it.buffers) {
        let readers = buffer.exports.iter().map(|it| kept[it.mirror.controller as usize]);
        buffer.capacity += readers.max().unwrap_or(0);
    }
}

/// The newest committed snapshot is at most two old. Each takes a commit, and an interval or the
/// time to send it, which with wide exports is that of two intervals' rows on half a link.
fn unreleased_rows(program: &Program) -> u32 {
    let Pacing { snapshot_interval, slowest_commit, triggers_per_tick, .. } = program.pacing;
    let exported = program.buffers.iter().filter(|it| !it.exports.is_empty());
    let row_bytes = exported.map(|it| it.width as usize * MAX_VARINT).sum::<usize>();
    let intervals = (2 * row_bytes).div_ceil(CARRIED_BYTES / 2).max(1) as u32;
    2 * (intervals * snapshot_interval + slowest_commit).div_ceil(triggers_per_tick)
}
