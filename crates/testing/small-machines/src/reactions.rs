//! How soon the lamps of a site would have shown a change at a sensor.

use crate::{Field, Site};
use rustc_hash::FxHashMap;
use sim::MILLISECOND;
use std::ops::Range;

/// The times from a sensor's change to a lamp that reads it in the same tick, for a change in each millisecond.
pub struct Reactions(Vec<u64>);

impl Reactions {
    /// A lamp is timed from its own controller's sensors if it reads any, and from the one that was latched first.
    pub fn new(site: &Site, field: &Field, span: &Range<u64>) -> Self {
        let (inputs, readings) = (&site.cluster.saved().inputs, sim::readings(&site.planned.graph));
        let (mut of_input, mut of_output) = (FxHashMap::default(), FxHashMap::default());
        let stages = &site.planned.plan.stages;
        for (body, home) in stages.bodies.iter().zip(&stages.stages) {
            of_input.extend(body.sensor.map(|it| (it as usize, home.controller)));
            of_output.extend(body.streams.iter().map(|&it| (it, home.controller)));
        }
        let mut counts = Vec::new();
        for lamp in &field.lamps {
            let sensors = readings[lamp.output as usize].iter().filter(|it| it.1 == 0);
            let is_own = |it: &&(usize, _)| of_input[&it.0] == of_output[&lamp.output];
            let has_own = sensors.clone().any(|it| is_own(&it));
            let sensors = Vec::from_iter(sensors.filter(|it| is_own(it) == has_own));
            let latched_ns = |tick: u64| {
                sensors.iter().filter_map(|it| inputs[it.0].latched_ns.get(tick as usize)).min()
            };
            for value in lamp.values.iter().filter(|it| span.contains(&it.at_ns) && it.tick > 0) {
                let since_ms =
                    |tick| Some(((value.at_ns - latched_ns(tick)?) / MILLISECOND) as usize);
                if let Some((least, most)) = since_ms(value.tick).zip(since_ms(value.tick - 1)) {
                    counts.resize(counts.len().max(most + 1), 0);
                    (least + 1..=most).for_each(|ms| counts[ms] += 1);
                }
            }
        }
        Self(counts)
    }

    /// A percentile.
    pub fn ms(&self, percent: u64) -> usize {
        let (all, mut sum) = (self.0.iter().sum::<u64>(), 0);
        let is_short = |count: &&u64| {
            sum += **count;
            100 * sum < percent * all
        };
        self.0.iter().take_while(is_short).count()
    }
}
