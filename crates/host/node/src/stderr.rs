//! Messages of a process that must go on, or end, even if its stderr is a terminal on hold or a full pipe.

use std::io::{Write, stderr};
use std::time::Duration;

/// Writes a line in one piece, since all of a host's nodes share their stderr. After `patience`, it
/// leaves the write to finish by itself.
pub fn say(line: String, patience: Duration) {
    let (done, written) = flume::unbounded();
    let write = move || done.send(stderr().write_all((line + "\n").as_bytes())).is_ok();
    if std::thread::Builder::new().spawn(write).is_ok() {
        let _ = written.recv_timeout(patience);
    }
}
