//! Writes that never wait, to an open file that other processes may share, and expect to block.

use rustix::fs::{FileType, Mode, OFlags, fcntl_getfl, fcntl_setfl, fstat, open};
use rustix::io::{Result, write};
use rustix::net::{SendFlags, send};
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};

pub enum Sink<'a> {
    /// The pipe or terminal, opened anew.
    Own(OwnedFd),
    /// One that cannot be, such as another user's. It stops blocking for one write at a time.
    Shared(BorrowedFd<'a>, OFlags),
    Socket(BorrowedFd<'a>),
    File(BorrowedFd<'a>),
}

impl<'a> Sink<'a> {
    pub fn new(fd: BorrowedFd<'a>) -> Self {
        let flags = OFlags::WRONLY | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
        match fstat(fd).map(|it| FileType::from_raw_mode(it.st_mode)) {
            Ok(FileType::Socket) => Self::Socket(fd),
            Ok(FileType::Fifo | FileType::CharacterDevice) => {
                let own = open(format!("/proc/self/fd/{}", fd.as_raw_fd()), flags, Mode::empty());
                let shared = |_| fcntl_getfl(fd).map(|flags| Self::Shared(fd, flags));
                own.map(Self::Own).or_else(shared).unwrap_or(Self::File(fd))
            }
            _ => Self::File(fd),
        }
    }

    pub fn write(&self, bytes: &[u8]) -> Result<usize> {
        match *self {
            Self::Own(ref fd) => write(fd, bytes),
            Self::Shared(fd, flags) => {
                fcntl_setfl(fd, flags | OFlags::NONBLOCK)?;
                let written = write(fd, bytes);
                fcntl_setfl(fd, flags).and(written)
            }
            Self::Socket(fd) => send(fd, bytes, SendFlags::DONTWAIT),
            Self::File(fd) => write(fd, bytes),
        }
    }
}
