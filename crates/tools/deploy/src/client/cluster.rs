//! What a client opens with `--dir`, which is a run's directory or a client bundle.

use crate::api::{self, Action, NodeStatus, Order};
use crate::events::Command;
use crate::moves::Whom;
use crate::past::{Edition, FirstState, Past};
use crate::{
    At, DirLock, Error, Manifest, ModelText, Node, PlanInfo, Role, Service, Settings, moves, names,
    stored,
};
use crate::{handover, inventory, litter, released};
use net::{Client, Network};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use tempfile::TempDir;
use volumes::{Shelf, Sources};

/// How long a client waits for a run that is still being planned.
const CREATION: Duration = Duration::from_secs(30);

/// Those of a client that say what was saved, and what it means.
const FILES: [&str; 3] = [names::MANIFEST, names::MODEL, names::PAST];

/// A cluster as its clients see it, whether or not it runs.
#[derive(Clone, Debug)]
pub struct Cluster {
    pub dir: PathBuf,
    pub manifest: Manifest,
    /// As of the latest start.
    pub settings: Settings,
    /// With a client's credentials.
    pub network: Network,
    pub past: Arc<Past>,
    pub form: Form,
    /// The directory of all bundles, if that was opened to read the hosts' disks in it.
    pub bundles: Option<PathBuf>,
    /// Whether this process holds the run's directory, and has started nothing in it.
    pub is_held: bool,
    /// See [`Self::salvaged`].
    pub salvage: Option<recorder::Salvage>,
    /// Directories with more of its volumes, which last as long as this does.
    pub scratch: Vec<Arc<TempDir>>,
    /// A host's message that the bundle has been revoked.
    pub revocation: Arc<OnceLock<String>>,
    pub refresh: Arc<crate::moves::Refresh>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    /// It has a plan that this version can run.
    Planned,
    /// An earlier release wrote it. Once it has been brought forward, it is read as a backup is.
    Released,
    /// It has only a past.
    Backup,
}

pub(crate) fn is_backup(dir: &Path, manifest: &Manifest) -> bool {
    manifest.local && litter::is_backup_mark(dir) && !dir.join(names::SHARE).exists()
}

impl Cluster {
    /// On a client bundle, this also asks the hosts which of them have moved, and goes on asking
    /// until it is dropped.
    pub fn open(dir: &Path) -> Result<Self, Error> {
        let cluster = Self::open_for_zone(dir, |_| None)?;
        match cluster.revocation.get().cloned() {
            Some(message) => Err(net::Error::Refused { status: 403, message }.into()),
            None => Ok(cluster),
        }
    }

    /// For a client that needs one zone, if `zone` names one. Only the hosts of its recorders are
    /// asked at first, since all its other hosts are their neighbours. It opens a revoked bundle
    /// too, so that the hosts can write down the command that is tried with it.
    pub fn open_for_zone(
        dir: &Path,
        zone: impl FnOnce(&Manifest) -> Option<u32>,
    ) -> Result<Self, Error> {
        if dir.join(names::HOSTS).is_dir() && !dir.join(names::MANIFEST).exists() {
            let all = Self { bundles: Some(dir.into()), ..Self::read(&names::client_dir(dir))? };
            if all.has_logs() && !all.is_stopped() {
                return Self::open_for_zone(&all.dir, zone);
            } else if all.has_logs()
                && let Some(host) = all.running_host()?
            {
                let note = format!("note: host {host} runs, so the copies of data are not read");
                node::stderr::say(note, Duration::from_secs(1));
                return Self::open_for_zone(&all.dir, zone);
            }
            return all.check_gathered().and_then(|()| all.made_readable());
        }
        let (manifest, began) = (dir.join(names::MANIFEST), Instant::now());
        let is_host_bundle =
            || dir.join(names::SHARE).exists() && !dir.join(names::CREATING).exists();
        while !manifest.exists()
            && !is_host_bundle()
            && DirLock::is_held(dir)
            && began.elapsed() < CREATION
        {
            std::thread::sleep(Duration::from_millis(10));
        }
        let mut cluster = Self::read(dir)?;
        if cluster.form == Form::Released && !cluster.manifest.local {
            return Err(released::refusal(dir));
        }
        if cluster.manifest.local {
            return cluster.made_readable();
        } else {
            let seats = zone(&cluster.manifest).map(|zone| &cluster.manifest.zones[zone as usize]);
            let near = |seats: &[Service; 3]| seats.iter().map(|seat| seat.endpoint.host).collect();
            let whom = seats.map(near).map_or(Whom::Most, Whom::Near);
            moves::follow(&mut cluster, whom)?;
            if cluster.has_changed() {
                return Self::open(dir);
            }
            if !inventory::check(dir, &[]).is_ok_and(|it| it.is_listed) {
                // A later plan may be arriving.
                let _ = DirLock::take(dir).map(|_lock| inventory::adopt(dir));
            }
        }
        Ok(cluster)
    }

    /// Copies what an earlier release saved into volumes, and completes any change that was decided
    /// just before a run on one machine was killed.
    pub fn made_readable(mut self) -> Result<Self, Error> {
        if self.form == Form::Planned && self.complete_change()? {
            return Ok(Self {
                is_held: self.is_held,
                salvage: None,
                bundles: self.bundles,
                ..Self::read(&self.dir)?
            });
        } else if self.form != Form::Released {
            return Ok(self);
        }
        let root = self.bundles.as_ref().unwrap_or(&self.dir);
        if !self.is_stopped() {
            return Err(released::refusal(root));
        }
        let past = match released::bring_forward(&self, &Shelf::within(root)) {
            Err(Error::Volume(volumes::Error::File { .. })) => {
                let scratch = tempfile::tempdir().at(&std::env::temp_dir())?;
                let shelf = Shelf::within(scratch.path());
                self.scratch.push(scratch.into());
                released::bring_forward(&self, &shelf)
            }
            brought => brought,
        }?;
        self.manifest.sites.extend(past.sites.iter().cloned());
        Ok(Self { past: past.into(), ..self })
    }

    /// As a host sees it that has a client's files in `dir`, with that host's own credentials.
    pub fn of_host(dir: &Path, network: Network) -> Result<Self, Error> {
        let cluster = Self::read_files(dir, Some(network))?;
        if cluster.manifest.run != cluster.network.directory.plan {
            return Err(inventory::stray(
                dir,
                names::MANIFEST,
                "is from another plan than the host's",
            ));
        }
        Ok(cluster)
    }

    /// Only reads the files, all of one plan.
    pub fn read(dir: &Path) -> Result<Self, Error> {
        loop {
            handover::complete(dir)?;
            let before = Past::stamp(dir);
            let cluster = Self::read_files(dir, None);
            if !handover::is_under_way(dir) && Past::stamp(dir) == before {
                return cluster;
            }
        }
    }

    /// Whether a release before 0.5.0 wrote its plan, or made this backup.
    pub fn is_planned_by_0_4(&self) -> Result<bool, Error> {
        Ok(self.form == Form::Released
            || stored::format_of(&self.dir.join(names::MANIFEST))? == stored::EARLIER_FORMAT)
    }

    fn read_files(dir: &Path, network: Option<Network>) -> Result<Self, Error> {
        if !dir.join(names::MANIFEST).exists() {
            crate::areas::refuse_several(dir)?;
            return Err(Error::NoRun(dir.into()));
        }
        let inventory::Checked { settings, is_listed } = inventory::check(dir, &FILES)?;
        let (mut manifest, form) = match stored::read(&dir.join(names::MANIFEST)) {
            Err(Error::Format { found: 1..=released::files::FORMAT, .. }) => {
                (released::files::manifest(dir)?, Form::Released)
            }
            Ok(manifest) if is_backup(dir, &manifest) => (manifest, Form::Backup),
            Ok(_)
                if [names::NETWORK, names::SHARE].iter().all(|it| !dir.join(it).exists())
                    && network.is_none() =>
            {
                return Err(inventory::stray(
                    dir,
                    names::NETWORK,
                    "is missing, or else the file `backup` is",
                ));
            }
            read => (read?, Form::Planned),
        };
        let as_client = || {
            let mut network: Network = match form {
                Form::Planned => stored::read_json(&dir.join(names::NETWORK))?,
                Form::Released | Form::Backup => Network::loopback(),
            };
            network.credentials = network.credentials.of_client();
            network.credentials.issuer = issuer(dir, &network.credentials).map(Box::new);
            network.directory.plan = manifest.run;
            let seats = manifest.zones.iter().take(1).flatten();
            network.directory.keepers = seats.map(|it| it.endpoint.host).collect();
            network.directory.moves = Some(dir.join(names::MOVES));
            Ok::<_, Error>(network)
        };
        let network = network.map_or_else(as_client, Ok)?;
        let mut past = match form {
            Form::Released => Past { stamp: Past::stamp(dir), ..Past::default() },
            Form::Planned | Form::Backup => Past::read(dir)?,
        };
        if form == Form::Backup {
            // One of an earlier release has them only in its settings.
            past.keep_safety(&settings);
        }
        manifest.sites.extend(past.sites.iter().cloned());
        manifest.gaps = past.gaps(&manifest.streams);
        let cluster = Self {
            dir: dir.into(),
            manifest,
            settings,
            network,
            past: past.into(),
            form,
            bundles: None,
            is_held: false,
            salvage: None,
            scratch: Vec::new(),
            revocation: Arc::default(),
            refresh: Arc::default(),
        };
        if !is_listed && form != Form::Released {
            cluster.check_past()?;
        }
        Ok(cluster)
    }

    /// As far as the other files of a directory with no inventory can tell.
    fn check_past(&self) -> Result<(), Error> {
        let (plans, run) = (self.past.plans(), self.manifest.run);
        let fits = match self.form {
            Form::Backup => plans.last() == Some(&run),
            _ if plans.is_empty() => !self.dir.join(names::OPENING).exists(),
            _ => !plans.contains(&run),
        };
        let model: ModelText = stored::read(&self.dir.join(names::MODEL))?;
        if fits && self.past.editions.last().is_none_or(|it| it.model.is_same(&model)) {
            return Ok(());
        }
        let fault = "is missing, or is from another plan than manifest.bin or model.bin";
        Err(inventory::stray(&self.dir, names::PAST, fault))
    }

    /// Whether another plan has taken over since this was opened. It costs a look at one file.
    pub fn has_changed(&self) -> bool {
        Past::stamp(&self.dir) != self.past.stamp
    }

    /// Each start of a run on one machine gives another. It costs a look at one file.
    pub fn start_stamp(&self) -> Option<std::time::SystemTime> {
        let file = self.manifest.local.then(|| self.dir.join(names::NETWORK))?;
        file.metadata().and_then(|it| it.modified()).ok()
    }

    pub fn has_logs(&self) -> bool {
        self.form == Form::Planned
    }

    /// The present model's number among the editions, and its first tick.
    pub fn edition(&self) -> (usize, u64) {
        self.past.editions.iter().map(|it| it.from).enumerate().next_back().unwrap_or_default()
    }

    /// Every model that the run has had.
    pub fn editions(&self) -> Result<Vec<Edition>, Error> {
        if !self.past.editions.is_empty() {
            return Ok(self.past.editions.clone());
        }
        Ok(vec![Edition { from: 0, model: self.model()?, state: FirstState::Initial, time_ms: 0 }])
    }

    /// Where its volumes are: on this machine's shelves, or else on the hosts that [`Self::keepers`] gives.
    pub fn sources(&self) -> Sources {
        let here = self.hosts_here().into_iter().flat_map(|(dir, data)| [data, dir]);
        let mut roots = Vec::from_iter(here.chain(self.bundles.clone()));
        let is_remote = roots.is_empty();
        roots.extend(self.scratch.iter().map(|it| it.path().into()));
        let sources = Sources::new(crate::stopped::shelves(&roots)).above(self.past.floor());
        if is_remote { sources.over(&self.network) } else { sources }
    }

    /// As it will be read once its plan has ended with this past.
    pub fn ended(&self, past: Past, scratch: Arc<TempDir>) -> Self {
        let mut ended = self.clone();
        ended.manifest.sites.extend(past.sites[self.past.sites.len()..].iter().cloned());
        ended.scratch.push(scratch);
        Self { form: Form::Backup, past: past.into(), ..ended }
    }

    /// The hosts that keep the chain that this zone had under any plan.
    pub fn keepers(&self, zone: u32) -> [u32; quorum::SEATS] {
        let zones = &self.manifest.zones;
        zones[zone as usize % zones.len()].each_ref().map(|seat| seat.endpoint.host)
    }

    /// For a client that may outlive one start of a run. It keeps what it has if the file is gone.
    pub fn reread_settings(&mut self) {
        if let Ok(checked) = inventory::check(&self.dir, &[]) {
            self.settings = checked.settings;
        }
    }

    pub fn client(&self) -> Result<Client, Error> {
        Ok(Client::new(&self.network)?)
    }

    pub fn model(&self) -> Result<ModelText, Error> {
        self.unchanged(match self.form {
            Form::Released => released::files::model(&self.dir),
            Form::Planned | Form::Backup => self.read_file(names::MODEL),
        })
    }

    pub fn plan_info(&self) -> Result<PlanInfo, Error> {
        match self.form {
            Form::Planned => self.unchanged(self.read_file(names::PLAN_INFO)),
            Form::Released | Form::Backup => Ok(PlanInfo::blank(&self.manifest)),
        }
    }

    /// One of its plan's binary files.
    pub fn read_file<T: serde::de::DeserializeOwned>(&self, name: &str) -> Result<T, Error> {
        inventory::check(&self.dir, &[name]).and_then(|_| stored::read(&self.dir.join(name)))
    }

    fn unchanged<T>(&self, read: Result<T, Error>) -> Result<T, Error> {
        // So that the caller finds that it has changed, and begins again.
        handover::complete(&self.dir)?;
        if self.has_changed() { Err(Error::Changed(self.dir.clone())) } else { read }
    }

    /// Whether its disks are on this machine, with no `run` or `host` on them now. Asking disturbs
    /// nothing.
    pub fn is_stopped(&self) -> bool {
        let hosts = self.hosts_here();
        let is_free =
            |data: &PathBuf| (self.is_held && *data == self.dir) || !DirLock::is_held(data);
        hosts.iter().any(|(_, data)| data.exists()) && hosts.iter().all(|(_, data)| is_free(data))
    }

    /// Where a recorder of a local run keeps its store.
    pub fn data_dir(&self, node: &Node) -> Option<PathBuf> {
        let path = std::path::absolute(self.dir.join(names::RECORDERS).join(&node.name));
        path.ok().filter(|_| self.manifest.local && node.role == Role::Recorder)
    }

    /// Has a host write down a command that it would not see otherwise.
    pub async fn record(&self, host: u32, command: &Command, limit: Duration) -> Result<(), Error> {
        let client = self.client()?;
        Ok(client.post_json(api::supervisor(host), api::COMMAND, command, limit).await?)
    }

    /// Has a node's supervisor carry out an order, and returns how the node then is.
    pub async fn order(&self, action: Action, name: &str) -> Result<NodeStatus, Error> {
        let nodes = &self.manifest.nodes;
        let Some(node) = nodes.iter().position(|node| node.name == name) else {
            let hint = trace::Hint::new(name, nodes.iter().map(|node| node.name.as_str()));
            return Err(Error::Refused(format!("there is no node `{name}`{hint}")));
        };
        // Its tokens and ports may still be those of a run that it was copied from.
        if self.is_stopped() {
            return Err(Error::Stopped);
        }
        let node = &nodes[self.now_named(node).await?];
        let alias = (node.name != name).then(|| name.into());
        let (client, order) =
            (self.client()?, Order { action, nodes: vec![node.name.clone()], alias });
        let (supervisor, limit) = (api::supervisor(node.host), 2 * api::ORDER_LIMIT);
        let [status] = client.post_json(supervisor, api::ORDER, &order, limit).await?;
        Ok(NodeStatus { name: name.into(), ..status })
    }
}

/// The authority of a `client` that is in its place among the bundles. No copy has that.
fn issuer(dir: &Path, credentials: &net::Credentials) -> Option<net::Authority> {
    credentials.certificate.as_ref()?;
    let dir = dir.canonicalize().ok()?;
    let bundles = dir.parent().filter(|it| names::client_dir(it) == dir)?;
    let authority: net::Authority = stored::read_json(&bundles.join(names::AUTHORITY)).ok()?;
    authority.issued(credentials).then_some(authority)
}
