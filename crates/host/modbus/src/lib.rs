//! A field driver for remote I/O that speaks Modbus TCP.
//!
//! | Module | Job |
//! |---|---|
//! | `map`, `coding` | the map file, and a value as bits or registers |
//! | `requests` | neighbouring addresses, joined within a device's limits |
//! | `layout` | maps on which a lamp or a record could be seen in parts |
//! | `needs`, `deadlines`, `seats` | what a map asks of the plan, and maps that ask too much |
//! | `feeders`, `vouching` | who may feed a unit's watchdog, and what the gateways of a pair tell each other of it |
//! | `registry` | changes that a running gateway's map would not fit |
//! | `rivals` | other gateways of this host on a unit with lamps |
//! | `channel`, `inputs`, `outputs` | a device's rows, and the drivers of their signals |
//! | [`cycle`] | the fixed cycle, as a state machine with no clock or socket |
//! | `monitor` | the second channel, which checks each write and each scan |
//! | `image` | the two channels, as the cycle sees them |
//! | `device`, `connection` | the cycle on a real clock and socket |

mod channel;
mod coding;
mod connection;
pub mod cycle;
mod deadlines;
mod device;
mod feeders;
mod image;
mod inputs;
mod layout;
mod map;
mod monitor;
mod needs;
mod outputs;
mod registry;
mod requests;
mod rivals;
mod seats;
mod troubles;
mod vouching;

pub use map::{Place, Table};
pub use registry::check_change;
pub use requests::Span;

use cycle::Cycle;
use device::Device;
use field::Driver;
use image::Cells;
use monitor::Monitor;
use needs::Needs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;
use tokio::task::JoinSet;
use troubles::Troubles;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    File(#[from] trace::FileError),
    /// What is wrong with the map, and where.
    #[error("{0}")]
    Map(String),
    #[error("a device has not acknowledged its safe values, so a lamp may still be lit")]
    NotLeftSafe,
    #[error(
        "the gateway's two channels differ about {0}, so this machine's memory or processor may be faulty"
    )]
    ChannelsDiffer(String),
    #[error(
        "this machine cannot recall a write that waits in its kernel: {0}. Allow the system calls io_setup, \
         io_submit, io_getevents and vmsplice, or raise fs.aio-max-nr"
    )]
    NoRecall(std::io::Error),
    #[error(transparent)]
    Driver(#[from] field::Error),
}

/// The devices of a map, checked against the model.
pub struct Gateway {
    devices: Vec<Device>,
    registration: registry::Registration,
}

impl Gateway {
    /// No cycle is shorter than the `period`. `tell` hears of each device's troubles as they begin and end.
    /// It waits if a change has yet to bring the map's signals to this host, or, if it `is_ahead`, into the model.
    pub fn new(
        driver: &mut Driver,
        map: &Path,
        period: Duration,
        is_ahead: bool,
        tell: fn(String),
    ) -> Result<Self, Error> {
        let refuse = |(line, cause): (u64, String)| map::fault(map, line, cause);
        let mapped = map::read(map)?;
        // A pipe can be read only once.
        let again = if map.is_file() { map::read(map)? } else { mapped.clone() };
        map::check_names(map, &mapped)?;
        channel::await_signals(map, &mapped, driver, is_ahead, tell)?;
        rivals::await_end(map, &mapped, driver, tell)?;
        let first = Vec::from_iter(channel::load(map, &mapped, driver)?.into_iter().zip(&mapped));
        let (dir, instance) = driver.opened_on();
        let mut slow_scans = registry::slow_scans(&dir, driver.catalogue())?;
        for (channel, device) in &first {
            let needs = Needs::new(device, channel, period).map_err(refuse)?;
            slow_scans = channel.fit(&needs).slow_scans.max(slow_scans);
        }
        let needs_of = |device, channel: &_| {
            Needs::new(device, channel, period).map(|it| it.beside(slow_scans)).map_err(refuse)
        };
        let (mut loaded, mut notes) = (Vec::new(), Vec::new());
        for ((mut channel, device), again) in first.into_iter().zip(&again) {
            let needs = needs_of(device, &channel)?;
            let fit = channel.fit(&needs);
            notes.extend(deadlines::check(&fit).map_err(refuse)?);
            channel.outputs.adopt(&fit);
            let plan = channel.plan(fit, device.limits.has_single_writes == Some(true));
            let needs = [needs, needs_of(again, &channel)?];
            let timing = channel.fit(&needs[1]).timing;
            let monitor = Monitor::new(again, &mut channel, timing).map_err(refuse)?;
            let troubles = Troubles::new(&device.server, tell);
            loaded.push((plan, Cells::new(channel, monitor, needs, troubles)));
        }
        let fits = loaded.iter().map(|(_, cells)| cells.channel.fit(&cells.needs[0]));
        seats::check(&Vec::from_iter(fits)).map_err(refuse)?;
        let devices = loaded.iter().map(|(_, cells)| &cells.needs[0]).collect();
        let entry = registry::Entry { map: map.display().to_string(), instance, devices };
        let registration = registry::Registration::new(dir.clone(), &entry)?;
        rivals::check_start(map, &mapped, driver, &registration)?;
        registry::check_start(&dir, driver.catalogue())?;
        notes.into_iter().for_each(|note| tell(refuse(note).to_string()));
        let start = |(plan, cells)| Device::new(Cycle::new(plan, rand::random()), cells);
        Ok(Self { devices: loaded.into_iter().map(start).collect::<Result<_, _>>()?, registration })
    }

    pub fn devices(&self) -> usize {
        self.devices.len()
    }

    /// Serves until `stop` is set or a driver fails, and leaves the lamps safe.
    pub async fn run(self, stop: Arc<AtomicBool>) -> Result<(), Error> {
        let devices: JoinSet<_> =
            self.devices.into_iter().map(|it| it.serve(stop.clone())).collect();
        tokio::select! {
            outcomes = devices.join_all() => outcomes.into_iter().collect(),
            never = self.registration.keep() => match never {},
        }
    }
}
