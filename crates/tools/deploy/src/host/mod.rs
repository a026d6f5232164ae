//! A host's share of a plan, with its keys, its settings and its disks.

mod config;

pub use config::Config;

use crate::error::{At, Error};
use crate::events::Logbook;
use crate::notes::fingerprints::Fingerprints;
use crate::share::{Job, Member, Share};
use crate::{Cluster, Opening, Role, Settings, Witness};
use crate::{inventory, names, stored};
use net::{Host, Network};
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};
use volumes::Shelf;

pub struct HostBundle {
    pub dir: PathBuf,
    pub data: PathBuf,
    /// As the user gave it. It may have the volumes that the deployment began with.
    pub(crate) original: PathBuf,
    pub share: Share,
    pub opening: Opening,
    pub settings: Settings,
    pub network: Network,
    /// The address that servers and media bind.
    pub listen: IpAddr,
    /// As it was when the bundle was opened.
    pub witness: Witness,
    /// Why the plan that a change had brought is not used. The host fetches it again, as after a wipe.
    pub discarded: Option<Error>,
    /// By which that plan came, if a file that says so is sound. The host may have nobody to ask.
    pub to_fetch: Option<crate::change::Succession>,
    /// Whether an earlier release wrote its files, and so made no inventory.
    pub(crate) is_unlisted: bool,
    /// The plan that ran when a change brought it. That change may have yet to bring its opening.
    pub(crate) staged_on: Option<u64>,
    pub(crate) fingerprints: Fingerprints,
}

pub fn address_to_bind(host: &net::Host) -> IpAddr {
    match host.address.parse::<IpAddr>() {
        Ok(address) if address.is_loopback() => address,
        Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        Ok(IpAddr::V4(_)) => Ipv4Addr::UNSPECIFIED.into(),
        Err(_) => net::any_address(),
    }
}

impl HostBundle {
    /// `data` holds what the host writes, and any plan or [post](crate::post) that has come since the bundle
    /// was made. Nothing is written yet, unless a switch of plans was cut short.
    pub fn open(dir: &Path, data: &Path) -> Result<Self, Error> {
        let dir: &Path = &crate::post::in_force(dir, data)?;
        [dir, data].into_iter().try_for_each(crate::handover::complete)?;
        if dir.join(names::SHARE).try_exists().is_ok_and(|exists| !exists) || dir.is_file() {
            let dir = dir.display();
            return Err(Error::Refused(format!(
                "{dir} is not a host's bundle: it has no share.bin"
            )));
        }
        let (original, share) = (std::path::absolute(dir).at(dir)?, Share::read(dir)?);
        let (brought, discarded) = match Self::brought(data, share.run) {
            Ok(brought) => (brought, None),
            Err(Error::File { path, cause }) if cause.kind() != std::io::ErrorKind::NotFound => {
                return Err(Error::File { path, cause });
            }
            Err(error) => (None, Some(error)),
        };
        let recorded = brought.is_none().then(|| crate::disk::recorded_succession(data)).flatten();
        let bundle =
            brought.map_or_else(|| Self::read(dir, data, share), |it| it.with_keys_of(dir))?;
        let is_known = discarded.is_some() && inventory::check(data, &[names::OPENING]).is_ok();
        let to_fetch =
            is_known.then(|| Opening::read(data).ok()?.succession).flatten().or(recorded);
        Ok(Self { original, discarded, to_fetch, ..bundle })
    }

    /// A brought plan has the keys and the address of the machine that took it. Those of a later machine count instead.
    fn with_keys_of(self, bundle: &Path) -> Result<Self, Error> {
        let given: Network = stored::read_json(&bundle.join(names::NETWORK))?;
        let is_ours = given.credentials.certificate == self.network.credentials.certificate;
        let own =
            given.credentials.member.as_ref().filter(|it| is_ours && it.host == self.number());
        let host = own.and_then(|it| given.directory.hosts.get(&it.host));
        let Some(host) = host.filter(|it| it.tenure() > self.host().tenure()) else {
            return Ok(self);
        };
        let mut network =
            Network { credentials: given.credentials.clone(), ..self.network.clone() };
        network.directory.hosts.insert(self.number(), host.clone());
        Ok(Self { network, listen: address_to_bind(host), ..self })
    }

    /// Any plan in `data` that has followed this one.
    fn brought(data: &Path, plan: u64) -> Result<Option<Self>, Error> {
        let opening = match Opening::read(data) {
            // Data from before an upgrade has files of another format.
            Err(Error::Format { found, newest, .. }) if found < newest => return Ok(None),
            read => read?,
        };
        if opening.succession.is_some() && opening.earlier_plans.contains(&plan) {
            let bundle = Self::read(data, data, Share::read(data)?)?;
            return bundle.check_client().map(|()| Some(bundle));
        }
        Ok(None)
    }

    /// Refuses files that are not all of one plan.
    fn read(dir: &Path, data: &Path, share: Share) -> Result<Self, Error> {
        let checked = inventory::check(dir, &[names::SHARE, names::OPENING])?;
        let network = stored::read_json(&dir.join(names::NETWORK))?;
        let bundle = Self::new(dir, data, share, checked.settings, network)?;
        let settings = inventory::check(dir, &[])?.settings;
        let bundle = Self {
            opening: Opening::read(dir)?,
            is_unlisted: !checked.is_listed,
            fingerprints: Fingerprints::of(&Share::read(dir)?, &settings, &Opening::read(dir)?),
            ..bundle
        };
        if bundle.is_unlisted {
            bundle.check_opening()?;
        } else if let Some(spool) =
            inventory::spool(&bundle.settings).filter(|_| !bundle.is_local())
        {
            inventory::check(dir, &[&spool])?;
        }
        Ok(bundle)
    }

    /// Only the checker needs these files, and it looks for itself. So they keep no host from starting.
    pub(crate) fn check_client(&self) -> Result<(), Error> {
        if self.share.first_zone_seat().is_some() && !self.is_local() {
            Cluster::of_host(&self.client_dir(), self.network.clone())?;
            inventory::check(&self.dir, &[inventory::CLIENT_SETTINGS])?;
        }
        Ok(())
    }

    /// As far as the other files of a directory with no inventory can tell.
    fn check_opening(&self) -> Result<(), Error> {
        let Self { share, opening, .. } = self;
        let lacks_state = |member: &Member| match &member.job {
            Job::Controller { image, .. }
                if !opening.controllers.contains_key(&image.controller) =>
            {
                image.program.clone().initial_values().any(|(_, it)| it.memory().is_some())
            }
            _ => false,
        };
        let mut fits = !share.members.iter().any(lacks_state)
            && !opening.earlier_plans.contains(&share.run)
            && opening.succession.as_ref().is_none_or(|it| it.plan == share.run);
        let client = || Cluster::of_host(&self.client_dir(), self.network.clone()).ok();
        if let Some(client) = share.first_zone_seat().and_then(|_| client()) {
            fits &= client.past.plans() == opening.earlier_plans;
        }
        let fault = "is missing, or is from another plan than share.bin, manifest.bin or past.bin";
        if fits { Ok(()) } else { Err(inventory::stray(&self.dir, names::OPENING, fault)) }
    }

    /// It begins at tick 0.
    pub fn new(
        dir: &Path,
        data: &Path,
        share: Share,
        settings: Settings,
        mut network: Network,
    ) -> Result<Self, Error> {
        let [dir, data] = [dir, data].map(|path| {
            let absolute = std::path::absolute(path).at(path)?;
            let text = absolute.to_str().map(PathBuf::from);
            text.ok_or_else(|| {
                Error::Refused(format!("the path {} is not UTF-8", absolute.display()))
            })
        });
        let (dir, data) = (dir?, data?);
        network.directory.plan = share.run;
        network.directory.keepers = share.keepers();
        network.directory.moves = Some(data.join(names::MOVES));
        let member = network.credentials.member.as_ref().filter(|own| own.host == share.host);
        let host = member.and_then(|own| network.directory.hosts.get(&own.host));
        let host = host.ok_or_else(|| Error::Damaged {
            path: dir.join(names::NETWORK),
            cause: "it is another host's".into(),
        })?;
        let listen = address_to_bind(host);
        let witness = Witness::read(&data, share.run);
        Ok(Self {
            fingerprints: Fingerprints::of(&share, &settings, &Opening::default()),
            opening: Opening::default(),
            original: dir.clone(),
            dir,
            data,
            share,
            settings,
            network,
            listen,
            witness,
            discarded: None,
            to_fetch: None,
            is_unlisted: false,
            staged_on: None,
        })
    }

    /// The hosts of each zone's seats, for the zones in which it has one.
    pub fn seats(&self) -> BTreeMap<u32, [u32; quorum::SEATS]> {
        let zones = self.share.members.iter().filter_map(|member| match &member.job {
            Job::Recorder { zone, zones, .. } => Some((*zone, zones[zone].map(|it| it.host))),
            _ => None,
        });
        zones.collect()
    }

    /// The zones in which one of its controllers had committed at its start, or `has_committed` since.
    pub fn begun_zones(&self, has_committed: impl Fn(u32) -> bool) -> BTreeSet<u32> {
        let zones = self.share.members.iter().filter_map(|Member { node, job }| {
            let Job::Controller { image, .. } = job else { return None };
            let noted = self.witness.committed(image.controller).length;
            node.zone.filter(|_| noted > 0 || has_committed(image.controller))
        });
        zones.collect()
    }

    pub fn plan(&self) -> u64 {
        self.share.run
    }

    /// Whether it is a run on one machine, whose directory is a client's too.
    pub fn is_local(&self) -> bool {
        self.network.credentials.certificate.is_none()
    }

    pub fn number(&self) -> u32 {
        self.share.host
    }

    pub fn host(&self) -> &Host {
        &self.network.directory.hosts[&self.share.host]
    }

    /// Such as "640 controllers, 9 media, 9 recorders, 9 feeders".
    pub fn census(&self) -> String {
        let count = |role| self.share.members.iter().filter(|it| it.node.role == role).count();
        let roles = Role::ALL.into_iter().filter(|&role| role != Role::Standby || count(role) > 0);
        Vec::from_iter(roles.map(|role| format!("{} {}", count(role), role.plural()))).join(", ")
    }

    /// About how large the ports are if every cell is filled: two slots each.
    pub fn port_bytes(&self) -> u64 {
        let layouts = self.share.members.iter().filter_map(|member| member.job.cells());
        let cells = layouts.flat_map(|(_, layout)| layout.outgoing.iter().chain(&layout.incoming));
        cells.map(|cell| 2 * u64::from(cell.bytes)).sum()
    }

    /// The hosts of the segments that this one's media exchange cells with.
    pub fn hosts_by_segment(&self) -> BTreeMap<u32, u32> {
        let peers = self.share.members.iter().flat_map(|member| match &member.job {
            Job::Medium { peers, .. } => peers.as_slice(),
            _ => &[],
        });
        peers.map(|peer| (peer.segment, peer.endpoint.host)).collect()
    }

    /// The hosts that this one shares cells with.
    pub fn neighbours(&self) -> BTreeSet<u32> {
        self.share.neighbours()
    }

    /// Where the server or medium with this [`Endpoint`] port binds.
    pub fn socket(&self, port: u16) -> SocketAddr {
        SocketAddr::new(self.listen, self.host().base_port + port)
    }

    /// All that this host has, those of recorders that it had under earlier plans included.
    pub fn shelves(&self) -> Vec<Shelf> {
        // Those of its own recorders may be yet to come.
        let own = self.share.members.iter().filter(|it| matches!(it.job, Job::Recorder { .. }));
        let disks = Vec::from_iter(own.map(|it| self.disk_of(&it.node.name)));
        crate::stopped::shelves(disks.iter().chain([&self.data, &self.original]))
    }

    /// What had happened to the run that the deployment goes on from, and what this machine saw as its former host.
    pub fn inherited_logbooks(&self) -> Vec<Logbook> {
        let dirs = [self.original.clone(), self.original.join(crate::post::FORMER)];
        dirs.iter().filter(|&it| *it != self.data).map(|it| Logbook::within(it)).collect()
    }

    /// Where it has a client's files, if it has a recorder of the first zone.
    pub fn client_dir(&self) -> PathBuf {
        if self.is_local() { self.dir.clone() } else { self.dir.join(names::CLIENT) }
    }

    /// Release 0.4.0 put that on a new bundle's shelf. A change writes it into the past.
    fn inherited_prune(&self) -> u64 {
        let is_first_plan = !self.is_local() && self.opening.succession.is_none();
        if is_first_plan { Shelf::within(&self.original).pruned() } else { 0 }
    }

    /// Where a recorder keeps all that it stores.
    pub fn disk_of(&self, recorder: &str) -> PathBuf {
        self.data.join(names::RECORDERS).join(recorder)
    }

    /// The recorders of a zone that lies on this host alone.
    pub fn zone(&self, zone: u32) -> [recorder::Config; 3] {
        let mut recorders: Vec<_> =
            self.recorders().filter(|(node, _)| node.zone == Some(zone)).collect();
        recorders.sort_by_key(|(node, _)| &node.name);
        let configs: Vec<_> = recorders.into_iter().map(|(_, config)| config).collect();
        configs.try_into().expect("a local run has all three recorders")
    }

    /// Gives this host's recorders empty disks that count as whole. Only for a plan that has never run.
    pub fn create_disks(&self) -> Result<(), Error> {
        self.create_disks_without(&BTreeSet::new(), &BTreeSet::new())
    }

    /// The same at a change that goes on without these hosts, and has these controllers begin on their standbys.
    pub fn create_disks_without(
        &self,
        absent: &BTreeSet<u32>,
        away: &BTreeSet<u32>,
    ) -> Result<(), Error> {
        in_parallel(self.recorders(), |(_, config)| Ok(recorder::create(&config, absent, away)?))
    }

    /// Whether it has recorders, and none of them has lost its disk. They must have been ended.
    pub fn has_disks(&self) -> bool {
        self.share.has_recorders() && self.recorders().all(|(_, it)| it.has_whole_store())
    }

    /// Marks the disks of its recorders, which it has ended for good. Their ports were in `memory`.
    pub fn note_stop(&self, memory: &Path) {
        self.recorders()
            .for_each(|(_, it)| recorder::note_stop(&memory.join(it.port), &it.data_dir));
    }
}

/// For work that mostly waits for disks.
pub fn in_parallel<T: Send>(
    items: impl Iterator<Item = T>,
    work: impl Fn(T) -> Result<(), Error> + Sync,
) -> Result<(), Error> {
    net::at_once(items, work).into_iter().collect()
}
