//! A field driver for remote I/O that speaks Modbus TCP.
//!
//! | Module | Job |
//! |---|---|
//! | `map`, `coding` | the map file, and a value as bits or registers |
//! | `requests` | neighbouring addresses, joined within a device's limits |
//! | `layout` | maps on which a lamp or a record could be seen in parts |
//! | `margins` | lamps whose age leaves too little time for their device |
//! | `connection`, `link`, `peak` | the one connection to a device, and how long its answers take |
//! | `units` | which units are silent, and when they are asked |
//! | `inputs` | a unit's scans |
//! | `heads`, `lamps`, `outputs` | what a device's lamps are to show, and the writes for that |
//! | `cuts` | a refused write in parts |
//! | `doubts` | writes that a device may still carry out, after later ones |
//! | `device` | the cycle that takes turns between inputs and outputs |

mod coding;
mod connection;
mod cuts;
mod device;
mod doubts;
mod heads;
mod inputs;
mod lamps;
mod layout;
mod link;
mod map;
mod margins;
mod outputs;
mod peak;
mod requests;
mod troubles;
mod units;
mod watchdogs;

use device::{Device, Setup};
use field::Driver;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;
use tokio::task::JoinSet;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    File(#[from] trace::FileError),
    /// What is wrong with the map, and where.
    #[error("{0}")]
    Map(String),
    #[error("a device has not acknowledged its safe values, so a lamp may still be lit")]
    NotLeftSafe,
    #[error(transparent)]
    Driver(#[from] field::Error),
}

/// The devices of a map, checked against the model.
pub struct Gateway(Vec<Device>);

impl Gateway {
    /// Each unit's inputs get [another](Driver::another) driver like `first`, and so a lease of their own.
    /// Each device is scanned once a `period`. `tell` hears of its troubles as they begin and end.
    pub fn new(
        first: &Driver,
        map: &Path,
        period: Duration,
        tell: fn(String),
    ) -> Result<Self, Error> {
        let (input_lines, units, layout) = Default::default();
        let devices = map::read(map)?;
        let signals = devices.iter().flat_map(|it| &it.rows).map(|it| it.signal.clone()).collect();
        let mut setup = Setup { map, first, period, tell, signals, input_lines, units, layout };
        let devices = devices.into_iter().map(|mapped| Device::new(mapped, &mut setup));
        let devices = devices.collect::<Result<_, _>>()?;
        setup.layout.check().map_err(|(line, cause)| map::fault(map, line, cause))?;
        Ok(Self(devices))
    }

    pub fn devices(&self) -> usize {
        self.0.len()
    }

    /// Serves until `stop` is set or a driver fails, and leaves the outputs safe.
    pub async fn run(self, stop: Arc<AtomicBool>) -> Result<(), Error> {
        let devices: JoinSet<_> = self.0.into_iter().map(|it| it.serve(stop.clone())).collect();
        devices.join_all().await.into_iter().collect()
    }
}
