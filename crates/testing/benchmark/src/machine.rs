//! One machine: its hosts, and its record of the probes.

use crate::probes::{self, Ring, Worst};
use crate::record::{Cpu, Entry, Record, Sample, await_multiple};
use crate::trial::Trial;
use crate::{host, usage};
use anyhow::{Result, ensure};
use procfs::CurrentSI;
use std::net::IpAddr;
use std::sync::{Arc, Weak};

/// Runs the hosts at this address until all have ended.
pub fn serve(trial: &Trial, address: &str) -> Result<()> {
    let hosts = trial.setup.hosts.iter();
    let hosts = hosts.filter(|it| it.address.as_ref().unwrap_or(&it.name) == address);
    let names = Vec::from_iter(hosts.map(|it| it.name.as_str()));
    ensure!(!names.is_empty(), "no host has the address `{address}`");
    let wirings = host::wire(trial, &names)?;
    let all = trial.setup.hosts.iter().map(|it| it.address.as_ref().unwrap_or(&it.name));
    let mut later = all.clone().skip_while(|&it| it != address).chain(all);
    // Hosts at loopback addresses share a machine.
    let is_remote = |it: &str| !it.parse().is_ok_and(|it: IpAddr| it.is_loopback());
    let next = later.find(|&it| it != address && is_remote(it));
    probe_during(trial, address, next.map(|it| Ring::before(it)).transpose()?, || {
        std::thread::scope(|scope| {
            let start = |(&name, wiring)| scope.spawn(move || host::run(trial, name, wiring));
            let hosts = Vec::from_iter(names.iter().zip(&wirings).map(start));
            hosts.into_iter().try_for_each(|it| it.join().expect("a host's thread panicked"))
        })
    })
}

/// Keeps the machine's record while the work lasts.
pub fn probe_during(
    trial: &Trial,
    name: &str,
    ring: Option<Ring>,
    work: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let record = Record::create(trial, &format!("machine-{name}"))?;
    let delays @ [timer, fsync, network] = &<[Worst; 3]>::default();
    let working = Arc::new(());
    let alive = Arc::downgrade(&working);
    std::thread::scope(|scope| {
        scope.spawn(|| probes::tick(ring, timer, network, &alive));
        let writer = scope.spawn(|| probes::write(&trial.data, fsync, &alive));
        let keeper = scope.spawn(|| keep(&record, name, delays, &alive));
        let outcome = work();
        drop(working);
        let ended = [writer, keeper].map(|it| it.join().expect("a probe panicked"));
        ended.into_iter().fold(outcome, Result::and)
    })
}

fn keep(record: &Record, name: &str, delays: &[Worst; 3], alive: &Weak<()>) -> Result<()> {
    let myself = procfs::process::Process::myself()?;
    let totals = || -> Result<[u64; 7]> {
        // Only the busiest device counts, since a tunnel's packets pass through two.
        let packets = procfs::net::dev_status()?.values().map(|it| it.sent_packets).max();
        let cpu = procfs::KernelStats::current()?.total;
        Ok([
            packets.unwrap_or(0),
            usage::cpu_ms(&myself)?,
            cpu.user_ms() + cpu.nice_ms() + cpu.system_ms(),
            cpu.irq_ms().unwrap_or(0) + cpu.softirq_ms().unwrap_or(0),
            cpu.iowait_ms().unwrap_or(0),
            cpu.idle_ms(),
            cpu.steal_ms().unwrap_or(0),
        ])
    };
    let mut before = totals()?;
    while alive.strong_count() > 0 {
        let (second, after) = (await_multiple(1_000) - 1, totals()?);
        let [packets, own_cpu_ms, processes_ms, interrupts_ms, disk_ms, idle_ms, stolen_ms] =
            std::array::from_fn(|it| after[it].saturating_sub(before[it]));
        let cpu = Cpu { processes_ms, interrupts_ms, disk_ms, idle_ms, stolen_ms };
        let (name, late_ms) = (name.into(), delays.each_ref().map(Worst::take_ms));
        record.write([Entry::Machine(Sample {
            name,
            second,
            late_ms,
            packets,
            own_cpu_ms,
            cpu,
        })])?;
        before = after;
    }
    Ok(())
}
