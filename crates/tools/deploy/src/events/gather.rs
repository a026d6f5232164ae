//! Reading the logbooks of all hosts.

use super::{Excerpts, Logbook, Observation};
use crate::stopped::host_dirs;
use crate::{Cluster, Error, api, names};
use futures_util::future::join_all;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

const LIMIT: Duration = Duration::from_secs(3);
/// A repeated backup looks so far back, for what a host that was down had yet to pass on.
const OVERLAP_DAYS: u64 = 7;

#[derive(Default)]
pub struct Gathered {
    /// A page may be there several times.
    pub excerpts: Excerpts,
    /// The hosts that did not answer, with the cause. Others have copies of most that they saw.
    pub silent: BTreeMap<String, net::Error>,
    /// The hosts of a stopped deployment whose own logbooks are not among its bundles.
    pub absent: Vec<String>,
}

impl Gathered {
    pub fn observations(&self) -> BTreeSet<Observation> {
        let texts = BTreeSet::from_iter(self.excerpts.iter().map(|it| &it.1));
        texts.into_iter().flat_map(|text| Observation::all_in(text)).collect()
    }
}

impl Cluster {
    /// Those on this machine.
    pub fn logbooks(&self) -> Vec<Logbook> {
        let dirs = self.hosts_here().into_iter().flat_map(|(dir, data)| [dir, data]);
        BTreeSet::from_iter(dirs).iter().map(|dir| Logbook::within(dir)).collect()
    }

    /// The pages from `day` on: from its hosts, or else from the files of a local or a stopped run.
    pub fn gather_events(&self, day: u64) -> Result<Gathered, Error> {
        let asked = (!self.is_stopped()).then(|| self.ask_hosts(day)).transpose()?;
        Ok(asked.filter(|it| it.silent.is_empty() || !self.manifest.local).unwrap_or_else(|| {
            let logbooks = self.logbooks();
            let excerpts = logbooks.iter().flat_map(|it| it.since(day, u64::MAX)).collect();
            let hosts = self.bundles.iter().flat_map(|out| host_dirs(out, self));
            let absent =
                hosts.filter(|(_, dir)| Logbook::within(&dir.join(names::DATA)).pages().is_empty());
            Gathered { excerpts, silent: BTreeMap::new(), absent: absent.map(|it| it.0).collect() }
        }))
    }

    fn ask_hosts(&self, day: u64) -> Result<Gathered, Error> {
        let mut all = Gathered::default();
        let (client, hosts) = (self.client()?, self.network.directory.all());
        let runtime = net::runtime_for(hosts.len()).map_err(|it| Error::Refused(it.to_string()))?;
        let answers = runtime.block_on(join_all(hosts.keys().map(|&it| ask(&client, it, day))));
        // A name look-up that hangs must not hold up the answer.
        runtime.shutdown_background();
        for (host, answer) in hosts.into_values().zip(answers) {
            match answer {
                Ok(excerpts) => all.excerpts.extend(excerpts),
                Err(error) => drop(all.silent.insert(host.name, error)),
            }
        }
        Ok(all)
    }

    /// Gives the logbook of a backup or a bundle all that it lacks.
    pub fn back_up_events(&self, dir: &Path) -> Result<(), Error> {
        let logbook = Logbook::within(dir);
        let last = logbook.pages().into_keys().next_back().map_or(0, |page| page.day);
        logbook.merge_all(&self.gather_events(last.saturating_sub(OVERLAP_DAYS))?.excerpts)
    }
}

async fn ask(client: &net::Client, host: u32, mut day: u64) -> Result<Excerpts, net::Error> {
    let mut all = Excerpts::new();
    loop {
        let path = format!("{}/{day}", api::LOGBOOK);
        let more: Excerpts = client.get_packed(api::supervisor(host), &path, LIMIT).await?;
        let bytes: usize = more.iter().map(|it| it.1.len()).sum();
        day = more.last().map_or(day, |it| it.0.day) + 1;
        all.extend(more);
        if (bytes as u64) < api::LOGBOOK_BYTES {
            return Ok(all);
        }
    }
}
