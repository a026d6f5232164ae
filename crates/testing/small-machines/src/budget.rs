//! Where the greatest ages of a site's lamps come from, along their critical paths.

use crate::{Field, Site};
use sim::traced::{Held, Parts};
use std::collections::BTreeMap;
use std::ops::Range;

/// Prints the mean parts of the typical ages, of high ones and of the highest.
pub fn print_budget(site: &Site, field: &Field, span: &Range<u64>) {
    let age = |it: &Held| it.next_at_us - it.born_us;
    let mut peaks = BTreeMap::<(u32, u64), Held>::new();
    for lamp in &field.lamps {
        for pair in lamp.values.windows(2).filter(|it| span.contains(&it[1].at_ns)) {
            let held = Held {
                output: lamp.output,
                tick: pair[0].tick as i64,
                born_us: (pair[0].born_ns / 1_000) as i64,
                next_tick: pair[1].tick as i64,
                next_at_us: (pair[1].at_ns / 1_000) as i64,
            };
            let key = (lamp.output, (pair[1].at_ns - span.start) / sim::SECOND);
            if peaks.get(&key).is_none_or(|it| age(it) < age(&held)) {
                peaks.insert(key, held);
            }
        }
    }
    print!("    the median lamp's greatest age in each quarter second:");
    for from_ns in span.clone().step_by(sim::SECOND as usize / 4) {
        let slice = from_ns..span.end.min(from_ns + sim::SECOND / 4);
        let ages = field.lamps.iter().filter_map(|lamp| {
            lamp.held(slice.clone()).map(|(it, until_ns)| until_ns.saturating_sub(it.born_ns)).max()
        });
        let mut ages = Vec::from_iter(ages);
        ages.sort_unstable();
        print!(" {}", ages[ages.len() / 2] / sim::MILLISECOND);
    }
    println!();
    let mut peaks = Vec::from_iter(peaks.into_values());
    peaks.sort_by_key(|it| age(it));
    let (readings, mut paths) = (sim::readings(&site.planned.graph), site.cluster.paths());
    for (from, to) in [(40, 60), (75, 90), (99, 100)] {
        let some = &peaks[peaks.len() * from / 100..peaks.len() * to / 100];
        let (mut sums, mut count) = (Parts::new(), 0.0f64);
        for held in some.iter().step_by(some.len() / 300 + 1) {
            let Some(parts) = paths.parts(held, &readings[held.output as usize]) else { continue };
            count += 1.0;
            for (name, (us, times)) in parts {
                let sum = sums.entry(name).or_default();
                *sum = (sum.0 + us, sum.1 + times);
            }
        }
        let mut pairs = Vec::from_iter(sums.split_off("pair"));
        pairs.sort_by_key(|it| -it.1.1);
        for (name, (us, times)) in pairs.iter().take(6) {
            let stages = &site.planned.plan.stages;
            let ends = Vec::from_iter(name.split(' ').filter_map(|it| it.parse::<u32>().ok()));
            let [from, to] = [ends[0], ends[1]].map(|controller| {
                stages.stages.iter().position(|it| it.controller == controller).unwrap_or(0) as u32
            });
            let hosts = [ends[0], ends[1]].map(|it| stages.hosts.of_controller[it as usize]);
            let delay = stages.delay(from, to, &site.planned.options.conditions);
            let program = &site.planned.plan.programs[ends[0] as usize];
            let exports = program.buffers.iter().flat_map(|it| &it.exports);
            let readers = std::collections::BTreeSet::from_iter(exports.map(|it| it.mirror.controller));
            let (ms, readers) = (us / times / 1_000, readers.len());
            println!("      {name}: {times} times {ms} ms; hosts {hosts:?}; {readers} readers; {delay:?}");
        }
        let total = sums.values().map(|it| it.0).sum::<i64>() as f64 / 1e3 / count;
        println!("    percentiles {from} to {to}: {total:.0} ms, of {count} values");
        for (name, (us, times)) in sums {
            println!(
                "      {name:34} {:6.1} x{:.2}",
                us as f64 / 1e3 / count,
                times as f64 / count
            );
        }
    }
}
