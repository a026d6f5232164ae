//! Processes that a test has started.

use super::{PATIENCE, eventually};
use rustix::process::{Pid, Signal, kill_process};
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{Receiver, RecvTimeoutError, channel};
use std::time::{Duration, Instant};
use std::{fs, iter, thread};
use tempfile::NamedTempFile;

/// A process whose stdout is read line by line. Dropping it kills the process.
pub struct Background {
    pub child: Child,
    lines: Receiver<String>,
    stderr: NamedTempFile,
}

impl Background {
    pub fn spawn(mut command: Command) -> Self {
        let stderr = NamedTempFile::new().unwrap();
        let mut child =
            command.stdout(Stdio::piped()).stderr(stderr.reopen().unwrap()).spawn().unwrap();
        let (stdout, (sender, lines)) = (BufReader::new(child.stdout.take().unwrap()), channel());
        thread::spawn(move || {
            stdout.lines().map_while(Result::ok).try_for_each(|line| sender.send(line))
        });
        Self { child, lines, stderr }
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// `None` once the process has closed its stdout.
    pub fn line(&self) -> Option<String> {
        let line = self.lines.recv_timeout(PATIENCE);
        assert_ne!(line, Err(RecvTimeoutError::Timeout), "gave up waiting for a line");
        line.ok()
    }

    /// So far.
    pub fn stderr(&self) -> String {
        fs::read_to_string(&self.stderr).unwrap()
    }

    pub fn children(&self) -> Vec<u32> {
        let processes = fs::read_dir("/proc").unwrap().flatten();
        let pids = processes.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
        pids.filter(|&pid| stat(pid).is_some_and(|(_, parent, _)| parent == self.pid())).collect()
    }

    pub fn exit_code(&mut self) -> Option<i32> {
        eventually("the process ends", || self.child.try_wait().unwrap()).code()
    }

    /// Waits for the end, checks the exit code and a part of stderr, and gives the unread stdout.
    #[track_caller]
    pub fn expect(mut self, code: i32, message: &str) -> String {
        assert_eq!(self.exit_code(), Some(code));
        assert!(self.stderr().contains(message), "stderr lacks `{message}`");
        iter::from_fn(|| self.line()).map(|line| line + "\n").collect()
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        if thread::panicking() {
            eprintln!("stderr of process {}:\n{}", self.pid(), self.stderr());
            let unread = Vec::from_iter(self.lines.try_iter());
            eprintln!("its last lines:\n{}", unread[unread.len().saturating_sub(30)..].join("\n"));
        }
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// A stop has taken effect when this returns. One thread acts on that signal for all, so while that thread is in
/// an fsync, the others go on serving.
pub fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
    let began = Instant::now();
    while signal == Signal::STOP && stat(pid).is_some_and(|(state, ..)| !"TtZ".contains(state)) {
        assert!(began.elapsed() < PATIENCE, "process {pid} does not stop");
        thread::sleep(Duration::from_micros(100));
    }
}

/// A zombie is not alive: it only waits for some parent.
pub fn is_alive(pid: u32) -> bool {
    birth(pid).is_some()
}

/// When a live process began. Beside other tests, its id may be another's within seconds of its end.
pub fn birth(pid: u32) -> Option<u64> {
    stat(pid).filter(|&(state, ..)| state != 'Z').map(|(.., birth)| birth)
}

/// A process's state, parent and start time.
fn stat(pid: u32) -> Option<(char, u32, u64)> {
    let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let mut fields = text.rsplit_once(") ")?.1.split(' ');
    Some((
        fields.next()?.parse().ok()?,
        fields.next()?.parse().ok()?,
        fields.nth(17)?.parse().ok()?,
    ))
}
