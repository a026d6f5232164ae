//! The files in which a host notes what its data is: its record, the stamps on its recorders' disks, and the mark of
//! a first start. `control::Host` gives them their meaning.

use crate::change::Succession;
use crate::error::{At, Error};
use crate::share::Share;
use crate::starts::{Start, Starts};
use crate::{Birth, HostBundle, inventory, names, stored};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind::{NotFound, PermissionDenied, ReadOnlyFilesystem};
use std::path::{Path, PathBuf};

const STAMP: &str = "stamp.json";
const ASIDE: &str = "abandoned-";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskStanding {
    /// `begin` or the neighbours have yet to say, and the recorders must not start.
    #[default]
    Unknown,
    /// The host's first disk.
    First,
    /// The host has had another disk before, or has no recorder.
    Later,
    /// A later generation has taken the host's place, or a change has left the host out.
    Replaced,
}

/// The contents of [`names::DISK`].
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Record {
    /// The [first plan](HostBundle::first_plan) when it was first written, to which the host may have to fall back.
    pub run: u64,
    pub host: u32,
    pub generation: u32,
    #[serde(default)]
    pub serial: u64,
    /// Drawn when the data directory was found empty.
    pub number: u64,
    pub standing: DiskStanding,
    /// By neighbour, the first such number that it has heard.
    pub neighbours: BTreeMap<u32, u64>,
    /// The last plan that has run here. It has the file made anew at each change.
    #[serde(default)]
    pub latest: Option<u64>,
    #[serde(default)]
    pub birth: Option<Birth>,
    /// Whether it was found to be a copy, and no other host has since said that it is of the present plan.
    #[serde(default)]
    pub is_put_back: bool,
    #[serde(default)]
    pub starts: Starts,
    /// By which the latest plan came, in case that plan's own files are damaged.
    #[serde(default)]
    pub succession: Option<Succession>,
    /// The last start at which no recorder had a disk of an unknown plan.
    #[serde(default)]
    pub stamped: Option<Start>,
    /// By neighbour, its starts when it last had this host's plan.
    #[serde(default)]
    pub met: BTreeMap<u32, Starts>,
    /// Whether it has begun a plan with no recorder here, and has had no store since.
    #[serde(default)]
    pub is_unused: bool,
}

/// What a recorder's disk has been through.
#[derive(Clone, Serialize, Deserialize)]
pub struct Stamp {
    /// As [`Record::run`], which tells a disk of another deployment.
    pub first_plan: u64,
    pub plan: u64,
    pub starts: Starts,
}

impl HostBundle {
    /// The plan of its bundle. A run has no bundle, and goes by the plan with which it began.
    pub fn first_plan(&self) -> Result<u64, Error> {
        Ok(match self.opening.earlier_plans.first() {
            Some(&first) if self.is_local() => first,
            _ if self.opening.succession.is_some() => Share::read(&self.original)?.run,
            _ => self.plan(),
        })
    }

    /// Any record, and whether it is a copy.
    pub fn read_record(&self) -> Result<Option<(Record, bool)>, Error> {
        let path = self.data.join(names::DISK);
        let record = match stored::read_checked_json::<Record>(&path) {
            Err(Error::File { cause, .. }) if cause.kind() == NotFound => None,
            read => Some(read?),
        };
        if self.is_local() {
            // A run is moved as a whole, and may have been made among the remains of another.
            let run = self.first_plan()?;
            let record = record.filter(|it| it.run == run).or_else(|| self.released_record(run));
            return Ok(record.map(|it| (it, false)));
        }
        let around = [&self.data, &self.original].into_iter().filter(|it| path.starts_with(it));
        let is_copy = |it: Birth| {
            !it.is_of(&path) || around.clone().any(|dir| Birth::is_displaced(dir, &path))
        };
        let is_copy = record.as_ref().and_then(|it| it.birth).is_some_and(is_copy);
        Ok(record.map(|it| (it, is_copy)))
    }

    /// A run of an earlier release has only its starts.
    fn released_record(&self, run: u64) -> Option<Record> {
        #[derive(Deserialize)]
        struct Released {
            starts: Starts,
        }
        let Released { starts } = stored::read_checked_json(&self.data.join(names::STARTS)).ok()?;
        let (stamped, standing) = (starts.last(), DiskStanding::Later);
        Some(Record { run, standing, starts, stamped, ..Record::default() })
    }

    pub fn write_record(&self, record: &Record) -> Result<(), Error> {
        let text = |birth| stored::checked_json(&Record { birth: Some(birth), ..record.clone() });
        Birth::write(&self.data.join(names::DISK), text)
    }

    /// One more witness, against a `begin` from an old copy of the bundles. It names the plan, since another
    /// deployment's bundle may be copied over this one.
    pub fn mark_started(&self) -> Result<(), Error> {
        let mark = self.dir.join(names::STARTED);
        match net::files::write_private(&mark, self.plan().to_string().as_bytes()) {
            Err(cause) if matches!(cause.kind(), PermissionDenied | ReadOnlyFilesystem) => Ok(()),
            outcome => outcome.at(&mark),
        }
    }

    /// A run begins when it is made. Earlier releases left the mark empty.
    pub fn has_started(&self) -> bool {
        let mark = fs::read_to_string(self.dir.join(names::STARTED));
        self.is_local()
            || mark.is_ok_and(|it| {
                it == self.plan().to_string() || (it.is_empty() && self.is_unlisted)
            })
    }

    /// Gives the files of an earlier release their inventory.
    pub fn adopt(&self) {
        if self.is_unlisted
            && !self.is_local()
            && self.check_client().is_ok()
            && (!self.has_started() || self.mark_started().is_ok())
        {
            inventory::adopt(&self.dir);
        }
    }

    /// The names of its recorders' disks, those that it had under earlier plans included.
    pub fn disks(&self) -> impl Iterator<Item = String> + use<> {
        let entries =
            fs::read_dir(self.data.join(names::RECORDERS)).into_iter().flatten().flatten();
        entries.filter(|it| it.path().is_dir()).filter_map(|it| it.file_name().into_string().ok())
    }

    pub fn read_stamp(&self, disk: &str) -> Option<Stamp> {
        stored::read_checked_json(&self.disk_of(disk).join(STAMP)).ok()
    }

    /// It is not synced.
    pub fn write_stamp(&self, disk: &str, stamp: &Stamp) -> std::io::Result<()> {
        let mut file = net::files::create_private(&self.disk_of(disk).join(STAMP))?;
        std::io::Write::write_all(&mut file, &stored::checked_json(stamp))
    }

    /// Empties a disk, which may be a mount point, and returns where its files are now. Its stamp goes last, so
    /// that a move which is cut short is made again.
    pub fn set_disk_aside(&self, disk: &str) -> Result<PathBuf, Error> {
        let disk = self.disk_of(disk);
        let names = fs::read_dir(&disk).at(&disk)?.flatten().map(|entry| entry.file_name());
        let mut names = Vec::from_iter(names.filter(|it| !it.to_string_lossy().starts_with(ASIDE)));
        names.sort_by_key(|name| (name != "store", name == STAMP));
        move_aside(&disk, names)
    }

    /// Leaves the host with its bundle's plan, and returns where the other plan's opening is now.
    pub fn set_plan_aside(&self) -> Result<PathBuf, Error> {
        move_aside(&self.data, [names::OPENING.into()])
    }

    /// Whether it has no other plan to fall back to.
    pub fn runs_its_bundle(&self) -> bool {
        self.dir == self.original
    }
}

fn move_aside(
    dir: &Path,
    names: impl IntoIterator<Item = std::ffi::OsString>,
) -> Result<PathBuf, Error> {
    let mut places = (1..).map(|number| dir.join(format!("{ASIDE}{number}")));
    let aside = places.find(|it| !it.exists()).expect("the numbers do not end");
    net::files::create_private_dir(&aside).at(&aside)?;
    for name in names {
        fs::rename(dir.join(&name), aside.join(name))
            .and_then(|()| net::files::sync(dir))
            .at(dir)?;
    }
    net::files::sync(&aside).at(&aside).map(|()| aside)
}

/// By which the plan came whose share is in a host's data, if its record says so.
pub(crate) fn recorded_succession(data: &Path) -> Option<Succession> {
    let succession =
        stored::read_checked_json::<Record>(&data.join(names::DISK)).ok()?.succession?;
    (Share::read(data).ok()?.run == succession.plan).then_some(succession)
}
