//! One host's part of a cluster. It names only the hosts that this one exchanges cells with, and
//! for a recorder, those of all recorders.

use crate::Error;
use crate::{Node, names, stored};
use net::Endpoint;
use node::medium::{Copies, Peer};
use port::{Layout, NodeId};
use protocol::{ControllerImage, FeederImage, RecorderImage};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use trace::Column;

#[derive(Clone, Serialize, Deserialize)]
pub struct Share {
    pub run: u64,
    pub host: u32,
    /// How many ports the host uses, from its base port on.
    pub ports: u16,
    pub triggers_per_tick: u32,
    /// In starting order: the nodes that all others wait for come first.
    pub members: Vec<Member>,
    /// The hosts that it greets besides its neighbours, in case it has missed a change.
    pub informants: BTreeSet<u32>,
    /// By one of its segments, and then by a peer's.
    pub copies: BTreeMap<u32, BTreeMap<u32, Copies>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Member {
    pub node: Node,
    pub job: Job,
}

/// `port` counts from the host's base port.
#[derive(Clone, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "most members are controllers")]
pub enum Job {
    Recorder {
        image: RecorderImage,
        zone: u32,
        seat: u8,
        /// The recorders of every zone.
        zones: BTreeMap<u32, [Endpoint; 3]>,
    },
    Medium {
        port: u16,
        peers: Vec<Peer>,
    },
    Feeder {
        image: FeederImage,
        number: u32,
        port: u16,
        columns: Vec<(u32, Column)>,
    },
    /// `outputs` has a column for each stream of the program.
    Controller {
        image: ControllerImage,
        outputs: Vec<Column>,
    },
}

impl Job {
    /// The node's port, unless it is a medium.
    pub fn cells(&self) -> Option<(NodeId, &Layout)> {
        match *self {
            Self::Recorder { ref image, zone, seat, .. } => {
                Some((NodeId::Recorder { zone, seat }, &image.layout))
            }
            Self::Medium { .. } => None,
            Self::Feeder { ref image, number, .. } => Some((NodeId::Feeder(number), &image.layout)),
            Self::Controller { ref image, .. } => Some((image.node(), &image.layout)),
        }
    }
}

impl Share {
    /// With no node.
    pub fn idle(run: u64, host: u32) -> Self {
        let (members, informants, copies) = Default::default();
        Self { run, host, ports: 1, triggers_per_tick: 1, members, informants, copies }
    }

    pub fn write(&self, dir: &Path) -> Result<(), Error> {
        stored::write(&dir.join(names::SHARE), self)
    }

    pub(crate) fn read(dir: &Path) -> Result<Self, Error> {
        stored::read(&dir.join(names::SHARE)).map(Self::with_report_cells).map_err(|error| {
            match error {
                Error::Format { found, newest, .. } if found < newest => {
                    crate::released::refusal(dir)
                }
                other => other,
            }
        })
    }

    /// Joins each home to its standby, in a run of an earlier release on one machine. No host of a deployment
    /// knows enough for that.
    fn with_report_cells(mut self) -> Self {
        let (mut instances, mut media, mut cells) =
            (BTreeMap::<u32, Vec<usize>>::new(), BTreeMap::new(), 0);
        for (at, Member { node, job }) in self.members.iter().enumerate() {
            match job {
                Job::Controller { image, .. } if image.lacks_report_cells() => {
                    instances.entry(image.controller).or_default().push(at)
                }
                &Job::Medium { port, .. } => {
                    _ = media.insert(node.segment, (at, Endpoint { host: self.host, port }))
                }
                _ => {}
            }
            cells = job
                .cells()
                .iter()
                .flat_map(|it| &it.1.outgoing)
                .fold(cells, |most, it| most.max(it.id + 1));
        }
        let is_alone = self.neighbours().is_empty();
        for pair in instances.into_values().filter(|_| is_alone).filter_map(|it| it.try_into().ok())
        {
            let [a, b] = self.members.get_disjoint_mut(pair).expect("they are two members");
            let (Job::Controller { image: one, .. }, Job::Controller { image: other, .. }) =
                (&mut a.job, &mut b.job)
            else {
                continue;
            };
            let (ends, before) =
                ([(a.node.segment, one.node()), (b.node.segment, other.node())], cells);
            protocol::wiring::add_report_cells([one, other], &mut cells);
            for [(own, _), (segment, node)] in [ends, [ends[1], ends[0]]] {
                if let Job::Medium { peers, .. } = &mut self.members[media[&own].0].job
                    && own != segment
                    && cells > before
                {
                    match peers.iter_mut().find(|it| it.segment == segment) {
                        Some(peer) if peer.nodes.contains(&node) => {}
                        Some(peer) => peer.nodes.push(node),
                        None => peers.push(Peer::direct(segment, media[&segment].1, vec![node])),
                    }
                    peers.sort_by_key(|it| it.segment);
                }
            }
        }
        self
    }

    pub fn copies_of(&self, segment: u32) -> BTreeMap<u32, Copies> {
        self.copies.get(&segment).cloned().unwrap_or_default()
    }

    /// Those of all its media.
    pub fn peers(&self) -> impl Iterator<Item = &Peer> {
        self.members.iter().flat_map(|member| match &member.job {
            Job::Medium { peers, .. } => peers.as_slice(),
            _ => &[],
        })
    }

    /// The hosts that it shares cells with. It is a neighbour of each of them too.
    pub fn neighbours(&self) -> BTreeSet<u32> {
        self.peers().map(|peer| peer.endpoint.host).filter(|&host| host != self.host).collect()
    }

    /// The segment of each node that shares a cell with this recorder.
    pub(crate) fn segments_beside(&self, recorder: &RecorderImage) -> BTreeMap<NodeId, u32> {
        let wanted = BTreeSet::from_iter(recorder.layout.incoming.iter().filter_map(|it| it.peer));
        let mut segments = BTreeMap::new();
        for Member { node, job } in &self.members {
            segments.extend(job.cells().map(|(id, _)| (id, node.segment)));
            for peer in if let Job::Medium { peers, .. } = job { peers.as_slice() } else { &[] } {
                segments.extend(peer.nodes.iter().map(|&id| (id, peer.segment)));
            }
        }
        segments.retain(|id, _| wanted.contains(id));
        segments
    }

    /// Itself, and all that it may talk to.
    pub fn acquaintances(&self) -> BTreeSet<u32> {
        let mut hosts = &self.neighbours() | &self.informants;
        for member in &self.members {
            if let Job::Recorder { zones, .. } = &member.job {
                hosts.extend(zones.values().flatten().map(|it| it.host))
            }
        }
        hosts.insert(self.host);
        hosts
    }

    /// The host of each recorder of its zone. A host with nothing to run has those of the first zone.
    pub fn keepers(&self) -> Vec<u32> {
        let mut known = BTreeMap::<u32, BTreeMap<u8, u32>>::new();
        for member in &self.members {
            match &member.job {
                Job::Recorder { zone, zones, .. } => return zones[zone].map(|it| it.host).into(),
                Job::Medium { peers, .. } => {
                    for peer in peers {
                        for node in &peer.nodes {
                            if let NodeId::Recorder { zone, seat } = *node {
                                known.entry(zone).or_default().insert(seat, peer.endpoint.host);
                            }
                        }
                    }
                }
                _ => {}
            }
        }
        match known.pop_first() {
            Some((_, seats)) => seats.into_values().collect(),
            None => self.informants.iter().copied().collect(),
        }
    }

    /// Its seat in the first zone, whose recorders keep the plan and the model's checkpoints.
    pub fn first_zone_seat(&self) -> Option<u8> {
        let seats = self.members.iter().filter_map(|member| match member.job {
            Job::Recorder { zone: 0, seat, .. } => Some(seat),
            _ => None,
        });
        seats.min()
    }

    pub fn has_recorders(&self) -> bool {
        self.members.iter().any(|member| matches!(member.job, Job::Recorder { .. }))
    }

    /// The inputs that this host's feeders serve, with their positions in the model.
    pub fn inputs(&self) -> impl Iterator<Item = &(u32, Column)> {
        let mut seen = BTreeSet::new();
        let inputs = self.members.iter().flat_map(|member| match &member.job {
            Job::Feeder { columns, .. } => columns.as_slice(),
            _ => &[],
        });
        inputs.filter(move |(input, _)| seen.insert(*input))
    }
}
