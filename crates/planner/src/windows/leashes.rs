//! Keeps an output close behind the sensors on its own controller.
//!
//! Under back-pressure every window on a path is full, so each stage between a sensor and an
//! output would add rows of lead, and with them reaction time. A leash is one more read, straight
//! from the sensor, whose window bounds the whole path.

use crate::stages::{Channel, Role, StageGraph, StageId};

/// A stage behind more sensors than this gets no leashes, as each costs time at every trigger.
const MAX_LEASHES: usize = 32;

/// Whether each stage saves a stream and has no same-tick path from another controller.
pub fn prompt_stages(stages: &StageGraph) -> Vec<bool> {
    let mut is_local = vec![false; stages.stages.len()];
    for to in stages.same_tick_order() {
        is_local[to as usize] =
            undelayed(stages, to).all(|from| is_local[from as usize] && !stages.is_hop(from, to));
    }
    stages.ids().map(|id| is_local[id as usize] && !stages.streams(id).is_empty()).collect()
}

pub fn add(stages: &mut StageGraph, prompt: &[bool]) {
    // The sensors with a same-tick path to each stage, or one more than the most.
    let mut sensors: Vec<Vec<StageId>> = vec![Vec::new(); stages.stages.len()];
    for to in stages.same_tick_order() {
        let mut found = Vec::from_iter(stages.is_sensor(to).then_some(to));
        found.extend(undelayed(stages, to).flat_map(|from| &sensors[from as usize]));
        found.sort_unstable();
        found.dedup();
        found.truncate(MAX_LEASHES + 1);
        if prompt[to as usize] && found.len() <= MAX_LEASHES {
            let inputs = &mut stages.stages[to as usize].inputs;
            for &sensor in &found {
                if sensor != to && inputs.iter().all(|channel| channel.from != sensor) {
                    inputs.push(Channel::new(sensor, Role::Leash, 0));
                }
            }
        }
        sensors[to as usize] = found;
    }
}

fn undelayed(stages: &StageGraph, to: StageId) -> impl Iterator<Item = StageId> {
    stages.stage(to).inputs.iter().filter(|channel| channel.delay == 0).map(|channel| channel.from)
}
