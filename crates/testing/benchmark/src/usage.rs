//! The CPU time and disk writes of one host's processes.

use crate::record::Usage;
use procfs::ProcResult;
use procfs::process::{FDTarget, Process};
use std::collections::HashMap;
use std::mem::replace;
use std::time::Instant;

pub fn cpu_ms(process: &Process) -> ProcResult<u64> {
    let stat = process.stat()?;
    Ok((stat.utime + stat.stime) * 1_000 / procfs::ticks_per_second())
}

/// A recorder fills its journal's files once as they grow, in its first minute. A day's writes must not be scaled from that.
fn journal_bytes(recorder: &Process) -> ProcResult<u64> {
    let sizes = recorder.fd()?.flatten().filter_map(|file| match file.target {
        FDTarget::Path(path) if path.file_name()?.to_str()?.starts_with("journal-") => {
            Some(path.metadata().ok()?.len())
        }
        _ => None,
    });
    Ok(sizes.sum())
}

#[derive(Default)]
struct Totals {
    cpu_ms: u64,
    written_bytes: u64,
}

pub struct Meter {
    supervisor: i32,
    driver: Option<i32>,
    totals: HashMap<i32, Totals>,
    sampled: Instant,
}

impl Meter {
    pub fn new(supervisor: u32, driver: Option<u32>) -> Self {
        let (supervisor, driver) = (supervisor as i32, driver.map(|it| it as i32));
        Self { supervisor, driver, totals: HashMap::new(), sampled: Instant::now() }
    }

    /// What was used since the last sample. A process that has ended meanwhile is left out.
    pub fn sample(&mut self) -> Usage {
        let ms = replace(&mut self.sampled, Instant::now()).elapsed().as_millis() as u64;
        let mut usage = Usage { ms, ..Usage::default() };
        let threads = Process::new(self.supervisor).and_then(|it| it.tasks());
        let nodes = threads.into_iter().flatten().flat_map(|it| it?.children()).flatten();
        for pid in nodes.map(|it| it as i32).chain([self.supervisor]).chain(self.driver) {
            let _ = self.add(pid, &mut usage);
        }
        usage
    }

    fn add(&mut self, pid: i32, usage: &mut Usage) -> ProcResult<()> {
        let (process, totals) = (Process::new(pid)?, self.totals.entry(pid).or_default());
        let words = process.cmdline()?;
        let role = match Vec::from_iter(words.iter().map(String::as_str))[..] {
            [_, "node", "controller", file, ..] if file.contains("+standby") => "standby",
            [_, "node", role, ..] => role,
            [_, "field", ..] => "driver",
            _ => "supervisor",
        };
        let total = cpu_ms(&process)?;
        *usage.cpu_ms.entry(role.into()).or_default() +=
            total.saturating_sub(replace(&mut totals.cpu_ms, total));
        if role == "recorder" {
            let total = process.io()?.write_bytes.saturating_sub(journal_bytes(&process)?);
            let before = replace(&mut totals.written_bytes, total);
            usage.written_bytes.insert(pid, total.saturating_sub(before));
        }
        Ok(())
    }
}
