//! A field driver for remote I/O that speaks Modbus TCP.
//!
//! | Module | Job |
//! |---|---|
//! | `map`, `coding` | the map, which is part of the plan, and a value as bits or registers |
//! | `layout` | a device's rows as requests |
//! | `check` | the maps that a plan refuses |
//! | `gateway` | which of the plan's devices this process serves |
//! | `inputs`, `outputs` | the drivers of a device's signals |
//! | [`cycle`] | the fixed cycle, as a state machine with no clock or socket |
//! | `monitor` | the second channel, which checks each write and each scan |
//! | `image` | the two channels, as the cycle sees them |
//! | `device`, `connection`, `route` | the cycle on a real clock and socket |
//! | `troubles`, `faults` | what goes wrong, on stderr and for the host |

mod check;
mod coding;
mod connection;
pub mod cycle;
mod device;
mod faults;
mod gateway;
mod image;
mod inputs;
mod layout;
mod map;
mod monitor;
mod outputs;
mod route;
mod troubles;

pub use check::{Known, Model, Planned, Source};
pub use faults::{DeviceFault, DeviceWatch};
pub use gateway::{Gateway, Options};
pub use layout::Span;
pub use map::{Map, Place, Table, server as device_name};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    File(#[from] trace::FileError),
    /// What is wrong with the map, and where.
    #[error("{0}")]
    Map(String),
    #[error("a device has not acknowledged its safe values, so a lamp may still be lit")]
    NotLeftSafe,
    #[error(
        "the gateway's two channels differ about {0}, so this machine's memory or processor may be faulty"
    )]
    ChannelsDiffer(String),
    #[error(
        "this machine cannot recall a write that waits in its kernel: {0}. Allow the system calls io_setup, \
         io_submit, io_getevents and vmsplice, or raise fs.aio-max-nr; or else give the device `idle_ms` in \
         place of its direct `route`"
    )]
    NoRecall(std::io::Error),
    #[error(transparent)]
    Driver(#[from] field::Error),
}
