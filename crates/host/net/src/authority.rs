//! The key that signs a deployment's certificates and its replacements. No host or client has it.

use crate::credentials::{Identity, Key, Member, digest, fresh_token, readers_token, unusable};
use crate::identity::{ANY_HOST, Holder};
use crate::{Credentials, Error, Host};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, SigningKey};
use serde::{Deserialize, Serialize};
use std::time::SystemTime;

/// The low bits of a serial number are random, and the rest is the time in milliseconds.
const RANDOM_BITS: u32 = 20;

#[derive(Clone, Serialize, Deserialize)]
pub struct Authority {
    /// PEM.
    certificate: String,
    private_key: String,
    clients_token: String,
    /// Each area of a railway has keys of its own, and only this in common with the others.
    #[serde(default)]
    pub link_secret: Key,
}

impl Authority {
    pub fn new() -> Result<Self, Error> {
        let key = fresh_key()?;
        let certificate = own_params()?.self_signed(&key).map_err(unusable)?.pem();
        Ok(Self {
            certificate,
            private_key: key.serialize_pem(),
            clients_token: fresh_token(),
            link_secret: Key::random(),
        })
    }

    pub fn client(&self) -> Result<Credentials, Error> {
        self.outsider(Holder::Client, self.clients_token.clone())
    }

    /// For a client that may change nothing.
    pub fn reader(&self) -> Result<Credentials, Error> {
        self.outsider(Holder::Reader, readers_token(digest(&self.clients_token)))
    }

    fn outsider(&self, holder: Holder, token: String) -> Result<Credentials, Error> {
        let identity = Some(self.certify(vec![holder.name()])?);
        Ok(Credentials {
            token,
            certificate: Some(self.certificate.clone()),
            identity,
            member: None,
        })
    }

    /// Draws a machine's keys, and fills in the rest of `host` from its name, address and generation.
    pub fn admit(&self, number: u32, host: &mut Host) -> Result<Credentials, Error> {
        let key = Key::random();
        host.key = key.public();
        if host.generation > 0 {
            // Any order would be safe. This one lets the later `replace` win.
            let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
            host.serial = now_ms << RANDOM_BITS | rand::random_range(0..1 << RANDOM_BITS);
            host.signature = self.sign(&host.statement(number))?;
        }
        let names = vec![Holder::Host(number, host.tenure()).name(), ANY_HOST.into()];
        let clients = digest(&self.clients_token);
        Ok(Credentials {
            token: fresh_token(),
            certificate: Some(self.certificate.clone()),
            identity: Some(self.certify(names)?),
            member: Some(
                Member {
                    host: number,
                    token: fresh_token(),
                    clients,
                    key,
                    links: self.link_secret,
                }
                .into(),
            ),
        })
    }

    /// Stands for a machine's own token at a change, since this copy of the bundles may lack that.
    pub fn warrant(&self, host: &Host) -> Result<String, Error> {
        self.sign(&host.key.warrant_statement()).map(hex::encode)
    }

    /// For [`Credentials::is_signed`].
    pub fn sign(&self, statement: &[u8]) -> Result<Vec<u8>, Error> {
        self.key()?.sign(statement).map_err(unusable)
    }

    /// Whether this is the authority of the deployment that `credentials` are for.
    pub fn issued(&self, credentials: &Credentials) -> bool {
        credentials.certificate.as_ref() == Some(&self.certificate)
    }

    fn key(&self) -> Result<KeyPair, Error> {
        KeyPair::from_pem(&self.private_key).map_err(unusable)
    }

    fn certify(&self, names: Vec<String>) -> Result<Identity, Error> {
        let (key, issuer) = (fresh_key()?, Issuer::new(own_params()?, self.key()?));
        let certificate = params(names)?.signed_by(&key, &issuer).map_err(unusable)?;
        Ok(Identity { certificate: certificate.der().to_vec(), private_key: key.serialize_der() })
    }
}

/// A survey makes a handshake with every server, and other curves cost over ten times as much.
fn fresh_key() -> Result<KeyPair, Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).map_err(unusable)
}

fn params(names: Vec<String>) -> Result<CertificateParams, Error> {
    let mut params = CertificateParams::new(names).map_err(unusable)?;
    // A machine with no battery for its clock boots in 1970, before the default of 1975.
    params.not_before = rcgen::date_time_ymd(1970, 1, 1);
    Ok(params)
}

fn own_params() -> Result<CertificateParams, Error> {
    let mut params = params(Vec::new())?;
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.distinguished_name.push(DnType::CommonName, "lockstep deployment");
    Ok(params)
}
