//! What ties the files of a run, a bundle, a host's data or a backup to one plan.
//!
//! The settings' file lists the checksum of each other file, and has one of its own. It also counts how
//! often it has been written. The network's file repeats that count afterwards, which shows up
//! settings that are put back alone.
//!
//! Release 0.4.0 made no list. Its directories are checked as far as their files name each other, and
//! are then [adopted](adopt).

use crate::error::{At, Error};
use crate::{InputMode, Settings, names, stored};
use net::Network;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io::ErrorKind::NotFound;
use std::os::unix::fs::MetadataExt;
use std::{fs, path::Path};

/// Which stands for all of a host's `client/`.
pub(crate) const CLIENT_SETTINGS: &str = "client/settings.json";
const KEY: &str = "inventory";
/// The count of a plan's first settings.
const FIRST: u64 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Inventory {
    count: u64,
    files: BTreeMap<String, String>,
}

#[derive(Serialize)]
struct Beside<'a, T, U> {
    #[serde(flatten)]
    value: &'a T,
    inventory: U,
}

/// A directory's settings, once the files that were asked for have been found to be their plan's.
pub struct Checked {
    pub settings: Settings,
    /// If not, nothing could be checked.
    pub is_listed: bool,
}

/// Refuses any of these files that is missing, is another than the plan's, or is there although the
/// plan has none.
pub fn check(dir: &Path, files: &[&str]) -> Result<Checked, Error> {
    let least = count_in_network(dir)?;
    let (settings, inventory) = read(dir)?;
    if inventory.as_ref().map_or(0, |it| it.count) < least {
        return Err(stray(dir, names::SETTINGS, &format!("is older than {}", names::NETWORK)));
    }
    if let Some(inventory) = &inventory {
        for &name in files {
            let fault = match (inventory.files.get(name), checksum(dir, name)?) {
                (listed, found) if listed == found.as_ref() => continue,
                (_, None) => "is missing",
                (None, _) => "is no file of the plan in settings.json",
                _ => "is damaged, or is from another plan than settings.json",
            };
            return Err(stray(dir, name, fault));
        }
    }
    Ok(Checked { settings, is_listed: inventory.is_some() })
}

pub(crate) fn stray(dir: &Path, name: &str, fault: &str) -> Error {
    let path = dir.join(name);
    Error::Refused(format!("{} {fault}", path.display()))
}

/// Writes the two files of a directory that is not complete yet.
pub fn draft(dir: &Path, settings: &Settings, network: &Network) -> Result<(), Error> {
    stored::write_json(&dir.join(names::NETWORK), network)?;
    stored::write_json(&dir.join(names::SETTINGS), settings)
}

/// Writes the network's file of a directory that nobody reads before it is [tied](tie).
pub(crate) fn write_network_ahead(dir: &Path, network: &Network) -> Result<(), Error> {
    write_beside(&dir.join(names::NETWORK), network, FIRST)
}

/// Takes the files that are there for those of one plan, unless they have been listed before.
pub fn tie(dir: &Path) -> Result<(), Error> {
    let (settings, None) = read(dir)? else { return Ok(()) };
    let (client, network) = (dir.join(names::CLIENT), dir.join(names::NETWORK));
    if is_hosts(dir) && client.join(names::SETTINGS).exists() {
        tie(&client)?;
    }
    let lacks_count = network.exists() && count_in_network(dir)? == 0;
    let network = lacks_count.then(|| stored::read_json(&network)).transpose()?;
    write(dir, &settings, network.as_ref())
}

/// Ties a directory of 0.4.0 that has been opened. One that is another user's, is shared with others, or
/// cannot be written stays as it is, since the new files would be private.
pub fn adopt(dir: &Path) {
    let user = rustix::process::geteuid().as_raw();
    let is_private = |it: fs::Metadata| it.uid() == user && it.mode() & 0o077 == 0;
    if [names::SETTINGS, names::NETWORK]
        .iter()
        .all(|it| dir.join(it).metadata().is_ok_and(is_private))
    {
        let _ = tie(dir);
    }
}

/// Gives a directory new settings, and any new network. Its list stays as it is, if it has one.
pub fn write(dir: &Path, settings: &Settings, network: Option<&Network>) -> Result<(), Error> {
    let (count, files) = match read(dir)?.1 {
        Some(Inventory { count, files }) => (count.saturating_add(1), files),
        None => (FIRST.max(count_in_network(dir)?), list(dir, settings)?),
    };
    write_beside(&dir.join(names::SETTINGS), settings, Inventory { count, files })?;
    network.map_or(Ok(()), |network| write_beside(&dir.join(names::NETWORK), network, count))
}

fn list(dir: &Path, settings: &Settings) -> Result<BTreeMap<String, String>, Error> {
    use names::{EARLIER, MANIFEST, MODEL, OPENING, ORIGIN, PAST, PLAN_INFO, SHARE};
    let listed: &[&str] = match is_hosts(dir) {
        true => &[SHARE, OPENING, CLIENT_SETTINGS],
        false => &[MANIFEST, MODEL, PAST, EARLIER, PLAN_INFO, SHARE, OPENING, ORIGIN],
    };
    let (spool, mut files) = (spool(settings).filter(|_| is_hosts(dir)), BTreeMap::new());
    for name in listed.iter().copied().chain(spool.as_deref()) {
        files.extend(checksum(dir, name)?.map(|it| (name.into(), it)));
    }
    Ok(files)
}

/// A host's copy of the input file. A run on one machine makes its own again at each start.
pub(crate) fn spool(settings: &Settings) -> Option<String> {
    let InputMode::File { checksum, .. } = settings.inputs else { return None };
    Some(names::spool(Path::new(""), checksum).display().to_string())
}

pub(crate) fn is_hosts(dir: &Path) -> bool {
    !dir.join(names::MANIFEST).exists()
}

fn read(dir: &Path) -> Result<(Settings, Option<Inventory>), Error> {
    let path = dir.join(names::SETTINGS);
    let mut all: serde_json::Map<_, _> = stored::read_checked_json(&path)?;
    let inventory = all.remove(KEY).map(serde_json::from_value).transpose();
    let both = inventory.and_then(|it| Ok((serde_json::from_value(all.into())?, it)));
    both.map_err(|cause| stored::damaged(&path, cause))
}

fn checksum(dir: &Path, name: &str) -> Result<Option<String>, Error> {
    let path = dir.join(name);
    match fs::read(&path) {
        Err(error) if error.kind() == NotFound => Ok(None),
        read => Ok(Some(trace::checked::checksum(&read.at(&path)?))),
    }
}

/// It also checks that file, if there is one.
fn count_in_network(dir: &Path) -> Result<u64, Error> {
    #[derive(Deserialize)]
    struct Count {
        #[serde(default)]
        inventory: u64,
    }
    let path = dir.join(names::NETWORK);
    if path.exists() {
        stored::read_checked_json(&path).map(|it: Count| it.inventory)
    } else {
        Ok(0)
    }
}

fn write_beside(
    path: &Path,
    value: &impl Serialize,
    inventory: impl Serialize,
) -> Result<(), Error> {
    net::files::write_private(path, &stored::checked_json(&Beside { value, inventory })).at(path)
}
