//! Sets aside what a host has of a change that was undone. Nothing is deleted.
//!
//! A recorder's disk of a plan that its host has never had is either from an abandoned history, or the one
//! true disk in a host that was put back. So the host stamps each disk with its [`Starts`]. A disk of the
//! second kind has been through the start at which the host last ran on its own disks.

use crate::error::{At, Error};
use crate::starts::{Start, Starts};
use crate::{HostBundle, names, stored};
use serde::{Deserialize, Serialize};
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

fn foreign_stamp(bundle: &HostBundle, disk: &Path) -> Option<Stamp> {
    let stamp: Stamp = stored::read_checked_json(&disk.join(STAMP)).ok()?;
    (!bundle.plans().contains(&stamp.plan)).then_some(stamp)
}

/// Sets aside the disks that lack the `last` start. Returns where they are now, unless one of another
/// plan is left.
pub(crate) fn sift(
    bundle: &HostBundle,
    first_plan: u64,
    last: Option<Start>,
) -> Option<Vec<PathBuf>> {
    let foreign = disks(bundle).filter_map(|disk| Some((foreign_stamp(bundle, &disk)?, disk)));
    let set_aside = |(stamp, disk): (Stamp, PathBuf)| {
        let is_abandoned = stamp.first_plan == first_plan && stamp.starts.lack(last?);
        is_abandoned.then(|| empty(&disk).ok())?
    };
    foreign.map(set_aside).collect()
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
pub fn sift_run(bundle: &HostBundle) -> Vec<PathBuf> {
    #[derive(Default, Serialize, Deserialize)]
    struct Record {
        starts: Starts,
    }
    let path = bundle.data.join(names::STARTS);
    let mut record: Record = stored::read_checked_json(&path).unwrap_or_default();
    let first_plan = bundle.opening.earlier_plans.first().copied().unwrap_or(bundle.plan());
    let Some(set_aside) = sift(bundle, first_plan, record.starts.last()) else { return Vec::new() };
    record.starts.add();
    if net::files::write_private(&path, &stored::checked_json(&record)).is_ok() {
        stamp(bundle, first_plan, &record.starts);
    }
    set_aside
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
