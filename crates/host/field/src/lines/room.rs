//! Whether a program may have had to wait for room in the kernel, while this process took none of its lines.
//!
//! The line that such a program writes next may be old. Where the kernel does not tell, any backlog may have held it up.

use super::is_ready;
use rustix::event::PollFlags;
use rustix::fs::{FileType, Mode, OFlags, fstat, open};
use rustix::net::sockopt::{socket_domain, socket_recv_buffer_size};
use rustix::net::{
    AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink, recv, send, socket_with,
};
use std::io::IsTerminal;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

/// Half of what a terminal holds, and less than the first window of TCP.
const TERMINAL_BYTES: usize = 2 << 10;
const TCP_BYTES: usize = 8 << 10;

/// So many bytes always fit, however they are written. A pipe and a Unix socket count writes too.
pub fn sure_bytes(fd: BorrowedFd) -> usize {
    match socket_domain(fd) {
        Ok(AddressFamily::INET | AddressFamily::INET6) => {
            socket_recv_buffer_size(fd).map_or(0, |size| TCP_BYTES.min(size / 16))
        }
        _ if fd.is_terminal() => TERMINAL_BYTES,
        _ => 0,
    }
}

/// Whether the writer of a pipe or a Unix socket has room now. None if the kernel does not tell.
pub fn has_room(fd: BorrowedFd) -> Option<bool> {
    let stat = fstat(fd).ok()?;
    match FileType::from_raw_mode(stat.st_mode) {
        FileType::Fifo => {
            let flags = OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
            let end = open(format!("/proc/self/fd/{}", fd.as_raw_fd()), flags, Mode::empty());
            is_ready(end.ok()?.as_fd(), PollFlags::OUT).ok()
        }
        FileType::Socket if socket_domain(fd) == Ok(AddressFamily::UNIX) => {
            let peer = *ask_about_socket(stat.st_ino.try_into().ok()?, PEER)?.first()?;
            let [_, _, used, size, ..] = ask_about_socket(peer, MEMORY)?[..] else { return None };
            // A writer that polls first waits from a quarter on.
            Some(used <= size / 4)
        }
        _ => None,
    }
}

/// Of sock_diag(7): the flag that asks for an attribute, and that attribute's type.
const PEER: (u32, u16) = (0x04, 2);
const MEMORY: (u32, u16) = (0x20, 5);
const BY_FAMILY: u16 = 20;

/// One attribute of the Unix socket with this inode, which must be of this network namespace.
fn ask_about_socket(inode: u32, (flag, kind): (u32, u16)) -> Option<Vec<u32>> {
    let word = u32::to_ne_bytes;
    let halves = |[a, b]: [u16; 2]| {
        let ([a, b], [c, d]) = (a.to_ne_bytes(), b.to_ne_bytes());
        [a, b, c, d]
    };
    let (any, unix) = (word(u32::MAX), [AddressFamily::UNIX.as_raw() as u8, 0, 0, 0]);
    let head = [word(40), halves([BY_FAMILY, 1]), word(0), word(0)];
    let request = [&head[..], &[unix, any, word(inode), word(flag), any, any]].concat();
    let (family, protocol) = (AddressFamily::NETLINK, Some(netlink::SOCK_DIAG));
    let kernel = socket_with(family, SocketType::DGRAM, SocketFlags::CLOEXEC, protocol).ok()?;
    send(&kernel, request.as_flattened(), SendFlags::DONTWAIT).ok()?;
    let mut answer = [0; 256];
    let (length, _) = recv(&kernel, &mut answer[..], RecvFlags::DONTWAIT).ok()?;
    // The head and the socket's names take four words each.
    let (head, mut rest) = answer[..length].as_chunks::<4>().0.split_at_checked(8)?;
    while head[1].starts_with(&BY_FAMILY.to_ne_bytes()) {
        let (&[a, b, c, d], after) = rest.split_first()?;
        let words = usize::from(u16::from_ne_bytes([a, b])).div_ceil(4).checked_sub(1)?;
        let (value, after) = after.split_at_checked(words)?;
        if u16::from_ne_bytes([c, d]) == kind {
            return Some(value.iter().copied().map(u32::from_ne_bytes).collect());
        }
        rest = after;
    }
    None
}
