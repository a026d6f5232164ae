//! A Modbus TCP device on loopback, which records every request that it serves.
//!
//! Its protocol is the server of `tokio-modbus`, which shares no code with the `modbus` crate.
//!
//! ```
//! use remote_io::{Device, Limits, Table};
//! # fn main() -> std::io::Result<()> {
//! let device = Device::new(Limits::default())?;
//! // A port for each gateway tells them apart in the record.
//! let [home, standby] = [device.listen(0)?, device.listen(0)?];
//! device.set(Table::Discrete.at(3), &[1]);
//! assert_eq!(device.get(Table::Coil.at(0), 2), [0, 0]);
//! for access in device.take_record().iter().filter(|it| it.is_write) {
//!     println!("{:?} from {}: {:?}", access.at, access.port, access.word(Table::Coil.at(1)));
//! }
//! # Ok(())
//! # }
//! ```

mod memory;
mod server;

pub use memory::{Access, Place, Table};

use server::Shared;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// No connection has this port.
pub const WATCHDOG: u16 = 0;

/// What the device cannot do. By default it takes all that the specification allows, as unit 1.
#[derive(Clone, Debug)]
pub struct Limits {
    /// Any other is reported as not responding.
    pub units: Vec<u8>,
    /// The size of each table.
    pub addresses: usize,
    /// Any further connection is closed at once.
    pub connections: usize,
    /// Whether it lacks functions 15 and 16.
    pub has_single_writes_only: bool,
    /// The most in one request.
    pub registers: usize,
    pub bits: usize,
    /// It ignores requests for this long after a connection has opened.
    pub connect_wait: Duration,
    /// After so long with no write, a unit sets all that its last write had set to 0. The record has that as a write to
    /// the port [`WATCHDOG`].
    pub watchdog: Option<Duration>,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            units: vec![1],
            addresses: 1 << 16,
            connections: usize::MAX,
            has_single_writes_only: false,
            registers: 125,
            bits: 2_000,
            connect_wait: Duration::ZERO,
            watchdog: None,
        }
    }
}

/// How long a request takes. A read answers with what was true before the delay, and a write takes
/// effect after it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Delays {
    pub read: Duration,
    pub write: Duration,
    /// Whether the requests of all connections wait for each other, as for one serial line.
    pub is_shared: bool,
}

/// What the device does with one request, where that is not to serve it as usual.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// It serves it, and takes this much longer.
    Slow(Duration),
    /// It answers with this exception.
    Refused(u8),
    /// It answers as if it had been asked something else.
    Misfit,
    Ignored,
    /// It goes on to later requests with no answer, and carries out a write after this long.
    Held(Duration),
    /// The same, and it closes the connection.
    Dropped(Duration),
}

/// It serves on a thread of its own until it is dropped. Every bit and register begins as 0.
pub struct Device {
    shared: Arc<Shared>,
    runtime: Handle,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Device {
    pub fn new(limits: Limits) -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (handle, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
        let thread = std::thread::spawn(move || drop(runtime.block_on(stopped)));
        let shared = Arc::new(Shared::new(limits));
        Ok(Self { shared, runtime: handle, running: Some((stop, thread)) })
    }

    /// Opens one more port to the same device. Port 0 is any free one.
    pub fn listen(&self, port: u16) -> io::Result<SocketAddr> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port))?;
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?;
        self.runtime.spawn(server::serve(self.shared.clone(), listener));
        Ok(address)
    }

    /// As its sensors would. A bit is a word that is 0 or 1.
    pub fn set(&self, first: Place, words: &[u16]) {
        self.shared.state().memory.set(first, words);
    }

    pub fn get(&self, first: Place, count: usize) -> Vec<u16> {
        self.shared.state().memory.get(first, count)
    }

    /// For requests that arrive from now on.
    pub fn delay(&self, delays: Delays) {
        self.shared.state().delays = delays;
    }

    /// `choose` sees each request as it arrives, with the words that are there if it is a read.
    pub fn misbehave(&self, choose: impl FnMut(&Access) -> Option<Fault> + Send + 'static) {
        self.shared.state().faults = Some(Box::new(choose));
    }

    /// The times from now on in which the machine may have kept it from answering for at `least` so long.
    pub fn watch_stalls(&self, least: Duration) -> mpsc::Receiver<Range<Duration>> {
        let (sender, stalls) = mpsc::channel();
        self.runtime.spawn(server::report_stalls(least, sender));
        stalls
    }

    /// Whether a write that it has [held](Fault::Held) is still to be carried out.
    pub fn holds_a_write(&self) -> bool {
        !self.shared.state().held.is_empty()
    }

    /// The requests that it has served since the last call, oldest first. They pile up until then.
    pub fn take_record(&self) -> Vec<Access> {
        std::mem::take(&mut self.shared.state().record)
    }
}

impl Drop for Device {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}
