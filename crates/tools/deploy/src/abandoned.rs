//! Sets aside what a host has of a change that was undone. Nothing is deleted.
//!
//! A recorder's disk of a plan that its host has never had is either from an abandoned history, or the one
//! true disk in a host that was put back. So the host stamps each disk with its [`Starts`]. A disk of the
//! second kind has been through the start at which the host last ran on its own disks. But the host's
//! other files may be the ones from an abandoned history, so the zone's two other disks must bear them out.

use crate::error::{At, Error};
use crate::starts::{Start, Starts};
use crate::{HostBundle, names, stored};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

const STAMP: &str = "stamp.json";
const ASIDE: &str = "abandoned-";

#[derive(Serialize, Deserialize)]
struct Stamp {
    /// The plan of the host's bundle, which tells a disk of another deployment.
    first_plan: u64,
    plan: u64,
    starts: Starts,
}

fn disks(bundle: &HostBundle) -> impl Iterator<Item = PathBuf> + use<> {
    let entries = fs::read_dir(bundle.data.join(names::RECORDERS)).into_iter().flatten().flatten();
    entries.map(|entry| entry.path()).filter(|it| it.is_dir())
}

fn read_stamp(disk: &Path) -> Option<Stamp> {
    stored::read_checked_json(&disk.join(STAMP)).ok()
}

fn foreign_stamp(bundle: &HostBundle, disk: &Path) -> Option<Stamp> {
    let has_store = || bundle.recorders().any(|(_, it)| it.data_dir == disk && it.has_store());
    read_stamp(disk).filter(|it| !bundle.plans().contains(&it.plan) && !has_store())
}

/// Whether a disk is of a plan that its host has never had.
pub(crate) fn is_foreign(bundle: &HostBundle, disk: &Path) -> bool {
    foreign_stamp(bundle, disk).is_some()
}

impl HostBundle {
    /// The zone of its recorder that has this disk, if any has.
    pub fn zone_on(&self, disk: &Path) -> Option<u32> {
        self.share.members.iter().find(|it| self.disk_of(&it.node.name) == disk)?.node.zone
    }
}

/// A host's disks of plans that it has never had.
#[derive(Default)]
pub(crate) struct Foreign {
    /// Of its own deployment, and without the start at which it last ran. Or of one that it was restored from.
    pub abandoned: Vec<PathBuf>,
    others: Vec<PathBuf>,
}

impl Foreign {
    /// Until its recorders `have_begun`, `begin` may yet make them new stores beside any others.
    pub fn find(
        bundle: &HostBundle,
        first_plan: u64,
        last: Option<Start>,
        have_begun: bool,
    ) -> Self {
        let mut found = Self::default();
        for disk in disks(bundle) {
            let Some(stamp) = foreign_stamp(bundle, &disk) else { continue };
            let is_abandoned = match stamp.first_plan == first_plan {
                true => last.is_some_and(|it| stamp.starts.lack(it)),
                false => have_begun && bundle.plans().contains(&stamp.first_plan),
            };
            if is_abandoned {
                found.abandoned.push(disk);
            } else {
                found.others.push(disk);
            }
        }
        found.abandoned.sort();
        found
    }

    pub fn is_empty(&self) -> bool {
        self.abandoned.is_empty() && self.others.is_empty()
    }

    /// Returns where the chosen abandoned ones are now. One that cannot be moved is left to be refused.
    pub fn set_aside(&mut self, chosen: impl Fn(&Path) -> bool) -> Vec<PathBuf> {
        let set_aside = |disk: PathBuf| empty(&disk).map_err(|_| self.others.push(disk)).ok();
        self.abandoned.extract_if(.., |it| chosen(it)).filter_map(set_aside).collect()
    }
}

/// A stamp that is lost only leaves its disk to be refused, so none is synced.
pub(crate) fn stamp(bundle: &HostBundle, first_plan: u64, starts: &Starts) {
    let stamp = Stamp { first_plan, plan: bundle.plan(), starts: starts.clone() };
    for disk in disks(bundle) {
        let _ = net::files::create_private(&disk.join(STAMP))
            .and_then(|mut it| std::io::Write::write_all(&mut it, &stored::checked_json(&stamp)));
    }
}

/// For each start of a plan on one machine, which has no [`crate::Disk`] to keep its starts. Returns where it
/// has put any disks.
pub fn sift_run(bundle: &HostBundle) -> Result<Vec<PathBuf>, Error> {
    #[derive(Default, Serialize, Deserialize)]
    struct Record {
        starts: Starts,
    }
    let path = bundle.data.join(names::STARTS);
    let mut record: Record = stored::read_checked_json(&path).unwrap_or_default();
    let first_plan = bundle.opening.earlier_plans.first().copied().unwrap_or(bundle.plan());
    let mut foreign = Foreign::find(bundle, first_plan, record.starts.last(), false);
    if !foreign.abandoned.is_empty() && !is_borne_out(bundle, &record.starts) {
        let disks = Vec::from_iter(foreign.abandoned.iter().map(|it| it.display().to_string()));
        return Err(Error::Refused(format!(
            "the other files of {} have not had the change that these disks are from: {}; take all files from one whole copy",
            bundle.data.display(),
            disks.join(", ")
        )));
    }
    let set_aside = foreign.set_aside(|_| true);
    record.starts.add();
    if foreign.is_empty()
        && net::files::write_private(&path, &stored::checked_json(&record)).is_ok()
    {
        stamp(bundle, first_plan, &record.starts);
    }
    Ok(set_aside)
}

/// Whether two disks of each zone of a run have whole stores of its plan, and are not from before the last of these starts.
fn is_borne_out(bundle: &HostBundle, starts: &Starts) -> bool {
    let mut counts = BTreeMap::<u32, usize>::new();
    for (_, recorder) in bundle.recorders() {
        let is_old = read_stamp(&recorder.data_dir).is_some_and(|it| it.starts.are_behind(starts));
        *counts.entry(recorder.image.zone).or_default() +=
            usize::from(!is_old && recorder.has_whole_store());
    }
    counts.values().all(|&count| count > 1)
}

/// Leaves a host with its bundle's plan and empty disks. Returns where the rest is now.
pub(crate) fn give_up_plan(bundle: &HostBundle) -> Result<Vec<PathBuf>, Error> {
    let mut places = disks(bundle).map(|disk| empty(&disk)).collect::<Result<Vec<_>, _>>()?;
    places.push(move_aside(&bundle.data, [names::OPENING.into()])?);
    Ok(places)
}

/// The disk itself may be a mount point. Its stamp goes last, so that a move which is cut short is made again.
fn empty(disk: &Path) -> Result<PathBuf, Error> {
    let names = fs::read_dir(disk).at(disk)?.flatten().map(|entry| entry.file_name());
    let mut names = Vec::from_iter(names.filter(|it| !it.to_string_lossy().starts_with(ASIDE)));
    names.sort_by_key(|name| (name != "store", name == STAMP));
    move_aside(disk, names)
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
