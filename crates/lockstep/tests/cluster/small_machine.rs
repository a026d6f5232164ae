//! A reader of history on a machine of one core, which also runs controllers.

use crate::support::{Sandbox, eventually};
use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
use std::process::Stdio;
use std::time::{Duration, Instant};

/// The CPU time and the whole time of a command that has one core.
fn times_on_one_core(site: &Sandbox, arguments: &str) -> (Duration, Duration) {
    let mut core = CpuSet::new();
    core.set(sched_getcpu());
    sched_setaffinity(None, &core).unwrap();
    let began = Instant::now();
    let mut child = site.command(arguments).stdout(Stdio::null()).spawn().unwrap();
    let has_ended = WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
    waitid(WaitId::Pid(Pid::from_child(&child)), has_ended).unwrap();
    let stat = std::fs::read_to_string(format!("/proc/{}/stat", child.id())).unwrap();
    let fields = stat.rsplit_once(") ").unwrap().1.split(' ');
    let ticks: u64 = fields.skip(11).take(2).map(|it| it.parse::<u64>().unwrap()).sum();
    assert!(child.wait().unwrap().success());
    let cpu_ms = ticks * 1_000 / rustix::param::clock_ticks_per_second();
    (Duration::from_millis(cpu_ms), began.elapsed())
}

#[test]
fn verify_leaves_most_of_a_hosts_only_core_to_the_controllers() {
    let site = Sandbox::new();
    site.ok("generate wide --controllers 2 --ticks 0 --out rail");
    let _run = site.start("rail/model.lus --placement rail/placement.csv --random-inputs");
    let (cpu, whole) = eventually("there is enough history to measure", || {
        Some(times_on_one_core(&site, "verify --dir run")).filter(|it| it.0.as_millis() >= 60)
    });
    assert!(whole > 6 * cpu, "it took {cpu:?} of {whole:?}");
}
