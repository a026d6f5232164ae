//! Connects sensors and lamps to the controllers on this machine.
//!
//! ```no_run
//! # fn main() -> Result<(), field::Error> {
//! # let (read_track_circuit, light) = (|| true, |_: Option<u64>| ());
//! const PERIOD: std::time::Duration = std::time::Duration::from_millis(10);
//! let mut driver = field::Driver::open("run".as_ref())?;
//! let (track, aspect) = (driver.input("track_17")?, driver.listen("aspect_17")?);
//! driver.wire(aspect, "west")?;
//! loop {
//!     let mut scan = field::Scan::begin();
//!     scan.set(track, read_track_circuit().into());
//!     driver.write(&scan)?;
//!     driver.sample()?;
//!     if let Some(output) = driver.due(aspect, PERIOD) {
//!         light(output.bits());
//!         driver.acknowledge(aspect, output)?;
//!     }
//!     std::thread::sleep(PERIOD);
//! }
//! # }
//! ```
//!
//! Values are 64 bits, whose meaning a column's [`trace::Kind`] gives. No call waits for a controller.

pub mod catalogue;
mod channel_a;
mod channel_b;
mod clock;
mod driver;
pub mod faults;
mod lamps;
pub mod lines;
mod linker;
mod opened;
pub mod owners;
mod prospect;
pub mod served;
mod tape;

pub use clock::since_boot;
pub use driver::{Driver, Input, Scan};
pub use lamps::{Output, Stream};
pub use linker::{LinkCell, LinkHosts};
pub use protocol::Instance;
pub use protocol::field::{LEASE, MAX_DRIVERS, Tenure, longest_gap};

use std::io;
use std::path::PathBuf;
use trace::Hint;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "no controllers have been started in {}; give a run's directory or a host's data directory, on its own machine",
        .0.display()
    )]
    NotStarted(PathBuf),
    #[error("{} is a copy, and its controllers run in another directory", .0.display())]
    Copy(PathBuf),
    #[error("{}: {cause}", path.display())]
    File { path: PathBuf, cause: io::Error },
    #[error("the controllers run under another version of lockstep")]
    Version,
    #[error(
        "this process is in another time namespace than the controllers, so it cannot tell ages"
    )]
    OtherClock,
    #[error("no controller on this machine has the {what} `{name}`{hint}")]
    Unknown { what: &'static str, name: String, hint: Hint },
    #[error("`{0}` is not a field input: start the run with `--field {0}`")]
    NotField(String),
    #[error("`{0}` takes its value from a link, so no driver may supply it")]
    Linked(String),
    #[error("the value is outside the type of `{0}`")]
    OutsideType(String),
    #[error("another driver supplies `{0}`")]
    Owned(String),
    #[error("controller `{0}` has no room for another driver of its inputs")]
    Crowded(String),
    #[error("`{}` and `{}` do not keep step, so after a stall they might never have a young tick in common", .0[0], .0[1])]
    Adrift([String; 2]),
    #[error(
        "`{0}` has a standby, so say whether this program drives its lamp: give the same `--lamps NAME` on both hosts, or `--no-lamps` if it only listens (in Rust, `wire` or `only_watch`)"
    )]
    Unwired(String),
    #[error(
        "controller `{0}` has {MAX_DRIVERS} drivers of lamps on this host already: let one program drive more of them"
    )]
    TooManyLampDrivers(String),
    #[error(
        "the driver's two channels differ, so this machine's memory or processor may be faulty"
    )]
    ChannelsDiffer,
    /// Only among a driver's [notices](Driver::take_notices).
    #[error("the controllers on this machine no longer have `{0}`, or it has another kind of type")]
    Changed(String),
    /// Only among the notices of [`lines::serve`].
    #[error(
        "scans are {} ms old when they come, and none counts after {} ms: flush each line, and give `{}` in milliseconds of CLOCK_BOOTTIME",
        .0.as_millis(), LEASE.as_millis(), lines::TAKEN
    )]
    Late(std::time::Duration),
    #[error(transparent)]
    Port(#[from] cells::Error),
}

impl Error {
    /// Whether the user's input or usage is the cause.
    pub fn is_bad_input(&self) -> bool {
        !matches!(self, Self::File { .. } | Self::Changed(_) | Self::ChannelsDiffer | Self::Port(_))
    }
}
