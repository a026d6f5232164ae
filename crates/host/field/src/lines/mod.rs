//! A driver in any language: scans as JSON lines in, outputs as JSON lines out.
//!
//! Neither direction waits for the other, so a program that is slow to read its outputs still has
//! its scans taken, and then gets only values that are still young.

mod inbox;
mod outbox;
mod readback;
mod scan;
mod scans;
mod sink;
mod wait;

pub use scan::TAKEN;
pub use sink::can_confirm;

use crate::{Driver, Stream};
use outbox::Outbox;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use scans::Scans;
use std::io;
use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicBool, Ordering};
use wait::Wait;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Driver(#[from] crate::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// The program at the other end.
pub struct Program<'a> {
    /// None if it supplies no inputs.
    pub scans: Option<BorrowedFd<'a>>,
    pub outputs: BorrowedFd<'a>,
    /// Hears the line number and the cause of each scan that is refused.
    pub refused: &'a mut dyn FnMut(u64, &str),
    /// Hears the driver's [notices](Driver::take_notices).
    pub noticed: fn(crate::Error),
}

/// Serves until the scans end or `stop` is set. The last word on each stream is that it is not live.
pub fn serve(
    driver: &mut Driver,
    streams: &[Stream],
    mut program: Program,
    stop: &AtomicBool,
) -> Result<(), Error> {
    let mut outbox = Outbox::new(program.outputs);
    let outcome = exchange(driver, streams.is_empty(), &mut program, &mut outbox, stop);
    outcome.and(outbox.close(driver, streams).map_err(Error::Io))
}

fn exchange(
    driver: &mut Driver,
    is_deaf: bool,
    program: &mut Program,
    outbox: &mut Outbox,
    stop: &AtomicBool,
) -> Result<(), Error> {
    let (mut scans, mut has_scans) = (program.scans.map(Scans::new), false);
    let mut wait = Wait::new(program.scans, (!is_deaf).then_some(program.outputs));
    while !stop.load(Ordering::Relaxed) {
        if let Some(scans) = scans.as_mut().filter(|_| has_scans) {
            let is_open = scans.receive()?;
            scans.write(driver, program)?;
            if !is_open {
                break;
            }
        }
        if outbox.send(driver)? {
            // A line that still lies in the pipe has reached no lamp.
            if !is_deaf && outbox.has_been_read() {
                driver.report_told();
            }
            driver.withhold_pulse(!is_deaf && outbox.is_ignored_for(driver.max_age() / 2));
            driver.tell()?.for_each(|news| outbox.push(news));
            outbox.send(driver)?;
        } else {
            // A host that starts again waits for its drivers.
            driver.review()?;
        }
        // What it has just written must not hide what the reader takes next.
        outbox.has_been_read();
        driver.soundness()?;
        driver.take_notices().into_iter().for_each(program.noticed);
        has_scans = wait.until_due(driver, outbox.is_held_up())?;
    }
    Ok(())
}

/// Whether a read or a write would return at once.
fn is_ready(fd: BorrowedFd, what: PollFlags) -> io::Result<bool> {
    let mut fds = [PollFd::from_borrowed_fd(fd, what)];
    Ok(rustix::io::retry_on_intr(|| poll(&mut fds, Some(&Timespec::default())))? > 0)
}
