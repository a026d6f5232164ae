//! One real medium, driven as its process would drive it.

use deploy::share::{Job, Member, Share};
use net::{Directory, Endpoint, Host, Key};
use node::clock::{Clock, Schedule};
use node::medium::{Attached, Boot, Config, Ear, Medium};
use protocol::field::Shape;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

/// What Linux grants a socket by default.
const BUFFER_BYTES: usize = 416 << 10;

type Sent = Vec<(SocketAddr, Vec<u8>)>;

pub struct Station {
    pub host: usize,
    pub config: Config,
    /// None while its machine is off.
    medium: Option<Medium>,
    /// The least time between two refreshes, for a medium that is held up in between.
    pub gap_ns: u64,
    boots: u64,
    schedule: Schedule,
    ear: Ear,
    /// What has arrived while the medium slept.
    backlog: Vec<Vec<u8>>,
}

impl Station {
    /// For the member of `share` that is a medium. Ports are files in `memory`.
    pub fn new(share: &Share, member: &Member, memory: &Path, clock: Clock) -> Option<Self> {
        let Member { node, job: Job::Medium { port, peers } } = member else { return None };
        let attach = |member: &Member| {
            let (node, layout) = member.job.cells()?;
            Some(Attached {
                node,
                path: memory.join(&member.node.name),
                layout: layout.clone(),
                lamps: lamps(member, memory),
            })
        };
        let served = share.members.iter().filter(|it| it.node.segment == node.segment);
        let known = share.neighbours().into_iter().chain([share.host]);
        let hosts = known.map(|number| (number, host(number))).collect();
        let config = Config {
            run: share.run,
            key: KEY,
            clock,
            segment: node.segment,
            endpoint: Endpoint { host: share.host, port: *port },
            listen: host(share.host).authority(*port).parse().expect("it is an address"),
            directory: Directory::of(hosts),
            panel: memory.join(&node.name),
            ports: served.filter_map(attach).collect(),
            peers: peers.clone(),
            copies: share.copies_of(node.segment),
        };
        Some(Self {
            host: share.host as usize,
            ear: Ear::new(&config, BUFFER_BYTES),
            config,
            medium: None,
            gap_ns: 0,
            boots: 0,
            schedule: Schedule::new(clock, 0),
            backlog: Vec::new(),
        })
    }

    pub fn start(&mut self) -> Result<(), node::Error> {
        self.boots += 1;
        let boot =
            Boot { started_ns: self.boots << 32, nonce: self.config.clock.seed ^ self.boots };
        self.medium.insert(Medium::open(&self.config, boot)?).use_virtual_time();
        Ok(())
    }

    pub fn stop(&mut self) {
        self.medium = None;
        self.backlog.clear();
    }

    pub fn receive(&mut self, now_ns: u64, datagram: Vec<u8>) -> Sent {
        self.ear.note_arrival(datagram.len());
        self.backlog.push(datagram);
        let is_awake = self.gap_ns == 0 && self.ear.listens(now_ns);
        if is_awake { self.take_backlog(now_ns) } else { Sent::new() }
    }

    /// Also gives the time of the next refresh.
    pub fn refresh(&mut self, now_ns: u64) -> (Sent, u64) {
        let mut sent = self.take_backlog(now_ns);
        if let Some(medium) = &mut self.medium {
            let mut wire = |to, datagram: &[u8]| sent.push((to, datagram.to_vec()));
            medium.refresh(now_ns, &mut wire).expect("no host is replaced");
        }
        (sent, self.schedule.next_ns(now_ns + self.gap_ns))
    }

    fn take_backlog(&mut self, now_ns: u64) -> Sent {
        let mut sent = Sent::new();
        for datagram in self.backlog.drain(..) {
            let mut wire = |to, datagram: &[u8]| sent.push((to, datagram.to_vec()));
            self.medium.iter_mut().for_each(|it| it.receive(now_ns, &datagram, &mut wire));
        }
        sent
    }
}

/// A port for a controller's proofs. Its other field cells are simulated.
pub fn lamps(member: &Member, memory: &Path) -> Option<(PathBuf, Shape)> {
    let path = memory.join(format!("{}.field", member.node.name));
    matches!(member.job, Job::Controller { .. })
        .then_some((path, Shape { inputs: 0, streams: 0, links: 0 }))
}

/// Every simulated host has it.
const KEY: Key = Key([7; 32]);

fn host(number: u32) -> Host {
    static PUBLIC: std::sync::LazyLock<Key> = std::sync::LazyLock::new(|| KEY.public());
    let address = Ipv4Addr::from(Ipv4Addr::new(10, 0, 0, 1).to_bits() + number).to_string();
    Host { address, base_port: 7_400, key: *PUBLIC, ..Host::default() }
}

pub fn clock(conditions: &planner::Conditions, seed: u64) -> Clock {
    let period = Duration::from_secs_f64(conditions.medium_ms / 1e3);
    Clock { period, drift_ppm: conditions.drift_ppm, jitter: Duration::ZERO, seed }
}
