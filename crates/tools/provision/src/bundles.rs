//! The directories that a deployment's machines get: `hosts/NAME` for each host, `client` and `reader`.
//!
//! No bundle holds a recorder's disk or a claim to be the first start, so a bundle may be copied to
//! a blank machine any number of times. `control::Host` decides what such a start counts as.

use crate::blueprint::Blueprint;
use crate::deployment::{check_address, with_plain_address};
use crate::revocation::Revocation;
pub use crate::revocation::{OldMachine, Parting};
use crate::{Deployment, Planned, RunOptions, feed};
use deploy::change::Files;
use deploy::moves::{self, Whom};
use deploy::share::Share;
use deploy::{At, Error};
use deploy::{Cluster, DirLock, Handover, HostBundle, InputMode, Manifest, Settings};
use deploy::{inventory, names, stored};
use net::{Authority, Credentials, Directory, Host, Network};
use rayon::prelude::*;
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
use std::collections::BTreeMap;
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
        crate::begin::prepare(draft, &authority)?;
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

/// Writes the bundle of a host's next generation beside the others.
pub fn replace(
    out: &Path,
    name: &str,
    address: Option<String>,
    base_port: Option<u16>,
    old_machine: OldMachine,
) -> Result<(Written, Revocation), Error> {
    let _lock = lock_hosts(out)?;
    // Opening it asks the running hosts, who may know of a generation made from another copy.
    let cluster = cluster(out)?;
    let authority = authority(out, &cluster)?;
    let mut hosts = cluster.network.directory.all();
    let Some((&number, old)) = hosts.iter().find(|(_, host)| host.name == name) else {
        let hint = trace::Hint::new(name, hosts.values().map(|host| host.name.as_str()));
        return Err(Error::Refused(format!("there is no host `{name}`{hint}")));
    };
    let parting = net::runtime().at(out)?.block_on(old_machine.judge(&cluster, number))?;
    let scratch = tempfile::tempdir_in(out).at(out)?;
    let first = match deploy::gathered::host_dirs(out, &cluster).remove(name) {
        Some(dir) => dir,
        None if cluster.past.chapters.is_empty() => host_dir(out, old),
        // It was added from another copy, and the hosts have its part of the plan.
        None => {
            let (dir, keys) =
                (scratch.path().join(name), authority.admit(number, &mut old.clone())?);
            write_idle(&dir, &cluster, Share::idle(0, number), keys, hosts.clone()).map(|()| dir)?
        }
    };
    let first = bring_up_to_date(&first, &cluster)?;
    let mut host = with_plain_address(Host {
        name: name.into(),
        address: address.unwrap_or_else(|| old.address.clone()),
        base_port: base_port.unwrap_or(old.base_port),
        generation: old.generation + 1,
        ..Host::default()
    });
    // The client's bundle does not know of one that has yet to start.
    while host_dir(out, &host).exists() {
        host.generation += 1;
    }
    check_address(&host).map_err(Error::Refused)?;
    let others = hosts.iter().filter(|(other, _)| **other != number).map(|(_, other)| (other, 1));
    check_ports(others.chain([(&host, first.share.ports)]))?;
    let keys = authority.admit(number, &mut host)?;
    hosts.insert(number, host.clone());
    // Other machines that have yet to start may be its only neighbours by then, or may never start.
    let is_later = |(number, other, _): &(u32, Host, _)| {
        hosts.get(number).is_some_and(|it| it.name == other.name && it.tenure() < other.tenure())
    };
    let (issued, mut hints) = (crate::roster::issued(&cluster), BTreeMap::new());
    moves::merge(&mut hints, issued.into_iter().filter(is_later).map(|it| (it.0, it.1)));
    let retired = cluster.network.directory.retired.clone();
    let directory = Directory { retired, ..Directory::of(hosts) };

    let dir = host_dir(out, &host);
    write_whole(&dir, |draft| {
        write_host(draft, &first.share, &first.settings, keys, &directory)?;
        first.opening.write(draft)?;
        if old_machine.is_wiped {
            stored::write_json(&draft.join(names::SOLE), &host.tenure())?;
        }
        if !hints.is_empty() {
            moves::leave_hints(draft, &hints)?;
        }
        if first.dir.join(names::CLIENT).exists() {
            link_all(&first.dir.join(names::CLIENT), &draft.join(names::CLIENT))?;
        }
        if let InputMode::File { checksum, .. } = first.settings.inputs {
            let copy = names::spool(draft, checksum);
            net::files::create_private_dir(&draft.join(names::FEED)).at(draft)?;
            fs::copy(names::spool(&first.dir, checksum), &copy)
                .and_then(|_| net::files::sync(&copy))
                .and_then(|()| net::files::sync(&draft.join(names::FEED)))
                .at(&copy)?;
        }
        inventory::tie(draft)
    })?;
    for client in [names::client_dir(out), names::reader_dir(out)] {
        moves::leave_hints(&client, &directory.hosts)?;
    }
    let revocation = Revocation { cluster, number, successor: host.clone(), parting };
    Ok((Written { dir, host, ports: first.share.ports }, revocation))
}

/// Opens a host's bundle, and gives it the client's plan if a `change` was cut short before it could.
fn bring_up_to_date(dir: &Path, cluster: &Cluster) -> Result<HostBundle, Error> {
    let old = HostBundle::open(dir, dir)?;
    if old.plan() == cluster.manifest.run {
        return Ok(old);
    }
    let (client, runtime) = (cluster.client()?, net::runtime().at(dir)?);
    let ask = |host| runtime.block_on(moves::succession(&client, host));
    let mut known = cluster.keepers(0).into_iter().filter_map(ask);
    let Some(succession) = known.find(|it| it.plan == cluster.manifest.run) else {
        return Err(Error::Refused(format!(
            "the bundle of host `{}` lacks the last change, and no host with the first zone's recorders gives that; start them first",
            old.host().name
        )));
    };
    // The machine's own key may be void by now.
    let mut fetcher = HostBundle::open(dir, dir)?;
    fetcher.network = cluster.network.clone();
    let (files, arrival) = fetcher.fetch(succession, false, Vec::new())?;
    old.stage(files.unwrap_or_default())?.switch(arrival)?;
    HostBundle::open(dir, dir)
}

/// Gives `to` every file of `from`, at no cost in space.
fn link_all(from: &Path, to: &Path) -> Result<(), Error> {
    net::files::create_private_dir(to).at(to)?;
    for entry in fs::read_dir(from).into_iter().flatten() {
        entry.and_then(|it| fs::hard_link(it.path(), to.join(it.file_name()))).at(to)?;
    }
    net::files::sync(to).at(to)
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

fn write_host(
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
