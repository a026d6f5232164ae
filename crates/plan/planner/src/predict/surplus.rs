//! How far each controller's sensors fall back, as they do at run time, once a run has shown how early their rows come.

use crate::stages::{StageGraph, StageId};

/// What the rule needs to know of a stage graph. It is empty for one machine, where ages follow the reaction.
#[derive(Default)]
pub struct Surplus {
    stages: Vec<Consumer>,
    controllers: usize,
}

#[derive(Clone, Copy)]
struct Consumer {
    controller: u32,
    is_sensor: bool,
    is_shadow: bool,
    /// Whether another controller waits for what it makes.
    is_awaited: bool,
    /// Whether it only repeats rows, or reads only its own controller's sensors.
    is_passage: bool,
}

/// The whole ticks for which rows usually wait between two stages.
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
        let consumer = |(id, is_awaited)| {
            let stage = stages.stage(id);
            Consumer {
                controller: stage.controller,
                is_sensor: stages.is_sensor(id),
                is_shadow: stages.is_shadow(id),
                is_awaited,
                is_passage: stage.is_repeater || stages.follows_own_sensors(id),
            }
        };
        let consumers = stages.ids().zip(stages.feeds_a_hop()).map(consumer);
        Self { stages: consumers.collect(), controllers: stages.controllers as usize }
    }

    pub fn applies(&self) -> bool {
        !self.stages.is_empty()
    }

    /// The ticks that each stage skips. A passage's own queues must come before those that lead to it.
    pub fn skips(&self, queues: impl Iterator<Item = Queue>) -> Vec<f64> {
        let mut spare = vec![f64::INFINITY; self.stages.len()];
        let mut of_controllers = vec![(f64::INFINITY, false); self.controllers];
        for Queue { from, to, rows } in queues {
            let (source, reader) = (self.stages[from as usize], self.stages[to as usize]);
            let rows = rows + if reader.is_passage { spare[to as usize] } else { 0.0 };
            if reader.is_awaited && rows.is_finite() {
                spare[from as usize] = rows.min(spare[from as usize]);
                if source.is_sensor {
                    let (least, is_far) = &mut of_controllers[source.controller as usize];
                    *least = rows.min(*least);
                    *is_far |= source.controller != reader.controller
                        || reader.is_shadow
                        || reader.is_passage;
                }
            }
        }
        let skips = |(stage, own): (&Consumer, f64)| match of_controllers[stage.controller as usize]
        {
            (rows, true) if stage.is_sensor && own.is_finite() => rows,
            _ => 0.0,
        };
        self.stages.iter().zip(spare).map(skips).collect()
    }
}
