//! Columns, the CSV files that hold traces and placements, checked JSON, and wording that messages share.

pub mod checked;
mod column;
mod error;
mod pattern;
mod placement;
mod reader;
mod rows;
mod scenario;
mod table;
mod value;
mod widen;
mod wording;
mod writer;

pub use column::{Column, Kind};
pub use error::{FileError, Problem};
pub use pattern::{matches, patterns_of, record_of, variable_of};
pub use placement::{PlacementRow, open_placement, read_placement};
pub use reader::InputReader;
pub use rows::{Row, Sheet, open_sheet};
pub use scenario::{ScenarioRow, read_scenario};
pub use value::ValueError;
pub use wording::{Hint, counted, excerpt, suggest};
pub use writer::TraceWriter;

/// The model's nominal tick.
pub const TICK_MS: f64 = 20.0;
/// The model's nominal rate.
pub const TICK_HZ: f64 = 1000.0 / TICK_MS;
/// The share of its bound that a run is promised to reach.
pub const PROMISED_SHARE: f64 = 0.8;

/// The name of a trace's first column.
const TICK: &str = "tick";
