//! The medium: it copies each written cell of a segment to its reader, and reads no payload. It
//! uses only annexes: for the [gate](protocol::gate), and to note a sample's [arrival](protocol::age::Arrival).
//!
//! ```text
//! ports -- fabric --+-- ports of this segment
//!                   +-- link -- frames -- packer -- datagrams -- UDP -- next hop
//!                                           |
//!                   frames for other media -+
//! ```
//!
//! [`Medium`] has no socket and takes the time as an argument; [`run`] gives it both. It holds
//! nothing worth saving: a new one shakes hands with its peers, and both sides send everything.

mod bulletin;
pub mod census;
mod config;
mod courier;
mod ear;
mod fabric;
mod frame;
mod gatekeeper;
mod gauge;
mod inbox;
mod inspection;
mod link;
mod load;
mod locator;
mod lookout;
mod outbox;
mod outlets;
mod pace;
mod packer;
mod panel;
mod patience;
mod process;
mod segment;
mod session;
mod strain;
mod voucher;
mod window;

pub use config::{Attached, Config, Copies, NextHop, Peer, Station};
pub use ear::Ear;
pub use frame::{MAX_DATAGRAM, MAX_LOOPBACK_DATAGRAM};
pub use gauge::Quality;
pub use load::Load;
pub use outlets::Outlets;
pub use panel::{Counts, Cut, Cuts, LinkFault, LinkReport, Panel, Report};
pub(crate) use process::bind;
pub use process::{run, run_after};
pub use segment::Medium;
pub use session::Boot;
pub use strain::{Excess, Strain};

/// Where datagrams go. They may be lost.
pub trait Wire: FnMut(std::net::SocketAddr, &[u8]) {}

impl<F: FnMut(std::net::SocketAddr, &[u8])> Wire for F {}

const MILLISECOND_NS: u64 = 1_000_000;
