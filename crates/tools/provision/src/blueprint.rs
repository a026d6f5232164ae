//! A plan and a list of hosts to a manifest for clients and a share for each host.

use crate::ports::BLOCK;
use deploy::share::{Job, Member, Share};
use deploy::{Input, Manifest, ModelText, Node, Role, Service, Site, StandbyNode, Stream};
use flatten::Graph;
use net::Endpoint;
use node::medium::{Copies, NextHop, Peer};
use planner::routing::Table;
use planner::topology::{Adjacency, Topology};
use planner::{Hosts, Options, Placement, Plan};
use port::NodeId;
use protocol::wiring::{Standby, Wiring, wire};
use quorum::SEATS;
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

/// A model with its plan.
pub struct Planned {
    pub model: ModelText,
    pub graph: Graph,
    pub placement: Placement,
    pub options: Options,
    pub plan: Plan,
}

/// No name of a signal or a controller has a comma or a quote.
fn placement_file(graph: &Graph, placement: &Placement) -> String {
    let blocks =
        (0..).zip(&graph.blocks).filter_map(|(block, it)| Some((it.names.first()?, block)));
    let parts = graph.parts.iter().map(|(name, &block)| (name, block));
    let is_listed =
        |&(name, block): &(&String, u32)| graph.blocks[block as usize].names.first() == Some(name);
    let rows = blocks.chain(BTreeMap::from_iter(parts.filter(|it| !is_listed(it)))).map(
        |(name, block)| {
            format!(
                "{name},{}\n",
                placement.controllers[placement.of_block[block as usize] as usize]
            )
        },
    );
    "signal,controller\n".to_owned() + &String::from_iter(rows)
}

pub struct Blueprint {
    pub manifest: Manifest,
    /// In the order of their hosts' numbers.
    pub shares: Vec<Share>,
}

impl Blueprint {
    /// For the hosts that the plan was made for. It draws a new run's identity.
    pub fn new(planned: &Planned) -> Self {
        Self::numbered(planned, &|place| place)
    }

    /// The same, where `number` gives a host's from its place among those of the plan.
    pub(crate) fn numbered(planned: &Planned, number: &dyn Fn(u32) -> u32) -> Self {
        let stages = &planned.plan.stages;
        let table = Table::new(stages, &planned.options.conditions);
        let mut topology = Topology::clone(&stages.topology);
        topology.segments.iter_mut().for_each(|it| it.host = number(it.host));
        Self::draw(planned, &topology, &table, false)
    }

    /// The same for one machine, whatever the plan was made for.
    pub fn local(planned: &Planned, has_standbys: bool) -> Self {
        let programs = &planned.plan.programs;
        let mut hosts = Hosts::one(programs.len());
        if has_standbys {
            hosts.hosts[0].standby = planner::hosts::Standby::Elsewhere;
        }
        Self::draw(
            planned,
            &Topology::new(&Adjacency::of(programs), &hosts, &planned.options.conditions),
            &Table::default(),
            true,
        )
    }

    fn draw(planned: &Planned, topology: &Topology, table: &Table, local: bool) -> Self {
        let Planned { graph, placement, options, plan, .. } = planned;
        let ports = BTreeMap::from_iter(topology.segments.iter().map(|it| (it.host, 1)));
        let hosts = ports.len() as u32;

        let input_homes = graph
            .inputs
            .iter()
            .map(|input| placement.of_block[graph.signals[input.signal as usize].block as usize]);
        let standby_segment =
            |controller: u32| topology.standbys[topology.segment_of[controller as usize] as usize];
        let segments = |home: u32| {
            standby_segment(home).into_iter().chain([topology.segment_of[home as usize]])
        };
        let fed = Vec::from_iter(BTreeSet::from_iter(input_homes.clone().flat_map(segments)));
        // A controller with no input has no use for its feeder's number.
        let feeder = |segment: u32| fed.binary_search(&segment).unwrap_or(0) as u32;
        let feeder_of = Vec::from_iter(topology.segment_of.iter().copied().map(feeder));
        let standby = |controller: u32| {
            let seats = topology.seats[topology.zone_of(controller) as usize];
            let wait_ms =
                |from| seats.map(|to| table.wait_ms(from, to, options.conditions.medium_ms));
            let wait_ms = segments(controller).flat_map(wait_ms).fold(0.0, f64::max);
            let route_wait = Duration::from_secs_f64(wait_ms / 1e3);
            Some((controller, Standby { feeder: feeder(standby_segment(controller)?), route_wait }))
        };
        let standby_feeders = (0..plan.programs.len() as u32).filter_map(standby);
        let standby_feeders = BTreeMap::from_iter(standby_feeders);
        let zone_of: Vec<u32> =
            (0..plan.programs.len() as u32).map(|it| topology.zone_of(it)).collect();
        let Wiring { controllers, standbys, recorders, feeders } = wire(
            plan.programs.par_iter().cloned().collect(),
            &zone_of,
            &feeder_of,
            &standby_feeders,
        );

        let controller_job = |image: protocol::ControllerImage| {
            let outputs = image.program.streams.iter().map(|it| &graph.outputs[it.output as usize]);
            Job::Controller { outputs: outputs.map(|it| it.column.clone()).collect(), image }
        };
        let mut roll = Roll { topology, ports, members: Vec::new() };
        for (at, image) in controllers.into_iter().enumerate() {
            let name = placement.controllers[at].clone();
            roll.add(
                name,
                Role::Controller,
                topology.segment_of[at],
                Some(zone_of[at]),
                controller_job(image),
            );
        }
        let standbys = standbys.into_iter().map(|image| {
            let (controller, node) = (image.controller, roll.members.len() as u32);
            let name = placement.controllers[controller as usize].clone() + deploy::STANDBY_SUFFIX;
            let segment = standby_segment(controller).expect("it has a standby");
            let zone = Some(zone_of[controller as usize]);
            roll.add(name, Role::Standby, segment, zone, controller_job(image));
            StandbyNode { controller, node, feeder: standby_feeders[&controller].feeder }
        });
        let standbys = standbys.collect();
        let feeders = feeders.into_iter().zip(&fed).zip(0..).map(|((image, &segment), number)| {
            let service =
                Service { name: format!("feed-{segment}"), endpoint: roll.endpoint(segment) };
            let columns =
                image.inputs().map(|it| (it, graph.inputs[it as usize].column.clone())).collect();
            let job = Job::Feeder { image, number, port: service.endpoint.port, columns };
            roll.add(service.name.clone(), Role::Feeder, segment, None, job);
            service
        });
        let feeders = feeders.collect();
        let zones = roll.add_recorders(recorders);
        let mut copies = roll.add_media(table);

        let manifest = Manifest {
            run: rand::random(),
            local,
            inputs: (graph.inputs.iter().zip(input_homes))
                .map(|(input, controller)| Input {
                    column: input.column.clone(),
                    controller,
                    zone: zone_of[controller as usize],
                    feeder: feeder_of[controller as usize],
                })
                .collect(),
            streams: (graph.outputs.iter())
                .map(|output| {
                    let controller = placement.of_block[output.block as usize];
                    Stream {
                        column: output.column.clone(),
                        controller,
                        zone: zone_of[controller as usize],
                    }
                })
                .collect(),
            sites: (graph.sites.iter().cloned())
                .map(|flatten::Site { file, line, cause }| Site { file, line, cause })
                .collect(),
            nodes: roll.members.iter().map(|member| member.node.clone()).collect(),
            zones,
            feeders,
            hosts,
            blocks: graph.blocks.iter().filter(|block| !block.is_input).count() as u32,
            bound_hz: plan.bound_hz,
            standbys,
            placement: Some(placement_file(graph, placement)),
            gaps: Default::default(),
        };
        let run = manifest.run;
        let triggers_per_tick = options.conditions.triggers_per_tick;
        let share = |(&host, &ports)| Share {
            run,
            host,
            ports,
            triggers_per_tick,
            members: Vec::new(),
            informants: BTreeSet::new(),
            copies: copies
                .extract_if(.., |&it, _| topology.segments[it as usize].host == host)
                .collect(),
        };
        let mut shares: Vec<Share> = roll.ports.iter().map(share).collect();
        // A standby that started before its home would be elected.
        roll.members.sort_by_key(|member| member.node.role != Role::Standby);
        for member in roll.members.into_iter().rev() {
            let place = shares.partition_point(|it| it.host < member.node.host);
            shares[place].members.push(member);
        }
        shares.iter_mut().for_each(|share| share.informants = informants(share, &manifest));
        Self { manifest, shares }
    }
}

/// No audit spans zones that are not linked, so a recorder's host asks the same seat of each. A host with no
/// neighbour asks the first zone.
fn informants(share: &Share, manifest: &Manifest) -> BTreeSet<u32> {
    let mut hosts = BTreeSet::new();
    for member in &share.members {
        if let Job::Recorder { image, seat, zones, .. } = &member.job {
            let apart = zones.iter().filter(|(zone, _)| !image.wiring.linked.contains(zone));
            hosts.extend(apart.map(|(_, seats)| seats[usize::from(*seat)].host));
        }
    }
    if share.neighbours().is_empty() {
        hosts.extend(manifest.zones[0].iter().map(|seat| seat.endpoint.host));
    }
    hosts
}

/// The nodes while they are being given names and ports.
struct Roll<'a> {
    topology: &'a Topology,
    /// Each host's next free port. The first is its supervisor's.
    ports: BTreeMap<u32, u16>,
    members: Vec<Member>,
}

impl Roll<'_> {
    fn endpoint(&mut self, segment: u32) -> Endpoint {
        let host = self.topology.segments[segment as usize].host;
        let next = self.ports.get_mut(&host).expect("it has a segment");
        let port = *next + u16::from(next.is_multiple_of(BLOCK));
        *next = port + 1;
        Endpoint { host, port }
    }

    fn add(&mut self, name: String, role: Role, segment: u32, zone: Option<u32>, job: Job) {
        let host = self.topology.segments[segment as usize].host;
        self.members.push(Member { node: Node { name, role, host, segment, zone }, job });
    }

    fn add_recorders(&mut self, images: Vec<protocol::RecorderImage>) -> Vec<[Service; SEATS]> {
        let mut images = images.into_iter();
        let seats = &self.topology.seats;
        let all =
            Vec::from_iter(seats.iter().map(|zone| zone.map(|segment| self.endpoint(segment))));
        let zones = seats.iter().zip(&all).zip(0..).map(|((segments, peers), zone)| {
            std::array::from_fn(|seat| {
                let name = format!("rec-{zone}{}", ['a', 'b', 'c'][seat]);
                let image = images.next().expect("every zone has three recorders");
                let zones = (0..).zip(all.iter().copied()).collect();
                let job = Job::Recorder { image, zone, seat: seat as u8, zones };
                self.add(name.clone(), Role::Recorder, segments[seat], Some(zone), job);
                Service { name, endpoint: peers[seat] }
            })
        });
        zones.collect()
    }

    /// After all other nodes. Returns the copies of receipts, by segment and peer.
    fn add_media(&mut self, table: &Table) -> BTreeMap<u32, BTreeMap<u32, Copies>> {
        let segments = 0..self.topology.segments.len() as u32;
        let media: Vec<Endpoint> = segments.clone().map(|segment| self.endpoint(segment)).collect();
        let ports = self
            .members
            .iter()
            .filter_map(|member| Some((member.node.segment, member.job.cells()?)));
        let segment_of: HashMap<NodeId, u32> =
            ports.clone().map(|(segment, (node, _))| (node, segment)).collect();
        let mut partners = vec![BTreeMap::<u32, BTreeSet<NodeId>>::new(); media.len()];
        for (segment, (_, layout)) in ports {
            for node in layout.outgoing.iter().chain(&layout.incoming).filter_map(|cell| cell.peer)
            {
                if segment_of[&node] != segment {
                    partners[segment as usize].entry(segment_of[&node]).or_default().insert(node);
                }
            }
        }
        let mut prompt = BTreeMap::<[u32; 2], BTreeSet<_>>::new();
        let instances = |it| {
            [NodeId::Controller(it), NodeId::Standby(it)]
                .into_iter()
                .filter(|it| segment_of.contains_key(it))
        };
        for &(writer, reader) in &table.prompt {
            for ends in
                instances(writer).flat_map(|from| instances(reader).map(move |to| (from, to)))
            {
                prompt.entry([segment_of[&ends.0], segment_of[&ends.1]]).or_default().insert(ends);
            }
        }
        let mut copies = BTreeMap::<[u32; 2], Copies>::new();
        let copied = table.copied.iter().flat_map(|&(writer, segment)| {
            let readers = self.topology.standbys[segment as usize].into_iter().chain([segment]);
            readers.flat_map(move |to| instances(writer).map(move |it| (it, writer, to)))
        });
        for (instance, writer, to) in BTreeSet::from_iter(copied) {
            let from = segment_of[&instance];
            let seats = self.topology.seats[self.topology.zone_of(writer) as usize];
            for seat in seats.into_iter().filter(|&it| it != to && from != to) {
                copies.entry([seat, to]).or_default().outgoing.push(instance);
                copies.entry([to, seat]).or_default().incoming.push(instance);
            }
            copies.entry([from, to]).or_default().unannounced.push(instance);
        }
        for &[a, b] in table.hops.keys().chain(copies.keys()).filter(|[a, b]| a != b) {
            partners[a as usize].entry(b).or_default();
            partners[b as usize].entry(a).or_default();
        }
        for (segment, partners) in segments.zip(partners) {
            let peer = |(other, nodes): (u32, BTreeSet<NodeId>)| {
                let next_hop = table.hop(segment, other).map(|hop| NextHop {
                    period: Duration::from_secs_f64(hop.period_ms / 1e3),
                    is_relayed_to: hop.relays[usize::from(segment > other)],
                    repeats: hop.has_room,
                });
                let (endpoint, routes) = (media[other as usize], table.routes(segment, other));
                let prompt = Vec::from_iter(prompt.remove(&[segment, other]).unwrap_or_default());
                Peer {
                    segment: other,
                    endpoint,
                    nodes: Vec::from_iter(nodes),
                    next_hop,
                    routes,
                    prompt,
                }
            };
            let job = Job::Medium {
                port: media[segment as usize].port,
                peers: partners.into_iter().map(peer).collect(),
            };
            self.add(format!("med-{segment}"), Role::Medium, segment, None, job);
        }
        let mut by_segment = BTreeMap::<_, BTreeMap<_, _>>::new();
        for ([own, peer], copies) in copies {
            by_segment.entry(own).or_default().insert(peer, copies);
        }
        by_segment
    }
}
