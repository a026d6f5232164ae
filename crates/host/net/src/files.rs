//! Files that hold secrets, or that must never be seen half written.

use std::{
    fs::{DirBuilder, File},
    io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem},
    io::{self, Write},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::Path,
};
use tempfile::NamedTempFile;

/// Creates a directory, and any missing parents, durably and for the owner alone.
pub fn create_private_dir(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing = path.ancestors().take_while(|dir| !dir.exists()).count();
    DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
    // A directory that exists may have been made only a moment ago.
    for parent in path.ancestors().skip(1).take(missing.max(1)) {
        match sync(parent) {
            // Above a mount point, or in a directory that is not ours to read.
            Err(error)
                if matches!(error.kind(), PermissionDenied | InvalidInput | ReadOnlyFilesystem) => {
            }
            synced => synced?,
        }
    }
    Ok(())
}

/// Creates or empties a file that only its owner can read.
pub fn create_private(path: &Path) -> io::Result<File> {
    File::options().write(true).create(true).truncate(true).mode(0o600).open(path)
}

/// Replaces `path` in one durable step by a file that only its owner can read.
pub fn write_private(path: &Path, contents: &[u8]) -> io::Result<()> {
    write_private_with(path, |_| Ok(contents))
}

/// The same for contents that depend on the new file.
pub fn write_private_with<T: AsRef<[u8]>>(
    path: &Path,
    contents: impl FnOnce(&File) -> io::Result<T>,
) -> io::Result<()> {
    let parent = path.parent().filter(|parent| !parent.as_os_str().is_empty());
    let parent = parent.unwrap_or(Path::new("."));
    let mut file = NamedTempFile::new_in(parent)?;
    let contents = contents(file.as_file())?;
    file.write_all(contents.as_ref())?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    sync(parent)
}

/// Makes a file's contents durable, or the names in a directory.
pub fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Keeps the blocks of all that is in `dir`, even if it is replaced or deleted, until the result is dropped. Freeing
/// blocks may wait for the disk, as on a file system that discards them.
pub fn pin(dir: &Path) -> Vec<std::os::fd::OwnedFd> {
    use rustix::fs::{Mode, OFlags, open};
    let entries = std::fs::read_dir(dir).into_iter().flatten().flatten();
    entries.flat_map(|it| open(it.path(), OFlags::PATH | OFlags::CLOEXEC, Mode::empty())).collect()
}
