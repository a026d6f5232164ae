//! A controller whose memory is put back while it runs on, as a virtual machine's may be.

use crate::fixture::{RUN, sandbox};
use crate::support::{eventually, signal};
use rustix::process::Signal;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::Duration;

/// Of a process with one thread. Its registers are not in it, so it goes back only in the same sleep.
struct Image {
    sleep: String,
    parts: Vec<(u64, Vec<u8>)>,
}

/// Stops a process in a system call, and returns that with its stack pointer and its address.
pub fn stop_asleep(pid: u32, wanted: impl Fn(&str) -> bool) -> String {
    eventually("it is stopped in its sleep", || {
        signal(pid, Signal::STOP);
        let call = eventually("it has stopped", || {
            let read = |name| fs::read_to_string(format!("/proc/{pid}/{name}")).unwrap();
            read("status").contains("T (stopped)").then(|| read("syscall"))
        });
        let fields = Vec::from_iter(call.split_whitespace());
        let place = (fields.len() > 3).then(|| fields[fields.len() - 2..].join(" "));
        let place = place.filter(|place| wanted(place));
        place.is_none().then(|| signal(pid, Signal::CONT));
        place
    })
}

impl Image {
    fn take(pid: u32) -> Self {
        let sleep = stop_asleep(pid, |_| true);
        let memory = File::open(format!("/proc/{pid}/mem")).unwrap();
        let maps = fs::read_to_string(format!("/proc/{pid}/maps")).unwrap();
        let read = |line: &str| {
            let (first, end) = line.split_once(" rw-p ")?.0.split_once('-')?;
            let [first, end] = [first, end].map(|it| u64::from_str_radix(it, 16).unwrap());
            let mut bytes = vec![0; (end - first) as usize];
            memory.read_exact_at(&mut bytes, first).unwrap();
            Some((first, bytes))
        };
        let parts = maps.lines().filter_map(read).collect();
        signal(pid, Signal::CONT);
        Self { sleep, parts }
    }

    fn put_back(&self, pid: u32) {
        stop_asleep(pid, |sleep| sleep == self.sleep);
        let memory = File::options().write(true).open(format!("/proc/{pid}/mem")).unwrap();
        self.parts.iter().for_each(|(first, bytes)| memory.write_all_at(bytes, *first).unwrap());
        signal(pid, Signal::CONT);
    }
}

#[test]
fn a_controller_that_goes_back_with_its_memory_changes_no_value() {
    let site = sandbox();
    let _run = site.spawn(&format!("{RUN} --random-inputs"));
    site.await_more("run", 30);
    for lost_ms in [10, 20, 20, 30, 40, 100, 1_000] {
        for controller in ["c0", "c1"] {
            let pid = site.pid("run", controller).unwrap();
            let image = Image::take(pid);
            std::thread::sleep(Duration::from_millis(lost_ms));
            image.put_back(pid);
            site.await_more("run", 10);
            assert_eq!(site.pid("run", controller), Some(pid));
        }
    }
    site.ok("verify --dir run");
    assert_eq!(site.status().unwrap()["alarms"], serde_json::json!([]));
}
