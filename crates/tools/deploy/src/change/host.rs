//! How a host or a client bundle comes to have the next plan's files.

use super::{Arrival, Succession, Takeover, sources, unpack};
use crate::error::{At, Error};
use crate::notes::fingerprints::Fingerprints;
use crate::past::Past;
use crate::share::Share;
use crate::{DirLock, HostBundle, api, handover, inventory, names, stored};
use futures_util::future::join_all;
use net::{Directory, Network};
use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path};
use std::time::Duration;
use volumes::Shelf;

/// For another host's answer.
const PATIENCE: Duration = Duration::from_secs(2);
/// For the small files of a switch, and their drafts.
const SPARE_BYTES: u64 = 64 << 10;

/// By their paths in a host's data or a bundle. Those of a plan hold no secret.
pub type Files = BTreeMap<String, Vec<u8>>;

/// Fills `next/`. The network's file keeps the credentials of `network`.
fn write_next(dir: &Path, mut files: Files, network: &Network) -> Result<Network, Error> {
    let (next, mut network) = (handover::begin(dir)?, network.clone());
    if let Some(bytes) = files.remove(names::DIRECTORY) {
        let Directory { hosts, retired, retirement, .. } =
            serde_json::from_slice(&bytes).at(Path::new(names::DIRECTORY))?;
        let known = std::mem::replace(&mut network.directory.hosts, hosts);
        (network.directory.retired, network.directory.retirement) = (retired, retirement);
        let own = network.credentials.member.as_ref().map(|own| own.host);
        let name = |hosts: &BTreeMap<u32, net::Host>| Some(hosts.get(&own?)?.name.clone());
        if let Some((own, other)) = name(&known).zip(name(&network.directory.hosts))
            && own != other
        {
            return Err(Error::Refused(format!(
                "host `{own}` is no part of the new plan, in which `{other}` has its number"
            )));
        }
        // A host may have been replaced since the plan was made, this one too.
        for (number, host) in &mut network.directory.hosts {
            if let Some(later) = known.get(number).filter(|it| it.tenure() > host.tenure()) {
                host.clone_from(later);
            }
        }
    }
    write_files(&next, files)?;
    inventory::write_network_ahead(&next, &network).map(|()| network)
}

pub(crate) fn write_files(dir: &Path, files: Files) -> Result<(), Error> {
    for (name, bytes) in files {
        if !Path::new(&name).components().all(|part| matches!(part, Component::Normal(_))) {
            return Err(Error::Refused(format!("{name} is no file of a plan")));
        }
        let path = dir.join(name);
        net::files::create_private_dir(path.parent().expect("it is in `dir`"))
            .and_then(|()| net::files::write_private(&path, &bytes))
            .at(&path)?;
    }
    Ok(())
}

impl HostBundle {
    /// How many plans came before its own.
    pub fn turn(&self) -> usize {
        self.opening.earlier_plans.len()
    }

    /// Stores the next plan's files, and gives the bundle as it will be after the switch.
    pub fn stage(&self, files: Files) -> Result<Self, Error> {
        let network = write_next(&self.data, files, &self.network)?;
        let next = self.data.join(names::NEXT);
        let read = || {
            Ok::<_, Error>((Share::read(&next)?, stored::read_json(&next.join(names::SETTINGS))?))
        };
        let ((share, settings), again) = (read()?, read()?);
        Ok(Self {
            original: self.original.clone(),
            listen: self.listen,
            staged_on: Some(self.plan()),
            fingerprints: Fingerprints::of(&again.0, &again.1, &Default::default()),
            ..Self::new(&self.data, &self.data, share, settings, network)?
        })
    }

    /// A file with no name, which takes up what [`Self::complete`] and the staged plan's start may need. The
    /// opening and the past hold states, whose sizes are not known yet, but go with those of the plans.
    pub fn reserve_room(&self) -> Result<File, Error> {
        let dirs = [self.dir.clone(), self.data.join(names::NEXT)];
        let dirs = dirs.into_iter().flat_map(|dir| [dir.join(names::CLIENT), dir]);
        let planned = [names::SHARE, names::MODEL, names::OPENING, names::PAST];
        let files = dirs.flat_map(|dir| planned.map(|name| dir.join(name).metadata()));
        let bytes = SPARE_BYTES + files.flatten().map(|it| it.len()).sum::<u64>();
        let reserve = || {
            let mut file = tempfile::tempfile_in(&self.data)?;
            std::io::copy(&mut std::io::repeat(0).take(bytes), &mut file).map(|_| file)
        };
        reserve().at(&self.data)
    }

    /// Gets what `change` would have sent, from these shelves or from the keepers: its files too, unless
    /// it `has_files`.
    pub fn fetch(
        &self,
        succession: Succession,
        has_files: bool,
        shelves: Vec<Shelf>,
    ) -> Result<(Option<Files>, Arrival), Error> {
        let sources = sources(shelves, &self.network, &succession.keepers);
        let Takeover { hosts, mut openings, past, .. } = unpack(&sources, succession.takeover)?;
        let left_out =
            || Error::Refused(format!("host `{}` is no part of the new plan", self.host().name));
        let opening = openings.remove(&self.number()).ok_or_else(left_out)?;
        let all =
            (!has_files).then(|| unpack::<BTreeMap<u32, Files>>(&sources, hosts)).transpose()?;
        let files =
            all.map(|mut all| all.remove(&self.number()).ok_or_else(left_out)).transpose()?;
        Ok((files, Arrival { succession, digest: opening.digest(), opening, past: Some(past) }))
    }

    /// For a staged bundle, of a plan that came after `turn` others. A recorder with no store of that plan
    /// gives up the one that it has only if both peers can fill a new one. Otherwise the plan may be from
    /// an abandoned history, and the stores that it would set aside the true ones.
    pub fn check_peers(&self, turn: usize) -> Result<(), Error> {
        let bare = self.recorders().filter(|(_, it)| it.data_dir.exists() && !it.has_store());
        let seats = bare.flat_map(|(_, it)| it.zones[&it.image.zone]);
        for host in seats.map(|seat| seat.host).filter(|&it| it != self.number()) {
            let client = net::Client::new(&self.network)?;
            let answer = client.get_json(api::supervisor(host), api::TURN, PATIENCE);
            if !net::runtime().at(&self.data)?.block_on(answer).is_ok_and(|it: usize| it >= turn) {
                return Err(Error::Unfollowed(self.network.directory.hosts[&host].name.clone()));
            }
        }
        Ok(())
    }

    /// Whether a later plan has taken over from its own. None while no neighbour answers.
    pub fn is_superseded(&self) -> Result<Option<bool>, Error> {
        if self.to_fetch.is_some() {
            return Ok(Some(true));
        }
        let (client, runtime) = (net::Client::new(&self.network)?, net::runtime().at(&self.data)?);
        let ask = |host| client.get_json::<usize>(api::supervisor(host), api::TURN, PATIENCE);
        let turns =
            runtime.block_on(async { join_all(self.neighbours().into_iter().map(ask)).await });
        // A name look-up that hangs must not hold up the start.
        runtime.shutdown_background();
        Ok(turns.into_iter().flatten().max().map(|it| it > self.turn()))
    }

    /// Makes this staged bundle the host's, in one durable step.
    pub fn switch(&mut self, arrival: Arrival) -> Result<(), Error> {
        self.complete(arrival).and_then(|()| handover::switch(&self.data))
    }

    /// Writes all that a staged bundle lacks, so that [`handover::switch`] needs no more room.
    pub fn complete(
        &mut self,
        Arrival { succession, opening, past, digest }: Arrival,
    ) -> Result<(), Error> {
        let next = self.data.join(names::NEXT);
        self.opening = opening;
        self.opening.inherited.entry(0).or_default().push(succession.takeover);
        self.opening.succession = Some(succession);
        let client = if self.is_local() { next.clone() } else { next.join(names::CLIENT) };
        let past = past.filter(|_| client.exists());
        let write_past =
            || past.map(|it| net::files::write_private(&client.join(names::PAST), &it));
        let (opening, past) = rayon::join(|| self.opening.write(&next), write_past);
        opening.and(past.transpose().at(&client))?;
        let written = crate::Opening::read(&next)?;
        if written.digest() != digest {
            let cause = "its state is not the state that was handed over";
            return Err(stored::damaged(&next.join(names::OPENING), cause));
        }
        self.fingerprints.opening = super::crosscheck::digest(&written);
        inventory::tie(&next)
    }
}

/// Brings a client bundle up to a succession, from these shelves or from its keepers. Returns whether
/// the bundle had an earlier plan.
pub fn install_client(
    dir: &Path,
    shelves: Vec<Shelf>,
    network: &Network,
    succession: &Succession,
) -> Result<bool, Error> {
    if !succession.is_news(network, Past::count_plans(dir)?) {
        return Ok(false);
    }
    let sources = sources(shelves, network, &succession.keepers);
    let Takeover { client, past, .. } = unpack(&sources, succession.takeover)?;
    write_client(dir, unpack(&sources, client)?, &past, succession.turn).map(|()| true)
}

/// Gives a client bundle the files of the plan that came after so many others, unless it has them.
pub fn write_client(dir: &Path, mut files: Files, past: &[u8], turn: usize) -> Result<(), Error> {
    let _lock = DirLock::take(dir)?;
    handover::complete(dir)?;
    if turn <= Past::count_plans(dir)? {
        return Ok(());
    }
    files.insert(names::PAST.into(), past.into());
    write_next(dir, files, &stored::read_json(&dir.join(names::NETWORK))?)?;
    give_to_owner(&dir.join(names::NEXT), dir)?;
    handover::switch(dir)
}

/// Root may only mean to read a user's bundle, whose files are private.
fn give_to_owner(next: &Path, dir: &Path) -> Result<(), Error> {
    let owner = dir.join(names::NETWORK).metadata().at(dir)?;
    if owner.uid() == 0 || !rustix::process::geteuid().is_root() {
        return Ok(());
    }
    inventory::tie(next)?;
    let files = std::fs::read_dir(next).at(next)?.flatten().map(|entry| entry.path());
    let give = |path| std::os::unix::fs::lchown(path, Some(owner.uid()), Some(owner.gid()));
    files.chain([next.into()]).try_for_each(give).at(next)
}
