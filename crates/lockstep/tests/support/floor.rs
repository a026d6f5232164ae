//! The tick below which history has been dropped.

use super::{Sandbox, eventually};
use client::replay::{Endorsement, Envelope, Replay, base_before};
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

    pub fn as_host(&self) -> Cluster {
        let mut network: net::Network =
            deploy::stored::read_json(&self.path("run/network.json")).unwrap();
        network.directory.plan = Cluster::read(&self.path("run")).unwrap().manifest.run;
        Cluster::of_host(&self.path("run"), network).unwrap()
    }

    /// Leaves a checkpoint of the model in `run`, as its checker does once a minute, and gives the base for a floor there.
    pub fn store_checkpoint(&self, tick: u64) -> Volume {
        let cluster = self.as_host();
        let mut timeline = Timeline::new(&cluster);
        let seal = Seal::Checkpoint(tick, envelope(&mut timeline, tick).bytes());
        // Another recorder's chain may win, and a reader may ask one that has yet to adopt it.
        eventually("the checkpoint is stored", || {
            timeline.archive.seal(0..1, &seal).unwrap();
            base_before(&mut timeline, tick).unwrap().filter(|it| it.name().reach == tick)
        })
    }

    /// Moves that of `run` in one step, as the checker would if it had left a checkpoint at this tick.
    pub fn set_floor(&self, tick: u64) {
        self.set_floor_as(&self.as_host(), "run", tick);
    }

    /// The same for any host's cluster, which clients reach through `dir`.
    pub fn set_floor_as(&self, cluster: &Cluster, dir: &str, tick: u64) {
        let mut timeline = Timeline::new(cluster);
        let stored = base_before(&mut timeline, tick).unwrap().filter(|it| it.name().reach == tick);
        let base = stored.unwrap_or_else(|| {
            let settled = (tick, 0_u64, envelope(&mut timeline, tick));
            Volume::base(tick, &postcard::to_stdvec(&settled).unwrap())
        });
        self.give_base(cluster, dir, &base);
    }

    /// Moves the floor of `run` to a [checkpoint's](Self::store_checkpoint) base.
    pub fn set_base(&self, base: &Volume) {
        self.give_base(&self.as_host(), "run", base);
    }

    fn give_base(&self, cluster: &Cluster, dir: &str, base: &Volume) {
        let (mut timeline, tick) = (Timeline::new(cluster), base.name().reach);
        eventually("the floor is set", || {
            let eras = timeline.archive.standings().ok()?.iter().map(|it| it.era).collect();
            timeline
                .archive
                .seal(0.., &Seal::Floor { base: base.bytes().into(), name: base.name(), eras })
                .ok()?;
            self.floor(dir).filter(|&it| it == tick)
        });
    }
}

fn envelope(timeline: &mut Timeline, tick: u64) -> Envelope {
    let editions = timeline.cluster.editions().unwrap();
    let edition = editions.iter().rposition(|it| it.from <= tick).unwrap();
    let mut replay = Replay::with_properties(timeline, &editions, edition, tick).unwrap();
    replay.advance(timeline, tick).unwrap();
    let state = replay.checkpoint(timeline).unwrap().to_bytes(&replay.model);
    let endorsement =
        Some(Endorsement { digest: Endorsement::digest(tick, &state), sound_below: 0 });
    Envelope { state, endorsement, ..Envelope::default() }
}
