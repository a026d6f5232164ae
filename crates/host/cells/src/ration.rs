//! Limits on what reading history may take from a small machine that runs controllers.
//!
//! A low priority cannot do this. Linux shares a core equally among sessions and services, whatever the
//! priorities inside each, and it handles packets before any process.

use nix::errno::Errno;
use nix::libc;
use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, sigaction};
use rustix::time::{ClockId, clock_gettime};
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// A reader gets one part in so many of the machine. With this many cores there is no limit, since
/// `verify` uses at most eight.
const PARTS: u64 = 16;
/// A small virtual machine spends about a sixteenth of a core on sending this much.
const BYTES_PER_CORE_SECOND: u32 = 2_000_000;
/// A peer gets more, since a recorder that catches up must outrun its zone's logs.
const PEER_PARTS: u32 = 4;
/// The replies for which `status` and a change wait are usually shorter than this.
const SHORT_BYTES: u64 = 128 << 10;
/// How much CPU time a process uses between two rests. The kernel rounds it up to its own tick.
const BURST: libc::timeval = libc::timeval { tv_sec: 0, tv_usec: 1_000 };

static CORES: LazyLock<u64> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, |it| it.get() as u64));
/// The process's CPU time for which it has rested, and when its latest rest ends.
static PAID_NS: AtomicU64 = AtomicU64::new(0);
static RESTED_NS: AtomicU64 = AtomicU64::new(0);
static SENDS_FREELY: AtomicBool = AtomicBool::new(false);

pub fn is_small_machine() -> bool {
    *CORES < PARTS
}

/// For a process whose replies can get in no medium's way.
pub fn send_freely() {
    SENDS_FREELY.store(true, Relaxed);
}

/// Has the kernel spread out this TCP socket's next reply, unless that is known to be short. So no queue
/// forms in front of the media's datagrams.
#[allow(unsafe_code)]
pub fn limit_sending(socket: BorrowedFd, bytes: Option<u64>, to_peer: bool) -> io::Result<()> {
    if is_small_machine() && !SENDS_FREELY.load(Relaxed) {
        let is_short = bytes.is_some_and(|it| it <= SHORT_BYTES);
        let parts = *CORES as u32 * if to_peer { PEER_PARTS } else { 1 };
        let rate = if is_short { u32::MAX } else { BYTES_PER_CORE_SECOND * parts };
        let (value, size) = ((&raw const rate).cast(), size_of_val(&rate) as libc::socklen_t);
        // SAFETY: this option reads one `u32` through the pointer.
        Errno::result(unsafe {
            libc::setsockopt(
                socket.as_raw_fd(),
                libc::SOL_SOCKET,
                libc::SO_MAX_PACING_RATE,
                value,
                size,
            )
        })?;
    }
    Ok(())
}

/// Holds the whole process to its part of the cores from now on. Any thread may be made to rest at any point,
/// even with a lock, so no node may call this.
#[allow(unsafe_code)]
pub fn limit_cpu() -> io::Result<()> {
    if is_small_machine() {
        let action =
            SigAction::new(SigHandler::Handler(rest), SaFlags::SA_RESTART, SigSet::empty());
        let timer = libc::itimerval { it_interval: BURST, it_value: BURST };
        // The first reading looks a symbol up under the C library's lock, which an interrupted thread may hold.
        let _ = clock_gettime(ClockId::Monotonic);
        // SAFETY: the handler only reads clocks, uses atomics and sleeps. Those and `CORES` have been set up.
        unsafe { sigaction(Signal::SIGPROF, &action) }?;
        // SAFETY: the call reads one `itimerval`, and writes nothing through a null pointer.
        Errno::result(unsafe { libc::setitimer(libc::ITIMER_PROF, &timer, std::ptr::null_mut()) })?;
    }
    Ok(())
}

/// The kernel calls this on the thread that is running. Threads that rest at once queue behind each other.
extern "C" fn rest(_: libc::c_int) {
    let [used, now] = [ClockId::ProcessCPUTime, ClockId::Monotonic]
        .map(clock_gettime)
        .map(|time| time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64);
    let unpaid = used.saturating_sub(PAID_NS.fetch_max(used, Relaxed));
    let price = unpaid * PARTS / *CORES;
    RESTED_NS.fetch_max(now.saturating_sub(unpaid), Relaxed);
    let end = RESTED_NS.fetch_add(price, Relaxed) + price;
    std::thread::sleep(Duration::from_nanos(end.saturating_sub(now)));
}
