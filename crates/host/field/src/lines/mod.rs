//! A driver in any language: scans as JSON lines in, outputs as JSON lines out.
//!
//! Neither direction waits for the other, so a program that is slow to read its outputs still has
//! its scans taken, and then gets only values that are still young.

mod doubts;
mod inbox;
mod outbox;
mod scan;
mod sink;

use crate::{Driver, Stream};
use inbox::Inbox;
use outbox::Outbox;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use std::io;
use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicBool, Ordering};

/// How long an output may wait to be noticed. A scan is noticed at once.
const POLL: Timespec = Timespec { tv_sec: 0, tv_nsec: 1_000_000 };
/// The same with no stream to follow. A scan may count as older by this much.
const IDLE_POLL: Timespec = Timespec { tv_sec: 0, tv_nsec: 4_000_000 };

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
    let mut inbox = program.scans.map(Inbox::new);
    let (mut parser, mut doubts) = (scan::Parser::default(), doubts::Doubts::default());
    while !stop.load(Ordering::Relaxed) {
        if let Some(inbox) = &mut inbox {
            let is_open = inbox.receive(|number, line, taken| {
                let parsed = parser.parse(driver, line, taken);
                let write = |scan| doubts.write(driver, scan).map_err(|it| it.to_string());
                if let Err(cause) = parsed.and_then(write) {
                    (program.refused)(number, &(cause + doubts.add(driver, taken)));
                }
            })?;
            if !is_open {
                break;
            }
        }
        if outbox.send(driver)? {
            // A line that still lies in the pipe has reached no lamp.
            if !is_deaf && rustix::io::ioctl_fionread(program.outputs) == Ok(0) {
                driver.report_told();
            }
            driver.tell(|news| outbox.push(news))?;
            outbox.send(driver)?;
        }
        driver.take_notices().into_iter().for_each(program.noticed);
        let scans = program.scans.map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN));
        let room = PollFd::from_borrowed_fd(program.outputs, PollFlags::OUT);
        let mut ready =
            Vec::from_iter(scans.into_iter().chain(outbox.is_held_up().then_some(room)));
        match poll(&mut ready, Some(if is_deaf { &IDLE_POLL } else { &POLL })) {
            Ok(_) | Err(rustix::io::Errno::INTR) => {}
            Err(errno) => return Err(Error::Io(errno.into())),
        }
    }
    Ok(())
}

/// Whether a read or a write would return at once.
fn is_ready(fd: BorrowedFd, what: PollFlags) -> io::Result<bool> {
    let mut fds = [PollFd::from_borrowed_fd(fd, what)];
    Ok(rustix::io::retry_on_intr(|| poll(&mut fds, Some(&Timespec::default())))? > 0)
}
