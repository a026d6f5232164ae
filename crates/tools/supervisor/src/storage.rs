//! A host's real files, for its [`control::Host`].

use control::host::{Found, Profile, Storage};
use deploy::change::Succession;
use deploy::disk::{Record, Stamp};
use deploy::{At, Error, HostBundle, Role};
use std::collections::BTreeMap;
use std::path::PathBuf;

pub fn profile(bundle: &HostBundle) -> Profile {
    // A replacement also greets those that know it only as a recorder of another zone.
    let is_replacement = bundle.host().generation > 0;
    let mut neighbours =
        if is_replacement { bundle.share.acquaintances() } else { bundle.neighbours() };
    neighbours.extend(&bundle.share.informants);
    neighbours.remove(&bundle.number());
    Profile {
        number: bundle.number(),
        name: bundle.host().name.clone(),
        tenure: bundle.host().tenure(),
        plan: bundle.plan(),
        earlier_plans: bundle.opening.earlier_plans.clone(),
        succession: bundle.opening.succession.clone(),
        was_absent: bundle.opening.was_absent,
        seats: bundle.seats(),
        recorders: recorders(bundle).collect(),
        neighbours,
    }
}

/// Each one's name and zone.
fn recorders(bundle: &HostBundle) -> impl Iterator<Item = (String, u32)> {
    let nodes = bundle.share.members.iter().map(|it| &it.node);
    nodes.filter(|it| it.role == Role::Recorder).filter_map(|it| Some((it.name.clone(), it.zone?)))
}

pub struct Files<'a> {
    pub bundle: &'a HostBundle,
    /// The directory of its nodes' ports, if it has one.
    pub ports: Option<PathBuf>,
}

impl Files<'_> {
    fn recorder(&self, disk: &str) -> Option<recorder::Config> {
        self.bundle.recorders().find(|it| it.0.name == disk).map(|it| it.1)
    }
}

fn tell_of(set_aside: PathBuf) {
    let place = set_aside.display();
    tracing::warn!("{place} is from a change that was undone; keep it until all is healthy");
}

impl Storage for Files<'_> {
    fn read_record(&mut self) -> Result<Found, Error> {
        match self.bundle.read_record() {
            Ok(Some((record, is_copy))) => Ok(Found::Record { record: record.into(), is_copy }),
            Ok(None) => Ok(Found::Nothing),
            Err(Error::Damaged { .. }) => Ok(Found::Damaged),
            Err(error) => Err(error),
        }
    }

    fn write_record(&mut self, record: &Record) -> Result<(), Error> {
        self.bundle.write_record(record)
    }

    fn sync_record(&mut self) -> Result<(), Error> {
        net::files::sync(&self.bundle.data).at(&self.bundle.data)
    }

    fn first_plan(&mut self) -> Result<u64, Error> {
        self.bundle.first_plan()
    }

    fn has_started(&mut self) -> bool {
        self.bundle.has_started()
    }

    fn mark_started(&mut self) -> Result<(), Error> {
        self.bundle.mark_started()
    }

    fn read_stamps(&mut self) -> BTreeMap<String, Stamp> {
        let read = |disk: String| self.bundle.read_stamp(&disk).map(|it| (disk, it));
        self.bundle.disks().filter_map(read).collect()
    }

    fn write_stamps(&mut self, stamp: &Stamp) {
        self.bundle.disks().for_each(|disk| _ = self.bundle.write_stamp(&disk, stamp));
    }

    fn has_store(&mut self, disk: &str) -> bool {
        self.recorder(disk).is_some_and(|it| it.has_store())
    }

    fn has_whole_store(&mut self, disk: &str) -> bool {
        self.recorder(disk).is_some_and(|it| it.has_whole_store())
    }

    fn lost_seats(&mut self) -> Vec<u32> {
        let is_lost = |it: &recorder::Config| {
            self.ports.as_ref().is_none_or(|at| !it.has_found_store_whole(at))
        };
        self.bundle.recorders().map(|it| it.1).filter(is_lost).map(|it| it.image.zone).collect()
    }

    fn create_stores(&mut self) -> Result<(), Error> {
        self.bundle.create_disks()
    }

    fn set_aside(&mut self, disk: &str) -> Result<(), Error> {
        self.bundle.set_disk_aside(disk).map(tell_of)
    }

    fn set_plan_aside(&mut self) -> Result<(), Error> {
        self.bundle.disks().try_for_each(|disk| self.set_aside(&disk))?;
        self.bundle.set_plan_aside().map(tell_of)
    }

    fn successors(&mut self) -> Vec<(String, Succession)> {
        let read = |(disk, _): (String, u32)| {
            let succession = Succession::of(&recorder::successor(&self.bundle.disk_of(&disk))?)?;
            succession
                .is_news(&self.bundle.network, self.bundle.turn())
                .then_some((disk, succession))
        };
        recorders(self.bundle).filter_map(read).collect()
    }

    fn discarded_succession(&mut self) -> Option<Succession> {
        self.bundle.to_fetch.clone()
    }
}
