//! The memory of a process that this one has started, to damage it as bad hardware would.

use object::{Object, ObjectSection, ReadCache};
use rand::prelude::*;
use rustix::process::{Pid, Signal, kill_process};
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::time::Duration;

/// Every node has had a trigger in this time.
const LIVE: Duration = Duration::from_millis(30);
const PAGE: usize = 4_096;

/// The sections of the program that hold a controller's two channels.
pub const CHANNELS: [&str; 2] = [".channel_a", ".channel_b"];

pub struct Memory {
    pid: u32,
    file: File,
}

impl Memory {
    /// The kernel allows this where it would allow a debugger.
    pub fn of(pid: u32) -> io::Result<Self> {
        Ok(Self {
            pid,
            file: File::options().read(true).write(true).open(format!("/proc/{pid}/mem"))?,
        })
    }

    pub fn pid(&self) -> u32 {
        self.pid
    }

    pub fn read(&self, span: &Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (span.end - span.start) as usize];
        self.file.read_exact_at(&mut bytes, span.start).map(|()| bytes)
    }

    /// Inverts some bits at each address. The process is paused meanwhile, so that nothing else changes.
    pub fn flip(&self, masks: impl IntoIterator<Item = (u64, u8)>) -> io::Result<()> {
        let pid = Pid::from_raw(self.pid as i32).expect("a process id is positive");
        let has_stopped = || io::Result::Ok(self.text("stat")?.contains(") T "));
        let was_paused = has_stopped()?;
        kill_process(pid, Signal::STOP)?;
        // A process that another fault resumes, or ends, does not stop.
        for _ in (0..500).take_while(|_| has_stopped().is_ok_and(|it| !it)) {
            std::thread::sleep(Duration::from_micros(200));
        }
        let flipped = masks.into_iter().try_for_each(|(address, mask)| {
            let byte = self.read(&(address..address + 1))?[0];
            self.file.write_all_at(&[byte ^ mask], address)
        });
        if !was_paused {
            kill_process(pid, Signal::CONT)?;
        }
        flipped
    }

    /// The address and the bytes of each page of its heap, stacks and variables that is not all zero.
    pub fn data(&self) -> io::Result<Vec<(u64, Vec<u8>)>> {
        let mut pages = Vec::new();
        for span in self.mappings(" rw-p ")? {
            let bytes = self.read(&span)?;
            let used = span.step_by(PAGE).zip(bytes.chunks(PAGE)).filter(|it| it.1 != [0; PAGE]);
            pages.extend(used.map(|(address, page)| (address, page.to_vec())));
        }
        Ok(pages)
    }

    /// Half of these are in words that change all the time, which matter far more often than others do.
    pub fn random_data_bits(&self, count: usize, rng: &mut impl Rng) -> io::Result<Vec<(u64, u8)>> {
        let (pages, mut live) = (self.data()?, Vec::new());
        std::thread::sleep(LIVE);
        let all = Vec::from_iter(pages.iter().map(|&(start, _)| start..start + PAGE as u64));
        for (page, (_, before)) in all.iter().zip(&pages) {
            let now = self.read(page)?;
            let words = page.clone().step_by(8).zip(before.chunks(8).zip(now.chunks(8)));
            live.extend(words.filter(|(_, (before, now))| before != now).map(|(at, _)| at..at + 8));
        }
        Ok((0..count)
            .filter_map(|at| Some(random_bit([&live, &all][at % 2].choose(rng)?, rng)))
            .collect())
    }

    /// Where a section of its program is.
    pub fn section(&self, name: &str) -> io::Result<Range<u64>> {
        let program = ReadCache::new(File::open(format!("/proc/{}/exe", self.pid))?);
        let program = object::File::parse(&program).map_err(io::Error::other)?;
        let section = program.section_by_name(name).ok_or(io::ErrorKind::Unsupported)?;
        let base = self.mappings(" /")?.first().ok_or(io::ErrorKind::NotFound)?.start;
        Ok(base + section.address()..base + section.address() + section.size())
    }

    fn mappings(&self, with: &str) -> io::Result<Vec<Range<u64>>> {
        let span = |line: &str| {
            let mut bounds = line.split(['-', ' ']).map(|it| u64::from_str_radix(it, 16).ok());
            Some(bounds.next()??..bounds.next()??)
        };
        Ok(self.text("maps")?.lines().filter(|line| line.contains(with)).filter_map(span).collect())
    }

    fn text(&self, name: &str) -> io::Result<String> {
        fs::read_to_string(format!("/proc/{}/{name}", self.pid))
    }
}

pub fn random_bit(span: &Range<u64>, rng: &mut impl Rng) -> (u64, u8) {
    (rng.random_range(span.clone()), 1 << rng.random_range(0..8))
}
