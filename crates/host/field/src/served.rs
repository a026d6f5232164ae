//! Which of a host's sensors and lamps have a driver just now.

use crate::opened::{Opened, Scope};
use crate::{Error, since_boot};
use cells::DriverSide;
use protocol::field::{Point, latest_points};
use std::path::Path;
use std::time::Duration;

/// A sensor has a driver if its last reading is younger than this. One late scan is no lack of a driver.
const RECENT: Duration = Duration::from_secs(1);

/// A sensor, or a stream that may have a lamp.
pub struct Signal {
    pub name: String,
    /// The name of the instance that has it.
    pub node: String,
    /// Whether the deployment's files call for a driver: of each sensor, and of each stream that has a safe value and no link.
    pub is_declared: bool,
    pub has_driver: bool,
}

/// `dir` is the data directory of a host that runs.
pub fn signals(dir: &Path) -> Result<Vec<Signal>, Error> {
    let (host, mut all) = (Opened::read(Scope::new(dir, None))?, Vec::new());
    let catalogue = host.catalogue();
    for (_, port) in host.ports().enumerate().filter(|it| !host.is_ahead(it.0)) {
        let mut add = |name: &String, is_declared, has_driver| {
            all.push(Signal {
                name: name.clone(),
                node: port.controller.clone(),
                is_declared,
                has_driver,
            })
        };
        let mut cells = DriverSide::open(&port.path, &port.shape().layout(), catalogue.run)?;
        let (points, now) = (latest_points(port.shape(), &mut cells), since_boot());
        let is_read = |it: Point| it.bits.is_some() && now < it.taken + RECENT;
        for (&at, point) in port.inputs.iter().zip(points) {
            let name = &catalogue.inputs[at].column.name;
            if catalogue.link_source(name).is_none() {
                add(name, true, point.is_some_and(is_read));
            }
        }
        for (place, &at) in port.streams.iter().enumerate() {
            let stream = &catalogue.streams[at];
            let is_declared = stream.safe.is_some() && !port.linked.contains(&place);
            add(&stream.column.name, is_declared, host.is_lamp_held(at)?);
        }
    }
    Ok(all)
}
