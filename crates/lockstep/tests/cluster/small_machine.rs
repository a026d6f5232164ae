//! How a machine of one core is shared.

use crate::support::{Sandbox, eventually};
use rustix::process::{Pid, WaitId, WaitIdOptions, getpriority_process, waitid};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

/// For the calling thread, and the processes that it starts.
fn keep_to_one_core() {
    let mut core = CpuSet::new();
    core.set(sched_getcpu());
    sched_setaffinity(None, &core).unwrap();
}

/// The CPU time and the whole time of a command that has one core.
fn times_on_one_core(site: &Sandbox, arguments: &str) -> (Duration, Duration) {
    keep_to_one_core();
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

/// The real-time priority of a process's first thread, which is 0 for an ordinary thread.
fn priority_of(pid: u64) -> u64 {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    stat.rsplit_once(") ").unwrap().1.split(' ').nth(37).unwrap().parse().unwrap()
}

fn may_take_priorities() -> bool {
    let tried = Command::new("chrt").args(["--rr", "4", "true"]).output().unwrap();
    tried.status.success() && getpriority_process(None).unwrap() <= 0
}

#[test]
fn nodes_on_one_core_take_real_time_priorities_if_the_kernel_allows_it() {
    let is_allowed = may_take_priorities();
    let site = Sandbox::new();
    site.ok("generate line --controllers 2 --ticks 0 --out rail");
    keep_to_one_core();
    let _run = site.start("rail/model.lus --placement rail/placement.csv --random-inputs");
    let ranks = [("controller", 2), ("recorder", 3), ("feeder", 3), ("medium", 4)];
    for (role, rank) in ranks {
        eventually(&format!("each {role} has its priority"), || {
            let status = site.status()?;
            let nodes = status["nodes"].as_array()?.iter().filter(|it| it["role"] == role);
            let found: Option<Vec<_>> =
                nodes.map(|it| it["pid"].as_u64().map(priority_of)).collect();
            let wanted = if is_allowed { rank } else { 0 };
            found.filter(|it| !it.is_empty() && it.iter().all(|&it| it == wanted))
        });
    }
}

#[test]
fn a_large_controller_ranks_below_an_ordinary_one() {
    let site = Sandbox::new();
    let model = "node main(x: int; track: bool) returns (sum: int; clear: bool); var a: int^10000; let \
        a[i] = if i = 0 then x mod 1000 else (a[i - 1] * 31 + i) mod 1003; sum = a[9999]; clear = not track; tel";
    site.write("two.lus", model);
    site.write(
        "two.csv",
        "signal,controller\nx,large\na,large\nsum,large\ntrack,small\nclear,small\n",
    );
    keep_to_one_core();
    let _run = site.start("two.lus --placement two.csv --random-inputs");
    let wanted = if may_take_priorities() { [1, 2] } else { [0, 0] };
    eventually("both have their priorities", || {
        let status = site.status()?;
        let priority = |name| {
            let node = status["nodes"].as_array()?.iter().find(|it| it["name"] == name)?;
            node["pid"].as_u64().map(priority_of)
        };
        (["large", "small"].map(priority) == wanted.map(Some)).then_some(())
    });
}
