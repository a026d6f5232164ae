//! Drives the binary as a user would. Waits have a generous limit, which is no claim about speed.
#![allow(dead_code, reason = "each test file uses a part of this")]

mod floor;
mod full_disk;
mod hold;
mod migration;
mod process;
mod slow_way;

#[allow(unused_imports, reason = "each test file uses a part of this")]
pub use {
    hold::{await_hold, await_last_tick, await_limit},
    process::{Background, birth, is_alive, signal},
    slow_way::slow_way,
};

use deploy::api::Action;
use serde_json::Value;
use std::net::UdpSocket;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::OnceLock;
use std::time::{Duration, Instant};
use std::{fs, thread};

pub const PATIENCE: Duration = Duration::from_secs(60);

/// A temporary directory that commands run in.
pub struct Sandbox {
    dir: tempfile::TempDir,
    subnet: OnceLock<(String, UdpSocket)>,
}

impl Sandbox {
    pub fn new() -> Self {
        Self { dir: tempfile::tempdir().unwrap(), subnet: OnceLock::new() }
    }

    /// The first three numbers of loopback addresses for its hosts. A socket keeps other sandboxes out.
    pub fn subnet(&self) -> &str {
        let claim = || {
            let subnet = format!("127.{}.{}", rand::random_range(1..255), rand::random::<u8>());
            UdpSocket::bind(format!("{subnet}.254:7400")).ok().map(|socket| (subnet, socket))
        };
        &self.subnet.get_or_init(|| eventually("a subnet is free", claim)).0
    }

    /// With the passing loop's `model.lus`, `placement.csv` and `inputs.csv`.
    pub fn with_passing_loop() -> Self {
        let sandbox = Self::new();
        let example = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/passing-loop");
        for name in ["model.lus", "placement.csv", "inputs.csv"] {
            fs::copy(example.join(name), sandbox.path(name)).unwrap();
        }
        sandbox
    }

    /// With what a release wrote, from `tests/releases`.
    pub fn with_archive(name: &str) -> Self {
        println!("archive {name}");
        let site = Self::new();
        let releases = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases");
        let archive = fs::File::open(releases.join(format!("{name}.tar.zst"))).unwrap();
        zstd::stream::copy_decode(archive, fs::File::create(site.path("all.tar")).unwrap())
            .unwrap();
        let mut tar = Command::new("tar");
        tar.current_dir(site.path(".")).args(["--no-same-owner", "-xf", "all.tar"]);
        assert!(tar.status().unwrap().success());
        site
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
    }

    /// Replaces the first `text` in a binary file by another of its length, and mends the checksum.
    pub fn forge(&self, name: &str, text: &str, other: &str) {
        let mut bytes = fs::read(self.path(name)).unwrap();
        let place = bytes.windows(text.len()).position(|it| it == text.as_bytes()).unwrap();
        bytes[place..][..text.len()].copy_from_slice(other.as_bytes());
        let checksum = deploy::stored::checksum(bytes[0].into(), &bytes[12..]).to_le_bytes();
        bytes[4..12].copy_from_slice(&checksum);
        fs::write(self.path(name), bytes).unwrap();
    }

    /// Has a directory take the files that a test has forged for its plan's own.
    pub fn list_files_anew(&self, dir: &str) {
        let dir = self.path(dir);
        let settings = deploy::inventory::check(&dir, &[]).unwrap().settings;
        deploy::stored::write_json(&dir.join(deploy::names::SETTINGS), &settings).unwrap();
        deploy::inventory::tie(&dir).unwrap();
    }

    /// Makes a directory another user's. Returns whether that can be done here.
    pub fn give_away(&self, dir: &str) -> bool {
        let other = if rustix::process::geteuid().as_raw() == 65_534 { "65533" } else { "65534" };
        let chown = Command::new("chown").args(["-R", other]).arg(self.path(dir)).output();
        let is_given = chown.unwrap().status.success();
        if !is_given {
            skip("only root can give a file away");
        }
        is_given
    }

    /// Starts a command while a recorder's disk is in use, and frees that once the command has tried it.
    pub fn spawn_with_busy_disk(&self, disk: &str, arguments: &str) -> Background {
        let lock = fs::File::create(self.path(disk).join("lock")).unwrap();
        lock.lock().and_then(|()| lock.set_len(1)).unwrap();
        let process = self.spawn(arguments);
        eventually("the disk is tried", || (lock.metadata().unwrap().len() == 0).then_some(()));
        process
    }

    /// `lockstep` with these arguments, which are split at spaces.
    pub fn command(&self, arguments: &str) -> Command {
        let arguments = self.with_standing_confirmation(arguments);
        let mut command = Command::new(env!("CARGO_BIN_EXE_lockstep"));
        command.current_dir(self.dir.path()).args(arguments.split_whitespace());
        command
    }

    pub fn output(&self, arguments: &str) -> Output {
        self.command(arguments).output().unwrap()
    }

    /// The stdout of a command that must succeed.
    pub fn ok(&self, arguments: &str) -> String {
        let Output { status, stdout, stderr } = self.output(arguments);
        assert!(status.success(), "{arguments}: {}", String::from_utf8_lossy(&stderr));
        String::from_utf8(stdout).unwrap()
    }

    /// The stderr of a command that must exit with `code`.
    pub fn stderr(&self, code: i32, arguments: &str) -> String {
        let Output { status, stderr, .. } = self.output(arguments);
        let stderr = String::from_utf8(stderr).unwrap();
        assert_eq!(status.code(), Some(code), "{arguments}: {stderr}");
        stderr
    }

    pub fn spawn(&self, arguments: &str) -> Background {
        Background::spawn(self.command(arguments))
    }

    /// Starts `run` in the directory `run`, and waits until it is up and every stream has saved a tick.
    pub fn start(&self, arguments: &str) -> Background {
        let run = self.spawn(&format!("run {arguments} --dir run --seed 1"));
        eventually("the run has saved a tick", || {
            let (has_ended, status) = (!is_alive(run.pid()), self.status()?);
            // Until it has taken the directory, the counts are those of the last start.
            least_saved(&status).filter(|&it| it > 0 && (has_ended || status["state"] != "stopped"))
        });
        run
    }

    pub fn status(&self) -> Option<Value> {
        self.status_of("run")
    }

    pub fn status_of(&self, dir: &str) -> Option<Value> {
        serde_json::from_slice(&self.output(&format!("status --dir {dir} --json")).stdout).ok()
    }

    /// Nothing while `events` fails.
    pub fn events(&self, dir: &str) -> Vec<Value> {
        let stdout = self.output(&format!("events --dir {dir} --json")).stdout;
        serde_json::Deserializer::from_slice(&stdout).into_iter().map(Result::unwrap).collect()
    }

    /// Waits for an event of this kind with each of `parts` in its text, and gives the last such.
    pub fn await_event(&self, dir: &str, kind: &str, parts: &[&str]) -> Value {
        let has_all = |text: &str| parts.iter().all(|part| text.contains(part));
        let is_it = |it: &Value| it["kind"] == kind && has_all(it["text"].as_str().unwrap());
        eventually(&format!("there is a {kind} with {parts:?}"), || {
            self.events(dir).into_iter().rfind(is_it)
        })
    }

    /// The least that any stream has saved.
    pub fn saved(&self, dir: &str) -> Option<u64> {
        least_saved(&self.status_of(dir)?)
    }

    /// From the first status that has every count. One leaves out those that it cannot get within its second.
    pub fn count(&self, dir: &str) -> u64 {
        eventually("every stream has a count", || self.saved(dir))
    }

    /// That status of a stopped run, which may lack a count only if it has waited its time for the disks.
    pub fn stopped_status(&self, dir: &str) -> Value {
        eventually("the disks are read in time", || {
            let (began, status) = (Instant::now(), self.status_of(dir).unwrap());
            let is_whole = least_saved(&status).is_some();
            assert!(is_whole || began.elapsed() >= Duration::from_millis(750), "{status}");
            is_whole.then_some(status)
        })
    }

    pub fn stopped_count(&self, dir: &str) -> u64 {
        least_saved(&self.stopped_status(dir)).unwrap()
    }

    pub fn await_saved(&self, ticks: u64) {
        eventually(&format!("every stream saves {ticks} ticks"), || {
            self.saved("run").filter(|&saved| saved >= ticks)
        });
    }

    /// Waits until every stream has saved `more` ticks beyond the present.
    pub fn await_more(&self, dir: &str, more: u64) {
        let before = self.count(dir);
        eventually("more ticks are saved", || {
            self.saved(dir).filter(|&saved| saved >= before + more)
        });
    }

    pub fn node(&self, dir: &str, name: &str) -> Option<Value> {
        self.status_of(dir)?["nodes"].as_array()?.iter().find(|it| it["name"] == name).cloned()
    }

    pub fn pid(&self, dir: &str, node: &str) -> Option<u32> {
        self.node(dir, node)?["pid"].as_u64().map(|pid| pid as u32)
    }

    /// Sends a signal to one node of this sandbox's run.
    pub fn signal(&self, node: &str, how: rustix::process::Signal) {
        signal(eventually(&format!("{node} is up"), || self.pid("run", node)), how);
    }

    /// Has a supervisor inject a fault, or end one.
    pub fn order(&self, dir: &str, action: Action, node: &str) {
        let cluster = deploy::Cluster::open(&self.path(dir)).unwrap();
        let order = cluster.order(action, node);
        net::runtime().unwrap().block_on(order).unwrap();
    }

    /// Checks the exit code and a part of stderr.
    #[track_caller]
    pub fn expect(&self, code: i32, message: &str, arguments: &str) {
        self.spawn(arguments).expect(code, message);
    }

    /// For a run of `model.lus` to the end of `inputs.csv`.
    #[track_caller]
    pub fn assert_equals_reference(&self, dir: &str) {
        assert_eq!(
            self.ok(&format!("export --dir {dir}")),
            self.ok("reference model.lus --inputs inputs.csv")
        );
    }
}

pub fn least_saved(status: &Value) -> Option<u64> {
    status["streams"].as_array()?.iter().map(|it| it["saved"].as_u64()).min()?
}

pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(outcome) = attempt() {
            return outcome;
        }
        assert!(began.elapsed() < PATIENCE, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(50));
    }
}

/// Repeats a `trial` that a slow machine may keep from its case, until it says that it has met that.
/// A trial that finds a fault panics, and so is never repeated.
pub fn until_met(case: &str, mut trial: impl FnMut() -> bool) {
    for _ in 0..20 {
        if trial() {
            return;
        }
        eprintln!("missed the case that {case}");
    }
    panic!("no trial has met the case that {case}");
}

/// Says that a test cannot run here, which fails `.ci/run`. The test harness would hide an `eprintln!`.
pub fn skip(why: &str) {
    std::io::Write::write_all(&mut std::io::stderr(), format!("skipped: {why}\n").as_bytes())
        .unwrap();
}

pub fn boot_ms() -> u64 {
    let now = rustix::time::clock_gettime(rustix::time::ClockId::Boottime);
    now.tv_sec as u64 * 1_000 + now.tv_nsec as u64 / 1_000_000
}

/// A line for `lockstep field`, with the present time as the first member of the scan's object.
pub fn timed(scan: &str) -> String {
    let comma = if scan.ends_with("{}") { "" } else { ", " };
    scan.replacen('{', &format!(r#"{{"@taken_ms": {}{comma}"#, boot_ms()), 1) + "\n"
}
