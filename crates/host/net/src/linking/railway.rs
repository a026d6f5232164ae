//! Which deployment is an area now.

use super::statement;
use crate::tls::has_signed;
use crate::{Authority, Credentials, Error};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// One deployment of an area. A greater number replaces a lesser for good.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation {
    /// 0 if no root has signed it: the railway is not divided, or release 0.5.0 made the area.
    pub number: u64,
    /// The certificate of its authority, as PEM.
    authority: String,
    #[serde(with = "hex")]
    signature: Vec<u8>,
}

/// What a plan knows of the areas at its links' ends.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Railway {
    /// The certificate of the key that signs incarnations, as PEM.
    pub(super) root: Option<String>,
    pub(super) areas: BTreeMap<String, Incarnation>,
}

/// What a plan tells a host's linker.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Trust {
    /// It is empty if the railway is not divided.
    pub area: String,
    /// The areas at the ends of its links.
    pub linked: BTreeSet<String>,
    pub railway: Railway,
}

fn certificate(pem: &str) -> Option<CertificateDer<'static>> {
    CertificateDer::from_pem_slice(pem.as_bytes()).ok()
}

impl Incarnation {
    fn statement(&self, area: &str) -> Vec<u8> {
        statement(("lockstep incarnation", area, self.number, &self.authority))
    }

    pub(super) fn is_signed_by(&self, root: &str, area: &str) -> bool {
        certificate(root).is_some_and(|it| has_signed(&it, &self.statement(area), &self.signature))
    }

    pub(super) fn authority(&self) -> Option<CertificateDer<'static>> {
        certificate(&self.authority)
    }
}

impl Railway {
    pub fn of(root: &Authority) -> Self {
        Self { root: Some(root.certificate.clone()), areas: BTreeMap::new() }
    }

    pub fn is_unknown(&self) -> bool {
        *self == Self::default()
    }

    /// Whether both have a root, and not the same.
    pub fn has_other_root(&self, other: &Self) -> bool {
        self.root.is_some() && other.root.is_some() && self.root != other.root
    }

    /// Has the `root` make the deployment of an `authority` an incarnation of an area.
    pub fn with(
        mut self,
        area: &str,
        number: u64,
        [authority, root]: [&Authority; 2],
    ) -> Result<Self, Error> {
        let mut new =
            Incarnation { number, authority: authority.certificate.clone(), signature: Vec::new() };
        new.signature = root.sign(&new.statement(area))?;
        self.areas.insert(area.into(), new);
        Ok(self)
    }

    /// What an area's plan says of that area itself, whose bundles have these `credentials`.
    pub fn only(&self, area: &str, credentials: &Credentials) -> Self {
        let unsigned = |authority| Incarnation { number: 0, authority, signature: Vec::new() };
        let own =
            self.areas.get(area).cloned().or_else(|| credentials.certificate.clone().map(unsigned));
        Self { root: None, areas: own.map(|it| (area.into(), it)).into_iter().collect() }
    }

    /// Takes the `other`'s root if it has none, and each of its incarnations that is later.
    pub fn add(&mut self, other: &Self) {
        self.root = self.root.take().or_else(|| other.root.clone());
        for (area, incarnation) in &other.areas {
            if self.areas.get(area).is_none_or(|known| known.number < incarnation.number) {
                self.areas.insert(area.clone(), incarnation.clone());
            }
        }
    }

    /// Takes all that the `other` has.
    pub fn replace(&mut self, other: &Self) {
        self.root.clone_from(&other.root);
        self.areas.extend(other.areas.clone());
    }
}
