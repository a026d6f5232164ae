//! What recorders store and write. The constants are measured on generated railways with random inputs
//! (journal/disk-writes.md and journal/commits-of-one-page.md).

use super::{Costs, Subject};
use crate::stages::StageId;

/// What a tick takes in a volume. Most of it is the times at which each controller's values were stored.
const CONTROLLER_BYTES: f64 = 3.7;
const COLUMN_BYTES: f64 = 0.06;
/// A recorder that has anything new commits this often, in whole pages.
const COMMITS_PER_SECOND: f64 = 125.0;
const PAGE_BYTES: f64 = 4096.0;
/// So many records are compressed that they take this many pages on average, if that can be done.
const PLAIN_PAGES: f64 = 1.75;
/// What is left of the plan's log bytes in a plain journal record, in a compressed one, and in checkpoints and volumes.
const IN_PLAIN_RECORD: f64 = 0.76;
const IN_JOURNAL: f64 = 0.40;
const IN_OTHER_FILES: f64 = 0.06;
/// A large record's parity, and the half page that it leaves empty.
const OTHER_PAGES: f64 = 0.63;
/// Records vary in size, so some take a second page while most fit one. A higher power would mean less of that.
const SHARPNESS: i32 = 8;

/// By one recorder of each zone together.
pub(super) fn stored_per_second(subject: Subject<'_>, rate_of: impl Fn(StageId) -> f64) -> f64 {
    let stages = &subject.plan.stages;
    let columns = |id| (stages.streams(id).len() + usize::from(stages.is_sensor(id))) as f64;
    let of_controller = |contents: &Vec<StageId>| {
        let recorded = || contents.iter().copied().filter(|&id| columns(id) > 0.0);
        let values: f64 = recorded().map(|id| columns(id) * rate_of(id)).sum();
        CONTROLLER_BYTES * recorded().map(&rate_of).fold(0.0, f64::max) + COLUMN_BYTES * values
    };
    subject.plan.contents.iter().map(of_controller).sum()
}

/// By one recorder, for each zone.
pub(super) fn written_per_second(subject: Subject<'_>, per_controller: &[Costs]) -> Vec<f64> {
    let topology = &subject.plan.stages.topology;
    let mut zones = vec![(0.0, 0.0); topology.seats.len()];
    for (controller, costs) in (0..).zip(per_controller) {
        let (entries, bytes) = &mut zones[topology.zone_of(controller) as usize];
        *entries += trace::TICK_HZ;
        *bytes += costs.log_bytes_per_second as f64;
    }
    let written = |(entries, bytes): (f64, f64)| {
        if entries == 0.0 {
            return 0.0;
        }
        // A step has nothing to commit if no controller's trigger falls into it.
        let commits = COMMITS_PER_SECOND * (1.0 - (-entries / COMMITS_PER_SECOND).exp());
        let pages = |share: f64| OTHER_PAGES + share * bytes / (commits * PAGE_BYTES);
        let large = PLAIN_PAGES.clamp(pages(IN_JOURNAL), pages(IN_PLAIN_RECORD));
        let pages = (1.0 + large.powi(SHARPNESS)).powf(f64::from(SHARPNESS).recip());
        commits * pages * PAGE_BYTES + IN_OTHER_FILES * bytes
    };
    zones.into_iter().map(written).collect()
}
