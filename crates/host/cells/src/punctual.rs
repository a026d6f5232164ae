//! A send that no pause of this process can make late, and that can be recalled from this host's kernel.
//!
//! A pause may fall between any look at the clock and the system call. So a timer signals this very thread
//! at the deadline, and the handler empties what the call is to send. A thread that wakes handles its
//! signals before it does anything else.
//!
//! Closing a socket leaves its packets in the queue for ARP and in those of the network card. So the kernel
//! gets no copy of the bytes, only a file's page, in which they can still be spoilt.
//!
//! It takes `SIGRTMIN` for good: another thread's timer may be set at any time.
#![allow(unsafe_code)]

use nix::libc;
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::time::{ClockId, clock_gettime};
use std::cell::OnceCell;
use std::fs::File;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicI64, Ordering::SeqCst};
use std::time::Duration;
use std::{io, mem, ptr};

/// The kernel has no timer on the raw clock of leases and ages, so a deadline comes as the time that is left.
const CLOCK: ClockId = ClockId::Boottime;

/// The most bytes of one message. No slot crosses a page.
const SLOT: usize = 512;
/// Past the end of any outbox.
const NOWHERE: i64 = 1 << 30;

thread_local! {
    /// Where in its file the send that is under way finds its bytes.
    static OFFSET: AtomicI64 = const { AtomicI64::new(NOWHERE) };
    static TIMER: OnceCell<Timer> = const { OnceCell::new() };
}

/// The last few messages of one socket.
pub struct Outbox {
    file: File,
    slots: u16,
    next: u16,
}

impl Outbox {
    /// Fewer than `slots` messages may be undelivered when another is sent.
    pub fn new(slots: u16) -> io::Result<Self> {
        Ok(Self { file: memfd_create("outbox", MemfdFlags::CLOEXEC)?.into(), slots, next: 0 })
    }

    /// Sends without blocking, unless `left`, the time until the deadline, has run out. Gives the number
    /// of bytes sent, which is then 0. The socket must be one that does not block.
    pub fn send(
        &mut self,
        socket: BorrowedFd,
        bytes: &[u8],
        left: impl Fn() -> Duration,
    ) -> io::Result<usize> {
        assert!(bytes.len() <= SLOT, "a message fits its slot");
        let (timer, start) = (own_timer()?, start_of(self.next));
        self.file.write_all_at(bytes, start.into())?;
        let sent = OFFSET.with(|offset| {
            offset.store(start.into(), SeqCst);
            // In this order, a pause can only bring the timer forward.
            set(
                timer,
                Duration::try_from(clock_gettime(CLOCK)).map_err(io::Error::other)? + left(),
            )?;
            // A timer that is set to the past takes a moment to go off.
            let sent =
                if left().is_zero() { Ok(0) } else { self.send_from(socket, offset, bytes.len()) };
            set(timer, Duration::ZERO).and(sent)
        })?;
        self.next = (self.next + u16::from(sent > 0)) % self.slots;
        Ok(sent)
    }

    fn send_from(&self, socket: BorrowedFd, offset: &AtomicI64, count: usize) -> io::Result<usize> {
        let [to, from] = [socket.as_raw_fd(), self.file.as_raw_fd()];
        // SAFETY: the kernel touches only the offset, which is borrowed, and no handler runs while it does.
        let sent = unsafe { libc::sendfile64(to, from, offset.as_ptr(), count) };
        usize::try_from(sent).map_err(|_| io::Error::last_os_error())
    }

    /// Sets the byte at this `index` in every message that has not left this host. One byte cannot be torn.
    pub fn spoil(&self, index: u8, byte: u8) -> io::Result<()> {
        let mut places = (0..self.slots).map(|slot| start_of(slot) + u32::from(index));
        places.try_for_each(|at| self.file.write_all_at(&[byte], at.into()))
    }
}

fn start_of(slot: u16) -> u32 {
    u32::from(slot) * SLOT as u32
}

/// Has a TCP socket that is yet to connect wait about this long, and not 200 ms, before it sends a segment again. Its
/// `TCP_USER_TIMEOUT` counts only from the second such wait's end. Returns false on Linux before 6.15.
pub fn resend_after(socket: BorrowedFd, wait: Duration) -> bool {
    const TCP_RTO_MIN_US: libc::c_int = 45;
    // The kernel takes no less than two of its ticks.
    [5_000, 10_000, 20_000].into_iter().any(|least| {
        let micros = wait.as_micros().clamp(least, 200_000) as libc::c_int;
        let (value, size) =
            (ptr::from_ref(&micros).cast(), size_of_val(&micros) as libc::socklen_t);
        // SAFETY: the kernel only reads that local.
        unsafe {
            libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MIN_US, value, size)
                == 0
        }
    })
}

/// Makes this thread's timer if it has none, so that a failure to can be told from the socket's.
pub fn prepare() -> io::Result<()> {
    own_timer().map(drop)
}

fn own_timer() -> io::Result<libc::timer_t> {
    TIMER.with(|own| match own.get() {
        Some(timer) => Ok(timer.0),
        None => Timer::new().map(|new| own.get_or_init(|| new).0),
    })
}

extern "C" fn empty(_: libc::c_int) {
    OFFSET.with(|offset| offset.store(NOWHERE, SeqCst));
}

struct Timer(libc::timer_t);

impl Timer {
    fn new() -> io::Result<Self> {
        let (signal, mut timer) = (libc::SIGRTMIN(), ptr::null_mut());
        // SAFETY: all zeros is valid for these structures, and each pointer is to a local. The handler
        // only stores to an atomic that needs no setting up.
        unsafe {
            let (mut action, mut event): (libc::sigaction, libc::sigevent) = mem::zeroed();
            action.sa_sigaction = empty as extern "C" fn(_) as usize;
            action.sa_flags = libc::SA_RESTART;
            check(libc::sigaddset(&mut action.sa_mask, signal))?;
            check(libc::sigaction(signal, &action, ptr::null_mut()))?;
            check(libc::sigprocmask(libc::SIG_UNBLOCK, &action.sa_mask, ptr::null_mut()))?;
            (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, signal);
            event.sigev_notify_thread_id = libc::gettid();
            check(libc::timer_create(CLOCK as _, &mut event, &mut timer))?;
        }
        Ok(Self(timer))
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        // SAFETY: it was created, and its thread is ending.
        unsafe { libc::timer_delete(self.0) };
    }
}

/// Zero stops it.
fn set(timer: libc::timer_t, at: Duration) -> io::Result<()> {
    // SAFETY: all zeros is a valid setting, and the timer is this thread's.
    check(unsafe {
        let mut setting: libc::itimerspec = mem::zeroed();
        setting.it_value.tv_sec = at.as_secs() as _;
        setting.it_value.tv_nsec = at.subsec_nanos() as _;
        libc::timer_settime(timer, libc::TIMER_ABSTIME, &setting, ptr::null_mut())
    })
}

fn check(outcome: libc::c_int) -> io::Result<()> {
    if outcome == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Read;
    use std::os::fd::AsFd;
    use std::os::unix::net::UnixStream;

    #[test]
    fn nothing_is_sent_after_a_pause_that_follows_the_last_look_at_the_clock() {
        let (socket, mut peer) = UnixStream::pair().unwrap();
        let mut outbox = Outbox::new(1).unwrap();
        let looks = std::cell::Cell::new(0);
        let paused = || {
            if looks.replace(looks.get() + 1) > 0 {
                std::thread::sleep(Duration::from_millis(300));
            }
            Duration::from_millis(100)
        };
        assert_eq!(outbox.send(socket.as_fd(), b"late", paused).unwrap(), 0);
        assert_eq!(outbox.send(socket.as_fd(), b"over", || Duration::ZERO).unwrap(), 0);
        assert_eq!(
            outbox.send(socket.as_fd(), b"in time", || Duration::from_secs(600)).unwrap(),
            7
        );
        drop(socket);
        let mut text = String::new();
        peer.read_to_string(&mut text).unwrap();
        assert_eq!(text, "in time");
    }

    #[test]
    fn messages_that_this_hosts_kernel_still_has_can_be_spoilt() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut outbox = Outbox::new(2).unwrap();
        for message in [b"one", b"two"] {
            assert_eq!(
                outbox.send(socket.as_fd(), message, || Duration::from_secs(600)).unwrap(),
                3
            );
        }
        outbox.spoil(1, b'-').unwrap();
        drop((socket, outbox));
        assert_eq!(io::read_to_string(listener.accept().unwrap().0).unwrap(), "o-et-o");
    }
}
