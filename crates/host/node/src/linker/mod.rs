//! The linker's process: a driver, and the UDP socket by which its cells reach other hosts' linkers.

mod archive;
mod datagram;
mod socket;
mod wire;

use crate::Error;
use crate::clock::timespec;
use field::{Driver, LinkHosts};
use net::Credentials;
use rustix::event::{PollFd, PollFlags, poll};
use std::path::Path;
use std::time::{Duration, Instant};
use wire::Wire;

/// Between two looks at the catalogue while the host has no link.
const IDLE_PERIOD: Duration = Duration::from_millis(20);
/// How long it waits for its first catalogue.
const CATALOGUE: Duration = Duration::from_secs(60);
/// Between two signs of life to its supervisor.
const BEAT: Duration = Duration::from_millis(200);

/// Serves the host whose data is in `dir`, through all its plans, until the process is ended. It writes a line to stdout
/// at each beat, which has the address of an abandoned host if it hears one.
pub fn run(dir: &Path, credentials: Credentials) -> Result<(), Error> {
    let (mut driver, mut wire) = (open_driver(dir)?, Wire::new(dir, credentials)?);
    let mut next_beat = Instant::now();
    loop {
        if Instant::now() >= next_beat {
            next_beat = Instant::now() + BEAT;
            beat(wire.abandoned().unwrap_or_default());
        }
        if !wire.follow(driver.link_network())? {
            std::thread::sleep(IDLE_PERIOD);
            driver.exchange_links(&[], &LinkHosts::default())?;
            continue;
        }
        let arrived = wire.receive();
        driver.exchange_links(&arrived, wire.hosts())?.iter().for_each(|it| wire.send(it));
    }
}

/// A supervisor that stands still must not hold up the links.
fn beat(text: String) {
    let out = std::io::stdout();
    if poll(&mut [PollFd::new(&out, PollFlags::OUT)], Some(&timespec(0))) == Ok(1) {
        let _ = rustix::io::write(&out, (text + "\n").as_bytes());
    }
}

/// The supervisor starts this process before it has replaced any earlier catalogue.
fn open_driver(dir: &Path) -> Result<Driver, field::Error> {
    let began = Instant::now();
    loop {
        match Driver::open_linker(dir) {
            Err(_) if began.elapsed() < CATALOGUE => std::thread::sleep(IDLE_PERIOD),
            outcome => return outcome,
        }
    }
}
