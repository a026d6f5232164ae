//! Bytes that the kernel itself wipes at a set time, or when this process dies.
//!
//! A process that is paused or frozen runs no code, but its asynchronous polls still complete. The kernel then writes
//! an event into the next slot of a ring that the process has mapped. The bytes lie in that very slot, and the poll is
//! one of a timer. The end of the process cancels the poll, which gives an event too. See `io_submit(2)`.
#![allow(unsafe_code)]

use nix::libc;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::ptr;
use std::time::Duration;

/// The first field of an event, which the kernel copies from the request.
pub type Bytes = [u8; 8];

/// The kernel's `aio_ring`. A context's number is its address, and its slots follow it.
#[repr(C)]
struct Ring {
    _id_size_and_head: [u32; 3],
    tail: u32,
    magic: u32,
    _compatible_features: u32,
    incompatible_features: u32,
    _header_length: u32,
}

/// The kernel's `io_event`.
type Slot = [Bytes; 4];

const MAGIC: u32 = 0xa10a_10a1;
const IOCB_CMD_POLL: u16 = 5;

/// The ring is left to the [heir](crate::heir).
pub struct Fuse {
    ring: usize,
    timer: OwnedFd,
    is_polled: bool,
}

impl Fuse {
    /// Bytes that have been wiped stay so until it has blown `spares` more times.
    pub fn new(spares: u32) -> io::Result<Self> {
        crate::heir::appoint()?;
        let timer = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)?;
        let (mut ring, events) = (0_usize, libc::c_long::from(spares) + 1);
        // SAFETY: the kernel writes only to that local, and has mapped the ring if it succeeds.
        let header = unsafe {
            check(libc::syscall(libc::SYS_io_setup, events, &raw mut ring))?;
            (ring as *const Ring).read_volatile()
        };
        match (header.magic, header.incompatible_features) {
            (MAGIC, 0) => Ok(Self { ring, timer, is_polled: false }),
            _ => Err(io::Error::other("the kernel's ring of events has an unknown form")),
        }
    }

    /// Gives the address of a copy of the `bytes`, which are zeros once that `time` has passed. If the last copy has
    /// not been wiped yet, this is the same one.
    pub fn light(&mut self, bytes: Bytes, time: Duration) -> io::Result<*const u8> {
        // From here on, no event comes until the timer is set again.
        self.set(Duration::ZERO)?;
        if !self.is_polled || self.take_event()? {
            self.is_polled = false;
            self.poll()?;
            self.is_polled = true;
        }
        let ring = self.ring as *mut Ring;
        // SAFETY: the ring stays mapped, its tail is one of its slots, and nothing reads a slot before its event.
        let slot = unsafe {
            let tail = (&raw const (*ring).tail).read_volatile();
            let slot = ring.add(1).cast::<Slot>().add(tail as usize).cast::<Bytes>();
            slot.write_volatile(bytes);
            slot
        };
        self.set(time.max(Duration::from_nanos(1)))?;
        Ok(slot.cast_const().cast())
    }

    /// Zero stops it.
    fn set(&self, time: Duration) -> io::Result<()> {
        let it_value = time.try_into().map_err(io::Error::other)?;
        let setting = Itimerspec { it_value, it_interval: Timespec::default() };
        Ok(timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting).map(drop)?)
    }

    fn poll(&self) -> io::Result<()> {
        // SAFETY: all zeros is a valid request. The kernel reads it only during the call.
        unsafe {
            let mut request: libc::iocb = std::mem::zeroed();
            (request.aio_lio_opcode, request.aio_buf) = (IOCB_CMD_POLL, libc::POLLIN as u64);
            request.aio_fildes = self.timer.as_raw_fd() as u32;
            let (requests, count) = ([&raw mut request], 1 as libc::c_long);
            check(libc::syscall(libc::SYS_io_submit, self.ring, count, requests.as_ptr())).map(drop)
        }
    }

    fn take_event(&self) -> io::Result<bool> {
        let (mut event, [least, most]) = (Slot::default(), [0 as libc::c_long, 1]);
        let no_limit = ptr::null::<libc::timespec>();
        // SAFETY: the kernel writes at most one event, to that local.
        let count = unsafe {
            libc::syscall(libc::SYS_io_getevents, self.ring, least, most, &raw mut event, no_limit)
        };
        Ok(check(count)? == 1)
    }
}

fn check(outcome: libc::c_long) -> io::Result<libc::c_long> {
    if outcome >= 0 { Ok(outcome) } else { Err(io::Error::last_os_error()) }
}
