//! The machines of a deployment: their processors, their real media, and the network between them.
//!
//! The simulator's nodes keep their simulated cells. What they write is copied into real ports,
//! which the real media carry, and what those deliver is copied back before each trigger.

use crate::processor::{MICROSECOND, Processor};
use crate::stalls::Queue;
use crate::station::Station;
use cells::{DriverSide, NodeSide};
use planner::{Conditions, Hosts};
use port::{Cells, Layout, NodeId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashMap;
use sim::{Carrier, Sample, Times};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

/// Each cell that a process writes.
const CELL_NS: u64 = MICROSECOND;
/// From one medium to another on its host.
const LOOPBACK_NS: u64 = 30 * MICROSECOND;
/// A measured round trip includes its two datagrams' time at both ends.
const STACKS_NS: u64 = 4 * 140 * MICROSECOND;

/// What the processes take of a processor, in microseconds.
#[derive(Clone, Copy)]
pub(crate) struct Prices {
    wake: u64,
    /// A medium's refresh, with the driver's step that goes with it.
    refresh: u64,
    /// What its second channel adds to each trigger of a controller.
    channels: u64,
    /// The processor's part in a recorder's fsync.
    fsync: u64,
    /// How many times the planner's figure a leader's stages and links take.
    work: u64,
}

impl Prices {
    pub const IDLE: Self = Self { wake: 30, refresh: 30, channels: 30, fsync: 150, work: 1 };
    pub const LOADED: Self = Self { wake: 45, refresh: 200, channels: 50, fsync: 400, work: 3 };
}

/// What is wrong with the way from one host to another. The default has no fault.
#[derive(Clone, Copy, Debug, Default)]
pub struct Line {
    pub loss: f64,
    pub delay_ns: u64,
    /// What a byte takes on a narrow line, which queues for up to [`LONGEST_QUEUE_NS`].
    pub byte_ns: u64,
}

const LONGEST_QUEUE_NS: u64 = 300_000 * MICROSECOND;

pub(crate) struct Network {
    /// Each with the time until which it is busy.
    pub lines: FxHashMap<(usize, usize), (Line, u64)>,
    pub hosts: Arc<Hosts>,
    pub conditions: Conditions,
    /// The share of datagrams that are lost, each way.
    pub loss: f64,
    /// A domain that reaches no other.
    pub cut_off: Option<u32>,
}

impl Network {
    pub fn is_cut(&self, from: usize, to: usize) -> bool {
        let is_inside = |host: usize| Some(self.hosts.hosts[host].domain) == self.cut_off;
        is_inside(from) != is_inside(to)
    }

    /// When a datagram has passed any fault of its line. None if it is lost there.
    fn pass(
        &mut self,
        ends: (usize, usize),
        (at_ns, bytes): (u64, usize),
        random: &mut SmallRng,
    ) -> Option<u64> {
        let Some((line, busy_ns)) = self.lines.get_mut(&ends) else { return Some(at_ns) };
        if random.random_bool(line.loss) || *busy_ns > at_ns + LONGEST_QUEUE_NS {
            return None;
        }
        *busy_ns = at_ns.max(*busy_ns) + line.byte_ns * bytes as u64;
        Some(*busy_ns + line.delay_ns)
    }

    fn wire_ns(&self, from: usize, to: usize) -> u64 {
        let delay_ms = self.hosts.delay_ms(from as u32, to as u32, &self.conditions);
        ((delay_ms * 1e6) as u64).saturating_sub(STACKS_NS / 2)
    }
}

pub(crate) struct Port {
    pub host: usize,
    pub side: NodeSide,
    pub layout: Layout,
    /// For a controller, the cell in which its medium shows proofs.
    pub lamps: Option<(DriverSide, usize)>,
    /// For a controller, what its stages and links take at each tick while it leads.
    pub work_ns: Option<u64>,
    /// Whether the node has waited for the processor already, and runs at its next call.
    pub is_admitted: bool,
    /// For a recorder, when its disk has finished.
    pub synced_ns: u64,
}

enum Event {
    Refresh {
        station: usize,
        is_admitted: bool,
    },
    /// A datagram reaches its machine, and then its medium.
    Reach {
        station: usize,
        datagram: Vec<u8>,
    },
    Arrive {
        station: usize,
        datagram: Vec<u8>,
    },
    Show {
        node: NodeId,
        cells: Vec<(u32, Sample)>,
        next_ns: u64,
    },
}

pub struct Machines {
    pub(crate) processors: Vec<Processor>,
    pub(crate) stations: Vec<Station>,
    ports: FxHashMap<NodeId, Port>,
    /// Each cell's position among its writer's.
    positions: FxHashMap<u32, usize>,
    station_at: FxHashMap<SocketAddr, usize>,
    pub(crate) network: Network,
    prices: Prices,
    random: SmallRng,
    now_ns: u64,
    /// By time, and then by the order of scheduling.
    events: BTreeMap<(u64, u64), Event>,
    scheduled: u64,
    /// When the latest datagram from one host to another arrives. No later one passes it.
    arrivals_ns: FxHashMap<(usize, usize), u64>,
}

impl Machines {
    pub(crate) fn new(
        processors: Vec<Processor>,
        stations: Vec<Station>,
        ports: FxHashMap<NodeId, Port>,
        network: Network,
        prices: Prices,
        seed: u64,
    ) -> Self {
        let cells = ports.values().flat_map(|port| port.layout.outgoing.iter().enumerate());
        let mut machines = Self {
            positions: cells.map(|(position, cell)| (cell.id, position)).collect(),
            station_at: stations.iter().map(|it| it.config.listen).zip(0..).collect(),
            processors,
            stations,
            ports,
            network,
            prices,
            random: SmallRng::seed_from_u64(seed),
            now_ns: 0,
            events: BTreeMap::new(),
            scheduled: 0,
            arrivals_ns: FxHashMap::default(),
        };
        for station in 0..machines.stations.len() {
            machines.schedule(0, Event::Refresh { station, is_admitted: false });
        }
        machines
    }

    fn schedule(&mut self, at_ns: u64, event: Event) {
        self.scheduled += 1;
        self.events.insert((at_ns, self.scheduled), event);
    }

    fn run_to(&mut self, end_ns: u64) {
        while let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= end_ns) {
            self.now_ns = next.key().0;
            match next.remove() {
                Event::Refresh { station, is_admitted } => self.refresh(station, is_admitted),
                Event::Reach { station, datagram } => {
                    let processor = &mut self.processors[self.stations[station].host];
                    if let Some(at_ns) = processor.pass(self.now_ns) {
                        self.schedule(at_ns, Event::Arrive { station, datagram });
                    }
                }
                Event::Arrive { station, datagram } => {
                    let sent = self.stations[station].receive(self.now_ns, datagram);
                    self.send(station, sent);
                }
                Event::Show { node, cells, next_ns } => {
                    let side = &mut self.ports.get_mut(&node).expect("it has a port").side;
                    cells.iter().for_each(|(id, sample)| side.write(self.positions[id], sample));
                    side.set_alarm(next_ns);
                }
            }
        }
        self.now_ns = end_ns;
    }

    fn refresh(&mut self, station: usize, is_admitted: bool) {
        let processor = &mut self.processors[self.stations[station].host];
        let admitted_ns = if is_admitted { self.now_ns } else { processor.admit(self.now_ns) };
        if admitted_ns > self.now_ns {
            return self.schedule(admitted_ns, Event::Refresh { station, is_admitted: true });
        }
        processor.spend(self.now_ns, self.prices.refresh * MICROSECOND);
        let (sent, next_ns) = self.stations[station].refresh(self.now_ns);
        self.send(station, sent);
        self.schedule(next_ns, Event::Refresh { station, is_admitted: false });
    }

    fn send(&mut self, from: usize, sent: Vec<(SocketAddr, Vec<u8>)>) {
        let host = self.stations[from].host;
        for (to, datagram) in sent {
            let station = self.station_at[&to];
            let other = self.stations[station].host;
            if other == host {
                self.schedule(self.now_ns + LOOPBACK_NS, Event::Arrive { station, datagram });
            } else if let Some(left_ns) = self.processors[host].pass(self.now_ns)
                && !self.random.random_bool(self.network.loss)
                && !self.network.is_cut(host, other)
                && let Some(left_ns) =
                    self.network.pass((host, other), (left_ns, datagram.len()), &mut self.random)
            {
                let left_ns = self.processors[host].stalls.leaves_ns(Queue::Outgoing, left_ns);
                let there_ns = left_ns + self.network.wire_ns(host, other);
                let at_ns = self.processors[other].stalls.leaves_ns(Queue::Incoming, there_ns);
                let latest_ns = self.arrivals_ns.entry((host, other)).or_default();
                *latest_ns = at_ns.max(*latest_ns);
                let at_ns = *latest_ns;
                self.schedule(at_ns, Event::Reach { station, datagram });
            }
        }
    }
}

impl Carrier for Machines {
    fn host_of(&self, node: NodeId) -> u32 {
        self.ports[&node].host as u32
    }

    fn admit(&mut self, now_ns: u64, node: NodeId) -> u64 {
        self.run_to(now_ns);
        let port = self.ports.get_mut(&node).expect("it has a port");
        if std::mem::take(&mut port.is_admitted) {
            return now_ns;
        }
        let admitted_ns = self.processors[port.host].admit(now_ns).max(port.synced_ns);
        port.is_admitted = admitted_ns > now_ns;
        admitted_ns
    }

    fn arrivals(&mut self, node: NodeId, visit: &mut dyn FnMut(u32, &[u8])) {
        let Port { side, layout, .. } = self.ports.get_mut(&node).expect("it has a port");
        let mut sample = [0; port::SEAL_BYTES + port::MAX_PAYLOAD];
        for (position, cell) in layout.incoming.iter().enumerate() {
            if side.changed(position) {
                let length = side.read(position, &mut sample);
                visit(cell.id, &sample[..length]);
            }
        }
    }

    fn announcements(&mut self, now_ns: u64, visit: &mut dyn FnMut(NodeId, &[u8])) {
        self.run_to(now_ns);
        let mut sample = [0; protocol::gate::ANNOUNCEMENT_BYTES];
        for (&node, port) in &mut self.ports {
            if let Some((side, cell)) =
                port.lamps.as_mut().filter(|(side, cell)| side.changed(*cell))
            {
                let length = side.read(*cell, &mut sample);
                visit(node, &sample[..length]);
            }
        }
    }

    fn triggered(&mut self, node: NodeId, cells: Vec<(u32, Sample)>, times: Times) {
        let has_synced = times.ready_ns > self.now_ns && !cells.is_empty();
        let port = &self.ports[&node];
        let is_link = |(id, _): &(u32, Sample)| {
            let reader = port.layout.outgoing[self.positions[id]].peer;
            matches!(reader, Some(NodeId::Controller(_) | NodeId::Standby(_)))
        };
        let leads = u64::from(cells.iter().any(is_link));
        let Prices { wake, channels, fsync, work, .. } = self.prices;
        let own_ns = port.work_ns.map_or(0, |it| channels * MICROSECOND + leads * work * it);
        let work_ns = wake * MICROSECOND + own_ns + CELL_NS * cells.len() as u64;
        let processor = &mut self.processors[port.host];
        processor.spend(self.now_ns, work_ns + if has_synced { fsync * MICROSECOND } else { 0 });
        let mut ready_ns = self.now_ns + work_ns;
        if has_synced {
            ready_ns = times.ready_ns.max(processor.stalls.leaves_ns(Queue::Disk, self.now_ns));
            self.ports.get_mut(&node).expect("it has a port").synced_ns = ready_ns;
        }
        self.schedule(ready_ns, Event::Show { node, cells, next_ns: times.next_ns });
    }

    /// A segment of TCP, and its acknowledgement.
    fn message(&mut self, now_ns: u64, from: NodeId, to: NodeId) {
        self.run_to(now_ns);
        for node in [from, to, to, from] {
            self.processors[self.ports[&node].host].pass(now_ns);
        }
    }
}
