//! A child that shares this process's memory, and so frees it in its place.
//!
//! The kernel takes up to a tenth of a second to free memory that has a [fuse](crate::fuse) in it. Until then the last user
//! of that memory keeps its locks and sockets, and its parent sees no exit. That would make every restart a slow one.
#![allow(unsafe_code)]

use nix::fcntl::OFlag;
use nix::libc::{self, c_int, c_long, c_uint, c_void};
use nix::sys::signal::{SigSet, SigmaskHow};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Mutex;

const STACK: usize = 64 << 10;

/// The heir ends when this is closed, which each thread lets go of only after the memory.
static LIFELINE: Mutex<Option<OwnedFd>> = Mutex::new(None);

/// Starts it, unless this process has one.
pub fn appoint() -> io::Result<()> {
    let mut lifeline = LIFELINE.lock().expect("no holder panics");
    if lifeline.is_some() {
        return Ok(());
    }
    let (source, sink) = nix::unistd::pipe2(OFlag::O_CLOEXEC)?;
    let stack = vec![0_u128; STACK / size_of::<u128>()].leak().as_mut_ptr_range().end;
    let mask = SigSet::all().thread_swap_mask(SigmaskHow::SIG_SETMASK)?;
    // SAFETY: the child has a stack of its own for good, takes no signal, and makes only system calls.
    let child = unsafe {
        libc::clone(outlive, stack.cast(), libc::CLONE_VM, source.as_raw_fd() as *mut c_void)
    };
    let outcome = nix::errno::Errno::result(child);
    mask.thread_set_mask()?;
    *lifeline = Some(outcome.map(|_| sink)?);
    Ok(())
}

/// It shares its parent's `errno`, so it makes no call that can fail, but for `close_range` before Linux 5.9.
extern "C" fn outlive(source: *mut c_void) -> c_int {
    let (source, mut byte) = (source as c_long, 0_u8);
    let [none, first, last] = [0, 1, c_long::from(c_uint::MAX)];
    // SAFETY: it has its own copies of the descriptors, and the kernel writes only to that local.
    unsafe {
        // A signal to its parent's group must not end it first.
        libc::syscall(libc::SYS_setsid);
        libc::syscall(libc::SYS_prctl, c_long::from(libc::PR_SET_NAME), c"lockstep-heir".as_ptr());
        if source != 0 {
            libc::syscall(libc::SYS_dup3, source, none, none);
        }
        if libc::syscall(libc::SYS_close_range, first, last, none) == 0 {
            libc::syscall(libc::SYS_read, none, &raw mut byte, first);
        }
    }
    0
}
