//! How far each controller's sensors fall back, as they do at run time, once a run has shown how early their rows come.

use crate::stages::{StageGraph, StageId};
use rustc_hash::FxHashMap;

/// What the rule needs to know of a stage graph. It is empty for one machine, where ages follow the reaction.
#[derive(Default)]
pub struct Surplus {
    stages: Vec<Consumer>,
    scans: usize,
}

#[derive(Clone, Copy)]
struct Consumer {
    controller: u32,
    /// Numbers its controller's part of its region, whose sensors a driver latches together.
    scan: usize,
    is_sensor: bool,
    is_shadow: bool,
    /// Whether another controller waits for what it makes.
    is_awaited: bool,
    /// Whether it only repeats rows, or reads only its own controller's sensors.
    is_passage: bool,
}

/// The whole ticks for which rows have always waited between two stages.
pub struct Queue {
    pub from: StageId,
    pub to: StageId,
    pub rows: f64,
}

impl Surplus {
    pub fn new(stages: &StageGraph) -> Self {
        if stages.hosts.hosts.len() == 1 {
            return Self::default();
        }
        let (regions, mut scans) = (stages.regions().of_stage, FxHashMap::default());
        let consumer = |(id, is_awaited)| {
            let (stage, unused) = (stages.stage(id), scans.len());
            Consumer {
                controller: stage.controller,
                scan: *scans.entry((stage.controller, regions[id as usize])).or_insert(unused),
                is_sensor: stages.is_sensor(id) && stage.follows.is_empty(),
                is_shadow: stages.is_shadow(id),
                is_awaited,
                is_passage: stage.is_repeater || stages.follows_own_sensors(id),
            }
        };
        let consumers = stages.ids().zip(stages.feeds_a_hop()).map(consumer);
        Self { stages: consumers.collect(), scans: scans.len() }
    }

    pub fn applies(&self) -> bool {
        !self.stages.is_empty()
    }

    /// Takes the trigger of each stage's last tick. For each sensor that falls back, it gives the one at which that tick
    /// would have been just in time. A passage's own queues must come before those that lead to it.
    pub fn timely(
        &self,
        queues: impl Iterator<Item = Queue>,
        triggers: &[f64],
        per_tick: f64,
    ) -> Vec<Option<f64>> {
        let mut spare = vec![f64::INFINITY; self.stages.len()];
        let mut scans = vec![(f64::INFINITY, 0.0f64, false); self.scans];
        for Queue { from, to, rows } in queues {
            let (source, reader) = (self.stages[from as usize], self.stages[to as usize]);
            let rows = rows + if reader.is_passage { spare[to as usize] } else { 0.0 };
            if reader.is_awaited && rows.is_finite() {
                spare[from as usize] = rows.min(spare[from as usize]);
                if source.is_sensor {
                    let (needed, latest, is_far) = &mut scans[source.scan];
                    *needed = needed.min(triggers[from as usize] + per_tick * rows);
                    *latest = latest.max(triggers[from as usize]);
                    *is_far |= source.controller != reader.controller
                        || reader.is_shadow
                        || reader.is_passage;
                }
            }
        }
        let timely = |(stage, own): (&Consumer, f64)| {
            let (needed, latest, is_far) = scans[stage.scan];
            (is_far && stage.is_sensor && own.is_finite()).then_some(needed.max(latest))
        };
        self.stages.iter().zip(spare).map(timely).collect()
    }
}
