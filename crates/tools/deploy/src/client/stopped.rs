//! Opening the disks of a cluster that does not run: a run's own, or those that are [gathered](crate::gathered).

use crate::change::{Succession, install_client};
use crate::{Cluster, DirLock, Error, HostBundle, Opening, Witness, names};
use recorder::Error::{InUse, NotOwner, Outdated};
use recorder::{Config, Salvage, Stopped};
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, Instant};
use volumes::{Column, Shelf};

/// How long a client, or a recorder that is still dying, may keep a zone's disks from us.
const DISK_PATIENCE: Duration = Duration::from_secs(30);

/// One zone's, by seat.
#[derive(Clone)]
pub enum ZoneDisks {
    Sound(Box<[Config; 3]>),
    /// It has failed the audit, as one of these zones with these names.
    Old(Vec<u32>, String),
    Salvaged(Box<[Config; 3]>, Salvage),
}

impl ZoneDisks {
    pub fn open(&self) -> Result<Stopped, recorder::Error> {
        match self {
            Self::Sound(configs) => Stopped::open(configs),
            Self::Salvaged(configs, salvage) => Ok(Stopped::salvage(configs, salvage).0),
            Self::Old(zones, names) => Err(Outdated { zones: zones.clone(), names: names.clone() }),
        }
    }
}

/// Those of some runs, bundles, hosts' data or backups, and of the recorders in them.
pub(crate) fn shelves<'a>(roots: impl IntoIterator<Item = &'a PathBuf>) -> Vec<Shelf> {
    let with_disks = |root: &PathBuf| {
        let disks = std::fs::read_dir(root.join(names::RECORDERS)).into_iter().flatten().flatten();
        disks.map(|disk| disk.path()).chain([root.clone()])
    };
    let dirs = BTreeSet::from_iter(roots.into_iter().flat_map(with_disks));
    dirs.iter().map(|dir| Shelf::within(dir)).collect()
}

impl Cluster {
    /// By zone.
    pub fn disks(&self) -> Result<Vec<ZoneDisks>, Error> {
        let zones = if self.has_logs() { self.recorders()? } else { Vec::new() };
        let Some(salvage) = &self.salvage else { return self.audited(zones) };
        Ok(zones.into_iter().map(|it| ZoneDisks::Salvaged(it.into(), salvage.clone())).collect())
    }

    /// The same cluster, whose readers take all that is sound on its disks, even if saved ticks are missing. Also
    /// returns a phrase for each zone, which says what that is.
    pub fn salvaged(&self) -> Result<(Self, Vec<String>), Error> {
        if !self.is_stopped() {
            let advice = "stop the run, or stop the hosts and copy their data into their bundles";
            return Err(Error::Refused(format!(
                "only disks that are at hand can be salvaged: {advice}"
            )));
        }
        let zones = if self.has_logs() { self.recorders()? } else { Vec::new() };
        let sources = zones.iter().map(|zone| Stopped::salvage(zone, &Salvage::default()).1);
        Ok((Self { salvage: Some(Salvage::default()), ..self.clone() }, sources.collect()))
    }

    /// See [`Stopped::audited_ends`]. It changes no disk.
    pub fn audited_ends(&self) -> Result<BTreeMap<Column, u64>, Error> {
        let zones = if self.has_logs() { self.recorders()? } else { Vec::new() };
        Ok(Stopped::audited_ends(&zones))
    }

    /// See [`Stopped::ends_left_by_0_4`]. It changes no disk.
    pub fn ends_left_by_0_4(&self) -> Result<BTreeMap<Column, u64>, Error> {
        let zones =
            if self.has_logs() && self.is_stopped() { self.recorders()? } else { Vec::new() };
        Ok(Stopped::ends_left_by_0_4(zones.into_iter().flatten()))
    }

    /// Waits for disks that are in use, unless a run has started on them.
    pub fn open_patiently<T>(
        &self,
        open: impl Fn() -> Result<T, recorder::Error>,
    ) -> Result<T, recorder::Error> {
        let began = Instant::now();
        loop {
            match open() {
                Err(InUse(disk)) if began.elapsed() < DISK_PATIENCE && self.is_stopped() => {
                    if self.is_held {
                        recorder::wake_holder(&disk);
                    }
                    // Two that each take some of the disks must not meet again and again.
                    std::thread::sleep(Duration::from_millis(rand::random_range(5..50)))
                }
                outcome => return outcome,
            }
        }
    }

    /// Zones are read one by one, but only together can linked ones show that one of them is old. Any
    /// other trouble is a zone's own, which shows when that is read.
    fn audited(&self, zones: Vec<[Config; 3]>) -> Result<Vec<ZoneDisks>, Error> {
        let is_linked = zones.iter().any(|zone| zone[0].image.wiring.linked.len() > 1);
        let audit = || self.open_patiently(|| Stopped::audit(&zones)).err();
        let refusal = match is_linked.then(audit).flatten() {
            Some(busy @ InUse(_)) if self.is_stopped() => return Err(busy.into()),
            refusal => refusal,
        };
        let disks = |configs: [Config; 3]| match &refusal {
            Some(Outdated { zones, names }) if zones.contains(&configs[0].image.zone) => {
                ZoneDisks::Old(zones.clone(), names.clone())
            }
            _ => ZoneDisks::Sound(configs.into()),
        };
        Ok(zones.into_iter().map(disks).collect())
    }

    /// A host that is lost, or has missed a change, has another plan. Any one of a zone will do.
    fn recorders(&self) -> Result<Vec<[Config; 3]>, Error> {
        let (mut configs, mut data_of) = (BTreeMap::new(), BTreeMap::new());
        let hosts = self.hosts_here();
        let witness = Witness::of_all(hosts.iter().map(|it| &it.1), self.manifest.run);
        for ((dir, data), witness) in hosts.iter().zip(witness.iter().cycle()) {
            let bundle = HostBundle { witness: witness.clone(), ..HostBundle::open(dir, data)? };
            let recorders = bundle.recorders().filter(|_| bundle.plan() == self.manifest.run);
            configs.extend(recorders.map(|(node, config)| (node.name.clone(), config)));
            data_of.insert(bundle.number(), bundle.data);
        }
        let zone = |seats: &[crate::Service; 3]| {
            let missing = |name| Error::Refused(format!("no host's bundle here has {name}"));
            let any = seats.iter().find_map(|seat| configs.get(&seat.name).cloned());
            let any = any.ok_or_else(|| missing(&seats[0].name))?;
            let [a, b, c] = [0, 1, 2].map(|seat| {
                let crate::Service { name, endpoint } = &seats[usize::from(seat)];
                configs.remove(name).map(Ok).unwrap_or_else(|| {
                    let data = data_of.get(&endpoint.host).cloned();
                    let data = data
                        .or_else(|| self.place_for(endpoint.host))
                        .ok_or_else(|| missing(name))?;
                    let data_dir = data.join(names::RECORDERS).join(name);
                    let mut config = Config { data_dir, ..any.clone() };
                    config.image.wiring.seat = seat;
                    Ok::<_, Error>(config)
                })
            });
            Ok([a?, b?, c?])
        };
        self.manifest.zones.iter().map(zone).collect()
    }

    /// Gives a stopped cluster's files any plan that had been decided on. Returns whether there was one.
    pub(crate) fn complete_change(&self) -> Result<bool, Error> {
        let hosts = self.hosts_here();
        let last = || {
            let known = hosts.iter().filter_map(|(_, data)| Opening::read(data).ok()?.succession);
            known.filter(|it| it.turn > self.past.chapters.len()).max_by_key(|it| it.turn)
        };
        let is_staged = hosts.iter().any(|(_, data)| data.join(names::NEXT).exists());
        if is_staged && last().is_none() && self.is_stopped() {
            // Whoever holds a host's data, or has changed it meanwhile, does the same.
            match self.switch_hosts(&hosts) {
                Err(_) if self.has_changed() || !self.is_stopped() => {}
                outcome => outcome?,
            }
        }
        match last().filter(|_| self.bundles.is_some()) {
            Some(last) => install_client(
                &self.dir,
                shelves(hosts.iter().map(|it| &it.1)),
                &self.network,
                &last,
            ),
            None => Ok(self.has_changed()),
        }
    }

    /// Gives these bundles' data the plan that the disks have decided on, if they have.
    fn switch_hosts(&self, hosts: &[(PathBuf, PathBuf)]) -> Result<(), Error> {
        let zones = self.recorders()?;
        let successor = match self.open_patiently(|| Stopped::successor(&zones)) {
            Err(error @ (InUse(_) | NotOwner { .. })) => return Err(error.into()),
            // Any other trouble with the disks shows when they are read.
            successor => successor.unwrap_or_default(),
        };
        let Some(succession) = successor.and_then(|it| Succession::of(&it)) else { return Ok(()) };
        for (dir, data) in hosts.iter().filter(|it| it.1.exists()) {
            let _lock = (!self.is_held).then(|| DirLock::take(data)).transpose()?;
            let bundle = HostBundle::open(dir, data)?;
            if bundle.turn() < succession.turn && !succession.retired.contains(&bundle.number()) {
                let shelves = shelves(hosts.iter().map(|it| &it.1));
                let (files, arrival) = bundle.fetch(succession.clone(), false, shelves)?;
                bundle.stage(files.unwrap_or_default())?.switch(arrival)?;
            }
        }
        Ok(())
    }
}
