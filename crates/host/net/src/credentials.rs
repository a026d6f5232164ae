//! The secrets in one bundle. Those of a host let it speak as that host, and as nobody else.

use crate::Error;
use curve25519_dalek::MontgomeryPoint;
use rand::distr::{Alphanumeric, SampleString};
use serde::{Deserialize, Serialize};
use std::fmt;

#[derive(Clone, Serialize, Deserialize)]
pub struct Credentials {
    /// Stands for the bundle where no certificate is shown. The one in a host's bundle works on that host only.
    pub token: String,
    /// The authority's, as PEM. Without one, traffic is plain and stays on loopback.
    pub certificate: Option<String>,
    #[serde(default)]
    pub identity: Option<Identity>,
    /// What hosts have and clients lack.
    pub member: Option<Box<Member>>,
    /// See [`Self::act_for`].
    #[serde(skip)]
    pub acts_for: Option<String>,
    /// That of a `client` which lies beside it. Its warrant lets a host obey that cannot ask about revocations.
    #[serde(skip)]
    pub issuer: Option<Box<crate::Authority>>,
}

/// For TLS, as DER.
#[derive(Clone, Serialize, Deserialize)]
pub struct Identity {
    #[serde(with = "hex")]
    pub(crate) certificate: Vec<u8>,
    #[serde(with = "hex")]
    pub(crate) private_key: Vec<u8>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Member {
    pub host: u32,
    /// Shows this host's servers that a caller with no certificate is this host.
    pub token: String,
    /// The digest of the clients' token.
    #[serde(default)]
    pub(crate) clients: Key,
    /// The private key of this host's media.
    #[serde(default)]
    pub key: Key,
    /// The [secret](crate::Authority::link_secret) that all areas of a railway share.
    #[serde(default)]
    pub(crate) links: Key,
}

impl Member {
    /// The key of the linkers' datagrams. A deployment of an earlier release is one area, and has no secret for links.
    pub fn link_key(&self) -> [u8; 32] {
        let secret = if self.links == Key::default() { self.clients } else { self.links };
        blake3::derive_key("lockstep links", &secret.0)
    }
}

/// An X25519 key, or a digest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Key(#[serde(with = "hex")] pub [u8; 32]);

impl Key {
    pub fn random() -> Self {
        Self(rand::random())
    }

    /// Of a private key.
    pub fn public(&self) -> Self {
        Self(MontgomeryPoint::mul_base_clamped(self.0).to_bytes())
    }

    /// Of a machine's public key.
    pub(crate) fn warrant_statement(&self) -> Vec<u8> {
        [b"lockstep warrant", &self.0[..]].concat()
    }

    /// The secret that a private key has in common with the holder of a public one.
    pub fn shared_with(&self, public: &Self) -> [u8; 32] {
        MontgomeryPoint(public.0).mul_clamped(self.0).to_bytes()
    }
}

impl Credentials {
    /// Fresh tokens for host 0 of a run that never leaves loopback.
    pub fn for_loopback() -> Self {
        let token = fresh_token();
        let member = Member {
            host: 0,
            token: fresh_token(),
            clients: digest(&token),
            key: Key::random(),
            links: Key::random(),
        };
        Self {
            token,
            certificate: None,
            identity: None,
            member: Some(member.into()),
            acts_for: None,
            issuer: None,
        }
    }

    /// Whether this is the token that only this host's own bundle has, or the authority's warrant for this machine.
    pub fn allow_change(&self, shown: &str) -> bool {
        let Some(own) = &self.member else { return false };
        let is_warrant = |it: Vec<u8>| self.is_signed(&own.key.public().warrant_statement(), &it);
        digest(&own.token) == digest(shown) || hex::decode(shown).is_ok_and(is_warrant)
    }

    /// The same without what makes them a host's of a local run.
    pub fn of_client(&self) -> Self {
        Self { member: None, ..self.clone() }
    }
}

/// Shows no secret.
impl fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("Credentials").finish_non_exhaustive()
    }
}

/// 238 bits from a cryptographic generator.
pub(crate) fn fresh_token() -> String {
    Alphanumeric.sample_string(&mut rand::rng(), 40)
}

/// The time taken to compare two digests tells nothing of the tokens.
pub(crate) fn digest(token: &str) -> Key {
    Key(blake3::hash(token.as_bytes()).into())
}

pub(crate) fn unusable(cause: impl fmt::Display) -> Error {
    Error::Credentials(cause.to_string())
}
