//! Keeps the host's [linker](node::linker) running.
//!
//! The linker is a driver and no node. It outlives each plan, so that it keeps count of trains through a change.

use crate::spawn;
use deploy::HostBundle;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use std::io::{self, BufRead, BufReader, Write};
use std::path::Path;
use std::process::Child;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// A linker that has lived this long is started again at once. Any other waits until this time is up.
const SOUND: Duration = Duration::from_millis(250);
/// A linker hangs if so many looks in a row find no beat. A freeze of the whole machine costs only one look.
const LOOKS: u32 = 8;
const LOOK: Timespec = Timespec { tv_sec: 0, tv_nsec: 250_000_000 };

/// Starts the linker with the first plan that has links. It ends with this process.
pub fn ensure(bundle: &HostBundle) -> io::Result<()> {
    static IS_STARTED: AtomicBool = AtomicBool::new(false);
    if !bundle.settings.field.links.by_input.is_empty() && !IS_STARTED.swap(true, Ordering::Relaxed)
    {
        let (data, keys) = (bundle.data.clone(), deploy::stored::json(&bundle.network.credentials));
        std::thread::Builder::new()
            .name("linker".into())
            .spawn(move || keep_running(&data, &keys))?;
    }
    Ok(())
}

/// The address of a host of an abandoned incarnation that the linker hears.
pub fn abandoned() -> Option<String> {
    Some(last_beat().clone()).filter(|it| !it.is_empty())
}

fn last_beat() -> MutexGuard<'static, String> {
    static TEXT: Mutex<String> = Mutex::new(String::new());
    net::lock(&TEXT)
}

/// The host's keys go by a pipe, since all drivers read the catalogue.
fn keep_running(data: &Path, keys: &[u8]) {
    loop {
        let began = Instant::now();
        match spawn::linker(data).and_then(|it| await_end(it, keys)) {
            Ok(()) => tracing::warn!("the linker has ended; restarting it"),
            Err(error) => tracing::warn!("the linker could not be started: {error}"),
        }
        std::thread::sleep(SOUND.saturating_sub(began.elapsed()));
    }
}

/// Ends a linker whose beats have stopped, since no standby takes over from it. The table of processes reaps every
/// child, so only the end of its output shows that this one has ended.
fn await_end(mut linker: Child, keys: &[u8]) -> io::Result<()> {
    linker.stdin.take().expect("it has a pipe").write_all(keys)?;
    let (mut beats, mut missed) =
        (BufReader::new(linker.stdout.take().expect("it has a pipe")), None);
    loop {
        let pipe = PollFd::new(beats.get_ref(), PollFlags::IN);
        if !beats.buffer().is_empty() || poll(&mut [pipe], Some(&LOOK)).is_ok_and(|it| it > 0) {
            let Some(beat) = (&mut beats).lines().next().transpose()? else { return Ok(()) };
            *last_beat() = beat;
            missed = Some(0);
        }
        missed = missed.map(|it| it + 1);
        if missed.take_if(|it| *it > LOOKS).is_some() {
            tracing::warn!("the linker hangs; ending it");
            let _ = linker.kill();
        }
    }
}
