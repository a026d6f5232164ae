//! Has a dead host and a spare exchange their machines, and hands each machine its new bundle.

use super::{Machine, Repair, Staff};
use crate::replacement::{Successor, bring_up_to_date, leave_hints};
use crate::revocation::{OldMachine, Parting};
use crate::{Arrangement, bundles, next_plan, roster};
use deploy::api::{self, Moves};
use deploy::survivors::{bytes_to_copy, can_do_without};
use deploy::{At, Cluster, Error, names, stored};
use futures_util::future::join_all;
use net::{Client, Directory, Host, Network, Tenure};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;
use tokio::runtime::Runtime;

/// For a host's answer, for which it may watch two recorders.
const LIMIT: Duration = Duration::from_secs(5);
/// For a machine that is most likely off. The roll call waits for this.
const KNOCK: Duration = Duration::from_secs(1);
/// For a bundle to be sent and stored.
const DELIVERY: Duration = Duration::from_secs(60);

impl Staff {
    pub fn of(root: &Path, cluster: &Cluster) -> Result<Self, Error> {
        let mut staff = Self::new(Arrangement::of(cluster)?, Arrangement::wired(cluster));
        let hosts = cluster.network.directory.all();
        for (machine, number) in staff.machines.iter_mut().zip(&staff.plan.numbers) {
            let path = bundles::host_dir(root, &hosts[number]).join(names::MACHINE);
            let noted =
                path.exists().then(|| stored::read_json::<(u64, Machine)>(&path)).transpose()?;
            // A later plan has been made for that machine.
            *machine = noted.filter(|it| it.0 == cluster.manifest.run).map_or(*machine, |it| it.1);
        }
        Ok(staff)
    }
}

/// What has come of an [`exchange`].
pub enum Outcome {
    Made,
    /// Nothing has changed, for a cause that may pass.
    NotYet(String),
    /// Nothing has changed, since the spare is unfit.
    Unfit(String),
}

/// `surveyed` has the plan and the machines on which the decision rests. Once one host has stored the exchange, the
/// hosts pass it on, and [`hand_out`] does the rest.
pub fn exchange(
    root: &Path,
    (staff, surveyed): (&Staff, &(u64, Moves)),
    repair: Repair,
    runtime: &Runtime,
) -> Result<Outcome, Error> {
    let _lock = bundles::lock_hosts(root)?;
    let cluster = &bundles::cluster(root)?;
    let (plan, hosts, client) = (cluster.manifest.run, &surveyed.1, cluster.client()?);
    if (plan, cluster.network.directory.all()) != *surveyed {
        return Ok(Outcome::NotYet("the hosts or the plan have just changed".into()));
    }
    let [dead, spare] = [repair.dead, repair.spare].map(|it| staff.plan.numbers[it]);
    let zones = cluster.manifest.zones.iter().map(|it| it.each_ref().map(|it| it.endpoint));
    let zones = Vec::from_iter(
        zones.filter_map(|it| Some((it, it.iter().position(|it| it.host == dead)?))),
    );
    let verdicts = zones.iter().map(|&(zone, seat)| can_do_without(&client, zone, seat));
    if runtime.block_on(join_all(verdicts)).contains(&false) {
        return Ok(Outcome::NotYet(
            "its zone's other recorders have not both gone on without it".into(),
        ));
    }
    if !matches!(runtime.block_on(OldMachine::default().judge(cluster, dead))?, Parting::Now) {
        return Ok(Outcome::NotYet("it answers again".into()));
    }

    let (authority, serial) =
        (bundles::authority(root, cluster)?, Tenure::draw_serial() | Tenure::BY_REPAIR);
    let successor =
        |number, place| Successor::new((root, cluster, &authority), number, &hosts[&place], serial);
    let (moved, relieved) = (successor(dead, spare)?, successor(spare, dead)?);
    let path = format!("{}/{}", api::FIT, authority.warrant(&hosts[&spare])?);
    let copies = zones.iter().map(|&(zone, seat)| bytes_to_copy(&client, zone, seat));
    let bytes: u64 = runtime.block_on(join_all(copies)).into_iter().sum();
    let needs = (moved.first.share.ports, bytes);
    let fit = client.post_json::<()>(api::supervisor(spare), &path, &needs, LIMIT);
    if let Err(cause) = runtime.block_on(fit) {
        return Ok(Outcome::Unfit(cause.to_string()));
    }
    let moves = Moves::from([(dead, moved.host.clone()), (spare, relieved.host.clone())]);
    for (successor, place) in [(moved, repair.spare), (relieved, repair.dead)] {
        let machine = (plan, staff.machines[place]);
        successor.write((root, cluster), &moves, |it| {
            stored::write_json(&it.join(names::MACHINE), &machine)
        })?;
    }

    // Only the hosts of its zones can tell that the guess still holds. Any other would take the service's word.
    let seats = zones.iter().flat_map(|it| it.0).map(|it| it.host).filter(|&it| it != dead);
    let mut judges = BTreeSet::from_iter(seats);
    judges.extend(cluster.keepers(0).into_iter().filter(|_| zones.is_empty()));
    let tell = |host| client.post_json::<bool>(api::supervisor(host), api::RELIEVE, &moves, LIMIT);
    let answers = runtime.block_on(join_all(judges.iter().copied().map(tell)));
    if !answers.iter().any(Result::is_ok) {
        return Err(answers.into_iter().find_map(Result::err).expect("there is a judge").into());
    }
    cluster.network.directory.learn(&moves).at(&cluster.dir)?;
    leave_hints(root, cluster, &moves)?;
    Ok(Outcome::Made)
}

/// Brings each of these silent hosts its bundle, if a repair has moved it to a machine that runs and is some other host.
/// That machine may be a spare that has just been chosen, one that has returned, or one whose data was lost or put back.
pub fn hand_out(
    root: &Path,
    cluster: &Cluster,
    silent: impl Iterator<Item = u32>,
    runtime: &Runtime,
) -> Vec<(Host, Result<(), Error>)> {
    let directory = &cluster.network.directory;
    let moved = silent.filter_map(|it| directory.find(it)).filter(|it| it.tenure().is_by_repair());
    let moved = Vec::from_iter(moved);
    if moved.is_empty() {
        return Vec::new();
    }
    let (issued, moves) = (roster::issued(cluster), directory.replacements());
    let knock = async |(host, (number, former)): (&Host, (u32, Host))| {
        let directory = Directory::of([(number, former.clone())].into());
        let client = Client::new(&Network { directory, ..cluster.network.clone() }).ok()?;
        let waits = client.post_json(api::supervisor(number), api::RELIEVE, &moves, KNOCK);
        waits.await.unwrap_or(false).then(|| (host.clone(), client, number, former))
    };
    let has_bundle = |host: &&Host| issued.iter().any(|it| it.1 == **host);
    let doors = moved
        .iter()
        .filter(has_bundle)
        .flat_map(|it| formers(&issued, it).map(move |former| (it, former)));
    let waiting = runtime.block_on(join_all(doors.map(knock)));
    let deliver = |host: &Host, client: Client, number, former: &Host| {
        let dir = bundles::host_dir(root, host);
        let files = {
            let _lock = bundles::lock_hosts(root)?;
            bring_up_to_date(&dir, cluster).and_then(|_| next_plan::files_in(&dir))?
        };
        let path = format!("{}/{}", api::POST, bundles::authority(root, cluster)?.warrant(former)?);
        let body = postcard::to_stdvec(&files).expect("a vector has room");
        Ok(runtime
            .block_on(client.post(api::supervisor(number), &path, body, DELIVERY))
            .map(drop)?)
    };
    let waiting = waiting.into_iter().flatten();
    waiting
        .map(|(host, client, number, former)| {
            (host.clone(), deliver(&host, client, number, &former))
        })
        .collect()
}

/// The hosts whose keys the machine at this host's address may show: the last that an operator has put there, and those that
/// repairs have put there since. A key that `replace` has revoked there earns no other.
fn formers(
    issued: &[(u32, Host, PathBuf)],
    host: &Host,
) -> impl Iterator<Item = (u32, Host)> + use<> {
    let mut there =
        Vec::from_iter(issued.iter().filter(|it| it.1.authority(0) == host.authority(0)));
    there.sort_by_key(|it| (it.1.tenure().issued(), it.0));
    let installed = there.iter().rposition(|it| !it.1.tenure().is_by_repair()).unwrap_or(0);
    // A client takes any later generation of the host that it asks for.
    BTreeMap::from_iter(there[installed..].iter().rev().map(|it| (it.0, it.1.clone()))).into_iter()
}
