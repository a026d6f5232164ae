//! A host's share, turned into the configuration of each of its nodes.

use super::HostBundle;
use crate::plan::field;
use crate::share::{Job, Member, Share};
use crate::{InputMode, Node};
use crate::{names, stored};
use net::Endpoint;
use node::clock::Clock;
use node::{controller, feeder, medium};
use port::NodeId;
use quorum::Tuning;
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;
use trace::{Column, TICK_MS};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A feeder's period while it serves `set`, whose caller waits for it. Otherwise it is one tick.
const SET_PERIOD_MS: f64 = 5.0;

/// What `lockstep node` loads. It begins at tick 0, until an [`Opening`] says otherwise.
#[allow(clippy::large_enum_variant, reason = "each is built once and written to a file")]
pub enum Config {
    Controller(controller::Config),
    Medium(medium::Config),
    Feeder(feeder::Config),
    Recorder(recorder::Config),
}

impl Config {
    /// The contents of the node's file, with a checksum: a changed image would compute wrong values.
    pub fn bytes(&self) -> Vec<u8> {
        match self {
            Self::Controller(config) => stored::encode(config),
            Self::Medium(config) => stored::encode(config),
            Self::Feeder(config) => stored::encode(config),
            Self::Recorder(config) => stored::encode(config),
        }
    }
}

impl HostBundle {
    /// Every node in starting order, with its port's name unless it is a medium. Ports and panels
    /// are files in `memory`.
    pub fn nodes(
        &self,
        memory: &Path,
    ) -> impl IndexedParallelIterator<Item = (&Node, Option<NodeId>, Config)> {
        let inputs = self.input_columns();
        self.share.members.par_iter().map(move |member| {
            (
                &member.node,
                member.job.cells().map(|(id, _)| id),
                self.config(member, memory, &inputs),
            )
        })
    }

    /// Their ports are in no directory.
    pub fn recorders(&self) -> impl Iterator<Item = (&Node, recorder::Config)> {
        let members = self.share.members.iter().filter(|it| matches!(it.job, Job::Recorder { .. }));
        members.filter_map(|member| match self.config(member, Path::new(""), &BTreeMap::new()) {
            Config::Recorder(config) => Some((&member.node, self.opening.begin_recorder(config))),
            _ => None,
        })
    }

    fn config(
        &self,
        Member { node, job }: &Member,
        memory: &Path,
        inputs: &BTreeMap<u32, &Column>,
    ) -> Config {
        let Self { share: Share { run, .. }, settings, .. } = self;
        let (run, network) = (*run, || self.network.clone());
        let port_of = |node: &Node| memory.join(format!("{}.port", node.name));
        let clock = |period_ms: f64, jitter_ms: f64| Clock {
            period: Duration::from_secs_f64(period_ms / 1e3),
            drift_ppm: settings.drift_ppm,
            jitter: Duration::from_secs_f64(jitter_ms / 1e3),
            seed: xxh3_64_with_seed(node.name.as_bytes(), settings.seed),
        };
        let trigger = clock(TICK_MS / f64::from(self.share.triggers_per_tick), settings.jitter_ms);
        let refresh = clock(settings.medium_ms, 0.0);
        match job {
            Job::Controller { image, outputs, .. } => Config::Controller(controller::Config {
                job: controller::Job {
                    image: image.clone(),
                    field: self.field_image(&image.program, inputs, outputs),
                    run,
                    tick_limit: settings.tick_limit,
                    committed: self.witness.committed(image.controller),
                },
                port: port_of(node),
                field_port: field::port_path(memory, &node.name),
                clock: trigger,
            }),
            Job::Recorder { image, zone, seat, zones } => Config::Recorder(recorder::Config {
                image: image.clone(),
                run,
                port: port_of(node),
                data_dir: self.disk_of(&node.name),
                may_be_copy: !self.is_local(),
                is_sole: self.is_sole(),
                trail: self.is_local().then(|| self.data.join(names::WITNESS).join(&node.name)),
                shelves: self.shelves(),
                clock: Clock { period: recorder::STEP, ..clock(0.0, 0.0) },
                tuning: Tuning::for_clocks(trigger.period, trigger.jitter, refresh.period),
                network: network(),
                listen: self.socket(zones[zone][usize::from(*seat)].port),
                zones: zones.clone(),
                segments: self.share.segments_beside(image),
                origins: Default::default(),
                inherited: Vec::new(),
                floor: 0,
                pruned: self.inherited_prune(),
                earlier_plans: Vec::new(),
                committed: image
                    .logs
                    .iter()
                    .map(|it| self.witness.committed(it.controller))
                    .collect(),
            }),
            Job::Feeder { image, port, columns, .. } => Config::Feeder(feeder::Config {
                image: image.clone(),
                run,
                port: port_of(node),
                clock: clock(
                    if settings.inputs == InputMode::Manual { SET_PERIOD_MS } else { TICK_MS },
                    0.0,
                ),
                columns: columns.iter().cloned().collect(),
                source: match settings.inputs {
                    InputMode::File { checksum, .. } => {
                        feeder::Source::Spool(names::spool(&self.dir, checksum))
                    }
                    InputMode::Random => feeder::Source::Random,
                    InputMode::Manual => feeder::Source::Set {
                        network: network().into(),
                        listen: self.socket(*port),
                    },
                },
            }),
            Job::Medium { port, peers } => {
                let served = self.share.members.iter().filter(|it| it.node.segment == node.segment);
                let attach = |member: &Member| {
                    let (id, layout) = member.job.cells()?;
                    let lamps = match &member.job {
                        Job::Controller { image, outputs, .. } => Some((
                            field::port_path(memory, &member.node.name),
                            self.field_image(&image.program, inputs, outputs).shape(),
                        )),
                        _ => None,
                    };
                    Some(medium::Attached {
                        node: id,
                        path: port_of(&member.node),
                        layout: layout.clone(),
                        lamps,
                    })
                };
                Config::Medium(medium::Config {
                    run,
                    key: self.network.credentials.member.as_ref().expect("`new` has checked").key,
                    clock: refresh,
                    segment: node.segment,
                    endpoint: Endpoint { host: self.share.host, port: *port },
                    listen: self.socket(*port),
                    directory: self.network.directory.clone(),
                    panel: port_of(node),
                    ports: served.filter_map(attach).collect(),
                    peers: peers.clone(),
                    copies: self.share.copies_of(node.segment),
                })
            }
        }
    }
}
