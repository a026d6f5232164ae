//! When the standbys that take over after a fault reach each step.

use crate::{Field, Site};
use anyhow::Result;
use port::NodeId;
use sim::MILLISECOND;
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

const STEP_NS: u64 = 2 * MILLISECOND;
const STEPS: [&str; 6] = ["alerted", "promised", "started", "new tick", "saved", "at the lamp"];

/// For each lamp of a standby that has started, the milliseconds from the fault to each of [`STEPS`].
pub struct Timeline(Vec<[u64; STEPS.len()]>);

impl Timeline {
    /// Runs a site from the moment of a fault. Also returns the time that has passed.
    pub fn record(
        site: &mut Site,
        field: &mut Field,
        duration_ns: u64,
    ) -> Result<(Self, Range<u64>)> {
        let from_ns = site.cluster.now_ns();
        let mut waiting = site.cluster.nodes();
        waiting.retain(|&it| site.cluster.writer(it).is_some_and(|it| it.stands_by()));
        let mut elections = BTreeMap::<NodeId, [u64; 3]>::new();
        while site.cluster.now_ns() < from_ns + duration_ns {
            let now_ns = field.run(site, STEP_NS)?.end;
            waiting.retain(|&node| {
                let Some(writer) = site.cluster.writer(node) else { return false };
                let (is_promised, has_started) = (!writer.stands_by(), writer.committed() > 0);
                let steps =
                    [is_promised || writer.alerted_in().is_some(), is_promised, has_started];
                for (time, is_done) in elections.entry(node).or_default().iter_mut().zip(steps) {
                    *time = if is_done { *time } else { now_ns + STEP_NS };
                }
                !has_started
            });
        }
        let mut lamps = Vec::new();
        for (node, [alerted, promised, started]) in elections {
            let (NodeId::Controller(number) | NodeId::Standby(number)) = node else { continue };
            let streams = &site.planned.plan.programs[number as usize].streams;
            lamps.extend(streams.iter().filter_map(|stream| {
                let lamp = field.lamps.iter().find(|it| it.output == stream.output)?;
                let made_ns = site.cluster.saved().made_ns(stream.output);
                let tick = made_ns.partition_point(|&it| it + STEP_NS < started);
                let saved =
                    *site.cluster.saved().outputs[stream.output as usize].times_ns.get(tick)?;
                let shown = lamp.values.iter().find(|it| it.tick >= tick as u64)?.at_ns;
                let times = [alerted, promised, started, *made_ns.get(tick)?, saved, shown];
                Some(times.map(|ns| ns.saturating_sub(from_ns) / MILLISECOND))
            }));
        }
        Ok((Self(lamps), from_ns..site.cluster.now_ns()))
    }
}

/// The median and the latest of each step.
impl fmt::Display for Timeline {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{} lamps taken over", self.0.len())?;
        for (step, name) in STEPS.iter().enumerate() {
            let mut times = Vec::from_iter(self.0.iter().map(|it| it[step]));
            times.sort_unstable();
            if let Some(last) = times.last() {
                write!(out, "; {name} {}, {last}", times[times.len() / 2])?;
            }
        }
        Ok(())
    }
}
