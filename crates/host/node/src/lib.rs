//! The controller, medium and feeder processes. Each module has a `Config` and a `run`.

include!("../../../../gap/mark.rs"); // TRACE
pub mod clock;
pub mod controller;
pub mod fault;
pub mod feeder;
pub mod hold;
pub mod idle;
pub mod linker;
pub mod mark;
pub mod medium;
pub mod stderr;

use std::io;
use std::net::SocketAddr;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Port(#[from] cells::Error),
    #[error("cannot use the UDP address {address}: {cause}")]
    Socket { address: SocketAddr, cause: io::Error },
    #[error("{0:?} shares a cell with this segment, but is on no known segment")]
    NoSegment(port::NodeId),
    #[error("the route to segment {0} begins with no next hop")]
    NoRoute(u32),
    #[error("this host has been replaced by generation {}", .0.tenure.generation)]
    Replaced(medium::Station),
    #[error("too many nodes of one segment are cut off at once; cut the segment instead")]
    TooManyCuts,
    #[error("host number {0} is not in the directory")]
    NoHost(u32),
    #[error("input number {0} has no column")]
    NoColumn(u32),
    #[error(transparent)]
    Faulty(#[from] fault::Fault),
    #[error("its files were written by another version")]
    Undecodable,
    #[error("cannot find its own machine code in /proc/self/maps: {0}")]
    OwnCode(io::Error),
    #[error("cannot start a thread: {0}")]
    Thread(io::Error),
    #[error(transparent)]
    Spool(#[from] feeder::spool::Error),
    #[error(transparent)]
    Net(#[from] net::Error),
    #[error(transparent)]
    Driver(#[from] field::Error),
}

/// The same `cases` at every run of a property test.
#[cfg(test)]
fn seeded(cases: u32) -> proptest::test_runner::Config {
    use proptest::test_runner::{Config, RngSeed};
    Config { cases, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() }
}
