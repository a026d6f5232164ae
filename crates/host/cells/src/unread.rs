//! What a socket's reader has yet to take, and for how long.

use nix::errno::Errno;
use nix::libc;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::Duration;

/// For a Unix socket, it is 0 just if the other end has read all that was sent.
#[allow(unsafe_code)]
pub fn unread_bytes(socket: BorrowedFd) -> io::Result<usize> {
    let mut bytes: libc::c_int = 0;
    // SAFETY: this request writes one `int` through the pointer.
    Errno::result(unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) })?;
    Ok(bytes as usize)
}

/// How long ago the last bytes reached a TCP socket, whenever they were read.
#[allow(unsafe_code)]
pub fn since_last_bytes(socket: BorrowedFd) -> io::Result<Duration> {
    // SAFETY: it has only integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (fd, mut length) = (socket.as_raw_fd(), size_of_val(&info) as libc::socklen_t);
    // SAFETY: the kernel writes at most `length` bytes through the pointer.
    Errno::result(unsafe {
        libc::getsockopt(
            fd,
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &raw mut length,
        )
    })?;
    Ok(Duration::from_millis(info.tcpi_last_data_recv.into()))
}
