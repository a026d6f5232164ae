//! Who holds a certificate, as its DNS name says: `client.lockstep`, `reader.lockstep`, `k1f0c.operator.lockstep` or `s0.g0.h7.lockstep`.

use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};
use std::cmp::Ordering;

/// The low bits of a serial number are random, and the rest is the time in milliseconds.
const RANDOM_BITS: u32 = 20;

/// The name that every host's certificate has too. It names no address, so that hosts can move.
pub(crate) const ANY_HOST: &str = "lockstep";
const CLIENT: &str = "client.lockstep";
const OPERATOR: &str = ".operator.lockstep";
const READER: &str = "reader.lockstep";

/// Which machine is a host. The greater replaces the lesser for good, and no two are equal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tenure {
    pub generation: u32,
    /// Tells apart two bundles of one generation, which two copies of the authority can make.
    pub serial: u64,
}

impl Tenure {
    /// The bit of the serial number that `repair` sets. It has no part in which tenure is later.
    pub const BY_REPAIR: u64 = 1 << 63;

    /// Whether `repair` has given the host this machine. The machine before it is then only *relieved*: it may come back
    /// as another host.
    pub fn is_by_repair(self) -> bool {
        self.serial & Self::BY_REPAIR != 0
    }

    /// A serial number that is greater than those of earlier times. Any order would be safe. This one lets the later
    /// `replace` win.
    pub fn draw_serial() -> u64 {
        let now_ms = crate::unix_ms();
        (now_ms << RANDOM_BITS | rand::random_range(0..1 << RANDOM_BITS)) & !Self::BY_REPAIR
    }

    /// Orders the tenures of all hosts by when they were made.
    pub fn issued(self) -> u64 {
        self.serial.rotate_left(1)
    }
}

impl Ord for Tenure {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.generation, self.issued()).cmp(&(other.generation, other.issued()))
    }
}

impl PartialOrd for Tenure {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Holder {
    Client,
    /// A client that may change nothing.
    Reader,
    /// A named bundle, by the key of its pass.
    Named(u128),
    Host(u32, Tenure),
}

impl Holder {
    pub fn name(self) -> String {
        match self {
            Self::Client => CLIENT.into(),
            Self::Reader => READER.into(),
            Self::Named(key) => format!("k{key:x}{OPERATOR}"),
            Self::Host(host, Tenure { generation, serial }) => {
                format!("s{serial}.g{generation}.h{host}.{ANY_HOST}")
            }
        }
    }

    pub fn named(name: &str) -> Option<Self> {
        match name {
            CLIENT => return Some(Self::Client),
            READER => return Some(Self::Reader),
            _ => {}
        }
        if let Some(key) = name.strip_suffix(OPERATOR) {
            return u128::from_str_radix(key.strip_prefix('k')?, 16).ok().map(Self::Named);
        }
        let (serial, rest) = name.strip_prefix('s')?.split_once(".g")?;
        let (generation, rest) = rest.split_once(".h")?;
        let host = rest.strip_suffix(ANY_HOST)?.strip_suffix('.')?;
        let tenure = Tenure { generation: generation.parse().ok()?, serial: serial.parse().ok()? };
        Some(Self::Host(host.parse().ok()?, tenure))
    }

    /// The caller checks the certificate's signature.
    pub fn of(certificate: &CertificateDer) -> Option<Self> {
        webpki::EndEntityCert::try_from(certificate).ok()?.valid_dns_names().find_map(Self::named)
    }
}
