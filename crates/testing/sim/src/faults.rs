//! What can be done to a simulated cluster.

use crate::boot::{Boot, Machine, RecorderBoot};
use crate::{Cluster, Noise, Violation};
use port::NodeId;
use protocol::Witnessed;
use protocol::health::Health;
use quorum::{DiskFault, MemoryStore, RecorderPhase};

/// A recorder's disk. The default is an empty one.
pub type Disk = MemoryStore;

impl Cluster {
    fn boot(&mut self, node: NodeId) -> Option<&mut Boot> {
        self.boots[self.newest[&node]].as_mut()
    }

    pub(crate) fn recorder(&mut self, node: NodeId) -> Option<&mut RecorderBoot> {
        match &mut self.boot(node)?.machine {
            Machine::Recorder(boot) => Some(boot),
            _ => None,
        }
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        self.boots[self.newest[&node]].is_some()
    }

    /// Ends a node's newest boot. What it had not committed to a disk is gone.
    pub fn kill(&mut self, node: NodeId) {
        if let Some(Boot { machine: Machine::Recorder(boot), .. }) =
            self.boots[self.newest[&node]].take()
        {
            if boot.recorder.is_current() {
                self.footprints.insert(node, boot.store.clone());
            }
            self.disks.insert(node, boot.store);
        }
    }

    pub fn pause(&mut self, node: NodeId, paused: bool) {
        if let Some(boot) = self.boot(node) {
            boot.paused = paused;
        }
    }

    /// Wakes a controller whose clock has stood still for so long, as a frozen virtual machine's may.
    pub fn thaw(&mut self, node: NodeId, frozen_ns: u64) {
        self.track.frozen_ns += frozen_ns;
        if let Some(boot) = self.boot(node) {
            (boot.paused, boot.frozen_ns) = (false, boot.frozen_ns + frozen_ns);
        }
    }

    /// Wakes every paused boot, also those that a newer boot has replaced.
    pub fn wake_all(&mut self) {
        self.boots.iter_mut().flatten().for_each(|boot| boot.paused = false);
    }

    /// Ends every boot that a newer one has replaced.
    pub fn fence_old_boots(&mut self) {
        for (index, slot) in self.boots.iter_mut().enumerate() {
            slot.take_if(|boot| self.newest[&boot.node] != index);
        }
    }

    /// Empties a node's port, as the restart of its whole host does. The host has noted a
    /// controller's count.
    pub fn wipe_port(&mut self, node: NodeId) {
        self.footprints.remove(&node);
        if let NodeId::Controller(index) | NodeId::Standby(index) = node {
            if self.plans.of(node) == self.plans.latest {
                self.noted[index as usize] =
                    Witnessed::new(self.noted[index as usize], self.health_of(node)).committed;
            }
            for cell in &self.image(node).layout.outgoing {
                self.medium.borrow_mut().unrouted.remove(&cell.id);
            }
        }
        self.medium.borrow_mut().wipe_port(node);
    }

    /// Loses everything that `from` sends to `to`.
    pub fn cut(&mut self, from: NodeId, to: NodeId) {
        self.medium.borrow_mut().cuts.insert((from, to));
    }

    pub fn mend(&mut self, from: NodeId, to: NodeId) {
        self.medium.borrow_mut().cuts.remove(&(from, to));
    }

    /// Loses one recorder's messages to another, as if that were too busy to take them. Their cells go on.
    pub fn cut_messages(&mut self, from: NodeId, to: NodeId) {
        self.medium.borrow_mut().message_cuts.insert((from, to));
    }

    pub fn mend_messages(&mut self, from: NodeId, to: NodeId) {
        self.medium.borrow_mut().message_cuts.remove(&(from, to));
    }

    /// From now on, the samples that `from` sends to `to` take so much longer.
    pub fn delay(&mut self, from: NodeId, to: NodeId, ns: u64) {
        self.medium.borrow_mut().delays_ns.insert((from, to), ns);
    }

    /// From now on clients also pulse and give up early, and their network delays and repeats commands.
    pub fn unsettle_clients(&mut self) {
        self.track.is_unruly = true;
    }

    /// The commands of each new client take so long to reach their feeder.
    pub fn delay_commands(&mut self, delay_ns: u64) {
        self.track.distance = std::time::Duration::from_nanos(delay_ns);
    }

    /// Gives each cell that a feeder of commands reads or writes this chance of a bad bit that no seal shows.
    pub fn flip_bits_in_feeders(&mut self, chance: f64) {
        self.track.bad_bits = chance;
    }

    /// From now on, the media release every instalment at once, with the last proof that they have.
    pub fn jam_gates_open(&mut self) {
        self.medium.borrow_mut().are_gates_jammed = true;
    }

    pub fn mend_cuts(&mut self) {
        self.medium.borrow_mut().cuts.clear();
    }

    pub fn set_noise(&mut self, noise: Noise) {
        self.medium.borrow_mut().noise = noise;
    }

    /// Runs for a while. Returns each cell's writer and reader, and how often it was written meanwhile.
    pub fn writes_in(&mut self, duration_ns: u64) -> Result<Vec<([NodeId; 2], u64)>, Violation> {
        let before = self.medium.borrow().writes();
        self.run_for(duration_ns)?;
        let now = self.medium.borrow().writes();
        Ok(now.into_iter().zip(before).map(|((ends, now), (_, then))| (ends, now - then)).collect())
    }

    /// The program that a controller's next boot loads, for tests of what a wrong one does.
    pub fn program_mut(&mut self, controller: u32) -> &mut machine::program::Program {
        &mut self.wiring.controllers[controller as usize].program
    }

    /// A recorder's disk, whether the recorder is up or down.
    pub fn disk(&mut self, node: NodeId) -> &mut Disk {
        match self.is_up(node) {
            true => &mut self.recorder(node).expect("the node is a recorder").store,
            false => self.disks.get_mut(&node).expect("the node is a recorder"),
        }
    }

    /// Makes a running recorder's next commit fail, which stops it.
    pub fn fail_next_commit(&mut self, node: NodeId, fault: DiskFault) {
        if let Some(boot) = self.recorder(node) {
            boot.store.fail_next_commit(fault);
        }
    }

    /// Whether a recorder is up and has finished its merge.
    pub fn is_serving(&mut self, node: NodeId) -> bool {
        self.phase(node) == Some(RecorderPhase::Serving)
    }

    pub(crate) fn phase(&mut self, node: NodeId) -> Option<RecorderPhase> {
        self.recorder(node).map(|boot| boot.recorder.phase())
    }

    /// Has an instance that leads ask for the other to be elected.
    pub fn resign(&mut self, instance: NodeId) {
        if let Some(Boot { machine: Machine::Controller(controller), .. }) = self.boot(instance) {
            controller.resign();
        }
    }

    pub fn keep_away(&mut self, home: NodeId, is_kept_away: bool) {
        if let Some(Boot { machine: Machine::Controller(controller), .. }) = self.boot(home) {
            controller.keep_away(is_kept_away);
        }
    }

    /// As a medium does.
    pub fn mark_strained(&mut self, node: NodeId, is_strained: bool) {
        match self.boot(node).map(|it| &mut it.machine) {
            Some(Machine::Controller(controller)) => controller.mark_strained(is_strained),
            Some(Machine::Recorder(boot)) => boot.recorder.mark_strained(is_strained),
            _ => {}
        }
    }

    /// A living instance's end of its log.
    pub fn writer(&self, instance: NodeId) -> Option<&quorum::Writer> {
        match &self.boots[self.newest[&instance]].as_ref()?.machine {
            Machine::Controller(controller) => Some(controller.writer()),
            _ => None,
        }
    }

    /// What a controller's home last said of itself.
    /// As [`protocol::Controller::is_idle`].
    pub fn is_idle(&self, instance: NodeId) -> bool {
        let boot = self.boots[self.newest[&instance]].as_ref().map(|it| &it.machine);
        matches!(boot, Some(Machine::Controller(it)) if it.is_idle())
    }

    pub fn health(&self, controller: u32) -> Option<Health> {
        self.health_of(NodeId::Controller(controller))
    }

    pub fn health_of(&self, instance: NodeId) -> Option<Health> {
        struct Unrouted<'a>(&'a crate::medium::Medium, &'a port::Layout);
        impl port::Cells for Unrouted<'_> {
            fn changed(&self, _: usize) -> bool {
                true
            }
            fn read(&mut self, cell: usize, into: &mut [u8]) -> usize {
                let bytes = self.0.unrouted.get(&self.1.incoming[cell].id).map_or(&[][..], |it| it);
                into[..bytes.len()].copy_from_slice(bytes);
                bytes.len()
            }
            fn write(&mut self, _: usize, _: &[u8]) {
                unreachable!("an observer has no outgoing cells");
            }
        }
        let image = self.image(instance);
        let layout = port::Layout { outgoing: Vec::new(), incoming: image.layout.outgoing.clone() };
        let medium = self.medium.borrow();
        let mut port =
            port::Sealed::new(Unrouted(&medium, &layout), &layout, self.seal_of(instance));
        Health::sample(&mut port, image.health.clone())
    }
}
