//! What can be wrong with a directory.

use std::{
    io,
    path::{Path, PathBuf},
};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{} holds no run and no client bundle: it has no manifest.bin", .0.display())]
    NoRun(PathBuf),
    #[error("{}: {cause}", path.display())]
    File { path: PathBuf, cause: io::Error },
    #[error("{} is damaged: {cause}", path.display())]
    Damaged { path: PathBuf, cause: String },
    #[error("{} has format {found}, and this version of lockstep reads format {newest}", path.display())]
    Format { path: PathBuf, found: u32, newest: u32 },
    #[error(transparent)]
    Volume(#[from] volumes::Error),
    #[error("the plan in {} has just been changed; try again", .0.display())]
    Changed(PathBuf),
    #[error(
        "its data is from before that, and host {0} does not run the new plan either, or does not answer"
    )]
    Unfollowed(String),
    #[error("no host has given its events, so try again; host {host}: {cause}")]
    NoEvents { host: String, cause: String },
    #[error("the run has stopped; `lockstep run` resumes it")]
    Stopped,
    #[error("{} is in use by another lockstep", .0.display())]
    InUse(PathBuf),
    /// The user asked for something that the directory or the deployment file rules out.
    #[error("{0}")]
    Refused(String),
    #[error("found no {0} free ports in a row on loopback")]
    NoPorts(u16),
    #[error(transparent)]
    Trace(#[from] trace::FileError),
    #[error(transparent)]
    Spool(#[from] node::feeder::spool::Error),
    #[error(transparent)]
    Recorder(#[from] recorder::Error),
    #[error(transparent)]
    Net(#[from] net::Error),
}

pub trait At<T> {
    /// Names the file that an error is about.
    fn at(self, path: &Path) -> Result<T, Error>;
}

impl<T, E: Into<io::Error>> At<T> for Result<T, E> {
    fn at(self, path: &Path) -> Result<T, Error> {
        self.map_err(|cause| Error::File { path: path.into(), cause: cause.into() })
    }
}

impl Error {
    /// Whether the user's input or usage is the cause.
    pub fn is_bad_input(&self) -> bool {
        matches!(
            self,
            Self::NoRun(_)
                | Self::Format { .. }
                | Self::InUse(_)
                | Self::Refused(_)
                | Self::Trace(_)
        )
    }
}
