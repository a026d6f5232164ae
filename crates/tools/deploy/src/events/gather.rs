//! Reading the logbooks of all hosts.

use super::{Excerpts, Fact, Logbook, Observation, Page, asking, boots, unheard};
use crate::{Cluster, Error, gathered};
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

#[derive(Default)]
pub struct Gathered {
    /// A page may be there several times.
    pub excerpts: Excerpts,
    /// The hosts that did not answer, or whose last logbooks are not among a stopped deployment's bundles, with
    /// the cause. Others have copies of most that they saw.
    pub lacking: BTreeMap<String, String>,
    /// The boots of the hosts that answered.
    pub running: BTreeSet<u64>,
}

impl Gathered {
    pub fn observations(&self) -> BTreeSet<Observation> {
        observations(&self.excerpts)
    }
}

fn observations(excerpts: &Excerpts) -> BTreeSet<Observation> {
    let texts = BTreeSet::from_iter(excerpts.iter().map(|it| &it.1));
    let lines = texts.into_par_iter().flat_map(|it| it.par_split_inclusive(|&byte| byte == b'\n'));
    let mut all: Vec<_> = lines.flat_map_iter(Observation::all_in).collect();
    all.par_sort_unstable();
    all.into_iter().collect()
}

impl Cluster {
    /// Those on this machine.
    pub fn logbooks(&self) -> Vec<Logbook> {
        let dirs = self.hosts_here().into_iter().flat_map(|(dir, data)| [dir, data]);
        BTreeSet::from_iter(dirs).iter().map(|dir| Logbook::within(dir)).collect()
    }

    /// The pages from `day` on: from its hosts, or else from the files of a local or a stopped run.
    pub fn gather_events(&self, day: u64) -> Result<Gathered, Error> {
        self.gather_pages(&|page, _| page.day >= day)
    }

    /// `is_wanted` gets each copy's length too.
    fn gather_pages(&self, is_wanted: &impl Fn(Page, u64) -> bool) -> Result<Gathered, Error> {
        let asked = (!self.is_stopped()).then(|| self.ask_hosts(is_wanted)).transpose()?;
        Ok(asked.filter(|it| it.lacking.is_empty() || !self.manifest.local).unwrap_or_else(|| {
            let logbooks = self.logbooks();
            let excerpts = logbooks.iter().flat_map(|it| it.read_some(is_wanted)).collect();
            Gathered { excerpts, lacking: self.ungathered(&logbooks), running: BTreeSet::new() }
        }))
    }

    /// A host passes on what it sees in order, so all is there if its stop is.
    fn ungathered(&self, logbooks: &[Logbook]) -> BTreeMap<String, String> {
        let Some(out) = &self.bundles else { return BTreeMap::new() };
        let all = observations(&logbooks.iter().flat_map(Logbook::read_all).collect());
        let boots = boots(&all, &BTreeSet::new());
        let homes = gathered::homes(out, self);
        let is_whole = |name: &String| {
            let own = || Logbook::within(&homes.get(name)?.data).last_of(name);
            let boot = boots.get(&**name).and_then(|it| it.last());
            boot.is_some_and(|it| it.has_stopped() || own().as_ref() == Some(it.last()))
        };
        // Releases before 0.4.0 wrote no events.
        let hosts = self.network.directory.all().into_values().filter(|_| !all.is_empty());
        let cause = "its last data is not here, and no other host saw it stop";
        hosts.filter(|it| !is_whole(&it.name)).map(|it| (it.name, cause.into())).collect()
    }

    fn ask_hosts(&self, is_wanted: &impl Fn(Page, u64) -> bool) -> Result<Gathered, Error> {
        let (client, hosts) = (self.client()?, self.network.directory.all());
        let runtime = net::runtime_for(hosts.len()).map_err(|it| Error::Refused(it.to_string()))?;
        let (answers, excerpts) = runtime.block_on(asking::all(&client, &hosts, is_wanted));
        // A name look-up that hangs must not hold up the answer.
        runtime.shutdown_background();
        let mut all = Gathered { excerpts, ..Gathered::default() };
        for (host, answer) in hosts.into_values().zip(answers.into_values()) {
            match answer {
                Ok(index) => _ = all.running.insert(index.boot),
                Err(error) => _ = all.lacking.insert(host.name, error.to_string()),
            }
        }
        Ok(all)
    }

    /// Gives the logbook of a backup or a bundle all that it lacks, and notes there whose last it may lack still.
    /// Returns those hosts, each with the cause.
    pub fn back_up_events(&self, dir: &Path) -> Result<BTreeMap<String, String>, Error> {
        let logbook = Logbook::within(dir);
        let own = logbook.sound_lengths();
        let differs = |page, length| own.get(&page) != Some(&length);
        let Gathered { excerpts, lacking, running } = self.gather_pages(&differs)?;
        let is_asked = !self.manifest.local && !self.is_stopped();
        if let Some((host, cause)) =
            lacking.first_key_value().filter(|_| is_asked && running.is_empty())
        {
            return Err(Error::NoEvents { host: host.clone(), cause: cause.clone() });
        }
        let note = |fact| Observation::lone(String::new(), fact);
        // First, so that a backup which is cut short does not pass for whole.
        let silent = lacking.keys().map(|host| note(Fact::Unheard { host: host.clone() }));
        logbook.add_page(&Vec::from_iter(silent))?;
        logbook.merge_all(&excerpts)?;
        let all = observations(&logbook.read_all());
        let unheard = unheard(&all);
        let heard = self.network.directory.all().into_values().filter_map(|host| {
            let open = unheard.get(&*host.name).filter(|_| !lacking.contains_key(&host.name))?;
            let settles = open.iter().filter_map(|it| it.id()).collect();
            Some(note(Fact::Heard { host: host.name, settles }))
        });
        logbook.add_page(&Vec::from_iter(heard))?;
        Ok(lacking)
    }
}
