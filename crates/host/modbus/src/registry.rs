//! The maps of a host's running gateways, so that a change which breaks one is refused before it is made.
//!
//! A gateway has no connection to its host's supervisor. It leaves its [`Needs`] in a file beside the
//! catalogue, and locks that file for as long as it runs.

use crate::needs::{Needs, Placed, Whereabouts};
use crate::{Error, deadlines, map};
use field::Instance;
use field::catalogue::Catalogue;
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;
use tempfile::NamedTempFile;

const PREFIX: &str = "field-gateway-";

#[derive(Serialize, Deserialize)]
pub struct Entry<T> {
    pub map: String,
    pub instance: Option<Instance>,
    pub devices: Vec<T>,
}

/// The entry counts until the file is dropped, or the process ends.
pub fn register(dir: &Path, entry: &Entry<&Needs>) -> Result<NamedTempFile, Error> {
    let create = || {
        running(dir)?;
        let mut file = NamedTempFile::with_prefix_in(PREFIX, dir)?;
        file.as_file().lock()?;
        file.write_all(&serde_json::to_vec(entry)?).map(|()| file)
    };
    create().map_err(|cause| field::Error::File { path: dir.into(), cause }.into())
}

/// It removes the files of gateways that were killed. A gateway that has not written its file yet is left
/// out, as is one that starts later: each checks its map by itself when it joins a plan.
fn running(dir: &Path) -> io::Result<Vec<Entry<Needs>>> {
    let (found, mut entries) = (fs::read_dir(dir)?.flatten(), Vec::new());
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
    let entries = running(dir).map_err(|cause| field::Error::File { path: dir.into(), cause })?;
    for Entry { map, instance, devices } in entries {
        let mut carriers = HashMap::<_, Vec<_>>::new();
        for port in next.ports.iter().filter(|it| instance.is_none_or(|own| own == it.instance)) {
            for (&stream, &age) in port.streams.iter().zip(&port.ages_ms) {
                carriers.entry(&*next.streams[stream].column.name).or_default().push((port, age));
            }
        }
        let place = |name: &str| {
            let ((port, age), others) = carriers.get(name)?.split_first()?;
            let (is_sole, age) =
                (!port.is_paired || !others.is_empty(), Duration::from_millis(*age));
            Some(Placed { controller: port.controller.clone(), is_sole, age })
        };
        let place =
            |name: &str| Whereabouts::new(place(name), || next.may_be_elsewhere(name, instance));
        for needs in &devices {
            let fit = needs.fit(Duration::from_millis(next.max_age_ms), place);
            deadlines::check(&fit)
                .map_err(|(line, cause)| map::fault(map.as_ref(), line, cause))?;
        }
    }
    Ok(())
}
