//! A signal graph and a placement to one program per controller.

mod options;
mod placement;

pub use options::{Conditions, Options, TICK_HZ, TICK_MS, Windows};
pub use placement::{MAX_CONTROLLERS, Placement, PlacementError};

use flatten::Graph;
use machine::program::Program;

#[derive(Clone, Debug)]
pub struct Plan {
    /// One for each of `Placement::controllers`.
    pub programs: Vec<Program>,
    /// For each controller, a name for each buffer, taken from the blocks in it.
    pub labels: Vec<Vec<String>>,
    /// Delays over hops on the placed model's worst cycle, and at most 1.
    pub cycle_ratio: f64,
    /// The cycle ratio times the slowest clock that the conditions allow.
    pub bound_hz: f64,
}

#[derive(Debug, thiserror::Error)]
pub enum PlanError {
    #[error("the planner has no passes yet")]
    Unbuilt,
}

pub fn plan(_: &Graph, _: &Placement, _: &Options) -> Result<Plan, PlanError> {
    Err(PlanError::Unbuilt)
}
