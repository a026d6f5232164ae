//! Reading the logbooks of all hosts.

use super::{Excerpts, Fact, Logbook, Observation, Page, unheard, unix_ms};
use crate::gathered;
use crate::{Cluster, Error, api};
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
    /// The hosts that did not answer, or whose last logbooks are not among a stopped deployment's bundles, with
    /// the cause. Others have copies of most that they saw.
    pub lacking: BTreeMap<String, String>,
}

impl Gathered {
    pub fn observations(&self) -> BTreeSet<Observation> {
        observations(&self.excerpts)
    }
}

fn observations(excerpts: &Excerpts) -> BTreeSet<Observation> {
    let texts = BTreeSet::from_iter(excerpts.iter().map(|it| &it.1));
    texts.into_iter().flat_map(|text| Observation::all_in(text)).collect()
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
        Ok(asked.filter(|it| it.lacking.is_empty() || !self.manifest.local).unwrap_or_else(|| {
            let logbooks = self.logbooks();
            let excerpts = logbooks.iter().flat_map(|it| it.since(day, u64::MAX)).collect();
            Gathered { excerpts, lacking: self.ungathered(&logbooks) }
        }))
    }

    /// A host passes on what it sees in order, so all is there if its stop is.
    fn ungathered(&self, logbooks: &[Logbook]) -> BTreeMap<String, String> {
        let Some(out) = &self.bundles else { return BTreeMap::new() };
        let all = observations(&logbooks.iter().flat_map(|it| it.since(0, u64::MAX)).collect());
        let mut last = BTreeMap::new();
        last.extend(all.iter().map(|it| (&it.host, it)));
        let homes = gathered::homes(out, self);
        let is_whole = |name: &String| {
            let own = || Logbook::within(&homes.get(name)?.data).last_of(name);
            last.get(name).is_some_and(|it| it.fact == Fact::Stopped || own() == Some(it.time_ms))
        };
        // Releases before 0.4.0 wrote no events.
        let hosts = self.network.directory.all().into_values().filter(|_| !all.is_empty());
        let cause = "its last data is not here, and no other host saw it stop";
        hosts.filter(|it| !is_whole(&it.name)).map(|it| (it.name, cause.into())).collect()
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
                Err(error) => drop(all.lacking.insert(host.name, error.to_string())),
            }
        }
        Ok(all)
    }

    /// Gives the logbook of a backup or a bundle all that it lacks, and notes there whose last it may lack still.
    pub fn back_up_events(&self, dir: &Path) -> Result<(), Error> {
        let logbook = Logbook::within(dir);
        let last = logbook.pages().into_keys().next_back().map_or(0, |page| page.day);
        let day = last.saturating_sub(OVERLAP_DAYS);
        let recent = observations(&logbook.since(day, u64::MAX));
        let unheard = unheard(&recent);
        let Gathered { excerpts, lacking } =
            self.gather_events(if unheard.is_empty() { day } else { 0 })?;
        let note = |net::Host { name: host, .. }| match lacking.contains_key(&host) {
            true => Some(Fact::Unheard { host }),
            false => unheard.contains_key(&host).then_some(Fact::Heard { host }),
        };
        // This machine's clock may be behind the hosts'.
        let times = [recent.last(), observations(&excerpts).last()].map(|it| Some(it?.time_ms + 1));
        let time_ms = times.into_iter().flatten().fold(unix_ms(), u64::max);
        let notes = self.network.directory.all().into_values().filter_map(note);
        let lines =
            notes.flat_map(|fact| Observation { time_ms, host: String::new(), fact }.line());
        logbook.merge_all(&excerpts)?;
        let page = Page { day: Page::day_of(time_ms), writer: rand::random() };
        logbook.merge(page, &Vec::from_iter(lines)).map(drop)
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
