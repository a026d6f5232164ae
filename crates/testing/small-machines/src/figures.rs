//! What the lamps of a site have shown in some time: rate, ages, gaps and falls.

use crate::Site;
use crate::field::{Field, Lamp, Shown};
use sim::{MILLISECOND, SECOND};
use std::fmt;
use std::ops::Range;

/// The moment in one second at which one lamp's value was oldest.
#[derive(Clone, Copy)]
struct Peak {
    output: u32,
    value: Shown,
    at_ns: u64,
}

impl Peak {
    fn age_ms(&self) -> u64 {
        (self.at_ns - self.value.born_ns) / MILLISECOND
    }
}

pub struct Figures {
    /// Of the slowest lamp.
    pub hertz: f64,
    /// The longest wait of any lamp for a value with a known age.
    pub gap_ms: u64,
    /// How often a lamp passed the age limit, and how many lamps did.
    pub falls: usize,
    pub fallen: usize,
    /// For how long lamps were dark, all together.
    pub dark_ms: u64,
    /// The youngest first.
    peaks: Vec<Peak>,
}

/// Where an age comes from. The parts are in milliseconds, and add up to it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Breakdown {
    /// The reading's age at its latch, and what the echoes that date it add on the way.
    pub scan_and_dating: f64,
    /// From the earliest latch behind the value to the latest.
    pub spread_of_latches: f64,
    /// From there until the output was made: the inputs' commit, the hops and any wait for a cycle.
    pub path: f64,
    /// From there until a driver had it.
    pub saving: f64,
    /// From there until the next value came.
    pub holding: f64,
}

impl Figures {
    pub fn new(field: &Field, span: &Range<u64>) -> Self {
        let mut figures =
            Self { hertz: f64::INFINITY, gap_ms: 0, falls: 0, fallen: 0, dark_ms: 0, peaks: Vec::new() };
        field.lamps.iter().for_each(|lamp| figures.add(lamp, span, field.max_age_ns));
        figures.peaks.sort_by_key(Peak::age_ms);
        figures
    }

    fn add(&mut self, lamp: &Lamp, span: &Range<u64>, max_age_ns: u64) {
        let (mut falls, mut ticks) = (0, None);
        for dark in lamp.dark(span.end, max_age_ns) {
            falls += usize::from(span.contains(&dark.start));
            self.dark_ms += dark.end.saturating_sub(dark.start.max(span.start)) / MILLISECOND;
        }
        for (value, until_ns) in lamp.held(span.clone()) {
            self.gap_ms = self.gap_ms.max((until_ns - value.at_ns) / MILLISECOND);
            ticks.get_or_insert(value.tick..0).end = value.tick;
        }
        let ticks = ticks.map_or(0, |it| it.end - it.start);
        self.hertz = self.hertz.min(ticks as f64 * 1e9 / (span.end - span.start) as f64);
        self.falls += falls;
        self.fallen += usize::from(falls > 0);
        for from_ns in span.clone().step_by(SECOND as usize) {
            let held = lamp.held(from_ns..span.end.min(from_ns + SECOND));
            let peaks = held.map(|(value, at_ns)| Peak { output: lamp.output, value, at_ns });
            self.peaks.extend(peaks.max_by_key(Peak::age_ms));
        }
    }

    /// A percentile of each lamp's greatest age in each second.
    pub fn age_ms(&self, percent: usize) -> u64 {
        self.peaks[(self.peaks.len() - 1) * percent / 100].age_ms()
    }

    pub fn oldest_output(&self) -> u32 {
        self.peaks[self.peaks.len() - 1].output
    }

    /// The mean of the ages from this percentile up.
    pub fn breakdown(&self, site: &Site, percent: usize) -> Breakdown {
        let peaks = &self.peaks[(self.peaks.len() - 1) * percent / 100..];
        let (saved, mut mean) = (site.cluster.saved(), Breakdown::default());
        let readings = sim::readings(&site.planned.graph);
        for &Peak { output, value, at_ns } in peaks {
            let made_ns = saved.made_ns(output).get(value.tick as usize).copied();
            let made_ns = made_ns.unwrap_or(value.at_ns);
            let latches = readings[output as usize].iter().filter_map(|&(input, delay)| {
                let row = (value.tick as usize).checked_sub(delay)?;
                saved.inputs[input].latched_ns.get(row).copied().filter(|&it| it <= made_ns)
            });
            let [first_ns, last_ns] =
                [latches.clone().min(), latches.max()].map(|it| it.unwrap_or(made_ns));
            let share = |from: u64, to: u64| (to as f64 - from as f64) / 1e6 / peaks.len() as f64;
            mean.scan_and_dating += share(value.born_ns, first_ns);
            mean.spread_of_latches += share(first_ns, last_ns);
            mean.path += share(last_ns, made_ns);
            mean.saving += share(made_ns, value.at_ns);
            mean.holding += share(value.at_ns, at_ns);
        }
        mean
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { hertz, gap_ms, falls, fallen, dark_ms, .. } = self;
        let [median, p99, most] = [50, 99, 100].map(|percent| self.age_ms(percent));
        write!(out, "{hertz:.1} Hz; age median {median}, p99 {p99}, most {most} ms; ")?;
        write!(out, "lamp gap {gap_ms} ms; {falls} falls of {fallen} lamps, dark for {dark_ms} ms")
    }
}

impl fmt::Display for Breakdown {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { scan_and_dating, spread_of_latches, path, saving, holding } = self;
        write!(out, "scan and dating {scan_and_dating:.0} + latches apart {spread_of_latches:.0}")?;
        write!(out, " + path {path:.0} + saving {saving:.0} + holding {holding:.0} ms")
    }
}
