//! Columns, and the CSV files that hold traces and placements.

mod column;

pub use column::{Column, Kind};
