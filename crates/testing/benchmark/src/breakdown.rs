//! Where the time goes: how long each phase's ticks took on each host, and what the machines did meanwhile.

use crate::record::{self, Cpu, Entry, MILESTONE_TICKS, Probe, Sample, select, worst_probe};
use crate::trial::Setup;
use anstream::println;
use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

const TICK_MS: u64 = 20;
/// How many of the last hosts, and of the causes of lost ticks, are named.
const NAMED: usize = 5;

pub struct Breakdown<'a> {
    entries: &'a [Entry],
    /// For each host with lamps, when all of them had saved each milestone.
    milestones: BTreeMap<&'a str, Vec<u64>>,
    machine_of: HashMap<&'a str, &'a str>,
    first_second: u64,
}

/// A figure of each host or machine, the least first.
struct Spread<'a>(Vec<(f64, &'a str)>);

impl<'a> Spread<'a> {
    fn new(figures: impl IntoIterator<Item = (&'a str, f64)>) -> Option<Self> {
        let mut figures = Vec::from_iter(figures.into_iter().map(|(name, it)| (it, name)));
        figures.sort_by(|a, b| a.0.total_cmp(&b.0));
        (!figures.is_empty()).then_some(Self(figures))
    }

    fn at(&self, percent: usize) -> (f64, &'a str) {
        self.0[(self.0.len() * percent).div_ceil(100) - 1]
    }

    fn print(&self, label: &str) {
        let [half, most, last] = [50, 90, 100].map(|it| self.at(it));
        println!("{label:<48} {:>8.0} {:>8.0} {:>8.0}  {}", half.0, most.0, last.0, last.1);
    }
}

impl<'a> Breakdown<'a> {
    pub fn new(entries: &'a [Entry], setup: &'a Setup, first_second: u64) -> Self {
        let mut lit =
            Vec::from_iter(select!(entries, Entry::Lit { host, lamp, time } => (time, lamp, host)));
        lit.sort_by(|a, b| b.cmp(a));
        let first_host: HashMap<_, _> = lit.into_iter().map(|it| (it.1, it.2.as_str())).collect();
        let mut milestones = BTreeMap::<_, Vec<u64>>::new();
        for (stream, times) in
            select!(entries, Entry::Saved { stream, milestones, .. } => (stream, milestones))
        {
            let Some(&host) = first_host.get(stream) else { continue };
            let latest = milestones.entry(host).or_insert_with(|| times.clone());
            *latest = latest.iter().zip(times).map(|(a, b)| *a.max(b)).collect();
        }
        let only =
            select!(entries, Entry::Machine(it) => it.name.as_str()).next().unwrap_or_default();
        let is_one = select!(entries, Entry::Machine(it) => it).all(|it| it.name == only);
        let machine = |it: &'a crate::deployment::Host| {
            (it.name.as_str(), if is_one { only } else { it.address.as_ref().unwrap_or(&it.name) })
        };
        Self {
            entries,
            milestones,
            machine_of: setup.hosts.iter().map(machine).collect(),
            first_second,
        }
    }

    /// The first phase is the calm one.
    pub fn print(&self, phases: &[(&str, &Range<u64>)]) {
        println!("\n{:<48} {:>8} {:>8} {:>8}", "where the time goes", "50%", "90%", "last");
        for (label, seconds) in phases {
            if let Some((ticks, times)) = self.finishes(seconds) {
                times.print(&format!("{label}: {ticks} ticks, ms (limit {})", ticks * TICK_MS));
            }
        }
        let calm = phases[0].1;
        let machines = self.machines(calm);
        for (label, figure) in self.figures(calm) {
            Spread::new(machines.iter().map(|(name, it)| (*name, figure(name, it))))
                .inspect(|it| it.print(label));
        }
        for (ms, host) in self.finishes(calm).iter().flat_map(|it| it.1.0.iter().rev().take(NAMED))
        {
            let Some(samples) = machines.get(self.machine_of[host]) else { continue };
            let worst = Probe::ALL.map(|it| format!("{} {}", it.name(), worst_ms(samples, it)));
            let [busy, stolen] =
                [Cpu::busy_ms, |it: &Cpu| it.stolen_ms].map(|it| share(samples, it));
            println!(
                "among the last: {host}, {ms} ms; {busy:.0}% busy, {stolen:.0}% stolen; worst {} ms",
                worst.join(", ")
            );
        }
        self.print_losses(calm, &machines);
    }

    /// The ticks between the phase's first and last milestones, and each host's time for them. All count from the median host's start.
    fn finishes(&self, seconds: &Range<u64>) -> Option<(u64, Spread<'a>)> {
        let at = |place: usize| {
            Spread::new(self.milestones.iter().map(|(host, times)| (*host, times[place] as f64)))
        };
        let reached = self.milestones.values().map(Vec::len).min()?;
        let median_ms = Vec::from_iter((0..reached).filter_map(at).map(|it| it.at(50).0));
        let [first, end] = [seconds.start, seconds.end]
            .map(|second| median_ms.partition_point(|&it| it < second as f64 * 1e3));
        // The milestone before the phase counts, so that a stall at its start does.
        let first = first.saturating_sub(1);
        let last = end.checked_sub(1).filter(|&it| it > first)?;
        let mut times = at(last)?;
        times.0.iter_mut().for_each(|it| it.0 -= median_ms[first]);
        Some(((last - first) as u64 * MILESTONE_TICKS, times))
    }

    fn machines(&self, seconds: &Range<u64>) -> BTreeMap<&'a str, Vec<&'a Sample>> {
        let mut machines = BTreeMap::<_, Vec<_>>::new();
        for sample in record::samples(self.entries, seconds) {
            machines.entry(sample.name.as_str()).or_default().push(sample);
        }
        machines
    }

    /// Each row's label, and its figure for a machine.
    fn figures(&self, calm: &Range<u64>) -> Vec<(&'static str, Figure<'_>)> {
        let of_cores = |part: fn(&Cpu) -> u64| -> Figure { Box::new(move |_, it| share(it, part)) };
        let worst = |probe| -> Figure { Box::new(move |_, it| worst_ms(it, probe) as f64) };
        let used = crate::record::use_per_ms(self.entries, calm, |it| &it.cpu_ms);
        let of_roles = |roles: &[&str]| -> Figure {
            let mut cores = HashMap::<_, f64>::new();
            for (host, _, share) in used.iter().filter(|it| roles.contains(&it.1.as_str())) {
                *cores.entry(self.machine_of[host]).or_default() += share;
            }
            Box::new(move |machine, samples| {
                100.0 * 1e3 * cores.get(machine).unwrap_or(&0.0)
                    / mean(samples, |it| it.cpu.all_ms())
            })
        };
        vec![
            ("machines: busy, % of their cores", of_cores(Cpu::busy_ms)),
            ("  computing: controllers and standbys", of_roles(&["controller", "standby"])),
            ("  sending: media", of_roles(&["medium"])),
            ("  saving: recorders", of_roles(&["recorder"])),
            ("  drivers", of_roles(&["driver"])),
            (
                "  supervisors and the rest of ours",
                of_roles(&["supervisor", "feeder", "checker", "linker"]),
            ),
            ("  interrupts, which overlap those", of_cores(|it| it.interrupts_ms)),
            ("idle while the disk works, %", of_cores(|it| it.disk_ms)),
            ("idle otherwise, %", of_cores(|it| it.idle_ms)),
            ("taken by the hypervisor, %", of_cores(|it| it.stolen_ms)),
            ("packets sent a second", Box::new(|_, it| mean(it, |it| it.packets))),
            ("this program, ms of CPU a second", Box::new(|_, it| mean(it, |it| it.own_cpu_ms))),
            ("bare timer's worst delay, ms", worst(Probe::Timer)),
            ("bare fsync's worst time, ms", worst(Probe::Fsync)),
            ("bare datagrams' worst delay, ms", worst(Probe::Network)),
        ]
    }

    /// All streams wait for whichever machine is late, so each second's lost ticks are booked to its worst probe.
    fn print_losses(&self, calm: &Range<u64>, machines: &BTreeMap<&str, Vec<&Sample>>) {
        let streams = Vec::from_iter(select!(self.entries, Entry::Saved { ticks, .. } => ticks));
        let mut losses = BTreeMap::<_, f64>::new();
        for second in calm.clone() {
            let saved =
                streams.iter().map(|it| f64::from(it[(second - self.first_second) as usize]));
            let lost = (1_000 / TICK_MS) as f64 - saved.sum::<f64>() / streams.len() as f64;
            let samples = machines.values().flatten().filter(|it| it.second == second);
            let cause = match worst_probe(samples.copied()).filter(|it| it.0 > 2 * TICK_MS) {
                Some((_, probe, machine)) => format!("the {probe} of {machine}"),
                None => "no late probe".into(),
            };
            *losses.entry(cause).or_default() += lost;
        }
        let all = losses.values().sum::<f64>();
        let Some(causes) = Spread::new(losses.iter().map(|(cause, lost)| (cause.as_str(), *lost)))
        else {
            return;
        };
        let causes = causes
            .0
            .iter()
            .rev()
            .take(NAMED)
            .map(|(lost, cause)| format!("{lost:.0} beside {cause}"));
        println!(
            "ticks that the mean stream lost: {all:.0}; {}",
            Vec::from_iter(causes).join(", ")
        );
    }
}

type Figure<'a> = Box<dyn Fn(&str, &[&Sample]) -> f64 + 'a>;

fn mean(samples: &[&Sample], figure: impl Fn(&Sample) -> u64) -> f64 {
    samples.iter().map(|it| figure(it)).sum::<u64>() as f64 / samples.len() as f64
}

/// In percent of a machine's cores.
fn share(samples: &[&Sample], part: fn(&Cpu) -> u64) -> f64 {
    100.0 * mean(samples, |it| part(&it.cpu)) / mean(samples, |it| it.cpu.all_ms())
}

fn worst_ms(samples: &[&Sample], probe: Probe) -> u64 {
    samples.iter().map(|it| it.late_ms(probe)).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_has_finished_once_its_last_lamp_has_and_all_count_from_one_start() {
        let mut entries = Vec::new();
        for (lamp, host, last_ms) in
            [("a", "h0", 3_000), ("b", "h1", 3_100), ("c", "h1", 3_900), ("d", "h2", 3_200)]
        {
            let milestones = vec![900, 1_950, last_ms];
            entries.push(Entry::Saved { stream: lamp.into(), ticks: Vec::new(), milestones });
            let lit = |host: &str, time| Entry::Lit { host: host.into(), lamp: lamp.into(), time };
            entries.extend([lit("standby", 2_000), lit(host, 100)]);
        }
        let setup = Setup::default();
        let (ticks, times) = Breakdown::new(&entries, &setup, 1).finishes(&(1..4)).unwrap();
        assert_eq!((ticks, times.at(50), times.at(100)), (100, (2_300.0, "h2"), (3_000.0, "h1")));
    }
}
