//! TLS as a client sets it up.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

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
use x509_cert::der::{DateTime, Decode};

/// Trusts the authorities in `pem` and no others. A damaged one vouches for nobody.
pub fn client(pem: &str) -> ClientConfig {
    let tls = ClientConfig::builder_with_provider(provider()).with_safe_default_protocol_versions();
    tls.expect("ring has suites for each version")
        .with_root_certificates(roots(pem))
        .with_no_client_auth()
}

/// [`client`] for the plant's own copies. It takes a certificate for revoked if its [`start`] is before `since`.
pub fn client_since(pem: &str, since: Option<u64>) -> ClientConfig {
    client_with(pem, Rule::Since(since))
}

/// [`client`], which also takes a server's certificate that is itself in `pem`, as a self-signed one is.
pub fn client_of_anothers_server(pem: &str) -> ClientConfig {
    let certificates = CertificateDer::pem_slice_iter(pem.as_bytes()).flatten();
    client_with(pem, Rule::Pinned(certificates.collect()))
}

fn client_with(pem: &str, rule: Rule) -> ClientConfig {
    let mut config = client(pem);
    // It cannot be built without an authority, and then nobody is trusted anyway.
    let usual = WebPkiServerVerifier::builder_with_provider(roots(pem).into(), provider()).build();
    if let Ok(usual) = usual {
        config.dangerous().set_certificate_verifier(Arc::new(Verifier { usual, rule }));
    }
    config
}

/// When a certificate began to be valid, in seconds since 1970.
pub fn start(certificate: &CertificateDer<'_>) -> Option<u64> {
    Some(Validity::of(certificate)?.from.duration_since(SystemTime::UNIX_EPOCH).ok()?.as_secs())
}

/// The time for which a certificate is valid.
#[derive(Clone, Copy, Debug)]
pub struct Validity {
    /// Its start.
    pub from: SystemTime,
    /// Its end.
    pub until: SystemTime,
}

impl Validity {
    /// That of a certificate that can be read.
    pub fn of(certificate: &CertificateDer<'_>) -> Option<Self> {
        let it = Certificate::from_der(certificate).ok()?.tbs_certificate.validity;
        Some(Self { from: it.not_before.to_system_time(), until: it.not_after.to_system_time() })
    }

    /// Why the certificate is not valid `now`, as in "expired at ...".
    pub fn lapse(self, now: SystemTime) -> Option<String> {
        let date = |time| DateTime::from_system_time(time).map_or("?".into(), |it| it.to_string());
        if now > self.until {
            return Some(format!("expired at {}", date(self.until)));
        }
        (now < self.from).then(|| format!("is not valid until {}", date(self.from)))
    }
}

/// What is wrong with a server's certificate and what to do, if that is why a handshake failed.
pub fn explain(error: &(dyn std::error::Error + 'static)) -> Option<&'static str> {
    use CertificateError as Fault;
    if let Some(error) = error.downcast_ref::<std::io::Error>() {
        return explain(error.get_ref()?);
    }
    let Error::InvalidCertificate(fault) = error.downcast_ref()? else { return None };
    Some(match fault {
        Fault::Expired | Fault::ExpiredContext { .. } => {
            "its certificate has expired: renew it, or set this machine's clock"
        }
        Fault::NotValidYet | Fault::NotValidYetContext { .. } => {
            "its certificate is not valid yet: set this machine's clock, or renew it"
        }
        Fault::UnknownIssuer | Fault::BadSignature => {
            "its certificate is from an authority that is not trusted here: install the right one"
        }
        Fault::NotValidForName | Fault::NotValidForNameContext { .. } => {
            "its certificate is for another name: connect by one of its subject alternative names"
        }
        Fault::Other(_) => {
            "its certificate is self-signed and not trusted here, or is not one of version 3 for a \
             server: trust that very certificate, or make a new one"
        }
        _ => return None,
    })
}

fn roots(pem: &str) -> RootCertStore {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(CertificateDer::pem_slice_iter(pem.as_bytes()).flatten());
    roots
}

/// The usual checks, and one more rule.
#[derive(Debug)]
struct Verifier {
    usual: Arc<WebPkiServerVerifier>,
    rule: Rule,
}

#[derive(Debug)]
enum Rule {
    /// A certificate that starts before this is revoked.
    Since(Option<u64>),
    /// These need only be in date. The handshake still proves that the server has the key.
    Pinned(Vec<CertificateDer<'static>>),
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        match &self.rule {
            Rule::Since(since) if start(certificate) < *since => {
                Err(CertificateError::Revoked.into())
            }
            Rule::Since(_) => {
                // The plant's authority dates nothing ahead, so a later start shows only that our clock is slow.
                let starts = chain.iter().chain([certificate]).filter_map(start);
                let now = starts.fold(now.as_secs(), u64::max);
                let now = UnixTime::since_unix_epoch(Duration::from_secs(now));
                self.usual.verify_server_cert(certificate, chain, name, ocsp, now)
            }
            Rule::Pinned(pinned) if pinned.iter().any(|it| it == certificate) => {
                let now = SystemTime::UNIX_EPOCH + Duration::from_secs(now.as_secs());
                match Validity::of(certificate).ok_or(CertificateError::BadEncoding)? {
                    validity if now < validity.from => Err(CertificateError::NotValidYet.into()),
                    validity if now > validity.until => Err(CertificateError::Expired.into()),
                    _ => Ok(ServerCertVerified::assertion()),
                }
            }
            _ => self.usual.verify_server_cert(certificate, chain, name, ocsp, now),
        }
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
