//! The files of a plan that is to take over from a running one, as `change` hands them out.

use crate::blueprint::Blueprint;
use crate::bundles::{self, check_ports, host_dir};
use crate::layout::Layout;
use crate::{Deployment, Planned, Roster, RunOptions, feed};
use deploy::change::{Arrival, Files, Succession, write_client};
use deploy::share::Share;
use deploy::{At, Cluster, Error, HostBundle, Manifest, names, stored};
use net::{Authority, Directory, Host, Network};
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use volumes::Name;

pub struct NextPlan {
    pub manifest: Manifest,
    pub shares: Vec<Share>,
    pub tick_limit: Option<u64>,
    pub field: deploy::FieldSettings,
    /// A client's, with every host of either plan.
    pub network: Network,
    /// By host, for those of either plan.
    pub sites: BTreeMap<u32, Site>,
    /// By host, for those of the new plan.
    pub hosts: BTreeMap<u32, Files>,
    pub client: Files,
    pub(crate) layout: Layout,
    /// The directory of a deployment's bundles, and its authority.
    bundles: Option<(PathBuf, Authority)>,
}

pub struct Site {
    pub name: String,
    pub token: String,
    /// Its latest one. If another copy of the bundles made it, nothing is there, or a given-up host's.
    pub bundle: PathBuf,
    pub is_new: bool,
}

/// Those in a directory, and in its `feed/` and `client/`.
pub(crate) fn files_in(dir: &Path) -> Result<Files, Error> {
    let entries = ["", names::FEED, names::CLIENT]
        .map(|it| fs::read_dir(dir.join(it)).into_iter().flatten().flatten());
    let paths =
        entries.into_iter().flatten().map(|entry| entry.path()).filter(|path| path.is_file());
    let file = |path: PathBuf| {
        let name = path.strip_prefix(dir).expect("it is there").display().to_string();
        Ok((name, fs::read(&path).at(&path)?))
    };
    paths.map(file).collect()
}

impl NextPlan {
    /// What lets a change give orders to the hosts of the first zone's recorders. A deployment has its bundles in `root`.
    pub fn tokens(root: Option<&Path>, cluster: &Cluster) -> Result<BTreeMap<u32, String>, Error> {
        let Some(root) = root else {
            let own: Network = stored::read_json(&cluster.dir.join(names::NETWORK))?;
            return Ok([(0, own.credentials.member.map(|it| it.token).unwrap_or_default())].into());
        };
        let (authority, hosts) =
            (bundles::authority(root, cluster)?, cluster.network.directory.all());
        cluster.keepers(0).into_iter().map(|it| Ok((it, authority.warrant(&hosts[&it])?))).collect()
    }

    /// For the run on one machine that `cluster` is.
    pub fn local(
        cluster: &Cluster,
        (planned, automatic): (&Planned, bool),
        run_options: &RunOptions,
    ) -> Result<Self, Error> {
        let scratch = tempfile::tempdir_in(&cluster.dir).at(&cluster.dir)?;
        let (manifest, share, settings) =
            crate::local::write_plan(scratch.path(), planned, automatic, run_options)?;
        let mut files = files_in(scratch.path())?;
        files.insert(names::MANIFEST.into(), stored::encode(&manifest));
        files.insert(names::SETTINGS.into(), stored::json(&settings));
        let site = Site {
            name: cluster.network.directory.find(0).unwrap_or_default().name,
            token: Self::tokens(None, cluster)?.remove(&0).unwrap_or_default(),
            bundle: cluster.dir.clone(),
            is_new: false,
        };
        Ok(Self {
            manifest,
            shares: vec![share],
            tick_limit: settings.tick_limit,
            field: settings.field,
            network: cluster.network.clone(),
            sites: [(0, site)].into(),
            hosts: [(0, files)].into(),
            client: Files::new(),
            layout: Layout::OneMachine { has_standbys: run_options.standby },
            bundles: None,
        })
    }

    /// For the deployment whose bundles are in `root`. A host that is new gets a bundle with no node
    /// there, to be started on.
    pub fn deployed(
        (root, cluster): (&Path, &Cluster),
        (planned, deployment): (&Planned, &Deployment),
        run_options: &RunOptions,
    ) -> Result<Self, Error> {
        let planned_for = deployment.hosts_for(&planned.graph, &planned.placement)?;
        let roster = Roster::new(deployment, cluster)?;
        let authority = bundles::authority(root, cluster)?;
        let Blueprint { manifest, shares } =
            Blueprint::numbered(planned, &|place| roster.numbers[place as usize]);
        let layout = Layout::Deployment(planned_for.into(), roster.numbers.clone());
        let (known, mut hosts) = (cluster.network.directory.all(), roster.hosts);
        check_ports(hosts.values().zip(shares.iter().map(|share| share.ports)))?;
        let scratch = tempfile::tempdir_in(root).at(root)?;
        let dirs = Vec::from_iter(shares.iter().map(|it| scratch.path().join(it.host.to_string())));
        let spooled = Vec::from_iter(dirs.iter().map(PathBuf::as_path).zip(&shares));
        let spool = |file: &Path| feed::spool(file, feed::checksum(file)?, &manifest, &spooled);
        let settings = run_options.settle(run_options.file.as_deref().map(spool).transpose()?);

        let site = |host: &Host, is_new| {
            let (name, bundle) = (host.name.clone(), host_dir(root, host));
            authority.warrant(host).map(|token| Site { name, token, bundle, is_new })
        };
        let mut sites = BTreeMap::new();
        for (&number, host) in &known {
            sites.insert(number, site(host, false)?);
        }
        for (host, share) in hosts.values_mut().zip(&shares) {
            if !known.contains_key(&share.host) {
                admit(root, &authority, cluster, host, share)?;
                sites.insert(share.host, site(host, true)?);
            }
        }
        let last = cluster.network.directory.retirement.as_ref();
        let retirement = Some(net::linking::Retirement::of(&roster.retired, last, &authority)?);
        let directory = Directory { retired: roster.retired, retirement, ..Directory::of(hosts) };
        let mut client = bundles::client_files(&manifest, planned, &settings);
        let is_linked = BTreeSet::from_iter(shares.iter().flat_map(Share::neighbours));
        let mut outliers = known.clone();
        outliers.extend(directory.hosts.clone());
        outliers.retain(|it, _| !is_linked.contains(it));
        let of_host = |(dir, share): (&Path, &Share)| {
            let mut files = files_in(dir)?;
            files.insert(names::SHARE.into(), stored::encode(share));
            files.insert(names::SETTINGS.into(), stored::json(&settings));
            files.insert(
                names::DIRECTORY.into(),
                stored::json(&directory.part(share.acquaintances())),
            );
            if share.first_zone_seat().is_some() {
                files.insert(names::OUTLIERS.into(), stored::json(&outliers));
            }
            let kept = client.iter().filter(|_| share.first_zone_seat().is_some());
            files.extend(
                kept.map(|(name, bytes)| (format!("{}/{name}", names::CLIENT), bytes.clone())),
            );
            Ok((share.host, files))
        };
        let files = spooled.into_par_iter().map(of_host).collect::<Result<_, Error>>()?;
        let info = crate::arrangement::plan_info(planned, roster.numbers);
        client.insert(names::PLAN_INFO.into(), stored::encode(&info));
        client.insert(names::DIRECTORY.into(), stored::json(&directory));
        let mut network = cluster.network.clone();
        network.directory.hosts.extend(directory.hosts);
        network.directory.retired = directory.retired;
        // If this change is decided and then cut short, every host that they know may be retired.
        for dir in [names::client_dir(root), names::reader_dir(root)] {
            deploy::moves::leave_hints(&dir, &network.directory.hosts)?;
        }
        let bundles = Some((root.into(), authority));
        let (tick_limit, field) = (settings.tick_limit, settings.field);
        Ok(Self {
            manifest,
            shares,
            tick_limit,
            field,
            network,
            sites,
            hosts: files,
            client,
            layout,
            bundles,
        })
    }

    /// Gives this file to all who get a client's files.
    pub fn add_client_file(&mut self, name: &str, bytes: &[u8]) {
        for files in self.hosts.values_mut().chain([&mut self.client]) {
            for dir in [String::new(), format!("{}/", names::CLIENT)] {
                if files.contains_key(&format!("{dir}{}", names::MANIFEST)) {
                    files.insert(format!("{dir}{name}"), bytes.into());
                }
            }
        }
    }

    /// The hosts of the first zone's recorders.
    pub fn keepers(&self) -> BTreeMap<u32, Host> {
        let hosts = self.manifest.zones[0].iter().map(|seat| seat.endpoint.host);
        hosts.map(|it| (it, self.network.directory.hosts[&it].clone())).collect()
    }

    /// The plan's taking over after so many others, with what this volume has.
    pub fn succession(&self, turn: usize, takeover: Name) -> Result<Succession, Error> {
        let (plan, keepers, signature) = (self.manifest.run, self.keepers(), Vec::new());
        let retired = self.network.directory.retired.clone();
        let unsigned = Succession { plan, turn, retired, takeover, keepers, signature };
        match &self.bundles {
            Some((_, authority)) => unsigned.signed_by(authority),
            None => Ok(unsigned),
        }
    }

    /// Puts a plan that has taken over into a deployment's bundles, for `replace` and for new machines.
    pub fn publish(
        &self,
        (turn, past): (usize, &[u8]),
        arrival: impl Fn(u32) -> Arrival + Sync,
    ) -> Result<(), Error> {
        let Some((root, _)) = &self.bundles else { return Ok(()) };
        let _lock = bundles::lock_hosts(root)?;
        for dir in
            [names::client_dir(root), names::reader_dir(root)].iter().filter(|it| it.exists())
        {
            write_client(dir, self.client.clone(), past, turn)?;
        }
        let here = self
            .hosts
            .par_iter()
            .filter(|(host, _)| self.sites[host].bundle.join(names::SHARE).exists());
        here.try_for_each(|(&host, files)| {
            let bundle = &self.sites[&host].bundle;
            let old = HostBundle::open(bundle, bundle)?;
            if old.number() == host {
                old.stage(files.clone())?.switch(arrival(host))?;
                deploy::litter::tidy(bundle);
            }
            Ok(())
        })
    }
}

/// Gives a new host its keys and its first bundle, or takes those of an earlier attempt.
fn admit(
    root: &Path,
    authority: &Authority,
    cluster: &Cluster,
    host: &mut Host,
    share: &Share,
) -> Result<(), Error> {
    // Only the host of an earlier attempt has a key.
    if host.key == Default::default() {
        // Another host may have had the name, and its bundles stay.
        while host_dir(root, host).exists() {
            host.generation += 1;
        }
        let (dir, number) = (host_dir(root, host), share.host);
        let keys = authority.admit(number, host)?;
        let idle = Share::idle(cluster.manifest.run, number);
        let idle = Share { triggers_per_tick: share.triggers_per_tick, ..idle };
        let mut known = cluster.network.directory.all();
        known.insert(number, host.clone());
        bundles::write_idle(&dir, cluster, idle, keys, known)?;
    }
    Ok(())
}
