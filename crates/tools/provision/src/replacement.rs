//! The bundle of a host's next generation, which is for another machine.

use crate::bundles::{self, Written, check_ports, host_dir, write_host, write_idle, write_whole};
use crate::deployment::{check_address, with_plain_address};
use crate::revocation::{OldMachine, Revocation};
use deploy::api::Moves;
use deploy::share::Share;
use deploy::{At, Cluster, Error, HostBundle, InputMode, inventory, moves, names, stored};
use net::{Authority, Directory, Host};
use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

/// Writes the bundle of a host's next generation beside the others.
pub fn replace(
    out: &Path,
    name: &str,
    address: Option<String>,
    base_port: Option<u16>,
    old_machine: OldMachine,
) -> Result<(Written, Revocation), Error> {
    let _lock = bundles::lock_hosts(out)?;
    // Opening it asks the running hosts, who may know of a generation made from another copy.
    let cluster = bundles::cluster(out)?;
    let authority = bundles::authority(out, &cluster)?;
    let hosts = cluster.network.directory.all();
    let Some((&number, old)) = hosts.iter().find(|(_, host)| host.name == name) else {
        let hint = trace::Hint::new(name, hosts.values().map(|host| host.name.as_str()));
        return Err(Error::Refused(format!("there is no host `{name}`{hint}")));
    };
    let parting = net::runtime().at(out)?.block_on(old_machine.judge(&cluster, number))?;
    let place = Host {
        address: address.unwrap_or_else(|| old.address.clone()),
        base_port: base_port.unwrap_or(old.base_port),
        ..Host::default()
    };
    let successor = Successor::new((out, &cluster, &authority), number, &place, 0)?;
    let moves = Moves::from([(number, successor.host.clone())]);
    let written = successor.write((out, &cluster), &moves, |draft| match old_machine.is_wiped {
        true => stored::write_json(&draft.join(names::SOLE), &moves[&number].tenure()),
        false => Ok(()),
    })?;
    leave_hints(out, &cluster, &moves)?;
    let successor = written.host.clone();
    Ok((written, Revocation { cluster, number, successor, parting }))
}

pub(crate) fn leave_hints(out: &Path, cluster: &Cluster, moves: &Moves) -> Result<(), Error> {
    let mut hosts = cluster.network.directory.all();
    hosts.extend(moves.clone());
    [names::client_dir(out), names::reader_dir(out)]
        .iter()
        .try_for_each(|client| moves::leave_hints(client, &hosts))
}

/// A host's next generation, before its bundle is written.
pub(crate) struct Successor {
    pub host: Host,
    keys: net::Credentials,
    /// The host's latest bundle, with the running plan.
    pub first: HostBundle,
    _scratch: tempfile::TempDir,
}

impl Successor {
    /// For the machine at the address of `place`. With a `serial` of 0, it draws one.
    pub fn new(
        (out, cluster, authority): (&Path, &Cluster, &Authority),
        number: u32,
        place: &Host,
        serial: u64,
    ) -> Result<Self, Error> {
        let (hosts, scratch) =
            (cluster.network.directory.all(), tempfile::tempdir_in(out).at(out)?);
        let old = &hosts[&number];
        let first = match deploy::gathered::host_dirs(out, cluster).remove(&old.name) {
            Some(dir) => dir,
            None if cluster.past.chapters.is_empty() => host_dir(out, old),
            // It was added from another copy, and the hosts have its part of the plan.
            None => {
                let (dir, keys) =
                    (scratch.path().join(&old.name), authority.admit(number, &mut old.clone())?);
                write_idle(&dir, cluster, Share::idle(0, number), keys, hosts.clone())
                    .map(|()| dir)?
            }
        };
        let mut host = with_plain_address(Host {
            name: old.name.clone(),
            address: place.address.clone(),
            base_port: place.base_port,
            generation: old.generation + 1,
            serial,
            ..Host::default()
        });
        // The client's bundle does not know of one that has yet to start.
        while host_dir(out, &host).exists() {
            host.generation += 1;
        }
        let first = bring_up_to_date(&first, cluster)?;
        check_address(&host).map_err(Error::Refused)?;
        Ok(Self { keys: authority.admit(number, &mut host)?, host, first, _scratch: scratch })
    }

    /// `moves` has this host, and any that is replaced together with it. `add` puts further files into the bundle.
    pub fn write(
        self,
        (out, cluster): (&Path, &Cluster),
        moves: &Moves,
        add: impl FnOnce(&Path) -> Result<(), Error>,
    ) -> Result<Written, Error> {
        let Self { host, keys, first, .. } = self;
        let mut hosts = cluster.network.directory.all();
        hosts.extend(moves.clone());
        let ports = |number: u32| if number == first.number() { first.share.ports } else { 1 };
        check_ports(hosts.iter().map(|(&number, host)| (host, ports(number))))?;
        // Other machines that have yet to start may be its only neighbours by then, or may never start.
        let is_later = |(number, other, _): &(u32, Host, _)| {
            hosts
                .get(number)
                .is_some_and(|it| it.name == other.name && it.tenure() < other.tenure())
        };
        let (issued, mut hints) = (crate::roster::issued(cluster), BTreeMap::new());
        moves::merge(&mut hints, issued.into_iter().filter(is_later).map(|it| (it.0, it.1)));
        let retired = cluster.network.directory.retired.clone();
        let directory = Directory { retired, ..Directory::of(hosts) };

        let dir = host_dir(out, &host);
        write_whole(&dir, |draft| {
            write_host(draft, &first.share, &first.settings, keys, &directory)?;
            first.opening.write(draft)?;
            add(draft)?;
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
            inventory::tie(draft)?;
            // The first was read twice, and the draft's checksums would cover a bad bit in the copy that was written.
            match HostBundle::open(draft, draft)?.has_plan_of(&first) {
                true => Ok(()),
                false => Err(Error::Refused("the new bundle differs from the host's last, so this machine's memory may be bad".into())),
            }
        })?;
        Ok(Written { dir, host, ports: first.share.ports })
    }
}

/// Opens a host's bundle, and gives it the client's plan if a `change` was cut short before it could.
pub(crate) fn bring_up_to_date(dir: &Path, cluster: &Cluster) -> Result<HostBundle, Error> {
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
