//! A send that no pause of this process can make late.
//!
//! A pause may fall between any look at the clock and the system call. So a timer signals this very thread
//! at the deadline, and the handler empties what the call is to send. A thread that wakes handles its
//! signals before it does anything else.
//!
//! It takes `SIGRTMIN` for good: another thread's timer may be set at any time.
#![allow(unsafe_code)]

use nix::libc;
use rustix::time::{ClockId, clock_gettime};
use std::cell::OnceCell;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::atomic::{AtomicPtr, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;
use std::{io, mem, ptr};

/// The kernel has no timer on the raw clock of leases and ages, so a deadline comes as the time that is left.
const CLOCK: ClockId = ClockId::Boottime;

/// Laid out as an `iovec`.
#[repr(C)]
struct Vector {
    bytes: AtomicPtr<u8>,
    length: AtomicUsize,
}

thread_local! {
    static VECTOR: Vector =
        const { Vector { bytes: AtomicPtr::new(ptr::null_mut()), length: AtomicUsize::new(0) } };
    static TIMER: OnceCell<Timer> = const { OnceCell::new() };
}

/// Sends without blocking, unless `left`, the time until the deadline, has run out. Gives the number
/// of bytes sent, which is then 0.
pub fn send(socket: BorrowedFd, bytes: &[u8], left: impl Fn() -> Duration) -> io::Result<usize> {
    let timer = own_timer()?;
    VECTOR.with(|vector| {
        vector.bytes.store(bytes.as_ptr().cast_mut(), SeqCst);
        vector.length.store(bytes.len(), SeqCst);
        // In this order, a pause can only bring the timer forward.
        set(timer, Duration::try_from(clock_gettime(CLOCK)).map_err(io::Error::other)? + left())?;
        // A timer that is set to the past takes a moment to go off.
        let sent = if left().is_zero() { Ok(0) } else { send_vector(socket, vector) };
        set(timer, Duration::ZERO).and(sent)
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
    VECTOR.with(|vector| vector.length.store(0, SeqCst));
}

fn send_vector(socket: BorrowedFd, vector: &Vector) -> io::Result<usize> {
    // SAFETY: all zeros is a message with no parts. The kernel only reads the vector and its bytes,
    // which the caller has borrowed.
    let sent = unsafe {
        let mut message: libc::msghdr = mem::zeroed();
        (message.msg_iov, message.msg_iovlen) = (ptr::from_ref(vector).cast_mut().cast(), 1);
        libc::sendmsg(socket.as_raw_fd(), &message, libc::MSG_NOSIGNAL | libc::MSG_DONTWAIT)
    };
    usize::try_from(sent).map_err(|_| io::Error::last_os_error())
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
        let looks = std::cell::Cell::new(0);
        let paused = || {
            if looks.replace(looks.get() + 1) > 0 {
                std::thread::sleep(Duration::from_millis(300));
            }
            Duration::from_millis(100)
        };
        assert_eq!(send(socket.as_fd(), b"late", paused).unwrap(), 0);
        assert_eq!(send(socket.as_fd(), b"over", || Duration::ZERO).unwrap(), 0);
        assert_eq!(send(socket.as_fd(), b"in time", || Duration::from_secs(600)).unwrap(), 7);
        drop(socket);
        let mut text = String::new();
        peer.read_to_string(&mut text).unwrap();
        assert_eq!(text, "in time");
    }
}
