//! All request and reply traffic: HTTP/1.1, plain on loopback and TLS elsewhere.
//!
//! A [`Server`] guards every route by its shape, so that no route can forget to:
//!
//! | Request | Needs |
//! |---|---|
//! | any under `/peer/plan/` | the certificate of a host that is not known to have been replaced or retired |
//! | any other under `/peer/` | the certificate of a neighbouring host that has not been replaced |
//! | any other that is not `GET` or `HEAD` | the certificate or token of an [`Operator`] with the right to it, or of any for the few that only ask |
//! | `GET` or `HEAD` | that of any operator, unless it comes from loopback and names a loopback host |
//!
//! A wrong token is always refused, so a client never reads another run by mistake.

mod authority;
mod basics;
mod client;
mod connector;
mod credentials;
mod dialler;
mod directory;
pub mod files;
mod guard;
mod identity;
mod line;
pub mod linking;
mod names;
mod operator;
mod packed;
pub mod revocations;
mod room;
mod server;
mod tls;
mod version;
mod warden;
mod wardens;

pub use authority::Authority;
pub use basics::{at_once, lock, unix_ms};
pub use bytes::Bytes;
pub use client::{Client, Reply};
pub use credentials::{Credentials, Key, Member};
pub use dialler::RoundTrips;
pub use directory::{Directory, Endpoint, Host};
pub use guard::{OTHER_PLAN, RELIEVED, Sender};
pub use identity::Tenure;
pub use line::{Arrived, Line};
pub use names::{AddressBook, addresses_of, any_address};
pub use operator::{Badge, Denial, Grant, Ground, Operator, Rights};
pub use packed::{Packed, unpack};
pub use room::open_files;
pub use server::Server;
pub use warden::DENIAL;
pub use wardens::{Wardens, area_in};

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What a process needs in order to serve and to call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Network {
    pub credentials: Credentials,
    pub directory: Directory,
}

impl Network {
    /// A network of one host, number 0, on 127.0.0.1 with a base port of 0, and with fresh tokens.
    pub fn loopback() -> Self {
        let host = Host { name: "local".into(), address: "127.0.0.1".into(), ..Host::default() };
        let directory = Directory::of([(0, host)].into());
        let mut network = Self { credentials: Credentials::for_loopback(), directory };
        network.draw_key();
        network
    }

    /// Gives the media of a network of one host a new key.
    pub fn draw_key(&mut self) {
        let key = Key::random();
        self.credentials.member.iter_mut().for_each(|member| member.key = key);
        self.directory.hosts.values_mut().for_each(|host| host.key = key.public());
    }

    /// Records the replacements that are news and that the authority has signed, and gives their numbers.
    pub fn learn(&self, moves: &BTreeMap<u32, Host>) -> std::io::Result<Vec<u32>> {
        let Self { credentials, directory } = self;
        let mut moves = moves.clone();
        moves.retain(|&it, host| directory.is_news(it, host) && credentials.vouch_for(it, host));
        directory.learn(&moves)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The request was never sent.
    #[error("cannot connect to {address}: {cause}")]
    Unreachable { address: String, cause: String },
    /// The request may have taken effect.
    #[error("the connection broke: {0}")]
    Broken(String),
    /// The request may have taken effect.
    #[error("no answer in time")]
    TimedOut,
    /// The server answered with an error status.
    #[error("{message} (HTTP {status})")]
    Refused { status: u16, message: String },
    /// The server speaks this other protocol.
    #[error("it speaks {0}, and this is {own}", own = version::own_protocol())]
    OtherProtocol(String),
    #[error("malformed message: {0}")]
    Malformed(String),
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: std::net::SocketAddr, cause: std::io::Error },
    #[error("unusable credentials: {0}")]
    Credentials(String),
}

impl Error {
    /// Whether a host has refused the caller's bundle for good.
    pub fn is_revoked(&self) -> bool {
        matches!(self, Self::Refused { status: 403, message } if message.ends_with(operator::REVOKED))
    }

    /// Whether the cause is a name or a route on the caller's side, which nobody else can see.
    pub fn is_of_addressing(&self) -> bool {
        let marks = [names::FAILED, connector::NO_ROUTE];
        matches!(self, Self::Unreachable { cause, .. } if marks.iter().any(|it| cause.contains(it)))
    }
}

/// A runtime for the calling thread alone.
pub fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()
}

/// A runtime for a client that calls so many hosts at once. Each costs it a handshake.
pub fn runtime_for(hosts: usize) -> std::io::Result<tokio::runtime::Runtime> {
    const HOSTS_PER_THREAD: usize = 32;
    open_files();
    match (hosts / HOSTS_PER_THREAD).min(std::thread::available_parallelism()?.into()) {
        0 | 1 => runtime(),
        threads => {
            tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()
        }
    }
}
