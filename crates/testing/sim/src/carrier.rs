//! What stands in for the simulated medium, where a test has a model of real machines.

use port::NodeId;

/// Carries cells, and shares out the machines' time. `now_ns` never goes back.
pub trait Carrier {
    fn host_of(&self, node: NodeId) -> u32;
    /// When a node that is due now gets its processor.
    fn admit(&mut self, now_ns: u64, node: NodeId) -> u64;
    /// Visits each cell that has reached a node since its last trigger, by id.
    fn arrivals(&mut self, node: NodeId, visit: &mut dyn FnMut(u32, &[u8]));
    /// Visits each instance whose medium has shown its drivers a new proof, by `now_ns`.
    fn announcements(&mut self, now_ns: u64, visit: &mut dyn FnMut(NodeId, &[u8]));
    /// Takes the end of a trigger, with the cells that it has written. They can be read from `ready_ns`.
    fn triggered(&mut self, node: NodeId, cells: Vec<(u32, crate::Sample)>, times: Times);
    /// Takes note of a message between recorders, which the simulator carries itself.
    fn message(&mut self, now_ns: u64, from: NodeId, to: NodeId);
}

#[derive(Clone, Copy, Debug)]
pub struct Times {
    /// When the trigger's cells can be read, which for a recorder is after its fsync.
    pub ready_ns: u64,
    /// When the node's next trigger is due.
    pub next_ns: u64,
}
