//! Follows the directory of hosts on a thread of its own, since files can block.

use super::{Config, Station};
use flume::Receiver;
use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;
use std::{io, thread};

const INTERVAL: Duration = Duration::from_secs(1);
/// The first look-ups are mostly answered by then.
const FIRST_PAUSE: Duration = Duration::from_millis(4);

/// Reports every segment's station, and then each change.
pub fn spawn(config: &Config) -> io::Result<Receiver<Station>> {
    let peers = config.peers.iter().map(|it| (it.segment, it.endpoint, None));
    let mut segments: Vec<_> = peers.chain([(config.segment, config.endpoint, None)]).collect();
    let (directory, own) = (config.directory.clone(), config.endpoint.host);
    let here = Some(config.listen.ip()).filter(|it| !it.is_unspecified());
    let here = here.unwrap_or(Ipv4Addr::LOCALHOST.into());
    let (book, mut pause) = (net::AddressBook::of(&directory), FIRST_PAUSE);
    let (sender, receiver) = flume::unbounded();
    thread::Builder::new().name("locator".into()).spawn(move || {
        loop {
            let hosts = directory.all();
            for (segment, endpoint, told) in &mut segments {
                let Some(host) = hosts.get(&endpoint.host) else { continue };
                let is_own_name = endpoint.host == own && host.address.parse::<IpAddr>().is_err();
                let address = if is_own_name { Some(here) } else { book.best(&host.address) };
                let address = address.map(|it| host.socket(it, endpoint.port));
                let station = Station::new(*segment, host, address);
                if told.replace(station) != Some(station) && sender.send(station).is_err() {
                    return;
                }
            }
            thread::sleep(pause);
            pause = INTERVAL.min(2 * pause);
        }
    })?;
    Ok(receiver)
}
