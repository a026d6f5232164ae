//! A host's files. A write may fail, or be cut short by a crash, and what has not been synced may be lost or torn.

use super::log::Store;
use super::world::burn;
use crate::host::{Found, Profile, Storage};
use deploy::Error;
use deploy::change::Succession;
use deploy::disk::{Record, Stamp};
use std::collections::{BTreeMap, BTreeSet};

/// The files of a plan that a change has brought.
#[derive(Clone)]
pub struct Brought {
    pub succession: Succession,
    pub was_absent: bool,
    pub is_damaged: bool,
}

#[derive(Clone, Default)]
pub enum RecordFile {
    #[default]
    Missing,
    Damaged,
    Sound {
        record: Box<Record>,
        is_copy: bool,
    },
}

#[derive(Clone, Default)]
pub struct Disk {
    pub stamp: Option<Stamp>,
    pub store: Option<Store>,
    /// The stores of plans that have yet to start here.
    pub made_ahead: BTreeMap<u64, Store>,
    /// The takeovers whose volumes it has.
    pub shelf: BTreeSet<u64>,
}

impl Disk {
    pub fn store_of(&self, plan: u64) -> Option<&Store> {
        self.made_ahead.get(&plan).or(self.store.as_ref().filter(|it| it.plan == plan))
    }
}

#[derive(Clone, Default)]
pub struct Data {
    pub record: RecordFile,
    /// What a power cut may bring back, since the record's last write was not synced.
    pub earlier_record: Option<RecordFile>,
    pub brought: Option<Brought>,
    pub disks: BTreeMap<String, Disk>,
    /// The plan under which the host has seen a commit.
    pub witness: Option<u64>,
}

impl Data {
    /// As any tool but an image of the whole disk makes it.
    pub fn copy(&self) -> Self {
        let mut copy = Self { earlier_record: None, ..self.clone() };
        if let RecordFile::Sound { is_copy, .. } = &mut copy.record {
            *is_copy = true;
        }
        copy
    }

    /// Makes empty stores that count as whole.
    pub fn found(&mut self, profile: &Profile, absent: &BTreeSet<u32>) {
        for (disk, zone) in &profile.recorders {
            let written_off =
                (0..3).find(|&seat| absent.contains(&profile.seats[zone][seat as usize]));
            let store =
                Store { plan: profile.plan, is_whole: true, written_off, ..Store::default() };
            self.disks.entry(disk.clone()).or_default().made_ahead.insert(profile.plan, store);
        }
    }
}

#[derive(Clone, Default)]
pub struct Bundle {
    /// None for the first plan.
    pub plan: Option<Brought>,
    pub has_started: bool,
}

/// What one step has done to the files, for the world to check.
#[derive(Default)]
pub struct Effects {
    pub has_crashed: bool,
    pub has_founded: bool,
    pub set_aside: Vec<Store>,
}

pub struct Files<'a> {
    pub profile: &'a Profile,
    pub data: &'a mut Data,
    pub bundle: &'a mut Bundle,
    pub is_full: bool,
    pub has_opened_store: bool,
    pub fuse: &'a mut Option<u32>,
    pub effects: Effects,
}

impl Files<'_> {
    /// Comes before each write. After a crash, nothing that the step does has any effect.
    fn write(&mut self) -> Result<(), Error> {
        self.effects.has_crashed |= burn(self.fuse);
        let fails = self.effects.has_crashed || self.is_full;
        if fails { Err(Error::Refused("the disk is full".into())) } else { Ok(()) }
    }
}

impl Storage for Files<'_> {
    fn read_record(&mut self) -> Result<Found, Error> {
        Ok(match self.data.record.clone() {
            RecordFile::Missing => Found::Nothing,
            RecordFile::Damaged => Found::Damaged,
            RecordFile::Sound { record, is_copy } => Found::Record { record, is_copy },
        })
    }

    fn write_record(&mut self, record: &Record) -> Result<(), Error> {
        self.write()?;
        let new = RecordFile::Sound { record: record.clone().into(), is_copy: false };
        self.data.earlier_record.get_or_insert(std::mem::replace(&mut self.data.record, new));
        self.write().and_then(|()| self.sync_record())
    }

    fn sync_record(&mut self) -> Result<(), Error> {
        self.data.earlier_record.take_if(|_| !self.effects.has_crashed);
        Ok(())
    }

    fn first_plan(&mut self) -> Result<u64, Error> {
        Ok(self.bundle.plan.as_ref().map_or(0, |it| it.succession.plan))
    }

    fn has_started(&mut self) -> bool {
        self.bundle.has_started && self.first_plan().is_ok_and(|it| it == self.profile.plan)
    }

    fn mark_started(&mut self) -> Result<(), Error> {
        self.write().map(|()| self.bundle.has_started = true)
    }

    fn read_stamps(&mut self) -> BTreeMap<String, Stamp> {
        self.data
            .disks
            .iter()
            .filter_map(|(name, it)| Some((name.clone(), it.stamp.clone()?)))
            .collect()
    }

    fn write_stamps(&mut self, stamp: &Stamp) {
        for name in Vec::from_iter(self.data.disks.keys().cloned()) {
            if !self.effects.has_crashed {
                self.data.disks.get_mut(&name).unwrap().stamp =
                    self.write().ok().map(|()| stamp.clone());
            }
        }
    }

    fn has_store(&mut self, disk: &str) -> bool {
        self.data.disks.get(disk).is_some_and(|it| it.store_of(self.profile.plan).is_some())
    }

    fn has_whole_store(&mut self, disk: &str) -> bool {
        self.data
            .disks
            .get(disk)
            .and_then(|it| it.store_of(self.profile.plan))
            .is_some_and(|it| it.is_whole)
    }

    fn lost_seats(&mut self) -> Vec<u32> {
        let recorders = self.profile.recorders.iter();
        recorders
            .filter(|it| !(self.has_opened_store && self.has_whole_store(it.0)))
            .map(|it| *it.1)
            .collect()
    }

    fn create_stores(&mut self) -> Result<(), Error> {
        self.write()?;
        self.data.found(self.profile, &BTreeSet::new());
        self.effects.has_founded = true;
        Ok(())
    }

    fn set_aside(&mut self, disk: &str) -> Result<(), Error> {
        self.write()?;
        self.effects.set_aside.extend(self.data.disks.get_mut(disk).unwrap().store.take());
        self.write().map(|()| _ = self.data.disks.insert(disk.into(), Disk::default()))
    }

    fn set_plan_aside(&mut self) -> Result<(), Error> {
        Vec::from_iter(self.data.disks.keys().cloned())
            .iter()
            .try_for_each(|it| self.set_aside(it))?;
        self.write().map(|()| self.data.brought = None)
    }

    fn successors(&mut self) -> Vec<(String, Succession)> {
        let of = |(name, disk): (&String, &Disk)| {
            Some((name.clone(), disk.store.as_ref()?.successor.clone()?))
        };
        self.data
            .disks
            .iter()
            .filter(|it| self.profile.recorders.contains_key(it.0))
            .filter_map(of)
            .collect()
    }

    fn discarded_succession(&mut self) -> Option<Succession> {
        self.data.brought.as_ref().filter(|it| it.is_damaged).map(|it| it.succession.clone())
    }
}
