//! What a supervisor tells its controllers so that it outlasts their restarts.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

/// A file beside the ports, which is set while it is not empty. A controller looks at it when it looks at its [hold](crate::hold).
pub struct Mark(PathBuf);

impl Mark {
    /// The host counts as faulty.
    pub fn faulty(ports: &Path) -> Self {
        Self(ports.join("faulty"))
    }

    /// A command or its host's strain keeps a home from asking for the lead. `file` is its port, or any other of its files.
    pub fn away(file: &Path) -> Self {
        Self(file.with_extension("away"))
    }

    /// In place, since a supervisor takes a deleted file for the loss of its ports.
    pub fn write(&self, is_set: bool) -> io::Result<()> {
        File::options().create(true).append(true).open(&self.0)?.set_len(is_set.into())
    }

    pub(crate) fn is_set(&self) -> bool {
        self.0.metadata().is_ok_and(|it| it.len() > 0)
    }
}
