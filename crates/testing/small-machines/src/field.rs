//! The drivers of a site: one on each host, which scans its sensors and follows its lamps.

use crate::Site;
use anyhow::Result;
use deploy::FieldSettings;
use flatten::Graph;
use port::NodeId;
use protocol::field::{self, Declared, Role, Saved};
use sim::{Driver, MILLISECOND};
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

/// A driver samples its output cells at each step, and scans at one step in a tick.
const STEP_NS: u64 = 2 * MILLISECOND;
const STEPS_PER_SCAN: u64 = 10;

/// A value that has reached a driver, with true times.
#[derive(Clone, Copy, Debug)]
pub struct Shown {
    pub tick: u64,
    pub at_ns: u64,
    /// When its stated age was zero.
    pub born_ns: u64,
}

/// An output with a safe value.
pub struct Lamp {
    pub output: u32,
    /// Those with a known age, from either instance.
    pub values: Vec<Shown>,
}

impl Lamp {
    /// Each value that was the latest at some time in `span`, with when it was replaced or the span ended.
    pub fn held(&self, span: Range<u64>) -> impl Iterator<Item = (Shown, u64)> {
        let first = self.values.partition_point(|it| it.at_ns <= span.start).saturating_sub(1);
        let values = &self.values[first..self.values.partition_point(|it| it.at_ns < span.end)];
        let ends = values.iter().skip(1).map(|it| it.at_ns).chain([span.end]);
        values.iter().copied().zip(ends)
    }

    /// Each time before `end_ns` from a fall until a driver would have lit it again.
    pub fn dark(&self, end_ns: u64, max_age_ns: u64) -> Vec<Range<u64>> {
        let time = Duration::from_nanos;
        let mut lamp = field::Lamp::new(time(max_age_ns), Duration::ZERO);
        let (mut dark, mut lit_until) = (Vec::new(), u64::MAX);
        for &Shown { tick, at_ns, born_ns } in self.values.iter().filter(|it| it.at_ns < end_ns) {
            lamp.follow(Role::SOLE, 0, time(at_ns));
            lamp.begin_write(None, time(at_ns));
            if lamp.accept(Saved { tick, bits: 0, born: Some(time(born_ns)), lag_ms: 0 }, time(at_ns)) {
                dark.extend((lit_until <= at_ns).then_some(lit_until..at_ns));
                lit_until = born_ns + max_age_ns;
            }
        }
        dark.extend((lit_until < end_ns).then_some(lit_until..end_ns));
        dark
    }
}

pub struct Field {
    pub lamps: Vec<Lamp>,
    pub max_age_ns: u64,
    /// For each host, a driver for each of its instances.
    drivers: Vec<Vec<Driver>>,
    /// The readings at each tick of true time. They begin again at their end.
    rows: Vec<Vec<u64>>,
}

impl Field {
    /// With the safe values in a folder that `lockstep generate` has written.
    pub fn settings(folder: &Path, graph: &Graph) -> Result<FieldSettings> {
        let inputs = Vec::from_iter(graph.inputs.iter().map(|it| &it.column));
        let outputs = Vec::from_iter(graph.outputs.iter().map(|it| &it.column));
        let mut settings = FieldSettings::default();
        settings.read_safe((&folder.join("safe.csv"), &|_| false), &inputs, &outputs)?;
        Ok(settings)
    }

    /// Every input with a safe value gets a driver, which reads that folder's inputs. Call it before any time has passed.
    pub fn new(site: &mut Site, folder: &Path) -> Result<Self> {
        let graph = &site.planned.graph;
        let (settings, mut rows) = (Self::settings(folder, graph)?, Vec::new());
        let columns = Vec::from_iter(graph.inputs.iter().map(|it| it.column.clone()));
        let mut reader = trace::InputReader::open(&folder.join("inputs.csv"), &columns)?;
        while let Some(row) = reader.next_row()? {
            rows.push(row.to_vec());
        }
        let safe = Vec::from_iter(graph.inputs.iter().map(|it| settings.safe_value(&it.column)));
        site.cluster.declare(|input| {
            let safe = safe[input as usize];
            Declared { is_field: safe.is_some(), safe, ..Declared::default() }
        });
        let drivers = |nodes: &Vec<NodeId>| {
            let is_instance =
                |it: &&NodeId| matches!(it, NodeId::Controller(_) | NodeId::Standby(_));
            nodes.iter().filter(is_instance).map(|&it| site.cluster.driver(it, 0)).collect()
        };
        let outputs = (0..).zip(&graph.outputs);
        let lamps = outputs.filter(|(_, it)| settings.safe_value(&it.column).is_some());
        Ok(Self {
            lamps: lamps.map(|(output, _)| Lamp { output, values: Vec::new() }).collect(),
            max_age_ns: settings.max_age_ms * MILLISECOND,
            drivers: site.nodes.iter().map(drivers).collect(),
            rows,
        })
    }

    /// Runs the site with its drivers, and returns the time that has passed.
    pub fn run(&mut self, site: &mut Site, duration_ns: u64) -> Result<Range<u64>> {
        let from_ns = site.cluster.now_ns();
        for _ in 0..duration_ns / STEP_NS {
            let now_ns = site.cluster.now_ns();
            let step = now_ns / STEP_NS;
            let row = &self.rows[(step / STEPS_PER_SCAN) as usize % self.rows.len()];
            for (host, drivers) in self.drivers.iter_mut().enumerate() {
                for driver in drivers.iter_mut().filter(|_| site.is_on[host]) {
                    if (step + 3 * host as u64).is_multiple_of(STEPS_PER_SCAN) {
                        driver.scan(now_ns, |input| Some(row[input as usize]));
                    }
                    follow(driver, &mut self.lamps, now_ns, self.max_age_ns);
                }
            }
            site.cluster.run_for(STEP_NS)?;
            site.look_after_leads(STEP_NS);
        }
        Ok(from_ns..site.cluster.now_ns())
    }

    /// Runs until every lamp has had a value. Some controllers start late, which puts all others as far
    /// ahead of them as hours of drift would.
    pub fn light(&mut self, site: &mut Site, patience_ns: u64) -> Result<()> {
        let mut late = site.cluster.nodes();
        late.retain(|it| matches!(it, NodeId::Controller(n) | NodeId::Standby(n) if n % 23 == 11));
        late.iter().for_each(|&it| site.cluster.kill(it));
        self.run(site, 800 * MILLISECOND)?;
        for instances in late.chunk_by(|a, b| a.is_standby() == b.is_standby()) {
            instances.iter().for_each(|&it| site.cluster.start(it));
            self.run(site, 100 * MILLISECOND)?;
        }
        while let Some(dark) = self.lamps.iter().find(|lamp| lamp.values.is_empty()) {
            anyhow::ensure!(site.cluster.now_ns() < patience_ns, "output {} is dark", dark.output);
            self.run(site, 100 * MILLISECOND)?;
        }
        Ok(())
    }
}

fn follow(driver: &mut Driver, lamps: &mut [Lamp], now_ns: u64, max_age_ns: u64) {
    let clock = driver.clock(now_ns);
    driver.sample(clock, |output, saved| {
        if let Ok(at) = lamps.binary_search_by_key(&output, |lamp| lamp.output)
            && let Some(born) = saved.born
            && lamps[at].values.last().is_none_or(|last| last.tick < saved.tick)
        {
            let born_ns = now_ns.saturating_sub(clock.saturating_sub(born).as_nanos() as u64);
            // A lamp keeps its last value rather than take one that is too old.
            if now_ns - born_ns >= max_age_ns
                && lamps[at].values.last().is_some_and(|it| it.born_ns > born_ns)
            {
                return;
            }
            lamps[at].values.push(Shown { tick: saved.tick, at_ns: now_ns, born_ns });
        }
    });
}
