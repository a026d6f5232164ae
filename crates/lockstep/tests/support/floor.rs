//! The tick below which history has been dropped.

use super::{Sandbox, eventually};
use client::replay::{Envelope, Replay, base_before};
use client::timeline::Timeline;
use deploy::Cluster;
use recorder::api::Seal;
use volumes::Volume;

impl Sandbox {
    pub fn floor(&self, dir: &str) -> Option<u64> {
        Timeline::new(&Cluster::open(&self.path(dir)).ok()?).ask_floor().ok()
    }

    pub fn await_floor(&self, dir: &str, beyond: u64) -> u64 {
        eventually("the floor moves", || self.floor(dir).filter(|&it| it > beyond))
    }

    /// Moves that of `run` in one step, as the checker would if it had left a checkpoint at this tick.
    pub fn set_floor(&self, tick: u64) {
        let network = deploy::stored::read_json(&self.path("run/network.json")).unwrap();
        let cluster = Cluster::of_host(&self.path("run"), network).unwrap();
        let mut timeline = Timeline::new(&cluster);
        let stored = base_before(&mut timeline, tick).unwrap().filter(|it| it.name().reach == tick);
        let base = stored.unwrap_or_else(|| {
            let editions = cluster.editions().unwrap();
            let edition = editions.iter().rposition(|it| it.from <= tick).unwrap();
            let mut replay = Replay::at(&mut timeline, &editions, edition, tick).unwrap();
            replay.advance(&mut timeline, tick).unwrap();
            let state = replay.checkpoint(&mut timeline).unwrap().to_bytes(&replay.model);
            let settled = (tick, 0_u64, Envelope { state, ..Envelope::default() });
            Volume::base(tick, &postcard::to_stdvec(&settled).unwrap())
        });
        eventually("the floor is set", || {
            let eras = timeline.archive.standings().ok()?.iter().map(|it| it.era).collect();
            timeline
                .archive
                .seal(0.., &Seal::Floor { base: base.bytes().into(), name: base.name(), eras })
                .ok()?;
            self.floor("run").filter(|&it| it == tick)
        });
    }
}
