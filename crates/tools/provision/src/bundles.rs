//! The directories that a deployment's machines get: `hosts/NAME` for each host, `client` and `reader`.
//!
//! No bundle holds a recorder's disk or a claim to be the first start, so a bundle may be copied to
//! a blank machine any number of times. `control::Host` decides what such a start counts as.

use crate::blueprint::Blueprint;
use crate::{Deployment, Planned, RunOptions, feed};
use deploy::change::Files;
use deploy::moves::{self, Whom};
use deploy::share::Share;
use deploy::{At, Error};
use deploy::{Cluster, DirLock, Handover, InputMode, Manifest, Settings};
use deploy::{inventory, names, stored};
use net::{Authority, Credentials, Directory, Host, Network};
use rayon::prelude::*;
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
use std::fmt;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;
use volumes::Shelf;

/// How long a command waits for them. Each may itself wait some seconds for dead hosts.
const OTHER_WRITERS: Duration = Duration::from_secs(60);

/// One host's bundle, as written.
pub struct Written {
    pub dir: PathBuf,
    pub host: Host,
    pub ports: u16,
}

impl fmt::Display for Written {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Host { address, base_port, .. } = &self.host;
        write!(
            out,
            "{}: for {address}, ports {base_port} to {}",
            self.dir.display(),
            base_port + (self.ports - 1)
        )
    }
}

fn hosts_dir(out: &Path) -> Result<PathBuf, Error> {
    deploy::areas::refuse_several(out)?;
    Some(out.join(names::HOSTS)).filter(|it| it.is_dir()).ok_or_else(|| {
        Error::Refused(format!("{} is not a directory that `lockstep bundle` wrote", out.display()))
    })
}

/// For whoever gives the hosts' bundles another plan, or copies one of them.
pub(crate) fn lock_hosts(out: &Path) -> Result<DirLock, Error> {
    DirLock::take_within(&hosts_dir(out)?, OTHER_WRITERS)
}

/// The deployment that was written into `out`.
pub fn cluster(out: &Path) -> Result<Cluster, Error> {
    let mut cluster = cluster_as_stored(out)?;
    moves::follow(&mut cluster, Whom::All)?;
    if cluster.has_changed() { self::cluster(out) } else { Ok(cluster) }
}

/// The same without asking its hosts for any later plan.
pub fn cluster_as_stored(out: &Path) -> Result<Cluster, Error> {
    hosts_dir(out)?;
    let cluster = Cluster::read(&names::client_dir(out))?;
    if cluster.form == deploy::Form::Released {
        return Err(deploy::released::refusal(out));
    }
    Ok(cluster)
}

pub(crate) fn host_dir(out: &Path, Host { name, generation, .. }: &Host) -> PathBuf {
    out.join(names::HOSTS).join(if *generation == 0 {
        name.clone()
    } else {
        format!("{name}@{generation}")
    })
}

/// Writes all bundles of a new deployment into `out`, or none. A deployment that takes over from another
/// comes with that, as it has [ended](Cluster::ended).
pub fn write(
    out: &Path,
    planned: &Planned,
    deployment: &Deployment,
    run_options: &RunOptions,
    handover: Option<(&Handover, &Cluster)>,
) -> Result<(Manifest, Vec<Written>), Error> {
    let mut hosts = deployment.hosts();
    let (Blueprint { manifest, shares }, info) = rayon::join(
        || Blueprint::new(planned),
        || crate::arrangement::plan_info(planned, hosts.keys().copied().collect()),
    );
    check_ports(hosts.values().zip(shares.iter().map(|share| share.ports)))?;
    let authority = deployment.authority.clone().map_or_else(Authority::new, Ok)?;
    let keys = hosts.iter_mut().map(|(&number, host)| authority.admit(number, host));
    let keys = keys.collect::<Result<Vec<_>, _>>()?;

    let directory = Directory::of(hosts.clone());

    write_whole(out, |draft| {
        let dirs: Vec<PathBuf> = hosts.values().map(|host| host_dir(draft, host)).collect();
        let bundles: Vec<(&Path, &Share)> =
            dirs.iter().map(PathBuf::as_path).zip(&shares).collect();
        let spool = |file: &Path| feed::spool(file, feed::checksum(file)?, &manifest, &bundles);
        let settings = run_options.settle(run_options.file.as_deref().map(spool).transpose()?);
        bundles.into_par_iter().zip(keys).try_for_each(|((dir, share), keys)| {
            write_host(dir, share, &settings, keys, &directory)
        })?;
        crate::charter::prepare(draft, &authority)?;
        let mut files = client_files(&manifest, planned, &settings);
        if let Some((handover, ended)) = handover {
            if let (Some(file), InputMode::File { checksum, .. }) =
                (&run_options.file, settings.inputs)
            {
                let spools = dirs.iter().map(|dir| names::spool(dir, checksum)).zip(&shares);
                feed::compare(file, &Vec::from_iter(spools), ended)?;
            }
            let opening = handover.opening_for(manifest.zones.len());
            dirs.iter()
                .zip(&shares)
                .try_for_each(|(dir, share)| opening.for_share(share).write(dir))?;
            let shelf = |seat: &deploy::Service| Shelf::within(&dirs[seat.endpoint.host as usize]);
            inherit(ended, &manifest, shelf)?;
            let mut keepers =
                dirs.iter().zip(&shares).filter(|it| it.1.first_zone_seat().is_some());
            keepers.try_for_each(|(dir, _)| ended.back_up_events(dir).map(drop))?;
            files.insert(names::PAST.into(), handover.past.encode());
        }
        let clients = [names::client_dir(draft), names::reader_dir(draft)];
        for (dir, credentials) in clients.iter().zip([authority.client()?, authority.reader()?]) {
            write_common(dir, &settings, credentials, directory.clone())?;
            stored::write(&dir.join(names::PLAN_INFO), &info)?;
        }
        let keepers = dirs.iter().zip(&shares).filter(|it| it.1.first_zone_seat().is_some());
        for dir in keepers.map(|it| it.0.join(names::CLIENT)).chain(clients.clone()) {
            net::files::create_private_dir(&dir).at(&dir)?;
            files
                .iter()
                .try_for_each(|(name, it)| net::files::write_private(&dir.join(name), it))
                .at(&dir)?;
        }
        dirs.par_iter().chain(&clients).try_for_each(|dir| inventory::tie(dir))
    })?;
    let written = |(host, share): (Host, Share)| Written {
        dir: host_dir(out, &host),
        host,
        ports: share.ports,
    };
    Ok((manifest, hosts.into_values().zip(shares).map(written).collect()))
}

/// What a host needs in order to read the plan's ticks as a client does.
pub(crate) fn client_files(manifest: &Manifest, planned: &Planned, settings: &Settings) -> Files {
    Files::from([
        (names::MANIFEST.into(), stored::encode(manifest)),
        (names::MODEL.into(), stored::encode(&planned.model)),
        (names::SETTINGS.into(), stored::json(settings)),
    ])
}

/// Puts all volumes of a cluster that has ended on the shelves of the recorders that will keep them.
pub(crate) fn inherit(
    ended: &Cluster,
    manifest: &Manifest,
    shelf: impl Fn(&deploy::Service) -> Shelf + Sync,
) -> Result<(), Error> {
    let (sources, inherited) = (ended.sources(), ended.past.inherited(manifest.zones.len()));
    let seats = inherited.iter().flat_map(|(&zone, heads)| {
        manifest.zones[zone as usize].iter().map(move |seat| (seat, heads))
    });
    deploy::host::in_parallel(seats, |(seat, heads)| {
        Ok(heads.iter().try_for_each(|&head| shelf(seat).fetch(head, &sources, &mut |_| {}))?)
    })
}

pub fn authority(out: &Path, cluster: &Cluster) -> Result<Authority, Error> {
    let path = out.join(names::AUTHORITY);
    let authority: Authority = stored::read_json(&path)?;
    match authority.issued(&cluster.network.credentials) {
        true => Ok(authority),
        false => Err(Error::Damaged { path, cause: "it is another deployment's".into() }),
    }
}

/// Writes a bundle with no node, for a later plan to be put into.
pub(crate) fn write_idle(
    dir: &Path,
    cluster: &Cluster,
    share: Share,
    credentials: Credentials,
    hosts: deploy::api::Moves,
) -> Result<(), Error> {
    let share = Share { informants: cluster.keepers(0).into(), ..share };
    let settings = Settings { inputs: InputMode::Manual, ..cluster.settings.clone() };
    let opening = deploy::Opening { earlier_plans: cluster.past.plans(), ..Default::default() };
    write_whole(dir, |draft| {
        write_host(draft, &share, &settings, credentials, &Directory::of(hosts))?;
        opening.write(draft)?;
        inventory::tie(draft)
    })
}

pub(crate) fn write_host(
    dir: &Path,
    share: &Share,
    settings: &Settings,
    credentials: Credentials,
    directory: &Directory,
) -> Result<(), Error> {
    write_common(dir, settings, credentials, directory.part(share.acquaintances()))?;
    share.write(dir)
}

fn write_common(
    dir: &Path,
    settings: &Settings,
    credentials: Credentials,
    directory: Directory,
) -> Result<(), Error> {
    net::files::create_private_dir(dir).at(dir)?;
    inventory::draft(dir, settings, &Network { credentials, directory })
}

/// A temporary directory beside `dir`, which must be new.
pub fn scratch(dir: &Path) -> Result<tempfile::TempDir, Error> {
    if fs::read_dir(dir).map_or(dir.exists(), |mut entries| entries.next().is_some()) {
        return Err(Error::Refused(format!(
            "{} is not empty; it may hold a running deployment's keys, so choose another directory",
            dir.display(),
        )));
    }
    let attributes =
        statx(CWD, dir, AtFlags::empty(), StatxFlags::empty()).map(|it| it.stx_attributes);
    if attributes.is_ok_and(|it| it.contains(StatxAttributes::MOUNT_ROOT)) {
        let dir = dir.display();
        return Err(Error::Refused(format!("{dir} is a mount point; name a new directory in it")));
    }
    let dir = dir.canonicalize().or_else(|_| std::path::absolute(dir)).at(dir)?;
    let parent = dir.parent().unwrap_or(&dir);
    fs::create_dir_all(parent).at(parent)?;
    tempfile::tempdir_in(parent).at(parent)
}

/// Fills a new directory, and only then gives it the name `dir`.
pub fn write_whole<E: From<Error>>(
    dir: &Path,
    fill: impl FnOnce(&Path) -> Result<(), E>,
) -> Result<(), E> {
    let scratch = scratch(dir)?;
    let draft = scratch.path().join("draft");
    net::files::create_private_dir(&draft).at(&draft)?;
    fill(&draft)?;
    // It may be a link to an empty directory.
    Ok(fs::rename(&draft, dir.canonicalize().unwrap_or(dir.into()))
        .and_then(|()| net::files::sync(&scratch.path().join("..")))
        .at(dir)?)
}

/// Each host comes with its number of ports.
pub(crate) fn check_ports<'a>(hosts: impl Iterator<Item = (&'a Host, u16)>) -> Result<(), Error> {
    let mut hosts: Vec<_> = hosts.collect();
    hosts.sort_by_key(|(host, _)| (&host.address, host.base_port));
    for (at, &(host, ports)) in hosts.iter().enumerate() {
        let Host { name, address, base_port, .. } = host;
        let Some(end) = base_port.checked_add(ports).filter(|_| *base_port > 0) else {
            return Err(Error::Refused(format!(
                "host `{name}` cannot have {ports} ports from {base_port} on"
            )));
        };
        if let Some((next, _)) =
            hosts.get(at + 1).filter(|(next, _)| next.address == *address && next.base_port < end)
        {
            return Err(Error::Refused(format!(
                "hosts `{name}` and `{}` would share ports on {address}: `{name}` needs {base_port} to {}",
                next.name,
                end - 1,
            )));
        }
    }
    Ok(())
}
