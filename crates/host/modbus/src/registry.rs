//! The maps of a host's running gateways, so that a change which breaks one is refused before it is made.
//!
//! A gateway has no connection to its host's supervisor. It leaves its [`Needs`] in a file beside the
//! catalogue, and locks that file for as long as it runs.

use crate::layout::Fault;
use crate::needs::{Fit, Latched, Needs, Placed, Whereabouts};
use crate::{Error, deadlines, map, rivals, seats};
use field::Instance;
use field::catalogue::{self, Catalogue};
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::convert::Infallible;
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tempfile::NamedTempFile;

const PREFIX: &str = "field-gateway-";
const REVIEW: Duration = Duration::from_millis(250);

#[derive(Serialize, Deserialize)]
pub struct Entry<T> {
    pub map: String,
    pub instance: Option<Instance>,
    pub devices: Vec<T>,
}

/// An entry counts until this is dropped, or the process ends.
pub struct Registration {
    dir: PathBuf,
    text: Vec<u8>,
    file: NamedTempFile,
}

impl Registration {
    pub fn new(dir: PathBuf, entry: &Entry<&Needs>) -> Result<Self, Error> {
        let text = serde_json::to_vec(entry).expect("it has only names and numbers");
        let file =
            create(&dir, &text).map_err(|cause| field::Error::File { path: dir.clone(), cause })?;
        Ok(Self { dir, text, file })
    }

    /// Makes the file again whenever the host has started on a directory that was wiped or put back.
    pub async fn keep(mut self) -> Infallible {
        loop {
            tokio::time::sleep(REVIEW).await;
            let [own, found] = [self.file.as_file().metadata(), fs::metadata(self.file.path())]
                .map(|it| it.ok().map(|it| (it.dev(), it.ino())));
            if own != found
                && self.dir.join(catalogue::FILE).exists()
                && let Ok(file) = create(&self.dir, &self.text)
            {
                self.file = file;
            }
        }
    }
}

fn create(dir: &Path, text: &[u8]) -> io::Result<NamedTempFile> {
    running(dir, None)?;
    let mut file = NamedTempFile::with_prefix_in(PREFIX, dir)?;
    file.as_file().lock()?;
    file.write_all(text).map(|()| file)
}

/// It removes the files of gateways that were killed. A gateway that has not written its file yet is left
/// out, as is one that starts later: each checks its map by itself when it joins a plan.
fn running(dir: &Path, but: Option<&Registration>) -> io::Result<Vec<Entry<Needs>>> {
    let (found, mut entries) = (fs::read_dir(dir)?.flatten(), Vec::new());
    let own = but.and_then(|it| it.file.path().file_name());
    let found = found.filter(|it| Some(&*it.file_name()) != own);
    for found in found.filter(|it| it.file_name().to_string_lossy().starts_with(PREFIX)) {
        let Ok(file) = File::open(found.path()) else { continue };
        let Ok(entry) = serde_json::from_reader(io::BufReader::new(&file)) else { continue };
        match file.try_lock_shared() {
            // Another process may be removing it too.
            Ok(()) => drop(fs::remove_file(found.path())),
            Err(TryLockError::WouldBlock) => entries.push(entry),
            Err(TryLockError::Error(cause)) => return Err(cause),
        }
    }
    Ok(entries)
}

/// Refuses the `next` catalogue of `dir` if a gateway that runs there would refuse its map under that plan.
pub fn check_change(dir: &Path, next: &Catalogue) -> Result<(), Error> {
    check_all(dir, next, |_| true)?;
    rivals::check_change(&entries(dir, None)?, next)
}

/// Refuses a gateway that has just registered, if it asks too much together with the others. One whose map had
/// ceased to fit by itself has said so, and does not count against it.
pub fn check_start(dir: &Path, plan: &Catalogue) -> Result<(), Error> {
    check_all(dir, plan, |own| check(own).is_ok())
}

/// The greatest [`Fit::slow_scans`] of the gateways that run.
pub fn slow_scans(dir: &Path, plan: &Catalogue) -> Result<Duration, Error> {
    let entries = entries(dir, None)?;
    Ok(entries
        .iter()
        .flat_map(|it| it.fits(plan))
        .map(|it| it.slow_scans)
        .max()
        .unwrap_or_default())
}

pub fn entries(dir: &Path, but: Option<&Registration>) -> Result<Vec<Entry<Needs>>, Error> {
    Ok(running(dir, but).map_err(|cause| field::Error::File { path: dir.into(), cause })?)
}

fn check(devices: &[Fit]) -> Result<(), Fault> {
    devices.iter().try_for_each(|fit| deadlines::check(fit).map(drop)).and(seats::check(devices))
}

/// Checks each gateway that `counts` beside all the others.
fn check_all(dir: &Path, plan: &Catalogue, counts: impl Fn(&[Fit]) -> bool) -> Result<(), Error> {
    let entries = entries(dir, None)?;
    let all = Vec::from_iter(entries.iter().map(|entry| (entry, entry.fits(plan))));
    let slowest = all.iter().flat_map(|it| &it.1).map(|it| it.slow_scans).max().unwrap_or_default();
    for &(entry, _) in all.iter().filter(|it| counts(&it.1)) {
        let mut own = entry.fits(plan);
        own.iter_mut().for_each(|fit| fit.slow_scans = slowest);
        let beside = all.iter().filter(|it| it.0.instance == entry.instance).flat_map(|it| &it.1);
        check(&own)
            .and_then(|()| seats::check_heartbeats(&own, beside))
            .map_err(|(line, cause)| map::fault(entry.map.as_ref(), line, cause))?;
    }
    Ok(())
}

impl Entry<Needs> {
    pub fn fits(&self, next: &Catalogue) -> Vec<Fit<'_>> {
        let instance = self.instance;
        let (mut streams, mut inputs) = (HashMap::<_, Vec<_>>::new(), HashMap::<_, Vec<_>>::new());
        for port in next.ports.iter().filter(|it| instance.is_none_or(|own| own == it.instance)) {
            for (&stream, &age) in port.streams.iter().zip(&port.ages_ms) {
                let signal = &next.streams[stream];
                streams.entry(&*signal.column.name).or_default().push((port, age, signal));
            }
            for &input in &port.inputs {
                let signal = &next.inputs[input];
                inputs.entry(&*signal.column.name).or_default().push((port, signal));
            }
        }
        let place = |name: &str| {
            let ((port, age, signal), others) = streams.get(name)?.split_first()?;
            let (is_sole, age) =
                (!port.is_paired || !others.is_empty(), Duration::from_millis(*age));
            Some(Placed {
                controller: port.controller.clone(),
                is_sole,
                age,
                signal: (*signal).clone(),
            })
        };
        let place =
            |name: &str| Whereabouts::new(place(name), || next.may_be_elsewhere(name, instance));
        let latch = |name: &str| {
            let ((port, signal), others) = inputs.get(name)?.split_first()?;
            Some(Latched {
                controller: port.controller.clone(),
                is_sole: !port.is_paired || !others.is_empty(),
                has_safe_value: signal.safe.is_some(),
            })
        };
        let max_age = Duration::from_millis(next.max_age_ms);
        self.devices.iter().map(|needs| needs.fit(max_age, place, latch)).collect()
    }
}
