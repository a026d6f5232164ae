//! Segments of controllers in which every controller has a cell for every other.

use cells::NodeSide;
use net::{Directory, Endpoint, Host, Key};
use node::clock::{Clock, Schedule};
use node::medium::{
    Attached, Boot, Config, Counts, MAX_DATAGRAM, MAX_LOOPBACK_DATAGRAM, Medium, Panel, Peer,
    Report,
};
use port::{Cell, Cells, Layout, NodeId};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;
use tempfile::TempDir;

pub const MS: u64 = 1_000_000;

/// Each way.
#[derive(Clone, Copy, Default)]
pub struct Conditions {
    pub delay_ns: u64,
    pub jitter_ns: u64,
    pub loss: f64,
    /// Whether what one refresh sends to one peer is lost all together.
    pub bursts: bool,
    pub duplication: f64,
    /// Of one refresh's datagrams, those after this many overflow a buffer.
    pub buffer: Option<usize>,
    pub bottleneck: Option<Bottleneck>,
}

/// In front of each site.
#[derive(Clone, Copy)]
pub struct Bottleneck {
    pub byte_ns: u64,
    /// A datagram that would wait longer is lost.
    pub queue_ns: u64,
}

/// A machine with one segment.
pub struct Site {
    pub config: Config,
    pub nodes: Vec<NodeSide>,
    pub medium: Option<Medium>,
    schedule: Schedule,
    refresh_ns: u64,
}

impl Site {
    pub fn report(&self) -> Report {
        Panel::open(&self.config).unwrap().report()
    }
}

pub struct World {
    pub sites: Vec<Site>,
    pub conditions: Conditions,
    pub now_ns: u64,
    /// It moves only when a medium starts.
    pub wall_clock_ns: u64,
    pub rng: StdRng,
    /// Every datagram sent, lost or not, once this is `Some`.
    pub recording: Option<Vec<(SocketAddr, Vec<u8>)>>,
    /// When each bottleneck will have passed all that waits.
    pub busy_until_ns: BTreeMap<SocketAddr, u64>,
    pub segments: usize,
    per_segment: usize,
    id: fn(usize) -> NodeId,
    max_datagram: usize,
    in_flight: BTreeMap<(u64, u64), (SocketAddr, Vec<u8>)>,
    dir: TempDir,
}

impl World {
    /// No medium runs yet.
    pub fn stopped(segments: usize, per_segment: usize, seed: u64) -> Self {
        Self::of(id, segments, per_segment, seed)
    }

    /// Node 0 is a controller, and node 1 its recorder.
    pub fn of_a_log(seed: u64) -> Self {
        let mut world =
            Self::of(|it| [id(0), NodeId::Recorder { zone: 0, seat: 0 }][it], 2, 1, seed);
        (0..2).for_each(|site| world.restart(site));
        world
    }

    fn of(id: fn(usize) -> NodeId, segments: usize, per_segment: usize, seed: u64) -> Self {
        let mut world = Self {
            id,
            sites: Vec::new(),
            conditions: Conditions { delay_ns: MS / 10, ..Conditions::default() },
            now_ns: 0,
            wall_clock_ns: 1 << 40,
            rng: StdRng::seed_from_u64(seed),
            recording: None,
            busy_until_ns: BTreeMap::new(),
            segments,
            per_segment,
            max_datagram: MAX_DATAGRAM,
            in_flight: BTreeMap::new(),
            dir: TempDir::new_in("/dev/shm").unwrap(),
        };
        (0..segments).for_each(|segment| world.add_site(segment, 0));
        world
    }

    pub fn running(segments: usize, per_segment: usize, seed: u64) -> Self {
        let mut world = Self::stopped(segments, per_segment, seed);
        (0..segments).for_each(|site| world.restart(site));
        world
    }

    /// As [`Self::running`], but all media are on the first machine.
    pub fn on_one_host(segments: usize, per_segment: usize, seed: u64) -> Self {
        let mut world = Self::stopped(segments, per_segment, seed);
        (0..segments).for_each(|segment| world.move_to_host(segment, 0));
        (0..segments).for_each(|site| world.restart(site));
        world
    }

    /// Before any medium runs.
    pub fn move_to_host(&mut self, segment: usize, host: usize) {
        self.max_datagram = MAX_LOOPBACK_DATAGRAM;
        let endpoint = Endpoint { host: host as u32, port: 7_000 + segment as u16 };
        let config = &mut self.sites[segment].config;
        (config.key, config.endpoint) = (key(host), endpoint);
        config.listen = ([127, 0, 0, 1 + host as u8], endpoint.port).into();
        let peers = self.sites.iter_mut().flat_map(|site| &mut site.config.peers);
        peers.filter(|it| it.segment == segment as u32).for_each(|it| it.endpoint = endpoint);
    }

    /// Restarts every medium with another time between refreshes.
    pub fn set_period(&mut self, period: Duration) {
        for site in 0..self.sites.len() {
            let Site { config, schedule, .. } = &mut self.sites[site];
            config.clock.period = period;
            *schedule = Schedule::new(config.clock, self.now_ns);
            self.restart(site);
        }
    }

    /// A blank machine at a new address, which no other is told of.
    pub fn add_site(&mut self, segment: usize, generation: u32) {
        let site = self.sites.len();
        let host = |site: usize, generation| Host {
            name: format!("h{site}"),
            address: format!("127.0.0.{}", site + 1),
            generation,
            key: key(site).public(),
            ..Host::default()
        };
        let mut hosts: BTreeMap<_, _> =
            (0..self.segments).map(|it| (it as u32, host(it, 0))).collect();
        hosts.insert(segment as u32, host(site, generation));
        let endpoint = |segment: usize| Endpoint { host: segment as u32, port: 7_000 };
        let members = |segment: usize| segment * self.per_segment..(segment + 1) * self.per_segment;
        let attached = |node| Attached {
            lamps: None,
            node: (self.id)(node),
            path: self.dir.path().join(format!("{site}-{node}")),
            layout: self.layout(node),
        };
        let peer = |it| Peer::direct(it as u32, endpoint(it), members(it).map(self.id).collect());
        let period = Duration::from_millis(2);
        let seed = site as u64 + 1;
        let config = Config {
            run: 1,
            key: key(site),
            clock: Clock { period, drift_ppm: 300.0, jitter: Duration::ZERO, seed },
            segment: segment as u32,
            endpoint: endpoint(segment),
            listen: host(site, 0).authority(7_000).parse().unwrap(),
            directory: Directory::of(hosts),
            panel: self.dir.path().join(format!("{site}-panel")),
            ports: members(segment).map(attached).collect(),
            peers: (0..self.segments).filter(|&it| it != segment).map(peer).collect(),
            copies: Default::default(),
        };
        let open = |port: &Attached| NodeSide::open(&port.path, &port.layout).unwrap();
        let nodes = config.ports.iter().map(open).collect();
        let schedule = Schedule::new(config.clock, self.now_ns);
        self.sites.push(Site { config, nodes, medium: None, schedule, refresh_ns: self.now_ns });
    }

    pub fn nodes(&self) -> usize {
        self.segments * self.per_segment
    }

    /// Cell k of either direction is shared with node k.
    fn layout(&self, node: usize) -> Layout {
        let cell = |from: usize, to: usize, other| Cell {
            id: (from * self.nodes() + to) as u32,
            peer: Some((self.id)(other)),
            bytes: 1_128,
        };
        Layout {
            outgoing: (0..self.nodes()).map(|to| cell(node, to, to)).collect(),
            incoming: (0..self.nodes()).map(|from| cell(from, node, from)).collect(),
        }
    }

    /// A node on its segment's first machine.
    pub fn node(&mut self, node: usize) -> &mut NodeSide {
        &mut self.sites[node / self.per_segment].nodes[node % self.per_segment]
    }

    pub fn restart(&mut self, site: usize) {
        let site = &mut self.sites[site];
        site.medium = None;
        self.wall_clock_ns += 1_000;
        let boot = Boot { started_ns: self.wall_clock_ns, nonce: self.rng.random() };
        site.medium = Some(Medium::open(&site.config, boot).unwrap());
    }

    pub fn counts(&mut self, site: usize) -> Counts {
        self.run(60 * MS);
        self.sites[site].report().counts
    }

    /// Every node shows every node `length` bytes of `value`.
    pub fn write_all(&mut self, value: u8, length: usize) {
        for (from, to) in self.pairs() {
            self.node(from).write(to, &vec![value; length]);
        }
    }

    pub fn pairs(&self) -> impl Iterator<Item = (usize, usize)> + use<> {
        let nodes = self.nodes();
        (0..nodes * nodes).map(move |pair| (pair / nodes, pair % nodes))
    }

    /// The first byte that `to` samples of `from`; 0 if none.
    pub fn seen(&mut self, from: usize, to: usize) -> u8 {
        first_byte(self.node(to), from)
    }

    pub fn all_see(&mut self, value: u8) -> bool {
        self.pairs().all(|(from, to)| self.seen(from, to) == value)
    }

    /// Runs until everyone samples `value` from everyone, and fails if that takes too long.
    #[track_caller]
    pub fn expect_all(&mut self, value: u8, within_ms: u64) {
        let arrived = (0..within_ms).any(|_| {
            self.run(MS);
            self.all_see(value)
        });
        assert!(arrived, "{value} did not arrive everywhere within {within_ms} ms");
    }

    pub fn run(&mut self, duration_ns: u64) {
        let end_ns = self.now_ns + duration_ns;
        loop {
            let sites = self.sites.iter().map(|site| site.refresh_ns).zip(0..);
            let (refresh_ns, site) = sites.min().unwrap();
            let arrival_ns = self.in_flight.first_key_value().map_or(u64::MAX, |(key, _)| key.0);
            self.now_ns = refresh_ns.min(arrival_ns).min(end_ns);
            if self.now_ns == arrival_ns {
                let (_, (to, datagram)) = self.in_flight.pop_first().unwrap();
                self.inject(to, &datagram);
            } else if self.now_ns == refresh_ns {
                self.refresh(site);
            } else {
                return;
            }
        }
    }

    fn refresh(&mut self, site: usize) {
        let (site, mut sent) = (&mut self.sites[site], Vec::new());
        let mut wire = |to, datagram: &[u8]| sent.push((to, datagram.to_vec()));
        site.medium.take_if(|medium| medium.refresh(self.now_ns, &mut wire).is_err());
        site.refresh_ns = site.schedule.next_ns(self.now_ns);
        self.send(sent);
    }

    /// Hands a datagram to whoever listens at `to`, at once.
    pub fn inject(&mut self, to: SocketAddr, datagram: &[u8]) {
        let mut sent = Vec::new();
        let site = self.sites.iter_mut().find(|site| site.config.listen == to);
        if let Some(medium) = site.and_then(|site| site.medium.as_mut()) {
            medium
                .receive(self.now_ns, datagram, &mut |to, it: &[u8]| sent.push((to, it.to_vec())));
        }
        self.send(sent);
    }

    fn send(&mut self, sent: Vec<(SocketAddr, Vec<u8>)>) {
        let Conditions { delay_ns, jitter_ns, loss, bursts, duplication, buffer, bottleneck } =
            self.conditions;
        self.recording.iter_mut().for_each(|all| all.extend(sent.iter().cloned()));
        let mut losses = BTreeMap::new();
        for (order, packet) in (0..).zip(sent).take(buffer.unwrap_or(usize::MAX)) {
            assert!(packet.1.len() <= self.max_datagram);
            let mut left_ns = self.now_ns;
            if let Some(Bottleneck { byte_ns, queue_ns }) = bottleneck {
                let busy_until_ns = self.busy_until_ns.entry(packet.0).or_default();
                if *busy_until_ns > self.now_ns + queue_ns {
                    continue;
                }
                left_ns = left_ns.max(*busy_until_ns) + byte_ns * packet.1.len() as u64;
                *busy_until_ns = left_ns;
            }
            for _ in 0..=u8::from(self.rng.random_bool(duplication)) {
                let at_ns = left_ns + delay_ns + order + self.rng.random_range(0..=jitter_ns);
                let lost = self.rng.random_bool(loss);
                if !if bursts { *losses.entry(packet.0).or_insert(lost) } else { lost } {
                    self.in_flight.insert((at_ns, self.rng.random()), packet.clone());
                }
            }
        }
    }
}

pub fn key(site: usize) -> Key {
    Key([site as u8 + 1; 32])
}

pub fn id(node: usize) -> NodeId {
    NodeId::Controller(node as u32)
}

pub fn first_byte(node: &mut NodeSide, cell: usize) -> u8 {
    let mut byte = [0];
    node.read(cell, &mut byte);
    byte[0]
}
