//! How a node finds that its machine computes wrongly, and how it and its supervisor tell each other.

pub use comparator::Fault;

use crate::Error;
use cells::code::{self, Rotation};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// The whole program is tens of megabytes, so a pass over it takes four seconds and a thousandth of a core.
const CODE_TURNS: usize = 80;
const CODE_PAUSE: Duration = Duration::from_millis(50);

/// At once, and with no word: the exit code tells the supervisor why.
#[cold]
pub fn end(fault: Fault) -> ! {
    std::process::exit(fault.exit_code())
}

/// Starts a thread that hashes the whole program in rotation, and ends the process if that changes. All processes
/// of a host share those pages, so a medium's thread watches over its drivers too.
pub fn watch_code() -> Result<(), Error> {
    let spans = code::whole_program().map_err(Error::OwnCode)?;
    let watch = || {
        let mut rotation = Rotation::new(spans, CODE_TURNS);
        while rotation.is_next_intact() {
            std::thread::sleep(CODE_PAUSE);
        }
        end(Fault::Code)
    };
    std::thread::Builder::new().name("code".into()).spawn(watch).map(drop).map_err(Error::Thread)
}

/// A file beside a controller's port, in which it leaves the tick at which it has found a fault.
pub struct LastTick(PathBuf);

impl LastTick {
    /// `file` is the controller's port, or any other of its files.
    pub fn beside(file: &Path) -> Self {
        Self(file.with_extension("tick"))
    }

    /// The file is in memory. Without it, the supervisor can only blame its own machine.
    pub(crate) fn write(&self, tick: Option<u64>) {
        let _ = fs::write(&self.0, tick.map(u64::to_le_bytes).as_slice().as_flattened());
    }

    pub fn read(&self) -> Option<u64> {
        fs::read(&self.0).ok()?.try_into().ok().map(u64::from_le_bytes)
    }
}
