//! A process of its own, in which no clock has been read yet, and which has its own `dlsym`.
#![allow(unsafe_code)]

use nix::sys::signal::{SigSet, Signal, raise};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use std::ffi::{c_char, c_void};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

static HANDLER_HAS_LOOKED_UP: AtomicBool = AtomicBool::new(false);

/// The real one takes a lock that every new thread takes too. A signal is blocked while its handler runs.
#[unsafe(no_mangle)]
extern "C" fn dlsym(_: *mut c_void, _: *const c_char) -> *mut c_void {
    let is_in_handler = SigSet::thread_get_mask().unwrap().contains(Signal::SIGPROF);
    HANDLER_HAS_LOOKED_UP.fetch_or(is_in_handler, Relaxed);
    std::ptr::null_mut()
}

#[test]
fn a_readers_first_rest_looks_up_no_symbol() {
    let (all, mut one) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    one.set((0..CpuSet::MAX_CPU).find(|&core| all.is_set(core)).unwrap());
    sched_setaffinity(None, &one).unwrap();
    cells::ration::limit_cpu().unwrap();
    raise(Signal::SIGPROF).unwrap();
    assert!(!HANDLER_HAS_LOOKED_UP.load(Relaxed));
}
