//! What a host knows of its own data: whether that is its first disk, a later one, or a copy.
//!
//! A first start and a start on a wiped disk look the same from inside. So an empty data directory gets a random
//! number, and every host keeps, durably, the first number that it hears from each neighbour with recorders. A host
//! counts its recorders' empty stores as whole only once `begin` has invited its number, and *all* its neighbours
//! have kept that. After a wipe nobody invites the new number, and any neighbour with its memory intact denies it.
//!
//! A recorder's disk of a plan that its host has never had is either from an abandoned history, or the one true
//! disk in a host that was put back. So the host stamps each disk with its [`Starts`]. A true disk has been through
//! the start at which the host last ran on its own disks. But the host's other files may be the ones from an
//! abandoned history, so the zone's two other disks must confirm them.

use super::{End, Profile};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{boxed::Box, string::String, vec::Vec};
use deploy::change::Succession;
use deploy::disk::{Record, Stamp};
use deploy::starts::Starts;
use deploy::{DiskStanding, Error};
use net::Tenure;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub enum Found {
    Nothing,
    Damaged,
    Record { record: Box<Record>, is_copy: bool },
}

/// A host's small files, and what it can see of its recorders' disks. Each call is quick, and what it writes is
/// durable when it returns, unless it says otherwise. A disk goes by its recorder's name.
pub trait Storage {
    fn read_record(&mut self) -> Result<Found, Error>;
    fn write_record(&mut self, record: &Record) -> Result<(), Error>;
    /// Makes the record that is there durable. This needs no room.
    fn sync_record(&mut self) -> Result<(), Error>;
    /// The plan of the host's bundle.
    fn first_plan(&mut self) -> Result<u64, Error>;
    /// Whether the plan's files are marked as having had their first start.
    fn has_started(&mut self) -> bool;
    fn mark_started(&mut self) -> Result<(), Error>;

    /// Those that are sound.
    fn read_stamps(&mut self) -> BTreeMap<String, Stamp>;
    /// On every disk. A stamp that is lost only leaves its disk to be refused, so none need be durable.
    fn write_stamps(&mut self, stamp: &Stamp);
    /// Whether a disk has a store of the host's plan.
    fn has_store(&mut self, disk: &str) -> bool;
    /// Whether that store counts as whole. Its recorder must not be running.
    fn has_whole_store(&mut self, disk: &str) -> bool;
    /// The zone of each recorder that has not opened a whole store of the host's plan.
    fn lost_seats(&mut self) -> Vec<u32>;
    /// Gives each recorder an empty store that counts as whole.
    fn create_stores(&mut self) -> Result<(), Error>;
    /// Empties a disk, and keeps what it had.
    fn set_aside(&mut self, disk: &str) -> Result<(), Error>;
    /// The same for all disks, and then for the plan that a change has brought.
    fn set_plan_aside(&mut self) -> Result<(), Error>;

    /// By disk, the succession that its recorder has seen decided.
    fn successors(&mut self) -> Vec<(String, Succession)>;
    /// By which a plan came whose files the host has found to be damaged or mixed.
    fn discarded_succession(&mut self) -> Option<Succession>;
}

pub(super) struct Disk {
    pub record: Record,
    random: SmallRng,
    /// Whether `begin` has invited this disk since the start.
    pub is_invited: bool,
    /// Whether the record has notes of neighbours that its file lacks.
    has_met_more: bool,
    /// The disks of plans that the host has never had, which lack the start at which it last ran. They are from a
    /// change that was undone, unless the host's other files are.
    pub abandoned: Vec<String>,
    /// Whether it has any other disk of such a plan. That disk is left to be refused.
    has_foreign_disk: bool,
    /// Whether it has missed the change that gave it its recorders, which must wait for [`Self::found_stores`].
    pub awaits_stores: bool,
    /// Whether it had any at its start, as when it failed while it staged the plan. None is made anew then.
    had_stores: bool,
}

/// Whether a disk with this stamp is of a plan that its host has never had.
fn is_foreign(profile: &Profile, disk: &str, stamp: &Stamp, storage: &mut dyn Storage) -> bool {
    !profile.has_had(stamp.plan) && !storage.has_store(disk)
}

/// The succession that one of the host's recorders has seen decided, or that of a plan whose files it has discarded.
pub(super) fn stored_decision(profile: &Profile, storage: &mut dyn Storage) -> Option<Succession> {
    let successors = storage.successors().into_iter();
    for (disk, succession) in successors.filter(|it| it.1.turn == profile.turn() + 1) {
        let stamp = storage.read_stamps().remove(&disk);
        if !stamp.is_some_and(|it| is_foreign(profile, &disk, &it, storage)) {
            return Some(succession);
        }
    }
    storage.discarded_succession()
}

impl Disk {
    pub fn open(profile: &Profile, seed: u64, storage: &mut dyn Storage) -> Result<Self, End> {
        let mut random = SmallRng::seed_from_u64(seed);
        let (record, is_known) = read(profile, &mut random, storage)?;
        let has_recorders = !profile.recorders.is_empty();
        let awaits_stores = record.is_unused && has_recorders;
        let mut disk = Self {
            record,
            random,
            is_invited: false,
            has_met_more: false,
            abandoned: Vec::new(),
            has_foreign_disk: false,
            awaits_stores,
            had_stores: awaits_stores && profile.recorders.keys().any(|it| storage.has_store(it)),
        };
        disk.find_foreign_disks(profile, storage)?;

        let mut started = disk.record.clone();
        started.starts.add(disk.random.random());
        started.succession = started
            .succession
            .into_iter()
            .chain(profile.succession.clone())
            .max_by_key(|it| it.turn);
        if disk.has_only_own_disks() {
            started.stamped = started.starts.last();
        }
        match storage.write_record(&started) {
            Ok(()) => disk.record = started,
            // A full disk must not keep the controllers down. The last write may lack its sync.
            Err(_) if is_known && !without!(StartOnFullDisk) => storage.sync_record()?,
            Err(error) => return Err(error.into()),
        }
        if disk.has_only_own_disks() {
            disk.stamp(profile, storage);
        }
        Ok(disk)
    }

    fn find_foreign_disks(
        &mut self,
        profile: &Profile,
        storage: &mut dyn Storage,
    ) -> Result<(), End> {
        let (stamps, record) = (storage.read_stamps(), &self.record);
        // Until then, `begin` may yet make them new stores beside any others.
        let have_begun = !profile.recorders.is_empty() && record.standing != DiskStanding::Unknown;
        for (disk, stamp) in stamps.iter().filter(|it| is_foreign(profile, it.0, it.1, storage)) {
            let is_abandoned = match stamp.first_plan == record.run {
                true => record.stamped.is_some_and(|it| stamp.starts.lack(it)) || without!(Stamps),
                // It may be of a deployment that this one was restored from.
                false => have_begun && profile.has_had(stamp.first_plan),
            };
            self.abandoned.extend(is_abandoned.then(|| disk.clone()));
            self.has_foreign_disk |= !is_abandoned;
        }
        if self.abandoned.is_empty() || !profile.neighbours.is_empty() {
            return Ok(());
        }
        // With no neighbour, all that can confirm its other files is here.
        let mut counts = BTreeMap::<u32, usize>::new();
        for (disk, &zone) in &profile.recorders {
            let is_old = stamps.get(disk).is_some_and(|it| it.starts.are_behind(&record.starts));
            *counts.entry(zone).or_default() +=
                usize::from(!is_old && storage.has_whole_store(disk));
        }
        if counts.values().any(|&count| count < 2) {
            return Err(End::ForeignDisks(core::mem::take(&mut self.abandoned)));
        }
        for disk in core::mem::take(&mut self.abandoned) {
            self.has_foreign_disk |= storage.set_aside(&disk).is_err();
        }
        Ok(())
    }

    fn has_only_own_disks(&self) -> bool {
        self.abandoned.is_empty() && !self.has_foreign_disk
    }

    fn stamp(&self, profile: &Profile, storage: &mut dyn Storage) {
        let Record { run, starts, .. } = &self.record;
        storage.write_stamps(&Stamp {
            first_plan: *run,
            plan: profile.plan,
            starts: starts.clone(),
        });
    }

    /// Moves the chosen ones of the abandoned disks. A disk that cannot be moved is left to be refused.
    pub fn set_aside(
        &mut self,
        profile: &Profile,
        chosen: impl Fn(&str) -> bool,
        storage: &mut dyn Storage,
    ) {
        let chosen = Vec::from_iter(self.abandoned.extract_if(.., |it| chosen(it)));
        for disk in &chosen {
            self.has_foreign_disk |= storage.set_aside(disk).is_err();
        }
        let were_last = !chosen.is_empty() && self.has_only_own_disks();
        if were_last && self.update(storage, |it| it.stamped = it.starts.last()).is_ok() {
            self.stamp(profile, storage);
        }
    }

    /// Takes the other hosts' word that its plan is the present one.
    pub fn confirm(&mut self, storage: &mut dyn Storage) {
        // If that cannot be stored, the next start asks again.
        if core::mem::take(&mut self.record.is_put_back) {
            let _ = storage.write_record(&self.record);
        }
    }

    /// For a neighbour with the same plan, which has `met` this host after some starts. Whichever of the two
    /// has lost starts takes them back. Returns whether this host has.
    pub fn meet(
        &mut self,
        neighbour: u32,
        (starts, met): (&Starts, &Starts),
        storage: &mut dyn Storage,
    ) -> bool {
        let noted = self.record.met.entry(neighbour).or_default();
        if noted != starts && !starts.are_behind(noted) {
            noted.clone_from(starts);
            self.has_met_more = true;
        }
        let drawn = self.random.random();
        self.record.starts.are_behind(met)
            && !without!(TakeStartsBack)
            && self.update(storage, |record| record.starts.take_back(met, drawn)).is_ok()
    }

    /// Whether a recorder waits for the word of its zone's other hosts.
    pub fn awaits_peers(&self) -> bool {
        self.awaits_stores || !self.abandoned.is_empty()
    }

    /// For when those have answered. If they know it by no other disk, its recorders have never run and have
    /// lost nothing, so their empty stores count as whole. On a full disk, they go on waiting.
    pub fn found_stores(&mut self, is_first_disk: bool, storage: &mut dyn Storage) {
        self.awaits_stores = self.awaits_stores
            && ((is_first_disk && !self.had_stores && storage.create_stores().is_err())
                || self.update(storage, |record| record.is_unused = false).is_err());
    }

    /// Stores whom it has met. A note that is lost only notices less.
    pub fn save(&mut self, storage: &mut dyn Storage) {
        self.has_met_more = self.has_met_more && storage.write_record(&self.record).is_err();
    }

    pub fn give_up_plan(&mut self, storage: &mut dyn Storage) -> Result<(), Error> {
        // All these are of the abandoned history.
        self.update(storage, |it| (it.starts, it.met, it.succession) = Default::default())?;
        storage.set_plan_aside()
    }

    /// Whether `number` is the first disk that we know of a neighbour. A yes is durable.
    pub fn witness(
        &mut self,
        neighbour: u32,
        number: u64,
        storage: &mut dyn Storage,
    ) -> Result<bool, Error> {
        if !self.record.neighbours.contains_key(&neighbour) {
            self.update(storage, |record| record.neighbours.extend([(neighbour, number)]))?;
        }
        Ok(self.record.neighbours[&neighbour] == number || without!(FirstDisk))
    }

    /// For hosts that have no recorder under the present plan, and so no disk to lose.
    pub fn forget_disks(
        &mut self,
        hosts: &BTreeSet<u32>,
        storage: &mut dyn Storage,
    ) -> Result<(), Error> {
        if !hosts.iter().any(|it| self.record.neighbours.contains_key(it)) {
            return Ok(());
        }
        self.update(storage, |record| record.neighbours.retain(|it, _| !hosts.contains(it)))
    }

    /// Takes the neighbours' verdict on a disk whose standing is unknown.
    pub fn settle(&mut self, is_first: bool, storage: &mut dyn Storage) -> Result<(), Error> {
        if is_first {
            storage.create_stores()?;
        }
        let standing = if is_first { DiskStanding::First } else { DiskStanding::Later };
        self.update(storage, |record| record.standing = standing)?;
        storage.mark_started()
    }

    /// Keeps this generation from ever starting here again.
    pub fn retire(&mut self, storage: &mut dyn Storage) -> End {
        let stored = self.update(storage, |record| record.standing = DiskStanding::Replaced);
        stored.map_or_else(End::Failed, |()| End::Replaced)
    }

    fn update(
        &mut self,
        storage: &mut dyn Storage,
        change: impl FnOnce(&mut Record),
    ) -> Result<(), Error> {
        let mut record = self.record.clone();
        change(&mut record);
        storage.write_record(&record)?;
        self.record = record;
        Ok(())
    }
}

/// The record as this start finds it, and whether the next start would work out the same if it is not stored.
fn read(
    profile: &Profile,
    random: &mut SmallRng,
    storage: &mut dyn Storage,
) -> Result<(Record, bool), End> {
    let (has_changed, has_recorders) =
        (profile.succession.is_some(), !profile.recorders.is_empty());
    let (found, is_copy, is_damaged) = match storage.read_record()? {
        // Data from before an upgrade or a restore is as good as none.
        Found::Record { record, .. }
            if !has_changed
                && profile.earlier_plans.contains(&record.run)
                && storage.first_plan()? != record.run =>
        {
            (None, false, false)
        }
        Found::Record { record, is_copy } => (Some(*record), is_copy, false),
        Found::Damaged => (None, false, true),
        Found::Nothing => (None, false, false),
    };
    let mut record = match &found {
        Some(record) => record.clone(),
        None => {
            let is_later = is_damaged || storage.has_started() || !has_recorders;
            let standing = if is_later { DiskStanding::Later } else { DiskStanding::Unknown };
            let (run, host, number) = (storage.first_plan()?, profile.number, random.random());
            Record { run, host, number, standing, ..Record::default() }
        }
    };
    let has_gone_back = record.latest.replace(profile.plan).is_some_and(|it| !profile.has_had(it));
    let is_copied = (has_gone_back || is_copy) && !without!(NoticeCopies);
    record.is_put_back |= is_copied;
    if has_changed && record.standing == DiskStanding::Unknown {
        record.standing = DiskStanding::Later;
    }
    if !profile.has_had(record.run) || record.host != profile.number {
        return Err(End::ForeignData);
    }
    let last = Tenure { generation: record.generation, serial: record.serial };
    if last < profile.tenure {
        let Tenure { generation, serial } = profile.tenure;
        record = Record { generation, serial, standing: DiskStanding::Later, ..record };
    }
    if last > profile.tenure || record.standing == DiskStanding::Replaced {
        return Err(End::Replaced);
    }
    record.is_unused = !has_recorders || record.is_unused && profile.was_absent;
    // Its recorders may have run on the original, whose number their peers then know.
    if record.is_unused && is_copied {
        record.number = random.random();
    }
    let is_same = found.is_some_and(|it| {
        let is_unused = if has_recorders { it.is_unused } else { record.is_unused };
        let Record { number, latest, is_put_back, .. } = record;
        Record { number, latest, is_put_back, is_unused, ..it } == record
    });
    // Nobody else will hear of what such a host has drawn.
    let is_alone = profile.neighbours.is_empty() && record.standing != DiskStanding::Unknown;
    Ok((record, is_same || is_alone))
}
