//! The report as text. Long lists are cut short, as the JSON form has them whole.

use super::{Bottleneck, Costs, Cycle, Outage, Reaction, Report, SmallHost, Stall};
use crate::stages::Role;
use bytesize::ByteSize;
use std::collections::BTreeMap;
use std::fmt::{Display, Formatter, Result};
use trace::{TICK_HZ, counted};

const LISTED_HOSTS: usize = 5;
const MAX_ROWS: usize = 12;
/// Timers that run less than this much longer are within the clocks' own error, or close to it.
const NOTABLE_STRETCH: f64 = 1.005;

impl Display for Report<'_> {
    fn fmt(&self, out: &mut Formatter) -> Result {
        let stages: u64 = self.per_controller.iter().map(|costs| costs.stages).sum();
        writeln!(
            out,
            "{} on {}: {}, {}, {}",
            counted(self.blocks, "block"),
            counted(self.controllers, "controller"),
            counted(self.inputs, "input"),
            counted(self.streams, "stream"),
            counted(stages as usize, "stage"),
        )?;
        self.rate(out)?;
        if let Some(cycle) = &self.critical_cycle {
            cycle.fmt(out)?;
        }
        self.regions(out)?;
        self.windows(out)?;
        self.shadows(out)?;
        self.costs(out)?;
        self.down.iter().try_for_each(|outage| outage.fmt(out))
    }
}

impl Report<'_> {
    fn rate(&self, out: &mut Formatter) -> Result {
        let (conditions, (least, most)) = (self.options.conditions, self.predicted_range_hz);
        writeln!(
            out,
            "\nWith drift of {} ppm, jitter of {} ms, a {} ms medium and {} a tick",
            conditions.drift_ppm,
            conditions.jitter_ms,
            conditions.medium_ms,
            counted(conditions.triggers_per_tick as usize, "trigger"),
        )?;
        writeln!(
            out,
            "  bound      {:.2} Hz (cycle ratio {:.4})",
            self.bound_hz, self.cycle_ratio
        )?;
        let share = 100.0 * self.predicted_hz / self.bound_hz;
        write!(out, "  predicted  {:.2} Hz, {share:.0}% of the bound", self.predicted_hz)?;
        if most > 1.02 * least {
            write!(out, " ({least:.1} to {most:.1} Hz, by the clocks' phases)")?;
        }
        writeln!(out)?;
        if self.timer_stretch >= NOTABLE_STRETCH {
            let stretch = self.timer_stretch;
            writeln!(
                out,
                "  timers     run {stretch:.2} times as long: 10 s takes {:.1} s",
                10.0 * stretch
            )?;
        }
        let longest = self
            .longest_reaction
            .filter(|it| self.local_reaction.is_none_or(|local| it.ms > local.ms));
        let paths = [
            (self.local_reaction, "within one controller"),
            (longest, "on the longest same-tick path"),
        ];
        for (reaction, path) in paths {
            if let Some(Reaction { stream, ms, full_ms }) = reaction {
                writeln!(
                    out,
                    "  reaction   {ms:.0} ms {path} (to {stream}); up to {full_ms:.0} ms with full windows"
                )?;
            }
        }
        if let Some(oldest) = self.ages.iter().rev().max_by_key(|it| it.age_ms) {
            writeln!(out, "  age        up to {} ms (of {})", oldest.age_ms, oldest.stream)?;
        }
        let Bottleneck { resource, share } = &self.bottleneck;
        writeln!(out, "  busiest    {resource}, at {:.0}% at the full rate", 100.0 * share)?;
        for host in self.too_small.iter().take(LISTED_HOSTS) {
            let SmallHost { name, datagrams_per_second, budget, cores_needed, standby } = host;
            let standby =
                standby.map_or(String::new(), |it| format!(", and so does its standby {it}"));
            writeln!(
                out,
                "  too small  the full rate takes {datagrams_per_second} datagrams a second at host {name}, which has room for {budget}: it needs {cores_needed} cores{standby}"
            )?;
        }
        if let more @ 1.. = self.too_small.len().saturating_sub(LISTED_HOSTS) {
            writeln!(out, "             and {}", counted(more, "more host"))?;
        }
        if *share > 1.0 {
            return writeln!(
                out,
                "\nWARNING: the bottleneck is {resource}, which allows {:.1} Hz.",
                TICK_HZ / share
            );
        }
        if self.keeps_promise { Ok(()) } else { self.remedies(out) }
    }

    fn remedies(&self, out: &mut Formatter) -> Result {
        let promised = 100.0 * trace::PROMISED_SHARE;
        writeln!(out, "\nWARNING: the predicted rate is under {promised:.0}% of the bound.")?;
        if self.critical_cycle.is_some() {
            writeln!(
                out,
                "  Every tick waits for the unluckiest hop of cycles like the one below."
            )?;
        }
        if let Some(busiest) = self.per_controller.iter().max_by_key(|costs| costs.neighbours) {
            let neighbours = counted(busiest.neighbours as usize, "neighbour");
            writeln!(out, "  The busiest controller is {}, with {neighbours}.", busiest.name)?;
        }
        writeln!(out, "  Remedies:")?;
        writeln!(out, "  - put more of the cycle on one controller, or add a `pre` to it")?;
        writeln!(out, "  - use a faster medium, or timers with less jitter or drift")?;
        let more = 2 * self.options.conditions.triggers_per_tick;
        writeln!(
            out,
            "  - use --triggers-per-tick {more}, if the controllers can wake that often"
        )?;
        if self.options.shadows { Ok(()) } else { writeln!(out, "  - allow shadows") }
    }

    fn regions(&self, out: &mut Formatter) -> Result {
        if self.regions.len() < 2 {
            return Ok(());
        }
        writeln!(out, "\n{}, each with a rate of its own", counted(self.regions.len(), "region"))?;
        writeln!(out, "  controllers  streams  bound Hz  predicted Hz  first stream")?;
        list(out, &self.regions, |it| {
            format!(
                "{:>11}  {:>7}  {:>8.2}  {:>12.2}  {}",
                it.controllers, it.streams, it.bound_hz, it.predicted_hz, it.first_stream
            )
        })
    }

    fn windows(&self, out: &mut Formatter) -> Result {
        let Some(widest) = self.windows.iter().max_by_key(|it| it.window) else { return Ok(()) };
        let mut by_size: BTreeMap<usize, usize> = BTreeMap::new();
        for it in &self.windows {
            *by_size.entry(it.window.next_power_of_two() as usize).or_default() += 1;
        }
        let throttles = self.windows.iter().filter(|it| it.role == Role::Throttle).count();
        let reads = counted(self.windows.len(), "read");
        writeln!(out, "\nWindows of {reads}")?;
        if throttles > 0 {
            writeln!(
                out,
                "  throttles  {throttles}, which keep a sensor close to an output or to other sensors"
            )?;
        }
        let sizes = by_size
            .iter()
            .map(|(&rows, reads)| format!("{reads} of up to {}", counted(rows, "row")));
        writeln!(out, "  sizes      {}", sizes.collect::<Vec<_>>().join(", "))?;
        let (from, to) = (widest.from, widest.to);
        writeln!(
            out,
            "  widest     {}, from {} on {} to {} on {}",
            widest.window, from.stage, from.controller, to.stage, to.controller
        )
    }

    fn shadows(&self, out: &mut Formatter) -> Result {
        let Some(tether) = self.shadows.iter().map(|it| it.tether_ticks as usize).max() else {
            return Ok(());
        };
        let (shadows, tether) = (counted(self.shadows.len(), "shadow"), counted(tether, "tick"));
        writeln!(out, "\n{shadows}, each at most {tether} ahead of its home")?;
        list(out, &self.shadows, |it| {
            format!("{} of {} on {}, tether {}", it.stage, it.home, it.controller, it.tether_ticks)
        })
    }

    fn costs(&self, out: &mut Formatter) -> Result {
        writeln!(out, "\n{:<26}{:>12}{:>12}", "For each controller", "median", "most")?;
        let mut row = |title: &str, pick: fn(&Costs) -> u64, show: fn(u64) -> String| {
            let mut sorted: Vec<(u64, &str)> =
                self.per_controller.iter().map(|costs| (pick(costs), costs.name)).collect();
            sorted.sort_unstable();
            let (median, (most, name)) = (sorted[sorted.len() / 2].0, sorted[sorted.len() - 1]);
            writeln!(out, "  {title:<24}{:>12}{:>12}  {name}", show(median), show(most))
        };
        let (plain, bytes) = (|n: u64| n.to_string(), |n| ByteSize(n).to_string());
        row("stages", |it| it.stages, plain)?;
        row("operations a tick", |it| it.operations_per_tick, plain)?;
        row("CPU a tick", |it| it.cpu_us_per_tick, |us| format!("{us} us"))?;
        row("neighbours", |it| it.neighbours, plain)?;
        row("buffers and code", |it| it.memory_bytes, bytes)?;
        row("to neighbours, a second", |it| it.link_bytes_per_second, bytes)?;
        row("to its log, a second", |it| it.log_bytes_per_second, bytes)?;
        let [disk, written] = [self.disk_bytes_per_day, self.written_bytes_per_day].map(ByteSize);
        let most = self.per_host.iter().map(|it| it.written_bytes_per_day).max();
        let most = ByteSize(most.unwrap_or(0));
        writeln!(
            out,
            "\nDisk: about {disk} a day for each of three copies; the busiest recorder writes {written} a day, and the busiest host {most}"
        )
    }
}

impl Display for Cycle<'_> {
    fn fmt(&self, out: &mut Formatter) -> Result {
        let (hops, delays) =
            (counted(self.hops as usize, "hop"), counted(self.delays as usize, "delay"));
        writeln!(out, "\nCritical cycle: {hops} for {delays}")?;
        let visits: Vec<_> = self.steps.chunk_by(|a, b| a.controller == b.controller).collect();
        list(out, &visits, |steps| {
            let signals = steps.iter().map(|step| match step.delays {
                0 => step.signal.to_owned(),
                1 => format!("[pre] {}", step.signal),
                delays => format!("[{delays} pre] {}", step.signal),
            });
            format!("{:<9}  {}", steps[0].controller, signals.collect::<Vec<_>>().join(" -> "))
        })
    }
}

impl Display for Outage<'_> {
    fn fmt(&self, out: &mut Formatter) -> Result {
        writeln!(out, "\nWhile {} is down", self.controller)?;
        let groups = [
            ("stalled for want of its values", &self.downstream),
            ("held back once buffers fill", &self.held_back),
        ];
        for (how, stalls) in groups {
            writeln!(out, "  {how}: {}", counted(stalls.len(), "stream"))?;
            list(out, stalls, |&Stall { after_ticks, stream }| {
                format!("  {stream}, within {}", counted(after_ticks as usize, "tick"))
            })?;
        }
        writeln!(out, "  unaffected: {}", counted(self.unaffected.len(), "stream"))
    }
}

fn list<T>(out: &mut Formatter, items: &[T], row: impl Fn(&T) -> String) -> Result {
    items.iter().take(MAX_ROWS).try_for_each(|item| writeln!(out, "  {}", row(item)))?;
    match items.len().saturating_sub(MAX_ROWS) {
        0 => Ok(()),
        more => writeln!(out, "  ... and {more} more, which --json lists"),
    }
}
