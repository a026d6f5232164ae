//! The file whose bytes drivers lock to own inputs. No start replaces it, so no owner has to race for
//! its inputs again.
//!
//! It lists every field input that the host has had, and a name's line is its number. The kernel joins
//! locks on neighbouring bytes, and searches all the others each time, so a hash would not do.

use crate::{Error, Instance};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

/// Beside the catalogue.
pub const FILE: &str = "field.lock";
/// There is a byte for each input on the homes, and as many for the standbys.
const INPUT_BYTES: u32 = 1 << 30;

fn byte(instance: Instance, number: u32) -> u32 {
    instance as u32 * INPUT_BYTES + number
}

fn open(path: &Path) -> io::Result<File> {
    File::options().read(true).append(true).create(true).mode(0o600).open(path)
}

/// For a host: gives each of these inputs its number. The file needs no sync, since what a power cut
/// takes from it, it takes with all locks.
pub fn enrol<'a>(dir: &Path, names: impl Iterator<Item = &'a str>) -> io::Result<Vec<u32>> {
    let (mut file, mut text) = (open(&dir.join(FILE))?, Vec::new());
    file.read_to_end(&mut text)?;
    // Each name follows a line break, so a torn one is only a name that nobody has.
    let lines = Vec::from_iter(text.split(|&byte| byte == b'\n'));
    let known = HashMap::<_, _>::from_iter(lines.iter().copied().zip(0..));
    let (mut free, mut added) = (lines.len() as u32.., String::new());
    let numbers = Vec::from_iter(names.map(|name| {
        known.get(name.as_bytes()).copied().unwrap_or_else(|| {
            added.extend(["\n", name]);
            free.next().expect("it has no end")
        })
    }));
    file.write_all(added.as_bytes()).map(|()| numbers)
}

/// For a host: each input that it has ever had, and whether a driver of any protocol owns it just now.
pub fn owned(dir: &Path) -> io::Result<BTreeMap<String, bool>> {
    let (mut file, mut text) = (File::open(dir.join(FILE))?, Vec::new());
    file.read_to_end(&mut text)?;
    let is_owned = |instance, number| cells::lock::is_locked(&file, byte(instance, number));
    let entry = |(name, number)| {
        let is_owned = is_owned(Instance::Home, number)? || is_owned(Instance::Standby, number)?;
        Ok((String::from_utf8_lossy(name).into(), is_owned))
    };
    text.split(|&byte| byte == b'\n').zip(0..).map(entry).collect()
}

/// One driver's locks.
pub(crate) struct Owner {
    file: File,
    path: PathBuf,
    /// None for a driver that serves both, whichever a plan gives its machine.
    instance: Option<Instance>,
    numbers: BTreeSet<u32>,
}

impl Owner {
    pub fn new(dir: &Path, instance: Option<Instance>) -> Result<Self, Error> {
        let path = dir.join(FILE);
        let file = open(&path).map_err(|cause| Error::File { path: path.clone(), cause })?;
        Ok(Self { file, path, instance, numbers: BTreeSet::new() })
    }

    /// Gives up all but the `kept` inputs. If the file has been deleted or put back, it goes over to the
    /// host's, where those have to be taken again.
    pub fn review(&mut self, kept: &BTreeSet<u32>) -> Result<(), Error> {
        (&self.numbers - kept).into_iter().try_for_each(|number| self.release(number))?;
        let inodes =
            self.file.metadata().and_then(|own| Ok((own.ino(), self.path.metadata()?.ino())));
        if !inodes.is_ok_and(|(own, present)| own == present) {
            self.file = open(&self.path).map_err(|cause| self.failed(cause))?;
        }
        Ok(())
    }

    /// Returns false if another driver has it. Some of its locks may then have been taken.
    pub fn take(&mut self, number: u32) -> Result<bool, Error> {
        self.numbers.insert(number);
        let lock = |is_own, byte| Ok(is_own && cells::lock::try_lock(&self.file, byte)?);
        self.bytes(number).try_fold(true, lock).map_err(|cause| self.failed(cause))
    }

    pub fn release(&mut self, number: u32) -> Result<(), Error> {
        self.numbers.remove(&number);
        let unlock = |byte| cells::lock::unlock(&self.file, byte);
        self.bytes(number).try_for_each(unlock).map_err(|cause| self.failed(cause))
    }

    fn bytes(&self, number: u32) -> impl Iterator<Item = u32> {
        let all = [Instance::Home, Instance::Standby].into_iter();
        let served = all.filter(|&it| self.instance.is_none_or(|own| own == it));
        served.map(move |it| byte(it, number))
    }

    fn failed(&self, cause: io::Error) -> Error {
        Error::File { path: self.path.clone(), cause }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_input_keeps_its_number_whatever_others_come_and_go() {
        let dir = tempfile::tempdir().unwrap();
        let numbers = |names: &[&str]| enrol(dir.path(), names.iter().copied()).unwrap();
        assert_eq!(numbers(&["a", "b"]), [1, 2]);
        open(&dir.path().join(FILE)).unwrap().write_all(b"\ntor").unwrap();
        assert_eq!(numbers(&["torn", "b"]), [4, 2]);
        assert_eq!(numbers(&["a", "torn"]), [1, 4]);
    }
}
