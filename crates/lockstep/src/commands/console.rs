//! `lockstep console`, and how `run` keeps one beside it.
//!
//! It is a process of its own, so that no model value passes through the supervisor, and nothing
//! that a browser does can delay a restart.

use crate::arguments::DirArgs;
use monitor::{Console, RailwayConsole};
use rustix::process::{self, Pid, PidfdFlags, Signal, WaitId, WaitIdOptions};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{self, BufRead, BufReader, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant};
use supervisor::spawn;
use tokio::signal::unix::{SignalKind, signal};

/// Below the nodes, which keep the processor when there is too little of it.
const NICENESS: i32 = 10;
/// Below those that runs take for their nodes, and with none that browsers refuse.
const PORTS: std::ops::Range<u16> = 11_300..16_384;
const ATTEMPTS: u64 = 8;
const MOST_THREADS: usize = 4;

/// Serve the live page, the HTTP API and metrics, and print the page's address.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  lockstep console --dir bundles/client --port 7480
  lockstep console --dir run --controls
  lockstep console --dir console --listen 0.0.0.0 --port 7443")]
pub struct Args {
    #[command(flatten)]
    run: DirArgs,
    /// Serve other machines too, on this address, over TLS. It needs a bundle that was issued with --serve [default: only 127.0.0.1, without TLS].
    #[arg(long, value_name = "IP")]
    listen: Option<std::net::IpAddr>,
    /// The port [default: a free one, the same for DIR each time].
    #[arg(long, value_name = "PORT")]
    port: Option<u16>,
    /// Put the run's token in the address, which gives the page buttons that inject faults.
    #[arg(long)]
    controls: bool,
    /// End as soon as this parent process does.
    #[arg(long, hide = true)]
    parent: Option<i32>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    spawn::end_with(args.parent)?;
    rustix::thread::set_name(c"lockstep")?;
    let _ = process::nice(NICENESS);
    if args.listen.is_none() || !supervisor::memory::has_any_host() {
        cells::ration::send_freely();
    }
    let ports = args.port.map_or_else(|| usual_ports(&args.run.dir), |port| vec![port]);

    // A browser keeps the part with the token to itself.
    let announce = |address: &str, token: &str| {
        let controls = if args.controls { format!("#token={token}") } else { String::new() };
        let _ = writeln!(io::stdout(), "{address}{controls}");
    };
    if !deploy::areas::list(&args.run.dir)?.is_empty() {
        return Ok(runtime()?.block_on(
            RailwayConsole::bind(&args.run.dir, args.listen, &ports)?.serve(announce),
        )?);
    }
    let console = Console::bind(&args.run.dir, args.listen, &ports)?;
    runtime()?.block_on(async {
        let mut dismissal = args.parent.map(|_| signal(SignalKind::terminate())).transpose()?;
        let dismissed = async {
            match &mut dismissal {
                Some(dismissal) => dismissal.recv().await,
                None => std::future::pending().await,
            }
        };
        Ok(console.serve(announce, dismissed).await?)
    })
}

/// Each value for each client is a system call, and thousands of clients need a second core for those.
fn runtime() -> io::Result<tokio::runtime::Runtime> {
    let threads = std::thread::available_parallelism()?.get().min(MOST_THREADS);
    let threads = std::env::var("X_THREADS").map_or(threads, |it| it.parse().unwrap()); // TRIAL
    let batch = std::env::var("X_BATCH").is_ok(); // TRIAL
    let nice: i32 = std::env::var("X_INTERVAL").map_or(0, |it| it.parse().unwrap()); // TRIAL
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    if nice > 0 { builder.global_queue_interval(nice as u32); }
    let _ = batch;
    builder.worker_threads(threads).enable_all().build()
}

/// A directory's console comes back on the same port, so that an open page finds it again.
fn usual_ports(dir: &Path) -> Vec<u16> {
    let path = std::fs::canonicalize(dir).or_else(|_| std::path::absolute(dir)).unwrap_or_default();
    let port = |attempt| {
        let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one((&path, attempt));
        PORTS.start + (hash % PORTS.len() as u64) as u16
    };
    (0..ATTEMPTS).map(port).chain([0]).collect()
}

#[derive(clap::Args)]
pub struct ConsoleArgs {
    /// The port of the live page and the HTTP API, on 127.0.0.1 [default: a free one, the same for DIR each time].
    #[arg(long, value_name = "PORT")]
    pub console_port: Option<u16>,
    /// Serve no live page.
    #[arg(long, conflicts_with = "console_port")]
    pub no_console: bool,
    #[arg(skip)]
    pub controls: bool,
}

/// Dropping it ends the console. The supervisor reaps any child, so this holds no bare process id.
pub struct Attached(OwnedFd);

impl ConsoleArgs {
    /// A console that fails says why, and the run goes on without it.
    pub fn attach(&self, dir: &Path) -> io::Result<Option<Attached>> {
        if self.no_console {
            return Ok(None);
        }
        let mut command = spawn::this_binary();
        command.args(["console", &format!("--parent={}", std::process::id())]);
        command.args(self.console_port.map(|port| format!("--port={port}")));
        command.args(self.controls.then_some("--controls"));
        command.arg("--dir").arg(std::path::absolute(dir)?);
        let mut child = command.stdin(Stdio::null()).stdout(Stdio::piped()).spawn()?;
        let output = BufReader::new(child.stdout.take().expect("it is piped"));
        std::thread::spawn(move || {
            let message = match output.lines().next() {
                Some(Ok(address)) => format!("live page: {address}"),
                _ => "the run goes on without a live page".into(),
            };
            tracing::info!("{message}")
        });
        // A kernel without pidfds still ends the console, when this process ends.
        Ok(process::pidfd_open(Pid::from_child(&child), PidfdFlags::empty()).ok().map(Attached))
    }
}

impl Attached {
    /// At the run's end. Those who follow values get their last from the disks, which `free` lets go of.
    pub fn dismiss(self, free: impl FnOnce()) {
        let (began, _) = (Instant::now(), process::pidfd_send_signal(&self.0, Signal::TERM));
        free();
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG;
        while matches!(process::waitid(WaitId::PidFd(self.0.as_fd()), options), Ok(None))
            && began.elapsed() < deploy::api::LINGER
        {
            std::thread::sleep(Duration::from_millis(2));
        }
    }
}

impl Drop for Attached {
    fn drop(&mut self) {
        let _ = process::pidfd_send_signal(&self.0, Signal::KILL);
        let _ = process::waitid(WaitId::PidFd(self.0.as_fd()), WaitIdOptions::EXITED);
    }
}
