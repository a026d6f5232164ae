//! A typed model to one graph of scalar signals.

mod graph;

pub use graph::{Block, Def, Graph, Input, Output, Signal, SignalId, Site};
