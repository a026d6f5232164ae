//! A driver in any language: scans as JSON lines in, outputs as JSON lines out.
//!
//! Neither direction waits for the other, so a program that is slow to read its outputs still has
//! its scans taken, and then gets only values that are still young.

mod inbox;
mod outbox;
mod pipe;
mod readback;
mod room;
mod scan;
mod sink;

pub use sink::can_confirm;

use crate::{Driver, Stream};
use inbox::Inbox;
use outbox::Outbox;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use scan::Parser;
use std::io;
use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

/// How long an output may wait to be noticed. A scan is noticed at once.
const POLL: Timespec = Timespec { tv_sec: 0, tv_nsec: 1_000_000 };
/// The same with no stream to follow, or on a [small machine](crate::is_small_machine), where each look takes time from
/// the controllers. A scan may count as older by this much.
const SLOW_POLL: Timespec = Timespec { tv_sec: 0, tv_nsec: 4_000_000 };
/// How long a backlog of scans is worked on, before the outputs have their turn.
const TURN: Duration = Duration::from_millis(2);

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
    let mut parsers = Default::default();
    let period = if is_deaf || crate::is_small_machine() { SLOW_POLL } else { POLL };
    while !stop.load(Ordering::Relaxed) {
        if let Some(inbox) = &mut inbox {
            let (looked, is_open) = (crate::since_boot(), inbox.receive()?);
            write_scans(driver, inbox, &mut parsers, program)?;
            driver.a.note_queue(looked)?;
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
        let room = if outbox.is_held_up() { PollFlags::OUT } else { PollFlags::empty() };
        let outputs = (!is_deaf).then(|| PollFd::from_borrowed_fd(program.outputs, room));
        let scans = program.scans.map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN));
        let mut ready = Vec::from_iter(outputs.into_iter().chain(scans));
        let has_backlog = inbox.as_ref().is_some_and(Inbox::has_backlog);
        match poll(&mut ready, Some(&if has_backlog { Timespec::default() } else { period })) {
            Ok(_) | Err(rustix::io::Errno::INTR) => {}
            Err(errno) => return Err(Error::Io(errno.into())),
        }
        // Beside a standby it writes nothing, and so would never meet a broken pipe.
        if !is_deaf && ready[0].revents().intersects(PollFlags::ERR | PollFlags::HUP) {
            return Err(outbox::unread().into());
        }
    }
    Ok(())
}

/// Takes the lines that have come, for one turn or up to one that is refused. Each channel parses its own copy. Every
/// line's trains are counted, and the controllers are shown the last.
fn write_scans(
    driver: &mut Driver,
    inbox: &mut Inbox,
    [parser_a, parser_b]: &mut [Parser; 2],
    program: &mut Program,
) -> Result<(), crate::Error> {
    let (began, mut taken, mut refusal) = (Instant::now(), None, None);
    loop {
        let [a, b] = inbox.next_line();
        driver.note_agreement(a.is_some() == b.is_some());
        let Some((a, b)) = a.zip(b) else { break };
        if taken.is_some() && a.is_repeat && b.is_repeat {
            taken = Some([a.since, b.since]);
            // Such a line takes less time than a look at the clock.
            if a.number % 256 != 0 {
                continue;
            }
        } else {
            let [names_a, names_b] = driver.names();
            let scans = [
                parser_a.parse::<0>(names_a, a.text(), a.since),
                parser_b.parse::<1>(names_b, b.text(), b.since),
            ];
            driver.note_agreement(scans[0].is_ok() == scans[1].is_ok());
            let outcome = match scans {
                [Ok(a), Ok(b)] => {
                    driver.count_scan([a, b], taken.is_some()).map_err(|it| it.to_string())
                }
                [Err(cause), _] | [_, Err(cause)] => Err(cause),
            };
            match outcome {
                Ok(()) => taken = Some([a.since, b.since]),
                Err(cause) => refusal = Some((a.number, cause)),
            }
        }
        if refusal.is_some() || began.elapsed() >= TURN {
            break;
        }
    }
    driver.soundness()?;
    taken.map_or(Ok(()), |taken| driver.show_scan(taken))?;
    if let Some((number, mut cause)) = refusal {
        if driver.lose_scan() {
            cause += "; later lines renew nothing until each input has been named again";
        }
        (program.refused)(number, &cause);
    }
    Ok(())
}

/// Whether a read or a write would return at once.
fn is_ready(fd: BorrowedFd, what: PollFlags) -> io::Result<bool> {
    let mut fds = [PollFd::from_borrowed_fd(fd, what)];
    Ok(rustix::io::retry_on_intr(|| poll(&mut fds, Some(&Timespec::default())))? > 0)
}
