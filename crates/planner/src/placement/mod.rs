//! Which controller runs each block.

mod file;

use flatten::Graph;
use serde::{Deserialize, Serialize};

/// The most controllers that a plan may have.
pub const MAX_CONTROLLERS: u32 = 100_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The controllers' names. Everything else knows a controller by its position here.
    pub controllers: Vec<String>,
    /// The controller of each of `Graph::blocks`.
    pub of_block: Vec<u32>,
}

#[derive(Debug, thiserror::Error)]
pub enum PlacementError {
    #[error("{0}")]
    Csv(#[from] csv::Error),
    #[error("line 1: the header must be `signal,controller`")]
    Header,
    #[error("line {line}: the main node has no input or equation named `{signal}`")]
    UnknownSignal { line: u64, signal: String },
    #[error(
        "line {line}: `{name}` cannot name a controller: start with a letter or a digit, go on \
         with those, spaces, `_`, `-` or `.`, and use at most 64 bytes"
    )]
    BadName { line: u64, name: String },
    #[error(
        "line {line}: `{signal}` is put on `{controller}`, but line {earlier_line} put the same \
         block on `{earlier}`"
    )]
    Conflict { line: u64, signal: String, controller: String, earlier_line: u64, earlier: String },
    #[error("no controller is given for {count} of the inputs and blocks, such as {examples}")]
    Unplaced { count: usize, examples: String },
    #[error("the number of controllers must be from 1 to {MAX_CONTROLLERS}, not {0}")]
    Count(usize),
}

impl Placement {
    /// Reads a `signal,controller` file. Controllers are numbered in the order of their names.
    pub fn from_csv(graph: &Graph, csv: &[u8]) -> Result<Self, PlacementError> {
        file::parse(graph, csv)
    }

    /// Spreads the model over `count` controllers, named `c000`, `c001` and so on.
    pub fn automatic(graph: &Graph, count: u32) -> Result<Self, PlacementError> {
        check_count(count as usize)?;
        let blocks = graph.blocks.len() as u64;
        let of_block =
            (0..blocks).map(|block| (block * u64::from(count) / blocks) as u32).collect();
        Ok(Self::numbered(count, of_block))
    }

    /// A placement on `count` controllers, named `c000`, `c001` and so on.
    pub fn numbered(count: u32, of_block: Vec<u32>) -> Self {
        Self { controllers: (0..count).map(|number| format!("c{number:03}")).collect(), of_block }
    }
}

fn check_count(count: usize) -> Result<(), PlacementError> {
    if (1..=MAX_CONTROLLERS as usize).contains(&count) {
        Ok(())
    } else {
        Err(PlacementError::Count(count))
    }
}
