//! The simulated medium: it carries samples late, twice, out of order, damaged or not at all.

use crate::gates::{Gated, Gatekeeper, Moment, is_announcement};
use crate::transcript::{Place, Transcript};
use port::{Cells, Layout, NodeId};
use rand::Rng;
use rand::rngs::SmallRng;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

pub type Sample = Rc<[u8]>;

/// How the medium mistreats samples, each as a share of them.
#[derive(Clone, Copy, Debug, Default)]
pub struct Noise {
    pub lost: f64,
    pub damaged: f64,
    /// Delivered once more, up to `echo_ns` later and so after newer ones.
    pub echoed: f64,
    pub echo_ns: u64,
}

/// Bytes written in cells.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    /// Between controllers.
    pub links: u64,
    /// To and from recorders.
    pub logs: u64,
}

/// A cell's two ends.
#[derive(Clone, Debug)]
pub(crate) struct Wire {
    pub from: NodeId,
    pub to: NodeId,
    pub bytes: usize,
    pub gated: Box<Gated>,
    written: Option<Sample>,
    /// The last sample that has reached the reader's medium, and what that has made of it.
    arrived: Option<Sample>,
    pub delivered: Option<Sample>,
    writes: u64,
    deliveries: u64,
}

#[derive(Debug, Default)]
pub struct Medium {
    /// By cell id; `None` for a cell with no reader.
    pub(crate) wires: Vec<Option<Wire>>,
    /// What was written since `take_written`.
    pub(crate) written: Vec<(u32, Sample)>,
    /// How many boots each node has had. An old boot that lives on is on another host, with a port
    /// of its own: what it writes arrives, but is not what the newest boot's medium sends again.
    boots: BTreeMap<NodeId, u64>,
    pub(crate) gates: BTreeMap<NodeId, Gatekeeper>,
    /// Whether real media carry the cells, and keep the gates.
    pub(crate) has_carrier: bool,
    /// Whether every sample gets its gate's latest proof, as from a faulty medium.
    pub(crate) are_gates_jammed: bool,
    pub noise: Noise,
    pub traffic: Traffic,
    /// Nothing passes from the first node of a pair to the second.
    pub cuts: BTreeSet<(NodeId, NodeId)>,
    /// The same for recorders' messages alone.
    pub message_cuts: BTreeSet<(NodeId, NodeId)>,
    /// What samples from the first to the second take beyond the usual time.
    pub delays_ns: BTreeMap<(NodeId, NodeId), u64>,
    /// What a node wrote in its cells that have no reader.
    pub unrouted: BTreeMap<u32, Sample>,
    pub(crate) transcript: Rc<Transcript>,
}

impl Medium {
    pub fn add_port(&mut self, node: NodeId, layout: &Layout) {
        for cell in &layout.outgoing {
            let id = cell.id as usize;
            self.wires.resize(self.wires.len().max(id + 1), None);
            let wire = |to| Wire {
                from: node,
                to,
                bytes: cell.bytes.into(),
                gated: Box::default(),
                arrived: None,
                written: None,
                delivered: None,
                writes: 0,
                deliveries: 0,
            };
            self.wires[id] = cell.peer.map(wire);
        }
        let links =
            layout.outgoing.iter().filter(|it| it.peer.and_then(NodeId::controller).is_some());
        self.gates.entry(node).or_default().links = links.map(|it| it.id).collect();
    }

    pub(crate) fn reader(&self, id: u32) -> NodeId {
        self.wires[id as usize].as_ref().expect("the cell has a reader").to
    }

    /// The cells written since the last call, each with its writer and its new sample.
    pub fn take_written(&mut self) -> Vec<(u32, NodeId, Sample)> {
        let written = self.written.drain(..).filter_map(|(id, sample)| {
            let wire = self.wires[id as usize].as_ref()?;
            match (wire.from, wire.to) {
                (NodeId::Feeder(_), _) | (_, NodeId::Feeder(_)) => {}
                (NodeId::Recorder { .. }, _) | (_, NodeId::Recorder { .. }) => {
                    self.traffic.logs += sample.len() as u64
                }
                _ => self.traffic.links += sample.len() as u64,
            }
            Some((id, wire.from, sample))
        });
        written.collect()
    }

    /// Each cell's writer and reader, and how often it has been written.
    pub fn writes(&self) -> Vec<([NodeId; 2], u64)> {
        self.wires.iter().flatten().map(|wire| ([wire.from, wire.to], wire.writes)).collect()
    }

    pub fn has_written(&self) -> bool {
        !self.written.is_empty()
    }

    /// Marks as written each cell whose reader has something else, as a medium's periodic
    /// resend does.
    pub fn resend(&mut self) {
        for (id, wire) in (0..).zip(&self.wires) {
            if let Some(Wire { written: Some(sample), arrived, .. }) = wire
                && arrived.as_ref() != Some(sample)
            {
                self.written.push((id, sample.clone()));
            }
        }
    }

    pub(crate) fn deliver(
        &mut self,
        id: u32,
        mut sample: Sample,
        at: Moment<impl Fn(u64) -> Duration>,
        random: &mut SmallRng,
    ) {
        let wire = self.wires[id as usize].as_mut().expect("the cell has a reader");
        if self.cuts.contains(&(wire.from, wire.to)) || random.random_bool(self.noise.lost) {
            return;
        }
        let is_announcement = is_announcement(&sample);
        if random.random_bool(self.noise.damaged) {
            let mut bytes = sample.to_vec();
            let at = random.random_range(0..bytes.len());
            match random.random() {
                true => bytes[at] ^= 1 << random.random_range(0..8),
                false => bytes.truncate(at),
            }
            sample = bytes.into();
        }
        let delivered = if is_announcement {
            self.release(id, &sample)
        } else {
            wire.arrived = Some(sample.clone());
            Some(self.annotate(id, sample, at))
        };
        if let Some(wire) = self.wires[id as usize].as_mut().filter(|_| delivered.is_some()) {
            (wire.delivered, wire.deliveries) = (delivered, wire.deliveries + 1);
        }
    }

    /// What a node's port holds, by cell id.
    pub fn port(&self, node: NodeId) -> Vec<Option<Sample>> {
        let end = |wire: &Wire| match node {
            _ if wire.to == node => wire.delivered.clone(),
            _ if wire.from == node => wire.written.clone(),
            _ => None,
        };
        self.wires.iter().map(|wire| end(wire.as_ref()?)).collect()
    }

    pub fn put_port_back(&mut self, node: NodeId, samples: &[Option<Sample>]) {
        for (wire, sample) in self.wires.iter_mut().zip(samples) {
            match wire {
                Some(wire) if wire.to == node => {
                    (wire.delivered, wire.arrived) = (sample.clone(), None)
                }
                Some(wire) if wire.from == node => wire.written.clone_from(sample),
                _ => {}
            }
        }
    }

    /// Empties a node's port, as the restart of its whole host does.
    pub fn wipe_port(&mut self, node: NodeId) {
        for wire in self.wires.iter_mut().flatten() {
            if wire.to == node {
                (wire.delivered, wire.arrived) = (None, None);
            }
            if wire.from == node {
                wire.written = None;
            }
        }
    }
}

/// One boot's view of its port.
#[derive(Clone, Debug)]
pub struct SimCells {
    medium: Rc<std::cell::RefCell<Medium>>,
    node: NodeId,
    boot: u64,
    layout: Layout,
    /// The count of deliveries at which each incoming cell was last read.
    read_at: Vec<u64>,
}

impl SimCells {
    pub fn new(medium: Rc<std::cell::RefCell<Medium>>, node: NodeId, layout: &Layout) -> Self {
        let boot =
            *medium.borrow_mut().boots.entry(node).and_modify(|boots| *boots += 1).or_default();
        Self { medium, node, boot, layout: layout.clone(), read_at: vec![0; layout.incoming.len()] }
    }

    /// For a copy that takes the place of the node's newest boot.
    pub fn become_newest(&mut self) {
        self.boot = self.medium.borrow().boots[&self.node];
    }

    fn with_wire<T>(&self, cell: usize, look: impl FnOnce(&Wire) -> T) -> T {
        let id = self.layout.incoming[cell].id as usize;
        look(self.medium.borrow().wires[id].as_ref().expect("an incoming cell has a wire"))
    }
}

impl Cells for SimCells {
    fn changed(&self, cell: usize) -> bool {
        self.with_wire(cell, |wire| wire.deliveries) != self.read_at[cell]
    }

    fn read(&mut self, cell: usize, into: &mut [u8]) -> usize {
        let (deliveries, length) = self.with_wire(cell, |wire| {
            let bytes = wire.delivered.as_deref().unwrap_or_default();
            into[..bytes.len()].copy_from_slice(bytes);
            (wire.deliveries, bytes.len())
        });
        self.read_at[cell] = deliveries;
        length
    }

    fn write(&mut self, cell: usize, bytes: &[u8]) {
        let cell = self.layout.outgoing[cell];
        assert!(bytes.len() <= cell.bytes.into(), "{} bytes overflow {cell:?}", bytes.len());
        let medium = &mut *self.medium.borrow_mut();
        allocation_counter::opt_out(|| {
            medium.transcript.note(self.node, Place::Carried(cell.id), bytes)
        });
        // Real cells are memory that is already there.
        allocation_counter::opt_out(|| match &mut medium.wires[cell.id as usize] {
            Some(wire) => {
                let sample = Sample::from(bytes);
                wire.writes += 1;
                if medium.boots[&self.node] == self.boot {
                    wire.written = Some(sample.clone());
                    wire.gated.written = protocol::gate::Awaited::by(bytes).flatten();
                }
                medium.written.push((cell.id, sample));
            }
            None => drop(medium.unrouted.insert(cell.id, bytes.into())),
        });
    }
}
