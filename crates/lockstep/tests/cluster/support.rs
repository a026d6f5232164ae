//! A scratch directory in which to call `lockstep` as a user would.

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_lockstep");
const HANG: Duration = Duration::from_secs(90);

/// Three controllers in a loop with a delay. Every output depends on every earlier input.
pub const MODEL: &str = "node main(step: subrange [0, 9] of int) returns (a, b, c: int);
let
  a = ((0 -> pre pre pre c) * 31 + step) mod 1000003;
  b = (a * 7 + (1 -> pre b)) mod 1000003;
  c = b + 1;
tel
";
pub const PLACEMENT: &str = "signal,controller\nstep,c0\na,c0\nb,c1\nc,c2\n";
pub const RUN: &str = "run model.lus --placement placement.csv --dir run";

/// Arguments are given as one string, and split at spaces.
pub struct Site(TempDir);

pub struct Outcome {
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

/// A command in the background, killed when it is dropped.
pub struct Job {
    child: Child,
    output: TempDir,
}

impl Site {
    pub fn empty() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    /// With [`MODEL`], [`PLACEMENT`] and 60 ticks of `inputs.csv`.
    pub fn new() -> Self {
        let site = Self::empty();
        site.write("model.lus", MODEL);
        site.write("placement.csv", PLACEMENT);
        site.write("inputs.csv", &steps(60));
        site
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
    }

    pub fn start(&self, arguments: &str) -> Job {
        self.start_command(Command::new(BINARY).args(arguments.split(' ')))
    }

    pub fn start_command(&self, command: &mut Command) -> Job {
        let output = tempfile::tempdir().unwrap();
        let [stdout, stderr] =
            ["stdout", "stderr"].map(|name| File::create(output.path().join(name)).unwrap());
        command.current_dir(self.0.path()).stdin(Stdio::null()).stdout(stdout).stderr(stderr);
        Job { child: command.spawn().unwrap(), output }
    }

    pub fn call(&self, arguments: &str) -> Outcome {
        self.start(arguments).wait()
    }

    /// The output of a command that must succeed.
    #[track_caller]
    pub fn ok(&self, arguments: &str) -> String {
        self.call(arguments).expect(0, "")
    }

    /// Null until there is a run to ask.
    pub fn status(&self, dir: &str) -> Value {
        serde_json::from_str(&self.call(&format!("status --dir {dir} --json")).stdout)
            .unwrap_or_default()
    }

    /// The least that any stream has saved.
    pub fn saved(&self, dir: &str) -> Option<u64> {
        self.status(dir)["streams"]
            .as_array()?
            .iter()
            .map(|stream| stream["saved"].as_u64())
            .min()?
    }

    /// Waits until every stream has saved `more` ticks beyond the present, and gives the count.
    #[track_caller]
    pub fn await_more(&self, dir: &str, more: u64) -> u64 {
        let before = until("a count of saved ticks", || self.saved(dir));
        until("more saved ticks", || self.saved(dir).filter(|&saved| saved >= before + more))
    }

    pub fn node(&self, dir: &str, name: &str) -> Value {
        let status = self.status(dir);
        status["nodes"]
            .as_array()
            .unwrap()
            .iter()
            .find(|node| node["name"] == name)
            .unwrap()
            .clone()
    }

    pub fn pid(&self, dir: &str, name: &str) -> Option<u32> {
        self.node(dir, name)["pid"].as_u64().map(|pid| pid as u32)
    }

    #[track_caller]
    pub fn assert_equals_reference(&self, dir: &str) {
        assert_eq!(
            self.ok(&format!("export --dir {dir}")),
            self.ok("reference model.lus --inputs inputs.csv")
        );
    }
}

impl Outcome {
    /// Checks the exit code and a part of stderr, and gives stdout.
    #[track_caller]
    pub fn expect(self, code: i32, message: &str) -> String {
        assert_eq!(self.code, Some(code), "{}{}", self.stdout, self.stderr);
        assert!(self.stderr.contains(message), "no `{message}` in: {}", self.stderr);
        self.stdout
    }
}

impl Job {
    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub fn stdout(&self) -> String {
        fs::read_to_string(self.output.path().join("stdout")).unwrap()
    }

    pub fn stderr(&self) -> String {
        fs::read_to_string(self.output.path().join("stderr")).unwrap()
    }

    pub fn children(&self) -> Vec<u32> {
        let processes = fs::read_dir("/proc").unwrap().flatten();
        let pids = processes.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
        pids.filter(|&pid| stat(pid).is_some_and(|(_, parent)| parent == self.pid())).collect()
    }

    #[track_caller]
    pub fn wait(mut self) -> Outcome {
        let code = until("a command's end", || self.child.try_wait().unwrap()).code();
        Outcome { code, stdout: self.stdout(), stderr: self.stderr() }
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("--- stderr of process {}\n{}", self.pid(), self.stderr());
        }
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

/// A trace for [`MODEL`].
pub fn steps(ticks: u64) -> String {
    let rows = (0..ticks).map(|tick| format!("{tick},{}\n", tick * tick % 7));
    std::iter::once("tick,step\n".to_owned()).chain(rows).collect()
}

#[track_caller]
pub fn until<T>(what: &str, mut found: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = found() {
            return found;
        }
        assert!(began.elapsed() < HANG, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// A zombie is not alive: it only waits for some parent.
pub fn is_alive(pid: u32) -> bool {
    stat(pid).is_some_and(|(state, _)| state != 'Z')
}

/// A process's state and parent.
fn stat(pid: u32) -> Option<(char, u32)> {
    let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let mut fields = text.rsplit_once(") ")?.1.split(' ');
    Some((fields.next()?.parse().ok()?, fields.next()?.parse().ok()?))
}

pub fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// Checks that `watch --json` printed exactly the values of an exported trace, each stream in order.
#[track_caller]
pub fn assert_watched_all(watched: &str, exported: &str) {
    let lines: Vec<Value> =
        watched.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let rows: Vec<Vec<&str>> = exported.lines().map(|row| row.split(',').collect()).collect();
    for (column, name) in rows[0].iter().enumerate().skip(1) {
        let values =
            lines.iter().filter(|line| line["stream"] == *name && line.get("value").is_some());
        let seen: Vec<_> =
            values.map(|line| format!("{},{}", line["tick"], line["value"])).collect();
        let saved = rows[1..].iter().filter(|row| !row[column].is_empty());
        let saved: Vec<_> = saved.map(|row| format!("{},{}", row[0], row[column])).collect();
        assert_eq!(seen, saved, "stream {name}");
    }
}
