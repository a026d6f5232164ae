//! Where `tracing` events and the progress line go. A terminal on hold or a full pipe must not delay
//! a restart, so another thread writes them, and drops what it cannot keep up with.

use indicatif::{ProgressBar, ProgressStyle};
use std::io::{self, IsTerminal, Write, stderr};
use std::sync::LazyLock;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::{Duration, Instant};
use tracing::Level;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

const BACKLOG: usize = 4096;
/// How long a process that ends waits for its last lines.
pub const PATIENCE: Duration = Duration::from_secs(2);
/// Between progress lines, where stderr is not a terminal.
const LOG_INTERVAL: Duration = Duration::from_secs(5);

enum Notice {
    Line(String),
    Progress(String),
    Flush(SyncSender<()>),
}

static NOTICES: LazyLock<SyncSender<Notice>> = LazyLock::new(|| {
    let (sender, notices) = sync_channel(BACKLOG);
    std::thread::spawn(move || {
        let style = ProgressStyle::with_template("{wide_msg}").expect("the template is valid");
        let (bar, mut logged) = (ProgressBar::no_length().with_style(style), Instant::now());
        let write =
            |line: String| bar.suspend(|| drop(stderr().write_all((line + "\n").as_bytes())));
        for notice in notices {
            match notice {
                Notice::Line(line) => write(line),
                Notice::Progress(line) if stderr().is_terminal() => bar.set_message(line),
                Notice::Progress(line) if logged.elapsed() >= LOG_INTERVAL => {
                    logged = Instant::now();
                    write(line);
                }
                Notice::Progress(_) => {}
                Notice::Flush(done) => {
                    bar.finish_and_clear();
                    let _ = done.send(());
                }
            }
        }
    });
    sender
});

/// Takes one whole event in each write.
struct Queue;

impl Write for Queue {
    fn write(&mut self, event: &[u8]) -> io::Result<usize> {
        let line = String::from_utf8_lossy(event.strip_suffix(b"\n").unwrap_or(event));
        let _ = NOTICES.try_send(Notice::Line(line.into()));
        Ok(event.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// From now on, this program's events are shown as plain lines. Those of its libraries are not.
pub fn subscribe() {
    let lines = tracing_subscriber::fmt::layer().with_writer(|| Queue);
    let lines = lines.without_time().with_level(false).with_target(false);
    let own =
        Targets::from_iter([env!("CARGO_CRATE_NAME"), "supervisor"].map(|it| (it, Level::INFO)));
    tracing_subscriber::registry().with(lines).with(own).init();
}

/// Replaces the line that shows how far the run is.
pub fn progress(line: String) {
    let _ = NOTICES.try_send(Notice::Progress(line));
}

/// Waits until everything is written, unless stderr is held up, and takes the progress line away.
pub fn flush() {
    let (done, written) = sync_channel(1);
    // The queue may be full.
    std::thread::spawn(|| NOTICES.send(Notice::Flush(done)).is_ok());
    let _ = written.recv_timeout(PATIENCE);
}
