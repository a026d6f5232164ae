//! Columns, and the CSV files that hold traces and placements.

mod column;
mod error;
mod placement;
mod reader;
mod suggest;
mod table;
mod value;
mod writer;

pub use column::{Column, Kind};
pub use error::{FileError, Problem};
pub use placement::{PlacementRow, open_placement, read_placement};
pub use reader::InputReader;
pub use suggest::{Hint, suggest};
pub use value::ValueError;
pub use writer::TraceWriter;

/// The name of a trace's first column.
const TICK: &str = "tick";
