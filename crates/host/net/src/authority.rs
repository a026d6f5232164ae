//! The key that signs a deployment's certificates and its replacements. No host or client has it.

use crate::credentials::{Identity, Key, Member, digest, fresh_token, unusable};
use crate::identity::{ANY_HOST, Holder};
use crate::operator::Pass;
use crate::{Badge, Credentials, Error, Grant, Host, Rights, Tenure};
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, SigningKey};
use rustls::pki_types::ServerName;
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub struct Authority {
    /// PEM.
    pub(crate) certificate: String,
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
        self.outsider(params(vec![Holder::Client.name()])?, self.clients_token.clone())
    }

    /// For a client that may change nothing.
    pub fn reader(&self) -> Result<Credentials, Error> {
        let (badge, rights) = (Badge::first(Badge::READER), Some(Rights::default()));
        let token = Grant { badge, rights }.token(&[self])?;
        self.outsider(params(vec![Holder::Reader.name()])?, token)
    }

    /// For the bundle that has this [token](crate::Grant::token).
    pub fn operator(&self, token: &str) -> Result<Credentials, Error> {
        let pass = Pass::of_token(token).ok_or_else(|| unusable("the token has no pass"))?;
        let mut names = vec![Holder::Named(pass.key).name()];
        for address in pass.grant.rights.unwrap_or_default().addresses {
            // Such a name could pass for a host's or a client's.
            let top = address.trim_end_matches('.').rsplit('.').next().unwrap_or_default();
            if top.eq_ignore_ascii_case(ANY_HOST) || ServerName::try_from(&*address).is_err() {
                return Err(unusable(format!(
                    "`{address}` is no IP address, and no DNS name outside `.{ANY_HOST}`"
                )));
            }
            names.push(address);
        }
        let mut params = params(names)?;
        params.distinguished_name.push(DnType::CommonName, pass.grant.badge.name);
        params.use_authority_key_identifier_extension = true;
        params.extended_key_usages = vec![ServerAuth, ClientAuth];
        self.outsider(params, token.into())
    }

    /// Its certificate as PEM, with the key's usage, which strict TLS libraries ask for.
    pub fn trust_anchor(&self) -> Result<String, Error> {
        let mut params = own_params()?;
        params.key_usages = vec![rcgen::KeyUsagePurpose::KeyCertSign];
        // Each signature makes another certificate, and RFC 5280 lets no two have one number.
        params.serial_number = Some(rand::random::<u128>().to_be_bytes().to_vec().into());
        Ok(params.self_signed(&self.key()?).map_err(unusable)?.pem())
    }

    fn outsider(&self, params: CertificateParams, token: String) -> Result<Credentials, Error> {
        let identity = Some(self.certify(params)?);
        Ok(Credentials {
            token,
            certificate: Some(self.certificate.clone()),
            identity,
            member: None,
            acts_for: None,
            issuer: None,
        })
    }

    /// Draws a machine's keys, and fills in the rest of `host` from its name, address, generation and any serial number.
    pub fn admit(&self, number: u32, host: &mut Host) -> Result<Credentials, Error> {
        let key = Key::random();
        host.key = key.public();
        if host.generation > 0 {
            if host.serial == 0 {
                host.serial = Tenure::draw_serial();
            }
            host.signature = self.sign(&host.statement(number))?;
        }
        let names = vec![Holder::Host(number, host.tenure()).name(), ANY_HOST.into()];
        let clients = digest(&self.clients_token);
        Ok(Credentials {
            token: fresh_token(),
            certificate: Some(self.certificate.clone()),
            identity: Some(self.certify(params(names)?)?),
            acts_for: None,
            issuer: None,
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

    fn certify(&self, params: CertificateParams) -> Result<Identity, Error> {
        let (key, issuer) = (fresh_key()?, Issuer::new(own_params()?, self.key()?));
        let certificate = params.signed_by(&key, &issuer).map_err(unusable)?;
        Ok(Identity { certificate: certificate.der().to_vec(), private_key: key.serialize_der() })
    }
}

/// Shows no secret.
impl std::fmt::Debug for Authority {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_struct("Authority").finish_non_exhaustive()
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
