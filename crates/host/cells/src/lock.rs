//! Locks on single bytes of an open file. The kernel frees them when their holder dies.

use nix::errno::Errno;
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use std::fs::File;
use std::io;

/// Returns false if the byte is locked through another opening of the file.
pub fn try_lock(file: &File, byte: u32) -> io::Result<bool> {
    match set(file, byte, libc::F_WRLCK as _) {
        Err(Errno::EAGAIN | Errno::EACCES) => Ok(false),
        other => Ok(other.map(|()| true)?),
    }
}

/// For a byte that any number of openings may hold, and that none locks for itself.
pub fn share(file: &File, byte: u32) -> io::Result<()> {
    Ok(set(file, byte, libc::F_RDLCK as _)?)
}

pub fn unlock(file: &File, byte: u32) -> io::Result<()> {
    Ok(set(file, byte, libc::F_UNLCK as _)?)
}

/// Whether any byte is locked through another opening of the file.
pub fn has_locks(file: &File) -> io::Result<bool> {
    has_lock_in(file, 0, 0)
}

/// The same for one byte.
pub fn is_locked(file: &File, byte: u32) -> io::Result<bool> {
    has_lock_in(file, byte, 1)
}

/// The same for so many bytes from the `first` on.
pub fn has_lock_in(file: &File, first: u32, length: u32) -> io::Result<bool> {
    let mut bytes = range(first, length, libc::F_WRLCK as _);
    fcntl(file, FcntlArg::F_OFD_GETLK(&mut bytes))?;
    Ok(bytes.l_type != libc::F_UNLCK as libc::c_short)
}

/// A length of 0 has no end.
fn range(first: u32, length: u32, l_type: libc::c_short) -> libc::flock {
    let (l_whence, l_start, l_len) = (libc::SEEK_SET as _, first as _, length as _);
    libc::flock { l_type, l_whence, l_start, l_len, l_pid: 0 }
}

fn set(file: &File, byte: u32, l_type: libc::c_short) -> Result<(), Errno> {
    fcntl(file, FcntlArg::F_OFD_SETLK(&range(byte, 1, l_type))).map(drop)
}
