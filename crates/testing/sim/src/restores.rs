//! Disks that are put back in any number, and what a run then holds.
//!
//! Saved ticks may be gone after that, so what recorders serve is no longer followed. The promise
//! that is left is judged on the disks: they are one history, or the audit refuses them.

use crate::{Cluster, Disk, Saved, Violation, check};
use port::NodeId;
use quorum::{Batch, Claim, DiskMeta, Epoch, RecorderPhase, SEATS, StoppedZone, Store};
use std::collections::BTreeSet;

fn seats(zone: u32) -> [NodeId; SEATS] {
    [0, 1, 2].map(|seat| NodeId::Recorder { zone, seat })
}

impl Cluster {
    pub fn zones(&self) -> u32 {
        (self.wiring.recorders.len() / SEATS) as u32
    }

    /// A zone's controllers, standbys and recorders.
    pub fn nodes_of(&self, zone: u32) -> Vec<NodeId> {
        let logs = &self.wiring.recorders[SEATS * zone as usize].logs;
        let is_there = |node: &NodeId| match *node {
            NodeId::Controller(number) | NodeId::Standby(number) => {
                logs.iter().any(|log| log.controller == number)
            }
            NodeId::Recorder { zone: of, .. } => of == zone,
            NodeId::Feeder(_) => false,
        };
        self.nodes().into_iter().filter(is_there).collect()
    }

    /// A copy of a zone's three disks.
    pub fn back_up(&mut self, zone: u32) -> [Disk; SEATS] {
        seats(zone).map(|node| self.disk(node).clone())
    }

    /// Stops a recorder, and gives it any disk.
    pub fn put_back(&mut self, recorder: NodeId, disk: Disk) {
        self.kill(recorder);
        *self.disk(recorder) = disk;
        self.follows_saved = false;
    }

    /// Stops all of a zone's hosts and puts them back, which leaves nobody there who knows what it
    /// had saved.
    pub fn restore(&mut self, zone: u32, backup: [Disk; SEATS]) {
        self.fence_old_boots();
        for node in self.nodes_of(zone) {
            self.kill(node);
            self.wipe_port(node);
            if let NodeId::Controller(number) | NodeId::Standby(number) = node {
                self.noted[number as usize] = Claim::default();
            }
        }
        seats(zone).into_iter().zip(backup).for_each(|(node, disk)| self.put_back(node, disk));
    }

    /// The latest era in which a recorder of the zone serves.
    pub fn era(&mut self, zone: u32) -> Option<Epoch> {
        seats(zone).into_iter().filter_map(|node| self.recorder(node)?.recorder.era()).max()
    }

    /// The zones that any recorder says are old, or rightly says have two branches or histories that may have been saved.
    pub fn old_zones(&mut self) -> BTreeSet<u32> {
        let recorders = Vec::from_iter((0..self.zones()).flat_map(seats));
        let old = |node| match self.phase(node) {
            Some(RecorderPhase::Outdated { zones }) => zones,
            Some(RecorderPhase::Undecided { mut zones }) => {
                zones.retain(|&zone| self.has_even_fork(zone) || self.has_rival_histories(zone));
                zones
            }
            _ => Vec::new(),
        };
        recorders.into_iter().flat_map(old).collect()
    }

    fn has_even_fork(&mut self, zone: u32) -> bool {
        let (logs, disks) =
            (self.wiring.recorders[SEATS * zone as usize].logs.len(), self.back_up(zone));
        (0..logs).any(|log| crate::even_fork::is_even_fork(&disks, log))
    }

    /// Whether two disks have each been written in an era that the other does not know. The third is from before
    /// those two parted, so it makes no majority.
    fn has_rival_histories(&mut self, zone: u32) -> bool {
        let logs = self.wiring.recorders[SEATS * zone as usize].logs.len();
        let disks = self.back_up(zone).map(|mut disk| {
            let lineage = disk.lineage().expect("only commits fail");
            let ranks = (0..logs).map(|log| disk.meta(log).expect("only commits fail").rank());
            (lineage.last_used(ranks), lineage)
        });
        let follows = |one: usize, other: usize| disks[one].1.knows(disks[other].0);
        [[0, 1, 2], [0, 2, 1], [1, 2, 0]].into_iter().any(|[one, other, third]| {
            !follows(one, other)
                && !follows(other, one)
                && follows(one, third)
                && follows(other, third)
        })
    }

    /// What the run would hold if it were stopped now and read, or None if that is refused. It fails
    /// unless every stream in it follows from the inputs in it.
    pub fn one_history(&mut self, model: &lustre::Model) -> Result<Option<Saved>, Violation> {
        let disks = Vec::from_iter((0..self.zones()).map(|zone| self.back_up(zone)));
        self.read(disks, model)
    }

    /// Whether the same passes an audit that replays the logs.
    pub fn passes_a_replay(&mut self, model: &lustre::Model) -> Result<bool, Violation> {
        let mut disks = Vec::from_iter((0..self.zones()).map(|zone| self.back_up(zone)));
        for disk in disks.iter_mut().flatten() {
            // A commit may have been set to fail.
            while disk.disk().is_ok_and(|it| !it.doubts) {
                let doubting = disk.disk().ok().map(|it| DiskMeta { doubts: true, ..it });
                let _ = disk.commit(&Batch { disk: doubting, ..Batch::default() });
            }
        }
        Ok(self.read(disks, model)?.is_some())
    }

    fn read(
        &self,
        mut disks: Vec<[Disk; SEATS]>,
        model: &lustre::Model,
    ) -> Result<Option<Saved>, Violation> {
        let images = Vec::from_iter(self.wiring.recorders.iter().step_by(SEATS));
        let start = |controller| self.plans.start(seats(0)[0], controller);
        let nothing = vec![Claim::default(); self.noted.len()];
        for linked in BTreeSet::from_iter(images.iter().map(|image| &image.wiring.linked)) {
            let zones = disks.iter_mut().zip(&images).filter(|(_, it)| linked.contains(&it.zone));
            let zones = zones.map(|(disks, image)| StoppedZone {
                number: image.zone,
                stores: disks.each_mut(),
                committed: &nothing[..image.logs.len()],
                audit: (*image).clone().beginning_at(start).audit(),
            });
            if quorum::recover_linked(&mut Vec::from_iter(zones), self.now_ns(), 0).is_err() {
                return Ok(None);
            }
        }
        let mut saved = self.saved_before_plan();
        for ([disk, ..], image) in disks.iter().zip(images) {
            saved.read_disk(disk, image, self.now_ns())?;
        }
        check::streams_follow_from(&saved, model).map(|()| Some(saved))
    }
}
