//! Turns hosts' DNS names into addresses, without depending on the name service once a host has been reached.
//!
//! An address is *proven* when the host has shown its certificate there. The last proven address of each name is
//! kept in a file. Callers try it first, and media send to it.

use crate::{Directory, lock};
use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, ToSocketAddrs, UdpSocket};
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};
use tokio::sync::watch;

/// How long a connection waits for its address to be stored. A slow disk finishes that later.
const WRITE_LIMIT: Duration = Duration::from_millis(50);
const LIMIT: Duration = Duration::from_secs(3);
/// How every failure of a look-up begins.
pub(crate) const FAILED: &str = "its name cannot be looked up";
pub(crate) const SILENT: &str = "the name service does not answer";

/// IPv4 addresses come first.
type Answer = Result<Vec<IpAddr>, String>;

/// What this process knows of one name.
#[derive(Default)]
struct Name {
    last_answer: watch::Sender<Option<Answer>>,
    is_pending: bool,
    /// When the last look-up ended, if it found the name.
    found: Option<Instant>,
    /// For a bundle that cannot be written.
    proven: Option<IpAddr>,
}

fn names() -> MutexGuard<'static, BTreeMap<String, Name>> {
    static NAMES: Mutex<BTreeMap<String, Name>> = Mutex::new(BTreeMap::new());
    lock(&NAMES)
}

/// Begins a look-up unless one is under way. Each has a thread of its own, since it may hang.
fn ask(name: &str) -> watch::Receiver<Option<Answer>> {
    let (mut all, name) = (names(), name.to_owned());
    let known = all.entry(name.clone()).or_default();
    let work = move || {
        let answer = (name.as_str(), 0).to_socket_addrs().map(|found| {
            let addresses = found.map(|it| it.ip()).collect::<std::collections::BTreeSet<_>>();
            Vec::from_iter(addresses)
        });
        let answer = answer.map_err(|error| {
            format!("{FAILED}: {}", error.to_string().rsplit(": ").next().unwrap_or_default())
        });
        let mut all = names();
        let known = all.entry(name).or_default();
        (known.is_pending, known.found) = (false, answer.is_ok().then(Instant::now));
        known.last_answer.send_replace(Some(answer));
    };
    known.is_pending =
        known.is_pending || std::thread::Builder::new().name("look-up".into()).spawn(work).is_ok();
    known.last_answer.subscribe()
}

/// The last answer, without waiting. Names that were found are looked up again at one a second, all together.
fn last_answer(name: &str) -> Option<Answer> {
    let all = names();
    let round = Duration::from_secs(all.len() as u64);
    if let Some(known) = all.get(name).filter(|it| it.found.is_some_and(|at| at.elapsed() < round))
    {
        return known.last_answer.borrow().clone();
    }
    drop(all);
    ask(name).borrow().clone()
}

/// All that is known of a [`crate::Host::address`], without waiting. A later call may know more.
pub fn addresses_of(address: &str) -> Option<Vec<IpAddr>> {
    address.parse().map(|it| vec![it]).ok().or_else(|| last_answer(address)?.ok())
}

/// A name service that is very slow still serves the next call.
pub(crate) async fn look_up(name: &str) -> Answer {
    let mut answer = ask(name);
    let _ = tokio::time::timeout(LIMIT, answer.changed()).await;
    answer.borrow().clone().unwrap_or_else(|| Err(format!("{FAILED}: {SILENT}")))
}

pub(crate) fn is_pending(name: &str) -> bool {
    names().get(name).is_some_and(|it| it.is_pending)
}

/// The address to bind for a host that is listed by a name, which may lead to either family.
pub fn any_address() -> IpAddr {
    let socket = UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0));
    match socket.and_then(|it| socket2::SockRef::from(&it).only_v6()) {
        Ok(false) => Ipv6Addr::UNSPECIFIED.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    }
}

/// The proven addresses of one bundle or host. Their files lie beside [`Directory::moves`].
#[derive(Clone, Default)]
pub struct AddressBook(Option<PathBuf>);

impl AddressBook {
    pub fn of(directory: &Directory) -> Self {
        Self(directory.moves.clone())
    }

    /// The best that is known of a [`crate::Host::address`], without waiting. A later call may know more.
    pub fn best(&self, address: &str) -> Option<IpAddr> {
        let first_found = || last_answer(address)?.ok()?.first().copied();
        address.parse().ok().or_else(|| self.proven(address)).or_else(first_found)
    }

    pub(crate) fn proven(&self, name: &str) -> Option<IpAddr> {
        self.stored(name).or_else(|| names().get(name)?.proven)
    }

    /// If the file cannot be written, the next connection tries again.
    pub(crate) async fn prove(&self, name: &str, address: IpAddr) {
        names().entry(name.into()).or_default().proven = Some(address);
        if let Some(path) = self.path(name).filter(|_| self.stored(name) != Some(address)) {
            let write = move || crate::files::write_private(&path, address.to_string().as_bytes());
            let _ = tokio::time::timeout(WRITE_LIMIT, tokio::task::spawn_blocking(write)).await;
        }
    }

    fn stored(&self, name: &str) -> Option<IpAddr> {
        std::fs::read_to_string(self.path(name)?).ok()?.trim().parse().ok()
    }

    fn path(&self, name: &str) -> Option<PathBuf> {
        Some(self.0.as_ref()?.with_file_name(format!("address-of-{name}")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_that_was_just_found_is_not_looked_up_again_for_its_best_address() {
        for number in 0..1_000 {
            names().entry(format!("peer-{number}")).or_default();
        }
        crate::runtime().unwrap().block_on(look_up("localhost")).unwrap();
        let answers = names()["localhost"].last_answer.subscribe();
        assert!(AddressBook::default().best("localhost").unwrap().is_loopback());
        assert!(!is_pending("localhost") && !answers.has_changed().unwrap());
    }
}
