//! Which hosts stay, come and go at a change. They are told apart by name.

use crate::{Arrangement, Deployment};
use deploy::{Cluster, Error, HostBundle, moves, names, stored};
use net::{Host, Network};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::PathBuf;

pub struct Roster {
    /// In the order of the deployment file. A host keeps its number, and a new one gets an unused one.
    pub numbers: Vec<u32>,
    /// By number. Those that stay are as they run now.
    pub hosts: BTreeMap<u32, Host>,
    /// Those that the file leaves out.
    pub leaving: BTreeMap<u32, Host>,
    /// The numbers of those, and all others that were ever given and that no host has.
    pub retired: BTreeSet<u32>,
}

/// Every host's bundle beside this client's, with the number and the host that it is for.
pub(crate) fn issued(cluster: &Cluster) -> Vec<(u32, Host, PathBuf)> {
    let dirs = std::fs::read_dir(cluster.dir.with_file_name(names::HOSTS)).into_iter().flatten();
    let read = |dir: PathBuf| {
        let mut network: Network = stored::read_json(&dir.join(names::NETWORK)).ok()?;
        let number = network.credentials.member?.host;
        Some((number, network.directory.hosts.remove(&number)?, dir))
    };
    dirs.flatten().map(|entry| entry.path()).filter_map(read).collect()
}

impl Roster {
    pub fn new(deployment: &Deployment, cluster: &Cluster) -> Result<Self, Error> {
        let directory = &cluster.network.directory;
        let mut leaving = directory.all();
        let named = HashMap::<_, _>::from_iter(leaving.iter().map(|(&n, it)| (it.name.clone(), n)));
        // A change that was given up has signed for its new hosts, whose bundles may since have been deleted.
        let mut issued = issued(cluster);
        let mut given = &directory.retired | &moves::hints(&cluster.dir).into_keys().collect();
        given.extend(leaving.keys().copied().chain(issued.iter().map(|it| it.0)));
        let mut unused = given.last().map_or(0, |it| it + 1)..;
        let addresses = BTreeSet::from_iter(issued.iter().map(|it| (it.0, it.1.authority(0))));
        issued.retain(|(number, _, dir)| {
            !leaving.contains_key(number)
                && !directory.retired.contains(number)
                && HostBundle::open(dir, dir).is_ok_and(|it| it.plan() == cluster.manifest.run)
        });
        let (mut numbers, mut hosts) = (Vec::new(), BTreeMap::new());
        for listed in deployment.hosts().into_values() {
            let is_listed =
                |it: &Host| it.name == listed.name && it.authority(0) == listed.authority(0);
            let earlier = issued.iter().find(|it| is_listed(&it.1));
            let number = named.get(&listed.name).copied().or(earlier.map(|it| it.0));
            let number = number.or_else(|| unused.next()).expect("the range has no end");
            let host = leaving.remove(&number).or(earlier.map(|it| it.1.clone()));
            let host = host.unwrap_or_else(|| listed.clone());
            let has_moved = (&host.address, host.base_port) != (&listed.address, listed.base_port);
            // The file need not keep up with `replace`.
            let was_its = host.generation > 0 && addresses.contains(&(number, listed.authority(0)));
            if has_moved && !was_its {
                return Err(Error::Refused(format!(
                    "host `{}` must keep its address, {}, in the deployment file; move it with `replace`",
                    host.name,
                    host.authority(0)
                )));
            }
            numbers.push(number);
            hosts.insert(number, host);
        }
        given.retain(|number| !hosts.contains_key(number));
        Ok(Self { numbers, hosts, leaving, retired: given })
    }
}

impl Deployment {
    /// For a plan after the running one. Recorders stay where they can, since their history is there, and so do
    /// standbys that are wired.
    pub fn after(mut self, cluster: &Cluster) -> Result<Self, Error> {
        self.follow_repairs(cluster)?;
        let places: HashMap<_, _> =
            Roster::new(&self, cluster)?.numbers.into_iter().zip(0..).collect();
        let seats = |zone| cluster.keepers(zone).map(|host| places.get(&host).copied());
        self.keep_seats((0..cluster.manifest.zones.len() as u32).map(seats).collect());
        let manifest = &cluster.manifest;
        let pair = |controller: u32| {
            let [home, standby] = manifest.instances(controller)?.map(|it| &manifest.nodes[it]);
            Some((home.name.clone(), [*places.get(&home.host)?, *places.get(&standby.host)?]))
        };
        self.wired_pairs = Arrangement::wired(cluster).into_iter().filter_map(pair).collect();
        Ok(self)
    }
}
