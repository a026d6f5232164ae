//! What links ask of their hosts' networks.

use crate::exit::refuse;
use anyhow::Result;
use deploy::{FieldSettings, links::Link};
use flatten::Graph;
use planner::Plan;
use protocol::field::{DATES_BYTES, REQUEST_BYTES_PER_SECOND, most_bytes_of_values};
use std::collections::{BTreeSet, HashMap};
use trace::Kind;

/// The headers, keys and seals of datagrams, beside their payload.
const OVERHEAD: f64 = 1.2;
const TICK_HZ: f64 = 1e3 / trace::TICK_MS;

/// Refuses links that a host's declared network cannot carry beside the media. They would fall with no fault.
pub fn check(field: &FieldSettings, graph: &Graph, plan: &Plan) -> Result<()> {
    let (stages, topology) = (&plan.stages, &plan.stages.topology);
    let mut ends = HashMap::new();
    for id in stages.ids() {
        let outputs = stages.streams(id).iter().map(|&it| &graph.outputs[it as usize].column);
        let input = stages.body(id).sensor.map(|it| &graph.inputs[it as usize].column);
        let controller = stages.stage(id).controller as usize;
        ends.extend(outputs.chain(input).map(|it| (&it.name, (&it.kind, controller))));
    }
    let hosts_of = |controller: usize| {
        let segment = topology.segment_of.get(controller).copied();
        let standby = segment.and_then(|it| *topology.standbys.get(it as usize)?);
        let standby = standby.map(|it| topology.segments[it as usize].host);
        Vec::from_iter([stages.hosts.of_controller[controller]].into_iter().chain(standby))
    };
    // Bytes a second, sent and received.
    let (mut loads, mut dated) = (vec![[0.0; 2]; stages.hosts.hosts.len()], BTreeSet::new());
    for link @ Link { output, input, .. } in field.links.by_input.values() {
        let own =
            [output, input].map(|it| ends.get(&it.signal).filter(|_| it.area == field.links.area));
        let Some(&(kind, controller)) = own[0].or(own[1]) else { continue };
        // An end in another area is taken to have a standby if this end has one.
        let elsewhere = vec![u32::MAX; hosts_of(controller).len()];
        let [senders, askers] = own.map(|it| it.map_or(elsewhere.clone(), |it| hosts_of(it.1)));
        let is_first = dated.insert((&link.output.controller, &link.input.controller));
        let is_number = matches!(kind, Kind::Int { .. } | Kind::Real);
        let values = (most_bytes_of_values(is_number) + usize::from(is_first) * DATES_BYTES) as f64;
        let (values, requests) = (values * TICK_HZ, REQUEST_BYTES_PER_SECOND as f64);
        let mut add = |host: u32, [sent, received]: [f64; 2]| {
            if let Some(load) = loads.get_mut(host as usize) {
                *load = [load[0] + sent, load[1] + received];
            }
        };
        // Either sender may lead.
        let others = |all: &[u32], host| all.iter().filter(|&&it| it != host).count() as f64;
        senders
            .iter()
            .for_each(|&it| add(it, [values, requests].map(|bytes| bytes * others(&askers, it))));
        for &asker in &askers {
            let count = others(&senders, asker);
            add(asker, [requests * count, values * count.min(1.0)]);
        }
    }
    for ((host, load), at) in stages.hosts.hosts.iter().zip(loads).zip(0..) {
        let media = stages
            .routing
            .traffic
            .get(at)
            .map_or([0.0; 2], |it| [it.bytes_sent, it.bytes_received]);
        let need = [0, 1].map(|way| [load[way] * OVERHEAD, media[way]].map(|bytes| bytes * 8e-6));
        if let Some([links, media]) =
            need.into_iter().find(|it| it[0] > 0.0 && it[0] + it[1] > host.mbit_s)
        {
            refuse!(
                "host `{}` has {} Mbit/s, but its links need {links:.1} beside {media:.1} for the rest, so they would fall with no \
                 fault. Link fewer signals there, or give it a faster network",
                host.name,
                host.mbit_s
            );
        }
    }
    Ok(())
}
