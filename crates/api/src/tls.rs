//! TLS as a client sets it up.

use std::sync::Arc;

use tokio_rustls::rustls::client::WebPkiServerVerifier;
use tokio_rustls::rustls::client::danger::{
    HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier,
};
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
};
use x509_cert::Certificate;
use x509_cert::der::Decode;

/// Trusts the authorities in `pem` and no others. A damaged one vouches for nobody.
pub fn client(pem: &str) -> ClientConfig {
    let tls = ClientConfig::builder_with_provider(provider()).with_safe_default_protocol_versions();
    tls.expect("ring has suites for each version")
        .with_root_certificates(roots(pem))
        .with_no_client_auth()
}

/// [`client`], which takes a certificate for revoked if its [`start`] is before `since`.
pub fn client_since(pem: &str, since: Option<u64>) -> ClientConfig {
    let mut config = client(pem);
    // It cannot be built without an authority, and then nobody is trusted anyway.
    let usual =
        || WebPkiServerVerifier::builder_with_provider(roots(pem).into(), provider()).build();
    if let Some(since) = since
        && let Ok(usual) = usual()
    {
        config.dangerous().set_certificate_verifier(Arc::new(Recent { usual, since }));
    }
    config
}

/// When a certificate began to be valid, in seconds since 1970.
pub fn start(certificate: &CertificateDer<'_>) -> Option<u64> {
    let validity = Certificate::from_der(certificate).ok()?.tbs_certificate.validity;
    Some(validity.not_before.to_unix_duration().as_secs())
}

fn roots(pem: &str) -> RootCertStore {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(CertificateDer::pem_slice_iter(pem.as_bytes()).flatten());
    roots
}

/// Makes all the usual checks, and one more.
#[derive(Debug)]
struct Recent {
    usual: Arc<WebPkiServerVerifier>,
    since: u64,
}

impl ServerCertVerifier for Recent {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if start(certificate) < Some(self.since) {
            return Err(CertificateError::Revoked.into());
        }
        self.usual.verify_server_cert(certificate, chain, name, ocsp, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.usual.supported_verify_schemes()
    }
}

/// The cryptography that both ends use.
#[expect(deprecated, reason = "it lacks post-quantum key exchange, as do the links between nodes")]
pub fn provider() -> Arc<CryptoProvider> {
    Arc::new(ring::default_provider())
}
