//! TLS 1.3 in which both ends show a certificate from the deployment's authority.

use crate::credentials::unusable;
use crate::identity::{ANY_HOST, Holder};
use crate::{Credentials, Error, Host};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, ServerConfig, SignatureScheme};
use std::sync::Arc;

type Chain = (Vec<CertificateDer<'static>>, PrivateKeyDer<'static>);

impl Credentials {
    pub(crate) fn client_tls(&self) -> Result<ClientConfig, Error> {
        let builder = ClientConfig::builder_with_provider(provider());
        let builder = builder.with_safe_default_protocol_versions().map_err(unusable)?;
        let Some(roots) = self.roots()? else {
            return Ok(builder
                .with_root_certificates(RootCertStore::empty())
                .with_no_client_auth());
        };
        let (chain, key) = self.chain()?;
        let verifier = Arc::new(HostVerifier::new(roots)?);
        let builder = builder.dangerous().with_custom_certificate_verifier(verifier);
        builder.with_client_auth_cert(chain, key).map_err(unusable)
    }

    /// A caller with no certificate is let as far as the guard, which wants a token of it. A console asks for no
    /// certificate, since a browser would pass that question on to its user.
    pub(crate) fn server_tls(&self, is_console: bool) -> Result<Option<ServerConfig>, Error> {
        let Some(roots) = self.roots()? else { return Ok(None) };
        let (chain, key) = self.chain()?;
        let callers = WebPkiClientVerifier::builder_with_provider(roots, provider());
        let callers = callers.allow_unauthenticated().build().map_err(unusable)?;
        let builder = ServerConfig::builder_with_provider(provider());
        let builder = builder.with_safe_default_protocol_versions().map_err(unusable)?;
        let callers = if is_console { WebPkiClientVerifier::no_client_auth() } else { callers };
        let builder = builder.with_client_cert_verifier(callers);
        let mut config = builder.with_single_cert(chain, key).map_err(unusable)?;
        // Most callers are commands, which never connect twice.
        config.send_tls13_tickets = 0;
        Ok(Some(config))
    }

    /// Whether the authority made `host` a replacement of the host with this number.
    pub fn vouch_for(&self, number: u32, host: &Host) -> bool {
        self.is_signed(&host.statement(number), &host.signature)
    }

    /// Whether the deployment's authority has signed a statement.
    pub fn is_signed(&self, statement: &[u8], signature: &[u8]) -> bool {
        let Ok(Some(authority)) = self.authority() else { return false };
        has_signed(&authority, statement, signature)
    }

    fn authority(&self) -> Result<Option<CertificateDer<'static>>, Error> {
        let pem = self.certificate.as_ref();
        pem.map(|pem| CertificateDer::from_pem_slice(pem.as_bytes()).map_err(unusable)).transpose()
    }

    fn roots(&self) -> Result<Option<Arc<RootCertStore>>, Error> {
        let Some(authority) = self.authority()? else { return Ok(None) };
        let mut roots = RootCertStore::empty();
        roots.add(authority).map_err(unusable)?;
        Ok(Some(roots.into()))
    }

    fn chain(&self) -> Result<Chain, Error> {
        let missing =
            || unusable("this bundle has no key of its own; `lockstep change` gives it one");
        let own = self.identity.clone().ok_or_else(missing)?;
        Ok((vec![own.certificate.into()], own.private_key.try_into().map_err(unusable)?))
    }
}

/// Whether the holder of a certificate has signed a statement.
pub(crate) fn has_signed(holder: &CertificateDer, statement: &[u8], signature: &[u8]) -> bool {
    webpki::EndEntityCert::try_from(holder)
        .and_then(|it| it.verify_signature(webpki::ring::ECDSA_P256_SHA256, statement, signature))
        .is_ok()
}

/// Takes the machine that the server's name asks for, or one that has replaced it.
#[derive(Debug)]
struct HostVerifier(Arc<WebPkiServerVerifier>);

impl HostVerifier {
    fn new(roots: Arc<RootCertStore>) -> Result<Self, Error> {
        let builder = WebPkiServerVerifier::builder_with_provider(roots, provider());
        builder.build().map(Self).map_err(unusable)
    }
}

impl ServerCertVerifier for HostVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        wanted: &ServerName,
        status: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let any = ANY_HOST.try_into().expect("the name is a valid DNS name");
        let verified = self.0.verify_server_cert(certificate, intermediates, &any, status, now)?;
        let refusal = match (Holder::named(&wanted.to_str()), Holder::of(certificate)) {
            (Some(Holder::Host(wanted, known)), Some(Holder::Host(host, tenure)))
                if host == wanted =>
            {
                if tenure >= known {
                    return Ok(verified);
                }
                "the machine at this address has been replaced"
            }
            _ => "its address runs another host's bundle",
        };
        Err(rustls::Error::General(refusal.into()))
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.0.verify_tls12_signature(message, certificate, signed)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.0.verify_tls13_signature(message, certificate, signed)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}

#[allow(
    deprecated,
    reason = "ring lacks post-quantum key exchange, but is small and quick to build"
)]
fn provider() -> Arc<CryptoProvider> {
    use rustls::crypto::ring::{default_provider, kx_group};
    // A client offers only the first, and the default begins with P-384, which is the dearest by far. RFC 8446 requires P-256.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1, kx_group::SECP384R1];
    Arc::new(CryptoProvider { kx_groups, ..default_provider() })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Authority, Tenure};
    use std::time::Duration;

    #[test]
    #[allow(deprecated, reason = "as for the provider")]
    fn a_console_shakes_hands_with_a_client_that_has_only_p_256() {
        use rustls::crypto::ring::{default_provider, kx_group};
        let authority = Authority::new().unwrap();
        let credentials = authority.admit(3, &mut Host::default()).unwrap();
        let provider =
            CryptoProvider { kx_groups: vec![kx_group::SECP256R1], ..default_provider() };
        let mut roots = RootCertStore::empty();
        let anchor = authority.trust_anchor().unwrap();
        roots.add(CertificateDer::from_pem_slice(anchor.as_bytes()).unwrap()).unwrap();
        let client = ClientConfig::builder_with_provider(provider.into());
        let client = client.with_safe_default_protocol_versions().unwrap();
        let client = Arc::new(client.with_root_certificates(roots).with_no_client_auth());
        let server = Arc::new(credentials.server_tls(true).unwrap().unwrap());
        let (near, far) = tokio::io::duplex(1 << 16);
        let (connected, accepted) = crate::runtime().unwrap().block_on(async {
            tokio::join!(
                tokio_rustls::TlsConnector::from(client)
                    .connect(ANY_HOST.try_into().unwrap(), near),
                tokio_rustls::TlsAcceptor::from(server).accept(far),
            )
        });
        connected.and(accepted).unwrap();
    }

    #[test]
    fn no_two_certificates_of_an_authority_have_one_serial_number() {
        let authority = Authority::new().unwrap();
        let anchors = [(); 2].map(|()| authority.trust_anchor().unwrap());
        let serial = |pem: &String| {
            let der = CertificateDer::from_pem_slice(pem.as_bytes()).unwrap();
            webpki::EndEntityCert::try_from(&der).unwrap().serial().to_vec()
        };
        let all = anchors.iter().chain([&authority.certificate]).map(serial);
        assert_eq!(std::collections::BTreeSet::from_iter(all).len(), 3);
    }

    #[test]
    fn a_certificate_holds_whatever_the_wall_clock_says() {
        let credentials = Authority::new().unwrap().admit(3, &mut Host::default()).unwrap();
        let verifier = HostVerifier::new(credentials.roots().unwrap().unwrap()).unwrap();
        let certificate = &credentials.chain().unwrap().0[0];
        for seconds in [0, 1 << 31, 1 << 34] {
            let now = UnixTime::since_unix_epoch(Duration::from_secs(seconds));
            let name = Holder::Host(3, Tenure::default()).name().try_into().unwrap();
            verifier.verify_server_cert(certificate, &[], &name, &[], now).unwrap();
        }
    }
}
