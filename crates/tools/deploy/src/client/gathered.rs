//! Finding the data of a deployment's hosts, in `hosts/NAME/data` among its bundles.

use crate::change::reaching;
use crate::{At, Cluster, Error, api, litter, moves, names, stored};
use futures_util::stream::{FuturesUnordered, StreamExt};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// A host that is silent for this long is taken to be off.
const HOST_PATIENCE: Duration = Duration::from_secs(5);

pub(crate) struct Home {
    /// The data itself, if the host was added from another copy of the bundles. It then has the whole plan.
    pub bundle: PathBuf,
    pub data: PathBuf,
}

/// With the hosts' names, earlier generations first. Another host may have had a name, or have been about to
/// get it.
fn all_homes(out: &Path, cluster: &Cluster) -> impl Iterator<Item = (String, Home)> {
    let hosts = cluster.network.directory.hosts.iter().filter(|_| cluster.has_logs());
    let numbers = BTreeMap::from_iter(hosts.map(|(&number, host)| (host.name.as_str(), number)));
    let is_of = |name: &str, dir: &Path| {
        let network = stored::read_json::<net::Network>(&dir.join(names::NETWORK)).ok()?;
        let own = network.credentials.member?.host;
        Some(numbers.get(name).is_none_or(|&number| own == number))
    };
    let entries = std::fs::read_dir(out.join(names::HOSTS)).into_iter().flatten().flatten();
    let homes = BTreeMap::from_iter(entries.filter_map(|entry| {
        let name = entry.file_name().into_string().ok().filter(|it| !litter::is_draft(it))?;
        let (name, generation) = name.split_once('@').unwrap_or((&name, "0"));
        let (dir, data) = (entry.path(), entry.path().join(names::DATA));
        let bundle = match is_of(name, &dir) {
            Some(true) => dir,
            _ if is_of(name, &data) == Some(true) => data.clone(),
            // It is refused when it is opened.
            None if dir.join(names::SHARE).exists() || data.join(names::DISK).exists() => dir,
            _ => return None,
        };
        Some(((generation.parse::<u32>().ok()?, name.to_owned()), Home { bundle, data }))
    }));
    homes.into_iter().map(|((_, name), home)| (name, home))
}

/// That of each host's latest generation, by the host's name.
pub(crate) fn homes(out: &Path, cluster: &Cluster) -> BTreeMap<String, Home> {
    all_homes(out, cluster).collect()
}

/// Each host's latest bundle, by its name.
pub fn host_dirs(out: &Path, cluster: &Cluster) -> BTreeMap<String, PathBuf> {
    let bundled = all_homes(out, cluster).filter(|(_, home)| home.bundle != home.data);
    bundled.map(|(name, home)| (name, home.bundle)).collect()
}

impl Cluster {
    /// Each host's bundle and data, as far as they are on this machine.
    pub(crate) fn hosts_here(&self) -> Vec<(PathBuf, PathBuf)> {
        match &self.bundles {
            Some(out) => homes(out, self).into_values().map(|it| (it.bundle, it.data)).collect(),
            None => {
                Vec::from_iter(self.manifest.local.then(|| (self.dir.clone(), self.dir.clone())))
            }
        }
    }

    /// Where the data of a host would be that has no bundle here.
    pub(crate) fn place_for(&self, host: u32) -> Option<PathBuf> {
        let hosts = self.bundles.as_ref()?.join(names::HOSTS);
        Some(hosts.join(self.network.directory.find(host)?.name).join(names::DATA))
    }

    /// Names any that runs. Copies of their data cannot show that the hosts have been started again since.
    pub(crate) fn running_host(&self) -> Result<Option<String>, Error> {
        let (known, mut asked) = (self.network.directory.all(), Vec::new());
        for hosts in [known.clone(), moves::open_hints(self)] {
            let client = net::Client::new(&reaching(&self.network, &hosts))?;
            asked.extend(hosts.into_iter().map(|(number, it)| (client.clone(), number, it.name)));
        }
        let ask = async |(client, host, name): (net::Client, u32, String)| {
            match client.get(api::supervisor(host), api::MOVES, HOST_PATIENCE).await {
                Err(net::Error::Refused { status: net::OTHER_PLAN, .. }) => Some(name),
                // One that has this plan, and no part in it, only waits to be added.
                Ok(_) | Err(net::Error::Refused { .. } | net::Error::OtherProtocol(_)) => {
                    known.contains_key(&host).then_some(name)
                }
                Err(_) => None,
            }
        };
        let runtime = net::runtime_for(asked.len()).at(&self.dir)?;
        let answers = FuturesUnordered::from_iter(asked.into_iter().map(ask));
        let any = runtime.block_on(answers.filter_map(std::future::ready).next());
        runtime.shutdown_background();
        Ok(any)
    }

    /// A copy into a directory that is there lands inside it, and the earlier copy would be read.
    pub(crate) fn check_gathered(&self) -> Result<(), Error> {
        for (_, data) in self.hosts_here() {
            let mut inside = std::fs::read_dir(&data).into_iter().flatten().flatten();
            if let Some(copy) = inside.find(|it| it.path().join(names::DISK).exists()) {
                return Err(Error::Refused(format!(
                    "{} is a second copy of a host's data; delete {}, and copy the data there again",
                    copy.path().display(),
                    data.display(),
                )));
            }
        }
        Ok(())
    }
}
