//! Which copies each reader takes. A copy that no home comes to read, directly or not, is not made.

use super::layout::Copies;
use crate::stages::{Channel, Role, Stage, StageGraph, StageId};
use rustc_hash::{FxHashMap, FxHashSet};

/// A reader takes the copy on its own controller if there is one. Else, if no cycle waits for it, it
/// takes the one beside its own core, which saves a link, or for a hub's rows a repeater there. Else
/// it takes some of the replicas.
///
/// All readers on one controller take the same copies of a stage, since they share one mirror of it.
pub fn stages(copies: &Copies) -> StageGraph {
    let mut detours = FxHashSet::default();
    loop {
        let stages = wire(copies, &mut detours);
        let passes_a_copy = |(channel, to): (&Channel, StageId)| {
            let (from, controller) = (stages.stage(channel.from), stages.stage(to).controller);
            channel.role == Role::Data
                && from.controller != controller
                && detours.contains(&(controller, from.home))
        };
        if !stages.channels().any(passes_a_copy) {
            return stages;
        }
    }
}

/// `detours` gains each controller that gets its own copy of a [detour](is_detour), with that stage.
fn wire(copies: &Copies, detours: &mut FxHashSet<(u32, StageId)>) -> StageGraph {
    let (homes, fields) = (copies.layout.homes, fields(copies));
    let (mut stages, patrons) = (homes.clone(), copies.patrons());
    let mut shadows: FxHashMap<(u32, StageId), StageId> = FxHashMap::default();
    let mut reader = 0;
    while (reader as usize) < stages.stages.len() {
        let &Stage { controller, home, is_repeater, .. } = stages.stage(reader);
        let (values, bytes) = homes.body(home).copy.shown;
        let sources = match home == reader {
            true => &homes.stage(home).inputs[..],
            false if is_repeater => {
                &[Channel { values, bytes, ..Channel::new(home, Role::Data, 0) }]
            }
            false => &homes.body(home).copy.inputs,
        };
        let mut inputs = Vec::new();
        for channel in sources {
            let (body, is_hub) = (channel.from, copies.is_shared_hub[channel.from as usize]);
            let patron = patrons[controller as usize];
            let near = [controller].into_iter().chain(patron).find(|&it| copies.holds(it, body));
            if near.is_none() && home != reader && is_detour(copies, body, home) {
                detours.insert((controller, body));
            }
            let near = near.or(detours.contains(&(controller, body)).then_some(controller));
            let repeater =
                patron.filter(|&it| is_hub && near.is_none() && patrons[it as usize].is_none());
            let replicas = copies.replicas(body).count();
            let field = match fields[controller as usize] {
                _ if near.or(repeater).is_some() => 0,
                2.. if is_hub => replicas,
                field => replicas.min(field),
            };
            let remote =
                copies.replicas(body).cycle().skip(controller as usize % replicas).take(field);
            for holder in remote.chain(near).chain(repeater) {
                let from = match holder == copies.layout.home_of(body) {
                    true => body,
                    false => *shadows
                        .entry((holder, body))
                        .or_insert_with(|| stages.add_shadow(body, holder)),
                };
                stages.stages[from as usize].is_repeater = repeater.is_some();
                if is_hub && field > 1 {
                    stages.stages[from as usize].racers = replicas as u32;
                }
                inputs.push(Channel { from, ..*channel });
            }
        }
        inputs
            .extend((home != reader && !is_repeater).then(|| Channel::new(home, Role::Tether, 1)));
        stages.stages[reader as usize].inputs = inputs;
        reader += 1;
    }
    stages
}

/// Whether a stage only takes sensors of other hosts to `reader`, which is beside it and on a cycle. The
/// shadows of that reader get their own copies, or else those sensors would need two hops to reach them. A hub
/// has too many sensors for that.
fn is_detour(copies: &Copies, stage: StageId, reader: StageId) -> bool {
    let (layout, homes) = (copies.layout, copies.layout.homes);
    let sources = || homes.body(stage).copy.inputs.iter().map(|it| it.from);
    !homes.is_hop(stage, reader)
        && layout.ranks[layout.home_of(reader) as usize] == 0
        && layout.cyclic_inputs(reader).next().is_some()
        && sources().all(|it| homes.is_sensor(it))
        && sources().any(|it| !homes.hosts.are_together(layout.home_of(it), layout.home_of(stage)))
}

/// How many replicas of a stage each controller listens to. One that no cycle waits for takes one.
/// The more stages a replica reads, the less likely it is that all are early, and the more it
/// takes.
fn fields(copies: &Copies) -> Vec<usize> {
    let layout = copies.layout;
    let mut fields = vec![1; layout.homes.controllers as usize];
    for &stage in layout.sccs.iter().flatten() {
        let wanted = layout.cyclic_inputs(stage).count().ilog2().max(2) as usize;
        for host in copies.replicas(stage) {
            fields[host as usize] = wanted.max(fields[host as usize]);
        }
    }
    fields
}
