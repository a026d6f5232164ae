//! Sleeps until a scan has come, the medium has a proof, a lamp's deadline is there, or the reader has made room.

use super::outbox::unread;
use crate::{Driver, since_boot};
use rustix::event::{PollFd, PollFlags, poll};
use std::io;
use std::os::fd::BorrowedFd;
use std::time::Duration;

/// Between two looks at a lamp in the middle of a handover.
const IN_A_HANDOVER: Duration = Duration::from_millis(2);
/// While proofs come, and once they have ceased. The host may then be starting again, and waits for its drivers.
const LONGEST: Duration = Duration::from_millis(25);
const IN_A_LULL: Duration = Duration::from_millis(5);

pub struct Wait<'a> {
    scans: Option<BorrowedFd<'a>>,
    outputs: Option<BorrowedFd<'a>>,
    rung: Duration,
}

impl<'a> Wait<'a> {
    pub fn new(scans: Option<BorrowedFd<'a>>, outputs: Option<BorrowedFd<'a>>) -> Self {
        Self { scans, outputs, rung: Duration::ZERO }
    }

    /// Returns whether scans can be read. Outputs that are `held_up` wait only for their reader.
    pub fn until_due(&mut self, driver: &Driver, is_held_up: bool) -> io::Result<bool> {
        let (agenda, now) = (driver.a.agenda(), since_boot());
        let chime = agenda.chime.as_ref().filter(|_| !is_held_up);
        let longest = if now < self.rung + LONGEST { LONGEST } else { IN_A_LULL };
        let due = agenda.next_look().min(driver.b.agenda().next_look()).saturating_sub(now);
        let time = match due {
            _ if is_held_up => IN_A_LULL,
            Duration::ZERO => IN_A_HANDOVER,
            _ => due.min(longest),
        };

        let room = if is_held_up { PollFlags::OUT } else { PollFlags::empty() };
        let wanted = [
            self.scans.map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN)),
            self.outputs.map(|fd| PollFd::from_borrowed_fd(fd, room)),
            chime.map(|it| PollFd::new(it, PollFlags::IN)),
        ];
        let mut fds = Vec::from_iter(wanted.iter().flatten().cloned());
        match poll(&mut fds, time.try_into().ok().as_ref()) {
            Ok(_) | Err(rustix::io::Errno::INTR) => {}
            Err(errno) => return Err(errno.into()),
        }
        let mut found = fds.iter().map(PollFd::revents);
        let [scans, outputs, ring] =
            wanted.map(|it| it.and_then(|_| found.next()).unwrap_or(PollFlags::empty()));
        if let Some(chime) = chime.filter(|_| !ring.is_empty()) {
            chime.rearm();
            self.rung = now;
        }
        // Beside a standby it writes nothing, and so would never meet a broken pipe.
        if outputs.intersects(PollFlags::ERR | PollFlags::HUP) {
            return Err(unread());
        }
        Ok(!scans.is_empty())
    }
}
