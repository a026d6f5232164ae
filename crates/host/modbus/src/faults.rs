//! How a host's supervisor learns of devices whose writes fail.
//!
//! A gateway has no connection to the supervisor. For each device that it serves, it leaves a file beside the controllers'
//! ports, which are in memory, so no disk can hold it up. It locks that file, so the report ends with the gateway.
//! And it gives the file another date each second, so a gateway that stands still counts as none.

use crate::map::{Map, Row};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};
use tempfile::NamedTempFile;

/// A file that vanished from among the ports themselves would count as a lost port.
const DIR: &str = "modbus";
/// A gateway has this long to start, or to start again.
const UNSERVED: Duration = Duration::from_secs(3);
/// A report is away for a moment while it is replaced.
const ENDED: Duration = Duration::from_millis(500);

/// Why each unit's writes fail.
pub(crate) type Causes = BTreeMap<u8, String>;

/// A unit that refuses or misses its writes, so that its lamps are left to its watchdog.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DeviceFault {
    pub device: String,
    pub unit: u8,
    pub cause: String,
    /// Its outputs.
    pub signals: Vec<String>,
}

/// A gateway's word on one device, for as long as this is kept.
#[derive(Default)]
pub(crate) struct Report {
    causes: Causes,
    file: Option<NamedTempFile>,
    /// The one since the boot in which the file was last dated.
    second: Option<u64>,
}

impl Report {
    /// `memory` has the ports. A file that cannot be made now is tried again at the next call.
    pub fn update(&mut self, memory: Option<&Path>, device: &str, causes: Causes, now: Duration) {
        let Some(memory) = memory else { return };
        let is_there = |it: &NamedTempFile| it.path().starts_with(memory);
        if causes != self.causes || !self.file.as_ref().is_some_and(is_there) {
            self.file = create(&memory.join(DIR), &(device, &causes)).ok();
            (self.causes, self.second) = (causes, None);
        }
        if let Some(file) = self.file.as_ref().filter(|_| self.second != Some(now.as_secs())) {
            let dated = file.as_file().set_modified(SystemTime::UNIX_EPOCH + now);
            self.second = dated.ok().map(|()| now.as_secs());
        }
    }
}

fn create(dir: &Path, report: &(&str, &Causes)) -> io::Result<NamedTempFile> {
    // If it cannot be made, the next call says so.
    let _ = fs::create_dir(dir);
    let mut file = NamedTempFile::new_in(dir)?;
    file.as_file().lock()?;
    file.write_all(&serde_json::to_vec(report)?).map(|()| file)
}

/// By device, with their latest date. It removes the reports of gateways that were killed.
fn reports(memory: &Path) -> BTreeMap<String, (Causes, Option<SystemTime>)> {
    let mut all = BTreeMap::<_, (Causes, Option<SystemTime>)>::new();
    for path in fs::read_dir(memory.join(DIR)).into_iter().flatten().flatten().map(|it| it.path()) {
        let Ok(file) = File::open(&path) else { continue };
        let report = serde_json::from_reader::<_, (String, Causes)>(io::BufReader::new(&file));
        match report {
            Ok(_) if file.try_lock_shared().is_ok() => drop(fs::remove_file(path)),
            Ok((device, causes)) => {
                let (known, date) = all.entry(device).or_default();
                known.extend(causes);
                *date = file.metadata().and_then(|it| it.modified()).ok().max(*date);
            }
            Err(_) => {}
        }
    }
    all
}

/// The supervisor's end.
pub struct DeviceWatch {
    units: Vec<Unit>,
}

struct Unit {
    /// Its cause is empty while it has none.
    fault: DeviceFault,
    /// When a gateway was last seen to serve it, and when it was last seen to have a fault.
    served: Instant,
    failed: Instant,
    /// That of the last report.
    date: Option<SystemTime>,
}

impl DeviceWatch {
    /// For the units with an output that `is_here`.
    pub fn new(map: &Map, is_here: impl Fn(&str) -> bool, now: Instant) -> Self {
        let mut units = Vec::new();
        for (device, rows) in
            map.devices.iter().flat_map(|it| it.units().map(move |rows| (it, rows)))
        {
            let outputs = rows.iter().filter(|it| it.duty.has_stream() && is_here(&it.signal));
            let mut signals = Vec::from_iter(outputs.map(|Row { signal, .. }| signal.clone()));
            signals.dedup();
            let (device, unit) = (device.server.clone(), rows[0].place.unit);
            let fault = DeviceFault { device, unit, cause: String::new(), signals };
            units.extend((!fault.signals.is_empty()).then_some(Unit {
                fault,
                served: now,
                failed: now,
                date: None,
            }));
        }
        Self { units }
    }

    pub fn is_empty(&self) -> bool {
        self.units.is_empty()
    }

    /// Reads the reports beside the ports in `memory`. Gives the faults that have begun, and those that have ended.
    pub fn look(&mut self, memory: &Path, now: Instant) -> [Vec<DeviceFault>; 2] {
        let (reports, [mut begun, mut ended]) = (reports(memory), [Vec::new(), Vec::new()]);
        for Unit { fault, served, failed, date } in &mut self.units {
            let report = reports.get(&fault.device);
            if let Some(&(_, latest)) = report.filter(|it| it.1 != *date) {
                (*served, *date) = (now, latest);
            }
            let cause = match report {
                Some(_) if now >= *served + UNSERVED => Some("its gateway stands still"),
                None if now >= *served + UNSERVED => Some("no gateway serves it"),
                Some((causes, _)) => causes.get(&fault.unit).map(String::as_str),
                // Whatever was wrong is not mended by its gateway's end.
                None => Some(&*fault.cause).filter(|it| !it.is_empty()),
            };
            if let Some(cause) = cause.map(String::from) {
                let is_new = std::mem::replace(&mut fault.cause, cause).is_empty();
                begun.extend(is_new.then(|| fault.clone()));
                *failed = now;
            } else if !fault.cause.is_empty() && now >= *failed + ENDED {
                ended.push(fault.clone());
                fault.cause.clear();
            }
        }
        [begun, ended]
    }

    pub fn faults(&self) -> Vec<DeviceFault> {
        self.units.iter().map(|it| &it.fault).filter(|it| !it.cause.is_empty()).cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gateway_that_stands_still_is_a_fault_until_it_goes_on() {
        let (memory, start) = (tempfile::tempdir().unwrap(), Instant::now());
        let (device, cause, signals) = ("head".into(), String::new(), vec!["aspect".into()]);
        let fault = DeviceFault { device, unit: 1, cause, signals };
        let unit = Unit { fault, served: start, failed: start, date: None };
        let (mut watch, mut report) = (DeviceWatch { units: vec![unit] }, Report::default());
        let mut causes = Vec::new();
        for second in 0..12 {
            let time = Duration::from_secs(second);
            if !(6..10).contains(&second) {
                report.update(Some(memory.path()), "head", Causes::new(), time);
            }
            watch.look(memory.path(), start + time);
            causes.extend(watch.faults().into_iter().map(|it| (second, it.cause)));
        }
        assert_eq!(causes, [8, 9].map(|it| (it, String::from("its gateway stands still"))));
    }
}
