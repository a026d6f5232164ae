//! A bare timer, a bare fsync and a bare stream of datagrams. They show how long a machine itself, its disk
//! and its network stood still.

use crate::record::now_ms;
use anyhow::{Context, Result};
use cells::priority::{self, Rank};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, ToSocketAddrs, UdpSocket};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Weak;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

const TIMER: Duration = Duration::from_millis(10);
const WRITES: Duration = Duration::from_millis(100);
const DATAGRAMS: Duration = Duration::from_millis(20);
/// Just below the hosts' ports.
const PORT: u16 = crate::deployment::FIRST_PORT as u16 - 1;

/// The worst delay since it was last taken.
#[derive(Default)]
pub struct Worst(AtomicU64);

impl Worst {
    fn note(&self, delay: Duration) {
        self.0.fetch_max(delay.as_millis() as u64, Relaxed);
    }

    pub fn take_ms(&self) -> u64 {
        self.0.swap(0, Relaxed)
    }
}

/// A place in a ring of machines, of which each sends to the next.
pub struct Ring {
    socket: UdpSocket,
    next: std::net::SocketAddr,
}

impl Ring {
    pub fn before(next: &str) -> Result<Self> {
        let found = (next, PORT).to_socket_addrs().ok().and_then(|it| it.min());
        let next = found.with_context(|| format!("`{next}` has no address"))?;
        let any: IpAddr = if next.is_ipv4() {
            Ipv4Addr::UNSPECIFIED.into()
        } else {
            Ipv6Addr::UNSPECIFIED.into()
        };
        let socket =
            UdpSocket::bind((any, PORT)).with_context(|| format!("cannot bind UDP port {PORT}"))?;
        socket.set_nonblocking(true)?;
        Ok(Self { socket, next })
    }
}

/// Notes how `late` the timer is, and how late the `network` is from the machine before this one in the ring. That is a
/// datagram's delay beyond the least so far, or a silence.
pub fn tick(ring: Option<Ring>, late: &Worst, network: &Worst, alive: &Weak<()>) {
    // The nodes may have real-time priority, and must not hold it up.
    priority::raise(Rank::Medium);
    let (mut woken, mut sent, mut heard) = (Instant::now(), Instant::now(), None);
    let mut least_ms = i64::MAX;
    while alive.strong_count() > 0 {
        std::thread::sleep(TIMER);
        let before = std::mem::replace(&mut woken, Instant::now());
        late.note((woken - before).saturating_sub(TIMER));
        let Some(Ring { socket, next }) = &ring else { continue };
        if woken - sent >= DATAGRAMS {
            // A failure shows as silence.
            (_, sent) = (socket.send_to(&now_ms().to_le_bytes(), next), woken);
        }
        let mut stamp = [0; 8];
        while socket.recv(&mut stamp).is_ok() {
            let took_ms = (now_ms() as i64).saturating_sub(i64::from_le_bytes(stamp));
            least_ms = least_ms.min(took_ms);
            network.note(Duration::from_millis(took_ms.abs_diff(least_ms)));
            network.note((woken - heard.replace(woken).unwrap_or(woken)).saturating_sub(DATAGRAMS));
        }
    }
}

pub fn write(dir: &Path, fsync: &Worst, alive: &Weak<()>) -> Result<()> {
    let file = tempfile::tempfile_in(dir)?;
    while alive.strong_count() > 0 {
        let began = Instant::now();
        file.write_all_at(&[1; 512], 0)?;
        file.sync_data()?;
        fsync.note(began.elapsed());
        std::thread::sleep(WRITES);
    }
    Ok(())
}
