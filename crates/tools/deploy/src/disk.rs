//! Telling a host's first start from a start on a wiped disk, which look the same from inside.
//!
//! An empty data directory gets a random number. Every host keeps, durably, the first number that
//! it hears from each neighbour with recorders. A host marks its recorders' disks whole only once `begin` has
//! invited its present number, and *all* its neighbours have kept that. After a wipe its number is
//! new, so nobody invites it. Any one neighbour with its memory intact denies it, and then the
//! recorders start empty and catch up from their peers.
//!
//! The record also holds its own [`Birth`], by which a host knows that its data has been put back, and
//! the [`Starts`] by which its neighbours know its history.

use crate::abandoned::Foreign;
use crate::change::Succession;
use crate::error::{At, Error};
use crate::share::Share;
use crate::starts::{Start, Starts};
use crate::{Birth, DirLock, HostBundle, abandoned, inventory, names, stored};
use net::Tenure;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind::{NotFound, PermissionDenied, ReadOnlyFilesystem};
use std::path::{Path, PathBuf};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskStanding {
    /// `begin` or the neighbours have yet to say, and the recorders must not start.
    Unknown,
    /// The host's first disk.
    First,
    /// The host has had another disk before, or has no recorder.
    Later,
    /// A later generation has taken the host's place, or a change has left the host out.
    Replaced,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Record {
    /// The plan of the bundle with which it was first written, to which the host may have to fall back.
    run: u64,
    host: u32,
    generation: u32,
    #[serde(default)]
    serial: u64,
    number: u64,
    standing: DiskStanding,
    neighbours: BTreeMap<u32, u64>,
    /// The last plan that has run here. It has the file made anew at each change.
    #[serde(default)]
    latest: Option<u64>,
    #[serde(default)]
    birth: Option<Birth>,
    /// Whether it was found to be a copy, and no other host has since said that it is of the present plan.
    #[serde(default)]
    is_put_back: bool,
    #[serde(default)]
    starts: Starts,
    /// By which the latest plan came, in case that plan's own files are damaged.
    #[serde(default)]
    succession: Option<Succession>,
    /// The last of those at which no recorder had a disk of an unknown plan.
    #[serde(default)]
    stamped: Option<Start>,
    /// By neighbour, its starts when it last had this host's plan.
    #[serde(default)]
    met: BTreeMap<u32, Starts>,
    /// Whether it has begun a plan with no recorder here, and has had no store since.
    #[serde(default)]
    is_unused: bool,
}

impl Record {
    fn write(&self, path: &Path) -> Result<(), Error> {
        Birth::write(path, |it| stored::checked_json(&Self { birth: Some(it), ..self.clone() }))
    }
}

/// A host's data directory, locked.
pub struct Disk {
    path: PathBuf,
    record: Record,
    invited: bool,
    /// Whether the record has notes of neighbours that its file lacks.
    has_met_more: bool,
    foreign: Foreign,
    awaits_stores: bool,
    /// Whether it had any at its start, as when it failed while it staged the plan. None is made anew then.
    had_stores: bool,
    _lock: DirLock,
}

impl Disk {
    pub fn open(bundle: &HostBundle) -> Result<Self, Error> {
        if let Some(dir) =
            [&bundle.dir, &bundle.data].into_iter().find(|dir| dir.join(names::MANIFEST).exists())
        {
            return Err(Error::Refused(format!(
                "{} holds a local run or a client bundle, not a host's files",
                dir.display()
            )));
        }
        let lock = DirLock::take(&bundle.data)?;
        let (run, host, tenure) = (bundle.share.run, bundle.number(), bundle.host().tenure());
        let (path, data) = (bundle.data.join(names::DISK), bundle.data.display());
        let (earlier, has_changed) =
            (&bundle.opening.earlier_plans, bundle.opening.succession.is_some());
        let (found, is_damaged) = match stored::read_checked_json::<Record>(&path) {
            Err(Error::File { cause, .. }) if cause.kind() == NotFound => (None, false),
            Err(Error::Damaged { .. }) => (None, true),
            read => (Some(read?), false),
        };
        // Data from before an upgrade or a restore is as good as none.
        let found = found.filter(|record| has_changed || !earlier.contains(&record.run));
        let mut record = if let Some(record) = &found {
            record.clone()
        } else {
            let has_run = is_damaged || has_started(bundle);
            let standing = if has_run || !bundle.share.has_recorders() {
                DiskStanding::Later
            } else {
                DiskStanding::Unknown
            };
            Record {
                run: if has_changed { Share::read(&bundle.original)?.run } else { run },
                host,
                generation: 0,
                serial: 0,
                number: rand::random(),
                standing,
                neighbours: BTreeMap::new(),
                latest: None,
                birth: None,
                is_put_back: false,
                starts: Starts::default(),
                succession: None,
                stamped: None,
                met: BTreeMap::new(),
                is_unused: false,
            }
        };
        let has_gone_back =
            record.latest.replace(run).is_some_and(|it| it != run && !earlier.contains(&it));
        let mut around =
            [&bundle.data, &bundle.original].into_iter().filter(|it| path.starts_with(it));
        let is_copy =
            |it: Birth| !it.is_of(&path) || around.any(|dir| Birth::is_displaced(dir, &path));
        let is_copied = has_gone_back || record.birth.is_some_and(is_copy);
        record.is_put_back |= is_copied;
        if has_changed && record.standing == DiskStanding::Unknown {
            record.standing = DiskStanding::Later;
        }
        if (record.run != run && !earlier.contains(&record.run)) || record.host != host {
            return Err(Error::Refused(format!(
                "{data} holds the data of another host or deployment"
            )));
        }
        let last = Tenure { generation: record.generation, serial: record.serial };
        if last < tenure {
            let Tenure { generation, serial } = tenure;
            record = Record { generation, serial, standing: DiskStanding::Later, ..record };
        }
        if last > tenure || record.standing == DiskStanding::Replaced {
            return Err(replaced(bundle));
        }
        let has_recorders = bundle.share.has_recorders();
        record.is_unused = !has_recorders || record.is_unused && bundle.opening.was_absent;
        // Its recorders may have run on the original, whose number their peers then know.
        if record.is_unused && is_copied {
            record.number = rand::random();
        }
        // A full disk must not keep the controllers down, and the next start works these out again.
        let is_known = found.as_ref().is_some_and(|it| {
            let is_unused = if has_recorders { it.is_unused } else { record.is_unused };
            Record {
                number: record.number,
                latest: record.latest,
                is_put_back: record.is_put_back,
                is_unused,
                ..it.clone()
            } == record
        });
        let have_begun = has_recorders && record.standing != DiskStanding::Unknown;
        let foreign = Foreign::find(bundle, record.run, record.stamped, have_begun);
        let mut started = record.clone();
        started.starts.add();
        started.succession = bundle.opening.succession.clone().or(started.succession);
        started.stamped = if foreign.is_empty() { started.starts.last() } else { record.stamped };
        match started.write(&path) {
            Ok(()) => record = started,
            // The last write may lack its sync.
            Err(_) if is_known => net::files::sync(&bundle.data).at(&bundle.data)?,
            Err(error) => return Err(error),
        }
        if foreign.is_empty() {
            abandoned::stamp(bundle, record.run, &record.starts);
        }
        if bundle.is_unlisted
            && bundle.check_client().is_ok()
            && (!has_started(bundle) || mark_started(bundle).is_ok())
        {
            inventory::adopt(&bundle.dir);
        }
        let awaits_stores = record.is_unused && has_recorders;
        Ok(Self {
            path,
            record,
            invited: false,
            has_met_more: false,
            foreign,
            awaits_stores,
            had_stores: awaits_stores && bundle.recorders().any(|(_, it)| it.has_store()),
            _lock: lock,
        })
    }

    pub fn number(&self) -> u64 {
        self.record.number
    }

    /// The number, if neighbours are to keep it.
    pub fn to_witness(&self, bundle: &HostBundle) -> Option<u64> {
        bundle.share.has_recorders().then_some(self.record.number)
    }

    pub fn standing(&self) -> DiskStanding {
        self.record.standing
    }

    /// Whether the data is a copy, and so may be from before a change.
    pub fn is_put_back(&self) -> bool {
        self.record.is_put_back
    }

    /// Takes the other hosts' word that its plan is the present one.
    pub fn confirm(&mut self) {
        // If that cannot be stored, the next start asks again.
        if std::mem::take(&mut self.record.is_put_back) {
            let _ = self.record.write(&self.path);
        }
    }

    pub fn starts(&self) -> &Starts {
        &self.record.starts
    }

    /// A neighbour's starts when it last had this host's plan.
    pub fn met(&self, neighbour: u32) -> Starts {
        self.record.met.get(&neighbour).cloned().unwrap_or_default()
    }

    /// For a neighbour with the same plan, which has `met` this host after some starts. Whichever of the two
    /// has lost starts takes them back. Returns whether this one has.
    pub fn meet(&mut self, neighbour: u32, starts: &Starts, met: &Starts) -> bool {
        let noted = self.record.met.entry(neighbour).or_default();
        if noted != starts && !starts.are_behind(noted) {
            noted.clone_from(starts);
            self.has_met_more = true;
        }
        self.record.starts.are_behind(met)
            && self.update(|record| record.starts.take_back(met)).is_ok()
    }

    /// The recorders' disks that are from a change that was undone, unless the host's other files are.
    pub fn abandoned(&self) -> &[PathBuf] {
        &self.foreign.abandoned
    }

    /// Moves the chosen ones of those, and returns where they are now.
    pub fn set_aside(
        &mut self,
        bundle: &HostBundle,
        chosen: impl Fn(&Path) -> bool,
    ) -> Vec<PathBuf> {
        let places = self.foreign.set_aside(chosen);
        let were_last = !places.is_empty() && self.foreign.is_empty();
        if were_last && self.update(|it| it.stamped = it.starts.last()).is_ok() {
            abandoned::stamp(bundle, self.record.run, &self.record.starts);
        }
        places
    }

    /// Whether it has missed the change that gave it its recorders, which must wait for [`Self::found_stores`].
    pub fn awaits_stores(&self) -> bool {
        self.awaits_stores
    }

    /// Whether that, or any abandoned disk, waits for the word of its zone's other hosts.
    pub fn awaits_peers(&self) -> bool {
        self.awaits_stores || !self.abandoned().is_empty()
    }

    /// For when those have answered. If they know it by no other disk, its recorders have never run and have
    /// lost nothing, so their empty stores count as whole. On a full disk, they go on waiting.
    pub fn found_stores(&mut self, bundle: &HostBundle, is_first_disk: bool) {
        self.awaits_stores = self.awaits_stores
            && ((is_first_disk && !self.had_stores && bundle.create_disks().is_err())
                || self.update(|record| record.is_unused = false).is_err());
    }

    /// Stores whom it has met. A note that is lost only notices less.
    pub fn save(&mut self) {
        self.has_met_more = self.has_met_more && self.record.write(&self.path).is_err();
    }

    /// For a host whose plan came by a change that was undone. Its nodes must have ended. It is to be opened
    /// again, and then has its bundle's plan. Returns where all else is now.
    pub fn give_up_plan(&mut self, bundle: &HostBundle) -> Result<Vec<PathBuf>, Error> {
        if bundle.dir == bundle.original {
            return Err(Error::Refused(format!(
                "{} is from a change that was undone; start this host on a bundle of the plan that the others run",
                bundle.dir.display()
            )));
        }
        // All these are of the abandoned history.
        self.update(|it| (it.starts, it.met, it.succession) = Default::default())?;
        abandoned::give_up_plan(bundle)
    }

    /// Takes in `begin`'s leave for one disk, which holds until this process ends.
    pub fn invite(&mut self, number: Option<u64>) {
        self.invited |= number == Some(self.number());
    }

    pub fn is_invited(&self) -> bool {
        self.invited
    }

    /// Whether `number` is the first disk that we know of a neighbour. A yes is durable.
    pub fn witness(&mut self, neighbour: u32, number: u64) -> Result<bool, Error> {
        if !self.record.neighbours.contains_key(&neighbour) {
            self.update(|record| record.neighbours.extend([(neighbour, number)]))?;
        }
        Ok(self.record.neighbours[&neighbour] == number)
    }

    /// For hosts that have no recorder under the present plan, and so no disk to lose.
    pub fn forget_disks(&mut self, hosts: &BTreeSet<u32>) -> Result<(), Error> {
        if !hosts.iter().any(|it| self.record.neighbours.contains_key(it)) {
            return Ok(());
        }
        self.update(|record| record.neighbours.retain(|it, _| !hosts.contains(it)))
    }

    /// Takes the neighbours' verdict on a disk whose standing is unknown.
    pub fn settle(&mut self, bundle: &HostBundle, first: bool) -> Result<(), Error> {
        if first {
            bundle.create_disks()?;
        }
        self.update(|record| {
            record.standing = if first { DiskStanding::First } else { DiskStanding::Later }
        })?;
        mark_started(bundle)
    }

    /// Keeps this generation from ever starting here again, and gives the error to end with.
    pub fn retire(&mut self, bundle: &HostBundle) -> Error {
        self.update(|record| record.standing = DiskStanding::Replaced)
            .err()
            .unwrap_or(replaced(bundle))
    }

    fn update(&mut self, change: impl FnOnce(&mut Record)) -> Result<(), Error> {
        let mut record = self.record.clone();
        change(&mut record);
        record.write(&self.path)?;
        self.record = record;
        Ok(())
    }
}

/// By which the plan came whose share is in a host's data, if its record says so.
pub(crate) fn recorded_succession(data: &Path) -> Option<Succession> {
    let succession =
        stored::read_checked_json::<Record>(&data.join(names::DISK)).ok()?.succession?;
    (Share::read(data).ok()?.run == succession.plan).then_some(succession)
}

/// One more witness, against a `begin` from an old copy of the bundles. It names the plan, since another
/// deployment's bundle may be copied over this one.
fn mark_started(bundle: &HostBundle) -> Result<(), Error> {
    let mark = bundle.dir.join(names::STARTED);
    match net::files::write_private(&mark, bundle.plan().to_string().as_bytes()) {
        Err(cause) if matches!(cause.kind(), PermissionDenied | ReadOnlyFilesystem) => Ok(()),
        outcome => outcome.at(&mark),
    }
}

/// Earlier releases left the mark empty.
fn has_started(bundle: &HostBundle) -> bool {
    let mark = std::fs::read_to_string(bundle.dir.join(names::STARTED));
    mark.is_ok_and(|it| it == bundle.plan().to_string() || (it.is_empty() && bundle.is_unlisted))
}

/// For a host that must end.
pub fn replaced(bundle: &HostBundle) -> Error {
    let net::Host { name, generation, .. } = bundle.host();
    Error::Refused(format!(
        "generation {generation} of host `{name}` has been replaced or retired, and must not run again"
    ))
}
