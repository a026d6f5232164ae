//! A supervisor's messages. A terminal on hold or a full pipe must not delay a restart, so another
//! thread writes them, and drops what it cannot keep up with.

use indicatif::{ProgressBar, ProgressStyle};
use std::io::{IsTerminal, Write, stderr};
use std::sync::LazyLock;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::{Duration, Instant};

const BACKLOG: usize = 4096;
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

pub fn post(line: String) {
    let _ = NOTICES.try_send(Notice::Line(line));
}

/// Replaces the line that shows how far the run is.
pub fn progress(line: String) {
    let _ = NOTICES.try_send(Notice::Progress(line));
}

/// Waits until everything is written, and takes the progress line away.
pub fn flush() {
    let (done, written) = sync_channel(1);
    let _ = NOTICES.send(Notice::Flush(done));
    let _ = written.recv();
}
