//! Where a deployment's plan has put everything, and what it was planned with. A repair goes by that, and not by
//! the operator's files, which may have been edited or outdated since.

use crate::Planned;
use deploy::{Cluster, Error, PlanInfo};
use flatten::Graph;
use planner::topology::Topology;
use planner::{Hosts, Options, Placement};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeSet, HashMap};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Arrangement {
    pub options: Options,
    /// All else names a host by its place in here.
    pub hosts: Hosts,
    /// Each host's number in the deployment.
    pub numbers: Vec<u32>,
    pub topology: Topology,
    pub controllers: Vec<String>,
}

/// What a deployment's clients keep of its plan.
pub(crate) fn plan_info(planned: &Planned, numbers: Vec<u32>) -> PlanInfo {
    let stages = &planned.plan.stages;
    let arrangement = Arrangement {
        options: planned.options,
        hosts: Hosts { topology: None, ..Hosts::clone(&stages.hosts) },
        numbers,
        topology: Topology::clone(&stages.topology),
        controllers: planned.placement.controllers.clone(),
    };
    PlanInfo { arrangement: deploy::stored::encode(&arrangement), ..crate::plan_info::of(planned) }
}

impl Arrangement {
    pub fn of(cluster: &Cluster) -> Result<Self, Error> {
        // Before format 9, the options did not begin with a reserve.
        let reserve = (9, Options::default().reserve);
        deploy::stored::decode_with_first(&cluster.plan_info()?.arrangement, reserve).ok_or_else(
            || {
                Error::Refused(
                    "another version of lockstep made this plan, so make a `change` first".into(),
                )
            },
        )
    }

    /// The controllers that need drivers beside them: those with a sensor, or with a stream that has a safe value.
    pub fn wired(cluster: &Cluster) -> BTreeSet<u32> {
        let (manifest, field) = (&cluster.manifest, &cluster.settings.field);
        let is_sensor = |name| field.is_field(name) && !field.is_linked(name);
        let sensors = manifest.inputs.iter().filter(|it| is_sensor(&it.column.name));
        let lamps = manifest.streams.iter().filter(|it| field.safe_row(&it.column.name).is_some());
        sensors.map(|it| it.controller).chain(lamps.map(|it| it.controller)).collect()
    }

    /// The hosts for a plan that has everything where this has it. A placement file may number the controllers in
    /// another order, and cannot name a controller that has no block.
    pub(crate) fn hosts_for(&self, placement: &Placement) -> Hosts {
        let numbers = HashMap::<_, _>::from_iter(placement.controllers.iter().zip(0..));
        let mut topology = self.topology.clone();
        topology.segment_of = vec![0; numbers.len()];
        for (segment, at) in topology.segments.iter_mut().zip(0..) {
            let number = |&old: &u32| numbers.get(&self.controllers[old as usize]).copied();
            segment.controllers = segment.controllers.iter().filter_map(number).collect();
            segment.controllers.iter().for_each(|&it: &u32| topology.segment_of[it as usize] = at);
        }
        let homes = topology.segment_of.iter().map(|&it| topology.segments[it as usize].host);
        Hosts { of_controller: homes.collect(), topology: Some(topology), ..self.hosts.clone() }
    }

    /// Plans a model with everything where this has it.
    pub fn plan(
        &self,
        (model, graph): (deploy::ModelText, Graph),
        placement: Placement,
    ) -> Result<Planned, planner::PlanError> {
        let plan =
            planner::plan_for(&graph, &placement, self.hosts_for(&placement), &self.options)?;
        Ok(Planned { model, graph, placement, options: self.options, plan })
    }
}
