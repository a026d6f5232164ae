//! Why a recorder stops.

use std::io;
use std::path::{Path, PathBuf};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the disk that holds {} is full; free some space and start the recorder again", .0.display())]
    Full(PathBuf),
    #[error("cannot use {}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    /// What is on disk is not what was written. The store must be set aside, never read as far as it goes.
    #[error("the store is damaged: {0}")]
    Damaged(String),
    /// The bytes are as they were written, so all three disks may be alike, and none is set aside.
    #[error(
        "{0} passes its checksum, but this version cannot read it; the store was left as it is"
    )]
    Unintelligible(String),
    #[error(
        "{} was deleted, replaced or changed by something else, so no more can be saved in it", .0.display()
    )]
    Changed(PathBuf),
    #[error("{} is in use by {}", .0.display(), crate::owner::holder(.0))]
    InUse(PathBuf),
    #[error(
        "{} belongs to user {owner}, who could not read the files that this would write; do it as that user",
        path.display()
    )]
    NotOwner { path: PathBuf, owner: u32 },
    #[error(
        "only one has {name} from tick {tick} on, and another is missing, old or not from an orderly stop, so that may or may not have been saved. Earlier ticks are certain, and `export`, `replay` and `watch` show them with --to {tick}. With --salvage, `backup` and `export` take all that is certain. For the rest, start the run, or copy every host's data after an orderly stop"
    )]
    InDoubt { name: String, tick: u64 },
    #[error("{} {what}; it was left as it is", path.display())]
    Foreign { path: PathBuf, what: String },
    #[error(transparent)]
    Volume(volumes::Error),
    #[error(
        "zone {zone} has {whole} usable disks of 3 and needs 2, so what it saved cannot be known{causes}"
    )]
    TooFewDisks { zone: u32, whole: usize, causes: String },
    #[error("the disks contradict each other: more than one of a zone is old or damaged")]
    Contradiction,
    #[error(
        "the disks of {names} are older than what was saved, or are of another history; put back the true ones"
    )]
    Outdated { zones: Vec<u32>, names: String },
    #[error("the disks of {0} hold two versions of the last ticks, and either may have been saved")]
    Undecided(String),
    #[error("it was stopped while a change was being decided; start it once, so that it knows")]
    Ending,
    #[error("it starts again on an empty disk, which its peers will fill")]
    SetAside,
    /// Its memory or its processor is bad. A new process begins from the disk, which has the controllers' digests.
    #[error("this recorder computes wrongly: {0}")]
    Faulty(String),
    #[error("{0}")]
    BadRequest(String),
    #[error("the recorder is {0}")]
    Starting(String),
    #[error(transparent)]
    Port(#[from] cells::Error),
    #[error(transparent)]
    Net(#[from] net::Error),
    #[error("cannot start a thread: {0}")]
    Thread(io::Error),
}

impl From<volumes::Error> for Error {
    fn from(error: volumes::Error) -> Self {
        match error {
            volumes::Error::File { path, cause } => Err::<(), _>(cause).at(&path).unwrap_err(),
            error => Self::Volume(error),
        }
    }
}

/// Names the file in an I/O error.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T>;
    /// The same for a file that is being opened or read, where lost bytes are damage.
    fn reading(self, path: &Path) -> Result<T>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: &Path) -> Result<T> {
        self.map_err(|cause| match cause.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Error::Full(path.into()),
            _ => Error::Io { path: path.into(), cause },
        })
    }

    fn reading(self, path: &Path) -> Result<T> {
        match self {
            Err(cause) if is_loss(&cause) => {
                Err(Error::Damaged(format!("{} cannot be read: {cause}", path.display())))
            }
            other => other.at(path),
        }
    }
}

/// Whether a read failed for a bad sector, or a checksum or structure of the file system's own.
fn is_loss(error: &io::Error) -> bool {
    use rustix::io::Errno;
    let losses = [Errno::IO, Errno::BADMSG, Errno::UCLEAN, Errno::NODATA, Errno::ILSEQ];
    Errno::from_io_error(error).is_some_and(|errno| losses.contains(&errno))
}
