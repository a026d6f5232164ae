//! Who holds a certificate, as its DNS name says: `client.lockstep`, `reader.lockstep`, `k1f0c.operator.lockstep` or `s0.g0.h7.lockstep`.

use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};

/// The name that every host's certificate has too. It names no address, so that hosts can move.
pub(crate) const ANY_HOST: &str = "lockstep";
const CLIENT: &str = "client.lockstep";
const OPERATOR: &str = ".operator.lockstep";
const READER: &str = "reader.lockstep";

/// Which machine is a host. The greater replaces the lesser for good, and no two are equal.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Tenure {
    pub generation: u32,
    /// Tells apart two bundles of one generation, which two copies of the authority can make.
    pub serial: u64,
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
