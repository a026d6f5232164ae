//! What to record, and the run to start for it.

use crate::shape::Shape;
use crate::wiring::{self, Wiring};
use crate::{Driven, Error, Result};
use std::ffi::OsString;
use std::path::PathBuf;
use std::time::Duration;

pub struct Options {
    /// The `lockstep` binary.
    pub binary: PathBuf,
    /// Gets `record`, and the run's own directory.
    pub out: PathBuf,
    pub seed: u64,
    /// How long to record before the first fault, and after the last.
    pub calm: Duration,
    /// Whether nothing at all should go wrong in that time.
    pub is_calm: bool,
    /// How many clients send `set`s, each one after another.
    pub setters: u32,
    /// As the run was planned.
    pub bank: u32,
}

/// A run to start.
pub struct Launch {
    /// Of `lockstep run`, without `--dir`.
    pub arguments: Vec<OsString>,
    /// Those of them that `lockstep plan` takes.
    pub plan_arguments: Vec<OsString>,
    pub graph: flatten::Graph,
    /// The controller of each block.
    pub placement: Vec<u32>,
    pub placement_rows: Vec<trace::PlacementRow>,
    pub driven: Driven,
}

impl Launch {
    /// Has drivers supply up to `count` inputs.
    pub fn drive(&mut self, count: usize, has_trains: bool, options: &Options) -> Result<()> {
        let shape = Shape { graph: &self.graph, placement: &self.placement };
        self.driven = Driven::choose(&shape, count, has_trains, options.seed);
        self.arguments.extend(self.driven.declare(&self.graph, &options.out)?);
        Ok(())
    }

    /// Gives the run the map of its trains and lamps. `ages_ms` has each output's planned age.
    pub fn wire(&mut self, ages_ms: &[u64], max_age_ms: u64, options: &Options) -> Result<()> {
        let homes = self.graph.outputs.iter().map(|it| self.placement[it.block as usize]);
        let wiring = Wiring::new(&self.driven, &Vec::from_iter(homes));
        self.driven.watchdog_ms = wiring::watchdog_ms(&self.driven, ages_ms, max_age_ms);
        let path = options.out.join("io.csv");
        std::fs::write(&path, wiring.map(&self.driven, &self.graph))?;
        self.arguments.extend(["--modbus".into(), path.into()]);
        Ok(())
    }
}

impl Options {
    pub fn record_dir(&self) -> PathBuf {
        self.out.join("record")
    }

    /// Makes `out`, which must hold nothing.
    pub fn claim(&self) -> Result<()> {
        std::fs::create_dir_all(&self.out)?;
        self.out.read_dir()?.next().map_or(Ok(()), |_| Err(Error::Occupied(self.out.clone())))
    }
}
