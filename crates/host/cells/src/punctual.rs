//! A send that no pause of this process can make late, and that can be recalled from this host's kernel.
//!
//! A pause may fall between any look at the clock and the system call. So a timer signals this very thread
//! at the deadline, and the handler empties what the call is to send. A thread that wakes handles its
//! signals before it does anything else.
//!
//! Closing a socket leaves its packets in the queue for ARP and in those of the network card, and TCP sends them
//! again. So the kernel gets no copy of one byte of each message, its *key*, but only a reference to a [`Fuse`].
//!
//! It takes `SIGRTMIN` for good: another thread's timer may be set at any time.
#![allow(unsafe_code)]

use crate::fuse::{Bytes, Fuse};
use nix::errno::Errno;
use nix::fcntl::OFlag;
use nix::libc;
use rustix::time::{ClockId, clock_gettime};
use std::cell::OnceCell;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicI32, Ordering::SeqCst};
use std::time::Duration;
use std::{io, mem, ptr};

/// The kernel has no timer on the raw clock of leases and ages, so a deadline comes as the time that is left.
const CLOCK: ClockId = ClockId::Boottime;

/// The most bytes of one message.
const LONGEST: usize = 512;

thread_local! {
    /// The end of this thread's pipe from which a send takes its message.
    static SOURCE: AtomicI32 = const { AtomicI32::new(-1) };
    static SENDER: OnceCell<Sender> = const { OnceCell::new() };
}

/// Sends messages of one form, one at a time.
pub struct Outbox {
    fuse: Fuse,
    /// Where each message has its key, and the values that a key can have.
    index: usize,
    keys: Bytes,
}

impl Outbox {
    /// The byte at this `index` of each message is one of up to eight `keys`. At most `lost` messages in a row may be undelivered.
    pub fn new(index: usize, keys: &[u8], lost: u32) -> io::Result<Self> {
        let keys = std::array::from_fn(|at| keys.get(at).copied().unwrap_or(0));
        let mut outbox = Self { fuse: Fuse::new(lost)?, index, keys };
        // A machine that lacks any of these calls is found out now.
        let (key, pipe) = (outbox.fuse.light(keys, Duration::ZERO)?, Pipe::new()?);
        pipe.fill(&[0], key, &[0]).map(|()| outbox)
    }

    /// Sends without blocking, unless `left`, the time until the deadline, has run out. Gives the number of bytes sent, which
    /// is then 0. Whatever this host's kernel still has of the message after its `life`, it sends with a key of 0.
    /// The socket must be one that does not block.
    pub fn send(
        &mut self,
        socket: BorrowedFd,
        bytes: &[u8],
        life: Duration,
        left: impl Fn() -> Duration,
    ) -> io::Result<usize> {
        assert!(bytes.len() <= LONGEST, "one read empties the pipe");
        let key = self.keys.iter().position(|&it| it == bytes[self.index]);
        let key = key.ok_or(io::ErrorKind::InvalidInput)?;
        with_sender(|Sender { timer, pipe }| {
            let key = self.fuse.light(self.keys, life)?.wrapping_add(key);
            let sent =
                pipe.fill(&bytes[..self.index], key, &bytes[self.index + 1..]).and_then(|()| {
                    // In this order, a pause can only bring the timer forward.
                    let now = Duration::try_from(clock_gettime(CLOCK)).map_err(io::Error::other)?;
                    set(timer.0, now + left())?;
                    // A timer that is set to the past takes a moment to go off.
                    if left().is_zero() { Ok(0) } else { pipe.pour(socket, bytes.len()) }
                });
            let (stopped, was_empty) = (set(timer.0, Duration::ZERO), !empty_pipe());
            stopped.and(match sent {
                Err(cause) if cause.kind() == io::ErrorKind::WouldBlock && was_empty => Ok(0),
                sent => sent,
            })
        })
    }
}

/// It joins a message's parts without copying its key.
struct Pipe {
    source: OwnedFd,
    sink: OwnedFd,
}

impl Pipe {
    fn new() -> io::Result<Self> {
        let (source, sink) = nix::unistd::pipe2(OFlag::O_CLOEXEC | OFlag::O_NONBLOCK)?;
        Ok(Self { source, sink })
    }

    fn fill(&self, before: &[u8], key: *const u8, after: &[u8]) -> io::Result<()> {
        rustix::io::write(&self.sink, before)?;
        let part = libc::iovec { iov_base: key.cast_mut().cast(), iov_len: 1 };
        // SAFETY: on a pipe's sink, the call only takes a reference to the key's page.
        Errno::result(unsafe {
            libc::vmsplice(self.sink.as_raw_fd(), &part, 1, libc::SPLICE_F_NONBLOCK)
        })?;
        Ok(rustix::io::write(&self.sink, after).map(drop)?)
    }

    fn pour(&self, socket: BorrowedFd, count: usize) -> io::Result<usize> {
        let ([from, to], none) = ([self.source.as_raw_fd(), socket.as_raw_fd()], ptr::null_mut());
        // SAFETY: the call touches none of this process's memory.
        let sent = unsafe { libc::splice(from, none, to, none, count, libc::SPLICE_F_NONBLOCK) };
        Ok(Errno::result(sent)? as usize)
    }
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
    with_sender(|_| Ok(()))
}

/// What each thread that sends has of its own.
struct Sender {
    timer: Timer,
    pipe: Pipe,
}

fn with_sender<T>(act: impl FnOnce(&Sender) -> io::Result<T>) -> io::Result<T> {
    SENDER.with(|own| {
        if let Some(sender) = own.get() {
            return act(sender);
        }
        let new = Sender { timer: Timer::new()?, pipe: Pipe::new()? };
        SOURCE.with(|source| source.store(new.pipe.source.as_raw_fd(), SeqCst));
        act(own.get_or_init(|| new))
    })
}

/// Returns whether there was anything in it. A signal's handler may call it.
fn empty_pipe() -> bool {
    let (mut bytes, errno) = ([0_u8; LONGEST], Errno::last_raw());
    // SAFETY: the kernel writes only to that local.
    let count = unsafe {
        libc::read(SOURCE.with(|it| it.load(SeqCst)), bytes.as_mut_ptr().cast(), LONGEST)
    };
    Errno::set_raw(errno);
    count > 0
}

extern "C" fn empty(_: libc::c_int) {
    empty_pipe();
}

struct Timer(libc::timer_t);

impl Timer {
    fn new() -> io::Result<Self> {
        let (signal, mut timer) = (libc::SIGRTMIN(), ptr::null_mut());
        // SAFETY: all zeros is valid for these structures, and each pointer is to a local. The handler
        // only reads an atomic that needs no setting up, and a pipe.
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

    const LONG: Duration = Duration::from_secs(600);

    #[test]
    fn nothing_is_sent_after_a_pause_that_follows_the_last_look_at_the_clock() {
        let (socket, mut peer) = UnixStream::pair().unwrap();
        let mut outbox = Outbox::new(1, b"avn", 1).unwrap();
        let looks = std::cell::Cell::new(0);
        let paused = || {
            if looks.replace(looks.get() + 1) > 0 {
                std::thread::sleep(Duration::from_millis(300));
            }
            Duration::from_millis(100)
        };
        assert_eq!(outbox.send(socket.as_fd(), b"late", LONG, paused).unwrap(), 0);
        assert_eq!(outbox.send(socket.as_fd(), b"over", LONG, || Duration::ZERO).unwrap(), 0);
        assert_eq!(outbox.send(socket.as_fd(), b"in time", LONG, || LONG).unwrap(), 7);
        drop(socket);
        let mut text = String::new();
        peer.read_to_string(&mut text).unwrap();
        assert_eq!(text, "in time");
    }

    #[test]
    fn the_kernel_spoils_each_message_that_it_still_has_after_its_life_with_no_call_of_ours() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        socket.set_nodelay(true).unwrap();
        let (mut peer, mut outbox) =
            (listener.accept().unwrap().0, Outbox::new(1, b"nw", 1).unwrap());
        let mut bytes = [0; 6];
        for _ in 0..1_000 {
            outbox.send(socket.as_fd(), b"one", Duration::from_micros(50), || LONG).unwrap();
            let began = std::time::Instant::now();
            while peer.peek(&mut bytes).unwrap() < 3 || bytes[1] != 0 {
                assert!(began.elapsed() < LONG / 10, "it is never spoilt");
            }
            outbox.send(socket.as_fd(), b"two", LONG, || LONG).unwrap();
            peer.read_exact(&mut bytes).unwrap();
            assert_eq!(&bytes, b"o\0etwo");
        }
    }
}
