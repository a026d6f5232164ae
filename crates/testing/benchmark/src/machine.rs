//! One machine: its hosts, and a bare timer that shows how long the machine itself stood still.

use crate::record::{Entry, Record, await_multiple};
use crate::trial::Trial;
use crate::{host, usage};
use anyhow::{Result, ensure};
use procfs::CurrentSI;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

const TIMER: Duration = Duration::from_millis(10);

/// Runs the hosts at this address until all have ended.
pub fn serve(trial: &Trial, address: &str) -> Result<()> {
    let hosts = trial.setup.hosts.iter();
    let hosts = hosts.filter(|it| it.address.as_ref().unwrap_or(&it.name) == address);
    let names = Vec::from_iter(hosts.map(|it| it.name.as_str()));
    ensure!(!names.is_empty(), "no host has the address `{address}`");
    let wirings = host::wire(trial, &names)?;
    probe_during(trial, address, || {
        std::thread::scope(|scope| {
            let start = |(&name, wiring)| scope.spawn(move || host::run(trial, name, wiring));
            let hosts = Vec::from_iter(names.iter().zip(&wirings).map(start));
            hosts.into_iter().try_for_each(|it| it.join().expect("a host's thread panicked"))
        })
    })
}

/// Keeps the machine's record while the work lasts.
pub fn probe_during(trial: &Trial, name: &str, work: impl FnOnce() -> Result<()>) -> Result<()> {
    let (record, late_ms) = (Record::create(trial, &format!("machine-{name}"))?, AtomicU64::new(0));
    let working = Arc::new(());
    let alive = Arc::downgrade(&working);
    std::thread::scope(|scope| {
        // The timer has a thread of its own, so that a slow disk cannot hold it up.
        scope.spawn(|| {
            // Nor can the nodes, which may have real-time priority.
            cells::priority::raise(cells::priority::Rank::Medium);
            let mut woken = Instant::now();
            while alive.strong_count() > 0 {
                std::thread::sleep(TIMER);
                let before = std::mem::replace(&mut woken, Instant::now());
                let late = (woken - before).saturating_sub(TIMER);
                late_ms.fetch_max(late.as_millis() as u64, Relaxed);
            }
        });
        let keeper = scope.spawn(|| keep(&record, name, &late_ms, &alive));
        let outcome = work();
        drop(working);
        outcome.and(keeper.join().expect("the probe panicked"))
    })
}

fn keep(record: &Record, name: &str, late_ms: &AtomicU64, alive: &Weak<()>) -> Result<()> {
    let myself = procfs::process::Process::myself()?;
    let totals = || -> Result<[u64; 3]> {
        // Only the busiest device counts, since a tunnel's packets pass through two.
        let packets = procfs::net::dev_status()?.values().map(|it| it.sent_packets).max();
        let stolen_ms = procfs::KernelStats::current()?.total.steal_ms();
        Ok([packets.unwrap_or(0), usage::cpu_ms(&myself)?, stolen_ms.unwrap_or(0)])
    };
    let mut before = totals()?;
    while alive.strong_count() > 0 {
        let (second, after) = (await_multiple(1_000) - 1, totals()?);
        let [packets, own_cpu_ms, stolen_ms] =
            [0, 1, 2].map(|it| after[it].saturating_sub(before[it]));
        let (name, late_ms) = (name.into(), late_ms.swap(0, Relaxed));
        record.write([Entry::Machine { name, second, late_ms, packets, own_cpu_ms, stolen_ms }])?;
        before = after;
    }
    Ok(())
}
