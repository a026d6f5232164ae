//! How controllers share a machine that has few cores for them.
//!
//! The kernel gives each process an equal share of a busy core. But a medium, a recorder or a junction needs as much as
//! fifty ordinary controllers do, and every stream waits for it. So each controller gets a share that goes with its size.
//! journal/crowded-machines.md has the rates.

use rustix::process::Pid;
use std::path::Path;

/// The file of a controller with one stage and a few neighbours.
const ORDINARY_BYTES: f64 = 2_000.0;
const MOST_NICENESS: f64 = 19.0;
/// By this factor a process's share grows with each step down in niceness.
const STEP: f64 = 1.25;

/// A machine with more controllers to a core is crowded. A small one bears more, at real-time priority.
pub fn most_to_a_core() -> isize {
    if let Ok(it) = std::env::var("X_ROOM") { return it.parse().unwrap(); }
    if cells::ration::is_small_machine() { 160 } else { 80 }
}

/// For a controller that has just been started from `file`.
pub fn make_way(controller: Pid, file: &Path) {
    cells::priority::lower(controller, niceness(file.metadata().map_or(0, |it| it.len())));
}

fn niceness(file_bytes: u64) -> i32 {
    let steps = (file_bytes as f64 / ORDINARY_BYTES).log(STEP).round();
    (MOST_NICENESS - steps).clamp(1.0, MOST_NICENESS) as i32
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_larger_controller_gets_a_larger_share_but_never_that_of_a_medium() {
        let sizes = [0, 2_000, 20_000, 1 << 30];
        assert_eq!(sizes.map(super::niceness), [19, 19, 9, 1]);
    }
}
