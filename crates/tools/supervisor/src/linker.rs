//! Keeps the host's [linker](node::linker) running.
//!
//! The linker is a driver and no node. It outlives each plan, so that it keeps count of trains through a change.

use crate::spawn;
use deploy::HostBundle;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

/// A linker that has lived this long is started again at once. Any other waits until this time is up.
const SOUND: Duration = Duration::from_millis(250);

/// Starts the linker with the first plan that has links. It ends with this process.
pub fn ensure(bundle: &HostBundle) -> io::Result<()> {
    static IS_STARTED: AtomicBool = AtomicBool::new(false);
    if !bundle.settings.field.links.by_input.is_empty() && !IS_STARTED.swap(true, Ordering::Relaxed)
    {
        let data = bundle.data.clone();
        std::thread::Builder::new().name("linker".into()).spawn(move || keep_running(&data))?;
    }
    Ok(())
}

fn keep_running(data: &Path) {
    loop {
        let began = Instant::now();
        // The table of processes reaps every child, so only the end of its output shows that this one has ended.
        let output =
            spawn::linker(data).map(|mut child| child.stdout.take().expect("it has a pipe"));
        match output.and_then(|mut it| io::copy(&mut it, &mut io::sink())) {
            Ok(_) => tracing::warn!("the linker has ended; restarting it"),
            Err(error) => tracing::warn!("the linker could not be started: {error}"),
        }
        std::thread::sleep(SOUND.saturating_sub(began.elapsed()));
    }
}
