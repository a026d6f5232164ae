//! How old each stream's latest value gets in calm running, as a controller would state it.

use crate::{Conditions, Options, Plan, predict};

const STEPS: usize = 2_000_000;

/// How old an input is at its latch.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    pub age_ms: f64,
    /// For a link's value: how much older its readings from behind a `pre` are.
    pub lag_ms: f64,
}

impl From<f64> for Reading {
    fn from(age_ms: f64) -> Self {
        Self { age_ms, lag_ms: 0.0 }
    }
}

impl Plan {
    /// For each output, how many ticks it may come after the first stages. Unlike an age, that counts behind any `pre`s.
    pub fn lateness(&self, conditions: &Conditions, is_linked: impl Fn(u32) -> bool) -> Vec<u32> {
        let (stages, mut ticks) = (&self.stages, vec![0; self.netlist.outputs.len()]);
        let linked = stages.ids().filter(|&id| stages.streams(id).iter().any(|&it| is_linked(it)));
        let lateness = crate::windows::lateness(stages, conditions, &Vec::from_iter(linked));
        for (id, late) in stages.ids().zip(lateness) {
            stages.streams(id).iter().for_each(|&output| ticks[output as usize] = late);
        }
        ticks
    }

    /// For each output, what its age comes to before the next value is saved. `reading_ms` gives the
    /// age of each input at its latch.
    pub fn ages_ms<R: Into<Reading>>(
        &self,
        conditions: &Conditions,
        reading_ms: impl Fn(u32) -> R,
    ) -> Vec<f64> {
        self.readings(conditions, reading_ms).iter().map(|it| it.age_ms + it.lag_ms).collect()
    }

    /// The same, with the readings of an output's own tick apart from those behind a `pre`.
    pub fn readings<R: Into<Reading>>(
        &self,
        conditions: &Conditions,
        reading_ms: impl Fn(u32) -> R,
    ) -> Vec<Reading> {
        let (stages, mut ages) = (&self.stages, vec![0.0.into(); self.netlist.outputs.len()]);
        let bank = self.programs.first().map_or(1, |it| it.pacing.burst);
        let options = Options { conditions: *conditions, bank, ..Options::default() };
        let prediction = predict::trial(stages, &options, STEPS, reading_ms);
        let both = prediction.ages_ms.into_iter().zip(prediction.same_tick_ms);
        for (id, (oldest_ms, same_tick_ms)) in stages.ids().zip(both) {
            let age_ms = same_tick_ms.ceil();
            for &output in stages.streams(id) {
                ages[output as usize] = Reading { age_ms, lag_ms: oldest_ms.ceil() - age_ms };
            }
        }
        ages
    }
}
