//! Writes that never wait, to an open file that other processes may share, and expect to block.

use rustix::fs::{FileType, Mode, OFlags, fcntl_getfl, fcntl_setfl, fstat, makedev, open};
use rustix::io::{Result, write};
use rustix::net::sockopt::socket_domain;
use rustix::net::{AddressFamily, SendFlags, send};
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};

/// Whether it can be told that lines written to `fd` have been read, which a handover of lamps waits for.
pub fn can_confirm(fd: BorrowedFd) -> bool {
    fstat(fd).is_ok_and(|it| FileType::from_raw_mode(it.st_mode) == FileType::Fifo)
        || socket_domain(fd) == Ok(AddressFamily::UNIX)
}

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
        let shared = || fcntl_getfl(fd).map_or(Self::File(fd), |flags| Self::Shared(fd, flags));
        match fstat(fd).map(|it| (FileType::from_raw_mode(it.st_mode), it.st_rdev)) {
            Ok((FileType::Socket, _)) => Self::Socket(fd),
            // To open a pseudo-terminal's master again would make another terminal.
            Ok((FileType::CharacterDevice, device)) if device == makedev(5, 2) => shared(),
            Ok((FileType::Fifo | FileType::CharacterDevice, _)) => {
                let own = open(format!("/proc/self/fd/{}", fd.as_raw_fd()), flags, Mode::empty());
                own.map_or_else(|_| shared(), Self::Own)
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

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::fd::AsFd;

    #[test]
    fn a_socket_that_is_full_holds_up_no_write() {
        let (socket, _unread) = std::os::unix::net::UnixStream::pair().unwrap();
        let sink = Sink::new(socket.as_fd());
        let refusal = std::iter::repeat_with(|| sink.write(&[0; 4_096])).find_map(Result::err);
        assert_eq!(refusal, Some(rustix::io::Errno::AGAIN));
    }
}
