//! The recorder process: disk, peers and history.
//!
//! `quorum` decides what is stored and what may be served. This crate gives it a disk ([`store`]),
//! a clock and its peers ([`run`]), and turns its logs into columns for clients ([`api`]).

pub mod agreement;
pub mod api;
mod error;
mod http;
mod ledgers;
mod loan;
mod mender;
mod owner;
mod peers;
mod process;
mod prune;
mod stopped;
pub mod store;

pub use error::Error;
pub use http::routes;
pub use owner::{require_owner, wake_holder};
pub use peers::END;
pub use process::run;
pub use prune::prune;
pub use stopped::{LoneEnd, Salvage, Stopped};
pub use store::note_stop;
pub use store::successor;

use api::Column;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;
use volumes::{Name, Shelf, Sources};

/// The least time between two steps, which then come with every second cycle of a medium. A step costs much the
/// same whatever it commits.
pub const STEP: Duration = Duration::from_millis(7);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Config {
    pub image: protocol::RecorderImage,
    pub run: u64,
    pub port: PathBuf,
    /// All that the recorder stores. If it is missing, the disk is empty.
    pub data_dir: PathBuf,
    /// Whether that may be a copy, while the recorder's own disk is elsewhere.
    pub may_be_copy: bool,
    /// Whether the operator has said that its host's earlier machines have no data left.
    pub is_sole: bool,
    /// See [`store::Settings::trail`].
    pub trail: Option<PathBuf>,
    /// This machine's, which may have volumes that it lacks.
    pub shelves: Vec<Shelf>,
    pub clock: node::clock::Clock,
    pub tuning: quorum::Tuning,
    pub network: net::Network,
    pub listen: SocketAddr,
    /// All recorders, by zone and seat.
    pub zones: BTreeMap<u32, [net::Endpoint; quorum::SEATS]>,
    /// Of each instance of its controllers. Those of one segment stall and fail together.
    pub segments: BTreeMap<port::NodeId, u32>,
    /// By log, what this host knew to be committed when it started.
    pub committed: Vec<quorum::Claim>,
    /// Of the columns that do not begin at tick 0.
    pub origins: store::Origins,
    pub inherited: Vec<Name>,
    pub floor: u64,
    /// The tick below which the inherited chains came without outputs, if the past does not say so.
    pub pruned: u64,
    pub earlier_plans: Vec<u64>,
}

impl Config {
    /// Such as "zone 1 on east, north and west".
    fn name_zone(&self, zone: u32) -> String {
        let hosts = &self.network.directory.hosts;
        let seats = self.zones.get(&zone).into_iter().flatten();
        let names =
            BTreeSet::from_iter(seats.filter_map(|seat| Some(&*hosts.get(&seat.host)?.name)));
        match Vec::from_iter(names).split_last() {
            Some((last, others @ [_, ..])) => {
                format!("zone {zone} on {} and {last}", others.join(", "))
            }
            Some((only, [])) if hosts.len() > 1 => format!("zone {zone} on {only}"),
            _ => format!("zone {zone}"),
        }
    }

    /// A recorder knows only its own zone's controllers.
    fn describe(&self, reason: quorum::Reason) -> String {
        let recorder = |quorum::Address { zone, seat }| {
            let seat = self.zones.get(&zone).and_then(|it| it.get(usize::from(seat)));
            let host = seat.and_then(|it| self.network.directory.hosts.get(&it.host));
            format!("zone {zone}'s recorder on {}", host.map_or("an unknown host", |it| &it.name))
        };
        reason.describe(recorder, |zone, log| {
            let log = self.image.logs.get(log).filter(|_| zone == self.image.zone);
            log.map_or("a controller".into(), |it| format!("controller {}", it.controller))
        })
    }

    /// By seat, the [id](quorum::Machine::id) of each machine of its zone. A replacement's serial number ends
    /// in the time and in random bits.
    fn machines(&self) -> [u32; quorum::SEATS] {
        let hosts = &self.network.directory.hosts;
        self.zones[&self.image.zone]
            .map(|seat| hosts.get(&seat.host).map_or(0, |it| it.serial as u32))
    }

    fn machine(&self) -> quorum::Machine {
        let id = self.machines()[usize::from(self.image.wiring.seat)];
        quorum::Machine { id, is_sole: self.is_sole }
    }

    /// Whether its disk has a store of this plan.
    pub fn has_store(&self) -> bool {
        self.identity().is_in(&self.data_dir)
    }

    /// Whether its recorder, whose port is in `memory`, has opened that store, and has not had to mark it as yet
    /// to be filled. Only opening finds damage.
    pub fn has_found_store_whole(&self, memory: &Path) -> bool {
        store::was_opened(&memory.join(&self.port)) && self.identity().is_filled_in(&self.data_dir)
    }

    /// Whether that store counts, unlike one that has yet to be filled after a loss. It is for a recorder
    /// that has ended, or is about to.
    pub fn has_whole_store(&self) -> bool {
        const PATIENCE: Duration = Duration::from_secs(5);
        let began = std::time::Instant::now();
        while self.has_store() && began.elapsed() < PATIENCE {
            match store::Store::open_unless_damaged(&self.settings()) {
                Err(Error::InUse(_)) => std::thread::sleep(STEP),
                store => {
                    let disk = store.and_then(|mut store| quorum::Store::disk(&mut store));
                    return disk.is_ok_and(|disk| disk.whole);
                }
            }
        }
        false
    }

    /// The tick below which its disk has no outputs, and its floor. None unless that disk is whole, and tells.
    pub fn beginning(&self) -> Option<(u64, u64)> {
        let is_whole = self.identity().is_filled_in(&self.data_dir);
        let (pruned, floor) = is_whole.then(|| store::beginning(&self.settings()))??;
        Some((pruned.max(self.pruned), floor))
    }

    fn local_sources(&self) -> Sources {
        Sources::new(self.shelves.iter().cloned())
    }

    fn identity(&self) -> store::Identity {
        store::Identity { run: self.run, zone: self.image.zone, seat: self.image.wiring.seat }
    }

    fn settings(&self) -> store::Settings {
        store::Settings {
            dir: self.data_dir.clone(),
            trail: self.trail.clone(),
            identity: self.identity(),
            columns: self.image.logs.iter().map(|log| columns(log).collect()).collect(),
            controllers: self.image.logs.iter().map(|log| log.controller).collect(),
            origins: self.origins.clone(),
            inherited: self.inherited.clone(),
            floor: self.floor,
            earlier_plans: self.earlier_plans.clone(),
            checkpoint_bytes: store::CHECKPOINT_BYTES,
        }
    }
}

pub fn columns(log: &protocol::LogColumns) -> impl Iterator<Item = Column> {
    let inputs = log.inputs.iter().copied().map(Column::Input);
    inputs.chain(log.outputs.iter().copied().map(Column::Output))
}

/// Makes a recorder's disk for a plan that has never run. It counts as whole, so this is never for a
/// disk that replaces a lost one. A peer on a host that is `absent` from the change is written off. The controllers
/// that begin `away` are led by their standbys.
pub fn create(config: &Config, absent: &BTreeSet<u32>, away: &BTreeSet<u32>) -> Result<(), Error> {
    let mut seats = (0..).zip(&config.zones[&config.image.zone]);
    let absent = seats.find_map(|(seat, it)| absent.contains(&it.host).then_some(seat));
    let absent = absent.map(|seat| (seat, config.machines()));
    let logs = config.image.logs.iter().enumerate().filter(|it| away.contains(&it.1.controller));
    store::Store::furnish_for_standbys(&config.settings(), absent, logs.map(|it| it.0))
}
