//! How a gateway tells its host's supervisor of units whose writes fail.
//!
//! It has no connection to the supervisor. It leaves a file beside the controllers' ports, which are in memory, so no disk
//! can hold it up. It locks that file, so the report ends with the gateway.

use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use tempfile::NamedTempFile;

/// A file that vanished from among the ports themselves would count as a lost port.
const DIR: &str = "modbus";

/// A unit that refuses or misses its writes, so that its lamps are left to its watchdog.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DeviceFault {
    pub device: String,
    pub unit: u8,
    pub cause: String,
}

/// One device's faults, for as long as this is kept.
#[derive(Default)]
pub(crate) struct Report {
    faults: Vec<DeviceFault>,
    file: Option<NamedTempFile>,
}

impl Report {
    /// `memory` has the ports. A file that cannot be made now is tried again at the next call.
    pub fn update(&mut self, memory: Option<&Path>, faults: Vec<DeviceFault>) {
        let is_there = |it: &NamedTempFile| {
            memory.is_some_and(|memory| it.path().starts_with(memory)) && it.path().exists()
        };
        if faults != self.faults || !self.file.as_ref().is_some_and(is_there) {
            let memory = memory.filter(|_| !faults.is_empty());
            self.file = memory.and_then(|it| create(it, &faults).ok());
            self.faults = faults;
        }
    }
}

fn create(memory: &Path, faults: &[DeviceFault]) -> io::Result<NamedTempFile> {
    // If it cannot be made, the next call says so.
    let _ = fs::create_dir(memory.join(DIR));
    let mut file = NamedTempFile::new_in(memory.join(DIR))?;
    file.as_file().lock()?;
    file.write_all(&serde_json::to_vec(faults)?).map(|()| file)
}

/// What the gateways that run report in the directory of a host's ports, in order.
pub fn device_faults(memory: &Path) -> Vec<DeviceFault> {
    let found = fs::read_dir(memory.join(DIR)).into_iter().flatten().flatten();
    let live = found
        .filter_map(|it| File::open(it.path()).ok())
        .filter(|it| it.try_lock_shared().is_err());
    let read = |file| serde_json::from_reader::<_, Vec<DeviceFault>>(io::BufReader::new(file));
    let mut faults = Vec::from_iter(live.flat_map(read).flatten());
    faults.sort();
    faults.dedup_by(|a, b| (&a.device, a.unit) == (&b.device, b.unit));
    faults
}
