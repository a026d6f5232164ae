//! Stands in for the coordinator's choice of each region's last tick.

use crate::Cluster;
use deploy::change::{Limit, Ramp};
use machine::program::Source;
use std::collections::BTreeMap;
use std::ops::Range;

const MS_PER_TICK: u64 = 30;

/// Where a plan ends.
pub(super) struct LastTicks {
    pub limit: Limit,
    /// By controller and buffer.
    pub buffers: Vec<Vec<u64>>,
}

impl Cluster {
    /// From now on, regions change at their own ticks if all are far enough apart.
    pub fn allow_own_ticks(&mut self) {
        self.plans.has_own_ticks = true;
    }

    /// From something of each buffer to that of each input and then each output.
    pub(super) fn by_column<T: Copy + Default>(&self, buffers: &[Vec<T>]) -> Vec<T> {
        let inputs = self.saved.inputs.len();
        let mut columns = vec![T::default(); inputs + self.saved.outputs.len()];
        for (image, own) in
            self.wiring.controllers.iter().zip(buffers).filter(|it| !it.1.is_empty())
        {
            for (buffer, &value) in image.program.buffers.iter().zip(own) {
                if let Source::Sensor { input, .. } = buffer.source {
                    columns[input as usize] = value;
                }
            }
            for stream in &image.program.streams {
                columns[inputs + stream.output as usize] = own[stream.buffer as usize];
            }
        }
        columns
    }

    /// So many ticks beyond what is saved.
    pub(super) fn last_ticks(&self, notice: u64) -> LastTicks {
        let programs = Vec::from_iter(self.wiring.controllers.iter().map(|it| it.program.clone()));
        let (regions, mut spans) =
            (planner::regions::of(&programs), BTreeMap::<_, Range<u64>>::new());
        let columns = self.saved.inputs.iter().chain(&self.saved.outputs);
        for (region, end) in
            self.by_column(&regions).into_iter().zip(columns.map(|it| it.values.len() as u64))
        {
            let span = spans.entry(region).or_insert(end..end);
            *span = span.start.min(end)..span.end.max(end);
        }
        let mut rising = Vec::from_iter(spans.values());
        rising.sort_by_key(|it| it.end);
        let are_apart = self.plans.has_own_ticks
            && rising.windows(2).all(|it| it[0].end + notice < it[1].start);
        let last = (rising.last().map_or(0, |it| it.end) + notice)
            .min(self.tick_limit.unwrap_or(u64::MAX));
        let ramps = rising.iter().map(|it| Ramp {
            from: it.end,
            to: it.end + notice,
            ms_per_tick: MS_PER_TICK,
        });
        let tick =
            |region| spans.get(region).filter(|_| are_apart).map_or(last, |it| it.end + notice);
        LastTicks {
            limit: if are_apart {
                Limit::of_groups(&Vec::from_iter(ramps))
            } else {
                Limit::at(last)
            },
            buffers: regions.iter().map(|own| own.iter().map(tick).collect()).collect(),
        }
    }
}
