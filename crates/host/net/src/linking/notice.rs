//! What linkers tell each other of areas and hosts.

use super::{Incarnation, statement};
use crate::credentials::unusable;
use crate::identity::Holder;
use crate::tls::has_signed;
use crate::{Authority, Credentials, Directory, Error, Host, Key, Tenure};
use rcgen::SigningKey;
use rustls::pki_types::{CertificateDer, UnixTime};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// All but the first begin with the name of the area that they are about.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    /// For a linker whose plan has none.
    Root(String),
    Incarnation(String, Incarnation),
    Card(String, Card),
    /// With the host's number.
    Replacement(String, u32, Host),
    Retirement(String, Retirement),
}

/// A host's word that its linker has a key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Card {
    pub key: Key,
    /// The host's, as DER.
    certificate: Vec<u8>,
    signature: Vec<u8>,
}

/// An authority's word that changes have left these hosts out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retirement {
    /// A greater replaces a lesser, since a change may have been undone.
    pub(super) number: u64,
    pub(super) hosts: BTreeSet<u32>,
    #[serde(with = "hex")]
    signature: Vec<u8>,
}

impl Notice {
    /// Those that the directory of an area has.
    pub fn all_in(directory: &Directory, area: &str) -> Vec<Self> {
        let replacements = directory.replacements().into_iter();
        let replacements =
            replacements.map(|(number, host)| Self::Replacement(area.into(), number, host));
        replacements
            .chain(directory.retirement.clone().map(|it| Self::Retirement(area.into(), it)))
            .collect()
    }
}

impl Card {
    /// For a public key. None in a run on one machine, which has no certificate and no peer.
    pub fn of(key: Key, credentials: &Credentials) -> Result<Option<Self>, Error> {
        let Some(own) = &credentials.identity else { return Ok(None) };
        let signer = rcgen::KeyPair::try_from(&own.private_key[..]).map_err(unusable)?;
        let signature = signer.sign(&Self::statement(key)).map_err(unusable)?;
        Ok(Some(Self { key, certificate: own.certificate.clone(), signature }))
    }

    fn statement(key: Key) -> Vec<u8> {
        statement(("lockstep linker", key))
    }

    /// The host that has signed it, if that is one of this authority's.
    pub(super) fn holder(&self, authority: &CertificateDer) -> Option<(u32, Tenure)> {
        let own = CertificateDer::from(&self.certificate[..]);
        let anchors = [webpki::anchor_from_trusted_cert(authority).ok()?];
        let (ways, usage) = ([webpki::ring::ECDSA_P256_SHA256], webpki::KeyUsage::client_auth());
        let parsed = webpki::EndEntityCert::try_from(&own).ok()?;
        parsed.verify_for_usage(&ways, &anchors, &[], UnixTime::now(), usage, None, None).ok()?;
        let Holder::Host(number, tenure) = Holder::of(&own)? else { return None };
        has_signed(&own, &Self::statement(self.key), &self.signature).then_some((number, tenure))
    }
}

impl Retirement {
    /// Each change makes one, which follows the `last`.
    pub fn of(
        hosts: &BTreeSet<u32>,
        last: Option<&Self>,
        authority: &Authority,
    ) -> Result<Self, Error> {
        let number = super::number_after(last.map_or(0, |it| it.number));
        let mut new = Self { number, hosts: hosts.clone(), signature: Vec::new() };
        new.signature = authority.sign(&new.statement())?;
        Ok(new)
    }

    fn statement(&self) -> Vec<u8> {
        statement(("lockstep retired hosts", self.number, &self.hosts))
    }

    pub(super) fn is_signed_by(&self, authority: &CertificateDer) -> bool {
        has_signed(authority, &self.statement(), &self.signature)
    }
}
