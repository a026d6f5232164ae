//! Follows the writes and fsyncs of one thread with ptrace.
//!
//! Most systems let a user attach only to a process's own descendants. The nodes descend from this
//! process, but not from a `strace` that it might start.

use nix::errno::Errno;
use nix::sys::ptrace::{self, Options};
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::Pid;
use std::ops::Range;
use std::path::PathBuf;

/// Where a traced thread has stopped.
#[cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]
pub enum Stop {
    BeforeWrite { descriptor: u64, bytes: Range<u64> },
    BeforeSync { descriptor: u64 },
    Synced { descriptor: u64 },
    Elsewhere,
}

/// The main thread of a process. Only the thread that attached may use it, and the process is
/// killed if that thread ends first. Each call gives `ESRCH` once the process has ended.
pub struct Tracee(Pid);

impl Tracee {
    pub fn attach(pid: u32) -> nix::Result<Self> {
        let pid = Pid::from_raw(pid as i32);
        match ptrace::seize(pid, Options::PTRACE_O_TRACESYSGOOD | Options::PTRACE_O_EXITKILL) {
            // The kernel refuses a process that is ending in the same way as a forbidden one.
            Err(Errno::EPERM)
                if std::fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default().is_empty() =>
            {
                Err(Errno::ESRCH)
            }
            seized => seized.and_then(|()| ptrace::interrupt(pid)).map(|()| Self(pid)),
        }
    }

    pub fn await_stop(&self) -> nix::Result<Stop> {
        loop {
            match waitpid(self.0, Some(WaitPidFlag::__WALL))? {
                WaitStatus::PtraceSyscall(_) => return self.system_call(),
                WaitStatus::Stopped(_, signal) => ptrace::syscall(self.0, signal)?,
                WaitStatus::Exited(..) | WaitStatus::Signaled(..) => return Err(Errno::ESRCH),
                _ => return Ok(Stop::Elsewhere),
            }
        }
    }

    pub fn resume(&self) -> nix::Result<()> {
        ptrace::syscall(self.0, None)
    }

    /// Fails if the stopped thread has been killed meanwhile.
    pub fn check_stopped(&self) -> nix::Result<()> {
        ptrace::getevent(self.0).map(drop)
    }

    pub fn detach(self) -> nix::Result<()> {
        ptrace::detach(self.0, None)
    }

    /// A link to a file that it has open.
    pub fn file(&self, descriptor: u64) -> PathBuf {
        format!("/proc/{}/fd/{descriptor}", self.0).into()
    }
}

#[cfg(target_arch = "x86_64")]
impl Tracee {
    fn system_call(&self) -> nix::Result<Stop> {
        use nix::libc::{ENOSYS, SYS_fdatasync, SYS_fsync, SYS_pwrite64};
        // A call has this result until it has run.
        const PENDING: i64 = -ENOSYS as i64;
        let registers = ptrace::getregs(self.0)?;
        let (call, descriptor) = (registers.orig_rax as i64, registers.rdi);
        let is_sync = [SYS_fsync, SYS_fdatasync].contains(&call);
        Ok(match registers.rax as i64 {
            PENDING if call == SYS_pwrite64 => {
                let bytes = registers.r10..registers.r10 + registers.rdx;
                Stop::BeforeWrite { descriptor, bytes }
            }
            PENDING if is_sync => Stop::BeforeSync { descriptor },
            0 if is_sync => Stop::Synced { descriptor },
            _ => Stop::Elsewhere,
        })
    }

    /// The call before which it has stopped does nothing, and gives this error.
    pub fn fail_call(&self, error: Errno) -> nix::Result<()> {
        let mut registers = ptrace::getregs(self.0)?;
        (registers.orig_rax, registers.rax) = (u64::MAX, -(error as i64) as u64);
        ptrace::setregs(self.0, registers)
    }
}

#[cfg(not(target_arch = "x86_64"))]
impl Tracee {
    fn system_call(&self) -> nix::Result<Stop> {
        Err(Errno::ENOSYS)
    }

    pub fn fail_call(&self, _: Errno) -> nix::Result<()> {
        Err(Errno::ENOSYS)
    }
}
