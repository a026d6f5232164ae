//! Prints the figures from a trial's records.

use crate::breakdown::Breakdown;
use crate::histogram::Histogram;
use crate::lamps::{self, Break, Outcome};
use crate::record::{self, Entry, Path, Probe, select};
use crate::spells;
use crate::trial::Setup;
use anstream::println;
use anyhow::{Context, Result, bail, ensure};
use std::collections::{BTreeMap, HashSet};
use std::ops::Range;
use std::path::PathBuf;

/// Deaths and silences that begin within this many seconds count as one fault.
const ONE_FAULT_SECONDS: u64 = 4;

struct Phase {
    label: String,
    seconds: Range<u64>,
    is_fault: bool,
}

struct Report<'a> {
    entries: &'a [Entry],
    setup: &'a Setup,
    window: Range<u64>,
    breaks: Vec<Break<'a>>,
}

/// Fails after printing if a value was wrong, a client failed or a host's record is missing. With no list of `faults`, it
/// looks for them in the records.
pub fn print(dirs: &[PathBuf], faults: Option<&[f64]>) -> Result<()> {
    let entries = &record::read_all(dirs)?;
    let (setup, window, begin_ms) =
        select!(entries, Entry::Window { setup, from, to, begin_ms } => (setup, *from..*to, begin_ms))
            .next()
            .context("the record of the step `begin` is missing")?;
    let (saved, wrong, first_wrong) =
        select!(entries, Entry::Compared { values, wrong, first_wrong } => (values, wrong, first_wrong))
            .next_back()
            .context("the record of the step `finish` is missing")?;
    if let Some(fault) = faults.into_iter().flatten().find(|&&it| !window.contains(&(it as u64))) {
        bail!("the fault at {fault} is not in the measured time, {window:?}");
    }
    let report = Report { entries, setup, window, breaks: lamps::breaks(entries) };
    let phases = report.phases(faults);
    println!("{}", setup.title.trim_end());
    println!("bundle: {:.1} s; begin: {:.1} s", setup.bundle_seconds, *begin_ms as f64 / 1e3);
    report.print_phases(&phases);
    spells::print(entries, setup, &report.breaks, &report.window);
    report.print_calm(&phases[0].seconds);
    report.print_costs(&phases[0].seconds);
    report.print_clients();
    let spans = Vec::from_iter(phases.iter().map(|it| (it.label.as_str(), &it.seconds)));
    Breakdown::new(entries, setup, report.window.start).print(&spans);
    println!();

    if let Some(first) = first_wrong {
        bail!("{wrong} of {saved} saved values are WRONG: {first}");
    }
    let (shown, wrong) = lamps::check(entries);
    ensure!(
        wrong.is_empty(),
        "drivers were given WRONG values {} times: {}",
        wrong.len(),
        wrong[0]
    );
    ensure!(shown > 0, "no driver was given a live value");
    println!("values: all {saved} saved and {shown} given to drivers equal the reference");
    let heard: HashSet<_> = select!(entries, Entry::Usage { host, .. } => host).collect();
    let unheard = setup.hosts.iter().map(|it| &it.name).filter(|it| !heard.contains(it));
    let unheard = listed(unheard.cloned());
    ensure!(unheard.is_empty(), "the figures lack the records of {unheard}");
    match select!(entries, Entry::Client { failure: Some(failure), .. } => failure).next() {
        Some(failure) => bail!("{failure}"),
        None => Ok(()),
    }
}

fn listed(items: impl Iterator<Item = String>) -> String {
    Vec::from_iter(items).join(", ")
}

fn or_dash(figure: Option<impl ToString>) -> String {
    figure.map_or("-".into(), |it| it.to_string())
}

impl Report<'_> {
    /// The calm time, and then the time from each fault or repair to the next.
    fn phases(&self, faults: Option<&[f64]>) -> Vec<Phase> {
        let mut starts = Vec::from_iter(
            select!(self.entries, Entry::Phase { second, label, is_fault } => (*second, label.clone(), *is_fault)),
        );
        starts
            .extend(faults.into_iter().flatten().map(|&time| (time as u64, "fault".into(), true)));
        if starts.is_empty() && faults.is_none() {
            starts.extend(self.found_faults().into_iter().map(|it| (it.0, it.1, true)));
        }
        starts.sort();
        starts.insert(0, (self.window.start, "calm".into(), false));
        let ends = starts.iter().skip(1).map(|it| it.0).chain([self.window.end]);
        let phase =
            |((start, label, is_fault), end)| Phase { label, seconds: start..end, is_fault };
        starts.iter().cloned().zip(ends).map(phase).collect()
    }

    fn found_faults(&self) -> Vec<(u64, String)> {
        let mut faults = Vec::from_iter(self.entries.iter().filter_map(|entry| match entry {
            Entry::HostEnded { host, time } => Some((time / 1_000, format!("{host} dies"))),
            // Hosts date a silence only roughly.
            Entry::Event(it) if it.kind == "silence" && it.time_ms / 1_000 < self.window.end => {
                Some((it.time_ms / 1_000 - 1, "silence".into()))
            }
            _ => None,
        }));
        faults.retain(|it| self.window.contains(&it.0));
        faults.sort();
        faults.dedup_by(|later, first| later.0 <= first.0 + ONE_FAULT_SECONDS);
        faults
    }

    /// Each stream's rate.
    fn rates(&self, seconds: &Range<u64>) -> Vec<(f64, &String)> {
        let [from, to] = [seconds.start, seconds.end].map(|it| (it - self.window.start) as usize);
        let rate = |ticks: &[u16]| {
            ticks[from..to].iter().map(|&it| f64::from(it)).sum::<f64>() / (to - from) as f64
        };
        select!(self.entries, Entry::Saved { stream, ticks, .. } => (rate(ticks), stream)).collect()
    }

    fn slowest(&self, seconds: &Range<u64>) -> Option<(f64, &String)> {
        self.rates(seconds).into_iter().min_by(|a, b| a.0.total_cmp(&b.0))
    }

    /// What all drivers saw.
    fn seen(&self, seconds: &Range<u64>) -> record::Seen {
        let mut all = record::Seen::default();
        for seen in
            select!(self.entries, Entry::Lamps { second, seen } if seconds.contains(second) => seen)
        {
            all.ages.merge(&seen.ages);
            all.gap_ms = all.gap_ms.max(seen.gap_ms);
            for (path, times) in &seen.reactions {
                all.reactions.entry(*path).or_default().merge(times);
            }
        }
        all
    }

    fn print_phases(&self, phases: &[Phase]) {
        println!(
            "phase           from s     Hz  age p99  saved gap  lamp gap  falls  blinks  takeovers  timer  fsync  network"
        );
        let (mut fault_gaps, mut unknown, mut moves) = (Histogram::default(), 0, Vec::new());
        let (mut dark, mut substitutes) = (Vec::new(), Vec::new());
        for Phase { label, seconds, is_fault } in phases {
            let mut seen = self.seen(seconds);
            let breaks = self.breaks.iter().filter(|it| seconds.contains(&it.second));
            for spare_ms in breaks.clone().filter_map(|it| it.spare_ms) {
                seen.ages.add(self.setup.max_age_ms.saturating_sub(spare_ms));
            }
            let count = |outcome| breaks.clone().filter(|it| it.outcome == outcome).count();
            let lamp_gap = breaks.clone().filter_map(|it| it.gap_ms).fold(seen.gap_ms, u64::max);
            let within = |(second, ms): (&u64, &u64)| seconds.contains(second).then_some(*ms);
            let gaps = select!(self.entries, Entry::Gap { second, ms } => (second, ms));
            let [timer, fsync, network] = Probe::ALL.map(|probe| {
                or_dash(record::samples(self.entries, seconds).map(|it| it.late_ms(probe)).max())
            });
            let [elections, handovers] = [false, true].map(|is_handover| {
                let takeovers =
                    record::events(self.entries, seconds).filter(|it| it.kind == "takeover");
                takeovers
                    .filter(|it| it.is_handover() == is_handover)
                    .map(|it| it.controllers.len())
                    .sum::<usize>()
            });
            let saved_gap = gaps.filter_map(within).max();
            println!(
                "{label:<15} {:>6} {:>6} {:>8} {:>10} {lamp_gap:>9} {:>6} {:>7} {:>10} {timer:>6} {fsync:>6} {network:>8}",
                seconds.start - self.window.start,
                or_dash(self.slowest(seconds).map(|it| format!("{:.2}", it.0))),
                or_dash(seen.ages.percentile(99)),
                or_dash(saved_gap),
                count(Outcome::Fell),
                count(Outcome::Blinked),
                elections + handovers,
            );
            moves.push(format!("{elections} and {handovers} ({label})"));
            let (needless, marked) = select!(self.entries, Entry::Substitutes { second, needless, marked } if seconds.contains(second) => (needless, marked))
                .fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
            substitutes.push(format!("{needless} and {marked} ({label})"));
            let dark_ms = breaks.clone().map(|it| it.dark_ms(self.window.end * 1_000)).sum::<u64>();
            dark.push(format!("{:.1} ({label})", dark_ms as f64 / 1e3));
            unknown += count(Outcome::Unknown);
            saved_gap.into_iter().filter(|_| *is_fault).for_each(|it| fault_gaps.add(it));
        }
        println!("elections after a silence, and handovers: {}", moves.join(", "));
        if phases.len() > 1 {
            println!("saved gap at a fault or a change: {fault_gaps}");
        }
        println!("seconds of darkness, over all lamps: {}", dark.join(", "));
        println!("needless substitutes, and all: {}", substitutes.join(", "));
        if unknown > 0 {
            println!("{unknown} more lamps may have fallen: their old hosts' records break off");
        }
    }

    fn print_calm(&self, calm: &Range<u64>) {
        if let Some((rate, stream)) = self.slowest(calm) {
            println!("rate: {rate:.2} Hz in {stream}; plan {:.2}", self.setup.planned_hz);
        }
        let seen = self.seen(calm);
        println!("age: {}; plan {}", seen.ages, or_dash(self.setup.planned_age_ms.map(f64::round)));
        for (path, times) in &seen.reactions {
            let path = match path {
                Path::Local => "on one controller",
                Path::Clearing => "there when a train leaves",
                Path::SharedStage => "through a stage that neighbours read",
                Path::Hop => "over one hop",
                Path::Centre => "through a centre",
            };
            println!("reaction {path}: {times}");
        }
        let mut kinds = BTreeMap::<_, u64>::new();
        record::events(self.entries, calm).for_each(|it| *kinds.entry(&it.kind).or_default() += 1);
        if !kinds.is_empty() {
            println!("events: {}", listed(kinds.iter().map(|(kind, n)| format!("{n} {kind}"))));
        }
    }

    fn print_costs(&self, calm: &Range<u64>) {
        let cores = record::use_per_ms(self.entries, calm, |it| &it.cpu_ms).into_iter();
        let bytes_a_ms = record::use_per_ms(self.entries, calm, |it| &it.written_bytes);
        if let Some((host, most)) = greatest(totals(cores.clone().map(|it| (it.0, it.2)))) {
            let rates = self.rates(calm);
            let mean_hz = rates.iter().map(|it| it.0).sum::<f64>() / rates.len() as f64;
            let us = |cores: f64| cores * 1e6 / (mean_hz * self.setup.controllers as f64);
            let roles = totals(cores.map(|it| (it.1, it.2)).filter(|it| it.1 > 0.0));
            let all = roles.values().sum();
            let roles = listed(roles.iter().map(|(role, &it)| format!("{role} {:.1}", us(it))));
            println!("CPU a controller-tick: {:.1} us ({roles})", us(all));
            println!("cores: {all:.2} in all, {most:.2} at {host}");
        }
        if let Some((host, _, most)) = bytes_a_ms.into_iter().max_by(|a, b| a.2.total_cmp(&b.2)) {
            println!("busiest recorder: {:.0} GB written a day, at {host}", most * 86.4e6 / 1e9);
        }
        for probe in Probe::ALL {
            let mut delays = Histogram::default();
            let samples = record::samples(self.entries, calm);
            samples.for_each(|it| delays.add(it.late_ms(probe)));
            println!("bare {}, the worst delay of each machine and second: {delays}", probe.name());
        }
    }

    fn print_clients(&self) {
        let mut clients = BTreeMap::<_, Histogram>::new();
        for (verb, ms) in select!(self.entries, Entry::Client { verb, ms, .. } => (verb, *ms)) {
            clients.entry(verb).or_default().add(ms);
        }
        clients.iter().for_each(|(verb, times)| println!("{verb}: {times}"));
    }
}

fn totals<K: Ord>(amounts: impl Iterator<Item = (K, f64)>) -> BTreeMap<K, f64> {
    let mut totals = BTreeMap::new();
    amounts.for_each(|(key, amount)| *totals.entry(key).or_default() += amount);
    totals
}

fn greatest<K>(totals: BTreeMap<K, f64>) -> Option<(K, f64)> {
    totals.into_iter().max_by(|a, b| a.1.total_cmp(&b.1))
}
